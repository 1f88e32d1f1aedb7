//! Divides the integers into ranges that hold similar numbers of rows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// A smaller range would spend much of its time on starting, and on the pages at its ends.
pub const MIN_RANGE_ROW_COUNT: usize = 128 << 10;

/// Returns ascending, adjacent ranges that cover every `i64`. `files` has the bounds and the row count of each file,
/// whose values are assumed to be uniform.
pub fn choose_ranges(files: &[(RangeInclusive<i64>, u64)], range_row_count: usize) -> Vec<RangeInclusive<i64>> {
    // Densities are rows per value with 64 fractional bits, so that adding and subtracting them is exact.
    let mut density_changes = BTreeMap::<i128, i128>::new();
    for (bounds, row_count) in files {
        let (start, end) = (i128::from(*bounds.start()), i128::from(*bounds.end()) + 1);
        let density = (i128::from(*row_count) << 64) / (end - start);
        *density_changes.entry(start).or_default() += density;
        *density_changes.entry(end).or_default() -= density;
    }
    let capacity = (range_row_count as i128) << 64;
    let (mut ranges, mut range_start) = (Vec::new(), i64::MIN);
    let (mut value, mut density, mut load) = (0, 0, 0);
    for (next_value, change) in density_changes {
        while load + density * (next_value - value) > capacity {
            value += (capacity - load) / density + 1;
            load = 0;
            if let Ok(next_start) = i64::try_from(value) {
                ranges.push(range_start..=next_start - 1);
                range_start = next_start;
            }
        }
        load += density * (next_value - value);
        (value, density) = (next_value, density + change);
    }
    ranges.push(range_start..=i64::MAX);
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cover_every_integer_once() {
        let values = [i64::MIN, i64::MIN + 1, -5, 0, 1, 1000, 1 << 53, i64::MAX - 1, i64::MAX];
        let bounds = values.iter().flat_map(|&min| values.map(|max| min..=max)).filter(|bounds| !bounds.is_empty());
        for (first, second) in
            bounds.clone().flat_map(|first| bounds.clone().map(move |second| (first.clone(), second)))
        {
            let ranges = choose_ranges(&[(first, 1000), (second, 2500)], 100);
            assert_eq!((*ranges[0].start(), *ranges[ranges.len() - 1].end()), (i64::MIN, i64::MAX));
            assert!(ranges.len() <= 36 && ranges.iter().all(|range| !range.is_empty()));
            assert!(ranges.windows(2).all(|pair| pair[0].end() + 1 == *pair[1].start()));
        }
        assert_eq!(choose_ranges(&[(1..=1000, 1000), (1..=1000, 3000)], 1000).len(), 4);
    }
}
