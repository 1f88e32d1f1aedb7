//! Finds the values from which planning can raise an error or send a notice, although the executor never needs them.
//!
//! [`super::folding`] reproduces the effects of the immutable calls in a generic plan. This module decides on the query, which
//! still has the calls that planning removes, and the conditions whose selectivity it estimates with their values.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid, Query};

use super::folding::{SQL_LANGUAGE_OID, is_foldable};
use super::selectivity::has_parameter;
use super::trees::{PlanNode, is_scalar_expression, visit_nodes};
use crate::pg::ffi;
use crate::transaction::catalog::{find_cached_row, get_form};

/// These estimators only compare a value with the column's statistics. Others compile it as a pattern, or search with it.
const COMPARING_ESTIMATORS: [u32; 6] = [
    pg_sys::F_EQSEL,
    pg_sys::F_NEQSEL,
    pg_sys::F_SCALARLTSEL,
    pg_sys::F_SCALARLESEL,
    pg_sys::F_SCALARGTSEL,
    pg_sys::F_SCALARGESEL,
];

/// Returns whether `node` calls a stable function on values and constants alone. An estimate evaluates that.
unsafe fn is_stable_call_on_values(node: *mut Node) -> bool {
    let mut reads_row = false;
    visit_nodes(node, &mut |child| reads_row |= matches!((*child).type_, NodeTag::T_Var | NodeTag::T_SubLink));
    !reads_row && !is_foldable(node) && !pg_sys::contain_volatile_functions(node)
}

unsafe fn is_evaluated_for_estimate(node: *mut Node) -> bool {
    let interprets_value = |operator: Oid| {
        let estimator = pg_sys::get_oprrest(operator);
        estimator != Oid::INVALID && !COMPARING_ESTIMATORS.contains(&estimator.to_u32())
    };
    let has_estimator = match (*node).type_ {
        NodeTag::T_OpExpr => interprets_value((*node.cast::<pg_sys::OpExpr>()).opno),
        NodeTag::T_ScalarArrayOpExpr => interprets_value((*node.cast::<pg_sys::ScalarArrayOpExpr>()).opno),
        NodeTag::T_FuncExpr => {
            let call = &*node.cast::<pg_sys::FuncExpr>();
            call.funcresulttype == pg_sys::BOOLOID && pg_sys::get_func_support(call.funcid) != Oid::INVALID
        }
        NodeTag::T_CoerceViaIO | NodeTag::T_ArrayCoerceExpr => false,
        _ => return false,
    };
    // The result of a user's stable function can change, or become an error, with any setting or row.
    let calls_user_function = pg_sys::check_functions_in_node(node, Some(is_user_function), std::ptr::null_mut());
    (has_parameter(node) && has_estimator)
        || ((has_parameter(node) || calls_user_function) && is_stable_call_on_values(node))
        || (calls_user_function && calls_sql_function(node))
}

#[pg_guard]
unsafe extern "C-unwind" fn is_user_function(function: Oid, _context: *mut c_void) -> bool {
    function.to_u32() >= pg_sys::FirstNormalObjectId
}

/// The planner may inline such a function, whose body this module does not see.
unsafe fn calls_sql_function(node: *mut Node) -> bool {
    #[pg_guard]
    unsafe extern "C-unwind" fn is_sql_function(function: Oid, _context: *mut c_void) -> bool {
        function.to_u32() >= pg_sys::FirstNormalObjectId
            && find_cached_row(pg_sys::SysCacheIdentifier::PROCOID, function)
                .is_none_or(|tuple| get_form::<pg_sys::FormData_pg_proc>(tuple).prolang.to_u32() == SQL_LANGUAGE_OID)
    }
    pg_sys::check_functions_in_node(node, Some(is_sql_function), std::ptr::null_mut())
}

/// Returns whether a subquery in FROM or WITH of `query` outputs a value. The planner substitutes it for that column, which can
/// turn any expression above into a call on values. Nothing is above the source of an INSERT.
unsafe fn has_value_column(query: &Query) -> bool {
    let list_entries = |query: &Query| ffi::iter_pointers::<pg_sys::RangeTblEntry>(query.rtable);
    let subqueries =
        list_entries(query).filter(|_| query.commandType != pg_sys::CmdType::CMD_INSERT).map(|entry| (*entry).subquery);
    let common_tables =
        ffi::iter_pointers::<pg_sys::CommonTableExpr>(query.cteList).map(|clause| (*clause).ctequery.cast::<Query>());
    let mut selects = subqueries
        .chain(common_tables)
        .filter_map(|subquery| subquery.as_ref())
        .filter(|subquery| subquery.commandType == pg_sys::CmdType::CMD_SELECT);
    selects.any(|select| {
        has_parameter(select.targetList) || list_entries(select).any(|entry| has_parameter((*entry).values_lists))
    })
}

/// Returns whether an estimate of `query` does more with a value than compare it.
pub unsafe fn has_evaluated_estimate(query: *mut Query) -> bool {
    let (mut clauses, mut is_found): (Vec<*mut Node>, _) = (Vec::new(), false);
    visit_nodes(query.cast(), &mut |node| {
        if let Some(level) = node.cast::<Query>().as_ref().filter(|_| (*node).type_ == NodeTag::T_Query) {
            clauses.extend([level.jointree.cast(), level.havingQual, level.limitCount, level.limitOffset]);
            clauses.extend(
                ffi::iter_pointers::<pg_sys::RangeTblEntry>(level.rtable).map(|entry| (*entry).securityQuals.cast()),
            );
            is_found |= has_value_column(level);
            // The planner substitutes a subquery's columns into the conditions above it.
            clauses.extend((node != query.cast()).then_some(level.targetList.cast()));
        } else if (*node).type_ == NodeTag::T_FuncExpr && (*node.cast::<pg_sys::FuncExpr>()).funcretset {
            let call = &*node.cast::<pg_sys::FuncExpr>();
            clauses.extend((pg_sys::get_func_support(call.funcid) != Oid::INVALID).then_some(call.args.cast()));
        }
    });
    clauses.into_iter().for_each(|clause| visit_nodes(clause, &mut |node| is_found |= is_evaluated_for_estimate(node)));
    is_found
}

/// Returns whether a filter of a generic plan has such an estimate. Only the plan has those of an inlined function in FROM.
pub unsafe fn has_evaluated_filter(nodes: &[PlanNode]) -> bool {
    let mut is_found = false;
    for node in nodes {
        visit_nodes((*node.plan).qual.cast(), &mut |child| is_found |= is_evaluated_for_estimate(child));
    }
    is_found
}

/// Appends the position in the text of each parameter in `expression`, which identifies that use of it.
unsafe fn append_parameter_locations(expression: *mut Node, locations: &mut Vec<i32>) {
    visit_nodes(expression, &mut |node| {
        locations.extend(((*node).type_ == NodeTag::T_Param).then(|| (*node.cast::<pg_sys::Param>()).location))
    });
}

/// Returns whether `query` has a foldable call on a value that the `nodes` of its generic plan lack, as that of a removed join.
pub unsafe fn has_removed_call(query: *mut Query, nodes: &[PlanNode]) -> bool {
    let (mut called_locations, mut planned_locations) = (Vec::new(), Vec::new());
    visit_nodes(query.cast(), &mut |node| {
        let is_call = !matches!((*node).type_, NodeTag::T_ArrayExpr | NodeTag::T_RelabelType);
        if is_call && is_scalar_expression((*node).type_) && is_foldable(node) {
            append_parameter_locations(node, &mut called_locations);
        }
    });
    let expressions = nodes.iter().flat_map(|node| &node.expressions);
    expressions.for_each(|expression| append_parameter_locations(expression.cast(), &mut planned_locations));
    planned_locations.sort_unstable();
    called_locations.iter().any(|location| planned_locations.binary_search(location).is_err())
}
