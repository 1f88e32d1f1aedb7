//! A sorted run of one table's writes in the transaction's temporary file. The file never outlives its process.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use fastbloom::BloomFilter;
use itertools::Itertools;
use waterline_types::{Direction, KeyRange, Result};

use super::{Entry, History, orient};

const BLOCK_BYTES: usize = 8 * 1024;
const WRITE_BUFFER_BYTES: usize = 256 * 1024;
const FILTER_FALSE_POSITIVE_RATE: f64 = 0.005;

struct Block {
    last_key: Box<[u8]>,
    offsets: Range<u64>,
}

pub(super) struct Run {
    file: Arc<File>,
    first_key: Box<[u8]>,
    blocks: Vec<Block>,
    filter: BloomFilter,
}

impl Run {
    /// Appends `entries`, which is not empty, to `file`.
    pub fn write(file: &Arc<File>, entries: &BTreeMap<Bytes, History>) -> Result<Self> {
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &**file);
        let mut offset = writer.seek(SeekFrom::End(0))?;
        let mut filter = BloomFilter::with_false_pos(FILTER_FALSE_POSITIVE_RATE).expected_items(entries.len());
        let (mut blocks, mut block) = (Vec::new(), Vec::new());
        for (index, (key, history)) in entries.iter().enumerate() {
            filter.insert(&key[..]);
            postcard::to_io(&(key, history), &mut block)?;
            if block.len() >= BLOCK_BYTES || index + 1 == entries.len() {
                writer.write_all(&block)?;
                blocks.push(Block { last_key: key[..].into(), offsets: offset..offset + block.len() as u64 });
                offset += block.len() as u64;
                block.clear();
            }
        }
        writer.flush()?;
        let first_key = entries.keys().next().expect("a run is not empty")[..].into();
        Ok(Self { file: file.clone(), first_key, blocks, filter })
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<History>> {
        let is_in_bounds =
            key >= &self.first_key[..] && self.blocks.last().is_some_and(|last| key <= &last.last_key[..]);
        if !is_in_bounds || !self.filter.contains(key) {
            return Ok(None);
        }
        let mut entries = self.read_block(&self.blocks[self.find_block(key)], &KeyRange::for_key(key))?;
        Ok(entries.pop().map(|(_, history)| history))
    }

    pub fn iter_range<'a>(&'a self, range: &'a KeyRange, direction: Direction) -> impl Iterator<Item = Entry> + 'a {
        let end_index = if range.end[..] <= self.first_key[..] { 0 } else { self.find_block(&range.end) + 1 };
        let blocks = &self.blocks[self.find_block(&range.start).min(end_index)..end_index.min(self.blocks.len())];
        orient(blocks.iter(), direction)
            .map(move |block| Ok(orient(self.read_block(block, range)?.into_iter(), direction)))
            .flatten_ok()
    }

    /// Returns the index of the first block that has a key at or above `key`.
    fn find_block(&self, key: &[u8]) -> usize {
        self.blocks.partition_point(|block| &block.last_key[..] < key)
    }

    fn read_block(&self, block: &Block, range: &KeyRange) -> Result<Vec<(Bytes, History)>> {
        let mut buffer = vec![0; (block.offsets.end - block.offsets.start) as usize];
        self.file.read_exact_at(&mut buffer, block.offsets.start)?;
        let buffer = Bytes::from(buffer);
        let (mut rest, mut entries) = (&buffer[..], Vec::new());
        while !rest.is_empty() {
            let (key, history): (&[u8], History);
            ((key, history), rest) = postcard::take_from_bytes(rest)?;
            if range.contains(key) {
                entries.push((buffer.slice_ref(key), history));
            }
        }
        Ok(entries)
    }
}
