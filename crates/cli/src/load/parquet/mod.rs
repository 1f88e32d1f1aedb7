//! Cuts a Parquet file into ranges of rows, and converts each to CSV.

mod conversion;
mod cursor;
mod footer;
mod range_index;
mod value;

use std::fs::File;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use arrow::datatypes::Schema;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::basic::Type;
use parquet::file::metadata::{FileMetaData, ParquetMetaData};

use self::cursor::{PhysicalValue, open_cursor};
use self::range_index::RangeIndex;
use self::value::{Annotation, has_julian_dates};
use super::csv::append_quoted_field;
use super::destination::TableColumn;
use super::input::{Chunk, Content, find_column};

/// The estimated text of a value, apart from the bytes of a string.
const VALUE_BYTES: usize = 12;
/// pandas stores the row labels of a filtered data frame under this name.
const PANDAS_INDEX_NAME: &str = "__index_level_0__";

enum ColumnSource {
    /// Has its index in the file's schema.
    Stored(usize),
    Generated(RangeIndex),
}

struct FileColumn {
    source: ColumnSource,
    annotation: Annotation,
    has_julian_dates: bool,
    table_column: TableColumn,
}

pub struct ParquetFile {
    metadata: ParquetMetaData,
    columns: Vec<FileColumn>,
    row_count: usize,
}

/// The `parquet` crate panics on some damaged files.
fn catch_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|_| Err(anyhow!("the Parquet decoder has failed on it")))
}

/// Returns `None` also for a schema with a type that only its writer knows.
fn read_arrow_schema(file: &FileMetaData) -> Option<Schema> {
    let entries = file.key_value_metadata()?;
    entries.iter().find(|entry| entry.key == ARROW_SCHEMA_META_KEY)?;
    catch_panic(|| Ok(parquet_to_arrow_schema(file.schema_descr(), Some(entries))?)).ok()
}

fn count_rows(metadata: &ParquetMetaData) -> Result<usize> {
    let mut row_count = 0;
    for (index, group) in metadata.row_groups().iter().enumerate() {
        let is_consistent =
            group.num_rows() >= 0 && group.columns().iter().all(|each| each.num_values() == group.num_rows());
        ensure!(is_consistent, "row group {index} has {} rows, and a column with another count", group.num_rows());
        row_count += group.num_rows();
    }
    // Some writers leave it 0.
    let total_count = metadata.file_metadata().num_rows();
    ensure!([0, row_count].contains(&total_count), "it has {total_count} rows, and its row groups have {row_count}");
    Ok(row_count as usize)
}

fn match_columns(file: &FileMetaData, row_count: usize, table_columns: &[TableColumn]) -> Result<Vec<FileColumn>> {
    let (schema, arrow_schema, mut columns) = (file.schema_descr(), read_arrow_schema(file), Vec::new());
    for (index, field) in schema.root_schema().get_fields().iter().enumerate() {
        let name = field.name();
        ensure!(field.is_primitive() && schema.column(index).max_rep_level() == 0, "column {name:?} has a nested type");
        let arrow_field = arrow_schema.as_ref().map(|schema| schema.field(index));
        let annotation = Annotation::from_column(&schema.column(index), arrow_field, file);
        let annotation = annotation.with_context(|| format!("column {name:?}"))?;
        let has_julian_dates = has_julian_dates(&schema.column(index), file);
        match find_column(table_columns, name) {
            Some(column) => {
                let source = ColumnSource::Stored(index);
                columns.push(FileColumn { source, annotation, has_julian_dates, table_column: column.clone() })
            }
            None => ensure!(
                name == PANDAS_INDEX_NAME && field.get_physical_type() == Type::INT64 && annotation == Annotation::None,
                "{name:?} is not a column of the table"
            ),
        }
    }
    if let Some(index) = RangeIndex::find_index(file)
        && index.matches_row_count(row_count)
        && let Some(table_column) = find_column(table_columns, &index.name).cloned()
        && columns.iter().all(|column| column.table_column.name != table_column.name)
    {
        let source = ColumnSource::Generated(index);
        columns.push(FileColumn { source, annotation: Annotation::None, has_julian_dates: false, table_column });
    }
    ensure!(!columns.is_empty(), "it has no column");
    Ok(columns)
}

impl ParquetFile {
    /// Also returns the columns of the file, which are matched by name.
    pub fn open_file(path: &Path, columns: &[TableColumn]) -> Result<(Self, Vec<TableColumn>)> {
        catch_panic(|| {
            let metadata = footer::read_footer(&File::open(path)?).context("cannot read the Parquet footer")?;
            let row_count = count_rows(&metadata).context("the Parquet footer is inconsistent");
            // A nested column makes the counts differ too, and has the clearer error.
            let columns = match_columns(metadata.file_metadata(), *row_count.as_ref().unwrap_or(&0), columns)?;
            let row_count = row_count?;
            let table_columns = columns.iter().map(|column| column.table_column.clone()).collect();
            Ok((Self { metadata, columns, row_count }, table_columns))
        })
    }

    /// Fails if the file's range index names one of `table_columns` that is not among the `loaded_columns`.
    pub fn check_range_index(&self, table_columns: &[TableColumn], loaded_columns: &[TableColumn]) -> Result<()> {
        let index = RangeIndex::find_index(self.metadata.file_metadata());
        let Some(column) = index.and_then(|index| find_column(table_columns, &index.name)) else { return Ok(()) };
        ensure!(
            self.row_count == 0 || loaded_columns.iter().any(|loaded| loaded.name == column.name),
            "it has no values for column {:?}: its pandas range index has another length than its {} rows, as in a \
             partitioned dataset; write the data frame with index=True, or with index=False for the column's default",
            column.name,
            self.row_count
        );
        Ok(())
    }

    /// Passes each value of `columns` in `rows` to `visit_value`, row by row, with its index in `columns`.
    fn visit_values(
        &self,
        path: &Path,
        columns: &[&FileColumn],
        rows: Range<usize>,
        visit_value: &mut dyn FnMut(usize, Option<PhysicalValue<'_>>) -> Result<()>,
    ) -> Result<()> {
        let (file, mut group_rows) = (Arc::new(File::open(path)?), 0..0);
        let describe_value =
            |row: usize, column: &FileColumn| format!("row {}, column {}", row + 1, column.table_column.name);
        for group in self.metadata.row_groups() {
            group_rows = group_rows.end..group_rows.end + group.num_rows() as usize;
            let rows = rows.start.max(group_rows.start)..rows.end.min(group_rows.end);
            if rows.is_empty() {
                continue;
            }
            let mut cursors = Vec::new();
            for column in columns {
                let cursor = match &column.source {
                    ColumnSource::Stored(index) => open_cursor(&file, group, *index),
                    ColumnSource::Generated(index) => Ok(index.open_cursor(group_rows.start)),
                };
                let cursor =
                    cursor.and_then(|mut cursor| cursor.skip_rows(rows.start - group_rows.start).map(|()| cursor));
                cursors.push(cursor.with_context(|| describe_value(rows.start, column))?);
            }
            for row in rows {
                for (index, cursor) in cursors.iter_mut().enumerate() {
                    let result = cursor.read_value().and_then(|value| visit_value(index, value));
                    let result =
                        result.and_then(|()| if row + 1 == group_rows.end { cursor.check_end() } else { Ok(()) });
                    result.with_context(|| describe_value(row, columns[index]))?;
                }
            }
        }
        Ok(())
    }

    /// Decodes the strings to measure them, because the footer has only their encoded size.
    pub fn split_file(
        &self,
        path: &Path,
        file_bytes: u64,
        chunk_bytes: usize,
        send_chunk: &mut dyn FnMut(Chunk) -> Result<()>,
    ) -> Result<()> {
        let (mut offset, mut row_count, mut text_bytes) = (0, 0, 0);
        let mut finish_row = |string_bytes: usize| {
            (row_count, text_bytes) = (row_count + 1, text_bytes + string_bytes + VALUE_BYTES * self.columns.len());
            if text_bytes >= chunk_bytes || offset + row_count == self.row_count {
                let input_bytes = (file_bytes as f64 * row_count as f64 / self.row_count as f64) as u64;
                send_chunk(Chunk { offset, row_count, input_bytes, content: Content::ParquetRows })?;
                (offset, row_count, text_bytes) = (offset + row_count, 0, 0);
            }
            Ok(())
        };
        let has_long_values = |column: &&FileColumn| {
            let ColumnSource::Stored(index) = column.source else { return false };
            let descriptor = self.metadata.file_metadata().schema_descr().column(index);
            descriptor.physical_type() == Type::BYTE_ARRAY || descriptor.type_length() > 2 * VALUE_BYTES as i32
        };
        let (columns, mut string_bytes) = (Vec::from_iter(self.columns.iter().filter(has_long_values)), 0);
        if columns.is_empty() {
            return (0..self.row_count).try_for_each(|_| finish_row(0));
        }
        catch_panic(|| {
            self.visit_values(path, &columns, 0..self.row_count, &mut |index, value| {
                if let Some(PhysicalValue::Bytes(bytes)) = value {
                    string_bytes += bytes.len();
                }
                if index + 1 == columns.len() { finish_row(std::mem::take(&mut string_bytes)) } else { Ok(()) }
            })
        })
    }

    /// Returns `rows` in the default CSV format of COPY, after a line to skip. Each starts with `row_prefix`.
    pub fn convert_rows(&self, path: &Path, row_prefix: &[u8], rows: Range<usize>) -> Result<Vec<u8>> {
        let (columns, mut csv, mut text) = (Vec::from_iter(&self.columns), b"-\n".to_vec(), String::new());
        catch_panic(|| {
            self.visit_values(path, &columns, rows, &mut |index, value| {
                let FileColumn { annotation, has_julian_dates, table_column, .. } = columns[index];
                if index == 0 {
                    csv.extend_from_slice(row_prefix);
                }
                if let Some(value) = value {
                    let value = annotation.decode_value(value)?;
                    ensure!(
                        !(*has_julian_dates && value.is_before_gregorian_calendar()),
                        "Spark has written the value in the Julian calendar; rewrite the file with the rebase mode CORRECTED"
                    );
                    text.clear();
                    conversion::append_text(&mut text, value, table_column)?;
                    append_quoted_field(&mut csv, &text);
                }
                csv.push(if index + 1 == columns.len() { b'\n' } else { b',' });
                Ok(())
            })
        })?;
        Ok(csv)
    }
}
