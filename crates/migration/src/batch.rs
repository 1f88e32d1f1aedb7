//! The net effect of a range of the stream: for each table, rows to delete and then rows to insert.
//!
//! All deletes precede all inserts, so no unique index sees an intermediate state, whatever keys the source exchanged.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::pgoutput::{Message, Row, Value};
use crate::statements::TableWrites;
use crate::table::Table;
use crate::{PermanentError, create_schema_error};

/// A table, and the LSN of the snapshot that it was copied in, by the source's OID.
pub type CopiedTables = HashMap<u32, (Arc<Table>, u64)>;

/// The text of each key column, followed by a zero byte.
type Key = SmallVec<[u8; 24]>;

fn encode_key(table: &Table, row: &Row) -> Result<Key> {
    let mut key = Key::new();
    for (index, column) in table.iter_key_columns() {
        let Value::Text(text) = &row[index] else {
            return Err(create_schema_error(format!("the replica identity of {} lacks {}", table.name, column.name)));
        };
        key.extend_from_slice(text);
        key.push(0);
    }
    Ok(key)
}

/// An old row that holds only the key has nulls in the other columns, and a TOAST value is never null.
fn fill_unchanged_values(row: &mut Row, old_row: &Row) {
    for (value, old_value) in row.iter_mut().zip(old_row) {
        if matches!((&*value, old_value), (Value::Unchanged, Value::Text(_))) {
            *value = old_value.clone();
        }
    }
}

#[derive(Default)]
struct TableChanges {
    is_truncated: bool,
    deleted_keys: Vec<Key>,
    /// With the index in `deleted_keys` of the stored row that has its unchanged values.
    inserted_rows: HashMap<Key, (Row, Option<usize>)>,
    /// For a table without a key, the change in the number of copies of each row.
    row_count_deltas: HashMap<Row, i64>,
}

impl TableChanges {
    fn add_change(&mut self, table: &Table, is_insert: bool, old: Option<Row>, mut new: Option<Row>) -> Result<()> {
        if old.iter().chain(&new).any(|row| row.len() != table.columns.len()) {
            return Err(create_schema_error(format!("{} has another number of columns", table.name)));
        }
        if let (Some(old), Some(new)) = (&old, &mut new) {
            fill_unchanged_values(new, old);
        }
        if !table.has_key() {
            if !is_insert && old.is_none() {
                return Err(create_schema_error(format!("the replica identity of {} is not FULL", table.name)));
            }
            for (row, delta) in old.map(|row| (row, -1)).into_iter().chain(new.map(|row| (row, 1))) {
                *self.row_count_deltas.entry(row).or_default() += delta;
            }
            return Ok(());
        }
        let mut origin = None;
        if let Some(row) = old.as_ref().or(new.as_ref()).filter(|_| !is_insert) {
            let key = encode_key(table, row)?;
            if let Some((previous_row, previous_origin)) = self.inserted_rows.remove(&key) {
                new.iter_mut().for_each(|row| fill_unchanged_values(row, &previous_row));
                origin = previous_origin;
            } else {
                origin = Some(self.deleted_keys.len());
                self.deleted_keys.push(key);
            }
        }
        if let Some(row) = new
            && self.inserted_rows.insert(encode_key(table, &row)?, (row, origin)).is_some()
        {
            bail!(PermanentError(format!("the source has inserted a key of {} twice", table.name)));
        }
        Ok(())
    }

    fn split_into_lanes(self, table: &Arc<Table>, lane_count: usize) -> Result<Vec<TableWrites>> {
        let get_origin = |(row, origin): &(Row, Option<usize>)| origin.filter(|_| row.contains(&Value::Unchanged));
        let is_divisible = table.has_independent_rows
            && !self.is_truncated
            && self
                .inserted_rows
                .iter()
                .all(|(key, entry)| get_origin(entry).is_none_or(|index| self.deleted_keys[index] == *key));
        let table_lane = table.oid as usize % lane_count;
        let get_lane = |key: &Key| if is_divisible { (xxh3_64(key) % lane_count as u64) as usize } else { table_lane };
        let mut lanes = Vec::from_iter((0..lane_count).map(|_| TableWrites::new(table.clone())));
        lanes[table_lane].is_truncated = self.is_truncated;
        let ordinals =
            self.deleted_keys.iter().map(|key| lanes[get_lane(key)].delete_key(key.split(|&byte| byte == 0)));
        let ordinals = ordinals.collect::<Result<Vec<_>>>()?;
        for (key, entry) in &self.inserted_rows {
            match get_origin(entry) {
                Some(index) => lanes[get_lane(key)].insert_partial_row(&entry.0, ordinals[index])?,
                None => lanes[get_lane(key)].insert_row(&entry.0)?,
            }
        }
        for (row, &delta) in &self.row_count_deltas {
            if delta < 0 {
                lanes[table_lane].delete_copies(row, -delta)?;
            }
            (0..delta).try_for_each(|_| lanes[table_lane].insert_row(row))?;
        }
        Ok(lanes)
    }
}

#[derive(Default)]
pub struct Batch {
    changes: BTreeMap<u32, TableChanges>,
}

impl Batch {
    /// Omits a change that the table's snapshot contains.
    pub fn add_message(&mut self, tables: &CopiedTables, commit_lsn: u64, message: Message) -> Result<()> {
        let get_table =
            |oid| tables.get(&oid).ok_or_else(|| create_schema_error(format!("the table with OID {oid} is new")));
        match message {
            Message::Relation { oid, columns } => {
                let (table, _) = get_table(oid)?;
                let expected =
                    table.columns.iter().map(|column| (column.name.clone(), column.type_oid, column.type_modifier));
                if columns != Vec::from_iter(expected) {
                    let names = Vec::from_iter(columns.into_iter().map(|(name, ..)| name)).join(", ");
                    return Err(create_schema_error(format!("{} has other columns or types: ({names})", table.name)));
                }
            }
            Message::Change { oid, is_insert, old, new } => {
                let (table, snapshot_lsn) = get_table(oid)?;
                if commit_lsn >= *snapshot_lsn {
                    self.changes.entry(oid).or_default().add_change(table, is_insert, old, new)?;
                }
            }
            Message::Truncate { oids } => {
                for oid in oids {
                    if commit_lsn >= get_table(oid)?.1 {
                        self.changes.insert(oid, TableChanges { is_truncated: true, ..TableChanges::default() });
                    }
                }
            }
            Message::Begin { .. } | Message::Commit | Message::Ignored => {}
        }
        Ok(())
    }

    /// The lane of a write depends only on the batch's changes, so a batch that is read again is divided identically.
    pub fn split_into_lanes(self, tables: &CopiedTables, lane_count: usize) -> Result<Vec<Vec<TableWrites>>> {
        let mut lanes = Vec::from_iter((0..lane_count).map(|_| Vec::new()));
        for (oid, changes) in self.changes {
            let writes = changes.split_into_lanes(&tables[&oid].0, lane_count)?;
            lanes.iter_mut().zip(writes).for_each(|(lane, writes)| lane.push(writes));
        }
        Ok(lanes)
    }
}
