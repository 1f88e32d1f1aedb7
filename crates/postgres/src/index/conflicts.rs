//! Finds the row that INSERT ... ON CONFLICT conflicts with. The executor asks for each arbiter index in turn.
//!
//! An absent key is locked, so that the insertion cannot lose a race. As in PostgreSQL, the search holds no lock while it
//! waits, and leaves none if the row is not inserted. For DO UPDATE the executor then locks the row that was found.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_client::gateway::block_on;
use waterline_client::{LockMark, LockMode, Row};
use waterline_types::TableId;

use super::layout::{IndexKind, IndexLayout};
use crate::executor::{self, StatementKind};
use crate::local::BackendLocal;
use crate::{table, transaction};

/// The search for one row, between two of its arbiter indexes.
struct Search {
    /// A search that an error has ended belongs to another subtransaction.
    subtransaction: (pg_sys::LocalTransactionId, pg_sys::SubTransactionId),
    mark: LockMark,
    keys: Vec<(Rc<IndexLayout>, Bytes)>,
    /// This many of the leading `keys` are absent and locked.
    locked_count: usize,
}

static SEARCH: BackendLocal<RefCell<Option<Search>>> = BackendLocal::new(RefCell::new(None));

/// Must be called when the row is inserted.
pub fn end_conflict_search() {
    SEARCH.take();
}

/// Returns the key and the newest version of a row that has `key` in `index`, or the key of an earlier arbiter index.
pub unsafe fn find_conflict(table: TableId, index: &Rc<IndexLayout>, key: Bytes) -> Option<(Bytes, Row)> {
    let subtransaction = ((*pg_sys::MyProc).vxid.lxid, pg_sys::GetCurrentSubTransactionId());
    let search = SEARCH.take().filter(|search| search.subtransaction == subtransaction);
    // One request then takes the lock that the statement needs in either case.
    if search.is_none()
        && index.kind == IndexKind::RowKey
        && executor::get_statement_kind() == StatementKind::InsertUpdatingConflicts
    {
        return table::lock_key(table, &key, LockMode::NoKeyUpdate, false).map(|row| (key, row));
    }
    let mut search = search.unwrap_or_else(|| Search {
        subtransaction,
        mark: table::create_lock_mark(),
        keys: Vec::new(),
        locked_count: 0,
    });
    search.keys.push((index.clone(), key));
    while let Some((index, key)) = search.keys.get(search.locked_count).cloned() {
        pgrx::check_for_interrupts!();
        let locked_table = if index.kind == IndexKind::RowKey { table } else { index.id };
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
    fn release_locks(&mut self) {
        transaction::with(|transaction| block_on(transaction.release_locks_since(self.mark)));
        (self.mark, self.locked_count) = (table::create_lock_mark(), 0);
    }
}

/// Returns `None` if the row has lost `entry` since that was read.
unsafe fn read_indexed_row(table: TableId, index: &IndexLayout, key: &Bytes, entry: &Row) -> Option<(Bytes, Row)> {
    let row_key = index.get_row_key(key, &entry.row);
    let row = table::lock_key(table, &row_key, LockMode::Probe, true)?;
    let has_entry =
        row.origin <= entry.origin || table::lock_key(index.id, key, LockMode::Probe, false).as_ref() == Some(entry);
    has_entry.then_some((row_key, row))
}
