//! Records when a transaction on this node last ended while it may have blocked another on a PostgreSQL lock.
//!
//! PostgreSQL has no hook for the wait for a table lock, so the holder signals instead: it stores the time after its
//! commit is durable and before it releases its locks. A read position that was requested later therefore covers every
//! holder that the backend has waited for. A holder on another node ends through its peer session.

use std::ffi::c_void;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use pgrx::pg_sys;
use waterline_ipc::get_monotonic_ns;

static RELEASE_TIME_NS: OnceLock<&AtomicU64> = OnceLock::new();

/// Runs in the postmaster, whose shared mapping every backend inherits.
pub unsafe fn install_hooks() {
    RELEASE_TIME_NS.get_or_init(|| AtomicU64::from_ptr(crate::pg::ffi::map_shared_zeroed(1)));
    pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
}

fn get_shared_time() -> &'static AtomicU64 {
    RELEASE_TIME_NS.get().expect("the postmaster has mapped the release time")
}

#[inline]
pub fn get_last_release_ns() -> u64 {
    get_shared_time().load(Ordering::SeqCst)
}

/// Keeps the read positions that were requested so far from being used again.
pub fn record_release() {
    get_shared_time().fetch_max(get_monotonic_ns(), Ordering::SeqCst);
}

/// Returns false if the transaction has only weak table locks, for which no conflicting one has been requested.
pub unsafe fn may_block_others() -> bool {
    let has_locks = |list: &pg_sys::dlist_head| !list.head.next.is_null() && !std::ptr::eq(list.head.next, &list.head);
    (*pg_sys::MyProc).myProcLocks.iter().any(has_locks)
}

unsafe extern "C-unwind" fn handle_transaction_event(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    if matches!(event, pg_sys::XactEvent::XACT_EVENT_COMMIT | pg_sys::XactEvent::XACT_EVENT_ABORT) && may_block_others()
    {
        record_release();
    }
}
