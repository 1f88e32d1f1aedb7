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
    pub later_lsns: HashSet<Lsn>,
    /// The reads at `later_lsns`. Those of a table are validated together, from its entry in `first_later_lsns`.
    later_tables: TableRanges,
    first_later_lsns: BTreeMap<TableId, Lsn>,
    /// The reads that an own write has answered. They need no validation while the write's lock is held.
    written_keys: TableRanges,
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
        if lsn == self.snapshot_lsn {
            self.add_range(table, range);
        } else if self.later_lsns.contains(&lsn) {
            self.first_later_lsns.entry(table).and_modify(|first_lsn| *first_lsn = lsn.min(*first_lsn)).or_insert(lsn);
            insert_range(&mut self.later_tables, table, range);
        }
    }

    fn add_range(&mut self, table: TableId, range: KeyRange) {
        insert_range(&mut self.tables, table, range);
    }

    pub fn add_written_key(&mut self, table: TableId, key: &[u8]) {
        insert_range(&mut self.written_keys, table, KeyRange::for_key(key));
    }

    /// Must be called when a rollback to a savepoint releases locks.
    pub fn track_written_keys(&mut self) {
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
        let later_reads = self.later_tables.into_iter().map(|reads| (self.first_later_lsns[&reads.0], reads));
        for (lsn, (table, ranges)) in snapshot_reads.chain(later_reads) {
            ranges_by_lsn.entry(lsn).or_default().extend(ranges.into_iter().map(|range| (table, range)));
        }
        (ranges_by_lsn.into_iter().zip(first_request_number..))
            .map(|((snapshot_lsn, ranges), request_number)| ReadSet { request_number, snapshot_lsn, ranges })
            .collect()
    }
}
