//! Tells each scan, through its slot, what the plan will do with its rows. The access method interface does not.

use std::ffi::{c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag, PlanState, QueryDesc};
use waterline_transaction::LockMode;
use waterline_types::ColumnMask;

use crate::access::scan::{self, RowLocking};
use crate::access::slot::{self, ScanHints};
use crate::access::{ctid, relation, sequence};
use crate::pg::ffi;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::snapshot;

/// A scan that is expected to return more rows than this is treated as reading its whole range.
const MAX_EXPECTED_ROWS: f64 = 10_000.0;

pub unsafe fn annotate_plan(query: *mut QueryDesc, flags: c_int, is_cursor: bool) {
    let context = HintContext {
        needs_handles: ctid::reads_identifiers((*query).plannedstmt),
        is_in_cursor: is_cursor,
        is_cursor_position: is_cursor,
        can_reverse: flags as u32 & pg_sys::EXEC_FLAG_BACKWARD != 0,
        row_limit: f64::INFINITY,
    };
    set_hints((*query).planstate, context);
    for subplan in ffi::iter_pointers((*(*query).estate).es_subplanstates) {
        set_hints(subplan, HintContext { is_cursor_position: false, ..context });
    }
    let has_subplans = !(*(*query).plannedstmt).subplans.is_null();
    if has_subplans {
        link_correlated_subplans((*query).planstate, std::ptr::null_mut());
    }
    let root = (*query).planstate;
    if is_cursor {
        return;
    }
    if !(*(*query).plannedstmt).rowMarks.is_null() {
        install_limit_lookaheads(root);
    }
    if scan::is_plain_insert(root) && !(*(*query).plannedstmt).hasModifyingCTE {
        if !has_subplans || !scan::has_unstable_subplan((*query).estate) {
            install_lookahead(root);
        }
        return;
    }
    let can_lock_ahead =
        ((*(*query).plannedstmt).hasModifyingCTE || get_lock_mode(root).is_some() || is_upsert_or_merge(root))
            && !scan::has_other_waits(root);
    if !has_subplans {
        set_lock_hints(root, can_lock_ahead);
    } else if can_lock_ahead && !scan::has_unstable_subplan((*query).estate) {
        let subplans = ffi::iter_pointers::<PlanState>((*(*query).estate).es_subplanstates);
        // Any other subplan may be scanned again, or only in part.
        let changes = subplans.filter(|&subplan| pgrx::is_a(subplan.cast(), NodeTag::T_ModifyTableState));
        changes.chain([root]).for_each(|root| install_lookahead(root));
    }
}

unsafe fn is_upsert_or_merge(node: *mut PlanState) -> bool {
    (*node).type_ == NodeTag::T_ModifyTableState && {
        let plan = &*(*node).plan.cast::<pg_sys::ModifyTable>();
        plan.onConflictAction != pg_sys::OnConflictAction::ONCONFLICT_NONE
            || plan.operation == pg_sys::CmdType::CMD_MERGE
    }
}

/// Tells the index scan of each correlated subplan which node runs it, as if that were a nested loop.
#[pg_guard]
unsafe extern "C-unwind" fn link_correlated_subplans(node: *mut PlanState, context: *mut c_void) -> bool {
    for subplan in ffi::iter_pointers::<pg_sys::SubPlanState>((*node).subPlan) {
        let mut inner = (*subplan).planstate;
        while !(*inner).lefttree.is_null() {
            inner = (*inner).lefttree;
        }
        set_outer_node(inner, node);
    }
    pg_sys::planstate_tree_walker(node, Some(link_correlated_subplans), context)
}

unsafe fn set_outer_node(inner: *mut PlanState, outer: *mut PlanState) {
    if (*inner).type_ == NodeTag::T_IndexScanState
        && let Some(slot) = slot::as_row_slot((*inner.cast::<pg_sys::ScanState>()).ss_ScanTupleSlot)
    {
        slot.hints.join = outer;
    }
}

#[derive(Clone, Copy)]
struct HintContext {
    needs_handles: bool,
    is_in_cursor: bool,
    /// The node's current row can be the target of WHERE CURRENT OF.
    is_cursor_position: bool,
    can_reverse: bool,
    row_limit: f64,
}

/// The planner adds `ctid` to the output of a scan whose rows are changed, locked or rechecked.
unsafe fn outputs_identifier(plan: *mut pg_sys::Plan) -> bool {
    ffi::iter_pointers::<pg_sys::TargetEntry>((*plan).targetlist).map(|entry| (*entry).expr).any(|expression| {
        (*expression).type_ == NodeTag::T_Var
            && i32::from((*expression.cast::<pg_sys::Var>()).varattno) == pg_sys::SelfItemPointerAttributeNumber
    })
}

unsafe fn set_hints(node: *mut PlanState, mut context: HintContext) {
    let Some(state) = node.as_ref() else { return };
    match state.type_ {
        NodeTag::T_SeqScanState | NodeTag::T_IndexScanState | NodeTag::T_BitmapHeapScanState => {
            let Some(slot) = slot::as_row_slot((*node.cast::<pg_sys::ScanState>()).ss_ScanTupleSlot) else {
                return sequence::install_scan_refresh(node);
            };
            let skips_handles =
                !context.needs_handles && !context.is_cursor_position && !outputs_identifier(state.plan);
            // A filter hides how many rows the scan reads for those that it returns.
            let is_bounded =
                state.type_ != NodeTag::T_SeqScanState || context.row_limit.is_finite() && state.qual.is_null();
            let row_count = (*state.plan).plan_rows.min(context.row_limit);
            slot.hints = ScanHints {
                node: node.cast(),
                skips_handles,
                read_only_node: if skips_handles { state.plan.cast() } else { std::ptr::null_mut() },
                read_columns: (skips_handles && state.type_ != NodeTag::T_SeqScanState)
                    .then(|| scan::get_needed_columns(state.plan.cast()))
                    .flatten()
                    .map(|positions| ColumnMask::for_columns(positions.into_iter().map(usize::from))),
                can_reverse: context.can_reverse,
                is_in_cursor: context.is_in_cursor,
                expected_row_count: (is_bounded && row_count <= MAX_EXPECTED_ROWS).then_some(row_count as u32),
                ..ScanHints::default()
            };
            return;
        }
        NodeTag::T_AppendState
        | NodeTag::T_MergeAppendState
        | NodeTag::T_SubqueryScanState
        | NodeTag::T_CustomScanState => {
            pg_sys::planstate_tree_walker(node, Some(set_child_hints), (&raw mut context).cast());
            return;
        }
        NodeTag::T_LimitState => context.row_limit = (*state.plan).plan_rows,
        NodeTag::T_ForeignScanState => prepare_side_effect(SideEffect::Unrepeatable),
        NodeTag::T_ResultState => {}
        NodeTag::T_LockRowsState | NodeTag::T_NestLoopState => context.is_cursor_position = false,
        _ => (context.is_cursor_position, context.row_limit) = (false, f64::INFINITY),
    }
    set_hints(state.lefttree, context);
    set_hints(state.righttree, context);
    if state.type_ == NodeTag::T_NestLoopState {
        let inner = state.righttree;
        let inner = if (*inner).type_ == NodeTag::T_MemoizeState { (*inner).lefttree } else { inner };
        set_outer_node(inner, node);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn set_child_hints(node: *mut PlanState, context: *mut c_void) -> bool {
    set_hints(node, *context.cast());
    false
}

/// Makes the input of `root` run ahead, if `root` changes or locks its rows.
unsafe fn install_lookahead(root: *mut PlanState) {
    if (*root).type_ == NodeTag::T_ModifyTableState {
        scan::install_input_lookahead(root.cast(), get_lock_mode(root));
    } else if let Some(mode) = get_lock_mode(root).filter(|&mode| mode != LockMode::KeyShare) {
        scan::install_lock_lookahead(root.cast(), mode, std::ptr::null());
    }
}

/// Appends the nodes that limit locked rows, if they are `node` or below it, and are never scanned again.
unsafe fn collect_lock_limits(node: *mut PlanState, limits: &mut Vec<*mut PlanState>) {
    use NodeTag::*;
    let Some(state) = node.as_ref() else { return };
    for subplan in ffi::iter_pointers::<pg_sys::SubPlanState>(state.initPlan) {
        collect_lock_limits((*subplan).planstate, limits);
    }
    match state.type_ {
        T_LimitState if (*state.lefttree).type_ == T_LockRowsState => {
            limits.extend(((*state.plan).plan_rows > 1.0).then_some(node))
        }
        T_SubqueryScanState => collect_lock_limits((*node.cast::<pg_sys::SubqueryScanState>()).subplan, limits),
        T_HashJoinState => {
            [state.lefttree, state.righttree].into_iter().for_each(|child| collect_lock_limits(child, limits))
        }
        T_AggState | T_HashState | T_MergeJoinState | T_ModifyTableState | T_NestLoopState | T_ResultState
        | T_SortState | T_UniqueState => collect_lock_limits(state.lefttree, limits),
        _ => {}
    }
}

/// Locks the rows of each `LIMIT ... FOR UPDATE` in batches of at most that limit.
unsafe fn install_limit_lookaheads(root: *mut PlanState) {
    let mut limits = Vec::new();
    collect_lock_limits(root, &mut limits);
    for limit in limits {
        if let Some(mode) = get_lock_mode((*limit).lefttree).filter(|&mode| mode != LockMode::KeyShare)
            && !scan::has_other_waits(root)
            && !scan::has_unstable_subplan((*root).state)
        {
            scan::install_lock_lookahead((*limit).lefttree.cast(), mode, limit.cast());
        }
    }
}

/// Lets a scan take row locks itself if its parent would lock every row that it returns.
unsafe fn set_lock_hints(root: *mut PlanState, can_lock_ahead: bool) {
    let node = (*root).lefttree.cast::<pg_sys::ScanState>();
    let is_scan =
        node.as_ref().is_some_and(|node| matches!(node.ps.type_, NodeTag::T_IndexScanState | NodeTag::T_SeqScanState));
    if !is_scan || get_lock_mode(root).is_none() || scan::skips_locked_rows((*root).plan) {
        if can_lock_ahead {
            install_lookahead(root);
        }
        return;
    }
    let Some(slot) = slot::as_row_slot((*node).ss_ScanTupleSlot) else { return };
    let Some(mode) = get_lock_mode(root).filter(|_| !slot.hints.skips_handles) else { return };
    // A row that has moved to another partition must be found by the snapshot, to raise an error.
    let reads_newest =
        !snapshot::uses_transaction_snapshot() && !(*(*(*node).ss_currentRelation).rd_rel).relispartition;
    // KEY SHARE does not wait for updates of other columns, so the lock owner may not have applied an acknowledged one.
    slot.hints.reads_after_lock = mode == LockMode::KeyShare && !reads_only_key_columns(node);
    // The change of a key column would wait for a stronger mode while it holds this one.
    let is_mode_known = (*root).type_ != NodeTag::T_ModifyTableState
        || mode.to_lock_only() != LockMode::ForNoKeyUpdate
        || !super::assigns_key_column(&*root.cast());
    // The locks and effects of a volatile function in the scan's output must precede this lock.
    let has_earlier_effects = scan::may_expression_wait((*(*node).ps.plan).targetlist.cast());
    slot.hints.lock_mode =
        ((*node).ps.qual.is_null() && reads_newest && is_mode_known && !has_earlier_effects).then_some(mode);
    if reads_newest && mode == LockMode::NoKeyUpdate && (*root).type_ == NodeTag::T_ModifyTableState {
        slot.hints.update = crate::access::table::KeyedUpdate::create(root.cast());
    }
    slot.hints.locking = match (*root).type_ {
        _ if !can_lock_ahead => None,
        NodeTag::T_ModifyTableState => Some(RowLocking::Change(mode)),
        _ => (mode != LockMode::KeyShare).then_some(RowLocking::Select(mode)),
    };
}

unsafe fn reads_only_key_columns(node: *mut pg_sys::ScanState) -> bool {
    let layout = relation::get_layout((*node).ss_currentRelation);
    scan::get_needed_columns((*node).ps.plan.cast())
        .is_some_and(|positions| positions.into_iter().all(|position| layout.key_columns.contains(&position.into())))
}

/// Returns the lock that `node` takes on each row of its one input table.
unsafe fn get_lock_mode(node: *mut PlanState) -> Option<LockMode> {
    if (*node).type_ == NodeTag::T_ModifyTableState {
        let statement = &*node.cast::<pg_sys::ModifyTableState>();
        let triggers = (*statement.resultRelInfo).ri_TrigDesc.as_ref();
        return match statement.operation {
            // The trigger may keep the row, which is then only locked.
            pg_sys::CmdType::CMD_DELETE if triggers.is_some_and(|all| all.trig_delete_before_row) => {
                Some(LockMode::ForUpdate)
            }
            pg_sys::CmdType::CMD_UPDATE
                if scan::has_other_trigger((*statement.resultRelInfo).ri_RelationDesc, pg_sys::TRIGGER_TYPE_UPDATE) =>
            {
                Some(LockMode::ForNoKeyUpdate)
            }
            pg_sys::CmdType::CMD_UPDATE => Some(LockMode::NoKeyUpdate),
            pg_sys::CmdType::CMD_DELETE => Some(LockMode::InsertOrDelete),
            _ => None,
        };
    }
    let marks =
        ((*node).type_ == NodeTag::T_LockRowsState).then(|| (*(*node).plan.cast::<pg_sys::LockRows>()).rowMarks)?;
    let mark = &*ffi::iter_pointers::<pg_sys::PlanRowMark>(marks).next()?;
    match mark.markType {
        _ if mark.waitPolicy == pg_sys::LockWaitPolicy::LockWaitError || (*marks).length > 1 => None,
        pg_sys::RowMarkType::ROW_MARK_EXCLUSIVE => Some(LockMode::ForUpdate),
        pg_sys::RowMarkType::ROW_MARK_NOKEYEXCLUSIVE => Some(LockMode::ForNoKeyUpdate),
        pg_sys::RowMarkType::ROW_MARK_SHARE => Some(LockMode::Share),
        pg_sys::RowMarkType::ROW_MARK_KEYSHARE => Some(LockMode::KeyShare),
        _ => None,
    }
}
