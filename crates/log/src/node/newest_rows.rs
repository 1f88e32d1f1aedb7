//! A cache of rows by table and key, of fixed size, that allocates nothing for a row.
//!
//! Rows are appended to a ring, which overwrites the oldest. Positions in it never wrap around, so the index needs no deletions.
//! A row in the newer half is updated in place, which keeps hot rows from evicting the others.
//!
//! **Invariant.** The index has at most one slot for a key, and it leads to the last row that was stored or to none.

use std::collections::VecDeque;
use std::hint::black_box;

use waterline_types::{Lsn, TableId};

/// The LSN in 8 bytes, then in 4 each the table and the sizes of the key, the row and the row's space.
const HEADER_BYTES: usize = 24;
const ALIGNMENT_BYTES: usize = 8;
/// An increment can lengthen a row's integers.
const ROW_GROWTH_BYTES: usize = 4;
/// A slot has a row's position in units of [`ALIGNMENT_BYTES`], and then this many bits of its key's hash.
const TAG_BITS: u32 = 16;
/// A bucket is one cache line. A full one drops its oldest row.
const BUCKET_SLOT_COUNT: usize = 8;
const RING_BYTES_PER_BUCKET: usize = 512;
/// The floor advances in this many steps for each pass through the ring. A row larger than one step is not cached.
const STEP_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct RowKey<'a> {
    pub table: TableId,
    pub key: &'a [u8],
    /// From `hash_table_key`.
    pub hash: u32,
}

pub(super) struct NewestRows {
    /// Grows to `capacity`, which is a power of 2.
    ring: Vec<u8>,
    capacity: usize,
    /// Starts two passes above 0, so that an empty slot leads to an overwritten position.
    end_position: usize,
    buckets: Vec<[u64; BUCKET_SLOT_COUNT]>,
    /// `end_position` before a row was stored, and that row's LSN, about once for each step.
    checkpoints: VecDeque<(usize, Lsn)>,
    floor: Lsn,
}

fn get_position(slot: u64) -> usize {
    (slot >> TAG_BITS) as usize * ALIGNMENT_BYTES
}

fn get_tag(hash: u32) -> u16 {
    (hash >> (u32::BITS - TAG_BITS)) as u16
}

/// `index` counts the fields after the LSN.
fn read_field(entry: &[u8], index: usize) -> usize {
    u32::from_le_bytes(entry[8..].as_chunks().0[index]) as usize
}

impl NewestRows {
    pub fn new(max_bytes: usize, floor: Lsn) -> Self {
        let capacity = 1 << max_bytes.max(2 * RING_BYTES_PER_BUCKET).ilog2();
        Self {
            ring: Vec::with_capacity(capacity),
            capacity,
            end_position: 2 * capacity,
            buckets: vec![[0; BUCKET_SLOT_COUNT]; capacity / RING_BYTES_PER_BUCKET],
            checkpoints: VecDeque::with_capacity(STEP_COUNT),
            floor,
        }
    }

    /// Returns a position above which every stored row is still cached, but for large rows and full buckets.
    pub fn get_floor(&self) -> Lsn {
        self.floor
    }

    fn get_bucket_index(&self, hash: u32) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }

    /// Returns the slot indexes and ring offsets of the rows that may have `hash`.
    #[inline]
    fn iter_candidates(&self, hash: u32) -> impl Iterator<Item = (usize, usize)> {
        let slots = self.buckets[self.get_bucket_index(hash)].iter().enumerate();
        slots
            .filter(move |&(_, &slot)| {
                slot as u16 == get_tag(hash) && get_position(slot) + self.capacity >= self.end_position
            })
            .map(|(index, &slot)| (index, get_position(slot) & (self.capacity - 1)))
    }

    #[inline]
    fn find_entry(&self, key: RowKey<'_>) -> Option<(usize, usize)> {
        self.iter_candidates(key.hash).find(|&(_, offset)| {
            let entry = &self.ring[offset..];
            read_field(entry, 0) == key.table.0 as usize && entry[HEADER_BYTES..][..read_field(entry, 1)] == *key.key
        })
    }

    /// Brings the rows into the CPU's cache. The loads of each pass do not depend on each other, so their misses overlap.
    pub fn prefetch_rows(&self, hashes: impl Iterator<Item = u32> + Clone) {
        black_box(hashes.clone().fold(0, |bits, hash| bits ^ self.buckets[self.get_bucket_index(hash)][0]));
        let offsets = hashes
            .filter_map(|hash| self.iter_candidates(hash).next())
            .flat_map(|(_, offset)| [offset, offset + 64, offset + 128]);
        black_box(offsets.fold(0, |bits, offset| bits ^ self.ring.get(offset).unwrap_or(&0)));
    }

    #[inline]
    pub fn find_row(&self, key: RowKey<'_>) -> Option<(Lsn, &[u8])> {
        let entry = &self.ring[self.find_entry(key)?.1..];
        let lsn = Lsn(u64::from_le_bytes(*entry.first_chunk()?));
        Some((lsn, &entry[HEADER_BYTES + key.key.len()..][..read_field(entry, 2)]))
    }

    /// `None` removes the row. `lsn` must not decrease.
    pub fn store_row(&mut self, key: RowKey<'_>, lsn: Lsn, row: Option<&[u8]>) {
        let (bucket_index, found) = (self.get_bucket_index(key.hash), self.find_entry(key));
        let row_offset = HEADER_BYTES + key.key.len();
        let Some(row) = row.filter(|row| row_offset + row.len() <= self.capacity / STEP_COUNT) else {
            return found.into_iter().for_each(|(slot_index, _)| self.buckets[bucket_index][slot_index] = 0);
        };
        let can_update = |&(slot_index, offset): &(usize, usize)| {
            get_position(self.buckets[bucket_index][slot_index]) + self.capacity / 2 >= self.end_position
                && row.len() <= read_field(&self.ring[offset..], 3)
        };
        let (offset, row_space) = match found.filter(can_update) {
            Some((_, offset)) => (offset, read_field(&self.ring[offset..], 3)),
            None => {
                let entry_bytes = (row_offset + row.len() + ROW_GROWTH_BYTES).next_multiple_of(ALIGNMENT_BYTES);
                let position = self.allocate_entry(entry_bytes, lsn);
                let bucket = &mut self.buckets[bucket_index];
                let find_oldest = || (0..BUCKET_SLOT_COUNT).min_by_key(|&index| bucket[index]).unwrap_or(0);
                let slot_index = found.map_or_else(find_oldest, |(slot_index, _)| slot_index);
                bucket[slot_index] = ((position / ALIGNMENT_BYTES) as u64) << TAG_BITS | u64::from(get_tag(key.hash));
                (position & (self.capacity - 1), entry_bytes - row_offset)
            }
        };
        let entry = &mut self.ring[offset..];
        let fields = [key.table.0, key.key.len() as u32, row.len() as u32, row_space as u32].map(u32::to_le_bytes);
        entry[..8].copy_from_slice(&lsn.0.to_le_bytes());
        entry[8..HEADER_BYTES].copy_from_slice(fields.as_flattened());
        entry[HEADER_BYTES..row_offset].copy_from_slice(key.key);
        entry[row_offset..][..row.len()].copy_from_slice(row);
    }

    /// Returns the position of an entry, which does not cross the ring's end.
    fn allocate_entry(&mut self, entry_bytes: usize, lsn: Lsn) -> usize {
        let step_bytes = self.capacity / STEP_COUNT;
        if self.checkpoints.back().is_none_or(|&(position, _)| position + step_bytes <= self.end_position) {
            self.checkpoints.push_back((self.end_position, lsn));
        }
        let ring_end = (self.end_position + 1).next_multiple_of(self.capacity);
        let position = if self.end_position + entry_bytes <= ring_end { self.end_position } else { ring_end };
        self.end_position = position + entry_bytes;
        self.ring.resize(self.ring.len().max((position & (self.capacity - 1)) + entry_bytes), 0);
        // A row that was stored after a checkpoint lies at most half a ring below it.
        while self.checkpoints.pop_front_if(|(position, _)| *position + self.capacity / 2 < self.end_position).is_some()
        {
            self.floor = self.checkpoints.front().map_or(lsn, |&(_, lsn)| lsn);
        }
        position
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_row_is_the_newest_or_absent_and_present_above_the_floor() {
        // With 3 hashes, the keys overflow their buckets.
        for hash_count in [3, 400] {
            let (mut random, mut rows) = (StdRng::seed_from_u64(1), NewestRows::new(16 << 10, Lsn::ZERO));
            let (mut expected_rows, mut hit_count) = (BTreeMap::new(), 0);
            for lsn in (1..50_000).map(Lsn) {
                let [stored_number, read_number] =
                    [(); 2].map(|()| random.random_range(0..20u32) * random.random_range(0..20));
                let keys = [stored_number, read_number].map(|number| (number / 2).to_le_bytes());
                let build_key = |number: u32, key| RowKey {
                    table: TableId(number % 2),
                    key,
                    hash: (number * 401 / 3) % hash_count,
                };
                let row = random
                    .random_bool(0.9)
                    .then(|| vec![lsn.0 as u8; random.random_range(100..110) * random.random_range(1..3)]);
                rows.store_row(build_key(stored_number, &keys[0]), lsn, row.as_deref());
                expected_rows.insert(stored_number, row.map(|row| (lsn, row)));
                let expected =
                    expected_rows.get(&read_number).and_then(Option::as_ref).map(|(lsn, row)| (*lsn, &row[..]));
                match rows.find_row(build_key(read_number, &keys[1])) {
                    None => assert!(hash_count == 3 || expected.is_none_or(|(lsn, _)| lsn <= rows.get_floor())),
                    found => {
                        assert_eq!(found, expected);
                        hit_count += 1;
                    }
                }
            }
            assert!(
                hit_count > 5000 && (49_000..49_980).contains(&rows.get_floor().0),
                "{hit_count}, {}",
                rows.get_floor()
            );
        }
    }
}
