//! Keeps parts of column files on the local disk.
//!
//! A local file is a sparse image of a column file: each part lies at its own offset. Readers verify what they read
//! against the column file's checksums, so a hole, a torn write and a damaged disk are all just misses. The cache
//! therefore has no index, no format of its own and no sync, and it survives a restart.

use std::fs::{self, File};
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::Instant;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use rustix::io::{ReadWriteFlags, preadv2};
use waterline_types::TableId;

use crate::FileId;
use crate::manifest::{Manifest, iter_table_files};

pub(super) const FILE_SYSTEM_BLOCK_BYTES: u64 = 4096;
/// An eviction frees this share of the capacity, so that evictions are rare.
const EVICTION_DIVISOR: u64 = 16;
/// The pages of a table that exceeds the capacity by more would be written far more often than they are hit.
const MAX_TABLE_TO_CAPACITY_RATIO: u64 = 2;

/// In the order of eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Content {
    Pages,
    /// What every read of a file needs: directories, page indexes, key filters and deletes.
    Indexes,
    /// Evicted like `Indexes`, unless it is pinned.
    BlockIndex,
}

impl Content {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Pages => "pages",
            Self::Indexes => "indexes",
            Self::BlockIndex => "block-index",
        }
    }
}

type LocalFile = (FileId, Content);

struct Usage {
    size_bytes: u64,
    last_use_time: Instant,
}

#[derive(Default)]
struct State {
    files: HashMap<LocalFile, Usage>,
    used_bytes: u64,
    oversized_tables: HashSet<TableId>,
    /// Their block indexes are not evicted.
    pinned_files: HashSet<FileId>,
}

impl State {
    fn set_size(&mut self, file: LocalFile, size_bytes: u64) {
        let previous = self.files.insert(file, Usage { size_bytes, last_use_time: Instant::now() });
        self.used_bytes = self.used_bytes + size_bytes - previous.map_or(0, |usage| usage.size_bytes);
    }
}

/// Its methods block on the disk.
pub(crate) struct DiskCache {
    directory: PathBuf,
    capacity_bytes: u64,
    state: Mutex<State>,
    /// Held while files grow or are removed, which keeps their sum within the capacity.
    write_lock: Mutex<()>,
}

fn parse_file_name(name: &str) -> Option<LocalFile> {
    let (id, extension) = name.split_once('.')?;
    let content = [Content::Pages, Content::Indexes, Content::BlockIndex]
        .into_iter()
        .find(|content| content.get_extension() == extension)?;
    Some((FileId(u128::from_str_radix(id, 16).ok()?), content))
}

impl DiskCache {
    pub fn open(directory: PathBuf, capacity_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        let mut state = State::default();
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if let Some(file) = entry.file_name().to_str().and_then(parse_file_name) {
                state.set_size(file, entry.metadata()?.blocks() * 512);
            }
        }
        let cache = Self { directory, capacity_bytes, state: Mutex::new(state), write_lock: Mutex::new(()) };
        cache.free_space(0, Content::Indexes);
        Ok(cache)
    }

    fn get_path(&self, (id, content): LocalFile) -> PathBuf {
        self.directory.join(format!("{id}.{}", content.get_extension()))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().used_bytes
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn pin_block_index(&self, file: FileId) {
        self.state.lock().pinned_files.insert(file);
    }

    pub fn unpin_block_index(&self, file: FileId) {
        self.state.lock().pinned_files.remove(&file);
    }

    /// Like [`Self::read_range`] for a pinned block index, if the kernel has the bytes in memory.
    pub fn try_read_pinned_range(&self, file: FileId, range: Range<u64>) -> Option<Bytes> {
        self.state.lock().pinned_files.get(&file)?;
        let (image, mut buffer) =
            (File::open(self.get_path((file, Content::BlockIndex))).ok()?, vec![0; (range.end - range.start) as usize]);
        let length = preadv2(image, &mut [IoSliceMut::new(&mut buffer)], range.start, ReadWriteFlags::NOWAIT).ok()?;
        (length == buffer.len()).then(|| buffer.into())
    }

    pub fn admits_pages_of(&self, table: TableId) -> bool {
        !self.state.lock().oversized_tables.contains(&table)
    }

    /// Does not block. Counts as a use.
    pub fn contains_file(&self, file: LocalFile) -> bool {
        self.state.lock().files.get_mut(&file).map(|usage| usage.last_use_time = Instant::now()).is_some()
    }

    /// The caller must verify the result.
    pub fn read_range(&self, file: LocalFile, range: Range<u64>) -> Option<Bytes> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        File::open(self.get_path(file)).ok()?.read_exact_at(&mut buffer, range.start).ok()?;
        Some(buffer.into())
    }

    /// Stores `parts`, each at its offset, unless the cache or the disk is full.
    pub fn write_parts(&self, file: LocalFile, parts: &[(u64, Bytes)]) {
        let _guard = self.write_lock.lock();
        let max_growth_bytes = parts.iter().map(|(_, bytes)| bytes.len() as u64 + 2 * FILE_SYSTEM_BLOCK_BYTES).sum();
        if !self.free_space(max_growth_bytes, file.1) {
            return;
        }
        let write_file = || {
            let image = File::options().write(true).create(true).truncate(false).open(self.get_path(file))?;
            let result = parts.iter().try_for_each(|(offset, bytes)| image.write_all_at(bytes, *offset));
            let size_bytes = image.metadata()?.blocks() * 512;
            self.state.lock().set_size(file, size_bytes);
            result
        };
        if write_file().is_err() {
            metrics::counter!("waterline_column_disk_cache_write_failures_total").increment(1);
        }
    }

    /// Evicts files, but no indexes for the sake of pages. Returns whether `size_bytes` are then free.
    fn free_space(&self, size_bytes: u64, content: Content) -> bool {
        let is_free = |size_bytes: u64| self.state.lock().used_bytes + size_bytes <= self.capacity_bytes;
        if !is_free(size_bytes) && size_bytes <= self.capacity_bytes {
            let mut files = self.list_files(|(_, own_content)| own_content.min(Content::Indexes) <= content);
            let state = self.state.lock();
            files.retain(|((id, own_content), _)| {
                *own_content != Content::BlockIndex || !state.pinned_files.contains(id)
            });
            drop(state);
            files.sort_unstable_by_key(|&((_, own_content), last_use_time)| {
                (own_content.min(Content::Indexes), last_use_time)
            });
            let target_bytes = size_bytes + self.capacity_bytes / EVICTION_DIVISOR;
            files.into_iter().take_while(|_| !is_free(target_bytes)).for_each(|(file, _)| self.remove_file(file));
        }
        is_free(size_bytes)
    }

    fn list_files(&self, predicate: impl Fn(LocalFile) -> bool) -> Vec<(LocalFile, Instant)> {
        let state = self.state.lock();
        state
            .files
            .iter()
            .filter(|(file, _)| predicate(**file))
            .map(|(file, usage)| (*file, usage.last_use_time))
            .collect()
    }

    fn remove_file(&self, file: LocalFile) {
        match fs::remove_file(self.get_path(file)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%error, path = %self.get_path(file).display(), "cannot remove a cached file");
            }
            _ => {
                let mut state = self.state.lock();
                state.used_bytes -= state.files.remove(&file).map_or(0, |usage| usage.size_bytes);
            }
        }
    }

    fn remove_files(&self, predicate: impl Fn(LocalFile) -> bool) {
        let _guard = self.write_lock.lock();
        self.list_files(predicate).into_iter().for_each(|(file, _)| self.remove_file(file));
    }

    pub fn drop_pages(&self) {
        self.remove_files(|(_, content)| content == Content::Pages);
    }

    /// Removes the files that no table in the catalog of `newest_manifest` has, and with them the deleted rows that they may hold.
    pub fn sweep_files(&self, newest_manifest: &Manifest) {
        // A manifest also names the files of the tables that its fold has dropped.
        let live_tables =
            newest_manifest.tables.iter().filter(|(id, _)| newest_manifest.control.tables.contains_key(id));
        let live_ids: HashSet<FileId> =
            live_tables.flat_map(|(_, files)| iter_table_files(files)).map(|file| file.name.id).collect();
        self.remove_files(|(id, _)| !live_ids.contains(&id));
        let max_table_bytes = self.capacity_bytes.saturating_mul(MAX_TABLE_TO_CAPACITY_RATIO);
        let oversized_tables =
            newest_manifest.tables.iter().filter(|(_, files)| files.get_data_bytes() > max_table_bytes);
        let mut state = self.state.lock();
        state.oversized_tables = oversized_tables.map(|(table, _)| *table).collect();
        metrics::gauge!("waterline_column_disk_cache_bytes").set(state.used_bytes as f64);
    }
}
