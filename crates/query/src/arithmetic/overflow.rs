//! Replaces DataFusion's wrapping arithmetic: operators fail on overflow, and `sum` gets a wider type.

use std::any::Any;
use std::sync::Arc;

use arrow::compute::kernels::numeric;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, internal_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::FunctionRegistry;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator,
    ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, WindowFunctionDefinition,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr_common::datum::apply;
use datafusion::prelude::SessionContext;
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::rewrite_expressions;

pub fn register_overflow_checks(context: &mut SessionContext) -> Result<()> {
    context.register_udaf(Arc::new(UnresolvedSum(Signature::user_defined(Volatility::Immutable)).into()))?;
    context.add_analyzer_rule(Arc::new(OverflowRule));
    context.register_expr_planner(Arc::new(ConstantPlanner))
}

/// Checks operators on constants, because the arguments of a table function are folded before `OverflowRule` runs.
#[derive(Debug)]
struct ConstantPlanner;

impl ExprPlanner for ConstantPlanner {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let operator = match raw.op {
            BinaryOperator::Plus => Operator::Plus,
            BinaryOperator::Minus => Operator::Minus,
            BinaryOperator::Multiply => Operator::Multiply,
            _ => return Ok(PlannerResult::Original(raw)),
        };
        // Type coercion can still change the types of the other kinds of expression.
        let is_bigint = |operand: &Expr| {
            let has_final_type = match operand {
                Expr::ScalarFunction(call) => (call.func.inner().as_ref() as &dyn Any).is::<CheckedOperator>(),
                _ => matches!(operand, Expr::Literal(..) | Expr::Cast(_)),
            };
            has_final_type && matches!(operand.get_type(schema), Ok(DataType::Int64))
        };
        Ok(if schema.fields().is_empty() && is_bigint(&raw.left) && is_bigint(&raw.right) {
            PlannerResult::Planned(build_checked_call(operator, vec![raw.left, raw.right]))
        } else {
            PlannerResult::Original(raw)
        })
    }
}

fn build_checked_call(operator: Operator, operands: Vec<Expr>) -> Expr {
    let signature = Signature::variadic_any(Volatility::Immutable);
    ScalarUDF::from(CheckedOperator { operator, signature }).call(operands)
}

/// Runs after type coercion and before constant folding. It changes neither names nor types.
#[derive(Debug)]
struct OverflowRule;

impl AnalyzerRule for OverflowRule {
    fn name(&self) -> &str {
        "check_integer_overflow"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|plan| rewrite_expressions(plan, add_overflow_check)).data()
    }
}

fn add_overflow_check(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_integer = |operand: &Expr| operand.get_type(schema).map(|data_type| data_type.is_integer());
    let call_checked = |operator, operands| Ok(Transformed::yes(build_checked_call(operator, operands)));
    let (function, arguments) = match expression {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if matches!(op, Operator::Plus | Operator::Minus | Operator::Multiply)
                && is_integer(&right)?
                && is_integer(&left)? =>
        {
            return call_checked(op, vec![*left, *right]);
        }
        Expr::Negative(operand) if is_integer(&operand)? => return call_checked(Operator::Minus, vec![*operand]),
        Expr::AggregateFunction(ref mut call) => (&mut call.func, &mut call.params.args),
        Expr::WindowFunction(ref mut call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => (function, &mut call.params.args),
            WindowFunctionDefinition::WindowUDF(_) => return Ok(Transformed::no(expression)),
        },
        _ => return Ok(Transformed::no(expression)),
    };
    if !is_unresolved_sum(function) {
        return Ok(Transformed::no(expression));
    }
    *function = sum_udaf();
    for argument in arguments {
        *argument = argument.clone().cast_to(&get_summand_type(&argument.get_type(schema)?)?, schema)?;
    }
    Ok(Transformed::yes(expression))
}

fn is_unresolved_sum(function: &AggregateUDF) -> bool {
    (function.inner().as_ref() as &dyn Any).is::<UnresolvedSum>()
}

/// The type to which an argument is cast for the built-in `sum`.
fn get_summand_type(argument_type: &DataType) -> Result<DataType> {
    let coerced = fields_with_udf(&[Field::new("", argument_type.clone(), true).into()], sum_udaf().as_ref())?;
    Ok(match argument_type {
        // With precision 28 the sum has precision 38, which holds the sum of 10^18 values.
        DataType::Int64 | DataType::UInt64 => DataType::Decimal128(28, 0),
        // The sum gets ten more digits, and wraps around if its type cannot hold them.
        &DataType::Decimal128(precision @ 29.., scale) => DataType::Decimal256(precision, scale),
        _ => coerced[0].data_type().clone(),
    })
}

/// Gives the SQL planner the result type of `sum`, until `OverflowRule` replaces it with the built-in function.
#[derive(Debug, PartialEq, Eq, Hash)]
struct UnresolvedSum(Signature);

impl AggregateUDFImpl for UnresolvedSum {
    fn name(&self) -> &str {
        "sum"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    /// Keeps the argument's type: widening `int` here would make it indistinguishable from `bigint`.
    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        let fields: Vec<_> = argument_types.iter().map(|other| Field::new("", other.clone(), true).into()).collect();
        fields_with_udf(&fields, sum_udaf().as_ref()).map(|_| argument_types.to_vec())
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        sum_udaf().return_type(&[get_summand_type(&argument_types[0])?])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("OverflowRule did not resolve a call of sum")
    }
}

/// `+`, `-` or `*` on two integers of the same type, or `-` on one.
#[derive(Debug, PartialEq, Eq, Hash)]
struct CheckedOperator {
    operator: Operator,
    signature: Signature,
}

impl ScalarUDFImpl for CheckedOperator {
    fn name(&self) -> &str {
        match self.operator {
            Operator::Plus => "checked_add",
            Operator::Minus => "checked_subtract",
            _ => "checked_multiply",
        }
    }

    /// The name of the replaced expression, because the members of a grouping set cannot have aliases.
    fn schema_name(&self, operands: &[Expr]) -> Result<String> {
        Ok(match operands {
            [left, right] => format!("{} {} {}", left.schema_name(), self.operator, right.schema_name()),
            _ => format!("(- {})", operands[0].schema_name()),
        })
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, operand_types: &[DataType]) -> Result<DataType> {
        Ok(operand_types[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let is_nullable = arguments.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Field::new(self.name(), arguments.arg_fields[0].data_type().clone(), is_nullable).into())
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match (&arguments.args[..], self.operator) {
            ([left, right], Operator::Plus) => apply(left, right, numeric::add),
            ([left, right], Operator::Minus) => apply(left, right, numeric::sub),
            ([left, right], _) => apply(left, right, numeric::mul),
            (operands, _) => apply(&ScalarValue::new_zero(arguments.return_type())?.into(), &operands[0], numeric::sub),
        }
    }
}
