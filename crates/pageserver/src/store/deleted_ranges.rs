//! Key ranges in which the layers hold only deleted keys. Scans record the ones that they cross, and later scans skip
//! them, so the head of a job queue costs the same after any number of finished jobs.
//!
//! **Invariant.** The newest version of each key in a range, in any layer of the view, is a deletion at or below the
//! range's LSN, or a row that was cached from below the horizon, which no scan needs. Replay splits a range at every key
//! that it writes, before it publishes the write.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use waterline_types::{Direction, KeyRange, Lsn, TableId};

/// Replay compares each written key with every range of its table.
const MAX_RANGE_COUNT: usize = 128;
/// A search is abandoned when replay writes this many keys in its range.
const MAX_WRITTEN_KEY_COUNT: usize = 16 * 1024;

#[derive(Clone)]
pub struct DeletedRange {
    pub keys: KeyRange,
    pub lsn: Lsn,
    /// An estimate.
    pub key_count: u64,
}

/// A scan in progress that looks for ranges within `keys`.
struct Search {
    keys: KeyRange,
    written_keys: Vec<Bytes>,
}

#[derive(Default)]
struct TableRanges {
    /// They may overlap: a scan at an older position cannot use a range that was just extended.
    ranges: Vec<DeletedRange>,
    search: Option<Search>,
}

impl TableRanges {
    fn split_ranges(&mut self, key: &[u8]) {
        let split_ranges: Vec<_> = self.ranges.extract_if(.., |range| range.keys.contains(key)).collect();
        for range in split_ranges {
            for direction in [Direction::Backward, Direction::Forward] {
                let mut half = DeletedRange { key_count: range.key_count / 2, ..range.clone() };
                half.keys.advance_past(key, direction);
                self.push_range(half);
            }
        }
    }

    /// Of the ranges inside `range`, keeps the oldest for each power of two of the keys that were deleted since.
    fn add_range(&mut self, range: DeletedRange) {
        let is_inside = |old: &mut DeletedRange| range.keys.start <= old.keys.start && old.keys.end <= range.keys.end;
        let mut inner_ranges: Vec<_> =
            self.ranges.extract_if(.., is_inside).filter(|old| old.lsn < range.lsn).collect();
        inner_ranges.sort_by_key(|old| old.key_count);
        inner_ranges.dedup_by_key(|old| range.key_count.saturating_sub(old.key_count).checked_ilog2());
        self.ranges.append(&mut inner_ranges);
        self.push_range(range);
    }

    fn push_range(&mut self, range: DeletedRange) {
        self.ranges.extend((!range.keys.is_empty()).then_some(range));
        if self.ranges.len() > MAX_RANGE_COUNT {
            self.ranges.sort_by_key(|range| std::cmp::Reverse(range.key_count));
            self.ranges.pop();
        }
    }
}

/// Each view has its own copy, because a range that is found after an eviction may not hold for an earlier view.
#[derive(Default)]
pub struct DeletedRanges(Mutex<BTreeMap<TableId, TableRanges>>);

impl Clone for DeletedRanges {
    fn clone(&self) -> Self {
        let tables = self.0.lock();
        let tables = tables.iter().filter(|(_, table)| !table.ranges.is_empty());
        let copies = tables.map(|(&id, table)| (id, TableRanges { ranges: table.ranges.clone(), search: None }));
        Self(Mutex::new(copies.collect()))
    }
}

impl DeletedRanges {
    /// Returns the ranges that intersect `keys` and whose LSN is at most `max_lsn`, by start key.
    pub fn find_ranges(&self, table: TableId, keys: &KeyRange, max_lsn: Lsn) -> Vec<DeletedRange> {
        let tables = self.0.lock();
        let is_usable =
            |range: &&DeletedRange| range.lsn <= max_lsn && range.keys.start < keys.end && keys.start < range.keys.end;
        let mut ranges: Vec<_> =
            tables.get(&table).iter().flat_map(|table| &table.ranges).filter(is_usable).cloned().collect();
        drop(tables);
        ranges.sort_by(|left, right| (&left.keys.start, &right.keys.end).cmp(&(&right.keys.start, &left.keys.end)));
        ranges
    }

    /// Must be called after the keys' versions are in the memory table.
    pub fn record_writes<'a>(&self, keys: impl Iterator<Item = (TableId, &'a [u8])>) {
        let mut tables = self.0.lock();
        if tables.is_empty() {
            return;
        }
        for (table, key) in keys {
            let Some(table) = tables.get_mut(&table) else { continue };
            table.split_ranges(key);
            if let Some(search) = &mut table.search
                && search.keys.contains(key)
                && search.written_keys.len() < MAX_WRITTEN_KEY_COUNT
            {
                search.written_keys.push(Bytes::copy_from_slice(key));
            }
        }
    }

    /// Adds the ranges that `scan` finds within `keys`, without the keys that replay writes meanwhile. Does nothing
    /// while another search of `table` runs.
    pub fn search_ranges(&self, table: TableId, keys: KeyRange, scan: impl FnOnce() -> Vec<DeletedRange>) {
        match &mut self.0.lock().entry(table).or_default().search {
            Some(_) => return,
            search => *search = Some(Search { keys, written_keys: Vec::new() }),
        }
        let ranges = scan();
        let mut tables = self.0.lock();
        let table = tables.entry(table).or_default();
        let search = table.search.take().expect("only the thread that starts a search ends it");
        if search.written_keys.len() < MAX_WRITTEN_KEY_COUNT {
            ranges.into_iter().for_each(|range| table.add_range(range));
            search.written_keys.iter().for_each(|key| table.split_ranges(key));
        }
    }

    /// Must be called for each table of a layer that does not come from the memory table.
    pub fn clear_table(&mut self, table: TableId) {
        self.0.get_mut().remove(&table);
    }
}
