//! Splits the commits of a batch's body into [columns](super::columns), which compress better than rows.
//!
//! **Invariant.** [`restore_body`] gives the body byte for byte. [`transpose_body`] checks that before it returns, so
//! a row, key or record that this module misreads can only cost bytes.

use std::iter;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waterline_types::key::{decode_first_int, split_first_component};
use waterline_types::{
    KeyBuilder, Lsn, Replaced, RowBuilder, RowReader, SortOrder, TableId, Value, Write, WriteBatch, WriteBatchBuilder,
    varint,
};

use super::columns::{ColumnReader, ColumnWriter, decompress_columns};

/// More columns take more memory and time than they save bytes.
const MAX_COLUMN_COUNT: usize = 4096;

// The groups of columns.
/// Whether a record is a commit, and its bytes after [`CommitHead`].
const RECORD_GROUP: usize = 0;
const COMMIT_GROUP: usize = 1;
const LOCK_GROUP: usize = 2;
/// Each use of a table is its index in the order of first use. The first use also has its id.
const TABLE_INDEX_GROUP: usize = 3;
const TABLE_ID_GROUP: usize = 4;

/// Returns the groups of a table's writes, key components and row values.
fn get_table_groups(table_index: usize) -> [usize; 3] {
    [1, 2, 3].map(|offset| TABLE_ID_GROUP + 3 * table_index + offset)
}

/// The encoding of a commit in a body, up to its writes.
#[derive(Serialize, Deserialize)]
struct CommitHead {
    skipped_count: u64,
    variant_index: u8,
    transaction: [u64; 3],
    lock_epochs: SmallVec<[(u8, u64); 4]>,
    tables: SmallVec<[TableId; 6]>,
    schema_lsn: u64,
}

#[derive(Default)]
struct Transposer<'a> {
    columns: ColumnWriter<'a>,
    table_indexes: HashMap<TableId, usize>,
    row_values: Vec<Value<'a>>,
}

/// `record_sizes` divides `body` into its records. Returns `None` if the body cannot be restored from columns.
pub(super) fn transpose_body(body: &Bytes, record_sizes: &[usize]) -> Option<Vec<u8>> {
    let mut rest = &body[..];
    let split_record = |&size: &usize| {
        let record = rest.split_off(..size)?;
        Some(match postcard::take_from_bytes::<(CommitHead, &[u8])>(record) {
            Ok(((head, writes), tail)) if head.variant_index == 0 => {
                (Some((WriteBatch::try_from(body.slice_ref(writes)).ok()?, head)), tail)
            }
            _ => (None, record),
        })
    };
    let records = record_sizes.iter().map(split_record).collect::<Option<Vec<_>>>()?;
    let mut transposer = Transposer::default();
    for (commit, tail) in &records {
        transposer.columns.forget_values();
        transposer.columns.push_numbers(RECORD_GROUP, [commit.is_some().into()]);
        if let Some((writes, head)) = commit {
            transposer.push_commit(head, writes)?;
        }
        transposer.columns.push_value(RECORD_GROUP, 1, Value::Bytes(tail));
    }
    let compressed = transposer.columns.compress().expect("compressing into a vector cannot fail");
    (restore_body(&compressed, body.len())? == *body).then_some(compressed)
}

impl<'a> Transposer<'a> {
    fn push_commit(&mut self, head: &CommitHead, writes: &'a WriteBatch) -> Option<()> {
        let writes: SmallVec<[_; 16]> = writes.iter().collect();
        let [session, slot, sequence] = head.transaction;
        let [table_count, write_count, lock_count] =
            [head.tables.len(), writes.len(), head.lock_epochs.len()].map(|count| count as u64);
        self.columns.push_numbers(
            COMMIT_GROUP,
            [head.skipped_count, session, slot, sequence, head.schema_lsn, table_count, write_count, lock_count],
        );
        head.tables.iter().for_each(|&table| _ = self.push_table(table));
        head.lock_epochs
            .iter()
            .for_each(|&(shard, epoch)| self.columns.push_numbers(LOCK_GROUP, [shard.into(), epoch]));
        // The indexes of repeated values must not depend on the fields above.
        self.columns.forget_values();
        writes.into_iter().try_for_each(|write| self.push_write(write))
    }

    fn push_table(&mut self, table: TableId) -> usize {
        let table_count = self.table_indexes.len();
        let table_index = *self.table_indexes.entry(table).or_insert(table_count);
        self.columns.push_numbers(TABLE_INDEX_GROUP, [table_index as u64]);
        if table_index == table_count {
            self.columns.push_numbers(TABLE_ID_GROUP, [table.0.into()]);
        }
        table_index
    }

    fn push_write(&mut self, write: Write<'a>) -> Option<()> {
        let [write_group, key_group, row_group] = get_table_groups(self.push_table(write.table));
        let components: SmallVec<[_; 4]> = iter_components(write.key).collect();
        self.row_values.clear();
        for value in RowReader::new(write.row.unwrap_or_default()).take(MAX_COLUMN_COUNT) {
            self.row_values.push(value.ok()?);
        }
        let replaced = match write.replaced {
            Replaced::Nothing => 0,
            Replaced::Unknown => 1,
            Replaced::Version(lsn) => lsn.0.checked_add(2)?,
        };
        let [component_count, value_count] = [components.len() as u64, self.row_values.len() as u64];
        self.columns.push_numbers(write_group, [component_count, value_count, write.row.is_some().into(), replaced]);
        for (group, values) in [(key_group, &components[..]), (row_group, &self.row_values)] {
            values.iter().enumerate().for_each(|(index, &value)| self.columns.push_value(group, index, value));
        }
        (self.columns.get_column_count() <= MAX_COLUMN_COUNT).then_some(())
    }
}

/// An ascending integer becomes the value that a row has for it. Anything else keeps its encoding.
fn iter_components(mut key: &[u8]) -> impl Iterator<Item = Value<'_>> {
    iter::from_fn(move || {
        let component;
        (component, key) = split_first_component(key).unwrap_or((key, &[]));
        (!component.is_empty()).then(|| decode_first_int(component).map_or(Value::Bytes(component), Value::Int))
    })
}

struct Restorer<'a> {
    columns: ColumnReader<'a>,
    tables: Vec<TableId>,
    key: KeyBuilder,
    row: RowBuilder,
    writes: WriteBatchBuilder,
    body: Vec<u8>,
    body_bytes: usize,
}

/// Returns `None` if `compressed` is not a body of `body_bytes`.
pub(super) fn restore_body(compressed: &[u8], body_bytes: usize) -> Option<Vec<u8>> {
    let streams = decompress_columns(compressed)?;
    let mut restorer = Restorer {
        columns: ColumnReader::new(&streams)?,
        tables: Vec::new(),
        key: KeyBuilder::new(),
        row: RowBuilder::new(),
        writes: WriteBatchBuilder::default(),
        body: Vec::with_capacity(body_bytes),
        body_bytes,
    };
    while restorer.body.len() < body_bytes {
        restorer.columns.forget_values();
        if restorer.columns.read_numbers(RECORD_GROUP)? != [0] {
            restorer.restore_commit()?;
        }
        let Value::Bytes(tail) = restorer.columns.read_value(RECORD_GROUP, 1)? else { return None };
        restorer.body.extend_from_slice(tail);
    }
    (restorer.body.len() == body_bytes).then_some(restorer.body)
}

impl Restorer<'_> {
    fn restore_commit(&mut self) -> Option<()> {
        let [skipped_count, session, slot, sequence, schema_lsn, table_count, write_count, lock_count] =
            self.columns.read_numbers(COMMIT_GROUP)?;
        let tables = (0..table_count).map(|_| Some(self.read_table()?.1)).collect::<Option<_>>()?;
        let read_lock = |_| self.columns.read_numbers(LOCK_GROUP).map(|[shard, epoch]| (shard as u8, epoch));
        let lock_epochs = (0..lock_count).map(read_lock).collect::<Option<_>>()?;
        self.columns.forget_values();
        self.writes.clear();
        for _ in 0..write_count {
            self.restore_write()?;
            if self.writes.get_byte_count() > self.body_bytes {
                return None;
            }
        }
        let transaction = [session, slot, sequence];
        let head = CommitHead { skipped_count, variant_index: 0, transaction, lock_epochs, tables, schema_lsn };
        postcard::to_io(&head, &mut self.body).ok()?;
        varint::write_bytes(&mut self.body, self.writes.as_bytes());
        Some(())
    }

    fn read_table(&mut self) -> Option<(usize, TableId)> {
        let table_index = self.columns.read_numbers::<1>(TABLE_INDEX_GROUP)?[0] as usize;
        if table_index == self.tables.len() {
            self.tables.push(TableId(self.columns.read_numbers::<1>(TABLE_ID_GROUP)?[0] as u32));
        }
        Some((table_index, *self.tables.get(table_index)?))
    }

    fn restore_write(&mut self) -> Option<()> {
        let (table_index, table) = self.read_table()?;
        let [write_group, key_group, row_group] = get_table_groups(table_index);
        let [component_count, value_count, has_row, replaced] = self.columns.read_numbers(write_group)?;
        self.key.clear();
        for index in 0..component_count as usize {
            match self.columns.read_value(key_group, index)? {
                Value::Int(number) => self.key.push_int(number, SortOrder::ASCENDING),
                Value::Bytes(component) => self.key.push_encoded(component),
                _ => return None,
            };
        }
        self.row.clear();
        for index in 0..value_count as usize {
            self.row.push(self.columns.read_value(row_group, index)?);
        }
        let replaced = match replaced {
            0 => Replaced::Nothing,
            1 => Replaced::Unknown,
            _ => Replaced::Version(Lsn(replaced - 2)),
        };
        self.writes.push(Write::new(table, self.key.as_bytes(), replaced, (has_row != 0).then(|| self.row.as_bytes())));
        Some(())
    }
}
