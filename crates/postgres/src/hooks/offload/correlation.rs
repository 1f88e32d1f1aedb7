//! Finds the subqueries for which a query server would compare too many pairs of rows.
//!
//! A query server evaluates a condition other than an equality for every pair of an outer and an inner row with equal keys.
//! PostgreSQL stops at an outer row's first match, or finds it in an index.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, JoinExpr, Node, NodeTag, Query, RTEKind, RangeTblEntry, SubLink, SubLinkType};

use super::query::get_range_entry;
use crate::access::column_statistics::ColumnStatistics;
use crate::access::relation;
use crate::pg::ffi;

/// The most inner rows that a query server may compare with one outer row.
const MAX_CANDIDATE_COUNT: f32 = 200.0;

/// The means by which the local plan avoids comparing all pairs of rows.
#[derive(Clone, Copy, Default)]
pub struct LocalPlanFeatures {
    /// An outer join may then stand for NOT EXISTS, as in `LEFT JOIN ... WHERE key IS NULL`.
    pub has_anti_join: bool,
    /// A correlated scan ends at a limit, as that of `max` in an index does, or has two correlated index bounds.
    /// Without one, a local aggregate compares about as many pairs as a query server at worst.
    pub has_bounded_scan: bool,
}

pub unsafe fn has_quadratic_subquery(query: *mut Query, mut features: LocalPlanFeatures) -> bool {
    find_quadratic_subquery(query.cast(), (&raw mut features).cast())
}

#[pg_guard]
unsafe extern "C-unwind" fn find_quadratic_subquery(node: *mut Node, context: *mut c_void) -> bool {
    let features = *context.cast::<LocalPlanFeatures>();
    match node.as_ref().map(|node| node.type_) {
        None => false,
        Some(NodeTag::T_Query) => pg_sys::query_tree_walker(node.cast(), Some(find_quadratic_subquery), context, 0),
        Some(NodeTag::T_SubLink) if is_quadratic(&*node.cast(), features) => true,
        Some(NodeTag::T_JoinExpr) if features.has_anti_join && is_pairwise_outer_join(&*node.cast()) => true,
        Some(_) => pg_sys::expression_tree_walker(node, Some(find_quadratic_subquery), context),
    }
}

unsafe fn is_quadratic(link: &SubLink, features: LocalPlanFeatures) -> bool {
    let query = &*link.subselect.cast::<Query>();
    if query.hasAggs && query.groupClause.is_null() && !features.has_bounded_scan {
        return false;
    }
    let mut has_pairwise_condition = match link.subLinkType {
        SubLinkType::ANY_SUBLINK => get_join_estimator(link.testexpr) != Some(pg_sys::F_EQJOINSEL),
        SubLinkType::ALL_SUBLINK => get_join_estimator(link.testexpr) != Some(pg_sys::F_NEQJOINSEL),
        _ => false,
    };
    let mut candidate_count = match ffi::iter_pointers::<RangeTblEntry>(query.rtable).collect::<Vec<_>>()[..] {
        [entry] if (*entry).rtekind == RTEKind::RTE_RELATION => {
            Some((*relation::open_relation((*entry).relid).rd_rel).reltuples).filter(|&count| count >= 0.0)
        }
        _ => None,
    }
    .unwrap_or(f32::INFINITY);
    for condition in list_conjuncts(query.jointree.as_ref().map_or(std::ptr::null_mut(), |tree| tree.quals)) {
        if !pg_sys::contain_vars_of_level(condition, 0) || !pg_sys::contain_vars_of_level(condition, 1) {
            continue;
        } else if let Some(key) = find_inner_key(condition) {
            candidate_count = candidate_count.min(estimate_max_group_size(query, key).unwrap_or(f32::INFINITY));
        } else {
            has_pairwise_condition = true;
        }
    }
    has_pairwise_condition && candidate_count > MAX_CANDIDATE_COUNT
}

unsafe fn is_pairwise_outer_join(join: &JoinExpr) -> bool {
    let is_pairwise = |condition: *mut Node| {
        get_join_estimator(condition) != Some(pg_sys::F_EQJOINSEL)
            && pg_sys::bms_num_members(pg_sys::pull_varnos(std::ptr::null_mut(), condition)) > 1
    };
    join.jointype != pg_sys::JoinType::JOIN_INNER && list_conjuncts(join.quals).into_iter().any(is_pairwise)
}

/// Also splits nested ANDs, which the parser keeps.
unsafe fn list_conjuncts(condition: *mut Node) -> Vec<*mut Node> {
    let (mut pending_conditions, mut conjuncts) =
        (Vec::from_iter((!condition.is_null()).then_some(condition)), Vec::new());
    while let Some(condition) = pending_conditions.pop() {
        if (*condition).type_ == NodeTag::T_BoolExpr
            && let operation = &*condition.cast::<pg_sys::BoolExpr>()
            && operation.boolop == pg_sys::BoolExprType::AND_EXPR
        {
            pending_conditions.extend(ffi::iter_pointers::<Node>(operation.args));
        } else {
            conjuncts.push(condition);
        }
    }
    conjuncts
}

unsafe fn get_join_estimator(condition: *mut Node) -> Option<u32> {
    ((*condition).type_ == NodeTag::T_OpExpr)
        .then(|| pg_sys::get_oprjoin((*condition.cast::<pg_sys::OpExpr>()).opno).to_u32())
}

/// Returns the inner operand if `condition` is an equality between the subquery's row and the outer row.
unsafe fn find_inner_key(condition: *mut Node) -> Option<*mut Node> {
    get_join_estimator(condition).filter(|&estimator| estimator == pg_sys::F_EQJOINSEL)?;
    let operands: Vec<_> = ffi::iter_pointers::<Node>((*condition.cast::<pg_sys::OpExpr>()).args).collect();
    let [left, right] = operands.try_into().ok()?;
    let is_separated = |&(inner, outer): &(*mut Node, *mut Node)| {
        !pg_sys::contain_vars_of_level(inner, 1) && !pg_sys::contain_vars_of_level(outer, 0)
    };
    [(left, right), (right, left)].into_iter().find(is_separated).map(|(inner, _)| inner)
}

/// Returns the number of rows with the most common value of `key`, if that is an analyzed column of a table in `query`.
/// A join with a larger table multiplies that number by the ratio of their sizes, as a foreign key does on average.
unsafe fn estimate_max_group_size(query: &Query, mut key: *mut Node) -> Option<f32> {
    if (*key).type_ == NodeTag::T_RelabelType {
        key = (*key.cast::<pg_sys::RelabelType>()).arg.cast();
    }
    let column = ((*key).type_ == NodeTag::T_Var).then(|| &*key.cast::<pg_sys::Var>())?;
    let entry = get_range_entry(query.rtable, column.varno);
    let table = (entry.rtekind == RTEKind::RTE_RELATION).then(|| relation::open_relation(entry.relid))?;
    let statistics = ColumnStatistics::fetch_for_column(table.as_ptr(), column.varattno)?;
    let joined_row_count = ffi::iter_pointers::<RangeTblEntry>(query.rtable)
        .filter(|&other| (*other).rtekind == RTEKind::RTE_RELATION && (*other).relid != entry.relid)
        .map(|other| (*relation::open_relation((*other).relid).rd_rel).reltuples)
        .fold(statistics.row_count, f32::max);
    Some(joined_row_count * statistics.max_frequency.max(1.0 / statistics.distinct_count.max(1.0)))
}
