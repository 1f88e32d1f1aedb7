//! Computes the row blocks and the pages of the block index.
//!
//! A block copies the template's bytes of the columns that repeat. The size of its keys is only sampled, so a block that
//! does not fit its slot is omitted, as the format allows, and readers fetch its rows from the Parquet pages.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use waterline_columnar::sections::{
    FRAME_HEADER_BYTES, IndexPage, IndexPageEntry, RowBlocks, encode_index_page, get_frame_payload, split_block,
    write_block_column, write_block_keys, write_frame,
};
use waterline_columnar::{Extent, FileId};
use waterline_types::{KeyBuilder, Value};

use super::Layout;
use super::pages::{CHECKSUM_BYTES, finish_slot};
use super::template::{Template, slice_extent};
use crate::series::{Column, Series};

/// A mode, a minimum and a bit width.
const MAX_SEQUENCE_HEADER_BYTES: usize = 12;
/// The carries of two bytes of an id.
const KEY_MARGIN_BYTES: usize = 28;

enum Part {
    Constant(Bytes),
    /// The index of a column that depends on the row group.
    Column(usize),
}

pub struct VariableBlock {
    rows: Range<usize>,
    /// Those after the keys.
    parts: Vec<Part>,
    /// Bounds the size of `parts` in all row groups.
    max_part_bytes: usize,
}

fn write_keys(series: &Series, group: u64, rows: Range<usize>, output: &mut Vec<u8>) {
    series.visit_keys(group, rows, |keys| write_block_keys(output, keys));
}

impl VariableBlock {
    fn new(series: &Series, frame: &Bytes, rows: Range<usize>) -> Result<Self> {
        let stored_parts = get_frame_payload(frame).and_then(|payload| split_block(payload, rows.len()));
        let (mut parts, mut max_part_bytes) = (Vec::new(), 0);
        for (column, bytes) in stored_parts.context("a block of the template is malformed")?[1..].iter().enumerate() {
            let (part, max_bytes) = match series.get_columns().get(column) {
                // The template has the greatest values.
                Some(Column::Linear { .. }) => (Part::Column(column), bytes.len()),
                Some(Column::Scattered { bounds, .. }) => {
                    let bit_width = 64 - (bounds.end() - bounds.start()).leading_zeros() as usize;
                    (Part::Column(column), MAX_SEQUENCE_HEADER_BYTES + (rows.len() * bit_width).div_ceil(8))
                }
                _ => (Part::Constant(frame.slice_ref(bytes)), bytes.len()),
            };
            parts.push(part);
            max_part_bytes += max_bytes;
        }
        Ok(Self { rows, parts, max_part_bytes })
    }

    pub fn compute_slot_size(&self, series: &Series) -> usize {
        let measure_keys = |group| {
            let mut keys = Vec::new();
            write_keys(series, group, self.rows.clone(), &mut keys);
            keys.len()
        };
        let key_bytes = series.list_sample_groups().map(measure_keys).into_iter().fold(0, usize::max);
        FRAME_HEADER_BYTES + key_bytes + KEY_MARGIN_BYTES + self.max_part_bytes + CHECKSUM_BYTES
    }

    /// Appends the frame at `slot` of `file`, without padding.
    pub fn write_block(&self, series: &Series, group: u64, file: FileId, slot: Extent, output: &mut Vec<u8>) {
        let mut payload = Vec::with_capacity(slot.length as usize);
        write_keys(series, group, self.rows.clone(), &mut payload);
        for part in &self.parts {
            match *part {
                Part::Constant(ref bytes) => payload.extend_from_slice(bytes),
                Part::Column(column) => {
                    let get_value = |row| Value::Int(series.get_columns()[column].get_integer(group, row));
                    write_block_column(&mut payload, &Vec::from_iter(self.rows.clone().map(get_value)));
                }
            }
        }
        let is_omitted = FRAME_HEADER_BYTES + payload.len() + CHECKSUM_BYTES > slot.length as usize;
        write_frame(output, if is_omitted { &[] } else { &payload }, file, slot.offset);
    }
}

/// Returns the template's blocks in order, each with its extent there.
pub fn list_blocks(series: &Series, template: &Template) -> Result<Vec<(Extent, VariableBlock)>> {
    let (mut blocks, row_count) = (Vec::new(), series.group_row_count);
    let Some(description) = template.get_row_blocks() else { return Ok(blocks) };
    for (page, entry) in description.index_pages.iter().enumerate() {
        let frame = slice_extent(&template.bytes, entry.get_extent());
        let block_count = description.get_page_blocks(page, row_count).len();
        let index = get_frame_payload(&frame).and_then(|payload| IndexPage::parse(payload, entry, block_count));
        for (block, extent) in index.context("an index page of the template is malformed")?.iter_extents() {
            let rows = description.get_block_rows(block..block + 1, row_count);
            blocks.push((extent, VariableBlock::new(series, &slice_extent(&template.bytes, extent), rows)?));
        }
    }
    Ok(blocks)
}

/// Returns the slots of one row group's index pages, with offsets from the first.
pub fn list_index_slots(template: &Template) -> Vec<Range<u64>> {
    let mut end = 0;
    let allocate_slot = |entry: &IndexPageEntry| {
        let length = u64::from(entry.length) + CHECKSUM_BYTES as u64;
        end += length;
        end - length..end
    };
    template.get_row_blocks().into_iter().flat_map(|blocks| &blocks.index_pages).map(allocate_slot).collect()
}

impl Layout {
    pub(super) fn get_group_index_bytes(&self) -> u64 {
        self.index_slots.last().map_or(0, |slot| slot.end)
    }

    fn get_index_slot(&self, group: u64, page: usize) -> Range<u64> {
        let start = self.get_index_offset() + group % self.file_group_count * self.get_group_index_bytes();
        start + self.index_slots[page].start..start + self.index_slots[page].end
    }

    /// Writes the index page that contains `offset` of the file to `output`, which must be empty. Returns its offset.
    pub(super) fn write_index_page(
        &self,
        file_index: u64,
        file: FileId,
        offset: u64,
        output: &mut Vec<u8>,
    ) -> Result<u64> {
        let description = self.template.get_row_blocks().context("the template has no row blocks")?;
        let (index_offset, group_bytes) = (offset - self.get_index_offset(), self.get_group_index_bytes());
        let group = self.get_file_groups(file_index).start + index_offset / group_bytes;
        let page = self.index_slots.partition_point(|slot| slot.end <= index_offset % group_bytes);
        let blocks = description.get_page_blocks(page, self.series.group_row_count);
        let rows = description.get_block_rows(blocks.clone(), self.series.group_row_count);
        let block_slots = &self.segments.block_slots[blocks];
        let key_rows = rows.clone().step_by(description.block_row_count).chain([rows.end - 1]);
        let payload = self.series.visit_keys(group, key_rows, |keys| {
            let blocks: Vec<_> = keys.iter().zip(block_slots).map(|(key, slot)| (*key, slot.length as u16)).collect();
            encode_index_page(block_slots[0].offset + self.get_shift(group), &blocks, keys[keys.len() - 1])
        });
        let slot = self.get_index_slot(group, page);
        write_frame(output, &payload, file, slot.start);
        finish_slot(output, 0, (slot.end - slot.start) as usize).map(|()| slot.start)
    }

    pub(super) fn describe_row_blocks(&self, group: u64) -> Option<RowBlocks> {
        let &RowBlocks { block_row_count, ref index_pages } = self.template.get_row_blocks()?;
        let mut builder = KeyBuilder::new();
        let describe_page = |(page, &IndexPageEntry { first_block, .. })| {
            let slot = self.get_index_slot(group, page);
            let first_key = self.series.build_key(group, first_block as usize * block_row_count, &mut builder).into();
            IndexPageEntry { first_key, first_block, offset: slot.start, length: (slot.end - slot.start) as u16 }
        };
        Some(RowBlocks { block_row_count, index_pages: index_pages.iter().enumerate().map(describe_page).collect() })
    }
}
