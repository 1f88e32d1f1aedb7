//! The pairs of a Parquet value and a PostgreSQL type that a load converts. Every other pair is an error.
//!
//! The text of a value means the same under every `DateStyle` and `IntervalStyle`.

use std::fmt::Write;

use anyhow::{Context, Result, bail, ensure};
use waterline_scalar::datetime::format_date;
use waterline_scalar::format_uuid;

use super::value::{NANOSECONDS_PER_DAY, NANOSECONDS_PER_SECOND, Value};
use crate::load::destination::{TableColumn, TypeKind};

/// The integers that are dates in the form YYYYMMDD.
const DATE_KEYS: std::ops::RangeInclusive<i128> = 10_000_101..=99_991_231;

/// Returns the hours, the minutes, and the seconds with 0, 3, 6 or 9 fractional digits.
fn split_time(nanoseconds: u128) -> (u128, u128, String) {
    let (seconds, fraction) = (nanoseconds / 1_000_000_000, nanoseconds % 1_000_000_000);
    let fraction = format!(".{fraction:09}");
    let fraction = fraction.trim_end_matches("000").trim_end_matches('.');
    (seconds / 3600, seconds / 60 % 60, format!("{:02}{fraction}", seconds % 60))
}

fn format_time(nanoseconds: i128) -> Result<String> {
    ensure!((0..=NANOSECONDS_PER_DAY).contains(&nanoseconds), "the time of {nanoseconds} ns is out of range");
    let (hours, minutes, seconds) = split_time(nanoseconds as u128);
    Ok(format!("{hours:02}:{minutes:02}:{seconds}"))
}

fn format_day(nanoseconds: i128) -> Result<String> {
    let days = nanoseconds.div_euclid(NANOSECONDS_PER_DAY);
    let date = i32::try_from(days).ok().filter(|date| date.unsigned_abs() < i32::MAX as u32 / 4);
    date.map(format_date).with_context(|| format!("the date {days} days from 1970 is out of range"))
}

fn format_timestamp(nanoseconds: i128, is_utc: bool) -> Result<String> {
    let (day, time) = (format_day(nanoseconds)?, format_time(nanoseconds.rem_euclid(NANOSECONDS_PER_DAY))?);
    let (day, era) = day.split_at(day.find(' ').unwrap_or(day.len()));
    Ok(format!("{day}T{time}{}{era}", if is_utc { "Z" } else { "" }))
}

fn format_midnight(nanoseconds: i128, is_utc: bool) -> Result<String> {
    if nanoseconds % NANOSECONDS_PER_DAY != 0 {
        bail!("{} has a time of day, which a date cannot store", format_timestamp(nanoseconds, is_utc)?);
    }
    format_day(nanoseconds)
}

fn format_interval(months: i64, days: i64, nanoseconds: i128) -> String {
    // PostgreSQL parses a field as a double, so that of seconds must stay small.
    let whole_minutes = nanoseconds / (60 * NANOSECONDS_PER_SECOND);
    let (sign, (_, _, seconds)) = (if nanoseconds < 0 { "-" } else { "" }, split_time(nanoseconds.unsigned_abs()));
    format!("P{months}M{days}DT{}H{}M{sign}{seconds}S", whole_minutes / 60, whole_minutes % 60)
}

fn format_decimal(mantissa: &str, scale: usize) -> String {
    let (sign, digits) = mantissa.split_at(usize::from(mantissa.starts_with('-')));
    let digits = "0".repeat((scale + 1).saturating_sub(digits.len())) + digits;
    let (integer, fraction) = digits.split_at(digits.len() - scale);
    format!("{sign}{integer}{}{fraction}", if scale > 0 { "." } else { "" })
}

/// `number` has no exponent, and `column` has an integer type or `money`.
fn replace_decimal_point(number: &str, column: &TableColumn) -> Result<String> {
    let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
    match (fraction.trim_end_matches('0'), column.money_decimal_point) {
        ("", _) if integer.ends_with(|last: char| last.is_ascii_digit()) => Ok(integer.to_owned()),
        (fraction, Some(point)) if !fraction.is_empty() => Ok(format!("{integer}{point}{fraction}")),
        _ => bail!("type {} cannot store {number}", column.type_name),
    }
}

fn decode_text(bytes: &[u8]) -> Result<&str> {
    // psql would drop the rest of the line, with its closing quote.
    ensure!(memchr::memchr(0, bytes).is_none(), "the value has a zero byte");
    std::str::from_utf8(bytes).context("the value is not UTF-8")
}

fn describe_type(value: Value<'_>) -> &'static str {
    match value {
        Value::Boolean(_) => "boolean",
        Value::Integer(_) => "integer",
        Value::Decimal { .. } => "decimal",
        Value::Float(_) | Value::Double(_) => "floating-point number",
        Value::String(_) => "string",
        Value::Binary(_) => "binary value",
        Value::Uuid(_) => "UUID",
        Value::Date { .. } => "date",
        Value::Time { .. } => "time",
        Value::Timestamp { .. } => "timestamp",
        Value::Infinity { .. } => "infinity",
        Value::Interval { .. } => "interval",
    }
}

/// Appends the text from which PostgreSQL reads `value` into `column`.
pub fn append_text(text: &mut String, value: Value<'_>, column: &TableColumn) -> Result<()> {
    use TypeKind::*;
    let format_number = |number: String| replace_decimal_point(&number, column);
    match (value, column.kind) {
        (Value::Boolean(value), Boolean | Text | Json) => write!(text, "{value}"),
        (Value::Integer(value), Integer | Numeric | Real | Double | Money | Boolean | Text | Json) => {
            write!(text, "{value}")
        }
        (Value::Integer(value), Date) if DATE_KEYS.contains(&value) => write!(text, "{value}"),
        (Value::Decimal { mantissa, scale }, Integer | Money) => {
            text.write_str(&format_number(format_decimal(&mantissa.to_string(), scale))?)
        }
        (Value::Decimal { mantissa, scale }, Numeric | Real | Double | Text | Json) => {
            text.write_str(&format_decimal(&mantissa.to_string(), scale))
        }
        // The shortest form of a large float has zeros for its last digits.
        (Value::Float(value), Integer | Money) if value.fract() == 0.0 => write!(text, "{value:.0}"),
        (Value::Double(value), Integer | Money) if value.fract() == 0.0 => write!(text, "{value:.0}"),
        (Value::Float(value), Integer | Money) => text.write_str(&format_number(value.to_string())?),
        (Value::Double(value), Integer | Money) => text.write_str(&format_number(value.to_string())?),
        (Value::Float(value), Double) => write!(text, "{:?}", f64::from(value)),
        (Value::Float(value), Numeric | Real | Text | Json) => write!(text, "{value:?}"),
        (Value::Double(value), Numeric | Real | Double | Text | Json) => write!(text, "{value:?}"),
        (Value::String(bytes), Bytea) if bytes.starts_with(br"\x") => text.write_str(decode_text(bytes)?),
        (Value::String(bytes) | Value::Binary(bytes) | Value::Uuid(bytes), Bytea) => {
            write!(text, r"\x{}", hex::encode(bytes))
        }
        (Value::Uuid(bytes), Uuid | Text) | (Value::Binary(bytes), Uuid) if bytes.len() == 16 => {
            text.write_str(&format_uuid(bytes))
        }
        // Some writers do not annotate strings.
        (Value::String(bytes) | Value::Binary(bytes), _) => text.write_str(decode_text(bytes)?),
        (Value::Date { nanoseconds }, Date | Timestamp | Text) => text.write_str(&format_midnight(nanoseconds, false)?),
        (Value::Timestamp { nanoseconds, is_utc }, Date) => text.write_str(&format_midnight(nanoseconds, is_utc)?),
        (Value::Timestamp { nanoseconds, is_utc }, Timestamp | Text) => {
            text.write_str(&format_timestamp(nanoseconds, is_utc)?)
        }
        (Value::Infinity { is_positive }, Date | Timestamp | Text) => {
            text.write_str(if is_positive { "infinity" } else { "-infinity" })
        }
        (Value::Time { nanoseconds, is_utc: true }, TimeWithZone) => write!(text, "{}+00", format_time(nanoseconds)?),
        (Value::Time { nanoseconds, .. }, Time | TimeWithZone | Interval | Text) => {
            text.write_str(&format_time(nanoseconds)?)
        }
        (Value::Interval { months, days, nanoseconds }, Interval | Text) => {
            text.write_str(&format_interval(months, days, nanoseconds))
        }
        _ => bail!("a Parquet {} has no exact conversion to type {}", describe_type(value), column.type_name),
    }?;
    Ok(())
}
