//! The operator that reads one table, or every partition of a partitioned table.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use waterline_columnar::ColumnRange;
use waterline_scalar::integer_filter::test_range;

use super::TableScan;
use crate::joins::ScanFilter;
use crate::operator::{Batches, Operator, OperatorExec, Plan};
use crate::status::wrap_error;

/// For each output partition.
const MAX_OPEN_TABLE_COUNT: u64 = 32;

#[derive(Clone)]
pub struct ScanExec {
    table_name: String,
    pub schema: SchemaRef,
    pub scans: Arc<[TableScan]>,
    pub partition_count: usize,
    /// A column index, and the values to which the scan is limited. It may keep the rows with NULL.
    pub value_range: Option<(usize, RangeInclusive<i64>)>,
    pub join_filters: Vec<ScanFilter>,
}

impl ScanExec {
    pub fn new(table_name: String, schema: SchemaRef, scans: Vec<TableScan>, max_partition_count: usize) -> Self {
        let partition_count =
            scans.iter().map(|scan| scan.files.get_partition_count()).sum::<usize>().clamp(1, max_partition_count);
        Self { table_name, schema, scans: scans.into(), partition_count, value_range: None, join_filters: Vec::new() }
    }

    /// Returns a scan with one partition, as each of `scans` must have when it is executed.
    #[must_use]
    pub fn with_serial_scans(&self, scans: Arc<[TableScan]>) -> Self {
        Self { scans, partition_count: 1, ..self.clone() }
    }

    pub fn into_plan(self) -> Plan {
        let (schema, partition_count) = (self.schema.clone(), self.partition_count);
        OperatorExec::build_leaf(self, schema, partition_count)
    }

    /// Returns the rows in the files that pruning has left, and the rows above the watermark.
    pub fn count_rows(&self) -> (usize, usize) {
        let file_row_count = self.scans.iter().map(|scan| scan.files.get_max_row_count() as usize).sum();
        (file_row_count, self.scans.iter().flat_map(|scan| &*scan.recent_batches).map(RecordBatch::num_rows).sum())
    }

    /// `read_table` gets a table's index and scan, the partition of its files to read, and its share of recent batches.
    pub fn read_tables(
        &self,
        partition: usize,
        read_table: impl Fn(usize, &TableScan, usize, Vec<RecordBatch>) -> Batches + Send + 'static,
    ) -> Batches {
        // The stream owns the scans, whose guards must outlive the plan.
        let (scans, partition_count) = (self.scans.clone(), self.partition_count);
        let read_share = move |index: usize| {
            let scan = &scans[index];
            assert!(scan.files.get_partition_count() <= partition_count, "every partition of the files must be read");
            // Rotates the shares, so that small partitions of a table do not all go to output partition 0.
            let share = (partition + index) % partition_count;
            let recent_batches = scan.recent_batches.iter().skip(share).step_by(partition_count);
            read_table(index, scan, share, recent_batches.cloned().collect())
        };
        // Each table takes a few round trips to open, so several are read at once, as far as their pages fit.
        let max_table_bytes = self.scans.iter().map(|scan| scan.files.get_max_task_bytes()).max().unwrap_or(0);
        let table_count = (crate::PARTITION_BYTES / 2 / max_table_bytes.max(1)).clamp(1, MAX_OPEN_TABLE_COUNT) as usize;
        stream::iter(0..self.scans.len()).flat_map_unordered(table_count, read_share).boxed()
    }

    async fn read_partition(self: Arc<Self>, partition: usize) -> Batches {
        let mut bounds = Vec::from_iter(self.value_range.clone());
        for ScanFilter { column, filter, .. } in &self.join_filters {
            bounds.push((*column, filter.wait_for_keys().await.get_bounds()));
        }
        let read_table = move |_, scan: &TableScan, share, recent_batches: Vec<RecordBatch>| {
            let ranges =
                bounds.iter().map(|(column, values)| ColumnRange::for_integers(scan.positions[*column], values));
            let batches = scan.files.with_ranges(ranges).read_batches(share, &scan.table).map_err(wrap_error);
            batches.chain(stream::iter(recent_batches).map(Ok)).boxed()
        };
        self.read_tables(partition, read_table).try_filter_map(move |batch| self.clone().filter_batch(batch)).boxed()
    }

    async fn filter_batch(self: Arc<Self>, mut batch: RecordBatch) -> Result<Option<RecordBatch>> {
        if let Some((column, values)) = &self.value_range {
            batch = filter_record_batch(&batch, &test_range(batch.column(*column), values))?;
        }
        for ScanFilter { column, filter, is_mandatory } in &self.join_filters {
            let matches = filter.wait_for_keys().await.test_members(batch.column(*column));
            // Copying most of a batch costs more than the join saves.
            if *is_mandatory || 2 * matches.true_count() <= batch.num_rows() {
                batch = filter_record_batch(&batch, &matches)?;
            }
        }
        Ok((batch.num_rows() > 0).then_some(batch))
    }
}

impl Operator for ScanExec {
    const NAME: &str = "ScanExec";

    fn format_details(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file_rows, recent_rows) = self.count_rows();
        write!(formatter, "table={}, file_rows={file_rows}, recent_rows={recent_rows}", self.table_name)?;
        let mut names = self.join_filters.iter().map(|filter| self.schema.field(filter.column).name());
        names.try_for_each(|name| write!(formatter, ", join_filter={name}"))
    }

    fn execute_partition(&self, _: &[Plan], partition: usize, _: Arc<TaskContext>) -> Result<Batches> {
        Ok(Arc::new(self.clone()).read_partition(partition).flatten_stream().boxed())
    }
}
