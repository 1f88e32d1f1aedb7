//! The key ranges that a SERIALIZABLE transaction has read.

use std::collections::BTreeMap;

use foldhash::HashSet;
use waterline_types::{KeyRange, Lsn, TableId};

use crate::request::ReadSet;

/// A table with more ranges is tracked as their hull.
const MAX_RANGES_PER_TABLE: usize = 4096;

pub(super) struct ReadTracker {
    pub snapshot_lsn: Lsn,
    tables: BTreeMap<TableId, HashSet<KeyRange>>,
}

impl ReadTracker {
    pub fn new(snapshot_lsn: Lsn) -> Self {
        Self { snapshot_lsn, tables: BTreeMap::new() }
    }

    pub fn add_range(&mut self, table: TableId, mut range: KeyRange) {
        let ranges = self.tables.entry(table).or_default();
        if ranges.len() >= MAX_RANGES_PER_TABLE {
            for other in ranges.drain() {
                range = KeyRange { start: range.start.min(other.start), end: range.end.max(other.end) };
            }
        }
        ranges.insert(range);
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
