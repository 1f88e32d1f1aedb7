//! Writes the last row group of a series as a real file, with the product's writers.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use waterline_columnar::sections::{Directory, PageIndex, RowBlocks, RowGroup, decode_section};
use waterline_columnar::{
    DataFile, DataFileWriter, Extent, FileId, PositionDelete, RowLocation, WriterOptions, write_delete_file,
};
use waterline_types::{KeyBuilder, Lsn, RowBuilder, TableDescriptor, Value};

use crate::series::{Column, Content, Series};
use crate::specification::Specification;

pub struct Template {
    pub bytes: Bytes,
    /// `None` for a delete file.
    pub data_file: Option<DataFile>,
    pub directory: Directory,
    /// The end of the row group, where the block index or the directory starts.
    pub end_offset: u64,
    pub footer: ParquetMetaData,
}

impl Template {
    /// Must not run in an asynchronous task.
    pub fn write(series: &Series, specification: &Specification) -> Result<Self> {
        tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
            let (store, table) = (Arc::new(InMemory::new()), specification.get_table(series.table_name)?);
            let (info, data_file) = match &series.content {
                Content::Rows { is_rewrite, .. } => {
                    let options = WriterOptions {
                        row_group_bytes: usize::MAX,
                        page_copy_percent: specification.page_copy_percent,
                        uses_row_blocks: true,
                        requires_key_filters: *is_rewrite,
                        ..WriterOptions::default()
                    };
                    let file = write_rows(series, table, DataFileWriter::new(store.clone(), table, FileId(0), options))
                        .await?;
                    (file.info.clone(), Some(file))
                }
                Content::Deletes { positions, targets } => {
                    let to_delete = |&position| PositionDelete {
                        location: RowLocation { file: targets[targets.len() - 1].id, position },
                        lsn: specification.get_lsn(series),
                    };
                    let deletes: Vec<_> = positions.iter().map(to_delete).collect();
                    let file = write_delete_file(store.clone(), &specification.root_uri, table.id, FileId(0), &deletes);
                    (file.await?.context("the series has no deletes")?.info, None)
                }
            };
            let bytes = store.get(&info.name.to_path()).await?.bytes().await?;
            let directory: Directory = decode_section(&slice_extent(&bytes, info.directory))?;
            let group_count = directory.row_groups.len();
            ensure!(group_count == 1, "{} rows took {group_count} row groups, expected 1", info.row_count);
            let footer = ParquetMetaDataReader::new().parse_and_finish(&bytes)?;
            let blocks = directory.row_blocks.iter().flatten().next();
            let end_offset = blocks.map_or(info.directory.offset, |blocks| blocks.index_pages[0].offset);
            Ok(Self { bytes, data_file, directory, end_offset, footer })
        })
    }

    pub fn get_row_group(&self) -> &RowGroup {
        &self.directory.row_groups[0]
    }

    pub fn get_row_blocks(&self) -> Option<&RowBlocks> {
        self.directory.row_blocks.first()?.as_ref()
    }

    pub fn decode_index(&self, extent: Extent) -> Result<PageIndex> {
        Ok(decode_section(&slice_extent(&self.bytes, extent))?)
    }
}

pub fn slice_extent(bytes: &Bytes, extent: Extent) -> Bytes {
    bytes.slice(extent.offset as usize..extent.get_range().end as usize)
}

/// Like a bulk job, stores LSN 0, which stands for the LSN in the file's descriptor.
async fn write_rows(series: &Series, table: &TableDescriptor, mut writer: DataFileWriter) -> Result<DataFile> {
    let (columns, group) = (series.get_columns(), series.group_count - 1);
    let (actual_count, expected_count) = (table.columns.len(), columns.len());
    ensure!(
        actual_count == expected_count || table.index.is_some(),
        "table {} has {actual_count} columns, expected {expected_count}",
        table.name
    );
    let (mut key, mut values) = (KeyBuilder::new(), RowBuilder::new());
    for row in 0..series.group_row_count {
        values.clear();
        for column in columns {
            match column {
                Column::Text(get_value) => values.push(Value::Bytes(get_value(row).as_bytes())),
                _ => values.push(Value::Int(column.get_integer(group, row))),
            };
        }
        writer.append(series.build_key(group, row, &mut key), Lsn::ZERO, values.as_bytes()).await?;
    }
    writer.finish().await?.context("the series has no rows")
}
