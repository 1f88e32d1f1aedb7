//! Narrows a scan to part of a row group, by the bounds of an integer column in each zone of 1,024 rows.
//!
//! Files store bounds only for row groups, so the first scan that needs a zone map derives it from the column.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Int64Type};
use waterline_types::{ColumnType, Result, Value};

use super::row_group::RowGroupReader;
use crate::ColumnRange;

const ZONE_ROW_COUNT: usize = 1024;

impl RowGroupReader {
    /// Returns a run of `rows` that includes each of them that satisfies all `ranges`.
    pub async fn narrow_rows(&self, mut rows: Range<usize>, ranges: &[ColumnRange]) -> Result<Range<usize>> {
        for range in ranges {
            if rows.len() <= ZONE_ROW_COUNT || !self.may_exclude_zones(range) {
                continue;
            }
            let first_page = self.get_page((range.position, 0)).extent;
            let bounds = self.reader.load_zone_map(&self.file, first_page, self.build_zone_map(range.position)).await?;
            let mut zones = bounds.as_primitive::<Int64Type>().values().chunks_exact(2);
            let may_match = |zone: &[i64]| range.may_overlap(Value::Int(zone[0]), Value::Int(zone[1]));
            let Some((first, last)) = zones.clone().position(may_match).zip(zones.rposition(may_match)) else {
                return Ok(0..0);
            };
            rows = rows.start.max(first * ZONE_ROW_COUNT)..rows.end.min((last + 1) * ZONE_ROW_COUNT);
        }
        Ok(rows)
    }

    fn may_exclude_zones(&self, range: &ColumnRange) -> bool {
        use ColumnType::{Date, Int32, Int64, Timestamp, TimestampTz};
        let group = self.get_row_group();
        let Some(column) = group.statistics.get_column(range.position) else { return false };
        matches!(self.directory.columns[range.position].column_type, Int32 | Int64 | Date | Timestamp | TimestampTz)
            && !group.has_exceptional_values
            && [column.min, column.max].into_iter().any(|bound| !range.may_overlap(bound, bound))
    }

    /// Returns the minimum and the maximum of each zone, in turn.
    async fn build_zone_map(&self, column: usize) -> Result<ArrayRef> {
        let row_count = self.get_row_group().row_count;
        let mut decoder = self.fetch_columns(&[column], 0..row_count, ZONE_ROW_COUNT, true).await?.remove(0);
        let mut bounds = Vec::with_capacity(2 * row_count.div_ceil(ZONE_ROW_COUNT));
        for start in (0..row_count).step_by(ZONE_ROW_COUNT) {
            let values = decoder.decode_array(ZONE_ROW_COUNT.min(row_count - start));
            let values = values.and_then(|values| Ok(cast(&values, &DataType::Int64)?));
            let values = values.map_err(|cause| self.convert_error(cause))?;
            let values = values.as_primitive::<Int64Type>();
            bounds.extend([min(values).unwrap_or(i64::MAX), max(values).unwrap_or(i64::MIN)]);
        }
        Ok(Arc::new(Int64Array::from(bounds)))
    }
}
