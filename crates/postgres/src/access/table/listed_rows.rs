//! Reads the rows of a condition such as `ctid = ANY (...)` in batches.
//!
//! The scan passes all its identifiers to `add_identifier`, and then fetches them in ascending order.
//!
//! **Invariant.** A result is used only for the position and command that it was read at, and only once.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys::{self, ItemPointerData};
use waterline_ipc::block_on;
use waterline_transaction::CommandId;
use waterline_types::Lsn;

use crate::pg::local::BackendLocal;
use crate::transaction::{self, handle, snapshot, speculation};

const MAX_BATCH_ROWS: usize = 1024;
const MAX_BATCH_BYTES: usize = 4 * 1024 * 1024;

#[derive(Default)]
struct ListedRows {
    /// The transaction, subtransaction and command in which the rows were listed.
    owner: (pg_sys::LocalTransactionId, pg_sys::SubTransactionId, CommandId),
    /// By handle position.
    unread_identifiers: BTreeMap<u64, ItemPointerData>,
    /// Whether each version is visible, by handle position and snapshot.
    results: BTreeMap<(u64, Lsn, CommandId), bool>,
}

static ROWS: BackendLocal<RefCell<Option<ListedRows>>> = BackendLocal::new(RefCell::new(None));

unsafe fn take_rows() -> ListedRows {
    let owner = ((*pg_sys::MyProc).vxid.lxid, pg_sys::GetCurrentSubTransactionId(), pg_sys::GetCurrentCommandId(false));
    ROWS.take().filter(|rows| rows.owner == owner).unwrap_or(ListedRows { owner, ..ListedRows::default() })
}

pub unsafe fn add_identifier(identifier: ItemPointerData) {
    let mut rows = take_rows();
    rows.unread_identifiers.insert(handle::get_position(identifier), identifier);
    ROWS.replace(Some(rows));
}

/// Returns whether `snapshot` sees the version `identifier`, or `None` if the caller has to read it.
#[inline]
pub unsafe fn find_visibility(identifier: ItemPointerData, snapshot: pg_sys::Snapshot) -> Option<bool> {
    (ROWS.borrow().is_some() && (*snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_MVCC).then_some(())?;
    let (mut rows, position) = (take_rows(), handle::get_position(identifier));
    // Reads that must be validated are not made on a guess.
    let can_read_ahead = pg_sys::XactIsoLevel != pg_sys::XACT_SERIALIZABLE as i32 && !speculation::is_reading_cache();
    let mut result = None;
    if can_read_ahead {
        let snapshot = snapshot::resolve(snapshot);
        if rows.unread_identifiers.contains_key(&position) {
            rows.read_batch(position, snapshot);
        }
        result = rows.results.remove(&(position, snapshot.lsn, snapshot.command));
    }
    rows.unread_identifiers.remove(&position);
    ROWS.replace(Some(rows).filter(|rows| !rows.unread_identifiers.is_empty() || !rows.results.is_empty()));
    result
}

impl ListedRows {
    fn read_batch(&mut self, first_position: u64, snapshot: waterline_transaction::Snapshot) {
        let (table, mut byte_count) = (handle::get_handle(self.unread_identifiers[&first_position]).table, 0);
        let versions = self.unread_identifiers.range(first_position..).take(MAX_BATCH_ROWS);
        let versions = versions.map(|(&position, &identifier)| (position, handle::get_handle(identifier)));
        let versions = Vec::from_iter(versions.filter(|(_, row)| row.table == table).take_while(|(_, row)| {
            byte_count += row.row.len();
            byte_count - row.row.len() < MAX_BATCH_BYTES
        }));
        let keys = Vec::from_iter(versions.iter().map(|(_, row)| row.key.clone()));
        let visible_rows = transaction::with(|transaction| block_on(transaction.get_many(table, &keys, snapshot)));
        for ((position, row), visible) in versions.into_iter().zip(visible_rows) {
            self.unread_identifiers.remove(&position);
            let is_visible = visible.is_some_and(|visible| visible.origin == row.origin);
            self.results.insert((position, snapshot.lsn, snapshot.command), is_visible);
        }
    }
}
