//! Runs hash joins in bounded memory, and lets their build sides filter the scans of their probe sides.

mod filters;
mod range_boundaries;
mod ranges;
mod spill;
mod union_branches;

use std::sync::Arc;

use datafusion::common::{JoinType, NullEquality};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;

pub use self::filters::{ScanFilter, add_join_filters};
pub use self::range_boundaries::{MIN_RANGE_ROW_COUNT, choose_ranges};
pub use self::ranges::RangePlanner;
pub use self::spill::{can_spill_join, execute_spilling_join};
pub use self::union_branches::partition_union_joins;
use crate::operator::Plan;

fn get_column_index(expression: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    expression.downcast_ref::<Column>().map(Column::index)
}

/// Returns `plan` if it is a hash join in which a row affects only the rows with equal keys, which are not NULL.
fn to_plain_join(plan: &Plan) -> Option<&HashJoinExec> {
    let join = plan.downcast_ref::<HashJoinExec>()?;
    (join.null_equality == NullEquality::NullEqualsNothing && !join.null_aware && plan.fetch().is_none())
        .then_some(join)
}

/// Returns the column indexes in both inputs of each key that is a pair of columns.
fn iter_column_keys(join: &HashJoinExec) -> impl Iterator<Item = [usize; 2]> {
    join.on.iter().filter_map(|(left, right)| Some([get_column_index(left)?, get_column_index(right)?]))
}

/// Returns the index of the input that the output `column` is copied from, and the column's index there.
///
/// Invariant: removing the input rows with some values in that column removes exactly the output rows with them.
fn trace_column(plan: &Plan, column: usize) -> Option<(usize, usize)> {
    if plan.fetch().is_some() {
        None
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        Some((0, get_column_index(&projection.expr()[column].expr)?))
    } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        Some((0, filter.projection().as_ref().map_or(column, |columns| columns[column])))
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        let keys =
            Some(aggregate.group_expr()).filter(|keys| keys.is_single() && aggregate.limit_options().is_none())?;
        Some((0, get_column_index(&keys.expr().get(column)?.0)?))
    } else if let Some(join) = to_plain_join(plan) {
        let column = join.projection.as_ref().map_or(column, |columns| columns[column]);
        let [left_count, right_count] = [&join.left, &join.right].map(|input| input.schema().fields().len());
        match join.join_type {
            JoinType::Inner | JoinType::Left | JoinType::LeftMark if column < left_count => Some((0, column)),
            JoinType::Inner | JoinType::Right if column >= left_count => Some((1, column - left_count)),
            JoinType::LeftSemi | JoinType::LeftAnti => Some((0, column)),
            JoinType::RightSemi | JoinType::RightAnti => Some((1, column)),
            JoinType::RightMark if column < right_count => Some((1, column)),
            _ => None,
        }
    } else {
        matches!(plan.name(), "UnorderedExec" | "GuardExec" | filters::COLLECTOR_NAME).then_some((0, column))
    }
}
