//! Chooses each column's Parquet encoding from the first rows of a file.

use arrow::array::{Array, ArrayRef};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use waterline_types::{ColumnType, Value};

use super::WriterOptions;
use crate::FileKind;
use crate::format::arrays_to_rows::ValueReader;
use crate::format::schema::{DELETE_FILE_PATH_FIELD_ID, FileSchema, HiddenColumn};

/// Bounds what a point read fetches for a wide column.
const MAX_PAGE_BYTES: usize = 256 << 10;
/// The page index holds a copy of each dictionary.
const MAX_DICTIONARY_BYTES: usize = 16 << 10;
const MAX_SAMPLE_DISTINCT_COUNT: usize = 128;
const MAX_SAMPLE_ROW_COUNT: usize = 1024;
/// The writer checks the page limits after this many values.
const WRITE_BATCH_ROW_COUNT: usize = 512;
/// Only scans read the Parquet pages of a copied column, and longer ones compress better and decode faster.
const COPIED_COLUMN_PAGE_FACTOR: usize = 4;

pub(super) fn choose_properties(
    kind: FileKind,
    schema: &FileSchema,
    sample: &[ArrayRef],
    options: &WriterOptions,
) -> Result<WriterProperties, ParquetError> {
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(options.compression_level)?))
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_write_batch_size(WRITE_BATCH_ROW_COUNT.min(options.page_row_count))
        .set_data_page_row_count_limit(options.page_row_count)
        .set_data_page_size_limit(MAX_PAGE_BYTES)
        .set_dictionary_page_size_limit(MAX_DICTIONARY_BYTES);
    if kind == FileKind::Delete {
        // Engines prune delete files by whole paths.
        builder = builder.set_statistics_truncate_length(None);
    }
    for (index, (column, array)) in schema.iter_parquet_columns().zip(sample).enumerate() {
        let path = ColumnPath::from(column.name.as_str());
        if column.field_id == DELETE_FILE_PATH_FIELD_ID {
            // PyIceberg reads this column as a dictionary, which Arrow cannot do from a delta encoding.
            builder = builder.set_column_dictionary_page_size_limit(path, 16 << 20);
            continue;
        }
        let is_key = index == schema.get_column_index(HiddenColumn::Key);
        let encoding = if is_key { Encoding::DELTA_BYTE_ARRAY } else { choose_encoding(column.format.column_type) };
        let is_hidden = (schema.value_column_count..schema.columns.len()).contains(&index);
        // The sample is shorter than a page if the rows are wide, and a key page's rows are read together.
        let page_row_count = match options.page_copy_percent {
            _ if is_hidden => array.len(),
            0 => options.page_row_count,
            _ => options.page_row_count * COPIED_COLUMN_PAGE_FACTOR,
        };
        builder = builder.set_column_data_page_row_count_limit(path.clone(), page_row_count);
        let has_dictionary = !is_hidden && has_few_distinct_values(array);
        builder =
            builder.set_column_encoding(path.clone(), encoding).set_column_dictionary_enabled(path, has_dictionary);
    }
    Ok(builder.build())
}

pub(super) fn shorten_pages(
    properties: &WriterProperties,
    schema: &FileSchema,
    page_row_count: usize,
) -> WriterProperties {
    let builder = properties.clone().into_builder().set_write_batch_size(page_row_count);
    let paths = schema.columns.iter().map(|column| ColumnPath::from(column.name.as_str()));
    paths.fold(builder, |builder, path| builder.set_column_data_page_row_count_limit(path, page_row_count)).build()
}

/// Returns the encoding for values outside a dictionary.
fn choose_encoding(column_type: ColumnType) -> Encoding {
    match column_type {
        ColumnType::Text | ColumnType::Binary => Encoding::DELTA_LENGTH_BYTE_ARRAY,
        ColumnType::Boolean | ColumnType::Float32 | ColumnType::Float64 | ColumnType::Uuid => Encoding::PLAIN,
        ColumnType::Decimal { precision, .. } if precision > 18 => Encoding::PLAIN,
        _ => Encoding::DELTA_BINARY_PACKED,
    }
}

fn has_few_distinct_values(array: &dyn Array) -> bool {
    let reader = ValueReader::new(array);
    let sample_row_count = array.len().min(MAX_SAMPLE_ROW_COUNT);
    let max_distinct_count = MAX_SAMPLE_DISTINCT_COUNT.min(sample_row_count / 4);
    let mut distinct_values = foldhash::HashSet::default();
    for index in 0..sample_row_count {
        match reader.get_value(index * array.len() / sample_row_count) {
            Value::Int(integer) => distinct_values.insert((integer, &[][..])),
            Value::Bytes(bytes) if bytes.len() <= MAX_DICTIONARY_BYTES / MAX_SAMPLE_DISTINCT_COUNT => {
                distinct_values.insert((0, bytes))
            }
            Value::Null => false,
            _ => return false,
        };
        if distinct_values.len() > max_distinct_count {
            return false;
        }
    }
    !distinct_values.is_empty()
}
