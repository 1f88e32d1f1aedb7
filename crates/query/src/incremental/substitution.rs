//! Replaces the incremental aggregations of a statement by their results.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::{Aggregate, LogicalPlan, TableScan, TableScanBuilder};
use itertools::Itertools;

use super::cached_plan::Request;
use super::layout::Layout;
use super::plan::RangePlan;
use super::{AggregateCache, Decision};
use crate::batch_size::slice_batch;
use crate::optimizer::Execution;
use crate::snapshot::Snapshot;

/// For one statement. Its further aggregations take the general path.
const MAX_AGGREGATION_COUNT: usize = 16;

struct Aggregation {
    node: Aggregate,
    plan: RangePlan,
    layout: Option<Arc<Layout>>,
}

/// The aggregations of one statement that take the incremental path.
pub struct IncrementalPlan {
    cache: Arc<AggregateCache>,
    snapshot: Arc<Snapshot>,
    aggregations: Vec<Aggregation>,
    /// Whether a repetition of the statement gains from running on this server.
    pub prefers_server: bool,
}

impl IncrementalPlan {
    /// `plan` is from `push_down_operators`.
    pub fn find_aggregations(
        cache: &Arc<AggregateCache>,
        plan: &LogicalPlan,
        snapshot: &Arc<Snapshot>,
    ) -> Result<Self> {
        let (cache, snapshot) = (cache.clone(), snapshot.clone());
        let mut incremental = Self { cache, snapshot, aggregations: Vec::new(), prefers_server: false };
        incremental.visit_plan(plan, false)?;
        Ok(incremental)
    }

    fn visit_plan(&mut self, plan: &LogicalPlan, is_joined: bool) -> Result<()> {
        use LogicalPlan::{Analyze, Explain, Join, RecursiveQuery};
        if matches!(plan, Explain(_) | Analyze(_) | RecursiveQuery(_))
            || self.aggregations.len() == MAX_AGGREGATION_COUNT
        {
            return Ok(());
        }
        if let LogicalPlan::Aggregate(node) = plan
            && !node.schema.fields().is_empty()
            && let Some(plan) = RangePlan::from_aggregate(node)
        {
            let decision = self.cache.decide_path(&plan, &self.snapshot, is_joined)?;
            self.prefers_server |= !matches!(decision, Decision::General);
            if let Decision::Incremental(layout) = decision {
                self.aggregations.push(Aggregation { node: node.clone(), plan, layout });
            }
            return Ok(());
        }
        plan.inputs().into_iter().try_for_each(|input| self.visit_plan(input, is_joined || matches!(plan, Join(_))))
    }

    pub fn is_empty(&self) -> bool {
        self.aggregations.is_empty()
    }

    /// Returns `plan` with no rows in place of each aggregation whose entries are nearly complete, for the estimate of its cost.
    pub fn remove_cached_aggregations(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        let mut cached = self.aggregations.iter().filter(|aggregation| self.cache.has_all_entries(&aggregation.plan));
        cached.try_fold(plan.clone(), |plan, aggregation| replace_node(plan, &aggregation.node, Vec::new()))
    }

    pub async fn substitute_results(&self, plan: &LogicalPlan, execution: &Execution) -> Result<LogicalPlan> {
        let mut plan = plan.clone();
        for Aggregation { node, plan: range_plan, layout } in &self.aggregations {
            let request = Request { plan: range_plan, snapshot: &self.snapshot, engine: execution };
            let mut columns = self.cache.fetch_result(&request, layout.as_ref()).await?;
            if columns.is_none() {
                let layout = self.cache.choose_layout(range_plan, &self.snapshot)?;
                columns = self.cache.fetch_result(&request, layout.as_ref()).await?;
            }
            let Some(columns) = columns else { continue };
            let mut batches = Vec::new();
            for columns in columns {
                let batch = RecordBatch::try_new(node.schema.inner().clone(), columns)?;
                batches.extend(slice_batch(batch, execution.config.batch_size()));
            }
            plan = replace_node(plan, node, batches)?;
        }
        Ok(plan)
    }

    /// Sends the aggregations down the general path for some time.
    pub fn reject_aggregations(&self, error: &DataFusionError) {
        self.aggregations.iter().for_each(|aggregation| self.cache.reject_plan(&aggregation.plan, error));
    }
}

fn replace_node(plan: LogicalPlan, node: &Aggregate, batches: Vec<RecordBatch>) -> Result<LogicalPlan> {
    let table = MemTable::try_new(node.schema.inner().clone(), vec![batches])?;
    let mut scan = TableScanBuilder::new("incremental", provider_as_source(Arc::new(table))).build()?;
    scan = TableScan {
        projected_schema: node.schema.clone(),
        projection: Some((0..node.schema.fields().len()).collect_vec()),
        ..scan
    };
    let replace = |other: LogicalPlan| match &other {
        LogicalPlan::Aggregate(aggregate) if aggregate == node => {
            Ok(Transformed::new(LogicalPlan::TableScan(scan.clone()), true, TreeNodeRecursion::Jump))
        }
        _ => Ok(Transformed::no(other)),
    };
    Ok(plan.transform_down(replace)?.data)
}
