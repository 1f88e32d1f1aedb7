//! Fetches verified byte ranges of column files, and caches what is decoded from them.

use std::ops::{Range, RangeInclusive};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arrow::array::ArrayRef;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use waterline_protocol::config::ObjectStoreConfig;
use waterline_types::{Result, ShardId, ShardSet, error};

use super::disk_cache::{Content, DiskCache};
use super::partition_prefetch::ReadSequences;
use super::preload::PreloadedFiles;
use crate::bucket::{DEFAULT_LIMITS, JOB_LIMITS, SCAN_LIMITS, open_with_limits, wait_while_store_answers};
use crate::format::directory::{Directory, PageId, PageIndex, decode_section};
use crate::format::row_block::is_frame_intact;
use crate::manifest::Manifest;
use crate::{Extent, FileId, FileInfo, FileKind, FileName, MAX_WHOLE_FILE_BYTES, convert_store_error};

/// Extents this close together are fetched by one request.
const MAX_GAP_BYTES: u64 = 64 << 10;
/// Every read of a data file needs its deletes, so a delete file of such a size is copied to the disk whole.
const MIRRORED_DELETE_BYTES: RangeInclusive<u64> = 64 << 10..=4 << 20;
const FILTER_FETCH_LOCK_COUNT: usize = 64;
pub(super) const MAX_REQUEST_BYTES: u64 = 8 << 20;
const MAX_CONCURRENT_REQUESTS: usize = 512;
const CACHE_ENTRY_OVERHEAD_BYTES: usize = 160;
/// A sweep visits every file of the manifest and every cache entry.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL_PER_ITEM: Duration = Duration::from_micros(100);

tokio::task_local! {
    /// Counts the GETs that the future in its scope sends.
    pub static GET_COUNTER: metrics::Counter;
}

/// A file and the offset of a section or page in it. Offset 0 stands for the whole file.
type CacheKey = (FileId, u64);

/// Returns whether the bytes are those of the extent of the file.
type Verifier = fn(FileId, Extent, &[u8]) -> bool;
const EXTENT_VERIFIER: Verifier = |_, extent, bytes| crc32c::crc32c(bytes) == extent.checksum;
const FRAME_VERIFIER: Verifier = |file, extent, bytes| is_frame_intact(bytes, file, extent.offset);

/// The offset of a page names its stored bytes, so a decoded page takes one of the offsets inside them.
fn get_decoded_page_key(file: &FileInfo, index: &PageIndex, (column, page): PageId) -> CacheKey {
    let index_in_set = index.columns[column].index_in_set.unwrap_or(0) as u64;
    (file.name.id, index.get_pages(column)[page].extent.offset + 1 + index_in_set)
}

#[derive(Clone)]
enum CacheEntry {
    Directory(Arc<Directory>),
    PageIndex(Arc<PageIndex>),
    Bytes(Bytes),
    Page(ArrayRef),
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<CacheKey, CacheEntry> for EntryWeighter {
    fn weight(&self, _: &CacheKey, entry: &CacheEntry) -> u64 {
        let size_bytes = match entry {
            CacheEntry::Directory(directory) => directory.estimate_memory_bytes(),
            CacheEntry::PageIndex(index) => index.estimate_memory_bytes(),
            CacheEntry::Bytes(bytes) => bytes.len(),
            CacheEntry::Page(array) => array.get_array_memory_size(),
        };
        (size_bytes + CACHE_ENTRY_OVERHEAD_BYTES) as u64
    }
}

type EntryCache = Cache<CacheKey, CacheEntry, EntryWeighter, foldhash::fast::RandomState>;

fn build_cache(capacity_bytes: u64) -> EntryCache {
    // An entry must fit in one shard.
    let shard_count = (capacity_bytes >> 25).clamp(1, 32) as usize;
    let mut options = OptionsBuilder::new();
    options
        .shards(shard_count)
        .weight_capacity(capacity_bytes)
        .estimated_items_capacity((capacity_bytes >> 14) as usize + 1024);
    let options = options.build().expect("the capacities are set");
    Cache::with_options(options, EntryWeighter, Default::default(), DefaultLifecycle::default())
}

/// Clones share the caches and the limit on concurrent requests.
#[derive(Clone)]
pub struct FileReader(Arc<Shared>);

struct Shared {
    store: Arc<dyn ObjectStore>,
    request_permits: Semaphore,
    /// Keeps readers from queueing without bound behind requests to an unresponsive store.
    wait_timeout: Duration,
    /// Runs the fetches of unordered scans. `None` is the consumer's runtime.
    fetch_runtime: Option<Handle>,
    /// One for each KiB that scans may fetch ahead of their consumers.
    prefetch_permits: Arc<Semaphore>,
    cache_bytes: u64,
    request_count: AtomicU64,
    fetched_bytes: AtomicU64,
    /// Directories, page indexes, filters and key pages. They have their own budget so that pages cannot evict them.
    index_cache: EntryCache,
    /// Decoded pages, row blocks and small files.
    page_cache: EntryCache,
    preloaded_files: PreloadedFiles,
    /// When and why the last load of an entry failed.
    failed_loads: Cache<CacheKey, (Instant, waterline_types::Error)>,
    next_sweep_time: Mutex<Instant>,
    fetches_whole_packs: bool,
    read_sequences: ReadSequences,
    disk_cache: Option<Arc<DiskCache>>,
    /// The shards of all keys that were looked up.
    probed_shards: Mutex<ShardSet>,
    /// Concurrent look-ups fetch a filter once, and the number of locks bounds the memory of those fetches.
    filter_fetch_locks: [tokio::sync::Mutex<()>; FILTER_FETCH_LOCK_COUNT],
}

impl FileReader {
    /// `cache_bytes` bounds all caches together. Unordered scans prefetch up to half as much again.
    pub fn new(store: Arc<dyn ObjectStore>, cache_bytes: u64) -> Self {
        Self(Arc::new(Shared {
            store,
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            wait_timeout: DEFAULT_LIMITS.get_wait_timeout(),
            fetch_runtime: None,
            prefetch_permits: Arc::new(Semaphore::new((cache_bytes >> 11) as usize)),
            cache_bytes,
            request_count: AtomicU64::new(0),
            fetched_bytes: AtomicU64::new(0),
            index_cache: build_cache(cache_bytes / 3),
            page_cache: build_cache(cache_bytes - cache_bytes / 3),
            preloaded_files: PreloadedFiles::default(),
            failed_loads: Cache::new(MAX_CONCURRENT_REQUESTS),
            next_sweep_time: Mutex::new(Instant::now()),
            fetches_whole_packs: false,
            read_sequences: ReadSequences::default(),
            disk_cache: None,
            probed_shards: Mutex::new(ShardSet::EMPTY),
            filter_fetch_locks: std::array::from_fn(|_| Default::default()),
        }))
    }

    /// For folds and compactions, which read most files of each pack that they touch.
    pub fn for_jobs(store: Arc<dyn ObjectStore>, cache_bytes: u64) -> Self {
        let shared = Arc::into_inner(Self::new(store, cache_bytes).0).expect("the reader is new");
        Self(Arc::new(Shared { fetches_whole_packs: true, wait_timeout: JOB_LIMITS.get_wait_timeout(), ..shared }))
    }

    /// Like [`Self::for_jobs`], with a connection that retries a request for longer than a transaction's.
    pub fn open_for_jobs(config: &ObjectStoreConfig, cache_bytes: u64) -> Result<Self> {
        Ok(Self::for_jobs(open_with_limits(config, JOB_LIMITS)?, cache_bytes))
    }

    /// For analytical scans, whose consumers may occupy their threads for longer than a request's timeout.
    pub fn for_scans(store: Arc<dyn ObjectStore>, cache_bytes: u64, fetch_runtime: Handle) -> Self {
        let shared = Arc::into_inner(Self::new(store, cache_bytes).0).expect("the reader is new");
        let wait_timeout = SCAN_LIMITS.get_wait_timeout();
        Self(Arc::new(Shared { wait_timeout, fetch_runtime: Some(fetch_runtime), ..shared }))
    }

    /// `self` must have no clones.
    pub(crate) fn attach_disk_cache(self, disk_cache: Arc<DiskCache>) -> Self {
        let shared = Arc::into_inner(self.0).expect("the reader is new");
        Self(Arc::new(Shared { disk_cache: Some(disk_cache), ..shared }))
    }

    /// Returns whether unordered scans keep their pages and zone maps, as those of [`Self::for_scans`] do.
    pub(super) fn caches_scans(&self) -> bool {
        self.0.fetch_runtime.is_some()
    }

    pub fn get_object_store(&self) -> &Arc<dyn ObjectStore> {
        &self.0.store
    }

    pub(super) fn get_fetch_runtime(&self) -> Handle {
        self.0.fetch_runtime.clone().unwrap_or_else(Handle::current)
    }

    pub(crate) fn get_disk_cache(&self) -> Option<&Arc<DiskCache>> {
        self.0.disk_cache.as_ref()
    }

    pub(super) fn get_preloaded_files(&self) -> &PreloadedFiles {
        &self.0.preloaded_files
    }

    pub(super) fn get_max_page_cache_capacity(&self) -> u64 {
        self.0.cache_bytes - self.0.cache_bytes / 3
    }

    /// Replaces the previous reservation.
    pub(super) fn reserve_page_cache_bytes(&self, size_bytes: u64) {
        self.0.page_cache.set_capacity(self.get_max_page_cache_capacity().saturating_sub(size_bytes));
    }

    pub(super) fn get_read_sequences(&self) -> &ReadSequences {
        &self.0.read_sequences
    }

    pub(super) fn add_probed_shards<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        if self.0.disk_cache.is_some() {
            let mut shards = self.0.probed_shards.lock();
            keys.for_each(|key| shards.insert(ShardId::for_key(key)));
        }
    }

    pub(super) fn get_probed_shards(&self) -> ShardSet {
        *self.0.probed_shards.lock()
    }

    pub(super) async fn lock_filter_fetch(
        &self,
        file: &FileInfo,
        filter: Extent,
    ) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&file.name.id.0.to_le_bytes(), filter.offset);
        let lock = &self.0.filter_fetch_locks[hash as usize % FILTER_FETCH_LOCK_COUNT];
        self.limit_wait(file, async { Ok(lock.lock().await) }).await
    }

    pub(super) fn try_reserve_prefetch(&self, size_bytes: u64) -> Option<OwnedSemaphorePermit> {
        self.0.prefetch_permits.clone().try_acquire_many_owned(size_bytes.div_ceil(1024).try_into().ok()?).ok()
    }

    pub fn get_cache_capacity(&self) -> u64 {
        self.0.cache_bytes
    }

    /// Returns `None` if `wait` outlasts `timeout`, unless the store is only saturated and answers other requests.
    pub fn wait_for_store<T>(
        &self,
        timeout: Duration,
        wait: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Option<T>> {
        wait_while_store_answers(timeout, || self.0.request_count.load(Ordering::Relaxed), wait)
    }

    /// Returns how long a read waits for an object store that does not answer.
    pub fn get_wait_timeout(&self) -> Duration {
        self.0.wait_timeout
    }

    pub fn get_index_cache_capacity(&self) -> u64 {
        self.0.index_cache.capacity()
    }

    /// Returns the number of completed requests and the bytes that they fetched.
    pub fn get_request_totals(&self) -> (u64, u64) {
        (self.0.request_count.load(Ordering::Relaxed), self.0.fetched_bytes.load(Ordering::Relaxed))
    }

    /// Drops every cached page. Indexes and key filters stay, so inserts still need no request.
    pub fn drop_pages(&self) {
        self.0.page_cache.clear();
        self.0.disk_cache.iter().for_each(|cache| cache.drop_pages());
    }

    /// Returns the number of cache entries and their size in bytes.
    pub fn get_cache_totals(&self) -> (usize, u64) {
        let Shared { index_cache, page_cache, .. } = &*self.0;
        (index_cache.len() + page_cache.len(), index_cache.weight() + page_cache.weight())
    }

    /// Evicts the entries of files that `newest_manifest` does not name, unless that was done recently.
    ///
    /// Compaction replaces most files within seconds. Their entries would otherwise fill the caches, and those that
    /// were hit often would outlast the entries of live files. A reader of an older manifest fetches them again.
    pub fn sweep_caches(&self, newest_manifest: &Manifest) {
        let Some(mut next_time) = self.0.next_sweep_time.try_lock().filter(|time| **time <= Instant::now()) else {
            return;
        };
        let live_ids: foldhash::HashSet<FileId> = newest_manifest.iter_object_ids().collect();
        for cache in [&self.0.index_cache, &self.0.page_cache] {
            cache.retain(|(id, _), _| live_ids.contains(id));
        }
        let (entry_count, size_bytes) = self.get_cache_totals();
        let interval = SWEEP_INTERVAL_PER_ITEM * (entry_count + live_ids.len()) as u32;
        *next_time = Instant::now() + interval.max(MIN_SWEEP_INTERVAL);
        metrics::gauge!("waterline_column_cache_entries").set(entry_count as f64);
        metrics::gauge!("waterline_column_cache_bytes").set(size_bytes as f64);
    }

    pub(super) async fn load_directory(&self, file: &FileInfo) -> Result<Arc<Directory>> {
        if file.name.kind == FileKind::Data {
            self.expedite_preload(file).await?;
        }
        if let Some(directory) = self.0.preloaded_files.get_directory(file.name.id) {
            return Ok(directory);
        }
        let decode = |bytes: Bytes| Ok(CacheEntry::Directory(Arc::new(decode_section(&bytes)?)));
        match self.load_section(file, file.directory, decode).await? {
            CacheEntry::Directory(directory) => Ok(directory),
            _ => unreachable!("the offset of a directory names a directory"),
        }
    }

    pub(super) async fn load_page_index(&self, file: &FileInfo, extent: Extent) -> Result<Arc<PageIndex>> {
        let decode = |bytes: Bytes| Ok(CacheEntry::PageIndex(Arc::new(decode_section(&bytes)?)));
        match self.load_section(file, extent, decode).await? {
            CacheEntry::PageIndex(index) => Ok(index),
            _ => unreachable!("the offset of a page index names a page index"),
        }
    }

    pub(super) async fn load_key_filter(&self, file: &FileInfo, extent: Extent) -> Result<Bytes> {
        // The copy keeps the cache from holding a larger buffer than it accounts for.
        match self.load_section(file, extent, |bytes| Ok(CacheEntry::Bytes(Bytes::copy_from_slice(&bytes)))).await? {
            CacheEntry::Bytes(filter) => Ok(filter),
            _ => unreachable!("the offset of a key filter names a key filter"),
        }
    }

    /// `first_page` identifies the column and the row group.
    pub(super) async fn load_zone_map(
        &self,
        file: &FileInfo,
        first_page: Extent,
        build: impl Future<Output = Result<ArrayRef>>,
    ) -> Result<ArrayRef> {
        let (key, load) = ((file.name.id, first_page.offset + 1), async { build.await.map(CacheEntry::Page) });
        match Box::pin(self.share_load(file, &self.0.index_cache, key, load)).await? {
            CacheEntry::Page(bounds) => Ok(bounds),
            _ => unreachable!("an offset inside a page names a zone map"),
        }
    }

    async fn load_section(
        &self,
        file: &FileInfo,
        extent: Extent,
        decode: impl FnOnce(Bytes) -> Result<CacheEntry>,
    ) -> Result<CacheEntry> {
        let key = (file.name.id, extent.offset);
        if let Some(entry) = self.0.index_cache.get(&key) {
            return Ok(entry);
        }
        let load = async { decode(self.load_extents(file, &[extent], Content::Indexes).await?.remove(0)) };
        Box::pin(self.share_load(file, &self.0.index_cache, key, load)).await
    }

    pub(super) fn get_cached_directory(&self, file: &FileInfo) -> Option<Arc<Directory>> {
        if let Some(directory) = self.0.preloaded_files.get_directory(file.name.id) {
            return Some(directory);
        }
        let CacheEntry::Directory(directory) = self.get_cached_section(file, file.directory)? else { return None };
        Some(directory)
    }

    pub(super) fn get_cached_page_index(&self, file: &FileInfo, extent: Extent) -> Option<Arc<PageIndex>> {
        let CacheEntry::PageIndex(index) = self.get_cached_section(file, extent)? else { return None };
        Some(index)
    }

    /// Returns a key filter, or a key page that [`Self::prefetch_key_pages`] has fetched.
    pub(super) fn get_cached_extent(&self, file: &FileInfo, extent: Extent) -> Option<Bytes> {
        let CacheEntry::Bytes(bytes) = self.get_cached_section(file, extent)? else { return None };
        Some(bytes)
    }

    /// Keeps key pages, still compressed, with the indexes. Dense keys take less space that way than a filter.
    pub(super) async fn prefetch_key_pages(&self, file: &FileInfo, mut extents: Vec<Extent>) -> Result<()> {
        extents.retain(|&extent| self.get_cached_section(file, extent).is_none());
        for (extent, bytes) in extents.iter().zip(self.fetch_extents(file, &extents).await?) {
            self.0.index_cache.insert((file.name.id, extent.offset), CacheEntry::Bytes(Bytes::copy_from_slice(&bytes)));
        }
        Ok(())
    }

    fn get_cached_section(&self, file: &FileInfo, extent: Extent) -> Option<CacheEntry> {
        self.0.index_cache.get(&(file.name.id, extent.offset))
    }

    pub(super) fn get_cached_page(&self, file: &FileInfo, index: &PageIndex, id: PageId) -> Option<ArrayRef> {
        let CacheEntry::Page(array) = self.0.page_cache.get(&get_decoded_page_key(file, index, id))? else {
            return None;
        };
        Some(array)
    }

    pub(super) fn insert_page(&self, file: &FileInfo, index: &PageIndex, id: PageId, array: ArrayRef) {
        self.0.page_cache.insert(get_decoded_page_key(file, index, id), CacheEntry::Page(array));
    }

    pub(super) fn get_page_cache_capacity(&self) -> u64 {
        self.0.page_cache.capacity()
    }

    /// Like [`Self::fetch_extents`], through the cache.
    pub(super) async fn load_stored_pages(&self, file: &FileInfo, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let fetch_pages = |missing: Vec<Extent>| async move {
            match self.caches_scans() {
                true => self.load_extents(file, &missing, Content::Pages).boxed().await,
                false => self.fetch_extents(file, &missing).await,
            }
        };
        self.load_through_page_cache(file, extents, fetch_pages).await
    }

    /// Returns a page of the block index, without a request if it is preloaded.
    pub(super) async fn load_index_page(&self, file: &FileInfo, extent: Extent) -> Result<Bytes> {
        if let Some(frame) = self.0.preloaded_files.get_index_page(file, extent) {
            return Ok(frame);
        }
        let frame =
            self.get_disk_cache().and_then(|cache| cache.try_read_pinned_range(file.name.id, extent.get_range()));
        match frame.filter(|frame| FRAME_VERIFIER(file.name.id, extent, frame)) {
            Some(frame) => Ok(frame),
            None => self.load_frame(file, extent, Content::BlockIndex).boxed().await,
        }
    }

    /// Returns the frames of the row blocks `extents`, which must ascend. Concurrent reads of one block share a request.
    pub(super) async fn load_blocks(&self, file: &FileInfo, extents: &[Extent]) -> Result<Vec<Bytes>> {
        if let &[extent] = extents {
            return Ok(vec![self.load_frame(file, extent, Content::Pages).await?]);
        }
        let fetch_blocks = |missing: Vec<Extent>| async move { self.load_frames(file, &missing, Content::Pages).await };
        self.load_through_page_cache(file, extents, fetch_blocks).boxed().await
    }

    async fn load_frame(&self, file: &FileInfo, extent: Extent, content: Content) -> Result<Bytes> {
        let cache = if content == Content::Pages { &self.0.page_cache } else { &self.0.index_cache };
        let key = (file.name.id, extent.offset);
        let entry = match cache.get(&key) {
            Some(entry) => entry,
            None => {
                let load = async {
                    let frames = self.load_frames(file, &[extent], content).await?;
                    Ok(CacheEntry::Bytes(Bytes::copy_from_slice(&frames[0])))
                };
                self.share_load(file, cache, key, load).boxed().await?
            }
        };
        let CacheEntry::Bytes(frame) = entry else { unreachable!("the offset of a frame names its bytes") };
        Ok(frame)
    }

    async fn load_frames(&self, file: &FileInfo, extents: &[Extent], content: Content) -> Result<Vec<Bytes>> {
        match content {
            Content::Pages => metrics::counter!("waterline_column_page_misses_total").increment(extents.len() as u64),
            _ => self.0.preloaded_files.count_index_miss(file.name.table),
        }
        self.load_verified_extents(file, extents, content, FRAME_VERIFIER).await
    }

    /// `fetch_missing` receives the extents that are not cached, if there are any.
    async fn load_through_page_cache<F: Future<Output = Result<Vec<Bytes>>>>(
        &self,
        file: &FileInfo,
        extents: &[Extent],
        fetch_missing: impl FnOnce(Vec<Extent>) -> F,
    ) -> Result<Vec<Bytes>> {
        let get_key = |extent: &Extent| (file.name.id, extent.offset);
        let entries: Vec<_> = extents.iter().map(|extent| (extent, self.0.page_cache.get(&get_key(extent)))).collect();
        let missing: Vec<_> = entries.iter().filter(|(_, entry)| entry.is_none()).map(|(extent, _)| **extent).collect();
        let mut fetched = if missing.is_empty() { Vec::new() } else { fetch_missing(missing).await? }.into_iter();
        let get_bytes = |(extent, entry)| match entry {
            Some(CacheEntry::Bytes(bytes)) => bytes,
            Some(_) => unreachable!("the offset of a page names its stored bytes"),
            None => {
                let bytes = Bytes::copy_from_slice(&fetched.next().expect("each missing page was fetched"));
                self.0.page_cache.insert(get_key(extent), CacheEntry::Bytes(bytes.clone()));
                bytes
            }
        };
        Ok(entries.into_iter().map(get_bytes).collect())
    }

    /// Like [`Self::fetch_extents`], through the disk cache. Small files bypass it, because most are soon replaced.
    pub(super) async fn load_extents(
        &self,
        file: &FileInfo,
        extents: &[Extent],
        content: Content,
    ) -> Result<Vec<Bytes>> {
        self.load_verified_extents(file, extents, content, EXTENT_VERIFIER).await
    }

    async fn load_verified_extents(
        &self,
        file: &FileInfo,
        extents: &[Extent],
        content: Content,
        is_intact: Verifier,
    ) -> Result<Vec<Bytes>> {
        let is_delete_file = file.name.kind == FileKind::Delete;
        let content = if is_delete_file { Content::Indexes } else { content };
        let min_file_bytes = if is_delete_file { *MIRRORED_DELETE_BYTES.start() } else { MAX_WHOLE_FILE_BYTES };
        let Some(cache) = self.get_disk_cache().filter(|cache| {
            file.size_bytes > min_file_bytes && (content != Content::Pages || cache.admits_pages_of(file.name.table))
        }) else {
            return self.verify_extents(
                file,
                extents,
                &self.fetch_parts(file, extents, false).boxed().await?,
                is_intact,
            );
        };
        let local_file = (file.name.id, content);
        if cache.contains_file(local_file) {
            let cache = cache.clone();
            let read_extent = move |extent: Extent| {
                cache.read_range(local_file, extent.get_range()).filter(|bytes| is_intact(local_file.0, extent, bytes))
            };
            let reads = Vec::from(extents).into_iter().map(read_extent);
            if let Ok(Some(buffers)) = tokio::task::spawn_blocking(|| reads.collect()).await {
                metrics::counter!("waterline_column_disk_cache_hits_total").increment(1);
                return Ok(buffers);
            }
        }
        let is_mirrored = is_delete_file && MIRRORED_DELETE_BYTES.contains(&file.size_bytes);
        let parts = self.fetch_parts(file, extents, is_mirrored).boxed().await?;
        let buffers = self.verify_extents(file, extents, &parts, is_intact)?;
        self.store_on_disk(file, content, parts).await;
        Ok(buffers)
    }

    pub(super) async fn store_on_disk(&self, file: &FileInfo, content: Content, parts: Vec<(u64, Bytes)>) {
        let local_file = (file.name.id, content);
        if let Some(cache) = self.0.disk_cache.clone() {
            drop(tokio::task::spawn_blocking(move || cache.write_parts(local_file, &parts)).await);
        }
    }

    /// Returns the verified bytes of `extents`, which must ascend, in one round of parallel requests.
    pub(super) async fn fetch_extents(&self, file: &FileInfo, extents: &[Extent]) -> Result<Vec<Bytes>> {
        if extents.is_empty() {
            return Ok(Vec::new());
        }
        self.extract_extents(file, extents, &self.fetch_parts(file, extents, false).boxed().await?)
    }

    /// Returns buffers that cover `extents`, each with its offset.
    async fn fetch_parts(
        &self,
        file: &FileInfo,
        extents: &[Extent],
        needs_whole_file: bool,
    ) -> Result<Vec<(u64, Bytes)>> {
        if needs_whole_file || file.size_bytes <= MAX_WHOLE_FILE_BYTES {
            return Ok(vec![(0, self.load_whole_file(file).await?)]);
        }
        let ranges = coalesce_extents(extents);
        let buffers = try_join_all(ranges.iter().map(|range| self.fetch_range(file, range.clone()))).await?;
        Ok(ranges.iter().map(|range| range.start).zip(buffers).collect())
    }

    pub(super) fn extract_extents(
        &self,
        file: &FileInfo,
        extents: &[Extent],
        parts: &[(u64, Bytes)],
    ) -> Result<Vec<Bytes>> {
        self.verify_extents(file, extents, parts, EXTENT_VERIFIER)
    }

    fn verify_extents(
        &self,
        file: &FileInfo,
        extents: &[Extent],
        parts: &[(u64, Bytes)],
        is_intact: Verifier,
    ) -> Result<Vec<Bytes>> {
        let extract = |extent: &Extent| {
            let (offset, buffer) = &parts[parts.partition_point(|(offset, _)| *offset <= extent.offset) - 1];
            let start = (extent.offset - offset) as usize;
            match buffer.get(start..start + extent.length as usize) {
                Some(bytes) if is_intact(file.name.id, *extent, bytes) => Ok(buffer.slice_ref(bytes)),
                _ => Err(self.report_checksum_mismatch(file, extent.get_range())),
            }
        };
        extents.iter().map(extract).collect()
    }

    pub(super) fn report_checksum_mismatch(&self, file: &FileInfo, range: Range<u64>) -> waterline_types::Error {
        // The object may be repaired, or the damage may have happened in transit.
        self.0.page_cache.remove(&(file.name.id, 0));
        self.0.page_cache.remove(&(file.get_object().0.id, 0));
        metrics::counter!("waterline_column_checksum_failures_total").increment(1);
        error!(Corrupt, "checksum mismatch in bytes {range:?} of {}", file.name)
    }

    async fn load_whole_file(&self, file: &FileInfo) -> Result<Bytes> {
        let load = async {
            let bytes = self.fetch_range(file, 0..file.size_bytes).await?;
            Ok(CacheEntry::Bytes(Bytes::copy_from_slice(&bytes)))
        };
        match self.share_load(file, &self.0.page_cache, (file.name.id, 0), load).await? {
            CacheEntry::Bytes(bytes) => Ok(bytes),
            _ => unreachable!("offset 0 names a whole file"),
        }
    }

    pub(super) async fn fetch_range(&self, file: &FileInfo, range: Range<u64>) -> Result<Bytes> {
        let (name, object_bytes) = file.get_object();
        let offset = file.pack.map_or(0, |pack| u64::from(pack.offset));
        let range = offset + range.start..offset + range.end;
        if file.pack.is_none() || !self.0.fetches_whole_packs {
            return self.fetch_object_range(name, range).await;
        }
        let load = async { Ok(CacheEntry::Bytes(self.fetch_object_range(name, 0..object_bytes).await?)) };
        match Box::pin(self.share_load(file, &self.0.page_cache, (name.id, 0), load)).await? {
            CacheEntry::Bytes(pack) => Ok(pack.slice(range.start as usize..range.end as usize)),
            _ => unreachable!("offset 0 names a whole pack"),
        }
    }

    async fn fetch_object_range(&self, name: FileName, range: Range<u64>) -> Result<Bytes> {
        let _permit = self
            .wait_for_store(self.0.wait_timeout, pin!(self.0.request_permits.acquire()))
            .await
            .ok_or_else(|| {
                error!(
                    ObjectStore,
                    "object store is unresponsive: {MAX_CONCURRENT_REQUESTS} requests are ahead of {name}"
                )
            })?;
        let start_time = Instant::now();
        let bytes = self.0.store.get_range(&name.to_path(), range.clone()).await.map_err(|cause| match cause {
            object_store::Error::NotFound { .. } => {
                error!(ObjectStore, "column file {name} is missing from the object store")
            }
            _ => convert_store_error(format_args!("reading {name}"), &cause),
        })?;
        self.0.request_count.fetch_add(1, Ordering::Relaxed);
        let _ = GET_COUNTER.try_with(|counter| counter.increment(1));
        self.0.fetched_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        metrics::histogram!("waterline_column_get_seconds").record(start_time.elapsed());
        metrics::counter!("waterline_column_read_bytes_total").increment(bytes.len() as u64);
        if bytes.len() as u64 != range.end - range.start {
            return Err(error!(Corrupt, "{name} is truncated: bytes {range:?} have length {}", bytes.len()));
        }
        Ok(bytes)
    }

    /// Readers of one entry wait for a single load. They share its failure too, since in an outage each attempt takes
    /// seconds. A reader that starts afterwards tries again.
    async fn share_load(
        &self,
        file: &FileInfo,
        cache: &EntryCache,
        key: CacheKey,
        load: impl Future<Output = Result<CacheEntry>>,
    ) -> Result<CacheEntry> {
        let start_time = Instant::now();
        let load_unless_failed = async {
            match self.0.failed_loads.get(&key) {
                Some((failure_time, error)) if failure_time >= start_time => Err(error),
                _ => load.await.inspect_err(|error| self.0.failed_loads.insert(key, (Instant::now(), error.clone()))),
            }
        };
        self.limit_wait(file, cache.get_or_insert_async(&key, load_unless_failed)).await
    }

    async fn limit_wait<T>(&self, file: &FileInfo, load: impl Future<Output = Result<T>>) -> Result<T> {
        let timeout = self.0.wait_timeout;
        let result = self.wait_for_store(timeout, pin!(load)).await;
        result.ok_or_else(|| error!(ObjectStore, "object store did not return {} within {timeout:?}", file.name))?
    }
}

/// Returns the range of each request that fetching `extents` takes.
fn coalesce_extents(extents: &[Extent]) -> Vec<Range<u64>> {
    let mut ranges: Vec<Range<u64>> = Vec::new();
    for next in extents.iter().map(Extent::get_range) {
        match ranges.last_mut() {
            Some(last) if next.start <= last.end + MAX_GAP_BYTES && next.end - last.start <= MAX_REQUEST_BYTES => {
                last.end = next.end;
            }
            _ => ranges.push(next),
        }
    }
    ranges
}
