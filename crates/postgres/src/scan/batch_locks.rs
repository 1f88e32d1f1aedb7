//! Takes in one request the locks that the executor is about to take one by one.
//!
//! A batch never waits: its keys are locked in no particular order, which could deadlock where scan order does not.

use bytes::Bytes;
use pgrx::pg_sys::{ItemPointerData, Relation};
use waterline_client::gateway::block_on;
use waterline_client::{LockMode, Origin, Row, WaitPolicy};
use waterline_types::{ErrorKind, Result, TableId};

use crate::executor::{self, StatementKind};
use crate::index::{IndexKind, IndexLayout};
use crate::relation::{self, TableLayout};
use crate::transaction::{self, StorageTransaction};
use crate::{handle, slot, snapshot, speculation};

pub const MAX_BATCH_ROWS: usize = 2048;
pub const MAX_BATCH_BYTES: usize = 4 * 1024 * 1024;

/// The leading rows of a batch that are locked together. It shrinks around a row that another transaction holds, so
/// that such a row costs a few dozen requests instead of one for each row of its batch.
#[derive(Default)]
pub struct LockWindow {
    /// The size of the last window, or 0 before the first.
    row_count: usize,
    unused_count: usize,
}

impl LockWindow {
    /// Returns a window over `row_count` rows that are already locked.
    pub fn over_locked_rows(row_count: usize) -> Self {
        Self { row_count, unused_count: row_count }
    }

    /// Moves on to the first of the batch's `remaining_count` rows. `lock_rows` tries to lock that many of them.
    #[inline]
    pub fn advance(&mut self, remaining_count: usize, mut lock_rows: impl FnMut(usize) -> bool) {
        if self.unused_count == 0 {
            self.row_count =
                if self.row_count == 0 { remaining_count } else { remaining_count.min(2 * self.row_count) };
            // The executor locks a single row itself, and waits for it.
            while self.row_count > 1 && !lock_rows(self.row_count) {
                self.row_count /= 2;
            }
            self.unused_count = self.row_count;
        }
        self.unused_count -= 1;
    }
}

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

/// Like `lock_if_free` for keys of several tables, with one request for each table.
pub fn lock_tables_if_free(keys: &[(TableId, Bytes)], mode: LockMode) -> Option<Vec<Option<Row>>> {
    try_lock(async |transaction| {
        let mut rows = Vec::with_capacity(keys.len());
        for group in keys.chunk_by(|left, right| left.0 == right.0) {
            let table_keys: Vec<_> = group.iter().map(|(_, key)| key.clone()).collect();
            rows.extend(transaction.lock_many(group[0].0, &table_keys, mode, WaitPolicy::NoWait, false).await?);
        }
        Ok(Some(rows))
    })
}

/// Locks the keys that INSERT ... ON CONFLICT will look for, or returns false at a conflict. With DO NOTHING only absent
/// keys may stay locked.
pub fn lock_conflict_keys(table: TableId, mut keys: Vec<Bytes>, updates_rows: bool) -> bool {
    let mode = LockMode::NoKeyUpdate;
    transaction::with_active(|transaction| transaction.reserve_cached_locks(keys.len()));
    while keys.len() > 1 {
        let mut has_existing_keys = false;
        let result = try_lock(async |transaction| {
            let mut rows = transaction.lock_many(table, &keys, mode, WaitPolicy::NoWait, false).await?.into_iter();
            has_existing_keys = !updates_rows && rows.as_slice().iter().any(Option::is_some);
            keys.retain(|_| rows.next().flatten().is_none());
            Ok((!has_existing_keys).then_some(()))
        });
        if !has_existing_keys {
            return result.is_some();
        }
    }
    true
}

/// Rows of one table.
pub type RowGroup<'a> = (Relation, &'a [ItemPointerData]);

/// Why the executor locks each row of its input, and in which mode.
#[derive(Clone, Copy)]
pub enum RowLocking {
    /// An UPDATE or, in mode `InsertOrDelete`, a DELETE.
    Change(LockMode),
    /// SELECT FOR UPDATE, FOR NO KEY UPDATE or FOR SHARE.
    Select(LockMode),
}

impl RowLocking {
    /// Returns whether the running statement will ask for the locks of rows that it has not reached yet.
    pub fn can_lock_ahead(self) -> bool {
        matches!(self, Self::Change(_))
            || executor::get_statement_kind() != StatementKind::PartialQuery && !speculation::is_reading_cache()
    }

    /// Locks the given rows of each table. Returns false if another transaction holds one of the locks.
    pub unsafe fn lock_rows(self, groups: &[RowGroup<'_>]) -> bool {
        match self {
            Self::Change(mode) => lock_target_rows(groups, mode),
            // These locks are cached with their rows, for the statements that usually follow.
            Self::Select(mode) => {
                let &[(table, identifiers)] = groups else { unreachable!("a SELECT locks ahead in only one table") };
                let copy_key = |&identifier| handle::visit_handle(identifier, |_, row| Bytes::copy_from_slice(row.key));
                transaction::with_active(|transaction| transaction.reserve_cached_locks(identifiers.len()));
                let keys: Vec<_> = identifiers.iter().map(copy_key).collect();
                lock_if_free(relation::get_storage_id(table), &keys, mode).is_some()
            }
        }
    }
}

/// Iterates over the indexes in which a change in `mode` locks each row's entry.
fn iter_locked_indexes(layout: &TableLayout, mode: LockMode) -> impl Iterator<Item = &IndexLayout> + Clone {
    // A trigger may keep a row, whose entries must then stay unlocked.
    let locks_entries = mode == LockMode::InsertOrDelete && !layout.has_user_triggers;
    let indexes = layout.secondary_indexes.iter().map(|index| &**index);
    indexes.filter(move |index| locks_entries && index.kind != IndexKind::NonUnique)
}

unsafe fn list_entry_keys(table: Relation, index: &IndexLayout, identifiers: &[ItemPointerData]) -> Vec<Bytes> {
    let columns = index.list_referenced_columns();
    let codec = relation::get_layout(table).codec.project(columns.as_deref());
    slot::with_slot(table, |slot| {
        let keys = identifiers.iter().filter_map(|&identifier| {
            slot::store_row(slot, &codec, handle::get_handle(identifier).as_row(), identifier);
            index.compute_key(slot).filter(|key| key.is_constrained)
        });
        keys.map(|key| key.values.to_bytes()).collect()
    })
}

fn prefetch_reverse_entries(layout: &TableLayout, identifiers: &[ItemPointerData]) {
    for index in layout.secondary_indexes.iter().filter(|index| index.has_reverse_entries) {
        let row_keys: Vec<_> = identifiers.iter().map(|&identifier| handle::get_handle(identifier).key).collect();
        transaction::with(|transaction| index.read_reverse_entries(transaction, &row_keys));
    }
}

/// Starts to take the locks of `lock_target_rows` in the background, unless the transaction wrote one of the rows.
pub unsafe fn start_target_locks(table: Relation, identifiers: &[ItemPointerData], mode: LockMode) {
    let layout = relation::get_layout(table);
    let describe_version = |&identifier| {
        handle::visit_handle(identifier, |_, row| match row.origin {
            Origin::Committed(lsn) => Some(((layout.id, Bytes::copy_from_slice(row.key)), lsn)),
            Origin::Own { .. } => None,
        })
    };
    let versions: Option<(Vec<_>, Vec<_>)> = identifiers.iter().map(describe_version).collect();
    let Some((mut keys, lsns)) = versions else { return };
    for index in iter_locked_indexes(&layout, mode) {
        let entry_keys = list_entry_keys(table, index, identifiers).into_iter();
        keys.extend(entry_keys.map(|key| (index.id, key)));
    }
    snapshot::check_writable();
    transaction::with(|transaction| block_on(transaction.start_version_locks(keys, lsns, mode)));
    prefetch_reverse_entries(&layout, identifiers);
}

/// Locks rows that the statement will update or delete. A deletion also locks its entries in unique indexes.
unsafe fn lock_target_rows(groups: &[RowGroup<'_>], mode: LockMode) -> bool {
    let mut committed_keys = Vec::new();
    for &identifier in groups.iter().flat_map(|(_, identifiers)| *identifiers) {
        handle::visit_handle(identifier, |table, row| {
            committed_keys
                .extend(matches!(row.origin, Origin::Committed(_)).then(|| (table, Bytes::copy_from_slice(row.key))));
        });
    }
    let lock_versions =
        async |transaction: &mut StorageTransaction| transaction.lock_versions(committed_keys, mode).await.map(Some);
    try_lock(lock_versions).is_some()
        && groups.iter().all(|&(table, identifiers)| lock_dependent_keys(table, identifiers, mode))
}

/// Fetches and locks what the change of rows needs beyond the locks on their versions.
unsafe fn lock_dependent_keys(table: Relation, identifiers: &[ItemPointerData], mode: LockMode) -> bool {
    let layout = relation::get_layout(table);
    let mut indexes = iter_locked_indexes(&layout, mode);
    prefetch_reverse_entries(&layout, identifiers);
    // The executor asks for the newest version of a row that has changed, or that this transaction wrote.
    let (mut current_identifiers, mut other_keys) = (Vec::new(), Vec::new());
    transaction::with(|transaction| {
        transaction.reserve_cached_locks(identifiers.len() * (1 + indexes.clone().count()));
        identifiers.iter().try_for_each(|&identifier| {
            handle::visit_handle(identifier, |_, row| {
                match row.origin {
                    Origin::Committed(lsn) if transaction.get_locked_lsn(layout.id, row.key, mode)? == Some(lsn) => {
                        current_identifiers.push(identifier)
                    }
                    _ => other_keys.push(Bytes::copy_from_slice(row.key)),
                }
                Ok(())
            })
        })
    });
    lock_if_free(layout.id, &other_keys, mode).is_some()
        && indexes
            .all(|index| lock_if_free(index.id, &list_entry_keys(table, index, &current_identifiers), mode).is_some())
}
