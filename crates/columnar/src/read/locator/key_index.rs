//! Maps the keys of one row group to their rows. The map is exact: it has no false positives.

use std::ops::Range;

use arrow::array::{ArrayRef, AsArray};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use waterline_types::key::{decode_first_int, split_first_component};
use waterline_types::varint;

use crate::format::directory::{PageIndex, RowGroup};

const BLOCK_KEY_COUNT: usize = 128;
/// Blocks this close together are read at once, up to `MAX_READ_BYTES`.
const MAX_READ_GAP_BYTES: usize = 16 << 10;
const MAX_READ_BYTES: usize = 1 << 20;
/// The memory of a bitmap's container beside its values.
const CONTAINER_OVERHEAD_BYTES: usize = 64;
const BITMAP_TAG: u8 = 0;
const BLOCKS_TAG: u8 = 1;

type Keys<'a> = &'a [&'a [u8]];

/// Returns `None` unless `key` is a single ascending integer.
pub(super) fn decode_integer_key(key: &[u8]) -> Option<i64> {
    decode_first_int(key).filter(|_| split_first_component(key).is_some_and(|(_, rest)| rest.is_empty()))
}

fn compute_offset(first_key: i64, key: &[u8]) -> Option<u32> {
    decode_integer_key(key)?.checked_sub(first_key)?.try_into().ok()
}

pub(super) enum KeyIndex {
    /// Integer keys, each minus `first_key`. The rank of a key is its row.
    Bitmap {
        first_key: i64,
        offsets: RoaringBitmap,
    },
    Blocks(KeyBlocks),
}

/// Blocks of `BLOCK_KEY_COUNT` keys. Each key is the length of the prefix that it shares with its predecessor in the
/// block, and its other bytes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeyBlocks {
    first_keys: Vec<u8>,
    entries: Vec<BlockEntry>,
    /// Empty if the blocks are only on disk.
    #[serde(skip)]
    data: Bytes,
}

#[derive(Serialize, Deserialize)]
struct BlockEntry {
    first_key: Range<u32>,
    end_offset: u32,
    checksum: u32,
}

impl KeyIndex {
    /// `batches` has the keys of `group`. Returns `None` if a batch is `None`, or has a key that the index cannot hold.
    pub fn build(group: &RowGroup, mut batches: impl Iterator<Item = Option<ArrayRef>>) -> Option<Self> {
        let Some((first_key, _)) = find_bitmap_bounds(group) else {
            let mut builder = BlockBuilder::default();
            batches.try_for_each(|batch| batch?.as_binary_view().iter().try_for_each(|key| builder.push_key(key?)))?;
            return Some(Self::Blocks(builder.finish()));
        };
        let mut offsets = RoaringBitmap::new();
        for batch in batches {
            let batch_offsets: Option<Vec<_>> =
                batch?.as_binary_view().iter().map(|key| compute_offset(first_key, key?)).collect();
            offsets.append(batch_offsets?).ok()?;
        }
        offsets.optimize();
        Some(Self::Bitmap { first_key, offsets })
    }

    /// Returns about the greatest size of the index of `group`.
    pub fn estimate_size_bytes(group: &RowGroup, page_index: &PageIndex) -> usize {
        match find_bitmap_bounds(group) {
            Some((_, max_offset)) => (max_offset as usize / 8).min(4 * group.row_count),
            None => {
                let sample_bytes: usize = page_index.first_keys.iter().map(|key| key.len() + 2).sum();
                group.row_count * sample_bytes.div_ceil(page_index.first_keys.len().max(1))
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Bitmap { offsets, .. } => {
                offsets.serialized_size() + offsets.statistics().n_containers as usize * CONTAINER_OVERHEAD_BYTES
            }
            Self::Blocks(blocks) => blocks.first_keys.len() + size_of_val(&blocks.entries[..]) + blocks.data.len(),
        }
    }

    /// Returns the part that [`Self::decode_header`] reads, and the blocks.
    pub fn encode(&self) -> Option<(Vec<u8>, Bytes)> {
        match self {
            Self::Bitmap { first_key, offsets } => {
                let mut header = [&[BITMAP_TAG][..], &first_key.to_le_bytes()].concat();
                offsets.serialize_into(&mut header).ok()?;
                Some((header, Bytes::new()))
            }
            Self::Blocks(blocks) => Some((postcard::to_extend(blocks, vec![BLOCKS_TAG]).ok()?, blocks.data.clone())),
        }
    }

    pub fn decode_header(header: &[u8]) -> Option<Self> {
        match header.split_first()? {
            (&BITMAP_TAG, payload) => {
                let (first_key, bitmap) = payload.split_first_chunk()?;
                let offsets = RoaringBitmap::deserialize_unchecked_from(bitmap).ok()?;
                Some(Self::Bitmap { first_key: i64::from_le_bytes(*first_key), offsets })
            }
            (_, payload) => postcard::from_bytes(payload).ok().map(Self::Blocks),
        }
    }

    /// Returns the row of each of `keys`, which ascend and are within the row group's bounds. `read_blocks` reads a range of
    /// the blocks that are on disk. Returns `None` if that fails or a block is damaged.
    pub fn find_rows(
        &self,
        keys: &[&[u8]],
        read_blocks: impl Fn(Range<usize>) -> Option<Bytes>,
    ) -> Option<Vec<Option<usize>>> {
        let (first_key, offsets) = match self {
            Self::Blocks(blocks) => return blocks.find_rows(keys, read_blocks),
            Self::Bitmap { first_key, offsets } => (*first_key, offsets),
        };
        let (mut previous_offset, mut row) = (0, 0);
        let find_row = |key: &&[u8]| {
            let offset = compute_offset(first_key, key).filter(|&offset| offsets.contains(offset))?;
            row += offsets.range_cardinality(std::mem::replace(&mut previous_offset, offset)..offset) as usize;
            Some(row)
        };
        Some(keys.iter().map(find_row).collect())
    }
}

/// Returns the first key and the offset of the last, if a bitmap can hold them.
fn find_bitmap_bounds(group: &RowGroup) -> Option<(i64, u32)> {
    let first_key = decode_integer_key(&group.min_key)?;
    Some((first_key, compute_offset(first_key, &group.max_key)?))
}

impl KeyBlocks {
    fn get_block_range(&self, block: usize) -> Range<usize> {
        let start = block.checked_sub(1).map_or(0, |previous| self.entries[previous].end_offset);
        start as usize..self.entries[block].end_offset as usize
    }

    fn get_first_key(&self, entry: &BlockEntry) -> &[u8] {
        &self.first_keys[entry.first_key.start as usize..entry.first_key.end as usize]
    }

    /// Returns each block that may hold some of `keys`, with those keys.
    fn split_keys<'a>(&self, mut keys: Keys<'a>) -> Option<Vec<(usize, Keys<'a>)>> {
        let mut runs = Vec::new();
        while let Some(&key) = keys.first() {
            let next_block = self.entries.partition_point(|entry| self.get_first_key(entry) <= key);
            let end_key = self.entries.get(next_block).map(|entry| self.get_first_key(entry));
            let key_count = keys.iter().take_while(|&&key| end_key.is_none_or(|end_key| key < end_key)).count();
            runs.push((next_block.checked_sub(1)?, keys.split_off(..key_count)?));
        }
        Some(runs)
    }

    fn find_rows(
        &self,
        keys: &[&[u8]],
        read_blocks: impl Fn(Range<usize>) -> Option<Bytes>,
    ) -> Option<Vec<Option<usize>>> {
        let (runs, mut rows) = (self.split_keys(keys)?, Vec::with_capacity(keys.len()));
        let (mut buffer_offset, mut buffer) = (0, self.data.clone());
        for (index, &(block, block_keys)) in runs.iter().enumerate() {
            let range = self.get_block_range(block);
            if range.end > buffer_offset + buffer.len() {
                let mut end = range.end;
                for next in runs[index + 1..].iter().map(|&(block, _)| self.get_block_range(block)) {
                    if next.start > end + MAX_READ_GAP_BYTES || next.end > range.start + MAX_READ_BYTES {
                        break;
                    }
                    end = next.end;
                }
                (buffer_offset, buffer) = (range.start, read_blocks(range.start..end)?);
            }
            let bytes = &buffer[range.start - buffer_offset..range.end - buffer_offset];
            if crc32c::crc32c(bytes) != self.entries[block].checksum {
                return None;
            }
            search_block(bytes, block * BLOCK_KEY_COUNT, block_keys, &mut rows)?;
        }
        Some(rows)
    }
}

/// Appends the row of each of `keys` to `rows`.
fn search_block(mut block: &[u8], first_row: usize, keys: &[&[u8]], rows: &mut Vec<Option<usize>>) -> Option<()> {
    let (mut stored_key, mut end_row) = (Vec::with_capacity(64), first_row);
    for &key in keys {
        while !block.is_empty() && (end_row == first_row || *stored_key < *key) {
            stored_key.truncate(varint::read_u64(&mut block)? as usize);
            stored_key.extend_from_slice(varint::read_bytes(&mut block)?);
            end_row += 1;
        }
        rows.push((stored_key == key).then(|| end_row - 1));
    }
    Some(())
}

#[derive(Default)]
struct BlockBuilder {
    blocks: KeyBlocks,
    data: Vec<u8>,
    previous_key: Vec<u8>,
    key_count: usize,
}

impl BlockBuilder {
    /// Returns `None` if an offset exceeds 32 bits.
    fn push_key(&mut self, key: &[u8]) -> Option<()> {
        if self.key_count.is_multiple_of(BLOCK_KEY_COUNT) {
            let start = u32::try_from(self.blocks.first_keys.len()).ok()?;
            self.blocks.first_keys.extend_from_slice(key);
            let first_key = start..self.blocks.first_keys.len().try_into().ok()?;
            self.blocks.entries.push(BlockEntry { first_key, end_offset: 0, checksum: 0 });
            self.previous_key.clear();
        }
        let prefix_length = key.iter().zip(&self.previous_key).take_while(|(left, right)| left == right).count();
        varint::write_u64(&mut self.data, prefix_length as u64);
        varint::write_bytes(&mut self.data, &key[prefix_length..]);
        self.blocks.entries.last_mut()?.end_offset = self.data.len().try_into().ok()?;
        self.previous_key.clear();
        self.previous_key.extend_from_slice(key);
        self.key_count += 1;
        Some(())
    }

    fn finish(self) -> KeyBlocks {
        let mut blocks = KeyBlocks { data: self.data.into_boxed_slice().into(), ..self.blocks };
        for block in 0..blocks.entries.len() {
            blocks.entries[block].checksum = crc32c::crc32c(&blocks.data[blocks.get_block_range(block)]);
        }
        blocks
    }
}
