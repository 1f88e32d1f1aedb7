//! Functions that are not strict, or whose types vary.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array};
use arrow::datatypes::{DataType, i256};

use super::casts::refuse_result;
use crate::kernel::{Builder, Push, TextBuilder, check_output_size};
use crate::{Call, Function, Result, Type};

pub(super) const FUNCTIONS: &[Function] =
    &[Function { names: &["$concat_ws"], parameter_types: &[], result_type: Type::Text, kernel: Some(join_texts) }];

fn join_texts(call: &Call) -> Result<ArrayRef> {
    let arrays: Vec<_> = call.arguments.iter().map(|array| array.as_string_view()).collect();
    let mut builder = TextBuilder::with_row_capacity(call.row_count);
    for row_index in 0..call.row_count {
        let mut values = arrays.iter().map(|array| {
            let index = row_index.min(array.len() - 1);
            array.is_valid(index).then(|| array.value(index))
        });
        let separator = values.next().flatten();
        let parts: Vec<_> = values.flatten().collect();
        check_output_size(parts.iter().map(|part| part.len() + separator.map_or(0, str::len)).sum())?;
        builder.push_value(separator.map(|separator| parts.join(separator)))?;
    }
    Ok(builder.finish_array(Type::Text))
}

/// Converts a `Type::Numeric` array to `Decimal256(precision, scale)`. Fails rather than rounds.
pub fn convert_to_wide_decimals(array: &ArrayRef, precision: u8, scale: i8) -> Result<ArrayRef> {
    let convert_value = |text: &str| {
        let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
        let fraction = fraction.trim_end_matches('0');
        let width = scale as usize;
        let is_in_range =
            fraction.len() <= width && integer.trim_start_matches(['-', '0']).len() + width <= precision.into();
        let mantissa = is_in_range.then(|| i256::from_string(&format!("{integer}{fraction:0<width$}")));
        mantissa.flatten().ok_or_else(|| refuse_result(text))
    };
    let values = array.as_string_view().iter().map(|text| text.map(convert_value).transpose());
    Ok(Arc::new(values.collect::<Result<Decimal256Array>>()?.with_data_type(DataType::Decimal256(precision, scale))))
}
