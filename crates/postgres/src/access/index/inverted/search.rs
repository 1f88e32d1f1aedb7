//! Finds the keys of the rows that may match a query, in ascending order.
//!
//! The search advances through the row keys in *windows*. It ranks the terms by how far their buffered postings reach,
//! which is farthest for the rarest. The *required* terms are the fewest leading ones without which no row matches. The
//! window ends where their postings do, and only their rows are candidates. The other terms are read only as far as that
//! costs less than fetching the candidates, and then skip to the next window. So the work follows the rarest terms.

use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_transaction::{Scan, ScanOptions, Snapshot};
use waterline_types::{KeyRange, Lsn, TableId};

use super::postings::{Entry, Postings};
use super::query::{Presence, Query, Term};
use crate::pg::ffi;
use crate::transaction::{self, snapshot::get_last_validated_lsn};

/// The batches of required terms grow from window to window, so that a LIMIT wastes little.
const MIN_BATCH_ENTRIES: usize = 64;
const MAX_BATCH_ENTRIES: usize = 8192;
const BATCH_GROWTH_FACTOR: usize = 16;
/// For the batches of all terms together.
const MAX_TOTAL_BATCH_ENTRIES: usize = 128 * 1024;
const MAX_SCANS_PER_REQUEST: usize = 64;
/// Fetching this many rows costs less than another request for entries.
const MAX_UNFILTERED_CANDIDATES: usize = 32;
/// Fetching and rechecking a row costs about as much as reading this many entries.
const ENTRIES_PER_ROW_FETCH: usize = 16;
/// The entries that one term may read to exclude a candidate.
const FILTER_ENTRIES_PER_CANDIDATE: usize = 2;
/// The partial matches of a search share this multiple of the memory limit of a hash table.
const PARTIAL_MATCH_MEMORY_FACTOR: usize = 4;

/// Closes its scans also after an error.
struct OpenScans(Vec<Scan>);

impl Drop for OpenScans {
    fn drop(&mut self) {
        transaction::with_active(|transaction| self.0.drain(..).for_each(|scan| transaction.close_scan(scan)));
    }
}

/// Returns fewer than `max_count` entries only at the end of `scan`.
fn read_entries(scan: &mut Scan, max_count: usize) -> Vec<Entry> {
    let mut entries = Vec::new();
    while entries.len() < max_count
        && let Some(mut batch) = transaction::with(|transaction| block_on(transaction.next_batch(scan)))
    {
        let (buffer, remaining_count) = (batch.as_bytes().clone(), max_count - entries.len());
        entries.extend(std::iter::from_fn(|| Some(Entry::new(&buffer, batch.next_row()?))).take(remaining_count));
    }
    entries
}

pub struct Search {
    query: Rc<Query>,
    index: TableId,
    snapshot: Snapshot,
    /// The value of `get_last_validated_lsn` when `snapshot` was resolved.
    initial_validated_lsn: Lsn,
    /// For each term of the query.
    postings: Vec<Postings>,
    /// The start of the next window.
    position: Bytes,
    /// Those of the previous window, ascending.
    required_terms: Vec<usize>,
    batch_size: usize,
    /// The number of entries that have been read since the caller reset it.
    pub entry_count: usize,
}

impl Search {
    /// `query` must not need a table scan.
    pub fn new(query: Rc<Query>, index: TableId, snapshot: Snapshot) -> Self {
        Self {
            postings: query.terms.iter().map(|_| Postings::default()).collect(),
            query,
            index,
            snapshot,
            initial_validated_lsn: get_last_validated_lsn(),
            position: Bytes::new(),
            required_terms: Vec::new(),
            batch_size: MIN_BATCH_ENTRIES,
            entry_count: 0,
        }
    }

    /// Returns the candidates of the next window, which may be none, or `None` at the end.
    pub unsafe fn find_next_keys(&mut self) -> Option<Vec<Bytes>> {
        (self.position < KeyRange::ALL.end).then(|| ffi::with_temporary_context(|| self.search_window()))
    }

    unsafe fn search_window(&mut self) -> Vec<Bytes> {
        self.refill_postings();
        let mut ranked_terms: Vec<_> = (0..self.postings.len()).collect();
        ranked_terms.sort_by_key(|&term| {
            let postings = &self.postings[term];
            (std::cmp::Reverse(&postings.known_end), postings.row_keys.len())
        });
        let (required_terms, other_terms) = ranked_terms.split_at(self.count_required_terms(&ranked_terms));
        let end = required_terms.last().map_or(KeyRange::ALL.end, |&term| self.postings[term].known_end.clone());
        let iter_keys = |&term: &usize| self.postings[term].row_keys.iter().take_while(|&key| *key < end).cloned();
        let mut candidates: Vec<_> = required_terms.iter().flat_map(iter_keys).collect();
        candidates.sort();
        candidates.dedup();
        self.filter_candidates(&mut candidates, other_terms);
        self.postings.iter_mut().for_each(|postings| postings.advance_to(&end));
        (self.position, self.required_terms) = (end, required_terms.to_vec());
        self.required_terms.sort_unstable();
        self.batch_size = (self.batch_size * BATCH_GROWTH_FACTOR).min(MAX_BATCH_ENTRIES);
        candidates
    }

    /// Reads on in each term whose postings do not reach beyond the position. Required terms that run low share the
    /// request, or each would end a window of its own.
    unsafe fn refill_postings(&mut self) {
        let batch_size = self.limit_batch_size(self.batch_size);
        let reads = self.postings.iter().enumerate().filter_map(|(term, postings)| {
            let is_drained = postings.known_end <= self.position;
            let is_low = postings.row_keys.len() < batch_size / 2 && postings.known_end < KeyRange::ALL.end;
            match self.query.terms[term] {
                // Its size is unknown until its last entry, so it is read as fast as the required terms.
                Term::Partial(_) => is_drained.then_some((term, batch_size)),
                _ if self.required_terms.binary_search(&term).is_ok() => is_low.then_some((term, batch_size)),
                _ => is_drained.then_some((term, MIN_BATCH_ENTRIES)),
            }
        });
        self.read_postings(&reads.collect::<Vec<_>>());
    }

    fn limit_batch_size(&self, entry_count: usize) -> usize {
        let term_share = MAX_TOTAL_BATCH_ENTRIES / self.postings.len().max(1);
        entry_count.min(term_share).clamp(MIN_BATCH_ENTRIES, MAX_BATCH_ENTRIES)
    }

    /// Returns the length of the shortest prefix of `ranked_terms` of which every matching row has a term.
    unsafe fn count_required_terms(&self, ranked_terms: &[usize]) -> usize {
        Vec::from_iter(0..ranked_terms.len()).partition_point(|&count| {
            let mut presences = vec![Presence::Unknown; ranked_terms.len()];
            ranked_terms[..count].iter().for_each(|&term| presences[term] = Presence::Absent);
            self.query.may_match(&presences)
        })
    }

    /// Removes candidates that do not match, and reads on in `other_terms` while that is likely to save time.
    unsafe fn filter_candidates(&mut self, candidates: &mut Vec<Bytes>, other_terms: &[usize]) {
        self.remove_mismatches(candidates);
        let max_entry_count = self.entry_count + ENTRIES_PER_ROW_FETCH * candidates.len();
        let (mut other_terms, mut group_size) = (other_terms.iter(), 1);
        while candidates.len() > MAX_UNFILTERED_CANDIDATES && self.entry_count < max_entry_count {
            let is_incomplete = |&&term: &&usize| Some(&self.postings[term].known_end) <= candidates.last();
            let terms = other_terms.by_ref().filter(is_incomplete).take(group_size);
            let reads: Vec<_> = terms.map(|&term| (term, FILTER_ENTRIES_PER_CANDIDATE * candidates.len())).collect();
            if reads.is_empty() {
                return;
            }
            self.read_postings(&reads);
            self.remove_mismatches(candidates);
            group_size *= 2;
        }
    }

    /// Removes the `candidates` that the buffered postings exclude.
    unsafe fn remove_mismatches(&self, candidates: &mut Vec<Bytes>) {
        // Each change of a term's presence, by the index of the candidate at which it takes effect.
        let mut changes = Vec::new();
        for (term, postings) in self.postings.iter().enumerate() {
            let row_keys = postings.row_keys.iter().take_while(|&key| Some(key) <= candidates.last());
            for index in row_keys.filter_map(|key| candidates.binary_search(key).ok()) {
                changes.extend([(index, term, Presence::Present), (index + 1, term, Presence::Absent)]);
            }
            changes.push((candidates.partition_point(|key| *key < postings.known_end), term, Presence::Unknown));
        }
        changes.sort_by_key(|&(index, ..)| index);
        let mut changes = changes.into_iter().peekable();
        let (mut presences, mut candidate_index) = (vec![Presence::Absent; self.postings.len()], 0);
        candidates.retain(|_| {
            pgrx::check_for_interrupts!();
            while let Some((_, term, presence)) = changes.next_if(|&(index, ..)| index == candidate_index) {
                presences[term] = presence;
            }
            candidate_index += 1;
            self.query.may_match(&presences)
        });
    }

    /// Each of `reads` is a term and the number of entries to read.
    unsafe fn read_postings(&mut self, reads: &[(usize, usize)]) {
        let terms = &self.query.terms;
        let reads: Vec<_> = reads.iter().map(|&(term, count)| (term, self.limit_batch_size(count))).collect();
        let partial_count = terms.iter().filter(|term| matches!(term, Term::Partial(_))).count();
        let max_bytes =
            pg_sys::get_hash_memory_limit().saturating_mul(PARTIAL_MATCH_MEMORY_FACTOR) / partial_count.max(1);
        for reads in reads.chunks(MAX_SCANS_PER_REQUEST) {
            pgrx::check_for_interrupts!();
            // A speculation took `snapshot` and has been validated since. The buffered postings are the same at that position.
            if get_last_validated_lsn() != self.initial_validated_lsn {
                self.snapshot.lsn = self.snapshot.lsn.max(get_last_validated_lsn());
            }
            let mut scans = OpenScans(Vec::new());
            for &(term, count) in reads {
                let range = self.postings[term].get_unread_range(&terms[term]);
                let options = ScanOptions { row_count_hint: Some(count as u32), ..ScanOptions::default() };
                scans.0.push(transaction::with(|each| Ok(each.open_scan(self.index, range, self.snapshot, options))));
            }
            transaction::with(|transaction| block_on(transaction.start_scans(&mut scans.0)));
            for (scan, &(term, count)) in scans.0.iter_mut().zip(reads) {
                let entries = read_entries(scan, count);
                self.entry_count += entries.len();
                self.postings[term].add_entries(&terms[term], &entries, entries.len() < count, max_bytes);
            }
        }
    }
}
