//! A blocked Bloom filter over the keys of a row group.
//!
//! Parquet's own filters round their size up to a power of two, which would add up to 1.5 bytes to each row.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use waterline_types::ShardId;
use waterline_types::shard::SHARD_COUNT;

use crate::FileId;

/// Gives about 0.5% false positives.
const BITS_PER_KEY: usize = 12;
/// Gives about 0.03% false positives. An insert of a random key probes one file of each level, and each false positive
/// is a GET.
const BITS_PER_RANDOM_KEY: usize = 20;
/// Keys that compress to this size, such as UUIDs and hashes, count as random. Their filter adds at most a quarter.
const MIN_RANDOM_KEY_BYTES: usize = 10;
const BLOCK_BYTES: usize = 64;
const PROBE_COUNT: u32 = 7;
const CHECKSUM_BYTES: usize = 8;
pub(crate) const MAX_WHOLE_FILTER_BYTES: usize = 128 << 10;

/// Returns the size of the filter of keys that are not random.
pub(crate) fn get_filter_size(key_count: usize) -> usize {
    compute_filter_size(key_count, BITS_PER_KEY)
}

fn compute_filter_size(key_count: usize, bits_per_key: usize) -> usize {
    (key_count * bits_per_key).div_ceil(8 * BLOCK_BYTES).max(1) * BLOCK_BYTES
}

/// Returns the byte offset and mask of each bit of `key`. All are in one cache line.
fn iter_probes(key: &[u8], filter_size: usize) -> impl Iterator<Item = (usize, u8)> + use<> {
    let hash = xxhash_rust::xxh3::xxh3_128(key);
    let block = (((hash >> 64) * (filter_size / BLOCK_BYTES) as u128) >> 64) as usize;
    (0..PROBE_COUNT).map(move |probe| {
        let bit = (hash as u64 >> (9 * probe)) as usize % (8 * BLOCK_BYTES);
        (block * BLOCK_BYTES + bit / 8, 1 << (bit % 8))
    })
}

/// A large filter is divided into `SHARD_COUNT` slices of equal size, each followed by its checksum, so that a page
/// server can keep only some of them, on its disk. Stored by variant index: append only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FilterLayout {
    #[default]
    Whole,
    SlicedByShard,
    /// For keys that are concentrated in some shards.
    SlicedByHash,
}

impl FilterLayout {
    fn choose_for<'a>(keys: impl Iterator<Item = &'a [u8]>, key_count: usize, whole_size: usize) -> Self {
        if whole_size <= MAX_WHOLE_FILTER_BYTES {
            return Self::Whole;
        }
        let mut key_counts = [0usize; SHARD_COUNT];
        keys.for_each(|key| key_counts[ShardId::for_key(key).to_index()] += 1);
        // The load of the slice that the average key is in, relative to an even distribution.
        let square_sum: usize = key_counts.iter().map(|count| count * count).sum();
        let relative_load = (square_sum * SHARD_COUNT) as f64 / (key_count * key_count) as f64;
        if relative_load < 1.1 { Self::SlicedByShard } else { Self::SlicedByHash }
    }

    pub fn find_slice(self, key: &[u8]) -> Option<usize> {
        match self {
            Self::Whole => None,
            Self::SlicedByShard => Some(ShardId::for_key(key).to_index()),
            Self::SlicedByHash => Some(xxhash_rust::xxh3::xxh3_64_with_seed(key, 1) as usize % SHARD_COUNT),
        }
    }

    /// Returns the range of the bytes that hold the bits of `key`.
    fn find_bits(self, key: &[u8], filter_size: usize) -> Range<usize> {
        let slice_size = filter_size / SHARD_COUNT;
        self.find_slice(key)
            .map_or(0..filter_size, |index| index * slice_size..(index + 1) * slice_size - CHECKSUM_BYTES)
    }

    pub fn may_contain_key(self, filter: &[u8], key: &[u8]) -> bool {
        check_bits(&filter[self.find_bits(key, filter.len())], key)
    }
}

/// `bits` is a whole filter or the slice of `key`.
fn check_bits(bits: &[u8], key: &[u8]) -> bool {
    iter_probes(key, bits.len()).all(|(offset, mask)| bits[offset] & mask != 0)
}

/// It covers the slice's identity, so that neither another slice nor a run of zeros passes.
fn compute_slice_checksum(bits: &[u8], file: FileId, offset: u64) -> [u8; CHECKSUM_BYTES] {
    xxhash_rust::xxh3::xxh3_64_with_seed(bits, file.0 as u64 ^ offset).to_le_bytes()
}

/// Returns whether the slice of `key` may contain it, or `None` if `slice` is not the one at `offset` of `file`.
pub(crate) fn check_slice(slice: &[u8], file: FileId, offset: u64, key: &[u8]) -> Option<bool> {
    let (bits, checksum) = slice.split_last_chunk()?;
    (*checksum == compute_slice_checksum(bits, file, offset)).then(|| check_bits(bits, key))
}

/// Returns the filter that is to be stored at `offset` of `file`.
pub(crate) fn build_filter<'a>(
    keys: impl Iterator<Item = &'a [u8]> + Clone,
    key_count: usize,
    key_column_bytes: usize,
    file: FileId,
    offset: u64,
) -> (FilterLayout, Vec<u8>) {
    let is_random = key_column_bytes >= key_count * MIN_RANDOM_KEY_BYTES;
    let bits_per_key = if is_random { BITS_PER_RANDOM_KEY } else { BITS_PER_KEY };
    let whole_size = compute_filter_size(key_count, bits_per_key);
    let layout = FilterLayout::choose_for(keys.clone(), key_count, whole_size);
    let slice_size = compute_filter_size(key_count / SHARD_COUNT, bits_per_key) + CHECKSUM_BYTES;
    let mut filter = vec![0; if layout == FilterLayout::Whole { whole_size } else { slice_size * SHARD_COUNT }];
    fill_filter(&mut filter, layout, keys, file, offset);
    (layout, filter)
}

/// Adds `keys` to `filter`, which must be zeroed, and sets the checksums of its slices.
pub fn fill_filter<'a>(
    filter: &mut [u8],
    layout: FilterLayout,
    keys: impl Iterator<Item = &'a [u8]>,
    file: FileId,
    offset: u64,
) {
    for key in keys {
        let bits = layout.find_bits(key, filter.len());
        iter_probes(key, bits.len()).for_each(|(offset, mask)| filter[bits.start + offset] |= mask);
    }
    if layout != FilterLayout::Whole {
        let slice_size = filter.len() / SHARD_COUNT;
        for (slice, slice_offset) in filter.chunks_mut(slice_size).zip((offset..).step_by(slice_size)) {
            let (bits, checksum) = slice.split_last_chunk_mut().expect("a slice has a checksum");
            *checksum = compute_slice_checksum(bits, file, slice_offset);
        }
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::{KeyBuilder, SortOrder};

    use super::*;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        use FilterLayout::*;
        for (key_count, prefix_count, expected_layout) in
            [(50_000, 7, Whole), (100_000, 999_999, SlicedByShard), (100_000, 7, SlicedByHash)]
        {
            let order = SortOrder::ASCENDING;
            let encode_key = |id| KeyBuilder::new().push_int(id % prefix_count, order).push_int(id, order).to_bytes();
            let keys: Vec<_> = (0..100_000 + key_count).map(encode_key).collect();
            let (absent, present) = keys.split_at(100_000);
            for (key_bytes, max_false_positive_count) in [(1, 600), (16, 50)] {
                let (keys, key_count) = (present.iter().map(|key| &key[..]), present.len());
                let (layout, filter) = build_filter(keys, key_count, key_count * key_bytes, FileId(1), 4);
                assert_eq!(layout, expected_layout);
                assert!(present.iter().all(|key| layout.may_contain_key(&filter, key)));
                let false_positive_count = absent.iter().filter(|key| layout.may_contain_key(&filter, key)).count();
                assert!(
                    false_positive_count < max_false_positive_count,
                    "{false_positive_count} false positives in 100,000"
                );
            }
        }
    }
}
