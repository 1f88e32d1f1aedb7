//! Shares the changes above the watermark between statements, so that page servers send each change once.
//!
//! Invariant: the segments given to a statement are consecutive intervals of the log, start at or below its base
//! position, and end exactly at its own. [`ChangeCache::fetch_segments`] ensures that, and [`merge_segments`] then
//! yields what `Client::scan_changes` would. The changes of an interval are immutable, so nothing is invalidated.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::Mutex;
use waterline_client::Client;
use waterline_protocol::change_batch::{Change, ChangeBatch};
use waterline_types::{Direction, ErrorKind, KeyRange, Lsn, Result, TableId, error};

use crate::memory::QueryMemoryPool;

/// The cache takes at most this fraction of the statements' memory pool.
const POOL_DIVISOR: usize = 8;
/// Keeps a column of merged rows below Arrow's limit of 2 GiB.
const MAX_CAPACITY_BYTES: usize = 1 << 30;
/// For each table. Bounds the cost of a merge while the watermark does not advance.
const MAX_SEGMENT_COUNT: usize = 256;

/// The newest version in `(base_lsn, lsn]` of each key of one table, in key order.
pub struct Segment {
    base_lsn: Lsn,
    lsn: Lsn,
    pages: Vec<ChangeBatch>,
    /// The whole cache's, of which this segment has the size of `pages`.
    reservation: Arc<MemoryReservation>,
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.reservation.shrink(self.pages.iter().map(ChangeBatch::get_byte_count).sum());
    }
}

#[derive(Default)]
struct SegmentChain {
    /// Each starts where the previous one ends.
    segments: Vec<Arc<Segment>>,
    /// The changes above this position did not fit. Until the watermark passes it, statements bypass the cache, because
    /// each would fill and discard it while the others wait for the lock.
    oversized_base_lsn: Option<Lsn>,
}

pub struct ChangeCache {
    chains: Mutex<HashMap<TableId, Arc<tokio::sync::Mutex<SegmentChain>>>>,
    reservation: Arc<MemoryReservation>,
    capacity_bytes: usize,
}

impl ChangeCache {
    pub fn new(memory_pool: &QueryMemoryPool) -> Self {
        let capacity_bytes = (memory_pool.capacity_bytes / POOL_DIVISOR).min(MAX_CAPACITY_BYTES);
        let memory_pool: Arc<dyn MemoryPool> = Arc::new(memory_pool.clone());
        // Like an operator that can spill, the cache is refused memory before those that cannot.
        let reservation = MemoryConsumer::new("ChangeCache").with_can_spill(true).register(&memory_pool);
        Self { chains: Mutex::default(), reservation: Arc::new(reservation), capacity_bytes }
    }

    /// Returns segments that cover `(base_lsn, lsn]`. Fails with `LimitExceeded` if they do not fit in the cache.
    pub async fn fetch_segments(
        &self,
        client: &Client,
        table: TableId,
        base_lsn: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<Arc<Segment>>> {
        let shared_chain = self.chains.lock().entry(table).or_default().clone();
        let mut chain = shared_chain.lock().await;
        if chain.oversized_base_lsn >= Some(base_lsn) {
            return Err(error!(LimitExceeded, "the changes above LSN {base_lsn} exceed the change cache"));
        }
        chain.segments.retain(|segment| segment.lsn > base_lsn);
        if chain.segments.len() >= MAX_SEGMENT_COUNT {
            chain.segments.clear();
        }
        let mut segments = select_segments(&chain.segments, base_lsn, lsn);
        metrics::counter!("waterline_query_change_cache_hits_total").increment(segments.len() as u64);
        let covered_lsn = segments.last().map_or(base_lsn, |last| last.lsn);
        if covered_lsn >= lsn {
            return Ok(segments);
        }
        if chain.segments.last().is_some_and(|last| last.lsn != covered_lsn) {
            drop(chain);
            segments.push(self.fetch_segment(client, table, covered_lsn, lsn).await?);
            return Ok(segments);
        }
        // The lock is held, so that concurrent statements wait for this segment instead of fetching it too.
        let segment = self.fetch_segment(client, table, covered_lsn, lsn).await.inspect_err(|error| {
            // A chain has several versions of a key, so one segment may still fit where the chain did not.
            if error.kind == ErrorKind::LimitExceeded && segments.is_empty() {
                chain.oversized_base_lsn = Some(base_lsn);
            }
            chain.segments.clear();
        })?;
        chain.segments.push(segment.clone());
        segments.push(segment);
        Ok(segments)
    }

    async fn fetch_segment(&self, client: &Client, table: TableId, base_lsn: Lsn, lsn: Lsn) -> Result<Arc<Segment>> {
        let mut segment = Segment { base_lsn, lsn, pages: Vec::new(), reservation: self.reservation.clone() };
        let mut pages = pin!(client.scan_changes(table, KeyRange::ALL, Direction::Forward, base_lsn, lsn));
        while let Some(page) = pages.try_next().await? {
            let byte_count = page.get_byte_count();
            metrics::counter!("waterline_query_change_cache_fetched_bytes_total").increment(byte_count as u64);
            if self.reservation.size() + byte_count > self.capacity_bytes
                || self.reservation.try_grow(byte_count).is_err()
            {
                return Err(error!(LimitExceeded, "the change cache has no memory for {byte_count} more bytes"));
            }
            // A reply refers to its connection's receive buffer, which it would keep allocated.
            segment.pages.push(page.copy_to_new_buffer());
        }
        Ok(Arc::new(segment))
    }

    /// Drops the segments that no new statement reads, except of the chains that are being extended.
    pub fn drop_segments_through(&self, watermark: Lsn) {
        self.chains.lock().retain(|_, shared_chain| {
            let Ok(mut chain) = shared_chain.try_lock() else { return true };
            chain.segments.retain(|segment| segment.lsn > watermark);
            !chain.segments.is_empty() || chain.oversized_base_lsn >= Some(watermark)
        });
    }
}

/// Returns the longest run of `chain` that starts at or below `base_lsn`, and ends above it but not above `lsn`.
fn select_segments(chain: &[Arc<Segment>], base_lsn: Lsn, lsn: Lsn) -> Vec<Arc<Segment>> {
    let segments = &chain[chain.partition_point(|segment| segment.lsn <= base_lsn)..];
    if segments.first().is_some_and(|first| first.base_lsn > base_lsn) {
        return Vec::new();
    }
    segments.iter().take_while(|segment| segment.lsn <= lsn).cloned().collect()
}

/// Yields, in key order, the newest version of each selected key in `segments` that is above `base_lsn`.
pub fn merge_segments<'a>(
    segments: &'a [Arc<Segment>],
    base_lsn: Lsn,
    is_selected: impl Fn(&Change<'a>) -> bool + Copy + Send,
) -> impl Iterator<Item = Change<'a>> + Send {
    let runs = segments.iter().map(move |segment| segment.pages.iter().flat_map(ChangeBatch::iter).filter(is_selected));
    runs.kmerge_by(|left, right| (left.key, right.lsn) < (right.key, left.lsn))
        .dedup_by(|newer, older| newer.key == older.key)
        .filter(move |change| change.lsn > base_lsn)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// The record at LSN n is `records[n - 1]`: a key, and its row unless it is deleted.
    type Record = ([u8; 1], Option<[u8; 1]>);

    fn scan_records(records: &[Record], base_lsn: Lsn, lsn: Lsn) -> Vec<Change<'_>> {
        let mut newest_changes = BTreeMap::new();
        for ((key, row), record_lsn) in records.iter().zip(1..).take(lsn.0 as usize).skip(base_lsn.0 as usize) {
            newest_changes.insert(key, Change { key, lsn: Lsn(record_lsn), row: row.as_ref().map(|row| &row[..]) });
        }
        newest_changes.into_values().collect()
    }

    fn build_segment(records: &[Record], base_lsn: Lsn, lsn: Lsn) -> Arc<Segment> {
        let changes = scan_records(records, base_lsn, lsn);
        let pages: Vec<ChangeBatch> = changes.chunks(3).map(|page| page.iter().copied().collect()).collect();
        let reservation = ChangeCache::new(&QueryMemoryPool::default()).reservation;
        reservation.grow(pages.iter().map(ChangeBatch::get_byte_count).sum());
        Arc::new(Segment { base_lsn, lsn, pages, reservation })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn merged_segments_equal_one_scan(
            records in prop::collection::vec((prop::array::uniform1(0..8_u8), any::<Option<[u8; 1]>>()), 40),
            bounds in prop::collection::btree_set(0..=40_u64, 0..10),
            (base_lsn, lsn) in (0..=20_u64, 0..=20_u64).prop_map(|(base, length)| (Lsn(base), Lsn(base + length))),
        ) {
            let intervals = bounds.into_iter().map(Lsn).tuple_windows();
            let chain: Vec<_> = intervals.map(|(start, end)| build_segment(&records, start, end)).collect();
            let mut segments = select_segments(&chain, base_lsn, lsn);
            segments.push(build_segment(&records, segments.last().map_or(base_lsn, |last| last.lsn), lsn));
            let merged_changes = merge_segments(&segments, base_lsn, |_| true).collect_vec();
            prop_assert_eq!(merged_changes, scan_records(&records, base_lsn, lsn));
        }
    }
}
