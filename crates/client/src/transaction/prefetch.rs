//! Committed data that was read before its request: together with a position, for the later calls of a pipeline, or for the
//! triggers of deleted rows.
//!
//! **Invariant.** An entry answers one request, for exactly its key or range at a position at which it is valid. So it needs no
//! invalidation, and a wrong prediction costs only time.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use bytes::Bytes;
use foldhash::HashMap;
use waterline_protocol::log::ReadPosition;
use waterline_types::{ColumnMask, Error, KeyRange, Lsn, Result, RowVersion, TableId};

use super::mode::Access;
use super::{ScanOptions, Snapshot, Transaction};
use crate::request::{CursorId, FirstRead, Reply, Request, ScanBatch, ScanSpec, expect_reply};
use crate::{RowBatch, Storage};

/// Bounds the entries that no request has taken.
const MAX_ENTRY_COUNT: usize = 16 * 1024;
const MAX_RETAINED_CAPACITY: usize = 16;

/// All committed rows of a range at `lsn`, in ascending order.
pub struct PrefetchedRange {
    table: TableId,
    range: KeyRange,
    lsn: Lsn,
    pub rows: RowBatch,
}

struct PrefetchedScan {
    range: KeyRange,
    options: ScanOptions,
    valid_lsns: RangeInclusive<Lsn>,
    first_batch: ScanBatch,
}

impl PrefetchedScan {
    fn answers(&self, spec: &ScanSpec, lsn: Lsn) -> bool {
        let ScanOptions { direction, columns, column_ranges, shared_id, .. } = &self.options;
        let has_all_rows = self.first_batch.cursor.is_none()
            && (*direction, shared_id) == (spec.options.direction, &spec.options.shared_id)
            && column_ranges.is_empty()
            && (columns.is_none() || *columns == spec.options.columns);
        self.range == spec.range && self.valid_lsns.contains(&lsn) && (has_all_rows || self.options == spec.options)
    }
}

#[derive(Default)]
pub(super) struct PrefetchCache {
    /// That of `versions` and `failure`.
    lsn: Lsn,
    versions: HashMap<(TableId, Bytes), Option<RowVersion>>,
    /// By table and the start of the range.
    scans: HashMap<(TableId, Bytes), PrefetchedScan>,
    /// The key in `scans` that is valid only under the caller's locks.
    locked_range: Option<(TableId, Bytes)>,
    /// The error of a table's first read, which is not repeated because it may have taken seconds.
    failure: Option<(TableId, Error)>,
}

impl PrefetchCache {
    /// Appends the cursors that no scan has taken to `closed_cursors`.
    #[inline]
    pub fn clear(&mut self, closed_cursors: &mut Vec<CursorId>) {
        if !self.scans.is_empty() {
            closed_cursors.extend(self.scans.drain().filter_map(|(_, scan)| scan.first_batch.cursor));
        }
        self.versions.clear();
        self.versions.shrink_to(MAX_RETAINED_CAPACITY);
        self.scans.shrink_to(MAX_RETAINED_CAPACITY);
        self.locked_range = None;
        self.failure = None;
    }

    /// Returns the committed version of `key` at `lsn`, if that is known.
    #[inline]
    pub fn take_version(&mut self, table: TableId, key: &Bytes, lsn: Lsn) -> Option<Option<RowVersion>> {
        if self.versions.is_empty() || self.lsn != lsn { None } else { self.versions.remove(&(table, key.clone())) }
    }

    /// `lsn` replaces that of `spec`.
    pub fn take_scan(&mut self, spec: &ScanSpec, lsn: Lsn) -> Option<ScanBatch> {
        match self.scans.entry((spec.table, spec.range.start.clone())) {
            Entry::Occupied(scan) if scan.get().answers(spec, lsn) => Some(scan.remove().first_batch),
            _ => None,
        }
    }

    /// Must precede each read of `table` at `lsn` that has no entry.
    pub fn check_failure(&mut self, table: TableId, lsn: Lsn) -> Result<()> {
        let failure = self.failure.take_if(|(failed_table, _)| (*failed_table, self.lsn) == (table, lsn));
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    pub fn remove_locked_range(&mut self) {
        // An entry with a cursor has replaced it.
        if let Some(Entry::Occupied(scan)) = self.locked_range.take().map(|key| self.scans.entry(key))
            && scan.get().first_batch.cursor.is_none()
        {
            scan.remove();
        }
    }
}

impl<S: Storage> Transaction<S> {
    /// Drops the entries of other positions, since a transaction's snapshots only advance.
    fn prepare_cache(&mut self, lsn: Lsn) -> &mut PrefetchCache {
        let cache = &mut self.prefetched;
        if cache.lsn != lsn || cache.versions.len() + cache.scans.len() > MAX_ENTRY_COUNT {
            cache.clear(&mut self.closed_cursors);
            cache.lsn = lsn;
        }
        cache
    }

    pub(super) fn add_prefetched_versions(
        &mut self,
        table: TableId,
        lsn: Lsn,
        versions: impl Iterator<Item = (Bytes, Option<RowVersion>)>,
    ) {
        self.prepare_cache(lsn).versions.extend(versions.map(|(key, version)| ((table, key), version)));
    }

    pub(super) fn add_prefetched_scan(&mut self, spec: ScanSpec, first_batch: ScanBatch) {
        let ScanSpec { table, range, lsn, options } = spec;
        self.prepare_cache(lsn);
        self.insert_scan(table, PrefetchedScan { range, options, valid_lsns: lsn..=lsn, first_batch });
    }

    fn insert_scan(&mut self, table: TableId, scan: PrefetchedScan) {
        let replaced_scan = self.prefetched.scans.insert((table, scan.range.start.clone()), scan);
        self.closed_cursors.extend(replaced_scan.and_then(|scan| scan.first_batch.cursor));
    }

    /// Like `fetch_read_position`, for a caller that will next make `read` at that position and use `columns` of its rows.
    /// It then waits only once.
    pub async fn fetch_position_for_read(&mut self, mut read: FirstRead, columns: ColumnMask) -> Result<ReadPosition> {
        let is_needed = match (&mut read, self.storage.get_row_cache()) {
            (FirstRead::Keys(table, keys), Some(cache)) => {
                keys.retain(|key| cache.get_newest_version(*table, key, columns).is_none());
                !keys.is_empty() && !self.new_tables.contains(table)
            }
            // Only `OpenScans` closes cursors.
            (FirstRead::Range(table, ..), Some(_)) => {
                !self.new_tables.contains(table) && self.closed_cursors.is_empty()
            }
            (_, None) => false,
        };
        if !is_needed {
            return self.fetch_read_position().await;
        }
        self.check_inserts().await?;
        let reply = self.execute_request(Access::Positioned, |_| Request::GetPositionAndRead(read.clone())).await?;
        let (position, reply) = expect_reply!(reply, Reply::PositionAndRead(position, reply) => (position, *reply));
        let lsn = position.lsn;
        match (read, reply) {
            (FirstRead::Keys(table, _) | FirstRead::Range(table, ..), Err(error)) => {
                self.prepare_cache(lsn).failure = Some((table, error))
            }
            (FirstRead::Keys(table, keys), Ok(reply)) => {
                let versions = expect_reply!(reply, Reply::Versions(versions) => versions);
                self.add_prefetched_versions(table, lsn, keys.into_iter().zip(versions));
            }
            (FirstRead::Range(table, range, options), Ok(reply)) => {
                let first_batch = expect_reply!(reply, Reply::Rows(mut batches) => batches.remove(0));
                self.add_prefetched_scan(ScanSpec { table, range, lsn, options }, first_batch);
            }
        }
        Ok(self.observe_position(position))
    }

    /// Reads `ranges` in one request. The result is `None` for a range that may have more than `max_row_count` rows.
    pub async fn prefetch_ranges(
        &mut self,
        table: TableId,
        ranges: &[KeyRange],
        lsn: Lsn,
        max_row_count: u32,
    ) -> Result<Vec<Option<PrefetchedRange>>> {
        let options = ScanOptions { row_count_hint: Some(max_row_count), ..ScanOptions::default() };
        let open_scan = |range: &KeyRange| self.open_scan(table, range.clone(), Snapshot::at(lsn), options.clone());
        let mut scans: Vec<_> = ranges.iter().map(open_scan).collect();
        self.start_scans(&mut scans).await?;
        let lsn = lsn.max(self.min_snapshot_lsn);
        let prefetched = scans.into_iter().zip(ranges).map(|(mut scan, range)| {
            let rows = scan.take_complete_rows();
            self.close_scan(scan);
            Some(PrefetchedRange { table, range: range.clone(), lsn, rows: rows? })
        });
        Ok(prefetched.collect())
    }

    /// Lets the next forward scan of exactly this range use its rows, at any position from the one they were read at.
    /// The caller must hold locks that keep other transactions from changing the range. `None` clears it.
    pub fn set_prefetched_range(&mut self, range: Option<PrefetchedRange>) {
        self.prefetched.remove_locked_range();
        if let Some(PrefetchedRange { table, range, lsn, rows }) = range {
            self.prefetched.locked_range = Some((table, range.start.clone()));
            let (options, first_batch) = (ScanOptions::default(), ScanBatch { rows, cursor: None });
            self.insert_scan(table, PrefetchedScan { range, options, valid_lsns: lsn..=Lsn::MAX, first_batch });
        }
    }
}
