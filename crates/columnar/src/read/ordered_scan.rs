//! Scans in key order, by merging the files that overlap a range.
//!
//! A file is opened only when the scan reaches its key bounds.

use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use waterline_types::{Direction, KeyRange, Result, TableId};

use super::block::Selection;
use super::cursor::{Cursor, CursorPlan, MAX_READ_BYTES};
use super::partition_prefetch::spawn_prefetches;
use super::scan::may_match;
use super::spill::MergeBudget;
use super::{Row, SortedRows, View};
use crate::{ColumnRange, DataFile, Projection};

/// Bounds the sum of all cursors' reads in flight. Each also holds the read that it is consuming.
const MAX_TOTAL_READ_BYTES: u64 = 32 << 20;
const MIN_READ_BYTES: u64 = 16 << 10;
/// A scan opens at most this many files before it reaches them.
const MAX_EARLY_FILE_COUNT: usize = 16;
/// A long scan opens files early until the open ones have this many rows.
const MAX_EARLY_ROW_COUNT: u64 = 1 << 20;
/// A scan caches its pages if the whole table would fill at most this share of the cache.
const CACHED_TABLE_DIVISOR: u64 = 2;

type FileQueue = Peekable<Box<dyn Iterator<Item = Arc<DataFile>> + Send>>;

#[derive(Clone, Debug)]
pub struct OrderedScanOptions {
    pub key_range: KeyRange,
    pub direction: Direction,
    /// Other columns may be null.
    pub projection: Projection,
    /// Rows outside them may be left out.
    pub ranges: Vec<ColumnRange>,
    /// The caller expects to read many rows, so the scan reads and decodes ahead from its start, on several cores.
    pub is_long: bool,
}

impl OrderedScanOptions {
    fn new(key_range: KeyRange, direction: Direction, projection: Projection) -> Self {
        Self { key_range, direction, projection, ranges: Vec::new(), is_long: false }
    }
}

impl View {
    /// Returns the visible rows in `range`, in non-empty batches. Columns outside `projection` may be null.
    pub fn scan_rows(
        &self,
        table: TableId,
        range: KeyRange,
        direction: Direction,
        projection: Projection,
    ) -> BoxStream<'static, Result<Vec<Row>>> {
        let batches = self.scan_sorted_rows(table, OrderedScanOptions::new(range, direction, projection));
        batches.map_ok(|rows| rows.to_rows()).boxed()
    }

    /// Returns the visible rows, in non-empty batches.
    pub fn scan_sorted_rows(
        &self,
        table: TableId,
        options: OrderedScanOptions,
    ) -> BoxStream<'static, Result<SortedRows>> {
        if let Some(partitions) = self.predict_next_partitions(table, &options.key_range) {
            let first_rows = OrderedScanOptions { is_long: false, ..options.clone() };
            spawn_prefetches(
                partitions.into_iter().map(|id| self.merge_table(id, first_rows.clone()).into_future()).collect(),
            );
        }
        self.merge_table(table, options)
    }

    /// Returns how many files a scan of `range` reads at once near its lowest key.
    pub fn count_merged_files(&self, table: TableId, range: &KeyRange) -> usize {
        let Some(files) = self.get_table_files(table) else { return 0 };
        let mut lowest_max_key: Option<Bytes> = None;
        let overlaps_previous_files = |file: &Arc<DataFile>| {
            lowest_max_key.take_if(|key| file.max_key < *key);
            file.min_key <= *lowest_max_key.get_or_insert_with(|| file.max_key.clone())
        };
        let files = files.iter_overlapping_files(range.clone(), Direction::Forward);
        files.filter(|file| self.needs_file(file)).take_while(overlaps_previous_files).count()
    }

    fn merge_table(&self, table: TableId, options: OrderedScanOptions) -> BoxStream<'static, Result<SortedRows>> {
        let Some(files) = self.get_table_files(table) else { return stream::empty().boxed() };
        let range = &options.key_range;
        let data_files = files.iter_overlapping_files(range.clone(), options.direction);
        let history_files =
            self.iter_history_files(table).filter(|file| range.overlaps_bounds(&file.min_key, &file.max_key));
        let history_files: Vec<_> = history_files.cloned().collect();
        let caches_pages = files.get_data_bytes() <= self.get_reader().get_page_cache_capacity() / CACHED_TABLE_DIVISOR;
        let mut merge = Merge::new(self, Box::new(data_files), options, caches_pages, false);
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
        self.merge_projected_files(files, range, projection.unwrap_or_default()).map_ok(|rows| rows.to_rows()).boxed()
    }

    pub(super) fn merge_projected_files(
        &self,
        files: Vec<Arc<DataFile>>,
        range: KeyRange,
        projection: Projection,
    ) -> BoxStream<'static, Result<SortedRows>> {
        self.merge_with_options(files, OrderedScanOptions::new(range, Direction::Forward, projection))
    }

    /// Returns the keys and LSNs of `files` in `range`, and reads far ahead.
    pub(super) fn merge_keys(
        &self,
        files: Vec<Arc<DataFile>>,
        range: KeyRange,
    ) -> BoxStream<'static, Result<SortedRows>> {
        let options = OrderedScanOptions::new(range, Direction::Forward, Projection::Columns(Arc::default()));
        self.merge_with_options(files, OrderedScanOptions { is_long: true, ..options })
    }

    fn merge_with_options(
        &self,
        mut files: Vec<Arc<DataFile>>,
        options: OrderedScanOptions,
    ) -> BoxStream<'static, Result<SortedRows>> {
        files.retain(|file| options.key_range.overlaps_bounds(&file.min_key, &file.max_key));
        files.sort_by(|left, right| left.min_key.cmp(&right.min_key));
        Merge::new(self, Box::new(files.into_iter()), options, false, true).into_stream()
    }
}

struct Merge {
    plan: Arc<CursorPlan>,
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
        OrderedScanOptions { key_range, direction, projection, ranges, is_long }: OrderedScanOptions,
        caches_pages: bool,
        has_own_budget: bool,
    ) -> Self {
        let selection =
            Selection { view: view.clone(), projection, key_range, masked_keys: Arc::default(), caches_pages };
        let (selection, budget) = (Arc::new(selection), MergeBudget::default());
        let plan = Arc::new(CursorPlan { selection, direction, ranges, is_long, has_own_budget, budget });
        Self { plan, unopened_files: files.peekable(), cursors: Vec::new(), finished_file_count: 0 }
    }

    fn into_stream(self) -> BoxStream<'static, Result<SortedRows>> {
        stream::try_unfold(self, |mut merge| async { Ok(merge.read_batch().await?.map(|rows| (rows, merge))) }).boxed()
    }

    fn open_cursor(&mut self, file: Arc<DataFile>) {
        if self.plan.selection.view.needs_file(&file)
            && may_match(&self.plan.ranges, &file.statistics, file.info.row_count, file.has_exceptional_values)
        {
            self.cursors.push(Cursor::new(self.plan.clone(), file));
        }
    }

    /// Opens the files that may have a key at or before `bound`.
    fn open_cursors_through(&mut self, bound: &[u8]) {
        let direction = self.plan.direction;
        let is_reached = |file: &Arc<DataFile>| {
            let first_key = if direction == Direction::Forward { &file.min_key } else { &file.max_key };
            direction.compare_keys(first_key, bound).is_le()
        };
        while let Some(file) = self.unopened_files.next_if(is_reached) {
            self.open_cursor(file);
        }
    }

    /// Opens the next files together, so that their first requests overlap, if the process's budget allows.
    fn open_next_cursors(&mut self) {
        let is_long = self.plan.is_long;
        let reader = self.plan.selection.view.get_reader();
        let max_cursor_count = if !self.plan.has_own_budget && reader.try_reserve_prefetch(2 * MAX_READ_BYTES).is_none()
        {
            1
        } else if is_long {
            MAX_EARLY_FILE_COUNT
        } else {
            self.finished_file_count.clamp(1, MAX_EARLY_FILE_COUNT)
        };
        while self.cursors.len() < max_cursor_count
            && (!is_long || self.count_open_rows() < MAX_EARLY_ROW_COUNT)
            && let Some(file) = self.unopened_files.next()
        {
            self.open_cursor(file);
        }
    }

    fn count_open_rows(&self) -> u64 {
        self.cursors.iter().map(|cursor| cursor.file.info.row_count).sum()
    }

    /// Returns the key through which every open cursor has its rows buffered.
    fn get_buffered_bound(&self) -> Option<Bytes> {
        let last_keys = self.cursors.iter().filter_map(Cursor::get_last_buffered_key);
        last_keys.min_by(|left, right| self.plan.direction.compare_keys(left, right)).map(Bytes::copy_from_slice)
    }

    async fn read_batch(&mut self) -> Result<Option<SortedRows>> {
        let (range, direction) = (&self.plan.selection.key_range, self.plan.direction);
        let range_start = if direction == Direction::Forward { &range.start } else { &range.end }.clone();
        self.open_cursors_through(&range_start);
        if self.plan.is_long && self.finished_file_count == 0 {
            self.open_next_cursors();
        }
        loop {
            if self.cursors.is_empty() {
                self.open_next_cursors();
                if self.cursors.is_empty() {
                    return Ok(None);
                }
            }
            // A larger file is consumed faster, so it gets a larger share.
            let bytes_per_row = MAX_TOTAL_READ_BYTES as f64 / self.count_open_rows() as f64;
            let fills = self.cursors.iter_mut().filter(|cursor| !cursor.has_rows()).map(|cursor| {
                let budget_bytes = (cursor.file.info.row_count as f64 * bytes_per_row) as u64;
                cursor.fill_buffer(budget_bytes.max(MIN_READ_BYTES)).boxed()
            });
            try_join_all(fills.collect::<Vec<_>>()).await?;
            let cursor_count = self.cursors.len();
            self.cursors.retain(Cursor::has_rows);
            self.finished_file_count += cursor_count - self.cursors.len();
            let Some(bound) = self.get_buffered_bound() else { continue };
            self.open_cursors_through(&bound);
            if self.cursors.iter().all(Cursor::has_rows) {
                let mut rows = SortedRows::default();
                self.cursors.iter_mut().for_each(|cursor| cursor.take_rows_through(&bound, &mut rows));
                rows.sort(direction);
                return Ok(Some(rows));
            }
        }
    }
}
