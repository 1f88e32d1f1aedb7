//! Preallocated files for the next segments.
//!
//! Overwriting written blocks syncs no file metadata, which makes `fdatasync` several times faster than appending.
//! Truncated segments are reused, so zeros are written only while the log grows.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::{Condvar, Mutex};

const SPARE_EXTENSION: &str = "spare";
const ZERO_CHUNK_BYTES: u64 = 1 << 20;
/// A larger write creates a larger page-cache folio, all of which Linux counts as written at every later sync.
pub(super) const PAGE_BYTES: usize = 4096;
const RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_millis(500);

#[derive(Default)]
struct PoolState {
    paths: Vec<PathBuf>,
    next_number: u64,
    /// Why the last allocation failed, until a spare is available again.
    allocation_error: Option<String>,
    is_closed: bool,
}

pub struct PreallocatedSegmentPool {
    directory: PathBuf,
    segment_bytes: u64,
    max_spare_count: usize,
    state: Mutex<PoolState>,
    changed: Condvar,
}

impl PreallocatedSegmentPool {
    /// Also starts the thread that keeps one spare ready. It ends after [`Self::close`].
    pub(super) fn open(
        directory: &Path,
        segment_bytes: u64,
        max_spare_count: usize,
    ) -> io::Result<(Arc<Self>, JoinHandle<()>)> {
        for directory_entry in fs::read_dir(directory)? {
            let path = directory_entry?.path();
            if path.extension().is_some_and(|extension| extension == SPARE_EXTENSION) {
                fs::remove_file(path)?;
            }
        }
        let (directory, state, changed) = (directory.to_owned(), Mutex::default(), Condvar::new());
        let pool = Arc::new(Self { directory, segment_bytes, max_spare_count, state, changed });
        let allocator = pool.clone();
        let thread = std::thread::Builder::new().name("log-allocate".into()).spawn(move || allocator.keep_filled())?;
        Ok((pool, thread))
    }

    pub(super) fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }

    /// Returns why no next segment can be allocated, if that is so.
    pub fn get_allocation_error(&self) -> Option<String> {
        self.state.lock().allocation_error.clone()
    }

    /// Returns the size of the entries that the file system can take at once. A large one extends a spare, and must leave
    /// room for the next. One segment always fits until [`Self::get_allocation_error`] says otherwise.
    pub fn measure_room(&self) -> io::Result<u64> {
        Ok(self.measure_free_bytes()?.saturating_sub(self.segment_bytes).max(self.segment_bytes))
    }

    fn measure_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    pub(super) fn take_spare(&self) -> Option<PathBuf> {
        let path = self.state.lock().paths.pop();
        self.changed.notify_all();
        path
    }

    /// Keeps the obsolete segment at `path` as a spare, or deletes it.
    pub(super) fn recycle(&self, path: &Path) -> io::Result<()> {
        let is_full_size = fs::metadata(path)?.len() == self.segment_bytes;
        let mut state = self.state.lock();
        if !is_full_size || state.paths.len() >= self.max_spare_count {
            drop(state);
            return fs::remove_file(path);
        }
        let spare_path = self.choose_path(&mut state);
        fs::rename(path, &spare_path)?;
        state.paths.push(spare_path);
        state.allocation_error = None;
        Ok(())
    }

    /// Deletes the spares, which may hold the entries of their earlier use. The allocator then zeroes a new one.
    pub(super) fn delete_spares(&self) -> io::Result<()> {
        let paths = std::mem::take(&mut self.state.lock().paths);
        paths.iter().try_for_each(fs::remove_file)?;
        self.changed.notify_all();
        Ok(())
    }

    fn choose_path(&self, state: &mut PoolState) -> PathBuf {
        state.next_number += 1;
        self.directory.join(format!("{}.{SPARE_EXTENSION}", state.next_number))
    }

    fn keep_filled(&self) {
        let mut state = self.state.lock();
        while !state.is_closed {
            if !state.paths.is_empty() {
                self.changed.wait(&mut state);
                continue;
            }
            let path = self.choose_path(&mut state);
            match parking_lot::MutexGuard::unlocked(&mut state, || self.write_zeros(&path)) {
                Ok(()) => {
                    state.paths.push(path);
                    state.allocation_error = None;
                }
                Err(error) => {
                    // The file does not exist if creating it was what failed.
                    let _ = fs::remove_file(&path);
                    state.allocation_error = state.paths.is_empty().then(|| error.to_string());
                    self.changed.wait_for(&mut state, RETRY_INTERVAL);
                }
            }
        }
    }

    fn write_zeros(&self, path: &Path) -> io::Result<()> {
        // The rest is left for checkpoints, and for a segment that a restart must create.
        let (free_bytes, required_bytes) = (self.measure_free_bytes()?, 2 * self.segment_bytes);
        if free_bytes < required_bytes {
            return Err(io::Error::other(format!("{free_bytes} bytes are free, and {required_bytes} are needed")));
        }
        let mut file = File::create(path)?;
        let zeros = vec![0; ZERO_CHUNK_BYTES.min(self.segment_bytes) as usize];
        for offset in (0..self.segment_bytes).step_by(zeros.len()) {
            let chunk = &zeros[..zeros.len().min((self.segment_bytes - offset) as usize)];
            chunk.chunks(PAGE_BYTES).try_for_each(|page| file.write_all(page))?;
            // Small syncs keep the commit path's own from queuing behind a large one.
            file.sync_data()?;
        }
        Ok(())
    }
}
