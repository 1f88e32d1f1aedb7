//! Takes a bound plan to a running one, with only those of DataFusion's rewrites that leave expressions as they are.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::SessionStateBuilder;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::logical_expr::utils::{split_binary_owned, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, LogicalPlan, Operator, Projection, lit};
use datafusion::optimizer::*;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use futures::{Stream, StreamExt, stream};
use tokio::runtime::Handle;

use crate::guard::add_guards;
use crate::sql::is_fallible;
use crate::union::HideUnionOrder;

fn list_rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    vec![
        Arc::new(extract_equijoin_predicate::ExtractEquijoinPredicate::new()),
        Arc::new(eliminate_duplicated_expr::EliminateDuplicatedExpr::new()),
        Arc::new(eliminate_cross_join::EliminateCrossJoin::new()),
        Arc::new(eliminate_outer_join::EliminateOuterJoin::new()),
        Arc::new(push_down_limit::PushDownLimit::new()),
        Arc::new(push_down_filter::PushDownFilter::new()),
        Arc::new(single_distinct_to_groupby::SingleDistinctToGroupBy::new()),
        Arc::new(optimize_projections::OptimizeProjections::new()),
    ]
}

/// Planning does its I/O on the caller's runtime. The plan's operators spawn their tasks on `compute_runtime`.
pub async fn start_plan(
    plan: &LogicalPlan,
    mut config: SessionConfig,
    environment: Arc<RuntimeEnv>,
    compute_runtime: Handle,
) -> Result<impl Stream<Item = Result<RecordBatch>> + Unpin + use<>> {
    // The check compares nullability, which the binder does not track.
    config.options_mut().execution.skip_physical_aggregate_schema_check = true;
    // No scan uses these filters.
    let config = config.set_bool("datafusion.optimizer.enable_dynamic_filter_pushdown", false);
    let uses_merge_joins = !config.options().optimizer.prefer_hash_join;
    // This rule can lose the partitioning of a sort-merge join whose keys are expressions.
    let mut physical_rules = PhysicalOptimizer::new().rules;
    physical_rules.retain(|rule| !(uses_merge_joins && rule.name() == "ProjectionPushdown"));
    physical_rules.insert(0, Arc::new(HideUnionOrder));
    let builder = SessionStateBuilder::new()
        .with_physical_optimizer_rules(physical_rules)
        .with_config(config)
        .with_runtime_env(environment);
    let state = builder.with_analyzer_rules(Vec::new()).with_optimizer_rules(list_rules()).build();
    let mut plan = state.optimize(plan)?.transform_up(rewrite_conditions)?.data;
    if uses_merge_joins {
        plan = plan.transform_up(hide_join_order)?.data;
    }
    let physical_plan = state.query_planner().create_physical_plan(&plan, &state).await?;
    let mut batches = {
        let _runtime_guard = compute_runtime.enter();
        execute_stream(add_guards(physical_plan)?, state.task_ctx())?
    };
    Ok(stream::poll_fn(move |context| {
        let _runtime_guard = compute_runtime.enter();
        batches.poll_next_unpin(context)
    }))
}

fn rewrite_conditions(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match &mut plan {
        LogicalPlan::Filter(filter) => {
            short_circuit_condition(&mut filter.predicate);
            hide_equivalences(&mut filter.predicate);
        }
        LogicalPlan::Join(join) => join.filter.iter_mut().for_each(short_circuit_condition),
        _ => {}
    }
    let visit_term = |mut term: Expr| {
        if let Expr::Case(Case { expr: None, when_then_expr, .. }) = &mut term {
            when_then_expr.iter_mut().for_each(|(condition, _)| short_circuit_condition(condition));
        }
        Ok(Transformed::yes(term))
    };
    plan.map_expressions(|expression| expression.transform_up(visit_term))
}

/// DataFusion evaluates both sides of AND and OR for a whole batch, so `n <> 0 AND total / n > 1` would fail. This
/// rewrite keeps whether `condition` is true, and runs last because it hides the conjuncts from the optimizer.
fn short_circuit_condition(condition: &mut Expr) {
    let Expr::BinaryExpr(BinaryExpr { op: operator @ (Operator::And | Operator::Or), .. }) = *condition else { return };
    if !is_fallible(condition) {
        return;
    }
    let mut operands = split_binary_owned(std::mem::take(condition), operator);
    operands.iter_mut().for_each(short_circuit_condition);
    let last = operands.pop().map(Box::new);
    let build_branch = |operand: Expr| match operator {
        Operator::And => (operand.is_not_true().into(), lit(false).into()),
        _ => (operand.into(), lit(true).into()),
    };
    *condition = Expr::Case(Case::new(None, operands.into_iter().map(build_branch).collect(), last));
}

/// After `f(x) = x`, DataFusion replaces `x` by `f(x)` in sort keys again at each step, and loses track of the order.
fn hide_equivalences(condition: &mut Expr) {
    let is_equivalence = |conjunct: &Expr| match conjunct {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            left.any_column_refs() && right.any_column_refs()
        }
        _ => false,
    };
    if split_conjunction(condition).into_iter().any(is_equivalence) {
        *condition = std::mem::take(condition).is_true();
    }
}

/// A sort-merge join with a filter declares its output sorted by key, but may emit unmatched rows out of order.
/// DataFusion infers no order through a CASE.
fn hide_join_order(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(&plan, LogicalPlan::Join(join) if join.filter.is_some() && !join.on.is_empty()) {
        return Ok(Transformed::no(plan));
    }
    let copy_column = |column: datafusion::common::Column| {
        let value = Expr::Column(column.clone());
        let branch = (value.clone().is_not_null().into(), value.into());
        Expr::Case(Case::new(None, vec![branch], None)).alias_qualified(column.relation, column.name)
    };
    let expressions = plan.schema().columns().into_iter().map(copy_column).collect();
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(expressions, plan.into())?)))
}
