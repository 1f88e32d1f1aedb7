//! Decides whether a statement may lock rows before it reaches them.
//!
//! A batch is taken only if nothing that the statement does between its rows can wait for another transaction. Such a wait
//! would hold back the announcements of an upsert, and the same triggers and functions could change a setting that the
//! later rows depend on.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, ModifyTableState, Node, NodeTag, Oid, PlanState, ResultRelInfo};

use crate::access::index::{IndexKind, IndexLayout};
use crate::access::relation;
use crate::pg::ffi;
use crate::pg::nodes::{calls_function, contains_node};

/// The volatile functions that are common in bulk statements and take no lock of another transaction.
const NONWAITING_FUNCTIONS: [u32; 6] = [
    pg_sys::F_CLOCK_TIMESTAMP,
    pg_sys::F_GEN_RANDOM_UUID,
    pg_sys::F_NEXTVAL,
    pg_sys::F_RANDOM_,
    pg_sys::F_UUIDV4,
    pg_sys::F_UUIDV7_,
];

/// Returns whether the statement of `root` can wait for anything but the locks that one node takes on its input rows.
pub unsafe fn has_other_waits(root: *mut PlanState) -> bool {
    let mut has_locking_node = false;
    may_node_wait(root, (&raw mut has_locking_node).cast())
}

#[pg_guard]
unsafe extern "C-unwind" fn may_node_wait(node: *mut PlanState, has_locking_node: *mut c_void) -> bool {
    let is_second_locking_node = || has_locking_node.cast::<bool>().replace(true);
    let has_waiting_call = |list: *mut pg_sys::List| may_expression_wait(list.cast());
    let plan = (*node).plan;
    let may_wait = match (*plan).type_ {
        NodeTag::T_LockRows => !skips_locked_rows(plan) && is_second_locking_node(),
        NodeTag::T_ModifyTable => {
            let change = &*plan.cast::<pg_sys::ModifyTable>();
            let is_plain_insert = super::is_plain_insert(node);
            let lists = [
                change.returningLists,
                change.withCheckOptionLists,
                change.onConflictSet,
                change.onConflictWhere.cast(),
            ];
            !is_plain_insert && is_second_locking_node()
                || change.partColsUpdated
                || lists.into_iter().any(has_waiting_call)
                || may_change_wait(&*node.cast(), is_plain_insert)
        }
        NodeTag::T_NestLoop | NodeTag::T_HashJoin | NodeTag::T_MergeJoin => {
            has_waiting_call((*plan.cast::<pg_sys::Join>()).joinqual)
        }
        NodeTag::T_FunctionScan => has_waiting_call((*plan.cast::<pg_sys::FunctionScan>()).functions),
        _ => false,
    };
    may_wait
        || has_waiting_call((*plan).targetlist)
        || has_waiting_call((*plan).qual)
        || pg_sys::planstate_tree_walker(node, Some(may_node_wait), has_locking_node)
}

/// Only a volatile function can write or lock.
pub unsafe fn may_expression_wait(expression: *mut Node) -> bool {
    unsafe fn may_function_wait(function: Oid) -> bool {
        pg_sys::func_volatile(function) as u8 == pg_sys::PROVOLATILE_VOLATILE
            && !NONWAITING_FUNCTIONS.contains(&function.to_u32())
    }
    contains_node(expression, |node| calls_function(node, may_function_wait))
}

/// Returns whether `may_expression_wait` holds for a CHECK constraint of `table`.
pub unsafe fn may_constraint_wait(table: pg_sys::Relation) -> bool {
    let Some(constraints) = (*(*table).rd_att).constr.as_ref().filter(|all| all.num_check > 0) else { return false };
    let checks = std::slice::from_raw_parts(constraints.check, constraints.num_check.into());
    ffi::with_temporary_context(|| {
        checks.iter().any(|check| may_expression_wait(pg_sys::stringToNode(check.ccbin).cast()))
    })
}

/// Returns whether `plan` locks the rows of one table with SKIP LOCKED.
pub unsafe fn skips_locked_rows(plan: *mut pg_sys::Plan) -> bool {
    (*plan).type_ == NodeTag::T_LockRows
        && ffi::iter_pointers::<pg_sys::PlanRowMark>((*plan.cast::<pg_sys::LockRows>()).rowMarks)
            .map(|mark| (*mark).waitPolicy)
            .eq([pg_sys::LockWaitPolicy::LockWaitSkip])
}

unsafe fn may_change_wait(node: &ModifyTableState, is_plain_insert: bool) -> bool {
    let conflict_columns = (*node.ps.plan.cast::<pg_sys::ModifyTable>()).onConflictCols;
    let mut column_lists = ffi::iter_pointers::<pg_sys::List>(node.mt_updateColnosLists);
    std::slice::from_raw_parts(node.resultRelInfo, node.mt_nrels as usize).iter().any(|target| {
        let table = target.ri_RelationDesc;
        (*(*table).rd_rel).relkind as u8 != pg_sys::RELKIND_RELATION
            || may_action_wait(target, node.operation, column_lists.next().unwrap_or(conflict_columns))
            || is_plain_insert && has_unique_index(table, |_| true)
            // The duplicate checks of a MERGE run before its next matched row.
            || super::merge::iter_actions(target).any(|action| {
                may_action_wait(target, action.commandType, action.updateColnos)
                    || may_expression_wait(action.qual)
                    || may_expression_wait(action.targetList.cast())
            })
    })
}

unsafe fn may_action_wait(
    target: &ResultRelInfo,
    operation: pg_sys::CmdType::Type,
    assigned_columns: *mut pg_sys::List,
) -> bool {
    let positions = Vec::from_iter(ffi::iter_integers(assigned_columns).map(|number| number as usize - 1));
    target.ri_TrigDesc.as_ref().is_some_and(|triggers| {
        operation == pg_sys::CmdType::CMD_INSERT
            && super::has_other_trigger(target.ri_RelationDesc, pg_sys::TRIGGER_TYPE_INSERT)
            || operation == pg_sys::CmdType::CMD_DELETE && triggers.trig_delete_before_row
    }) || operation == pg_sys::CmdType::CMD_INSERT && may_constraint_wait(target.ri_RelationDesc)
        || !positions.is_empty() && may_update_wait(target.ri_RelationDesc, &positions)
}

/// Returns whether an update of the columns at `positions` can wait once it has its row. A new unique key waits for its other
/// writers, and the change of an old one for FOR KEY SHARE.
pub unsafe fn may_update_wait(table: pg_sys::Relation, positions: &[usize]) -> bool {
    super::has_other_trigger(table, pg_sys::TRIGGER_TYPE_UPDATE)
        || may_change_unique_key(table, |position| positions.contains(&position))
        || may_constraint_wait(table)
}

pub unsafe fn may_change_unique_key(table: pg_sys::Relation, is_assigned: impl Fn(usize) -> bool) -> bool {
    let may_change =
        |&position: &usize| is_assigned(position) || ffi::get_attributes((*table).rd_att)[position].attgenerated != 0;
    has_unique_index(table, |index| index.referenced_columns.as_ref().is_none_or(|all| all.iter().any(may_change)))
}

unsafe fn has_unique_index(table: pg_sys::Relation, is_match: impl Fn(&IndexLayout) -> bool) -> bool {
    relation::is_stored(table) && {
        let layout = relation::get_layout(table);
        let mut indexes = layout.primary_key.iter().chain(&layout.secondary_indexes);
        indexes.any(|index| index.kind != IndexKind::NonUnique && is_match(index))
    }
}
