//! Finds the analyses whose literals must be read again for each statement.
//!
//! Parse analysis runs a literal's input function. That of an array, row or range checks the constraints of the domains in it,
//! which may read anything, and that of `timetz` takes its offset from the current date.

use std::cell::Cell;

use pgrx::pg_sys::{self, FunctionCallInfo, NodeTag, Oid, Query};

use super::unprepared::{is_shallow, visit_nodes};
use crate::pg::local::BackendLocal;

/// Until such an input function has run in this backend, no analysis needs a search.
static HAS_RUN_UNSTABLE_INPUT: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn record_unstable_input(_call: FunctionCallInfo) {
    HAS_RUN_UNSTABLE_INPUT.set(true);
}

unsafe fn has_unstable_input(type_oid: Oid) -> bool {
    if type_oid.to_u32() < pg_sys::FirstGenbkiObjectId {
        return [pg_sys::TIMETZOID, pg_sys::TIMETZARRAYOID].contains(&type_oid);
    }
    match pg_sys::get_typtype(type_oid) as u8 {
        pg_sys::TYPTYPE_DOMAIN => true,
        pg_sys::TYPTYPE_RANGE => has_unstable_input(pg_sys::get_range_subtype(type_oid)),
        pg_sys::TYPTYPE_MULTIRANGE => has_unstable_input(pg_sys::get_multirange_range(type_oid)),
        pg_sys::TYPTYPE_COMPOSITE => {
            let descriptor = pgrx::PgTupleDesc::from_pg(pg_sys::lookup_rowtype_tupdesc(type_oid, -1));
            descriptor.iter().any(|attribute| has_unstable_input(attribute.atttypid))
        }
        _ => has_unstable_input(pg_sys::get_element_type(type_oid)),
    }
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
