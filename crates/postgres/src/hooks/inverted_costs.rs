//! The cost of searching a GIN or hash index.

use pgrx::pg_sys::{self, Cost, NodeTag, Oid, PlannerInfo, Selectivity};

use super::planner::{INDEXED_ROW_COST, RANGE_START_COST, estimate_selectivity};
use crate::access::index::inverted::{Query, QueryArgument, TokenLayout};
use crate::access::relation;
use crate::pg::ffi;

/// The terms of a search are read with one request, so each costs less than a range of its own.
const TERM_COST: Cost = 2.0;

/// Returns the cost of `path` including the fetches of its rows, and the share of the table that it fetches.
pub unsafe fn estimate_search(
    root: *mut PlannerInfo,
    path: &pg_sys::IndexPath,
    layout: &TokenLayout,
) -> (Cost, Selectivity) {
    let index = &*path.indexinfo;
    let (mut conditions, mut arguments) = (std::ptr::null_mut(), Vec::new());
    let (mut search_count, mut unknown_count) = (1.0, 0);
    for clause in ffi::iter_pointers::<pg_sys::IndexClause>(path.indexclauses) {
        for condition in ffi::iter_pointers::<pg_sys::RestrictInfo>((*clause).indexquals) {
            conditions = pg_sys::lappend(conditions, condition.cast());
            let expression = (*condition).clause;
            if (*expression).type_ == NodeTag::T_ScalarArrayOpExpr {
                let array = ffi::iter_pointers((*expression.cast::<pg_sys::ScalarArrayOpExpr>()).args).last();
                search_count *= pg_sys::estimate_array_length(root, array.expect("an array is the last argument"));
            }
            match find_constant_argument(root, index, (*clause).indexcol as usize, expression) {
                Some(argument) => arguments.push(argument),
                None => unknown_count += 1,
            }
        }
    }
    let index_relation = relation::open_relation(index.indexoid);
    let query = Query::new(index_relation.as_ptr(), layout, arguments.into_iter());
    let scans_table = unknown_count == 0 && query.needs_table_scan();
    let selectivity = if scans_table { 1.0 } else { estimate_selectivity(root, path.indexinfo, conditions) };
    let search_cost = RANGE_START_COST + TERM_COST * (query.terms.len() + unknown_count) as f64;
    (search_count * search_cost + INDEXED_ROW_COST * (selectivity * (*index.rel).tuples).max(1.0), selectivity)
}

unsafe fn find_constant_argument(
    root: *mut PlannerInfo,
    index: &pg_sys::IndexOptInfo,
    column_index: usize,
    expression: *mut pg_sys::Expr,
) -> Option<QueryArgument> {
    let operation = ((*expression).type_ == NodeTag::T_OpExpr).then(|| &*expression.cast::<pg_sys::OpExpr>())?;
    let operand = pg_sys::estimate_expression_value(root, ffi::iter_pointers(operation.args).last()?);
    let constant = ((*operand).type_ == NodeTag::T_Const).then(|| &*operand.cast::<pg_sys::Const>())?;
    let (mut strategy, mut left_type, mut type_oid) = (0, Oid::INVALID, Oid::INVALID);
    let family = *index.opfamily.add(column_index);
    pg_sys::get_op_opfamily_properties(operation.opno, family, false, &mut strategy, &mut left_type, &mut type_oid);
    let value = (!constant.constisnull).then_some(constant.constvalue);
    Some(QueryArgument { column_index, strategy: strategy as u16, type_oid, value })
}
