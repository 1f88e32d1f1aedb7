//! Conversions between types and representations. `$cast` is looked up by its result type too.

use super::numbers::{check_result, narrow_to_int2};
use crate::calendar::DAY;
use crate::datetime::*;
use crate::float::{self, check_range, format_float, parse_float};
use crate::interval::Interval;
use crate::json::{JsonTree, validate_json};
use crate::kernel::{Parse, define_functions};
use crate::numeric::{self, Numeric, Rounding};
use crate::text::*;
use crate::{Result, Type, sql_error};

define_functions! {
    "$cast"(value: Bool) -> Int4 = i32::from(value);
    "$cast"(value: Int4) -> Bool = value != 0;
    "$cast"(value: Int4) -> Int8 = i64::from(value);
    "$cast"(value: Int8) -> Int2 = narrow_to_int2(value)?;
    "$cast"(value: Int8) -> Int4 = check_result(i32::try_from(value).ok(), Type::Int4)?;
    "$cast"(value: Int8) -> Float4 = value as f32;
    "$cast"(value: Int8) -> Float8 = value as f64;
    "$cast"(value: Float4) -> Int8 = round_float(value.into())?;
    "$cast"(value: Float4) -> Float8 = f64::from(value);
    "$cast"(value: Float4) -> Numeric = Numeric::from_float(value.into(), 6)?;
    "$cast"(value: Float8) -> Int8 = round_float(value)?;
    "$cast"(value: Float8) -> Float4 = check_range(value as f32, value, 1)?;
    "$cast"(value: Float8) -> Numeric = Numeric::from_float(value, 15)?;
    "$cast"(value: Numeric) -> Int8 = narrow_to_int8(value.round_to_scale(0, Rounding::Nearest)?.to_mantissa())?;
    "$cast"(value: Numeric) -> Float4 = parse_float::<f32>(&value.to_string())?;
    "$cast"(value: Numeric) -> Float8 = parse_float::<f64>(&value.to_string())?;

    "$cast"(date: Date) -> Timestamp = combine_date_and_time(date, 0)?;
    "$cast"(date: Date) -> TimestampTz = combine_date_and_time(date, 0)?;
    "$cast"(timestamp: Timestamp) -> Date = get_date(timestamp);
    "$cast"(timestamp: Timestamp) -> Time = get_time(timestamp);
    "$cast"(timestamp: Timestamp) -> TimestampTz = timestamp;
    "$cast"(timestamp: TimestampTz) -> Date = get_date(timestamp);
    "$cast"(timestamp: TimestampTz) -> Time = get_time(timestamp);
    "$cast"(timestamp: TimestampTz) -> Timestamp = timestamp;
    "$cast"(time: Time) -> Interval = Interval { months: 0, days: 0, time };
    "$cast"(interval: Interval) -> Time =
        check_result((!interval.is_infinite()).then_some(interval.time.rem_euclid(DAY)), Type::Time)?;

    "$cast"(text: Text) -> Bool = parse_bool(text)?;
    "$cast"(text: Text) -> Int8 = narrow_to_int8(Some(parse_integer(text, Type::Int4)?))?;
    "$cast"(text: Text) -> Float4 = parse_float::<f32>(text)?;
    "$cast"(text: Text) -> Float8 = parse_float::<f64>(text)?;
    "$cast"(text: Text) -> Numeric = Numeric::parse_literal(text)?;
    "$cast"(text: Text) -> Bytea = parse_bytea(text)?;
    "$cast"(text: Text) -> Uuid = parse_uuid(text)?;
    "$cast"(text: Text) -> Date = parse_date(text)?;
    "$cast"(text: Text) -> Time = parse_time(text)?;
    "$cast"(text: Text) -> Timestamp = parse_timestamp(text, Type::Timestamp)?;
    "$cast"(text: Text) -> TimestampTz = parse_timestamp(text, Type::TimestampTz)?;
    "$cast"(text: Text) -> Interval = Interval::parse_literal(text)?;
    "$cast"(text: Text) -> Json = validate_json(text)?;
    "$cast"(text: Text) -> Jsonb = JsonTree::parse_text(text)?.to_string();

    // These two differ from the types' output.
    "$cast"(value: Bool) -> Text = if value { "true" } else { "false" };
    "$cast" | "$sort_key"(text: Char) -> Text = text.trim_end_matches(' ');

    "$output"(value: Bool) -> Text = if value { "t" } else { "f" };
    "$output"(value: Int2) -> Text = value.to_string();
    "$output"(value: Int4) -> Text = value.to_string();
    "$output"(value: Int8) -> Text = value.to_string();
    "$output"(value: Float4) -> Text = format_float(value);
    "$output"(value: Float8) -> Text = format_float(value);
    "$output"(bytes: Bytea) -> Text = format!("\\x{}", hex::encode(bytes));
    "$output"(bytes: Uuid) -> Text = format_uuid(bytes);
    "$output"(date: Date) -> Text = format_date(date);
    "$output"(time: Time) -> Text = format_time(time as u64);
    "$output"(timestamp: Timestamp) -> Text = format_timestamp(timestamp, "");
    "$output"(timestamp: TimestampTz) -> Text = format_timestamp(timestamp, "+00");
    "$output"(interval: Interval) -> Text = interval.to_string();
    "$inet_to_text"(address: Text) -> Text = match (address.contains('/'), address.contains(':')) {
        (true, _) => address.to_owned(),
        (false, is_version_6) => format!("{address}/{}", if is_version_6 { 128 } else { 32 }),
    };

    "$modifier"(text: Text, length: Int4) -> Text = split_characters(text, length.into()).0;
    "$modifier"(text: Char, length: Int4) -> Char = pad_right(text, length, " ")?;
    "$modifier"(value: Numeric, precision: Int4, scale: Int4) -> Numeric = value.apply_modifier(precision, scale)?;
    "$modifier"(time: Time, precision: Int4) -> Time = round_microseconds(time, 0, precision) as i64;
    "$modifier"(timestamp: Timestamp, precision: Int4) -> Timestamp = round_timestamp(timestamp, precision)?;
    "$modifier"(timestamp: TimestampTz, precision: Int4) -> TimestampTz = round_timestamp(timestamp, precision)?;

    "$integer_to_decimal"(value: Int4) -> Mantissa = i128::from(value);
    "$integer_to_decimal"(value: Int8) -> Mantissa = i128::from(value);
    "$decimal_to_integer"(mantissa: Mantissa) -> Int8 = narrow_to_int8(Some(mantissa))?;
    "$numeric_to_decimal"(value: Numeric) -> Mantissa = check_result(value.to_mantissa(), Type::NUMERIC)?;
    "$decimal_to_numeric"(mantissa: Mantissa, scale: Int4) -> Numeric = Numeric::from_mantissa(mantissa, scale as u32);
    // One division of two exact floats is correctly rounded.
    "$decimal_to_float"(mantissa: Mantissa, scale: Int4) -> Float8 = if mantissa.abs() < 1 << 53 && scale <= 18 {
        mantissa as i64 as f64 / 10i64.pow(scale as u32) as f64
    } else {
        parse_float::<f64>(&format!("{mantissa}e-{scale}"))?
    };
    "$interval_to_arrow"(interval: Interval) -> Interval = Interval {
        time: interval.time.checked_mul(1000).ok_or_else(|| refuse_result(&interval.to_string()))?,
        ..interval
    };
    "$check_result"(date: Date) -> Date =
        if is_infinite_date(date) { Err(refuse_result(&format_date(date)))? } else { date };
    "$check_result"(time: Time) -> Time = if time == DAY { Err(refuse_result("24:00:00"))? } else { time };
    "$check_result"(timestamp: Timestamp) -> Timestamp = check_finite_result(timestamp)?;
    "$check_result"(timestamp: TimestampTz) -> TimestampTz = check_finite_result(timestamp)?;

    // Arrow's order and equality of the keys are PostgreSQL's of the values. The key of `jsonb` has only the equality.
    "$sort_key"(value: Float4) -> Int8 = float::encode_sort_key(value.into());
    "$sort_key"(value: Float8) -> Int8 = float::encode_sort_key(value);
    "$sort_key"(text: Citext) -> Text = lower_text(text);
    "$sort_key"(tree: JsonTree) -> Text = tree.trim_numbers().to_string();
    "$numeric_sort_key"(text: Text) -> Bytea = numeric::encode_sort_key(text);
    "$microseconds"(interval: Interval) -> Mantissa = interval.count_microseconds();
    "$microseconds"(timestamp: Timestamp) -> Mantissa =
        i128::from(timestamp) << (8 * u32::from(is_infinite(timestamp)));
}

fn narrow_to_int8(value: Option<i128>) -> Result<i64> {
    check_result(value.and_then(|value| value.try_into().ok()), Type::Int8)
}

fn round_float(value: f64) -> Result<i64> {
    narrow_to_int8(value.is_finite().then(|| value.round_ties_even() as i128))
}

pub(super) fn refuse_result(value: &str) -> crate::Error {
    sql_error!(Unsupported, "the result value {value:.100}, which its Arrow type cannot hold; cast the column to text")
}

fn check_finite_result(timestamp: i64) -> Result<i64> {
    if is_infinite(timestamp) { Err(refuse_result(&format_timestamp(timestamp, ""))) } else { Ok(timestamp) }
}
