//! Finds the analyses and plans whose literals must be read again for each statement.
//!
//! Parse analysis runs a literal's input function. That of an array, row or range checks the constraints of the domains in it,
//! which may read anything, and that of `timetz` takes its offset from the current date. The planner analyzes the body of a function
//! that it inlines.

use std::cell::Cell;

use pgrx::pg_sys::{self, FunctionCallInfo, NodeTag, Query};

use super::unprepared::{is_shallow, visit_nodes};
use crate::pg::input_functions::has_unstable_input;
use crate::pg::local::BackendLocal;

/// The calls of such input functions in this backend. Until the first, no analysis needs a search.
static UNSTABLE_INPUT_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

pub fn record_unstable_input(_call: FunctionCallInfo) {
    UNSTABLE_INPUT_COUNT.set(UNSTABLE_INPUT_COUNT.get() + 1);
}

/// Calls `build_plan`, and keeps its plan from later statements and other sessions if it has read such a literal.
pub fn observe_planning<T>(build_plan: impl FnOnce() -> T) -> T {
    let previous_count = UNSTABLE_INPUT_COUNT.get();
    let plan = build_plan();
    if UNSTABLE_INPUT_COUNT.get() != previous_count {
        super::plan_cache::mark_private();
    }
    plan
}

/// Must run after each analysis. Returns whether `query` may have such a literal.
pub unsafe fn has_unstable_literal(query: *mut Query) -> bool {
    let has_run_input = UNSTABLE_INPUT_COUNT.get() > 0;
    if !has_run_input || !is_shallow(query.cast()) {
        return has_run_input;
    }
    let mut type_oids = Vec::new();
    visit_nodes(query.cast(), &mut |node| {
        let constant = node.cast::<pg_sys::Const>();
        type_oids
            .extend(((*node).type_ == NodeTag::T_Const && !(*constant).constisnull).then(|| (*constant).consttype));
    });
    type_oids.into_iter().any(|type_oid| has_unstable_input(type_oid))
}
