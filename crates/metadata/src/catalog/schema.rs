//! Waterline's column types and values in Iceberg's JSON and binary forms.

use std::fmt::Write;

use chrono::{DateTime, Datelike};
use serde_json::{Value as Json, json};
use waterline_columnar::{convert_to_iceberg_value, get_iceberg_type};
use waterline_types::{Column, ColumnType, Result, TableDescriptor, Value, error};

use super::ClientLibrary;

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// Fields from `first_defaulted_position` on carry their `initial-default`, which needs format version 3.
pub fn build_schema(table: &TableDescriptor, first_defaulted_position: usize, client: ClientLibrary) -> Result<Json> {
    let mut fields = Vec::new();
    for (position, column) in table.columns.iter().enumerate().filter(|(_, column)| !column.is_dropped) {
        let column_type = format_type(client.adapt_type(get_iceberg_type(column)));
        let mut field =
            json!({ "id": table.get_field_id(position), "name": column.name, "required": false, "type": column_type });
        if position >= first_defaulted_position
            && let Some(default) = format_default(column, client)?
        {
            field["initial-default"] = default;
        }
        fields.push(field);
    }
    // Engines cache schemas by table UUID and schema id.
    let schema_id = xxhash_rust::xxh3::xxh3_64(json!(fields).to_string().as_bytes()) >> 33;
    Ok(json!({ "type": "struct", "schema-id": schema_id, "fields": fields }))
}

fn format_type(column_type: ColumnType) -> String {
    let name = match column_type {
        ColumnType::Boolean => "boolean",
        ColumnType::Int32 => "int",
        ColumnType::Int64 => "long",
        ColumnType::Float32 => "float",
        ColumnType::Float64 => "double",
        ColumnType::Decimal { precision, scale } => return format!("decimal({precision}, {scale})"),
        ColumnType::Date => "date",
        ColumnType::Time => "time",
        ColumnType::Timestamp => "timestamp",
        ColumnType::TimestampTz => "timestamptz",
        ColumnType::Uuid => "uuid",
        ColumnType::Text => "string",
        ColumnType::Binary => "binary",
    };
    name.to_owned()
}

/// Returns `None` if rows that predate the column read as null.
pub(super) fn format_default(column: &Column, client: ClientLibrary) -> Result<Option<Json>> {
    let value = column.decode_missing_value()?;
    if value == Value::Null {
        return Ok(None);
    }
    let column_type = get_iceberg_type(column);
    let default = convert_to_iceberg_value(column, value)
        .and_then(|value| format_value(client.adapt_type(column_type), client.adapt_value(column_type, value)));
    let default = default.ok_or_else(|| {
        error!(Unsupported, "Iceberg cannot express the default of column {:?}; use the query server", column.name)
    })?;
    Ok(Some(default))
}

fn format_value(column_type: ColumnType, value: Value<'_>) -> Option<Json> {
    let format_time = |microseconds, format| {
        // Engines disagree on the syntax of other years.
        let time = DateTime::from_timestamp_micros(microseconds).filter(|time| (1..=9999).contains(&time.year()))?;
        Some(time.format(format).to_string().into())
    };
    let format_float = |float| serde_json::Number::from_f64(float).map(Json::Number);
    match (column_type, value) {
        (ColumnType::Boolean, Value::Int(value)) => Some((value != 0).into()),
        (ColumnType::Int32 | ColumnType::Int64, Value::Int(value)) => Some(value.into()),
        (ColumnType::Float32, Value::Int(bits)) => format_float(f32::from_bits(bits as u32).into()),
        (ColumnType::Float64, Value::Int(bits)) => format_float(f64::from_bits(bits as u64)),
        (ColumnType::Decimal { scale, .. }, Value::Int(value)) => Some(format_decimal(value.into(), scale).into()),
        (ColumnType::Decimal { scale, .. }, Value::WideInt(value)) => Some(format_decimal(value, scale).into()),
        (ColumnType::Date, Value::Int(days)) => format_time(days.checked_mul(MICROSECONDS_PER_DAY)?, "%F"),
        (ColumnType::Time, Value::Int(value)) => format_time(value, "%T%.6f"),
        (ColumnType::Timestamp, Value::Int(value)) => format_time(value, "%FT%T%.6f"),
        (ColumnType::TimestampTz, Value::Int(value)) => format_time(value, "%FT%T%.6f+00:00"),
        (ColumnType::Uuid, Value::Bytes(bytes)) => Some(uuid::Uuid::from_slice(bytes).ok()?.to_string().into()),
        (ColumnType::Text, Value::Bytes(bytes)) => Some(str::from_utf8(bytes).ok()?.into()),
        (ColumnType::Binary, Value::Bytes(bytes)) => Some(hex::encode_upper(bytes).into()),
        _ => None,
    }
}

fn format_decimal(mantissa: i128, scale: u8) -> String {
    let (magnitude, unit) = (mantissa.unsigned_abs(), 10u128.pow(scale.into()));
    let mut text = format!("{}{}", if mantissa < 0 { "-" } else { "" }, magnitude / unit);
    if scale > 0 {
        write!(text, ".{:0width$}", magnitude % unit, width = scale.into()).expect("writing to a string succeeds");
    }
    text
}

/// Serializes a file's minimum or maximum. Returns `None` where a bound could make an engine skip matching rows:
/// engines disagree on the order of NaN and of UUIDs.
pub fn encode_bound(column_type: ColumnType, value: Value<'_>) -> Option<Vec<u8>> {
    use ColumnType::*;
    match (column_type, value) {
        (Boolean, Value::Int(value)) => Some(vec![u8::from(value != 0)]),
        (Int32 | Date, Value::Int(value)) => Some(i32::try_from(value).ok()?.to_le_bytes().into()),
        (Int64 | Time | Timestamp | TimestampTz, Value::Int(value)) => Some(value.to_le_bytes().into()),
        (Decimal { .. }, Value::Int(value)) => Some(encode_mantissa(value.into())),
        (Decimal { .. }, Value::WideInt(value)) => Some(encode_mantissa(value)),
        (Text, Value::Bytes(bytes)) => str::from_utf8(bytes).ok().map(Into::into),
        _ => None,
    }
}

/// Big-endian two's complement in the fewest bytes.
fn encode_mantissa(mantissa: i128) -> Vec<u8> {
    let redundant_sign_bits = (mantissa ^ (mantissa >> 127)).leading_zeros() as usize - 1;
    mantissa.to_be_bytes()[redundant_sign_bits / 8..].to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mantissas_keep_their_sign_bit() {
        let cases: [(i128, &[u8]); 6] =
            [(0, &[0]), (127, &[127]), (128, &[0, 128]), (-1, &[255]), (-128, &[128]), (-129, &[255, 127])];
        for (mantissa, expected) in cases {
            assert_eq!(encode_mantissa(mantissa), expected);
        }
        assert_eq!(encode_mantissa(i128::MIN).len(), 16);
    }

    #[test]
    fn defaults_follow_the_json_single_value_format() {
        let decimal = ColumnType::Decimal { precision: 12, scale: 2 };
        assert_eq!(format_value(decimal, Value::Int(-5)), Some("-0.05".into()));
        assert_eq!(format_value(ColumnType::Date, Value::Int(-1)), Some("1969-12-31".into()));
        let timestamp = format_value(ColumnType::TimestampTz, Value::Int(1));
        assert_eq!(timestamp, Some("1970-01-01T00:00:00.000001+00:00".into()));
        assert_eq!(format_value(ColumnType::Float64, Value::Int(f64::NAN.to_bits() as i64)), None);
    }
}
