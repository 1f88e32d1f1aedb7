//! Keeps row handles valid while DDL moves a table's rows to new storage.
//!
//! PostgreSQL runs that DDL without a rewrite, so deferred triggers and saved `ctid` values may still name the rows.

use bytes::Bytes;
use foldhash::HashMap;
use pgrx::pg_sys::{self, Relation};
use waterline_transaction::{CommandId, Origin, RowRef};
use waterline_types::{Lsn, TableId};

use crate::ddl::has_pending_triggers;
use crate::transaction;
use crate::transaction::handle::{self, Handle};

/// No stored version has this origin, so no snapshot sees a handle with it.
const DEAD_ORIGIN: Origin = Origin::Committed(Lsn::ZERO);

pub struct Relocation {
    target: TableId,
    /// The handles of the old storage with their positions, by key, until the row with that key is moved.
    handles: HashMap<Bytes, Vec<(u64, Handle)>>,
    /// The handles of replaced versions, each with the new key of its row.
    dead_handles: Vec<(u64, Handle)>,
}

impl Relocation {
    pub unsafe fn new(table: Relation, source: TableId, target: TableId) -> Self {
        let mut handles = HashMap::<_, Vec<_>>::default();
        if handle::are_identifiers_exposed() || has_pending_triggers((*table).rd_id) {
            for (position, row) in handle::iter_all_handles().filter(|(_, row)| row.table == source) {
                handles.entry(row.key.clone()).or_default().push((position, row));
            }
        }
        Self { target, handles, dead_handles: Vec::new() }
    }

    /// The copy of `old` must be the transaction's last write.
    pub unsafe fn record_row(&mut self, old: RowRef<'_>, (key, row): (&[u8], &[u8]), command: CommandId) {
        for (position, version) in self.handles.remove(old.key).into_iter().flatten() {
            if version.origin == old.origin {
                let origin = transaction::with(|transaction| Ok(transaction.get_last_origin(command)));
                self.forward_handle(position, RowRef { key, origin, row });
            } else {
                self.dead_handles.push((position, Handle { key: Bytes::copy_from_slice(key), ..version }));
            }
        }
    }

    /// Triggers also read versions that were replaced or deleted. `convert_row` gives those their new stored form.
    pub unsafe fn finish(&self, convert_row: impl Fn(RowRef<'_>) -> Vec<u8>) {
        for (position, version) in self.dead_handles.iter().chain(self.handles.values().flatten()) {
            let row = if version.row.is_empty() { Vec::new() } else { convert_row(version.as_row()) };
            self.forward_handle(*position, RowRef { key: &version.key, origin: DEAD_ORIGIN, row: &row });
        }
    }

    unsafe fn forward_handle(&self, position: u64, row: RowRef<'_>) {
        handle::forward_handle(
            position,
            handle::create_unique_handle(self.target, row),
            pg_sys::GetCurrentSubTransactionId(),
        );
    }
}
