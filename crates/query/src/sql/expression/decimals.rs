//! Chooses the representation of a `numeric`: a 128-bit integer wherever its scale and size are known.

use datafusion::logical_expr::lit;
use datafusion::scalar::ScalarValue;
use waterline_scalar::numeric::Numeric;
use waterline_scalar::{Bounds, MAX_DECIMAL_PRECISION, Type};

use crate::sql::Result;
use crate::sql::value::{Value, call_typed};

pub fn fits_decimal(bounds: Bounds) -> bool {
    bounds.get_precision() <= MAX_DECIMAL_PRECISION
}

pub fn build_decimal_constant(mantissa: i128, bounds: Bounds) -> Value {
    Value::new(
        lit(ScalarValue::Decimal128(Some(mantissa), bounds.get_precision() as u8, bounds.scale as i8)),
        Type::Decimal(bounds),
    )
}

pub fn parse_numeric_constant(text: &str) -> Result<Value> {
    let number = Numeric::parse_literal(text)?;
    Ok(match (number.to_mantissa(), number.get_bounds()) {
        (Some(mantissa), Some(bounds)) if fits_decimal(bounds) => build_decimal_constant(mantissa, bounds),
        (_, bounds) => Value::from_text(number.to_string(), Type::Numeric(bounds)),
    })
}

pub fn convert_integer(value: Value) -> Result<Value> {
    match value.get_constant() {
        Some(constant) if !constant.is_null() => parse_numeric_constant(&constant.to_string()),
        _ => {
            let result_type = Type::Decimal(value.sql_type.get_bounds().expect("an integer type has bounds"));
            let value = if value.sql_type == Type::Int2 { value.relabel_as(Type::Int4) } else { value };
            call_typed("$integer_to_decimal", [value], result_type)
        }
    }
}

/// Converts a `Type::Decimal` to a `Type::Numeric`, and leaves any other value as it is.
pub fn generalize_decimal(value: Value) -> Result<Value> {
    let Type::Decimal(bounds) = value.sql_type else { return Ok(value) };
    call_typed("$decimal_to_numeric", [value, Value::from_int4(bounds.scale as i32)], Type::Numeric(Some(bounds)))
}

/// Keeps the value of a `Type::Decimal`, but not its display scale.
pub fn widen_decimal(value: Value, target: Bounds) -> Result<Value> {
    let bounds = value.sql_type.get_bounds().expect("a decimal has bounds");
    if bounds == target {
        return Ok(value);
    }
    let factor = build_decimal_constant(10i128.pow(target.scale - bounds.scale), Bounds::new(MAX_DECIMAL_PRECISION, 0));
    call_typed("$decimal*", [value, factor], Type::Decimal(target))
}

/// `operator` is `+`, `-` or `*`, and both operands are numerics.
pub fn apply_exact_operator(operator: &str, left: Value, right: Value) -> Result<Value> {
    let combine_bounds = |(left, right): (Bounds, Bounds)| match operator {
        "*" => Bounds::new(left.integer_digits + right.integer_digits, left.scale + right.scale),
        _ => Bounds::new(left.integer_digits.max(right.integer_digits) + 1, left.scale.max(right.scale)),
    };
    let bounds = left.sql_type.get_bounds().zip(right.sql_type.get_bounds()).map(combine_bounds);
    if let (Type::Decimal(_), Type::Decimal(_), Some(bounds)) = (left.sql_type, right.sql_type, bounds)
        && fits_decimal(bounds)
    {
        let align_scale = |operand: Value| match operand.sql_type {
            Type::Decimal(own) if operator != "*" => widen_decimal(operand, Bounds { scale: bounds.scale, ..own }),
            _ => Ok(operand),
        };
        return call_typed(
            &format!("$decimal{operator}"),
            [align_scale(left)?, align_scale(right)?],
            Type::Decimal(bounds),
        );
    }
    let bounds = bounds.filter(|bounds| bounds.get_precision() <= u16::MAX.into());
    call_typed(operator, [generalize_decimal(left)?, generalize_decimal(right)?], Type::Numeric(bounds))
}

/// Returns `round(arguments)` as a `Type::Decimal`, if it drops 1 to 18 fractional digits of one.
pub fn round_decimal(arguments: &[Value]) -> Option<Result<Value>> {
    let Type::Decimal(source) = arguments[0].sql_type else { return None };
    let scale = match arguments.get(1).map(Value::get_constant) {
        None => 0,
        Some(Some(&ScalarValue::Int32(Some(scale)))) => u32::try_from(scale).ok()?,
        _ => return None,
    };
    let divisor = 10i64.checked_pow(source.scale.checked_sub(scale)?).filter(|&divisor| divisor > 1)?;
    let result_type = Type::Decimal(Bounds::new(source.integer_digits + 1, scale));
    Some(call_typed("$decimal_round", [arguments[0].clone(), Value::from_int8(divisor)], result_type))
}

/// Casts a numeric to `numeric(precision, scale)`.
pub fn apply_numeric_modifier(value: Value, precision: i32, scale: i32) -> Result<Value> {
    let bounds = Bounds::new((precision - scale).max(0) as u32, scale.max(0) as u32);
    let source = if let Type::Decimal(source) = value.sql_type { fits_decimal(bounds).then_some(source) } else { None };
    if source.is_some_and(|source| source.unite_with(bounds) == bounds) && (0..=precision).contains(&scale) {
        return widen_decimal(value, bounds);
    }
    let arguments = [generalize_decimal(value)?, Value::from_int4(precision), Value::from_int4(scale)];
    let rounded = call_typed("$modifier", arguments, Type::Numeric(Some(bounds)))?;
    if source.is_some() { call_typed("$numeric_to_decimal", [rounded], Type::Decimal(bounds)) } else { Ok(rounded) }
}

/// Returns bounds for the result of a function that returns a `Type::Numeric`, if its scale is known.
pub fn estimate_result_bounds(name: &str, arguments: &[Value]) -> Option<Bounds> {
    const ASSUMED_INTEGER_DIGITS: u32 = 28;
    let first_bounds = arguments[0].sql_type.get_bounds();
    let scale = match (name, arguments.get(1).map(Value::get_constant)) {
        ("abs" | "-" | "trim_scale", None) => return first_bounds,
        ("%" | "mod", _) => return Some(first_bounds?.unite_with(arguments[1].sql_type.get_bounds()?)),
        ("extract", _) => {
            const INTEGER_FIELDS: [&str; 11] =
                ["year", "isoyear", "quarter", "month", "week", "day", "dow", "isodow", "doy", "hour", "minute"];
            let is_integer = arguments[0].get_constant_text().is_some_and(|field| INTEGER_FIELDS.contains(&field));
            return Some(Bounds::new(18, if is_integer { 0 } else { 6 }));
        }
        ("round" | "trunc" | "floor" | "ceil" | "ceiling" | "sign", None) => 0,
        ("round" | "trunc", Some(Some(&ScalarValue::Int32(Some(scale @ ..=1000))))) => scale.max(0) as u32,
        _ => return None,
    };
    Some(Bounds::new(first_bounds.map_or(ASSUMED_INTEGER_DIGITS, |bounds| bounds.integer_digits + 1), scale))
}
