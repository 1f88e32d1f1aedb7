//! Gives a transaction's snapshot a position from the time of its first statement, if that waits or fails before it has one.
//!
//! **Invariant.** The snapshot reads at a position from before that statement's end, or its reads fail with 40001.

use std::cell::Cell;

use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_types::Lsn;

use super::catalog::store;
use super::waits::epochs;
use super::{is_terminating, parallel, snapshot};
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unrequested,
    /// A current position was requested. If the transaction has none, that request has failed.
    Requested,
    Waited(Lsn),
    Failed(Lsn),
}

static STATE: BackendLocal<Cell<State>> = BackendLocal::new(Cell::new(State::Unrequested));

pub(super) fn end_transaction() {
    STATE.set(State::Unrequested);
}

/// PostgreSQL keeps the snapshot that a failed statement took before its parse analysis. Raises no error.
pub(super) unsafe fn abort_subtransaction() {
    if STATE.get() == State::Unrequested
        && pg_sys::FirstSnapshotSet
        && snapshot::uses_transaction_snapshot()
        && snapshot::get_fixed_lsn().is_none()
        && !parallel::is_worker()
        && !is_terminating()
    {
        let result = store::try_run_separately(|storage| block_on(storage.fetch_read_position()));
        STATE.set(result.map_or(State::Requested, |position| State::Failed(position.lsn)));
    }
}

/// Returns the position of the first statement's wait or failure. Without one, the caller must request a current position.
pub(super) unsafe fn resolve_position(transaction_snapshot: pg_sys::Snapshot) -> Option<Lsn> {
    // Parsing or the validation of a cached plan may have waited for a table lock.
    if let Some(position) = epochs::find_position(epochs::get_epoch(transaction_snapshot))
        && !matches!(STATE.get(), State::Failed(lsn) if lsn < position.lsn)
    {
        STATE.set(State::Waited(position.lsn));
    }
    match STATE.get() {
        State::Unrequested => {
            STATE.set(State::Requested);
            None
        }
        State::Requested => {
            Report::new("40001", "could not serialize access, because the first statement failed without a position")
                .raise()
        }
        State::Waited(lsn) | State::Failed(lsn) => Some(lsn),
    }
}

/// Returns whether the transaction reads at the position of its first statement's wait for a table lock.
pub(super) fn has_waited() -> bool {
    matches!(STATE.get(), State::Waited(_))
}
