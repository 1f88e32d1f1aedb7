//! Reads one file for an ordered scan.
//!
//! A cursor starts with single pages from the cache and then doubles its reads, so a scan that stops early has read
//! little and a long one makes few requests.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Direction, Result};

use super::Row;
use super::block::{Block, Output, Selection};
use super::row_group::RowGroupReader;
use super::scan::flatten_task_result;
use crate::DataFile;
use crate::format::directory::Directory;

/// The number of key pages that a cursor reads one by one, through the cache.
const CACHED_PAGE_COUNT: usize = 4;
const MAX_READ_PAGE_COUNT: usize = 64;
/// A backward read is decoded at once, so it is kept shorter.
const MAX_BACKWARD_READ_PAGE_COUNT: usize = 8;
const MAX_READ_BYTES: u64 = 4 << 20;

/// Blocks in scan order.
type BlockQueue = Box<dyn Iterator<Item = Result<Block>> + Send>;

/// The visible rows of one file, in scan order.
pub(super) struct Cursor {
    selection: Arc<Selection>,
    direction: Direction,
    file: Arc<DataFile>,
    /// With the row groups that are not opened yet.
    directory: Option<(Arc<Directory>, Range<usize>)>,
    /// With the key pages that are not read yet.
    row_group: Option<(RowGroupReader, Range<usize>)>,
    read_page_count: usize,
    max_read_bytes: u64,
    prefetch: Option<AbortOnDropHandle<Result<BlockQueue>>>,
    blocks: BlockQueue,
    pub rows: VecDeque<Row>,
}

impl Cursor {
    pub fn new(selection: Arc<Selection>, direction: Direction, file: Arc<DataFile>) -> Self {
        Self {
            selection,
            direction,
            file,
            directory: None,
            row_group: None,
            read_page_count: 0,
            max_read_bytes: MAX_READ_BYTES,
            prefetch: None,
            blocks: Box::new(std::iter::empty()),
            rows: VecDeque::new(),
        }
    }

    /// Leaves `rows` empty only at the end of the file.
    pub async fn fill_buffer(&mut self, max_read_bytes: u64) -> Result<()> {
        self.max_read_bytes = max_read_bytes.min(MAX_READ_BYTES);
        while self.rows.is_empty() {
            if let Some(block) = self.blocks.next() {
                let mut rows = block?.to_rows()?;
                if self.direction == Direction::Backward {
                    rows.reverse();
                }
                self.rows = rows.into();
            } else if let Some(prefetch) = self.prefetch.take() {
                self.blocks = flatten_task_result(prefetch.await)?;
                self.start_prefetch().await?;
            } else if self.read_page_count < CACHED_PAGE_COUNT {
                let Some((group, key_pages)) = self.take_key_pages(1).await? else { break };
                let block = self.selection.read_key_page(&group, key_pages.start).await?;
                self.blocks = Box::new(block.into_iter().map(Ok));
            } else if !self.start_prefetch().await? {
                break;
            }
        }
        Ok(())
    }

    /// Starts reading the next pages in the background. Returns false at the end of the file.
    async fn start_prefetch(&mut self) -> Result<bool> {
        let is_forward = self.direction == Direction::Forward;
        let max_page_count = if is_forward { MAX_READ_PAGE_COUNT } else { MAX_BACKWARD_READ_PAGE_COUNT };
        let page_count = (2 * self.read_page_count).min(max_page_count);
        let Some((group, key_pages)) = self.take_key_pages(page_count).await? else { return Ok(false) };
        let rows = group.get_key_page_rows(key_pages);
        let fetch = self.selection.clone().fetch_blocks(group, rows, Output::Rows);
        self.prefetch = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let blocks = fetch.await?;
            let queue: BlockQueue =
                if is_forward { Box::new(blocks) } else { Box::new(blocks.collect::<Vec<_>>().into_iter().rev()) };
            Ok(queue)
        })));
        Ok(true)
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
            let (taken, rest) = split_range(key_pages, page_count, self.direction);
            let get_size = || {
                let columns = self.selection.choose_columns(group, Output::Rows);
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
        let (reader, range) = (self.selection.view.get_reader(), &self.selection.key_range);
        let (directory, group_indexes) = match &mut self.directory {
            Some(opened) => opened,
            unopened => {
                let directory = reader.load_directory(&self.file.info).await?;
                let group_indexes = directory.find_row_groups(range);
                unopened.insert((directory, group_indexes))
            }
        };
        let next_index =
            if self.direction == Direction::Forward { group_indexes.next() } else { group_indexes.next_back() };
        let Some(group_index) = next_index else { return Ok(false) };
        let group = RowGroupReader::open(reader, &self.file.info, directory, group_index).await?;
        let key_pages = group.find_key_pages(range);
        self.row_group = Some((group, key_pages));
        Ok(true)
    }
}

/// Returns the first `count` items of `range` in scan order, and the rest.
fn split_range(range: &Range<usize>, count: usize, direction: Direction) -> (Range<usize>, Range<usize>) {
    let count = count.min(range.len());
    match direction {
        Direction::Forward => (range.start..range.start + count, range.start + count..range.end),
        Direction::Backward => (range.end - count..range.end, range.start..range.end - count),
    }
}
