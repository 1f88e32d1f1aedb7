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
