//! Reads the physical values of a column chunk. The Arrow reader would convert them, which loses parts of some types.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

/// A batch keeps the pages of its values in memory.
const BATCH_ROW_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub enum PhysicalValue<'a> {
    Boolean(bool),
    Int32(i32),
    Int64(i64),
    Int96(&'a [u32]),
    Float(f32),
    Double(f64),
    Bytes(&'a [u8]),
}

pub trait ColumnCursor {
    fn skip_rows(&mut self, row_count: usize) -> Result<()>;
    /// Returns `None` for a null.
    fn read_value(&mut self) -> Result<Option<PhysicalValue<'_>>>;
    /// Fails if the chunk has another value.
    fn check_end(&mut self) -> Result<()>;
}

struct TypedCursor<T: DataType> {
    reader: ColumnReaderImpl<T>,
    wrap_value: fn(&T::T) -> PhysicalValue<'_>,
    /// The definition levels of the batch, in which 0 is a null. A required column has none.
    levels: Vec<i16>,
    values: Vec<T::T>,
    row_indexes: std::ops::Range<usize>,
    value_index: usize,
}

impl<T: DataType> TypedCursor<T> {
    /// Returns whether the chunk has another row.
    fn fill_batch(&mut self) -> Result<bool> {
        if self.row_indexes.is_empty() {
            self.levels.clear();
            self.values.clear();
            let counts = self.reader.read_records(BATCH_ROW_COUNT, Some(&mut self.levels), None, &mut self.values)?;
            ensure!(self.levels.iter().all(|level| matches!(level, 0 | 1)), "a definition level exceeds 1");
            (self.row_indexes, self.value_index) = (0..counts.0, 0);
        }
        Ok(!self.row_indexes.is_empty())
    }
}

impl<T: DataType> ColumnCursor for TypedCursor<T> {
    fn skip_rows(&mut self, row_count: usize) -> Result<()> {
        ensure!(self.reader.skip_records(row_count)? == row_count, "it has fewer values than the footer says");
        Ok(())
    }

    fn read_value(&mut self) -> Result<Option<PhysicalValue<'_>>> {
        ensure!(self.fill_batch()?, "it has fewer values than the footer says");
        if self.row_indexes.next().and_then(|index| self.levels.get(index)) == Some(&0) {
            return Ok(None);
        }
        self.value_index += 1;
        Ok(Some((self.wrap_value)(&self.values[self.value_index - 1])))
    }

    fn check_end(&mut self) -> Result<()> {
        ensure!(!self.fill_batch()?, "it has more values than the footer says");
        Ok(())
    }
}

fn create_cursor<T: DataType>(
    reader: ColumnReaderImpl<T>,
    wrap_value: fn(&T::T) -> PhysicalValue<'_>,
) -> Box<dyn ColumnCursor> {
    let (levels, values) = Default::default();
    Box::new(TypedCursor { reader, wrap_value, levels, values, row_indexes: 0..0, value_index: 0 })
}

pub fn open_cursor(file: &Arc<File>, group: &RowGroupMetaData, column_index: usize) -> Result<Box<dyn ColumnCursor>> {
    use ColumnReader::*;
    use PhysicalValue::*;
    let chunk = group.column(column_index);
    let pages = SerializedPageReader::new(file.clone(), chunk, group.num_rows() as usize, None)?;
    Ok(match get_column_reader(chunk.column_descr_ptr(), Box::new(pages)) {
        BoolColumnReader(reader) => create_cursor(reader, |value| Boolean(*value)),
        Int32ColumnReader(reader) => create_cursor(reader, |value| Int32(*value)),
        Int64ColumnReader(reader) => create_cursor(reader, |value| Int64(*value)),
        Int96ColumnReader(reader) => create_cursor(reader, |value| Int96(value.data())),
        FloatColumnReader(reader) => create_cursor(reader, |value| Float(*value)),
        DoubleColumnReader(reader) => create_cursor(reader, |value| Double(*value)),
        ByteArrayColumnReader(reader) => create_cursor(reader, |value| Bytes(value.data())),
        FixedLenByteArrayColumnReader(reader) => create_cursor(reader, |value| Bytes(value.data())),
    })
}
