//! The sections that locate a file's row groups and pages.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waterline_types::versions::{decode_payload, deserialize_replacing_list, deserialize_since};
use waterline_types::{KeyRange, Result, error, varint};

use super::block_index::RowBlocks;
use super::key_filter::FilterLayout;
use super::schema::{ColumnFormat, HiddenColumn};
use crate::{Extent, FileInfo, Statistics};

/// Only a directory with row blocks has this version, which requires cluster version 6.
const FORMAT_VERSION: u8 = 3;
const VERSION_WITHOUT_BLOCKS: u8 = 2;

pub fn encode_page_index(index: &PageIndex) -> Result<Vec<u8>> {
    Ok(postcard::to_extend(index, vec![VERSION_WITHOUT_BLOCKS])?)
}

pub fn encode_directory(directory: &Directory) -> Result<Vec<u8>> {
    let version = if directory.row_blocks.is_empty() { VERSION_WITHOUT_BLOCKS } else { FORMAT_VERSION };
    Ok(postcard::to_extend(directory, vec![version])?)
}

pub fn decode_section<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes.split_first() {
        Some((&version @ 1..=FORMAT_VERSION, payload)) => Ok(decode_payload(version.into(), payload)?),
        Some((version, _)) => Err(error!(Unsupported, "column file format {version} is not 1 to {FORMAT_VERSION}")),
        None => Err(error!(Corrupt, "a column file section is empty")),
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Directory {
    pub columns: Vec<ColumnFormat>,
    pub value_column_count: usize,
    pub row_groups: Vec<RowGroup>,
    /// Empty, or one for each row group.
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_since::<3, _, _>")]
    pub row_blocks: Vec<Option<RowBlocks>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RowGroup {
    pub first_position: u64,
    pub row_count: usize,
    pub min_key: Bytes,
    pub max_key: Bytes,
    pub statistics: Statistics,
    pub has_exceptional_values: bool,
    pub page_index: Extent,
    /// Absent when the key pages are smaller than a filter would be.
    pub key_filter: Option<Extent>,
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub filter_layout: FilterLayout,
    /// A second page index, of short pages that are mostly stored in row order. Row blocks replace it.
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub lookup_index: Option<Extent>,
    /// The memory that all columns take as arrays. 0 in version 1.
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub decoded_bytes: u64,
}

impl RowGroup {
    /// Returns the decoded size of an average row, which is not 0.
    pub(crate) fn estimate_row_bytes(&self, file: &FileInfo) -> u64 {
        (self.decoded_bytes / self.row_count as u64).max(file.size_bytes / file.row_count).max(1)
    }
}

impl Directory {
    pub fn get_column_index(&self, column: HiddenColumn) -> usize {
        self.value_column_count + column as usize
    }

    /// Returns the indexes of the row groups whose key bounds overlap `range`.
    pub fn find_row_groups(&self, range: &KeyRange) -> Range<usize> {
        let start = self.row_groups.partition_point(|group| group.max_key < range.start);
        start..self.row_groups.partition_point(|group| group.min_key < range.end).max(start)
    }

    /// Returns the index of the first row group whose key bounds contain `key`.
    pub fn find_row_group(&self, key: &[u8]) -> Option<usize> {
        let index = self.row_groups.partition_point(|group| &group.max_key[..] < key);
        (&self.row_groups.get(index)?.min_key[..] <= key).then_some(index)
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let get_size = |group: &RowGroup| 256 + group.min_key.len() + group.max_key.len() + 24 * self.columns.len();
        let block_bytes = self.row_blocks.iter().flatten().map(RowBlocks::estimate_memory_bytes);
        self.row_groups.iter().map(get_size).chain(block_bytes).sum()
    }
}

/// The pages of one row group. Row numbers are relative to the row group.
#[derive(Debug, Serialize, Deserialize)]
pub struct PageIndex {
    pub columns: Vec<ColumnPages>,
    /// The first key of each page of the key column.
    pub first_keys: Vec<Box<[u8]>>,
    /// Each holds one page of several columns, all with the same rows. One entry for all of them keeps the index small.
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub page_sets: Vec<Page>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnPages {
    /// A copy of the dictionary page, or empty. Dictionaries are small, and the copy saves a request for each column.
    pub dictionary: Bytes,
    /// Empty if every value is null, and for the columns of a delete file that only Iceberg readers use.
    pub pages: Vec<Page>,
    /// If set, `pages` is empty, and the column has the page with this index in each page set.
    #[serde(deserialize_with = "deserialize_replacing_list")]
    pub index_in_set: Option<usize>,
}

/// Each page follows its length, a varint.
pub fn encode_page_set<'a>(pages: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut set = Vec::new();
    for page in pages {
        varint::write_u64(&mut set, page.len() as u64);
        set.extend_from_slice(page);
    }
    set
}

pub fn find_page_in_set(mut set: &[u8], index: usize) -> Option<&[u8]> {
    let take_page = || {
        let length = varint::read_u64(&mut set)? as usize;
        set.split_off(..length)
    };
    std::iter::from_fn(take_page).nth(index)
}

/// A column index and the index of a page in that column.
pub type PageId = (usize, usize);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Page {
    pub first_row: u32,
    pub row_count: u32,
    pub extent: Extent,
}

impl Page {
    pub fn get_rows(&self) -> Range<usize> {
        self.first_row as usize..(self.first_row + self.row_count) as usize
    }
}

impl PageIndex {
    pub fn get_pages(&self, column: usize) -> &[Page] {
        let column = &self.columns[column];
        if column.index_in_set.is_some() { &self.page_sets } else { &column.pages }
    }

    /// Returns the indexes of the pages of `column` that hold `rows`, which must not be empty.
    pub fn find_pages(&self, column: usize, rows: &Range<usize>) -> Range<usize> {
        let pages = self.get_pages(column);
        let start = pages.partition_point(|page| page.get_rows().end <= rows.start);
        start..pages.partition_point(|page| page.get_rows().start < rows.end)
    }

    /// Returns the indexes of the key pages that may hold keys in `range`.
    pub fn find_key_pages(&self, range: &KeyRange, has_unique_keys: bool) -> Range<usize> {
        // Versions of one key may begin on the page before the one that starts with that key.
        let is_before = |first_key: &[u8]| first_key < &range.start[..] || has_unique_keys && first_key == range.start;
        let start = self.first_keys.partition_point(|first_key| is_before(first_key)).saturating_sub(1);
        start..self.first_keys.partition_point(|first_key| first_key[..] < range.end[..]).max(start)
    }

    /// Returns the index of the only key page that may hold `key`, in a file of unique keys.
    pub fn find_key_page(&self, key: &[u8]) -> usize {
        self.first_keys.partition_point(|first_key| &first_key[..] <= key).saturating_sub(1)
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let get_size =
            |column: &ColumnPages| size_of::<ColumnPages>() + column.dictionary.len() + size_of_val(&column.pages[..]);
        let key_bytes: usize = self.first_keys.iter().map(|key| 32 + key.len()).sum();
        key_bytes + size_of_val(&self.page_sets[..]) + self.columns.iter().map(get_size).sum::<usize>()
    }
}
