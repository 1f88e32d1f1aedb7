//! Cuts a Parquet file into ranges of rows, and converts each to CSV.

use std::fmt::Write;
use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder};

use super::destination::TableColumn;
use super::input::{Chunk, Content, find_column};

/// Dictionaries and runs make a value look smaller than its text.
const MIN_VALUE_BYTES: usize = 12;

#[derive(Clone)]
pub struct ParquetFile(ArrowReaderMetadata);

impl ParquetFile {
    /// Also returns the columns of the file, which are matched by name.
    pub fn open_file(path: &Path, columns: &[TableColumn]) -> Result<(Self, Vec<TableColumn>)> {
        let metadata = ArrowReaderMetadata::load(&File::open(path)?, ArrowReaderOptions::new())?;
        let file_columns = metadata.schema().fields().iter().map(|field| {
            let name = field.name();
            ensure!(!field.data_type().is_nested(), "column {name:?} has the nested type {}", field.data_type());
            find_column(columns, name).cloned().with_context(|| format!("{name:?} is not a column of the table"))
        });
        let file_columns = file_columns.collect::<Result<_>>()?;
        Ok((Self(metadata), file_columns))
    }

    fn iter_row_counts(&self) -> impl Iterator<Item = usize> {
        self.0.metadata().row_groups().iter().map(|group| group.num_rows().max(0) as usize)
    }

    pub fn split_file(&self, file_bytes: u64, chunk_bytes: usize) -> impl Iterator<Item = Chunk> {
        let total_count: usize = self.iter_row_counts().sum();
        let data_bytes: usize =
            self.0.metadata().row_groups().iter().map(|group| group.total_byte_size().max(0) as usize).sum();
        let row_bytes = (data_bytes / total_count.max(1)).max(MIN_VALUE_BYTES * self.0.schema().fields().len());
        let chunk_row_count = chunk_bytes.div_ceil(row_bytes.max(1));
        (0..total_count).step_by(chunk_row_count).map(move |offset| {
            let row_count = chunk_row_count.min(total_count - offset);
            let input_bytes = (file_bytes as f64 * row_count as f64 / total_count as f64) as u64;
            Chunk { offset, input_bytes, content: Content::ParquetRows(row_count) }
        })
    }

    /// Returns `rows` in the default CSV format of COPY, after a line to skip.
    pub fn convert_rows(&self, path: &Path, columns: &[TableColumn], rows: Range<usize>) -> Result<Vec<u8>> {
        let (mut groups, mut skipped_count, mut start) = (Vec::new(), 0, 0);
        for (index, row_count) in self.iter_row_counts().enumerate() {
            if start + row_count <= rows.start {
                skipped_count += row_count;
            } else if start < rows.end {
                groups.push(index);
            }
            start += row_count;
        }
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(File::open(path)?, self.0.clone());
        let (mut csv, mut row_count) = ("-\n".to_owned(), 0);
        for batch in
            builder.with_row_groups(groups).with_offset(rows.start - skipped_count).with_limit(rows.len()).build()?
        {
            let batch = batch?;
            row_count += batch.num_rows();
            append_batch(&mut csv, &batch, columns)?;
        }
        ensure!(row_count == rows.len(), "the file has fewer rows than its footer says");
        Ok(csv.into_bytes())
    }
}

/// Returns an array whose text PostgreSQL accepts for `column`, and the prefix of each value.
fn prepare_array(array: &ArrayRef, column: &TableColumn) -> Result<(ArrayRef, &'static str)> {
    let cast_array =
        |data_type| cast_with_options(array, data_type, &CastOptions { safe: false, ..Default::default() });
    Ok(match array.data_type() {
        DataType::Dictionary(_, value_type) => return prepare_array(&cast_array(value_type)?, column),
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView | DataType::FixedSizeBinary(_)
            if column.is_bytea =>
        {
            (array.clone(), r"\x")
        }
        // Some writers do not annotate strings.
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => (cast_array(&DataType::Utf8View)?, ""),
        _ => (array.clone(), ""),
    })
}

fn append_batch(csv: &mut String, batch: &RecordBatch, columns: &[TableColumn]) -> Result<()> {
    let arrays = batch
        .columns()
        .iter()
        .zip(columns)
        .map(|(array, column)| prepare_array(array, column).with_context(|| format!("column {:?}", column.name)));
    let (arrays, options) = (arrays.collect::<Result<Vec<_>>>()?, FormatOptions::new());
    let formatters = arrays
        .iter()
        .map(|(array, prefix)| Ok((ArrayFormatter::try_new(array, &options)?, array.logical_nulls(), prefix)));
    let (formatters, mut text) = (formatters.collect::<Result<Vec<_>>>()?, String::new());
    for row in 0..batch.num_rows() {
        for (formatter, nulls, prefix) in &formatters {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                text.clear();
                formatter.value(row).write(&mut text)?;
                if text.contains('"') {
                    text = text.replace('"', "\"\"");
                }
                write!(csv, "\"{prefix}{text}\"")?;
            }
            csv.push(',');
        }
        csv.pop();
        csv.push('\n');
    }
    Ok(())
}
