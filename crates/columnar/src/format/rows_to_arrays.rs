//! Converts encoded rows to Arrow arrays.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BinaryViewBuilder, BooleanBuilder, Decimal128Builder, FixedSizeBinaryBuilder, Int32Builder,
    Int64Builder, RecordBatch, RecordBatchOptions, StringViewBuilder, UInt32Array, make_array, new_null_array,
};
use arrow::compute::take;
use arrow::datatypes::{DataType, Decimal128Type, SchemaRef};
use waterline_types::{Column, ColumnType, Result, RowReader, TableDescriptor, Value, error};

use super::iceberg_values::get_exceptional_text;
use super::schema::{Projection, get_arrow_schema, get_arrow_type};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// Returns the integer that stands for an exceptional value of a column in its array, given the value's text.
pub type Substitute = fn(&Column, &[u8]) -> Result<i64>;

/// Builds by physical representation; `finish` applies the logical type.
enum PhysicalBuilder {
    Boolean(BooleanBuilder),
    Int32(Int32Builder),
    Int64(Int64Builder),
    Int128(Decimal128Builder),
    Uuid(FixedSizeBinaryBuilder),
    Text(StringViewBuilder),
    Binary(BinaryViewBuilder),
}

pub(crate) struct ColumnBuilder {
    builder: PhysicalBuilder,
    data_type: DataType,
    /// The inclusive bounds of the integers that the type holds.
    min_value: i128,
    max_value: i128,
}

impl ColumnBuilder {
    pub fn new(column_type: ColumnType) -> Self {
        use PhysicalBuilder as Builder;
        let build_int32 = || Builder::Int32(Int32Builder::new());
        let build_int64 = || Builder::Int64(Int64Builder::new());
        let (builder, min_value, max_value) = match column_type {
            ColumnType::Boolean => (Builder::Boolean(BooleanBuilder::new()), 0, 1),
            ColumnType::Int32 | ColumnType::Date => (build_int32(), i32::MIN.into(), i32::MAX.into()),
            ColumnType::Float32 => (build_int32(), 0, u32::MAX.into()),
            ColumnType::Int64 | ColumnType::Float64 | ColumnType::Timestamp | ColumnType::TimestampTz => {
                (build_int64(), i64::MIN.into(), i64::MAX.into())
            }
            ColumnType::Time => (build_int64(), 0, (MICROSECONDS_PER_DAY - 1).into()),
            ColumnType::Decimal { precision, .. } => {
                let limit = 10i128.saturating_pow(precision.into()) - 1;
                (Builder::Int128(Decimal128Builder::new()), -limit, limit)
            }
            ColumnType::Uuid => (Builder::Uuid(FixedSizeBinaryBuilder::new(16)), 1, 0),
            ColumnType::Text => (Builder::Text(StringViewBuilder::new()), 1, 0),
            ColumnType::Binary => (Builder::Binary(BinaryViewBuilder::new()), 1, 0),
        };
        Self { builder, data_type: get_arrow_type(column_type), min_value, max_value }
    }

    /// Appends `value`. If the column's type cannot hold it, appends its text or null, and returns false.
    #[inline]
    pub fn append_value(&mut self, value: Value<'_>) -> bool {
        let is_appended = match value {
            Value::Int(integer) => self.append_integer(integer.into()),
            Value::WideInt(integer) => self.append_integer(integer),
            Value::Bytes(bytes) => self.append_bytes(bytes),
            Value::Null | Value::Exceptional(_) => false,
        };
        if !is_appended && !get_exceptional_text(value).is_some_and(|text| self.append_bytes(text)) {
            self.append_null();
        }
        is_appended || value == Value::Null
    }

    /// As `append_value`, but `substitute`, if given, replaces an exceptional value.
    #[inline]
    pub fn append_or_substitute(
        &mut self,
        value: Value<'_>,
        column: &Column,
        substitute: Option<Substitute>,
    ) -> Result<()> {
        if let (Value::Exceptional(text), Some(substitute)) = (value, substitute)
            && get_exceptional_text(value).is_none()
        {
            let is_appended = self.append_unchecked_integer(substitute(column, text)?.into());
            assert!(is_appended, "column {:?} does not hold integers", column.name);
        } else {
            self.append_value(value);
        }
        Ok(())
    }

    #[inline]
    fn append_integer(&mut self, integer: i128) -> bool {
        (self.min_value..=self.max_value).contains(&integer) && self.append_unchecked_integer(integer)
    }

    #[inline]
    fn append_unchecked_integer(&mut self, integer: i128) -> bool {
        match &mut self.builder {
            PhysicalBuilder::Boolean(builder) => builder.append_value(integer != 0),
            PhysicalBuilder::Int32(builder) => builder.append_value(integer as i32),
            PhysicalBuilder::Int64(builder) => builder.append_value(integer as i64),
            PhysicalBuilder::Int128(builder) => builder.append_value(integer),
            _ => return false,
        }
        true
    }

    #[inline]
    fn append_bytes(&mut self, bytes: &[u8]) -> bool {
        match &mut self.builder {
            PhysicalBuilder::Uuid(builder) => builder.append_value(bytes).is_ok(),
            PhysicalBuilder::Text(builder) => str::from_utf8(bytes).map(|text| builder.append_value(text)).is_ok(),
            PhysicalBuilder::Binary(builder) => {
                builder.append_value(bytes);
                true
            }
            _ => false,
        }
    }

    fn append_null(&mut self) {
        match &mut self.builder {
            PhysicalBuilder::Boolean(builder) => builder.append_null(),
            PhysicalBuilder::Int32(builder) => builder.append_null(),
            PhysicalBuilder::Int64(builder) => builder.append_null(),
            PhysicalBuilder::Int128(builder) => builder.append_null(),
            PhysicalBuilder::Uuid(builder) => builder.append_null(),
            PhysicalBuilder::Text(builder) => builder.append_null(),
            PhysicalBuilder::Binary(builder) => builder.append_null(),
        }
    }

    /// Returns the values appended since the last call.
    pub fn finish(&mut self) -> Result<ArrayRef> {
        let array: ArrayRef = match &mut self.builder {
            PhysicalBuilder::Boolean(builder) => Arc::new(builder.finish()),
            PhysicalBuilder::Int32(builder) => Arc::new(builder.finish()),
            PhysicalBuilder::Int64(builder) => Arc::new(builder.finish()),
            PhysicalBuilder::Int128(builder) => Arc::new(builder.finish()),
            PhysicalBuilder::Uuid(builder) => Arc::new(builder.finish()),
            PhysicalBuilder::Text(builder) => Arc::new(builder.finish()),
            PhysicalBuilder::Binary(builder) => Arc::new(builder.finish()),
        };
        if array.data_type() == &self.data_type {
            return Ok(array);
        }
        let data = array.to_data().into_builder().data_type(self.data_type.clone()).build();
        Ok(make_array(data.map_err(|cause| error!(Internal, "cannot build a {} array: {cause}", self.data_type))?))
    }
}

/// Returns the values of `column` in `row_count` rows that were written before it was added.
pub(crate) fn build_missing_array(
    column: &Column,
    row_count: usize,
    substitute: Option<Substitute>,
) -> Result<ArrayRef> {
    let value = column.decode_missing_value()?;
    if value == Value::Null {
        return Ok(new_null_array(&get_arrow_type(column.column_type), row_count));
    }
    finish_with_default(
        ColumnBuilder::new(column.column_type),
        column,
        &UInt32Array::from_value(0, row_count),
        substitute,
    )
}

/// Appends the missing value of `column`, and returns the values at `indexes`. The rows share one copy of a string.
fn finish_with_default(
    mut builder: ColumnBuilder,
    column: &Column,
    indexes: &UInt32Array,
    substitute: Option<Substitute>,
) -> Result<ArrayRef> {
    builder.append_or_substitute(column.decode_missing_value()?, column, substitute)?;
    take(&builder.finish()?, indexes, None)
        .map_err(|cause| error!(Internal, "cannot repeat the default of column {:?}: {cause}", column.name))
}

/// A file keeps the precision that a decimal column had when it was written. Its arrays get that of `schema`.
pub(crate) fn build_batch(schema: SchemaRef, mut arrays: Vec<ArrayRef>, row_count: usize) -> Result<RecordBatch> {
    for (array, field) in arrays.iter_mut().zip(schema.fields()) {
        if let (DataType::Decimal128(old_precision, old_scale), DataType::Decimal128(precision, scale)) =
            (array.data_type(), field.data_type())
            && old_precision != precision
            && old_scale == scale
        {
            *array = Arc::new(array.as_primitive::<Decimal128Type>().clone().with_data_type(field.data_type().clone()));
        }
    }
    RecordBatch::try_new_with_options(schema, arrays, &RecordBatchOptions::new().with_row_count(Some(row_count)))
        .map_err(|cause| error!(Internal, "columns do not match the table's schema: {cause}"))
}

/// Converts encoded rows to a batch like those of a scan: short rows take their columns' missing values, and
/// exceptional values become null unless `substitute` is given.
pub fn convert_rows<'a>(
    table: &TableDescriptor,
    projection: &Projection,
    rows: impl IntoIterator<Item = &'a [u8]>,
    substitute: Option<Substitute>,
) -> Result<RecordBatch> {
    let columns = projection.select_columns(table)?;
    let mut builders: Vec<_> = columns.iter().map(|(_, column)| ColumnBuilder::new(column.column_type)).collect();
    let needed_value_count = columns.iter().map(|(position, _)| position + 1).max().unwrap_or(0);
    let mut values = Vec::with_capacity(needed_value_count);
    let mut value_counts = Vec::new();
    for row in rows {
        values.clear();
        for value in RowReader::new(row).take(needed_value_count) {
            values.push(value?);
        }
        for (builder, &(position, column)) in builders.iter_mut().zip(&columns) {
            if let Some(&value) = values.get(position) {
                builder.append_or_substitute(value, column, substitute)?;
            }
        }
        value_counts.push(values.len());
    }
    let finish_column = |(mut builder, (position, column)): (ColumnBuilder, (usize, &Column))| {
        let is_stored = value_counts.iter().map(|&value_count| position < value_count);
        let stored_count = is_stored.clone().map(u32::from).sum::<u32>();
        if stored_count as usize == value_counts.len() {
            return builder.finish();
        }
        let mut stored_indexes = 0..stored_count;
        let indexes = is_stored.map(|is_stored| if is_stored { stored_indexes.next() } else { Some(stored_count) });
        finish_with_default(builder, column, &indexes.collect(), substitute)
    };
    let arrays = builders.into_iter().zip(columns).map(finish_column).collect::<Result<_>>()?;
    build_batch(get_arrow_schema(table, projection), arrays, value_counts.len())
}
