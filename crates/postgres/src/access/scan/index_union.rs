//! Reads the rows that any of several index conditions selects, as the plan of a bitmap scan.
//!
//! Stored rows have no pages for a bitmap to name. Each index scan therefore reads nothing, and adds only the number of its
//! branch to the bitmap. The table scan then reads the branches in turn, and skips the rows that an earlier one returned.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use foldhash::HashSet;
use pgrx::pg_sys::{self, ScanDirection, TupleTableSlot};

use super::SlotScan;
use crate::access::index::inverted::InvertedScan;
use crate::pg::local::BackendLocal;

/// The allocation and the hash table entry of a key.
const KEY_OVERHEAD_BYTES: usize = 48;

/// From an index scan until the first row of its table scan.
static PENDING_BRANCHES: BackendLocal<RefCell<BTreeMap<pg_sys::BlockNumber, Branch>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));
static NEXT_BRANCH_NUMBER: BackendLocal<Cell<pg_sys::BlockNumber>> = BackendLocal::new(Cell::new(0));

pub struct Branch {
    rows: Option<SlotScan>,
    /// Supplies further `rows`.
    search: Option<InvertedScan>,
}

impl From<SlotScan> for Branch {
    fn from(rows: SlotScan) -> Self {
        Self { rows: Some(rows), search: None }
    }
}

impl From<InvertedScan> for Branch {
    fn from(search: InvertedScan) -> Self {
        Self { rows: None, search: Some(search) }
    }
}

pub unsafe fn add_union_branch(bitmap: *mut pg_sys::TIDBitmap, branch: impl Into<Branch>) {
    let number = NEXT_BRANCH_NUMBER.get();
    NEXT_BRANCH_NUMBER.set((number + 1) % pg_sys::InvalidBlockNumber);
    PENDING_BRANCHES.borrow_mut().insert(number, branch.into());
    pg_sys::tbm_add_page(bitmap, number);
}

/// Adds the result of `build_branch`. If the last pending branch is a search that satisfies `can_extend`, `build_branch`
/// receives that search, and its result replaces it. `can_extend` must accept only branches of `bitmap`.
pub unsafe fn add_search_branch(
    bitmap: *mut pg_sys::TIDBitmap,
    can_extend: impl FnOnce(&InvertedScan) -> bool,
    build_branch: impl FnOnce(Option<InvertedScan>) -> Branch,
) {
    let last_branch = (PENDING_BRANCHES.borrow_mut().last_entry())
        .filter(|entry| entry.get().search.as_ref().is_some_and(can_extend))
        .map(|entry| entry.remove_entry());
    let Some((number, last_branch)) = last_branch else { return add_union_branch(bitmap, build_branch(None)) };
    let branch = build_branch(last_branch.search);
    PENDING_BRANCHES.borrow_mut().insert(number, branch);
}

pub(super) fn clear_branches() {
    PENDING_BRANCHES.take();
}

pub struct IndexUnion {
    /// The current one is last.
    branches: Vec<Branch>,
    returned_keys: HashSet<Box<[u8]>>,
    key_bytes: usize,
}

impl IndexUnion {
    pub unsafe fn from_bitmap(iterator: *mut pg_sys::TBMIterator) -> Self {
        let mut page = pg_sys::TBMIterateResult::default();
        let mut branches = Vec::new();
        while pg_sys::tbm_iterate(iterator, &raw mut page) {
            branches.push(PENDING_BRANCHES.borrow_mut().remove(&page.blockno).expect("each page names a branch"));
        }
        branches.reverse();
        Self { branches, returned_keys: HashSet::default(), key_bytes: 0 }
    }

    /// Stores the next row in `slot`, or returns false at the end. The caller must recheck the conditions.
    pub unsafe fn store_next_row(&mut self, scan: &pg_sys::TableScanDescData, slot: *mut TupleTableSlot) -> bool {
        // The last branch adds no keys, so a scan of the whole table finishes the union within the memory limit.
        if self.branches.len() > 1 && self.key_bytes > pg_sys::get_hash_memory_limit() {
            self.branches = vec![SlotScan::for_table(scan.rs_rd, std::ptr::null(), false).into()];
        }
        while let [later_branches @ .., branch] = &mut self.branches[..] {
            let is_new = |key: &[u8]| {
                if later_branches.is_empty() {
                    return !self.returned_keys.contains(key);
                }
                self.key_bytes += KEY_OVERHEAD_BYTES + key.len();
                self.returned_keys.insert(key.into())
            };
            let direction = ScanDirection::ForwardScanDirection;
            if let Some(rows) = &mut branch.rows
                && rows.store_next_selected_row(scan.rs_rd, scan.rs_snapshot, direction, slot, is_new)
            {
                return true;
            }
            branch.rows = branch.search.as_mut().and_then(|search| search.find_next_rows(scan, slot));
            if branch.rows.is_none() {
                self.branches.pop();
            }
        }
        false
    }
}
