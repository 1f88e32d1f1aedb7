//! The size of a stored table, as the planner sees it.

use pgrx::{pg_guard, pg_sys};

/// Assumed for a table that was never analyzed or was empty then. Too many rows only cost a small table a few
/// look-ups, whereas too few would make every statement scan a table that has grown.
const DEFAULT_ROW_COUNT: f64 = 100_000.0;
/// A scan of a whole table asks every page server and opens its column files.
const SCAN_START_PAGES: f64 = 200.0;
const ROWS_PER_PAGE: f64 = 100.0;

#[pg_guard]
pub unsafe extern "C-unwind" fn estimate_table_size(
    table: pg_sys::Relation,
    _attribute_widths: *mut i32,
    page_count: *mut pg_sys::BlockNumber,
    row_count: *mut f64,
    all_visible_fraction: *mut f64,
) {
    let analyzed_row_count = f64::from((*(*table).rd_rel).reltuples);
    *row_count = if analyzed_row_count > 0.0 { analyzed_row_count } else { DEFAULT_ROW_COUNT };
    *page_count = (SCAN_START_PAGES + *row_count / ROWS_PER_PAGE) as u32;
    *all_visible_fraction = 0.0;
}
