//! Verifies the bytes that no checksum covers in a file from before manifest version 3: the Parquet footer, pages without
//! values, derived columns, and the Iceberg columns of a delete file.
//!
//! Those columns must equal their derivation from the checksummed ones, and the footer must equal one that is built
//! again from the pages. Only column names and chunk lengths come from the stored footer. It has each name twice, and
//! a chunk of another length does not parse.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::Schema;
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding, PageType};
use parquet::column::page::{CompressedPage, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{
    ColumnChunkMetaData, OffsetIndexBuilder, PageEncodingStats, ParquetMetaData, ParquetMetaDataReader,
};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::SchemaDescriptor;
use waterline_types::{Column, Lsn, TableDescriptor, Value};

use super::WriterOptions;
use super::chunk::remove_ambiguous_bounds;
use super::delete_file::{build_arrays, decode_delete_key};
use super::encodings::choose_properties;
use crate::format::arrays_to_rows::ValueReader;
use crate::format::decode::ColumnDecoder;
use crate::format::directory::Directory;
use crate::format::rows_to_arrays::ColumnBuilder;
use crate::format::schema::{FileColumn, FileSchema, HiddenColumn, build_parquet_schema};
use crate::{Derivation, Extent, FileKind, FileName, PositionDelete};

/// What every build without whole-file checksums wrote.
const CREATED_BY: &str = "parquet-rs version 60.3.0";
const MAGIC: &[u8] = b"PAR1";
const BATCH_ROW_COUNT: usize = 512;

pub(crate) struct FooterVerifier {
    name: FileName,
    directory: Arc<Directory>,
    columns: Vec<FileColumn>,
    /// For each value column.
    derivations: Vec<Option<Derivation>>,
    /// All bytes after the directory.
    tail: Bytes,
    stored: ParquetMetaData,
    writer: SerializedFileWriter<Vec<u8>>,
}

fn require(condition: bool, message: &str) -> Result<()> {
    if condition { Ok(()) } else { Err(ParquetError::General(message.to_owned())) }
}

impl FooterVerifier {
    pub fn new(
        name: FileName,
        directory: Arc<Directory>,
        field_ids: Vec<i32>,
        derivations: Vec<Option<Derivation>>,
        tail: Bytes,
    ) -> Result<Self> {
        let stored = ParquetMetaDataReader::new().parse_and_finish(&tail)?;
        let formats = &directory.columns[..directory.value_column_count];
        let columns = formats.iter().map(|format| Column::new("", format.column_type)).collect();
        let table = TableDescriptor { columns, field_ids, ..TableDescriptor::default() };
        let schema = match name.kind {
            FileKind::Delete => FileSchema::for_deletes(),
            FileKind::History => FileSchema::with_derivations(&table, &derivations, HiddenColumn::EndLsn),
            _ => FileSchema::with_derivations(&table, &derivations, HiddenColumn::Exceptional),
        };
        let stored_columns = stored.file_metadata().schema_descr().columns();
        require(stored_columns.len() == schema.iter_parquet_columns().count(), "wrong number of columns")?;
        require(stored.num_row_groups() == directory.row_groups.len(), "wrong number of row groups")?;
        let columns = schema.iter_parquet_columns().zip(stored_columns);
        let columns: Vec<_> =
            columns.map(|(column, stored)| FileColumn { name: stored.name().to_owned(), ..*column }).collect();
        let properties = choose_properties(name.kind, &schema, &[], &WriterOptions::default())?.into_builder();
        let properties = properties.set_created_by(CREATED_BY.to_owned()).set_dictionary_enabled(false).build();
        let writer = SerializedFileWriter::new(Vec::new(), build_parquet_schema(&columns)?, properties.into())?;
        Ok(Self { name, directory, columns, derivations, tail, stored, writer })
    }

    /// Returns the chunks of the next row group, after the file's magic number if it is the first.
    pub fn get_next_range(&self) -> Result<Range<u64>> {
        let index = self.writer.flushed_row_groups().len();
        let lengths = self.stored.row_group(index).columns().iter().map(|chunk| chunk.compressed_size() as u64);
        let start = self.writer.bytes_written() as u64;
        let end = lengths.fold(start, u64::saturating_add);
        require(start < end && end <= self.directory.row_groups[index].page_index.offset, "wrong chunk length")?;
        Ok(if index == 0 { 0..end } else { start..end })
    }

    /// `bytes` are those of [`Self::get_next_range`].
    pub fn verify_row_group(&mut self, mut bytes: Bytes) -> Result<()> {
        let index = self.writer.flushed_row_groups().len();
        require(index > 0 || bytes.split_to(MAGIC.len()) == MAGIC, "wrong magic number")?;
        let (group, stored_chunks) = (&self.directory.row_groups[index], self.stored.row_group(index).columns());
        let chunks: Vec<_> =
            stored_chunks.iter().map(|chunk| bytes.split_to(chunk.compressed_size() as usize)).collect();
        let fields: Vec<_> = self.columns.iter().map(FileColumn::to_arrow_field).collect();
        let factory = ArrowRowGroupWriterFactory::try_new(&self.writer, Arc::new(Schema::new(fields)))?;
        let mut group_writer = self.writer.next_row_group()?;
        for (column, writer) in factory.create_column_writers(index)?.into_iter().enumerate() {
            let mut description = describe_chunk(&chunks[column], &self.columns[column], group.row_count, writer)?;
            // Format version 1 kept the bounds of UUIDs.
            if stored_chunks[column].statistics().is_none_or(|statistics| statistics.min_bytes_opt().is_none()) {
                remove_ambiguous_bounds(&mut description.metadata)?;
            }
            group_writer.append_column(&chunks[column], description)?;
        }
        group_writer.close()?;
        self.compare_iceberg_columns(&chunks, group.row_count)?;
        self.skip_sections(group.key_filter.unwrap_or(group.page_index))
    }

    /// The footer depends only on the length of the checksummed sections.
    fn skip_sections(&mut self, last: Extent) -> Result<()> {
        self.writer.write_all(&vec![0; last.get_range().end as usize - self.writer.bytes_written()])?;
        self.writer.flush()?;
        *self.writer.inner_mut() = Vec::new();
        Ok(())
    }

    pub fn verify_footer(mut self, directory: Extent) -> Result<()> {
        self.skip_sections(directory)?;
        self.writer.finish()?;
        require(self.tail == *self.writer.inner(), "the footer does not describe the pages")
    }

    fn compare_iceberg_columns(&self, chunks: &[Bytes], row_count: usize) -> Result<()> {
        let compare_column = |source: usize, target: usize, derive_array: &dyn Fn(&dyn Array, &dyn Array) -> _| {
            let create_decoder = |index: usize| {
                ColumnDecoder::new(
                    self.columns[index].format,
                    &[],
                    &chunks[index..=index],
                    0..row_count,
                    BATCH_ROW_COUNT,
                )
            };
            let (mut sources, mut targets) = (create_decoder(source)?, create_decoder(target)?);
            (0..row_count).step_by(BATCH_ROW_COUNT).try_for_each(|start| {
                let count = BATCH_ROW_COUNT.min(row_count - start);
                let (source, actual) = (sources.decode_array(count)?, targets.decode_array(count)?);
                let expected: Option<ArrayRef> = derive_array(&source, &actual);
                require(expected == Some(actual), "an Iceberg column differs from the stored values")
            })
        };
        if self.name.kind == FileKind::Delete {
            let key_column = self.directory.get_column_index(HiddenColumn::Key);
            return (0..key_column).try_for_each(|column| {
                compare_column(key_column, column, &|keys, actual| self.derive_delete_column(column, keys, actual))
            });
        }
        let sources =
            self.derivations.iter().enumerate().filter_map(|(index, derivation)| Some((index, (*derivation)?)));
        sources.zip(self.directory.columns.len()..).try_for_each(|((source, derivation), target)| {
            compare_column(source, target, &|values, _| {
                let (reader, mut builder) =
                    (ValueReader::new(values), ColumnBuilder::new(derivation.get_column_type()));
                for row in 0..values.len() {
                    builder.append_value(derivation.derive_value(reader.get_value(row)).unwrap_or(Value::Null));
                }
                builder.finish().ok()
            })
        })
    }

    /// Takes the root URI from `actual`, since the bucket may have been copied. The footer's bounds repeat it.
    fn derive_delete_column(&self, column: usize, keys: &dyn Array, actual: &dyn Array) -> Option<ArrayRef> {
        let decode_delete =
            |key: Option<&[u8]>| Some(PositionDelete { location: decode_delete_key(key?)?, lsn: Lsn::ZERO });
        let deletes: Vec<_> = keys.as_binary_view().iter().map(decode_delete).collect::<Option<_>>()?;
        let suffix = FileName { kind: FileKind::Data, id: deletes[0].location.file, ..self.name }.to_uri("");
        let root_uri = actual.as_string_view_opt().map_or(Some(""), |paths| paths.value(0).strip_suffix(&suffix))?;
        Some(build_arrays(root_uri, self.name.table, &deletes).swap_remove(column))
    }
}

/// Returns what the writer of the chunk `bytes` reported. `writer` serves only to compute the statistics.
fn describe_chunk(
    bytes: &Bytes,
    column: &FileColumn,
    row_count: usize,
    mut writer: ArrowColumnWriter,
) -> Result<ColumnCloseResult> {
    // Without a codec, the reader returns the pages as they are stored.
    let schema = SchemaDescriptor::new(build_parquet_schema([column])?);
    let location = ColumnChunkMetaData::builder(schema.column(0)).set_compression(Compression::UNCOMPRESSED);
    let location = location.set_total_compressed_size(bytes.len() as i64).build()?;
    let (mut copy, mut pages) = (TrackedWrite::new(Vec::new()), Vec::new());
    for page in SerializedPageReader::new(Arc::new(bytes.clone()), &location, row_count, None)? {
        let page = page?;
        require(page.num_values() as usize <= row_count, "a page has too many values")?;
        let (encoding, length) = (page.encoding(), zstd::decode_all(&page.buffer()[..])?.len());
        pages.push((SerializedPageWriter::new(&mut copy).write_page(CompressedPage::new(page, length))?, encoding));
    }
    copy.flush()?;
    require(*bytes == copy.into_inner()?, "a page header does not describe its page")?;
    let has_dictionary = pages.first().is_some_and(|(page, _)| page.page_type == PageType::DICTIONARY_PAGE);
    let data_pages = &pages[usize::from(has_dictionary)..];
    let value_count: usize = data_pages.iter().map(|(page, _)| page.num_values as usize).sum();
    require(value_count == row_count, "a chunk has a wrong number of values")?;

    let mut decoder =
        ColumnDecoder::new(column.format, &[], std::slice::from_ref(bytes), 0..row_count, BATCH_ROW_COUNT)?;
    let (field, mut value_lengths) = (column.to_arrow_field(), Vec::with_capacity(row_count));
    while value_lengths.len() < row_count {
        let array = decoder.decode_array(BATCH_ROW_COUNT.min(row_count - value_lengths.len()))?;
        compute_leaves(&field, &array)?.iter().try_for_each(|leaf| writer.write(leaf))?;
        let reader = ValueReader::new(&array);
        let get_length = |row| if let Value::Bytes(value) = reader.get_value(row) { value.len() as i64 } else { 0 };
        value_lengths.extend((0..array.len()).map(get_length));
    }
    let mut description = writer.close()?.close().clone();

    let (mut offsets, mut value_lengths) = (OffsetIndexBuilder::new(), value_lengths.into_iter());
    for (page, _) in data_pages {
        offsets.append_row_count(page.num_values.into());
        offsets.append_offset_and_size(page.offset as i64, page.compressed_size as i32);
        let length = value_lengths.by_ref().take(page.num_values as usize).sum();
        offsets.append_unencoded_byte_array_data_bytes(
            description.metadata.unencoded_byte_array_data_bytes().map(|_| length),
        );
    }
    let runs = pages.chunk_by(|left, right| (left.0.page_type, left.1) == (right.0.page_type, right.1));
    let counts = runs.map(|run| PageEncodingStats {
        page_type: run[0].0.page_type,
        encoding: run[0].1,
        count: run.len() as i32,
    });
    let encodings =
        pages.iter().map(|&(_, encoding)| encoding).chain(column.format.is_nullable.then_some(Encoding::RLE));
    description.offset_index = Some(offsets.build());
    description.metadata = description
        .metadata
        .into_builder()
        .set_encodings(encodings.collect())
        .set_page_encoding_stats(counts.collect())
        .set_total_compressed_size(bytes.len() as i64)
        .set_total_uncompressed_size(pages.iter().map(|(page, _)| page.uncompressed_size as i64).sum())
        .set_dictionary_page_offset(has_dictionary.then_some(0))
        .set_data_page_offset(data_pages[0].0.offset as i64)
        .build()?;
    Ok(description)
}
