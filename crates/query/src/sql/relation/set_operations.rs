//! UNION, INTERSECT, EXCEPT and VALUES.

use std::sync::Arc;

use datafusion::functions_aggregate::bool_and_or::{bool_and_udaf, bool_or_udaf};
use datafusion::logical_expr::{Expr, LogicalPlan, Union, lit};
use pg_query::Node;
use pg_query::protobuf::{SelectStmt, SetOperation};
use waterline_scalar::{Type, bail};

use super::{Aggregation, Relation, limit_plan};
use crate::sql::expression::WindowSpecification;
use crate::sql::limits::{MAX_LIST_LENGTH, check_count};
use crate::sql::plan::{build_schema, build_values, create_column, define_column, project_plan};
use crate::sql::scope::{NamedValue, VIRTUAL_COLUMN_TYPE};
use crate::sql::syntax::expect_node;
use crate::sql::value::Value;
use crate::sql::{Binder, Result};

pub fn get_operands(select: &SelectStmt) -> [&SelectStmt; 2] {
    [&select.larg, &select.rarg].map(|operand| operand.as_deref().expect("a set operation has two operands"))
}

/// Computes `values` under the names of `columns`.
pub fn project_operand(plan: LogicalPlan, columns: &[Value], values: Vec<Expr>) -> Result<LogicalPlan> {
    project_plan(
        plan,
        columns.iter().zip(values).map(|(column, value)| define_column(&column.expression, value)).collect(),
    )
}

pub fn check_column_counts(left_count: usize, right_count: usize) -> Result<()> {
    if left_count != right_count {
        bail!(
            Invalid,
            "the operands of a set operation or the rows of VALUES have {left_count} and {right_count} columns"
        );
    }
    check_count(left_count, MAX_LIST_LENGTH, "columns in a select list")
}

impl Binder<'_> {
    /// Concatenates the operands, and groups the rows to see which operands have them.
    pub(super) fn bind_set_operation(&mut self, select: &SelectStmt) -> Result<Relation> {
        let [left_select, right_select] = get_operands(select);
        let left = self.bind_uncorrelated_query(left_select)?;
        let right = self.bind_uncorrelated_query(right_select)?;
        check_column_counts(left.columns.len(), right.columns.len())?;
        let [left_outputs, right_outputs] =
            [&left, &right].map(|operand| Vec::from_iter(operand.columns.iter().map(|column| column.value.clone())));
        let find_shared_dependency = |index: usize| {
            let dependency = self.find_dependency(left_select, &left_outputs, &left_outputs[index])?;
            (dependency == self.find_dependency(right_select, &right_outputs, &right_outputs[index])?)
                .then_some((index, dependency))
        };
        let dependencies = Vec::from_iter((0..left_outputs.len()).filter_map(find_shared_dependency));
        let mut values = Vec::new();
        let mut operand_values = [Vec::new(), Vec::new()];
        for (left, right) in left.columns.iter().zip(right.columns) {
            let pair = self.unify_values(vec![left.value.clone(), right.value], "a set operation")?;
            values.push(self.collations.derive_value(create_column(&left.name), &[&pair[0], &pair[1]]));
            operand_values.iter_mut().zip(pair).for_each(|(values, value)| values.push(value.expression));
        }
        // As text, a dependent virtual column is a comparable NULL.
        dependencies.iter().for_each(|&(index, _)| values[index] = values[index].clone().relabel_as(Type::Text));
        let is_left = create_column("is_left");
        let mut union_columns = values.clone();
        let is_union = select.op() == SetOperation::SetopUnion;
        if !is_union {
            union_columns.push(Value::new(is_left.clone(), Type::Bool));
            operand_values.iter_mut().zip([true, false]).for_each(|(values, is_left)| values.push(lit(is_left)));
        }
        let operands = [left.plan, right.plan].into_iter().zip(operand_values);
        let inputs = operands
            .map(|(plan, values)| project_operand(plan, &union_columns, values).map(Arc::new))
            .collect::<Result<_>>()?;
        self.get_scope().plan =
            LogicalPlan::Union(Union { inputs, schema: Arc::new(build_schema(&union_columns).try_into()?) });
        if is_union && !select.all && values.is_empty() {
            // Rows without columns are all equal. An aggregation without keys would return one even for no input.
            self.update_plan(|plan| Ok(limit_plan(plan, 0, Some(1))))?;
        } else if !(is_union && select.all) {
            let mut aggregation = Aggregation::default();
            if select.all {
                // The nth copy of a row on one side matches the nth copy on the other.
                let keys = union_columns.iter().map(|value| self.build_equality_key(value)).collect::<Result<_>>()?;
                let copy_number = self.number_rows(&WindowSpecification::new(keys, Vec::new()));
                self.require_columns([&copy_number], None)?;
                aggregation.add_key(copy_number);
            }
            for value in &mut values {
                let key = self.build_equality_key(value)?;
                *value = if is_union || key == value.expression {
                    self.group_by_value(&mut aggregation, value)?
                } else {
                    aggregation.add_key(key);
                    self.pick_any_value(&mut aggregation, &value.clone().keep_if(is_left.clone()))
                };
            }
            let mut aggregate_sides = |function: Arc<datafusion::logical_expr::AggregateUDF>| {
                aggregation.add_call(function.call(vec![is_left.clone()]))
            };
            let conditions = match select.op() {
                SetOperation::SetopExcept => vec![aggregate_sides(bool_and_udaf())],
                SetOperation::SetopIntersect => {
                    vec![aggregate_sides(bool_or_udaf()), !aggregate_sides(bool_and_udaf())]
                }
                _ => Vec::new(),
            };
            self.apply_aggregation(aggregation)?;
            self.apply_filter(conditions)?;
        }
        for (index, dependency) in dependencies {
            values[index].sql_type = VIRTUAL_COLUMN_TYPE;
            self.register_dependency(&values, &values[index], dependency);
        }
        let columns = left.columns.into_iter().zip(values).map(|(column, value)| NamedValue { value, ..column });
        Ok(Relation { plan: self.take_plan(), columns: columns.collect(), ..Relation::default() })
    }

    pub(super) fn bind_values(&mut self, row_nodes: &[Node]) -> Result<Relation> {
        let rows = row_nodes
            .iter()
            .map(|row| self.bind_expressions(&expect_node!(row, List).items))
            .collect::<Result<Vec<_>>>()?;
        rows.iter().try_for_each(|row| check_column_counts(rows[0].len(), row.len()))?;
        if rows.iter().flatten().any(|value| value.expression.any_column_refs()) {
            bail!(Unsupported, "a column or a subquery in VALUES");
        }
        let mut values = Vec::new();
        let mut unified_rows = vec![Vec::new(); rows.len()];
        for index in 0..rows[0].len() {
            let column = self.unify_values(rows.iter().map(|row| row[index].clone()).collect(), "VALUES")?;
            values.push(self.collations.derive_value(create_column("column"), &column.iter().collect::<Vec<_>>()));
            unified_rows.iter_mut().zip(column).for_each(|(row, value)| row.push(value.expression));
        }
        let plan = build_values(&values, unified_rows)?;
        let columns = (1..).zip(values).map(|(number, value)| NamedValue { name: format!("column{number}"), value });
        Ok(Relation { plan, columns: columns.collect(), ..Relation::default() })
    }
}
