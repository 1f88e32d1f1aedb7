//! CASE, COALESCE, NULLIF, GREATEST and LEAST.

use datafusion::logical_expr::Operator;
use pg_query::protobuf::{CaseExpr, MinMaxExpr, MinMaxOp};
use waterline_scalar::{Category, Type};

use super::casts::resolve_unknown;
use super::comparisons::find_operand_type;
use crate::sql::syntax::{expect_node, get_child};
use crate::sql::value::{Value, build_case};
use crate::sql::{Binder, Result};

impl Binder<'_> {
    pub(super) fn bind_case(&mut self, case: &CaseExpr) -> Result<Value> {
        let operand = case.arg.as_ref().map(|node| self.bind_expression(node)).transpose()?.map(resolve_unknown);
        let default = case.defresult.as_ref().map(|node| self.bind_expression(node)).transpose()?;
        // The default has the most weight in choosing the type.
        let mut results = vec![default.unwrap_or(Value::build_null(Type::Unknown))];
        let mut conditions = Vec::new();
        for branch in &case.args {
            let branch = expect_node!(branch, CaseWhen);
            conditions.push(match &operand {
                Some(operand) => {
                    let candidate = self.bind_expression(get_child(&branch.expr))?;
                    self.compare_rows(std::slice::from_ref(operand), Operator::Eq, &[candidate])?
                }
                None => self.bind_condition(get_child(&branch.expr))?,
            });
            results.push(self.bind_expression(get_child(&branch.result))?);
        }
        let mut results = self.unify_values(results, "CASE")?;
        let default = results.remove(0);
        let branches = conditions.into_iter().zip(results.into_iter().map(|result| result.expression));
        Ok(Value::new(build_case(branches.collect(), default.expression), default.sql_type))
    }

    pub(in crate::sql) fn coalesce_values(&mut self, values: Vec<Value>) -> Result<Value> {
        let mut values = self.unify_values(values, "COALESCE")?;
        let last = values.pop().expect("COALESCE has an argument");
        let branches = values.into_iter().map(|value| (value.expression.clone().is_not_null(), value.expression));
        Ok(Value::new(build_case(branches.collect(), last.expression), last.sql_type))
    }

    /// The result has the type of the left parameter of the `=` that PostgreSQL chooses.
    pub(super) fn apply_null_if(&mut self, left: Value, right: Value) -> Result<Value> {
        let is_equal = self.compare_values(left.clone(), Operator::Eq, right.clone())?;
        let has_mixed_operator = left.sql_type.is_float()
            || left.sql_type.get_category() == Category::DateTime
            || (left.sql_type.is_integer() && right.sql_type.is_integer());
        let result_type = match find_operand_type(left.sql_type, right.sql_type) {
            Some(Type::Varchar) => Type::Text,
            Some(operand_type) if !has_mixed_operator => operand_type,
            _ => left.sql_type,
        };
        Ok(self.cast_value(left, result_type)?.keep_if(is_equal.is_not_true()))
    }

    pub(super) fn bind_extreme(&mut self, call: &MinMaxExpr) -> Result<Value> {
        let values = self.bind_expressions(&call.args)?;
        let values = self.unify_values(values, "GREATEST or LEAST")?;
        let operator = if call.op() == MinMaxOp::IsGreatest { Operator::Gt } else { Operator::Lt };
        self.select_extreme(&values, operator)
    }

    /// Ignores NULL. The first of equal values wins.
    fn select_extreme(&mut self, values: &[Value], operator: Operator) -> Result<Value> {
        if let [value] = values {
            return Ok(value.clone());
        }
        let (first, second) = values.split_at(values.len() / 2);
        let first = self.select_extreme(first, operator)?;
        let second = self.select_extreme(second, operator)?;
        let prefers_second =
            first.expression.clone().is_null().or(self.compare_values(second.clone(), operator, first.clone())?);
        let expression = build_case(vec![(prefers_second, second.expression)], first.expression);
        self.budget.charge_expression(&expression, 1)?;
        Ok(Value::new(expression, first.sql_type))
    }
}
