//! Takes in one request the locks that the executor is about to take one by one.
//!
//! A batch never waits: its keys are locked in no particular order, which could deadlock where scan order does not.
//! The locks on a statement's input rows are provisional, so other transactions can take those that it has not reached.

use bytes::Bytes;
use pgrx::pg_sys::{ItemPointerData, Relation};
use waterline_ipc::block_on;
use waterline_transaction::lock_slots::SLOT_COUNT;
use waterline_transaction::{LockMode, Origin, Row, WaitPolicy};
use waterline_types::{ErrorKind, Lsn, Result, TableId};

use crate::access::executor::{self, StatementKind};
use crate::access::index::{IndexKind, IndexLayout};
use crate::access::relation::{self, TableLayout};
use crate::access::slot;
use crate::access::table::{self, Destination, deleted_versions};
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::{self, StorageTransaction};
use crate::transaction::{handle, snapshot, speculation};

pub const MAX_BATCH_ROWS: usize = 2048;
pub const MAX_BATCH_BYTES: usize = 4 * 1024 * 1024;

/// Returns how many rows of `table` a batch may have. The locks of two batches must fit into the slots, or those of the
/// first would be released before their use.
pub unsafe fn get_max_batch_rows(table: Relation) -> usize {
    let locks_per_row = 1 + iter_locked_indexes(&relation::get_layout(table), LockMode::InsertOrDelete).count();
    (SLOT_COUNT / (2 * locks_per_row)).clamp(1, MAX_BATCH_ROWS)
}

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

    pub fn is_exhausted(&self) -> bool {
        self.unused_count == 0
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

/// Runs `lock`, which does not wait. Releases all its locks if it returns `None`.
pub fn lock_all_or_none<T>(lock: impl FnOnce() -> Option<T>) -> Option<T> {
    snapshot::check_writable();
    prepare_side_effect(SideEffect::Ordered);
    let mark = table::create_lock_mark();
    let result = lock();
    if result.is_none() {
        transaction::with(|transaction| block_on(transaction.release_locks_since(mark)));
    }
    result
}

/// Runs a lock request that does not wait. Returns `None` if it meets another transaction's lock.
fn request_locks<T>(request: impl AsyncFnOnce(&mut StorageTransaction) -> Result<Option<T>>) -> Option<T> {
    transaction::with(|transaction| match block_on(request(transaction)) {
        Err(error) if error.kind == ErrorKind::LockNotAvailable => Ok(None),
        result => result,
    })
}

/// Like `request_locks`, but leaves no lock if it returns `None`.
fn try_lock<T>(request: impl AsyncFnOnce(&mut StorageTransaction) -> Result<Option<T>>) -> Option<T> {
    lock_all_or_none(|| request_locks(request))
}

/// Returns the newest version of each key, or `None` with no lock taken if another transaction holds one. Makes one
/// request for each table.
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

/// Locks the keys that INSERT ... ON CONFLICT will look for, and returns the absent ones, or `None` at a conflict. With
/// DO NOTHING only those may stay locked.
pub fn lock_conflict_keys(table: TableId, mut keys: Vec<Bytes>, conflict_mode: Option<LockMode>) -> Option<Vec<Bytes>> {
    let mode = conflict_mode.unwrap_or(LockMode::ForNoKeyUpdate);
    loop {
        let mut has_existing_keys = false;
        let result = try_lock(async |transaction| {
            let mut rows = transaction.lock_provisionally(table, &keys, mode).await?.into_iter();
            has_existing_keys = conflict_mode.is_none() && rows.as_slice().iter().any(Option::is_some);
            keys.retain(|_| rows.next().flatten().is_none());
            Ok((!has_existing_keys).then_some(()))
        });
        if !has_existing_keys {
            return result.map(|()| keys);
        }
    }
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

    /// Locks the given rows of each table that are not deleted, or none. Returns false if another transaction holds one of
    /// the locks, or has moved a row.
    pub unsafe fn lock_rows(self, groups: &[RowGroup<'_>]) -> bool {
        let deleted_count = deleted_versions::count_versions();
        self.lock_remaining_rows(groups)
            || deleted_versions::count_versions() > deleted_count && self.lock_remaining_rows(groups)
    }

    unsafe fn lock_remaining_rows(self, groups: &[RowGroup<'_>]) -> bool {
        if deleted_versions::count_versions() == 0 {
            return self.lock_all_rows(groups);
        }
        let is_remaining =
            |identifier: &ItemPointerData| !handle::visit_handle(*identifier, deleted_versions::contains_version);
        let identifiers: Vec<Vec<_>> =
            groups.iter().map(|(_, identifiers)| identifiers.iter().copied().filter(is_remaining).collect()).collect();
        let groups = groups.iter().zip(&identifiers).map(|(&(table, _), identifiers)| (table, &identifiers[..]));
        self.lock_all_rows(&groups.collect::<Vec<_>>())
    }

    unsafe fn lock_all_rows(self, groups: &[RowGroup<'_>]) -> bool {
        let result = lock_all_or_none(|| match self {
            Self::Change(mode) => lock_target_rows(groups, mode),
            // These locks are cached with their rows, for the statements that usually follow.
            Self::Select(mode) => {
                let &[(table, identifiers)] = groups else { unreachable!("a SELECT locks ahead in only one table") };
                transaction::with_active(|transaction| transaction.reserve_cached_locks(identifiers.len()));
                lock_newest_versions(relation::get_storage_id(table), identifiers, mode)
            }
        });
        result.is_some()
    }
}

pub fn lock_provisionally(table: TableId, keys: &[Bytes], mode: LockMode) -> Option<Vec<Option<Row>>> {
    request_locks(async |transaction| transaction.lock_provisionally(table, keys, mode).await.map(Some))
}

/// Locks keys that the statement will insert. Fails if one exists, because only the insert's own check waits for the writers
/// of the duplicate's row, and it must not hold the key meanwhile.
pub fn lock_absent_keys(table: TableId, keys: &[Bytes]) -> Option<()> {
    lock_provisionally(table, keys, LockMode::InsertOrDelete)?.iter().all(Option::is_none).then_some(())
}

/// Fails if a row has left its key. The executor would then not keep that key locked, and might wait for the new one.
unsafe fn lock_newest_versions(table: TableId, identifiers: &[ItemPointerData], mode: LockMode) -> Option<()> {
    let rows: Vec<_> = identifiers.iter().map(|&identifier| handle::get_handle(identifier)).collect();
    let keys: Vec<_> = rows.iter().map(|row| row.key.clone()).collect();
    let versions = lock_provisionally(table, &keys, mode)?;
    let mut has_deleted_row = false;
    for (row, newest) in rows.iter().zip(versions).filter(|(row, _)| !table::has_own_write_since(table, &row.key, 0)) {
        match table::find_committed_move(row, newest.map(|newest| newest.origin), Lsn::MAX)
            .map(|found| found.destination)
        {
            None => {}
            Some(Destination::Deleted) => {
                deleted_versions::add_version(table, row.as_row());
                has_deleted_row = true;
            }
            Some(_) => return None,
        }
    }
    (!has_deleted_row).then_some(())
}

/// Iterates over the indexes in which a change in `mode` locks each row's entry.
fn iter_locked_indexes(layout: &TableLayout, mode: LockMode) -> impl Iterator<Item = &IndexLayout> + Clone {
    let locks_entries = mode == LockMode::InsertOrDelete;
    let indexes = layout.secondary_indexes.iter().map(|index| &**index);
    indexes.filter(move |index| locks_entries && index.kind != IndexKind::NonUnique)
}

unsafe fn list_entry_keys(table: Relation, index: &IndexLayout, identifiers: &[ItemPointerData]) -> Vec<Bytes> {
    let columns = index.list_referenced_columns();
    let codec = relation::get_layout(table).codec.project(columns.as_deref());
    slot::with_slot(table, |slot| {
        let keys = identifiers.iter().filter_map(|&identifier| {
            let row = handle::get_handle(identifier);
            slot::store_row(slot, &codec, row.as_row(), identifier);
            let key = index.compute_key(slot).filter(|key| key.is_constrained)?;
            Some(Bytes::copy_from_slice(&index.build_entry(&key, &row.key).key))
        });
        keys.collect()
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
unsafe fn lock_target_rows(groups: &[RowGroup<'_>], mode: LockMode) -> Option<()> {
    let mut committed_keys = Vec::new();
    for &identifier in groups.iter().flat_map(|(_, identifiers)| *identifiers) {
        handle::visit_handle(identifier, |table, row| {
            committed_keys
                .extend(matches!(row.origin, Origin::Committed(_)).then(|| (table, Bytes::copy_from_slice(row.key))));
        });
    }
    let lock_versions =
        async |transaction: &mut StorageTransaction| transaction.lock_versions(committed_keys, mode).await.map(Some);
    request_locks(lock_versions)?;
    groups.iter().try_for_each(|&(table, identifiers)| lock_dependent_keys(table, identifiers, mode))
}

/// Fetches and locks what the change of rows needs beyond the locks on their versions.
unsafe fn lock_dependent_keys(table: Relation, identifiers: &[ItemPointerData], mode: LockMode) -> Option<()> {
    let layout = relation::get_layout(table);
    let mut indexes = iter_locked_indexes(&layout, mode);
    prefetch_reverse_entries(&layout, identifiers);
    // The executor asks for the newest version of a row that has changed, or that this transaction wrote.
    let (mut current_identifiers, mut other_identifiers) = (Vec::new(), Vec::new());
    transaction::with(|transaction| {
        transaction.reserve_cached_locks(identifiers.len() * (1 + indexes.clone().count()));
        identifiers.iter().try_for_each(|&identifier| {
            handle::visit_handle(identifier, |_, row| {
                match row.origin {
                    Origin::Committed(lsn) if transaction.peek_locked_lsn(layout.id, row.key, mode)? == Some(lsn) => {
                        current_identifiers.push(identifier)
                    }
                    _ => other_identifiers.push(identifier),
                }
                Ok(())
            })
        })
    });
    let is_committed =
        |&identifier| handle::visit_handle(identifier, |_, row| matches!(row.origin, Origin::Committed(_)));
    (!executor::rechecks_with_weaker_lock(mode) || !other_identifiers.iter().any(is_committed)).then_some(())?;
    lock_newest_versions(layout.id, &other_identifiers, mode)?;
    indexes.try_for_each(|index| {
        lock_provisionally(index.id, &list_entry_keys(table, index, &current_identifiers), mode).map(drop)
    })
}
