//! A blocked Bloom filter over the keys of a row group.
//!
//! Parquet's own filters round their size up to a power of two, which would add up to 1.5 bytes to each row.

/// Gives about 0.5% false positives.
const BITS_PER_KEY: usize = 12;
const BLOCK_BYTES: usize = 64;
const PROBE_COUNT: u32 = 7;

pub(crate) fn get_filter_size(key_count: usize) -> usize {
    (key_count * BITS_PER_KEY).div_ceil(8 * BLOCK_BYTES).max(1) * BLOCK_BYTES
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

pub(crate) fn build_filter<'a>(keys: impl Iterator<Item = &'a [u8]>, key_count: usize) -> Vec<u8> {
    let mut filter = vec![0; get_filter_size(key_count)];
    for key in keys {
        iter_probes(key, filter.len()).for_each(|(offset, mask)| filter[offset] |= mask);
    }
    filter
}

pub(crate) fn may_contain_key(filter: &[u8], key: &[u8]) -> bool {
    iter_probes(key, filter.len()).all(|(offset, mask)| filter[offset] & mask != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        let keys: Vec<_> = (0..200_000u64).map(u64::to_be_bytes).collect();
        let (present, absent) = keys.split_at(100_000);
        let filter = build_filter(present.iter().map(|key| &key[..]), present.len());
        assert!(present.iter().all(|key| may_contain_key(&filter, key)));
        let false_positive_count = absent.iter().filter(|key| may_contain_key(&filter, &key[..])).count();
        assert!(false_positive_count < 600, "{false_positive_count} false positives in 100,000");
    }
}
