//! Expressions with their SQL types.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{Case, Expr, Operator, binary_expr, lit};
use datafusion::scalar::ScalarValue;
use waterline_scalar::{Call, Function, Type, find_function, list_overloads};

use super::Result;
use super::udf::build_call;

#[derive(Clone, Debug, PartialEq)]
pub struct Value {
    /// Has the Arrow type of `sql_type`.
    pub expression: Expr,
    pub sql_type: Type,
}

impl Value {
    pub fn new(expression: Expr, sql_type: Type) -> Self {
        Self { expression, sql_type }
    }

    pub fn from_condition(expression: Expr) -> Self {
        Self::new(expression, Type::Bool)
    }

    pub fn from_text(text: impl Into<String>, sql_type: Type) -> Self {
        Self::new(lit(ScalarValue::Utf8View(Some(text.into()))), sql_type)
    }

    pub fn from_int4(integer: i32) -> Self {
        Self::new(lit(integer), Type::Int4)
    }

    pub fn from_int8(integer: i64) -> Self {
        Self::new(lit(integer), Type::Int8)
    }

    pub fn build_null(sql_type: Type) -> Self {
        Self::new(lit(ScalarValue::try_from(sql_type.to_arrow_type()).expect("every type has a null")), sql_type)
    }

    /// Reinterprets the value as a type with the same representation.
    #[must_use]
    pub fn relabel_as(self, sql_type: Type) -> Self {
        assert_eq!(self.sql_type.to_arrow_type(), sql_type.to_arrow_type());
        Self { sql_type, ..self }
    }

    pub fn get_constant(&self) -> Option<&ScalarValue> {
        self.expression.as_literal()
    }

    pub fn get_constant_text(&self) -> Option<&str> {
        self.get_constant()?.try_as_str()?
    }

    pub fn is_null_constant(&self) -> bool {
        self.get_constant().is_some_and(ScalarValue::is_null)
    }

    /// Returns NULL, without evaluating the value, unless `condition` is true.
    #[must_use]
    pub fn keep_if(self, condition: Expr) -> Self {
        Self::new(
            build_case(vec![(condition, self.expression)], Self::build_null(self.sql_type).expression),
            self.sql_type,
        )
    }
}

pub fn build_case(branches: Vec<(Expr, Expr)>, default: Expr) -> Expr {
    if branches.is_empty() {
        return default;
    }
    let branches = branches.into_iter().map(|(condition, result)| (condition.into(), result.into()));
    Expr::Case(Case::new(None, branches.collect(), Some(default.into())))
}

/// Returns two expressions that are never NULL, and are both equal exactly for keys that are not distinct.
///
/// DataFusion's own `IS NOT DISTINCT FROM` makes NULL match NULL in every key of a join, including those added later.
pub fn encode_nullable_key(key: Expr, data_type: &DataType) -> Result<[Expr; 2]> {
    let is_null = key.clone().is_null();
    Ok([build_case(vec![(is_null.clone(), lit(ScalarValue::new_default(data_type)?))], key), is_null])
}

/// Joins `conditions` by AND or OR, in a balanced tree.
pub fn combine_conditions(operator: Operator, mut conditions: Vec<Expr>) -> Expr {
    if conditions.len() <= 1 {
        return conditions.pop().unwrap_or(lit(operator == Operator::And));
    }
    let right = conditions.split_off(conditions.len() / 2);
    binary_expr(combine_conditions(operator, conditions), operator, combine_conditions(operator, right))
}

/// Evaluates the call at once if all arguments are constants.
pub fn apply_function(function: &'static Function, arguments: Vec<Value>, result_type: Type) -> Result<Value> {
    let constants: Option<Vec<_>> = arguments.iter().map(Value::get_constant).collect();
    let Some(constants) = constants else {
        let arguments = arguments.into_iter().map(|argument| argument.expression);
        return Ok(Value::new(build_call(function, arguments.collect(), result_type), result_type));
    };
    let arrays = constants.into_iter().map(ScalarValue::to_array).collect::<datafusion::error::Result<Vec<_>>>()?;
    let kernel = function.kernel.expect("resolution refuses an overload without a kernel");
    let result = kernel(&Call { arguments: &arrays, row_count: 1, result_type })?;
    super::limits::check_count(
        result.get_buffer_memory_size(),
        16 * super::limits::MAX_STATEMENT_BYTES,
        "bytes in a constant",
    )?;
    Ok(Value::new(lit(ScalarValue::try_from_array(&result, 0)?), result_type))
}

/// Returns the overload of `name` for exactly these arguments, or else its only one.
fn get_overload(name: &str, arguments: &[Value]) -> &'static Function {
    let types: Vec<_> = arguments.iter().map(|argument| argument.sql_type).collect();
    match (find_function(name, &types), list_overloads(name)) {
        (Some(function), _) | (None, &[function]) => function,
        _ => panic!("{name} has no overload for {types:?}"),
    }
}

/// Calls a function whose arguments need no conversion.
pub fn call_exact<const N: usize>(name: &str, arguments: [Value; N]) -> Result<Value> {
    let function = get_overload(name, &arguments);
    apply_function(function, arguments.into(), function.result_type)
}

/// As `call_exact`, for a function whose result type the caller determines.
pub fn call_typed<const N: usize>(name: &str, arguments: [Value; N], result_type: Type) -> Result<Value> {
    apply_function(get_overload(name, &arguments), arguments.into(), result_type)
}
