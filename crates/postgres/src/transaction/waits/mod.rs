//! Shows the waits for locks in storage as PostgreSQL shows its own, and joins both kinds in one wait-for graph.
//!
//! A backend cannot tell a lock wait from a slow request, and only marks that it has waited for long. A background
//! process asks the page servers about such backends, so a request that does not wait costs nothing.

pub mod epochs;
pub mod eviction;
pub mod local_waits;
pub mod missed_locks;
pub mod queue_waits;
pub mod table_waits;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, Ordering};

use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_ipc::sessions::FIRST_SESSION_NUMBER;
use waterline_transaction::Participant;
use waterline_transaction::request::LockWaits;

use crate::ddl::wait_reporter;
use crate::transaction::catalog::{shared, store};

/// What PostgreSQL shows for a wait on a row.
pub const LOCK_WAIT_EVENT: u32 = pg_sys::PG_WAIT_LOCK | pg_sys::LockTagType::LOCKTAG_TRANSACTION;
/// Stands for a holder on another node, as it does for a prepared transaction in PostgreSQL.
pub const REMOTE_PID: i32 = 0;

pub unsafe fn initialize() {
    table_waits::install_hooks();
    if pg_sys::IsPostmasterEnvironment {
        wait_reporter::register();
    }
}

pub fn end_transaction() {
    epochs::end_transaction();
    table_waits::end_transaction();
}

pub fn set_storage_wait(is_waiting: bool) {
    let event = if is_waiting { shared::get_state().storage_wait_event.load(Ordering::Relaxed) } else { 0 };
    // SAFETY: the pointer is valid in every process.
    unsafe { pg_sys::my_wait_event_info.write_volatile(event) };
}

pub unsafe fn get_wait_event<'a>(process: *mut pg_sys::PGPROC) -> &'a AtomicU32 {
    AtomicU32::from_ptr(&raw mut (*process).wait_event_info)
}

pub unsafe fn is_waiting_for_storage(process: *mut pg_sys::PGPROC) -> bool {
    match get_wait_event(process).load(Ordering::Relaxed) {
        0 => false,
        // A backend checks its inserts while it is queued for a table lock.
        LOCK_WAIT_EVENT => (*process).waitLock.is_null() || table_waits::is_unlisted(process),
        event => event == shared::get_state().storage_wait_event.load(Ordering::Relaxed),
    }
}

/// Returns the processes that hold or await a lock of PostgreSQL ahead of `pid`.
pub unsafe fn list_local_holders(pid: i32) -> BTreeSet<i32> {
    let waits = local_waits::list_local_waits().into_iter();
    waits.filter(|wait| (*wait.waiter).pid == pid).map(|wait| wait.holder_pid).collect()
}

/// Returns whether one of `pids` waits for another node, the catalog or a lock. A row does not count if another of them
/// holds it, or if `has_only_row_waits` returns true for the waiter's pid.
pub unsafe fn has_external_wait(pids: &BTreeSet<i32>, has_only_row_waits: impl Fn(i32) -> bool) -> bool {
    let waits = LazyCell::new(|| store::try_run_separately(|storage| block_on(storage.list_lock_waits())));
    pids.iter().filter_map(|&pid| pg_sys::BackendPidGetProc(pid).as_mut()).any(|process| {
        !process.waitLock.is_null()
            || match get_wait_event(process).load(Ordering::Relaxed) {
                LOCK_WAIT_EVENT => {
                    !waits.as_ref().is_ok_and(|waits| list_holder_pids(waits, process.pid).is_subset(pids))
                        && !has_only_row_waits(process.pid)
                }
                event => [crate::ddl::peers::PEER_WAIT_EVENT, pg_sys::PG_WAIT_EXTENSION].contains(&event),
            }
    })
}

/// Returns the processes that block the transactions of `pid` in storage.
fn list_holder_pids(waits: &LockWaits, pid: i32) -> BTreeSet<i32> {
    let pids: BTreeMap<_, _> =
        waits.transactions.iter().map(|&(id, pid)| (Participant::Transaction(id), pid)).collect();
    let own_edges = waits.edges.iter().filter(|edge| pids.get(&edge.waiter) == Some(&pid));
    let (rows, mut holders): (BTreeSet<_>, _) =
        own_edges.map(|edge| edge.holder).partition(|holder| matches!(holder, Participant::Row { .. }));
    holders.extend(waits.edges.iter().filter(|edge| rows.contains(&edge.waiter)).map(|edge| edge.holder));
    holders.iter().map(|holder| pids.get(holder).copied().unwrap_or(REMOTE_PID)).collect()
}

/// Returns each process that is shown waiting for a row, with the processes that block it.
pub unsafe fn list_row_waits() -> Vec<(i32, BTreeSet<i32>)> {
    let waits = LazyCell::new(|| store::try_run_separately(|storage| block_on(storage.list_lock_waits())));
    let waiters = local_waits::iter_processes().filter(|&process| {
        get_wait_event(process).load(Ordering::Relaxed) == LOCK_WAIT_EVENT && (*process).waitLock.is_null()
    });
    let pids = waiters.map(|process| (*process).pid);
    pids.filter_map(|pid| Some((pid, list_holder_pids(waits.as_ref().ok()?, pid)))).collect()
}

/// Returns whether the holders that block `pid` in storage are reported. A backend's are once it shows the wait.
pub unsafe fn are_storage_waits_listed(pid: i32) -> bool {
    let process = pg_sys::BackendPidGetProc(pid);
    pid >= FIRST_SESSION_NUMBER || !process.is_null() && is_waiting_for_storage(process)
}

/// Returns the processes that block `pid`. A transaction that has left its backend has its session's number instead.
pub unsafe fn list_blocking_pids(pid: i32) -> Vec<i32> {
    if !are_storage_waits_listed(pid) {
        let process = pg_sys::BackendPidGetProc(pid);
        let holder_pids = crate::ddl::locks::get_blocking_pids(pid);
        return if table_waits::is_unlisted(process) { Vec::new() } else { holder_pids };
    }
    let waits = store::run_separately(|storage| block_on(storage.list_lock_waits()));
    Vec::from_iter(list_holder_pids(&waits, pid))
}
