//! Passes estimates to the physical planner, which chooses each join's build side by them, and to admission.

use std::fmt;
use std::sync::Arc;

use datafusion::catalog::Session;
use datafusion::common::DFSchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNode, UserDefinedLogicalNodeCore};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};

use super::{Estimate, estimate_node, estimate_row_bytes};
use crate::unordered::replace_row_count;

#[derive(Default)]
pub struct Cost {
    /// The rows that joins, aggregates, sorts and windows read.
    pub row_count: f64,
    pub memory_bytes: f64,
    /// Included in `row_count`.
    pub result_row_count: f64,
}

impl Cost {
    fn add_node(&mut self, plan: &LogicalPlan, inputs: &[Estimate], output: &Estimate) {
        let buffered_row_count = match plan {
            LogicalPlan::Join(join) if inputs[0].shares_leading_key(&inputs[1], &join.on) => 0.0,
            LogicalPlan::Join(_) => inputs[0].row_count.min(inputs[1].row_count),
            LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => output.row_count,
            _ => return,
        };
        self.row_count += inputs.iter().map(|input| input.row_count).sum::<f64>();
        self.memory_bytes += buffered_row_count * estimate_row_bytes(plan.schema().fields()) as f64;
    }
}

/// Must follow the logical optimizer, whose rules cannot see through an annotation.
pub fn annotate_plan(plan: LogicalPlan) -> Result<(LogicalPlan, Cost)> {
    let mut cost = Cost::default();
    let (plan, estimate) = annotate_subplan(plan, &mut cost)?;
    cost.row_count += estimate.row_count;
    cost.result_row_count = estimate.row_count;
    Ok((plan, cost))
}

fn annotate_subplan(plan: LogicalPlan, cost: &mut Cost) -> Result<(LogicalPlan, Estimate)> {
    let is_join = matches!(plan, LogicalPlan::Join(_));
    let mut estimates = Vec::new();
    let annotate_input = |input| {
        let (mut input, estimate) = annotate_subplan(input, cost)?;
        if is_join {
            let node = Arc::new(Annotation { input, row_count: estimate.row_count as usize });
            input = LogicalPlan::Extension(Extension { node });
        }
        estimates.push(estimate);
        Ok(Transformed::yes(input))
    };
    let plan = plan.map_children(annotate_input)?.data;
    let estimate = estimate_node(&plan, &estimates);
    cost.add_node(&plan, &estimates, &estimate);
    Ok((plan, estimate))
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Hash)]
struct Annotation {
    input: LogicalPlan,
    row_count: usize,
}

impl UserDefinedLogicalNodeCore for Annotation {
    fn name(&self) -> &str {
        "Estimate"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Estimate: rows={}", self.row_count)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { input: inputs.swap_remove(0), row_count: self.row_count })
    }
}

pub struct AnnotationPlanner;

#[async_trait::async_trait]
impl ExtensionPlanner for AnnotationPlanner {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let annotation = node.as_any().downcast_ref::<Annotation>();
        Ok(annotation.map(|annotation| replace_row_count(inputs[0].clone(), Some(annotation.row_count))))
    }
}
