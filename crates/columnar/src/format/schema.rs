//! The Arrow and Parquet types of columns, and their Iceberg field ids.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::{ArrowSchemaConverter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::errors::ParquetError;
use parquet::schema::types::{Type, TypePtr};
use serde::{Deserialize, Serialize};
use waterline_types::{Column, ColumnType, Result, TableDescriptor, error};

use super::iceberg_values::Derivation;

const FIRST_HIDDEN_FIELD_ID: i32 = 1_000_000;
/// Added to the field id of a column whose own id goes to its derived column.
const STORED_FIELD_ID_OFFSET: i32 = 2_000_000;
/// Reserved by the Iceberg specification.
pub const DELETE_FILE_PATH_FIELD_ID: i32 = 2_147_483_546;
/// Reserved by the Iceberg specification.
pub const DELETE_POSITION_FIELD_ID: i32 = 2_147_483_545;

/// The columns that a read needs, by position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Projection {
    /// Dropped columns included.
    #[default]
    All,
    Columns(Arc<[usize]>),
}

impl Projection {
    pub(crate) fn to_positions(&self, column_count: usize) -> Vec<usize> {
        match self {
            Self::All => (0..column_count).collect(),
            Self::Columns(positions) => positions.to_vec(),
        }
    }

    pub(crate) fn select_columns<'a>(&self, table: &'a TableDescriptor) -> Result<Vec<(usize, &'a Column)>> {
        let select = |position| match table.columns.get(position) {
            Some(column) => Ok((position, column)),
            None => Err(error!(InvalidInput, "table {} has no column at position {position}", table.id)),
        };
        self.to_positions(table.columns.len()).into_iter().map(select).collect()
    }
}

pub fn get_arrow_type(column_type: ColumnType) -> DataType {
    match column_type {
        ColumnType::Boolean => DataType::Boolean,
        ColumnType::Int32 => DataType::Int32,
        ColumnType::Int64 => DataType::Int64,
        ColumnType::Float32 => DataType::Float32,
        ColumnType::Float64 => DataType::Float64,
        ColumnType::Decimal { precision, scale } => DataType::Decimal128(precision, scale as i8),
        ColumnType::Date => DataType::Date32,
        ColumnType::Time => DataType::Time64(TimeUnit::Microsecond),
        ColumnType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        ColumnType::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
        ColumnType::Uuid => DataType::FixedSizeBinary(16),
        ColumnType::Text => DataType::Utf8View,
        ColumnType::Binary => DataType::BinaryView,
    }
}

/// Returns the schema of the batches that a scan of `table` with `projection` yields.
///
/// # Panics
/// If `projection` names a position that `table` does not have.
pub fn get_arrow_schema(table: &TableDescriptor, projection: &Projection) -> SchemaRef {
    let columns = projection.to_positions(table.columns.len()).into_iter().map(|position| &table.columns[position]);
    let fields = columns.map(|column| Field::new(&column.name, get_arrow_type(column.column_type), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// The columns that follow a file's value columns, in this order. Delete files end with `Lsn`, data files with
/// `Exceptional` and history files with `EndLsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HiddenColumn {
    Key,
    Lsn,
    /// A row of alternating positions and values: those that their own columns cannot hold.
    Exceptional,
    /// The LSN of the commit that replaced the version.
    EndLsn,
}

impl HiddenColumn {
    const ALL: [HiddenColumn; 4] = [Self::Key, Self::Lsn, Self::Exceptional, Self::EndLsn];

    fn to_file_column(self) -> FileColumn {
        let (name, column_type) = match self {
            Self::Key => ("_key", ColumnType::Binary),
            Self::Lsn => ("_lsn", ColumnType::Int64),
            Self::Exceptional => ("_exceptional", ColumnType::Binary),
            Self::EndLsn => ("_end_lsn", ColumnType::Int64),
        };
        let format = ColumnFormat { column_type, is_nullable: self == Self::Exceptional };
        FileColumn { name: name.to_owned(), field_id: FIRST_HIDDEN_FIELD_ID + self as i32, format }
    }
}

/// What decoding a page needs to know about its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnFormat {
    pub column_type: ColumnType,
    pub is_nullable: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct FileColumn {
    pub name: String,
    pub field_id: i32,
    pub format: ColumnFormat,
}

impl FileColumn {
    pub fn to_arrow_field(&self) -> Field {
        Field::new(&self.name, get_arrow_type(self.format.column_type), self.format.is_nullable)
            .with_metadata(HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), self.field_id.to_string())]))
    }

    fn to_parquet_type(&self) -> Result<TypePtr, ParquetError> {
        let schema = ArrowSchemaConverter::new().convert(&Schema::new(vec![self.to_arrow_field()]))?;
        let converted = schema.column(0).self_type_ptr();
        if self.format.column_type != ColumnType::Uuid {
            return Ok(converted);
        }
        let uuid_type = Type::primitive_type_builder(&self.name, PhysicalType::FIXED_LEN_BYTE_ARRAY)
            .with_length(16)
            .with_logical_type(Some(LogicalType::Uuid))
            .with_repetition(converted.get_basic_info().repetition())
            .with_id(Some(self.field_id));
        Ok(Arc::new(uuid_type.build()?))
    }
}

pub(crate) fn build_parquet_schema<'a>(
    columns: impl IntoIterator<Item = &'a FileColumn>,
) -> Result<TypePtr, ParquetError> {
    let fields = columns.into_iter().map(FileColumn::to_parquet_type).collect::<Result<_, _>>()?;
    Ok(Arc::new(Type::group_type_builder("table").with_fields(fields).build()?))
}

/// Returns the Parquet name of a column whose own name is not used, unless the table has a column of that name.
pub fn format_generated_name(field_id: i32) -> String {
    format!("_column_{field_id}")
}

/// Returns the name of the Parquet column that Iceberg engines read for each column of `table`. Names are unique in any
/// case. Engines should match columns by field id, but Trino before 436 filters by name, so a generated name is no
/// column's SQL name.
pub fn assign_parquet_names(table: &TableDescriptor) -> Vec<String> {
    let sql_names: foldhash::HashSet<_> = table.columns.iter().map(|column| column.name.to_lowercase()).collect();
    let mut used_names = foldhash::HashSet::default();
    let assign_name = |(column, field_id): (&Column, i32)| {
        let is_usable = !column.is_dropped
            && column.name.starts_with(char::is_alphabetic)
            && column.name.chars().all(|character| character.is_alphanumeric() || character == '_')
            && used_names.insert(column.name.to_lowercase());
        let mut name = if is_usable { column.name.clone() } else { format_generated_name(field_id) };
        while !is_usable && sql_names.contains(&name) {
            name.push('_');
        }
        name
    };
    table.columns.iter().zip(table.iter_field_ids()).map(assign_name).collect()
}

#[derive(Clone, Debug)]
pub(crate) struct FileSchema {
    pub columns: Vec<FileColumn>,
    pub value_column_count: usize,
    /// They follow `columns` in the file, and only Iceberg engines read them.
    pub derived_columns: Vec<FileColumn>,
}

impl FileSchema {
    pub fn for_table(table: &TableDescriptor, last_hidden_column: HiddenColumn) -> Self {
        let derivations: Vec<_> = table.columns.iter().map(Derivation::for_column).collect();
        Self::with_derivations(table, &derivations, last_hidden_column)
    }

    pub fn with_derivations(
        table: &TableDescriptor,
        derivations: &[Option<Derivation>],
        last_hidden_column: HiddenColumn,
    ) -> Self {
        let mut derived_columns = Vec::new();
        let named_columns = table.columns.iter().zip(assign_parquet_names(table));
        let columns = named_columns.enumerate().map(|(position, (column, name))| {
            let field_id = table.get_field_id(position);
            let format = ColumnFormat { column_type: column.column_type, is_nullable: true };
            let Some(&Some(derivation)) = derivations.get(position) else {
                return FileColumn { name, field_id, format };
            };
            let column_type = derivation.get_column_type();
            derived_columns.push(FileColumn { name, field_id, format: ColumnFormat { column_type, ..format } });
            FileColumn { name: format!("_stored_{field_id}"), field_id: STORED_FIELD_ID_OFFSET + field_id, format }
        });
        let schema = Self::new(columns.collect(), last_hidden_column);
        Self { derived_columns, ..schema }
    }

    pub fn for_deletes() -> Self {
        let build_column = |name: &str, field_id, column_type| FileColumn {
            name: name.to_owned(),
            field_id,
            format: ColumnFormat { column_type, is_nullable: false },
        };
        let path_column = build_column("file_path", DELETE_FILE_PATH_FIELD_ID, ColumnType::Text);
        let position_column = build_column("pos", DELETE_POSITION_FIELD_ID, ColumnType::Int64);
        Self::new(vec![path_column, position_column], HiddenColumn::Lsn)
    }

    fn new(mut columns: Vec<FileColumn>, last_hidden_column: HiddenColumn) -> Self {
        let value_column_count = columns.len();
        columns.extend(HiddenColumn::ALL[..=last_hidden_column as usize].iter().map(|column| column.to_file_column()));
        Self { columns, value_column_count, derived_columns: Vec::new() }
    }

    pub fn iter_parquet_columns(&self) -> impl Iterator<Item = &FileColumn> {
        self.columns.iter().chain(&self.derived_columns)
    }

    pub fn get_column_index(&self, column: HiddenColumn) -> usize {
        self.value_column_count + column as usize
    }
}
