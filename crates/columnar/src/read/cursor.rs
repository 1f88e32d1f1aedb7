//! Reads one file for an ordered scan.
//!
//! A cursor starts with single pages from the cache and then doubles its reads, so a scan that stops early has read
//! little and a long one makes few requests. Each read is fetched and decoded by a task of its own.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Direction, Result};

use super::block::{Output, Selection};
use super::packed_rows::{PackedRows, SortedRows};
use super::row_group::RowGroupReader;
use super::scan::{flatten_task_result, may_match};
use crate::format::directory::Directory;
use crate::{ColumnRange, DataFile};

/// The number of key pages that a cursor reads one by one, through the cache.
const CACHED_PAGE_COUNT: usize = 4;
const MAX_READ_PAGE_COUNT: usize = 64;
/// Shorter reads let several cores decode one row group.
const LONG_SCAN_READ_PAGE_COUNT: usize = 16;
/// A backward read is decoded at once, so it is kept shorter.
const MAX_BACKWARD_READ_PAGE_COUNT: usize = 8;
const MAX_READ_BYTES: u64 = 4 << 20;
const MAX_PREFETCH_COUNT: u64 = 8;

/// In scan order. Those that a task has not decoded are decoded when they are reached.
type BlockQueue = Box<dyn Iterator<Item = Result<PackedRows>> + Send>;

/// What all cursors of a scan share.
pub(super) struct CursorPlan {
    pub selection: Arc<Selection>,
    pub direction: Direction,
    pub ranges: Vec<ColumnRange>,
    pub is_long: bool,
}

/// The visible rows of one file, in scan order.
pub(super) struct Cursor {
    plan: Arc<CursorPlan>,
    pub file: Arc<DataFile>,
    /// With the row groups that are not opened yet.
    directory: Option<(Arc<Directory>, Range<usize>)>,
    /// With the key pages that are not read yet.
    row_group: Option<(RowGroupReader, Range<usize>)>,
    read_page_count: usize,
    max_read_bytes: u64,
    prefetches: VecDeque<(AbortOnDropHandle<Result<BlockQueue>>, Option<OwnedSemaphorePermit>)>,
    blocks: BlockQueue,
    /// With the index of the next row, which exists.
    buffer: Option<(Arc<PackedRows>, usize)>,
}

impl Cursor {
    pub fn new(plan: Arc<CursorPlan>, file: Arc<DataFile>) -> Self {
        Self {
            plan,
            file,
            directory: None,
            row_group: None,
            read_page_count: 0,
            max_read_bytes: MAX_READ_BYTES,
            prefetches: VecDeque::new(),
            blocks: Box::new(std::iter::empty()),
            buffer: None,
        }
    }

    pub fn get_last_buffered_key(&self) -> Option<&[u8]> {
        let (packed, _) = self.buffer.as_ref()?;
        Some(packed.get_key(packed.rows.last()?))
    }

    pub fn has_rows(&self) -> bool {
        self.buffer.is_some()
    }

    /// Moves the buffered rows at or before `bound` to `output`.
    pub fn take_rows_through(&mut self, bound: &[u8], output: &mut SortedRows) {
        let Some((packed, start)) = &mut self.buffer else { return };
        let end =
            packed.rows.partition_point(|row| self.plan.direction.compare_keys(packed.get_key(row), bound).is_le());
        output.add_rows(packed, *start..end);
        *start = end.max(*start);
        if end == packed.rows.len() {
            self.buffer = None;
        }
    }

    /// Leaves the buffer empty only at the end of the file. `budget_bytes` bounds the reads in flight, and again the
    /// rows that they decode ahead.
    pub async fn fill_buffer(&mut self, budget_bytes: u64) -> Result<()> {
        let prefetch_count =
            if self.plan.is_long { budget_bytes.div_ceil(MAX_READ_BYTES).clamp(1, MAX_PREFETCH_COUNT) } else { 1 };
        self.max_read_bytes = (budget_bytes / prefetch_count).min(MAX_READ_BYTES);
        while self.buffer.is_none() {
            if let Some(packed) = self.blocks.next().transpose()? {
                self.buffer = (!packed.rows.is_empty()).then(|| (Arc::new(packed), 0));
            } else if self.read_page_count < CACHED_PAGE_COUNT && !self.plan.is_long {
                let Some((group, key_pages)) = self.take_key_pages(1).await? else { break };
                let block = self.plan.selection.read_key_page(&group, key_pages.start).await?;
                let packed = block.map(|block| block.pack_rows(&self.plan.ranges, self.plan.direction));
                self.blocks = Box::new(packed.into_iter());
            } else {
                self.start_prefetches(prefetch_count).await?;
                let Some((prefetch, _permit)) = self.prefetches.pop_front() else { break };
                self.blocks = flatten_task_result(prefetch.await)?;
                self.start_prefetches(prefetch_count).await?;
            }
        }
        Ok(())
    }

    /// Starts reading the next pages in the background, until `prefetch_count` reads are in flight or the file ends.
    async fn start_prefetches(&mut self, prefetch_count: u64) -> Result<()> {
        while (self.prefetches.len() as u64) < prefetch_count {
            // All scans of the process share the budget for reads beyond a cursor's first.
            let reader = self.plan.selection.view.get_reader();
            let permit = match self.prefetches.is_empty() {
                true => None,
                false => match reader.try_reserve_prefetch(2 * self.max_read_bytes) {
                    None => break,
                    permit => permit,
                },
            };
            let page_count = match self.plan.direction {
                Direction::Backward => MAX_BACKWARD_READ_PAGE_COUNT,
                Direction::Forward if prefetch_count > 1 => LONG_SCAN_READ_PAGE_COUNT,
                Direction::Forward if self.plan.is_long => MAX_READ_PAGE_COUNT,
                Direction::Forward => (2 * self.read_page_count).min(MAX_READ_PAGE_COUNT),
            };
            let Some((group, key_pages)) = self.take_key_pages(page_count).await? else { break };
            let read = read_pages(self.plan.clone(), group, key_pages, self.max_read_bytes as usize);
            self.prefetches.push_back((AbortOnDropHandle::new(tokio::spawn(read)), permit));
        }
        Ok(())
    }

    /// Returns the next key pages of the range: at least one, and at most `page_count`.
    async fn take_key_pages(&mut self, mut page_count: usize) -> Result<Option<(RowGroupReader, Range<usize>)>> {
        while self.row_group.as_ref().is_none_or(|(_, key_pages)| key_pages.is_empty()) {
            if !self.open_next_row_group().await? {
                return Ok(None);
            }
        }
        let (group, key_pages) = self.row_group.as_mut().expect("a row group is open");
        loop {
            let (taken, rest) = split_range(key_pages, page_count, self.plan.direction);
            let get_size = || {
                let columns = self.plan.selection.choose_columns(group, Output::Rows);
                group.get_stored_bytes(&columns, group.get_key_page_rows(taken.clone()))
            };
            if taken.len() == 1 || get_size() <= self.max_read_bytes {
                *key_pages = rest;
                self.read_page_count += taken.len();
                return Ok(Some((group.clone(), taken)));
            }
            page_count = taken.len() / 2;
        }
    }

    async fn open_next_row_group(&mut self) -> Result<bool> {
        let (reader, range) = (self.plan.selection.view.get_reader(), &self.plan.selection.key_range);
        let (directory, group_indexes) = match &mut self.directory {
            Some(opened) => opened,
            unopened => {
                let directory = reader.load_directory(&self.file.info).await?;
                let group_indexes = directory.find_row_groups(range);
                unopened.insert((directory, group_indexes))
            }
        };
        let is_needed = |&index: &usize| {
            let group = &directory.row_groups[index];
            may_match(&self.plan.ranges, &group.statistics, group.row_count as u64, group.has_exceptional_values)
        };
        let next_index = match self.plan.direction {
            Direction::Forward => group_indexes.find(is_needed),
            Direction::Backward => group_indexes.rfind(is_needed),
        };
        let Some(group_index) = next_index else { return Ok(false) };
        let group = RowGroupReader::open(reader, &self.file.info, directory, group_index).await?;
        let key_pages = group.find_key_pages(range);
        self.row_group = Some((group, key_pages));
        Ok(true)
    }
}

/// Fetches `key_pages`, and decodes their leading rows up to about `max_decoded_bytes`.
async fn read_pages(
    plan: Arc<CursorPlan>,
    group: RowGroupReader,
    key_pages: Range<usize>,
    max_decoded_bytes: usize,
) -> Result<BlockQueue> {
    let rows = group.get_key_page_rows(key_pages);
    let blocks = plan.selection.clone().fetch_blocks(group, rows, Output::Rows).await?;
    let direction = plan.direction;
    let mut blocks = blocks.map(move |block| block?.pack_rows(&plan.ranges, direction));
    if direction == Direction::Backward {
        return Ok(Box::new(blocks.collect::<Vec<_>>().into_iter().rev()));
    }
    let (mut decoded, mut decoded_bytes) = (Vec::new(), 0);
    while decoded_bytes < max_decoded_bytes
        && let Some(packed) = blocks.next().transpose()?
    {
        decoded_bytes += packed.get_memory_bytes();
        decoded.push(Ok(packed));
    }
    Ok(Box::new(decoded.into_iter().chain(blocks)))
}

/// Returns the first `count` items of `range` in scan order, and the rest.
fn split_range(range: &Range<usize>, count: usize, direction: Direction) -> (Range<usize>, Range<usize>) {
    let count = count.min(range.len());
    match direction {
        Direction::Forward => (range.start..range.start + count, range.start + count..range.end),
        Direction::Backward => (range.end - count..range.end, range.start..range.end - count),
    }
}
