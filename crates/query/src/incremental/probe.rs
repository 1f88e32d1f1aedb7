//! Reads the rows of one input that a delta needs, selected by the values of an integer, date or timestamp column.
//!
//! Invariant: each row of the snapshot that has one of the values is returned exactly once.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::resources_err;
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryPool;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use waterline_columnar::{ColumnRange, Projection, convert_rows, get_arrow_schema};
use waterline_types::TableDescriptor;
use waterline_types::key::{KeyBuilder, SortOrder};

use super::layout::{KeyPrefix, Layout, count_rows};
use super::plan::{InputColumn, RangePlan, Source};
use crate::operator::Batches;
use crate::scan::{ScanRequest, TableScan, contains_value, substitute_value};
use crate::snapshot::Snapshot;
use crate::status::wrap_error;

/// Reading one row by its key costs about as much as scanning this many.
const POINT_READ_ROW_COUNT: u64 = 64;
const POINT_READ_KEY_COUNT: usize = 4096;
/// In a file that is sorted by the column, values that are further apart are read separately.
const MAX_VALUE_GAP: u64 = 8192;
const CONCURRENT_READ_COUNT: usize = 16;
/// A larger scan is refused if it covers half of the plan's rows, so that it is not repeated while no statement needs it.
const MAX_UNPRUNED_ROW_COUNT: u64 = 4 << 20;

pub fn convert_to_integers(values: &ArrayRef) -> Result<Int64Array> {
    Ok(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

/// Returns the union of `ranges` as ascending, disjoint ranges.
pub fn merge_ranges(ranges: impl Iterator<Item = RangeInclusive<i64>>) -> Arc<[RangeInclusive<i64>]> {
    let merge_pair = |left: RangeInclusive<i64>, right: RangeInclusive<i64>| match right.start() <= left.end() {
        true => Ok(*left.start()..=*left.end().max(right.end())),
        false => Err((left, right)),
    };
    ranges.sorted_unstable_by_key(|range| *range.start()).coalesce(merge_pair).collect()
}

#[derive(Clone)]
pub struct ValueSelection {
    pub column: InputColumn,
    /// From [`merge_ranges`], and not empty.
    pub values: Arc<[RangeInclusive<i64>]>,
}

pub struct Probe<'a> {
    pub plan: &'a RangePlan,
    pub layout: &'a Layout,
    pub snapshot: &'a Snapshot,
    pub memory_pool: &'a Arc<dyn MemoryPool>,
    pub source: &'a Source,
    /// Of the batches. They include the column of `selection`.
    pub columns: &'a [InputColumn],
    /// `None` selects all rows.
    pub selection: Option<ValueSelection>,
}

pub fn project_partition(source: &Source, partition: &TableDescriptor, columns: &[InputColumn]) -> Result<Projection> {
    match columns.iter().map(|column| source.find_position(partition, column.position)).collect() {
        Some(positions) => Ok(Projection::Columns(positions)),
        None => datafusion::common::internal_err!("partition {:?} lacks a column", partition.name),
    }
}

impl Probe<'_> {
    pub async fn read_partition(&self, partition: &Arc<TableDescriptor>) -> Result<Batches> {
        let projection = project_partition(self.source, partition, self.columns)?;
        let Some(selection) = &self.selection else { return self.scan_rows(partition, &projection, None).await };
        let prefix = self.layout.find_key_prefix(self.source, partition, selection.column.position);
        let row_count = self.snapshot.view.get_table_files(partition.id).map_or(0, |files| files.get_live_row_count());
        if prefix.is_some_and(|prefix| prefix.is_whole_key)
            && selection.values.len() as u64 * POINT_READ_ROW_COUNT < row_count
            && selection.values.iter().all(|range| range.start() == range.end())
        {
            return Ok(self.read_keys(partition, projection, &selection.values));
        }
        self.scan_rows(partition, &projection, prefix).await
    }

    fn read_keys(
        &self,
        table: &Arc<TableDescriptor>,
        projection: Projection,
        values: &[RangeInclusive<i64>],
    ) -> Batches {
        let encode_key =
            |value: &RangeInclusive<i64>| KeyBuilder::new().push_int(*value.start(), SortOrder::ASCENDING).to_bytes();
        let pages = values.chunks(POINT_READ_KEY_COUNT).map(|values| values.iter().map(encode_key).collect_vec());
        let read_page = |keys: Vec<_>| {
            let (client, lsn) = (self.snapshot.client.clone(), self.snapshot.lsn);
            let (table, projection) = (table.clone(), projection.clone());
            async move {
                let versions = client.read_rows(table.id, &keys, lsn).await?;
                let rows = versions.iter().flatten().map(|version| &version.row[..]);
                convert_rows(&table, &projection, rows, Some(substitute_value))
            }
        };
        stream::iter(pages.map(read_page).collect_vec()).buffer_unordered(4).map_err(wrap_error).boxed()
    }

    async fn scan_rows(
        &self,
        table: &Arc<TableDescriptor>,
        projection: &Projection,
        prefix: Option<KeyPrefix>,
    ) -> Result<Batches> {
        let selection = self.selection.as_ref().map(|selection| {
            let index = self.columns.iter().position(|column| *column == selection.column);
            (index.expect("the selected column is read"), selection.values.clone())
        });
        let Projection::Columns(positions) = projection else { unreachable!("project_partition lists the columns") };
        let build_range = |index: usize, values: &[RangeInclusive<i64>]| {
            ColumnRange::for_integers(positions[index], &(*values[0].start()..=*values[values.len() - 1].end()))
        };
        let request = ScanRequest {
            ranges: selection.iter().map(|(index, values)| build_range(*index, values)).collect(),
            key_prefixes: prefix.and(selection.as_ref()).map(|selection| selection.1.clone()),
            memory_pool: self.memory_pool.clone(),
            partition_count: 1,
        };
        let scan =
            TableScan::plan_scan(self.snapshot, table.clone(), &get_arrow_schema(table, projection), request).await?;
        let plan_row_count: u64 = self.plan.sources.iter().map(|source| count_rows(&self.snapshot.view, source)).sum();
        if scan.files.get_max_row_count() > MAX_UNPRUNED_ROW_COUNT.max(plan_row_count / 2) {
            return resources_err!("a delta would scan {} rows of {:?}", scan.files.get_max_row_count(), table.name);
        }
        let recent_batches = stream::iter(scan.recent_batches.to_vec()).map(Ok).boxed();
        let Some((index, values)) = selection else {
            let batches = scan.files.read_batches(0, table).map_err(wrap_error).chain(recent_batches);
            return Ok(batches.inspect(move |_| _ = &scan).boxed());
        };
        let mut reads = vec![select_values(recent_batches, index, values.clone())];
        for file in scan.files.list_files() {
            // The bounds omit infinite timestamps.
            let bounds = file.get_integer_bounds(positions[index]).filter(|_| !file.has_exceptional_values);
            let (min, max) = bounds.map_or((i64::MIN, i64::MAX), RangeInclusive::into_inner);
            let values = &values[values.partition_point(|range| *range.end() < min)..];
            let values = &values[..values.partition_point(|range| *range.start() <= max)];
            let is_near = |left: &RangeInclusive<i64>, right: &RangeInclusive<i64>| {
                prefix.is_none() || left.end().abs_diff(*right.start()) <= MAX_VALUE_GAP
            };
            let files = scan.files.with_files(&[file]);
            for values in values.chunk_by(is_near) {
                let batches = files.with_ranges([build_range(index, values)]).read_batches(0, table);
                reads.push(select_values(batches.map_err(wrap_error).boxed(), index, values.into()));
            }
        }
        Ok(stream::iter(reads).flatten_unordered(CONCURRENT_READ_COUNT).inspect(move |_| _ = &scan).boxed())
    }
}

fn select_values(batches: Batches, column_index: usize, values: Arc<[RangeInclusive<i64>]>) -> Batches {
    let select_rows = move |batch: Result<RecordBatch>| {
        let batch = batch?;
        let integers = convert_to_integers(batch.column(column_index))?;
        Ok(filter_record_batch(&batch, &BooleanArray::from_unary(&integers, |value| contains_value(&values, value)))?)
    };
    batches.map(select_rows).boxed()
}
