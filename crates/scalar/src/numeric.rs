//! `numeric`: exact decimals of any size, each with its own display scale.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive, Zero};

use crate::decimal::{divide_mantissas, format_mantissa, parse_mantissa};
use crate::kernel::Parse;
use crate::{Bounds, Result, Type, bail, sql_error};

use Numeric::{Finite, Special};

/// Bounds the time that one operation takes. PostgreSQL allows 131,072 digits before the point and 16,383 after it.
const MAX_DIGIT_COUNT: u32 = 4000;
/// PostgreSQL gives an inexact result at least this many significant digits, and at most this scale.
const MIN_SIGNIFICANT_DIGITS: i64 = 16;
const MAX_INEXACT_SCALE: i64 = 1000;

#[derive(Clone, Debug)]
pub enum Numeric {
    /// The mantissa and the scale.
    Finite(BigInt, u32),
    /// NaN or an infinity.
    Special(f64),
}

fn compute_power_of_ten(exponent: u32) -> BigInt {
    10u64.checked_pow(exponent).map_or_else(|| BigInt::from(10).pow(exponent), BigInt::from)
}

fn shift_left(mantissa: BigInt, digit_count: u32) -> BigInt {
    if digit_count == 0 { mantissa } else { mantissa * compute_power_of_ten(digit_count) }
}

/// Rounds halves away from zero.
pub(crate) fn divide_rounding(dividend: BigInt, divisor: &BigInt) -> BigInt {
    let doubled: BigInt = dividend * 2 / divisor;
    (doubled.signum() + doubled) / 2
}

fn count_digits(mantissa: &BigInt) -> u32 {
    match mantissa.magnitude().to_u128() {
        Some(magnitude) => magnitude.checked_ilog10().map_or(0, |logarithm| logarithm + 1),
        None => mantissa.magnitude().to_string().len() as u32,
    }
}

fn check_digit_count(digit_count: u64) -> Result<()> {
    if digit_count > MAX_DIGIT_COUNT.into() {
        bail!(LimitExceeded, "a numeric value has more than {MAX_DIGIT_COUNT} digits");
    }
    Ok(())
}

fn choose_inexact_scale(integer_digits: i64, min_scale: u32) -> u32 {
    (MIN_SIGNIFICANT_DIGITS - integer_digits).max(min_scale.into()).min(MAX_INEXACT_SCALE) as u32
}

/// Returns the position and value of the leading digit in base 10,000, from which PostgreSQL derives result scales.
fn find_leading_group(mantissa: &BigInt, scale: u32) -> (i64, BigInt) {
    if mantissa.is_zero() {
        return (0, BigInt::ZERO);
    }
    let weight = (i64::from(count_digits(mantissa)) - 1 - i64::from(scale)).div_euclid(4);
    let lower_digit_count = (4 * weight + i64::from(scale) + 3) as u32;
    match mantissa.magnitude().to_u64().filter(|&magnitude| magnitude < 1 << 53) {
        Some(magnitude) => (weight, (magnitude * 1000 / 10u64.pow(lower_digit_count)).into()),
        None => (weight, mantissa.abs() * 1000 / compute_power_of_ten(lower_digit_count)),
    }
}

#[derive(Clone, Copy)]
pub enum Rounding {
    Nearest,
    TowardZero,
    Down,
    Up,
}

impl Numeric {
    pub fn new(mantissa: impl Into<BigInt>, scale: u32) -> Self {
        Finite(mantissa.into(), scale)
    }

    /// Like [`Self::new`], but allocates no memory for a `mantissa` of 64 bits.
    pub fn from_mantissa(mantissa: i128, scale: u32) -> Self {
        Finite(i64::try_from(mantissa).map_or_else(|_| mantissa.into(), BigInt::from), scale)
    }

    pub fn parse_literal(text: &str) -> Result<Self> {
        if let Some((mantissa, scale)) = parse_mantissa(text) {
            return Ok(Self::from_mantissa(mantissa, scale));
        }
        let trimmed = text.trim_ascii();
        let sign = if trimmed.starts_with('-') { -1 } else { 1 };
        let unsigned = trimmed.strip_prefix(['-', '+']).unwrap_or(trimmed);
        let (number, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits = integer.bytes().chain(fraction.bytes());
        let digit_count = integer.len() + fraction.len();
        let is_decimal = digit_count > 0 && digits.clone().all(|digit| digit.is_ascii_digit());
        let (true, Ok(exponent)) = (is_decimal, exponent.parse::<i32>()) else {
            return match unsigned.to_ascii_lowercase().as_str() {
                "nan" if unsigned == trimmed => Ok(Special(f64::NAN)),
                "inf" | "infinity" => Ok(Special(f64::INFINITY * sign as f64)),
                _ => Err(crate::text::reject_input(Type::NUMERIC, text)),
            };
        };
        check_digit_count(digit_count as u64 + u64::from(exponent.unsigned_abs()))?;
        let mantissa = BigInt::parse_bytes(&digits.collect::<Vec<_>>(), 10).expect("the digits were checked") * sign;
        let scale = fraction.len() as i32 - exponent;
        Ok(Finite(shift_left(mantissa, (-scale).max(0) as u32), scale.max(0) as u32))
    }

    /// Keeps `digit_count` significant digits, without trailing zeros.
    pub fn from_float(value: f64, digit_count: usize) -> Result<Self> {
        Ok(Self::parse_literal(&format!("{value:.*e}", digit_count - 1))?.trim_scale())
    }

    pub fn get_bounds(&self) -> Option<Bounds> {
        let Finite(mantissa, scale) = self else { return None };
        Some(Bounds::new(count_digits(mantissa).saturating_sub(*scale), *scale))
    }

    /// Returns `None` unless the value is finite and its mantissa fits.
    pub fn to_mantissa(&self) -> Option<i128> {
        if let Finite(mantissa, _) = self { mantissa.to_i128() } else { None }
    }

    /// Arithmetic with NaN or an infinity depends only on the sign of the other operand, as for floats.
    fn to_sign_or_special(&self) -> f64 {
        match self {
            Finite(mantissa, _) => f64::from(i8::from(mantissa.is_positive()) - i8::from(mantissa.is_negative())),
            Special(value) => *value,
        }
    }

    pub fn get_sign(&self) -> Self {
        let sign = self.to_sign_or_special().clamp(-1.0, 1.0);
        if sign.is_nan() { Special(sign) } else { Self::new(sign as i32, 0) }
    }

    #[must_use]
    pub fn negate_value(self) -> Self {
        match self {
            Finite(mantissa, scale) => Finite(-mantissa, scale),
            Special(value) => Special(-value),
        }
    }

    #[must_use]
    pub fn into_absolute(self) -> Self {
        if self.to_sign_or_special() < 0.0 { self.negate_value() } else { self }
    }

    #[must_use]
    pub fn trim_scale(self) -> Self {
        let Finite(mut mantissa, mut scale) = self else { return self };
        while scale > 0 && (&mantissa % 10u32).is_zero() {
            mantissa /= 10;
            scale -= 1;
        }
        Finite(mantissa, scale)
    }

    /// Returns both mantissas at the larger scale, or else both values as `to_sign_or_special` gives them.
    fn align_scales(self, other: Self) -> Result<(BigInt, BigInt, u32), (f64, f64)> {
        match (self, other) {
            (Finite(left, left_scale), Finite(right, right_scale)) => {
                let scale = left_scale.max(right_scale);
                Ok((shift_left(left, scale - left_scale), shift_left(right, scale - right_scale), scale))
            }
            (left, right) => Err((left.to_sign_or_special(), right.to_sign_or_special())),
        }
    }

    pub fn compare_with(&self, other: &Self) -> Ordering {
        match self.clone().align_scales(other.clone()) {
            Ok((left, right, _)) => left.cmp(&right),
            Err((left, right)) => crate::float::compare_floats(left, right),
        }
    }

    #[must_use]
    pub fn add_value(self, other: Self) -> Self {
        match self.align_scales(other) {
            Ok((left, right, scale)) => Finite(left + right, scale),
            Err((left, right)) => Special(left + right),
        }
    }

    pub fn multiply_by(&self, other: &Self) -> Result<Self> {
        let (Finite(left, left_scale), Finite(right, right_scale)) = (self, other) else {
            return Ok(Special(self.to_sign_or_special() * other.to_sign_or_special()));
        };
        check_digit_count(((left.bits() + right.bits()) * 3 / 10).max((left_scale + right_scale).into()))?;
        Ok(Finite(left * right, left_scale + right_scale))
    }

    fn check_divisor(&self, divisor: &Self) -> Result<()> {
        if divisor.to_sign_or_special() == 0.0 && !self.to_sign_or_special().is_nan() {
            bail!(Invalid, "division by zero");
        }
        Ok(())
    }

    pub fn divide_by(&self, divisor: &Self) -> Result<Self> {
        self.check_divisor(divisor)?;
        let (Finite(left, left_scale), Finite(right, right_scale)) = (self, divisor) else {
            let quotient = self.to_sign_or_special() / divisor.to_sign_or_special();
            return Ok(if quotient == 0.0 { Self::new(0, 0) } else { Special(quotient) });
        };
        let (left_weight, left_group) = find_leading_group(left, *left_scale);
        let (right_weight, right_group) = find_leading_group(right, *right_scale);
        let weight = left_weight - right_weight - i64::from(left_group <= right_group);
        let scale = choose_inexact_scale(4 * weight, *left_scale.max(right_scale));
        if let Some((left, right)) = left.to_i128().zip(right.to_i128())
            && let Some(exponent) = (scale + right_scale).checked_sub(*left_scale)
            && let Some(quotient) = divide_mantissas(left, exponent, right)
        {
            return Ok(Self::from_mantissa(quotient, scale));
        }
        let dividend = shift_left(left.clone(), scale + right_scale);
        Ok(Finite(divide_rounding(dividend, &shift_left(right.clone(), *left_scale)), scale))
    }

    pub fn divide_truncating(self, divisor: Self) -> Result<Self> {
        self.check_divisor(&divisor)?;
        match self.clone().align_scales(divisor.clone()) {
            Ok((left, right, _)) => Ok(Finite(left / right, 0)),
            Err(_) => self.divide_by(&divisor),
        }
    }

    pub fn compute_remainder(self, divisor: Self) -> Result<Self> {
        self.check_divisor(&divisor)?;
        Ok(match self.clone().align_scales(divisor) {
            Ok((left, right, scale)) => Finite(left % right, scale),
            Err((left, right)) if (left % right).is_nan() => Special(f64::NAN),
            Err(_) => self,
        })
    }

    /// A negative `target_scale` rounds to the left of the point.
    pub fn round_to_scale(self, target_scale: i32, rounding: Rounding) -> Result<Self> {
        let Finite(mantissa, scale) = self else { return Ok(self) };
        check_digit_count(target_scale.unsigned_abs().into())?;
        let Ok(dropped_count @ 1..) = u32::try_from(scale as i32 - target_scale) else {
            return Ok(Finite(shift_left(mantissa, target_scale as u32 - scale), target_scale as u32));
        };
        let unit = compute_power_of_ten(dropped_count);
        let rounded = match rounding {
            Rounding::Nearest => divide_rounding(mantissa, &unit),
            Rounding::Down if mantissa.is_negative() => (mantissa + 1) / unit - 1,
            Rounding::Up if mantissa.is_positive() => (mantissa - 1) / unit + 1,
            _ => mantissa / unit,
        };
        Ok(Finite(shift_left(rounded, (-target_scale).max(0) as u32), target_scale.max(0) as u32))
    }

    /// Casts to `numeric(precision, scale)`.
    pub fn apply_modifier(self, precision: i32, scale: i32) -> Result<Self> {
        let rounded = self.round_to_scale(scale, Rounding::Nearest)?;
        let is_in_range = match &rounded {
            Finite(mantissa, _) => count_digits(mantissa) as i32 <= precision - scale.min(0),
            Special(value) => value.is_nan(),
        };
        is_in_range
            .then_some(rounded)
            .ok_or_else(|| sql_error!(Invalid, "numeric field overflow in numeric({precision},{scale})"))
    }

    pub fn compute_square_root(self, result_scale: Option<u32>) -> Result<Self> {
        if self.to_sign_or_special() < 0.0 {
            bail!(Invalid, "cannot take square root of a negative number");
        }
        let Finite(mantissa, scale) = self else { return Ok(self) };
        let weight = find_leading_group(&mantissa, scale).0;
        let result_scale = result_scale.unwrap_or(choose_inexact_scale(2 * weight + 1, scale));
        let root = (shift_left(mantissa, 2 * result_scale + 2) / compute_power_of_ten(scale)).sqrt();
        Finite(root, result_scale + 1).round_to_scale(result_scale as i32, Rounding::Nearest)
    }

    /// Supports the cases in which PostgreSQL's result is exact or correctly rounded.
    pub fn raise_to_power(self, exponent: &Self) -> Result<Self> {
        let refuse_power =
            || sql_error!(Unsupported, "numeric {self} to the power {exponent}; cast to double precision");
        let (Finite(mantissa, scale), Finite(_, exponent_scale), Finite(power, 0)) =
            (&self, exponent, exponent.clone().trim_scale())
        else {
            return Err(refuse_power());
        };
        let power = power.to_u32().ok_or_else(refuse_power)?;
        check_digit_count(u64::from(count_digits(mantissa).max(*scale)) * u64::from(power))?;
        let exact = Finite(mantissa.pow(power), scale * power);
        // PostgreSQL truncates a floating-point logarithm, whose rounding error matters near an integer.
        let base: f64 = self.to_string().parse().map_err(|_| refuse_power())?;
        let logarithm = if mantissa.is_zero() { 0.0 } else { base.abs().log10() * f64::from(power) };
        let is_power_of_ten = mantissa.magnitude().to_string().trim_end_matches('0') <= "1";
        if !(is_power_of_ten || power == 0 || (logarithm - logarithm.round()).abs() > 1e-9) || !logarithm.is_finite() {
            return Err(refuse_power());
        }
        let result_scale = choose_inexact_scale(logarithm as i64, *scale.max(exponent_scale));
        let result = exact.clone().round_to_scale(result_scale as i32, Rounding::Nearest)?;
        if power > 2 && result.compare_with(&exact).is_ne() { Err(refuse_power()) } else { Ok(result) }
    }

    /// `correction` is 1 for the variance of a sample, and 0 for that of a population.
    pub fn compute_variance(count: i64, sum: &Self, square_sum: &Self, correction: i64) -> Result<Self> {
        let count_value = Self::new(count, 0);
        let numerator = count_value.multiply_by(square_sum)?.add_value(sum.multiply_by(sum)?.negate_value());
        if numerator.to_sign_or_special() == 0.0 {
            return Ok(Self::new(0, 0));
        }
        numerator.divide_by(&count_value.multiply_by(&Self::new(count - correction, 0))?)
    }
}

/// Maps the output text of a value to bytes that sort as the value does, and are equal for equal values.
pub(crate) fn encode_sort_key(text: &str) -> Vec<u8> {
    let unsigned = text.trim_start_matches('-');
    let digits = unsigned.trim_matches(['0', '.']);
    let class = match text {
        "-Infinity" => return vec![0],
        "Infinity" => return vec![4],
        "NaN" => return vec![5],
        _ if digits.is_empty() => return vec![2],
        _ if unsigned.len() < text.len() => 1,
        _ => 3,
    };
    let leading_count = unsigned.len() - unsigned.trim_start_matches(['0', '.']).len();
    let biased_exponent = (1 << 23) + unsigned.find('.').unwrap_or(unsigned.len()) - leading_count;
    let mut key = Vec::with_capacity(digits.len() + 5);
    key.extend((class << 24 | biased_exponent as u32).to_be_bytes());
    key.extend(digits.bytes().filter(|&digit| digit != b'.').chain([0]));
    if class == 1 {
        key[1..].iter_mut().for_each(|byte| *byte = !*byte);
    }
    key
}

impl Parse for Numeric {
    const TYPE: Type = Type::NUMERIC;

    fn parse_text(text: &str) -> Result<Self> {
        Self::parse_literal(text)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mantissa, scale) = match self {
            Finite(mantissa, scale) => (mantissa, *scale as usize),
            Special(value) => return formatter.write_str(&crate::float::format_float(*value)),
        };
        let mut buffer = [0; _];
        if let Some(text) = mantissa.to_i128().and_then(|mantissa| format_mantissa(mantissa, scale, &mut buffer)) {
            return formatter.write_str(text);
        }
        let sign = if mantissa.is_negative() { "-" } else { "" };
        let digits = format!("{:01$}", mantissa.magnitude(), scale + 1);
        let (integer, fraction) = digits.split_at(digits.len() - scale);
        write!(formatter, "{sign}{integer}{}{fraction}", if scale > 0 { "." } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_numeric() -> impl Strategy<Value = Numeric> {
        let mantissas = prop_oneof![any::<i128>(), -200..200i128];
        let scales = prop_oneof![0..3u32, 0..50u32];
        prop_oneof![
            9 => (mantissas, scales).prop_map(|(mantissa, scale)| Numeric::new(mantissa, scale)),
            1 => prop::sample::select(vec![f64::NAN, f64::INFINITY, f64::NEG_INFINITY]).prop_map(Special),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(5000) })]

        #[test]
        fn text_round_trips_and_sort_keys_order_as_values(left in generate_numeric(), right in generate_numeric()) {
            let [left_text, right_text] = [&left, &right].map(Numeric::to_string);
            prop_assert_eq!(&Numeric::parse_literal(&left_text).unwrap().to_string(), &left_text);
            prop_assert_eq!(encode_sort_key(&left_text).cmp(&encode_sort_key(&right_text)), left.compare_with(&right));
        }
    }
}
