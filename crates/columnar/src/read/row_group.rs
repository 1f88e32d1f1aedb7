//! Reads the pages of one row group: through the cache for look-ups, and around it for scans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, make_view, new_null_array};
use bytes::Bytes;
use waterline_types::{Error, KeyRange, Result, error};

use super::FileReader;
use super::decode::ColumnDecoder;
use super::file_reader::coalesce_extents;
use crate::format::directory::{Directory, Page, PageId, PageIndex, RowGroup};
use crate::format::schema::{HiddenColumn, get_arrow_type};
use crate::{Extent, FileInfo, FileKind};

/// Value pages up to this size are fetched together with their key page, before the row is known.
const MAX_SPECULATIVE_BYTES: u64 = 1 << 20;

pub(super) type DecodedPages = BTreeMap<PageId, ArrayRef>;

#[derive(Clone)]
pub(super) struct RowGroupReader {
    pub reader: FileReader,
    pub file: FileInfo,
    pub directory: Arc<Directory>,
    pub page_index: Arc<PageIndex>,
    group_index: usize,
}

impl RowGroupReader {
    pub async fn open(reader: &FileReader, file: &FileInfo, directory: &Arc<Directory>, index: usize) -> Result<Self> {
        let page_index = reader.load_page_index(file, directory.row_groups[index].page_index).await?;
        Ok(Self {
            reader: reader.clone(),
            file: file.clone(),
            directory: directory.clone(),
            page_index,
            group_index: index,
        })
    }

    pub fn get_row_group(&self) -> &RowGroup {
        &self.directory.row_groups[self.group_index]
    }

    pub fn get_key_column(&self) -> usize {
        self.directory.get_column_index(HiddenColumn::Key)
    }

    pub fn get_page(&self, (column, page): PageId) -> &Page {
        &self.page_index.columns[column].pages[page]
    }

    pub fn find_key_pages(&self, range: &KeyRange) -> Range<usize> {
        self.page_index.find_key_pages(range, self.file.name.kind != FileKind::History)
    }

    /// Returns the rows of a non-empty run of key pages.
    pub fn get_key_page_rows(&self, key_pages: Range<usize>) -> Range<usize> {
        let pages = &self.page_index.columns[self.get_key_column()].pages;
        pages[key_pages.start].get_rows().start..pages[key_pages.end - 1].get_rows().end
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
            .flat_map(move |&column| self.page_index.columns[column].find_pages(&rows).map(move |page| (column, page)))
    }

    pub fn get_stored_bytes(&self, columns: &[usize], rows: Range<usize>) -> u64 {
        self.iter_pages(columns, rows).map(|id| u64::from(self.get_page(id).extent.length)).sum()
    }

    /// Loads key pages. One that is not cached takes along its rows' pages of `columns`, which saves a second round.
    pub async fn load_key_pages(&self, key_pages: &[usize], columns: &[usize]) -> Result<DecodedPages> {
        let mut pages = DecodedPages::new();
        let mut needed = BTreeSet::new();
        for id in key_pages.iter().map(|&page| (self.get_key_column(), page)) {
            let page = self.get_page(id);
            if let Some(array) = self.reader.get_cached_page(&self.file, page.extent) {
                pages.insert(id, array);
                continue;
            }
            needed.insert(id);
            if self.get_stored_bytes(columns, page.get_rows()) <= MAX_SPECULATIVE_BYTES {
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
            if let Some(array) = self.reader.get_cached_page(&self.file, extent) {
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
        let (missing, extents) = self.choose_extents(&missing);
        let buffers = Box::pin(self.reader.fetch_extents(&self.file, &extents)).await?;
        for (id, bytes) in missing.into_iter().zip(buffers) {
            pages.insert(id, self.decode_page(id, bytes)?);
        }
        Ok(())
    }

    /// Returns the pages in file order with their extents, which are those of their copies if that takes fewer requests.
    fn choose_extents(&self, ids: &BTreeSet<PageId>) -> (Vec<PageId>, Vec<Extent>) {
        let originals = ids.iter().map(|&id| (id, self.get_page(id).extent)).unzip();
        let mut copies: Vec<_> = ids.iter().map(|&id| (id, self.page_index.get_copy_extent(id))).collect();
        copies.sort_unstable_by_key(|(_, extent)| extent.offset);
        let count_requests = |(_, extents): &(Vec<PageId>, Vec<Extent>)| coalesce_extents(extents).len();
        std::cmp::min_by_key(originals, copies.into_iter().unzip(), count_requests)
    }

    /// Also adds the result to the cache.
    fn decode_page(&self, id: PageId, bytes: Bytes) -> Result<ArrayRef> {
        let page = self.get_page(id);
        let row_count = page.row_count as usize;
        let decoded = self.create_decoder(id.0, &[bytes], 0..row_count, row_count)?.decode_array(row_count);
        let mut array = decoded.map_err(|cause| self.convert_error(cause))?;
        array.shrink_to_fit();
        self.reader.insert_page(&self.file, page.extent, array.clone());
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
        let extents: Vec<_> = self.iter_pages(columns, rows.clone()).map(|id| self.get_page(id).extent).collect();
        let buffers = if caches_pages {
            self.reader.load_stored_pages(&self.file, &extents).await?
        } else {
            self.reader.fetch_extents(&self.file, &extents).await?
        };
        let mut unused_buffers = &buffers[..];
        let create_decoder = |&column: &usize| {
            let column_pages = &self.page_index.columns[column];
            let pages = &column_pages.pages[column_pages.find_pages(&rows)];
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
