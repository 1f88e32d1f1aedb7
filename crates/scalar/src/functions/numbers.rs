//! Arithmetic and mathematical functions.

use std::ops::Div;

use crate::decimal::multiply_mantissas;
use crate::float::{Float, check_overflow, check_range};
use crate::kernel::define_functions;
use crate::numeric::{Numeric, Rounding};
use crate::{Result, Type, bail, sql_error};

define_functions! {
    "+"(left: Int2, right: Int2) -> Int2 = narrow_to_int2(left + right)?;
    "-"(left: Int2, right: Int2) -> Int2 = narrow_to_int2(left - right)?;
    "*"(left: Int2, right: Int2) -> Int2 = narrow_to_int2(left * right)?;
    "/"(left: Int2, right: Int2) -> Int2 = narrow_to_int2(left / check_divisor(right)?)?;
    "%" | "mod"(left: Int2, right: Int2) -> Int2 = left % check_divisor(right)?;
    "&"(left: Int2, right: Int2) -> Int2 = left & right;
    "|"(left: Int2, right: Int2) -> Int2 = left | right;
    "-"(value: Int2) -> Int2 = narrow_to_int2(-value)?;
    "abs"(value: Int2) -> Int2 = narrow_to_int2(value.abs())?;

    "+"(left: Int4, right: Int4) -> Int4 = check_result(left.checked_add(right), Type::Int4)?;
    "-"(left: Int4, right: Int4) -> Int4 = check_result(left.checked_sub(right), Type::Int4)?;
    "*"(left: Int4, right: Int4) -> Int4 = check_result(left.checked_mul(right), Type::Int4)?;
    "/"(left: Int4, right: Int4) -> Int4 = check_result(left.checked_div(check_divisor(right)?), Type::Int4)?;
    "%" | "mod"(left: Int4, right: Int4) -> Int4 = left.wrapping_rem(check_divisor(right)?);
    "&"(left: Int4, right: Int4) -> Int4 = left & right;
    "|"(left: Int4, right: Int4) -> Int4 = left | right;
    "<<"(value: Int4, bit_count: Int4) -> Int4 = value.wrapping_shl(bit_count as u32);
    ">>"(value: Int4, bit_count: Int4) -> Int4 = value.wrapping_shr(bit_count as u32);
    "<<" | ">>"(value: Int2, bit_count: Int4) -> Int2;
    "-"(value: Int4) -> Int4 = check_result(value.checked_neg(), Type::Int4)?;
    "abs"(value: Int4) -> Int4 = check_result(value.checked_abs(), Type::Int4)?;

    "+"(left: Int8, right: Int8) -> Int8 = check_result(left.checked_add(right), Type::Int8)?;
    "-"(left: Int8, right: Int8) -> Int8 = check_result(left.checked_sub(right), Type::Int8)?;
    "*"(left: Int8, right: Int8) -> Int8 = check_result(left.checked_mul(right), Type::Int8)?;
    "/"(left: Int8, right: Int8) -> Int8 = check_result(left.checked_div(check_divisor(right)?), Type::Int8)?;
    "%" | "mod"(left: Int8, right: Int8) -> Int8 = left.wrapping_rem(check_divisor(right)?);
    "&"(left: Int8, right: Int8) -> Int8 = left & right;
    "|"(left: Int8, right: Int8) -> Int8 = left | right;
    "<<"(value: Int8, bit_count: Int4) -> Int8 = value.wrapping_shl(bit_count as u32);
    ">>"(value: Int8, bit_count: Int4) -> Int8 = value.wrapping_shr(bit_count as u32);
    "-"(value: Int8) -> Int8 = check_result(value.checked_neg(), Type::Int8)?;
    "abs"(value: Int8) -> Int8 = check_result(value.checked_abs(), Type::Int8)?;

    "+"(left: Float4, right: Float4) -> Float4 = check_overflow(left + right, left, right)?;
    "-"(left: Float4, right: Float4) -> Float4 = check_overflow(left - right, left, right)?;
    "*"(left: Float4, right: Float4) -> Float4 = check_range(left * right, left, right)?;
    "/"(left: Float4, right: Float4) -> Float4 = divide_floats(left, right)?;
    "-"(value: Float4) -> Float4 = -value;
    "abs"(value: Float4) -> Float4 = value.abs();

    "+"(left: Float8, right: Float8) -> Float8 = check_overflow(left + right, left, right)?;
    "-"(left: Float8, right: Float8) -> Float8 = check_overflow(left - right, left, right)?;
    "*"(left: Float8, right: Float8) -> Float8 = check_range(left * right, left, right)?;
    "/"(left: Float8, right: Float8) -> Float8 = divide_floats(left, right)?;
    "-"(value: Float8) -> Float8 = -value;
    "abs"(value: Float8) -> Float8 = value.abs();
    "sign"(value: Float8) -> Float8 = f64::from(i8::from(value > 0.0) - i8::from(value < 0.0));
    "round"(value: Float8) -> Float8 = value.round_ties_even();
    "trunc"(value: Float8) -> Float8 = value.trunc();
    "floor"(value: Float8) -> Float8 = value.floor();
    "ceil" | "ceiling"(value: Float8) -> Float8 = value.ceil();
    "sqrt"(value: Float8) -> Float8 = check_domain("sqrt", value, value < 0.0)?.sqrt();
    "ln"(value: Float8) -> Float8 = check_domain("ln", value, value <= 0.0)?.ln();
    "log" | "log10"(value: Float8) -> Float8 = check_domain("log", value, value <= 0.0)?.log10();
    "exp"(value: Float8) -> Float8 = check_range(value.exp(), value, 1)?;
    "^" | "power" | "pow"(base: Float8, exponent: Float8) -> Float8 = raise_float(base, exponent)?;

    "+"(left: Numeric, right: Numeric) -> Numeric = left.add_value(right);
    "-"(left: Numeric, right: Numeric) -> Numeric = left.add_value(right.negate_value());
    "*"(left: Numeric, right: Numeric) -> Numeric = left.multiply_by(&right)?;
    "/"(left: Numeric, right: Numeric) -> Numeric = left.divide_by(&right)?;
    "%" | "mod"(left: Numeric, right: Numeric) -> Numeric = left.compute_remainder(right)?;
    "div"(left: Numeric, right: Numeric) -> Numeric = left.divide_truncating(right)?;
    "-"(value: Numeric) -> Numeric = value.negate_value();
    "abs"(value: Numeric) -> Numeric = value.into_absolute();
    "sign"(value: Numeric) -> Numeric = value.get_sign();
    "round"(value: Numeric) -> Numeric = value.round_to_scale(0, Rounding::Nearest)?;
    "round"(value: Numeric, scale: Int4) -> Numeric = value.round_to_scale(scale, Rounding::Nearest)?;
    "trunc"(value: Numeric) -> Numeric = value.round_to_scale(0, Rounding::TowardZero)?;
    "trunc"(value: Numeric, scale: Int4) -> Numeric = value.round_to_scale(scale, Rounding::TowardZero)?;
    "floor"(value: Numeric) -> Numeric = value.round_to_scale(0, Rounding::Down)?;
    "ceil" | "ceiling"(value: Numeric) -> Numeric = value.round_to_scale(0, Rounding::Up)?;
    "scale"(value: Numeric) -> Int4 = value.get_bounds().map(|bounds| bounds.scale as i32);
    "trim_scale"(value: Numeric) -> Numeric = value.trim_scale();
    "sqrt"(value: Numeric) -> Numeric = value.compute_square_root(None)?;
    "^" | "power" | "pow"(base: Numeric, exponent: Numeric) -> Numeric = base.raise_to_power(&exponent)?;
    "ln" | "log" | "log10" | "exp"(value: Numeric) -> Numeric;

    "$decimal+"(left: Mantissa, right: Mantissa) -> Mantissa = check_result(left.checked_add(right), Type::NUMERIC)?;
    "$decimal-"(left: Mantissa, right: Mantissa) -> Mantissa = check_result(left.checked_sub(right), Type::NUMERIC)?;
    "$decimal*"(left: Mantissa, right: Mantissa) -> Mantissa = check_result(multiply_mantissas(left, right), Type::NUMERIC)?;
    "$decimal_round"(mantissa: Mantissa, divisor: Int8) -> Mantissa = crate::decimal::divide_rounding(mantissa, divisor);

    "$is_single_row"(row_count: Int8) -> Bool = match row_count {
        0 | 1 => row_count == 1,
        _ => bail!(Invalid, "more than one row returned by a subquery used as an expression"),
    };
    "$variance"(count: Int8, sum: Numeric, square_sum: Numeric, correction: Int8) -> Numeric =
        (count > correction).then(|| Numeric::compute_variance(count, &sum, &square_sum, correction)).transpose()?;
    "$deviation"(variance: Numeric) -> Numeric = {
        let scale = variance.get_bounds().map(|bounds| bounds.scale);
        variance.compute_square_root(scale)?
    };
    "$interpolate"(lower: Float8, upper: Float8, position: Float8) -> Float8 =
        if position.fract() == 0.0 { lower } else { lower + position.fract() * (upper - lower) };
}

#[inline]
pub(super) fn check_result<Value>(result: Option<Value>, result_type: Type) -> Result<Value> {
    result.ok_or_else(|| sql_error!(Invalid, "{result_type} out of range"))
}

#[inline]
pub(super) fn narrow_to_int2(value: impl TryInto<i16>) -> Result<i32> {
    check_result(value.try_into().ok(), Type::Int2).map(i32::from)
}

#[inline]
fn check_divisor<Value: Default + PartialEq>(divisor: Value) -> Result<Value> {
    if divisor == Value::default() {
        bail!(Invalid, "division by zero");
    }
    Ok(divisor)
}

fn divide_floats<F: Float + Default + Div<Output = F>>(left: F, right: F) -> Result<F> {
    if left.into().is_nan() { Ok(left) } else { check_range(left / check_divisor(right)?, left, right) }
}

fn check_domain(function_name: &str, value: f64, is_outside: bool) -> Result<f64> {
    if is_outside {
        bail!(Invalid, "{function_name} is undefined for {value}");
    }
    Ok(value)
}

fn raise_float(base: f64, exponent: f64) -> Result<f64> {
    if (base == 0.0 && exponent < 0.0) || (base < 0.0 && exponent.floor() < exponent) {
        bail!(Invalid, "{base} raised to the power {exponent} is undefined");
    }
    check_range(base.powf(exponent), base, exponent)
}
