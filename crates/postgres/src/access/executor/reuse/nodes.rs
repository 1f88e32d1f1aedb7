//! The plan nodes that can run again with other parameters, and how each returns to its initial state.
//!
//! `ExecReScan` will not do: it evaluates index conditions that the next execution might never reach, and it keeps
//! results unless an internal parameter has changed.

use std::cell::OnceCell;

use pgrx::pg_sys::{self, CmdType, NodeTag, Oid, PlanState, Relation};

use crate::access::index;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::speculation;

/// The expressions of a larger VALUES list are compiled row by row in each execution.
const MAX_COMPILED_ROWS: i32 = 32;

unsafe extern "C-unwind" {
    fn ExecReScanSort(node: *mut PlanState);
}

/// Appends `node` and its descendants to `nodes`. Returns false if one of them is not reusable.
pub unsafe fn collect_reusable_nodes(node: *mut PlanState, nodes: &mut Vec<*mut PlanState>) -> bool {
    let Some(state) = node.as_ref() else { return true };
    nodes.push(node);
    let is_reusable = match state.type_ {
        NodeTag::T_IndexScanState
        | NodeTag::T_LimitState
        | NodeTag::T_LockRowsState
        | NodeTag::T_NestLoopState
        | NodeTag::T_ResultState
        | NodeTag::T_SortState
        | NodeTag::T_ValuesScanState => true,
        NodeTag::T_SubqueryScanState => {
            collect_reusable_nodes((*node.cast::<pg_sys::SubqueryScanState>()).subplan, nodes)
        }
        NodeTag::T_AggState => {
            let plan = &*state.plan.cast::<pg_sys::Agg>();
            plan.aggstrategy == pg_sys::AggStrategy::AGG_PLAIN && plan.groupingSets.is_null()
        }
        NodeTag::T_ModifyTableState => {
            let modification = &*node.cast::<pg_sys::ModifyTableState>();
            modification.operation != CmdType::CMD_MERGE
                && modification.rootResultRelInfo == modification.resultRelInfo
                && modification.mt_transition_capture.is_null()
                && modification.mt_oc_transition_capture.is_null()
                && ffi::get_triggers((*modification.resultRelInfo).ri_RelationDesc)
                    .iter()
                    .all(|trigger| trigger.tgisinternal || speculation::is_stateless_function(trigger.tgfoid))
        }
        _ => false,
    };
    is_reusable && collect_reusable_nodes(state.lefttree, nodes) && collect_reusable_nodes(state.righttree, nodes)
}

/// Does once what `node` would do in each execution, and lists the indexes that it holds open.
pub unsafe fn prepare_node(
    node: *mut PlanState,
    relations: &mut Vec<Relation>,
    scanned_secondary_indexes: &mut Vec<(Oid, pg_sys::LOCKMODE)>,
) {
    match (*node).type_ {
        NodeTag::T_IndexScanState => {
            let index = (*node.cast::<pg_sys::IndexScanState>()).iss_RelationDesc;
            relations.push(index);
            if !is_row_key(index) {
                let range_index = (*(*node).plan.cast::<pg_sys::Scan>()).scanrelid as usize - 1;
                let entry = (*(*(*(*node).state).es_range_table).elements.add(range_index)).ptr_value;
                scanned_secondary_indexes.push(((*index).rd_id, (*entry.cast::<pg_sys::RangeTblEntry>()).rellockmode));
            }
        }
        NodeTag::T_ModifyTableState => open_result_indexes(&*node.cast(), relations),
        NodeTag::T_ValuesScanState => {
            let values = &*node.cast::<pg_sys::ValuesScanState>();
            for row in (0..values.array_len as usize).filter(|_| values.array_len <= MAX_COMPILED_ROWS) {
                *values.exprstatelists.add(row) =
                    pg_sys::ExecInitExprList(*values.exprlists.add(row), std::ptr::null_mut());
            }
        }
        _ => {}
    }
}

/// Only if all scans are for one key, because the index access method batches the probes of a longer join.
pub unsafe fn install_point_scans(nodes: &[*mut PlanState]) {
    let scans = nodes.iter().filter(|&&node| (*node).type_ == NodeTag::T_IndexScanState).map(|node| node.cast());
    if scans.clone().all(|scan| index::is_point_scan(&*scan)) {
        scans.for_each(|scan| index::install_point_scan(&mut *scan));
    }
}

unsafe fn is_row_key(index: Relation) -> bool {
    (*(*index).rd_index).indisprimary && (*(*index).rd_index).indimmediate
}

/// Leaves out the index that the table is keyed by, which has no entries, unless ON CONFLICT may search it.
unsafe fn open_result_indexes(modification: &pg_sys::ModifyTableState, relations: &mut Vec<Relation>) {
    let plan = &*modification.ps.plan.cast::<pg_sys::ModifyTable>();
    let has_conflict_clause = plan.onConflictAction != pg_sys::OnConflictAction::ONCONFLICT_NONE;
    let table = &mut *modification.resultRelInfo;
    pg_sys::ExecOpenIndices(table, has_conflict_clause);
    for position in 0..std::mem::take(&mut table.ri_NumIndices) as usize {
        let (index, info) = (*table.ri_IndexRelationDescs.add(position), *table.ri_IndexRelationInfo.add(position));
        if is_row_key(index) && !has_conflict_clause {
            pg_sys::index_close(index, pg_sys::RowExclusiveLock as i32);
            continue;
        }
        *table.ri_IndexRelationDescs.add(table.ri_NumIndices as usize) = index;
        *table.ri_IndexRelationInfo.add(table.ri_NumIndices as usize) = info;
        table.ri_NumIndices += 1;
        relations.push(index);
    }
}

unsafe fn get_nonempty_set() -> *mut pg_sys::Bitmapset {
    static SET: BackendLocal<OnceCell<*mut pg_sys::Bitmapset>> = BackendLocal::new(OnceCell::new());
    *SET.get_or_init(|| {
        let _switch = ffi::ContextSwitch::new(pg_sys::TopMemoryContext);
        pg_sys::bms_make_singleton(0)
    })
}

/// Resets `node`, but not its descendants.
pub unsafe fn reset_node(node: *mut PlanState) {
    match (*node).type_ {
        NodeTag::T_AggState | NodeTag::T_SortState => {
            // A child with a changed parameter makes its parent discard all results, and is not rescanned at once.
            let child = (*node).lefttree;
            let changed_parameters = std::mem::replace(&mut (*child).chgParam, get_nonempty_set());
            match (*node).type_ {
                NodeTag::T_AggState => pg_sys::ExecReScanAgg(node.cast()),
                _ => ffi::call_guarded!(ExecReScanSort(node)),
            }
            (*child).chgParam = changed_parameters;
        }
        NodeTag::T_IndexScanState => {
            let scan = &mut *node.cast::<pg_sys::IndexScanState>();
            (scan.iss_RuntimeKeysReady, scan.iss_ReachedEnd) = (false, false);
            if !scan.iss_ScanDesc.is_null() {
                pg_sys::index_endscan(std::mem::take(&mut scan.iss_ScanDesc));
            }
        }
        NodeTag::T_LimitState => (*node.cast::<pg_sys::LimitState>()).lstate = pg_sys::LimitStateCond::LIMIT_INITIAL,
        NodeTag::T_LockRowsState => end_recheck(&mut (*node.cast::<pg_sys::LockRowsState>()).lr_epqstate),
        NodeTag::T_ModifyTableState => {
            let modification = &mut *node.cast::<pg_sys::ModifyTableState>();
            (modification.mt_done, modification.fireBSTriggers) = (false, true);
            end_recheck(&mut modification.mt_epqstate);
        }
        NodeTag::T_NestLoopState => (*node.cast::<pg_sys::NestLoopState>()).nl_NeedNewOuter = true,
        NodeTag::T_ResultState => {
            let result = &mut *node.cast::<pg_sys::ResultState>();
            (result.rs_done, result.rs_checkqual) = (false, !result.resconstantqual.is_null());
        }
        NodeTag::T_ValuesScanState => (*node.cast::<pg_sys::ValuesScanState>()).curr_idx = -1,
        _ => {}
    }
}

unsafe fn end_recheck(recheck: &mut pg_sys::EPQState) {
    if !recheck.tuple_table.is_null() || !recheck.recheckestate.is_null() {
        pg_sys::EvalPlanQualEnd(recheck);
    }
}
