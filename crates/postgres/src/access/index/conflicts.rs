//! Finds the row that INSERT ... ON CONFLICT conflicts with. The executor asks for each arbiter index in turn.
//!
//! An absent key is locked, so that the insertion cannot lose a race. As in PostgreSQL, the search holds no lock while it
//! waits, and leaves none if the row is not inserted. For DO UPDATE the executor then locks the row that was found.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_transaction::{LockMark, LockMode, Row};
use waterline_types::TableId;

use super::layout::{IndexKind, IndexLayout};
use super::violation;
use crate::access::executor::{self, StatementKind};
use crate::access::relation::{self, TableLayout};
use crate::access::table;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::{self, handle};

/// The search for one row, between two of its arbiter indexes.
struct Search {
    /// A search that an error has ended belongs to another subtransaction.
    subtransaction: (pg_sys::LocalTransactionId, pg_sys::SubTransactionId),
    mark: LockMark,
    keys: Vec<(Rc<IndexLayout>, Bytes)>,
    /// This many of the leading `keys` are absent and locked.
    locked_count: usize,
    /// The key of a preceding index that existed when the row's last search had waited for it.
    duplicate: Option<(TableId, Bytes)>,
}

static SEARCH: BackendLocal<RefCell<Option<Search>>> = BackendLocal::new(RefCell::new(None));

/// The placeholder of a row that was not inserted. An inserted row has a handle or the placeholder 0.
const ABANDONED_ROW_NUMBER: u64 = 1;

/// Returns whether `end_conflict_search` has abandoned the insertion of the row that has `identifier`.
pub fn is_abandoned(identifier: pg_sys::ItemPointerData) -> bool {
    handle::get_position(identifier) == ABANDONED_ROW_NUMBER
}

/// Must be called before the row in `slot` is inserted. Returns false if the insertion is abandoned, because it had to
/// release its locks. The indexes then report a conflict, and the executor searches again.
///
/// Other inserts lock their keys in index order, so waiting for a key that precedes a locked one could deadlock.
pub unsafe fn end_conflict_search(table: pg_sys::Relation, slot: *mut pg_sys::TupleTableSlot) -> bool {
    let Some(mut search) = SEARCH.take().filter(Search::is_current) else { return true };
    let layout = relation::get_layout(table);
    let Some((index, key)) = search.lock_preceding_keys(&layout, slot) else { return true };
    let locked_table = get_locked_table(layout.id, index);
    search.release_locks();
    let is_duplicate = table::lock_if_absent(locked_table, &key).is_some_and(|entry| {
        index.kind == IndexKind::RowKey || read_indexed_row(layout.id, index, &key, &entry).is_some()
    });
    search.release_locks();
    SEARCH.replace(Some(Search { keys: Vec::new(), duplicate: is_duplicate.then_some((locked_table, key)), ..search }));
    (*slot).tts_tid = handle::get_placeholder(ABANDONED_ROW_NUMBER);
    false
}

unsafe fn get_subtransaction() -> (pg_sys::LocalTransactionId, pg_sys::SubTransactionId) {
    ((*pg_sys::MyProc).vxid.lxid, pg_sys::GetCurrentSubTransactionId())
}

/// Returns the table or index in which the keys of `index`, which belongs to `table`, are locked.
fn get_locked_table(table: TableId, index: &IndexLayout) -> TableId {
    if index.kind == IndexKind::RowKey { table } else { index.id }
}

/// Returns the key and the newest version of a row that has `key` in `index`, or the key of an earlier arbiter index.
pub unsafe fn find_conflict(layout: &TableLayout, index: &Rc<IndexLayout>, key: Bytes) -> Option<(Bytes, Row)> {
    let (table, search) = (layout.id, SEARCH.take().filter(Search::is_current));
    // One request then takes the lock that the statement needs in either case.
    if search.is_none()
        && index.kind == IndexKind::RowKey
        && let StatementKind::InsertUpdatingConflicts { mode, is_partitioned } = executor::get_statement_kind()
        // A partition's own unique index may call for a stronger mode than the parent's.
        && !(is_partitioned && layout.secondary_indexes.iter().any(|index| index.kind != IndexKind::NonUnique))
    {
        let mode = if layout.has_user_triggers { mode.to_lock_only() } else { mode };
        return table::lock_key(table, &key, mode, false).map(|row| (key, row));
    }
    let mut search = search.unwrap_or_else(|| Search {
        subtransaction: get_subtransaction(),
        mark: table::create_lock_mark(),
        keys: Vec::new(),
        locked_count: 0,
        duplicate: None,
    });
    search.keys.push((index.clone(), key));
    while let Some((index, key)) = search.keys.get(search.locked_count).cloned() {
        pgrx::check_for_interrupts!();
        let locked_table = get_locked_table(table, &index);
        let result = match search.locked_count {
            0 => Some(table::lock_if_absent(locked_table, &key)),
            _ => table::try_lock_if_absent(locked_table, &key),
        };
        if let Some(None) = result {
            search.locked_count += 1;
            continue;
        }
        if search.locked_count > 0 {
            search.release_locks();
        }
        match result.unwrap_or_else(|| table::lock_if_absent(locked_table, &key)) {
            Some(row) if index.kind == IndexKind::RowKey => return Some((key, row)),
            Some(entry) => {
                if let Some(conflict) = read_indexed_row(table, &index, &key, &entry) {
                    return Some(conflict);
                }
            }
            None => search.release_locks(),
        }
    }
    SEARCH.replace(Some(search));
    None
}

impl Search {
    fn is_current(&self) -> bool {
        // SAFETY: rows are inserted only by a backend, inside a transaction.
        self.subtransaction == unsafe { get_subtransaction() }
    }

    /// Locks the row's absent keys in the unique indexes that precede an arbiter index. Returns the key that it would have to
    /// wait for, if any. A duplicate is reported at once, because a later check might have to wait for it.
    unsafe fn lock_preceding_keys<'a>(
        &self,
        layout: &'a TableLayout,
        slot: *mut pg_sys::TupleTableSlot,
    ) -> Option<(&'a IndexLayout, Bytes)> {
        let is_arbiter = |index: &IndexLayout| self.keys.iter().any(|(arbiter, _)| arbiter.oid == index.oid);
        let last_position = layout.secondary_indexes.iter().rposition(|index| is_arbiter(index))?;
        let unique_indexes =
            layout.secondary_indexes[..last_position].iter().filter(|index| index.kind == IndexKind::Unique);
        for index in layout.primary_key.iter().chain(unique_indexes).filter(|index| !is_arbiter(index)) {
            let key = ffi::with_temporary_context(|| index.compute_key(slot));
            let Some(key) = key.filter(|key| key.is_constrained) else { continue };
            let (locked_table, key) = (get_locked_table(layout.id, index), key.values.to_bytes());
            let entry = match table::try_lock_if_absent(locked_table, &key) {
                Some(None) => continue,
                Some(entry) => entry,
                None => table::find_stable_row(locked_table, &key),
            };
            let is_stable = entry.is_some_and(|entry| {
                index.kind == IndexKind::RowKey
                    || table::find_stable_row(layout.id, &index.get_row_key(&key, &entry.row)).is_some()
                        && table::find_stable_row(locked_table, &key) == Some(entry)
            });
            // A hot row may never be without a writer.
            if is_stable || self.duplicate == Some((locked_table, key.clone())) {
                violation::raise_duplicate_in_slot(index, locked_table, &key, slot);
            }
            return Some((index, key));
        }
        None
    }

    fn release_locks(&mut self) {
        transaction::with(|transaction| block_on(transaction.release_locks_since(self.mark)));
        (self.mark, self.locked_count) = (table::create_lock_mark(), 0);
    }
}

/// Waits for the row's writers. Returns `None` if it has lost `entry` since that was read.
unsafe fn read_indexed_row(table: TableId, index: &IndexLayout, key: &Bytes, entry: &Row) -> Option<(Bytes, Row)> {
    let row_key = index.get_row_key(key, &entry.row);
    let row = table::lock_key(table, &row_key, LockMode::WriterProbe, true)?;
    let has_entry =
        row.origin <= entry.origin || table::lock_key(index.id, key, LockMode::Probe, false).as_ref() == Some(entry);
    has_entry.then_some((row_key, row))
}
