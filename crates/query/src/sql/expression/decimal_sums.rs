//! Sums a `Type::Numeric` without arbitrary precision, if it is a product or a CASE of decimals.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{Case, Expr};
use waterline_scalar::{Bounds, Type};

use super::decimals::{fits_decimal, parse_numeric_constant, widen_decimal};
use crate::sql::udf::{build_wide_product, get_call};
use crate::sql::value::{Value, build_case};

/// DataFusion's sum wraps around silently. At this precision that takes more than 10^13 rows.
const MAX_WIDE_SUM_PRECISION: u32 = 63;

/// Undoes `generalize_decimal`. `expression` has a `Type::Numeric`.
fn recover_decimal(expression: &Expr) -> Option<Value> {
    if let Some(("$decimal_to_numeric", Type::Numeric(Some(bounds)), [mantissa, _])) = get_call(expression) {
        return Some(Value::new(mantissa.clone(), Type::Decimal(bounds)));
    }
    let constant = parse_numeric_constant(expression.as_literal()?.try_as_str()??).ok()?;
    matches!(constant.sql_type, Type::Decimal(_)).then_some(constant)
}

/// Returns the product of two decimals as a `Decimal256`, if a sum of such products cannot overflow.
pub fn multiply_widening(left: Value, right: Value) -> Option<Expr> {
    let (left_bounds, right_bounds) = left.sql_type.get_bounds().zip(right.sql_type.get_bounds())?;
    let result_type =
        DataType::Decimal256(MAX_WIDE_SUM_PRECISION as u8, (left_bounds.scale + right_bounds.scale) as i8);
    (left_bounds.get_precision() + right_bounds.get_precision() <= MAX_WIDE_SUM_PRECISION)
        .then(|| build_wide_product(left.expression, right.expression, result_type))
}

/// Applies [`multiply_widening`] to the factors of `expression`, which has a `Type::Numeric`.
pub fn convert_product(expression: &Expr) -> Option<Expr> {
    let ("*", Type::Numeric(_), [left, right]) = get_call(expression)? else { return None };
    multiply_widening(recover_decimal(left)?, recover_decimal(right)?)
}

/// Returns the value of a `Type::Numeric` as a `Type::Decimal(bounds)`, and its display scale. Both are NULL together.
pub fn split_display_scale(expression: &Expr, bounds: Bounds) -> Option<[Value; 2]> {
    let types = [Type::Decimal(bounds), Type::Int4];
    if !fits_decimal(bounds) {
        return None;
    } else if expression.as_literal().is_some_and(|constant| constant.is_null()) {
        return Some(types.map(Value::build_null));
    } else if let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(default) }) = expression {
        let results = when_then_expr.iter().map(|(_, result)| split_display_scale(result, bounds));
        let (results, default) = (results.collect::<Option<Vec<_>>>()?, split_display_scale(default, bounds)?);
        return Some([0, 1].map(|index| {
            let conditions = when_then_expr.iter().map(|(condition, _)| Expr::clone(condition));
            let branches = conditions.zip(results.iter().map(|result| result[index].expression.clone()));
            Value::new(build_case(branches.collect(), default[index].expression.clone()), types[index])
        }));
    }
    let decimal = recover_decimal(expression)?;
    let own_bounds = decimal.sql_type.get_bounds().filter(|own| own.unite_with(bounds) == bounds)?;
    let scale = Value::from_int4(own_bounds.scale as i32).keep_if(decimal.expression.clone().is_not_null());
    Some([widen_decimal(decimal, bounds).ok()?, scale])
}
