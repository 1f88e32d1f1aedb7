//! The `lock_timeout` of another node's request, which that node can extend while the request waits.
//!
//! The timeout is short, so that the other node notices a cancellation or a failure of this one. But a request that leaves
//! the lock's queue lets new transactions pass, which may outlast each of its attempts.
//!
//! The request then waits for this node's deferred commits, which can take as long as a failover of storage. That wait is
//! extended in the same way, so the other node does not skip this one, unless this one has lost its catalog lease.

use std::cell::{Cell, LazyCell};
use std::ffi::c_int;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pgrx::pg_sys;

use super::RESPONSE_TIMEOUT;
use super::nodes::find_peer_transaction;
use crate::ddl::locks::wait_chains::WaitChains;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::session::pool::interrupts::disable_timeout;
use crate::transaction::catalog::shared::{PeerTransaction, get_peer_transactions, get_state};
use crate::transaction::waits;

const CHECK_INTERVAL_MS: c_int = 10;
/// The wait for commits may exceed the deadline by this, because NOWAIT must not fail for a commit of ordinary duration.
const COMMIT_GRACE_US: i64 = RESPONSE_TIMEOUT.as_micros() as i64 / 2;

static TIMER: BackendLocal<Cell<Option<c_int>>> = BackendLocal::new(Cell::new(None));

unsafe extern "C-unwind" {
    fn RegisterTimeout(id: c_int, handler: unsafe extern "C" fn()) -> c_int;
    fn enable_timeout_every(id: c_int, first_time: pg_sys::TimestampTz, interval_ms: c_int);
    /// The wrapper in `pg_sys` changes the exception stack, which a signal handler must not do.
    fn GetCurrentTimestamp() -> pg_sys::TimestampTz;
}

/// Runs in a signal handler, which sets the latch.
unsafe extern "C" fn cancel_expired_wait() {
    // A FATAL error does not drop `TimerScope`, so the timer still fires after `MyProc` has become null.
    if pg_sys::proc_exit_inprogress {
        return;
    }
    let Some(entry) = find_peer_transaction() else { return };
    let overrun_us = GetCurrentTimestamp() - entry.wait_deadline.load(SeqCst);
    if !(*pg_sys::MyProc).waitLock.is_null() && overrun_us >= 0
        || has_extensible_commit_wait(entry) && overrun_us >= COMMIT_GRACE_US
    {
        (pg_sys::QueryCancelPending, pg_sys::InterruptPending) = (1, 1);
    }
}

/// The commits of a node without a lease may never end.
fn has_extensible_commit_wait(entry: &PeerTransaction) -> bool {
    entry.is_waiting_for_commits.load(SeqCst) && get_state().freshness.has_lease()
}

struct CommitWaitScope(&'static PeerTransaction);

impl Drop for CommitWaitScope {
    fn drop(&mut self) {
        self.0.is_waiting_for_commits.store(false, SeqCst);
    }
}

pub unsafe fn wait_for_deferred_commits() {
    let _scope = find_peer_transaction().map(|entry| {
        entry.is_waiting_for_commits.store(true, SeqCst);
        CommitWaitScope(entry)
    });
    crate::transaction::wait_for_deferred_commits();
}

/// Stops the timer, and restores the value of `lock_timeout`.
struct TimerScope(c_int, c_int);

impl Drop for TimerScope {
    fn drop(&mut self) {
        // SAFETY: the timer is registered, and the setting gets its previous value.
        unsafe {
            disable_timeout(self.0, false);
            pg_sys::LockTimeout = self.1;
        }
    }
}

/// Fails with 57014 if `serve_request` waits for a lock or a commit after its deadline.
pub unsafe fn run_with_deadline(serve_request: impl FnOnce()) {
    /// Asks for any free id.
    const USER_TIMEOUT: c_int = 13;
    let Some(entry) = find_peer_transaction().filter(|_| pg_sys::LockTimeout > 0) else { return serve_request() };
    let timer = TIMER.get().unwrap_or_else(|| RegisterTimeout(USER_TIMEOUT, cancel_expired_wait));
    TIMER.set(Some(timer));
    let scope = TimerScope(timer, (&raw mut pg_sys::LockTimeout).replace(0));
    let deadline = GetCurrentTimestamp() + i64::from(scope.1) * 1000;
    entry.wait_deadline.store(deadline, SeqCst);
    enable_timeout_every(timer, deadline, CHECK_INTERVAL_MS);
    serve_request();
    drop(scope);
    // The lock may have been granted after the signal.
    pgrx::check_for_interrupts!();
}

/// Lets the session with `token` wait for `timeout` from now. Fails if that does not wait, since its response may have been lost.
/// Also fails if its holders are blocked and none has ended since the last call. They may need a request behind it in the queue
/// to pass.
pub unsafe fn extend_wait(token: u64, timeout: Duration) {
    /// A session extends only one attempt.
    static HOLDER_COUNT: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
    let chains = LazyCell::new(|| WaitChains::fetch_graph());
    let has_only_row_waits = |pid| chains.as_ref().is_ok_and(|chains| chains.has_only_row_waits(pid));
    let can_extend = |pid| {
        let holders = waits::list_local_holders(pid);
        let has_advanced = holders.len() < HOLDER_COUNT.replace(holders.len());
        !holders.is_empty() && (has_advanced || !waits::has_external_wait(&holders, has_only_row_waits))
    };
    let mut entries = get_peer_transactions().iter();
    let entry = entries.find(|entry| {
        entry.token.load(SeqCst) == token
            && (has_extensible_commit_wait(entry) && !timeout.is_zero() || can_extend(entry.pid.load(SeqCst)))
    });
    let entry = entry.unwrap_or_else(|| Report::new("55P03", "the lock wait cannot be extended").raise());
    entry.wait_deadline.store(GetCurrentTimestamp() + timeout.as_micros() as i64, SeqCst);
}
