//! Follows rows whose primary key or partition changed.
//!
//! To storage, such an update is a delete and an insert, so a writer that waited for the row would skip it. The update
//! therefore records the new key under the old one, in a system table. A transaction that deletes a key and inserts it
//! again looks like an update to storage, and records that the old row is gone.
//!
//! Other transactions know only the row that had a key before this transaction. So a key's entry has that row's last key,
//! however often it moves. For that, and for the transaction's own cursors, the two writes of a move are annotated: the
//! deletion with the new key, and the insertion with the row's original key.
//!
//! Entries at or below the retention floor are removed from the column files.

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, Origin, Row, Snapshot, TraceVersions, WriteSummary};
use waterline_types::schema::MOVED_ROWS;
use waterline_types::{KeyBuilder, Lsn, Replaced, RowBuilder, RowReader, SortOrder, TableId, Value, error};

use crate::pg::error::raise_error;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::handle::Handle;
use crate::transaction::{self, snapshot};

const FORMAT_VERSION: i64 = 1;
/// The shortest retention period.
const MIN_RETENTION_US: i64 = 1_000_000;

pub enum Destination {
    Key(Bytes),
    OtherPartition,
    Deleted,
}

pub struct Move {
    pub origin: Origin,
    pub destination: Destination,
}

fn build_entry_key(table: TableId, key: &[u8]) -> Bytes {
    KeyBuilder::new().push_encoded(key).push_int(table.0.into(), SortOrder::ASCENDING).to_bytes()
}

fn write_entry(table: TableId, key: &[u8], destination: &Destination, command: CommandId) {
    let value = match destination {
        Destination::Key(key) => Value::Bytes(key),
        Destination::OtherPartition => Value::Null,
        Destination::Deleted => Value::Bytes(&[]),
    };
    let row = RowBuilder::new().push(Value::Int(FORMAT_VERSION)).push(value).to_bytes();
    let entry_key = build_entry_key(table, key);
    transaction::with(|transaction| transaction.write(MOVED_ROWS, entry_key, Replaced::Unknown, Some(row), command));
}

/// Must directly follow the deletion of `old`'s key. Returns the key that the row had before the transaction, if any.
pub fn record_removal(old: &Handle, destination: Destination, command: CommandId) -> Option<Bytes> {
    if let Destination::Key(new_key) = &destination {
        annotate_last_write(new_key, command);
    }
    let writes = match old.origin {
        Origin::Committed(_) => Vec::new(),
        Origin::Own { .. } => transaction::with(|transaction| transaction.list_own_writes(old.table, &old.key)),
    };
    let original_key = match writes.iter().rfind(|write| write.replaced == Replaced::Nothing) {
        Some(insertion) => transaction::with(|transaction| transaction.get_annotation(insertion.origin))?,
        None if matches!(destination, Destination::Deleted) => return None,
        None => old.key.clone(),
    };
    write_entry(old.table, &original_key, &destination, command);
    Some(original_key)
}

/// After the insertion of a moved row, must be called with the result of `record_removal`.
pub fn annotate_last_write(key: &[u8], command: CommandId) {
    transaction::with(|transaction| transaction.annotate_write(transaction.get_last_origin(command), key));
}

/// Must precede an insertion of a key that the transaction has deleted.
pub fn record_reinsertion(table: TableId, key: &[u8], command: CommandId) {
    if !super::has_own_write_since(MOVED_ROWS, &build_entry_key(table, key), 0) {
        write_entry(table, key, &Destination::Deleted, command);
    }
}

/// Returns where the row went that had the key of `entry` as of `origin`, unless the entry is older.
fn decode_move(entry: Row, origin: Origin) -> Option<Move> {
    let destination = match RowReader::new(&entry.row).nth(1) {
        Some(Ok(Value::Bytes([]))) => Destination::Deleted,
        Some(Ok(Value::Bytes(key))) => Destination::Key(entry.row.slice_ref(key)),
        _ => Destination::OtherPartition,
    };
    (entry.origin > origin).then_some(Move { origin: entry.origin, destination })
}

/// Returns whether the key of `row` was absent between `row` and its version `later`, and `other_key` at `max_lsn`.
fn trace_row(row: &Handle, later: Option<Origin>, other_key: (TableId, Bytes), max_lsn: Lsn) -> (bool, Option<Row>) {
    let (base_lsn, lsn) = match (row.origin, later) {
        (Origin::Committed(base_lsn), Some(Origin::Committed(lsn))) => (base_lsn, lsn),
        _ => (Lsn::ZERO, Lsn::ZERO),
    };
    let versions = TraceVersions { table: row.table, key: row.key.clone(), base_lsn, lsn };
    transaction::with(|transaction| block_on(transaction.trace_row(versions, other_key, max_lsn)))
}

/// The entry of a move after the active snapshot has not expired, unless the node has lost its lease.
unsafe fn check_snapshot_is_retained() {
    if pg_sys::GetCurrentTimestamp() - pg_sys::GetCurrentTransactionStartTimestamp() < MIN_RETENTION_US
        || !pg_sys::ActiveSnapshotSet()
        || !snapshot::has_position(pg_sys::GetActiveSnapshot())
    {
        return;
    }
    let lsn = snapshot::resolve(pg_sys::GetActiveSnapshot()).lsn;
    let floor = transaction::with(|transaction| block_on(transaction.fetch_control_state())).retention_floor;
    if lsn < floor {
        raise_error(error!(SnapshotTooOld, "snapshot too old: LSN {lsn} is below the retention floor {floor}"));
    }
}

/// Returns the committed version that the transaction's `first_write` of a key replaced, if the key had one.
pub fn get_replaced_origin(first_write: &WriteSummary) -> Option<Origin> {
    match first_write.replaced {
        Replaced::Version(lsn) => Some(Origin::Committed(lsn)),
        // The version was handed over with its lock.
        Replaced::Unknown => Some(Origin::Committed(Lsn::MAX)),
        Replaced::Nothing => {
            // Until its check has passed, the insert may be a duplicate.
            prepare_side_effect(SideEffect::Ordered);
            None
        }
    }
}

/// Returns where the commits up to `max_lsn` have moved `row`, unless `last_origin` descends from it. That is the last
/// committed version of its key at `max_lsn`, or under a lock if `max_lsn` is `Lsn::MAX`.
pub unsafe fn find_committed_move(row: &Handle, last_origin: Option<Origin>, max_lsn: Lsn) -> Option<Move> {
    if matches!(row.origin, Origin::Own { .. }) || last_origin == Some(row.origin) {
        return None;
    }
    let deletion = Move { origin: row.origin, destination: Destination::Deleted };
    let entry_key = (MOVED_ROWS, build_entry_key(row.table, &row.key));
    let (was_absent, mut entry) = trace_row(row, last_origin, entry_key.clone(), max_lsn);
    let was_absent = was_absent || last_origin.is_none();
    // Later rows may have had the key too, so only the first entry after `row` can be its own.
    let mut first_move = None;
    while let Some(Move { origin: Origin::Committed(lsn), destination }) =
        entry.and_then(|entry| decode_move(entry, row.origin))
    {
        first_move = Some((lsn, destination));
        entry = trace_row(row, None, entry_key.clone(), Lsn(lsn.0 - 1)).1;
    }
    let Some((lsn, destination)) = first_move else {
        if was_absent {
            check_snapshot_is_retained();
        }
        return was_absent.then_some(deletion);
    };
    // A plain deletion before that move has left no entry.
    let Some(moved_version) = trace_row(row, None, (row.table, row.key.clone()), Lsn(lsn.0 - 1)).1 else {
        return Some(deletion);
    };
    let was_absent = moved_version.origin != row.origin && trace_row(row, Some(moved_version.origin), entry_key, lsn).0;
    Some(if was_absent { deletion } else { Move { origin: Origin::Committed(lsn), destination } })
}

/// Returns where the row went whose key the own write `deletion` deleted.
fn find_own_move(table: TableId, deletion: Origin) -> Option<Move> {
    let new_key = transaction::with(|transaction| transaction.get_annotation(deletion))?;
    let writes = transaction::with(|transaction| transaction.list_own_writes(table, &new_key));
    let insertion = writes.iter().find(|write| write.origin > deletion)?;
    Some(Move { origin: insertion.origin, destination: Destination::Key(new_key) })
}

/// Returns the key under which `snapshot` sees a version that descends from `row`, or `None` if the row is deleted.
pub unsafe fn find_visible_key(row: &Handle, snapshot: Snapshot) -> Option<Bytes> {
    let mut row = Handle { row: Bytes::new(), ..row.clone() };
    let is_visible = |write: &WriteSummary| write.origin.get_command() < Some(snapshot.command);
    loop {
        pgrx::check_for_interrupts!();
        let mut writes = transaction::with(|transaction| transaction.list_own_writes(row.table, &row.key));
        writes.retain(is_visible);
        let (last_origin, max_lsn) = match (row.origin, writes.first()) {
            (Origin::Own { .. }, _) => {
                writes.iter().find(|write| write.origin == row.origin)?;
                (None, Lsn::MAX)
            }
            (_, Some(first_write)) => (get_replaced_origin(first_write), Lsn::MAX),
            (_, None) => {
                let version = transaction::with(|transaction| block_on(transaction.get(row.table, &row.key, snapshot)));
                (version.map(|version| version.origin), snapshot.lsn)
            }
        };
        let row_move = match find_committed_move(&row, last_origin, max_lsn) {
            Some(row_move) => row_move,
            None => match writes.iter().find(|write| write.origin > row.origin && write.is_deletion) {
                Some(deletion) => find_own_move(row.table, deletion.origin)?,
                None => return Some(row.key),
            },
        };
        match row_move.destination {
            Destination::Key(key) => (row.origin, row.key) = (row_move.origin, key),
            Destination::OtherPartition | Destination::Deleted => return None,
        }
    }
}
