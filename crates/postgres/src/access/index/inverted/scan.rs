//! Runs a search as a branch of a bitmap scan.

use std::rc::Rc;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, IndexScanDesc, Relation, TupleTableSlot};
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, Snapshot};
use waterline_types::KeyRange;

use super::query::{Query, QueryArgument};
use super::search::Search;
use crate::access::index::scan::{count_search, get_conditions};
use crate::access::relation::{self, TableLayout};
use crate::access::scan::{KeySet, SlotScan, add_search_branch};
use crate::access::slot;
use crate::transaction::{self, snapshot};

/// The rows that a search is responsible for.
#[derive(Clone, Copy)]
enum RowSelection {
    All,
    /// Those for which the transaction has, or does not have, a write below `command`.
    ByOwnWrite {
        command: CommandId,
        is_written: bool,
    },
}

pub struct InvertedScan {
    layout: Rc<TableLayout>,
    /// The bitmap index scan keeps it open.
    index: Relation,
    /// Only its address is used.
    bitmap: *mut pg_sys::TIDBitmap,
    query: Rc<Query>,
    /// `None` until the first row is requested. The current search is last.
    searches: Option<Vec<(Search, RowSelection)>>,
}

/// Is called for each element of an `ANY` array and each arm of an OR. Consecutive calls for one index share a search.
#[pg_guard]
pub unsafe extern "C-unwind" fn add_bitmap_branch(descriptor: IndexScanDesc, bitmap: *mut pg_sys::TIDBitmap) -> i64 {
    let index = (*descriptor).indexRelation;
    let table = relation::open_relation((*(*index).rd_index).indrelid);
    let layout = relation::get_layout(table.as_ptr());
    count_search(&mut *descriptor);
    let arguments = get_conditions(&*descriptor).iter().map(|key| QueryArgument {
        column_index: key.sk_attno as usize - 1,
        strategy: key.sk_strategy,
        type_oid: key.sk_subtype,
        value: (key.sk_flags as u32 & pg_sys::SK_ISNULL == 0).then_some(key.sk_argument),
    });
    let tokens = layout.get_index((*index).rd_id).tokens.as_ref().expect("the index is inverted");
    // After an error, a pending search may name a freed bitmap at the same address. It is the last only while `bitmap` is empty.
    let has_branches = !pg_sys::tbm_is_empty(bitmap);
    let can_extend = |last_scan: &InvertedScan| {
        has_branches && (last_scan.bitmap, last_scan.index) == (bitmap, index) && last_scan.query.can_add_alternative()
    };
    add_search_branch(bitmap, can_extend, |last_scan| {
        let query = match last_scan {
            None => Query::new(index, tokens, arguments),
            Some(last_scan) => {
                let mut query = Rc::into_inner(last_scan.query).expect("a pending search has not started");
                query.add_alternative(index, tokens, arguments);
                query
            }
        };
        if query.needs_table_scan() {
            SlotScan::for_table(table.as_ptr(), std::ptr::null(), false).into()
        } else {
            InvertedScan { layout: layout.clone(), index, bitmap, query: Rc::new(query), searches: None }.into()
        }
    });
    0
}

impl InvertedScan {
    unsafe fn start_searches(
        &self,
        scan: &pg_sys::TableScanDescData,
        slot: *mut TupleTableSlot,
    ) -> Vec<(Search, RowSelection)> {
        let (table_id, index_id) = (self.layout.id, self.layout.get_index((*self.index).rd_id).id);
        let snapshot = snapshot::resolve_for_storage(scan.rs_rd, table_id, scan.rs_snapshot);
        snapshot::check_existence(self.index, snapshot.lsn);
        crate::access::index::check_index_storage(self.index);
        let node = slot::as_row_slot(slot).map_or(std::ptr::null_mut(), |slot| slot.hints.node);
        snapshot::check_single_versions(node, table_id, snapshot, |_| true);
        let create_search = |lsn| Search::new(self.query.clone(), index_id, Snapshot { lsn, ..snapshot });
        let select_rows = |is_written| RowSelection::ByOwnWrite { command: snapshot.command, is_written };
        // Own writes to the index are changes to the entries of the replaced versions, which may be above the snapshot.
        match transaction::with(|transaction| block_on(transaction.find_newer_replaced_lsn(table_id, snapshot))) {
            None => vec![(create_search(snapshot.lsn), RowSelection::All)],
            Some(lsn) => {
                vec![(create_search(lsn), select_rows(true)), (create_search(snapshot.lsn), select_rows(false))]
            }
        }
    }

    /// Returns a scan of the next rows that may match, or `None` at the end.
    pub unsafe fn find_next_rows(
        &mut self,
        scan: &pg_sys::TableScanDescData,
        slot: *mut TupleTableSlot,
    ) -> Option<SlotScan> {
        if self.searches.is_none() {
            self.searches = Some(self.start_searches(scan, slot));
        }
        let searches = self.searches.as_mut()?;
        loop {
            let (search, selection) = searches.last_mut()?;
            let Some(mut row_keys) = search.find_next_keys() else {
                searches.pop();
                continue;
            };
            if let Some(statistics) = (*self.index).pgstat_info.as_mut() {
                statistics.counts.tuples_returned += std::mem::take(&mut search.entry_count) as i64;
            }
            if let RowSelection::ByOwnWrite { command, is_written } = *selection {
                row_keys.retain(|key| {
                    is_written == transaction::with(|each| each.has_own_write_before(self.layout.id, key, command))
                });
            }
            if !row_keys.is_empty() {
                let ranges = row_keys.iter().map(|key| KeyRange::for_key(key)).collect();
                return Some(SlotScan::new(self.layout.clone(), None, KeySet { ranges, are_points: true }, false));
            }
        }
    }
}
