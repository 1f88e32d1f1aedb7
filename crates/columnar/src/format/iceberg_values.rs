//! The values that Iceberg engines read, where they differ from the stored ones.
//!
//! Some types are stored as a text that engines would compare wrongly. A file has a second, derived Parquet column for
//! each of those, which takes the name and the field id. Waterline reads only the stored one.

use serde::{Deserialize, Serialize};
use waterline_types::{Column, ColumnType, Value};

const XID_OID: u32 = 28;
const CID_OID: u32 = 29;
const BPCHAR_OID: u32 = 1042;
const INTERVAL_OID: u32 = 1186;
const NUMERIC_OID: u32 = 1700;
const XID8_OID: u32 = 5069;
const PRECISION: u8 = 38;
/// PostgreSQL's division gives a quotient between 0.0001 and 1 this scale.
const MAX_SCALE: u8 = 20;
const MICROSECOND_SCALE: u8 = 6;

/// Stored by variant index: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Derivation {
    /// Parses the text of a number.
    Decimal { scale: u8 },
    /// Removes the padding of a `char(n)`, as PostgreSQL's cast to `text` does.
    TrimmedText,
    /// The length by which PostgreSQL compares an interval.
    IntervalSeconds,
}

impl Derivation {
    pub fn for_column(column: &Column) -> Option<Self> {
        let sql_type =
            column.sql_type.as_ref().filter(|_| column.column_type == ColumnType::Text && !column.is_dropped)?;
        match sql_type.oid {
            BPCHAR_OID => Some(Self::TrimmedText),
            INTERVAL_OID => Some(Self::IntervalSeconds),
            XID_OID | CID_OID | XID8_OID => Some(Self::Decimal { scale: 0 }),
            NUMERIC_OID if sql_type.modifier < 0 => Some(Self::Decimal { scale: MAX_SCALE }),
            NUMERIC_OID => {
                let declared_scale = (((sql_type.modifier - 4) & 0x7ff) ^ 1024) - 1024;
                Some(Self::Decimal { scale: declared_scale.clamp(0, MAX_SCALE.into()) as u8 })
            }
            _ => None,
        }
    }

    pub fn get_column_type(self) -> ColumnType {
        match self {
            Self::Decimal { scale } => ColumnType::Decimal { precision: PRECISION, scale },
            Self::TrimmedText => ColumnType::Text,
            Self::IntervalSeconds => ColumnType::Decimal { precision: PRECISION, scale: MICROSECOND_SCALE },
        }
    }

    /// Returns `None` if the derived type cannot hold `value` exactly.
    pub(crate) fn derive_value(self, value: Value<'_>) -> Option<Value<'_>> {
        match (self, value) {
            (_, Value::Null) => Some(Value::Null),
            (Self::Decimal { scale }, Value::Bytes(text)) => parse_mantissa(text, scale).map(Value::WideInt),
            (Self::IntervalSeconds, Value::Bytes(text)) => parse_interval_microseconds(text).map(Value::WideInt),
            (Self::TrimmedText, Value::Bytes(text)) => {
                Some(Value::Bytes(&text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |index| index + 1)]))
            }
            _ => None,
        }
    }
}

/// Finds the smallest scale that holds all values of a decimal column exactly.
pub struct ScaleTracker {
    pub max_scale: u8,
    /// The power of ten that divides every mantissa so far.
    divisor: i128,
}

impl ScaleTracker {
    /// Returns `None` unless `column_type` is a decimal of more than 64 bits.
    pub fn new(column_type: ColumnType) -> Option<Self> {
        let ColumnType::Decimal { precision: 19.., scale } = column_type else { return None };
        Some(Self { max_scale: 0, divisor: 10i128.pow(scale.into()) })
    }

    pub fn add_value(&mut self, value: Value<'_>) {
        let mantissa = match value {
            Value::Int(mantissa) => mantissa.into(),
            Value::WideInt(mantissa) => mantissa,
            _ => return,
        };
        while self.divisor > 1 && mantissa % self.divisor != 0 {
            self.divisor /= 10;
            self.max_scale += 1;
        }
    }
}

pub fn get_iceberg_type(column: &Column) -> ColumnType {
    Derivation::for_column(column).map_or(column.column_type, Derivation::get_column_type)
}

/// Returns `None` if the Iceberg type of `column` cannot hold `value`.
pub fn convert_to_iceberg_value<'a>(column: &Column, value: Value<'a>) -> Option<Value<'a>> {
    match (Derivation::for_column(column), value) {
        (Some(derivation), _) => derivation.derive_value(value),
        (None, Value::Exceptional(_)) => get_exceptional_text(value).map(Value::Bytes),
        (None, _) => Some(value),
    }
}

/// A value that does not parse from its text is stored as the text, a zero byte and PostgreSQL's binary form. Format
/// version 1 omits the text.
pub(crate) fn get_exceptional_text(value: Value<'_>) -> Option<&[u8]> {
    let Value::Exceptional(bytes) = value else { return None };
    bytes.iter().position(|&byte| byte == 0).filter(|&length| length > 0).map(|length| &bytes[..length])
}

fn parse_mantissa(text: &[u8], scale: u8) -> Option<i128> {
    let text = str::from_utf8(text).ok()?;
    let magnitude = text.strip_prefix('-').unwrap_or(text);
    let (integer_digits, fraction_digits) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let fraction_digits = fraction_digits.trim_end_matches('0');
    let padding_count = usize::from(scale).checked_sub(fraction_digits.len())?;
    let append_digit = |value: i128, digit: char| value.checked_mul(10)?.checked_add(digit.to_digit(10)?.into());
    let digits = integer_digits.chars().chain(fraction_digits.chars()).try_fold(0, append_digit)?;
    let mantissa = digits.checked_mul(10i128.pow(padding_count as u32))?;
    (mantissa < 10i128.pow(PRECISION.into())).then_some(if text.starts_with('-') { -mantissa } else { mantissa })
}

/// Parses the output of `IntervalStyle = postgres`, such as `1 year -2 days +03:04:05.6`. Returns `None` for an infinity.
fn parse_interval_microseconds(text: &[u8]) -> Option<i128> {
    const SECOND: i128 = 10i128.pow(MICROSECOND_SCALE as u32);
    let mut words = str::from_utf8(text).ok()?.split(' ');
    let mut microseconds = 0;
    while let Some(word) = words.next() {
        microseconds += if let Some((hours, rest)) = word.trim_start_matches(['+', '-']).split_once(':') {
            let (minutes, seconds) = rest.split_once(':')?;
            let minute_count = i128::from(hours.parse::<u32>().ok()?) * 60 + i128::from(minutes.parse::<u8>().ok()?);
            let magnitude = minute_count * 60 * SECOND + parse_mantissa(seconds.as_bytes(), MICROSECOND_SCALE)?;
            if word.starts_with('-') { -magnitude } else { magnitude }
        } else {
            let unit_day_count = match words.next()?.trim_end_matches('s') {
                "year" => 360,
                "mon" => 30,
                "day" => 1,
                _ => return None,
            };
            i128::from(word.parse::<i32>().ok()?) * unit_day_count * 86_400 * SECOND
        };
    }
    Some(microseconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_is_its_length_in_comparisons() {
        const DAY: i128 = 86_400_000_000;
        for (text, expected) in [
            ("00:00:00", Some(0)),
            ("-00:00:00.000001", Some(-1)),
            ("1 year 2 mons -3 days +00:01:02.5", Some(417 * DAY + 62_500_000)),
            ("-1 mons +1 day -48:00:00", Some(-31 * DAY)),
            ("-2562047788:00:54.775808", Some(i64::MIN.into())),
            ("infinity", None),
            ("-infinity", None),
        ] {
            assert_eq!(parse_interval_microseconds(text.as_bytes()), expected, "{text}");
        }
    }

    #[test]
    fn mantissa_is_exact_or_absent() {
        let parse = |text: &str| parse_mantissa(text.as_bytes(), 2);
        assert_eq!(["0", "-0.05", "25.5", "1.2300000"].map(parse), [0, -5, 2550, 123].map(Some));
        assert_eq!(parse(&"9".repeat(36)), Some(10i128.pow(38) - 100));
        for text in ["0.001", "NaN", "-Infinity", &format!("1{}", "0".repeat(36)), &"9".repeat(60)] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
