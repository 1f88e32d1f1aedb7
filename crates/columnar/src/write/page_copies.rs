//! The pages that a row group stores a second time, in row order, in a cluster below version 6, which has no row blocks.
//!
//! Parquet keeps each column contiguous, so the pages of one row lie megabytes apart and each takes a request. Their
//! copies are short and adjacent, and share one. Every copied column saves a request, so the smallest are copied first.

use parquet::errors::Result;

use super::chunk::Chunk;
use crate::Extent;
use crate::format::directory::{ColumnPages, Page, encode_page_set};

/// What the pages of one row would take if they compressed as well as long ones. They take up to a third more.
const TARGET_STORED_BYTES: usize = 34 << 10;
const MAX_DECODED_BYTES: usize = 1 << 20;
const MAX_PAGE_ROW_COUNT: usize = 4096;

pub(super) fn choose_page_row_count(row_count: usize, stored_bytes: usize, decoded_bytes: usize) -> usize {
    let limit = (row_count * TARGET_STORED_BYTES / stored_bytes).min(row_count * MAX_DECODED_BYTES / decoded_bytes);
    limit.clamp(1, MAX_PAGE_ROW_COUNT)
}

/// Returns the indexes of the smallest `chunks` that make up at most `percent` of their size.
pub(super) fn choose_copied_columns(chunks: &[Chunk], percent: u8) -> Vec<usize> {
    let mut indexes: Vec<_> = (0..chunks.len()).filter(|&index| !chunks[index].pages.is_empty()).collect();
    indexes.sort_by_key(|&index| chunks[index].bytes.len());
    let total_bytes: usize = indexes.iter().map(|&index| chunks[index].bytes.len()).sum();
    let mut copied_bytes = 0;
    indexes.retain(|&index| {
        copied_bytes += chunks[index].bytes.len();
        copied_bytes * 100 <= total_bytes * usize::from(percent)
    });
    // A single copy would save no request.
    if indexes.len() < 2 { Vec::new() } else { indexes }
}

/// Writes the pages of `copies` in row order, enters them in `columns`, and returns the page sets. The pages of
/// `separate_columns` stay outside the sets, so that they can be read alone.
pub(super) fn write_copies(
    copies: &[(usize, Chunk)],
    separate_columns: &[usize],
    columns: &mut [ColumnPages],
    mut write_extent: impl FnMut(&[u8]) -> Result<Extent>,
) -> Result<Vec<Page>> {
    // A column has more pages if some of them reached the limit in bytes.
    let common_pages =
        copies.iter().map(|(_, chunk)| &chunk.pages).min_by_key(|pages| pages.len()).expect("there are copies");
    let mut set_chunks = Vec::new();
    let mut separate_copies = Vec::new();
    for (column, chunk) in copies {
        let is_in_sets = !separate_columns.contains(column)
            && chunk.pages.iter().map(Page::get_rows).eq(common_pages.iter().map(Page::get_rows));
        let index_in_set = is_in_sets.then_some(set_chunks.len());
        columns[*column] = ColumnPages { dictionary: chunk.get_dictionary(), pages: Vec::new(), index_in_set };
        if is_in_sets { set_chunks.push(chunk) } else { separate_copies.push((*column, chunk)) }
    }
    let mut page_sets = Vec::new();
    for (index, common_page) in common_pages.iter().enumerate() {
        for &(column, chunk) in &separate_copies {
            let written_pages = &mut columns[column].pages;
            let unwritten_pages = chunk.pages[written_pages.len()..].iter();
            for page in unwritten_pages.take_while(|page| page.get_rows().start < common_page.get_rows().end) {
                written_pages.push(Page { extent: write_extent(chunk.get_page_bytes(page))?, ..*page });
            }
        }
        if !set_chunks.is_empty() {
            let set = encode_page_set(set_chunks.iter().map(|chunk| chunk.get_page_bytes(&chunk.pages[index])));
            page_sets.push(Page { extent: write_extent(&set)?, ..*common_page });
        }
    }
    Ok(page_sets)
}
