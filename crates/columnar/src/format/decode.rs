//! Decodes consecutive Parquet pages of one column, without the file's footer.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::{DataType, Fields};
use bytes::Bytes;
use parking_lot::RwLock;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowGroups, RowSelection, RowSelector};
use parquet::arrow::{FieldLevels, ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::{Compression, ZstdLevel};
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::SchemaDescriptor;

use crate::format::schema::{ColumnFormat, FileColumn, build_parquet_schema, get_arrow_type};

/// The schema of a file that has one column.
struct ColumnSchema {
    levels: FieldLevels,
    metadata: ParquetMetaData,
}

fn get_column_schema(format: ColumnFormat) -> Result<Arc<ColumnSchema>> {
    /// Bounded by the number of types.
    static SCHEMAS: LazyLock<RwLock<foldhash::HashMap<ColumnFormat, Arc<ColumnSchema>>>> =
        LazyLock::new(RwLock::default);
    if let Some(schema) = SCHEMAS.read().get(&format) {
        return Ok(schema.clone());
    }
    let column = FileColumn { name: "column".to_owned(), field_id: 1, format };
    let fields = Fields::from(vec![column.to_arrow_field()]);
    let descriptor = Arc::new(SchemaDescriptor::new(build_parquet_schema(&[column])?));
    let schema = Arc::new(ColumnSchema {
        levels: parquet_to_arrow_field_levels(&descriptor, ProjectionMask::all(), Some(&fields))?,
        metadata: ParquetMetaData::new(FileMetaData::new(1, 0, None, None, descriptor, None), Vec::new()),
    });
    SCHEMAS.write().insert(format, schema.clone());
    Ok(schema)
}

/// Presents pages to the Parquet library as a column chunk.
struct PageRun {
    schema: Arc<ColumnSchema>,
    bytes: Bytes,
    row_count: usize,
}

impl RowGroups for PageRun {
    fn num_rows(&self) -> usize {
        self.row_count
    }

    fn column_chunks(&self, index: usize) -> Result<Box<dyn PageIterator>> {
        let chunk = ColumnChunkMetaData::builder(self.schema.metadata.file_metadata().schema_descr().column(index))
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_total_compressed_size(self.bytes.len() as i64)
            .set_data_page_offset(0)
            .build()?;
        let pages = SerializedPageReader::new(Arc::new(self.bytes.clone()), &chunk, self.row_count, None)?;
        Ok(Box::new(SingleChunk(Some(Box::new(pages)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::empty())
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.schema.metadata
    }
}

struct SingleChunk(Option<Box<dyn PageReader>>);

impl Iterator for SingleChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for SingleChunk {}

/// Yields a column's values in arrays of a fixed number of rows.
pub(crate) enum ColumnDecoder {
    Null(DataType),
    Pages(ParquetRecordBatchReader),
}

impl ColumnDecoder {
    /// Decodes `rows`, which count from the first row of `pages`. No pages stand for a column of nulls.
    pub fn new(
        format: ColumnFormat,
        dictionary: &[u8],
        pages: &[Bytes],
        rows: Range<usize>,
        batch_row_count: usize,
    ) -> Result<Self> {
        let bytes = match pages {
            [] => return Ok(Self::Null(get_arrow_type(format.column_type))),
            [page] if dictionary.is_empty() => page.clone(),
            _ => [dictionary].into_iter().chain(pages.iter().map(|page| &page[..])).collect::<Vec<_>>().concat().into(),
        };
        let run = PageRun { schema: get_column_schema(format)?, bytes, row_count: rows.end };
        let selection = (rows.start > 0)
            .then(|| RowSelection::from(vec![RowSelector::skip(rows.start), RowSelector::select(rows.len())]));
        let batch_row_count = batch_row_count.min(rows.len());
        ParquetRecordBatchReader::try_new_with_row_groups(&run.schema.levels, &run, batch_row_count, selection)
            .map(Self::Pages)
    }

    /// `row_count` must be `batch_row_count`, except for the last array.
    pub fn decode_array(&mut self, row_count: usize) -> Result<ArrayRef> {
        match self {
            Self::Null(data_type) => Ok(new_null_array(data_type, row_count)),
            Self::Pages(reader) => match reader.next().transpose()? {
                Some(batch) if batch.num_rows() == row_count => Ok(batch.column(0).clone()),
                Some(batch) if batch.num_rows() > row_count => Ok(batch.column(0).slice(0, row_count)),
                _ => Err(ParquetError::EOF(format!("pages hold fewer than the expected {row_count} rows"))),
            },
        }
    }
}
