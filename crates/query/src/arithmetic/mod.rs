//! Replaces the parts of DataFusion's arithmetic that would silently give another result than PostgreSQL.

mod floats;
mod overflow;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};

pub use floats::FloatRule;
pub use overflow::register_overflow_checks;

/// Applies `rewrite` to every expression of one plan node, from the leaves up, and keeps the names of its columns.
fn rewrite_expressions(
    plan: LogicalPlan,
    rewrite: fn(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
    plan.map_expressions(|expression| {
        let name = names.save(&expression);
        let rewritten = expression.transform_up(|expression| rewrite(expression, &schema))?;
        Ok(rewritten.update_data(|expression| name.restore(expression)))
    })
}
