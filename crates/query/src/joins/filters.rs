//! Collects the integer keys of a hash join's build side, so that the scans of its probe side skip other keys.
//!
//! Invariant: a scan waits for its filters, and a filter is published only when it has every key of the build side.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use waterline_scalar::integer_filter::IntegerFilter;

use super::ranges::Ranges;
use super::{Plan, iter_column_keys, to_plain_join, trace_column};
use crate::operator::{Batches, Operator, OperatorExec};
use crate::scan::ScanExec;

pub(super) const COLLECTOR_NAME: &str = "JoinFilterExec";
const FILTER_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct JoinFilter {
    /// The keys so far, and the number of build partitions that have ended.
    pending: Mutex<(Option<IntegerFilter>, usize)>,
    complete: SetOnce<IntegerFilter>,
}

impl JoinFilter {
    pub async fn wait_for_keys(&self) -> &IntegerFilter {
        self.complete.wait().await
    }

    fn finish_partition(&self, partition_count: usize) {
        let (keys, finished_count) = &mut *self.pending.lock();
        *finished_count += 1;
        if *finished_count == partition_count {
            drop(self.complete.set(keys.take().unwrap_or_else(|| IntegerFilter::new(0))));
        }
    }
}

#[derive(Clone)]
pub struct ScanFilter {
    pub column: usize,
    pub filter: Arc<JoinFilter>,
    /// Whether the scan must omit every rejected row. Otherwise a grouping or an outer join below the filter's join would
    /// compute a row from incomplete input, and an expression could fail on that row.
    pub is_mandatory: bool,
}

#[derive(Clone)]
struct KeyCollector {
    column: usize,
    filter: Arc<JoinFilter>,
}

impl Operator for KeyCollector {
    const NAME: &str = COLLECTOR_NAME;

    fn format_details(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "column={}", self.column)
    }

    fn execute_partition(&self, inputs: &[Plan], partition: usize, context: Arc<TaskContext>) -> Result<Batches> {
        let partition_count = inputs[0].output_partitioning().partition_count();
        let read_batch = move |(mut input, collector): (SendableRecordBatchStream, Self)| async move {
            let Some(batch) = input.try_next().await? else {
                collector.filter.finish_partition(partition_count);
                return Ok(None);
            };
            let keys = batch.column(collector.column);
            collector
                .filter
                .pending
                .lock()
                .0
                .get_or_insert_with(|| IntegerFilter::new(FILTER_BYTES))
                .insert_values(keys);
            Ok(Some((batch, (input, collector))))
        };
        Ok(stream::try_unfold((inputs[0].execute(partition, context)?, self.clone()), read_batch).boxed())
    }
}

/// Gives `filter` to the scans that `column` is copied from. Returns `plan` itself if there is none.
fn push_filter(plan: &Plan, column: usize, filter: &Arc<JoinFilter>, is_mandatory: bool) -> Result<Plan> {
    if let Some(scan) = ScanExec::from_plan(plan) {
        let mut scan = scan.clone();
        scan.join_filters.push(ScanFilter { column, filter: filter.clone(), is_mandatory });
        return Ok(scan.into_plan());
    } else if let Some(node) = plan.downcast_ref::<OperatorExec<Ranges>>() {
        let template = push_filter(&node.operator.template, column, filter, is_mandatory)?;
        let is_unchanged = Arc::ptr_eq(&template, &node.operator.template);
        let mut node = node.clone();
        node.operator.template = template;
        return Ok(if is_unchanged { plan.clone() } else { Arc::new(node) });
    }
    let Some((input, column)) = trace_column(plan, column) else { return Ok(plan.clone()) };
    let is_mandatory = is_mandatory
        || plan.is::<AggregateExec>()
        || to_plain_join(plan).is_some_and(|join| join.join_type != JoinType::Inner);
    let mut inputs: Vec<_> = plan.children().into_iter().cloned().collect();
    inputs[input] = push_filter(&inputs[input], column, filter, is_mandatory)?;
    if let Some(key) = to_plain_join(plan).and_then(|join| iter_column_keys(join).find(|key| key[input] == column)) {
        inputs[1 - input] = push_filter(&inputs[1 - input], key[1 - input], filter, is_mandatory)?;
    }
    replace_children_if_necessary(plan.clone(), inputs)
}

/// Each partition of the result may be executed only once.
pub fn add_join_filters(plan: Plan) -> Result<Plan> {
    let filter_join = |node: Plan| {
        // In these, a probe row without a match has no effect.
        use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi, RightSemi};
        let join = to_plain_join(&node)
            .filter(|join| matches!(join.join_type, Inner | Left | LeftMark | LeftSemi | LeftAnti | RightSemi));
        let Some(join) = join else { return Ok(Transformed::no(node)) };
        let (mut build, mut probe) = (join.left.clone(), join.right.clone());
        for [column, probe_column] in iter_column_keys(join) {
            if !matches!(build.schema().field(column).data_type(), DataType::Int32 | DataType::Int64) {
                continue;
            }
            let filter = Arc::default();
            let filtered = push_filter(&probe, probe_column, &filter, false)?;
            if !Arc::ptr_eq(&filtered, &probe) {
                (build, probe) = (OperatorExec::wrap_input(KeyCollector { column, filter }, build), filtered);
            }
        }
        replace_children_if_necessary(node, vec![build, probe]).map(Transformed::yes)
    };
    Ok(plan.transform_up(filter_join)?.data)
}
