//! Loads in advance what a look-up needs besides the row's block, so that it takes one GET: the directories and the
//! deleted positions into memory, and the block indexes onto the local disk, or into memory if there is no disk cache.
//!
//! **Invariant.** An entry is derived from one immutable file and is named by its id, so a missing or an obsolete entry
//! costs only requests or space. Its memory is subtracted from the page cache.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::AsArray;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::{FutureExt, StreamExt, future, stream};
use imbl::ordmap::DiffItem;
use parking_lot::{Mutex, RwLock};
use tokio::sync::OnceCell;
use waterline_types::{ErrorKind, Result, TableId, error};

use super::FileReader;
use super::block::MAX_BLOCK_ROW_COUNT;
use super::delete_set::{DeleteSet, DeleteSetBuilder};
use super::disk_cache::{Content, FILE_SYSTEM_BLOCK_BYTES};
use crate::format::decode::ColumnDecoder;
use crate::format::directory::{Directory, PageIndex, decode_section};
use crate::format::row_block::is_frame_intact;
use crate::format::schema::HiddenColumn;
use crate::manifest::Manifest;
use crate::write::decode_delete_key;
use crate::{
    DataFile, DeleteFile, Extent, FileId, FileInfo, FileKind, LookupSections, MAX_WHOLE_FILE_BYTES, TableFiles,
};

const MAX_CONCURRENT_FILE_COUNT: usize = 64;
/// A round ends after this many failures, which suggest an outage.
const MAX_FAILURE_COUNT: usize = 2 * MAX_CONCURRENT_FILE_COUNT;
/// About the ratio of a directory's size in memory to its stored size.
const DIRECTORY_EXPANSION: u64 = 4;
/// The files of one new manifest may exceed the budget by this fraction, until the next round.
const NEW_FILE_BUDGET_DIVISOR: u64 = 8;
/// A read does not wait for a larger preload.
const MAX_EXPEDITED_BYTES: u64 = 2 << 20;
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A round visits every file, so it takes the same share of a core at any size.
const ROUND_INTERVAL_PER_FILE: Duration = Duration::from_micros(100);
const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A table is in demand once this many of its index pages were fetched, and one for each of its files.
const MIN_DEMAND_MISS_COUNT: usize = 256;

#[derive(Clone, Copy)]
struct Size {
    memory_bytes: u64,
    disk_bytes: u64,
}

impl Size {
    /// Returns false, and changes nothing, if `size` exceeds `self`.
    fn try_subtract(&mut self, size: Self) -> bool {
        let rest = self.memory_bytes.checked_sub(size.memory_bytes).zip(self.disk_bytes.checked_sub(size.disk_bytes));
        rest.map(|(memory_bytes, disk_bytes)| *self = Self { memory_bytes, disk_bytes }).is_some()
    }
}

struct Candidate {
    file: FileInfo,
    /// 0 for a delete file.
    index_bytes: u64,
    size: Size,
}

impl Candidate {
    fn get_fetched_bytes(&self) -> u64 {
        if self.file.name.kind == FileKind::Delete { self.file.size_bytes } else { self.size.disk_bytes }
    }

    fn for_data_file(file: &DataFile) -> Option<Self> {
        let LookupSections::RowBlocks { index_bytes: index_bytes @ 1.., .. } = file.lookup_sections else {
            return None;
        };
        let directory_bytes = u64::from(file.info.directory.length);
        let disk_bytes = index_bytes + directory_bytes + 2 * FILE_SYSTEM_BLOCK_BYTES;
        let size = Size { memory_bytes: directory_bytes * DIRECTORY_EXPANSION, disk_bytes };
        (file.info.size_bytes > MAX_WHOLE_FILE_BYTES).then(|| Self { file: file.info.clone(), index_bytes, size })
    }

    fn for_delete_file(file: &DeleteFile, get_memory_bytes: impl FnOnce() -> u64) -> Option<Self> {
        (file.info.name.kind == FileKind::Delete).then(|| Self {
            file: file.info.clone(),
            index_bytes: 0,
            size: Size { memory_bytes: get_memory_bytes(), disk_bytes: 0 },
        })
    }
}

fn has_block_indexes(files: &TableFiles) -> bool {
    files.get_data_files().values().any(|file| Candidate::for_data_file(file).is_some())
}

enum Sections {
    /// With the block index, unless that is on the disk.
    Directory(Arc<Directory>, Option<Bytes>),
    Deletes(DeleteSet),
}

struct Entry {
    sections: Sections,
    memory_bytes: u64,
    /// Of the manifest for which it was loaded.
    manifest_number: u64,
}

struct PendingFile {
    candidate: Candidate,
    manifest_number: u64,
    result: OnceCell<Result<()>>,
}

#[derive(Default)]
struct State {
    /// Selected, and not loaded yet.
    pending_files: HashMap<FileId, Arc<PendingFile>>,
    entries: HashMap<FileId, Entry>,
    memory_bytes: u64,
}

#[derive(Default)]
pub(super) struct PreloadedFiles {
    state: RwLock<State>,
    /// The number of index pages that reads have fetched themselves.
    miss_counts: Mutex<HashMap<TableId, usize>>,
}

impl PreloadedFiles {
    pub fn get_directory(&self, file: FileId) -> Option<Arc<Directory>> {
        let state = self.state.read();
        let Sections::Directory(directory, _) = &state.entries.get(&file)?.sections else { return None };
        Some(directory.clone())
    }

    /// Returns a page of a block index that is in memory.
    pub fn get_index_page(&self, file: &FileInfo, page: Extent) -> Option<Bytes> {
        let state = self.state.read();
        let Sections::Directory(_, Some(index)) = &state.entries.get(&file.name.id)?.sections else { return None };
        let start = index.len() - (file.directory.offset - page.offset) as usize;
        Some(index.slice(start..start + page.length as usize))
    }

    pub fn count_index_miss(&self, table: TableId) {
        *self.miss_counts.lock().entry(table).or_default() += 1;
    }

    /// Returns `None` if the delete file `file` is not loaded.
    pub fn read_deletes<T>(&self, file: FileId, read: impl FnOnce(&DeleteSet) -> T) -> Option<T> {
        let state = self.state.read();
        let Sections::Deletes(set) = &state.entries.get(&file)?.sections else { return None };
        Some(read(set))
    }

    fn get_memory_bytes(&self, file: FileId) -> Option<u64> {
        self.state.read().entries.get(&file).map(|entry| entry.memory_bytes)
    }
}

/// Returns the directory in `tail`, if that is the intact block index and directory of `file`.
fn verify_tail(file: &FileInfo, tail: &[u8]) -> Option<Directory> {
    let (index, directory) = tail.split_at(tail.len() - file.directory.length as usize);
    let directory = Some(directory).filter(|bytes| crc32c::crc32c(bytes) == file.directory.checksum)?;
    let (directory, index_offset): (Directory, _) =
        (decode_section(directory).ok()?, file.directory.offset - index.len() as u64);
    for page in directory.row_blocks.iter().flatten().flat_map(|blocks| &blocks.index_pages) {
        let frame = index.get(page.offset.checked_sub(index_offset)? as usize..)?.get(..page.length.into())?;
        is_frame_intact(frame, file.name.id, page.offset).then_some(())?;
    }
    Some(directory)
}

async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(function).await.map_err(|cause| error!(Internal, "a preload task failed: {cause}"))
}

impl FileReader {
    /// The rest of each cache is for pages, key filters and the files of a new manifest.
    fn get_preload_budget(&self) -> Size {
        let disk_bytes = self.get_disk_cache().map_or(0, |cache| cache.get_capacity() / 4 * 3);
        Size { memory_bytes: self.get_max_page_cache_capacity() / 5 * 4, disk_bytes }
    }

    fn get_size(&self, Candidate { size, .. }: &Candidate) -> Size {
        match self.get_disk_cache() {
            Some(_) => *size,
            None => Size { memory_bytes: size.memory_bytes + size.disk_bytes, disk_bytes: 0 },
        }
    }

    /// Appends to `tables` those whose index pages have cost more requests than their preload would, and removes those
    /// that `manifest` lacks. The others keep their order, so two tables that exceed the budget do not take turns.
    pub(crate) fn update_demanded_tables(&self, manifest: &Manifest, tables: &mut Vec<TableId>) {
        tables.retain(|table| manifest.tables.contains_key(table));
        self.get_preloaded_files().miss_counts.lock().retain(|table, miss_count| {
            let Some(files) = manifest.tables.get(table) else { return false };
            if *miss_count >= MIN_DEMAND_MISS_COUNT.max(files.get_data_files().len()) && !tables.contains(table) {
                tables.push(*table);
            }
            true
        });
    }

    /// Repeats [`Self::preload_tables`] with the results of `select_tables`, until that returns `None`.
    pub async fn run_preloader(&self, mut select_tables: impl FnMut() -> Option<(Arc<Manifest>, Vec<TableId>)>) {
        let mut loaded_selection = None;
        while let Some((manifest, tables)) = select_tables() {
            let (selection, start_time) = ((manifest.number, tables), Instant::now());
            let mut interval = MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_FILE * manifest.get_file_count() as u32);
            if loaded_selection.as_ref() != Some(&selection) {
                let count_files = || self.get_preloaded_files().state.read().entries.len();
                let old_file_count = count_files();
                let missing_count = self.preload_tables(&manifest, &selection.1).await;
                if start_time.elapsed() > interval {
                    tracing::info!(duration = ?start_time.elapsed(), missing_count, "preloaded block indexes and deletes");
                }
                if missing_count > 0 {
                    interval = interval.max(FAILURE_RETRY_INTERVAL);
                }
                // Loaded deletes take less memory than their estimate, which may admit further files.
                loaded_selection = (missing_count == 0 && count_files() == old_file_count).then_some(selection);
            }
            drop(manifest);
            tokio::time::sleep(interval).await;
        }
    }

    /// Loads the files of `tables` of `manifest` as far as the budgets allow, earlier tables and newer files first, and
    /// drops all others, except those of later manifests. Returns the number of files that it could not load.
    pub async fn preload_tables(&self, manifest: &Manifest, tables: &[TableId]) -> usize {
        let (preloaded, mut free_size, mut selected) =
            (self.get_preloaded_files(), self.get_preload_budget(), Vec::new());
        for files in
            tables.iter().filter_map(|table| manifest.tables.get(table)).filter(|files| has_block_indexes(files))
        {
            let data_files = files.get_data_files().values().rev().filter_map(|file| Candidate::for_data_file(file));
            let delete_files = files.get_delete_files().values().rev().filter_map(|file| {
                let loaded_bytes = preloaded.get_memory_bytes(file.get_id());
                Candidate::for_delete_file(file, || {
                    loaded_bytes.unwrap_or_else(|| DeleteSet::estimate_memory_bytes(file, files))
                })
            });
            let mut candidates: Vec<_> = data_files.chain(delete_files).collect();
            candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.file.name.id));
            selected
                .extend(candidates.into_iter().filter(|candidate| free_size.try_subtract(self.get_size(candidate))));
        }
        let selected_ids: HashSet<_> = selected.iter().map(|candidate| candidate.file.name.id).collect();
        self.update_preloaded_files(|state| {
            let is_obsolete =
                |id: &FileId, entry: &mut Entry| entry.manifest_number <= manifest.number && !selected_ids.contains(id);
            for (id, entry) in state.entries.extract_if(is_obsolete) {
                state.memory_bytes -= entry.memory_bytes;
                self.get_disk_cache().inspect(|cache| cache.unpin_block_index(id));
            }
        });
        self.preload_files(selected, manifest.number).await
    }

    /// Loads the files of `tables` that `manifest` adds to `previous`, in time proportional to their number.
    pub async fn preload_new_files(&self, previous: &Manifest, manifest: &Manifest, tables: &[TableId]) {
        fn iter_added<'a, T: PartialEq + Clone>(
            previous: &'a imbl::OrdMap<FileId, T>,
            current: &'a imbl::OrdMap<FileId, T>,
        ) -> impl Iterator<Item = &'a T> {
            previous.diff(current).filter_map(|item| if let DiffItem::Add(_, file) = item { Some(file) } else { None })
        }
        let Size { memory_bytes, disk_bytes } = self.get_preload_budget();
        let [memory_bytes, disk_bytes] = [memory_bytes, disk_bytes].map(|bytes| bytes / NEW_FILE_BUDGET_DIVISOR);
        let (mut free_size, mut selected) = (Size { memory_bytes, disk_bytes }, Vec::new());
        for table in tables {
            let Some((old_files, files)) = previous.tables.get(table).zip(manifest.tables.get(table)) else { continue };
            if Arc::ptr_eq(old_files, files) || !has_block_indexes(files) {
                continue;
            }
            let data_files = iter_added(old_files.get_data_files(), files.get_data_files());
            let delete_files = iter_added(old_files.get_delete_files(), files.get_delete_files());
            let candidates =
                (data_files.filter_map(|file| Candidate::for_data_file(file))).chain(delete_files.filter_map(|file| {
                    Candidate::for_delete_file(file, || DeleteSet::estimate_memory_bytes(file, files))
                }));
            selected.extend(candidates.filter(|candidate| free_size.try_subtract(self.get_size(candidate))));
        }
        self.preload_files(selected, manifest.number).await;
    }

    fn update_preloaded_files(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.get_preloaded_files().state.write();
        update(&mut state);
        let (file_count, memory_bytes) = (state.entries.len(), state.memory_bytes);
        drop(state);
        self.reserve_page_cache_bytes(memory_bytes);
        metrics::gauge!("waterline_column_preloaded_files").set(file_count as f64);
        metrics::gauge!("waterline_column_preloaded_bytes").set(memory_bytes as f64);
    }

    /// Returns the number of `candidates` that it could not load.
    async fn preload_files(&self, candidates: Vec<Candidate>, manifest_number: u64) -> usize {
        let pending_files: Vec<_> = {
            let State { entries, pending_files, .. } = &mut *self.get_preloaded_files().state.write();
            let enter_file = |candidate: Candidate| {
                let entry = pending_files.entry(candidate.file.name.id);
                entry
                    .or_insert_with(|| Arc::new(PendingFile { candidate, manifest_number, result: OnceCell::new() }))
                    .clone()
            };
            candidates
                .into_iter()
                .filter(|candidate| !entries.contains_key(&candidate.file.name.id))
                .map(enter_file)
                .collect()
        };
        let (mut failure_count, mut success_count) = (0, 0);
        let loads = stream::iter(pending_files.clone()).map(|file| self.load_pending_file(file));
        let count_result = |result: &Result<()>| {
            match result {
                Ok(()) => success_count += 1,
                Err(error) => {
                    tracing::debug!(%error, "cannot preload a column file");
                    failure_count += 1;
                }
            }
            future::ready(failure_count < MAX_FAILURE_COUNT)
        };
        loads.buffer_unordered(MAX_CONCURRENT_FILE_COUNT).take_while(count_result).count().await;
        let mut state = self.get_preloaded_files().state.write();
        pending_files.iter().for_each(|file| drop(state.pending_files.remove(&file.candidate.file.name.id)));
        pending_files.len() - success_count
    }

    /// Concurrent callers share one attempt and its result.
    async fn load_pending_file(&self, file: Arc<PendingFile>) -> Result<()> {
        let load = || async {
            let result = self.preload_file(&file.candidate, file.manifest_number).await;
            self.get_preloaded_files().state.write().pending_files.remove(&file.candidate.file.name.id);
            result
        };
        file.result.get_or_init(load).await.clone()
    }

    /// Preloads `file` at once if it is queued, since a read would otherwise fetch parts of the same bytes. Damage is left
    /// to that read, which may not need the damaged part. So is a file that a read has cached, which may need no request at all.
    pub(super) async fn expedite_preload(&self, file: &FileInfo) -> Result<()> {
        let pending_file = self.get_preloaded_files().state.read().pending_files.get(&file.name.id).cloned();
        let pending_file = pending_file.filter(|_| self.get_cached_directory(file).is_none());
        let Some(file) = pending_file.filter(|file| file.candidate.get_fetched_bytes() <= MAX_EXPEDITED_BYTES) else {
            return Ok(());
        };
        match self.load_pending_file(file).boxed().await {
            Err(error) if error.kind == ErrorKind::ObjectStore => Err(error),
            _ => Ok(()),
        }
    }

    async fn preload_file(&self, candidate: &Candidate, manifest_number: u64) -> Result<()> {
        let (size, &Candidate { ref file, index_bytes, .. }) = (self.get_size(candidate), candidate);
        let (memory_bytes, sections) = if file.name.kind == FileKind::Delete {
            let set = self.build_delete_set(file).await?;
            (set.get_memory_bytes(), Sections::Deletes(set))
        } else {
            (size.memory_bytes, self.load_block_index(file, index_bytes).await?)
        };
        self.update_preloaded_files(|state| {
            let replaced = state.entries.insert(file.name.id, Entry { sections, memory_bytes, manifest_number });
            state.memory_bytes = state.memory_bytes + memory_bytes - replaced.map_or(0, |entry| entry.memory_bytes);
            self.get_disk_cache().filter(|_| index_bytes > 0).inspect(|cache| cache.pin_block_index(file.name.id));
        });
        Ok(())
    }

    /// Needs no request if an earlier process has stored the index.
    async fn load_block_index(&self, file: &FileInfo, index_bytes: u64) -> Result<Sections> {
        let (local_file, cache) = ((file.name.id, Content::BlockIndex), self.get_disk_cache().cloned());
        let range = file.directory.offset - index_bytes..file.directory.get_range().end;
        if let Some(cache) = cache.clone().filter(|cache| cache.contains_file(local_file)) {
            let (file, range) = (file.clone(), range.clone());
            let read_tail = move || verify_tail(&file, &cache.read_range(local_file, range)?);
            if let Some(directory) = run_blocking(read_tail).await? {
                return Ok(Sections::Directory(directory.into(), None));
            }
        }
        let (tail, owned_file) = (self.fetch_range(file, range.clone()).await?, file.clone());
        let store_tail = move || {
            let directory = verify_tail(&owned_file, &tail)?;
            let index = cache.is_none().then(|| Bytes::copy_from_slice(&tail[..index_bytes as usize]));
            cache.inspect(|cache| cache.write_parts(local_file, &[(range.start, tail)]));
            Some(Sections::Directory(directory.into(), index))
        };
        run_blocking(store_tail).await?.ok_or_else(|| self.report_checksum_mismatch(file, range))
    }

    /// Bypasses the caches of indexes and of decoded pages, which would keep what is not needed again.
    async fn build_delete_set(&self, file: &FileInfo) -> Result<DeleteSet> {
        let fetch_section =
            async |extent| -> Result<Bytes> { Ok(self.fetch_extents(file, &[extent]).await?.remove(0)) };
        let directory: Directory = decode_section(&fetch_section(file.directory).await?)?;
        let (key_column, mut builder) = (directory.get_column_index(HiddenColumn::Key), DeleteSetBuilder::default());
        for group in &directory.row_groups {
            let index: PageIndex = decode_section(&fetch_section(group.page_index).await?)?;
            let extents: Vec<_> = index.get_pages(key_column).iter().map(|page| page.extent).collect();
            let (pages, format, row_count) =
                (self.fetch_extents(file, &extents).await?, directory.columns[key_column], group.row_count);
            let append_keys = move || {
                let dictionary = &index.columns[key_column].dictionary;
                let mut decoder =
                    ColumnDecoder::new(format, dictionary, &pages, 0..row_count, MAX_BLOCK_ROW_COUNT).ok()?;
                for first_row in (0..row_count).step_by(MAX_BLOCK_ROW_COUNT) {
                    let keys = decoder.decode_array(MAX_BLOCK_ROW_COUNT.min(row_count - first_row)).ok()?;
                    keys.as_binary_view()
                        .iter()
                        .try_for_each(|key| builder.append_location(decode_delete_key(key?)?))?;
                }
                Some(builder)
            };
            builder =
                run_blocking(append_keys).await?.ok_or_else(|| error!(Corrupt, "{} has an invalid key", file.name))?;
        }
        Ok(builder.finish())
    }
}
