//! Applies the rules for row lock waits to a client's backend that waits for a table lock.
//!
//! PostgreSQL has no hook before such a wait, so the wait reporter acts while it lasts. It first interrupts a backend that has
//! deferred work, which validates its speculation and checks its inserts without leaving the lock's queue. It then gives the wait
//! a position, and sends an invalidation message. PostgreSQL processes that directly after the grant, before it can take another snapshot.
//!
//! **Invariant.** The wait is listed only once no work is deferred and, if the backend has any snapshot, the wait has a position.
//! `is_unlisted` enforces this.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, LockTagType, Oid, PGPROC};
use waterline_ipc::block_on;
use waterline_types::{Lsn, Result};

use super::local_waits::{LocalWait, iter_processes};
use super::{epochs, eviction};
use crate::pg::{ffi, interrupt_hook};
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::{self, StorageTransaction, speculation};

/// Work stays deferred during a shorter wait, so a speculation continues after it.
const MAX_DEFERRING_WAIT: Duration = Duration::from_millis(100);
/// The OID of `template1`, which no relation has.
const UNUSED_RELATION_OID: Oid = Oid::from_u32(1);

/// The shared state of one process. The lock manager's partition lock orders the accesses of its two writers.
#[repr(C, align(64))]
struct ProcessState {
    serves_clients: AtomicBool,
    /// The transaction speculates or has pending insert checks.
    has_deferred_work: AtomicBool,
    /// The `waitStart` of the last wait that got a position.
    listed_start_time: AtomicU64,
    /// That position until the backend has taken it, or 0.
    new_lsn: AtomicU64,
    /// The transaction's first such position, or 0. The reporter keeps it readable.
    oldest_lsn: AtomicU64,
    /// The `waitStart` of a wait that must fail, or 0.
    evicted_start_time: AtomicU64,
}

/// By process number.
static STATES: OnceLock<&[ProcessState]> = OnceLock::new();

/// Runs in the postmaster, before the number of processes is known. Only the used pages of the mapping take memory.
pub unsafe fn install_hooks() {
    let count = pg_sys::MAX_BACKENDS as usize;
    STATES.get_or_init(|| std::slice::from_raw_parts(ffi::map_shared_zeroed(count), count));
    pg_sys::CacheRegisterRelcacheCallback(Some(handle_invalidation), Datum::null());
}

#[inline]
unsafe fn get_state(process: *mut PGPROC) -> &'static ProcessState {
    let states = STATES.get().expect("the postmaster has mapped the states");
    &states[process.offset_from((*pg_sys::ProcGlobal).allProcs) as usize]
}

#[inline]
fn get_own_state() -> Option<&'static ProcessState> {
    // SAFETY: `MyProc` is null or an element of `allProcs`.
    unsafe { pg_sys::MyProc.as_mut().map(|process| get_state(process)) }
}

/// Must run once in each backend that serves clients, during its first transaction.
pub unsafe fn register_client_backend() {
    // A snapshot for parsing or planning precedes every hook, and needs an epoch too.
    pg_sys::GetTransactionSnapshot();
    epochs::locate_static_snapshots();
    interrupt_hook::install_hook(handle_interrupt);
    get_state(pg_sys::MyProc).serves_clients.store(true, Relaxed);
    pg_sys::before_shmem_exit(Some(unregister_client_backend), Datum::null());
}

#[pg_guard]
unsafe extern "C-unwind" fn unregister_client_backend(_exit_code: c_int, _argument: Datum) {
    get_state(pg_sys::MyProc).serves_clients.store(false, Relaxed);
}

#[inline]
pub fn is_client_backend() -> bool {
    get_own_state().is_some_and(|state| state.serves_clients.load(Relaxed))
}

pub unsafe fn serves_clients(process: *mut PGPROC) -> bool {
    get_state(process).serves_clients.load(Relaxed)
}

pub(super) unsafe fn get_evicted_start_time(process: *mut PGPROC) -> &'static AtomicU64 {
    &get_state(process).evicted_start_time
}

/// Must run whenever `Transaction::has_deferred_work` changes.
pub fn set_deferred_work(has_deferred_work: bool) {
    get_own_state().inspect(|state| state.has_deferred_work.store(has_deferred_work, Relaxed));
}

unsafe fn handle_interrupt() {
    eviction::check_eviction();
    complete_deferred_work();
}

/// Runs inside PostgreSQL's wait for a lock, where no other lock may be requested.
unsafe fn complete_deferred_work() {
    if is_waiting_for_table(pg_sys::MyProc)
        && get_state(pg_sys::MyProc).has_deferred_work.load(Relaxed)
        && !(speculation::try_validate() && transaction::try_check_inserts())
    {
        // The description of a duplicate key reads the catalog, so the backend first leaves the lock's queue.
        pg_sys::LockErrorCleanup();
        prepare_side_effect(SideEffect::Permanent);
        unreachable!("a failed validation or insert check raises its error at the next barrier");
    }
}

/// Applies what the reporter did during the last wait. Must also run after a wait has ended with an error.
pub fn accept_outcome() {
    let Some(state) = get_own_state() else { return };
    let lsn = Lsn(state.new_lsn.swap(0, SeqCst));
    if lsn != Lsn::ZERO {
        epochs::record_wait(lsn);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_invalidation(_argument: Datum, _relation_oid: Oid) {
    accept_outcome();
}

pub fn end_transaction() {
    if let Some(state) = get_own_state() {
        state.has_deferred_work.store(false, Relaxed);
        [&state.new_lsn, &state.oldest_lsn].into_iter().for_each(|lsn| lsn.store(0, Relaxed));
    }
}

unsafe fn is_waiting_for_table(process: *mut PGPROC) -> bool {
    // PostgreSQL processes invalidations only after the grant of these types.
    let lock_types = [LockTagType::LOCKTAG_RELATION, LockTagType::LOCKTAG_OBJECT];
    let lock = (&raw const (*process).waitLock).read_volatile();
    lock.as_ref().is_some_and(|lock| lock_types.contains(&lock.tag.locktag_type.into()))
}

/// Returns whether `process` waits for a table lock, and the reporter has yet to act on that wait.
pub unsafe fn is_unlisted(process: *mut PGPROC) -> bool {
    if process.is_null() || !is_waiting_for_table(process) {
        return false;
    }
    let (state, start_time) = (get_state(process), (&raw const (*process).waitStart.value).read_volatile());
    // PostgreSQL keeps `xmin` set while the process has an active or registered snapshot.
    let has_snapshots = (&raw const (*process).xmin).read_volatile() != pg_sys::InvalidTransactionId;
    state.serves_clients.load(Relaxed)
        && (state.has_deferred_work.load(Relaxed)
            || has_snapshots && (start_time == 0 || state.listed_start_time.load(SeqCst) != start_time))
}

/// Returns whether the views may show the wait for a lock of PostgreSQL in which they have just found `pid`.
pub unsafe fn is_wait_listed(pid: i32) -> bool {
    let process = pg_sys::BackendPidGetProc(pid);
    process.is_null() || !is_unlisted(process) && !(&raw const (*process).waitLock).read_volatile().is_null()
}

/// The reporter's transaction, which keeps the positions of the waits readable.
#[derive(Default)]
pub struct PositionHolder {
    storage: Option<StorageTransaction>,
    oldest_lsn: Option<Lsn>,
}

impl PositionHolder {
    /// Gives each unlisted one of `waits` a position, or has its backend complete the deferred work.
    pub unsafe fn serve_waits(&mut self, waits: &[LocalWait]) -> Result<()> {
        let mut waits: Vec<_> =
            waits.iter().filter(|wait| wait.is_older_than(Duration::ZERO) && is_unlisted(wait.waiter)).collect();
        waits.dedup_by_key(|wait| wait.waiter);
        let (deferring_waits, direct_waits): (Vec<_>, Vec<_>) =
            waits.into_iter().partition(|wait| get_state(wait.waiter).has_deferred_work.load(Relaxed));
        for wait in deferring_waits.into_iter().filter(|wait| wait.is_older_than(MAX_DEFERRING_WAIT)) {
            interrupt_hook::request_call(wait.waiter);
        }
        if !direct_waits.is_empty() {
            send_invalidation();
        }
        let held_lsns = iter_processes().map(|process| Lsn(get_state(process).oldest_lsn.load(Relaxed)));
        let oldest_lsn = held_lsns.filter(|&lsn| lsn != Lsn::ZERO).min();
        if direct_waits.is_empty() && oldest_lsn.is_none() {
            // Closing the connection releases the positions.
            *self = Self::default();
        } else if !direct_waits.is_empty() || oldest_lsn != self.oldest_lsn {
            let lsn = self.renew_positions(oldest_lsn)?;
            for wait in direct_waits {
                wait.run_while_waiting(|_| {
                    let state = get_state(wait.waiter);
                    _ = state.oldest_lsn.compare_exchange(0, lsn.0, SeqCst, SeqCst);
                    state.new_lsn.store(lsn.0, SeqCst);
                    state.listed_start_time.store((*wait.waiter).waitStart.value, SeqCst);
                });
            }
        }
        Ok(())
    }

    fn renew_positions(&mut self, oldest_lsn: Option<Lsn>) -> Result<Lsn> {
        let mut storage = std::mem::take(self).storage.map_or_else(transaction::connect, Ok)?;
        let lsn = block_on(storage.renew_wait_positions(oldest_lsn))?.lsn;
        *self = Self { storage: Some(storage), oldest_lsn: oldest_lsn.or(Some(lsn)) };
        Ok(lsn)
    }
}

unsafe fn send_invalidation() {
    let id = pg_sys::SHAREDINVALRELCACHE_ID as i8;
    let message = pg_sys::SharedInvalRelcacheMsg { id, dbId: Oid::INVALID, relId: UNUSED_RELATION_OID };
    pg_sys::SendSharedInvalidMessages(&pg_sys::SharedInvalidationMessage { rc: message }, 1);
}
