//! Merges the pages of several layers into one ordered stream of versions.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use waterline_types::{Direction, KeyRange, Lsn, Result, SHARD_COUNT, ShardId, ShardSet, TableId};

use super::DiskAccess;
use super::page::{Entry, Page};

pub type PageIterator = Box<dyn Iterator<Item = Result<Arc<Page>>> + Send>;

/// Selects the versions in (`base_lsn`, `lsn`] of the keys in `range`.
#[derive(Clone, Debug)]
pub struct ScanBounds {
    pub table: TableId,
    /// Not empty.
    pub range: KeyRange,
    pub direction: Direction,
    pub shards: ShardSet,
    pub base_lsn: Lsn,
    pub lsn: Lsn,
    /// Of a key's versions at or below this LSN, only the newest is selected. It is at most `lsn`, and a backward
    /// scan requires that they are equal.
    pub retained_lsn: Lsn,
    pub disk_access: DiskAccess,
}

impl ScanBounds {
    /// Returns the bounds of a blocking forward scan of all keys, with a base of 0.
    pub fn for_table(table: TableId, shards: ShardSet, lsn: Lsn, retained_lsn: Lsn) -> Self {
        Self {
            table,
            range: KeyRange::ALL,
            direction: Direction::Forward,
            shards,
            base_lsn: Lsn::ZERO,
            lsn,
            retained_lsn,
            disk_access: DiskAccess::Blocking,
        }
    }
}

/// A position in one layer. It is always on a selected version.
pub struct Cursor {
    pages: PageIterator,
    bounds: Arc<ScanBounds>,
    page: Arc<Page>,
    entry_index: usize,
    remaining_indexes: Range<usize>,
}

impl Cursor {
    /// Returns `None` if no version is selected.
    pub fn open(pages: PageIterator, bounds: Arc<ScanBounds>) -> Result<Option<Self>> {
        let page = Arc::new(Page::decode(bytes::Bytes::new(), Lsn::ZERO)?);
        let mut cursor = Self { pages, bounds, page, entry_index: 0, remaining_indexes: 0..0 };
        Ok(cursor.move_to_next()?.then_some(cursor))
    }

    #[inline]
    fn get_entry(&self) -> Entry<'_> {
        self.page.get_entry(self.entry_index)
    }

    /// Returns false at the end of the layer.
    fn move_to_next(&mut self) -> Result<bool> {
        let bounds = &*self.bounds;
        let has_all_shards = bounds.shards.len() == SHARD_COUNT;
        loop {
            let is_selected = |index: &usize| {
                let entry = self.page.get_entry(*index);
                (bounds.base_lsn < entry.lsn && entry.lsn <= bounds.lsn)
                    && (has_all_shards || bounds.shards.contains(ShardId::for_key(entry.key)))
            };
            let next_index = match bounds.direction {
                Direction::Forward => self.remaining_indexes.find(is_selected),
                Direction::Backward => self.remaining_indexes.rfind(is_selected),
            };
            if let Some(index) = next_index {
                self.entry_index = index;
                return Ok(true);
            }
            let Some(page) = self.pages.next().transpose()? else { return Ok(false) };
            self.remaining_indexes =
                page.seek_entry(&bounds.range.start, Lsn::MAX)..page.seek_entry(&bounds.range.end, Lsn::MAX);
            self.page = page;
        }
    }
}

/// Cursors sorted so that the last one has the next version. Layers often supply long runs of keys, which makes
/// insertion from the end cheaper than a heap.
struct CursorQueue<'a, F> {
    cursors: Vec<Cursor>,
    /// In the same order, by their first keys.
    unopened_sources: Vec<(&'a [u8], F)>,
    direction: Direction,
}

impl<F: FnOnce() -> Result<Option<Cursor>>> CursorQueue<'_, F> {
    #[inline]
    fn open_reached_sources(&mut self) -> Result<()> {
        while let Some((_, open_cursor)) = self.unopened_sources.pop_if(|(first_key, _)| {
            self.cursors.last().is_none_or(|next| self.direction.compare_keys(first_key, next.get_entry().key).is_le())
        }) {
            if let Some(cursor) = open_cursor()? {
                self.cursors.push(cursor);
                self.restore_order();
            }
        }
        Ok(())
    }

    fn restore_order(&mut self) {
        for index in (1..self.cursors.len()).rev() {
            let (entry, other) = (self.cursors[index].get_entry(), self.cursors[index - 1].get_entry());
            if entry.is_before(other.key, other.lsn) == (self.direction == Direction::Forward) {
                break;
            }
            self.cursors.swap(index, index - 1);
        }
    }

    fn advance_first(&mut self) -> Result<()> {
        if self.cursors.last_mut().map_or(Ok(false), Cursor::move_to_next)? {
            self.restore_order();
        } else {
            self.cursors.pop();
        }
        self.open_reached_sources()
    }
}

/// Calls `visit` with each version that `bounds` selects, in scan order, until it breaks. A version that several
/// layers hold is visited once.
///
/// A source is its first key in scan order and a function that opens it, which is called only if the scan reaches that key.
pub fn merge_cursors(
    mut sources: Vec<(&[u8], impl FnOnce() -> Result<Option<Cursor>>)>,
    bounds: &ScanBounds,
    mut visit: impl FnMut(Entry<'_>) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    sources.sort_unstable_by(|(left, _), (right, _)| bounds.direction.compare_keys(right, left));
    let mut queue = CursorQueue { cursors: Vec::new(), unopened_sources: sources, direction: bounds.direction };
    queue.open_reached_sources()?;
    let Some(cursor) = queue.cursors.last() else { return Ok(ControlFlow::Continue(())) };
    // A version is visited once its successor is known, because a backward scan meets a key's newest version last.
    let (mut pending_page, mut pending_index) = (Arc::clone(&cursor.page), cursor.entry_index);
    loop {
        queue.advance_first()?;
        let pending = pending_page.get_entry(pending_index);
        let Some(cursor) = queue.cursors.last() else { return visit(pending) };
        let next = cursor.get_entry();
        let is_same_key = next.key == pending.key;
        let is_forward = bounds.direction == Direction::Forward;
        if is_same_key && is_forward && (pending.lsn <= bounds.retained_lsn || pending.lsn == next.lsn) {
            continue;
        }
        if (is_forward || !is_same_key) && visit(pending)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        if !Arc::ptr_eq(&pending_page, &cursor.page) {
            pending_page = Arc::clone(&cursor.page);
        }
        pending_index = cursor.entry_index;
    }
}
