//! Gives each compute node its own range of session numbers, so that no two sessions of a cluster have the same process id.

use std::collections::HashSet;
use std::ops::Range;

use sha2::{Digest, Sha256};
use waterline_ipc::sessions::FIRST_SESSION_NUMBER;

const RANGE_COUNT: i32 = 1024;
const RANGE_LENGTH: i32 = (i32::MAX - FIRST_SESSION_NUMBER) / RANGE_COUNT;

/// Returns the range of `own_name` among the compute nodes `node_names`.
///
/// A name's hash selects its range, so that it survives the addition and removal of other nodes. If an earlier name has taken that
/// range, it gets the next free one.
pub fn select_number_range<'a>(own_name: &'a str, node_names: impl Iterator<Item = &'a str>) -> Range<i32> {
    let (mut taken_indexes, mut index) = (HashSet::new(), 0);
    for name in node_names.take_while(|&name| name != own_name).chain([own_name]) {
        let digest = Sha256::digest(name);
        let first_index = i32::from(u16::from_be_bytes([digest[0], digest[1]])) % RANGE_COUNT;
        let mut indexes = (first_index..RANGE_COUNT).chain(0..first_index);
        index = indexes.find(|&index| taken_indexes.insert(index)).unwrap_or(first_index);
    }
    let start = FIRST_SESSION_NUMBER + index * RANGE_LENGTH;
    start..start + RANGE_LENGTH
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_disjoint_despite_equal_hashes() {
        let names: Vec<_> = (0..200).map(|index| format!("compute-{index}")).collect();
        let select_range = |name| select_number_range(name, names.iter().map(String::as_str));
        let mut ranges: Vec<_> = names.iter().map(|name| select_range(name.as_str())).collect();
        ranges.sort_by_key(|range| range.start);
        assert!(ranges.windows(2).all(|pair| pair[0].end <= pair[1].start));
    }
}
