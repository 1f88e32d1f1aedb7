//! The limits that bound the time and stack that planning takes.

use std::collections::HashMap;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::{Alias, InList};
use datafusion::logical_expr::{Expr, LogicalPlan};
use waterline_scalar::bail;

use super::{Binder, Result};

pub const MAX_STATEMENT_BYTES: usize = 1 << 20;
/// Of nested expressions, subqueries, joins and set operations together.
pub const MAX_DEPTH: usize = 200;
/// Of a select list, a clause's conditions, or grouping sets.
pub const MAX_LIST_LENGTH: usize = 1664;
pub const MAX_JOIN_COUNT: usize = 100;
const MAX_PLAN_NODE_COUNT: usize = 1000;
/// The constants of IN lists and VALUES do not count.
const MAX_TERM_COUNT: usize = 20_000;
/// Binding copies and inspects a term once for each level above it.
const MAX_VISITED_TERM_COUNT: usize = 3_000_000;

#[derive(Default)]
pub struct Budget {
    depth: usize,
    visited_term_count: usize,
}

pub fn check_count(count: usize, max_count: usize, noun: &str) -> Result<()> {
    if count > max_count {
        bail!(LimitExceeded, "the statement has more than {max_count} {noun}");
    }
    Ok(())
}

/// Returns the number of terms, without and with the members of IN lists.
fn count_terms(expression: &Expr) -> Result<(usize, usize)> {
    let mut total_count = 0;
    let mut member_count = 0;
    expression.apply(|term| {
        total_count += 1;
        if let Expr::InList(list) = term {
            member_count += list.list.len();
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok((total_count - member_count, total_count))
}

impl Budget {
    /// Accounts for `copy_count` copies of `expression` within one expression.
    pub fn charge_expression(&mut self, expression: &Expr, copy_count: usize) -> Result<()> {
        let (term_count, total_count) = count_terms(expression)?;
        self.visited_term_count += total_count * copy_count;
        check_count(term_count * copy_count, MAX_TERM_COUNT, "terms in its expressions")?;
        check_count(self.visited_term_count, MAX_VISITED_TERM_COUNT, "terms, each multiplied by its depth")
    }
}

/// Counts a subplan once for each reference to it.
pub fn check_plan_size(plan: &LogicalPlan) -> Result<()> {
    let mut nodes = vec![plan];
    let mut node_count = 0;
    let mut join_count = 0;
    let mut term_count = 0;
    while let Some(node) = nodes.pop() {
        node_count += 1;
        join_count += usize::from(matches!(node, LogicalPlan::Join(_)));
        if !matches!(node, LogicalPlan::Values(_)) {
            node.apply_expressions(|expression| {
                term_count += count_terms(expression).map_err(|error| error.0)?.0;
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        check_count(node_count, MAX_PLAN_NODE_COUNT, "operators in its plan")?;
        check_count(join_count, MAX_JOIN_COUNT, "joins and subqueries")?;
        check_count(term_count, 5 * MAX_TERM_COUNT, "terms and columns in its plan")?;
        nodes.extend(node.inputs());
    }
    Ok(())
}

/// Pushing a filter through a projection replaces its columns by their definitions, which can double it each time.
pub fn check_inlined_size(plan: &LogicalPlan) -> Result<()> {
    /// The number of terms and the depth, by column name.
    type Sizes = HashMap<String, (usize, usize)>;

    fn measure_expression(expression: &Expr, sizes: &Sizes) -> (usize, usize) {
        let mut size = (1, 1);
        match expression {
            Expr::Column(column) => return sizes.get(&column.name).copied().unwrap_or(size),
            Expr::Alias(Alias { expr, .. }) | Expr::InList(InList { expr, .. }) => {
                return measure_expression(expr, sizes);
            }
            _ => {}
        }
        let add_child = |child: &Expr| {
            let (term_count, depth) = measure_expression(child, sizes);
            size = (size.0 + term_count, size.1.max(depth + 1));
            Ok(TreeNodeRecursion::Continue)
        };
        expression.apply_children(add_child).expect("the visitor does not fail");
        size
    }

    fn check_node(node: &LogicalPlan, sizes: &mut Sizes) -> Result<()> {
        node.inputs().into_iter().try_for_each(|input| check_node(input, sizes))?;
        for expression in node.expressions() {
            let size = measure_expression(&expression, sizes);
            check_count(size.0, MAX_TERM_COUNT, "terms in an expression and the columns that it reads")?;
            check_count(size.1, 5 * MAX_DEPTH, "levels in an expression and the columns that it reads")?;
            if let (LogicalPlan::Projection(_), Expr::Alias(alias)) = (node, expression) {
                // The operands of a union define the same columns.
                let known = sizes.entry(alias.name).or_default();
                *known = size.max(*known);
            }
        }
        Ok(())
    }

    check_node(plan, &mut Sizes::new())
}

impl Binder<'_> {
    pub(super) fn descend_level<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.budget.depth += 1;
        check_count(self.budget.depth, MAX_DEPTH, "levels of nesting")?;
        let result = bind(self);
        self.budget.depth -= 1;
        result
    }
}
