//! Keeps a cursor's scan at the root of its plan, where WHERE CURRENT OF looks for it.

use std::ffi::CStr;

use pgrx::pg_sys::{self, NodeTag, Plan};

use crate::pg::ffi;

/// The custom scan of `hooks::offload`, whose child is the statement's whole local plan.
pub const OFFLOAD_SCAN_NAME: &CStr = c"QueryServer";

/// Must run before the executor of a cursor starts.
pub(super) unsafe fn remove_offload_if_updatable(query: &mut pg_sys::QueryDesc) {
    let root = (*query.plannedstmt).planTree;
    if (*root).type_ == NodeTag::T_CustomScan
        && CStr::from_ptr((*(*root.cast::<pg_sys::CustomScan>()).methods).CustomName) == OFFLOAD_SCAN_NAME
        // The scan of a subquery has one, and its child lacks the names of the result's columns.
        && (*root.cast::<pg_sys::CustomScan>()).custom_scan_tlist.is_null()
        && may_be_updatable((*root).lefttree)
    {
        let statement = ffi::allocate_zeroed::<pg_sys::PlannedStmt>();
        statement.write(pg_sys::PlannedStmt { planTree: (*root).lefttree, ..*query.plannedstmt });
        query.plannedstmt = statement;
    }
}

/// Follows `search_plan_tree` of PostgreSQL's `execCurrent.c`.
unsafe fn may_be_updatable(plan: *mut Plan) -> bool {
    use NodeTag::*;
    plan.as_ref().is_some_and(|node| match node.type_ {
        T_Limit | T_Result => may_be_updatable(node.lefttree),
        T_SubqueryScan => may_be_updatable((*plan.cast::<pg_sys::SubqueryScan>()).subplan),
        T_Append => ffi::iter_pointers((*plan.cast::<pg_sys::Append>()).appendplans).any(|plan| may_be_updatable(plan)),
        tag => matches!(tag, T_SeqScan | T_IndexScan | T_BitmapHeapScan),
    })
}
