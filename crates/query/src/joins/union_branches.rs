//! Lets the hash joins in a branch of `UNION ALL` spill, since another branch may already have returned rows.
//!
//! A shared hash table cannot spill, and a statement can restart only before its first result row.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::physical_plan::joins::PartitionMode;

use super::{Plan, to_plain_join};
use crate::estimates::estimate_row_bytes;
use crate::operator::Operator;
use crate::scan::ScanExec;

/// Returns an upper bound that does not depend on an estimated selectivity.
fn get_max_row_count(plan: &Plan) -> Option<usize> {
    if matches!(plan.name(), "FilterExec" | "ProjectionExec" | "UnorderedExec") {
        return get_max_row_count(plan.children()[0]);
    }
    let (file_row_count, recent_row_count) = ScanExec::from_plan(plan)?.count_rows();
    Some(file_row_count + recent_row_count)
}

fn partition_join(plan: Plan, max_shared_bytes: usize) -> Result<Transformed<Plan>> {
    let Some(join) = to_plain_join(&plan) else { return Ok(Transformed::no(plan)) };
    let row_bytes = estimate_row_bytes(join.left.schema().fields());
    if get_max_row_count(&join.left).is_some_and(|row_count| row_count * row_bytes <= max_shared_bytes) {
        return Ok(Transformed::no(plan));
    }
    let builder = join.builder().with_partition_mode(PartitionMode::Partitioned);
    builder.recompute_properties().build_exec().map(Transformed::yes)
}

/// A hash table stays shared if its whole source table is estimated at no more than `max_shared_bytes`.
pub fn partition_union_joins(plan: Plan, max_shared_bytes: usize) -> Result<Transformed<Plan>> {
    match plan.name() {
        // These return no row until their input has ended.
        "AggregateExec" | "SortExec" => Ok(Transformed::no(plan)),
        "UnionExec" => plan.transform_up(|node| partition_join(node, max_shared_bytes)),
        _ => plan.map_children(|input| partition_union_joins(input, max_shared_bytes)),
    }
}
