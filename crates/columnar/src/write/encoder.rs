//! Encodes batches of columns as a Parquet file with Waterline's sections. It does no I/O: the caller takes the bytes.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::datatypes::{Int64Type, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::LogicalType;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaDataPtr};
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::file::writer::SerializedFileWriter;
use waterline_types::Lsn;

use super::WriterOptions;
use super::encodings::choose_properties;
use super::page_copies::select_page_copies;
use crate::format::directory::{ColumnPages, Directory, Page, PageIndex, RowGroup, encode_section};
use crate::format::key_filter::{build_filter, get_filter_size};
use crate::format::schema::{FileSchema, HiddenColumn, build_parquet_schema};
use crate::statistics::ColumnSummary;
use crate::{DataFile, Extent, FileInfo, FileKind, FileName};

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
}

impl FileEncoder {
    /// `sample` is the first batch, which the caller must still append.
    pub fn new(name: FileName, schema: FileSchema, sample: &[ArrayRef], options: WriterOptions) -> Result<Self> {
        let properties = Arc::new(choose_properties(name.kind, &schema, sample, &options)?);
        let writer =
            SerializedFileWriter::new(Vec::new(), build_parquet_schema(schema.iter_parquet_columns())?, properties)?;
        let fields: Vec<_> = schema.iter_parquet_columns().map(|column| column.to_arrow_field()).collect();
        let arrow_schema = Arc::new(Schema::new(fields));
        Ok(Self {
            name,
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
        })
    }

    /// Appends at least one row, given as one array for each column of the schema.
    pub fn append_batch(&mut self, arrays: &[ArrayRef]) -> Result<()> {
        let group = &mut self.open_row_group;
        if group.column_writers.is_empty() {
            group.column_writers = self.writer_factory.create_column_writers(self.row_groups.len())?;
        }
        for ((writer, field), array) in group.column_writers.iter_mut().zip(self.arrow_schema.fields()).zip(arrays) {
            compute_leaves(field, array)?.iter().try_for_each(|leaf| writer.write(leaf))?;
            group.decoded_bytes += array.get_buffer_memory_size();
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
        let is_full = group.row_count >= self.options.row_group_row_count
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
        std::mem::take(self.writer.inner_mut()).into()
    }

    /// Returns the descriptor and the last bytes of the file.
    pub fn finish(mut self) -> Result<(DataFile, Bytes)> {
        if self.open_row_group.row_count > 0 {
            self.close_row_group()?;
        }
        let directory = Directory {
            columns: self.schema.columns.iter().map(|column| column.format).collect(),
            value_column_count: self.schema.value_column_count,
            row_groups: std::mem::take(&mut self.row_groups),
        };
        let directory_extent = self.write_section(&directory)?;
        self.writer.finish()?;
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
            },
            min_key: first_group.min_key.clone(),
            max_key: last_group.max_key.clone(),
            statistics: self.summaries.iter().map(ColumnSummary::to_statistics).collect(),
            has_exceptional_values: directory.row_groups.iter().any(|group| group.has_exceptional_values),
            level: 0,
            is_rewrite: false,
            lookup_bytes: None,
            iceberg_columns: None,
        };
        Ok((file, self.take_bytes()))
    }

    fn close_row_group(&mut self) -> Result<()> {
        let mut group = std::mem::take(&mut self.open_row_group);
        let (metadata, page_locations) = self.write_column_chunks(std::mem::take(&mut group.column_writers))?;
        let mut columns = Vec::with_capacity(page_locations.len());
        let chunks = metadata.columns().iter().zip(&page_locations).take(self.schema.columns.len());
        for (index, (chunk, locations)) in chunks.enumerate() {
            let is_unused = self.name.kind == FileKind::Delete && index < self.schema.value_column_count;
            let null_count = chunk.statistics().and_then(|statistics| statistics.null_count_opt());
            let is_indexed = !is_unused && null_count != Some(group.row_count as u64);
            columns.push(if is_indexed { self.index_pages(chunk, locations) } else { ColumnPages::default() });
        }
        self.write_page_copies(&mut columns)?;
        let key_column = self.schema.get_column_index(HiddenColumn::Key);
        let first_keys = select_first_keys(&group.keys, &columns[key_column].pages);
        let page_index = self.write_section(&PageIndex { columns, first_keys })?;
        let key_filter = self.write_key_filter(&group, metadata.column(key_column).compressed_size() as usize)?;

        let value_chunks = self.schema.columns.iter().zip(metadata.columns()).take(self.schema.value_column_count);
        let summaries: Vec<_> =
            value_chunks.map(|(column, chunk)| ColumnSummary::from_chunk(column.format.column_type, chunk)).collect();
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
        });
        Ok(())
    }

    fn write_column_chunks(
        &mut self,
        column_writers: Vec<ArrowColumnWriter>,
    ) -> Result<(RowGroupMetaDataPtr, Vec<Vec<PageLocation>>)> {
        let mut row_group_writer = self.writer.next_row_group()?;
        let mut page_locations = Vec::with_capacity(column_writers.len());
        for column_writer in column_writers {
            let mut chunk = column_writer.close()?;
            remove_ambiguous_bounds(&mut chunk.close_mut().metadata)?;
            let offset_index = chunk.close().offset_index.as_ref().expect("offset indexes are enabled");
            page_locations.push(offset_index.page_locations().clone());
            chunk.append_to_row_group(&mut row_group_writer)?;
        }
        let metadata = row_group_writer.close()?;
        self.writer.flush()?;
        Ok((metadata, page_locations))
    }

    /// The bytes must have been flushed and not yet taken.
    fn get_written_bytes(&self, start: usize, end: usize) -> &[u8] {
        let buffer = self.writer.inner();
        let buffer_offset = self.writer.bytes_written() - buffer.len();
        &buffer[start - buffer_offset..end - buffer_offset]
    }

    /// Offsets in `locations` are not final, so only sizes are used.
    fn index_pages(&self, chunk: &ColumnChunkMetaData, locations: &[PageLocation]) -> ColumnPages {
        let get_bytes = |start, end| self.get_written_bytes(start, end);
        let mut offset = chunk.data_page_offset() as usize;
        let dictionary = chunk.dictionary_page_offset().map_or(&[][..], |start| get_bytes(start as usize, offset));
        let end_rows = locations.iter().skip(1).map(|location| location.first_row_index).chain([chunk.num_values()]);
        let pages = locations.iter().zip(end_rows).map(|(location, end_row)| {
            let start = offset;
            offset += location.compressed_page_size as usize;
            Page {
                first_row: location.first_row_index as u32,
                row_count: (end_row - location.first_row_index) as u32,
                extent: build_extent(start, get_bytes(start, offset)),
            }
        });
        ColumnPages { dictionary: Bytes::copy_from_slice(dictionary), pages: pages.collect(), copy_offsets: Vec::new() }
    }

    fn write_page_copies(&mut self, columns: &mut [ColumnPages]) -> Result<()> {
        let mut copy = Vec::new();
        for (column, page) in select_page_copies(columns, self.options.page_copy_percent) {
            let range = columns[column].pages[page].extent.get_range();
            self.get_written_bytes(range.start as usize, range.end as usize).clone_into(&mut copy);
            columns[column].copy_offsets.push(self.write_extent(&copy)?.offset);
        }
        Ok(())
    }

    fn write_key_filter(&mut self, group: &OpenRowGroup, key_column_bytes: usize) -> Result<Option<Extent>> {
        let is_useful =
            group.row_count <= MAX_ALWAYS_FILTERED_ROW_COUNT || key_column_bytes > 3 * get_filter_size(group.row_count);
        if self.name.kind != FileKind::Data || !is_useful {
            return Ok(None);
        }
        self.write_extent(&build_filter(group.keys.iter().flatten().flatten(), group.row_count)).map(Some)
    }

    fn write_section(&mut self, section: &impl serde::Serialize) -> Result<Extent> {
        self.write_extent(&encode_section(section).map_err(|cause| ParquetError::External(cause.into()))?)
    }

    fn write_extent(&mut self, bytes: &[u8]) -> Result<Extent> {
        let extent = build_extent(self.writer.bytes_written(), bytes);
        self.writer.write_all(bytes)?;
        self.writer.flush()?;
        Ok(extent)
    }
}

/// Parquet's bounds exclude NaN, and engines that ignore `nan_count` would skip the chunk for a filter that NaN passes.
/// Parquet orders UUIDs as unsigned bytes, and Iceberg's Java library as two signed integers.
fn remove_ambiguous_bounds(chunk: &mut ColumnChunkMetaData) -> Result<()> {
    fn keep_counts<T>(values: &ValueStatistics<T>) -> ValueStatistics<T> {
        ValueStatistics::new(None, None, None, values.null_count_opt(), false).with_nan_count(values.nan_count_opt())
    }
    let statistics = match chunk.statistics().filter(|statistics| statistics.nan_count_opt() != Some(0)) {
        Some(Statistics::Float(values)) => Statistics::Float(keep_counts(values)),
        Some(Statistics::Double(values)) => Statistics::Double(keep_counts(values)),
        Some(Statistics::FixedLenByteArray(values))
            if chunk.column_descr().logical_type_ref() == Some(&LogicalType::Uuid) =>
        {
            Statistics::FixedLenByteArray(keep_counts(values))
        }
        _ => return Ok(()),
    };
    *chunk = chunk.clone().into_builder().set_statistics(statistics).build()?;
    Ok(())
}

fn build_extent(offset: usize, bytes: &[u8]) -> Extent {
    Extent { offset: offset as u64, length: bytes.len() as u32, checksum: crc32c::crc32c(bytes) }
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
