//! pandas stores an index of evenly spaced integers only in the file's metadata.

use anyhow::{Context, Result};
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

use super::cursor::{ColumnCursor, PhysicalValue};

#[derive(Deserialize)]
struct PandasMetadata {
    index_columns: Vec<serde_json::Value>,
}

#[derive(Deserialize)]
pub struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

struct RangeCursor {
    next_value: i128,
    step: i128,
}

impl RangeIndex {
    /// Returns the file's named index.
    pub fn find_index(file: &FileMetaData) -> Option<Self> {
        let entry = file.key_value_metadata()?.iter().find(|entry| entry.key == "pandas")?;
        let metadata: PandasMetadata = serde_json::from_str(entry.value.as_ref()?).ok()?;
        let index = metadata.index_columns.into_iter().find(|index| index["kind"] == "range")?;
        serde_json::from_value(index).ok()
    }

    /// A partition or a filtered copy inherits the range of the whole data frame, which does not identify its rows.
    pub fn matches_row_count(&self, row_count: usize) -> bool {
        self.count_values() == Some(row_count as u128)
    }

    fn count_values(&self) -> Option<u128> {
        let distance = (i128::from(self.stop) - i128::from(self.start)) * i128::from(self.step.signum());
        (self.step != 0).then(|| distance.max(0).unsigned_abs().div_ceil(self.step.unsigned_abs().into()))
    }

    /// The cursor starts at the file's row `first_row`.
    pub fn open_cursor(&self, first_row: usize) -> Box<dyn ColumnCursor> {
        let step = i128::from(self.step);
        Box::new(RangeCursor { next_value: i128::from(self.start) + first_row as i128 * step, step })
    }
}

impl ColumnCursor for RangeCursor {
    fn skip_rows(&mut self, row_count: usize) -> Result<()> {
        self.next_value += row_count as i128 * self.step;
        Ok(())
    }

    fn read_value(&mut self) -> Result<Option<PhysicalValue<'_>>> {
        let value = self.next_value.try_into().context("the index exceeds 64 bits")?;
        self.next_value += self.step;
        Ok(Some(PhysicalValue::Int64(value)))
    }

    fn check_end(&mut self) -> Result<()> {
        Ok(())
    }
}
