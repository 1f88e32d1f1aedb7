//! Table schemas as storage and analytics see them. PostgreSQL's own catalog is richer and lives in hidden tables.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Lsn, RowReader, TableId, Value};

/// The Iceberg-level type of a column, and the [`Value`] variant that holds it. Any column may also hold `Null` and
/// `Exceptional`. The stored encoding is the variant index: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    /// `Int`: 0 or 1.
    Boolean,
    /// `Int`.
    Int32,
    /// `Int`.
    Int64,
    /// `Int`: the bits of the `f32`, zero-extended.
    Float32,
    /// `Int`: the bits of the `f64`.
    Float64,
    /// `Int` or `WideInt`: the value times 10^`scale`. `scale <= precision <= 38`.
    Decimal { precision: u8, scale: u8 },
    /// `Int`: days since 1970-01-01.
    Date,
    /// `Int`: microseconds since midnight, below 24 hours.
    Time,
    /// `Int`: microseconds since 1970-01-01 00:00.
    Timestamp,
    /// `Int`: microseconds since 1970-01-01 00:00 UTC.
    TimestampTz,
    /// `Bytes`: 16 bytes.
    Uuid,
    /// `Bytes`: UTF-8.
    Text,
    /// `Bytes`.
    Binary,
}

/// A column's position in [`TableDescriptor::columns`] is its stable id. Its type never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub column_type: ColumnType,
    pub is_dropped: bool,
    /// The encoded value of this column in rows written before it was added. Empty means null.
    pub missing_value: Bytes,
}

impl Column {
    pub fn new(name: impl Into<String>, column_type: ColumnType) -> Self {
        Self { name: name.into(), column_type, is_dropped: false, missing_value: Bytes::new() }
    }

    pub fn decode_missing_value(&self) -> crate::Result<Value<'_>> {
        RowReader::new(&self.missing_value).next().unwrap_or(Ok(Value::Null))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDescriptor {
    pub id: TableId,
    /// The LSN of the commit that last put this descriptor. The control state sets it.
    pub version: Lsn,
    pub database: String,
    pub namespace: String,
    pub name: String,
    pub columns: Vec<Column>,
    /// The Iceberg field id of each column. Empty means its position plus one. A partition has the ids of its root.
    pub field_ids: Vec<i32>,
    /// Hidden from analytics: indexes, system tables, and tables with descendants that `parent` does not link.
    pub is_hidden: bool,
    /// The partitioned table whose rows, for analytics, include this table's. A partitioned table has no rows itself.
    pub parent: Option<TableId>,
    /// Set for a secondary index that has all its entries.
    pub index: Option<IndexDescriptor>,
}

impl TableDescriptor {
    pub fn get_field_id(&self, position: usize) -> i32 {
        self.field_ids.get(position).copied().unwrap_or(position as i32 + 1)
    }

    pub fn iter_field_ids(&self) -> impl Iterator<Item = i32> {
        (0..self.columns.len()).map(|position| self.get_field_id(position))
    }

    /// Keeps the ids that the files of `previous` have, when the table is attached or detached. A new column whose id
    /// is taken gets an unused one.
    pub fn keep_field_ids(&mut self, previous: &Self) {
        if self.field_ids.is_empty() && previous.field_ids.is_empty() {
            return;
        }
        let mut ids: Vec<_> = previous.iter_field_ids().collect();
        for id in self.iter_field_ids().skip(ids.len()) {
            ids.push(if ids.contains(&id) { ids.iter().max().unwrap_or(&0) + 1 } else { id });
        }
        self.field_ids = ids;
    }
}

/// What is needed to check an index against its table. An entry refers to a row by the first value of its own row if
/// that is `Bytes`, and otherwise by what follows the indexed values in its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDescriptor {
    pub table: TableId,
    /// The number of key components that hold indexed values.
    pub column_count: u16,
    /// Some rows may have no entry.
    pub is_partial: bool,
}
