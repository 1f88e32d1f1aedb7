//! Removes the subplans below a condition that compares two unequal constants.
//!
//! Filter pushdown yields such conditions when a query selects one branch of a union by its label, as in `WHERE channel = 'web'`.
//! Invariant: a node is replaced only if it returns no row for any content of the tables.

use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, EmptyRelation, Expr, LogicalPlan, Operator};
use datafusion::scalar::ScalarValue::{Int32, Int64, Utf8View};

fn is_contradiction(conjunct: &Expr) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = conjunct else { return false };
    match left.as_literal().zip(right.as_literal()) {
        Some((Utf8View(left), Utf8View(right))) => left != right,
        Some((Int32(left), Int32(right))) => left != right,
        Some((Int64(left), Int64(right))) => left != right,
        _ => false,
    }
}

fn is_empty_relation(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, .. }))
}

fn returns_no_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => {
            is_empty_relation(&filter.input) || split_conjunction(&filter.predicate).into_iter().any(is_contradiction)
        }
        LogicalPlan::Projection(projection) => is_empty_relation(&projection.input),
        // The binder expands grouping sets, so a key is never an empty set.
        LogicalPlan::Aggregate(aggregate) => !aggregate.group_expr.is_empty() && is_empty_relation(&aggregate.input),
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
            is_empty_relation(&join.left) || is_empty_relation(&join.right)
        }
        _ => false,
    }
}

pub fn remove_empty_branches(plan: LogicalPlan) -> Result<LogicalPlan> {
    // Their operators expect each of their scans to run.
    if plan.exists(|node| Ok(matches!(node, LogicalPlan::RecursiveQuery(_) | LogicalPlan::MaterializedCte(_))))? {
        return Ok(plan);
    }
    let replace_node = |node: LogicalPlan| {
        if !returns_no_row(&node) {
            return Ok(Transformed::no(node));
        }
        let relation = EmptyRelation { produce_one_row: false, schema: node.schema().clone() };
        Ok(Transformed::yes(LogicalPlan::EmptyRelation(relation)))
    };
    Ok(plan.transform_up(replace_node)?.data)
}
