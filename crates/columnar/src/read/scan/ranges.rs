//! Divides a scan by the values of an integer column.

use std::ops::RangeInclusive;
use std::sync::Arc;

use waterline_types::key::decode_first_int;
use waterline_types::{ColumnType, TableDescriptor, Value};

use super::{Plan, Scan, plan_tasks};
use crate::{ColumnRange, DataFile};

impl DataFile {
    /// Returns the bounds of the column at `position`, if every row has an integer there.
    pub fn get_integer_bounds(&self, position: usize) -> Option<RangeInclusive<i64>> {
        let column = self.statistics.get_column(position)?;
        let (Value::Int(min), Value::Int(max), 0) = (column.min, column.max, column.null_count) else { return None };
        Some(min..=max)
    }
}

/// Returns the position of the integer column by which `files` appear to be sorted.
///
/// A descriptor lacks the order of its key columns, so this is inferred from bounds. No result may depend on it.
pub fn find_leading_column<'a>(
    table: &TableDescriptor,
    files: impl Iterator<Item = &'a Arc<DataFile>>,
) -> Option<usize> {
    let is_integer_key = |&position: &usize| {
        let column = &table.columns[position];
        matches!(column.column_type, ColumnType::Int32 | ColumnType::Int64)
            && column.sql_type.as_ref().is_some_and(|sql_type| sql_type.is_primary_key)
    };
    let mut positions: Vec<_> = (0..table.columns.len()).filter(is_integer_key).collect();
    for file in files {
        let key_bounds = Some(decode_first_int(&file.min_key)?..=decode_first_int(&file.max_key)?);
        positions.retain(|&position| file.get_integer_bounds(position) == key_bounds);
    }
    if let [position] = positions[..] { Some(position) } else { None }
}

impl Scan {
    /// Returns the files that pruning has left.
    pub fn list_files(&self) -> Vec<Arc<DataFile>> {
        let first_segments = self.0.tasks.iter().flatten().filter(|segment| segment.positions.start == 0);
        first_segments.map(|segment| segment.file.clone()).collect()
    }

    /// Returns a scan with one partition that reads `files`, a subset of [`Self::list_files`].
    #[must_use]
    pub fn with_files(&self, files: &[Arc<DataFile>]) -> Self {
        let tasks = plan_tasks(files, &self.0.selection.projection, 1).into();
        Self(Arc::new(Plan { tasks, partition_count: 1, ..Plan::clone(&self.0) }))
    }

    /// Adds to [`ScanOptions::ranges`](super::ScanOptions::ranges). Every row stays in its partition.
    #[must_use]
    pub fn with_ranges(&self, ranges: impl IntoIterator<Item = ColumnRange>) -> Self {
        let mut plan = Plan::clone(&self.0);
        plan.ranges.extend(ranges);
        Self(Arc::new(plan))
    }
}
