//! The key ranges that a SERIALIZABLE transaction has read.

use std::collections::BTreeMap;

use foldhash::HashSet;
use waterline_types::{KeyRange, Lsn, TableId};

use crate::request::ReadSet;

/// A table with more ranges is tracked as their hull.
const MAX_RANGES_PER_TABLE: usize = 4096;

type TableRanges = BTreeMap<TableId, HashSet<KeyRange>>;

pub(super) struct ReadTracker {
    pub snapshot_lsn: Lsn,
    tables: TableRanges,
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
        Self { snapshot_lsn, tables: BTreeMap::new(), written_keys: BTreeMap::new() }
    }

    pub fn add_range(&mut self, table: TableId, range: KeyRange) {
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

    pub fn into_read_set(self, request_number: u32) -> ReadSet {
        let ranges =
            self.tables.into_iter().flat_map(|(table, ranges)| ranges.into_iter().map(move |range| (table, range)));
        ReadSet { request_number, snapshot_lsn: self.snapshot_lsn, ranges: ranges.collect() }
    }
}
