//! Converts Arrow arrays back to encoded rows: the inverse of `rows_to_arrays`.

use arrow::array::{Array, AsArray, BinaryViewArray, BooleanArray, FixedSizeBinaryArray, StringViewArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int32Type, Int64Type, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use waterline_types::{Result, RowReader, Value, error};

#[derive(Clone, Copy)]
enum Values<'a> {
    Null,
    Boolean(&'a BooleanArray),
    Int32(&'a [i32]),
    Int64(&'a [i64]),
    Float32(&'a [f32]),
    Float64(&'a [f64]),
    Int128(&'a [i128]),
    Uuid(&'a FixedSizeBinaryArray),
    Text(&'a StringViewArray),
    Binary(&'a BinaryViewArray),
}

/// An array of one of the types of [`get_arrow_type`](super::schema::get_arrow_type), downcast once.
#[derive(Clone, Copy)]
pub(crate) struct ValueReader<'a> {
    values: Values<'a>,
    nulls: Option<&'a NullBuffer>,
}

impl<'a> ValueReader<'a> {
    pub const NULL: ValueReader<'static> = ValueReader { values: Values::Null, nulls: None };

    pub fn new(array: &'a dyn Array) -> Self {
        let values = match array.data_type() {
            DataType::Boolean => Values::Boolean(array.as_boolean()),
            DataType::Int32 => Values::Int32(array.as_primitive::<Int32Type>().values()),
            DataType::Date32 => Values::Int32(array.as_primitive::<Date32Type>().values()),
            DataType::Int64 => Values::Int64(array.as_primitive::<Int64Type>().values()),
            DataType::Time64(_) => Values::Int64(array.as_primitive::<Time64MicrosecondType>().values()),
            DataType::Timestamp(..) => Values::Int64(array.as_primitive::<TimestampMicrosecondType>().values()),
            DataType::Float32 => Values::Float32(array.as_primitive::<Float32Type>().values()),
            DataType::Float64 => Values::Float64(array.as_primitive::<Float64Type>().values()),
            DataType::Decimal128(..) => Values::Int128(array.as_primitive::<Decimal128Type>().values()),
            DataType::FixedSizeBinary(_) => Values::Uuid(array.as_fixed_size_binary()),
            DataType::Utf8View => Values::Text(array.as_string_view()),
            DataType::BinaryView => Values::Binary(array.as_binary_view()),
            other => unreachable!("no column has the type {other}"),
        };
        Self { values, nulls: array.nulls() }
    }

    #[inline(always)]
    pub fn get_value(&self, index: usize) -> Value<'a> {
        if self.nulls.is_some_and(|nulls| nulls.is_null(index)) {
            return Value::Null;
        }
        match self.values {
            Values::Null => Value::Null,
            Values::Boolean(array) => Value::Int(array.value(index).into()),
            Values::Int32(values) => Value::Int(values[index].into()),
            Values::Int64(values) => Value::Int(values[index]),
            Values::Float32(values) => Value::Int(values[index].to_bits().into()),
            Values::Float64(values) => Value::Int(values[index].to_bits() as i64),
            Values::Int128(values) => i64::try_from(values[index]).map_or(Value::WideInt(values[index]), Value::Int),
            Values::Uuid(array) => Value::Bytes(array.value(index)),
            Values::Text(array) => Value::Bytes(array.value(index).as_bytes()),
            Values::Binary(array) => Value::Bytes(array.value(index)),
        }
    }
}

/// Appends to `output` the row of `values`, with those that the cell `exceptional` of the hidden column overrides.
#[inline]
pub(crate) fn encode_row<'a>(
    values: impl Iterator<Item = Value<'a>>,
    exceptional: Value<'a>,
    is_projected: impl Fn(usize) -> bool,
    output: &mut Vec<u8>,
) -> Result<()> {
    let Value::Bytes(overrides) = exceptional else {
        values.for_each(|value| value.encode(output));
        return Ok(());
    };
    let mut values: Vec<_> = values.collect();
    let mut entries = RowReader::new(overrides);
    while let Some(position) = entries.next().transpose()? {
        match (position, entries.next().transpose()?) {
            (Value::Int(position), Some(value)) if (position as usize) < values.len() => {
                if is_projected(position as usize) {
                    values[position as usize] = value;
                }
            }
            _ => return Err(error!(Corrupt, "an exceptional value has the invalid position {position:?}")),
        }
    }
    values.into_iter().for_each(|value| value.encode(output));
    Ok(())
}
