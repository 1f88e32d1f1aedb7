//! The index of one table in a layer. Its top level selects a block, and a block has a filter and selects a page.
//!
//! Every block is stored in the layer file, and also stays in memory while the index budget lasts. The others are read
//! through the page cache, so the disk budget, not memory, limits the rows that a server holds.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waterline_types::{Direction, Lsn, Result, error};

use super::cursor::ScanBounds;
use super::filter::Filter;
use super::page::Entry;

/// Bytes of a layer file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    /// CRC-32C of the bytes. It is kept apart from them, so a lost or misdirected write is detected too.
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageHandle {
    pub extent: Extent,
    pub uncompressed_length: u32,
}

/// The LSNs of consecutive versions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LsnBounds {
    pub last: Lsn,
    pub min: Lsn,
    pub max: Lsn,
}

impl Default for LsnBounds {
    fn default() -> Self {
        Self { last: Lsn::ZERO, min: Lsn::MAX, max: Lsn::ZERO }
    }
}

impl LsnBounds {
    #[inline]
    pub fn append_lsn(&mut self, lsn: Lsn) {
        *self = Self { last: lsn, min: self.min.min(lsn), max: self.max.max(lsn) };
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Run<T> {
    /// The position of the run's last key in [`SortedRuns::key_bytes`].
    last_key_range: Range<usize>,
    lsns: LsnBounds,
    target: T,
}

/// One level of the index: runs of versions in page order, each with the page or block that holds it.
#[derive(Debug, Serialize, Deserialize)]
pub struct SortedRuns<T> {
    key_bytes: Vec<u8>,
    runs: Vec<Run<T>>,
}

impl<T> Default for SortedRuns<T> {
    fn default() -> Self {
        Self { key_bytes: Vec::new(), runs: Vec::new() }
    }
}

impl<T> SortedRuns<T> {
    pub fn push_run(&mut self, last_key: &[u8], lsns: LsnBounds, target: T) {
        let last_key_range = self.key_bytes.len()..self.key_bytes.len() + last_key.len();
        self.key_bytes.extend_from_slice(last_key);
        self.runs.push(Run { last_key_range, lsns, target });
    }

    /// Removes and returns all runs, without spare capacity.
    pub fn take_runs(&mut self) -> Self {
        self.key_bytes.shrink_to_fit();
        self.runs.shrink_to_fit();
        std::mem::take(self)
    }

    pub fn get_run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn get_lsn_bounds(&self) -> LsnBounds {
        let mut bounds = LsnBounds::default();
        let lsns = self.runs.iter().flat_map(|run| [run.lsns.min, run.lsns.max, run.lsns.last]);
        lsns.for_each(|lsn| bounds.append_lsn(lsn));
        bounds
    }

    fn get_memory_bytes(&self) -> usize {
        self.key_bytes.capacity() + self.runs.capacity() * size_of::<Run<T>>()
    }

    fn add_lsn_offset(&mut self, offset: Lsn) {
        for LsnBounds { last, min, max } in self.runs.iter_mut().map(|run| &mut run.lsns) {
            [last, min, max].into_iter().for_each(|lsn| lsn.0 += offset.0);
        }
    }

    #[inline]
    fn get_last_entry(&self, run: &Run<T>) -> Entry<'_> {
        Entry { key: &self.key_bytes[run.last_key_range.clone()], lsn: run.lsns.last, row: None }
    }

    #[inline]
    fn seek_run(&self, key: &[u8], lsn: Lsn) -> usize {
        self.runs.partition_point(|run| self.get_last_entry(run).is_before(key, lsn))
    }

    /// Returns the target that holds the newest version of `key` at or below `lsn`, or its successor.
    #[inline]
    pub fn find_target(&self, key: &[u8], lsn: Lsn) -> Option<&T> {
        Some(&self.runs.get(self.seek_run(key, lsn))?.target)
    }

    /// Returns the indexes of the runs that may hold a key in the range of `bounds`.
    pub fn find_runs(&self, bounds: &ScanBounds) -> Range<usize> {
        let end_index = self.runs.len().min(self.seek_run(&bounds.range.end, Lsn::MAX) + 1);
        self.seek_run(&bounds.range.start, Lsn::MAX)..end_index
    }

    /// Advances `indexes` in scan order to the next run with a version that a scan within `bounds` can use.
    pub fn take_next_target(&self, indexes: &mut Range<usize>, bounds: &ScanBounds) -> Option<&T> {
        let is_needed = |&index: &usize| {
            let run = &self.runs[index];
            let is_superseded = |previous_index: usize| {
                let previous = self.get_last_entry(&self.runs[previous_index]);
                previous.lsn <= bounds.retained_lsn && previous.key == self.get_last_entry(run).key
            };
            run.lsns.max > bounds.base_lsn
                && run.lsns.min <= bounds.lsn
                && !index.checked_sub(1).is_some_and(is_superseded)
        };
        let index = match bounds.direction {
            Direction::Forward => indexes.find(is_needed),
            Direction::Backward => indexes.rfind(is_needed),
        };
        Some(&self.runs[index?].target)
    }
}

/// Consecutive pages, at least one, and a filter of their keys.
#[derive(Debug)]
pub struct IndexBlock {
    pub pages: SortedRuns<PageHandle>,
    pub filter: Filter,
}

impl IndexBlock {
    pub fn encode(&self, output: &mut Vec<u8>) -> Result<()> {
        output.append(&mut postcard::to_stdvec(&self.pages)?);
        self.filter.encode(output);
        Ok(())
    }

    /// `lsn_offset` is added to every stored LSN.
    pub fn decode(bytes: &[u8], lsn_offset: Lsn) -> Result<Self> {
        let (mut pages, filter_bytes) = postcard::take_from_bytes::<SortedRuns<PageHandle>>(bytes)?;
        pages.add_lsn_offset(lsn_offset);
        let filter = Filter::decode(filter_bytes).ok_or_else(|| error!(Corrupt, "an index block has no filter"))?;
        Ok(Self { pages, filter })
    }

    pub fn get_memory_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.pages.get_memory_bytes() + self.filter.get_memory_bytes()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BlockHandle {
    pub extent: Extent,
    /// The block was sized to stay in memory.
    pub is_large: bool,
    #[serde(skip)]
    pub block: Option<Arc<IndexBlock>>,
}

/// It has at least one block.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TableIndex {
    pub min_key: Vec<u8>,
    pub blocks: SortedRuns<BlockHandle>,
}

impl TableIndex {
    /// Returns the least and the greatest key.
    pub fn get_key_bounds(&self) -> [&[u8]; 2] {
        [&self.min_key, self.blocks.get_last_entry(self.blocks.runs.last().expect("a table has a block")).key]
    }

    pub fn iter_handles_mut(&mut self) -> impl Iterator<Item = &mut BlockHandle> {
        self.blocks.runs.iter_mut().map(|run| &mut run.target)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let get_block_bytes =
            |run: &Run<BlockHandle>| run.target.block.as_deref().map_or(0, IndexBlock::get_memory_bytes);
        size_of::<Self>() + self.blocks.get_memory_bytes() + self.blocks.runs.iter().map(get_block_bytes).sum::<usize>()
    }

    /// Adds `offset` to the LSNs in memory. Those in the file get it from [`IndexBlock::decode`].
    pub fn add_lsn_offset(&mut self, offset: Lsn) {
        self.blocks.add_lsn_offset(offset);
        for block in self.iter_handles_mut().filter_map(|handle| handle.block.as_mut()) {
            Arc::get_mut(block).expect("the layer has no reader yet").pages.add_lsn_offset(offset);
        }
    }
}
