//! Runs an index scan for one primary key as a direct read, without a scan descriptor, key ranges or batches.

use std::ffi::c_void;
use std::rc::Rc;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, IndexScanState, PlanState, ScanKeyData, ScanState, TupleTableSlot};
use waterline_ipc::block_on;
use waterline_transaction::RowRef;
use waterline_transaction::request::FirstRead;
use waterline_types::ColumnMask;

use super::layout::IndexLayout;
use super::{bounds, scan};
use crate::access::relation::{self, TableLayout};
use crate::access::slot::{self, ScanHints};
use crate::pg::codec::RowCodec;
use crate::pg::ffi;
use crate::transaction::{self, handle, snapshot};

/// Lives in the query's memory. The node points to it in `iss_SortSupport`, which only distance ordering uses.
struct PointScan {
    callback: pg_sys::MemoryContextCallback,
    layout: Rc<TableLayout>,
    index: Rc<IndexLayout>,
    /// Decodes only the columns that the node refers to.
    codec: Rc<RowCodec>,
    hints: ScanHints,
}

unsafe extern "C-unwind" {
    fn ExecReScan(node: *mut PlanState);
    fn ExecScan(
        node: *mut PlanState,
        fetch: pg_sys::ExecScanAccessMtd,
        recheck: pg_sys::ExecScanRecheckMtd,
    ) -> *mut TupleTableSlot;
}

unsafe fn get_conditions(node: &IndexScanState) -> &[ScanKeyData] {
    if node.iss_NumScanKeys == 0 {
        &[]
    } else {
        std::slice::from_raw_parts(node.iss_ScanKeys, node.iss_NumScanKeys as _)
    }
}

/// Returns whether `node`, which scans a stored table, selects exactly one value of its primary key.
pub unsafe fn is_point_scan(node: &IndexScanState) -> bool {
    relation::get_layout(node.ss.ss_currentRelation).primary_key.as_ref().is_some_and(|index| {
        index.oid == (*node.iss_RelationDesc).rd_id
            && bounds::is_point(node.iss_RelationDesc, index, get_conditions(node))
    })
}

/// `node` must satisfy `is_point_scan`, have its hints, and run only forward. Its query's memory must be current.
pub unsafe fn install_point_scan(node: &mut IndexScanState) {
    unsafe extern "C-unwind" fn drop_scan(scan: *mut c_void) {
        scan.cast::<PointScan>().drop_in_place();
    }
    let layout = relation::get_layout(node.ss.ss_currentRelation);
    let hints = slot::as_row_slot(node.ss.ss_ScanTupleSlot).expect("the table is stored").hints;
    let columns = hints.read_only_node.as_mut().and_then(|plan| crate::access::scan::get_needed_columns(plan));
    let scan = ffi::allocate_zeroed::<PointScan>();
    scan.write(PointScan {
        callback: pg_sys::MemoryContextCallback { func: Some(drop_scan), arg: scan.cast(), ..Default::default() },
        index: layout.primary_key.clone().expect("the scan is on the primary key"),
        codec: layout.get_slot_codec(node.ss.ss_ScanTupleSlot).project(columns.as_deref()),
        layout,
        hints,
    });
    pg_sys::MemoryContextRegisterResetCallback(pg_sys::CurrentMemoryContext, &raw mut (*scan).callback);
    node.iss_SortSupport = scan.cast();
    node.ss.ps.ExecProcNodeReal = Some(run_node);
}

/// Owns nothing that needs dropping, so an error may jump over it. A recheck runs on nodes of its own, not on this one.
unsafe extern "C-unwind" fn run_node(node: *mut PlanState) -> *mut TupleTableSlot {
    let scan = node.cast::<IndexScanState>();
    if (*scan).iss_NumRuntimeKeys != 0 && !(*scan).iss_RuntimeKeysReady {
        ExecReScan(node);
    }
    if (*scan).iss_ReachedEnd { std::ptr::null_mut() } else { ExecScan(node, Some(fetch_row), None) }
}

#[pg_guard]
unsafe extern "C-unwind" fn fetch_row(node: *mut ScanState) -> *mut TupleTableSlot {
    let node = &mut *node.cast::<IndexScanState>();
    let slot = node.ss.ss_ScanTupleSlot;
    if std::mem::replace(&mut node.iss_ReachedEnd, true) || !store_matching_row(node, slot) {
        slot::clear_slot(slot);
    }
    slot
}

unsafe fn store_matching_row(node: &IndexScanState, slot: *mut TupleTableSlot) -> bool {
    let PointScan { layout, index, codec, hints, .. } = &*node.iss_SortSupport.cast::<PointScan>();
    let (table, snapshot) = (node.ss.ss_currentRelation, (*node.ss.ps.state).es_snapshot);
    ffi::count_scan(node.iss_RelationDesc);
    let Some(key) = bounds::encode_point(node.iss_RelationDesc, index, get_conditions(node)) else { return false };
    (*slot).tts_tableOid = (*table).rd_id;
    if let Some(has_row) = scan::lock_row_by_key(layout, &key, hints, snapshot, slot) {
        return has_row;
    }
    let (keys, columns) = (std::slice::from_ref(&key), hints.read_columns.unwrap_or(ColumnMask::ALL));
    snapshot::prefetch_first_read(snapshot, columns, || Some(FirstRead::Keys(layout.id, keys.to_vec())));
    let snapshot = snapshot::resolve_for_storage(table, layout.id, snapshot);
    snapshot::check_single_versions(hints.node, layout.id, snapshot, |hidden_keys| {
        hidden_keys.binary_search(&key).is_ok()
    });
    let row =
        transaction::with(|transaction| block_on(transaction.get_row_columns(layout.id, &key, columns, snapshot)));
    let Some(row) = row else { return false };
    let row = RowRef { key: &key, origin: row.origin, row: &row.row };
    let identifier =
        if hints.skips_handles { handle::get_placeholder(1) } else { handle::create_handle(layout.id, row) };
    slot::store_row(slot, codec, row, identifier);
    true
}
