//! Maps byte ranges of computed files to bytes. Only this module knows the physical format.
//!
//! The product's writer encodes one row group of a series, the template, and so decides the pages, encodings, row
//! blocks and filters. The pages of columns that are equal in all row groups are copied from it. Every other page,
//! block, index and filter becomes a slot of fixed size whose last four bytes are the CRC-32C of the others.
//!
//! Invariant, which `pages::finish_slot` enforces: all row groups of a series have the same offsets, lengths and
//! checksums. So an index needs no page's content, a directory no index's, and a range costs time in proportion to its
//! length.

mod blocks;
mod pages;
mod segments;
mod template;
mod trailer;

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use waterline_columnar::{DataFile, FileId, LookupSections};

use self::segments::{Segment, Segments, Target};
use self::template::Template;
use crate::series::{Content, Series, find_greatest_divisor};
use crate::specification::Specification;

const MAGIC: &[u8] = b"PAR1";

pub struct Layout {
    pub series: Series,
    template: Template,
    segments: Segments,
    index_slots: Vec<Range<u64>>,
    root_uri: String,
    group_bytes: u64,
    file_group_count: u64,
}

impl Layout {
    pub fn new(series: Series, specification: &Specification) -> Result<Self> {
        let template = Template::write(&series, specification)?;
        let segments = Segments::new(&series, &template, &specification.root_uri)?;
        let group_bytes = segments.get_end_offset() - MAGIC.len() as u64;
        let file_group_count = match series.content {
            Content::Rows { .. } => {
                find_greatest_divisor(series.group_count, specification.target_file_bytes / group_bytes)
            }
            Content::Deletes { .. } => 1,
        };
        let (index_slots, root_uri) = (blocks::list_index_slots(&template), specification.root_uri.clone());
        Ok(Self { series, template, segments, index_slots, root_uri, group_bytes, file_group_count })
    }

    pub fn get_file_count(&self) -> u64 {
        self.series.group_count / self.file_group_count
    }

    pub fn get_file_groups(&self, file_index: u64) -> Range<u64> {
        file_index * self.file_group_count..(file_index + 1) * self.file_group_count
    }

    /// Returns the descriptor of a file of one row group, or `None` for deletes.
    pub fn get_template_file(&self) -> Option<&DataFile> {
        self.template.data_file.as_ref()
    }

    fn get_shift(&self, group: u64) -> u64 {
        group % self.file_group_count * self.group_bytes
    }

    fn get_index_offset(&self) -> u64 {
        MAGIC.len() as u64 + self.file_group_count * self.group_bytes
    }

    pub fn get_directory_offset(&self) -> u64 {
        self.get_index_offset() + self.file_group_count * self.get_group_index_bytes()
    }

    pub fn describe_lookup_sections(&self, template_sections: LookupSections) -> LookupSections {
        let LookupSections::RowBlocks { .. } = template_sections else { return template_sections };
        let block_bytes: u64 = self.segments.block_slots.iter().map(|slot| u64::from(slot.length)).sum();
        let index_bytes = self.file_group_count * self.get_group_index_bytes();
        LookupSections::RowBlocks { size_bytes: self.file_group_count * block_bytes + index_bytes, index_bytes }
    }

    /// Returns the CRC-32C of the bytes before the directory, which is the same for all files.
    pub fn compute_prefix_checksum(&self) -> Result<u32> {
        let start = MAGIC.len() as u64;
        let group_checksum = crc32c::crc32c(&self.read_range(0, FileId(0), start..start + self.group_bytes)?);
        let append_group = |checksum, _| crc32c::crc32c_combine(checksum, group_checksum, self.group_bytes as usize);
        let index = self.read_range(0, FileId(0), self.get_index_offset()..self.get_directory_offset())?;
        Ok(crc32c::crc32c_append((0..self.file_group_count).fold(crc32c::crc32c(MAGIC), append_group), &index))
    }

    /// `range` must be within the file.
    pub fn read_range(&self, file_index: u64, file: FileId, range: Range<u64>) -> Result<Vec<u8>> {
        let mut output = Vec::with_capacity((range.end - range.start) as usize);
        let (mut offset, mut buffer) = (range.start, Vec::new());
        while offset < range.end {
            let (start, bytes) = self.read_segment(file_index, file, offset, &mut buffer)?;
            let end = range.end.min(start + bytes.len() as u64);
            ensure!(end > offset, "range {range:?} exceeds file {file}");
            output.extend_from_slice(&bytes[(offset - start) as usize..(end - start) as usize]);
            offset = end;
        }
        Ok(output)
    }

    /// Returns the offset and the bytes of the segment that contains `offset`.
    fn read_segment<'a>(
        &'a self,
        file_index: u64,
        file: FileId,
        offset: u64,
        buffer: &'a mut Vec<u8>,
    ) -> Result<(u64, &'a [u8])> {
        let Some(groups_offset) = offset.checked_sub(MAGIC.len() as u64) else { return Ok((0, MAGIC)) };
        if offset >= self.get_directory_offset() {
            *buffer = self.encode_trailer(file_index)?.0;
            return Ok((self.get_directory_offset(), buffer));
        }
        buffer.clear();
        if offset >= self.get_index_offset() {
            return Ok((self.write_index_page(file_index, file, offset, buffer)?, buffer));
        }
        let group = self.get_file_groups(file_index).start + groups_offset / self.group_bytes;
        let (shift, entries) = (self.get_shift(group), &self.segments.entries);
        let (extent, segment) = &entries[entries.partition_point(|(extent, _)| extent.offset + shift <= offset) - 1];
        if let Segment::Constant(bytes) = segment {
            return Ok((extent.offset + shift, bytes));
        }
        let result = segment.write_slot(*extent, Target { series: &self.series, file, group, shift }, buffer);
        result
            .with_context(|| format!("cannot compute offset {offset} of file {file} of {}", self.series.table_name))?;
        Ok((extent.offset + shift, buffer))
    }
}
