//! Scans for a reader that needs the rows of a range, and only those deletions that its column files do not reflect.

use std::ops::ControlFlow;

use bytes::Bytes;
use waterline_types::{Direction, KeyRange, Lsn, Result, ShardSet, error};

use super::DiskAccess;
use super::cursor::ScanBounds;
use super::deleted_ranges::DeletedRange;
use super::page::Entry;
use super::view::View;

/// Consecutive deleted keys are recorded as a range once they cost a scan this much. Each key costs 1.
const MIN_RUN_COST: u64 = 32;
/// The cost of skipping a recorded range, after which every layer's cursor is opened again.
const SKIP_COST: u64 = 8;
/// The most runs that one scan records.
const MAX_RUN_COUNT: usize = 16;
const MAX_NON_BLOCKING_DELETION_COUNT: u64 = 1024;

enum Step<'a> {
    Version(Entry<'a>),
    /// A deletion that the reader does not need.
    Deletion(Entry<'a>),
    Skip(&'a DeletedRange),
}

/// Consecutive deleted keys in scan order.
#[derive(Default)]
struct Run {
    start: Vec<u8>,
    end: Vec<u8>,
    lsn: Lsn,
    key_count: u64,
    cost: u64,
}

impl Run {
    /// Adds `step`, which is `None` at the end of the scan. Returns the run if `step` ends it and it is worth recording.
    fn add_step(&mut self, step: Option<&Step<'_>>) -> Option<DeletedRange> {
        match step {
            // A key's successor is the key and a zero byte.
            Some(Step::Deletion(entry)) => self.extend_run([entry.key, entry.key, &[0]], entry.lsn, 1, 1),
            Some(Step::Skip(range)) => {
                self.extend_run([&range.keys.start, &range.keys.end, &[]], range.lsn, range.key_count, SKIP_COST);
            }
            _ if self.cost == 0 => {}
            Some(Step::Version(_)) | None => {
                let Self { start, end, lsn, key_count, cost } = std::mem::take(self);
                let keys = KeyRange { start: start.into(), end: end.into() };
                return (cost >= MIN_RUN_COST).then_some(DeletedRange { keys, lsn, key_count });
            }
        }
        None
    }

    fn extend_run(&mut self, [start, end, end_suffix]: [&[u8]; 3], lsn: Lsn, key_count: u64, cost: u64) {
        if self.cost == 0 || start < &self.start[..] {
            start.clone_into(&mut self.start);
        }
        if end >= &self.end[..] {
            end.clone_into(&mut self.end);
            self.end.extend_from_slice(end_suffix);
        }
        self.lsn = self.lsn.max(lsn);
        self.key_count += key_count;
        self.cost += cost;
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RowScanResult {
    /// Whether the visitor did not break.
    pub is_complete: bool,
    /// The highest LSN of a deletion above the base that may not have been visited.
    pub max_omitted_lsn: Lsn,
    /// The deleted keys that were read one by one.
    pub examined_deletion_count: u64,
}

impl View {
    /// Visits the newest version of each key within `bounds`, without the deletions at or below `tiered_lsn`.
    ///
    /// A base of 0 yields every row of the range, and no deletion. It requires a horizon of 0 or a resident table.
    pub fn scan_rows(
        &self,
        bounds: &ScanBounds,
        tiered_lsn: Lsn,
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) -> Result<RowScanResult> {
        let ScanBounds { table, shards, base_lsn, lsn, .. } = *bounds;
        let horizon = self.get_table_horizon(table, &shards)?;
        self.check_readable(lsn, horizon)?;
        let omitted_lsn = if base_lsn == Lsn::ZERO { lsn } else { tiered_lsn.max(base_lsn).min(lsn) };
        let needs_resident_copy = base_lsn < horizon;
        let has_all_rows =
            || base_lsn == Lsn::ZERO && self.get_resident_lsn(table, &shards).is_some_and(|min| min <= lsn);
        if omitted_lsn < self.purged_lsn || (needs_resident_copy && !has_all_rows()) {
            let min_base_lsn = horizon.max(self.purged_lsn);
            return Err(error!(BelowHorizon, "base {base_lsn} is below the eviction horizon {min_base_lsn}"));
        }
        let mut result = RowScanResult { max_omitted_lsn: horizon.max(self.purged_lsn), ..RowScanResult::default() };
        let mut run = Run::default();
        let mut runs = Vec::new();
        let max_deletion_count = match bounds.disk_access {
            DiskAccess::Blocking => u64::MAX,
            DiskAccess::NonBlocking => MAX_NON_BLOCKING_DELETION_COUNT,
        };
        let flow = self.scan_steps(bounds, needs_resident_copy, omitted_lsn, |step| {
            runs.extend(run.add_step(Some(&step)));
            match step {
                Step::Version(entry) => return visit(entry),
                Step::Deletion(entry) => {
                    result.max_omitted_lsn = result.max_omitted_lsn.max(entry.lsn);
                    result.examined_deletion_count += 1;
                    if result.examined_deletion_count == max_deletion_count {
                        return ControlFlow::Break(());
                    }
                }
                Step::Skip(range) => result.max_omitted_lsn = result.max_omitted_lsn.max(range.lsn),
            }
            ControlFlow::Continue(())
        })?;
        if result.examined_deletion_count == max_deletion_count {
            return Err(error!(Unavailable, "the scan would read over {max_deletion_count} deleted keys"));
        }
        for range in runs.into_iter().chain(run.add_step(None)).take(MAX_RUN_COUNT) {
            let all_versions = ScanBounds::for_table(table, ShardSet::ALL, Lsn::MAX, Lsn::MAX);
            let bounds = ScanBounds { range: range.keys, disk_access: bounds.disk_access, ..all_versions };
            self.record_deleted_ranges(&bounds, omitted_lsn)?;
        }
        Ok(RowScanResult { is_complete: flow.is_continue(), ..result })
    }

    /// Scans `bounds` a second time, because a range must hold for all shards and for the newest versions.
    fn record_deleted_ranges(&self, bounds: &ScanBounds, omitted_lsn: Lsn) -> Result<()> {
        let mut result = Ok(());
        self.deleted_ranges.search_ranges(bounds.table, bounds.range.clone(), || {
            let mut run = Run::default();
            let mut ranges = Vec::new();
            let flow = self.scan_steps(bounds, true, omitted_lsn, |step| {
                ranges.extend(run.add_step(Some(&step)));
                ControlFlow::Continue(())
            });
            result = flow.map(drop);
            ranges.extend(run.add_step(None));
            ranges
        });
        result
    }

    fn scan_steps(
        &self,
        bounds: &ScanBounds,
        includes_resident_copy: bool,
        omitted_lsn: Lsn,
        mut visit: impl FnMut(Step<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let deleted_ranges = self.deleted_ranges.find_ranges(bounds.table, &bounds.range, omitted_lsn);
        let mut segments = split_range(&bounds.range, deleted_ranges);
        if bounds.direction == Direction::Backward {
            segments.reverse();
        }
        for segment in segments {
            let flow = match segment {
                Segment::Deleted(range) => visit(Step::Skip(&range)),
                Segment::Unknown(range) => {
                    self.scan_stack(&ScanBounds { range, ..bounds.clone() }, includes_resident_copy, |entry| {
                        let is_omitted = entry.row.is_none() && entry.lsn <= omitted_lsn;
                        Ok(visit(if is_omitted { Step::Deletion(entry) } else { Step::Version(entry) }))
                    })?
                }
            };
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

enum Segment {
    Deleted(DeletedRange),
    Unknown(KeyRange),
}

/// Partitions `keys` into ascending segments that are not empty. `deleted_ranges` are sorted by start key.
fn split_range(keys: &KeyRange, deleted_ranges: Vec<DeletedRange>) -> Vec<Segment> {
    let mut segments = Vec::new();
    let mut start: Bytes = keys.start.clone();
    for range in deleted_ranges {
        let end = range.keys.end.min(keys.end.clone());
        if end <= start {
            continue;
        }
        if start < range.keys.start {
            segments.push(Segment::Unknown(KeyRange { start, end: range.keys.start.clone() }));
            start = range.keys.start;
        }
        segments.push(Segment::Deleted(DeletedRange { keys: KeyRange { start, end: end.clone() }, ..range }));
        start = end;
    }
    if start < keys.end {
        segments.push(Segment::Unknown(KeyRange { start, end: keys.end.clone() }));
    }
    segments
}
