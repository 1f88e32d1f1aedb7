//! Blocks: decoded runs of a file's rows, and which of those rows a view sees. All scans are built from them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::FilterBuilder;
use arrow::datatypes::{Int64Type, SchemaRef};
use bytes::Bytes;
use futures::future::try_join;
use waterline_types::{Column, Direction, KeyRange, Lsn, Result, RowReader, Value, error};

use super::View;
use super::packed_rows::{PackedRow, PackedRows};
use super::row_group::{RowGroupReader, count_keys_below};
use crate::format::arrays_to_rows::{ValueReader, encode_row};
use crate::format::decode::ColumnDecoder;
use crate::format::rows_to_arrays::{ColumnBuilder, Substitute, build_batch, build_missing_array};
use crate::format::schema::HiddenColumn;
use crate::{ColumnRange, FileKind, Projection, RowLocation};

pub(super) const MAX_BLOCK_ROW_COUNT: usize = 8192;
pub(super) const MAX_BLOCK_BYTES: u64 = 4 << 20;

/// Removes `read_rows` from `unread_rows`, and those that precede them in `direction`.
pub(super) fn remove_rows_through(unread_rows: &mut Range<usize>, read_rows: &Range<usize>, direction: Direction) {
    match direction {
        Direction::Forward => unread_rows.start = read_rows.end,
        Direction::Backward => unread_rows.end = read_rows.start,
    }
}

/// A row version read from a file. `key` and `row` share a buffer with neighboring rows, so copy them to keep them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub key: Bytes,
    pub lsn: Lsn,
    /// It has the columns that the table had when the file was written.
    pub row: Bytes,
    pub location: RowLocation,
}

/// What a scan reads.
pub(super) struct Selection {
    pub view: View,
    pub projection: Projection,
    pub key_range: KeyRange,
    /// Sorted keys to leave out.
    pub masked_keys: Arc<[Bytes]>,
    /// Keep the pages that `fetch_blocks` reads in the cache, still compressed.
    pub caches_pages: bool,
}

/// Whether a scan yields whole rows, or only the projected columns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Output {
    Rows,
    Batches { needs_exceptional_values: bool },
}

impl Selection {
    /// Returns the columns of `group` that the scan needs, in ascending order.
    pub fn choose_columns(&self, group: &RowGroupReader, output: Output) -> Vec<usize> {
        let (directory, row_group) = (&group.directory, group.get_row_group());
        let mut columns = self.projection.to_positions(directory.value_column_count);
        columns.retain(|&position| position < directory.value_column_count);
        columns.sort_unstable();
        columns.dedup();
        let is_whole = self.key_range.contains(&row_group.min_key)
            && self.key_range.contains(&row_group.max_key)
            && self.get_masked_keys(&row_group.min_key, &row_group.max_key).is_empty();
        let needs_rows = output == Output::Rows;
        let needs_exceptional_values = output != Output::Batches { needs_exceptional_values: false };
        let hidden_columns = [
            (HiddenColumn::Key, needs_rows || !is_whole),
            (HiddenColumn::Lsn, needs_rows || group.file.max_lsn > self.view.get_lsn()),
            (HiddenColumn::Exceptional, needs_exceptional_values && row_group.has_exceptional_values),
            (HiddenColumn::EndLsn, group.file.name.kind == FileKind::History),
        ];
        columns.extend(hidden_columns.iter().filter(|entry| entry.1).map(|entry| directory.get_column_index(entry.0)));
        columns
    }

    pub fn get_masked_keys(&self, min_key: &[u8], max_key: &[u8]) -> &[Bytes] {
        let keys = &self.masked_keys[self.masked_keys.partition_point(|key| &key[..] < min_key)..];
        &keys[..keys.partition_point(|key| &key[..] <= max_key)]
    }

    /// Reads the first of `unread_rows` that are in the key range, through the cache and from one key page at most.
    /// Removes the rows that it has covered from `unread_rows`.
    pub async fn read_key_page(
        &self,
        group: &RowGroupReader,
        unread_rows: &mut Range<usize>,
        direction: Direction,
    ) -> Result<Option<Block>> {
        let columns = self.choose_columns(group, Output::Rows);
        let (key_page, page_rows) = group.find_first_key_page(unread_rows, direction);
        let (mut pages, deleted_positions) = try_join(
            group.load_key_pages(&[key_page], &columns),
            self.view.read_deleted_positions(group.file.name, &[group.to_positions(&page_rows)]),
        )
        .await?;
        let in_range = group.find_rows(&pages, key_page, &self.key_range);
        let in_range = in_range.start.max(unread_rows.start)..in_range.end.min(unread_rows.end);
        if in_range.is_empty() {
            remove_rows_through(unread_rows, &page_rows, direction);
            return Ok(None);
        }
        let rows =
            group.limit_rows(&in_range, direction, &columns, group.count_rows_within(MAX_BLOCK_BYTES), MAX_BLOCK_BYTES);
        remove_rows_through(unread_rows, if rows == in_range { &page_rows } else { &rows }, direction);
        let needed: Vec<_> = group.iter_pages(&columns, rows.clone()).collect();
        group.load_pages(needed, &mut pages).await?;
        let arrays = columns.iter().map(|&column| Ok((column, group.slice_column(&pages, column, &rows)?)));
        Ok(Some(self.build_block(group, rows.clone(), arrays.collect::<Result<_>>()?, &deleted_positions)))
    }

    /// Fetches a non-empty run of rows. The result decodes it block by block.
    pub async fn fetch_blocks(
        self: Arc<Self>,
        group: RowGroupReader,
        rows: Range<usize>,
        output: Output,
        max_block_bytes: u64,
    ) -> Result<Blocks> {
        let columns = self.choose_columns(&group, output);
        let block_row_count = group.count_rows_within(max_block_bytes).min(MAX_BLOCK_ROW_COUNT);
        let (decoders, deleted_positions) = try_join(
            group.fetch_columns(&columns, rows.clone(), block_row_count, self.caches_pages),
            self.view.read_deleted_positions(group.file.name, &[group.to_positions(&rows)]),
        )
        .await?;
        let decoders = columns.into_iter().zip(decoders).collect();
        Ok(Blocks { selection: self, group, rows, block_row_count, decoders, deleted_positions })
    }

    fn build_block(
        &self,
        group: &RowGroupReader,
        rows: Range<usize>,
        arrays: Vec<(usize, ArrayRef)>,
        deleted_positions: &[u64],
    ) -> Block {
        let positions = group.to_positions(&rows);
        let mut block = Block {
            first_location: RowLocation { file: group.file.name.id, position: positions.start },
            min_lsn: group.file.min_lsn,
            value_column_count: group.directory.value_column_count,
            arrays,
            visible: BooleanBuffer::new_set(0),
        };
        let mut visible = BooleanBufferBuilder::new(rows.len());
        visible.append_n(rows.len(), true);
        let deleted_positions = &deleted_positions[deleted_positions.partition_point(|&p| p < positions.start)..];
        for position in deleted_positions.iter().take_while(|&&position| position < positions.end) {
            visible.set_bit((position - positions.start) as usize, false);
        }
        if let Some(keys) = block.get_keys() {
            let (start, end) =
                (count_keys_below(keys, &self.key_range.start), count_keys_below(keys, &self.key_range.end));
            (0..start).chain(end..keys.len()).for_each(|index| visible.set_bit(index, false));
            for masked_key in self.get_masked_keys(keys.value(0), keys.value(keys.len() - 1)) {
                let indexes = count_keys_below(keys, masked_key)..keys.len();
                indexes.take_while(|&index| keys.value(index) == masked_key).for_each(|i| visible.set_bit(i, false));
            }
        }
        let is_committed = group.file.min_lsn <= self.view.get_lsn();
        block.visible = if is_committed { visible.finish() } else { BooleanBuffer::new_unset(rows.len()) };
        let view_lsn = self.view.get_lsn().0 as i64;
        if let Some(lsns) = block.get_lsns(HiddenColumn::Lsn).filter(|_| group.file.max_lsn > self.view.get_lsn()) {
            block.visible = &block.visible & &BooleanBuffer::collect_bool(lsns.len(), |index| lsns[index] <= view_lsn);
        }
        if let Some(lsns) = block.get_lsns(HiddenColumn::EndLsn) {
            block.visible = &block.visible & &BooleanBuffer::collect_bool(lsns.len(), |index| lsns[index] > view_lsn);
        }
        block
    }
}

/// Fetched rows that are not decoded yet.
pub(super) struct Blocks {
    selection: Arc<Selection>,
    group: RowGroupReader,
    rows: Range<usize>,
    block_row_count: usize,
    decoders: Vec<(usize, ColumnDecoder)>,
    deleted_positions: Vec<u64>,
}

impl Iterator for Blocks {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Result<Block>> {
        let rows = self.rows.start..self.rows.end.min(self.rows.start + self.block_row_count);
        if rows.is_empty() {
            return None;
        }
        let decode = |(column, decoder): &mut (usize, ColumnDecoder)| {
            decoder.decode_array(rows.len()).map(|array| (*column, array))
        };
        let arrays = self.decoders.iter_mut().map(decode).collect::<Result<_, _>>();
        self.rows.start = if arrays.is_ok() { rows.end } else { self.rows.end };
        let arrays = arrays.map_err(|cause| self.group.convert_error(cause));
        Some(arrays.map(|arrays| self.selection.build_block(&self.group, rows, arrays, &self.deleted_positions)))
    }
}

pub(super) struct Block {
    first_location: RowLocation,
    /// Replaces the LSN 0 in the file of a bulk job.
    min_lsn: Lsn,
    value_column_count: usize,
    /// Sorted by column index.
    arrays: Vec<(usize, ArrayRef)>,
    visible: BooleanBuffer,
}

impl Block {
    fn get_array(&self, column: usize) -> Option<&ArrayRef> {
        self.arrays.binary_search_by_key(&column, |entry| entry.0).ok().map(|index| &self.arrays[index].1)
    }

    fn get_keys(&self) -> Option<&BinaryViewArray> {
        Some(self.get_array(self.value_column_count + HiddenColumn::Key as usize)?.as_binary_view())
    }

    fn get_lsns(&self, column: HiddenColumn) -> Option<&[i64]> {
        Some(self.get_array(self.value_column_count + column as usize)?.as_primitive::<Int64Type>().values())
    }

    /// Returns the visible rows that may satisfy `ranges`. The block must have been read for `Output::Rows`.
    pub fn pack_rows(&self, ranges: &[ColumnRange], direction: Direction) -> Result<PackedRows> {
        let keys = self.get_keys().expect("rows need keys");
        let lsns = self.get_lsns(HiddenColumn::Lsn).expect("rows need LSNs");
        let create_reader = |column| self.get_array(column).map_or(ValueReader::NULL, |array| ValueReader::new(array));
        let readers: Vec<_> = (0..self.value_column_count).map(create_reader).collect();
        let exceptional = create_reader(self.value_column_count + HiddenColumn::Exceptional as usize);
        let mut selected = self.visible.clone();
        // A null is left to the caller, because it may stand for an exceptional value or for a column outside the file.
        for (range, reader) in ranges.iter().filter_map(|range| Some((range, readers.get(range.position)?))) {
            let may_match = |index| {
                let value = reader.get_value(index);
                range.may_overlap(value, value)
            };
            selected = &selected & &BooleanBuffer::collect_bool(selected.len(), may_match);
        }
        let row_count = selected.count_set_bits();
        let mut buffer = Vec::with_capacity(row_count * (self.value_column_count + 8 * self.arrays.len()));
        let mut rows = Vec::with_capacity(row_count);
        for index in selected.set_indices() {
            let key_start = buffer.len();
            buffer.extend_from_slice(keys.value(index));
            let row_start = buffer.len();
            encode_row(
                readers.iter().map(|reader| reader.get_value(index)),
                exceptional.get_value(index),
                |position| self.get_array(position).is_some(),
                &mut buffer,
            )?;
            let (lsn, position) =
                (Lsn(lsns[index] as u64).max(self.min_lsn), self.first_location.position + index as u64);
            rows.push(PackedRow { key_start, row_start, row_end: buffer.len(), lsn, position });
        }
        if direction == Direction::Backward {
            rows.reverse();
        }
        Ok(PackedRows { file: self.first_location.file, buffer: buffer.into(), rows })
    }

    /// Returns all rows of `column`, or `None` if the file lacks it.
    fn build_value_array(
        &self,
        position: usize,
        column: &Column,
        substitute: Option<Substitute>,
    ) -> Result<Option<ArrayRef>> {
        let array = self.get_array(position).filter(|_| position < self.value_column_count);
        let cells = self.get_array(self.value_column_count + HiddenColumn::Exceptional as usize);
        let Some((array, cells)) = array.zip(cells.filter(|cells| cells.null_count() < cells.len())) else {
            return Ok(array.cloned());
        };
        let values = ValueReader::new(array);
        let mut builder = ColumnBuilder::new(column.column_type);
        for (index, cell) in cells.as_binary_view().iter().enumerate() {
            let cell = cell.filter(|_| self.visible.value(index)).unwrap_or_default();
            let entries = RowReader::new(cell).collect::<Result<Vec<_>>>()?;
            let entry = entries.chunks_exact(2).find(|entry| entry[0] == Value::Int(position as i64));
            builder.append_or_substitute(
                entry.map_or(values.get_value(index), |entry| entry[1]),
                column,
                substitute,
            )?;
        }
        builder.finish().map(Some)
    }

    /// Returns the visible rows of `columns`, which are the scan's projection with their positions.
    pub fn to_batch(
        &self,
        schema: &SchemaRef,
        columns: &[(usize, Column)],
        substitute: Option<Substitute>,
    ) -> Result<RecordBatch> {
        let row_count = self.visible.count_set_bits();
        let filter = (row_count < self.visible.len())
            .then(|| FilterBuilder::new(&BooleanArray::new(self.visible.clone(), None)).optimize().build());
        let build_array = |(position, column): &(usize, Column)| match (
            self.build_value_array(*position, column, substitute)?,
            &filter,
        ) {
            (None, _) => build_missing_array(column, row_count, substitute),
            (Some(array), None) => Ok(array),
            (Some(array), Some(filter)) => {
                filter.filter(&array).map_err(|cause| error!(Internal, "cannot filter deleted rows: {cause}"))
            }
        };
        build_batch(schema.clone(), columns.iter().map(build_array).collect::<Result<_>>()?, row_count)
    }
}
