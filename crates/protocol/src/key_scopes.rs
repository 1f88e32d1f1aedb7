//! Scopes: the units in which writes invalidate cached key ranges.
//!
//! A *scope* is the keys of one table that share their leading components and, for a *block*, whose next component is one of
//! 32 consecutive integers. The scopes of one [`ScopeKind`] are disjoint. A client subscribes to kinds, and the log leader
//! sends it the hash of each scope of those kinds that a commit writes.
//!
//! **Invariant.** For every write in `(after, through]` and every subscribed kind, [`ScopeLog::get_changes`] returns the
//! write's scope or invalidates the kind. So the time at which a subscription starts or ends affects only the hit rate.
//! Likewise [`ScopeLog::is_read_current`] accepts a speculation's read of a scope only if it knows that no commit has written it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use waterline_types::key::{
    decode_first_int, hash_table_key, hash_table_key_to_u64, skip_components, split_first_component,
};
use waterline_types::validation_set::CachedRead;
use waterline_types::{ColumnMask, Commit, Direction, KeyBuilder, KeyRange, Lsn, SortOrder, TableId};

use crate::changed_keys::RecentChanges;

/// The most leading components that define a scope.
pub const MAX_SCOPE_DEPTH: u8 = 4;
const BLOCK_BITS: u32 = 5;
/// A range with more blocks is assigned to the scope that contains them all.
pub const MAX_BLOCK_COUNT: usize = 32;
/// Scopes whose hashes are equal modulo this number fail each other's validations.
const WRITE_SLOT_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScopeKind {
    pub table: TableId,
    /// The number of components that the keys of a scope share.
    pub depth: u8,
    pub is_block: bool,
}

impl ScopeKind {
    /// Returns the kind of the smallest scope that contains `range` and is no block.
    pub fn for_range(table: TableId, range: &KeyRange) -> Self {
        let (mut start, mut end, mut depth) = (&range.start[..], &range.end[..], 0);
        while depth < MAX_SCOPE_DEPTH
            && let Some((component, start_rest)) = split_first_component(start)
            && let Some(end_rest) = end.strip_prefix(component)
        {
            (start, end, depth) = (start_rest, end_rest, depth + 1);
        }
        Self { table, depth, is_block: false }
    }

    /// Returns the read of the scope with `hash`, as it was at `valid_lsn`.
    pub fn build_read(self, hash: u32, valid_lsn: Lsn) -> CachedRead {
        let columns = ColumnMask::for_scope(self.depth << 1 | u8::from(self.is_block));
        CachedRead { table: self.table, key_hash: hash, columns, valid_lsn }
    }

    /// Returns `None` for the read of a row.
    #[inline]
    pub fn from_read(read: &CachedRead) -> Option<Self> {
        read.columns.get_scope_code().map(|code| Self { table: read.table, depth: code >> 1, is_block: code & 1 != 0 })
    }

    pub fn is_whole_table(self) -> bool {
        self.depth == 0 && !self.is_block
    }

    fn split_prefix(self, key: &[u8]) -> Option<(&[u8], &[u8])> {
        Some(key.split_at(key.len() - skip_components(key, self.depth.into())?.len()))
    }

    fn hash_block(self, prefix: &[u8], block: i64) -> u32 {
        let prefix_hash = hash_table_key_to_u64(self.table, prefix) ^ u64::from(self.is_block);
        hash_table_key(self.table, [prefix_hash.to_le_bytes(), block.to_le_bytes()].as_flattened())
    }

    /// Returns the prefix and the block of the first key that a scan in `direction` from `bound` could return.
    fn locate_bound(self, bound: &[u8], direction: Direction) -> Option<(&[u8], i64)> {
        let (prefix, rest) = self.split_prefix(bound)?;
        if !self.is_block {
            return Some((prefix, 0));
        }
        let is_value_excluded = direction == Direction::Backward && split_first_component(rest)?.1.is_empty();
        Some((prefix, decode_first_int(rest)?.checked_sub(is_value_excluded.into())? >> BLOCK_BITS))
    }

    /// Returns the hash of the scope that contains `key`, if there is one.
    pub fn hash_scope(self, key: &[u8]) -> Option<u32> {
        self.locate_bound(key, Direction::Forward).map(|(prefix, block)| self.hash_block(prefix, block))
    }

    /// Returns the hash under which the start of a scan of `range` is cached. For the whole table, whose scope is never
    /// listed, that depends on the bound.
    pub fn hash_scan_start(self, range: &KeyRange, direction: Direction) -> Option<u32> {
        let bound = if direction == Direction::Forward { &range.start } else { &range.end };
        let (prefix, block) =
            if self.is_whole_table() { (&bound[..], 0) } else { self.locate_bound(bound, direction)? };
        Some(self.hash_block(prefix, block))
    }

    /// Divides `range`, which must lie in one scope of this kind, into the largest number of scopes that the limit allows.
    /// Returns their kind and the parts, ascending.
    pub fn split_range(self, range: &KeyRange) -> (Self, SmallVec<[KeyRange; 1]>) {
        let kind = Self { is_block: true, ..self };
        let first = kind.locate_bound(&range.start, Direction::Forward);
        match first.zip(kind.locate_bound(&range.end, Direction::Backward)) {
            Some(((prefix, first_block), (_, last_block))) if last_block - first_block < MAX_BLOCK_COUNT as i64 => {
                let get_start = |block: i64| {
                    KeyBuilder::new()
                        .push_encoded(prefix)
                        .push_int(block << BLOCK_BITS, SortOrder::ASCENDING)
                        .to_bytes()
                };
                let get_part = |block| KeyRange {
                    start: if block == first_block { range.start.clone() } else { get_start(block) },
                    end: if block == last_block { range.end.clone() } else { get_start(block + 1) },
                };
                (kind, (first_block..=last_block).map(get_part).collect())
            }
            _ => (self, smallvec![range.clone()]),
        }
    }
}

/// Like [`crate::changed_keys::FollowChanges`], with the changes to the scopes of `kinds`. Needs cluster version 6.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowScopes {
    pub after: Lsn,
    /// The request replaces the previous one that had this value.
    pub follower_id: u64,
    /// Ascending.
    pub kinds: Vec<ScopeKind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeChange {
    /// The distance from the commit to the reply's position.
    pub age: u64,
    /// Into [`FollowScopes::kinds`].
    pub kind_index: usize,
    #[serde(with = "postcard::fixint::le")]
    pub hash: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeChanges {
    /// The indexes of the kinds in which any scope may have changed, ascending.
    pub invalidated_indexes: Vec<usize>,
    /// In log order.
    pub scopes: Vec<ScopeChange>,
}

#[derive(Clone, Copy)]
struct Watch {
    kind: ScopeKind,
    /// The kind is recorded above this position.
    start_lsn: Lsn,
    /// Each commit above this position has been recorded by its scopes.
    listed_lsn: Lsn,
}

/// The leader's history of the written scopes, for the kinds that have a subscriber.
pub struct ScopeLog {
    capacity: usize,
    /// Ascending by kind.
    watches: Vec<Watch>,
    /// By the hash of a scope, its last write. It is empty until a kind is watched.
    write_lsns: Vec<Lsn>,
    /// No entry above this position was removed.
    base_lsn: Lsn,
    /// A missing hash stands for every scope of the kind.
    entries: VecDeque<(Lsn, ScopeKind, Option<u32>)>,
}

impl ScopeLog {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, watches: Vec::new(), write_lsns: Vec::new(), base_lsn: Lsn::ZERO, entries: VecDeque::new() }
    }

    fn find_watch(&self, kind: ScopeKind) -> Option<Watch> {
        self.watches.binary_search_by_key(&kind, |watch| watch.kind).ok().map(|index| self.watches[index])
    }

    /// Records only the ascending `kinds` from now on. `lsn` is that of the last commit that was pushed, or higher.
    pub fn set_watched_kinds(&mut self, kinds: impl Iterator<Item = ScopeKind>, lsn: Lsn) {
        let get_watch = |kind| self.find_watch(kind).unwrap_or(Watch { kind, start_lsn: lsn, listed_lsn: lsn });
        self.watches = kinds.map(get_watch).collect();
        self.write_lsns.resize(if self.watches.is_empty() { 0 } else { WRITE_SLOT_COUNT }, Lsn::ZERO);
    }

    fn find_table_watches(&self, table: TableId) -> std::ops::Range<usize> {
        let start = self.watches.partition_point(|watch| watch.kind.table < table);
        start..start + self.watches[start..].iter().take_while(|watch| watch.kind.table == table).count()
    }

    /// Returns whether a commit that writes `tables` must be passed to [`Self::push_commit`].
    #[inline]
    pub fn is_watching(&self, tables: &[TableId]) -> bool {
        !self.watches.is_empty() && tables.iter().any(|&table| !self.find_table_watches(table).is_empty())
    }

    /// `lsn` must increase.
    pub fn push_commit(&mut self, lsn: Lsn, commit: &Commit) {
        for index in
            commit.tables.iter().flat_map(|&table| self.find_table_watches(table)).collect::<SmallVec<[_; 8]>>()
        {
            let kind = self.watches[index].kind;
            if !commit.is_plain() || kind.is_whole_table() {
                self.watches[index].listed_lsn = lsn;
                self.push_entry((lsn, kind, None));
                continue;
            }
            let writes = commit.writes.iter().filter(|write| write.table == kind.table);
            for hash in writes.filter_map(|write| kind.hash_scope(write.key)) {
                self.write_lsns[hash as usize % WRITE_SLOT_COUNT] = lsn;
                self.push_entry((lsn, kind, Some(hash)));
            }
        }
    }

    fn push_entry(&mut self, entry: (Lsn, ScopeKind, Option<u32>)) {
        if self.entries.back() == Some(&entry) {
            return;
        }
        if self.entries.len() == self.capacity
            && let Some((lsn, ..)) = self.entries.pop_front()
        {
            self.base_lsn = lsn;
        }
        self.entries.push_back(entry);
    }

    /// Returns whether `read`, of a row or of a scope, still holds. `changes` must have the same commits.
    #[inline]
    pub fn is_read_current(&self, read: &CachedRead, changes: &RecentChanges) -> bool {
        let Some(kind) = ScopeKind::from_read(read) else { return changes.is_unchanged(read) };
        changes.get_last_write_lsn(read.table) <= read.valid_lsn
            || self.find_watch(kind).is_some_and(|watch| {
                watch.listed_lsn.max(self.write_lsns[read.key_hash as usize % WRITE_SLOT_COUNT]) <= read.valid_lsn
            })
    }

    /// Returns the changes in `(after, through]` to the ascending `kinds`. `tables` must have every commit through `through`.
    pub fn get_changes(&self, kinds: &[ScopeKind], after: Lsn, through: Lsn, tables: &RecentChanges) -> ScopeChanges {
        let mut changes = ScopeChanges::default();
        if kinds.is_empty() {
            return changes;
        }
        let is_recorded = |kind| self.find_watch(kind).is_some_and(|watch| watch.start_lsn.max(self.base_lsn) <= after);
        let is_missing = |kind: ScopeKind| tables.get_last_write_lsn(kind.table) > after && !is_recorded(kind);
        changes.invalidated_indexes.extend((0..kinds.len()).filter(|&index| is_missing(kinds[index])));
        let first_index = self.entries.partition_point(|&(lsn, ..)| lsn <= after);
        for &(lsn, kind, hash) in self.entries.range(first_index..).take_while(|&&(lsn, ..)| lsn <= through) {
            match (kinds.binary_search(&kind), hash) {
                (Ok(kind_index), Some(hash)) => {
                    changes.scopes.push(ScopeChange { age: through.0 - lsn.0, kind_index, hash })
                }
                (Ok(kind_index), None) => changes.invalidated_indexes.push(kind_index),
                (Err(_), _) => {}
            }
        }
        changes.invalidated_indexes.sort_unstable();
        changes.invalidated_indexes.dedup();
        changes
    }
}
