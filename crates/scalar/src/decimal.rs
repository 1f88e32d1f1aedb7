//! Arithmetic on the mantissas of decimals whose scale the caller accounts for.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal256Array};
use arrow::compute::binary;
use arrow::datatypes::{DataType, Decimal128Type, i256};
use arrow::error::ArrowError;

/// Rounds halves away from zero. `divisor` must be positive.
#[inline]
pub(crate) fn divide_rounding(mantissa: i128, divisor: i64) -> i128 {
    let biased = mantissa + mantissa.signum() * i128::from(divisor / 2);
    i64::try_from(biased).map_or_else(|_| biased / i128::from(divisor), |biased| (biased / divisor).into())
}

/// `i128::checked_mul`, which is several times slower than a product of 64-bit factors.
#[inline]
pub(crate) fn multiply_mantissas(left: i128, right: i128) -> Option<i128> {
    match (i64::try_from(left), i64::try_from(right)) {
        (Ok(left), Ok(right)) => Some(i128::from(left) * i128::from(right)),
        _ => left.checked_mul(right),
    }
}

/// Returns `dividend * 10^exponent / divisor` with halves rounded away from zero, unless a step exceeds 128 bits.
pub(crate) fn divide_mantissas(dividend: i128, exponent: u32, divisor: i128) -> Option<i128> {
    let doubled = dividend.checked_mul(10i128.checked_pow(exponent)?)?.checked_mul(2)?.checked_div(divisor)?;
    Some(doubled.checked_add(doubled.signum())? / 2)
}

/// Returns the mantissa and the scale of `text`, if it has the form of [`format_mantissa`] and at most 38 digits.
pub(crate) fn parse_mantissa(text: &str) -> Option<(i128, u32)> {
    let (sign, unsigned) = text.strip_prefix('-').map_or((1, text), |unsigned| (-1, unsigned));
    let (mut magnitude, mut scale) = (0, None);
    if unsigned.len() > 38 || !unsigned.starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    for (index, byte) in unsigned.bytes().enumerate() {
        match byte {
            b'0'..=b'9' => magnitude = 10 * magnitude + i128::from(byte - b'0'),
            b'.' if scale.is_none() => scale = Some((unsigned.len() - index - 1) as u32),
            _ => return None,
        }
    }
    Some((sign * magnitude, scale.unwrap_or(0)))
}

/// Holds a sign, 39 digits and a point.
pub(crate) type MantissaText = [u8; 41];

/// Returns the text of a `numeric`, unless `scale` exceeds 38.
pub(crate) fn format_mantissa(mantissa: i128, scale: usize, buffer: &mut MantissaText) -> Option<&str> {
    const HALF: u128 = 10u128.pow(19);
    let (magnitude, end) = (mantissa.unsigned_abs(), buffer.len());
    let point = (scale <= 38).then(|| end - 1 - scale)?;
    let halves = u64::try_from(magnitude).map_or_else(|_| [magnitude % HALF, magnitude / HALF], |low| [low.into(), 0]);
    buffer.fill(b'0');
    let mut start = point;
    for (half, mut index) in halves.into_iter().zip([end, end - 19]) {
        let mut rest = half as u64;
        while rest > 0 {
            index -= 1;
            (buffer[index], rest, start) = (b'0' + (rest % 10) as u8, rest / 10, start.min(index));
        }
    }
    if scale > 0 {
        buffer.copy_within(start..=point, start - 1);
        (buffer[point], start) = (b'.', start - 1);
    }
    if mantissa < 0 {
        start -= 1;
        buffer[start] = b'-';
    }
    std::str::from_utf8(&buffer[start..]).ok()
}

/// Multiplies two `Decimal128` arrays of equal length. `result_type` is a `Decimal256`, which holds every product.
pub fn multiply_widening(left: &ArrayRef, right: &ArrayRef, result_type: DataType) -> Result<ArrayRef, ArrowError> {
    let multiply = |left: i128, right: i128| match (i64::try_from(left), i64::try_from(right)) {
        (Ok(left), Ok(right)) => i256::from_i128(i128::from(left) * i128::from(right)),
        _ => i256::from_i128(left).wrapping_mul(i256::from_i128(right)),
    };
    let products: Decimal256Array =
        binary(left.as_primitive::<Decimal128Type>(), right.as_primitive::<Decimal128Type>(), multiply)?;
    Ok(Arc::new(products.with_data_type(result_type)))
}

#[cfg(test)]
mod tests {
    use num_bigint::BigInt;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_mantissa() -> impl Strategy<Value = i128> {
        let extremes = vec![i128::MIN, i128::MAX, 10i128.pow(19), 10i128.pow(38), 1 << 64, 0];
        prop_oneof![9 => (any::<i128>(), 0..128).prop_map(|(value, shift)| value >> shift), 1 => prop::sample::select(extremes)]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(20000) })]

        #[test]
        fn text_has_every_digit(mantissa in generate_mantissa(), scale in 0..=38usize) {
            let digits = format!("{:01$}", mantissa.unsigned_abs(), scale + 1);
            let (integer, fraction) = digits.split_at(digits.len() - scale);
            let expected = format!("{}{integer}.{fraction}", if mantissa < 0 { "-" } else { "" });
            let (expected, mut buffer) = (expected.trim_end_matches('.'), [0; _]);
            prop_assert_eq!(format_mantissa(mantissa, scale, &mut buffer), Some(expected));
            let is_short = expected.trim_start_matches('-').len() <= 38;
            prop_assert_eq!(parse_mantissa(expected), is_short.then_some((mantissa, scale as u32)));
        }

        #[test]
        fn arithmetic_is_exact(left in generate_mantissa(), right in generate_mantissa(), exponent in 0..40u32) {
            prop_assert_eq!(multiply_mantissas(left, right), left.checked_mul(right));
            if let Some(quotient) = divide_mantissas(left, exponent, right) {
                let dividend = BigInt::from(left) * BigInt::from(10).pow(exponent);
                prop_assert_eq!(BigInt::from(quotient), crate::numeric::divide_rounding(dividend, &right.into()));
            }
        }
    }
}
