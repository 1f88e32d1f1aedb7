//! Keeps the filters of the greatest keys of tables cached. Clients draw ids from cached ranges, so new keys arrive just
//! below those, and their checks then need no object storage.
//!
//! Invariant: a table without new keys in the last fold is prefetched only if it fits in half of the index cache, after
//! the tables with more recent inserts. Beyond that size, each manifest would fetch the evicted entries again.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use waterline_columnar::{GreatestKeys, View};
use waterline_types::{Lsn, Result, TableId};

const PREFETCH_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_CONCURRENT_TABLE_COUNT: usize = 32;
/// Each round replaces size estimates by measurements, which may admit further tables.
const MAX_ROUND_COUNT: usize = 4;

#[derive(Default)]
pub struct KeyPrefetcher {
    /// The cache space that the last prefetch of each table took.
    measured_bytes: Mutex<BTreeMap<TableId, u64>>,
    /// The last two distinct watermarks.
    last_fold: Mutex<Option<Range<Lsn>>>,
}

impl KeyPrefetcher {
    /// Loads the filters at `horizon`, and those at the watermark: eviction can raise the horizon that far while the
    /// object store is down. Returns whether it succeeded.
    pub async fn prefetch_greatest_keys(&self, view: &View, horizon: Lsn) -> bool {
        let prefetch = self.prefetch_tables(view, horizon, self.update_last_fold(view));
        tokio::time::timeout(PREFETCH_TIMEOUT, prefetch).await.unwrap_or(false)
    }

    /// Returns the previous watermark, which a compaction's manifest does not record.
    fn update_last_fold(&self, view: &View) -> Lsn {
        let mut last_fold = self.last_fold.lock();
        let fold = last_fold.get_or_insert(view.get_manifest().min_readable_lsn..view.get_lsn());
        if fold.end < view.get_lsn() {
            *fold = fold.end..view.get_lsn();
        }
        fold.start
    }

    async fn prefetch_tables(&self, view: &View, horizon: Lsn, fold_start_lsn: Lsn) -> bool {
        let manifest = view.get_manifest();
        self.measured_bytes.lock().retain(|table, _| manifest.tables.contains_key(table));
        // The keys of a dropped table must not return to the disk cache after a purge.
        let live_tables = manifest.tables.keys().filter(|table| manifest.control.tables.contains_key(table));
        let mut candidates: Vec<_> = live_tables.map(|&table| (table, view.describe_greatest_keys(table))).collect();
        candidates.sort_by_key(|(_, keys)| Reverse(keys.insert_lsn));
        let mut free_bytes = view.get_reader().get_index_cache_capacity() / 2;
        // An estimate must not exclude every large table from a small cache.
        candidates.iter_mut().for_each(|(_, keys)| keys.max_bytes = keys.max_bytes.min(free_bytes / 4));
        let mut is_complete = true;
        for _ in 0..MAX_ROUND_COUNT {
            let tables = self.take_admitted_tables(&mut candidates, free_bytes, fold_start_lsn);
            let prefetches = stream::iter(tables).map(|table| self.prefetch_table(view, table, horizon));
            let mut results = prefetches.buffer_unordered(MAX_CONCURRENT_TABLE_COUNT);
            while let Some(result) = results.next().await {
                match result {
                    Ok(byte_count) => free_bytes = free_bytes.saturating_sub(byte_count),
                    Err(error) => {
                        tracing::debug!(%error, "cannot prefetch key filters");
                        is_complete = false;
                    }
                }
            }
        }
        is_complete
    }

    /// Removes and returns the `candidates` that have inserts above `fold_start_lsn` or fit in `free_bytes`.
    fn take_admitted_tables(
        &self,
        candidates: &mut Vec<(TableId, GreatestKeys)>,
        mut free_bytes: u64,
        fold_start_lsn: Lsn,
    ) -> Vec<TableId> {
        let measured_bytes = self.measured_bytes.lock();
        let admitted = candidates.extract_if(.., |(table, keys)| {
            let byte_count = measured_bytes.get(table).copied().unwrap_or(keys.max_bytes);
            let is_admitted = keys.insert_lsn > fold_start_lsn || byte_count <= free_bytes;
            if is_admitted {
                free_bytes = free_bytes.saturating_sub(byte_count);
            }
            is_admitted
        });
        admitted.map(|(table, _)| table).collect()
    }

    /// Returns the cache space that `table` takes.
    async fn prefetch_table(&self, view: &View, table: TableId, horizon: Lsn) -> Result<u64> {
        let horizon_bytes = view.with_max_commit_lsn(horizon).prefetch_greatest_keys(table).await?;
        let byte_count = horizon_bytes.max(view.prefetch_greatest_keys(table).await?);
        self.measured_bytes.lock().insert(table, byte_count);
        Ok(byte_count)
    }
}
