//! Encodes the columns of a batch that have a large value with three fewer copies of it than an ordinary writer makes.
//!
//! The Parquet library copies the minimum and the maximum in full before it truncates them, and a delta encoding has a
//! second buffer. So such a column is written in plain encoding without statistics, and those come from its values' prefixes.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, StringViewArray};
use arrow::datatypes::{DataType, SchemaRef};
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::Encoding;
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::statistics::Statistics;
use parquet::file::writer::SerializedFileWriter;

const MIN_LARGE_VALUE_BYTES: usize = 16 << 20;
/// It exceeds the length to which the library truncates bounds, so the prefixes have the same bounds as the values.
const PREFIX_BYTES: usize = 256;

/// Returns `None` unless `array` has a large value.
fn truncate_large_values(array: &dyn Array) -> Option<ArrayRef> {
    let is_large = |length: u32| length as usize >= MIN_LARGE_VALUE_BYTES;
    match array.data_type() {
        _ if array.get_buffer_memory_size() < MIN_LARGE_VALUE_BYTES => None,
        DataType::Utf8View if array.as_string_view().lengths().any(is_large) => {
            let values = array.as_string_view().iter();
            let prefixes = values.map(|text| text.map(|text| &text[..text.floor_char_boundary(PREFIX_BYTES)]));
            Some(Arc::new(StringViewArray::from_iter(prefixes)))
        }
        DataType::BinaryView if array.as_binary_view().lengths().any(is_large) => {
            let values = array.as_binary_view().iter();
            let prefixes = values.map(|bytes| bytes.map(|bytes| &bytes[..bytes.len().min(PREFIX_BYTES)]));
            Some(Arc::new(BinaryViewArray::from_iter(prefixes)))
        }
        _ => None,
    }
}

/// Returns the index and the statistics of each of `arrays` that has a large value.
pub(super) fn compute_large_value_statistics(
    factory: &ArrowRowGroupWriterFactory,
    schema: &SchemaRef,
    arrays: &[ArrayRef],
) -> Result<Vec<(usize, Statistics)>> {
    let mut columns = Vec::new();
    for (index, array) in arrays.iter().enumerate() {
        let Some(prefixes) = truncate_large_values(array) else { continue };
        let mut writer = factory.create_column_writers(0)?.swap_remove(index);
        compute_leaves(schema.field(index), &prefixes)?.iter().try_for_each(|leaf| writer.write(leaf))?;
        let statistics = writer.close()?.close().metadata.statistics().cloned();
        // The library keeps a maximum whole if it cannot increment its prefix, such as one of 0xFF bytes. Only the ordinary
        // writer has that value.
        let has_upper_bound =
            |statistics: &Statistics| statistics.max_bytes_opt().is_some_and(|max| max.len() < PREFIX_BYTES / 2);
        columns.extend(statistics.filter(has_upper_bound).map(|statistics| (index, statistics)));
    }
    Ok(columns)
}

/// Returns writers for all columns of `file`. Those at `column_indexes` keep no statistics.
pub(super) fn create_large_value_writers(
    file: &SerializedFileWriter<Vec<u8>>,
    schema: &SchemaRef,
    column_indexes: impl Iterator<Item = usize>,
) -> Result<Vec<ArrowColumnWriter>> {
    let mut builder = WriterProperties::clone(file.properties()).into_builder();
    for path in column_indexes.map(|index| file.schema_descr().column(index).path().clone()) {
        builder = builder
            .set_column_statistics_enabled(path.clone(), EnabledStatistics::None)
            .set_column_dictionary_enabled(path.clone(), false)
            .set_column_encoding(path, Encoding::PLAIN);
    }
    let sink =
        SerializedFileWriter::new(std::io::sink(), file.schema_descr().root_schema_ptr(), builder.build().into())?;
    ArrowRowGroupWriterFactory::try_new(&sink, schema.clone())?.create_column_writers(0)
}
