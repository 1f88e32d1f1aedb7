//! The directory, the Parquet footer and the statistics of a computed file.

use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData};
use parquet::file::statistics::Statistics as ChunkStatistics;
use waterline_columnar::sections::{Directory, HiddenColumn, RowGroup, encode_directory};
use waterline_columnar::{ColumnStatistics, Extent, Statistics};
use waterline_types::{KeyBuilder, Value};

use super::Layout;
use super::segments::is_variable_column;
use crate::series::{Column, Content};

impl Layout {
    /// Returns the inclusive key bounds of `groups`.
    pub fn get_key_bounds(&self, groups: &Range<u64>) -> [Bytes; 2] {
        [(groups.start, 0), (groups.end - 1, self.series.group_row_count - 1)]
            .map(|(group, row)| Bytes::copy_from_slice(self.series.build_key(group, row, &mut KeyBuilder::new())))
    }

    pub fn compute_statistics(&self, groups: &Range<u64>) -> Statistics {
        let path = self.get_deleted_path(groups.start);
        let adjust_column = |(position, statistics)| {
            let ColumnStatistics { min, max, .. } = statistics;
            let (min, max) = match (self.series.get_columns().get(position), min, max) {
                (Some(Column::Linear { step, .. }), Value::Int(min), Value::Int(max)) => {
                    let get_distance = |group: u64| step * (self.series.group_count - 1 - group) as i64;
                    (Value::Int(min - get_distance(groups.start)), Value::Int(max - get_distance(groups.end - 1)))
                }
                (Some(Column::Scattered { bounds, .. }), ..) => {
                    (Value::Int(*bounds.start()), Value::Int(*bounds.end()))
                }
                _ => path
                    .as_ref()
                    .filter(|_| position == 0)
                    .map_or((min, max), |path| (Value::Bytes(path.as_bytes()), Value::Bytes(path.as_bytes()))),
            };
            ColumnStatistics { min, max, ..statistics }
        };
        self.template.get_row_group().statistics.iter().enumerate().map(adjust_column).collect()
    }

    fn get_deleted_path(&self, group: u64) -> Option<String> {
        let Content::Deletes { targets, .. } = &self.series.content else { return None };
        Some(targets[group as usize].to_uri(&self.root_uri))
    }

    /// Returns all bytes after the block index, and the length of the directory, with which they start.
    pub fn encode_trailer(&self, file_index: u64) -> Result<(Vec<u8>, usize)> {
        let directory = Directory {
            columns: self.template.directory.columns.clone(),
            value_column_count: self.template.directory.value_column_count,
            row_groups: self.get_file_groups(file_index).map(|group| self.describe_row_group(group)).collect(),
            row_blocks: self.get_file_groups(file_index).map(|group| self.describe_row_blocks(group)).collect(),
        };
        let groups = self.get_file_groups(file_index).zip(&directory.row_groups);
        let groups = groups.map(|(group, description)| self.build_footer_group(group, description));
        let footer = ParquetMetaData::new(self.template.footer.file_metadata().clone(), groups.collect::<Result<_>>()?);
        let mut bytes = encode_directory(&directory)?;
        let directory_bytes = bytes.len();
        ParquetMetaDataWriter::new(&mut bytes, &footer).finish()?;
        Ok((bytes, directory_bytes))
    }

    fn describe_row_group(&self, group: u64) -> RowGroup {
        let template = self.template.get_row_group();
        let relocate = |extent| {
            let extent = self.segments.relocate_extent(extent);
            Extent { offset: extent.offset + self.get_shift(group), ..extent }
        };
        let [min_key, max_key] = self.get_key_bounds(&(group..group + 1));
        RowGroup {
            first_position: group % self.file_group_count * template.row_count as u64,
            row_count: template.row_count,
            min_key,
            max_key,
            statistics: self.compute_statistics(&(group..group + 1)),
            has_exceptional_values: template.has_exceptional_values,
            page_index: relocate(template.page_index),
            key_filter: template.key_filter.map(relocate),
            filter_layout: template.filter_layout,
            lookup_index: None,
            decoded_bytes: template.decoded_bytes,
        }
    }

    fn build_footer_group(&self, group: u64, description: &RowGroup) -> Result<RowGroupMetaData> {
        let template = self.template.footer.row_group(0);
        let relocate = |offset: u64| (self.segments.relocate_offset(offset) + self.get_shift(group)) as i64;
        let build_byte_statistics = |min: &[u8], max: &[u8]| {
            ChunkStatistics::byte_array(Some(min.to_vec().into()), Some(max.to_vec().into()), None, Some(0), false)
        };
        let build_chunk = |(column, chunk): (usize, &ColumnChunkMetaData)| {
            let (offset, length) = chunk.byte_range();
            let builder = (chunk.clone().into_builder())
                .set_total_compressed_size(relocate(offset + length) - relocate(offset))
                .set_data_page_offset(relocate(chunk.data_page_offset() as u64))
                .set_dictionary_page_offset(chunk.dictionary_page_offset().map(|_| relocate(offset)))
                .set_offset_index_offset(None)
                .set_offset_index_length(None)
                .set_unencoded_byte_array_data_bytes(None)
                .clear_page_encoding_stats();
            let statistics = description.statistics.get_column(column).map(|column| (column.min, column.max));
            let builder = match (statistics, self.get_deleted_path(group).filter(|_| column == 0)) {
                (_, Some(path)) => builder.set_statistics(build_byte_statistics(path.as_bytes(), path.as_bytes())),
                _ if column == self.template.directory.get_column_index(HiddenColumn::Key) => {
                    builder.set_statistics(build_byte_statistics(&description.min_key, &description.max_key))
                }
                (Some((Value::Int(min), Value::Int(max))), _)
                    if is_variable_column(&self.series, &self.template, column) =>
                {
                    builder
                        .set_statistics(ChunkStatistics::int64(Some(min), Some(max), None, Some(0), false))
                        .set_encodings(vec![Encoding::RLE, Encoding::DELTA_BINARY_PACKED])
                        .set_dictionary_page_offset(None)
                }
                _ => builder,
            };
            builder.build()
        };
        let chunks = template.columns().iter().enumerate().map(build_chunk).collect::<Result<_, _>>()?;
        Ok(RowGroupMetaData::builder(template.schema_descr_ptr())
            .set_num_rows(template.num_rows())
            .set_total_byte_size(template.total_byte_size())
            .set_column_metadata(chunks)
            .set_file_offset(relocate(template.column(0).byte_range().0))
            .build()?)
    }
}
