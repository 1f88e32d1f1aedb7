//! Decides whether a generic plan is as good as the plan for any values of its parameters.
//!
//! PostgreSQL compares average costs, so a rare value can get a plan that is far too slow. The sender of an unprepared statement
//! has not accepted that risk, so this is an allowlist of the conditions that may have a parameter.

use pgrx::pg_sys::{self, Node, NodeTag, PlannedStmt};

use super::trees::{PlanNode, visit_nodes};
use crate::access::column_statistics::ColumnStatistics;
use crate::access::relation;
use crate::pg::ffi;

/// A column is not skewed if its most common value has at most this many rows,
const MAX_COMMON_ROW_COUNT: f32 = 100.0;
/// or at most this fraction of them, and `MAX_SKEW_FACTOR` times as many as the average value.
const MAX_COMMON_FRACTION: f32 = 0.01;
const MAX_SKEW_FACTOR: f32 = 4.0;

/// `MIN_ARRAY_SIZE_FOR_HASHED_SAOP` in `optimizer/util/clauses.c`.
const MIN_HASHED_LIST_LENGTH: usize = 9;

pub unsafe fn has_parameter<T>(expression: *mut T) -> bool {
    let mut is_found = false;
    visit_nodes(expression.cast(), &mut |node| {
        is_found |= (*node).type_ == NodeTag::T_Param
            && (*node.cast::<pg_sys::Param>()).paramkind == pg_sys::ParamKind::PARAM_EXTERN;
    });
    is_found
}

/// Returns whether `expression` has an IN list that PostgreSQL would hash if it had the values. A generic plan builds and
/// searches that list for each row.
unsafe fn has_long_list(expression: *mut pg_sys::List) -> bool {
    let mut is_found = false;
    visit_nodes(expression.cast(), &mut |node| {
        if (*node).type_ == NodeTag::T_ScalarArrayOpExpr {
            let mut parameter_count = 0;
            visit_nodes(node, &mut |child| parameter_count += usize::from((*child).type_ == NodeTag::T_Param));
            is_found |= parameter_count >= MIN_HASHED_LIST_LENGTH;
        }
    });
    is_found
}

/// Returns whether `statement` sorts rows to return the first few. For many rows the planner would use an index in that order.
unsafe fn has_limited_sort(statement: &PlannedStmt) -> bool {
    let tags = std::iter::successors(statement.planTree.as_ref(), |plan| plan.lefttree.as_ref()).map(|plan| plan.type_);
    tags.skip_while(|&tag| tag != NodeTag::T_Limit).any(|tag| tag == NodeTag::T_Sort)
}

/// Returns the number of the column that `condition` tests for equality with one value, or with a list of known length.
unsafe fn find_equality_column(condition: *mut Node) -> Option<i16> {
    let (operator, arguments) = match (*condition).type_ {
        NodeTag::T_OpExpr => ((*condition.cast::<pg_sys::OpExpr>()).opno, (*condition.cast::<pg_sys::OpExpr>()).args),
        NodeTag::T_ScalarArrayOpExpr => {
            let comparison = &*condition.cast::<pg_sys::ScalarArrayOpExpr>();
            let is_list = pgrx::is_a(ffi::iter_pointers(comparison.args).last()?, NodeTag::T_ArrayExpr);
            (comparison.useOr && is_list).then_some((comparison.opno, comparison.args))?
        }
        _ => return None,
    };
    (pg_sys::get_oprrest(operator).to_u32() == pg_sys::F_EQSEL).then_some(())?;
    ffi::iter_pointers::<Node>(arguments).find_map(|mut argument| {
        if (*argument).type_ == NodeTag::T_RelabelType {
            argument = (*argument.cast::<pg_sys::RelabelType>()).arg.cast();
        }
        ((*argument).type_ == NodeTag::T_Var).then(|| (*argument.cast::<pg_sys::Var>()).varattno)
    })
}

unsafe fn is_skewed(table: pg_sys::Relation, column_number: i16) -> bool {
    let Some(ColumnStatistics { row_count, distinct_count, max_frequency: fraction }) =
        ColumnStatistics::fetch_for_column(table, column_number)
    else {
        return false;
    };
    fraction * row_count > MAX_COMMON_ROW_COUNT
        && (fraction > MAX_COMMON_FRACTION || fraction * distinct_count > MAX_SKEW_FACTOR)
}

unsafe fn get_key_numbers(index: &pgrx::PgRelation) -> &[i16] {
    (*index.rd_index).indkey.values.as_slice((*index.rd_index).indnkeyatts as usize)
}

unsafe fn is_scan_independent(statement: &PlannedStmt, scan: &pg_sys::Scan) -> bool {
    let entry = ffi::iter_pointers::<pg_sys::RangeTblEntry>(statement.rtable).nth(scan.scanrelid as usize - 1);
    let table = relation::open_relation((*entry.expect("a scan has a range table entry")).relid);
    let mut conditions = Vec::from_iter(ffi::iter_pointers::<Node>(scan.plan.qual));
    let is_only_table = ffi::iter_pointers::<Node>(statement.rtable).count() == 1;
    if scan.plan.type_ == NodeTag::T_IndexScan {
        let scan = &*std::ptr::from_ref(scan).cast::<pg_sys::IndexScan>();
        let (index, key_conditions) = (relation::open_relation(scan.indexid), ffi::iter_pointers(scan.indexqualorig));
        let columns = Vec::from_iter(key_conditions.filter_map(|condition| find_equality_column(condition)));
        if (*index.rd_index).indisunique && get_key_numbers(&index).iter().all(|number| columns.contains(number)) {
            return true;
        }
        // The table is sorted by this key, so no plan reads a range of it faster.
        let is_row_key = (*index.rd_index).indisprimary && relation::is_stored(table.as_ptr());
        if is_row_key && is_only_table && get_key_numbers(&index).len() == 1 && conditions.is_empty() {
            return !has_limited_sort(statement) || !has_parameter(scan.indexqualorig);
        }
        conditions.extend(ffi::iter_pointers::<Node>(scan.indexqualorig));
    }
    conditions.retain(|&condition| has_parameter(condition));
    let indexes = ffi::iter_oids(pg_sys::RelationGetIndexList(table.as_ptr())).map(|oid| relation::open_relation(oid));
    let indexes = Vec::from_iter(indexes);
    let is_indexed = |number| indexes.iter().any(|index| get_key_numbers(index).contains(&number));
    conditions.is_empty()
        || indexes.iter().all(|index| pg_sys::RelationGetIndexPredicate(index.as_ptr()).is_null())
            && conditions.into_iter().all(|condition| {
                find_equality_column(condition)
                    .is_some_and(|number| is_only_table && !is_indexed(number) || !is_skewed(table.as_ptr(), number))
            })
}

/// Returns whether the planner would choose `node` of `statement` for any values.
pub unsafe fn is_independent_of_values(statement: &PlannedStmt, node: &PlanNode) -> bool {
    let has_no_parameters = || !node.expressions.iter().any(|&expression| has_parameter(expression));
    let is_index_scan = (*node.plan).type_ == NodeTag::T_IndexScan;
    let key_conditions = is_index_scan.then(|| (*node.plan.cast::<pg_sys::IndexScan>()).indexqualorig);
    match (*node.plan).type_ {
        _ if node.expressions.iter().any(|&list| Some(list) != key_conditions && has_long_list(list)) => false,
        NodeTag::T_IndexScan | NodeTag::T_SeqScan => is_scan_independent(statement, &*node.plan.cast()),
        NodeTag::T_Limit => (*(*node.plan).lefttree).plan_rows <= 1.0 || has_no_parameters(),
        // The arguments can determine the number of rows.
        NodeTag::T_FunctionScan => node.plan == statement.planTree || has_no_parameters(),
        NodeTag::T_ValuesScan => true,
        _ => !has_parameter((*node.plan).qual),
    }
}
