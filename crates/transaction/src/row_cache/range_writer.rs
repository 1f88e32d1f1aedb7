//! Fills and invalidates the cache's key ranges, and applies the client's own commits to them.

use std::sync::atomic::Ordering;

use itertools::{EitherOrBoth, Itertools};
use smallvec::SmallVec;
use waterline_protocol::changed_keys::{ChangedItem, RecentChanges};
use waterline_protocol::key_scopes::{ScopeChanges, ScopeKind};
use waterline_types::validation_set::CachedRead;
use waterline_types::{ColumnMask, Direction, KeyRange, Lsn, TableId, Write, WriteBatch};

use super::ranges::{RangeEntry, StoredRange, get_kind_slot};
use super::subscriptions::{TrackedKind, TrackedKinds};
use super::writer::WriterState;
use super::{EntryHeader, RowCacheWriter, VERSION_OFFSET};
use crate::request::ScanSpec;
use crate::row_batch::RowBatchBuilder;
use crate::shared_memory::{WORD_BYTES, iter_padded_words};
use crate::{Origin, RowBatch, RowRef};

const MAX_RANGE_ENTRY_BYTES: usize = 32 * 1024;
/// A larger batch is not cached, even in parts.
const MAX_FILL_BYTES: usize = 256 * 1024;
/// Leaves half of a bucket to other entries.
const MAX_ENTRIES_PER_SCOPE: usize = 4;
/// An older fill is discarded.
const MAX_RECENT_SCOPE_CHANGES: usize = 1 << 14;
const MAX_PENDING_COMMITS: usize = 1024;
const MAX_APPLIED_COMMIT_BYTES: usize = 64 * 1024;

/// A commit of this client, with the indexes of the writes whose rows the log leader may have changed.
type OwnCommit = (Lsn, WriteBatch, SmallVec<[u32; 4]>);

pub(super) struct RangeState {
    /// The misses after which a kind is cached, or `None` if no range is.
    min_miss_count: Option<u32>,
    kinds: TrackedKinds,
    /// The listed changes to scopes, as keys, through the cache's position.
    changes: RecentChanges,
    /// Those above the cache's position.
    pending_commits: Vec<OwnCommit>,
}

impl RangeState {
    pub fn new(min_miss_count: Option<u32>) -> Self {
        let changes = RecentChanges::new(Lsn::ZERO, MAX_RECENT_SCOPE_CHANGES);
        Self { min_miss_count, kinds: TrackedKinds::new(), changes, pending_commits: Vec::new() }
    }
}

/// Which rows and columns a scan's batch has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BatchExtent {
    /// The scan has no further rows.
    pub is_last: bool,
    /// Storage may have applied `ScanOptions::columns` and `ScanOptions::column_ranges`.
    pub is_reduced: bool,
}

fn pack_rows<'a>(rows: impl Iterator<Item = RowRef<'a>>) -> bytes::Bytes {
    let mut builder = RowBatchBuilder::default();
    rows.for_each(|row| builder.push(row));
    builder.finish().as_bytes().clone()
}

impl RangeEntry {
    /// Both must have been valid at one position, and their ranges must overlap or be adjacent.
    fn merge_entry(&self, other: &Self) -> Self {
        let rows = self.iter_rows().merge_join_by(other.iter_rows(), |left, right| left.key.cmp(right.key));
        let start = self.range.start.clone().min(other.range.start.clone());
        let range = KeyRange { start, end: self.range.end.clone().max(other.range.end.clone()) };
        Self { kind: self.kind, range, rows: pack_rows(rows.map(EitherOrBoth::into_left)) }
    }

    /// `writes` must be ascending.
    fn apply_writes(&self, writes: &[Write<'_>], lsn: Lsn) -> Self {
        let writes = writes.iter().filter(|write| self.range.contains(write.key));
        let pairs = writes.merge_join_by(self.iter_rows(), |write, row| write.key.cmp(row.key));
        let rows = pairs.filter_map(|pair| match pair {
            EitherOrBoth::Right(row) => Some(row),
            EitherOrBoth::Left(write) | EitherOrBoth::Both(write, _) => {
                Some(RowRef { key: write.key, origin: Origin::Committed(lsn), row: write.row? })
            }
        });
        Self { kind: self.kind, range: self.range.clone(), rows: pack_rows(rows) }
    }
}

impl RowCacheWriter {
    /// Caches the first batch of a scan, if [`super::RowCache::read_range`] could then answer that scan.
    pub fn insert_scan(&self, spec: &ScanSpec, batch: &RowBatch, extent: BatchExtent) {
        let ScanSpec { table, ref range, lsn, ref options } = *spec;
        let is_filtered = extent.is_reduced && !options.column_ranges.is_empty();
        if !options.is_cacheable() || is_filtered || batch.as_bytes().len() > MAX_FILL_BYTES {
            return;
        }
        let mut rows: Vec<_> = RowRef::decode_all(batch.as_bytes()).collect();
        let mut covered_range = range.clone();
        if !extent.is_last {
            let has_expected_rows = options.row_count_hint.is_some_and(|count| rows.len() >= count as usize);
            let Some(last_row) = rows.last().filter(|_| has_expected_rows) else { return };
            covered_range.truncate_after(last_row.key, options.direction);
        }
        if options.direction == Direction::Backward {
            rows.reverse();
        }
        let missing_columns = match extent.is_reduced && options.columns.is_some() {
            // The highest positions share a bit, so one of them does not imply the others.
            true => ColumnMask(!options.get_column_mask().0 | ColumnMask::for_updated_columns([u16::MAX.into()]).0),
            false => ColumnMask::EMPTY,
        };
        let (kind, parts) = ScopeKind::for_range(table, range).split_range(&covered_range);
        if !self.admit_fill(&mut self.state.lock(), kind, lsn) {
            return;
        }
        let mut rows = rows.into_iter().peekable();
        for range in parts {
            let rows = pack_rows(rows.peeking_take_while(|row| range.contains(row.key)));
            let Some(hash) = kind.hash_scan_start(&range, options.direction) else { continue };
            self.insert_range(&mut self.state.lock(), hash, RangeEntry { kind, range, rows }, missing_columns, lsn);
        }
    }

    /// Caches that `key` had no row at `read_lsn`.
    pub fn insert_absent_key(&self, table: TableId, key: &[u8], read_lsn: Lsn) {
        let range = KeyRange::for_key(key);
        let (kind, mut state) = (ScopeKind::for_range(table, &range), self.state.lock());
        if self.admit_fill(&mut state, kind, read_lsn)
            && let Some(hash) = kind.hash_scan_start(&range, Direction::Forward)
        {
            let entry = RangeEntry { kind, range, rows: Default::default() };
            self.insert_range(&mut state, hash, entry, ColumnMask::EMPTY, read_lsn);
        }
    }

    /// Records a miss, and returns whether its result should be cached.
    fn admit_fill(&self, state: &mut WriterState, kind: ScopeKind, read_lsn: Lsn) -> bool {
        let Some(min_miss_count) = state.ranges.min_miss_count.filter(|_| kind.table >= TableId::FIRST_USER) else {
            return false;
        };
        let start_tracking = || {
            self.raise_kind_floor(kind, state.changes.get_last_write_lsn(kind.table));
            let hit_count = self.cache.get_hit_counts()[get_kind_slot(kind)].load(Ordering::Relaxed);
            TrackedKind::new(kind, min_miss_count, hit_count)
        };
        state.ranges.kinds.find_or_add_kind(kind, start_tracking).is_some_and(|tracked| {
            tracked.record_miss();
            tracked.is_active() && read_lsn >= self.cache.get_range_floor(kind)
        })
    }

    /// Returns whether `read`, of a row or of a scope, holds through the cache's position.
    pub(super) fn is_read_current(&self, state: &WriterState, read: &CachedRead) -> bool {
        let Some(kind) = ScopeKind::from_read(read) else { return state.changes.is_unchanged(read) };
        state.ranges.kinds.iter_table_kinds(kind.table).contains(&kind)
            && self.is_scope_unchanged(&state.ranges, kind, read.key_hash, read.valid_lsn)
    }

    /// `kind` must be tracked.
    fn is_scope_unchanged(&self, state: &RangeState, kind: ScopeKind, hash: u32, after: Lsn) -> bool {
        self.cache.get_range_floor(kind) <= after
            && state.changes.get_changed_columns(kind.table, hash, after) == ColumnMask::EMPTY
    }

    fn raise_kind_floor(&self, kind: ScopeKind, lsn: Lsn) {
        self.cache.get_kind_floor(kind).fetch_max(lsn.0, Ordering::Relaxed);
    }

    /// Stores `entry` if it is unchanged from `read_lsn` through the cache's position. Every range is stored here.
    fn insert_range(
        &self,
        state: &mut WriterState,
        hash: u32,
        mut entry: RangeEntry,
        missing_columns: ColumnMask,
        mut read_lsn: Lsn,
    ) {
        let (cache, kind, position) = (&self.cache, entry.kind, self.cache.get_position());
        let max_bytes = MAX_RANGE_ENTRY_BYTES.min(cache.get_ring().len() * WORD_BYTES / 8);
        let fits = |entry: &RangeEntry| entry.range.start.len() + entry.range.end.len() + entry.rows.len() <= max_bytes;
        if read_lsn > position || !self.is_scope_unchanged(&state.ranges, kind, hash, read_lsn) || !fits(&entry) {
            return;
        }
        let Some(tracked) = state.ranges.kinds.find_kind(kind) else { return };
        tracked.last_fill_lsn = position;
        let (mut free_slot, mut other_entries) = (None, SmallVec::<[_; MAX_ENTRIES_PER_SCOPE]>::new());
        for StoredRange { slot, offset, header, entry: old } in cache.iter_ranges(kind.table, hash) {
            if cache.is_range_valid(&header, old.kind, position) {
                let is_mergeable = (old.kind, header.changed_columns) == (kind, missing_columns)
                    && old.range.start <= entry.range.end
                    && entry.range.start <= old.range.end;
                if is_mergeable && old.range.start <= entry.range.start && entry.range.end <= old.range.end {
                    return;
                }
                let Some(merged) = is_mergeable.then(|| entry.merge_entry(&old)).filter(fits) else {
                    other_entries.push((offset, slot));
                    continue;
                };
                (entry, read_lsn) = (merged, read_lsn.max(header.read_lsn));
            }
            if let Some(previous_slot) = free_slot.replace(slot) {
                previous_slot.store(0, Ordering::Relaxed);
            }
        }
        let oldest_entry = other_entries.iter().min_by_key(|&&(offset, _)| offset);
        let evicted_slot = oldest_entry.filter(|_| other_entries.len() >= MAX_ENTRIES_PER_SCOPE).map(|&(_, slot)| slot);
        let slot = free_slot.or(evicted_slot).unwrap_or_else(|| cache.find_oldest_slot(hash));
        let body = entry.encode_body();
        let header = EntryHeader {
            table: kind.table,
            is_range: true,
            key_bytes: 0,
            row_bytes: body.len(),
            version_lsn: Lsn::MAX,
            read_lsn,
            key_hash: hash,
            changed_columns: missing_columns,
        };
        self.store_entry(state, slot, header, iter_padded_words(&body));
    }

    /// Invalidates the ranges that were written above the cache's position and through `lsn`. `scopes` lists the changes to
    /// `listed_kinds`. For the other kinds only the bits of `table_groups` are known.
    pub(super) fn apply_scope_changes(
        &self,
        state: &mut RangeState,
        lsn: Lsn,
        table_groups: u64,
        (listed_kinds, scopes): (&[ScopeKind], &ScopeChanges),
    ) {
        let (cache, previous_lsn) = (&self.cache, self.cache.get_position());
        let written_groups = state.kinds.0.iter_mut().enumerate().filter(|(group, _)| table_groups >> group & 1 != 0);
        for tracked in written_groups.flat_map(|(_, kinds)| kinds) {
            let kind_index = listed_kinds.binary_search(&tracked.kind).ok();
            if kind_index.is_none_or(|index| scopes.invalidated_indexes.binary_search(&index).is_ok()) {
                self.raise_kind_floor(tracked.kind, lsn);
                tracked.change_count += 1;
            }
        }
        for (change_lsn, change) in scopes.scopes.iter().map(|change| (Lsn(lsn.0 - change.age), change)) {
            if change_lsn <= previous_lsn {
                continue;
            }
            state.kinds.find_kind(listed_kinds[change.kind_index]).into_iter().for_each(|each| each.change_count += 1);
            state.changes.push_item(change_lsn, ChangedItem::Key(change.hash, ColumnMask::ALL));
            for (_, offset) in cache.iter_tagged_slots(change.hash).filter(|&(_, offset)| cache.is_intact(offset)) {
                let header = cache.read_header(offset);
                if header.is_range && header.key_hash == change.hash {
                    cache.get_ring_word(offset + VERSION_OFFSET).fetch_min(change_lsn.0, Ordering::Relaxed);
                }
            }
        }
    }

    /// Applies `commit` to the ranges that it has ended, as soon as the cache's position has reached it.
    pub(super) fn queue_own_commit(&self, state: &mut WriterState, commit: OwnCommit) {
        if commit.1.as_bytes().len() <= MAX_APPLIED_COMMIT_BYTES
            && state.ranges.pending_commits.len() < MAX_PENDING_COMMITS
            && commit.1.iter().any(|write| state.ranges.kinds.iter_table_kinds(write.table).next().is_some())
        {
            state.ranges.pending_commits.push(commit);
            self.apply_own_commits(state);
        }
    }

    pub(super) fn apply_own_commits(&self, state: &mut WriterState) {
        let position = self.cache.get_position();
        let commits = state.ranges.pending_commits.extract_if(.., |(lsn, ..)| *lsn <= position).collect_vec();
        for (lsn, writes, inexact_indexes) in commits {
            let mut scope_writes = Vec::new();
            for (index, write) in (0..).zip(writes.iter()) {
                let kinds = state.ranges.kinds.iter_table_kinds(write.table).filter(|kind| !kind.is_whole_table());
                let scopes = kinds.filter_map(|kind| Some((kind, kind.hash_scope(write.key)?)));
                scope_writes.extend(scopes.map(|scope| (scope, write, inexact_indexes.contains(&index))));
            }
            // The sort is stable, so the keys of a scope stay ascending.
            scope_writes.sort_by_key(|&(scope, ..)| scope);
            for group in scope_writes.chunk_by(|left, right| left.0 == right.0) {
                if group.iter().all(|&(_, _, is_inexact)| !is_inexact) {
                    self.apply_scope_writes(state, group[0].0, &group.iter().map(|each| each.1).collect_vec(), lsn);
                }
            }
        }
    }

    /// `writes` are all those of the commit at `lsn` in the scopes that have this kind and hash.
    fn apply_scope_writes(&self, state: &mut WriterState, (kind, hash): (ScopeKind, u32), writes: &[Write], lsn: Lsn) {
        let is_ended_by_commit = |StoredRange { header, entry, .. }: &StoredRange<'_>| {
            (entry.kind, header.version_lsn) == (kind, lsn) && self.cache.is_range_valid(header, kind, Lsn(lsn.0 - 1))
        };
        for stored in self.cache.iter_ranges(kind.table, hash).filter(is_ended_by_commit).collect_vec() {
            self.insert_range(state, hash, stored.entry.apply_writes(writes, lsn), stored.header.changed_columns, lsn);
        }
    }

    /// Must run every [`super::REVIEW_INTERVAL`]. Returns the kinds whose changes are worth receiving, ascending.
    pub fn review_subscriptions(&self) -> Vec<ScopeKind> {
        let groups = &mut self.state.lock().ranges.kinds.0;
        for kinds in groups.iter_mut() {
            kinds.retain_mut(|tracked| {
                tracked.advance_tick(self.cache.get_hit_counts()[get_kind_slot(tracked.kind)].load(Ordering::Relaxed));
                !tracked.is_idle() || tracked.last_fill_lsn >= self.cache.get_range_floor(tracked.kind)
            });
        }
        groups.iter().flatten().filter(|tracked| tracked.is_active()).map(|tracked| tracked.kind).sorted().collect()
    }

    /// Returns the number of reads that cached ranges have answered, in all processes.
    pub fn count_range_hits(&self) -> u64 {
        self.cache.get_hit_counts().iter().map(|count| count.load(Ordering::Relaxed)).sum()
    }
}
