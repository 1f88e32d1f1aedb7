//! Gives a transaction's snapshot a position from the time of its first statement, if that waits or fails before it has one.
//!
//! **Invariant.** The snapshot reads at a position from before that statement's end, or its reads fail with 40001.

use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_types::Lsn;

use super::catalog::store;
use super::waits::epochs;
use super::{is_terminating, parallel, snapshot};
use crate::pg::error::Report;
use crate::transaction::state::TRANSACTION;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum PositionState {
    Unrequested,
    /// A current position was requested. If the transaction has none, that request has failed.
    Requested,
    Waited(Lsn),
    Failed(Lsn),
}

/// PostgreSQL keeps the snapshot that a failed statement took before its parse analysis. Raises no error.
pub(super) unsafe fn abort_subtransaction() {
    if TRANSACTION.first_position.get() == PositionState::Unrequested
        && pg_sys::FirstSnapshotSet
        && snapshot::uses_transaction_snapshot()
        && snapshot::get_fixed_lsn().is_none()
        && !parallel::is_worker()
        && !is_terminating()
    {
        let result = store::try_run_separately(|storage| block_on(storage.fetch_read_position()));
        TRANSACTION
            .first_position
            .set(result.map_or(PositionState::Requested, |position| PositionState::Failed(position.lsn)));
    }
}

/// Returns the position of the first statement's wait or failure. Without one, the caller must request a current position.
pub(super) unsafe fn resolve_position(transaction_snapshot: pg_sys::Snapshot) -> Option<Lsn> {
    // Parsing or the validation of a cached plan may have waited for a table lock.
    if let Some(position) = epochs::find_position(epochs::get_epoch(transaction_snapshot))
        && !matches!(TRANSACTION.first_position.get(), PositionState::Failed(lsn) if lsn < position.lsn)
    {
        TRANSACTION.first_position.set(PositionState::Waited(position.lsn));
    }
    match TRANSACTION.first_position.get() {
        PositionState::Unrequested => {
            TRANSACTION.first_position.set(PositionState::Requested);
            None
        }
        PositionState::Requested => {
            Report::new("40001", "could not serialize access, because the first statement failed without a position")
                .raise()
        }
        PositionState::Waited(lsn) | PositionState::Failed(lsn) => Some(lsn),
    }
}

/// Returns whether the transaction reads at the position of its first statement's wait for a table lock.
pub(super) fn has_waited() -> bool {
    matches!(TRANSACTION.first_position.get(), PositionState::Waited(_))
}
