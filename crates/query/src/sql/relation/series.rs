//! `generate_series` of integers and timestamps.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::streaming::StreamingTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use datafusion::scalar::ScalarValue;
use waterline_scalar::datetime::add_interval;
use waterline_scalar::interval::Interval;
use waterline_scalar::{SessionZone, Type, bail};

use super::set_operations::project_operand;
use crate::sql::plan::{build_schema, create_column};
use crate::sql::value::Value;
use crate::sql::{Binder, Result};
use crate::status::wrap_error;

#[derive(Clone, Copy, Debug)]
enum Step {
    Integer(i64),
    Interval(Interval),
}

impl Step {
    fn get_sign(self) -> i128 {
        match self {
            Self::Integer(step) => step.signum().into(),
            Self::Interval(step) => step.count_microseconds().signum(),
        }
    }
}

#[derive(Debug)]
struct Series {
    schema: SchemaRef,
    /// The first value, the inclusive end and the step. `None` if any of them is NULL.
    range: Option<(i64, i64, Step)>,
    /// Set for a series of `timestamptz` outside UTC.
    time_zone: Option<SessionZone>,
}

impl PartitionStream for Series {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let range = self.range.map(|range| (range, self.time_zone.clone()));
        let mut values = range.into_iter().flat_map(|((start, end, step), time_zone)| {
            let values = std::iter::successors(Some(Ok(start)), move |value| match step {
                Step::Integer(step) => value.as_ref().ok()?.checked_add(step).map(Ok),
                Step::Interval(step) => {
                    let value = *value.as_ref().ok()?;
                    Some(
                        time_zone
                            .as_ref()
                            .map_or_else(|| add_interval(value, step), |zone| zone.add_interval(value, step)),
                    )
                }
            });
            let past_end = step.get_sign().cmp(&0);
            values.take_while(move |value| !value.as_ref().is_ok_and(|value| value.cmp(&end) == past_end))
        });
        let schema = self.schema.clone();
        let mut build_batch = move || {
            let values = values.by_ref().take(context.session_config().batch_size());
            let array = Int64Array::from(values.collect::<waterline_scalar::Result<Vec<_>>>().map_err(wrap_error)?);
            let batch = RecordBatch::try_new(schema.clone(), vec![cast(&array, schema.field(0).data_type())?])?;
            Ok((batch.num_rows() > 0).then_some(batch))
        };
        let batches = futures::stream::iter(std::iter::from_fn(move || build_batch().transpose()));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

impl Binder<'_> {
    pub(in crate::sql) fn build_series(&mut self, mut arguments: Vec<Value>) -> Result<(LogicalPlan, Value)> {
        let has_type = |sql_type| arguments.iter().any(|argument| argument.sql_type == sql_type);
        // PostgreSQL prefers `timestamptz` for dates.
        let choices = [Type::TimestampTz, Type::Timestamp, Type::Date, Type::Int8, Type::Int4];
        let sql_type = choices
            .into_iter()
            .find(|&each| has_type(each))
            .map(|each| if each == Type::Date { Type::TimestampTz } else { each });
        let are_constant = arguments.iter().all(|argument| argument.get_constant().is_some());
        let (Some(sql_type), 2 | 3, true) = (sql_type, arguments.len(), are_constant) else {
            bail!(
                Unsupported,
                "generate_series({}), other than of constant integers or timestamps",
                self.describe_types(&arguments)
            );
        };
        arguments.resize(3, Value::from_int4(1));
        let parameter_types = [sql_type, sql_type, if sql_type.is_integer() { Type::Int8 } else { Type::Interval }];
        let mut constants = Vec::new();
        for (argument, parameter_type) in arguments.into_iter().zip(parameter_types) {
            let constant = self
                .coerce_value(argument, parameter_type)?
                .get_constant()
                .cloned()
                .expect("a cast of a constant is folded");
            constants.push(if parameter_type == Type::Interval {
                constant
            } else {
                constant.cast_to(&DataType::Int64)?
            });
        }
        let step = match constants[2] {
            ScalarValue::Int64(step) => step.map(Step::Integer),
            ScalarValue::IntervalMonthDayNano(step) => step.map(|step| Step::Interval(step.into())),
            _ => None,
        };
        let range = match (&constants[0], &constants[1], step) {
            (.., Some(step)) if step.get_sign() == 0 || matches!(step, Step::Interval(step) if step.is_infinite()) => {
                bail!(Invalid, "the step of generate_series cannot be zero or infinite")
            }
            (&ScalarValue::Int64(Some(start)), &ScalarValue::Int64(Some(end)), Some(step)) => Some((start, end, step)),
            _ => None,
        };
        let columns = [Value::new(create_column("generate_series"), sql_type)];
        let schema = Arc::new(build_schema(&columns));
        let time_zone = self.catalog.settings.time_zone.as_deref().filter(|_| sql_type == Type::TimestampTz);
        let time_zone = time_zone.map(SessionZone::parse_setting).transpose()?;
        let table = StreamingTable::try_new(schema.clone(), vec![Arc::new(Series { schema, range, time_zone })])?;
        let scan = LogicalPlanBuilder::scan("generate_series", provider_as_source(Arc::new(table)), None)?.build()?;
        let scanned_columns = scan.schema().columns().into_iter().map(Expr::Column).collect();
        let plan = project_operand(scan, &columns, scanned_columns)?;
        let [column] = columns;
        Ok((plan, column))
    }
}
