//! Presents an operator to DataFusion. It declares no order, and no partitioning by value.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;

pub type Plan = Arc<dyn ExecutionPlan>;
pub type Batches = BoxStream<'static, Result<RecordBatch>>;

pub trait Operator: Clone + Send + Sync + 'static {
    const NAME: &'static str;

    fn from_plan(plan: &Plan) -> Option<&Self> {
        plan.downcast_ref::<OperatorExec<Self>>().map(|node| &node.operator)
    }

    /// For EXPLAIN.
    fn format_details(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
        Ok(())
    }

    fn execute_partition(&self, inputs: &[Plan], partition: usize, context: Arc<TaskContext>) -> Result<Batches>;
}

fn build_properties(schema: SchemaRef, partition_count: usize) -> Arc<PlanProperties> {
    let (equivalences, partitioning) =
        (EquivalenceProperties::new(schema), Partitioning::UnknownPartitioning(partition_count));
    Arc::new(PlanProperties::new(equivalences, partitioning, EmissionType::Incremental, Boundedness::Bounded))
}

#[derive(Clone)]
pub struct OperatorExec<T> {
    pub operator: T,
    inputs: Vec<Plan>,
    properties: Arc<PlanProperties>,
}

impl<T: Operator> OperatorExec<T> {
    pub fn build_leaf(operator: T, schema: SchemaRef, partition_count: usize) -> Plan {
        Arc::new(Self { operator, inputs: Vec::new(), properties: build_properties(schema, partition_count) })
    }

    /// The result has the schema and the partitions of `input`.
    pub fn wrap_input(operator: T, input: Plan) -> Plan {
        let properties = build_properties(input.schema(), input.properties().partitioning.partition_count());
        Arc::new(Self { operator, inputs: vec![input], properties })
    }
}

impl<T: Operator> fmt::Debug for OperatorExec<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: ", T::NAME)?;
        self.operator.format_details(formatter)
    }
}

impl<T: Operator> DisplayAs for OperatorExec<T> {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

impl<T: Operator> ExecutionPlan for OperatorExec<T> {
    fn name(&self) -> &str {
        T::NAME
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.inputs.iter().collect()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(children.pop().map(|input| Self::wrap_input(self.operator.clone(), input)).unwrap_or(self))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.operator.execute_partition(&self.inputs, partition, context)?;
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.fuse())))
    }
}

#[derive(Clone)]
struct StreamSource(Arc<Mutex<Option<Batches>>>);

impl Operator for StreamSource {
    const NAME: &str = "StreamExec";

    fn execute_partition(&self, _: &[Plan], _: usize, _: Arc<TaskContext>) -> Result<Batches> {
        self.0.lock().take().ok_or_else(|| datafusion::common::internal_datafusion_err!("a stream was executed twice"))
    }
}

/// Returns a plan that can be executed once.
pub fn convert_stream_to_plan(schema: SchemaRef, batches: Batches) -> Plan {
    OperatorExec::build_leaf(StreamSource(Arc::new(Mutex::new(Some(batches)))), schema, 1)
}
