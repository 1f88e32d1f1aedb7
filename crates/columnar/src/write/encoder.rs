//! Encodes batches of columns as a Parquet file with Waterline's sections. It does no I/O: the caller takes the bytes.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::datatypes::{Int64Type, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::errors::ParquetError;
use parquet::file::statistics::Statistics;
use parquet::file::writer::SerializedFileWriter;
use waterline_types::Lsn;

use super::WriterOptions;
use super::chunk::Chunk;
use super::encodings::{choose_properties, shorten_pages};
use super::large_values::{compute_large_value_statistics, create_large_value_writers};
use super::page_copies::{choose_copied_columns, choose_page_row_count, write_copies};
use super::row_blocks::{BlockWriter, choose_block_row_count};
use crate::format::directory::{
    ColumnPages, Directory, Page, PageIndex, RowGroup, encode_directory, encode_page_index,
};
use crate::format::key_filter::{FilterLayout, build_filter, get_filter_size};
use crate::format::schema::{FileSchema, HiddenColumn, build_parquet_schema};
use crate::statistics::ColumnSummary;
use crate::{DataFile, Extent, FileInfo, FileKind, FileName, LookupSections, MAX_WHOLE_FILE_BYTES};

type Result<T> = std::result::Result<T, ParquetError>;

/// Bounds the memory of a reader that decodes a row group of highly compressible values.
const MAX_DECODED_ROW_GROUP_BYTES: usize = 512 << 20;
/// Up to this size a row group always has a filter: recent files are small, and inserts probe them.
const MAX_ALWAYS_FILTERED_ROW_COUNT: usize = 64 << 10;

/// The row group being encoded.
#[derive(Default)]
struct OpenRowGroup {
    column_writers: Vec<ArrowColumnWriter>,
    keys: Vec<BinaryViewArray>,
    row_count: usize,
    key_bytes: usize,
    decoded_bytes: usize,
    has_exceptional_values: bool,
    /// By column index, for the writers that keep no statistics. The row group then has one batch.
    large_value_statistics: Vec<(usize, Statistics)>,
}

pub(super) struct FileEncoder {
    name: FileName,
    schema: FileSchema,
    arrow_schema: SchemaRef,
    options: WriterOptions,
    writer: SerializedFileWriter<Vec<u8>>,
    writer_factory: ArrowRowGroupWriterFactory,
    open_row_group: OpenRowGroup,
    row_groups: Vec<RowGroup>,
    summaries: Vec<ColumnSummary>,
    min_lsn: Lsn,
    max_lsn: Lsn,
    lookup_bytes: u64,
    block_writer: Option<BlockWriter>,
    /// Of the bytes that `take_bytes` has returned.
    checksum: u32,
}

impl FileEncoder {
    /// `sample` is the first batch, which the caller must still append.
    pub fn new(name: FileName, schema: FileSchema, sample: &[ArrayRef], options: WriterOptions) -> Result<Self> {
        let properties = Arc::new(choose_properties(name.kind, &schema, sample, &options)?);
        let writer =
            SerializedFileWriter::new(Vec::new(), build_parquet_schema(schema.iter_parquet_columns())?, properties)?;
        let fields: Vec<_> = schema.iter_parquet_columns().map(|column| column.to_arrow_field()).collect();
        let arrow_schema = Arc::new(Schema::new(fields));
        let has_row_blocks = options.uses_row_blocks && options.page_copy_percent > 0 && name.kind == FileKind::Data;
        Ok(Self {
            name,
            block_writer: has_row_blocks.then(|| BlockWriter::new(name.id)),
            writer_factory: ArrowRowGroupWriterFactory::try_new(&writer, arrow_schema.clone())?,
            summaries: vec![ColumnSummary::default(); schema.value_column_count],
            schema,
            arrow_schema,
            options,
            writer,
            open_row_group: OpenRowGroup::default(),
            row_groups: Vec::new(),
            min_lsn: Lsn::MAX,
            max_lsn: Lsn::ZERO,
            checksum: 0,
            lookup_bytes: 0,
        })
    }

    /// Appends at least one row, given as one array for each column of the schema.
    pub fn append_batch(&mut self, arrays: &[ArrayRef]) -> Result<()> {
        let statistics = compute_large_value_statistics(&self.writer_factory, &self.arrow_schema, arrays)?;
        let has_large_value = !statistics.is_empty();
        if has_large_value && self.open_row_group.row_count > 0 {
            self.close_row_group()?;
        }
        let group = &mut self.open_row_group;
        if has_large_value {
            let column_indexes = statistics.iter().map(|(index, _)| *index);
            group.column_writers = create_large_value_writers(&self.writer, &self.arrow_schema, column_indexes)?;
            group.large_value_statistics = statistics;
        } else if group.column_writers.is_empty() {
            group.column_writers = self.writer_factory.create_column_writers(self.row_groups.len())?;
        }
        for ((writer, field), array) in group.column_writers.iter_mut().zip(self.arrow_schema.fields()).zip(arrays) {
            compute_leaves(field, array)?.iter().try_for_each(|leaf| writer.write(leaf))?;
            group.decoded_bytes += measure_decoded_bytes(array);
        }
        for &lsn in arrays[self.schema.get_column_index(HiddenColumn::Lsn)].as_primitive::<Int64Type>().values() {
            self.min_lsn = self.min_lsn.min(Lsn(lsn as u64));
            self.max_lsn = self.max_lsn.max(Lsn(lsn as u64));
        }
        let exceptional = arrays.get(self.schema.get_column_index(HiddenColumn::Exceptional));
        group.has_exceptional_values |= exceptional.is_some_and(|array| array.null_count() < array.len());
        let keys = arrays[self.schema.get_column_index(HiddenColumn::Key)].as_binary_view();
        group.row_count += keys.len();
        group.key_bytes += keys.get_buffer_memory_size();
        group.keys.push(keys.clone());
        let is_full = has_large_value
            || group.row_count >= self.options.row_group_row_count
            || group.decoded_bytes >= MAX_DECODED_ROW_GROUP_BYTES
            || group.key_bytes + self.get_open_row_group_bytes() >= self.options.row_group_bytes;
        if is_full { self.close_row_group() } else { Ok(()) }
    }

    /// Returns the file's size so far, with an estimate for the open row group.
    pub fn get_size_bytes(&self) -> u64 {
        (self.writer.bytes_written() + self.get_open_row_group_bytes()) as u64
    }

    fn get_open_row_group_bytes(&self) -> usize {
        self.open_row_group.column_writers.iter().map(ArrowColumnWriter::get_estimated_total_bytes).sum()
    }

    /// Returns the bytes of the file that are final and were not returned before.
    pub fn take_bytes(&mut self) -> Bytes {
        let bytes = std::mem::take(self.writer.inner_mut());
        self.checksum = crc32c::crc32c_append(self.checksum, &bytes);
        bytes.into()
    }

    /// Returns the descriptor and the last bytes of the file.
    pub fn finish(mut self) -> Result<(DataFile, Bytes)> {
        if self.open_row_group.row_count > 0 {
            self.close_row_group()?;
        }
        let (lookup_sections, row_blocks) = match self.block_writer.take() {
            Some(block_writer) => {
                let (index, row_blocks) = block_writer.finish(self.writer.bytes_written() as u64);
                self.writer.write_all(&index)?;
                let index_bytes = index.len() as u64;
                (LookupSections::RowBlocks { size_bytes: self.lookup_bytes + index_bytes, index_bytes }, row_blocks)
            }
            None if self.options.page_copy_percent == 0 => (LookupSections::None, Vec::new()),
            None => (LookupSections::PageCopies { size_bytes: self.lookup_bytes }, Vec::new()),
        };
        let directory = Directory {
            row_blocks,
            columns: self.schema.columns.iter().map(|column| column.format).collect(),
            value_column_count: self.schema.value_column_count,
            row_groups: std::mem::take(&mut self.row_groups),
        };
        let directory_extent = self.write_section(encode_directory(&directory))?;
        self.writer.finish()?;
        let last_bytes = self.take_bytes();
        let (first_group, last_group) =
            (&directory.row_groups[0], &directory.row_groups[directory.row_groups.len() - 1]);
        let file = DataFile {
            info: FileInfo {
                name: self.name,
                size_bytes: self.writer.bytes_written() as u64,
                row_count: last_group.first_position + last_group.row_count as u64,
                min_lsn: self.min_lsn,
                max_lsn: self.max_lsn,
                directory: directory_extent,
                pack: None,
                checksum: Some(self.checksum),
            },
            min_key: first_group.min_key.clone(),
            max_key: last_group.max_key.clone(),
            statistics: self.summaries.iter().map(ColumnSummary::to_statistics).collect(),
            has_exceptional_values: directory.row_groups.iter().any(|group| group.has_exceptional_values),
            level: 0,
            is_rewrite: false,
            lookup_sections,
            iceberg_columns: None,
        };
        Ok((file, last_bytes))
    }

    fn close_row_group(&mut self) -> Result<()> {
        let mut group = std::mem::take(&mut self.open_row_group);
        let writers = std::mem::take(&mut group.column_writers).into_iter().zip(self.schema.iter_parquet_columns());
        let mut chunks =
            writers.map(|(writer, column)| Chunk::from_writer(writer, column)).collect::<Result<Vec<_>>>()?;
        for (index, statistics) in &group.large_value_statistics {
            let metadata = &mut chunks[*index].description.metadata;
            *metadata = metadata.clone().into_builder().set_statistics(statistics.clone()).build()?;
        }
        let stored_bytes = chunks[..self.schema.columns.len()].iter().map(|chunk| chunk.bytes.len()).sum();
        let is_small_file = ((self.writer.bytes_written() + stored_bytes) as u64) < MAX_WHOLE_FILE_BYTES / 2;
        let is_copied = self.options.page_copy_percent > 0 && !is_small_file && group.large_value_statistics.is_empty();
        let copies = match is_copied && self.block_writer.is_none() {
            true => self.encode_page_copies(&mut chunks[..self.schema.columns.len()], &group, stored_bytes)?,
            false => Vec::new(),
        };
        let columns = self.write_chunks(&chunks)?;
        let block_row_count = choose_block_row_count(group.row_count, stored_bytes, group.decoded_bytes);
        self.write_row_blocks(&chunks, &group, block_row_count.filter(|_| is_copied))?;
        let lookup_index =
            if copies.is_empty() { None } else { Some(self.write_lookup_sections(&group, &columns, &copies)?) };
        let page_index = self.write_page_index(&group, columns, Vec::new())?;
        let key_column_bytes = chunks[self.schema.get_column_index(HiddenColumn::Key)].bytes.len();
        let (filter_layout, key_filter) = self.write_key_filter(&group, key_column_bytes)?.unzip();

        let value_chunks = self.schema.columns.iter().zip(&chunks).take(self.schema.value_column_count);
        let summaries: Vec<_> = value_chunks
            .map(|(column, chunk)| ColumnSummary::from_chunk(column.format.column_type, &chunk.description.metadata))
            .collect();
        self.summaries.iter_mut().zip(&summaries).for_each(|(total, summary)| total.merge(summary));
        let last_keys = &group.keys[group.keys.len() - 1];
        self.row_groups.push(RowGroup {
            first_position: self.row_groups.last().map_or(0, |last| last.first_position + last.row_count as u64),
            row_count: group.row_count,
            min_key: Bytes::copy_from_slice(group.keys[0].value(0)),
            max_key: Bytes::copy_from_slice(last_keys.value(last_keys.len() - 1)),
            statistics: summaries.iter().map(ColumnSummary::to_statistics).collect(),
            has_exceptional_values: group.has_exceptional_values,
            page_index,
            key_filter,
            filter_layout: filter_layout.unwrap_or_default(),
            lookup_index,
            decoded_bytes: group.decoded_bytes as u64,
        });
        Ok(())
    }

    fn write_row_blocks(
        &mut self,
        chunks: &[Chunk],
        group: &OpenRowGroup,
        block_row_count: Option<usize>,
    ) -> Result<()> {
        let Some(block_writer) = &mut self.block_writer else { return Ok(()) };
        let offset = self.writer.bytes_written() as u64;
        let write_bytes = |bytes: &[u8]| Ok(self.writer.write_all(bytes)?);
        match block_row_count {
            Some(count) => {
                block_writer.write_row_group(&self.schema, chunks, &group.keys, count, offset, write_bytes)?
            }
            None => block_writer.skip_row_group(),
        }
        self.lookup_bytes += self.writer.bytes_written() as u64 - offset;
        Ok(())
    }

    /// Encodes every column again, in short pages. Returns the copies with their column indexes. The other results
    /// replace their `chunks`.
    fn encode_page_copies(
        &self,
        chunks: &mut [Chunk],
        group: &OpenRowGroup,
        stored_bytes: usize,
    ) -> Result<Vec<(usize, Chunk)>> {
        let page_row_count = choose_page_row_count(group.row_count, stored_bytes, group.decoded_bytes);
        let properties = Arc::new(shorten_pages(self.writer.properties(), &self.schema, page_row_count));
        let file =
            SerializedFileWriter::new(std::io::sink(), self.writer.schema_descr().root_schema_ptr(), properties)?;
        let writers =
            ArrowRowGroupWriterFactory::try_new(&file, self.arrow_schema.clone())?.create_column_writers(0)?;
        let copied_columns = choose_copied_columns(chunks, self.options.page_copy_percent);
        let mut copies = Vec::new();
        for (index, (chunk, writer)) in chunks.iter_mut().zip(writers).enumerate() {
            if chunk.pages.is_empty() {
                continue;
            }
            let new_chunk = chunk.encode_again(writer, &self.schema.columns[index], page_row_count)?;
            if copied_columns.contains(&index) {
                copies.push((index, new_chunk));
            } else {
                *chunk = new_chunk;
            }
        }
        Ok(copies)
    }

    /// Returns the pages of each column that Waterline reads.
    fn write_chunks(&mut self, chunks: &[Chunk]) -> Result<Vec<ColumnPages>> {
        let mut row_group_writer = self.writer.next_row_group()?;
        chunks.iter().try_for_each(|chunk| row_group_writer.append_column(&chunk.bytes, chunk.description.clone()))?;
        let metadata = row_group_writer.close()?;
        let index_column = |index: usize| {
            let is_unused = self.name.kind == FileKind::Delete && index < self.schema.value_column_count;
            if is_unused {
                ColumnPages::default()
            } else {
                chunks[index].to_column_pages(metadata.column(index).byte_range().0)
            }
        };
        Ok((0..self.schema.columns.len()).map(index_column).collect())
    }

    /// Returns the extent of the look-up index.
    fn write_lookup_sections(
        &mut self,
        group: &OpenRowGroup,
        columns: &[ColumnPages],
        copies: &[(usize, Chunk)],
    ) -> Result<Extent> {
        let start_offset = self.writer.bytes_written();
        let mut columns = columns.to_vec();
        let separate_columns =
            [HiddenColumn::Key, HiddenColumn::Lsn].map(|column| self.schema.get_column_index(column));
        let page_sets = write_copies(copies, &separate_columns, &mut columns, |bytes| self.write_extent(bytes))?;
        let extent = self.write_page_index(group, columns, page_sets)?;
        self.lookup_bytes += (self.writer.bytes_written() - start_offset) as u64;
        Ok(extent)
    }

    fn write_page_index(
        &mut self,
        group: &OpenRowGroup,
        columns: Vec<ColumnPages>,
        page_sets: Vec<Page>,
    ) -> Result<Extent> {
        let first_keys =
            select_first_keys(&group.keys, &columns[self.schema.get_column_index(HiddenColumn::Key)].pages);
        self.write_section(encode_page_index(&PageIndex { columns, first_keys, page_sets }))
    }

    fn write_key_filter(
        &mut self,
        group: &OpenRowGroup,
        key_column_bytes: usize,
    ) -> Result<Option<(FilterLayout, Extent)>> {
        let is_useful = self.options.requires_key_filters
            || group.row_count <= MAX_ALWAYS_FILTERED_ROW_COUNT
            || key_column_bytes > 3 * get_filter_size(group.row_count);
        if self.name.kind != FileKind::Data || !is_useful {
            return Ok(None);
        }
        let keys = group.keys.iter().flat_map(|keys| (0..keys.len()).map(|index| keys.value(index)));
        let (layout, filter) =
            build_filter(keys, group.row_count, key_column_bytes, self.name.id, self.writer.bytes_written() as u64);
        Ok(Some((layout, self.write_extent(&filter)?)))
    }

    fn write_section(&mut self, section: waterline_types::Result<Vec<u8>>) -> Result<Extent> {
        self.write_extent(&section.map_err(|cause| ParquetError::External(cause.into()))?)
    }

    fn write_extent(&mut self, bytes: &[u8]) -> Result<Extent> {
        let extent = Extent::for_bytes(self.writer.bytes_written() as u64, bytes);
        self.writer.write_all(bytes)?;
        self.writer.flush()?;
        Ok(extent)
    }
}

/// The capacity of an array of byte strings includes a block of up to 2 MiB, which one batch mostly leaves unused.
fn measure_decoded_bytes(array: &dyn Array) -> usize {
    let string_bytes = (array.as_string_view_opt().map(|strings| strings.total_buffer_bytes_used()))
        .or_else(|| array.as_binary_view_opt().map(|strings| strings.total_buffer_bytes_used()));
    string_bytes.map_or_else(|| array.get_buffer_memory_size(), |bytes| bytes + array.len() * size_of::<u128>())
}

fn select_first_keys(batches: &[BinaryViewArray], pages: &[Page]) -> Vec<Box<[u8]>> {
    let (mut batch_index, mut batch_first_row) = (0, 0);
    let select_key = |page: &Page| {
        while page.first_row as usize >= batch_first_row + batches[batch_index].len() {
            batch_first_row += batches[batch_index].len();
            batch_index += 1;
        }
        batches[batch_index].value(page.first_row as usize - batch_first_row).into()
    };
    pages.iter().map(select_key).collect()
}

/// Reports a failure of the Parquet library while writing `name`.
pub(super) fn convert_encoding_error(name: FileName) -> impl Fn(ParquetError) -> waterline_types::Error {
    move |cause| waterline_types::error!(Internal, "cannot encode {name}: {cause}")
}
