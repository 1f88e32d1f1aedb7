//! The directory of layer files, its disk budget and the page cache.
//!
//! Layer files are derived from the log, so they are never synced and do not outlive the process.

use std::fs::{self, File};
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::io::{Errno, ReadWriteFlags, preadv2};
use waterline_types::{Error, ErrorKind, Result, error};

use super::StoreOptions;
use super::layer_index::IndexBlock;
use super::page::Page;

/// The uncompressed size at which a page is closed.
pub const PAGE_BYTES: usize = 8 * 1024;
/// The share of the index budget up to which a new index block stays in memory. The rest is for the top levels.
const MEMORY_INDEX_PERCENT: u64 = 80;
/// The same for a large layer. It leaves room for new, small layers, whose filters most reads pass through.
const LARGE_LAYER_INDEX_PERCENT: u64 = 60;
/// A layer is large once its blocks in memory take this share of the index budget.
const LARGE_LAYER_PERCENT: u64 = 3;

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
    index_budget_bytes: u64,
    /// The index blocks in memory, including those of files that are being written.
    block_memory_bytes: AtomicU64,
    next_file_id: AtomicU64,
    pub page_cache: quick_cache::sync::Cache<EntryId, CacheEntry, EntryWeighter>,
}

impl Disk {
    /// Creates the directory. The files of an earlier process are deleted, so a stale disk equals an empty one.
    pub fn create(options: &StoreOptions) -> Result<Arc<Self>> {
        let StoreOptions { ref directory, disk_budget_bytes, page_cache_bytes, index_budget_bytes, .. } = *options;
        if directory.exists() {
            fs::remove_dir_all(directory).map_err(|error| describe_io_error(error, "delete", directory))?;
        }
        fs::create_dir_all(directory).map_err(|error| describe_io_error(error, "create", directory))?;
        let page_count = page_cache_bytes as usize / PAGE_BYTES;
        Ok(Arc::new(Self {
            directory: directory.to_owned(),
            budget_bytes: disk_budget_bytes,
            used_bytes: AtomicU64::new(0),
            index_budget_bytes,
            block_memory_bytes: AtomicU64::new(0),
            next_file_id: AtomicU64::new(0),
            page_cache: quick_cache::sync::Cache::with_weighter(page_count, page_cache_bytes, EntryWeighter),
        }))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn create_file(self: &Arc<Self>) -> Result<LayerFile> {
        let id = self.next_file_id.fetch_add(1, Ordering::Relaxed);
        let path = self.directory.join(format!("{id:012}.layer"));
        let file = File::create_new(&path).map_err(|error| describe_io_error(error, "create", &path))?;
        Ok(LayerFile { disk: Arc::clone(self), id, path, file, byte_count: 0, block_memory_bytes: 0 })
    }
}

/// An append-only file. Dropping it deletes it and returns its bytes to the budget.
pub struct LayerFile {
    pub disk: Arc<Disk>,
    pub id: u64,
    pub path: PathBuf,
    file: File,
    pub byte_count: u64,
    block_memory_bytes: u64,
}

impl LayerFile {
    /// Returns whether the index budget has room for another block of this file in memory.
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
        let reserve = |used_bytes: u64| Some(used_bytes + length).filter(|&total| total <= budget_bytes);
        if self.disk.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve).is_err() {
            return Err(error!(DiskFull, "layer files have reached the disk budget of {budget_bytes} bytes"));
        }
        let offset = self.byte_count;
        self.byte_count += length;
        self.file.write_all_at(bytes, offset).map_err(|error| describe_io_error(error, "write", &self.path))
    }

    pub fn read_bytes(&self, offset: u64, length: usize, access: DiskAccess) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        if access == DiskAccess::NonBlocking {
            match preadv2(&self.file, &mut [IoSliceMut::new(&mut bytes)], offset, ReadWriteFlags::NOWAIT) {
                Ok(read_length) if read_length == length => return Ok(bytes),
                Ok(_) | Err(Errno::AGAIN) => return Err(Error::new(ErrorKind::Unavailable, "the read would block")),
                // The file system does not support the flag, or the read fails again below.
                Err(_) => {}
            }
        }
        self.file.read_exact_at(&mut bytes, offset).map_err(|error| describe_io_error(error, "read", &self.path))?;
        Ok(bytes)
    }
}

impl Drop for LayerFile {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::warn!(path = %self.path.display(), %error, "cannot delete a layer file");
        }
        self.disk.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
        self.disk.block_memory_bytes.fetch_sub(self.block_memory_bytes, Ordering::Relaxed);
    }
}

fn describe_io_error(error: std::io::Error, operation: &str, path: &Path) -> Error {
    let Error { kind, message } = error.into();
    Error::new(kind, format!("cannot {operation} {}: {message}", path.display()))
}
