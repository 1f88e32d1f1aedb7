//! An immutable layer: compressed row pages in a file, with an index that holds their checksums.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use waterline_types::{ErrorKind, Lsn, Result, TableId, error};

use super::cursor::{PageIterator, ScanBounds};
use super::disk::{CacheEntry, Disk, DiskAccess, LayerFile};
use super::filter::KeyHash;
use super::layer_index::{BlockHandle, Extent, IndexBlock, PageHandle, TableIndex};
use super::page::Page;
use super::{KeyRead, Probe, Version};

/// The magic number and the format version.
pub const FILE_HEADER: &[u8] = b"WLLAYER\x02";
/// Decoding a larger page, which has a wide row, would delay the other requests of the thread.
const MAX_NON_BLOCKING_PAGE_BYTES: u32 = 256 * 1024;

/// What a checkpoint records of a layer file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LayerDescriptor {
    pub file_id: u64,
    /// The top level of each table's index.
    pub footer: Extent,
    pub max_lsn: Lsn,
    /// See [`Page::decode`].
    pub lsn_offset: Lsn,
    /// When its oldest contents were written or last purged.
    pub purge_time: SystemTime,
    /// It satisfies the purge requests at or below this position. See [`Store::begin_purge`](super::Store::begin_purge).
    pub purge_request_lsn: Lsn,
}

pub struct Layer {
    pub file: LayerFile,
    pub descriptor: LayerDescriptor,
    pub tables: BTreeMap<TableId, TableIndex>,
    pub memory_bytes: usize,
    /// Set by the first failed read. The layer is then evicted as soon as the column files cover it.
    pub is_damaged: AtomicBool,
}

impl Layer {
    pub fn new(file: LayerFile, descriptor: LayerDescriptor, tables: BTreeMap<TableId, TableIndex>) -> Self {
        let memory_bytes = tables.values().map(TableIndex::get_memory_bytes).sum();
        Self { file, descriptor, tables, memory_bytes, is_damaged: false.into() }
    }

    /// Opens the file of an earlier process. Its pages are verified as they are read.
    pub fn open(disk: &Arc<Disk>, descriptor: LayerDescriptor) -> Result<Self> {
        let mut file = disk.open_file(descriptor.file_id)?;
        if file.read_bytes(0, FILE_HEADER.len(), DiskAccess::Blocking)? != FILE_HEADER {
            return Err(error!(Corrupt, "{} is not a layer file of format version 2", file.path.display()));
        }
        let mut tables: BTreeMap<TableId, TableIndex> =
            postcard::from_bytes(&file.read_extent(descriptor.footer, DiskAccess::Blocking)?)?;
        for handle in tables.values_mut().flat_map(TableIndex::iter_handles_mut) {
            if handle.is_large && disk.has_index_memory() {
                let stored = file.read_extent(handle.extent, DiskAccess::Blocking)?;
                let block = IndexBlock::decode(&stored, descriptor.lsn_offset)?;
                file.reserve_block_memory(&block);
                handle.block = Some(Arc::new(block));
            }
        }
        Ok(Self::new(file, descriptor, tables))
    }

    /// Ignores the versions above `max_lsn`.
    pub fn probe_key(&self, read: &KeyRead<'_>, hash: KeyHash, max_lsn: Lsn) -> Result<Probe> {
        let KeyRead { table, key, lsn, .. } = *read;
        let Some(index) = self.tables.get(&table).filter(|index| key >= &index.min_key[..]) else {
            return Ok(Probe::default());
        };
        Ok(match self.find_version(index, read, hash, max_lsn)? {
            Some(newest) if newest.lsn > lsn => {
                Probe { version: self.find_version(index, read, hash, lsn)?, has_newer_version: true }
            }
            version => Probe { version, has_newer_version: false },
        })
    }

    #[inline]
    fn find_version(&self, index: &TableIndex, read: &KeyRead<'_>, hash: KeyHash, lsn: Lsn) -> Result<Option<Version>> {
        let key = read.key;
        let Some(block_handle) = index.blocks.find_target(key, lsn) else { return Ok(None) };
        let block = self.get_block(block_handle, true, read.disk_access)?;
        if !block.filter.may_contain(hash) {
            return Ok(None);
        }
        let handle = block.pages.find_target(key, lsn).expect("a block ends with its last page");
        (read.reserve_memory)(handle.uncompressed_length as usize)?;
        let page = self.get_page(handle, true, read.disk_access)?;
        let entry = page.get_entry(page.seek_entry(key, lsn));
        Ok((entry.key == key).then(|| Version { lsn: entry.lsn, row: entry.row.map(|row| page.share_bytes(row)) }))
    }

    /// Returns the pages that a scan within `bounds` needs, in scan order.
    pub fn scan_pages(self: &Arc<Self>, bounds: &Arc<ScanBounds>) -> Option<PageIterator> {
        let index = self.tables.get(&bounds.table).filter(|index| index.min_key[..] < bounds.range.end[..])?;
        let block_indexes = index.blocks.find_runs(bounds);
        let (layer, bounds) = (Arc::clone(self), Arc::clone(bounds));
        let mut scan = PageScan { layer, bounds, block_indexes, open_block: None, should_cache: true };
        Some(Box::new(std::iter::from_fn(move || scan.read_next_page().transpose())))
    }

    #[inline]
    fn get_block<'a>(
        &self,
        handle: &'a BlockHandle,
        should_cache: bool,
        access: DiskAccess,
    ) -> Result<Cow<'a, Arc<IndexBlock>>> {
        if let Some(block) = &handle.block {
            return Ok(Cow::Borrowed(block));
        }
        let decode =
            |stored: &[u8]| Ok(CacheEntry::Block(Arc::new(IndexBlock::decode(stored, self.descriptor.lsn_offset)?)));
        match self.load_entry(handle.extent, should_cache, access, decode)? {
            CacheEntry::Block(block) => Ok(Cow::Owned(block)),
            CacheEntry::Page(_) => unreachable!("the offset of a block names a block"),
        }
    }

    fn get_page(&self, handle: &PageHandle, should_cache: bool, access: DiskAccess) -> Result<Arc<Page>> {
        if access == DiskAccess::NonBlocking && handle.uncompressed_length > MAX_NON_BLOCKING_PAGE_BYTES {
            return Err(error!(Unavailable, "the read would decode a page of {} bytes", handle.uncompressed_length));
        }
        let decode = |stored: &[u8]| {
            let bytes = lz4_flex::block::decompress(stored, handle.uncompressed_length as usize).map_err(|error| {
                let (path, offset) = (self.file.path.display(), handle.extent.offset);
                error!(Corrupt, "cannot decompress the page at offset {offset} of {path}: {error}")
            })?;
            Ok(CacheEntry::Page(Arc::new(Page::decode(bytes.into(), self.descriptor.lsn_offset)?)))
        };
        match self.load_entry(handle.extent, should_cache, access, decode)? {
            CacheEntry::Page(page) => Ok(page),
            CacheEntry::Block(_) => unreachable!("the offset of a page names a page"),
        }
    }

    fn load_entry(
        &self,
        extent: Extent,
        should_cache: bool,
        access: DiskAccess,
        decode: impl FnOnce(&[u8]) -> Result<CacheEntry>,
    ) -> Result<CacheEntry> {
        let (cache, id) = (&self.file.disk.page_cache, (self.file.id, extent.offset));
        if should_cache && let Some(entry) = cache.get(&id) {
            return Ok(entry);
        }
        let entry = self.file.read_extent(extent, access).and_then(|stored| decode(&stored)).inspect_err(|error| {
            if error.kind != ErrorKind::Unavailable && !self.is_damaged.swap(true, Ordering::Relaxed) {
                tracing::error!(%error, "a layer is damaged and will be evicted");
                metrics::counter!("waterline_pageserver_damaged_layers_total").increment(1);
            }
        })?;
        if should_cache {
            cache.insert(id, entry.clone());
        }
        Ok(entry)
    }
}

struct PageScan {
    layer: Arc<Layer>,
    bounds: Arc<ScanBounds>,
    block_indexes: Range<usize>,
    /// With the indexes of its remaining pages.
    open_block: Option<(Arc<IndexBlock>, Range<usize>)>,
    /// Only the first page and its block are cached, so that short scans are fast and long ones displace nothing.
    should_cache: bool,
}

impl PageScan {
    fn read_next_page(&mut self) -> Result<Option<Arc<Page>>> {
        let (layer, bounds) = (&*self.layer, &*self.bounds);
        loop {
            if let Some((block, page_indexes)) = &mut self.open_block
                && let Some(handle) = block.pages.take_next_target(page_indexes, bounds)
            {
                return layer.get_page(handle, std::mem::take(&mut self.should_cache), bounds.disk_access).map(Some);
            }
            let blocks = &layer.tables[&bounds.table].blocks;
            let Some(handle) = blocks.take_next_target(&mut self.block_indexes, bounds) else { return Ok(None) };
            let block = layer.get_block(handle, self.should_cache, bounds.disk_access)?.into_owned();
            let page_indexes = block.pages.find_runs(bounds);
            self.open_block = Some((block, page_indexes));
        }
    }
}
