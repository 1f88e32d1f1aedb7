//! Keeps key indexes in memory, and those of large files also on disk, where they survive a restart.
//!
//! A data file has one sparse local file, in which row group n starts at `n × GROUP_SLOT_BYTES`: a prefix with the length and the
//! checksum of the header, the header, and the blocks, whose checksums the header has. Anything that fails a checksum is a miss.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use waterline_types::{Result, error};

use super::key_index::KeyIndex;
use crate::manifest::Manifest;
use crate::read::disk_cache::{Content, DiskCache};
use crate::{FileId, FileInfo, MAX_WHOLE_FILE_BYTES};

/// Part of each header's checksum, so that a build with another format misses.
const FORMAT_VERSION: u64 = 1;
const GROUP_SLOT_BYTES: u64 = 256 << 20;
const PREFIX_BYTES: u64 = 16;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// A data file and the index of one of its row groups.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct GroupId {
    file: FileId,
    index: usize,
    /// The indexes of small files stay in memory, because most of those files are soon replaced.
    is_large_file: bool,
}

impl GroupId {
    pub fn new(file: &FileInfo, index: usize) -> Self {
        Self { file: file.name.id, index, is_large_file: file.size_bytes > MAX_WHOLE_FILE_BYTES }
    }

    fn get_slot_offset(self) -> u64 {
        self.index as u64 * GROUP_SLOT_BYTES
    }

    fn compute_checksum(self, header: &[u8]) -> [u8; 8] {
        let seed = self.file.0 as u64 ^ self.get_slot_offset() ^ FORMAT_VERSION;
        xxhash_rust::xxh3::xxh3_64_with_seed(header, seed).to_le_bytes()
    }
}

pub(super) struct CachedIndex {
    index: KeyIndex,
    /// Where the blocks start in the local file, if they are on disk.
    blocks_offset: u64,
}

#[derive(Clone)]
struct IndexWeighter;

impl Weighter<GroupId, Arc<CachedIndex>> for IndexWeighter {
    fn weight(&self, _: &GroupId, entry: &Arc<CachedIndex>) -> u64 {
        (entry.index.get_memory_bytes() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

/// Methods that say so block on the disk.
pub(super) struct IndexCache {
    memory: Cache<GroupId, Arc<CachedIndex>, IndexWeighter, foldhash::fast::RandomState>,
    /// With its capacity.
    disk: Option<(DiskCache, u64)>,
}

impl IndexCache {
    pub fn new(memory_bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(1).weight_capacity(memory_bytes).estimated_items_capacity((memory_bytes >> 16) as usize + 1024);
        let options = options.build().expect("the capacities are set");
        Self {
            memory: Cache::with_options(options, IndexWeighter, Default::default(), DefaultLifecycle::default()),
            disk: None,
        }
    }

    pub fn open(memory_bytes: u64, directory: PathBuf, disk_bytes: u64) -> Result<Self> {
        let disk = DiskCache::open(directory.clone(), disk_bytes);
        let disk = disk.map_err(|cause| error!(Io, "cannot open {}: {cause}", directory.display()))?;
        Ok(Self { disk: Some((disk, disk_bytes)), ..Self::new(memory_bytes) })
    }

    fn get_disk(&self, group: GroupId) -> Option<&DiskCache> {
        self.disk.as_ref().filter(|_| group.is_large_file).map(|(disk, _)| disk)
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.disk.as_ref().map_or(0, |(disk, _)| disk.get_used_bytes())
    }

    /// Returns whether an index of `size_bytes` is likely to be kept without evicting another.
    pub fn has_free_space(&self, size_bytes: u64) -> bool {
        let (used_bytes, capacity_bytes) = match &self.disk {
            Some((disk, capacity_bytes)) => (disk.get_used_bytes(), *capacity_bytes),
            None => (self.memory.weight(), self.memory.capacity()),
        };
        used_bytes + size_bytes <= capacity_bytes / 8 * 7
    }

    pub fn may_contain(&self, group: GroupId) -> bool {
        let is_on_disk = self.get_disk(group).is_some_and(|disk| disk.contains_file((group.file, Content::Indexes)));
        is_on_disk || self.memory.contains_key(&group)
    }

    /// Blocks.
    pub fn load_index(&self, group: GroupId) -> Option<Arc<CachedIndex>> {
        self.memory
            .get(&group)
            .or_else(|| self.read_index(group).inspect(|entry| self.memory.insert(group, entry.clone())))
    }

    /// Concurrent callers for one row group share one `build`, which passes its index through [`Self::store_index`].
    pub async fn get_or_build(
        &self,
        group: GroupId,
        build: impl Future<Output = Option<Arc<CachedIndex>>>,
    ) -> Option<Arc<CachedIndex>> {
        self.memory.get_or_insert_async(&group, async { build.await.ok_or(()) }).await.ok()
    }

    /// Writes `index` to the disk if it belongs there. The result has its blocks in memory unless that succeeded. Blocks.
    pub fn store_index(&self, group: GroupId, index: KeyIndex) -> Arc<CachedIndex> {
        self.write_index(group, &index).unwrap_or_else(|| Arc::new(CachedIndex { index, blocks_offset: 0 }))
    }

    fn write_index(&self, group: GroupId, index: &KeyIndex) -> Option<Arc<CachedIndex>> {
        let (disk, offset) = (self.get_disk(group)?, group.get_slot_offset());
        let (header, blocks) = index.encode()?;
        let blocks_offset = offset + PREFIX_BYTES + header.len() as u64;
        if blocks_offset + blocks.len() as u64 > offset + GROUP_SLOT_BYTES {
            return None;
        }
        let prefix = [(header.len() as u64).to_le_bytes(), group.compute_checksum(&header)].concat();
        let parts = [(blocks_offset, blocks), (offset + PREFIX_BYTES, header.into()), (offset, prefix.into())];
        disk.write_parts((group.file, Content::Indexes), &parts);
        self.read_index(group)
    }

    fn read_range(&self, group: GroupId, offset: u64, length: u64) -> Option<Bytes> {
        self.get_disk(group)?.read_range((group.file, Content::Indexes), offset..offset + length)
    }

    fn read_index(&self, group: GroupId) -> Option<Arc<CachedIndex>> {
        let offset = group.get_slot_offset();
        let prefix = self.read_range(group, offset, PREFIX_BYTES)?;
        let (length, checksum) = prefix.split_first_chunk()?;
        let length = Some(u64::from_le_bytes(*length)).filter(|&length| length < GROUP_SLOT_BYTES)?;
        let header = self.read_range(group, offset + PREFIX_BYTES, length)?;
        let index = (group.compute_checksum(&header) == checksum).then(|| KeyIndex::decode_header(&header))??;
        Some(Arc::new(CachedIndex { index, blocks_offset: offset + PREFIX_BYTES + length }))
    }

    /// See [`KeyIndex::find_rows`]. After a failure, [`Self::get_or_build`] builds the index again. Blocks.
    pub fn find_rows(&self, group: GroupId, entry: &CachedIndex, keys: &[&[u8]]) -> Option<Vec<Option<usize>>> {
        let read_blocks = |range: std::ops::Range<usize>| {
            self.read_range(group, entry.blocks_offset + range.start as u64, range.len() as u64)
        };
        let rows = entry.index.find_rows(keys, read_blocks);
        if rows.is_none() {
            self.memory.remove(&group);
        }
        rows
    }

    /// Blocks.
    pub fn sweep_files(&self, newest_manifest: &Manifest) {
        let live_ids: foldhash::HashSet<FileId> = newest_manifest.iter_files().map(|file| file.name.id).collect();
        self.memory.retain(|group, _| live_ids.contains(&group.file));
        self.disk.iter().for_each(|(disk, _)| disk.sweep_files(newest_manifest));
    }
}
