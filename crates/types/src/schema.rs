//! Table schemas as storage and analytics see them. PostgreSQL's own catalog is richer and lives in hidden tables.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Lsn, RowReader, TableId, Value};

/// The system table that records where rows went whose key or partition changed. Only a snapshot below an entry's LSN
/// needs the entry, so the metadata service removes those at or below the retention floor.
pub const MOVED_ROWS: TableId = TableId(8);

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

/// What a column's values mean in PostgreSQL, which the column type alone does not tell: many types are stored as text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlType {
    /// The OID, modifier and name of the type, or of a domain's base type.
    pub oid: u32,
    pub modifier: i32,
    pub name: String,
    pub is_enum: bool,
    /// Whether the column is in a primary key that is not deferrable.
    pub is_primary_key: bool,
    /// Whether it was in one earlier. Rows keep their keys, which then still hold its values. The control state sets it.
    pub was_primary_key: bool,
    /// These three describe the column's collation, or the database's if the type has none.
    pub has_byte_order: bool,
    /// Also false if an element, field or bound is `citext` or has a nondeterministic collation.
    pub has_byte_equality: bool,
    /// Whether the collation is the built-in `C.UTF-8`.
    pub has_default_case_rules: bool,
}

impl SqlType {
    pub fn get_unqualified_name(&self) -> &str {
        self.name.rsplit_once('.').map_or(&self.name, |(_, name)| name)
    }

    /// Returns the PostgreSQL type that corresponds to `column_type`, for a table that PostgreSQL did not create.
    pub fn for_column_type(column_type: ColumnType) -> Self {
        let (oid, name) = match column_type {
            ColumnType::Boolean => (16, "boolean"),
            ColumnType::Int32 => (23, "integer"),
            ColumnType::Int64 => (20, "bigint"),
            ColumnType::Float32 => (700, "real"),
            ColumnType::Float64 => (701, "double precision"),
            ColumnType::Decimal { .. } => (1700, "numeric"),
            ColumnType::Date => (1082, "date"),
            ColumnType::Time => (1083, "time without time zone"),
            ColumnType::Timestamp => (1114, "timestamp without time zone"),
            ColumnType::TimestampTz => (1184, "timestamp with time zone"),
            ColumnType::Uuid => (2950, "uuid"),
            ColumnType::Text => (25, "text"),
            ColumnType::Binary => (17, "bytea"),
        };
        let modifier = match column_type {
            ColumnType::Decimal { precision, scale } => (i32::from(precision) << 16 | i32::from(scale)) + 4,
            _ => -1,
        };
        Self {
            oid,
            modifier,
            name: name.to_owned(),
            is_enum: false,
            is_primary_key: false,
            was_primary_key: false,
            has_byte_order: true,
            has_byte_equality: true,
            has_default_case_rules: true,
        }
    }
}

/// A column's position in [`TableDescriptor::columns`] is its stable id. Its type never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredColumn", into = "StoredColumn")]
pub struct Column {
    pub name: String,
    pub column_type: ColumnType,
    pub is_dropped: bool,
    /// The encoded value of this column in rows written before it was added. Empty means null.
    pub missing_value: Bytes,
    /// `None` in a descriptor of format version 1. A compute node adds it to the current descriptors when it starts.
    pub sql_type: Option<SqlType>,
}

#[derive(Serialize, Deserialize)]
struct StoredColumn(String, ColumnType, StoredAttributes, Bytes);

/// Stored by variant index: append only. Format version 1 has a `bool` here, which is encoded like the first two.
#[derive(Serialize, Deserialize)]
enum StoredAttributes {
    Live,
    Dropped,
    Typed { is_dropped: bool, sql_type: SqlType },
}

impl From<Column> for StoredColumn {
    fn from(Column { name, column_type, is_dropped, missing_value, sql_type }: Column) -> Self {
        let attributes = match sql_type {
            Some(sql_type) => StoredAttributes::Typed { is_dropped, sql_type },
            None if is_dropped => StoredAttributes::Dropped,
            None => StoredAttributes::Live,
        };
        Self(name, column_type, attributes, missing_value)
    }
}

impl From<StoredColumn> for Column {
    fn from(StoredColumn(name, column_type, attributes, missing_value): StoredColumn) -> Self {
        let (is_dropped, sql_type) = match attributes {
            StoredAttributes::Live => (false, None),
            StoredAttributes::Dropped => (true, None),
            StoredAttributes::Typed { is_dropped, sql_type } => (is_dropped, Some(sql_type)),
        };
        Self { name, column_type, is_dropped, missing_value, sql_type }
    }
}

impl Column {
    pub fn new(name: impl Into<String>, column_type: ColumnType) -> Self {
        let sql_type = Some(SqlType::for_column_type(column_type));
        Self { name: name.into(), column_type, is_dropped: false, missing_value: Bytes::new(), sql_type }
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
    /// Set for a secondary index.
    pub index: Option<IndexDescriptor>,
}

impl TableDescriptor {
    pub fn get_field_id(&self, position: usize) -> i32 {
        self.field_ids.get(position).copied().unwrap_or(position as i32 + 1)
    }

    pub fn iter_field_ids(&self) -> impl Iterator<Item = i32> {
        (0..self.columns.len()).map(|position| self.get_field_id(position))
    }

    pub fn lacks_sql_types(&self) -> bool {
        self.columns.iter().any(|column| !column.is_dropped && column.sql_type.is_none())
    }

    pub fn mark_former_key_columns(&mut self, previous: &Self) {
        for (column, previous_column) in self.columns.iter_mut().zip(&previous.columns) {
            if let (Some(sql_type), Some(previous_type)) = (&mut column.sql_type, &previous_column.sql_type) {
                sql_type.was_primary_key = previous_type.is_primary_key || previous_type.was_primary_key;
            }
        }
    }

    pub fn is_unmaintained_index(&self) -> bool {
        self.index.is_some_and(|index| index.coverage == IndexCoverage::Unmaintained)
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

/// In an index, a key that starts with this byte is no entry: it maps the row key that follows to the row's entry key.
/// The byte is below the tag of every key component.
pub const REVERSE_ENTRY_PREFIX: u8 = 0;

/// What is needed to check an index against its table. An entry refers to a row by the first value of its own row if
/// that is `Bytes`, and otherwise by what follows the indexed values in its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDescriptor {
    pub table: TableId,
    /// The number of key components that hold indexed values. It is 0 for an inverted index.
    pub column_count: u16,
    pub coverage: IndexCoverage,
}

impl IndexDescriptor {
    /// A GIN or hash index, since format 4. A row has any number of entries, which only a compute node can check.
    pub fn is_inverted(&self) -> bool {
        self.column_count == 0
    }
}

/// Formats 1 and 2 store a boolean here, which has the encoding of the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexCoverage {
    Complete,
    /// Some rows may have no entry.
    Partial,
    /// Writers may not have maintained the index, so an entry may also have no row.
    Invalid,
    /// Invalid, and writers have stopped maintaining it for good, so nothing needs its entries.
    Unmaintained,
}
