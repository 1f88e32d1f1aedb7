//! The key ranges that a SERIALIZABLE transaction has read.

use std::collections::BTreeMap;

use foldhash::HashSet;
use waterline_types::{KeyRange, Lsn, TableId};

use crate::request::ReadSet;

/// A table with more ranges is tracked as their hull.
const MAX_RANGES_PER_TABLE: usize = 4096;

type TableRanges = BTreeMap<TableId, HashSet<KeyRange>>;

#[derive(Default)]
pub(super) struct ReadTracker {
    snapshot_lsn: Lsn,
    tables: TableRanges,
    pub trigger_reads: LaterReads,
    /// A constraint that was validated stays valid, so these reads count only if a savepoint was rolled back.
    pub constraint_reads: LaterReads,
    has_rolled_back: bool,
    /// The reads that an own write has answered. They need no validation while the write's lock is held.
    written_keys: TableRanges,
}

/// The reads at some positions above the snapshot.
#[derive(Default)]
pub(super) struct LaterReads {
    pub lsns: HashSet<Lsn>,
    tables: TableRanges,
    /// The ranges of a table are validated together, from this position.
    first_lsns: BTreeMap<TableId, Lsn>,
}

fn insert_range(tables: &mut TableRanges, table: TableId, mut range: KeyRange) {
    let ranges = tables.entry(table).or_default();
    if ranges.len() >= MAX_RANGES_PER_TABLE {
        for other in ranges.drain() {
            range = KeyRange { start: range.start.min(other.start), end: range.end.max(other.end) };
        }
    }
    ranges.insert(range);
}

impl ReadTracker {
    pub fn new(snapshot_lsn: Lsn) -> Self {
        Self { snapshot_lsn, ..Self::default() }
    }

    pub fn track_read(&mut self, table: TableId, lsn: Lsn, range: KeyRange) {
        let later_reads = [&mut self.trigger_reads, &mut self.constraint_reads];
        if lsn == self.snapshot_lsn {
            self.add_range(table, range);
        } else if let Some(reads) = later_reads.into_iter().find(|reads| reads.lsns.contains(&lsn)) {
            reads.first_lsns.entry(table).and_modify(|first_lsn| *first_lsn = lsn.min(*first_lsn)).or_insert(lsn);
            insert_range(&mut reads.tables, table, range);
        }
    }

    fn add_range(&mut self, table: TableId, range: KeyRange) {
        insert_range(&mut self.tables, table, range);
    }

    pub fn add_written_key(&mut self, table: TableId, key: &[u8]) {
        insert_range(&mut self.written_keys, table, KeyRange::for_key(key));
    }

    /// Must be called when a rollback to a savepoint releases locks.
    pub fn record_rollback(&mut self) {
        self.has_rolled_back |= !self.constraint_reads.tables.is_empty();
        for (table, ranges) in std::mem::take(&mut self.written_keys) {
            ranges.into_iter().for_each(|range| self.add_range(table, range));
        }
    }

    pub fn contains(&self, table: TableId, key: &[u8]) -> bool {
        self.tables.get(&table).is_some_and(|ranges| ranges.iter().any(|range| range.contains(key)))
    }

    /// Returns one set for each position, with consecutive request numbers.
    pub fn into_read_sets(self, first_request_number: u32) -> Vec<ReadSet> {
        let mut ranges_by_lsn = BTreeMap::<_, Vec<_>>::new();
        let snapshot_reads = self.tables.into_iter().map(|reads| (self.snapshot_lsn, reads));
        let later_reads =
            std::iter::once(self.trigger_reads).chain(self.has_rolled_back.then_some(self.constraint_reads));
        let later_reads = later_reads.flat_map(|LaterReads { tables, first_lsns, .. }| {
            tables.into_iter().map(move |reads| (first_lsns[&reads.0], reads))
        });
        for (lsn, (table, ranges)) in snapshot_reads.chain(later_reads) {
            ranges_by_lsn.entry(lsn).or_default().extend(ranges.into_iter().map(|range| (table, range)));
        }
        (ranges_by_lsn.into_iter().zip(first_request_number..))
            .map(|((snapshot_lsn, ranges), request_number)| ReadSet { request_number, snapshot_lsn, ranges })
            .collect()
    }
}
