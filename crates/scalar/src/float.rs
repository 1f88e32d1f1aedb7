//! The order, text form and range checks of `real` and `double precision`.

use std::cmp::Ordering;
use std::fmt::LowerExp;
use std::str::FromStr;

use crate::numeric::Numeric;
use crate::text::reject_input;
use crate::{Result, Type, bail};

pub trait Float: Copy + PartialEq + LowerExp + FromStr + Into<f64> {
    const TYPE: Type;
    /// The decimal digits that always survive a round trip.
    const DIGIT_COUNT: i32;
    /// From here on, neighboring values differ by at least 2.
    const MIN_SPARSE_VALUE: f64;
}

impl Float for f32 {
    const TYPE: Type = Type::Float4;
    const DIGIT_COUNT: i32 = 6;
    const MIN_SPARSE_VALUE: f64 = (1u64 << 24) as f64;
}

impl Float for f64 {
    const TYPE: Type = Type::Float8;
    const DIGIT_COUNT: i32 = 15;
    const MIN_SPARSE_VALUE: f64 = (1u64 << 53) as f64;
}

/// Both zeros are equal, and every NaN is equal and above infinity.
#[inline]
pub fn encode_sort_key(value: f64) -> i64 {
    let magnitude = if value.is_nan() { i64::MAX } else { value.abs().to_bits() as i64 };
    if value < 0.0 { -magnitude } else { magnitude }
}

pub fn compare_floats(left: f64, right: f64) -> Ordering {
    encode_sort_key(left).cmp(&encode_sort_key(right))
}

/// Fails if finite operands gave an infinite result.
#[inline]
pub fn check_overflow<F: Float>(result: F, left: impl Into<f64>, right: impl Into<f64>) -> Result<F> {
    if result.into().is_infinite() && left.into().is_finite() && right.into().is_finite() {
        bail!(Invalid, "value out of range for type {}: overflow", F::TYPE);
    }
    Ok(result)
}

/// Also fails if finite operands other than zero gave zero.
#[inline]
pub fn check_range<F: Float>(result: F, left: impl Into<f64>, right: impl Into<f64>) -> Result<F> {
    let operands = [left.into(), right.into()];
    if result.into() == 0.0 && operands.iter().all(|&operand| operand != 0.0 && operand.is_finite()) {
        bail!(Invalid, "value out of range for type {}: underflow", F::TYPE);
    }
    check_overflow(result, operands[0], operands[1])
}

pub fn parse_float<F: Float>(text: &str) -> Result<F> {
    let value: F = text.trim_ascii().parse().map_err(|_| reject_input(F::TYPE, text))?;
    let is_nonzero =
        text.split(['e', 'E']).next().is_some_and(|digits| digits.contains(|digit| matches!(digit, '1'..='9')));
    if is_nonzero { check_range(value, 1, 1) } else { Ok(value) }
}

/// Returns the shortest decimal that is strictly nearer to `value` than to its neighbors.
fn find_shortest_decimal<F: Float>(value: F) -> String {
    let is_nearest = |text: &String| {
        let parses_back = |text: &str| text.parse::<F>().is_ok_and(|parsed| parsed == value);
        // Rust also accepts a decimal that lies halfway to a neighbor, which is then an integer.
        let parses_back_with_offset = |tenths: i32| {
            Numeric::parse_literal(text)
                .is_ok_and(|exact| parses_back(&exact.add_value(Numeric::new(tenths, 1)).to_string()))
        };
        parses_back(text)
            && (value.into().abs() < F::MIN_SPARSE_VALUE || [-1, 1].into_iter().all(parses_back_with_offset))
    };
    let shortest = format!("{value:e}");
    let fraction_length = shortest.find('.').and_then(|point| Some(shortest.find('e')? - point - 1)).unwrap_or(0);
    let longer = (fraction_length + 1..).map(|length| format!("{value:.length$e}"));
    let mut candidates = [format!("{value:.fraction_length$e}"), shortest].into_iter().chain(longer);
    candidates.find(is_nearest).expect("the exact decimal is nearest")
}

pub fn format_float<F: Float>(value: F) -> String {
    let wide_value: f64 = value.into();
    let sign = if wide_value.is_sign_negative() { "-" } else { "" };
    match wide_value.abs() {
        0.0 => return format!("{sign}0"),
        f64::INFINITY => return format!("{sign}Infinity"),
        magnitude if magnitude.is_nan() => return "NaN".to_owned(),
        _ => {}
    }
    let text = find_shortest_decimal(value);
    let (digits, exponent) = text.split_once('e').expect("the text has an exponent");
    let exponent: i32 = exponent.parse().expect("the exponent is an integer");
    if (-4..F::DIGIT_COUNT).contains(&exponent) {
        Numeric::parse_literal(&text).expect("the text is a short decimal").to_string()
    } else {
        format!("{digits}e{exponent:+03}")
    }
}
