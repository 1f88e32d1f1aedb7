//! Joins, with ON, USING, NATURAL and LATERAL.

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, lit};
use pg_query::protobuf::{self, JoinExpr, RangeSubselect};
use pg_query::{Node, NodeEnum};
use waterline_scalar::bail;

use super::from::{FromItem, apply_alias};
use crate::sql::expression::resolve_unknown;
use crate::sql::plan::{append_columns, create_column, define_column, has_columns, join_plans};
use crate::sql::scope::{NamedValue, Namespace, Range, find_column, refuse_outer_reference};
use crate::sql::syntax::{expect_node, get_child, list_strings};
use crate::sql::value::{Value, combine_conditions};
use crate::sql::{Binder, Result};

impl Binder<'_> {
    /// `preceding` has the names of the items of the same FROM clause that come before `left`.
    pub(super) fn bind_join(
        &mut self,
        left: FromItem,
        right: &Node,
        join: &JoinExpr,
        preceding: &[&Namespace],
    ) -> Result<FromItem> {
        let join_type = match join.jointype() {
            protobuf::JoinType::JoinLeft => JoinType::Left,
            protobuf::JoinType::JoinRight => JoinType::Right,
            protobuf::JoinType::JoinFull => JoinType::Full,
            _ => JoinType::Inner,
        };
        self.with_new_scope(|binder| {
            binder.get_scope().plan = left.plan;
            let preceding = [preceding, &[&left.namespace]].concat();
            match &right.node {
                Some(NodeEnum::RangeSubselect(subquery)) if subquery.lateral => {
                    binder.get_scope().namespace = Namespace::concatenate_namespaces(&preceding);
                    binder.join_lateral(left.namespace, subquery, join_type, join)?;
                }
                _ => {
                    let right = binder.bind_from_item(right, &preceding)?;
                    binder.get_scope().namespace = left.namespace;
                    if join.is_natural || !join.using_clause.is_empty() {
                        binder.join_using(right, join_type, join)?;
                    } else {
                        binder.get_scope().namespace.append_names(right.namespace)?;
                        binder.join_on(right.plan, join_type, join.quals.as_deref())?;
                    }
                }
            }
            let mut namespace = std::mem::take(&mut binder.get_scope().namespace);
            if join.alias.is_some() {
                namespace = apply_alias(Range { columns: namespace.columns, ..Range::default() }, join.alias.as_ref())?;
            }
            Ok(FromItem { plan: binder.take_plan(), namespace, ordering: Vec::new() })
        })
    }

    fn join_on(&mut self, right: LogicalPlan, join_type: JoinType, condition: Option<&Node>) -> Result<()> {
        if join_type == JoinType::Inner {
            self.update_plan(|left| join_plans(left, right, join_type, Vec::new()))?;
            return if self.bind_filter(condition)?.is_empty() { Ok(()) } else { Err(refuse_outer_reference()) };
        }
        let left = self.take_plan();
        let product = join_plans(left.clone(), right.clone(), JoinType::Inner, Vec::new())?;
        self.get_scope().plan = product;
        let conditions = condition.into_iter().map(|node| self.bind_condition(node)).collect::<Result<Vec<_>>>()?;
        if !matches!(self.get_scope().plan, LogicalPlan::Join(_)) {
            return Err(refuse_outer_reference());
        }
        // Each subquery of the condition is joined to the side that it refers to.
        let mut inputs = [(left, Vec::new()), (right, Vec::new())];
        for mut deferred in std::mem::take(&mut self.get_scope().deferred) {
            let mut columns = deferred.get_expressions_mut().iter().flat_map(Expr::column_refs);
            let reads_right = columns.any(|column| inputs[1].0.schema().has_column(column));
            inputs[usize::from(reads_right)].1.push(deferred);
        }
        let [left, right] = inputs.map(|(plan, deferred)| {
            self.with_new_scope(|binder| {
                binder.get_scope().plan = plan;
                binder.get_scope().deferred = deferred;
                binder.attach_deferred(&conditions)?;
                Ok(binder.take_plan())
            })
        });
        self.get_scope().plan = left?;
        self.join_subquery(right?, join_type, conditions)
    }

    fn join_using(&mut self, right: FromItem, join_type: JoinType, join: &JoinExpr) -> Result<()> {
        let left_columns = self.get_scope().namespace.columns.clone();
        let right_columns = &right.namespace.columns;
        let mut names = list_strings(&join.using_clause);
        if join.is_natural {
            names.extend(
                left_columns
                    .iter()
                    .map(|column| &*column.name)
                    .filter(|&name| right_columns.iter().any(|other| other.name == name)),
            );
        }
        let mut conditions = Vec::new();
        let mut merged_columns = Vec::new();
        for &name in &names {
            let (Some(left), Some(right), None) = (
                find_column(&left_columns, name)?,
                find_column(right_columns, name)?,
                find_column(&merged_columns, name)?,
            ) else {
                bail!(Invalid, "column \"{name}\" must appear once in USING and in each of the joined tables");
            };
            conditions.push(self.compare_values(left.clone(), Operator::Eq, right.clone())?);
            let mut values = self.unify_values(vec![left.clone(), right.clone()], "JOIN USING")?;
            // An inner join takes the side that needs no cast.
            let needs_cast = |value: &Value| value.sql_type.erase_bounds() != values[0].sql_type.erase_bounds();
            let value = match join_type {
                JoinType::Full => self.coalesce_values(values)?,
                JoinType::Right => values.remove(1),
                JoinType::Inner
                    if needs_cast(left)
                        || matches!(
                            (left.sql_type, right.sql_type),
                            (waterline_scalar::Type::Decimal(_), waterline_scalar::Type::NUMERIC)
                        ) =>
                {
                    values.remove(1)
                }
                _ => values.remove(0),
            };
            merged_columns.push(NamedValue { name: name.to_owned(), value });
        }
        self.update_plan(|left| join_plans(left, right.plan, join_type, conditions))?;
        let definitions: Vec<_> = merged_columns.iter().map(|column| column.value.expression.clone()).collect();
        self.compute_columns(&mut merged_columns, |value| value)?;
        let columns = merged_columns.iter().map(|column| column.value.expression.clone());
        self.merged_definitions.extend(columns.zip(definitions).filter(|(column, definition)| column != definition));
        let namespace = &mut self.get_scope().namespace;
        namespace.append_names(right.namespace)?;
        if let Some(alias) = &join.join_using_alias {
            namespace.append_names(apply_alias(
                Range { columns: merged_columns.clone(), ..Range::default() },
                Some(alias),
            )?)?;
        }
        namespace.columns.retain(|column| !names.contains(&&*column.name));
        namespace.columns.splice(..0, merged_columns);
        Ok(())
    }

    /// Replaces each value by a column of the scope's plan that holds `define_value` of it.
    fn compute_columns(&mut self, columns: &mut [NamedValue], define_value: impl Fn(Value) -> Value) -> Result<()> {
        let mut definitions = Vec::new();
        for NamedValue { name, value } in columns {
            let definition = define_value(value.clone());
            if !has_columns(&self.get_scope().plan, &definition.expression) {
                return Err(refuse_outer_reference());
            }
            if matches!(definition.expression, Expr::Column(_)) {
                continue;
            }
            *value = self.collations.derive_value(create_column(name), &[&definition]);
            definitions.push(define_column(&value.expression, definition.expression));
        }
        self.update_plan(|plan| append_columns(plan, definitions))
    }

    /// The subquery sees the scope's namespace. The join's condition sees only `left_namespace` and the subquery's columns.
    fn join_lateral(
        &mut self,
        left_namespace: Namespace,
        subquery: &RangeSubselect,
        join_type: JoinType,
        join: &JoinExpr,
    ) -> Result<()> {
        if !matches!(join_type, JoinType::Inner | JoinType::Left) || join.is_natural || !join.using_clause.is_empty() {
            bail!(Unsupported, "LATERAL in a RIGHT, FULL, NATURAL or USING join");
        }
        let mut relation = self.bind_query(expect_node!(get_child(&subquery.subquery), SelectStmt))?;
        relation.columns.iter_mut().for_each(|column| column.value = resolve_unknown(column.value.clone()));
        let build_namespace = |columns| -> Result<Namespace> {
            let mut namespace = left_namespace.clone();
            namespace.append_names(apply_alias(Range { columns, ..Range::default() }, subquery.alias.as_ref())?)?;
            Ok(namespace)
        };
        self.get_scope().namespace = build_namespace(relation.columns.clone())?;
        let mut conditions = join.quals.iter().map(|node| self.bind_condition(node)).collect::<Result<Vec<_>>>()?;
        if !self.get_scope().deferred.is_empty() {
            bail!(Unsupported, "a subquery in the condition of a LATERAL join");
        }
        let is_matched = if let Some(has_row) = relation.has_single_row {
            self.join_subquery(relation.plan, JoinType::Left, relation.correlation)?;
            conditions.insert(0, has_row);
            combine_conditions(Operator::And, conditions)
        } else {
            let marker = create_column("matched");
            let right = append_columns(relation.plan, [define_column(&marker, lit(true))])?;
            self.join_subquery(right, join_type, [relation.correlation, conditions].concat())?;
            marker.is_not_null()
        };
        if join_type == JoinType::Inner {
            self.apply_filter(vec![is_matched])?;
            self.compute_columns(&mut relation.columns, |value| value)?;
        } else {
            self.compute_columns(&mut relation.columns, |value| value.keep_if(is_matched.clone()))?;
        }
        self.get_scope().namespace = build_namespace(relation.columns)?;
        Ok(())
    }
}
