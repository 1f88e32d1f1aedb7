//! Computes the states of ranges from the tables.
//!
//! [`RangeEngine`] is the boundary to whatever runs the ranges. The entries, the deltas and the lease stay with its caller.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{JoinConstraint, JoinType, NullEquality, TableReference, not_impl_err};
use datafusion::datasource::provider_as_source;
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, Projection, ident};
use futures::TryStreamExt;
use itertools::Itertools;

use super::layout::Layout;
use super::plan::{InputColumn, RangePlan, find_or_push};
use super::states::count_bytes;
use crate::catalog::{SnapshotTable, ValueRange};
use crate::guard::compact_batch;
use crate::optimizer::{Execution, optimize_plan, start_plan};
use crate::snapshot::Snapshot;

/// In each partition, so that one range computes while another waits for its first pages.
const CONCURRENT_RANGE_COUNT: usize = 2;

pub struct RangeTask<'a> {
    pub plan: &'a RangePlan,
    pub layout: &'a Layout,
    pub range_index: usize,
    /// Has the tables of `plan`. The caller keeps its position readable.
    pub snapshot: Arc<Snapshot>,
    /// A task with larger states fails with `NotImplemented`, which sends the plan down the general path.
    pub max_state_bytes: usize,
}

#[async_trait::async_trait]
pub trait RangeEngine: Sync {
    /// Returns how many tasks to submit at once.
    fn get_concurrency(&self, layout: &Layout) -> usize;

    /// Returns one row for each group of the range, with the columns of `StateFormat::schema`. A task has no effects, so an
    /// engine may repeat it. Dropping the future cancels it.
    async fn compute_range(&self, task: RangeTask<'_>) -> Result<Vec<RecordBatch>>;
}

/// Runs tasks on this server, with the cores and the memory of one statement.
#[async_trait::async_trait]
impl RangeEngine for Execution {
    fn get_concurrency(&self, layout: &Layout) -> usize {
        let max_count = (CONCURRENT_RANGE_COUNT * self.config.target_partitions()).min(layout.ranges.len());
        (self.ranges.memory_bytes / layout.range_memory_bytes.max(1)).clamp(1, max_count)
    }

    async fn compute_range(&self, task: RangeTask<'_>) -> Result<Vec<RecordBatch>> {
        let mut execution = self.clone();
        let concurrency = self.get_concurrency(task.layout);
        execution.ranges.memory_bytes /= concurrency;
        // The strategy that avoids hash joins needs its two partitions.
        if self.config.options().optimizer.prefer_hash_join {
            execution.config =
                execution.config.with_target_partitions(self.config.target_partitions().div_ceil(concurrency));
        }
        let (plan, _) = optimize_plan(&build_plan(task.plan, &task.snapshot, Some((task.layout, task.range_index)))?)?;
        let (mut batches, max_bytes) = (start_plan(&plan, execution).await?, task.max_state_bytes);
        let collect_states = async move {
            let (mut states, mut byte_count) = (Vec::new(), 0);
            while let Some(batch) = batches.try_next().await? {
                states.push(compact_batch(batch)?);
                byte_count += count_bytes(states.last());
                if byte_count > max_bytes {
                    return not_impl_err!("the states of a range exceed {max_bytes} bytes");
                }
            }
            Ok(states)
        };
        let task = {
            let _runtime_guard = self.runtime.enter();
            SpawnedTask::spawn(collect_states)
        };
        task.await.map_err(|error| DataFusionError::ExecutionJoin(error.into()))?
    }
}

/// Returns the logical plan of the states of one range, or of all rows.
pub fn build_plan(plan: &RangePlan, snapshot: &Arc<Snapshot>, range: Option<(&Layout, usize)>) -> Result<LogicalPlan> {
    let fingerprint = &plan.fingerprint;
    let mut rows = build_input(plan, 0, snapshot, range)?;
    for (input, keys) in plan.order_joins(0) {
        rows = LogicalPlan::Join(Join::try_new(
            rows.into(),
            build_input(plan, input, snapshot, range)?.into(),
            keys.into_iter().map(|[left, right]| (left.clone(), right.clone())).collect(),
            None,
            JoinType::Inner,
            JoinConstraint::On,
            NullEquality::NullEqualsNothing,
            false,
        )?);
    }
    let keys = (0..fingerprint.keys.len()).map(|index| format!("key_{index}")).collect_vec();
    let mut definitions = fingerprint.keys.iter().zip(&keys).map(|(key, name)| key.clone().alias(name)).collect_vec();
    // A sum and the count of its values evaluate their argument once.
    let (mut arguments, mut calls) = (Vec::new(), Vec::new());
    for call in &fingerprint.calls {
        let argument = ident(format!("argument_{}", find_or_push(&mut arguments, &call.argument)));
        calls.push(call.function.call(vec![argument]).alias(format!("call_{}", calls.len())));
    }
    definitions.extend(arguments.into_iter().zip(0..).map(|(x, index)| x.clone().alias(format!("argument_{index}"))));
    let rows = Projection::try_new(definitions, filter_plan(rows, &fingerprint.join_filters)?.into())?;
    let keys = keys.into_iter().map(ident).collect();
    Ok(LogicalPlan::Aggregate(Aggregate::try_new(LogicalPlan::Projection(rows).into(), keys, calls)?))
}

fn filter_plan(plan: LogicalPlan, conditions: &[Expr]) -> Result<LogicalPlan> {
    let Some(condition) = conjunction(conditions.iter().cloned()) else { return Ok(plan) };
    Ok(LogicalPlan::Filter(Filter::try_new(condition, plan.into())?))
}

fn build_input(
    plan: &RangePlan,
    input: usize,
    snapshot: &Arc<Snapshot>,
    range: Option<(&Layout, usize)>,
) -> Result<LogicalPlan> {
    let source = &plan.sources[input];
    let get_name = |column: &InputColumn| source.table.columns[column.position].name.clone();
    let value_range = range.and_then(|(layout, range_index)| {
        let column = layout.restricted_columns.iter().find(|column| column.input == input)?;
        let partitions = source.partitions.iter();
        let keyed_tables = partitions.filter(|table| layout.find_key_prefix(source, table, column.position).is_some());
        Some(ValueRange {
            column_name: get_name(column),
            values: layout.ranges[range_index].clone(),
            keyed_tables: keyed_tables.map(|table| table.id).collect(),
        })
    });
    let table = SnapshotTable {
        snapshot: snapshot.clone(),
        descriptor: source.table.clone(),
        planned_tables: Some(Arc::new(HashSet::from_iter(source.partitions.iter().map(|table| table.id)))),
        value_range,
    };
    let name = TableReference::bare(source.table.name.clone());
    let scan = LogicalPlanBuilder::scan(name.clone(), provider_as_source(Arc::new(table)), None)?.build()?;
    let define_column = |column: InputColumn| {
        Expr::Column(datafusion::common::Column::new(Some(name.clone()), get_name(&column))).alias(column.format_name())
    };
    let definitions = plan.list_scanned_columns(input).into_iter().map(define_column).collect();
    let rows = LogicalPlan::Projection(Projection::try_new(definitions, scan.into())?);
    filter_plan(rows, &plan.fingerprint.input_filters[input])
}
