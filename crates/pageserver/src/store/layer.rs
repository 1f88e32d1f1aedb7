//! An immutable layer: compressed row pages in a file, with their index, checksums and filters in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use waterline_types::{Direction, ErrorKind, Lsn, Result, TableId, error};

use super::cursor::{PageIterator, ScanBounds};
use super::disk::{DiskAccess, LayerFile};
use super::filter::{Filter, KeyHash};
use super::page::{Entry, Page};
use super::{KeyRead, Probe, Version};

#[derive(Debug)]
pub struct PageHandle {
    pub offset: u64,
    pub stored_length: u32,
    pub uncompressed_length: u32,
    /// CRC-32C of the stored bytes. It is kept apart from them, so a lost or misdirected write is detected too.
    pub checksum: u32,
    /// The position of the page's last key in [`TableIndex::key_bytes`].
    pub last_key_range: std::ops::Range<usize>,
    pub last_lsn: Lsn,
    pub min_lsn: Lsn,
    pub max_lsn: Lsn,
}

/// The pages of one table in a layer. It has at least one page.
#[derive(Debug, Default)]
pub struct TableIndex {
    pub min_key: Vec<u8>,
    pub key_bytes: Vec<u8>,
    pub pages: Vec<PageHandle>,
    /// Each filter covers consecutive pages and is paired with the index of the last. Partitioning bounds the hashes
    /// that a writer buffers.
    pub filters: Vec<(usize, Filter)>,
}

impl TableIndex {
    pub fn get_memory_bytes(&self) -> usize {
        let filter_bytes: usize = self.filters.iter().map(|(_, filter)| filter.get_memory_bytes()).sum();
        size_of::<Self>() + self.key_bytes.len() + size_of_val(&self.pages[..]) + filter_bytes
    }

    #[inline]
    fn get_last_entry(&self, page: &PageHandle) -> Entry<'_> {
        Entry { key: &self.key_bytes[page.last_key_range.clone()], lsn: page.last_lsn, row: None }
    }

    /// Returns the index of the page that holds the newest version of `key` at or below `lsn`, or its successor.
    fn seek_page(&self, key: &[u8], lsn: Lsn) -> usize {
        self.pages.partition_point(|page| self.get_last_entry(page).is_before(key, lsn))
    }

    fn may_contain(&self, key: &[u8], hash: KeyHash) -> bool {
        let is_before = |(page_index, _): &(usize, Filter)| self.get_last_entry(&self.pages[*page_index]).key < key;
        key >= &self.min_key[..]
            && self.filters.get(self.filters.partition_point(is_before)).is_some_and(|(_, set)| set.may_contain(hash))
    }

    /// Returns whether a scan within `bounds` can use a version of the page at `page_index`.
    fn is_page_needed(&self, page_index: usize, bounds: &ScanBounds) -> bool {
        let page = &self.pages[page_index];
        let is_superseded = |previous_index: usize| {
            let previous = self.get_last_entry(&self.pages[previous_index]);
            previous.lsn <= bounds.retained_lsn && previous.key == self.get_last_entry(page).key
        };
        page.max_lsn > bounds.base_lsn
            && page.min_lsn <= bounds.lsn
            && !page_index.checked_sub(1).is_some_and(is_superseded)
    }
}

pub struct Layer {
    pub file: LayerFile,
    pub tables: BTreeMap<TableId, TableIndex>,
    pub max_lsn: Lsn,
    /// See [`Page::decode`].
    pub lsn_offset: Lsn,
    pub memory_bytes: usize,
    /// Set by the first failed read. The layer is then evicted as soon as the column files cover it.
    pub is_damaged: AtomicBool,
}

impl Layer {
    pub fn probe_key(&self, read: &KeyRead<'_>, hash: KeyHash) -> Result<Probe> {
        let KeyRead { table, key, lsn, .. } = *read;
        let Some(index) = self.tables.get(&table).filter(|index| index.may_contain(key, hash)) else {
            return Ok(Probe::default());
        };
        Ok(match self.find_version(index, read, Lsn::MAX)? {
            Some(newest) if newest.lsn > lsn => {
                Probe { version: self.find_version(index, read, lsn)?, has_newer_version: true }
            }
            version => Probe { version, has_newer_version: false },
        })
    }

    fn find_version(&self, index: &TableIndex, read: &KeyRead<'_>, lsn: Lsn) -> Result<Option<Version>> {
        let key = read.key;
        let Some(handle) = index.pages.get(index.seek_page(key, lsn)) else { return Ok(None) };
        let page = self.get_page(handle, true, read.disk_access)?;
        let entry = page.get_entry(page.seek_entry(key, lsn));
        Ok((entry.key == key).then(|| Version { lsn: entry.lsn, row: entry.row.map(|row| page.share_bytes(row)) }))
    }

    /// Returns the pages that a scan within `bounds` needs, in scan order.
    pub fn scan_pages(self: &Arc<Self>, bounds: &Arc<ScanBounds>) -> Option<PageIterator> {
        let index = self.tables.get(&bounds.table).filter(|index| index.min_key[..] < bounds.range.end[..])?;
        let end_index = index.pages.len().min(index.seek_page(&bounds.range.end, Lsn::MAX) + 1);
        let mut page_indexes = index.seek_page(&bounds.range.start, Lsn::MAX)..end_index;
        let (layer, bounds) = (Arc::clone(self), Arc::clone(bounds));
        // Only the first page is cached, so that short scans are fast and long ones displace nothing.
        let mut should_cache = true;
        Some(Box::new(std::iter::from_fn(move || {
            let index = &layer.tables[&bounds.table];
            let is_needed = |page_index: &usize| index.is_page_needed(*page_index, &bounds);
            let page_index = match bounds.direction {
                Direction::Forward => page_indexes.find(is_needed),
                Direction::Backward => page_indexes.rfind(is_needed),
            }?;
            Some(layer.get_page(&index.pages[page_index], std::mem::take(&mut should_cache), bounds.disk_access))
        })))
    }

    fn get_page(&self, handle: &PageHandle, should_cache: bool, access: DiskAccess) -> Result<Arc<Page>> {
        let (cache, page_id) = (&self.file.disk.page_cache, (self.file.id, handle.offset));
        if should_cache && let Some(page) = cache.get(&page_id) {
            return Ok(page);
        }
        let page = Arc::new(self.read_page(handle, access).inspect_err(|error| {
            if error.kind != ErrorKind::Unavailable && !self.is_damaged.swap(true, Ordering::Relaxed) {
                tracing::error!(%error, "a layer is damaged and will be evicted");
                metrics::counter!("waterline_pageserver_damaged_layers_total").increment(1);
            }
        })?);
        if should_cache {
            cache.insert(page_id, Arc::clone(&page));
        }
        Ok(page)
    }

    fn read_page(&self, handle: &PageHandle, access: DiskAccess) -> Result<Page> {
        let (path, offset) = (self.file.path.display(), handle.offset);
        let stored = self.file.read_bytes(offset, handle.stored_length as usize, access)?;
        if crc32c::crc32c(&stored) != handle.checksum {
            return Err(error!(Corrupt, "checksum mismatch in the page at offset {offset} of {path}"));
        }
        let bytes = lz4_flex::block::decompress(&stored, handle.uncompressed_length as usize)
            .map_err(|error| error!(Corrupt, "cannot decompress the page at offset {offset} of {path}: {error}"))?;
        Page::decode(bytes.into(), self.lsn_offset)
    }
}
