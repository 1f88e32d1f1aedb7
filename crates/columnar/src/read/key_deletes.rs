//! Key deletes, which a fold writes for the rows that it cannot locate because a file is damaged or missing.
//!
//! A key delete removes the row with its key, if there is one, from each target of its file. The targets are older than
//! the fold and hold one version of a key, so that row is the replaced version, or was deleted before.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use arrow::array::AsArray;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use waterline_types::{ErrorKind, KeyRange, Lsn, Result, TableId};

use super::row_group::{Access, DecodedPages, RowGroupReader, find_key};
use super::{FileReader, View};
use crate::{DataFile, DeleteFile, FileId, FileInfo, FileKind, PositionDelete, RowLocation};

const CONCURRENT_FILE_COUNT: usize = 32;
/// In an outage of the store, the error of the first search is reported after this time.
const HEAD_TIMEOUT: Duration = Duration::from_secs(3);

pub struct LocatedRows {
    pub locations: Vec<Option<RowLocation>>,
    /// The index of a key without a location, and a damaged data file that may hold it. Sorted.
    pub damaged_candidates: Vec<(usize, FileId)>,
}

impl View {
    /// Like [`Self::locate_rows`], but skips each data file that is damaged or missing, or has such a delete file.
    pub async fn locate_readable_rows(&self, table: TableId, keys: &[(Bytes, Option<Lsn>)]) -> Result<LocatedRows> {
        let error = match self.locate_rows(table, keys).await {
            Ok(locations) => return Ok(LocatedRows { locations, damaged_candidates: Vec::new() }),
            Err(error) => error,
        };
        let Some(files) = self.get_table_files(table) else { return Err(error) };
        let mut indexes_by_file = BTreeMap::<_, Vec<_>>::new();
        for (index, (key, known_lsn)) in keys.iter().enumerate() {
            files.visit_files_containing(key, |file| {
                if self.may_hold_version(file, *known_lsn) {
                    indexes_by_file.entry(file.get_id()).or_default().push(index);
                }
            });
        }
        let searches = stream::iter(&indexes_by_file).map(async |(id, indexes)| {
            let file = &files.get_data_files()[id];
            let objects = files.iter_delete_files_for(*id).map(|deletes| &deletes.info).chain([&file.info]);
            for object in objects {
                if !self.get_reader().has_whole_object(object).await.ok_or_else(|| error.clone())? {
                    return Ok(None);
                }
            }
            match self.locate_in_file(file, keys, indexes.iter().copied()).await {
                Err(error) if error.kind == ErrorKind::Corrupt => Ok(None),
                result => result.map(Some),
            }
        });
        let results: Vec<_> = searches.buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
        let (mut locations, mut damaged_candidates) = (vec![None; keys.len()], Vec::new());
        for ((id, indexes), matches) in indexes_by_file.iter().zip(results) {
            match matches {
                Some(matches) => matches.into_iter().for_each(|(index, location)| locations[index] = Some(location)),
                None => damaged_candidates.extend(indexes.iter().map(|&index| (index, *id))),
            }
        }
        damaged_candidates.retain(|&(index, _)| locations[index].is_none());
        damaged_candidates.sort_unstable();
        tracing::warn!(%error, %table, "cannot locate rows in a damaged file");
        Ok(LocatedRows { locations, damaged_candidates })
    }

    /// Returns the deletes in `file`, in order. Those of a key delete file are located in its targets.
    pub async fn read_deletes(&self, file: &DeleteFile) -> Result<Vec<PositionDelete>> {
        if file.info.name.kind != FileKind::KeyDelete {
            return self.get_reader().read_deletes(file).await;
        }
        let convert_entry = |key: &[u8], lsn| Some(((Bytes::copy_from_slice(key), None), lsn));
        let entries = self.get_reader().read_delete_ranges(file, &[KeyRange::ALL], true, convert_entry).await?;
        let (keys, lsns): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        let view_before =
            Self::new(self.get_reader().clone(), self.get_manifest().clone(), Lsn(file.info.min_lsn.0 - 1));
        let mut deletes = Vec::new();
        for (id, _) in &file.targets {
            let files = self.get_table_files(file.info.name.table);
            let Some(target) = files.and_then(|files| files.get_data_files().get(id)) else { continue };
            let start = keys.partition_point(|(key, _)| *key < target.min_key);
            let end = keys.partition_point(|(key, _)| *key <= target.max_key);
            let matches = view_before.locate_in_file(target, &keys, start..end).boxed().await?;
            deletes.extend(matches.into_iter().map(|(index, location)| PositionDelete { location, lsn: lsns[index] }));
        }
        deletes.sort_unstable();
        Ok(deletes)
    }
}

impl FileReader {
    /// Returns whether the object of `file` exists with its recorded size, or `None` if the store fails.
    async fn has_whole_object(&self, file: &FileInfo) -> Option<bool> {
        let (name, size_bytes) = file.get_object();
        match tokio::time::timeout(HEAD_TIMEOUT, self.get_object_store().head(&name.to_path())).await.ok()? {
            Err(object_store::Error::NotFound { .. }) => Some(false),
            result => Some(result.ok()?.size == size_bytes),
        }
    }

    /// Returns the positions within `ranges` of `target` whose keys `delete_files` delete at or below `lsn`.
    pub(super) async fn match_key_deletes(
        &self,
        target: &DataFile,
        delete_files: &[&DeleteFile],
        ranges: &[Range<u64>],
        lsn: Lsn,
    ) -> Result<Vec<u64>> {
        let directory = self.load_directory(&target.info).await?;
        let mut positions = Vec::new();
        for range in ranges {
            for (index, group) in directory.row_groups.iter().enumerate() {
                let [start, end] = [range.start, range.end]
                    .map(|position| position.saturating_sub(group.first_position).min(group.row_count as u64) as usize);
                if start >= end {
                    continue;
                }
                let first_position = group.first_position + start as u64;
                let group = RowGroupReader::open(self, &target.info, &directory, index, Access::Scan).await?;
                let needed: Vec<_> = group.iter_pages(&[group.get_key_column()], start..end).collect();
                let mut pages = DecodedPages::new();
                group.load_pages(needed, &mut pages).await?;
                let keys = group.slice_column(&pages, group.get_key_column(), &(start..end))?;
                let keys = keys.as_binary_view();
                let [first, last] = [0, end - start - 1].map(|row| KeyRange::for_key(keys.value(row)));
                let key_ranges = [KeyRange { start: first.start, end: last.end }];
                let find_row = |key: &[u8], delete_lsn| Some(find_key(keys, key).filter(|_| delete_lsn <= lsn));
                for files in delete_files.chunks(CONCURRENT_FILE_COUNT) {
                    let reads: Vec<_> =
                        files.iter().map(|file| self.read_delete_ranges(file, &key_ranges, true, find_row)).collect();
                    let rows = try_join_all(reads).await?.into_iter().flatten().flatten();
                    positions.extend(rows.map(|row| first_position + row as u64));
                }
            }
        }
        Ok(positions)
    }
}
