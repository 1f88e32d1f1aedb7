//! Where a float meets a decimal, converts the decimal to `double precision`, as PostgreSQL does.
//!
//! DataFusion would convert the float, which rounds small values to zero and fails on large ones. Every literal with a
//! decimal point is a decimal, so that would affect a condition as plain as `ratio > 0.5`.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};
use datafusion::optimizer::AnalyzerRule;

use super::rewrite_expressions;

/// The functions that convert all their arguments to one type.
const UNIFYING_FUNCTIONS: [&str; 5] = ["coalesce", "greatest", "least", "nullif", "nvl"];

/// Must run before type coercion.
#[derive(Debug)]
pub struct FloatRule;

impl AnalyzerRule for FloatRule {
    fn name(&self) -> &str {
        "prefer_floats_to_decimals"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut has_changed = false;
        plan.transform_up_with_subqueries(|plan| {
            let plan = rewrite_expressions(plan, convert_decimal_operands)?;
            has_changed |= plan.transformed;
            if has_changed { plan.map_data(LogicalPlan::recompute_schema) } else { Ok(plan) }
        })
        .data()
    }
}

fn convert_decimal_operands(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let operands: Vec<&mut Expr> = match &mut expression {
        Expr::BinaryExpr(binary) => vec![&mut binary.left, &mut binary.right],
        Expr::Between(between) => vec![&mut between.expr, &mut between.low, &mut between.high],
        Expr::InList(list) => list.list.iter_mut().chain([&mut *list.expr]).collect(),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
            results.map(|result| &mut **result).collect()
        }
        Expr::ScalarFunction(call) if UNIFYING_FUNCTIONS.contains(&call.name()) => call.args.iter_mut().collect(),
        _ => Vec::new(),
    };
    // Type coercion reports the expressions that have no type.
    let types: Vec<_> = operands.iter().map(|operand| operand.get_type(schema).unwrap_or(DataType::Null)).collect();
    let is_mixed = types.iter().any(DataType::is_floating) && types.iter().any(DataType::is_decimal);
    for (operand, _) in operands.into_iter().zip(types).filter(|(_, data_type)| is_mixed && data_type.is_decimal()) {
        *operand = cast(std::mem::take(operand), DataType::Float64);
    }
    Ok(Transformed::new_transformed(expression, is_mixed))
}
