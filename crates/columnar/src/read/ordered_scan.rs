//! Scans in key order, by merging the files that overlap a range.
//!
//! A file is opened only when the scan reaches its key bounds.

use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use waterline_types::{Direction, KeyRange, Result, TableId};

use super::block::Selection;
use super::cursor::Cursor;
use super::{Row, View};
use crate::{DataFile, Projection};

/// Bounds the sum of all cursors' reads. Each cursor holds two: the one it decodes and the next.
const MAX_TOTAL_READ_BYTES: u64 = 32 << 20;

type FileQueue = Peekable<Box<dyn Iterator<Item = Arc<DataFile>> + Send>>;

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
            let max_read_bytes = MAX_TOTAL_READ_BYTES / self.cursors.len().max(1) as u64;
            let empty_cursors = self.cursors.iter_mut().filter(|cursor| cursor.rows.is_empty());
            try_join_all(empty_cursors.map(|cursor| cursor.fill_buffer(max_read_bytes).boxed()).collect::<Vec<_>>())
                .await?;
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
