//! Computes the system column `xmax`, which a heap stores in the row, from the row's locks and its newest version.

use pgrx::pg_sys::{self, ItemPointerData, TransactionId};
use waterline_client::gateway::block_on;
use waterline_client::{LockMode, Origin, WaitPolicy};
use waterline_types::{ErrorKind, Result};

use crate::handle::{self, Handle};
use crate::transaction::{self, StorageTransaction};
use crate::{ddl, speculation};

/// Stands for another transaction, whose id is local to its node, if it has one.
const OTHER_TRANSACTION_ID: TransactionId = pg_sys::FrozenTransactionId;

/// Returns whether `row` is the newest version of its key, and no transaction but `storage` has locked it.
fn is_uncontended(storage: &mut StorageTransaction, row: &Handle) -> Result<bool> {
    match block_on(storage.lock(row.table, &row.key, LockMode::HolderProbe, WaitPolicy::NoWait, false)) {
        Err(error) if error.kind == ErrorKind::LockNotAvailable => Ok(false),
        result => Ok(result?.is_some_and(|newest| newest.origin == row.origin)),
    }
}

/// Returns 0 unless a transaction has locked or replaced the version that `identifier` names.
pub unsafe fn fetch_xmax(identifier: ItemPointerData) -> TransactionId {
    // In a statement that reads `xmax`, only a row that it has just written has no handle.
    if !handle::is_handle_identifier(identifier) {
        return pg_sys::InvalidTransactionId;
    }
    let row = handle::get_handle(identifier);
    let own_write = transaction::with(|transaction| transaction.get_own_write(row.table, &row.key));
    if own_write.is_some_and(|version| version.is_none_or(|version| version.origin != row.origin)) {
        return pg_sys::GetCurrentTransactionId();
    }
    if let Origin::Own { .. } = row.origin {
        let is_locked = transaction::with(|transaction| transaction.is_write_locked(row.origin));
        return if is_locked { pg_sys::GetCurrentTransactionId() } else { pg_sys::InvalidTransactionId };
    }
    speculation::validate();
    transaction::check_inserts();
    let lsn = transaction::with(|transaction| Ok(transaction.get_newest_known_lsn()));
    let is_unlocked = ddl::store::run_separately(|storage| {
        storage.observe_lsn(lsn);
        is_uncontended(storage, &row)
    });
    if is_unlocked {
        pg_sys::InvalidTransactionId
    } else if transaction::with(|transaction| is_uncontended(transaction, &row)) {
        pg_sys::GetCurrentTransactionId()
    } else {
        OTHER_TRANSACTION_ID
    }
}
