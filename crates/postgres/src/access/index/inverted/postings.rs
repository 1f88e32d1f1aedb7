//! Reads the row keys of a term in ascending order, a bounded batch at a time. No cursor stays open between batches.

use std::collections::VecDeque;

use bytes::Bytes;
use waterline_transaction::RowRef;
use waterline_types::KeyRange;
use waterline_types::key::get_successor;

use super::query::{PartialMatch, Term};
use super::tokens::split_entry_key;

/// The `Bytes` of a buffered row key, and its allocations.
const KEY_OVERHEAD_BYTES: usize = 64;

/// The buffered part of a term's posting list.
#[derive(Default)]
pub struct Postings {
    /// All of the term's row keys from the search's position to `known_end`, ascending.
    pub row_keys: VecDeque<Bytes>,
    /// Exclusive.
    pub known_end: Bytes,
    pass: Option<PartialPass>,
}

/// One pass over the entries of a partial match. They are in token order, so no row key is known before the pass ends.
/// If the row keys exceed the memory limit, the pass keeps the lowest ones and another pass finds the rest.
struct PartialPass {
    unread_entries: KeyRange,
    collected_range: KeyRange,
    row_keys: Vec<Bytes>,
    byte_count: usize,
}

impl Postings {
    /// Discards the row keys below `position`, and skips those that have not been read.
    pub fn advance_to(&mut self, position: &Bytes) {
        self.row_keys.drain(..self.row_keys.partition_point(|key| key < position));
        if self.known_end < position {
            self.known_end = position.clone();
        }
    }

    /// Returns the range whose leading entries `add_entries` expects.
    pub unsafe fn get_unread_range(&mut self, term: &Term) -> KeyRange {
        let row_range = KeyRange { start: self.known_end.clone(), end: KeyRange::ALL.end };
        match term {
            Term::Exact(token) => {
                KeyRange { start: token.build_entry_key(&row_range.start), end: token.build_entry_key(&row_range.end) }
            }
            Term::Partial(partial_match) => {
                let pass = self.pass.get_or_insert_with(|| PartialPass {
                    unread_entries: partial_match.get_entry_range(),
                    collected_range: row_range,
                    row_keys: Vec::new(),
                    byte_count: 0,
                });
                pass.unread_entries.clone()
            }
        }
    }

    /// `is_last` means that the unread range has no further entries. `max_bytes` limits the memory of a partial match.
    pub unsafe fn add_entries(&mut self, term: &Term, entries: &[Entry], is_last: bool, max_bytes: usize) {
        let Term::Partial(partial_match) = term else {
            self.row_keys.extend(entries.iter().map(|entry| split_entry_key(&entry.key).1));
            let last_key = self.row_keys.back().filter(|_| !is_last);
            self.known_end = last_key.map_or(KeyRange::ALL.end, |key| get_successor(key));
            return;
        };
        let has_ended = |pass: &mut PartialPass| !pass.collect_row_keys(partial_match, entries, max_bytes) || is_last;
        if let Some(mut pass) = self.pass.take_if(has_ended) {
            pass.sort_row_keys();
            self.row_keys.extend(pass.row_keys.into_iter().filter(|key| *key >= self.known_end));
            self.known_end = pass.collected_range.end.max(self.known_end.clone());
        }
    }
}

pub struct Entry {
    key: Bytes,
    row: Bytes,
}

impl Entry {
    /// `entry` must be part of `buffer`.
    pub fn new(buffer: &Bytes, entry: RowRef<'_>) -> Self {
        Self { key: buffer.slice_ref(entry.key), row: buffer.slice_ref(entry.row) }
    }
}

impl PartialPass {
    /// Returns false if no later entry can match.
    unsafe fn collect_row_keys(&mut self, partial_match: &PartialMatch, entries: &[Entry], max_bytes: usize) -> bool {
        let (mut current_token, mut is_match) = (Bytes::new(), false);
        for entry in entries {
            let (token, row_key) = split_entry_key(&entry.key);
            if token != current_token {
                let Some(result) = partial_match.match_token(&token, &entry.row) else { return false };
                (current_token, is_match) = (token, result);
            }
            if is_match && self.collected_range.contains(&row_key) {
                self.byte_count += KEY_OVERHEAD_BYTES + row_key.len();
                self.row_keys.push(Bytes::copy_from_slice(&row_key));
            }
        }
        if self.byte_count > max_bytes {
            self.discard_highest_keys(max_bytes / 4 * 3);
        }
        if let Some(entry) = entries.last() {
            self.unread_entries.start = get_successor(&entry.key);
        }
        true
    }

    fn sort_row_keys(&mut self) {
        self.row_keys.sort();
        self.row_keys.dedup();
    }

    /// Keeps at least one key, so that each pass makes progress.
    fn discard_highest_keys(&mut self, max_bytes: usize) {
        self.sort_row_keys();
        self.byte_count = 0;
        for (position, key) in self.row_keys.iter().enumerate() {
            if self.byte_count > max_bytes {
                self.collected_range.end = key.clone();
                return self.row_keys.truncate(position);
            }
            self.byte_count += KEY_OVERHEAD_BYTES + key.len();
        }
    }
}
