//! Follows rows whose primary key or partition changed.
//!
//! To storage, such an update is a delete and an insert, so a writer that waited for the row would skip it. The update
//! therefore records the new key under the old one, in a system table.

use bytes::Bytes;
use waterline_client::gateway::block_on;
use waterline_client::{CommandId, Origin, Snapshot};
use waterline_types::{KeyBuilder, Replaced, RowBuilder, RowReader, SortOrder, TableId, Value};

use crate::ddl::store::MOVED_ROWS;
use crate::handle::Handle;
use crate::transaction;

const FORMAT_VERSION: i64 = 1;

pub enum Destination {
    Key(Bytes),
    OtherPartition,
}

pub struct Move {
    pub origin: Origin,
    pub destination: Destination,
}

fn build_entry_key(table: TableId, key: &[u8]) -> Bytes {
    KeyBuilder::new().push_encoded(key).push_int(table.0.into(), SortOrder::ASCENDING).to_bytes()
}

/// The caller holds the lock on `old_key`.
pub fn record_move(table: TableId, old_key: &Bytes, destination: Destination, command: CommandId) {
    let value = match &destination {
        Destination::Key(key) => Value::Bytes(key),
        Destination::OtherPartition => Value::Null,
    };
    let row = RowBuilder::new().push(Value::Int(FORMAT_VERSION)).push(value).to_bytes();
    transaction::with(|transaction| {
        transaction.write(MOVED_ROWS, build_entry_key(table, old_key), Replaced::Unknown, Some(row), command)
    });
}

fn is_later(origin: Origin, other: Origin) -> bool {
    match (origin, other) {
        (Origin::Committed(lsn), Origin::Committed(other_lsn)) => lsn > other_lsn,
        (Origin::Own(command), Origin::Own(other_command)) => command > other_command,
        (origin, _) => matches!(origin, Origin::Own(_)),
    }
}

/// Returns where the row went that had `key` as of `origin`, if `snapshot` sees that it moved.
pub fn find_move(table: TableId, key: &Bytes, origin: Origin, snapshot: Snapshot) -> Option<Move> {
    let entry_key = build_entry_key(table, key);
    let entry = transaction::with(|transaction| block_on(transaction.get(MOVED_ROWS, &entry_key, snapshot)))?;
    let destination = match RowReader::new(&entry.row).nth(1) {
        Some(Ok(Value::Bytes(key))) => Destination::Key(entry.row.slice_ref(key)),
        _ => Destination::OtherPartition,
    };
    is_later(entry.origin, origin).then_some(Move { origin: entry.origin, destination })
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
