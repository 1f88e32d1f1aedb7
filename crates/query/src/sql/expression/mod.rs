//! Scalar expressions.

mod aggregates;
mod casts;
mod comparisons;
mod conditionals;
mod constants;
mod decimal_sums;
mod decimals;
mod enums;
mod functions;
mod null_tests;
mod operators;
mod subqueries;
mod windows;

use datafusion::logical_expr::{Expr, Operator};
use pg_query::protobuf::{BoolExpr, BoolExprType, BoolTestType, CollateClause};
use pg_query::{Node, NodeEnum};
use waterline_scalar::{Type, bail, list_overloads};

pub use self::aggregates::find_extreme_function;
pub use self::casts::{resolve_type_name, resolve_unknown};
pub use self::windows::WindowSpecification;
use super::syntax::{get_child, get_object_name, list_strings, refuse_node};
use super::udf::build_call;
use super::value::{Value, combine_conditions};
use super::{Binder, Result};

impl Binder<'_> {
    pub(super) fn bind_expression(&mut self, node: &Node) -> Result<Value> {
        let value = self.descend_level(|binder| binder.dispatch_expression(node))?;
        self.budget.charge_expression(&value.expression, 1)?;
        Ok(value)
    }

    pub(super) fn bind_expressions(&mut self, nodes: &[Node]) -> Result<Vec<Value>> {
        nodes.iter().map(|node| self.bind_expression(node)).collect()
    }

    pub(super) fn bind_condition(&mut self, node: &Node) -> Result<Expr> {
        let value = self.bind_expression(node)?;
        Ok(self.coerce_value(value, Type::Bool)?.expression)
    }

    fn dispatch_expression(&mut self, node: &Node) -> Result<Value> {
        match node.node.as_ref().ok_or_else(|| refuse_node(node))? {
            NodeEnum::ColumnRef(reference) => match list_strings(&reference.fields) {
                path if path.len() == reference.fields.len() => self.resolve_column(&path),
                _ => bail!(Unsupported, "* inside an expression"),
            },
            NodeEnum::AConst(constant) => constants::bind_constant(constant),
            NodeEnum::ParamRef(parameter) => self.bind_parameter(parameter.number),
            NodeEnum::SqlvalueFunction(function) => self.bind_value_function(function),
            NodeEnum::TypeCast(cast) => self.bind_cast(cast),
            NodeEnum::CollateClause(clause) => self.bind_collation(clause),
            NodeEnum::AExpr(operation) => self.bind_operation(operation),
            NodeEnum::BoolExpr(operation) => self.bind_logical_operation(operation).map(Value::from_condition),
            NodeEnum::NullTest(test) => self.bind_null_test(test).map(Value::from_condition),
            NodeEnum::BooleanTest(test) => {
                let operand = self.bind_condition(get_child(&test.arg))?;
                Ok(Value::from_condition(match test.booltesttype() {
                    BoolTestType::IsTrue => operand.is_true(),
                    BoolTestType::IsNotTrue => operand.is_not_true(),
                    BoolTestType::IsFalse => operand.is_false(),
                    BoolTestType::IsNotFalse => operand.is_not_false(),
                    BoolTestType::IsUnknown => operand.is_null(),
                    BoolTestType::IsNotUnknown | BoolTestType::Undefined => operand.is_not_null(),
                }))
            }
            NodeEnum::CaseExpr(case) => self.bind_case(case),
            NodeEnum::CoalesceExpr(call) => {
                self.bind_expressions(&call.args).and_then(|values| self.coalesce_values(values))
            }
            NodeEnum::MinMaxExpr(call) => self.bind_extreme(call),
            NodeEnum::FuncCall(call) => self.bind_call(call),
            NodeEnum::GroupingFunc(call) => self.bind_grouping_function(&call.args),
            NodeEnum::SubLink(link) => self.bind_subquery(link, true),
            _ => Err(refuse_node(node)),
        }
    }

    fn bind_logical_operation(&mut self, operation: &BoolExpr) -> Result<Expr> {
        let mut operands = operation.args.iter().map(|node| self.bind_condition(node)).collect::<Result<Vec<_>>>()?;
        Ok(match operation.boolop() {
            BoolExprType::NotExpr => !operands.remove(0),
            BoolExprType::OrExpr => comparisons::build_disjunction(operands),
            _ => combine_conditions(Operator::And, operands),
        })
    }

    fn bind_collation(&mut self, clause: &CollateClause) -> Result<Value> {
        let name = get_object_name(&clause.collname);
        let value = self.bind_expression(get_child(&clause.arg))?;
        let value = casts::resolve_unknown(value);
        if !matches!(&*name, "C" | "POSIX" | "ucs_basic" | "pg_c_utf8") || !value.sql_type.is_string() {
            bail!(Unsupported, "COLLATE \"{name}\" on {}", self.describe_type(value.sql_type));
        }
        Ok(Value::new(
            build_call(list_overloads("$collate_c")[0], vec![value.expression], value.sql_type),
            value.sql_type,
        ))
    }
}
