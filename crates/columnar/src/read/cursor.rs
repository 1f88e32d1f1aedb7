//! Reads one file for an ordered scan.
//!
//! A cursor starts with row blocks or single pages from the cache and then doubles its reads, so a scan that stops early has read
//! little and a long one makes few requests. Each read is fetched and decoded by a task of its own.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Direction, Result};

use super::block::{MAX_BLOCK_BYTES, Output, Selection, remove_rows_through};
use super::packed_rows::{PackedRows, SortedRows};
use super::row_blocks::BlockReader;
use super::row_group::{Access, RowGroupReader};
use super::scan::{flatten_task_result, may_match};
use super::spill::MergeBudget;
use crate::format::directory::Directory;
use crate::{ColumnRange, DataFile};

/// The number of reads that a cursor makes through the cache, of one key page or a few row blocks each.
const CACHED_READ_COUNT: usize = 4;
/// Doubles with each read.
const FIRST_READ_BLOCK_COUNT: usize = 3;
const MIN_READ_ROW_COUNT: usize = 32 << 10;
const MAX_READ_ROW_COUNT: usize = 256 << 10;
/// Shorter reads let several cores decode one row group.
const LONG_SCAN_READ_ROW_COUNT: usize = 64 << 10;
/// A backward read is decoded at once, to about this size at most.
const MAX_BACKWARD_DECODED_BYTES: u64 = 8 << 20;
/// The size of a read that exceeds the process's budget.
const UNBUDGETED_READ_BYTES: u64 = 512 << 10;
const MIN_BLOCK_BYTES: u64 = 256 << 10;
pub(super) const MAX_READ_BYTES: u64 = 4 << 20;
const MAX_PREFETCH_COUNT: u64 = 8;
/// A cursor with a smaller share of its merge's budget has no room for decoders or whole pages. See [`MergeBudget`].
const MIN_STREAMING_BUDGET_BYTES: u64 = 2 << 20;

/// In scan order. Those that a task has not decoded are decoded when they are reached.
pub(super) type BlockQueue = Box<dyn Iterator<Item = Result<PackedRows>> + Send>;

/// What all cursors of a scan share.
pub(super) struct CursorPlan {
    pub selection: Arc<Selection>,
    pub direction: Direction,
    pub ranges: Vec<ColumnRange>,
    pub is_long: bool,
    /// The caller accounts for the memory of the reads.
    pub has_own_budget: bool,
    pub budget: MergeBudget,
}

/// The visible rows of one file, in scan order.
pub(super) struct Cursor {
    plan: Arc<CursorPlan>,
    pub file: Arc<DataFile>,
    /// With the row groups that are not opened yet.
    directory: Option<(Arc<Directory>, Range<usize>)>,
    group_index: usize,
    /// `None` until a read needs the pages of row group `group_index`.
    row_group: Option<RowGroupReader>,
    unread_rows: Range<usize>,
    read_count: usize,
    max_read_bytes: u64,
    /// The size of the blocks to which the cursor's reads may be spilled.
    spilled_block_bytes: Option<u64>,
    prefetches: VecDeque<(AbortOnDropHandle<Result<BlockQueue>>, Option<OwnedSemaphorePermit>)>,
    blocks: BlockQueue,
    blocks_permit: Option<OwnedSemaphorePermit>,
    /// With the index of the next row, which exists.
    buffer: Option<(Arc<PackedRows>, usize)>,
}

impl Cursor {
    pub fn new(plan: Arc<CursorPlan>, file: Arc<DataFile>) -> Self {
        Self {
            plan,
            file,
            directory: None,
            group_index: 0,
            row_group: None,
            unread_rows: 0..0,
            read_count: 0,
            max_read_bytes: MAX_READ_BYTES,
            spilled_block_bytes: None,
            prefetches: VecDeque::new(),
            blocks: Box::new(std::iter::empty()),
            blocks_permit: None,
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
        self.spilled_block_bytes = (budget_bytes < MIN_STREAMING_BUDGET_BYTES).then_some(budget_bytes / 2);
        while self.buffer.is_none() {
            if let Some(packed) = self.blocks.next().transpose()? {
                self.buffer = (!packed.rows.is_empty()).then(|| (Arc::new(packed), 0));
            } else if self.read_count < CACHED_READ_COUNT && !self.plan.is_long {
                self.blocks = Box::new(std::iter::empty());
                let Some(blocks) = self.read_through_cache().await? else { break };
                self.blocks = blocks;
            } else {
                self.blocks = Box::new(std::iter::empty());
                self.blocks_permit = None;
                self.start_prefetches(prefetch_count, true).await?;
                let Some((prefetch, permit)) = self.prefetches.pop_front() else { break };
                self.blocks = flatten_task_result(prefetch.await)?;
                self.blocks_permit = permit;
                self.start_prefetches(prefetch_count, false).await?;
            }
        }
        Ok(())
    }

    /// Returns `None` at the end of the file.
    async fn read_through_cache(&mut self) -> Result<Option<BlockQueue>> {
        if self.unread_rows.is_empty() && !self.select_next_row_group().await? {
            return Ok(None);
        }
        if self.row_group.is_none()
            && let Some(blocks) = self.read_row_blocks().await?
        {
            return Ok(Some(blocks));
        }
        let Some(group) = self.open_unread_rows(Access::Lookup).await? else { return Ok(None) };
        self.read_key_page(&group).await.map(Some)
    }

    /// Returns `None` if the next rows are not in row blocks.
    async fn read_row_blocks(&mut self) -> Result<Option<BlockQueue>> {
        let CursorPlan { selection, direction, budget, .. } = &*self.plan;
        let (directory, _) = self.directory.as_ref().expect("a row group is selected");
        let Some(blocks) = BlockReader::open(&selection.view, &self.file.info, directory, self.group_index) else {
            return Ok(None);
        };
        let block_count = FIRST_READ_BLOCK_COUNT << self.read_count;
        let _permit = match self.spilled_block_bytes {
            Some(_) => Some(
                budget.reserve_read((block_count as u64 * blocks.estimate_block_bytes()).min(MAX_BLOCK_BYTES)).await,
            ),
            None => None,
        };
        let Some(packed) = blocks.read_range(selection, &mut self.unread_rows, *direction, block_count).await? else {
            return Ok(None);
        };
        self.read_count += 1;
        self.queue_rows(Some(packed)).map(Some)
    }

    fn queue_rows(&self, packed: Option<PackedRows>) -> Result<BlockQueue> {
        let CursorPlan { selection, budget, .. } = &*self.plan;
        match self.spilled_block_bytes {
            Some(block_bytes) => {
                budget.store_blocks(selection.view.get_reader(), packed.into_iter().collect(), block_bytes)
            }
            None => Ok(Box::new(packed.into_iter().map(Ok))),
        }
    }

    async fn read_key_page(&mut self, group: &RowGroupReader) -> Result<BlockQueue> {
        let CursorPlan { selection, direction, ranges, budget, .. } = &*self.plan;
        let _permit = match self.spilled_block_bytes {
            Some(_) => {
                let (_, page_rows) = group.find_first_key_page(&self.unread_rows, *direction);
                let page_bytes = page_rows.len() as u64 * group.estimate_row_bytes();
                Some(budget.reserve_read(page_bytes.min(MAX_BLOCK_BYTES)).await)
            }
            None => None,
        };
        let block = selection.read_key_page(group, &mut self.unread_rows, *direction).await?;
        self.queue_rows(block.map(|block| block.pack_rows(ranges, *direction)).transpose()?)
    }

    /// Starts reading the next rows in the background, until `prefetch_count` reads are in flight, the file ends or the
    /// budget that all scans share is exhausted. If the consumer `is_waiting`, at least one read is then in flight.
    async fn start_prefetches(&mut self, prefetch_count: u64, is_waiting: bool) -> Result<()> {
        let plan = self.plan.clone();
        while (self.prefetches.len() as u64) < prefetch_count {
            let permit = plan.selection.view.get_reader().try_reserve_prefetch(2 * self.max_read_bytes);
            let is_budgeted = permit.is_some() || plan.has_own_budget;
            let max_bytes = if is_budgeted {
                self.max_read_bytes
            } else if is_waiting && self.prefetches.is_empty() {
                self.max_read_bytes.min(UNBUDGETED_READ_BYTES)
            } else {
                break;
            };
            let growing_row_count = MIN_READ_ROW_COUNT << self.read_count.saturating_sub(CACHED_READ_COUNT).min(8);
            let Some(group) = self.open_unread_rows(Access::Scan).await? else { break };
            let max_row_count = match plan.direction {
                _ if self.spilled_block_bytes.is_some() => group.count_rows_within(MAX_BLOCK_BYTES),
                Direction::Backward => MIN_READ_ROW_COUNT.min(group.count_rows_within(MAX_BACKWARD_DECODED_BYTES)),
                Direction::Forward if prefetch_count > 1 => LONG_SCAN_READ_ROW_COUNT,
                Direction::Forward if plan.is_long => MAX_READ_ROW_COUNT,
                Direction::Forward => growing_row_count.min(MAX_READ_ROW_COUNT),
            };
            let columns = plan.selection.choose_columns(&group, Output::Rows);
            let rows = group.limit_rows(&self.unread_rows, plan.direction, &columns, max_row_count, max_bytes);
            remove_rows_through(&mut self.unread_rows, &rows, plan.direction);
            let task = match self.spilled_block_bytes {
                Some(block_bytes) => tokio::spawn(read_and_store_rows(plan.clone(), group, rows, block_bytes)),
                None => {
                    tokio::spawn(read_rows(plan.clone(), group, rows, if is_budgeted { max_bytes as usize } else { 0 }))
                }
            };
            self.prefetches.push_back((AbortOnDropHandle::new(task), permit));
        }
        Ok(())
    }

    /// Counts a read, and returns the row group of `unread_rows`, which is then not empty.
    async fn open_unread_rows(&mut self, access: Access) -> Result<Option<RowGroupReader>> {
        while self.unread_rows.is_empty() || self.row_group.is_none() {
            if self.unread_rows.is_empty() && !self.select_next_row_group().await? {
                return Ok(None);
            }
            let (Selection { view, key_range, .. }, (directory, _)) =
                (&*self.plan.selection, self.directory.as_ref().expect("a row group is selected"));
            let group =
                RowGroupReader::open(view.get_reader(), &self.file.info, directory, self.group_index, access).await?;
            let rows = group.find_candidate_rows(key_range);
            self.unread_rows = rows.start.max(self.unread_rows.start)..rows.end.min(self.unread_rows.end);
            self.row_group = Some(group);
        }
        self.read_count += 1;
        let group = self.row_group.as_mut().expect("a row group is open");
        group.set_access(access).await?;
        Ok(Some(group.clone()))
    }

    /// Returns false at the end of the file. Otherwise `unread_rows` is not empty.
    async fn select_next_row_group(&mut self) -> Result<bool> {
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
        let blocks = BlockReader::open(&self.plan.selection.view, &self.file.info, directory, group_index);
        let rows = blocks.map(|blocks| blocks.find_candidate_rows(range)).filter(|rows| !rows.is_empty());
        self.unread_rows = rows.unwrap_or(0..directory.row_groups[group_index].row_count);
        (self.group_index, self.row_group) = (group_index, None);
        Ok(true)
    }
}

/// Fetches and decodes all `rows`, which may be spilled in blocks of `spilled_block_bytes`.
async fn read_and_store_rows(
    plan: Arc<CursorPlan>,
    group: RowGroupReader,
    rows: Range<usize>,
    spilled_block_bytes: u64,
) -> Result<BlockQueue> {
    let _permit = plan.budget.reserve_read(rows.len() as u64 * group.estimate_row_bytes()).await;
    let blocks = read_rows(plan.clone(), group, rows, 0).await?.collect::<Result<_>>()?;
    plan.budget.store_blocks(plan.selection.view.get_reader(), blocks, spilled_block_bytes)
}

/// Fetches `rows`, and decodes the first of them up to about `max_decoded_bytes`.
async fn read_rows(
    plan: Arc<CursorPlan>,
    group: RowGroupReader,
    rows: Range<usize>,
    max_decoded_bytes: usize,
) -> Result<BlockQueue> {
    let blocks = plan
        .selection
        .clone()
        .fetch_blocks(group, rows, Output::Rows, (max_decoded_bytes as u64).max(MIN_BLOCK_BYTES))
        .await?;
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
