//! Short ranges that are read together, ahead of the scans that will ask for them one by one.

use bytes::Bytes;
use waterline_types::{Direction, KeyRange, Lsn, Result, TableId};

use super::{ScanOptions, Snapshot, Transaction};
use crate::{LockMode, RowBatch, Storage};

/// All committed rows of a range at `lsn`, in ascending order.
pub struct PrefetchedRange {
    table: TableId,
    range: KeyRange,
    lsn: Lsn,
    pub rows: RowBatch,
}

impl<S: Storage> Transaction<S> {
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

    /// Returns whether `key` is known to have been locked in `mode` since the request `max_request_number` or an earlier one. The
    /// lock is then no longer provisional.
    pub fn try_claim_lock(&self, table: TableId, key: &Bytes, mode: LockMode, max_request_number: u32) -> bool {
        self.get_held_lock(table, key, mode).is_some_and(|lock| lock.request_number <= max_request_number)
    }

    /// Lets the next forward scan of exactly this range use its rows, at any position from the one they were read at.
    /// The caller must hold locks that keep other transactions from changing the range. `None` clears it.
    pub fn set_prefetched_range(&mut self, range: Option<PrefetchedRange>) {
        self.prefetched_range = range;
    }

    pub(super) fn take_prefetched_rows(
        &mut self,
        table: TableId,
        range: &KeyRange,
        lsn: Lsn,
        direction: Direction,
    ) -> Option<RowBatch> {
        let is_match = |prefetched: &mut PrefetchedRange| {
            direction == Direction::Forward
                && prefetched.table == table
                && prefetched.range == *range
                && prefetched.lsn <= lsn
        };
        self.prefetched_range.take_if(is_match).map(|prefetched| prefetched.rows)
    }
}
