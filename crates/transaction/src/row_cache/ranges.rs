//! Reads the entries that hold all rows of a key range, and so also show which keys are absent.
//!
//! **Invariant.** An entry lies in one [scope](waterline_protocol::key_scopes), and has the rows of its range at every position
//! that [`RowCache::is_range_valid`] accepts. Before the cache's position passes a write, the writer ends the entries of the
//! write's scope or raises the floor of their kind.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use smallvec::SmallVec;
use waterline_protocol::key_scopes::{MAX_BLOCK_COUNT, MAX_SCOPE_DEPTH, ScopeKind};
use waterline_types::validation_set::CachedRead;
use waterline_types::{ColumnMask, Direction, KeyRange, Lsn, TableId, varint};

use super::{
    CONTENTION_WINDOW, Conflict, ENTRY_HEADER_WORDS, EntryHeader, KIND_FLOORS_INDEX, KIND_HITS_INDEX, KIND_SLOT_COUNT,
    RowCache, SCOPE_VALIDATION_INDEX,
};
use crate::row_batch::RowBatchBuilder;
use crate::{RowBatch, RowRef, ScanOptions};

/// A scan reads further entries until it has this many rows, or as many as it expects.
const MIN_BATCH_ROWS: usize = 16;

/// The body of an entry is the kind's depth and whether it is a block, the range's bounds, and the rows in ascending order.
pub(super) struct RangeEntry {
    pub kind: ScopeKind,
    pub range: KeyRange,
    pub rows: Bytes,
}

impl RangeEntry {
    pub fn encode_body(&self) -> Vec<u8> {
        let mut body = vec![self.kind.depth, self.kind.is_block.into()];
        varint::write_bytes(&mut body, &self.range.start);
        varint::write_bytes(&mut body, &self.range.end);
        body.extend_from_slice(&self.rows);
        body
    }

    fn decode_body(table: TableId, body: Bytes) -> Option<Self> {
        let (&[depth, is_block], mut rest) = body.split_first_chunk()?;
        let (start, end) = (varint::read_bytes(&mut rest)?, varint::read_bytes(&mut rest)?);
        let range = KeyRange { start: body.slice_ref(start), end: body.slice_ref(end) };
        Some(Self { kind: ScopeKind { table, depth, is_block: is_block != 0 }, range, rows: body.slice_ref(rest) })
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = RowRef<'_>> {
        RowRef::decode_all(&self.rows)
    }

    fn has_scan_start(&self, range: &KeyRange, direction: Direction) -> bool {
        match direction {
            Direction::Forward => self.range.contains(&range.start),
            Direction::Backward => self.range.start < range.end && range.end <= self.range.end,
        }
    }
}

/// An intact entry, and where it is.
pub(super) struct StoredRange<'a> {
    pub slot: &'a AtomicU64,
    pub offset: u64,
    pub header: EntryHeader,
    pub entry: RangeEntry,
}

/// The first rows of a scan.
pub struct CachedRows {
    pub rows: RowBatch,
    /// The keys that follow. Unless it is empty, `rows` has at least as many rows as the scan expects.
    pub remaining_range: KeyRange,
    /// The scopes that `rows` depend on.
    pub reads: SmallVec<[CachedRead; 4]>,
}

impl ScanOptions {
    /// Returns whether the scan's result is a function of its range and position alone.
    pub fn is_cacheable(&self) -> bool {
        self.shared_id.is_none() && !self.is_sample
    }

    pub(super) fn get_column_mask(&self) -> ColumnMask {
        let get_mask = |columns: &Vec<u16>| ColumnMask::for_columns(columns.iter().map(|&column| column.into()));
        self.columns.as_ref().map_or(ColumnMask::ALL, get_mask)
    }
}

pub(super) fn get_kind_slot(kind: ScopeKind) -> usize {
    let depth_index = kind.table.0 as usize * (usize::from(MAX_SCOPE_DEPTH) + 1) + usize::from(kind.depth);
    (2 * depth_index + usize::from(kind.is_block)) % KIND_SLOT_COUNT
}

impl RowCache {
    pub(super) fn get_kind_floor(&self, kind: ScopeKind) -> &AtomicU64 {
        &self.get_words()[KIND_FLOORS_INDEX + get_kind_slot(kind)]
    }

    pub(super) fn get_hit_counts(&self) -> &[AtomicU64] {
        &self.get_words()[KIND_HITS_INDEX..][..KIND_SLOT_COUNT]
    }

    /// Entries of `kind` that were read below the result are invalid.
    pub(super) fn get_range_floor(&self, kind: ScopeKind) -> Lsn {
        let floors = [self.get_kind_floor(kind), self.get_table_floor(kind.table)];
        floors.into_iter().map(|floor| Lsn(floor.load(Ordering::Relaxed))).fold(self.get_schema_lsn(), Lsn::max)
    }

    /// The cache's position must have reached `lsn` before `header` was read.
    pub(super) fn is_range_valid(&self, header: &EntryHeader, kind: ScopeKind, lsn: Lsn) -> bool {
        (self.get_range_floor(kind)..=lsn).contains(&header.read_lsn) && lsn < header.version_lsn
    }

    /// Iterates over the range entries of `table` with `hash`, valid or not.
    pub(super) fn iter_ranges(&self, table: TableId, hash: u32) -> impl Iterator<Item = StoredRange<'_>> {
        self.iter_tagged_slots(hash).filter_map(move |(slot, offset)| {
            let header = self.read_header(offset);
            let is_match = header.is_range && header.table == table && header.key_hash == hash;
            let body = is_match.then(|| self.copy_bytes(offset + ENTRY_HEADER_WORDS, header.row_bytes))?;
            let entry = self.is_intact(offset).then(|| RangeEntry::decode_body(table, body))??;
            Some(StoredRange { slot, offset, header, entry })
        })
    }

    /// Returns the first committed rows of a scan at `lsn`, if the cache has all rows or as many as the scan expects.
    pub fn read_range(&self, table: TableId, range: &KeyRange, options: &ScanOptions, lsn: Lsn) -> Option<CachedRows> {
        // The position is loaded first: every change at or below it is then visible.
        if !options.is_cacheable() || lsn > self.get_position() {
            return None;
        }
        let kind = ScopeKind::for_range(table, range);
        let read_scopes = |kind| self.read_scopes(kind, range.clone(), options, lsn);
        read_scopes(ScopeKind { is_block: true, ..kind }).or_else(|| read_scopes(kind))
    }

    /// Like `read_range` at the cache's position, if the result's reads can be validated and are likely to pass.
    pub(crate) fn read_newest_range(
        &self,
        table: TableId,
        range: &KeyRange,
        options: &ScanOptions,
    ) -> Option<CachedRows> {
        if self.get_words()[SCOPE_VALIDATION_INDEX].load(Ordering::Relaxed) == 0 {
            return None;
        }
        let is_contended =
            |read: &CachedRead| self.has_conflict_within(|| read.key_hash, Conflict::Read, CONTENTION_WINDOW);
        self.read_range(table, range, options, self.get_position())
            .filter(|cached| !cached.reads.iter().any(is_contended))
    }

    /// Lets speculations read ranges. The cluster's version must be at least 6.
    pub fn enable_scope_validation(&self) {
        self.get_words()[SCOPE_VALIDATION_INDEX].store(1, Ordering::Relaxed);
    }

    /// Returns whether `key` is known to have no row at `lsn`.
    pub(crate) fn is_key_absent(&self, table: TableId, key: &[u8], lsn: Lsn) -> bool {
        let cached = self.read_range(table, &KeyRange::for_key(key), &ScanOptions::default(), lsn);
        cached.is_some_and(|cached| cached.rows.is_empty())
    }

    fn read_scopes(&self, kind: ScopeKind, mut range: KeyRange, options: &ScanOptions, lsn: Lsn) -> Option<CachedRows> {
        let (direction, columns) = (options.direction, options.get_column_mask());
        let expected_count = options.row_count_hint.map_or(usize::MAX, |count| count.max(1) as usize);
        let (mut builder, mut row_count, mut reads) = (RowBatchBuilder::default(), 0, SmallVec::new());
        for _ in 0..2 * MAX_BLOCK_COUNT {
            let is_usable = |StoredRange { header, entry, .. }: &StoredRange<'_>| {
                entry.has_scan_start(&range, direction)
                    && !header.changed_columns.intersects(columns)
                    && self.is_range_valid(header, entry.kind, lsn)
            };
            let hash = kind.hash_scan_start(&range, direction);
            let stored = hash.and_then(|hash| self.iter_ranges(kind.table, hash).find(is_usable));
            let Some(StoredRange { slot, offset, header, entry }) = stored else { break };
            self.record_reference(slot, offset);
            reads.push(entry.kind.build_read(header.key_hash, lsn));
            let rows = entry.iter_rows().filter(|row| range.contains(row.key)).inspect(|_| row_count += 1);
            if direction == Direction::Forward {
                rows.for_each(|row| builder.push(row));
                range.start = entry.range.end.clone();
            } else {
                Vec::from_iter(rows).into_iter().rev().for_each(|row| builder.push(row));
                range.end = entry.range.start.clone();
            }
            if range.is_empty() || row_count >= expected_count.max(MIN_BATCH_ROWS) {
                break;
            }
        }
        (range.is_empty() || row_count >= expected_count).then(|| {
            self.get_hit_counts()[get_kind_slot(kind)].fetch_add(1, Ordering::Relaxed);
            CachedRows { rows: builder.finish(), remaining_range: range, reads }
        })
    }
}
