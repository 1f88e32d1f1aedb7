//! Divides the template's row group into the bytes that all row groups share and the slots that each fills itself.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use waterline_columnar::sections::{
    ColumnPages, FilterLayout, HiddenColumn, Page, PageIndex, encode_page_index, fill_filter,
};
use waterline_columnar::{Extent, FileId};
use waterline_types::KeyBuilder;

use super::MAGIC;
use super::blocks::{VariableBlock, list_blocks};
use super::pages::{CHECKSUM_BYTES, CRC_RESIDUE, MIN_PADDING_BYTES, VariablePage, finish_slot};
use super::template::Template;
use crate::series::{Column, Content, Series};

/// Two integers, or the key of a delete.
const MAX_KEY_BYTES: usize = 24;
/// Beyond every file's size.
const MAX_OFFSET: u64 = 1 << 38;

pub enum Segment {
    Constant(Bytes),
    Page(VariablePage),
    Block(VariableBlock),
    /// Its offsets are those of a file's first row group.
    Index {
        index: PageIndex,
        key_column: usize,
    },
    Filter(FilterLayout),
}

/// The row group whose bytes are computed.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub series: &'a Series,
    pub file: FileId,
    pub group: u64,
    /// The distance from the file's first row group.
    pub shift: u64,
}

impl Segment {
    /// Appends the bytes of the slot `extent`, whose offset is that in a file's first row group.
    pub fn write_slot(&self, extent: Extent, target: Target<'_>, output: &mut Vec<u8>) -> Result<()> {
        let Target { series, file, group, shift } = target;
        let (start, slot_bytes, mut builder) = (output.len(), extent.length as usize, KeyBuilder::new());
        match self {
            Self::Constant(_) => unreachable!("a constant is no slot"),
            Self::Page(page) => return page.write_page(series, group, slot_bytes, output),
            Self::Block(block) => {
                block.write_block(series, group, file, Extent { offset: extent.offset + shift, ..extent }, output);
            }
            Self::Index { index, key_column } => {
                let key_pages = index.columns[*key_column].pages.iter();
                let first_keys =
                    key_pages.map(|page| series.build_key(group, page.first_row as usize, &mut builder).into());
                output.extend(encode_page_index(&shift_index(index, shift, first_keys.collect()))?);
            }
            Self::Filter(layout) => {
                output.resize(start + slot_bytes - CHECKSUM_BYTES, 0);
                series.visit_keys(group, 0..series.group_row_count, |keys| {
                    fill_filter(&mut output[start..], *layout, keys.iter().copied(), file, extent.offset + shift);
                });
            }
        }
        finish_slot(output, start, slot_bytes)
    }
}

fn map_extents(index: &PageIndex, first_keys: Vec<Box<[u8]>>, map_extent: impl Fn(Extent) -> Extent) -> PageIndex {
    let map_pages =
        |pages: &[Page]| pages.iter().map(|page| Page { extent: map_extent(page.extent), ..*page }).collect();
    let map_column = |column: &ColumnPages| ColumnPages {
        dictionary: column.dictionary.clone(),
        pages: map_pages(&column.pages),
        index_in_set: column.index_in_set,
    };
    PageIndex { columns: index.columns.iter().map(map_column).collect(), first_keys, page_sets: Vec::new() }
}

fn shift_index(index: &PageIndex, shift: u64, first_keys: Vec<Box<[u8]>>) -> PageIndex {
    map_extents(index, first_keys, |extent| Extent { offset: extent.offset + shift, ..extent })
}

/// The segments of a file's first row group, in order. They follow the magic number without a gap.
pub struct Segments {
    pub entries: Vec<(Extent, Segment)>,
    /// Those of the row blocks.
    pub block_slots: Vec<Extent>,
    /// The offset of each entry in the template.
    template_offsets: Vec<u64>,
}

/// By the offset in the template: the end there, and the replacement.
type Replacements = BTreeMap<u64, (u64, Segment)>;

impl Segments {
    pub fn new(series: &Series, template: &Template, root_uri: &str) -> Result<Self> {
        let mut segments = Self { entries: Vec::new(), block_slots: Vec::new(), template_offsets: Vec::new() };
        let mut offset = MAGIC.len() as u64;
        let copy_bytes =
            |range: Range<u64>| Segment::Constant(template.bytes.slice(range.start as usize..range.end as usize));
        for (start, (end, mut segment)) in list_replacements(series, template, root_uri)? {
            if offset < start {
                segments.append_segment(series, offset..start, copy_bytes(offset..start))?;
            }
            // An index follows its pages.
            if let Segment::Index { index, .. } = &mut segment {
                *index = map_extents(index, Vec::new(), |extent| segments.relocate_extent(extent));
            }
            segments.append_segment(series, start..end, segment)?;
            offset = end;
        }
        anyhow::ensure!(offset == template.end_offset, "the template has an unknown section at offset {offset}");
        Ok(segments)
    }

    pub fn get_end_offset(&self) -> u64 {
        self.entries.last().map_or(MAGIC.len() as u64, |(extent, _)| extent.get_range().end)
    }

    fn append_segment(&mut self, series: &Series, template_range: Range<u64>, segment: Segment) -> Result<()> {
        let length = match &segment {
            Segment::Constant(bytes) => bytes.len(),
            Segment::Page(page) => page.compute_max_size(series)? + MIN_PADDING_BYTES,
            Segment::Block(block) => block.compute_slot_size(series),
            Segment::Index { index, key_column } => {
                let key_bytes = series.build_key(series.group_count - 1, 0, &mut KeyBuilder::new()).len();
                let first_keys =
                    vec![vec![0; (key_bytes + 6).min(MAX_KEY_BYTES)].into(); index.columns[*key_column].pages.len()];
                encode_page_index(&shift_index(index, MAX_OFFSET, first_keys))?.len() + CHECKSUM_BYTES
            }
            Segment::Filter(_) => (template_range.end - template_range.start) as usize + CHECKSUM_BYTES,
        };
        let slot = Extent { offset: self.get_end_offset(), length: length as u32, checksum: CRC_RESIDUE };
        self.block_slots.extend(matches!(segment, Segment::Block(_)).then_some(slot));
        self.entries.push((slot, segment));
        self.template_offsets.push(template_range.start);
        Ok(())
    }

    /// `offset` of the template must be within a constant, or the start of a slot.
    pub fn relocate_offset(&self, offset: u64) -> u64 {
        self.relocate_extent(Extent { offset, ..Extent::default() }).offset
    }

    pub fn relocate_extent(&self, extent: Extent) -> Extent {
        let index = self.template_offsets.partition_point(|&offset| offset <= extent.offset) - 1;
        match &self.entries[index] {
            (constant, Segment::Constant(_)) => {
                Extent { offset: constant.offset + extent.offset - self.template_offsets[index], ..extent }
            }
            (slot, _) => *slot,
        }
    }
}

/// Returns whether the pages of `column` differ between row groups.
pub fn is_variable_column(series: &Series, template: &Template, column: usize) -> bool {
    column == template.directory.get_column_index(HiddenColumn::Key)
        || series.get_columns().get(column).is_some_and(Column::depends_on_group)
}

fn list_replacements(series: &Series, template: &Template, root_uri: &str) -> Result<Replacements> {
    let mut replacements = Replacements::new();
    let mut replace = |range: Range<u64>, segment| drop(replacements.insert(range.start, (range.end, segment)));
    let is_variable = |column| is_variable_column(series, template, column);
    for (column, chunk) in template.footer.row_group(0).columns().iter().enumerate() {
        let Some(offset) = chunk.dictionary_page_offset() else { continue };
        let dictionary = offset as u64..chunk.data_page_offset() as u64;
        match &series.content {
            Content::Deletes { targets, .. } if column == 0 => {
                let paths = targets.iter().map(|target| target.to_uri(root_uri)).collect();
                replace(dictionary, Segment::Page(VariablePage::Path(paths)));
            }
            _ if is_variable(column) => replace(dictionary, Segment::Constant(Bytes::new())),
            _ => {}
        }
    }
    let group = template.get_row_group();
    let mut index = template.decode_index(group.page_index)?;
    for (column, entry) in index.columns.iter_mut().enumerate().filter(|(column, _)| is_variable(*column)) {
        entry.dictionary = Bytes::new();
        for page in &entry.pages {
            replace(page.extent.get_range(), Segment::Page(VariablePage::new(series, column, page.get_rows())?));
        }
    }
    let key_column = template.directory.get_column_index(HiddenColumn::Key);
    replace(group.page_index.get_range(), Segment::Index { index, key_column });
    for (extent, block) in list_blocks(series, template)? {
        replace(extent.get_range(), Segment::Block(block));
    }
    if let Some(extent) = group.key_filter {
        replace(extent.get_range(), Segment::Filter(group.filter_layout));
    }
    Ok(replacements)
}
