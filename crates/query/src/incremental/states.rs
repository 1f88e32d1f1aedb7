//! Builds, negates and merges partial aggregates. A batch of states has the plan's keys, and then one column for each call.
//!
//! Invariant: only counts and exact sums are subtracted, which [`StateFormat::negate_states`] enforces. Each group counts its
//! rows, and each sum its values, so a group or a sum that has lost all of them disappears from the result.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, StringViewArray, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::{cmp, numeric};
use arrow::compute::{concat_batches, filter_record_batch, is_not_null, is_null, nullif};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{internal_err, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::{AggregateUDF, EmitTo};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupClustering;
use itertools::Itertools;

use super::plan::{Call, Output, RangePlan, Subtraction};
use crate::batch_size::slice_batch;
use crate::guard::compact_batch;

const MERGED_ROW_COUNT: usize = 8192;

pub fn count_batch_rows<'a>(batches: impl IntoIterator<Item = &'a RecordBatch>) -> usize {
    batches.into_iter().map(RecordBatch::num_rows).sum()
}

pub fn count_bytes<'a>(batches: impl IntoIterator<Item = &'a RecordBatch>) -> usize {
    batches.into_iter().map(RecordBatch::get_array_memory_size).sum()
}

/// Names the columns by their indexes.
pub fn build_schema(types: impl IntoIterator<Item = DataType>) -> SchemaRef {
    let fields = types.into_iter().enumerate().map(|(index, data_type)| Field::new(index.to_string(), data_type, true));
    Arc::new(Schema::new(fields.collect_vec()))
}

pub fn build_batch(columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    Ok(RecordBatch::try_new(build_schema(columns.iter().map(|column| column.data_type().clone())), columns)?)
}

/// Fails unless the function's state is its result.
fn build_function(function: &Arc<AggregateUDF>, argument_type: DataType) -> Result<AggregateFunctionExpr> {
    let builder = AggregateExprBuilder::new(function.clone(), vec![Arc::new(Column::new("0", 0))]);
    let function = builder.schema(build_schema([argument_type])).alias("state").build()?;
    match &function.state_fields()?[..] {
        [state] if state.data_type() == function.field().data_type() && function.groups_accumulator_supported() => {
            Ok(function)
        }
        _ => not_impl_err!("the states of {} cannot be merged", function.fun().name()),
    }
}

/// Returns `None` for NaN and the infinities.
fn negate_numeric(text: &str) -> Option<String> {
    text.ends_with(|last: char| last.is_ascii_digit())
        .then(|| text.strip_prefix('-').map_or_else(|| format!("-{text}"), str::to_owned))
}

#[derive(Clone, Copy, PartialEq)]
enum Values {
    Arguments,
    States,
}

/// `batches` have `schema`: the keys, and then a column of `values` for each of `functions`. They must have a row.
fn group_rows(
    schema: &SchemaRef,
    batches: &[RecordBatch],
    functions: &[AggregateFunctionExpr],
    values: Values,
) -> Result<RecordBatch> {
    let key_count = schema.fields().len() - functions.len();
    let key_schema = Arc::new(schema.project(&(0..key_count).collect_vec())?);
    let mut groups = (key_count > 0).then(|| new_group_values(key_schema, &GroupClustering::None)).transpose()?;
    let mut accumulators: Vec<_> =
        functions.iter().map(|function| function.create_groups_accumulator()).try_collect()?;
    let mut group_indexes = Vec::new();
    let mut add_batch = |batch: RecordBatch| -> Result<()> {
        let (keys, columns) = batch.columns().split_at(key_count);
        match &mut groups {
            Some(groups) => groups.intern(keys, &mut group_indexes)?,
            None => group_indexes.resize(batch.num_rows(), 0),
        }
        let group_count = groups.as_ref().map_or(1, |groups| groups.len());
        for (accumulator, column) in accumulators.iter_mut().zip(columns.chunks(1)) {
            match values {
                Values::Arguments => accumulator.update_batch(column, &group_indexes, None, group_count)?,
                Values::States => accumulator.merge_batch(column, &group_indexes, group_count)?,
            }
        }
        Ok(())
    };
    let (small_batches, large_batches): (Vec<_>, Vec<_>) =
        batches.iter().partition(|batch| batch.num_rows() < MERGED_ROW_COUNT / 64);
    let concatenated = small_batches.chunks(256).map(|batches| concat_batches(schema, batches.iter().copied()));
    for batch in large_batches.into_iter().cloned().map(Ok).chain(concatenated) {
        slice_batch(batch?, MERGED_ROW_COUNT).try_for_each(&mut add_batch)?;
    }
    let mut columns = groups.map(|mut groups| groups.emit(EmitTo::All)).transpose()?.unwrap_or_default();
    for mut accumulator in accumulators {
        columns.push(accumulator.evaluate(EmitTo::All)?);
    }
    build_batch(columns)
}

/// All states of one range.
#[derive(Clone)]
pub struct RangeStates {
    /// One row for each group.
    pub batches: Arc<[RecordBatch]>,
    pub corrections: Vec<RecordBatch>,
}

impl RangeStates {
    pub fn iter_batches(&self) -> impl Iterator<Item = &RecordBatch> {
        self.batches.iter().chain(&self.corrections)
    }
}

pub struct StateFormat {
    pub schema: SchemaRef,
    key_count: usize,
    functions: Vec<AggregateFunctionExpr>,
    /// By call.
    pub subtractions: Vec<Subtraction>,
    statement_key_count: usize,
    outputs: Vec<Output>,
    /// By output.
    output_functions: Vec<AggregateFunctionExpr>,
}

impl StateFormat {
    pub fn new(plan: &RangePlan) -> Result<Self> {
        let fingerprint = &plan.fingerprint;
        let key_types: Vec<_> = fingerprint.keys.iter().map(|key| plan.get_type(key)).try_collect()?;
        let build_call = |call: &Call| build_function(&call.function, plan.get_type(&call.argument)?);
        let functions: Vec<_> = fingerprint.calls.iter().map(build_call).try_collect()?;
        let build_output = |output: &Output| match output {
            Output::Call(call) | Output::Sum { call, .. } => Ok(functions[*call].clone()),
            Output::KeyExtreme { function, key } => build_function(function, key_types[*key].clone()),
        };
        let output_functions = fingerprint.outputs.iter().map(build_output).try_collect()?;
        let state_types = functions.iter().map(|function| function.field().data_type().clone());
        Ok(Self {
            key_count: key_types.len(),
            schema: build_schema(key_types.into_iter().chain(state_types)),
            functions,
            subtractions: fingerprint.calls.iter().map(Call::get_subtraction).collect(),
            statement_key_count: fingerprint.statement_key_count,
            outputs: fingerprint.outputs.clone(),
            output_functions,
        })
    }

    /// `rows` is not empty, and has any number of keys and then the argument of each call.
    pub fn aggregate_rows(&self, rows: RecordBatch) -> Result<RecordBatch> {
        group_rows(&rows.schema(), &[rows], &self.functions, Values::Arguments)
    }

    /// Also returns the rows that have a value which cannot be subtracted. Those must not be used.
    pub fn negate_states(&self, states: &RecordBatch) -> Result<(RecordBatch, BooleanBuffer)> {
        let (mut columns, mut is_invalid) = (states.columns().to_vec(), BooleanBuffer::new_unset(states.num_rows()));
        for (column, subtraction) in columns[self.key_count..].iter_mut().zip(&self.subtractions) {
            let negated: ArrayRef = match subtraction {
                Subtraction::Integer => numeric::neg_wrapping(column)?,
                Subtraction::FiniteNumeric => {
                    Arc::new(StringViewArray::from_iter(column.as_string_view().iter().map(|x| negate_numeric(x?))))
                }
                Subtraction::Impossible => new_null_array(column.data_type(), column.len()),
            };
            is_invalid |= &(is_not_null(column)?.values() & is_null(&negated)?.values());
            *column = negated;
        }
        Ok((RecordBatch::try_new(self.schema.clone(), columns)?, is_invalid))
    }

    /// Returns one row for each group of `batches`, which may be only a part of a range's states.
    pub fn merge_states(&self, batches: &[RecordBatch]) -> Result<RecordBatch> {
        if batches.iter().all(|batch| batch.num_rows() == 0) {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        group_rows(&self.schema, batches, &self.functions, Values::States)
    }

    /// Like [`Self::merge_states`] for all states of some ranges. Omits the groups without rows.
    pub fn merge_complete_states(&self, batches: &[RecordBatch]) -> Result<RecordBatch> {
        let states = self.merge_states(batches)?;
        let row_counts = states.column(self.key_count).as_primitive::<Int64Type>();
        if let Some(row_count) = arrow::compute::min(row_counts).filter(|&row_count| row_count < 0) {
            return internal_err!("a group of an incremental report has {row_count} rows");
        }
        Ok(filter_record_batch(&states, &cmp::gt(row_counts, &Int64Array::new_scalar(0))?)?)
    }

    /// Returns `states` in buffers of its own, so that it retains no value of a removed group.
    pub fn compact_states(&self, states: &RecordBatch) -> Result<RecordBatch> {
        compact_batch(RecordBatch::try_new(self.schema.clone(), states.columns().to_vec())?)
    }

    /// Returns the columns of each batch of the statement's aggregation, given the states of all ranges.
    pub fn compute_result(&self, ranges: &[RangeStates]) -> Result<Vec<Vec<ArrayRef>>> {
        let batches = match ranges {
            [range] if self.key_count == self.statement_key_count && self.key_count > 0 => {
                self.correct_groups(range)?
            }
            _ => vec![
                self.merge_complete_states(&ranges.iter().flat_map(RangeStates::iter_batches).cloned().collect_vec())?,
            ],
        };
        batches.iter().map(|states| self.finish_states(states)).collect()
    }

    /// Returns one row for each group. Merges only those that may have a correction, since a hash table of millions is slow.
    fn correct_groups(&self, range: &RangeStates) -> Result<Vec<RecordBatch>> {
        if range.corrections.is_empty() {
            return Ok(range.batches.to_vec());
        }
        let hasher = RandomState::default();
        let hash_keys = |batch: &RecordBatch| -> Result<Vec<u64>> {
            let mut hashes = vec![0; batch.num_rows()];
            create_hashes(&batch.columns()[..self.key_count], &hasher, &mut hashes)?;
            Ok(hashes)
        };
        let hashes: foldhash::HashSet<u64> = range.corrections.iter().map(hash_keys).flatten_ok().try_collect()?;
        let (mut batches, mut corrected_batches) = (Vec::new(), range.corrections.clone());
        for batch in range.batches.iter().flat_map(|batch| slice_batch(batch.clone(), MERGED_ROW_COUNT)) {
            let is_corrected: BooleanBuffer = hash_keys(&batch)?.iter().map(|hash| hashes.contains(hash)).collect();
            batches.push(filter_record_batch(&batch, &(!&is_corrected).into())?);
            corrected_batches.push(filter_record_batch(&batch, &is_corrected.into())?);
        }
        batches.push(self.merge_complete_states(&corrected_batches)?);
        Ok(batches)
    }

    /// `states` has all groups, unless each is one of the statement's.
    fn finish_states(&self, states: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let (keys, calls) = states.columns().split_at(self.key_count);
        let mut columns = keys[..self.statement_key_count].to_vec();
        for output in &self.outputs {
            columns.push(match output {
                Output::Call(call) => calls[*call].clone(),
                Output::Sum { call, count_call } => {
                    nullif(&calls[*call], &cmp::eq(&calls[*count_call], &Int64Array::new_scalar(0))?)?
                }
                Output::KeyExtreme { key, .. } => keys[*key].clone(),
            });
        }
        if states.num_rows() == 0 && self.statement_key_count == 0 {
            let build_empty_result = |function: &AggregateFunctionExpr| match function.fun().name() {
                "count" => Arc::new(Int64Array::from(vec![0])),
                _ => new_null_array(function.field().data_type(), 1),
            };
            return Ok(self.output_functions.iter().map(build_empty_result).collect());
        }
        if states.num_rows() == 0 || self.key_count == self.statement_key_count {
            return Ok(columns);
        }
        let batch = build_batch(columns)?;
        Ok(group_rows(&batch.schema(), &[batch], &self.output_functions, Values::States)?.columns().to_vec())
    }
}
