//! Follows rows whose primary key or partition changed.
//!
//! To storage, such an update is a delete and an insert, so a writer that waited for the row would skip it. The update
//! therefore records the new key under the old one, in a system table. A transaction that deletes a key and inserts it
//! again looks like an update to storage, and records that the old row is gone.
//!
//! A key has one such entry per transaction, for the first row that leaves it. If a row that may have moved to the key
//! leaves it too, a second entry says that the transaction's moves to this key cannot be followed.
//!
//! Entries at or below the retention floor are removed from the column files.

use std::cell::Cell;

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_client::gateway::block_on;
use waterline_client::{CommandId, Origin, Row, Snapshot, TraceVersions};
use waterline_types::schema::MOVED_ROWS;
use waterline_types::{KeyBuilder, Lsn, Replaced, RowBuilder, RowReader, SortOrder, TableId, Value, error};

use crate::error::raise_error;
use crate::handle::Handle;
use crate::local::BackendLocal;
use crate::{snapshot, transaction};

const FORMAT_VERSION: i64 = 1;
/// The shortest retention period.
const MIN_RETENTION_US: i64 = 1_000_000;

/// The last local transaction that changed a primary key.
static MOVING_TRANSACTION: BackendLocal<Cell<pg_sys::LocalTransactionId>> = BackendLocal::new(Cell::new(0));

pub enum Destination {
    Key(Bytes),
    OtherPartition,
    Deleted,
    /// The row moved more than once in one transaction.
    Unknown,
}

pub struct Move {
    pub origin: Origin,
    pub destination: Destination,
}

fn build_entry_key(table: TableId, key: &[u8]) -> Bytes {
    KeyBuilder::new().push_encoded(key).push_int(table.0.into(), SortOrder::ASCENDING).to_bytes()
}

fn build_second_entry_key(table: TableId, key: &[u8]) -> Bytes {
    KeyBuilder::new().push_encoded(&build_entry_key(table, key)).push_int(2, SortOrder::ASCENDING).to_bytes()
}

fn write_entry(entry_key: Bytes, value: Value<'_>, command: CommandId) {
    let row = RowBuilder::new().push(Value::Int(FORMAT_VERSION)).push(value).to_bytes();
    transaction::with(|transaction| match transaction.get_own_write(MOVED_ROWS, &entry_key)? {
        Some(_) => Ok(()),
        None => transaction.write(MOVED_ROWS, entry_key, Replaced::Unknown, Some(row), command),
    });
}

/// Must be called before `old` is deleted or moved. The caller holds its lock.
#[inline]
pub unsafe fn record_removal(old: &Handle, command: CommandId) {
    if matches!(old.origin, Origin::Own(_)) && MOVING_TRANSACTION.get() == (*pg_sys::MyProc).vxid.lxid {
        write_entry(build_second_entry_key(old.table, &old.key), Value::Null, command);
    }
}

/// The caller holds the lock on `old_key`. Other transactions know only the first row that had it in this one.
pub unsafe fn record_move(table: TableId, old_key: &[u8], destination: Destination, command: CommandId) {
    let value = match &destination {
        Destination::Key(key) => {
            MOVING_TRANSACTION.set((*pg_sys::MyProc).vxid.lxid);
            Value::Bytes(key)
        }
        Destination::OtherPartition | Destination::Unknown => Value::Null,
        Destination::Deleted => Value::Bytes(&[]),
    };
    write_entry(build_entry_key(table, old_key), value, command);
}

fn is_later(origin: Origin, other: Origin) -> bool {
    match (origin, other) {
        (Origin::Committed(lsn), Origin::Committed(other_lsn)) => lsn > other_lsn,
        (Origin::Own(command), Origin::Own(other_command)) => command > other_command,
        (origin, _) => matches!(origin, Origin::Own(_)),
    }
}

/// Returns where the row went that had the key of `entry` as of `origin`, unless the entry is older.
fn decode_move(entry: Row, origin: Origin) -> Option<Move> {
    let destination = match RowReader::new(&entry.row).nth(1) {
        Some(Ok(Value::Bytes([]))) => Destination::Deleted,
        Some(Ok(Value::Bytes(key))) => Destination::Key(entry.row.slice_ref(key)),
        _ => Destination::OtherPartition,
    };
    is_later(entry.origin, origin).then_some(Move { origin: entry.origin, destination })
}

fn find_move(table: TableId, key: &Bytes, origin: Origin, snapshot: Snapshot) -> Option<Move> {
    let entry_key = build_entry_key(table, key);
    decode_move(transaction::with(|transaction| block_on(transaction.get(MOVED_ROWS, &entry_key, snapshot)))?, origin)
}

/// Returns whether the key of `row` was absent between `row` and its version `later`, and `other_key` at `max_lsn`.
fn trace_row(row: &Handle, later: Option<&Row>, other_key: (TableId, Bytes), max_lsn: Lsn) -> (bool, Option<Row>) {
    let (base_lsn, lsn) = match (row.origin, later.map(|later| later.origin)) {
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

/// Returns where `row` went, unless `newest`, the newest version of its locked key, descends from it.
pub unsafe fn find_committed_move(row: &Handle, newest: Option<&Row>) -> Option<Move> {
    let deletion = Move { origin: row.origin, destination: Destination::Deleted };
    let entry_key = (MOVED_ROWS, build_entry_key(row.table, &row.key));
    let (was_absent, mut entry) = trace_row(row, newest, entry_key.clone(), Lsn::MAX);
    // Later rows may have had the key too, so only the first entry after `row` can be its own.
    let mut first_move = None;
    while let Some(Move { origin: Origin::Committed(lsn), destination }) =
        entry.and_then(|entry| decode_move(entry, row.origin))
    {
        first_move = Some((lsn, destination));
        entry = trace_row(row, None, entry_key.clone(), Lsn(lsn.0 - 1)).1;
    }
    let Some((lsn, mut destination)) = first_move else {
        if was_absent || newest.is_none() {
            check_snapshot_is_retained();
        }
        return was_absent.then_some(deletion);
    };
    // A plain deletion before that move has left no entry.
    let Some(moved_version) = trace_row(row, None, (row.table, row.key.clone()), Lsn(lsn.0 - 1)).1 else {
        return Some(deletion);
    };
    let new_key = if let Destination::Key(key) = &destination { key } else { &row.key };
    let second_entry_key = (MOVED_ROWS, build_second_entry_key(row.table, new_key));
    let (was_absent, second_entry) = trace_row(row, Some(&moved_version), second_entry_key, lsn);
    let origin = Origin::Committed(lsn);
    if matches!(destination, Destination::Key(_)) && second_entry.is_some_and(|entry| entry.origin == origin) {
        destination = Destination::Unknown;
    }
    Some(if was_absent { deletion } else { Move { origin, destination } })
}

/// Returns the key that `row` has in `snapshot`.
pub fn find_visible_key(row: &Handle, snapshot: Snapshot) -> Bytes {
    let (mut key, mut origin) = (row.key.clone(), row.origin);
    while let Some(Move { origin: move_origin, destination: Destination::Key(new_key) }) =
        find_move(row.table, &key, origin, snapshot)
    {
        (key, origin) = (new_key, move_origin);
    }
    key
}
