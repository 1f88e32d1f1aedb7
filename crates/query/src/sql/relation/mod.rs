//! Queries: SELECT, VALUES, set operations and WITH.

mod common_tables;
mod correlation;
mod from;
mod grouping;
mod joins;
mod select;
mod series;
mod set_operations;
mod targets;
mod virtual_columns;

use datafusion::logical_expr::{Expr, Limit, LogicalPlan, SortExpr, lit};
use pg_query::protobuf::SelectStmt;

pub use self::common_tables::{CommonTable, SharedPlans};
pub use self::correlation::remove_duplicate_matches;
pub use self::grouping::{Aggregation, Grouping};
pub use self::virtual_columns::VirtualColumn;
use super::expression::resolve_unknown;
use super::limits::check_plan_size;
use super::plan::{create_column, define_column, has_columns, project_plan};
use super::scope::{NamedValue, refuse_outer_reference};
use super::{Binder, Result};

#[derive(Clone, Default)]
pub struct Relation {
    pub plan: LogicalPlan,
    /// Expressions over the columns of `plan`, and of the outer query if the relation is correlated.
    pub columns: Vec<NamedValue>,
    /// The order of the rows. `plan` does not sort by it yet.
    pub ordering: Vec<SortExpr>,
    /// The conditions that select the rows of `plan` for one row of the outer query.
    pub correlation: Vec<Expr>,
    /// If set, a left join of the outer query with `plan` gives one row for each outer row. `columns` are computed from
    /// that row, even where `plan` had no match, and this condition tells whether the relation has the row.
    pub has_single_row: Option<Expr>,
}

impl Relation {
    fn is_correlated(&self) -> bool {
        let mut expressions =
            self.columns.iter().map(|column| &column.value.expression).chain(self.ordering.iter().map(|key| &key.expr));
        !self.correlation.is_empty()
            || self.has_single_row.is_some()
            || !expressions.all(|expression| has_columns(&self.plan, expression))
    }
}

pub fn limit_plan(plan: LogicalPlan, offset: i64, count: Option<i64>) -> LogicalPlan {
    LogicalPlan::Limit(Limit {
        skip: Some(lit(offset).into()),
        fetch: count.map(|count| lit(count).into()),
        input: plan.into(),
    })
}

impl Binder<'_> {
    pub(super) fn bind_query(&mut self, select: &SelectStmt) -> Result<Relation> {
        let common_table_count = self.common_tables.len();
        self.parameter_types.enter_query();
        let relation = self.descend_level(|binder| {
            select.with_clause.iter().try_for_each(|clause| binder.bind_with_clause(clause))?;
            binder.with_new_scope(|binder| binder.bind_select(select))
        })?;
        self.parameter_types.leave_query();
        self.common_tables.truncate(common_table_count);
        check_plan_size(&relation.plan)?;
        Ok(relation)
    }

    pub(super) fn bind_uncorrelated_query(&mut self, select: &SelectStmt) -> Result<Relation> {
        Some(self.bind_query(select)?).filter(|relation| !relation.is_correlated()).ok_or_else(refuse_outer_reference)
    }

    /// Computes the columns and sort keys of an uncorrelated relation, as new columns of its plan.
    pub(super) fn project_relation(&mut self, mut relation: Relation) -> Result<Relation> {
        let mut definitions: Vec<(Expr, Expr)> = Vec::new();
        for NamedValue { name, value } in &mut relation.columns {
            let column = create_column(name);
            definitions.push((column.clone(), value.expression.clone()));
            *value = self.collations.derive_value(column, &[&resolve_unknown(value.clone())]);
        }
        for key in &mut relation.ordering {
            let index = definitions.iter().position(|definition| definition.1 == key.expr).unwrap_or_else(|| {
                definitions.push((create_column("key"), key.expr.clone()));
                definitions.len() - 1
            });
            key.expr = definitions[index].0.clone();
        }
        let expressions = definitions.into_iter().map(|(column, definition)| define_column(&column, definition));
        relation.plan = project_plan(relation.plan, expressions.collect())?;
        Ok(relation)
    }
}
