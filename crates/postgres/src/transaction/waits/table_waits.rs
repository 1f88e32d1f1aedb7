//! Applies the rules for row lock waits to a running statement that waits for a table lock.
//!
//! PostgreSQL has no hook before such a wait, so the wait reporter acts for the sleeping backend. It gives the wait a
//! position, or cancels it if the batch speculates, which then runs again without speculating. It also sends an
//! invalidation message. PostgreSQL processes that directly after the grant, before it can take another snapshot.
//!
//! **Invariant.** The wait is listed only once it has a position and its batch cannot run again. A wait during the parsing
//! or planning of a client's statement precedes that statement's snapshot, and is listed at once.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, LockTagType, Oid, PGPROC};
use waterline_ipc::block_on;
use waterline_types::{Lsn, Result};

use super::epochs;
use super::local_waits::{LocalWait, iter_processes};
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::{self, StorageTransaction};
use crate::transaction::{snapshot, speculation};

/// A speculation continues after a shorter wait.
const MAX_SPECULATIVE_WAIT: Duration = Duration::from_millis(100);
/// The OID of `template1`, which no relation has.
const UNUSED_RELATION_OID: Oid = Oid::from_u32(1);

/// The shared state of one process. The lock manager's partition lock orders the accesses of its two writers.
#[repr(C, align(64))]
struct ProcessState {
    has_snapshots: AtomicBool,
    is_speculating: AtomicBool,
    /// The reporter has sent a SIGINT to end the speculation.
    is_canceled: AtomicBool,
    /// The `waitStart` of the last wait that got a position.
    listed_start_time: AtomicU64,
    /// That position until the backend has taken it, or 0.
    new_lsn: AtomicU64,
    /// The transaction's first such position, or 0. The reporter keeps it readable.
    oldest_lsn: AtomicU64,
}

/// By process number.
static STATES: OnceLock<&[ProcessState]> = OnceLock::new();
static WAS_CANCELED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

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

/// Marks a statement that has taken its snapshot as running, until it is dropped.
pub struct SnapshotScope {
    is_nested: bool,
}

impl SnapshotScope {
    #[inline]
    pub unsafe fn enter() -> Self {
        let is_nested = has_snapshots();
        get_own_state().inspect(|state| state.has_snapshots.store(snapshot::defers_positions(), Relaxed));
        Self { is_nested }
    }
}

impl Drop for SnapshotScope {
    fn drop(&mut self) {
        get_own_state().inspect(|state| state.has_snapshots.store(self.is_nested, Relaxed));
    }
}

/// Returns whether a statement is running whose snapshot may lack a position.
#[inline]
pub fn has_snapshots() -> bool {
    get_own_state().is_some_and(|state| state.has_snapshots.load(Relaxed))
}

/// Must run whenever the storage transaction begins or ends a speculation.
pub fn set_speculating(is_speculating: bool) {
    get_own_state().inspect(|state| state.is_speculating.store(is_speculating, Relaxed));
}

/// Returns whether the reporter has canceled the current transaction's speculation.
pub fn was_canceled() -> bool {
    accept_outcome();
    WAS_CANCELED.get()
}

/// Applies what the reporter did during the last wait. Must also run after a wait has ended with an error.
pub fn accept_outcome() {
    let Some(state) = get_own_state() else { return };
    if state.is_canceled.swap(false, SeqCst) {
        WAS_CANCELED.set(true);
        speculation::discard_attempt();
    }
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
    WAS_CANCELED.set(false);
    if let Some(state) = get_own_state() {
        [&state.is_speculating, &state.is_canceled].into_iter().for_each(|flag| flag.store(false, Relaxed));
        [&state.new_lsn, &state.oldest_lsn].into_iter().for_each(|lsn| lsn.store(0, Relaxed));
        // SAFETY: only this process writes the variable. A FATAL error drops no `SnapshotScope`.
        if unsafe { pg_sys::proc_exit_inprogress } {
            state.has_snapshots.store(false, Relaxed);
        }
    }
}

/// Returns whether `process` waits for a table lock, and the reporter has yet to act on that wait.
pub unsafe fn is_unlisted(process: *mut PGPROC) -> bool {
    if process.is_null() {
        return false;
    }
    let (state, lock) = (get_state(process), (&raw const (*process).waitLock).read_volatile());
    let start_time = (&raw const (*process).waitStart.value).read_volatile();
    // PostgreSQL processes invalidations only after the grant of these types.
    let lock_types = [LockTagType::LOCKTAG_RELATION, LockTagType::LOCKTAG_OBJECT];
    lock.as_ref().is_some_and(|lock| lock_types.contains(&lock.tag.locktag_type.into()))
        && (state.is_speculating.load(Relaxed)
            || state.has_snapshots.load(Relaxed)
                && (start_time == 0 || state.listed_start_time.load(SeqCst) != start_time))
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
    /// Gives each unlisted one of `waits` a position, or cancels its speculation.
    pub unsafe fn serve_waits(&mut self, waits: &[LocalWait]) -> Result<()> {
        let mut waits: Vec<_> =
            waits.iter().filter(|wait| wait.is_older_than(Duration::ZERO) && is_unlisted(wait.waiter)).collect();
        waits.dedup_by_key(|wait| wait.waiter);
        if !waits.is_empty() {
            send_invalidation();
        }
        let (speculative_waits, direct_waits): (Vec<_>, Vec<_>) =
            waits.into_iter().partition(|wait| get_state(wait.waiter).is_speculating.load(Relaxed));
        for wait in speculative_waits.into_iter().filter(|wait| wait.is_older_than(MAX_SPECULATIVE_WAIT)) {
            wait.run_while_waiting(|_| {
                get_state(wait.waiter).is_canceled.store(true, SeqCst);
                libc::kill((*wait.waiter).pid, libc::SIGINT);
            });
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
