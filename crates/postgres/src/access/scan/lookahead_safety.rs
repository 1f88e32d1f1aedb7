//! Decides whether a plan node gives the same rows and has the same effects if it runs ahead of its parent.
//!
//! **Invariant.** Every node and expression that runs early is of a listed kind that cannot observe the statement's changes.
//! A locking query can, since it omits the rows that its command has changed, so it must end before the first change.

use std::ffi::c_void;
use std::ptr::null_mut;

use foldhash::HashSet;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, PlanState};

use super::early_errors::{has_executor_parameter, needs_input_order, needs_row_order};
use crate::access::{index, relation};
use crate::pg::ffi;

/// The calls of `nextval` that do not run ahead with the rest of the input.
pub type PostponedCalls = HashSet<*mut Node>;

struct InputContext<'a> {
    /// Empty unless the statement is an INSERT.
    postponed_calls: &'a PostponedCalls,
    /// The scan that evaluates its index conditions once, before the input's first row, or null.
    first_scan: *mut PlanState,
}

/// Returns whether the input of `parent`, which is never scanned again, may run ahead. `has_unstable_subplan` must be false too.
pub unsafe fn can_run_ahead(parent: *mut PlanState, postponed_calls: &PostponedCalls) -> bool {
    let input = (*parent).lefttree;
    let first_scan = if postponed_calls.is_empty() { find_first_scan(input) } else { null_mut() };
    !may_see_changes(input, std::ptr::from_mut(&mut InputContext { postponed_calls, first_scan }).cast())
        && (!may_lock_after_first_row(input) || changes_only_locked_rows(parent))
}

/// Returns whether running a subplan of `state` earlier could change its result. Those that change rows are excepted,
/// since only a scan of their output runs them early.
pub unsafe fn has_unstable_subplan(state: *mut pg_sys::EState) -> bool {
    ffi::iter_pointers::<PlanState>((*state).es_subplanstates)
        .filter(|&subplan| !subplan.is_null() && (*subplan).type_ != NodeTag::T_ModifyTableState)
        .any(|subplan| {
            let mut context =
                InputContext { postponed_calls: &PostponedCalls::default(), first_scan: find_first_scan(subplan) };
            may_see_changes(subplan, (&raw mut context).cast())
        })
}

unsafe fn find_first_scan(mut node: *mut PlanState) -> *mut PlanState {
    while (*node).type_ != NodeTag::T_BitmapHeapScanState && !(*node).lefttree.is_null() {
        node = (*node).lefttree;
    }
    if (*(*node).plan).extParam.is_null() { node } else { null_mut() }
}

/// A volatile function sees the rows that the statement has already changed. An unlisted kind of node may call one.
/// `context` is an `InputContext`.
#[pg_guard]
unsafe extern "C-unwind" fn may_see_changes(node: *mut PlanState, context: *mut c_void) -> bool {
    let (plan, InputContext { postponed_calls, first_scan }) = ((*node).plan, &*context.cast());
    let is_volatile = |expression| match postponed_calls.is_empty() {
        true => needs_row_order(expression),
        false => needs_input_order(expression, postponed_calls),
    };
    let is_node_volatile = match (*plan).type_ {
        NodeTag::T_NestLoop | NodeTag::T_HashJoin | NodeTag::T_MergeJoin => {
            is_volatile((*plan.cast::<pg_sys::Join>()).joinqual.cast())
        }
        NodeTag::T_ValuesScan => is_volatile((*plan.cast::<pg_sys::ValuesScan>()).values_lists.cast()),
        NodeTag::T_FunctionScan => is_volatile((*plan.cast::<pg_sys::FunctionScan>()).functions.cast()),
        NodeTag::T_Result => is_volatile((*plan.cast::<pg_sys::Result>()).resconstantqual),
        NodeTag::T_Limit => {
            let limit = &*plan.cast::<pg_sys::Limit>();
            is_volatile(limit.limitOffset) || is_volatile(limit.limitCount)
        }
        NodeTag::T_WindowAgg => {
            let window = &*plan.cast::<pg_sys::WindowAgg>();
            is_volatile(window.startOffset) || is_volatile(window.endOffset)
        }
        NodeTag::T_CteScan => {
            // A recheck shares the stored result of a correlated WITH query, which would be that of a later row.
            let query = &*(*(*node.cast::<pg_sys::CteScanState>()).cteplanstate).plan;
            // Another reader would resume the query after a postponed error.
            (*node.cast::<pg_sys::CteScanState>()).leader != node.cast()
                || query.type_ == NodeTag::T_ModifyTable
                || !query.extParam.is_null()
        }
        // A recheck prunes partitions by the input's current parameters, which would be those of a later row. These fields
        // are set from the start only if no partition is pruned while the node runs.
        NodeTag::T_Append => !(*node.cast::<pg_sys::AppendState>()).as_valid_subplans_identified,
        NodeTag::T_MergeAppend => (*node.cast::<pg_sys::MergeAppendState>()).ms_valid_subplans.is_null(),
        // `may_lock_after_first_row` checks when it runs.
        NodeTag::T_LockRows => !super::skips_locked_rows(plan),
        NodeTag::T_TidScan => is_volatile((*plan.cast::<pg_sys::TidScan>()).tidquals.cast()),
        // A sequence's row is not versioned.
        NodeTag::T_SeqScan => {
            let relation = (*node.cast::<pg_sys::ScanState>()).ss_currentRelation;
            (*(*relation).rd_rel).relkind as u8 == pg_sys::RELKIND_SEQUENCE
        }
        NodeTag::T_BitmapHeapScan
        | NodeTag::T_BitmapIndexScan
        | NodeTag::T_BitmapOr
        | NodeTag::T_Group
        | NodeTag::T_IncrementalSort
        | NodeTag::T_NamedTuplestoreScan
        | NodeTag::T_RecursiveUnion
        | NodeTag::T_SetOp
        | NodeTag::T_WorkTableScan
        | NodeTag::T_ProjectSet
        | NodeTag::T_IndexScan
        | NodeTag::T_SubqueryScan
        | NodeTag::T_Hash
        | NodeTag::T_Sort
        | NodeTag::T_Agg
        | NodeTag::T_Unique
        | NodeTag::T_Material
        | NodeTag::T_Memoize => false,
        _ => true,
    };
    let key_conditions = match (*plan).type_ {
        NodeTag::T_HashJoin => (*plan.cast::<pg_sys::HashJoin>()).hashclauses,
        NodeTag::T_MergeJoin => (*plan.cast::<pg_sys::MergeJoin>()).mergeclauses,
        NodeTag::T_Memoize => (*plan.cast::<pg_sys::Memoize>()).param_exprs,
        _ if node == *first_scan => null_mut(),
        NodeTag::T_IndexScan => (*plan.cast::<pg_sys::IndexScan>()).indexqualorig,
        NodeTag::T_BitmapHeapScan => (*plan.cast::<pg_sys::BitmapHeapScan>()).bitmapqualorig,
        _ => null_mut(),
    };
    is_node_volatile
        || is_volatile(key_conditions.cast())
        || is_volatile((*plan).targetlist.cast())
        || is_volatile((*plan).qual.cast())
        || pg_sys::planstate_tree_walker(node, Some(may_see_changes), context)
}

/// Returns whether `node` reads the output of an initial plan that locks rows. Such a plan runs at its first use.
unsafe fn reads_locking_initial_plan(node: *mut PlanState) -> bool {
    ffi::iter_members((*(*node).plan).allParam).any(|number| {
        let subplan = (*(*(*node).state).es_param_exec_vals.add(number as usize)).execPlan;
        !subplan.is_null() && may_lock_rows((*subplan.cast::<pg_sys::SubPlanState>()).planstate, null_mut())
    })
}

#[pg_guard]
unsafe extern "C-unwind" fn may_lock_rows(node: *mut PlanState, context: *mut c_void) -> bool {
    (*node).type_ == NodeTag::T_LockRowsState
        || get_scanned_query(node).is_some_and(|query| may_lock_rows(query, context))
        || reads_locking_initial_plan(node)
        || pg_sys::planstate_tree_walker(node, Some(may_lock_rows), context)
}

/// Returns the plan of the subquery or WITH query that `node` scans.
unsafe fn get_scanned_query(node: *mut PlanState) -> Option<*mut PlanState> {
    match (*node).type_ {
        NodeTag::T_CteScanState => Some((*node.cast::<pg_sys::CteScanState>()).cteplanstate),
        NodeTag::T_SubqueryScanState => Some((*node.cast::<pg_sys::SubqueryScanState>()).subplan),
        _ => None,
    }
}

/// Returns whether the expressions that `node` evaluates for each row may run a locking query.
unsafe fn may_expressions_lock_rows(node: *mut PlanState) -> bool {
    let plan = &*(*node).plan;
    let has_parameters_only_in_keys = plan.type_ == NodeTag::T_IndexScan
        && ![plan.targetlist, plan.qual].into_iter().any(|list| has_executor_parameter(list.cast()));
    !has_parameters_only_in_keys && reads_locking_initial_plan(node)
        || ffi::iter_pointers::<pg_sys::SubPlanState>((*node).subPlan)
            .any(|subplan| may_lock_rows((*subplan).planstate, null_mut()))
}

/// Returns whether a locking query may continue after `node`, which is scanned once, has returned its first row.
unsafe fn may_lock_after_first_row(node: *mut PlanState) -> bool {
    use NodeTag::*;
    use pg_sys::AggStrategy::{AGG_HASHED, AGG_PLAIN};
    let PlanState { plan, lefttree, righttree, .. } = *node;
    let may_children_lock = match (*plan).type_ {
        T_Hash | T_Sort => return false,
        T_Agg if matches!((*plan.cast::<pg_sys::Agg>()).aggstrategy, AGG_HASHED | AGG_PLAIN) => false,
        T_IndexScan => false,
        T_Agg | T_Limit | T_Material | T_Result | T_Unique => !lefttree.is_null() && may_lock_after_first_row(lefttree),
        T_CteScan | T_SubqueryScan => get_scanned_query(node).is_some_and(|query| may_lock_after_first_row(query)),
        T_HashJoin => may_lock_after_first_row(lefttree),
        T_MergeJoin if (*plan.cast::<pg_sys::Join>()).jointype == pg_sys::JoinType::JOIN_INNER => {
            may_lock_after_first_row(lefttree) || may_lock_after_first_row(righttree)
        }
        T_MergeJoin | T_NestLoop => may_lock_after_first_row(lefttree) || may_lock_rows(righttree, null_mut()),
        _ => return may_lock_rows(node, null_mut()),
    };
    may_children_lock || may_expressions_lock_rows(node)
}

/// Returns the column of its input that the output column `number` of `node` copies.
unsafe fn get_input_column(node: *mut PlanState, number: i16) -> Option<i16> {
    let entry = pg_sys::get_tle_by_resno((*(*node).plan).targetlist, number).as_ref()?;
    pgrx::is_a(entry.expr.cast(), NodeTag::T_Var).then(|| (*entry.expr.cast::<pg_sys::Var>()).varattno)
}

/// Follows the output column `number` of `node` to a locking query on one table, and returns that table and its column.
/// Returns `None` if the query could return a row twice, or another locking query runs meanwhile.
unsafe fn find_locked_column(node: *mut PlanState, number: i16, is_locked: bool) -> Option<(pg_sys::Oid, i16)> {
    use NodeTag::*;
    let number = get_input_column(node, number).filter(|_| !may_expressions_lock_rows(node))?;
    match (*(*node).plan).type_ {
        T_CteScan | T_SubqueryScan => find_locked_column(get_scanned_query(node)?, number, is_locked),
        T_IncrementalSort | T_Limit | T_Material | T_Sort => find_locked_column((*node).lefttree, number, is_locked),
        T_LockRows if !is_locked => find_locked_column((*node).lefttree, number, true),
        T_BitmapHeapScan | T_IndexScan | T_SeqScan if is_locked => {
            Some(((*(*node.cast::<pg_sys::ScanState>()).ss_currentRelation).rd_id, number))
        }
        _ => None,
    }
}

/// Follows the output column `number` of `node` to a scan of `target`, and returns the table's column.
unsafe fn find_target_column(node: *mut PlanState, number: i16, target: &pg_sys::ResultRelInfo) -> Option<i16> {
    use NodeTag::*;
    let (plan, number) = ((*node).plan, get_input_column(node, number)?);
    match (*plan).type_ {
        T_Hash | T_Material | T_Sort => find_target_column((*node).lefttree, number, target),
        T_BitmapHeapScan | T_IndexScan | T_SeqScan => {
            ((*plan.cast::<pg_sys::Scan>()).scanrelid == target.ri_RangeTableIndex).then_some(number)
        }
        _ => None,
    }
}

/// Returns the column that `operand` of a condition of `join` reads. A parameter stands for a column of the outer side.
unsafe fn get_operand_column(join: *mut pg_sys::Plan, operand: *mut Node) -> Option<i16> {
    match (*operand).type_ {
        NodeTag::T_Var => Some((*operand.cast::<pg_sys::Var>()).varattno),
        NodeTag::T_RelabelType => {
            let argument = (*operand.cast::<pg_sys::RelabelType>()).arg.cast();
            get_operand_column(join, argument)
                .filter(|_| pg_sys::exprCollation(argument) == pg_sys::exprCollation(operand))
        }
        NodeTag::T_Param if (*join).type_ == NodeTag::T_NestLoop && has_executor_parameter(operand) => {
            let mut parameters =
                ffi::iter_pointers::<pg_sys::NestLoopParam>((*join.cast::<pg_sys::NestLoop>()).nestParams);
            let parameter = parameters.find(|&each| (*each).paramno == (*operand.cast::<pg_sys::Param>()).paramid)?;
            Some((*(*parameter).paramval).varattno)
        }
        _ => None,
    }
}

/// Returns the pairs of columns that are equal in each row of `join`: an output column of its `locking_side`, and a column of
/// `target`, which its other side scans.
unsafe fn list_join_keys(
    join: *mut PlanState,
    locking_side: *mut PlanState,
    target: &pg_sys::ResultRelInfo,
) -> Vec<(i16, i16)> {
    let PlanState { plan, lefttree: outer, righttree: inner, .. } = *join;
    let is_loop = (*plan).type_ == NodeTag::T_NestLoop;
    let conditions = match (*plan).type_ {
        NodeTag::T_HashJoin => (*plan.cast::<pg_sys::HashJoin>()).hashclauses,
        NodeTag::T_MergeJoin => (*plan.cast::<pg_sys::MergeJoin>()).mergeclauses,
        _ if (*inner).type_ == NodeTag::T_IndexScanState
            && (*(*inner).plan.cast::<pg_sys::Scan>()).scanrelid == target.ri_RangeTableIndex
            && index::is_point_scan(&*inner.cast()) =>
        {
            (*(*inner).plan.cast::<pg_sys::IndexScan>()).indexqualorig
        }
        _ => null_mut(),
    };
    let get_pair = |condition: *mut Node| {
        let operation = pgrx::is_a(condition, NodeTag::T_OpExpr).then(|| &*condition.cast::<pg_sys::OpExpr>())?;
        let [left, right] = Vec::from_iter(ffi::iter_pointers::<Node>(operation.args))[..] else { return None };
        // A user's equality may hold for several keys.
        (operation.opno.to_u32() < pg_sys::FirstGenbkiObjectId).then_some(())?;
        let (left_column, right_column) = (get_operand_column(plan, left)?, get_operand_column(plan, right)?);
        match (is_loop, locking_side == outer) {
            (true, _) if has_executor_parameter(left) => Some((left_column, right_column)),
            (true, _) => Some((right_column, left_column)),
            (false, true) => Some((left_column, find_target_column(inner, right_column, target)?)),
            (false, false) => Some((right_column, find_target_column(outer, left_column, target)?)),
        }
    };
    ffi::iter_pointers(conditions).filter_map(get_pair).collect()
}

/// Returns whether `parent` changes only rows that a locking query has returned, and so will not reach again. That is the
/// plan of `WITH batch AS (SELECT id FROM t ... FOR UPDATE SKIP LOCKED) UPDATE t ... FROM batch WHERE t.id = batch.id`.
unsafe fn changes_only_locked_rows(parent: *mut PlanState) -> bool {
    use NodeTag::{T_HashJoinState, T_MergeJoinState, T_ModifyTableState, T_NestLoopState};
    use pg_sys::CmdType::{CMD_DELETE, CMD_UPDATE};
    use pg_sys::JoinType::{JOIN_INNER, JOIN_RIGHT_SEMI, JOIN_SEMI};
    let (join, statement) = ((*parent).lefttree, parent.cast::<pg_sys::ModifyTableState>());
    if (*parent).type_ != T_ModifyTableState
        || !matches!((*statement).operation, CMD_DELETE | CMD_UPDATE)
        || !matches!((*join).type_, T_HashJoinState | T_MergeJoinState | T_NestLoopState)
        || !matches!((*join.cast::<pg_sys::JoinState>()).jointype, JOIN_INNER | JOIN_RIGHT_SEMI | JOIN_SEMI)
        || may_expressions_lock_rows(join)
    {
        return false;
    }
    let locking_side = match [(*join).lefttree, (*join).righttree].map(|side| may_lock_rows(side, null_mut())) {
        [true, false] => (*join).lefttree,
        [false, true] if (*join).type_ == T_MergeJoinState => (*join).righttree,
        _ => return false,
    };
    let target = &*(*statement).resultRelInfo;
    let (table, keys) = (target.ri_RelationDesc, list_join_keys(join, locking_side, target));
    let is_joined_to_itself = |column: i16| {
        let mut sources = keys.iter().filter(|key| key.1 == column);
        sources.any(|key| find_locked_column(locking_side, key.0, false) == Some(((*table).rd_id, column)))
    };
    relation::get_layout(table).primary_key.as_ref().is_some_and(|index| {
        index
            .columns
            .iter()
            .all(|column| column.position.is_some_and(|position| is_joined_to_itself(position as i16 + 1)))
    })
}
