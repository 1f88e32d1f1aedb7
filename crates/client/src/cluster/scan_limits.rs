//! The share of a process's memory for ordered scans and for reads of many keys.
//!
//! A scan keeps buffers between its batches only with a permit that it got without waiting. Any other scan waits for a
//! permit for each read, and holds it only while it waits for storage. So nested scans and idle cursors block no scan.
//! A page server may delay the reads of one table or shard for long, so no read waits for the reply to another one.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use waterline_columnar::{ColumnStore, FileReader};
use waterline_protocol::page::MIN_CHANGES_BYTES;
use waterline_types::{Result, TableId, error};

use super::idle_buffers::IdleBufferQueue;
use super::range_scan::ScanBuffers;

/// About what a scan holds apart from its reads ahead. Its weight is the number of these that it needs.
const SCAN_BYTES: u64 = 3 << 20;
/// A scan needs `SCAN_BYTES` more for each this many files that it merges.
const MERGED_FILES_PER_WEIGHT: usize = 32;
const MIN_PAGE_COUNT: usize = 32;
/// A request for small pages returns its permits after this time, even without a reply.
const PAGE_PERMIT_TIMEOUT: Duration = Duration::from_millis(250);
const MIN_COLD_WEIGHT: usize = 4;
/// The expected sizes of the reply to a read of many keys: without a permit, with one of `read_permits`, and with a
/// permit for buffers.
const UNBUDGETED_READ_BYTES: usize = 64 << 10;
const SMALL_READ_BYTES: usize = 256 << 10;
const LARGE_READ_BYTES: usize = 1 << 20;
/// Assumed until a table has been read.
const DEFAULT_ROW_BYTES: usize = 4 << 10;
const ROW_SIZE_COUNT: usize = 1021;

pub(crate) struct ScanLimits {
    buffer_permits: Arc<Semaphore>,
    pub(super) idle_buffers: IdleBufferQueue<ScanBuffers>,
    /// One for each reply of `MIN_CHANGES_BYTES`.
    page_permits: Semaphore,
    cold_permits: Arc<Semaphore>,
    /// One for each reply of `SMALL_READ_BYTES`. Their holders may wait for the object store, so no read waits for one.
    read_permits: Arc<Semaphore>,
    /// The bytes for each key in the last read, by table id modulo the length.
    row_sizes: [AtomicUsize; ROW_SIZE_COUNT],
    /// Fits in both `buffer_permits` and `cold_permits`.
    max_weight: usize,
    cold_batch_count: AtomicU64,
    reader: FileReader,
}

impl ScanLimits {
    /// Of the size of `reader`'s caches, buffers take a half, reads of column files a quarter, and small pages and
    /// small reads an eighth each.
    pub fn new(reader: &FileReader) -> Self {
        let cache_bytes = reader.get_cache_capacity();
        let max_cold_weight = ((cache_bytes / 4 / SCAN_BYTES) as usize).max(MIN_COLD_WEIGHT);
        let buffer_count = (cache_bytes / 2).div_ceil(SCAN_BYTES) as usize;
        Self {
            buffer_permits: Arc::new(Semaphore::new(buffer_count)),
            idle_buffers: IdleBufferQueue::new(),
            page_permits: Semaphore::new((cache_bytes as usize / 8 / MIN_CHANGES_BYTES).max(MIN_PAGE_COUNT)),
            cold_permits: Arc::new(Semaphore::new(max_cold_weight)),
            read_permits: Arc::new(Semaphore::new((cache_bytes as usize / 8 / SMALL_READ_BYTES).max(MIN_PAGE_COUNT))),
            row_sizes: [const { AtomicUsize::new(DEFAULT_ROW_BYTES) }; ROW_SIZE_COUNT],
            max_weight: max_cold_weight.min(buffer_count).max(1),
            cold_batch_count: AtomicU64::new(0),
            reader: reader.clone(),
        }
    }

    pub fn compute_scan_weight(&self, merged_file_count: usize) -> u32 {
        (1 + merged_file_count / MERGED_FILES_PER_WEIGHT).min(self.max_weight) as u32
    }

    /// Returns the right to request large pages, to read ahead, and to keep buffers between batches.
    ///
    /// A scan with a `weight` above 1 would reopen many files for each batch, so it evicts the buffers of idle scans.
    pub fn try_reserve_buffers(&self, weight: u32) -> Option<OwnedSemaphorePermit> {
        loop {
            let permit = self.buffer_permits.clone().try_acquire_many_owned(weight).ok();
            if permit.is_some() || weight == 1 || !self.idle_buffers.evict_oldest() {
                return permit;
            }
        }
    }

    /// Waits for the right to run `request`, which reads one small page from each of `server_count` page servers.
    pub async fn run_page_request<F: Future>(&self, server_count: usize, mut request: Pin<&mut F>) -> F::Output {
        let permits = self.page_permits.acquire_many(server_count.min(MIN_PAGE_COUNT) as u32).await;
        if let Ok(reply) = tokio::time::timeout(PAGE_PERMIT_TIMEOUT, &mut request).await {
            return reply;
        }
        drop(permits);
        request.await
    }

    /// Waits for the right to read one batch from column files. The wait counts as a read of `store` in an outage.
    pub async fn reserve_cold_batch(&self, store: &ColumnStore, weight: u32) -> Result<OwnedSemaphorePermit> {
        let (start_time, initial_successes) = (Instant::now(), self.count_successes());
        let permit = store.get_outage_limit().limit_wait(pin!(self.acquire_cold_permit(weight))).await?;
        if store.get_outage_limit().has_waited_in_outage(start_time) && self.count_successes() == initial_successes {
            return Err(error!(
                ObjectStore,
                "the object store is unavailable: the scans ahead of this one have failed"
            ));
        }
        Ok(permit)
    }

    fn count_successes(&self) -> impl PartialEq + use<> {
        (self.cold_batch_count.load(Ordering::Relaxed), self.reader.get_request_totals())
    }

    /// Fails if no read succeeds for as long as one may take.
    async fn acquire_cold_permit(&self, weight: u32) -> Result<OwnedSemaphorePermit> {
        let timeout = self.reader.get_wait_timeout();
        let mut permit = pin!(self.cold_permits.clone().acquire_many_owned(weight));
        loop {
            let previous_successes = self.count_successes();
            if let Ok(permit) = tokio::time::timeout(timeout, &mut permit).await {
                return Ok(permit.expect("the semaphore is never closed"));
            }
            if self.count_successes() == previous_successes {
                return Err(error!(ObjectStore, "object store is unresponsive: no scan has advanced for {timeout:?}"));
            }
        }
    }

    /// Returns how many of `key_count` keys of `table` one request may read, and the permit to hold until its reply.
    pub fn reserve_key_read(&self, table: TableId, key_count: usize) -> (usize, Option<OwnedSemaphorePermit>) {
        let count_keys = |reply_bytes: usize| {
            (reply_bytes / self.get_row_size(table).load(Ordering::Relaxed).max(1)).clamp(1, key_count)
        };
        if count_keys(UNBUDGETED_READ_BYTES) == key_count {
            return (key_count, None);
        }
        if let Some(permit) = self.try_reserve_buffers(1) {
            return (count_keys(LARGE_READ_BYTES), Some(permit));
        }
        let permit = self.read_permits.clone().try_acquire_owned().ok();
        (count_keys(if permit.is_some() { SMALL_READ_BYTES } else { UNBUDGETED_READ_BYTES }), permit)
    }

    pub fn record_row_size(&self, table: TableId, row_bytes: usize) {
        self.get_row_size(table).store(row_bytes, Ordering::Relaxed);
    }

    fn get_row_size(&self, table: TableId) -> &AtomicUsize {
        &self.row_sizes[table.0 as usize % ROW_SIZE_COUNT]
    }

    pub fn count_cold_batch(&self) {
        self.cold_batch_count.fetch_add(1, Ordering::Relaxed);
    }
}
