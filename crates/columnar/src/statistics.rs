//! Column statistics of a file or row group, and the predicates that prune by them.

use std::cmp::Ordering;
use std::ops::{Bound, RangeInclusive};

use bytes::Bytes;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::{Statistics as ChunkStatistics, ValueStatistics};
use serde::{Deserialize, Serialize};
use waterline_types::{ColumnType, RowReader, Value};

/// Longer byte strings are not kept as bounds.
const MAX_BOUND_BYTES: usize = 48;

/// `min` and `max` are inclusive, and `Value::Null` when unknown: for floats, long strings and all-null columns.
/// Exceptional values count as nulls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnStatistics<'a> {
    pub min: Value<'a>,
    pub max: Value<'a>,
    pub null_count: u64,
}

/// One [`ColumnStatistics`] for each column that the table had when the file was written. They are packed in the row
/// encoding, because every node keeps those of every file in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics(Bytes);

impl Statistics {
    pub fn iter(&self) -> impl Iterator<Item = ColumnStatistics<'_>> {
        let mut values = RowReader::new(&self.0).map_while(Result::ok);
        std::iter::from_fn(move || {
            let (min, max) = (values.next()?, values.next()?);
            let Value::Int(null_count) = values.next()? else { return None };
            Some(ColumnStatistics { min, max, null_count: null_count as u64 })
        })
    }

    /// Returns `None` if the column at `position` was added after the file was written.
    pub fn get_column(&self, position: usize) -> Option<ColumnStatistics<'_>> {
        self.iter().nth(position)
    }
}

impl<'a> FromIterator<ColumnStatistics<'a>> for Statistics {
    fn from_iter<I: IntoIterator<Item = ColumnStatistics<'a>>>(columns: I) -> Self {
        let mut bytes = Vec::new();
        for column in columns {
            for bound in [column.min, column.max] {
                let is_long = matches!(bound, Value::Bytes(bound_bytes) if bound_bytes.len() > MAX_BOUND_BYTES);
                if is_long { Value::Null } else { bound }.encode(&mut bytes);
            }
            Value::Int(column.null_count as i64).encode(&mut bytes);
        }
        Self(bytes.into_boxed_slice().into())
    }
}

/// An owned value to compare a column with, in the representation of [`Value`]. Byte strings compare as bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scalar {
    Int(i128),
    Bytes(Bytes),
}

impl Scalar {
    fn to_value(&self) -> Value<'_> {
        match self {
            Self::Int(integer) => Value::WideInt(*integer),
            Self::Bytes(bytes) => Value::Bytes(bytes),
        }
    }

    #[inline]
    fn compare_with(&self, value: Value<'_>) -> Option<Ordering> {
        match (self, value) {
            (Self::Int(left), Value::Int(right)) => Some(left.cmp(&right.into())),
            (Self::Int(left), Value::WideInt(right)) => Some(left.cmp(&right)),
            (Self::Bytes(left), Value::Bytes(right)) => Some(left[..].cmp(right)),
            _ => None,
        }
    }
}

/// States that the caller needs only rows whose column at `position` is not null and lies within the bounds. Scans
/// use it to skip files and row groups; they still return rows that do not satisfy it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnRange {
    pub position: usize,
    pub lower: Bound<Scalar>,
    pub upper: Bound<Scalar>,
}

impl ColumnRange {
    pub fn for_integers(position: usize, values: &RangeInclusive<i64>) -> Self {
        let to_bound = |value: &i64| Bound::Included(Scalar::Int((*value).into()));
        Self { position, lower: to_bound(values.start()), upper: to_bound(values.end()) }
    }

    /// Returns false only if none of the `row_count` rows that `statistics` describes satisfies the range.
    pub fn may_match(&self, statistics: &Statistics, row_count: u64) -> bool {
        let Some(column) = statistics.get_column(self.position) else { return true };
        column.null_count < row_count && self.may_overlap(column.min, column.max)
    }

    /// Returns false only if no value from `min` to `max` is in the range.
    #[inline]
    pub(crate) fn may_overlap(&self, min: Value<'_>, max: Value<'_>) -> bool {
        let excludes = |bound: &Bound<Scalar>, value, outside: Ordering| match bound {
            Bound::Included(scalar) => scalar.compare_with(value) == Some(outside),
            Bound::Excluded(scalar) => scalar.compare_with(value).is_some_and(|order| order != outside.reverse()),
            Bound::Unbounded => false,
        };
        !excludes(&self.lower, max, Ordering::Greater) && !excludes(&self.upper, min, Ordering::Less)
    }
}

/// The statistics of a column while its file is being written.
#[derive(Clone, Debug, Default)]
pub(crate) struct ColumnSummary {
    bounds: Option<(Scalar, Scalar)>,
    null_count: u64,
}

impl ColumnSummary {
    pub fn from_chunk(column_type: ColumnType, chunk: &ColumnChunkMetaData) -> Self {
        fn convert<T>(values: &ValueStatistics<T>, to_scalar: impl Fn(&T) -> Scalar) -> Option<(Scalar, Scalar)> {
            Some((to_scalar(values.min_opt()?), to_scalar(values.max_opt()?)))
        }
        let convert_bytes = |bytes: &[u8]| match column_type {
            ColumnType::Decimal { .. } => {
                let sign = if bytes[0] >= 0x80 { -1 } else { 0 };
                Scalar::Int(bytes.iter().fold(sign, |value, &byte| value << 8 | i128::from(byte)))
            }
            _ => Scalar::Bytes(Bytes::copy_from_slice(bytes)),
        };
        let statistics = chunk.statistics().expect("chunk statistics are enabled");
        let bounds = match statistics {
            ChunkStatistics::Boolean(values) => convert(values, |&value| Scalar::Int(value.into())),
            ChunkStatistics::Int32(values) => convert(values, |&value| Scalar::Int(value.into())),
            ChunkStatistics::Int64(values) => convert(values, |&value| Scalar::Int(value.into())),
            ChunkStatistics::ByteArray(values) => convert(values, |value| convert_bytes(value.data())),
            ChunkStatistics::FixedLenByteArray(values) => convert(values, |value| convert_bytes(value.data())),
            _ => None,
        };
        Self { bounds, null_count: statistics.null_count_opt().expect("the writer counts nulls") }
    }

    pub fn merge(&mut self, other: &Self) {
        self.null_count += other.null_count;
        self.bounds = match (self.bounds.take(), other.bounds.clone()) {
            (Some(own), Some(other)) => Some((own.0.min(other.0), own.1.max(other.1))),
            (own, other) => own.or(other),
        };
    }

    pub fn to_statistics(&self) -> ColumnStatistics<'_> {
        let bounds = self.bounds.as_ref().map(|(min, max)| (min.to_value(), max.to_value()));
        let (min, max) = bounds.unwrap_or((Value::Null, Value::Null));
        ColumnStatistics { min, max, null_count: self.null_count }
    }
}
