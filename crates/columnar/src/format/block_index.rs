//! Finds the row blocks that may hold a key, in 4 bytes for each block.
//!
//! A key's *number* is its 8 bytes after the prefix that all keys of an index page share, so it never descends. A page
//! stores 16 bits of the number of each block's first key. That is right for any keys, and nearly exact for even ones.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Extent;

const MAX_PAGE_BLOCK_COUNT: usize = 256;
/// Bounds the blocks that a look-up fetches. A page ends early instead of having more entries of one value.
const MAX_EQUAL_ENTRY_COUNT: usize = 8;
const PAGE_HEADER_BYTES: usize = 21;

/// The directory's description of a row group's blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowBlocks {
    /// Of each block but the last.
    pub block_row_count: usize,
    pub index_pages: Vec<IndexPageEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexPageEntry {
    pub first_key: Box<[u8]>,
    pub first_block: u32,
    pub offset: u64,
    pub length: u16,
}

impl IndexPageEntry {
    /// The page is a frame, so the extent has no checksum.
    pub fn get_extent(&self) -> Extent {
        Extent { offset: self.offset, length: self.length.into(), checksum: 0 }
    }
}

impl RowBlocks {
    /// Returns the index of the only page that may hold `key`.
    pub(crate) fn find_page(&self, key: &[u8]) -> usize {
        self.index_pages.partition_point(|page| &page.first_key[..] <= key).saturating_sub(1)
    }

    pub fn get_page_blocks(&self, page: usize, group_row_count: usize) -> Range<usize> {
        let end = self.index_pages.get(page + 1).map(|next| next.first_block as usize);
        self.index_pages[page].first_block as usize..end.unwrap_or(group_row_count.div_ceil(self.block_row_count))
    }

    pub fn get_block_rows(&self, blocks: Range<usize>, group_row_count: usize) -> Range<usize> {
        let get_first_row = |block: usize| (block * self.block_row_count).min(group_row_count);
        get_first_row(blocks.start)..get_first_row(blocks.end)
    }

    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        self.index_pages.iter().map(|page| size_of_val(page) + page.first_key.len().next_multiple_of(8)).sum()
    }
}

/// Maps the keys of one page to 16 bits.
#[derive(Clone, Copy)]
struct KeyScale {
    prefix_length: usize,
    base: u64,
    shift: u8,
}

fn get_key_number(key: &[u8], prefix_length: usize) -> u64 {
    key[prefix_length..]
        .iter()
        .zip((0..8).rev())
        .fold(0, |number, (&byte, index)| number | u64::from(byte) << (8 * index))
}

impl KeyScale {
    fn new(first_key: &[u8], last_key: &[u8]) -> Self {
        let prefix_length = first_key.iter().zip(last_key).take_while(|(left, right)| left == right).count();
        let base = get_key_number(first_key, prefix_length);
        let distance = get_key_number(last_key, prefix_length) - base;
        Self { prefix_length, base, shift: 48u32.saturating_sub(distance.leading_zeros()) as u8 }
    }

    /// `key` must have the prefix, and must not be below the first key.
    fn scale_key(self, key: &[u8]) -> u64 {
        (get_key_number(key, self.prefix_length) - self.base) >> self.shift
    }
}

/// Returns how many of the blocks with the first and last keys `bounds`, which must not be empty, the next page takes.
pub(crate) fn count_page_blocks(bounds: &[[&[u8]; 2]]) -> usize {
    let mut block_count = bounds.len().min(MAX_PAGE_BLOCK_COUNT);
    loop {
        let scale = KeyScale::new(bounds[0][0], bounds[block_count - 1][1]);
        let entries: Vec<_> = bounds[..block_count].iter().map(|[first_key, _]| scale.scale_key(first_key)).collect();
        match entries.array_windows::<{ MAX_EQUAL_ENTRY_COUNT + 1 }>().position(|[first, .., last]| first == last) {
            None => return block_count,
            // A page of only the equal entries has a finer scale.
            Some(0) => block_count = entries.partition_point(|&entry| entry == 0).min(block_count - 1),
            Some(start) => block_count = start,
        }
    }
}

/// Returns the payload of the page of adjacent `blocks`, each a first key and a length, which start at `first_offset`.
pub fn encode_index_page(first_offset: u64, blocks: &[(&[u8], u16)], last_key: &[u8]) -> Vec<u8> {
    let scale = KeyScale::new(blocks[0].0, last_key);
    let mut page = Vec::with_capacity(PAGE_HEADER_BYTES + 4 * blocks.len());
    page.extend(first_offset.to_le_bytes());
    page.extend(scale.base.to_le_bytes());
    page.extend((scale.prefix_length as u32).to_le_bytes());
    page.push(scale.shift);
    for &(first_key, length) in blocks {
        page.extend((scale.scale_key(first_key) as u32 | u32::from(length) << 16).to_le_bytes());
    }
    page
}

/// Reads a page without decoding it. Blocks count from the start of the row group.
pub struct IndexPage<'a> {
    entry: &'a IndexPageEntry,
    first_offset: u64,
    scale: KeyScale,
    blocks: &'a [[u8; 4]],
}

impl<'a> IndexPage<'a> {
    /// Returns `None` if `payload` is not that of `entry` with `block_count` blocks.
    pub fn parse(payload: &'a [u8], entry: &'a IndexPageEntry, block_count: usize) -> Option<Self> {
        let (first_offset, rest) = payload.split_first_chunk()?;
        let (base, rest) = rest.split_first_chunk()?;
        let (prefix_length, rest) = rest.split_first_chunk()?;
        let (&shift, rest) = rest.split_first()?;
        let (prefix_length, base) = (u32::from_le_bytes(*prefix_length) as usize, u64::from_le_bytes(*base));
        let is_valid = rest.len() == 4 * block_count
            && shift < 64
            && prefix_length <= entry.first_key.len()
            && base == get_key_number(&entry.first_key, prefix_length);
        let (first_offset, scale) = (u64::from_le_bytes(*first_offset), KeyScale { prefix_length, base, shift });
        is_valid.then_some(Self { entry, first_offset, scale, blocks: rest.as_chunks().0 })
    }

    /// Returns blocks of this page, at least one. The earlier ones have only keys below `key`, and the later ones above it.
    pub fn find_blocks(&self, key: &[u8]) -> Range<usize> {
        let IndexPageEntry { first_key, first_block, .. } = self.entry;
        let blocks = if key <= &first_key[..] {
            0..1
        } else if key.starts_with(&first_key[..self.scale.prefix_length]) {
            let scaled_key = self.scale.scale_key(key);
            let get_entry = |&[low, high, ..]: &[u8; 4]| u64::from(u16::from_le_bytes([low, high]));
            let start = self.blocks.partition_point(|block| get_entry(block) < scaled_key).saturating_sub(1);
            start..self.blocks.partition_point(|block| get_entry(block) <= scaled_key)
        } else {
            self.blocks.len() - 1..self.blocks.len()
        };
        *first_block as usize + blocks.start..*first_block as usize + blocks.end
    }

    /// Returns each block of the page. Blocks are frames, so their extents have no checksum.
    pub fn iter_extents(&self) -> impl Iterator<Item = (usize, Extent)> {
        let mut end = self.first_offset;
        (self.entry.first_block as usize..).zip(self.blocks).map(move |(block, &[.., low, high])| {
            let length = u32::from(u16::from_le_bytes([low, high]));
            end += u64::from(length);
            (block, Extent { offset: end - u64::from(length), length, checksum: 0 })
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Long runs of zeros give keys with equal numbers, and skewed bytes give clusters.
    fn generate_key(random: &mut StdRng, zero_probability: f64) -> Vec<u8> {
        let length = random.random_range(0..24);
        (0..length).map(|_| if random.random_bool(zero_probability) { 0 } else { random.random() }).collect()
    }

    #[test]
    fn index_brackets_any_key_with_few_blocks() {
        for seed in 0..40 {
            let random = &mut StdRng::seed_from_u64(seed);
            let zero_probability = [0.0, 0.5, 0.9, 0.99][seed as usize % 4];
            let mut keys: Vec<_> = (0..1500).map(|_| generate_key(random, zero_probability)).collect();
            keys.sort();
            keys.dedup();
            let blocks = keys.chunks(1 + seed as usize % 3);
            let all_bounds: Vec<[&[u8]; 2]> = blocks.map(|keys| [&keys[0][..], &keys[keys.len() - 1]]).collect();
            let mut remaining_bounds = &all_bounds[..];
            while !remaining_bounds.is_empty() {
                let bounds = remaining_bounds.split_off(..count_page_blocks(remaining_bounds)).unwrap();
                let blocks: Vec<_> = bounds.iter().map(|[first_key, _]| (*first_key, 10)).collect();
                let payload = encode_index_page(4, &blocks, bounds[bounds.len() - 1][1]);
                let entry = IndexPageEntry { first_key: bounds[0][0].into(), first_block: 0, offset: 0, length: 0 };
                let page = IndexPage::parse(&payload, &entry, bounds.len()).unwrap();
                assert!(page.iter_extents().all(|(block, extent)| extent.offset == 4 + 10 * block as u64));
                let other_keys: Vec<_> = (0..30).map(|_| generate_key(random, zero_probability)).collect();
                for key in bounds.as_flattened().iter().copied().chain(other_keys.iter().map(Vec::as_slice)) {
                    let found = page.find_blocks(key);
                    assert!((1..=MAX_EQUAL_ENTRY_COUNT + 1).contains(&found.len()), "seed {seed}");
                    assert!(bounds[..found.start].last().is_none_or(|[_, last_key]| *last_key < key), "seed {seed}");
                    assert!(bounds.get(found.end).is_none_or(|[first_key, _]| *first_key > key), "seed {seed}");
                }
            }
        }
    }
}
