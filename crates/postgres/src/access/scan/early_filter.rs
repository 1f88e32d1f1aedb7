//! Lets a table scan skip the rows that its filter rejects before it creates their handles, which take temporary space.

use pgrx::pg_sys::{self, Node, NodeTag};

use crate::access::slot::ScanHints;
use crate::pg::ffi;

/// The executor repeats the filter for each returned row, so only `(expression IN (subquery)) IS TRUE` qualifies, with a
/// hashed subquery that runs once, and an expression without volatile functions, subplans or system columns.
pub unsafe fn can_filter_early(hints: &ScanHints) -> bool {
    let is_table_scan = hints.node.as_ref().is_some_and(|node| node.ps.type_ == NodeTag::T_SeqScanState);
    if !is_table_scan || hints.skips_handles || hints.locking.is_some() {
        return false;
    }
    let scan = &*(*hints.node).ps.plan.cast::<pg_sys::Scan>();
    let mut conditions = ffi::iter_pointers::<Node>(scan.plan.qual);
    let (Some(condition), None) = (conditions.next(), conditions.next()) else { return false };
    if !pgrx::is_a(condition, NodeTag::T_BooleanTest) {
        return false;
    }
    let argument = (*condition.cast::<pg_sys::BooleanTest>()).arg;
    if !pgrx::is_a(argument.cast(), NodeTag::T_SubPlan) {
        return false;
    }
    let subplan = &*argument.cast::<pg_sys::SubPlan>();
    subplan.useHashTable
        && !pg_sys::contain_volatile_functions(subplan.testexpr)
        && !pg_sys::contain_subplans(subplan.testexpr)
        && ffi::with_temporary_context(|| {
            let mut attributes = std::ptr::null_mut();
            pg_sys::pull_varattnos(subplan.testexpr, scan.scanrelid, &mut attributes);
            ffi::iter_attribute_numbers(attributes).all(|number| number >= 0)
        })
}

/// Evaluates the scan's filter on the row in `slot`.
pub unsafe fn passes_filter(hints: &ScanHints, slot: *mut pg_sys::TupleTableSlot) -> bool {
    pg_sys::check_for_interrupts!();
    let state = &(*hints.node).ps;
    ffi::evaluate_filter(state.qual, state.ps_ExprContext, slot)
}
