//! Follows rows whose primary key changed.
//!
//! To storage, such an update is a delete and an insert, so a writer that waited for the row would skip it. The update
//! therefore records the new key under the old one, in the otherwise unused storage of the primary key's index.

use bytes::Bytes;
use pgrx::pg_sys::Relation;
use waterline_client::gateway::block_on;
use waterline_client::{CommandId, Origin, Snapshot};
use waterline_types::{Replaced, RowBuilder, RowReader, Value};

use crate::handle::Handle;
use crate::relation::{self, TableLayout};
use crate::transaction;

pub enum Destination {
    Key(Bytes),
    OtherPartition,
}

pub struct Move {
    pub origin: Origin,
    pub destination: Destination,
}

/// The caller holds the lock on `old_key`.
pub fn record_move(layout: &TableLayout, old_key: &Bytes, destination: Destination, command: CommandId) {
    let Some(index) = &layout.primary_key else { return };
    let value = match &destination {
        Destination::Key(key) => Value::Bytes(key),
        Destination::OtherPartition => Value::Null,
    };
    let row = RowBuilder::new().push(value).to_bytes();
    transaction::with(|transaction| {
        transaction.write(index.id, old_key.clone(), Replaced::Unknown, Some(row), command)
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
pub fn find_move(layout: &TableLayout, key: &Bytes, origin: Origin, snapshot: Snapshot) -> Option<Move> {
    let index = layout.primary_key.as_ref()?;
    let entry = transaction::with(|transaction| block_on(transaction.get(index.id, key, snapshot)))?;
    let destination = match RowReader::new(&entry.row).next() {
        Some(Ok(Value::Bytes(key))) => Destination::Key(entry.row.slice_ref(key)),
        _ => Destination::OtherPartition,
    };
    is_later(entry.origin, origin).then_some(Move { origin: entry.origin, destination })
}

/// Returns the key that `row` has in `snapshot`.
pub unsafe fn find_visible_key(table: Relation, row: &Handle, snapshot: Snapshot) -> Bytes {
    let layout = relation::get_layout(table);
    let (mut key, mut origin) = (row.key.clone(), row.origin);
    while let Some(Move { origin: move_origin, destination: Destination::Key(new_key) }) =
        find_move(&layout, &key, origin, snapshot)
    {
        (key, origin) = (new_key, move_origin);
    }
    key
}
