//! Gives each operator the partitioning and the order that it requires, without relying on a derived property.
//!
//! DataFusion derives orders, constants and partitionings through joins, windows and unions, and omits the sorts and
//! exchanges that they seem to make unnecessary. Some of those derivations are false. Here an operator sees only the
//! properties of the exchange and the sort that were added for it.

use std::sync::{Arc, LazyLock};

use datafusion::common::JoinType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::physical_expr::{Distribution, LexOrdering};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::{CrossJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::prelude::SessionConfig;

use crate::operator::Plan;
use crate::unordered::hide_properties;

/// Must be the last rule. A sort yields one partition, which the limits and projections above it keep in order.
pub fn enforce_requirements(plan: Plan, config: &ConfigOptions) -> Result<Plan> {
    let enforce_node = |node: Plan| match node.downcast_ref::<SortExec>() {
        Some(sort) => Ok(Transformed::yes(build_parallel_sort(sort, config))),
        None => {
            let node = distribute_inputs(replace_cross_join(node, config)?, config.execution.target_partitions)?;
            sort_inputs(node).map(Transformed::yes)
        }
    };
    Ok(plan.transform_up(enforce_node)?.data)
}

/// For a subplan that runs in one partition.
pub fn enforce_serial_requirements(plan: Plan) -> Result<Plan> {
    static CONFIG: LazyLock<SessionConfig> = LazyLock::new(|| SessionConfig::new().with_target_partitions(1));
    enforce_requirements(plan, CONFIG.options())
}

fn sort_partitions(input: Plan, ordering: LexOrdering) -> SortExec {
    SortExec::new(ordering, input).with_preserve_partitioning(true)
}

fn build_parallel_sort(sort: &SortExec, config: &ConfigOptions) -> Plan {
    // A sort with a limit cannot spill, so the strategy that avoids hash joins avoids it too.
    let fetch = sort.fetch().filter(|_| config.optimizer.prefer_hash_join);
    let sorted = sort_partitions(hide_properties(sort.input().clone()), sort.expr().clone()).with_fetch(fetch);
    Arc::new(SortPreservingMergeExec::new(sort.expr().clone(), Arc::new(sorted)).with_fetch(sort.fetch()))
}

/// A cross join cannot spill, so the strategy that avoids hash joins uses a nested loop join without a condition.
fn replace_cross_join(node: Plan, config: &ConfigOptions) -> Result<Plan> {
    let Some(join) = node.downcast_ref::<CrossJoinExec>().filter(|_| !config.optimizer.prefer_hash_join) else {
        return Ok(node);
    };
    Ok(Arc::new(NestedLoopJoinExec::try_new(join.left().clone(), join.right().clone(), None, &JoinType::Inner, None)?))
}

fn distribute_inputs(node: Plan, partition_count: usize) -> Result<Plan> {
    let distribute_input = |(input, distribution): (&Plan, Distribution)| -> Result<Plan> {
        let input = hide_properties(input.clone());
        Ok(match distribution {
            Distribution::UnspecifiedDistribution => input,
            Distribution::SinglePartition if input.output_partitioning().partition_count() == 1 => input,
            _ if partition_count == 1 || matches!(distribution, Distribution::SinglePartition) => {
                Arc::new(CoalescePartitionsExec::new(input))
            }
            _ => Arc::new(RepartitionExec::try_new(input, distribution.create_partitioning(partition_count))?),
        })
    };
    let distributions = node.input_distribution_requirements().into_per_child();
    let inputs = node.children().into_iter().zip(distributions).map(distribute_input).collect::<Result<_>>()?;
    replace_children_if_necessary(node, inputs)
}

/// The inputs of `node` must declare no order, since an operator adapts its requirement to a declared one.
fn sort_inputs(node: Plan) -> Result<Plan> {
    let inputs = node.children().into_iter().cloned().zip(node.required_input_ordering());
    let inputs = inputs.map(|(input, requirement)| match requirement {
        Some(requirement) => Arc::new(sort_partitions(input, requirement.into_single().into())),
        None => input,
    });
    let inputs = inputs.collect();
    replace_children_if_necessary(node, inputs)
}
