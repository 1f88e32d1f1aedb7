//! A Bloom filter that reads one cache line for each probe.

use waterline_types::TableId;

const BITS_PER_KEY: usize = 12;
const BLOCK_BITS: usize = 512;

/// The hash of a table and a key, computed once for the memory tables and every filter.
#[derive(Clone, Copy, Debug)]
pub struct KeyHash(pub u64);

impl KeyHash {
    #[inline]
    pub fn new(table: TableId, key: &[u8]) -> Self {
        Self(waterline_types::key::hash_table_key_to_u64(table, key))
    }

    /// Returns the bit that the key sets in each word of its block.
    #[inline]
    fn get_masks(self) -> [u64; 8] {
        let mixed = self.0.wrapping_mul(0xd6e8_feb8_6659_fd93) >> 16;
        std::array::from_fn(|word_index| 1 << (mixed >> (6 * word_index) & 63))
    }
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Block([u64; 8]);

#[derive(Debug)]
pub struct Filter {
    blocks: Box<[Block]>,
}

impl Filter {
    pub fn build(hashes: &[KeyHash]) -> Self {
        let block_count = hashes.len() * BITS_PER_KEY / BLOCK_BITS + 1;
        let mut filter = Self { blocks: vec![Block::default(); block_count].into() };
        for &hash in hashes {
            let block = &mut filter.blocks[filter.get_block_index(hash)];
            block.0.iter_mut().zip(hash.get_masks()).for_each(|(word, mask)| *word |= mask);
        }
        filter
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.blocks.iter().flat_map(|block| block.0).flat_map(u64::to_le_bytes));
    }

    /// Returns `None` unless `bytes` are one or more whole blocks.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (blocks @ [_, ..], []) = bytes.as_chunks::<{ BLOCK_BITS / 8 }>() else { return None };
        let decode_block = |words: &[[u8; 8]]| Block(std::array::from_fn(|index| u64::from_le_bytes(words[index])));
        Some(Self { blocks: blocks.iter().map(|block| decode_block(block.as_chunks().0)).collect() })
    }

    #[inline]
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let block = &self.blocks[self.get_block_index(hash)];
        block.0.iter().zip(hash.get_masks()).fold(0, |missing, (word, mask)| missing | mask & !word) == 0
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.blocks)
    }

    #[inline]
    fn get_block_index(&self, hash: KeyHash) -> usize {
        (((hash.0 >> 32) * self.blocks.len() as u64) >> 32) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_no_false_negatives_and_under_one_percent_false_positives() {
        let hashes: Vec<_> = (0..200_000u64).map(|key| KeyHash::new(TableId(7), &key.to_be_bytes())).collect();
        let (present, absent) = hashes.split_at(100_000);
        let filter = Filter::build(present);
        assert!(present.iter().all(|&hash| filter.may_contain(hash)));
        assert!(absent.iter().filter(|&&hash| filter.may_contain(hash)).count() < 1_000);
    }
}
