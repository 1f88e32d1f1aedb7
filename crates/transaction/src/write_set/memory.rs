//! The entries of one table's writes in memory. A write only appends: the hash index and the key order are each brought
//! up to date when a read needs them, so a bulk load sorts once and hashes only keys that are out of order.

use std::collections::HashMap;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::record::{Entry, KeyPrefix, Record};

/// Up to this many entries are searched without the hash index.
const MAX_UNINDEXED_COUNT: usize = 16;

pub(super) fn hash_key(key: &[u8]) -> u64 {
    FixedState::default().hash_one(key)
}

/// A record's offset, and the index of the previous link with the same key hash.
struct Link {
    offset: usize,
    previous_index: Option<u32>,
}

#[derive(Default)]
pub(super) struct MemoryWrites {
    /// Sorted segments, then the entries that were appended since. A key's writes are always in their order.
    entries: SmallVec<[Entry; 6]>,
    /// Each segment is more than twice as long as the next.
    segment_ends: SmallVec<[usize; 2]>,
    /// One for each of the leading entries.
    links: Vec<Link>,
    newest_links: HashMap<u64, u32, FixedState>,
}

impl MemoryWrites {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn push(&mut self, entry: Entry) {
        self.entries.push(entry);
    }

    /// Returns the newest write of `key` that `is_visible` accepts.
    pub fn find_record<'a>(
        &mut self,
        arena: &'a [u8],
        (key, prefix): (&[u8], KeyPrefix),
        is_visible: impl Fn(&Record<'_>) -> bool,
    ) -> Option<Record<'a>> {
        let is_match = |record: &Record<'_>| record.key == key && is_visible(record);
        if self.entries.len() <= MAX_UNINDEXED_COUNT {
            let entries = self.entries.iter().filter(|entry| entry.prefix == prefix);
            return entries.map(|entry| entry.get_record(arena)).rfind(is_match);
        }
        self.extend_hash_index(arena);
        let get_link = |index: Option<u32>| Some(&self.links[index? as usize]);
        let newest_link = get_link(self.newest_links.get(&hash_key(key)).copied());
        let links = std::iter::successors(newest_link, |link| get_link(link.previous_index));
        links.map(|link| Record::decode_at(arena, link.offset).0).find(is_match)
    }

    fn extend_hash_index(&mut self, arena: &[u8]) {
        for entry in &self.entries[self.links.len()..] {
            let link_index = u32::try_from(self.links.len()).expect("the memory limit holds fewer than 2^32 writes");
            let previous_index = self.newest_links.insert(hash_key(entry.get_key(arena)), link_index);
            self.links.push(Link { offset: entry.offset, previous_index });
        }
    }

    /// Sorts the new entries. Merging segments of similar length bounds both their number and the total work.
    pub fn sort_new_entries(&mut self, arena: &[u8]) {
        let sorted_count = self.segment_ends.last().copied().unwrap_or(0);
        if sorted_count == self.entries.len() {
            return;
        }
        // Sorting mixes the entries that have links with the others.
        if !self.links.is_empty() {
            self.extend_hash_index(arena);
        }
        self.entries[sorted_count..].sort_unstable_by(|left, right| left.compare(right, arena));
        let mut start = sorted_count;
        while let Some(last_index) = self.segment_ends.len().checked_sub(1) {
            let previous_start = last_index.checked_sub(1).map_or(0, |index| self.segment_ends[index]);
            if start - previous_start > 2 * (self.entries.len() - start) {
                break;
            }
            start = previous_start;
            self.segment_ends.pop();
        }
        if start < sorted_count {
            // A stable sort merges the sorted segments.
            self.entries[start..].sort_by(|left, right| left.compare(right, arena));
        }
        self.segment_ends.push(self.entries.len());
    }

    pub fn iter_offsets(&self) -> impl Iterator<Item = usize> {
        self.entries.iter().map(|entry| entry.offset)
    }

    pub fn iter_segments(&self) -> impl Iterator<Item = &[Entry]> {
        let starts = std::iter::once(&0).chain(&self.segment_ends);
        starts.zip(&self.segment_ends).map(|(&start, &end)| &self.entries[start..end])
    }

    pub fn sort_all_entries(&mut self, arena: &[u8]) -> &[Entry] {
        self.entries.sort_unstable_by(|left, right| left.compare(right, arena));
        (self.links, self.newest_links) = Default::default();
        self.segment_ends = smallvec::smallvec![self.entries.len()];
        &self.entries
    }
}
