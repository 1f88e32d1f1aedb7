//! Finds a batch size at which the batches of a statement fit in memory.
//!
//! DataFusion sizes batches in rows, and its operators fill and copy one before they reserve memory for it. The batch
//! size is fixed when a plan starts, so a statement whose rows turn out to be too wide starts again with a smaller one.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use datafusion::common::resources_err;
use datafusion::error::{DataFusionError, Result};

use waterline_scalar::{count_string_bytes, text_budget};

/// Smaller batches would make the narrow rows of the same statement too slow.
pub const MIN_BATCH_ROW_COUNT: usize = 8;
/// A restart aims at this share of the limit, since a merge holds several batches of each sorted run.
const TARGET_DIVISOR: usize = 32;

/// Returns a smaller batch size, if `error` says that functions built too much text for batches of `batch_row_count`.
pub fn reduce_after_error(error: &DataFusionError, batch_row_count: usize) -> Option<usize> {
    let is_text_limit = matches!(error.find_root(), DataFusionError::External(cause) if cause.to_string().ends_with(text_budget::EXCEEDED_MESSAGE));
    (is_text_limit && batch_row_count > MIN_BATCH_ROW_COUNT)
        .then(|| MIN_BATCH_ROW_COUNT.max(batch_row_count / TARGET_DIVISOR))
}

/// Belongs to one attempt at a statement.
#[derive(Debug)]
pub struct BatchLimit {
    /// For the strings in one batch of each partition of an operator.
    max_bytes: usize,
    /// The batch size of the next attempt, or `None` if this attempt is the last.
    restart_row_count: OnceLock<Option<usize>>,
}

impl BatchLimit {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, restart_row_count: OnceLock::new() }
    }

    /// Returns the batch size with which the statement must restart. No restart is requested after this call.
    pub fn decide_restart(&self) -> Option<usize> {
        *self.restart_row_count.get_or_init(|| None)
    }
}

/// Sums over the partitions of one operator's output.
#[derive(Debug, Default)]
pub struct OutputTotals {
    row_count: AtomicUsize,
    byte_count: AtomicUsize,
}

/// Measures the rows of one partition that its consumer may still be gathering into a batch.
pub struct BatchMeter {
    limit: Arc<BatchLimit>,
    totals: Arc<OutputTotals>,
    batch_row_count: usize,
    partition_count: usize,
    row_count: usize,
    byte_count: usize,
}

impl BatchMeter {
    pub fn new(
        limit: Arc<BatchLimit>,
        totals: Arc<OutputTotals>,
        batch_row_count: usize,
        partition_count: usize,
    ) -> Self {
        Self { limit, totals, batch_row_count, partition_count, row_count: 0, byte_count: 0 }
    }

    fn reset_counts(&mut self) {
        self.totals.row_count.fetch_sub(std::mem::take(&mut self.row_count), Relaxed);
        self.totals.byte_count.fetch_sub(std::mem::take(&mut self.byte_count), Relaxed);
    }

    /// Fails if the statement must restart.
    pub fn add_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        if self.row_count >= self.batch_row_count {
            self.reset_counts();
        }
        let (row_count, byte_count) = (batch.num_rows(), count_batch_string_bytes(batch));
        self.row_count += row_count;
        self.byte_count += byte_count;
        let total_row_count = self.totals.row_count.fetch_add(row_count, Relaxed) + row_count;
        let total_bytes = self.totals.byte_count.fetch_add(byte_count, Relaxed) + byte_count;
        if total_bytes <= self.limit.max_bytes {
            return Ok(());
        }
        let row_bytes = total_bytes.div_ceil(total_row_count.max(1));
        let target_bytes = self.limit.max_bytes / TARGET_DIVISOR / self.partition_count;
        let restart_row_count = (target_bytes / row_bytes).max(MIN_BATCH_ROW_COUNT);
        // Each restart at least halves the batch size, which bounds their number.
        if restart_row_count <= self.batch_row_count / 2
            && self.limit.restart_row_count.get_or_init(|| Some(restart_row_count)).is_some()
        {
            return resources_err!("batches of {} rows take {total_bytes} bytes", self.batch_row_count);
        }
        Ok(())
    }
}

impl Drop for BatchMeter {
    fn drop(&mut self) {
        self.reset_counts();
    }
}

pub fn count_batch_string_bytes(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(count_string_bytes).sum()
}

pub fn slice_batch(batch: RecordBatch, max_row_count: usize) -> impl Iterator<Item = RecordBatch> {
    let row_count = batch.num_rows();
    (0..row_count).step_by(max_row_count).map(move |start| batch.slice(start, max_row_count.min(row_count - start)))
}
