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
use waterline_columnar::FileReader;
use waterline_protocol::page::MIN_CHANGES_BYTES;
use waterline_types::{Result, TableId, error};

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
    /// One for each reply of `MIN_CHANGES_BYTES`.
    page_permits: Semaphore,
    cold_permits: Arc<Semaphore>,
    /// One for each reply of `SMALL_READ_BYTES`. Their holders may wait for the object store, so no read waits for one.
    read_permits: Arc<Semaphore>,
    /// The bytes for each key in the last read, by table id modulo the length.
    row_sizes: [AtomicUsize; ROW_SIZE_COUNT],
    max_cold_weight: usize,
    cold_batch_count: AtomicU64,
    reader: FileReader,
}

pub(super) fn compute_scan_weight(merged_file_count: usize) -> u32 {
    (1 + merged_file_count / MERGED_FILES_PER_WEIGHT) as u32
}

impl ScanLimits {
    /// Of the size of `reader`'s caches, buffers take a half, reads of column files a quarter, and small pages and
    /// small reads an eighth each.
    pub fn new(reader: &FileReader) -> Self {
        let cache_bytes = reader.get_cache_capacity();
        let max_cold_weight = ((cache_bytes / 4 / SCAN_BYTES) as usize).max(MIN_COLD_WEIGHT);
        Self {
            buffer_permits: Arc::new(Semaphore::new((cache_bytes / 2).div_ceil(SCAN_BYTES) as usize)),
            page_permits: Semaphore::new((cache_bytes as usize / 8 / MIN_CHANGES_BYTES).max(MIN_PAGE_COUNT)),
            cold_permits: Arc::new(Semaphore::new(max_cold_weight)),
            read_permits: Arc::new(Semaphore::new((cache_bytes as usize / 8 / SMALL_READ_BYTES).max(MIN_PAGE_COUNT))),
            row_sizes: [const { AtomicUsize::new(DEFAULT_ROW_BYTES) }; ROW_SIZE_COUNT],
            max_cold_weight,
            cold_batch_count: AtomicU64::new(0),
            reader: reader.clone(),
        }
    }

    /// Returns the right to request large pages, to read ahead, and to keep buffers between batches.
    pub fn try_reserve_buffers(&self, weight: u32) -> Option<OwnedSemaphorePermit> {
        self.buffer_permits.clone().try_acquire_many_owned(weight).ok()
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

    /// Waits for the right to read one batch from column files. Fails if no read succeeds for as long as one may take.
    pub async fn reserve_cold_batch(&self, weight: u32) -> Result<OwnedSemaphorePermit> {
        let timeout = self.reader.get_wait_timeout();
        let mut permit = pin!(self.cold_permits.clone().acquire_many_owned(weight.min(self.max_cold_weight as u32)));
        let count_successes = || (self.cold_batch_count.load(Ordering::Relaxed), self.reader.get_request_totals());
        loop {
            let previous_successes = count_successes();
            if let Ok(permit) = tokio::time::timeout(timeout, &mut permit).await {
                return Ok(permit.expect("the semaphore is never closed"));
            }
            if count_successes() == previous_successes {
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
