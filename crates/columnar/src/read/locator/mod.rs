//! Locates the versions that a fold replaces, from local indexes of the files' keys.
//!
//! Invariant, which [`RowLocator::locate_versions`] enforces: a location is returned only for a probe that names the LSN of a
//! live version, only if the keys of every data file whose key and LSN bounds admit that version were checked, and only if exactly
//! one of those files has the key. The version is in some data file, so it is that row, and neither LSNs nor deletes are read.
//! Every other probe is left to [`View::locate_rows`].
//!
//! Files are immutable, so an index never becomes wrong. It is built for one row group at a time, when enough probes ask for it.

mod index_cache;
mod key_index;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use waterline_types::{ColumnType, Direction, KeyRange, Lsn, Result, TableDescriptor};

use self::index_cache::{CachedIndex, GroupId, IndexCache};
use self::key_index::{KeyIndex, decode_integer_key};
use super::row_group::{Access, RowGroupReader};
use super::{FileReader, View};
use crate::format::directory::Directory;
use crate::manifest::Manifest;
use crate::{DataFile, FileInfo, RowLocation};

const MAX_CONCURRENT_FILES: usize = 128;
const MAX_CONCURRENT_ROW_GROUPS: usize = 16;
const MAX_CONCURRENT_BUILDS: usize = 128;
const DECODED_BATCH_BYTES: u64 = 1 << 20;
const MAX_BATCH_ROW_COUNT: usize = 8192;
/// An index is built only if it fetches at most this much for each probe that waits for it.
const MAX_FETCHED_BYTES_PER_PROBE: usize = 1 << 20;
/// With a full cache, an index is built only if one probe in this many key pages makes it cheaper than the general search.
const KEY_PAGES_PER_PROBE: usize = 4;

/// A key, and the LSN of its live version if the caller knows it.
pub type VersionProbe = (Bytes, Option<Lsn>);

/// Clones share the indexes and the limits.
#[derive(Clone)]
pub struct RowLocator(Arc<Shared>);

struct Shared {
    cache: IndexCache,
    core_permits: Arc<Semaphore>,
    build_permits: Semaphore,
    /// One for each KiB that builds may hold.
    memory_permits: Semaphore,
    max_build_kib: usize,
}

/// What a file says about one probe.
#[derive(Clone, Copy)]
enum Finding {
    Position(u64),
    Absent,
    /// The file's keys are not indexed.
    Unknown,
}

struct Search<'a> {
    locator: &'a RowLocator,
    reader: &'a FileReader,
    probes: Arc<[VersionProbe]>,
    has_integer_key: bool,
    min_build_probe_count: usize,
    /// Set by the first failed request, so that an outage of the store costs one timeout.
    has_failed: AtomicBool,
}

impl RowLocator {
    /// Half of `memory_bytes` holds indexes, and the other half those that are being built.
    pub fn new(memory_bytes: u64) -> Self {
        Self::with_cache(memory_bytes, IndexCache::new(memory_bytes / 2))
    }

    /// Like [`Self::new`], and keeps up to `disk_bytes` of indexes in `directory`.
    pub fn open(memory_bytes: u64, directory: PathBuf, disk_bytes: u64) -> Result<Self> {
        Ok(Self::with_cache(memory_bytes, IndexCache::open(memory_bytes / 2, directory, disk_bytes)?))
    }

    fn with_cache(memory_bytes: u64, cache: IndexCache) -> Self {
        let max_build_kib = (memory_bytes / 2 / 1024).min(u32::MAX.into()) as usize;
        Self(Arc::new(Shared {
            cache,
            core_permits: Arc::new(Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from))),
            build_permits: Semaphore::new(MAX_CONCURRENT_BUILDS),
            memory_permits: Semaphore::new(max_build_kib),
            max_build_kib,
        }))
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.0.cache.get_disk_bytes()
    }

    /// Removes the indexes of the files that `newest_manifest` does not name. Blocks on the disk.
    pub fn sweep_indexes(&self, newest_manifest: &Manifest) {
        self.0.cache.sweep_files(newest_manifest);
    }

    /// Returns the locations that the indexes can give for `probes`, whose keys must strictly ascend. `view` must be at its
    /// manifest's watermark. Builds the missing index of a row group that has at least `min_build_probe_count` probes.
    pub async fn locate_versions(
        &self,
        view: &View,
        table: &TableDescriptor,
        probes: Arc<[VersionProbe]>,
        min_build_probe_count: usize,
    ) -> Vec<Option<RowLocation>> {
        assert_eq!(view.get_lsn(), view.get_manifest().watermark);
        assert!(probes.is_sorted_by(|left, right| left.0 < right.0));
        let mut locations = vec![None; probes.len()];
        let (Some(files), Some(first), Some(last)) = (view.get_table_files(table.id), probes.first(), probes.last())
        else {
            return locations;
        };
        let range = KeyRange { start: first.0.clone(), end: KeyRange::for_key(&last.0).end };
        let search = Search {
            locator: self,
            reader: view.get_reader(),
            probes,
            has_integer_key: has_integer_key(table),
            min_build_probe_count,
            has_failed: AtomicBool::new(false),
        };
        let searches = stream::iter(files.iter_overlapping_files(range, Direction::Forward)).map(async |file| {
            let indexes = search.select_probes(&file);
            let findings = search.search_file(&file, &indexes).await;
            (file.get_id(), indexes, findings)
        });
        let mut searches = std::pin::pin!(searches.buffer_unordered(MAX_CONCURRENT_FILES));
        let mut undecided_indexes = Vec::new();
        while let Some((file, indexes, findings)) = searches.next().await {
            assert_eq!(indexes.len(), findings.len());
            for (index, finding) in indexes.into_iter().zip(findings) {
                match finding {
                    Finding::Absent => {}
                    Finding::Position(position) if locations[index].is_none() => {
                        locations[index] = Some(RowLocation { file, position });
                    }
                    Finding::Position(_) | Finding::Unknown => undecided_indexes.push(index),
                }
            }
        }
        undecided_indexes.into_iter().for_each(|index| locations[index] = None);
        locations
    }

    async fn run_on_core<T: Send + 'static>(
        &self,
        compute: impl FnOnce(&IndexCache) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let (permit, shared) = (self.0.core_permits.clone().acquire_owned().await.ok()?, self.0.clone());
        tokio::task::spawn_blocking(move || (compute(&shared.cache), permit).0).await.ok()?
    }
}

/// Returns true only if no key of `table` can lie between two consecutive integers.
fn has_integer_key(table: &TableDescriptor) -> bool {
    let mut key_columns = table.columns.iter().filter_map(|column| {
        let sql_type =
            column.sql_type.as_ref().filter(|sql_type| sql_type.is_primary_key || sql_type.was_primary_key)?;
        Some(sql_type.is_primary_key && matches!(column.column_type, ColumnType::Int32 | ColumnType::Int64))
    });
    table.index.is_none() && (key_columns.next(), key_columns.next()) == (Some(true), None)
}

impl Search<'_> {
    /// Returns the indexes of the probes whose versions `file` may hold.
    fn select_probes(&self, file: &DataFile) -> Vec<usize> {
        let start = self.probes.partition_point(|(key, _)| *key < file.min_key);
        let end = self.probes.partition_point(|(key, _)| *key <= file.max_key);
        let lsns = file.info.min_lsn..=file.info.max_lsn;
        (start..end).filter(|&index| self.probes[index].1.is_some_and(|lsn| lsns.contains(&lsn))).collect()
    }

    /// Rows whose keys are all the integers within `bounds` need no index.
    fn search_consecutive_keys(
        &self,
        bounds: [&[u8]; 2],
        positions: std::ops::Range<u64>,
        indexes: &[usize],
    ) -> Option<Vec<Finding>> {
        let (first_key, last_key) = (decode_integer_key(bounds[0])?, decode_integer_key(bounds[1])?);
        let find_position = |&index: &usize| match decode_integer_key(&self.probes[index].0) {
            Some(key) => Finding::Position(positions.start + key.abs_diff(first_key)),
            None => Finding::Unknown,
        };
        let is_consecutive =
            self.has_integer_key && last_key.abs_diff(first_key) == positions.end - positions.start - 1;
        is_consecutive.then(|| indexes.iter().map(find_position).collect())
    }

    /// Sends `request` unless an earlier one has failed. The general search reports the error.
    async fn try_request<T>(&self, request: impl Future<Output = Result<T>>) -> Option<T> {
        if self.has_failed.load(Ordering::Relaxed) {
            return None;
        }
        request.await.inspect_err(|_| self.has_failed.store(true, Ordering::Relaxed)).ok()
    }

    /// Returns one finding for each of `indexes`.
    async fn search_file(&self, file: &DataFile, indexes: &[usize]) -> Vec<Finding> {
        let info = &file.info;
        if indexes.is_empty() {
            return Vec::new();
        }
        if let Some(findings) = self.search_consecutive_keys([&file.min_key, &file.max_key], 0..info.row_count, indexes)
        {
            return findings;
        }
        let mut directory = self.reader.get_cached_directory(info);
        if directory.is_none()
            && (indexes.len() >= self.min_build_probe_count || self.locator.0.cache.may_contain(GroupId::new(info, 0)))
        {
            directory = self.try_request(self.reader.load_directory(info)).await;
        }
        let Some(directory) = directory else { return vec![Finding::Unknown; indexes.len()] };
        let mut runs = Vec::new();
        let mut remaining_indexes = indexes;
        for (group_index, group) in directory.row_groups.iter().enumerate() {
            let absent_count = remaining_indexes.partition_point(|&index| self.probes[index].0 < group.min_key);
            let end = remaining_indexes.partition_point(|&index| self.probes[index].0 <= group.max_key);
            runs.push((group_index, absent_count, &remaining_indexes[absent_count..end]));
            remaining_indexes = &remaining_indexes[end..];
        }
        let searches = stream::iter(runs).map(async |(group_index, absent_count, indexes)| {
            let findings = self.search_row_group(info, &directory, group_index, indexes).await;
            [vec![Finding::Absent; absent_count], findings.unwrap_or_else(|| vec![Finding::Unknown; indexes.len()])]
                .concat()
        });
        Box::pin(searches.buffered(MAX_CONCURRENT_ROW_GROUPS).concat()).await
    }

    async fn search_row_group(
        &self,
        file: &FileInfo,
        directory: &Arc<Directory>,
        group_index: usize,
        indexes: &[usize],
    ) -> Option<Vec<Finding>> {
        let (group, id) = (&directory.row_groups[group_index], GroupId::new(file, group_index));
        let positions = group.first_position..group.first_position + group.row_count as u64;
        let findings = self.search_consecutive_keys([&group.min_key, &group.max_key], positions, indexes);
        if findings.is_some() || indexes.is_empty() {
            return findings;
        }
        let search_index = |built_index: Option<Arc<CachedIndex>>| {
            let (probes, indexes) = (self.probes.clone(), indexes.to_vec());
            self.locator.run_on_core(move |cache| {
                let keys: Vec<_> = indexes.into_iter().map(|index| &probes[index].0[..]).collect();
                cache.find_rows(id, &*built_index.or_else(|| cache.load_index(id))?, &keys)
            })
        };
        let cache = &self.locator.0.cache;
        let mut rows = if cache.may_contain(id) { search_index(None).await } else { None };
        if rows.is_none() && indexes.len() >= self.min_build_probe_count {
            let build = self.build_index(file, directory, group_index, indexes.len());
            rows = search_index(Some(Box::pin(cache.get_or_build(id, build)).await?)).await;
        }
        let to_finding = |row: Option<usize>| {
            row.map_or(Finding::Absent, |row| Finding::Position(group.first_position + row as u64))
        };
        Some(rows?.into_iter().map(to_finding).collect())
    }

    /// Returns `None` if that fails, exceeds the memory, or is not worth it for `probe_count` probes.
    async fn build_index(
        &self,
        file: &FileInfo,
        directory: &Arc<Directory>,
        group_index: usize,
        probe_count: usize,
    ) -> Option<Arc<CachedIndex>> {
        let shared = &self.locator.0;
        let _build_permit = shared.build_permits.acquire().await.ok()?;
        let group =
            self.try_request(RowGroupReader::open(self.reader, file, directory, group_index, Access::Scan)).await?;
        let (columns, row_count) = ([group.get_key_column()], group.get_row_group().row_count);
        let fetched_bytes = group.get_stored_bytes(&columns, 0..row_count) as usize;
        let index_bytes = KeyIndex::estimate_size_bytes(group.get_row_group(), &group.page_index);
        // The decoder copies the pages, and a growing vector may be half empty.
        let build_kib = (2 * (fetched_bytes + index_bytes)).div_ceil(1024);
        let is_cheaper_than_search = probe_count * KEY_PAGES_PER_PROBE >= group.page_index.first_keys.len();
        let is_kept = shared.cache.has_free_space(index_bytes as u64);
        let is_worthwhile =
            is_cheaper_than_search || is_kept && probe_count * MAX_FETCHED_BYTES_PER_PROBE >= fetched_bytes;
        if !is_worthwhile || build_kib > shared.max_build_kib {
            return None;
        }
        let _memory_permit = shared.memory_permits.acquire_many(build_kib as u32).await.ok()?;
        let batch_row_count = group.count_rows_within(DECODED_BATCH_BYTES).min(MAX_BATCH_ROW_COUNT);
        let mut decoder =
            self.try_request(group.fetch_columns(&columns, 0..row_count, batch_row_count, false)).await?.pop()?;
        let id = GroupId::new(file, group_index);
        let build = move |cache: &IndexCache| {
            let decode_batch = |first_row: usize| decoder.decode_array(batch_row_count.min(row_count - first_row)).ok();
            let index =
                KeyIndex::build(group.get_row_group(), (0..row_count).step_by(batch_row_count).map(decode_batch))?;
            metrics::counter!("waterline_fold_indexed_keys_total").increment(row_count as u64);
            Some(cache.store_index(id, index))
        };
        self.locator.run_on_core(build).await
    }
}
