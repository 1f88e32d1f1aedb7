//! The rows of a commit that are read from its intents in the log, which keeps those until the commit is tiered.

use std::collections::BTreeMap;
use std::sync::Arc;

use waterline_types::{Direction, Lsn, Result, ShardSet, TableId, Write, WriteBatch, error};

use super::cursor::{PageIterator, ScanBounds};
use super::disk::DiskAccess;
use super::page::{Entry, Page};
use super::{KeyRead, Probe, Version};

/// Blocks until it has the writes of the intent record at the given LSN.
pub type IntentFetcher = Box<dyn Fn(Lsn) -> Result<WriteBatch> + Send + Sync>;

#[derive(Clone)]
pub struct PageWeighter;

impl quick_cache::Weighter<(Lsn, TableId), Arc<Page>> for PageWeighter {
    fn weight(&self, _: &(Lsn, TableId), page: &Arc<Page>) -> u64 {
        page.get_memory_bytes() as u64
    }
}

/// A page has the writes of one intent to one table.
pub type IntentPageCache = quick_cache::sync::Cache<(Lsn, TableId), Arc<Page>, PageWeighter>;

/// The cache has one shard, because a page must fit in a shard.
pub fn create_intent_page_cache(capacity_bytes: u64) -> IntentPageCache {
    // `quick_cache` creates no more than one shard for each 32 expected items.
    IntentPageCache::with_weighter(32, capacity_bytes, PageWeighter)
}

/// The inclusive key bounds of one intent's writes to one table.
struct IntentRange {
    lsn: Lsn,
    min_key: Box<[u8]>,
    max_key: Box<[u8]>,
}

/// The key ranges of a transaction's intents, in ascending order for each table.
#[derive(Default)]
pub struct IntentIndex(BTreeMap<TableId, Vec<IntentRange>>);

impl IntentIndex {
    /// `writes` are from the intent at `lsn`. Like all of a transaction's intents, they are sorted by table and key.
    pub fn add_intent<'a>(&mut self, lsn: Lsn, writes: impl Iterator<Item = Write<'a>>) {
        let mut writes = writes.peekable();
        while let Some(first) = writes.next() {
            let last = std::iter::from_fn(|| writes.next_if(|write| write.table == first.table)).last();
            let range = IntentRange { lsn, min_key: first.key.into(), max_key: last.unwrap_or(first).key.into() };
            self.0.entry(first.table).or_default().push(range);
        }
    }
}

pub struct LogLayer {
    pub commit_lsn: Lsn,
    pub shards: ShardSet,
    pub index: IntentIndex,
    pub fetch_intent: IntentFetcher,
    pub page_cache: Arc<IntentPageCache>,
}

impl LogLayer {
    pub fn list_tables(&self) -> Vec<TableId> {
        self.index.0.keys().copied().collect()
    }

    fn get_ranges(&self, table: TableId) -> &[IntentRange] {
        self.index.0.get(&table).map_or(&[], Vec::as_slice)
    }

    pub fn get_key_bounds(&self, table: TableId) -> Option<[&[u8]; 2]> {
        let ranges = self.get_ranges(table);
        Some([&ranges.first()?.min_key, &ranges.last()?.max_key])
    }

    /// For a read below the commit, `has_newer_version` is also true for the other keys within an intent's bounds.
    pub fn probe_key(&self, read: &KeyRead<'_>) -> Result<Probe> {
        let KeyRead { table, key, .. } = *read;
        let ranges = self.get_ranges(table);
        let range = ranges.get(ranges.partition_point(|range| *range.max_key < *key));
        let Some(range) = range.filter(|range| *range.min_key <= *key) else { return Ok(Probe::default()) };
        if read.lsn < self.commit_lsn {
            return Ok(Probe { version: None, has_newer_version: true });
        }
        let page = self.get_page(range.lsn, table, read.disk_access)?;
        let index = page.seek_entry(key, Lsn::MAX);
        // The page ends before `max_key` if the server has lost that key's shard before the commit.
        let entry = (index < page.get_entry_count()).then(|| page.get_entry(index));
        let Some(Entry { lsn, row, .. }) = entry.filter(|entry| entry.key == key) else { return Ok(Probe::default()) };
        (read.reserve_memory)(row.map_or(0, <[u8]>::len))?;
        // A shared row would keep the whole page in memory.
        let version = Version { lsn, row: row.map(bytes::Bytes::copy_from_slice) };
        Ok(Probe { version: Some(version), has_newer_version: false })
    }

    /// Returns the pages that a scan within `bounds` needs, in scan order.
    pub fn scan_pages(self: &Arc<Self>, bounds: &ScanBounds) -> Option<PageIterator> {
        let ScanBounds { table, direction, disk_access, .. } = *bounds;
        let ranges = self.get_ranges(table);
        let mut indexes = ranges.partition_point(|range| *range.max_key < *bounds.range.start)
            ..ranges.partition_point(|range| *range.min_key < *bounds.range.end);
        let layer = Arc::clone(self);
        let pages = std::iter::from_fn(move || {
            let index = if direction == Direction::Forward { indexes.next() } else { indexes.next_back() }?;
            Some(layer.get_page(layer.get_ranges(table)[index].lsn, table, disk_access))
        });
        (self.commit_lsn <= bounds.lsn).then(|| Box::new(pages) as PageIterator)
    }

    fn get_page(&self, intent_lsn: Lsn, table: TableId, access: DiskAccess) -> Result<Arc<Page>> {
        let cache_key = (intent_lsn, table);
        if access == DiskAccess::NonBlocking {
            let page = self.page_cache.get(&cache_key);
            return page.ok_or_else(|| error!(Unavailable, "the read would fetch the intent at LSN {intent_lsn}"));
        }
        self.page_cache.get_or_insert_with(&cache_key, || {
            let (writes, mut bytes) = ((self.fetch_intent)(intent_lsn)?, Vec::new());
            for write in writes.iter().filter(|write| write.table == table && self.shards.contains(write.shard)) {
                Entry { key: write.key, lsn: Lsn::ZERO, row: write.row }.encode(&mut bytes);
            }
            Ok(Arc::new(Page::decode(bytes.into_boxed_slice().into(), self.commit_lsn)?))
        })
    }
}
