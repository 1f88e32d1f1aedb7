//! Computes how the states of each range differ between two positions, or between two values of a time bound.
//!
//! With `T'` for `T + dT`, the delta of a join is the sum over its inputs of `T1' ⋈ ... ⋈ dTi ⋈ ... ⋈ Tn`. So the other inputs
//! are read only at the earlier position, where most new keys have no row.
//!
//! Invariant: an error in a delta causes a recomputation, since a replaced row may raise errors that no visible row does.
//! [`convert_to_gap`] ensures that.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{sort_to_indices, take_record_batch};
use arrow::datatypes::{Schema, SchemaRef, UInt32Type};
use datafusion::common::{internal_err, resources_err};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::logical_expr::Expr;
use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use waterline_columnar::convert_rows;
use waterline_types::{Lsn, TableDescriptor};

use super::journal::{Interval, Journal};
use super::layout::Layout;
use super::plan::{InputColumn, RangePlan, Source, Subtraction, find_or_push};
use super::probe::{Probe, ValueSelection, convert_to_integers, merge_ranges, project_partition};
use super::signed_rows::{SignedRows, assemble_batch};
use super::states::{StateFormat, build_batch, count_bytes};
use crate::guard::compact_batch;
use crate::scan::substitute_value;
use crate::snapshot::Snapshot;
use crate::status::{is_transient_error, wrap_error};

/// Makes the next delta with a removed row count it as added, so that a test can show that it finds such an error.
const INVERT_SIGN_FAIL_POINT: &str = "delta_inverts_sign";

/// The states of the rows that one range has gained, or lost.
struct Run {
    range_index: usize,
    is_removed: bool,
    row_count: usize,
}

/// By range: the states to add to its entry, or `None` if the range must be computed.
pub type Corrections = Vec<Option<Vec<RecordBatch>>>;

pub struct Delta {
    /// The rows of each of `runs` in turn.
    states: RecordBatch,
    runs: Vec<Run>,
}

impl Delta {
    pub fn count_bytes(&self) -> usize {
        self.states.get_array_memory_size() + size_of_val(&self.runs[..])
    }
}

/// Adds `delta`, or subtracts it if `is_negated`, in the ranges for which `is_selected` holds. `None` is a gap.
pub fn apply_delta(
    delta: Option<&Delta>,
    is_negated: bool,
    format: &StateFormat,
    corrections: &mut Corrections,
    is_selected: impl Fn(usize) -> bool,
) -> Result<()> {
    let Some(delta) = delta else {
        corrections.iter_mut().enumerate().filter(|(index, _)| is_selected(*index)).for_each(|(_, x)| *x = None);
        return Ok(());
    };
    let ((negated_states, is_invalid), mut offset) = (format.negate_states(&delta.states)?, 0);
    for run in &delta.runs {
        let states = if run.is_removed == is_negated {
            Some(&delta.states)
        } else {
            (is_invalid.slice(offset, run.row_count).count_set_bits() == 0).then_some(&negated_states)
        };
        match (&mut corrections[run.range_index], states) {
            _ if !is_selected(run.range_index) => {}
            (Some(batches), Some(states)) => batches.push(states.slice(offset, run.row_count)),
            (batches, _) => *batches = None,
        }
        offset += run.row_count;
    }
    Ok(())
}

/// Keeps only the errors after which another attempt may succeed.
fn convert_to_gap(result: Result<Delta>) -> Result<Option<Delta>> {
    match result {
        Err(error) if !is_transient_error(&error) => {
            metrics::counter!("waterline_query_delta_gaps_total").increment(1);
            // Any other message may contain the values of a row.
            let cause = crate::status::describe_error_kind(&error);
            tracing::info!(cause, "an incremental report has no delta, and will be computed again");
            Ok(None)
        }
        result => result.map(Some),
    }
}

pub struct DeltaBuilder<'a> {
    pub plan: &'a RangePlan,
    pub layout: &'a Layout,
    pub format: &'a StateFormat,
    pub journal: &'a Journal,
    pub memory_pool: &'a Arc<dyn MemoryPool>,
}

/// The columns of one input.
struct InputShape {
    scanned_columns: Vec<InputColumn>,
    scanned_schema: SchemaRef,
    /// Without the columns that only its filters read, so that more changes cancel.
    output_schema: SchemaRef,
}

impl InputShape {
    /// `batch` has the scanned columns under any names.
    fn select_rows(&self, batch: &RecordBatch, is_removed: bool, filters: &[Expr]) -> Result<SignedRows> {
        let batch = assemble_batch(self.scanned_schema.clone(), batch.columns().to_vec(), batch.num_rows())?;
        SignedRows::new(batch, is_removed).filter_rows(filters)?.project_columns(&self.output_schema)
    }
}

impl DeltaBuilder<'_> {
    /// Returns the states at `lsn` minus those at `base_lsn`, or `None` for a gap. `snapshot` may have any position.
    pub async fn compute_interval(&self, snapshot: &Snapshot, base_lsn: Lsn, lsn: Lsn) -> Result<Option<Delta>> {
        let compute = async {
            let fetch_partition =
                |table: &Arc<TableDescriptor>| self.journal.fetch_intervals(&snapshot.client, table.id, base_lsn, lsn);
            let fetch_input = |source: &Source| try_join_all(source.partitions.iter().map(fetch_partition));
            let intervals = try_join_all(self.plan.sources.iter().map(fetch_input)).await.map_err(wrap_error)?;
            let all_intervals = intervals.iter().flatten().flatten().collect_vec();
            let _permit = self.journal.reserve_decoding(&all_intervals).await;
            let inputs = intervals.into_iter().enumerate();
            let changes: Vec<_> =
                inputs.map(|(input, intervals)| self.decode_changes(input, intervals)).try_collect()?;
            if changes.len() == 1 || changes.iter().all(SignedRows::is_empty) {
                return self.join_changes(snapshot, &changes).await;
            }
            self.join_changes(&snapshot.reopen_at(base_lsn).await.map_err(wrap_error)?, &changes).await
        };
        convert_to_gap(compute.await)
    }

    /// Returns the states with `new_filters` for the input of `selection` minus those with the plan's own, at the position of
    /// `snapshot`. The two must agree on every row outside `selection`.
    pub async fn compute_filter_change(
        &self,
        snapshot: &Snapshot,
        selection: ValueSelection,
        new_filters: &[Expr],
    ) -> Result<Option<Delta>> {
        let compute = async {
            let input = selection.column.input;
            let signed_filters = [(false, new_filters), (true, &self.plan.fingerprint.input_filters[input])];
            let build_empty =
                |input| SignedRows::new(RecordBatch::new_empty(self.get_shape(input).output_schema), false);
            let mut changes = (0..self.plan.sources.len()).map(build_empty).collect_vec();
            changes[input] = self.read_rows(snapshot, input, Some(selection), &signed_filters).await?.cancel_pairs()?;
            self.join_changes(snapshot, &changes).await
        };
        convert_to_gap(compute.await)
    }

    fn get_shape(&self, input: usize) -> InputShape {
        let mut column_lists = [self.plan.list_scanned_columns(input), self.plan.list_output_columns(input)];
        if let Some(&range_column) = self.layout.restricted_columns.first().filter(|column| column.input == input) {
            column_lists.iter_mut().for_each(|columns| _ = find_or_push(columns, range_column));
        }
        let [scanned_schema, output_schema] = column_lists.each_ref().map(|columns| {
            Arc::new(Schema::new(columns.iter().map(|&column| self.plan.build_field(column)).collect_vec()))
        });
        let [scanned_columns, _] = column_lists;
        InputShape { scanned_columns, scanned_schema, output_schema }
    }

    /// `intervals` is by partition.
    fn decode_changes(&self, input: usize, intervals: Vec<Vec<Arc<Interval>>>) -> Result<SignedRows> {
        let (source, shape) = (&self.plan.sources[input], self.get_shape(input));
        let mut parts = Vec::new();
        for (table, intervals) in source.partitions.iter().zip(intervals) {
            let projection = project_partition(source, table, &shape.scanned_columns)?;
            let pages = intervals.iter().flat_map(|interval| interval.get_pages());
            let versions = pages.flat_map(|page| [(false, &page.added), (true, &page.removed)]);
            for (is_removed, versions) in versions.filter(|(_, versions)| !versions.is_empty()) {
                let rows = versions.iter().filter_map(|version| version.row);
                let batch = convert_rows(table, &projection, rows, Some(substitute_value)).map_err(wrap_error)?;
                parts.push(shape.select_rows(&batch, is_removed, &self.plan.fingerprint.input_filters[input])?);
            }
        }
        SignedRows::concat_parts(&shape.output_schema, &parts)?.cancel_pairs()
    }

    /// Returns each selected row once for each of `signed_filters` that it passes, as removed if that has `true`.
    async fn read_rows(
        &self,
        snapshot: &Snapshot,
        input: usize,
        selection: Option<ValueSelection>,
        signed_filters: &[(bool, &[Expr])],
    ) -> Result<SignedRows> {
        let (source, shape) = (&self.plan.sources[input], self.get_shape(input));
        let (Self { plan, layout, memory_pool, .. }, columns) = (self, &shape.scanned_columns);
        let has_values = selection.as_ref().is_none_or(|selection| !selection.values.is_empty());
        let probe = Probe { plan, layout, snapshot, memory_pool, source, columns, selection };
        let (mut parts, mut byte_count) = (Vec::new(), 0);
        for partition in source.partitions.iter().filter(|_| has_values) {
            let mut batches = probe.read_partition(partition).await?;
            while let Some(batch) = batches.try_next().await? {
                for &(is_removed, filters) in signed_filters.iter().filter(|_| batch.num_rows() > 0) {
                    let rows = shape.select_rows(&batch, is_removed, filters)?;
                    let rows = SignedRows { batch: compact_batch(rows.batch)?, ..rows };
                    byte_count += count_bytes([&rows.batch]);
                    parts.push(rows);
                }
                if byte_count > self.journal.capacity_bytes {
                    return resources_err!("a delta joins more than {byte_count} bytes of {:?}", source.table.name);
                }
            }
        }
        SignedRows::concat_parts(&shape.output_schema, &parts)
    }

    /// Returns the values that `keys` give to an integer column of their input, preferably to its key prefix.
    fn select_matches(&self, rows: &SignedRows, keys: &[[&Expr; 2]]) -> Result<Option<ValueSelection>> {
        let candidates =
            keys.iter().filter_map(|key| Some((key[0], InputColumn::from_integer_expression(key[1], self.plan)?)));
        let is_key_prefix = |(_, column): &(&Expr, InputColumn)| {
            let source = &self.plan.sources[column.input];
            source.partitions.iter().any(|table| self.layout.find_key_prefix(source, table, column.position).is_some())
        };
        let Some((expression, column)) = candidates.max_by_key(is_key_prefix) else { return Ok(None) };
        let integers = convert_to_integers(&rows.evaluate_expression(expression)?)?;
        let values = integers.iter().flatten().map(|value| RangeInclusive::new(value, value));
        Ok(Some(ValueSelection { column, values: merge_ranges(values) }))
    }

    /// `changes` has the delta of each input, and `base` their rows without it.
    async fn join_changes(&self, base: &Snapshot, changes: &[SignedRows]) -> Result<Delta> {
        let join_input = async |first_input: usize| -> Result<Option<SignedRows>> {
            let mut rows = changes[first_input].clone();
            for (input, keys) in self.plan.order_joins(first_input) {
                if rows.is_empty() {
                    return Ok(None);
                }
                let filters = [(false, &self.plan.fingerprint.input_filters[input][..])];
                let mut matches = self.read_rows(base, input, self.select_matches(&rows, &keys)?, &filters).await?;
                if input < first_input {
                    let parts = [matches, changes[input].clone()];
                    matches = SignedRows::concat_parts(&parts[0].batch.schema(), &parts)?.cancel_pairs()?;
                }
                rows = rows.join_rows(&matches, &keys, self.journal.capacity_bytes)?;
            }
            let rows = rows.filter_rows(&self.plan.fingerprint.join_filters)?;
            (!rows.is_empty()).then(|| self.evaluate_arguments(rows)).transpose()
        };
        let terms = try_join_all((0..changes.len()).map(&join_input)).await?;
        let terms = terms.into_iter().flatten().collect_vec();
        let rows = terms.first().map(|first| SignedRows::concat_parts(&first.batch.schema(), &terms)).transpose()?;
        let rows = rows.map(|rows| self.separate_unsubtractable_arguments(rows)).transpose()?;
        match rows.filter(|rows| !rows.is_empty()) {
            Some(rows) => self.aggregate_rows(rows),
            None => Ok(Delta { states: RecordBatch::new_empty(self.format.schema.clone()), runs: Vec::new() }),
        }
    }

    /// Moves the arguments that cannot be subtracted to rows of their own, and cancels those. A range then stays valid unless
    /// it has really lost such a value. Every call ignores the NULL that takes an argument's place.
    fn separate_unsubtractable_arguments(&self, rows: SignedRows) -> Result<SignedRows> {
        let subtractions = &self.format.subtractions;
        if !subtractions.contains(&Subtraction::Impossible) {
            return Ok(rows);
        }
        let select_arguments = |is_subtractable: bool| -> Result<SignedRows> {
            let mut columns = rows.batch.columns().to_vec();
            for (column, subtraction) in columns.iter_mut().rev().zip(subtractions.iter().rev()) {
                if (*subtraction != Subtraction::Impossible) != is_subtractable {
                    *column = new_null_array(column.data_type(), column.len());
                }
            }
            Ok(SignedRows { batch: build_batch(columns)?, is_removed: rows.is_removed.clone() })
        };
        SignedRows::concat_parts(
            &rows.batch.schema(),
            &[select_arguments(true)?, select_arguments(false)?.cancel_pairs()?],
        )
    }

    /// Returns the index of each row's range, its keys, and the argument of each call.
    fn evaluate_arguments(&self, rows: SignedRows) -> Result<SignedRows> {
        let range_indexes = match self.layout.restricted_columns.first() {
            Some(column) => convert_to_integers(&rows.evaluate_expression(&column.to_expression())?)?
                .unary::<_, UInt32Type>(|value| self.layout.find_range(value) as u32),
            None => UInt32Array::from_value(0, rows.batch.num_rows()),
        };
        if range_indexes.null_count() > 0 {
            return internal_err!("the range column of an incremental report is NULL");
        }
        let mut columns: Vec<ArrayRef> = vec![Arc::new(range_indexes)];
        let fingerprint = &self.plan.fingerprint;
        for expression in fingerprint.keys.iter().chain(fingerprint.calls.iter().map(|call| &call.argument)) {
            columns.push(rows.evaluate_expression(expression)?);
        }
        Ok(SignedRows { batch: build_batch(columns)?, ..rows })
    }

    /// `rows` is from [`Self::evaluate_arguments`].
    fn aggregate_rows(&self, rows: SignedRows) -> Result<Delta> {
        metrics::counter!("waterline_query_delta_rows_total").increment(rows.batch.num_rows() as u64);
        let mut is_removed = BooleanArray::from(rows.is_removed);
        if is_removed.has_true() && waterline_types::fail_points::take_if_enabled(INVERT_SIGN_FAIL_POINT) {
            is_removed = vec![false; is_removed.len()].into();
        }
        // A run's number is twice its range index, plus 1 if its rows are removed.
        let mut columns = rows.batch.columns().to_vec();
        let range_indexes = columns[0].as_primitive::<UInt32Type>().values().iter();
        let numbers =
            range_indexes.zip(is_removed.values()).map(|(index, is_removed)| 2 * index + u32::from(is_removed));
        columns[0] = Arc::new(UInt32Array::from_iter_values(numbers));
        let states = self.format.aggregate_rows(build_batch(columns)?)?;
        let mut states = take_record_batch(&states, &sort_to_indices(states.column(0), None, None)?)?;
        let numbers = states.remove_column(0);
        let build_run = |(row_count, &number): (usize, &u32)| Run {
            range_index: number as usize / 2,
            is_removed: number % 2 == 1,
            row_count,
        };
        let runs = numbers.as_primitive::<UInt32Type>().values().iter().dedup_with_count().map(build_run).collect();
        Ok(Delta { states: self.format.compact_states(&states)?, runs })
    }
}
