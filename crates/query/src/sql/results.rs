//! The Arrow types in which clients get a result. A value that its type cannot hold is an error.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, LargeStringArray, RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::logical_expr::LogicalPlan;
use pg_query::Node;
use waterline_scalar::{Call, MAX_DECIMAL_PRECISION, Type, convert_to_wide_decimals, find_function};

use super::limits::{check_inlined_size, check_plan_size};
use super::plan::{project_plan, sort_plan};
use super::scope::VIRTUAL_COLUMN_TYPE;
use super::syntax::expect_node;
use super::{Binder, Result};
use crate::batch_size::{count_batch_string_bytes, slice_batch};
use crate::status::wrap_error;

const MAX_WIDE_PRECISION: u8 = 76;
const MAX_SLICE_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultFormat {
    Arrow,
    /// Dates, times, intervals and numerics of varying scale are strings, which hold every value.
    Text,
    /// The types of `Type::to_arrow_type`, for `crate::offload`.
    Internal,
}

pub struct ResultColumns {
    pub schema: SchemaRef,
    pub types: Vec<Type>,
    format: ResultFormat,
}

fn choose_arrow_type(sql_type: Type, format: ResultFormat) -> DataType {
    match (sql_type, sql_type.to_arrow_type()) {
        (_, arrow_type) if format == ResultFormat::Internal => arrow_type,
        (Type::Numeric(bounds), _) if format == ResultFormat::Arrow => match bounds
            .map(|bounds| (bounds.get_precision(), bounds.scale))
        {
            Some((..=MAX_DECIMAL_PRECISION, scale)) => DataType::Decimal128(MAX_DECIMAL_PRECISION as u8, scale as i8),
            Some((_, scale @ ..=MAX_DECIMAL_PRECISION)) => DataType::Decimal256(MAX_WIDE_PRECISION, scale as i8),
            _ => DataType::Decimal256(MAX_WIDE_PRECISION, MAX_DECIMAL_PRECISION as i8),
        },
        (_, arrow_type) if arrow_type.is_temporal() && format == ResultFormat::Text => DataType::LargeUtf8,
        // Flight sends a large batch in slices, and each slice of a view array would carry all the batch's strings.
        (_, DataType::Utf8View) => DataType::LargeUtf8,
        (_, DataType::BinaryView) => DataType::LargeBinary,
        (_, arrow_type) => arrow_type,
    }
}

fn convert_array(array: &ArrayRef, sql_type: Type, target: &DataType) -> datafusion::error::Result<ArrayRef> {
    let apply_function = |name| match find_function(name, &[sql_type])
        .and_then(|function| Some((function.kernel?, function.result_type)))
    {
        Some((kernel, result_type)) => {
            kernel(&Call { arguments: std::slice::from_ref(array), row_count: array.len(), result_type })
        }
        None => Ok(array.clone()),
    };
    let converted = match (sql_type, target) {
        (Type::Numeric(_), &(DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale))) => {
            convert_to_wide_decimals(array, precision, scale)
        }
        (Type::Timestamp | Type::TimestampTz, DataType::LargeUtf8) => {
            // RFC 3339 covers the years 1 to 9999. The other values are spelled as in PostgreSQL.
            let texts = apply_function("$output").map_err(wrap_error)?;
            let formatter = ArrayFormatter::try_new(array, &FormatOptions::default())?;
            let choose_text = |index, text: &str| {
                if text.find('-') == Some(4) && !text.ends_with("BC") {
                    formatter.value(index).to_string()
                } else {
                    text.to_owned()
                }
            };
            let texts = texts.as_string_view().iter().enumerate().map(|(index, text)| Some(choose_text(index, text?)));
            return Ok(Arc::new(texts.collect::<LargeStringArray>()));
        }
        (_, DataType::LargeUtf8) => apply_function("$output"),
        (Type::Interval, _) => apply_function("$interval_to_arrow"),
        _ => apply_function("$check_result"),
    };
    Ok(cast(&converted.map_err(wrap_error)?, target)?)
}

/// The rows of a batch may share one long string, which conversion copies for each of them.
pub fn split_batch(batch: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let row_count = batch.num_rows() * MAX_SLICE_BYTES / count_batch_string_bytes(batch).max(1);
    slice_batch(batch.clone(), row_count.max(1))
}

impl ResultColumns {
    pub fn new(columns: Vec<(String, Type)>, format: ResultFormat) -> Self {
        let build_field = |(name, sql_type)| (Field::new(name, choose_arrow_type(sql_type, format), true), sql_type);
        let (fields, types): (Vec<_>, _) = columns.into_iter().map(build_field).unzip();
        Self { schema: Arc::new(Schema::new(fields)), types, format }
    }

    pub fn convert_batch(&self, batch: &RecordBatch) -> datafusion::error::Result<RecordBatch> {
        let columns = batch.columns().iter().zip(&self.types).zip(self.schema.fields());
        let arrays = columns.map(|((array, &sql_type), field)| match self.format {
            ResultFormat::Internal => Ok(cast(array, field.data_type())?),
            _ => convert_array(array, sql_type, field.data_type()),
        });
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(
            self.schema.clone(),
            arrays.collect::<datafusion::error::Result<_>>()?,
            &options,
        )?)
    }
}

impl Binder<'_> {
    pub(super) fn bind_result(
        &mut self,
        statement: &Node,
        format: ResultFormat,
    ) -> Result<(LogicalPlan, ResultColumns)> {
        let relation = self.bind_uncorrelated_query(expect_node!(statement, SelectStmt))?;
        let mut relation = self.project_relation(relation)?;
        relation.columns.retain(|column| column.value.sql_type != VIRTUAL_COLUMN_TYPE);
        let expressions = relation.columns.iter().map(|column| column.value.expression.clone()).collect();
        let plan = project_plan(sort_plan(relation.plan, relation.ordering)?, expressions)?;
        let plan = std::mem::take(&mut self.shared_plans).add_to_plan(plan)?;
        check_plan_size(&plan)?;
        check_inlined_size(&plan)?;
        let columns = relation.columns.into_iter().map(|column| (column.name, column.value.sql_type));
        Ok((plan, ResultColumns::new(columns.collect(), format)))
    }
}
