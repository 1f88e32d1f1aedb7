//! Finds the analyses whose literals must be read again for each statement.
//!
//! Parse analysis runs a literal's input function. That of an array, row or range checks the constraints of the domains in it,
//! which may read anything, and that of `timetz` takes its offset from the current date.

use std::cell::Cell;

use pgrx::pg_sys::{self, FunctionCallInfo, NodeTag, Query};

use super::unprepared::{is_shallow, visit_nodes};
use crate::pg::input_functions::has_unstable_input;
use crate::pg::local::BackendLocal;

/// Until such an input function has run in this backend, no analysis needs a search.
static HAS_RUN_UNSTABLE_INPUT: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn record_unstable_input(_call: FunctionCallInfo) {
    HAS_RUN_UNSTABLE_INPUT.set(true);
}

/// Must run after each analysis. Returns whether `query` may have such a literal.
pub unsafe fn has_unstable_literal(query: *mut Query) -> bool {
    if !HAS_RUN_UNSTABLE_INPUT.get() || !is_shallow(query.cast()) {
        return HAS_RUN_UNSTABLE_INPUT.get();
    }
    let mut type_oids = Vec::new();
    visit_nodes(query.cast(), &mut |node| {
        let constant = node.cast::<pg_sys::Const>();
        type_oids
            .extend(((*node).type_ == NodeTag::T_Const && !(*constant).constisnull).then(|| (*constant).consttype));
    });
    type_oids.into_iter().any(|type_oid| has_unstable_input(type_oid))
}
