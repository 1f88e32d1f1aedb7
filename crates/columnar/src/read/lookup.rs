//! Batched look-ups by key.
//!
//! At most one version of a key is visible, so the files whose bounds contain it can be searched in any order. The
//! small ones go first, because their filters are usually cached. The largest is searched for the keys that they lack,
//! or alongside them if they need a request.
//!
//! Files of rewritten rows span the whole key range, and in a long history each takes a request to rule out. Most old
//! rows were never rewritten, so a read of rows leaves those files for last, unless a local filter has the key.
//! If the original file has few deletes, the filters are not probed first: they would cost more requests than they save.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::AsArray;
use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt, poll, stream};
use waterline_types::{KeyRange, Lsn, Result, RowVersion, TableId, Value};

use super::View;
use super::filter_probes::StoredFilter;
use super::partition_prefetch::spawn_prefetches;
use super::row_blocks::{BlockReader, KeySearch};
use super::row_group::{Access, DecodedPages, RowGroupReader, find_key};
use crate::format::arrays_to_rows::{ValueReader, encode_row};
use crate::format::directory::{Directory, PageId, RowGroup};
use crate::format::key_filter::{FilterLayout, MAX_WHOLE_FILTER_BYTES};
use crate::format::schema::HiddenColumn;
use crate::{DataFile, FileId, LookupSections, Projection, RowLocation, TableFiles};

const MAX_CONCURRENT_FILES: usize = 128;
const MAX_CONCURRENT_ROW_GROUPS: usize = 16;
/// Bounds the decoded pages that the search of one row group holds.
const MAX_KEY_PAGES_PER_ROUND: usize = 32;
/// More keys of one row group are located in its contiguous key pages.
const MAX_SPARSE_PROBE_COUNT: usize = 16;
/// Bounds the row blocks that the search of one row group holds.
const MAX_BLOCK_PROBES_PER_ROUND: usize = 256;
/// A file has few deletes if they are at most this fraction of its rows. Eight filters have as many false positives.
const FEW_DELETES_DIVISOR: u64 = 25;

pub type ReserveMemory<'a> = &'a (dyn Fn(usize) -> Result<()> + Sync);
const NO_RESERVATION: ReserveMemory<'static> = &|_| Ok(());

#[derive(Clone, Copy)]
struct Probe<'a> {
    /// The index in the caller's list.
    index: usize,
    key: &'a [u8],
    /// The LSN of the visible version, if the caller knows it.
    known_lsn: Option<Lsn>,
}

#[derive(Clone)]
struct Match {
    lsn: Lsn,
    location: RowLocation,
    /// Empty unless the search needs rows.
    row: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// The keys are expected to exist.
    Rows,
    /// The keys are expected to exist, and only their LSNs are read.
    Locations,
    /// The keys are expected to be absent, as when they are about to be inserted.
    Existence,
}

#[derive(Clone, Copy)]
struct Search<'a> {
    view: &'a View,
    purpose: Purpose,
    /// If so, a filter is worth a round trip, and values are not fetched before the key is found.
    expects_absence: bool,
    reserve_memory: ReserveMemory<'a>,
}

type ProbesByFile<'a> = foldhash::HashMap<FileId, (&'a DataFile, Vec<Probe<'a>>)>;
/// Matches with the indexes of their probes.
type Matches = Vec<(usize, Match)>;

impl View {
    /// Returns the visible version of each key.
    pub async fn get_rows(&self, table: TableId, keys: &[Bytes]) -> Result<Vec<Option<RowVersion>>> {
        let rows = self.get_rows_with_locations(table, keys, NO_RESERVATION).await?;
        Ok(rows.into_iter().map(|row| Some(row?.0)).collect())
    }

    /// Like [`Self::get_rows`]. A location may be in a history file.
    ///
    /// `reserve_memory` receives the estimated size of each set of rows before it is fetched. Its error ends the read.
    pub async fn get_rows_with_locations(
        &self,
        table: TableId,
        keys: &[Bytes],
        reserve_memory: ReserveMemory<'_>,
    ) -> Result<Vec<Option<(RowVersion, RowLocation)>>> {
        if let [key] = keys {
            self.prefetch_from_next_partitions(table, key);
        }
        let matches = self
            .find_matches(table, keys.iter().map(|key| (key, None)).collect(), Purpose::Rows, reserve_memory)
            .await?;
        Ok(matches
            .into_iter()
            .map(|found| found.map(|Match { lsn, row, location }| (RowVersion { lsn, row }, location)))
            .collect())
    }

    fn prefetch_from_next_partitions(&self, table: TableId, key: &Bytes) {
        let Some(partitions) = self.predict_next_partitions(table, &KeyRange::for_key(key)) else { return };
        let read_row = |partition| {
            let view = self.clone();
            let key = key.clone();
            async move { view.find_matches(partition, vec![(&key, None)], Purpose::Rows, NO_RESERVATION).await }
        };
        spawn_prefetches(partitions.into_iter().map(read_row).collect());
    }

    /// Returns the LSN of the visible version of each key, without reading the rows.
    pub async fn get_versions(&self, table: TableId, keys: &[Bytes]) -> Result<Vec<Option<Lsn>>> {
        let matches = self
            .find_matches(table, keys.iter().map(|key| (key, None)).collect(), Purpose::Existence, NO_RESERVATION)
            .await?;
        Ok(matches.into_iter().map(|found| Some(found?.lsn)).collect())
    }

    /// Returns the location of the visible version of each key. A key that comes with an LSN matches only that
    /// version, which the caller must know to be visible: its deletes are not read.
    pub async fn locate_rows(&self, table: TableId, keys: &[(Bytes, Option<Lsn>)]) -> Result<Vec<Option<RowLocation>>> {
        let matches = self
            .find_matches(
                table,
                keys.iter().map(|(key, lsn)| (key, *lsn)).collect(),
                Purpose::Locations,
                NO_RESERVATION,
            )
            .await?;
        Ok(matches.into_iter().map(|found| Some(found?.location)).collect())
    }

    /// Like [`Self::locate_rows`] for one file and the `keys` with `indexes`, which must be within its bounds.
    pub(super) async fn locate_in_file(
        &self,
        file: &DataFile,
        keys: &[(Bytes, Option<Lsn>)],
        indexes: impl Iterator<Item = usize>,
    ) -> Result<Vec<(usize, RowLocation)>> {
        let probes = indexes.map(|index| Probe { index, key: &keys[index].0, known_lsn: keys[index].1 }).collect();
        let search =
            Search { view: self, purpose: Purpose::Locations, expects_absence: false, reserve_memory: NO_RESERVATION };
        let matches = search.search_file(file, probes).await?;
        Ok(matches.into_iter().map(|(index, found)| (index, found.location)).collect())
    }

    pub(super) fn may_hold_version(&self, file: &DataFile, known_lsn: Option<Lsn>) -> bool {
        self.needs_file(file) && known_lsn.is_none_or(|lsn| (file.info.min_lsn..=file.info.max_lsn).contains(&lsn))
    }

    async fn find_matches<'a>(
        &'a self,
        table: TableId,
        keys: Vec<(&'a Bytes, Option<Lsn>)>,
        purpose: Purpose,
        reserve_memory: ReserveMemory<'a>,
    ) -> Result<Vec<Option<Match>>> {
        let mut matches = vec![None; keys.len()];
        let Some(files) = self.get_table_files(table) else { return Ok(matches) };
        self.get_reader().add_probed_shards(keys.iter().map(|(key, _)| &key[..]));
        let [mut smaller_files, mut largest_files, mut rewrite_files, mut deferred_files] =
            <[ProbesByFile; 4]>::default();
        let mut last_original: Option<(FileId, bool)> = None;
        let mut candidates: Vec<&DataFile> = Vec::new();
        for (index, &(key, known_lsn)) in keys.iter().enumerate() {
            files.visit_files_containing(key, |file| {
                if self.may_hold_version(file, known_lsn) {
                    candidates.push(file);
                }
            });
            let probe = Probe { index, key, known_lsn };
            let original = candidates.iter().filter(|file| !file.is_rewrite).max_by_key(|file| file.info.row_count);
            if let Some(original) = original
                && purpose == Purpose::Rows
                && candidates.iter().any(|file| file.is_rewrite)
            {
                last_original.take_if(|(id, _)| *id != original.get_id());
                let (_, is_read_first) =
                    *last_original.get_or_insert_with(|| (original.get_id(), is_read_before_rewrites(original, files)));
                let target = if is_read_first { &mut deferred_files } else { &mut rewrite_files };
                candidates.extract_if(.., |file| file.is_rewrite).for_each(|file| add_probe(target, file, probe));
            }
            let largest_id = candidates.iter().max_by_key(|file| file.info.row_count).map(|file| file.get_id());
            for file in candidates.drain(..) {
                add_probe(
                    if Some(file.get_id()) == largest_id { &mut largest_files } else { &mut smaller_files },
                    file,
                    probe,
                );
            }
        }
        let search = Search { view: self, purpose, expects_absence: true, reserve_memory };
        if !rewrite_files.is_empty() {
            let (smaller_files, largest_files) = (&mut smaller_files, &mut largest_files);
            Box::pin(search.schedule_rewrite_files(rewrite_files, smaller_files, largest_files, &mut deferred_files))
                .await?;
        }
        let largest_search = Search { expects_absence: purpose == Purpose::Existence, ..search };
        let mut smaller_search = pin!(search.search_files(smaller_files));
        let (smaller_matches, largest_matches) = match poll!(&mut smaller_search) {
            Poll::Ready(smaller_matches) => {
                smaller_matches?.into_iter().for_each(|(index, found)| matches[index] = Some(found));
                remove_matched_probes(&mut largest_files, &matches);
                (Vec::new(), largest_search.search_files(largest_files).await?)
            }
            Poll::Pending => try_join(smaller_search, largest_search.search_files(largest_files)).await?,
        };
        smaller_matches.into_iter().chain(largest_matches).for_each(|(index, found)| matches[index] = Some(found));
        remove_matched_probes(&mut deferred_files, &matches);
        if !deferred_files.is_empty() {
            let deferred_matches = Box::pin(search.search_files(deferred_files)).await?;
            deferred_matches.into_iter().for_each(|(index, found)| matches[index] = Some(found));
        }
        if self.iter_history_files(table).next().is_some() {
            let unmatched = matches.iter_mut().zip(&keys).filter(|(found, _)| found.is_none());
            let searches: Vec<_> = unmatched.map(|(found, key)| self.search_history(table, key.0, found)).collect();
            stream::iter(searches).buffer_unordered(MAX_CONCURRENT_FILES).try_collect::<()>().await?;
        }
        Ok(matches)
    }

    async fn search_history(&self, table: TableId, key: &[u8], found: &mut Option<Match>) -> Result<()> {
        let files = self.iter_history_files(table).cloned().collect();
        let mut batches = self.merge_projected_files(files, KeyRange::for_key(key), Projection::All);
        if let Some(row) = batches.try_next().await?.and_then(|rows| rows.to_rows().pop()) {
            *found = Some(Match { lsn: row.lsn, location: row.location, row: row.row });
        }
        Ok(())
    }
}

impl Search<'_> {
    /// Adds each key that a file of rewrites probably contains to `smaller_files`, and defers its search of the largest
    /// file.
    async fn schedule_rewrite_files<'a>(
        self,
        rewrite_files: ProbesByFile<'a>,
        smaller_files: &mut ProbesByFile<'a>,
        largest_files: &mut ProbesByFile<'a>,
        deferred_files: &mut ProbesByFile<'a>,
    ) -> Result<()> {
        let (files, classifications): (Vec<_>, Vec<_>) =
            rewrite_files.into_values().map(|(file, probes)| (file, self.classify_probes(file, probes))).unzip();
        let mut rewritten_indexes = foldhash::HashSet::default();
        for (file, [probable, possible]) in files.into_iter().zip(try_join_all(classifications).await?) {
            rewritten_indexes.extend(probable.iter().map(|probe| probe.index));
            probable.into_iter().for_each(|probe| add_probe(smaller_files, file, probe));
            possible.into_iter().for_each(|probe| add_probe(deferred_files, file, probe));
        }
        largest_files.retain(|_, (file, probes)| {
            let rewritten_probes = probes.extract_if(.., |probe| rewritten_indexes.contains(&probe.index));
            rewritten_probes.for_each(|probe| add_probe(deferred_files, file, probe));
            !probes.is_empty()
        });
        Ok(())
    }

    async fn search_files(self, files: ProbesByFile<'_>) -> Result<Matches> {
        let searches = files.into_values().map(|(file, probes)| self.search_file(file, probes));
        collect_matches(searches.collect(), MAX_CONCURRENT_FILES).await
    }

    /// Returns the probes whose keys `group` may contain, and whether its filter was used. A large filter costs more to
    /// fetch than a key page, so it pays off only if it stays in memory or on the disk.
    async fn filter_probes<'key>(
        self,
        file: &DataFile,
        group: &RowGroup,
        probes: &[Probe<'key>],
    ) -> Result<(Vec<Probe<'key>>, bool)> {
        let probes = &probes[..probes.partition_point(|probe| probe.key <= group.max_key)];
        let Some(extent) = group.key_filter.filter(|_| !probes.is_empty()) else { return Ok((probes.to_vec(), false)) };
        let reader = self.view.get_reader();
        let filter = StoredFilter { reader, file: &file.info, extent, layout: group.filter_layout };
        let keys: Vec<_> = probes.iter().map(|probe| probe.key).collect();
        let table_files = self.view.get_table_files(file.info.name.table);
        let table_filter_bytes = table_files.map_or(0, TableFiles::get_live_row_count) as f64
            * f64::from(extent.length)
            / group.row_count as f64;
        let fits_in_memory = extent.length as usize <= MAX_WHOLE_FILTER_BYTES
            || table_filter_bytes as u64 <= reader.get_index_cache_capacity() / 2;
        let fits_on_disk = group.filter_layout != FilterLayout::Whole && reader.get_disk_cache().is_some();
        let is_loaded = self.expects_absence && fits_in_memory;
        let results =
            if is_loaded { Some(filter.probe_in_memory(&keys).await?) } else { filter.probe_locally(&keys).await };
        let results = match results {
            Some(results) => results,
            None if self.expects_absence && fits_on_disk => Box::pin(filter.probe_and_store_slices(&keys)).await?,
            None => return Ok((probes.to_vec(), false)),
        };
        Ok((
            probes.iter().zip(results).filter_map(|(probe, may_contain)| may_contain.then_some(*probe)).collect(),
            true,
        ))
    }

    /// Without a request, splits `probes` into those that `file` probably contains and those that it may contain.
    async fn classify_probes<'key>(
        self,
        file: &DataFile,
        mut probes: Vec<Probe<'key>>,
    ) -> Result<[Vec<Probe<'key>>; 2]> {
        let Some(directory) = self.view.get_reader().get_cached_directory(&file.info) else {
            return Ok([Vec::new(), probes]);
        };
        probes.sort_by_key(|probe| probe.key);
        let groups: Vec<_> = split_probes(&probes, &directory.row_groups, |group| &group.min_key).collect();
        let [mut probable, mut possible] = [Vec::new(), Vec::new()];
        for (index, probes) in groups {
            let local_search = Self { expects_absence: false, ..self };
            let (remaining, is_filtered) =
                local_search.filter_probes(file, &directory.row_groups[index], probes).await?;
            if is_filtered { &mut probable } else { &mut possible }.extend(remaining);
        }
        Ok([probable, possible])
    }

    async fn search_file(self, file: &DataFile, mut probes: Vec<Probe<'_>>) -> Result<Matches> {
        let directory = self.view.get_reader().load_directory(&file.info).await?;
        probes.sort_by_key(|probe| probe.key);
        let searches = split_probes(&probes, &directory.row_groups, |group| &group.min_key)
            .map(|(index, probes)| self.search_row_group(file, &directory, index, probes));
        collect_matches(searches.collect(), MAX_CONCURRENT_ROW_GROUPS).await
    }

    async fn search_row_group(
        mut self,
        file: &DataFile,
        directory: &Arc<Directory>,
        group_index: usize,
        probes: &[Probe<'_>],
    ) -> Result<Matches> {
        let (mut probes, is_filtered) = self.filter_probes(file, &directory.row_groups[group_index], probes).await?;
        // A key that passes a filter is nearly always there.
        self.expects_absence &= !is_filtered || self.purpose == Purpose::Existence;
        if probes.is_empty() {
            return Ok(Vec::new());
        }
        let access = match self.purpose {
            Purpose::Rows => Access::Lookup,
            Purpose::Locations if probes.len() <= MAX_SPARSE_PROBE_COUNT => Access::Lookup,
            _ => Access::Scan,
        };
        let mut matches = Vec::new();
        if let Some(blocks) = BlockReader::open(self.view, &file.info, directory, group_index)
            && access == Access::Lookup
        {
            let row_bytes = directory.row_groups[group_index].estimate_row_bytes(&file.info) as usize;
            probes = self.search_blocks(blocks, file.get_id(), row_bytes, &probes, &mut matches).await?;
            if probes.is_empty() {
                return Ok(matches);
            }
        }
        let group =
            Box::pin(RowGroupReader::open(self.view.get_reader(), &file.info, directory, group_index, access)).await?;
        let key_pages: Vec<_> = split_probes(&probes, &group.page_index.first_keys, |key| key).collect();
        for chunk in key_pages.chunks(MAX_KEY_PAGES_PER_ROUND) {
            matches.append(&mut Box::pin(self.search_key_pages(&group, chunk)).await?);
        }
        Ok(matches)
    }

    /// Returns the probes whose blocks are omitted.
    async fn search_blocks<'key>(
        self,
        blocks: BlockReader<'_>,
        file: FileId,
        row_bytes: usize,
        probes: &[Probe<'key>],
        matches: &mut Matches,
    ) -> Result<Vec<Probe<'key>>> {
        let mut remaining_probes = Vec::new();
        for probes in probes.chunks(MAX_BLOCK_PROBES_PER_ROUND) {
            if !self.expects_absence {
                (self.reserve_memory)(probes.len() * row_bytes)?;
            }
            let (keys, match_count) = (Vec::from_iter(probes.iter().map(|probe| probe.key)), matches.len());
            for (probe, result) in probes.iter().zip(blocks.search_keys(&keys, self.purpose == Purpose::Rows).await?) {
                match result {
                    KeySearch::Found { lsn, position, row } if self.accepts_lsn(probe, lsn) => {
                        matches.push((probe.index, Match { lsn, location: RowLocation { file, position }, row }));
                    }
                    KeySearch::Unknown => remaining_probes.push(*probe),
                    _ => {}
                }
            }
            if self.expects_absence {
                (self.reserve_memory)((matches.len() - match_count) * row_bytes)?;
            }
        }
        Ok(remaining_probes)
    }

    fn accepts_lsn(self, probe: &Probe<'_>, lsn: Lsn) -> bool {
        lsn <= self.view.get_lsn() && probe.known_lsn.is_none_or(|known_lsn| known_lsn == lsn)
    }

    async fn search_key_pages(
        self,
        group: &RowGroupReader,
        probes_by_page: &[(usize, &[Probe<'_>])],
    ) -> Result<Matches> {
        let lsn_column = group.directory.get_column_index(HiddenColumn::Lsn);
        let columns =
            if self.purpose == Purpose::Rows { 0..group.directory.columns.len() } else { lsn_column..lsn_column + 1 };
        let columns: Vec<_> = columns.collect();
        let key_pages: Vec<_> = probes_by_page.iter().map(|entry| entry.0).collect();
        let unknown_ranges: Vec<_> = probes_by_page
            .iter()
            .filter(|(_, probes)| probes.iter().any(|probe| probe.known_lsn.is_none()))
            .map(|&(page, _)| group.to_positions(&group.get_key_page_rows(page..page + 1)))
            .collect();
        let read_deletes = || self.view.read_deleted_positions(group.file.name, &unknown_ranges);
        let reserve_rows = |row_count: usize| (self.reserve_memory)(row_count * group.estimate_row_bytes() as usize);
        let (mut pages, deleted_positions) = if self.expects_absence {
            (group.load_key_pages(&key_pages, &[]).await?, None)
        } else {
            reserve_rows(probes_by_page.iter().map(|(_, probes)| probes.len()).sum())?;
            try_join(group.load_key_pages(&key_pages, &columns), read_deletes().map_ok(Some)).await?
        };

        let mut hits = Vec::new();
        for &(page, probes) in probes_by_page {
            let id = (group.get_key_column(), page);
            let (keys, first_row) = (pages[&id].as_binary_view(), group.get_page(id).first_row as usize);
            hits.extend(probes.iter().filter_map(|probe| Some((probe, first_row + find_key(keys, probe.key)?))));
        }
        let deleted_positions = match deleted_positions {
            None if !hits.is_empty() => read_deletes().await?,
            positions => positions.unwrap_or_default(),
        };
        let first_position = group.get_row_group().first_position;
        hits.retain(|&(_, row)| deleted_positions.binary_search(&(first_position + row as u64)).is_err());

        if self.expects_absence {
            reserve_rows(hits.len())?;
        }
        // Hits ascend, so those that share all their pages are adjacent.
        let mut runs = Vec::new();
        let mut remaining_hits = &hits[..];
        while let Some(&(_, row)) = remaining_hits.first() {
            let ids: Vec<_> = group.iter_pages(&columns, row..row + 1).collect();
            let end_row = ids.iter().map(|&id| group.get_page(id).get_rows().end).min().expect("LSNs are never null");
            let hit_count = remaining_hits.partition_point(|&(_, row)| row < end_row);
            runs.extend(remaining_hits.split_off(..hit_count).map(|run| (ids, run)));
        }
        let needed: Vec<_> = runs.iter().flat_map(|(ids, _)| ids).copied().collect();
        group.load_pages(needed, &mut pages).await?;
        let mut matches = Vec::with_capacity(hits.len());
        for (ids, run) in runs {
            self.append_matches(group, &pages, &ids, run, &mut matches)?;
        }
        Ok(matches)
    }

    /// `hits` are probes with the rows of their keys, all of which lie in the pages `ids`.
    fn append_matches(
        self,
        group: &RowGroupReader,
        pages: &DecodedPages,
        ids: &[PageId],
        hits: &[(&Probe<'_>, usize)],
        matches: &mut Matches,
    ) -> Result<()> {
        let directory = &group.directory;
        let mut readers = vec![(ValueReader::NULL, 0); directory.columns.len()];
        for &id in ids {
            readers[id.0] = (ValueReader::new(&pages[&id]), group.get_page(id).first_row as usize);
        }
        let mut buffer = Vec::new();
        for &(probe, row) in hits {
            let get_value = |column: usize| readers[column].0.get_value(row - readers[column].1);
            let Value::Int(lsn) = get_value(directory.get_column_index(HiddenColumn::Lsn)) else {
                return Err(group.convert_error("a row has no LSN"));
            };
            // The file of a bulk job stores LSN 0.
            let lsn = Lsn(lsn as u64).max(group.file.min_lsn);
            if !self.accepts_lsn(probe, lsn) {
                continue;
            }
            buffer.clear();
            if self.purpose == Purpose::Rows {
                buffer.reserve(256);
                let exceptional = get_value(directory.get_column_index(HiddenColumn::Exceptional));
                encode_row((0..directory.value_column_count).map(get_value), exceptional, |_| true, &mut buffer)?;
            }
            let location = RowLocation { file: group.file.name.id, position: group.to_positions(&(row..row)).start };
            matches.push((probe.index, Match { lsn, location, row: Bytes::copy_from_slice(&buffer) }));
        }
        Ok(())
    }
}

/// Returns whether a row of `file` takes one request, and has rarely been rewritten.
fn is_read_before_rewrites(file: &DataFile, files: &TableFiles) -> bool {
    matches!(file.lookup_sections, LookupSections::RowBlocks { index_bytes: 1.., .. })
        && files.get_delete_count(file.get_id()) <= file.info.row_count / FEW_DELETES_DIVISOR
}

fn add_probe<'a>(files: &mut ProbesByFile<'a>, file: &'a DataFile, probe: Probe<'a>) {
    files.entry(file.get_id()).or_insert((file, Vec::new())).1.push(probe);
}

fn remove_matched_probes(files: &mut ProbesByFile<'_>, matches: &[Option<Match>]) {
    files.retain(|_, (_, probes)| {
        probes.retain(|probe| matches[probe.index].is_none());
        !probes.is_empty()
    });
}

async fn collect_matches(searches: Vec<impl Future<Output = Result<Matches>>>, concurrency: usize) -> Result<Matches> {
    if searches.len() <= concurrency {
        let mut results = try_join_all(searches).await?.into_iter();
        let mut matches = results.next().unwrap_or_default();
        matches.extend(results.flatten());
        return Ok(matches);
    }
    stream::iter(searches).buffer_unordered(concurrency).try_concat().await
}

/// Assigns sorted probes to the last of `parts` that starts at or below their key, and returns each part's index with
/// its probes. No probe may be below the first part.
fn split_probes<'a, 'key, T>(
    mut probes: &'a [Probe<'key>],
    parts: &'a [T],
    get_first_key: fn(&T) -> &[u8],
) -> impl Iterator<Item = (usize, &'a [Probe<'key>])> {
    std::iter::from_fn(move || {
        let key = probes.first()?.key;
        let next_index = parts.partition_point(|part| get_first_key(part) <= key);
        let end_key = parts.get(next_index).map(get_first_key);
        let probe_count = probes.partition_point(|probe| end_key.is_none_or(|end_key| probe.key < end_key));
        Some((next_index - 1, probes.split_off(..probe_count)?))
    })
}
