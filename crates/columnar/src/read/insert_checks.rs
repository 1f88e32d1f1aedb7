//! Shows that a key is absent without a request, so that inserts do not wait for the object store.

use std::sync::Arc;

use arrow::array::AsArray;
use futures::future::try_join_all;
use waterline_types::{Direction, KeyRange, Lsn, Result, TableId};

use super::View;
use super::row_group::{Access, RowGroupReader, find_key};
use crate::DataFile;
use crate::format::key_filter::get_filter_size;
use crate::format::schema::HiddenColumn;

/// Sequences hand out cached blocks, so a new key can be this far below the greatest one.
const PREFETCH_ROW_COUNT: u64 = 2 << 20;
const MAX_PREFETCH_FILE_COUNT: usize = 64;
/// For a row group with larger key pages only the filter is prefetched.
const MAX_PREFETCH_KEY_BYTES: u64 = 2 << 20;

/// What the manifest tells of the greatest keys of a table.
pub struct GreatestKeys {
    /// The last commit that inserted one.
    pub insert_lsn: Lsn,
    /// An estimate of the size of their filters and key pages, if the keys are incompressible.
    pub max_bytes: u64,
}

impl View {
    /// Returns false if key bounds and cached filters and pages show that `key` has no visible version. Does no I/O.
    pub fn may_contain_key(&self, table: TableId, key: &[u8]) -> bool {
        let Some(files) = self.get_table_files(table) else { return false };
        let mut is_possible = self.iter_history_files(table).any(|file| file.min_key <= key && file.max_key >= key);
        files.visit_files_containing(key, |file| {
            is_possible = is_possible || self.needs_file(file) && self.check_cached_file(file, key).unwrap_or(true);
        });
        is_possible
    }

    /// Returns whether a file with visible rows overlaps `range`. Does no I/O.
    pub fn has_rows_in_range(&self, table: TableId, range: &KeyRange) -> bool {
        self.get_table_files(table).is_some_and(|files| {
            files.iter_overlapping_files(range.clone(), Direction::Forward).any(|file| self.needs_file(&file))
        })
    }

    /// Returns whether `file` may contain `key`, or `None` if the cache does not tell.
    pub(super) fn check_cached_file(&self, file: &DataFile, key: &[u8]) -> Option<bool> {
        let (reader, file) = (self.get_reader(), &file.info);
        let directory = reader.get_cached_directory(file)?;
        let Some(group) = directory.find_row_group(key).map(|index| &directory.row_groups[index]) else {
            return Some(false);
        };
        let filter = group.key_filter.and_then(|extent| reader.get_cached_extent(file, extent));
        if filter.is_some_and(|filter| !group.filter_layout.may_contain_key(&filter, key)) {
            return Some(false);
        }
        let keys = [group.page_index].into_iter().chain(group.lookup_index).find_map(|extent| {
            let index = reader.get_cached_page_index(file, extent)?;
            reader.get_cached_page(
                file,
                &index,
                (directory.get_column_index(HiddenColumn::Key), index.find_key_page(key)),
            )
        })?;
        Some(find_key(keys.as_binary_view(), key).is_some())
    }

    /// Does no I/O.
    pub fn describe_greatest_keys(&self, table: TableId) -> GreatestKeys {
        let mut keys = GreatestKeys { insert_lsn: Lsn::ZERO, max_bytes: 0 };
        for (file, row_count) in self.list_greatest_key_files(table) {
            if !file.is_rewrite {
                keys.insert_lsn = keys.insert_lsn.max(file.info.max_lsn);
            }
            keys.max_bytes +=
                file.info.size_bytes.min(get_filter_size(row_count as usize) as u64 + MAX_PREFETCH_KEY_BYTES);
        }
        keys
    }

    /// Caches the filters and key pages that cover the greatest keys of `table`, and returns their size. Afterwards
    /// [`get_versions`](Self::get_versions) needs no request for an absent key among them. Cheap if they are cached.
    pub async fn prefetch_greatest_keys(&self, table: TableId) -> Result<u64> {
        let files = self.list_greatest_key_files(table);
        let prefetches = files.iter().map(|(file, row_count)| self.prefetch_last_keys(file, *row_count));
        Ok(try_join_all(prefetches).await?.into_iter().sum())
    }

    /// Returns the files with the greatest keys of `table`, each with the number of those keys.
    fn list_greatest_key_files(&self, table: TableId) -> Vec<(Arc<DataFile>, u64)> {
        let Some(files) = self.get_table_files(table) else { return Vec::new() };
        let files =
            files.iter_overlapping_files(KeyRange::ALL, Direction::Backward).filter(|file| self.needs_file(file));
        let mut remaining_row_count = PREFETCH_ROW_COUNT;
        let mut selected_files = Vec::new();
        for file in files.take(MAX_PREFETCH_FILE_COUNT) {
            let row_count = remaining_row_count.min(file.info.row_count);
            // A rewrite file spans old keys too, so its rows do not count as the greatest.
            remaining_row_count -= if file.is_rewrite { 0 } else { row_count };
            selected_files.push((file, row_count));
            if remaining_row_count == 0 {
                break;
            }
        }
        selected_files
    }

    async fn prefetch_last_keys(&self, file: &DataFile, row_count: u64) -> Result<u64> {
        let (reader, file) = (self.get_reader(), &file.info);
        let directory = reader.load_directory(file).await?;
        let mut byte_count = directory.estimate_memory_bytes() as u64;
        for (index, row_group) in directory.row_groups.iter().enumerate().rev() {
            if let Some(extent) = row_group.key_filter {
                byte_count += reader.load_key_filter(file, extent).await?.len() as u64;
            }
            let group = RowGroupReader::open(reader, file, &directory, index, Access::Scan).await?;
            let (columns, rows) = ([group.get_key_column()], 0..row_group.row_count);
            byte_count += group.page_index.estimate_memory_bytes() as u64;
            let key_bytes = group.get_stored_bytes(&columns, rows.clone());
            if key_bytes <= MAX_PREFETCH_KEY_BYTES {
                byte_count += key_bytes;
                let extents = group.iter_pages(&columns, rows).map(|id| group.get_page(id).extent).collect();
                reader.prefetch_key_pages(file, extents).await?;
            }
            if row_group.first_position + row_count <= file.row_count {
                break;
            }
        }
        Ok(byte_count)
    }
}
