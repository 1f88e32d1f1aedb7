//! The memory table's hash index: open addressing with linear probing.
//!
//! It is far larger than the CPU's caches. A look-up reads one cache line, where a general hash table reads two, and
//! [`KeyIndex::prefetch_slots`] lets the misses of a batch overlap.

use super::filter::KeyHash;

/// Partitions grow independently. Allocating or rehashing all slots at once would stall requests for the time that it
/// takes to fault in 128 MiB.
const PARTITION_COUNT: usize = 256;
const MIN_SLOT_COUNT: usize = 16;
/// A slot has the high half of the hash, and the key's offset plus one in its low half.
const EMPTY_SLOT: u64 = 0;

struct Partition {
    /// At most half full. The length is a power of two.
    slots: Vec<u64>,
    key_count: usize,
}

impl Partition {
    /// `hash` is a key's hash or its slot, which have the same high half.
    #[inline]
    fn get_home_index(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.slots.len() - 1)
    }

    #[inline]
    fn insert_slot(&mut self, slot: u64) {
        let mut index = self.get_home_index(slot);
        while self.slots[index] != EMPTY_SLOT {
            index = (index + 1) & (self.slots.len() - 1);
        }
        self.slots[index] = slot;
    }
}

pub struct KeyIndex {
    partitions: [Partition; PARTITION_COUNT],
    key_count: usize,
}

impl Default for KeyIndex {
    fn default() -> Self {
        let partitions = std::array::from_fn(|_| Partition { slots: vec![EMPTY_SLOT; MIN_SLOT_COUNT], key_count: 0 });
        Self { partitions, key_count: 0 }
    }
}

impl KeyIndex {
    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    /// The loads are independent, so the CPU runs many of them at once.
    #[inline]
    pub fn prefetch_slots(&self, hashes: impl Iterator<Item = KeyHash>) {
        std::hint::black_box(hashes.fold(0, |bits, hash| {
            let partition = &self.partitions[hash.0 as usize % PARTITION_COUNT];
            bits | partition.slots[partition.get_home_index(hash.0)]
        }));
    }

    /// Returns the offset of the key for which `is_match` holds.
    #[inline]
    pub fn find_offset(&self, hash: KeyHash, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let partition = &self.partitions[hash.0 as usize % PARTITION_COUNT];
        let mut index = partition.get_home_index(hash.0);
        loop {
            let slot = partition.slots[index];
            let offset = (slot as u32).checked_sub(1)?;
            if slot >> 32 == hash.0 >> 32 && is_match(offset) {
                return Some(offset);
            }
            index = (index + 1) & (partition.slots.len() - 1);
        }
    }

    /// Adds a key that is absent.
    #[inline]
    pub fn insert_offset(&mut self, hash: KeyHash, offset: u32) {
        let partition = &mut self.partitions[hash.0 as usize % PARTITION_COUNT];
        self.key_count += 1;
        partition.key_count += 1;
        if 2 * partition.key_count > partition.slots.len() {
            let slots = vec![EMPTY_SLOT; 2 * partition.slots.len()];
            let old_slots = std::mem::replace(&mut partition.slots, slots);
            old_slots.into_iter().filter(|&slot| slot != EMPTY_SLOT).for_each(|slot| partition.insert_slot(slot));
        }
        partition.insert_slot(hash.0 >> 32 << 32 | u64::from(offset + 1));
    }
}
