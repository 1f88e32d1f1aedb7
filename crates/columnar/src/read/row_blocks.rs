//! Reads a few rows of a row group from its row blocks, without Arrow.
//!
//! **Invariant.** A block has the same rows as the Parquet pages at its positions. Readers take this path only for a row
//! group with blocks, and return to the pages at an omitted block.

use std::ops::Range;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use waterline_types::{Direction, Error, KeyRange, Lsn, Result, Value, error};

use super::View;
use super::block::{Selection, remove_rows_through};
use super::packed_rows::{PackedRow, PackedRows};
use crate::format::arrays_to_rows::encode_row;
use crate::format::block_index::{IndexPage, RowBlocks};
use crate::format::directory::{Directory, RowGroup};
use crate::format::row_block::{DecodedColumn, RowBlock, get_frame_payload};
use crate::{Extent, FileInfo, Projection};

/// A block's index in its row group, and its bytes in the file.
type BlockExtent = (usize, Extent);

/// The result of a search for one key.
#[derive(Clone)]
pub(super) enum KeySearch {
    Absent,
    /// The version is not deleted in the view, but may be committed above it.
    Found {
        lsn: Lsn,
        position: u64,
        row: Bytes,
    },
    /// It may be in an omitted block.
    Unknown,
}

#[derive(Clone, Copy)]
pub(super) struct BlockReader<'a> {
    view: &'a View,
    file: &'a FileInfo,
    directory: &'a Directory,
    group: &'a RowGroup,
    blocks: &'a RowBlocks,
}

/// The value columns, `_lsn` and `_exceptional`.
struct DecodedRows<'a> {
    columns: Vec<DecodedColumn<'a>>,
    is_projected: &'a dyn Fn(usize) -> bool,
}

impl DecodedRows<'_> {
    fn append_row(&self, row: usize, output: &mut Vec<u8>) -> Result<()> {
        let [values @ .., _, exceptional] = &self.columns[..] else { unreachable!("a block has two hidden columns") };
        encode_row(
            values.iter().map(|column| column.get_value(row)),
            exceptional.get_value(row),
            self.is_projected,
            output,
        )
    }
}

impl<'a> BlockReader<'a> {
    /// Returns `None` if the row group has no blocks.
    pub fn open(view: &'a View, file: &'a FileInfo, directory: &'a Directory, group_index: usize) -> Option<Self> {
        let blocks = directory.row_blocks.get(group_index)?.as_ref()?;
        Some(Self { view, file, directory, group: &directory.row_groups[group_index], blocks })
    }

    fn report_malformed_block(&self) -> Error {
        let (position, name) = (self.group.first_position, self.file.name);
        error!(Corrupt, "a row block of the row group at position {position} of {name} is malformed")
    }

    fn get_rows(&self, blocks: Range<usize>) -> Range<usize> {
        self.blocks.get_block_rows(blocks, self.group.row_count)
    }

    pub fn estimate_block_bytes(&self) -> u64 {
        self.blocks.block_row_count as u64 * self.group.estimate_row_bytes(self.file)
    }

    fn get_positions(&self, block: usize) -> Range<u64> {
        let (first_position, rows) = (self.group.first_position, self.get_rows(block..block + 1));
        first_position + rows.start as u64..first_position + rows.end as u64
    }

    async fn read_index_page<T>(&self, page: usize, read: impl FnOnce(IndexPage<'_>) -> T) -> Result<T> {
        let entry = &self.blocks.index_pages[page];
        let frame = self.view.get_reader().load_index_page(self.file, entry.get_extent()).await?;
        let block_count = self.blocks.get_page_blocks(page, self.group.row_count).len();
        let index = get_frame_payload(&frame).and_then(|payload| IndexPage::parse(payload, entry, block_count));
        index.map(read).ok_or_else(|| self.report_malformed_block())
    }

    /// Returns the frames of `blocks`, which must ascend, and their deleted positions.
    async fn load_blocks(&self, blocks: &[BlockExtent]) -> Result<(Vec<Bytes>, Vec<u64>)> {
        let (positions, extents): (Vec<_>, Vec<_>) =
            blocks.iter().map(|&(block, extent)| (self.get_positions(block), extent)).unzip();
        let frames = self.view.get_reader().load_blocks(self.file, &extents);
        try_join(frames, self.view.read_deleted_positions(self.file.name, &positions)).await
    }

    /// Returns `None` if the block is omitted.
    fn parse_block<'frame>(&self, block: usize, frame: &'frame [u8]) -> Result<Option<RowBlock<'frame>>> {
        let Some(payload) = get_frame_payload(frame).filter(|payload| !payload.is_empty()) else {
            metrics::counter!("waterline_column_omitted_blocks_total").increment(1);
            return Ok(None);
        };
        let (row_count, column_count) = (self.get_rows(block..block + 1).len(), self.directory.value_column_count + 2);
        RowBlock::parse(payload, row_count, column_count).map(Some).ok_or_else(|| self.report_malformed_block())
    }

    fn decode_rows<'block>(
        &self,
        block: &'block RowBlock<'_>,
        rows: Range<usize>,
        is_projected: &'block dyn Fn(usize) -> bool,
    ) -> Result<DecodedRows<'block>> {
        let value_column_count = self.directory.value_column_count;
        let mut columns = Vec::with_capacity(value_column_count + 2);
        for column in 0..value_column_count + 2 {
            columns.push(match column >= value_column_count || is_projected(column) {
                true => block.decode_column(column, rows.clone()).ok_or_else(|| self.report_malformed_block())?,
                false => DecodedColumn::NULL,
            });
        }
        Ok(DecodedRows { columns, is_projected })
    }

    fn get_lsn(&self, rows: &DecodedRows<'_>, row: usize) -> Result<Lsn> {
        match rows.columns[self.directory.value_column_count].get_value(row) {
            // The file of a bulk job stores LSN 0.
            Value::Int(lsn) => Ok(Lsn(lsn as u64).max(self.file.min_lsn)),
            _ => Err(self.report_malformed_block()),
        }
    }

    /// Returns the blocks that may hold each of `keys`, which must ascend, and the extents of all of them.
    async fn locate_keys(&self, keys: &[&[u8]]) -> Result<(Vec<Range<usize>>, Vec<BlockExtent>)> {
        let pages = keys.chunk_by(|left, right| self.blocks.find_page(left) == self.blocks.find_page(right));
        let reads = pages.map(|keys| {
            self.read_index_page(self.blocks.find_page(keys[0]), move |index| {
                let ranges: Vec<_> = keys.iter().map(|key| index.find_blocks(key)).collect();
                let (mut extents, mut remaining_extents) = (Vec::<BlockExtent>::new(), index.iter_extents());
                for block in ranges.iter().cloned().flatten() {
                    if extents.last().is_none_or(|last| last.0 < block) {
                        extents.extend(remaining_extents.find(|extent| extent.0 == block));
                    }
                }
                (ranges, extents)
            })
        });
        let mut results = try_join_all(reads.collect::<Vec<_>>()).await?.into_iter();
        let (mut ranges, mut extents) = results.next().unwrap_or_default();
        for (page_ranges, page_extents) in results {
            ranges.extend(page_ranges);
            extents.extend(page_extents);
        }
        Ok((ranges, extents))
    }

    /// Searches for `keys`, which must ascend, with one round of requests if the index and the deletes are local.
    pub async fn search_keys(&self, keys: &[&[u8]], needs_rows: bool) -> Result<Vec<KeySearch>> {
        let (ranges, extents) = self.locate_keys(keys).await?;
        let (frames, deleted_positions) = self.load_blocks(&extents).await?;
        let (mut results, mut buffer) = (vec![KeySearch::Absent; keys.len()], Vec::with_capacity(256));
        for (&(block_index, _), frame) in extents.iter().zip(&frames) {
            let first_key = ranges.partition_point(|blocks| blocks.end <= block_index);
            let key_indexes = first_key..ranges.partition_point(|blocks| blocks.start <= block_index);
            let Some(block) = self.parse_block(block_index, frame)? else {
                let absent_keys = results[key_indexes].iter_mut().filter(|result| matches!(result, KeySearch::Absent));
                absent_keys.for_each(|result| *result = KeySearch::Unknown);
                continue;
            };
            let first_position = self.get_positions(block_index).start;
            let hits: Vec<_> = (key_indexes.filter_map(|index| Some((index, block.keys.find_string(keys[index])?))))
                .filter(|&(_, row)| deleted_positions.binary_search(&(first_position + row as u64)).is_err())
                .collect();
            let (Some(first), Some(last)) = (hits.first(), hits.last()) else { continue };
            let is_projected = |_| needs_rows;
            let rows = self.decode_rows(&block, first.1..last.1 + 1, &is_projected)?;
            for (index, row) in hits {
                buffer.clear();
                if needs_rows {
                    rows.append_row(row, &mut buffer)?;
                }
                let (lsn, position) = (self.get_lsn(&rows, row)?, first_position + row as u64);
                results[index] = KeySearch::Found { lsn, position, row: Bytes::copy_from_slice(&buffer) };
            }
        }
        Ok(results)
    }

    /// Returns rows that include all in `range`, by the directory alone.
    pub fn find_candidate_rows(&self, range: &KeyRange) -> Range<usize> {
        let get_blocks = |key| self.blocks.get_page_blocks(self.blocks.find_page(key), self.group.row_count);
        self.get_rows(get_blocks(&range.start).start..get_blocks(&range.end).end)
    }

    /// Reads the first of `unread_rows` that are in the selection's key range, from at most `max_block_count` blocks of
    /// one index page, and removes the rows that it has covered. Returns `None`, and removes none, at an omitted block.
    pub async fn read_range(
        &self,
        selection: &Selection,
        unread_rows: &mut Range<usize>,
        direction: Direction,
        max_block_count: usize,
    ) -> Result<Option<PackedRows>> {
        let (range, block_row_count) = (&selection.key_range, self.blocks.block_row_count);
        let unread_blocks = unread_rows.start / block_row_count..unread_rows.end.div_ceil(block_row_count);
        let next_block = if direction == Direction::Forward { unread_blocks.start } else { unread_blocks.end - 1 };
        let page = self.blocks.index_pages.partition_point(|page| page.first_block as usize <= next_block) - 1;
        let select_blocks = |index: IndexPage<'_>| {
            let start = index.find_blocks(&range.start).start.max(unread_blocks.start);
            let end = index.find_blocks(&range.end).end.min(unread_blocks.end);
            let blocks = match direction {
                Direction::Forward => start..end.min(start + max_block_count),
                Direction::Backward => start.max(end.saturating_sub(max_block_count))..end,
            };
            let extents: Vec<_> = index.iter_extents().filter(|(block, _)| blocks.contains(block)).collect();
            // The rest of the page is outside the range.
            let is_page_covered = blocks == (start..end);
            (extents, if is_page_covered { self.blocks.get_page_blocks(page, self.group.row_count) } else { blocks })
        };
        let (extents, covered_blocks) = self.read_index_page(page, select_blocks).await?;
        let (frames, deleted_positions) = self.load_blocks(&extents).await?;
        let is_projected = |position| match &selection.projection {
            Projection::All => true,
            Projection::Columns(positions) => positions.contains(&position),
        };
        let (mut buffer, mut packed_rows) = (Vec::new(), Vec::new());
        for (&(block_index, _), frame) in extents.iter().zip(&frames) {
            let Some(block) = self.parse_block(block_index, frame)? else { return Ok(None) };
            let row_range = block.keys.count_strings_below(&range.start)..block.keys.count_strings_below(&range.end);
            if row_range.is_empty() {
                continue;
            }
            let rows = self.decode_rows(&block, row_range.clone(), &is_projected)?;
            for (row, position) in
                row_range.clone().zip(self.get_positions(block_index).start + row_range.start as u64..)
            {
                let (lsn, key_start) = (self.get_lsn(&rows, row)?, buffer.len());
                if lsn <= self.view.get_lsn() && deleted_positions.binary_search(&position).is_err() {
                    buffer.extend_from_slice(block.keys.get_string(row));
                    let row_start = buffer.len();
                    rows.append_row(row, &mut buffer)?;
                    packed_rows.push(PackedRow { key_start, row_start, row_end: buffer.len(), lsn, position });
                }
            }
        }
        if direction == Direction::Backward {
            packed_rows.reverse();
        }
        remove_rows_through(unread_rows, &self.get_rows(covered_blocks), direction);
        Ok(Some(PackedRows { file: self.file.name.id, buffer: buffer.into(), rows: packed_rows }))
    }
}
