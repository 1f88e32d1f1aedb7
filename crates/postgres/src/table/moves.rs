//! Follows rows whose primary key or partition changed.
//!
//! To storage, such an update is a delete and an insert, so a writer that waited for the row would skip it. The update
//! therefore records the new key under the old one, in a system table. A transaction that deletes a key and inserts it
//! again looks like an update to storage, and records that the old row is gone.

use bytes::Bytes;
use waterline_client::gateway::block_on;
use waterline_client::{CommandId, Origin, Row, Snapshot, TraceVersions};
use waterline_types::{KeyBuilder, Lsn, Replaced, RowBuilder, RowReader, SortOrder, TableId, Value};

use crate::ddl::store::MOVED_ROWS;
use crate::handle::Handle;
use crate::transaction;

const FORMAT_VERSION: i64 = 1;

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

/// The caller holds the lock on `old_key`. Other transactions know only the first row that had it in this one.
pub fn record_move(table: TableId, old_key: &[u8], destination: Destination, command: CommandId) {
    let value = match &destination {
        Destination::Key(key) => Value::Bytes(key),
        Destination::OtherPartition => Value::Null,
        Destination::Deleted => Value::Bytes(&[]),
    };
    let row = RowBuilder::new().push(Value::Int(FORMAT_VERSION)).push(value).to_bytes();
    let entry_key = build_entry_key(table, old_key);
    transaction::with(|transaction| match transaction.get_own_write(MOVED_ROWS, &entry_key)? {
        Some(_) => Ok(()),
        None => transaction.write(MOVED_ROWS, entry_key, Replaced::Unknown, Some(row), command),
    });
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

/// Returns where `row` went, unless `newest`, the newest version of its locked key, descends from it.
pub fn find_committed_move(row: &Handle, newest: Option<&Row>) -> Option<Move> {
    let (base_lsn, lsn) = match (row.origin, newest.map(|newest| newest.origin)) {
        (Origin::Committed(base_lsn), Some(Origin::Committed(lsn))) => (base_lsn, lsn),
        _ => (Lsn::ZERO, Lsn::ZERO),
    };
    let versions = TraceVersions { table: row.table, key: row.key.clone(), base_lsn, lsn };
    let entry_key = (MOVED_ROWS, build_entry_key(row.table, &row.key));
    let (was_absent, entry) = transaction::with(|transaction| block_on(transaction.trace_row(versions, entry_key)));
    let deletion = was_absent.then_some(Move { origin: Origin::Committed(lsn), destination: Destination::Deleted });
    entry.and_then(|entry| decode_move(entry, row.origin)).or(deletion)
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
