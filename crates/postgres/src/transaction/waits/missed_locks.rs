//! Cancels the wait for a table lock that this node has missed. See `ddl::locks::missed`.

use std::cell::Cell;

use super::local_waits;
use crate::pg::local::BackendLocal;

/// The state of a statement that waits in storage for a lock that its node has missed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WaitState {
    NotWaiting,
    Waiting,
    /// `should_cancel_wait` has canceled the request.
    Canceled,
}

static WAIT_STATE: BackendLocal<Cell<WaitState>> = BackendLocal::new(Cell::new(WaitState::NotWaiting));

/// Lets `should_cancel_wait` cancel the backend's requests until it is dropped.
pub struct WaitScope;

impl WaitScope {
    pub fn enter() -> Self {
        WAIT_STATE.set(WaitState::Waiting);
        Self
    }
}

impl Drop for WaitScope {
    fn drop(&mut self) {
        WAIT_STATE.set(WaitState::NotWaiting);
    }
}

/// Returns whether the running request waits for a missed lock while its transaction blocks a local lock request.
/// The statement fails after that wait in any case. By failing now it lets the holder take its locks here, so that the holder's
/// commit does not fail the node's other transactions.
pub fn should_cancel_wait() -> bool {
    // SAFETY: only a backend inside a transaction sets that state.
    if WAIT_STATE.get() == WaitState::Waiting && unsafe { local_waits::blocks_other_process() } {
        WAIT_STATE.set(WaitState::Canceled);
    }
    is_wait_canceled()
}

pub fn is_wait_canceled() -> bool {
    WAIT_STATE.get() == WaitState::Canceled
}
