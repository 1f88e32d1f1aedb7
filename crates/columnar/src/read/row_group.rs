//! Reads the pages of one row group: through the cache for look-ups, and around it for scans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, make_view, new_null_array};
use bytes::Bytes;
use waterline_types::{Direction, Error, KeyRange, Result, error};

use super::FileReader;
use super::disk_cache::Content;
use crate::format::decode::ColumnDecoder;
use crate::format::directory::{Directory, Page, PageId, PageIndex, RowGroup, find_page_in_set};
use crate::format::schema::{HiddenColumn, get_arrow_type};
use crate::{FileInfo, FileKind};

/// Value pages up to this size are fetched together with their key page, before the row is known.
const MAX_SPECULATIVE_BYTES: u64 = 1 << 20;

pub(super) type DecodedPages = BTreeMap<PageId, ArrayRef>;

/// Selects one of a row group's two page indexes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// For all columns of a few rows.
    Lookup,
    /// For many rows.
    Scan,
}

#[derive(Clone)]
pub(super) struct RowGroupReader {
    pub reader: FileReader,
    pub file: FileInfo,
    pub directory: Arc<Directory>,
    pub page_index: Arc<PageIndex>,
    group_index: usize,
    access: Access,
}

impl RowGroupReader {
    pub async fn open(
        reader: &FileReader,
        file: &FileInfo,
        directory: &Arc<Directory>,
        index: usize,
        access: Access,
    ) -> Result<Self> {
        let group = &directory.row_groups[index];
        let extent = group.lookup_index.filter(|_| access == Access::Lookup).unwrap_or(group.page_index);
        let page_index = reader.load_page_index(file, extent).await?;
        Ok(Self {
            reader: reader.clone(),
            file: file.clone(),
            directory: directory.clone(),
            page_index,
            group_index: index,
            access,
        })
    }

    pub async fn set_access(&mut self, access: Access) -> Result<()> {
        if access != self.access {
            *self = Self::open(&self.reader, &self.file, &self.directory, self.group_index, access).await?;
        }
        Ok(())
    }

    pub fn get_row_group(&self) -> &RowGroup {
        &self.directory.row_groups[self.group_index]
    }

    pub fn get_key_column(&self) -> usize {
        self.directory.get_column_index(HiddenColumn::Key)
    }

    pub fn get_page(&self, (column, page): PageId) -> &Page {
        &self.page_index.get_pages(column)[page]
    }

    pub fn find_key_pages(&self, range: &KeyRange) -> Range<usize> {
        self.page_index.find_key_pages(range, self.file.name.kind != FileKind::History)
    }

    /// Returns the rows of a non-empty run of key pages.
    pub fn get_key_page_rows(&self, key_pages: Range<usize>) -> Range<usize> {
        let pages = &self.page_index.columns[self.get_key_column()].pages;
        pages[key_pages.start].get_rows().start..pages[key_pages.end - 1].get_rows().end
    }

    /// Returns the key page that holds the first of `rows` in `direction`, and all its rows. `rows` must not be empty.
    pub fn find_first_key_page(&self, rows: &Range<usize>, direction: Direction) -> (usize, Range<usize>) {
        let key_pages = self.page_index.find_pages(self.get_key_column(), rows);
        let key_page = if direction == Direction::Forward { key_pages.start } else { key_pages.end - 1 };
        (key_page, self.get_key_page_rows(key_page..key_page + 1))
    }

    /// Returns the rows of the key pages that may hold keys in `range`.
    pub fn find_candidate_rows(&self, range: &KeyRange) -> Range<usize> {
        let key_pages = self.find_key_pages(range);
        if key_pages.is_empty() { 0..0 } else { self.get_key_page_rows(key_pages) }
    }

    /// Converts rows of the row group to positions in the file.
    pub fn to_positions(&self, rows: &Range<usize>) -> Range<u64> {
        let first_position = self.get_row_group().first_position;
        first_position + rows.start as u64..first_position + rows.end as u64
    }

    /// Returns the pages of `columns` that hold `rows`.
    pub fn iter_pages<'a>(&'a self, columns: &'a [usize], rows: Range<usize>) -> impl Iterator<Item = PageId> + 'a {
        columns
            .iter()
            .flat_map(move |&column| self.page_index.find_pages(column, &rows).map(move |page| (column, page)))
    }

    pub fn get_stored_bytes(&self, columns: &[usize], rows: Range<usize>) -> u64 {
        let is_in_sets = |column: usize| self.page_index.columns[column].index_in_set.is_some();
        let first_set_column = columns.iter().copied().find(|&column| is_in_sets(column));
        let ids = self.iter_pages(columns, rows).filter(|id| !is_in_sets(id.0) || Some(id.0) == first_set_column);
        ids.map(|id| u64::from(self.get_page(id).extent.length)).sum()
    }

    /// Returns how many average rows take `size_bytes` once they are decoded: at least one, and a power of two.
    pub fn count_rows_within(&self, size_bytes: u64) -> usize {
        1 << (size_bytes / self.estimate_row_bytes()).max(1).ilog2()
    }

    pub fn estimate_row_bytes(&self) -> u64 {
        self.get_row_group().estimate_row_bytes(&self.file)
    }

    /// Returns the first of `rows` in `direction`: at most `max_row_count`, a power of two, and about `max_bytes` of
    /// `columns`. They end at a multiple of a power of two, as most pages do.
    pub fn limit_rows(
        &self,
        rows: &Range<usize>,
        direction: Direction,
        columns: &[usize],
        max_row_count: usize,
        max_bytes: u64,
    ) -> Range<usize> {
        let select_rows = |count: usize| match direction {
            _ if rows.len() <= count => rows.clone(),
            Direction::Forward => rows.start..(rows.start + 1).next_multiple_of(count),
            Direction::Backward => (rows.end - 1) / count * count..rows.end,
        };
        let mut selected = select_rows(max_row_count);
        let mut stored_bytes = self.get_stored_bytes(columns, selected.clone());
        while stored_bytes > max_bytes && selected.len() > 1 {
            let fewer = select_rows(1 << (selected.len() - 1).ilog2());
            let fewer_bytes = self.get_stored_bytes(columns, fewer.clone());
            // Part of a page costs as much as all of it.
            if fewer.len() * 2 <= selected.len() && fewer_bytes > stored_bytes / 4 * 3 {
                break;
            }
            selected = fewer;
            stored_bytes = fewer_bytes;
        }
        selected
    }

    /// Loads key pages. One that is not cached takes along its rows' pages of `columns`, which saves a second round.
    pub async fn load_key_pages(&self, key_pages: &[usize], columns: &[usize]) -> Result<DecodedPages> {
        let mut pages = DecodedPages::new();
        let mut needed = BTreeSet::new();
        for id in key_pages.iter().map(|&page| (self.get_key_column(), page)) {
            let page = self.get_page(id);
            if let Some(array) = self.reader.get_cached_page(&self.file, &self.page_index, id) {
                pages.insert(id, array);
                continue;
            }
            needed.insert(id);
            if self.get_stored_bytes(columns, page.get_rows()) <= MAX_SPECULATIVE_BYTES
                && page.row_count as usize <= self.count_rows_within(8 * MAX_SPECULATIVE_BYTES)
            {
                needed.extend(self.iter_pages(columns, page.get_rows()));
            }
        }
        self.load_pages(needed, &mut pages).await?;
        Ok(pages)
    }

    /// Adds the pages `needed` to `pages`, from the cache or with one round of requests.
    pub async fn load_pages(&self, needed: impl IntoIterator<Item = PageId>, pages: &mut DecodedPages) -> Result<()> {
        let mut missing = BTreeSet::new();
        for id in needed {
            if pages.contains_key(&id) || missing.contains(&id) {
                continue;
            }
            let extent = self.get_page(id).extent;
            if let Some(array) = self.reader.get_cached_page(&self.file, &self.page_index, id) {
                pages.insert(id, array);
            } else if let Some(bytes) = self.reader.get_cached_extent(&self.file, extent) {
                pages.insert(id, self.decode_page(id, bytes)?);
            } else {
                missing.insert(id);
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        metrics::counter!("waterline_column_page_misses_total").increment(missing.len() as u64);
        let mut extents: Vec<_> = missing.iter().map(|&id| self.get_page(id).extent).collect();
        extents.sort_unstable_by_key(|extent| extent.offset);
        extents.dedup();
        let buffers = Box::pin(self.reader.load_extents(&self.file, &extents, Content::Pages)).await?;
        for id in missing {
            let index = extents.partition_point(|extent| extent.offset < self.get_page(id).extent.offset);
            pages.insert(id, self.decode_page(id, buffers[index].clone())?);
        }
        Ok(())
    }

    /// Also adds the result to the cache.
    fn decode_page(&self, id: PageId, mut bytes: Bytes) -> Result<ArrayRef> {
        if let Some(index) = self.page_index.columns[id.0].index_in_set {
            let page = find_page_in_set(&bytes, index).ok_or_else(|| self.convert_error("a page set is too short"))?;
            bytes = bytes.slice_ref(page);
        }
        let page = self.get_page(id);
        let row_count = page.row_count as usize;
        let decoded = self.create_decoder(id.0, &[bytes], 0..row_count, row_count)?.decode_array(row_count);
        let mut array = decoded.map_err(|cause| self.convert_error(cause))?;
        array.shrink_to_fit();
        self.reader.insert_page(&self.file, &self.page_index, id, array.clone());
        Ok(array)
    }

    /// Returns `rows` of `column` from `pages`, which must hold them.
    pub fn slice_column(&self, pages: &DecodedPages, column: usize, rows: &Range<usize>) -> Result<ArrayRef> {
        let slice_page = |id: PageId| {
            let page_rows = self.get_page(id).get_rows();
            let start = rows.start.max(page_rows.start);
            pages[&id].slice(start - page_rows.start, rows.end.min(page_rows.end) - start)
        };
        let mut slices: Vec<_> = self.iter_pages(&[column], rows.clone()).map(slice_page).collect();
        match slices.len() {
            0 => Ok(new_null_array(&get_arrow_type(self.directory.columns[column].column_type), rows.len())),
            1 => Ok(slices.remove(0)),
            _ => arrow::compute::concat(&slices.iter().map(AsRef::as_ref).collect::<Vec<_>>())
                .map_err(|cause| self.convert_error(cause)),
        }
    }

    /// Returns the rows of a loaded key page whose keys are in `range`.
    pub fn find_rows(&self, pages: &DecodedPages, key_page: usize, range: &KeyRange) -> Range<usize> {
        let id = (self.get_key_column(), key_page);
        let (keys, first_row) = (pages[&id].as_binary_view(), self.get_page(id).first_row as usize);
        first_row + count_keys_below(keys, &range.start)..first_row + count_keys_below(keys, &range.end)
    }

    /// Fetches `rows` of `columns`, which must ascend, and returns a decoder for each column.
    pub async fn fetch_columns(
        &self,
        columns: &[usize],
        rows: Range<usize>,
        batch_row_count: usize,
        caches_pages: bool,
    ) -> Result<Vec<ColumnDecoder>> {
        assert!(self.page_index.page_sets.is_empty(), "the row group was opened for look-ups");
        let extents: Vec<_> = self.iter_pages(columns, rows.clone()).map(|id| self.get_page(id).extent).collect();
        let buffers = if caches_pages {
            self.reader.load_stored_pages(&self.file, &extents).await?
        } else {
            self.reader.fetch_extents(&self.file, &extents).await?
        };
        let mut unused_buffers = &buffers[..];
        let create_decoder = |&column: &usize| {
            let pages = &self.page_index.get_pages(column)[self.page_index.find_pages(column, &rows)];
            let first_row = pages.first().map_or(0, |page| page.first_row as usize);
            let column_buffers = unused_buffers.split_off(..pages.len()).expect("each page was fetched");
            self.create_decoder(column, column_buffers, rows.start - first_row..rows.end - first_row, batch_row_count)
        };
        columns.iter().map(create_decoder).collect()
    }

    fn create_decoder(
        &self,
        column: usize,
        pages: &[Bytes],
        rows: Range<usize>,
        batch_row_count: usize,
    ) -> Result<ColumnDecoder> {
        let dictionary = &self.page_index.columns[column].dictionary;
        ColumnDecoder::new(self.directory.columns[column], dictionary, pages, rows, batch_row_count)
            .map_err(|cause| self.convert_error(cause))
    }

    pub fn convert_error(&self, cause: impl std::fmt::Display) -> Error {
        error!(Corrupt, "cannot decode row group {} of {}: {cause}", self.group_index, self.file.name)
    }
}

/// `keys` must ascend.
pub(super) fn count_keys_below(keys: &BinaryViewArray, bound: &[u8]) -> usize {
    const MAX_INLINE_BYTES: usize = 12;
    // A view holds a short key itself, and two such keys compare as integers.
    let inline_bound =
        (bound.len() <= MAX_INLINE_BYTES).then(|| BinaryViewArray::inline_key_fast(make_view(bound, 0, 0)));
    let views = keys.views();
    let (mut low, mut high) = (0, views.len());
    while low < high {
        let middle = low.midpoint(high);
        let is_below = match inline_bound {
            Some(bound) if views[middle] as u32 as usize <= MAX_INLINE_BYTES => {
                BinaryViewArray::inline_key_fast(views[middle]) < bound
            }
            _ => keys.value(middle) < bound,
        };
        (low, high) = std::hint::select_unpredictable(is_below, (middle + 1, high), (low, middle));
    }
    low
}

/// Returns the index of `key` in `keys`, which must ascend.
pub(super) fn find_key(keys: &BinaryViewArray, key: &[u8]) -> Option<usize> {
    Some(count_keys_below(keys, key)).filter(|&index| index < keys.len() && keys.value(index) == key)
}
