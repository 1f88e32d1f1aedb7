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

use super::page::Page;

/// The uncompressed size at which a page is closed.
pub const PAGE_BYTES: usize = 8 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskAccess {
    Blocking,
    /// A read fails with `Unavailable` if it needs a page that the operating system has not cached, or a long sort.
    NonBlocking,
}

/// The file id and the offset of a page.
type PageId = (u64, u64);

#[derive(Clone)]
pub struct PageWeighter;

impl quick_cache::Weighter<PageId, Arc<Page>> for PageWeighter {
    fn weight(&self, _: &PageId, page: &Arc<Page>) -> u64 {
        page.get_memory_bytes() as u64
    }
}

pub struct Disk {
    directory: PathBuf,
    pub budget_bytes: u64,
    used_bytes: AtomicU64,
    next_file_id: AtomicU64,
    pub page_cache: quick_cache::sync::Cache<PageId, Arc<Page>, PageWeighter>,
}

impl Disk {
    /// Creates `directory`. The files of an earlier process are deleted, so a stale disk equals an empty one.
    pub fn create(directory: &Path, budget_bytes: u64, page_cache_bytes: u64) -> Result<Arc<Self>> {
        if directory.exists() {
            fs::remove_dir_all(directory).map_err(|error| describe_io_error(error, "delete", directory))?;
        }
        fs::create_dir_all(directory).map_err(|error| describe_io_error(error, "create", directory))?;
        let page_count = page_cache_bytes as usize / PAGE_BYTES;
        Ok(Arc::new(Self {
            directory: directory.to_owned(),
            budget_bytes,
            used_bytes: AtomicU64::new(0),
            next_file_id: AtomicU64::new(0),
            page_cache: quick_cache::sync::Cache::with_weighter(page_count, page_cache_bytes, PageWeighter),
        }))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn create_file(self: &Arc<Self>) -> Result<LayerFile> {
        let id = self.next_file_id.fetch_add(1, Ordering::Relaxed);
        let path = self.directory.join(format!("{id:012}.layer"));
        let file = File::create_new(&path).map_err(|error| describe_io_error(error, "create", &path))?;
        Ok(LayerFile { disk: Arc::clone(self), id, path, file, byte_count: 0 })
    }
}

/// An append-only file. Dropping it deletes it and returns its bytes to the budget.
pub struct LayerFile {
    pub disk: Arc<Disk>,
    pub id: u64,
    pub path: PathBuf,
    file: File,
    pub byte_count: u64,
}

impl LayerFile {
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
    }
}

fn describe_io_error(error: std::io::Error, operation: &str, path: &Path) -> Error {
    let Error { kind, message } = error.into();
    Error::new(kind, format!("cannot {operation} {}: {message}", path.display()))
}
