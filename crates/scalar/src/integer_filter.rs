//! Membership tests for arrays of `Int32` or `Int64`.

use std::ops::RangeInclusive;

use arrow::array::{Array, AsArray, BooleanArray};
use arrow::datatypes::{Int32Type, Int64Type};

fn test_values(values: &dyn Array, predicate: impl Fn(i64) -> bool) -> BooleanArray {
    match values.as_primitive_opt::<Int32Type>() {
        Some(values) => BooleanArray::from_unary(values, |value| predicate(value.into())),
        None => BooleanArray::from_unary(values.as_primitive::<Int64Type>(), predicate),
    }
}

pub fn test_range(values: &dyn Array, range: &RangeInclusive<i64>) -> BooleanArray {
    let (min, max) = (*range.start(), *range.end());
    test_values(values, |value| (min <= value) & (value <= max))
}

/// A set with false positives: the bounds of its members, and a bit for each remainder of a power of two.
pub struct IntegerFilter {
    min: i64,
    max: i64,
    words: Vec<u64>,
}

impl IntegerFilter {
    pub fn new(size_bytes: usize) -> Self {
        Self { min: i64::MAX, max: i64::MIN, words: vec![0; (size_bytes / size_of::<u64>()).next_power_of_two()] }
    }

    #[inline]
    fn locate_bit(&self, value: i64) -> (usize, u64) {
        ((value >> 6) as usize & (self.words.len() - 1), 1 << (value & 63))
    }

    /// Ignores NULL.
    pub fn insert_values(&mut self, values: &dyn Array) {
        let insert_value = |value: i64| {
            let (index, mask) = self.locate_bit(value);
            self.words[index] |= mask;
            (self.min, self.max) = (self.min.min(value), self.max.max(value));
        };
        match values.as_primitive_opt::<Int32Type>() {
            Some(values) => values.iter().flatten().map(i64::from).for_each(insert_value),
            None => values.as_primitive::<Int64Type>().iter().flatten().for_each(insert_value),
        }
    }

    /// The range is empty if the set is.
    pub fn get_bounds(&self) -> RangeInclusive<i64> {
        self.min..=self.max
    }

    /// Returns true for every member.
    pub fn test_members(&self, values: &dyn Array) -> BooleanArray {
        test_values(values, |value| {
            let (index, mask) = self.locate_bit(value);
            (self.words[index] & mask != 0) & (self.min <= value) & (value <= self.max)
        })
    }
}

/// Returns the indexes of `hashes` in each of `bucket_count` buckets.
pub fn group_indexes_by_hash(hashes: &[u64], bucket_count: usize) -> Vec<Vec<u32>> {
    let mut buckets = vec![Vec::new(); bucket_count];
    for (index, hash) in hashes.iter().enumerate() {
        buckets[((hash >> 32) as usize * bucket_count) >> 32].push(index as u32);
    }
    buckets
}
