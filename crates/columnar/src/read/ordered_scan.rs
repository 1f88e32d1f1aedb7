//! Scans in key order, by merging the files that overlap a range.
//!
//! A file is opened only when the scan reaches its key bounds. A cursor starts with single pages from the cache and
//! doubles its reads, so a scan that stops early has read little and a long one makes few requests.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Direction, KeyRange, Result, TableId};

use super::block::{Block, Output, Selection};
use super::row_group::RowGroupReader;
use super::scan::flatten_task_result;
use super::{Row, View};
use crate::format::directory::Directory;
use crate::{DataFile, Projection};

/// The number of key pages that a cursor reads one by one, through the cache.
const CACHED_PAGE_COUNT: usize = 4;
const MAX_READ_PAGE_COUNT: usize = 64;
/// A backward read is decoded at once, so it is kept shorter.
const MAX_BACKWARD_READ_PAGE_COUNT: usize = 8;
const MAX_READ_BYTES: u64 = 4 << 20;

type FileQueue = Peekable<Box<dyn Iterator<Item = Arc<DataFile>> + Send>>;
/// Blocks in scan order.
type BlockQueue = Box<dyn Iterator<Item = Result<Block>> + Send>;

impl View {
    /// Returns the visible rows in `range`, in non-empty batches. Columns outside `projection` may be null.
    pub fn scan_rows(
        &self,
        table: TableId,
        range: KeyRange,
        direction: Direction,
        projection: Projection,
    ) -> BoxStream<'static, Result<Vec<Row>>> {
        let Some(files) = self.get_table_files(table) else { return stream::empty().boxed() };
        let data_files = files.iter_overlapping_files(range.clone(), direction);
        let history_files =
            self.iter_history_files(table).filter(|file| range.overlaps_bounds(&file.min_key, &file.max_key));
        let history_files: Vec<_> = history_files.cloned().collect();
        let mut merge = Merge::new(self, Box::new(data_files), range, direction, projection);
        history_files.into_iter().for_each(|file| merge.open_cursor(file));
        merge.into_stream()
    }

    /// Returns the visible rows of `files` that are in `range`, in ascending key order. The files must belong to `table`
    /// in this view's manifest. Dropped columns are null, so compaction reclaims their space.
    pub fn merge_files(
        &self,
        table: TableId,
        files: Vec<Arc<DataFile>>,
        range: KeyRange,
    ) -> BoxStream<'static, Result<Vec<Row>>> {
        assert!(files.iter().all(|file| file.info.name.table == table), "a file does not belong to table {table}");
        let projection = self.get_manifest().get_descriptor_at(table, self.get_lsn()).map(|descriptor| {
            let columns = descriptor.columns.iter().enumerate();
            Projection::Columns(
                columns.filter(|(_, column)| !column.is_dropped).map(|(position, _)| position).collect(),
            )
        });
        self.merge_projected_files(files, range, projection.unwrap_or_default())
    }

    pub(super) fn merge_projected_files(
        &self,
        mut files: Vec<Arc<DataFile>>,
        range: KeyRange,
        projection: Projection,
    ) -> BoxStream<'static, Result<Vec<Row>>> {
        files.retain(|file| range.overlaps_bounds(&file.min_key, &file.max_key));
        files.sort_by(|left, right| left.min_key.cmp(&right.min_key));
        Merge::new(self, Box::new(files.into_iter()), range, Direction::Forward, projection).into_stream()
    }
}

struct Merge {
    selection: Arc<Selection>,
    direction: Direction,
    /// In the order in which the scan reaches them.
    unopened_files: FileQueue,
    cursors: Vec<Cursor>,
    /// How many files the scan has finished. A scan that passes many small files opens more of them at a time.
    finished_file_count: usize,
}

impl Merge {
    fn new(
        view: &View,
        files: Box<dyn Iterator<Item = Arc<DataFile>> + Send>,
        key_range: KeyRange,
        direction: Direction,
        projection: Projection,
    ) -> Self {
        let selection = Arc::new(Selection { view: view.clone(), projection, key_range, masked_keys: Arc::default() });
        Self { selection, direction, unopened_files: files.peekable(), cursors: Vec::new(), finished_file_count: 0 }
    }

    fn into_stream(self) -> BoxStream<'static, Result<Vec<Row>>> {
        stream::try_unfold(self, |mut merge| async { Ok(merge.read_batch().await?.map(|rows| (rows, merge))) }).boxed()
    }

    fn open_cursor(&mut self, file: Arc<DataFile>) {
        if self.selection.view.needs_file(&file) {
            self.cursors.push(Cursor::new(self.selection.clone(), self.direction, file));
        }
    }

    /// Opens the files that may have a key at or before `bound`.
    fn open_cursors_through(&mut self, bound: &[u8]) {
        let direction = self.direction;
        let is_reached = |file: &Arc<DataFile>| {
            let first_key = if direction == Direction::Forward { &file.min_key } else { &file.max_key };
            direction.compare_keys(first_key, bound).is_le()
        };
        while let Some(file) = self.unopened_files.next_if(is_reached) {
            self.open_cursor(file);
        }
    }

    /// Returns the key through which every open cursor has its rows buffered.
    fn get_buffered_bound(&self) -> Option<Bytes> {
        let last_keys = self.cursors.iter().filter_map(|cursor| Some(&cursor.rows.back()?.key));
        last_keys.min_by(|left, right| self.direction.compare_keys(left, right)).cloned()
    }

    async fn read_batch(&mut self) -> Result<Option<Vec<Row>>> {
        let range = &self.selection.key_range;
        let range_start = if self.direction == Direction::Forward { &range.start } else { &range.end }.clone();
        self.open_cursors_through(&range_start);
        loop {
            if self.cursors.is_empty() {
                for _ in 0..self.finished_file_count.clamp(1, 16) {
                    self.unopened_files.next().into_iter().for_each(|file| self.open_cursor(file));
                }
                if self.cursors.is_empty() && self.unopened_files.peek().is_none() {
                    return Ok(None);
                }
            }
            let empty_cursors = self.cursors.iter_mut().filter(|cursor| cursor.rows.is_empty());
            try_join_all(empty_cursors.map(|cursor| cursor.fill_buffer().boxed()).collect::<Vec<_>>()).await?;
            let cursor_count = self.cursors.len();
            self.cursors.retain(|cursor| !cursor.rows.is_empty());
            self.finished_file_count += cursor_count - self.cursors.len();
            let Some(bound) = self.get_buffered_bound() else { continue };
            self.open_cursors_through(&bound);
            if self.cursors.iter().all(|cursor| !cursor.rows.is_empty()) {
                return Ok(Some(self.take_rows_through(&bound)));
            }
        }
    }

    fn take_rows_through(&mut self, bound: &[u8]) -> Vec<Row> {
        let direction = self.direction;
        let mut rows = Vec::new();
        let mut run_count = 0;
        for cursor in &mut self.cursors {
            let row_count = cursor.rows.partition_point(|row| direction.compare_keys(&row.key, bound).is_le());
            run_count += usize::from(row_count > 0);
            if rows.is_empty() && row_count == cursor.rows.len() {
                rows = std::mem::take(&mut cursor.rows).into();
            } else {
                rows.extend(cursor.rows.drain(..row_count));
            }
        }
        if run_count > 1 {
            // A stable sort merges the sorted runs.
            rows.sort_by(|left, right| direction.compare_keys(&left.key, &right.key));
        }
        rows
    }
}

/// The visible rows of one file, in scan order.
struct Cursor {
    selection: Arc<Selection>,
    direction: Direction,
    file: Arc<DataFile>,
    /// With the row groups that are not opened yet.
    directory: Option<(Arc<Directory>, Range<usize>)>,
    /// With the key pages that are not read yet.
    row_group: Option<(RowGroupReader, Range<usize>)>,
    read_page_count: usize,
    prefetch: Option<AbortOnDropHandle<Result<BlockQueue>>>,
    blocks: BlockQueue,
    rows: VecDeque<Row>,
}

impl Cursor {
    fn new(selection: Arc<Selection>, direction: Direction, file: Arc<DataFile>) -> Self {
        Self {
            selection,
            direction,
            file,
            directory: None,
            row_group: None,
            read_page_count: 0,
            prefetch: None,
            blocks: Box::new(std::iter::empty()),
            rows: VecDeque::new(),
        }
    }

    /// Leaves `rows` empty only at the end of the file.
    async fn fill_buffer(&mut self) -> Result<()> {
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
            if taken.len() == 1 || get_size() <= MAX_READ_BYTES {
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
