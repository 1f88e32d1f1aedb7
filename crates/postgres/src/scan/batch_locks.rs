//! Takes in one request the locks that the executor is about to take one by one.
//!
//! A batch never waits: its keys are locked in no particular order, which could deadlock where scan order does not.

use bytes::Bytes;
use pgrx::pg_sys::{ItemPointerData, Relation};
use waterline_client::gateway::block_on;
use waterline_client::{LockMode, Row, WaitPolicy};
use waterline_types::{ErrorKind, TableId};

use crate::index::IndexKind;
use crate::{handle, relation, slot, snapshot, transaction};

pub const MAX_BATCH_ROWS: usize = 2048;

/// Returns the newest version of each key, or `None` with no lock taken if another transaction holds one.
pub fn lock_if_free(table: TableId, keys: &[Bytes], mode: LockMode) -> Option<Vec<Option<Row>>> {
    snapshot::check_writable();
    // The request must carry no insert checks, because all its locks may be released again.
    transaction::check_inserts();
    transaction::with(|transaction| {
        let first_request_number = transaction.get_request_number() + 1;
        match block_on(transaction.lock_many(table, keys, mode, WaitPolicy::NoWait, false)) {
            Err(error) if error.kind == ErrorKind::LockNotAvailable => {
                block_on(transaction.release_locks(first_request_number..=transaction.get_request_number()))
                    .map(|()| None)
            }
            result => result.map(Some),
        }
    })
}

/// Locks rows that the statement will update or, if `mode` is `Update`, delete. A deletion also locks its entries in
/// unique indexes.
pub unsafe fn lock_target_rows(table: Relation, identifiers: &[ItemPointerData], mode: LockMode) {
    if identifiers.len() <= 1 {
        return;
    }
    let layout = relation::get_layout(table);
    // A trigger may keep a row, whose entries must then stay unlocked.
    let locks_entries = mode == LockMode::Update && !layout.has_user_triggers;
    let indexes = layout.secondary_indexes.iter().filter(|index| locks_entries && index.kind != IndexKind::NonUnique);
    let rows: Vec<_> = identifiers.iter().map(|&identifier| handle::get_handle(identifier)).collect();
    let keys: Vec<_> = rows.iter().map(|row| row.key.clone()).collect();
    transaction::with_active(|transaction| {
        transaction.reserve_cached_locks(rows.len() * (1 + indexes.clone().count()))
    });
    let Some(newest_rows) = lock_if_free(layout.id, &keys, mode) else { return };
    for index in indexes {
        let current_rows = rows.iter().zip(&newest_rows);
        let current_rows =
            current_rows.filter(|(row, newest)| newest.as_ref().is_some_and(|newest| newest.origin == row.origin));
        let entry_keys: Vec<_> = slot::with_slot(table, |slot| {
            let keys = current_rows.filter_map(|(row, _)| {
                slot::store_row(slot, &layout.codec, row.as_row(), handle::get_placeholder(0));
                index.compute_key(slot).filter(|key| key.is_constrained)
            });
            keys.map(|key| key.values.to_bytes()).collect()
        });
        lock_if_free(index.id, &entry_keys, LockMode::Update);
    }
}
