//! A sorted run of one table's writes in the transaction's temporary file. The file never outlives its process.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::Arc;

use fastbloom::BloomFilter;
use waterline_types::{KeyRange, Result};

use super::OwnWrite;
use super::memory::hash_key;
use super::record::{Entry, Record, count_keys_below, get_key_prefix, preload_records};
use crate::SpilledBlock;

const BLOCK_BYTES: usize = 8 * 1024;
const WRITE_BUFFER_BYTES: usize = 256 * 1024;
const FILTER_FALSE_POSITIVE_RATE: f64 = 0.002;

/// The writes of a key may continue in the next block.
struct BlockLocation {
    last_key: Box<[u8]>,
    block: SpilledBlock,
}

#[derive(Default)]
pub(super) struct Block {
    pub bytes: Vec<u8>,
    pub entries: Vec<Entry>,
}

pub(super) struct Run {
    file: Arc<File>,
    first_key: Box<[u8]>,
    blocks: Vec<BlockLocation>,
    write_count: usize,
    /// Built by the first point read within the run's bounds. Most runs never have one.
    filter: Option<BloomFilter>,
}

impl Run {
    /// Appends the records of `entries`, which are sorted and not empty, to `file`.
    pub fn write(file: &Arc<File>, entries: &[Entry], arena: &[u8]) -> Result<Self> {
        let mut writer = &**file;
        let mut block_start = writer.seek(SeekFrom::End(0))?;
        let (mut blocks, mut buffer, mut block_bytes) = (Vec::new(), Vec::with_capacity(WRITE_BUFFER_BYTES), 0);
        for (index, entry) in entries.iter().enumerate() {
            preload_records(entries, index, arena);
            let (record, end_offset) = Record::decode_at(arena, entry.offset);
            buffer.extend_from_slice(&arena[entry.offset..end_offset]);
            block_bytes += end_offset - entry.offset;
            let next_entry = entries.get(index + 1);
            if next_entry.is_none() || block_bytes >= BLOCK_BYTES {
                let block = SpilledBlock::new(block_start, &buffer[buffer.len() - std::mem::take(&mut block_bytes)..]);
                block_start = block.offsets.end;
                blocks.push(BlockLocation { last_key: record.key.into(), block });
                if next_entry.is_none() || buffer.len() >= WRITE_BUFFER_BYTES - 2 * BLOCK_BYTES {
                    writer.write_all(&buffer)?;
                    buffer.clear();
                }
            }
        }
        let first_key = entries[0].get_key(arena).into();
        Ok(Self { file: file.clone(), first_key, blocks, write_count: entries.len(), filter: None })
    }

    /// Returns the newest write of `key` that `is_visible` accepts.
    pub fn find_write(&mut self, key: &[u8], is_visible: impl Fn(&Record<'_>) -> bool) -> Result<Option<OwnWrite>> {
        if key < &self.first_key[..] || self.blocks.last().is_none_or(|last| key > &last.last_key[..]) {
            return Ok(None);
        }
        if self.filter.is_none() {
            self.filter = Some(self.build_filter()?);
        }
        if self.filter.as_ref().is_some_and(|filter| !filter.contains_hash(hash_key(key))) {
            return Ok(None);
        }
        let mut block = Block::default();
        let last_index = self.blocks.partition_point(|block| &block.last_key[..] <= key).min(self.blocks.len() - 1);
        for block_index in (self.find_block(key)..=last_index).rev() {
            self.read_block(block_index, &mut block)?;
            let entries = &block.entries[count_keys_below(&block.entries, &block.bytes, key)..];
            let records = entries.iter().map(|entry| entry.get_record(&block.bytes));
            if let Some(record) = records.take_while(|record| record.key == key).filter(&is_visible).last() {
                return Ok(Some(record.into()));
            }
        }
        Ok(None)
    }

    fn build_filter(&self) -> Result<BloomFilter> {
        let mut filter = BloomFilter::with_false_pos(FILTER_FALSE_POSITIVE_RATE).expected_items(self.write_count);
        let mut block = Block::default();
        for block_index in 0..self.blocks.len() {
            self.read_block(block_index, &mut block)?;
            block.entries.iter().for_each(|entry| _ = filter.insert_hash(hash_key(entry.get_key(&block.bytes))));
        }
        Ok(filter)
    }

    /// Returns the indexes of the blocks that may have a key in `range`.
    pub fn find_blocks(&self, range: &KeyRange) -> Range<usize> {
        let end_index = if range.end[..] <= self.first_key[..] { 0 } else { self.find_block(&range.end) + 1 };
        self.find_block(&range.start)..end_index.min(self.blocks.len())
    }

    /// Returns the index of the first block that has a key at or above `key`.
    fn find_block(&self, key: &[u8]) -> usize {
        self.blocks.partition_point(|block| &block.last_key[..] < key)
    }

    pub fn read_block(&self, block_index: usize, block: &mut Block) -> Result<()> {
        block.bytes.clear();
        self.blocks[block_index].block.read_into(&self.file, &mut block.bytes)?;
        block.entries.clear();
        let mut offset = 0;
        while offset < block.bytes.len() {
            let (record, end_offset) = Record::decode_at(&block.bytes, offset);
            block.entries.push(Entry { prefix: get_key_prefix(record.key), offset });
            offset = end_offset;
        }
        Ok(())
    }
}
