//! Takes in one request the locks that the executor is about to take one by one.
//!
//! A batch never waits: its keys are locked in no particular order, which could deadlock where scan order does not.

use bytes::Bytes;
use pgrx::pg_sys::{ItemPointerData, Relation};
use waterline_client::gateway::block_on;
use waterline_client::{LockMode, Origin, Row, WaitPolicy};
use waterline_types::{ErrorKind, Result, TableId};

use crate::index::IndexKind;
use crate::transaction::{self, StorageTransaction};
use crate::{handle, relation, slot, snapshot};

pub const MAX_BATCH_ROWS: usize = 2048;
pub const MAX_BATCH_BYTES: usize = 4 * 1024 * 1024;

/// Runs a lock request that does not wait. Releases its locks if it meets another transaction's or returns `None`.
fn try_lock<T>(request: impl AsyncFnOnce(&mut StorageTransaction) -> Result<Option<T>>) -> Option<T> {
    snapshot::check_writable();
    // The request must carry no insert checks, because all its locks may be released again.
    transaction::check_inserts();
    transaction::with(|transaction| {
        block_on(transaction.validate_speculation())?;
        let first_request_number = transaction.get_request_number() + 1;
        match block_on(request(transaction)) {
            Err(error) if error.kind != ErrorKind::LockNotAvailable => Err(error),
            Ok(Some(value)) => Ok(Some(value)),
            _ => block_on(transaction.release_locks(first_request_number..=transaction.get_request_number()))
                .map(|()| None),
        }
    })
}

/// Returns the newest version of each key, or `None` with no lock taken if another transaction holds one.
pub fn lock_if_free(table: TableId, keys: &[Bytes], mode: LockMode) -> Option<Vec<Option<Row>>> {
    try_lock(async |transaction| transaction.lock_many(table, keys, mode, WaitPolicy::NoWait, false).await.map(Some))
}

/// Locks the keys that INSERT ... ON CONFLICT will look for. With DO NOTHING only absent keys may stay locked.
pub fn lock_conflict_keys(table: TableId, mut keys: Vec<Bytes>, updates_rows: bool) {
    let mode = LockMode::NoKeyUpdate;
    transaction::with_active(|transaction| transaction.reserve_cached_locks(keys.len()));
    let mut has_existing_keys = true;
    while has_existing_keys && keys.len() > 1 {
        has_existing_keys = false;
        try_lock(async |transaction| {
            let mut rows = transaction.lock_many(table, &keys, mode, WaitPolicy::NoWait, false).await?.into_iter();
            has_existing_keys = !updates_rows && rows.as_slice().iter().any(Option::is_some);
            keys.retain(|_| rows.next().flatten().is_none());
            Ok((!has_existing_keys).then_some(()))
        });
    }
}

/// Locks rows that the statement will update or, if `mode` is `InsertOrDelete`, delete. A deletion also locks its entries in
/// unique indexes.
pub unsafe fn lock_target_rows(table: Relation, identifiers: &[ItemPointerData], mode: LockMode) {
    if identifiers.len() <= 1 {
        return;
    }
    let layout = relation::get_layout(table);
    // A trigger may keep a row, whose entries must then stay unlocked.
    let locks_entries = mode == LockMode::InsertOrDelete && !layout.has_user_triggers;
    let indexes = layout.secondary_indexes.iter().filter(|index| locks_entries && index.kind != IndexKind::NonUnique);
    let mut committed_keys = Vec::with_capacity(identifiers.len());
    for &identifier in identifiers {
        handle::visit_handle(identifier, |_, row| {
            committed_keys.extend(matches!(row.origin, Origin::Committed(_)).then(|| Bytes::copy_from_slice(row.key)));
        });
    }
    let lock_versions = async |transaction: &mut StorageTransaction| {
        transaction.lock_versions(layout.id, committed_keys, mode).await.map(Some)
    };
    if try_lock(lock_versions).is_none() {
        return;
    }
    // The executor asks for the newest version of a row that has changed, or that this transaction wrote.
    let (mut current_identifiers, mut other_keys) = (Vec::new(), Vec::new());
    transaction::with(|transaction| {
        transaction.reserve_cached_locks(identifiers.len() * (1 + indexes.clone().count()));
        identifiers.iter().try_for_each(|&identifier| {
            handle::visit_handle(identifier, |_, row| {
                match row.origin {
                    Origin::Committed(lsn) if transaction.holds_version(layout.id, row.key, lsn, mode)? => {
                        current_identifiers.push(identifier)
                    }
                    _ => other_keys.push(Bytes::copy_from_slice(row.key)),
                }
                Ok(())
            })
        })
    });
    lock_if_free(layout.id, &other_keys, mode);
    for index in indexes {
        let entry_keys: Vec<_> = slot::with_slot(table, |slot| {
            let keys = current_identifiers.iter().filter_map(|&identifier| {
                slot::store_row(slot, &layout.codec, handle::get_handle(identifier).as_row(), identifier);
                index.compute_key(slot).filter(|key| key.is_constrained)
            });
            keys.map(|key| key.values.to_bytes()).collect()
        });
        lock_if_free(index.id, &entry_keys, LockMode::InsertOrDelete);
    }
}
