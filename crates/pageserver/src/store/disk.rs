//! The directory of layer files, its disk budget and the page cache.
//!
//! Layer files are derived from the log, so they are never synced.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::{ReadWriteFlags, preadv2};
use waterline_types::{Error, ErrorKind, Result, error};

use super::StoreOptions;
use super::layer_index::{Extent, IndexBlock};
use super::page::Page;

/// The uncompressed size at which a page is closed.
pub const PAGE_BYTES: usize = 8 * 1024;
/// The share of the index budget up to which a new index block stays in memory. The rest is for the top levels.
const MEMORY_INDEX_PERCENT: u64 = 80;
/// The same for a large layer. It leaves room for new, small layers, whose filters most reads pass through.
const LARGE_LAYER_INDEX_PERCENT: u64 = 60;
/// A layer is large once its blocks in memory take this share of the index budget.
const LARGE_LAYER_PERCENT: u64 = 3;
/// How long a file with priority waits for space. It is below the stall of replay after which the log moves locks.
const SPACE_TIMEOUT: Duration = Duration::from_millis(1500);
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskAccess {
    Blocking,
    /// A read fails with `Unavailable` if it needs a page that the operating system has not cached, or a long sort.
    NonBlocking,
}

/// The file id and the offset of a page or an index block.
type EntryId = (u64, u64);

#[derive(Clone)]
pub enum CacheEntry {
    Page(Arc<Page>),
    Block(Arc<IndexBlock>),
}

#[derive(Clone)]
pub struct EntryWeighter;

impl quick_cache::Weighter<EntryId, CacheEntry> for EntryWeighter {
    fn weight(&self, _: &EntryId, entry: &CacheEntry) -> u64 {
        match entry {
            CacheEntry::Page(page) => page.get_memory_bytes() as u64,
            CacheEntry::Block(block) => block.get_memory_bytes() as u64,
        }
    }
}

pub struct Disk {
    directory: PathBuf,
    pub budget_bytes: u64,
    used_bytes: AtomicU64,
    /// What files with priority are waiting for. While it is not 0, no other file grows.
    awaited_bytes: AtomicU64,
    index_budget_bytes: u64,
    /// The index blocks in memory, including those of files that are being written.
    block_memory_bytes: AtomicU64,
    next_file_id: AtomicU64,
    /// Of the files that are not deleted yet.
    file_ids: Mutex<BTreeSet<u64>>,
    /// The id and size of each dropped file. Any reader may drop one, and deleting a large file blocks for seconds.
    unused_files: Mutex<Vec<(u64, u64)>>,
    pub page_cache: quick_cache::sync::Cache<EntryId, CacheEntry, EntryWeighter>,
}

impl Disk {
    /// Creates the directory if it does not exist.
    pub fn open(options: &StoreOptions) -> Result<Arc<Self>> {
        let StoreOptions { ref directory, disk_budget_bytes, page_cache_bytes, index_budget_bytes, .. } = *options;
        fs::create_dir_all(directory).map_err(|error| describe_io_error(error, "create", directory))?;
        let parse_id = |path: PathBuf| path.file_stem()?.to_str()?.parse::<u32>().ok();
        let next_file_id =
            list_files(directory)?.into_iter().filter_map(parse_id).max().map_or(0, |id| u64::from(id) + 1);
        let page_count = page_cache_bytes as usize / PAGE_BYTES;
        Ok(Arc::new(Self {
            directory: directory.to_owned(),
            budget_bytes: disk_budget_bytes,
            used_bytes: AtomicU64::new(0),
            awaited_bytes: AtomicU64::new(0),
            index_budget_bytes,
            block_memory_bytes: AtomicU64::new(0),
            next_file_id: AtomicU64::new(next_file_id),
            file_ids: Mutex::default(),
            unused_files: Mutex::default(),
            page_cache: quick_cache::sync::Cache::with_weighter(page_count, page_cache_bytes, EntryWeighter),
        }))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn get_next_file_id(&self) -> u64 {
        self.next_file_id.load(Ordering::Relaxed)
    }

    pub fn list_file_ids(&self) -> BTreeSet<u64> {
        self.file_ids.lock().clone()
    }

    fn reserve_bytes(&self, length: u64, has_priority: bool) -> bool {
        let add_length = |used_bytes: u64| Some(used_bytes + length).filter(|&total| total <= self.budget_bytes);
        let try_reserve = || self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_length).is_ok();
        if !has_priority {
            return self.awaited_bytes.load(Ordering::Relaxed) == 0 && try_reserve();
        }
        let (mut is_reserved, start_time) = (try_reserve(), Instant::now());
        if !is_reserved {
            self.awaited_bytes.fetch_add(length, Ordering::Relaxed);
            while !is_reserved && start_time.elapsed() < SPACE_TIMEOUT {
                std::thread::sleep(SPACE_POLL_INTERVAL);
                self.delete_unused_files();
                is_reserved = try_reserve();
            }
            self.awaited_bytes.fetch_sub(length, Ordering::Relaxed);
        }
        is_reserved
    }

    pub fn has_index_memory(&self) -> bool {
        self.block_memory_bytes.load(Ordering::Relaxed) < self.index_budget_bytes * MEMORY_INDEX_PERCENT / 100
    }

    fn get_file_path(&self, id: u64) -> PathBuf {
        self.directory.join(format!("{id:012}.layer"))
    }

    pub fn create_file(self: &Arc<Self>) -> Result<LayerFile> {
        let id = self.next_file_id.fetch_add(1, Ordering::Relaxed);
        let path = self.get_file_path(id);
        let file = File::create_new(&path).map_err(|error| describe_io_error(error, "create", &path))?;
        Ok(LayerFile::new(self, id, file, 0))
    }

    pub fn open_file(self: &Arc<Self>, id: u64) -> Result<LayerFile> {
        let path = self.get_file_path(id);
        let opened = File::open(&path).and_then(|file| Ok((file.metadata()?.len(), file)));
        let (byte_count, file) = opened.map_err(|error| describe_io_error(error, "open", &path))?;
        self.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Ok(LayerFile::new(self, id, file, byte_count))
    }

    pub fn delete_unused_files(&self) {
        let unused_files = std::mem::take(&mut *self.unused_files.lock());
        for (id, byte_count) in unused_files {
            let path = self.get_file_path(id);
            if let Err(error) = fs::remove_file(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot delete a layer file");
            }
            self.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
            self.file_ids.lock().remove(&id);
        }
    }

    /// Deletes every file in the directory that is not one of `used_paths`.
    pub fn delete_other_files(&self, used_paths: &[PathBuf]) -> Result<()> {
        self.delete_unused_files();
        let mut paths =
            list_files(&self.directory)?.into_iter().filter(|path| path.is_file() && !used_paths.contains(path));
        paths.try_for_each(|path| fs::remove_file(&path).map_err(|error| describe_io_error(error, "delete", &path)))
    }
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    paths.map_err(|error| describe_io_error(error, "list", directory))
}

/// An append-only file. Dropping it leaves it to [`Disk::delete_unused_files`].
pub struct LayerFile {
    pub disk: Arc<Disk>,
    pub id: u64,
    pub path: PathBuf,
    file: File,
    pub byte_count: u64,
    block_memory_bytes: u64,
    /// Its writer cannot start again, so the writers that can are failed to make space for it.
    pub has_priority: bool,
    /// The stored checkpoint names the file, so it outlives the store.
    pub is_in_checkpoint: AtomicBool,
}

impl LayerFile {
    fn new(disk: &Arc<Disk>, id: u64, file: File, byte_count: u64) -> Self {
        let path = disk.get_file_path(id);
        disk.file_ids.lock().insert(id);
        Self {
            disk: Arc::clone(disk),
            id,
            path,
            file,
            byte_count,
            block_memory_bytes: 0,
            has_priority: false,
            is_in_checkpoint: false.into(),
        }
    }

    /// Returns whether the index budget has space for another block of this file in memory.
    pub fn can_keep_block_in_memory(&self) -> bool {
        let get_share = |percent| self.disk.index_budget_bytes * percent / 100;
        let is_large = self.block_memory_bytes > get_share(LARGE_LAYER_PERCENT);
        let limit_bytes = get_share(if is_large { LARGE_LAYER_INDEX_PERCENT } else { MEMORY_INDEX_PERCENT });
        self.disk.block_memory_bytes.load(Ordering::Relaxed) < limit_bytes
    }

    /// Counts `block` against the index budget until the file is dropped.
    pub fn reserve_block_memory(&mut self, block: &IndexBlock) {
        self.block_memory_bytes += block.get_memory_bytes() as u64;
        self.disk.block_memory_bytes.fetch_add(block.get_memory_bytes() as u64, Ordering::Relaxed);
    }

    /// After an error the file must be dropped.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let (length, budget_bytes) = (bytes.len() as u64, self.disk.budget_bytes);
        if !self.disk.reserve_bytes(length, self.has_priority) {
            return Err(error!(DiskFull, "layer files have reached the disk budget of {budget_bytes} bytes"));
        }
        let offset = self.byte_count;
        self.byte_count += length;
        self.file.write_all_at(bytes, offset).map_err(|error| describe_io_error(error, "write", &self.path))
    }

    pub fn read_extent(&self, Extent { offset, length, checksum }: Extent, access: DiskAccess) -> Result<Vec<u8>> {
        let stored = self.read_bytes(offset, length as usize, access)?;
        if crc32c::crc32c(&stored) != checksum {
            return Err(error!(Corrupt, "checksum mismatch at offset {offset} of {}", self.path.display()));
        }
        Ok(stored)
    }

    pub fn read_bytes(&self, offset: u64, length: usize, access: DiskAccess) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        if access == DiskAccess::Blocking {
            self.file
                .read_exact_at(&mut bytes, offset)
                .map_err(|error| describe_io_error(error, "read", &self.path))?;
        } else if preadv2(&self.file, &mut [IoSliceMut::new(&mut bytes)], offset, ReadWriteFlags::NOWAIT) != Ok(length)
        {
            // A real error occurs again in the blocking read that follows.
            return Err(Error::new(ErrorKind::Unavailable, "the read would block"));
        }
        Ok(bytes)
    }
}

impl Drop for LayerFile {
    fn drop(&mut self) {
        if !*self.is_in_checkpoint.get_mut() {
            self.disk.unused_files.lock().push((self.id, self.byte_count));
        }
        self.disk.block_memory_bytes.fetch_sub(self.block_memory_bytes, Ordering::Relaxed);
    }
}

pub fn describe_io_error(error: std::io::Error, operation: &str, path: &Path) -> Error {
    let Error { kind, message } = error.into();
    Error::new(kind, format!("cannot {operation} {}: {message}", path.display()))
}
