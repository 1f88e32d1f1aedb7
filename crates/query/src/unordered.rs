//! An operator that hides what DataFusion has derived about the rows of its input.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Statistics;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::statistics::{ChildStats, StatisticsArgs};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};

use crate::estimates::estimate_row_bytes;

pub fn hide_properties(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
    replace_row_count(input, None)
}

/// Like [`hide_properties`]. A `row_count` also replaces the statistics of `input`.
pub fn replace_row_count(input: Arc<dyn ExecutionPlan>, row_count: Option<usize>) -> Arc<dyn ExecutionPlan> {
    let partitioning = Partitioning::UnknownPartitioning(input.properties().partitioning.partition_count());
    let properties = PlanProperties::clone(input.properties()).with_partitioning(partitioning);
    let properties = Arc::new(properties.with_eq_properties(EquivalenceProperties::new(input.schema())));
    Arc::new(UnorderedExec { input, properties, row_count })
}

/// Returns the batches of `input` in their order, and declares no order, partitioning, constants or equivalences.
#[derive(Debug)]
struct UnorderedExec {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
    row_count: Option<usize>,
}

impl DisplayAs for UnorderedExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for UnorderedExec {
    fn name(&self) -> &str {
        "UnorderedExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(replace_row_count(children.swap_remove(0), self.row_count))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![if self.row_count.is_some() { ChildStats::Skip } else { ChildStats::At(partition) }]
    }

    fn statistics_from_inputs(&self, statistics: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        let Some(row_count) = self.row_count else { return Ok(statistics[0].clone()) };
        let size_bytes = row_count.saturating_mul(estimate_row_bytes(self.schema().fields()));
        let statistics = Statistics::new_unknown(&self.schema()).with_num_rows(Precision::Inexact(row_count));
        Ok(Arc::new(statistics.with_total_byte_size(Precision::Inexact(size_bytes))))
    }
}
