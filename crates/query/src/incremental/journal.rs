//! The rows that recent intervals of the log have added to and removed from each table. All plans share them.
//!
//! Invariant: the intervals of [`Journal::fetch_intervals`] are consecutive, and start and end exactly at the requested
//! positions. The table's rows at the end are then those at the start, plus the added rows and minus the removed ones.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::TryStreamExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use waterline_client::Client;
use waterline_protocol::change_batch::{Change, ChangeBatch};
use waterline_types::{Direction, KeyRange, Lsn, Result, TableId, error};

const CONCURRENT_PAGE_COUNT: usize = 4;

/// The versions have no keys.
pub struct Page {
    pub added: ChangeBatch,
    pub removed: ChangeBatch,
    /// The whole journal's, of which this page has its size.
    reservation: Arc<MemoryReservation>,
}

impl Page {
    fn count_bytes(&self) -> usize {
        self.added.get_byte_count() + self.removed.get_byte_count()
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.reservation.shrink(self.count_bytes());
    }
}

/// The changes in `(base_lsn, lsn]`.
pub struct Interval {
    base_lsn: Lsn,
    lsn: Lsn,
    pages: OnceCell<Vec<Page>>,
}

impl Interval {
    pub fn get_pages(&self) -> &[Page] {
        self.pages.get().expect("fetch_intervals has fetched the pages")
    }
}

pub struct Journal {
    /// Intervals can overlap, since statements do not arrive in the order of their positions.
    intervals: Mutex<HashMap<TableId, Vec<Arc<Interval>>>>,
    reservation: Arc<MemoryReservation>,
    pub capacity_bytes: usize,
    /// One permit for each KiB of `capacity_bytes`.
    decoding_permits: Semaphore,
}

impl Journal {
    pub fn new(memory_pool: &Arc<dyn MemoryPool>, capacity_bytes: usize) -> Self {
        let reservation = Arc::new(MemoryConsumer::new("Journal").register(memory_pool));
        let decoding_permits = Semaphore::new(capacity_bytes / 1024);
        Self { intervals: Mutex::default(), reservation, capacity_bytes, decoding_permits }
    }

    /// Each delta decodes its own copy of `intervals`. Waits until all copies together are within the journal's capacity.
    /// A caller must not wait with a permit of its own.
    pub async fn reserve_decoding(&self, intervals: &[&Arc<Interval>]) -> SemaphorePermit<'_> {
        let byte_count: usize = intervals.iter().flat_map(|interval| interval.get_pages()).map(Page::count_bytes).sum();
        let permit_count = u32::try_from(byte_count.min(self.capacity_bytes) / 1024).unwrap_or(u32::MAX);
        self.decoding_permits.acquire_many(permit_count).await.expect("the semaphore is never closed")
    }

    /// Fails with `BelowHorizon` after an eviction or a bulk job, and with `LimitExceeded` if the rows do not fit.
    pub async fn fetch_intervals(
        &self,
        client: &Client,
        table: TableId,
        base_lsn: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<Arc<Interval>>> {
        let intervals = cover_positions(self.intervals.lock().entry(table).or_default(), base_lsn, lsn);
        let fetches = intervals.iter().map(|interval| {
            interval.pages.get_or_try_init(|| self.fetch_pages(client, table, interval.base_lsn, interval.lsn))
        });
        try_join_all(fetches).await?;
        Ok(intervals)
    }

    async fn fetch_pages(&self, client: &Client, table: TableId, base_lsn: Lsn, lsn: Lsn) -> Result<Vec<Page>> {
        let changes = client.scan_changes(table, KeyRange::ALL, Direction::Forward, base_lsn, lsn);
        let pages = changes.map_ok(|changes| self.fetch_page(client, table, base_lsn, changes));
        pin!(pages.try_buffer_unordered(CONCURRENT_PAGE_COUNT)).try_collect().await
    }

    async fn fetch_page(&self, client: &Client, table: TableId, base_lsn: Lsn, changes: ChangeBatch) -> Result<Page> {
        fn pack_rows<'a>(rows: impl Iterator<Item = &'a [u8]>) -> ChangeBatch {
            rows.map(|row| Change { key: &[], lsn: Lsn::ZERO, row: Some(row) }).collect()
        }
        let keys: Vec<_> = changes.iter().map(|change| Bytes::copy_from_slice(change.key)).collect();
        let versions = if keys.is_empty() { Vec::new() } else { client.read_rows(table, &keys, base_lsn).await? };
        let added = pack_rows(changes.iter().filter_map(|change| change.row));
        let removed = pack_rows(versions.iter().flatten().map(|version| &version.row[..]));
        let byte_count = added.get_byte_count() + removed.get_byte_count();
        let is_full = || self.reservation.size() + byte_count > self.capacity_bytes;
        if is_full() {
            self.retain_intervals(|interval| Arc::strong_count(interval) > 1);
        }
        if is_full() {
            return Err(error!(LimitExceeded, "the journal exceeds {} bytes", self.capacity_bytes));
        }
        // Refusing memory because statements hold it would make them all compute their ranges again.
        self.reservation.grow(byte_count);
        metrics::counter!("waterline_query_journal_keys_total").increment(keys.len() as u64);
        Ok(Page { added, removed, reservation: self.reservation.clone() })
    }

    pub fn drop_intervals_through(&self, lsn: Lsn) {
        self.retain_intervals(|interval| interval.lsn > lsn);
    }

    fn retain_intervals(&self, is_retained: impl Fn(&Arc<Interval>) -> bool) {
        self.intervals.lock().retain(|_, intervals| {
            intervals.retain(&is_retained);
            !intervals.is_empty()
        });
    }
}

/// Returns consecutive intervals from `base_lsn` to `lsn`, and adds the new ones to `intervals`.
fn cover_positions(intervals: &mut Vec<Arc<Interval>>, mut base_lsn: Lsn, lsn: Lsn) -> Vec<Arc<Interval>> {
    let mut selected = Vec::new();
    while base_lsn < lsn {
        let candidates = intervals.iter().filter(|interval| interval.base_lsn == base_lsn && interval.lsn <= lsn);
        let interval = candidates.max_by_key(|interval| interval.lsn).cloned().unwrap_or_else(|| {
            let boundaries = intervals.iter().flat_map(|interval| [interval.base_lsn, interval.lsn]);
            let end_lsn = boundaries.filter(|&boundary| boundary > base_lsn).fold(lsn, Lsn::min);
            intervals.push(Arc::new(Interval { base_lsn, lsn: end_lsn, pages: OnceCell::new() }));
            intervals[intervals.len() - 1].clone()
        });
        base_lsn = interval.lsn;
        selected.push(interval);
    }
    selected
}
