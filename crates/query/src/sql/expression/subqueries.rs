//! Subqueries in expressions. Each becomes a join, so DataFusion sees no subquery.

use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::{Expr, Operator, lit};
use pg_query::protobuf::{SubLink, SubLinkType};
use waterline_scalar::{Type, bail};

use super::aggregates::replace_missing_count;
use super::casts::resolve_unknown;
use super::comparisons::parse_comparison_operator;
use crate::sql::plan::{create_column, has_columns};
use crate::sql::relation::{Aggregation, Relation, limit_plan, remove_duplicate_matches};
use crate::sql::scope::{Deferred, VIRTUAL_COLUMN_TYPE, refuse_outer_reference};
use crate::sql::syntax::{expect_node, get_child, get_object_name, list_row_fields};
use crate::sql::value::{Value, build_case, call_exact};
use crate::sql::{Binder, Result};

impl Binder<'_> {
    /// Unless `distinguishes_null`, the result of IN or ANY may be false in place of NULL.
    pub(in crate::sql) fn bind_subquery(&mut self, link: &SubLink, distinguishes_null: bool) -> Result<Value> {
        let mut relation = self.bind_query(expect_node!(get_child(&link.subselect), SelectStmt))?;
        let columns: Vec<_> = relation.columns.drain(..).map(|column| resolve_unknown(column.value)).collect();
        match (link.sub_link_type(), &columns[..]) {
            (SubLinkType::ExistsSublink, _) => self.build_existence_test(relation).map(Value::from_condition),
            _ if columns.iter().any(|column| column.sql_type == VIRTUAL_COLUMN_TYPE) => {
                bail!(Unsupported, "a virtual generated column as the result of a subquery")
            }
            (SubLinkType::ExprSublink, [column]) => self.build_scalar_subquery(relation, column),
            (SubLinkType::ExprSublink, _) => bail!(Invalid, "subquery must return only one column"),
            (kind @ (SubLinkType::AnySublink | SubLinkType::AllSublink), _) => {
                let name = if link.oper_name.is_empty() { "=".to_owned() } else { get_object_name(&link.oper_name) };
                let is_all = kind == SubLinkType::AllSublink;
                let operators =
                    parse_comparison_operator(&name).and_then(|operator| Some((operator, operator.negate()?)));
                let Some((operator, negation)) = operators else {
                    bail!(Unsupported, "the operator {name} with ANY or ALL of a subquery")
                };
                let left = self.bind_expressions(list_row_fields(get_child(&link.testexpr)))?;
                self.refuse_comparison_overload(&left, operator, &columns)?;
                let operator = if is_all { negation } else { operator };
                let is_any = self.build_any_test(&left, operator, relation, &columns, distinguishes_null || is_all)?;
                Ok(Value::from_condition(if is_all { !is_any } else { is_any }))
            }
            _ => bail!(Unsupported, "ARRAY of a subquery"),
        }
    }

    fn defer_row(&mut self, relation: Relation) {
        self.get_scope().deferred.push(Deferred::Row { plan: relation.plan, conditions: relation.correlation });
    }

    fn defer_existence_test(&mut self, relation: Relation, condition: Option<Expr>) -> Result<Expr> {
        let column = create_column("exists");
        let conditions = relation.correlation.into_iter().chain(condition).collect();
        let (plan, conditions) = remove_duplicate_matches(relation.plan, conditions)?;
        self.get_scope().deferred.push(Deferred::Exists { column: column.clone(), plan, conditions });
        Ok(column)
    }

    /// Joins the result of `aggregation` over the subquery's rows, and returns the number of those rows.
    fn defer_aggregation(&mut self, mut relation: Relation, mut aggregation: Aggregation) -> Result<Value> {
        let row_count = aggregation.add_call(count_udaf().call(vec![lit(true)]));
        let mut keys =
            self.extract_correlation_keys(&mut relation.plan, &mut relation.correlation, self.scopes.len())?;
        keys.iter_mut().for_each(|key| key.inner = aggregation.add_key(key.inner.clone()));
        relation.correlation.extend(keys.into_iter().map(Expr::from));
        relation.plan = aggregation.build_plan(relation.plan)?;
        self.defer_row(relation);
        Ok(replace_missing_count(row_count))
    }

    fn build_existence_test(&mut self, mut relation: Relation) -> Result<Expr> {
        if let Some(has_row) = relation.has_single_row.take() {
            self.defer_row(relation);
            Ok(has_row.is_true())
        } else if relation.correlation.is_empty() {
            relation.plan = limit_plan(relation.plan, 0, Some(1));
            Ok(self.defer_aggregation(relation, Aggregation::default())?.expression.gt(lit(0i64)))
        } else {
            self.defer_existence_test(relation, None)
        }
    }

    fn build_scalar_subquery(&mut self, mut relation: Relation, column: &Value) -> Result<Value> {
        if let Some(has_row) = relation.has_single_row.take() {
            self.defer_row(relation);
            return Ok(column.clone().keep_if(has_row));
        } else if !has_columns(&relation.plan, &column.expression) {
            return Err(refuse_outer_reference());
        }
        let mut aggregation = Aggregation::default();
        let value = self.pick_any_value(&mut aggregation, column);
        let row_count = self.defer_aggregation(relation, aggregation)?;
        Ok(value.keep_if(call_exact("$is_single_row", [row_count])?.expression))
    }

    /// True if the comparison is true for some row, or else NULL if it is NULL for some row, or else false.
    fn build_any_test(
        &mut self,
        left: &[Value],
        operator: Operator,
        mut relation: Relation,
        right: &[Value],
        distinguishes_null: bool,
    ) -> Result<Expr> {
        let comparison = self.compare_rows(left, operator, right)?;
        if let Some(has_row) = relation.has_single_row.take() {
            self.defer_row(relation);
            return Ok(build_case(vec![(has_row, comparison)], lit(false)));
        } else if !distinguishes_null {
            return self.defer_existence_test(relation, Some(comparison));
        }
        relation.plan = self.shared_plans.share_plan(relation.plan)?;
        let has_true = self.defer_existence_test(relation.clone(), Some(comparison.clone()))?;
        let has_null = match (left, right) {
            // Counting avoids a join without an equality.
            ([left], [right]) if has_columns(&relation.plan, &right.expression) => {
                let mut aggregation = Aggregation::default();
                let value_count = aggregation.add_call(count_udaf().call(vec![right.expression.clone()]));
                let row_count = self.defer_aggregation(relation, aggregation)?.expression;
                row_count.clone().gt(lit(0i64)).and(left.expression.clone().is_null().or(row_count.gt(value_count)))
            }
            _ => self.defer_existence_test(relation, Some(comparison.is_null()))?,
        };
        Ok(build_case(vec![(has_true, lit(true)), (has_null, Value::build_null(Type::Bool).expression)], lit(false)))
    }
}
