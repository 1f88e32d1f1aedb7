//! A column chunk in memory, between its encoding and its placement in a file.

use std::sync::Arc;

use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, compute_leaves};
use parquet::basic::LogicalType;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::file::writer::{SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::SchemaDescriptor;

use crate::Extent;
use crate::format::decode::ColumnDecoder;
use crate::format::directory::{ColumnPages, Page};
use crate::format::schema::{FileColumn, build_parquet_schema};

/// All offsets are relative to `bytes`.
pub(super) struct Chunk {
    pub bytes: Bytes,
    pub description: ColumnCloseResult,
    /// Empty if every value is null.
    pub pages: Vec<Page>,
}

impl Chunk {
    pub fn from_writer(writer: ArrowColumnWriter, column: &FileColumn) -> Result<Self> {
        let encoded = writer.close()?;
        let mut description = encoded.close().clone();
        // The library gives up a chunk's bytes only to a row group.
        let mut buffer = TrackedWrite::new(Vec::with_capacity(description.metadata.compressed_size() as usize));
        let schema = Arc::new(SchemaDescriptor::new(build_parquet_schema([column])?));
        let mut row_group = SerializedRowGroupWriter::new(schema, Arc::default(), &mut buffer, 0, None);
        encoded.append_to_row_group(&mut row_group)?;
        description.metadata = row_group.close()?.column(0).clone();
        remove_ambiguous_bounds(&mut description.metadata)?;
        let bytes = Bytes::from(buffer.into_inner()?);

        let row_count = description.metadata.num_values();
        let locations = &mut description.offset_index.as_mut().expect("offset indexes are enabled").page_locations;
        let end_rows: Vec<_> = locations.iter().skip(1).map(|next| next.first_row_index).chain([row_count]).collect();
        let mut offset = description.metadata.data_page_offset() as usize;
        let mut pages = Vec::with_capacity(locations.len());
        for (location, end_row) in locations.iter_mut().zip(end_rows) {
            location.offset = offset as i64;
            let extent = Extent::for_bytes(offset as u64, &bytes[offset..][..location.compressed_page_size as usize]);
            let first_row = location.first_row_index as u32;
            pages.push(Page { first_row, row_count: end_row as u32 - first_row, extent });
            offset += extent.length as usize;
        }
        if description.metadata.statistics().and_then(Statistics::null_count_opt) == Some(row_count as u64) {
            pages.clear();
        }
        Ok(Self { bytes, description, pages })
    }

    pub fn get_dictionary(&self) -> Bytes {
        self.bytes.slice(..self.description.metadata.data_page_offset() as usize)
    }

    pub fn get_page_bytes(&self, page: &Page) -> &[u8] {
        &self.bytes[page.extent.offset as usize..][..page.extent.length as usize]
    }

    /// Returns the entry of the page index for this chunk at `offset` of the file.
    pub fn to_column_pages(&self, offset: u64) -> ColumnPages {
        let move_page =
            |page: &Page| Page { extent: Extent { offset: offset + page.extent.offset, ..page.extent }, ..*page };
        ColumnPages {
            dictionary: self.get_dictionary(),
            pages: self.pages.iter().map(move_page).collect(),
            index_in_set: None,
        }
    }

    /// Passes the values to `writer`, `batch_row_count` at a time.
    pub fn encode_again(
        &self,
        mut writer: ArrowColumnWriter,
        column: &FileColumn,
        batch_row_count: usize,
    ) -> Result<Self> {
        let row_count = self.description.metadata.num_values() as usize;
        let mut decoder =
            ColumnDecoder::new(column.format, &[], std::slice::from_ref(&self.bytes), 0..row_count, batch_row_count)?;
        let field = column.to_arrow_field();
        for first_row in (0..row_count).step_by(batch_row_count) {
            let array = decoder.decode_array(batch_row_count.min(row_count - first_row))?;
            compute_leaves(&field, &array)?.iter().try_for_each(|leaf| writer.write(leaf))?;
        }
        Self::from_writer(writer, column)
    }
}

/// Parquet's bounds exclude NaN, and engines that ignore `nan_count` would skip the chunk for a filter that NaN passes.
/// Parquet orders UUIDs as unsigned bytes, and Iceberg's Java library as two signed integers.
pub(super) fn remove_ambiguous_bounds(chunk: &mut ColumnChunkMetaData) -> Result<()> {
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
