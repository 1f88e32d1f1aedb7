//! Orders inner joins greedily: first those that can run range by range, then those with the smallest result.

use std::collections::HashSet;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinConstraint, JoinType, NullEquality};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection};

use super::{Estimate, estimate_node};
use crate::joins::MIN_RANGE_ROW_COUNT;
use crate::sql::has_columns;

/// The search takes cubic time. Larger joins keep their written order.
const MAX_INPUT_COUNT: usize = 24;

/// A tree of inner joins.
#[derive(Default)]
struct JoinGraph<'a> {
    inputs: Vec<&'a LogicalPlan>,
    keys: Vec<&'a (Expr, Expr)>,
    filters: Vec<&'a Expr>,
}

impl<'a> JoinGraph<'a> {
    fn add_plan(&mut self, plan: &'a LogicalPlan) {
        let mut node = plan;
        while let LogicalPlan::Projection(projection) = node
            && projection.expr.iter().all(|expression| expression.try_as_col().is_some())
        {
            node = &projection.input;
        }
        match node {
            LogicalPlan::Join(join)
                if join.join_type == JoinType::Inner && join.null_equality == NullEquality::NullEqualsNothing =>
            {
                self.add_plan(&join.left);
                self.add_plan(&join.right);
                self.keys.extend(&join.on);
                self.filters.extend(join.filter.iter().flat_map(split_conjunction));
            }
            _ => self.inputs.push(plan),
        }
    }

    /// Each key must connect exactly two inputs, so that any order applies it exactly once.
    fn can_reorder(&self) -> bool {
        let reads_one_input = |key| self.inputs.iter().filter(|input| has_columns(input, key)).count() == 1;
        let mut names = HashSet::new();
        (3..=MAX_INPUT_COUNT).contains(&self.inputs.len())
            && self.keys.iter().all(|(left, right)| reads_one_input(left) && reads_one_input(right))
            && self.inputs.iter().flat_map(|input| input.schema().fields()).all(|field| names.insert(field.name()))
    }

    fn select_keys(&self, left: &LogicalPlan, right: &LogicalPlan) -> Vec<(Expr, Expr)> {
        let both_orders = self.keys.iter().flat_map(|(first, second)| [(first, second), (second, first)]);
        let selected = both_orders.filter(|(first, second)| has_columns(left, first) && has_columns(right, second));
        selected.map(|(first, second)| (first.clone(), second.clone())).collect()
    }

    /// Returns the indexes of the two `parts` to join next, in ascending order.
    fn choose_pair(&self, parts: &[(LogicalPlan, Estimate)]) -> (usize, usize) {
        let find_part = |key| parts.iter().position(|part| has_columns(&part.0, key)).expect("a key reads an input");
        let pairs = self.keys.iter().map(|(left, right)| (find_part(left), find_part(right)));
        let rank_pair = |&(first, second): &(usize, usize)| {
            let ((left_plan, left), (right_plan, right)) = (&parts[first], &parts[second]);
            let keys = self.select_keys(left_plan, right_plan);
            let is_range_join = left.shares_leading_key(right, &keys)
                && left.table_row_count.min(right.table_row_count) >= MIN_RANGE_ROW_COUNT as f64;
            (!is_range_join, left.count_matches(right, &keys) as u64)
        };
        let (first, second) = pairs.filter(|(first, second)| first != second).min_by_key(rank_pair).unwrap_or((0, 1));
        (first.min(second), first.max(second))
    }

    fn build_joins(mut self) -> Result<(LogicalPlan, Estimate)> {
        let mut parts = self.inputs.iter().map(|&input| reorder_subplan(input.clone())).collect::<Result<Vec<_>>>()?;
        while parts.len() > 1 {
            let (first, second) = self.choose_pair(&parts);
            let ((right, right_estimate), (left, left_estimate)) = (parts.remove(second), parts.remove(first));
            let keys = self.select_keys(&left, &right);
            let estimate = left_estimate.join_with(&right_estimate, &keys);
            let is_ready = |filter: &mut &Expr| {
                let mut columns = filter.column_refs().into_iter();
                columns.all(|column| left.schema().has_column(column) || right.schema().has_column(column))
            };
            let filter = conjunction(self.filters.extract_if(.., is_ready).cloned());
            let (constraint, null_equality) = (JoinConstraint::On, NullEquality::NullEqualsNothing);
            let join = Join::try_new(
                left.into(),
                right.into(),
                keys,
                filter,
                JoinType::Inner,
                constraint,
                null_equality,
                false,
            )?;
            parts.insert(first, (LogicalPlan::Join(join), estimate));
        }
        assert!(self.filters.is_empty(), "the last join has the columns of every filter");
        Ok(parts.remove(0))
    }
}

fn reorder_subplan(plan: LogicalPlan) -> Result<(LogicalPlan, Estimate)> {
    let mut graph = JoinGraph::default();
    graph.add_plan(&plan);
    if graph.can_reorder() {
        let (joins, estimate) = graph.build_joins()?;
        let columns = plan.schema().columns().into_iter().map(Expr::Column).collect();
        return Ok((LogicalPlan::Projection(Projection::try_new(columns, joins.into())?), estimate));
    }
    let mut estimates = Vec::new();
    let reorder_input = |input| {
        let (input, estimate) = reorder_subplan(input)?;
        estimates.push(estimate);
        Ok(Transformed::yes(input))
    };
    let plan = plan.map_children(reorder_input)?.data;
    let estimate = estimate_node(&plan, &estimates);
    Ok((plan, estimate))
}

/// The new joins return all columns of their inputs.
pub fn reorder_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(reorder_subplan(plan)?.0)
}
