//! Chooses the pages that a row group stores a second time, in row order.
//!
//! Parquet keeps each column contiguous, so the pages of one row lie megabytes apart and each takes a request. Their
//! copies are adjacent and share one. Every copied column saves a request, so the smallest columns are copied first.

use crate::format::directory::{ColumnPages, PageId};

/// In a smaller row group, the pages of a row are close enough to share requests.
const MIN_ROW_GROUP_BYTES: u64 = 512 << 10;

/// Returns the pages to copy, in the order of their copies. They take at most `percent` of the row group's size.
pub(super) fn select_page_copies(columns: &[ColumnPages], percent: u8) -> Vec<PageId> {
    let get_size = |column: &ColumnPages| column.pages.iter().map(|page| u64::from(page.extent.length)).sum::<u64>();
    let mut sizes: Vec<_> = columns.iter().map(get_size).zip(0..).filter(|&(size, _)| size > 0).collect();
    sizes.sort_unstable();
    let total_bytes: u64 = sizes.iter().map(|&(size, _)| size).sum();
    let mut copied_bytes = 0;
    sizes.retain(|&(size, _)| {
        copied_bytes += size;
        copied_bytes * 100 <= total_bytes * u64::from(percent)
    });
    if sizes.len() < 2 || total_bytes < MIN_ROW_GROUP_BYTES {
        return Vec::new();
    }
    let iter_pages = |&(_, column): &(u64, usize)| (0..columns[column].pages.len()).map(move |page| (column, page));
    let mut ids: Vec<_> = sizes.iter().flat_map(iter_pages).collect();
    ids.sort_unstable_by_key(|&(column, page)| (columns[column].pages[page].first_row, column));
    ids
}
