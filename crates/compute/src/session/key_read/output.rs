//! Builds the replies to a read by key, with each value as PostgreSQL's output or send function returns it.

use std::io::Write;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;
use waterline_ipc::read_plan::{ReadPlan, ValueType};
use waterline_scalar::datetime::{format_date, format_time, format_timestamp};
use waterline_scalar::float::format_float;
use waterline_types::{RowReader, Value};

use super::statement::Statement;
use crate::frontend::wire::put_message;

/// Formatting a longer row would delay the other sessions of the event loop.
const MAX_ROW_BYTES: usize = 1024 * 1024;
/// PostgreSQL counts from 2000-01-01, and storage from 1970-01-01.
const EPOCH_OFFSET_DAYS: i64 = 10_957;
const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
const EPOCH_OFFSET_MICROSECONDS: i64 = EPOCH_OFFSET_DAYS * 86_400 * MICROSECONDS_PER_SECOND;
const JSONB_VERSION: u8 = 1;
const NUMERIC_NEGATIVE: u16 = 0x4000;

/// Returns the replies that precede the execution. `row_bytes` only sizes the buffer.
pub fn build_header(statement: &Statement, plan: &ReadPlan, row_bytes: usize) -> Vec<u8> {
    let mut output = Vec::with_capacity(64 * (1 + plan.columns.len()) + row_bytes);
    output.put_slice(statement.acknowledgements);
    if statement.needs_description {
        put_message(&mut output, b'T', |body| {
            body.put_u16(plan.columns.len() as u16);
            for (index, column) in plan.columns.iter().enumerate() {
                body.put_slice(&column.description);
                body.put_u16(statement.result_formats.is_binary(index).into());
            }
        });
    }
    output
}

/// Returns `None` if only a backend can format a value of `row`.
pub fn build_result(statement: &Statement, plan: &ReadPlan, row: Option<&[u8]>, is_in_block: bool) -> Option<Bytes> {
    let row_bytes = Some(row.map_or(0, <[u8]>::len)).filter(|&length| length <= MAX_ROW_BYTES)?;
    let mut output = build_header(statement, plan, row_bytes);
    if let Some(row) = row {
        let mut result = None;
        put_message(&mut output, b'D', |body| result = put_row(body, statement, plan, row));
        result?;
    }
    let (tag, body): (_, &[u8]) = match row {
        Some(_) if statement.is_suspended_by_row => (b's', b""),
        Some(_) => (b'C', b"SELECT 1\0"),
        None => (b'C', b"SELECT 0\0"),
    };
    put_message(&mut output, tag, |output| output.put_slice(body));
    put_message(&mut output, b'Z', |body| body.put_u8(if is_in_block { b'T' } else { b'I' }));
    Some(output.into())
}

fn put_row(output: &mut Vec<u8>, statement: &Statement, plan: &ReadPlan, row: &[u8]) -> Option<()> {
    let values: SmallVec<[Value; 32]> = RowReader::new(row).map(Result::ok).collect::<Option<_>>()?;
    output.put_u16(plan.columns.len() as u16);
    for (index, column) in plan.columns.iter().enumerate() {
        let value = match values.get(column.position) {
            Some(&value) => value,
            None => RowReader::new(&column.missing_value).next().unwrap_or(Ok(Value::Null)).ok()?,
        };
        output.put_i32(-1);
        let start = output.len();
        match value {
            Value::Null => continue,
            _ if statement.result_formats.is_binary(index) => put_binary_value(output, value, column.value_type)?,
            _ => put_text_value(output, value, column.value_type, &plan.zone_offsets)?,
        }
        let length = (output.len() - start) as u32;
        output[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
    }
    Some(())
}

fn put_text_value(output: &mut Vec<u8>, value: Value, value_type: ValueType, zone: &[(i64, i32)]) -> Option<()> {
    let mut put_text = |text: &str| output.put_slice(text.as_bytes());
    match (value_type, value) {
        (ValueType::Boolean, Value::Int(value)) => put_text(if value == 0 { "f" } else { "t" }),
        (ValueType::Integer { .. }, Value::Int(value)) => put_text(itoa::Buffer::new().format(value)),
        (ValueType::Float32, Value::Int(bits)) => put_text(&format_float(f32::from_bits(bits as u32))),
        (ValueType::Float64, Value::Int(bits)) => put_text(&format_float(f64::from_bits(bits as u64))),
        (ValueType::Numeric { scale }, Value::Int(mantissa)) => put_decimal(output, mantissa.into(), scale.into()),
        (ValueType::Numeric { scale }, Value::WideInt(mantissa)) => put_decimal(output, mantissa, scale.into()),
        // The query server's functions take the extreme integers for infinity.
        (ValueType::Date, Value::Int(days)) if days < i32::MAX.into() => put_text(&format_date(days as i32)),
        (ValueType::Time, Value::Int(time)) => put_text(&format_time(time as u64)),
        (ValueType::Timestamp, Value::Int(time)) if time < i64::MAX => put_text(&format_timestamp(time, "")),
        (ValueType::TimestampTz, Value::Int(time)) => put_zoned_timestamp(output, time, zone)?,
        (ValueType::Uuid, Value::Bytes(bytes)) => write!(output, "{}", uuid::Uuid::from_slice(bytes).ok()?).ok()?,
        (ValueType::Text | ValueType::Jsonb | ValueType::Numeric { .. }, Value::Bytes(text)) => output.put_slice(text),
        (ValueType::Bytea, Value::Bytes(bytes)) => write!(output, "\\x{}", hex::encode(bytes)).ok()?,
        _ => return None,
    }
    Some(())
}

fn put_binary_value(output: &mut Vec<u8>, value: Value, value_type: ValueType) -> Option<()> {
    match (value_type, value) {
        (ValueType::Boolean, Value::Int(value)) => output.put_int(value, 1),
        (ValueType::Integer { byte_count }, Value::Int(value)) => output.put_int(value, byte_count),
        (ValueType::Float32, Value::Int(bits)) => output.put_u32(bits as u32),
        (ValueType::Float64 | ValueType::Time, Value::Int(bits)) => output.put_i64(bits),
        (ValueType::Numeric { .. }, _) => {
            let mut text = Vec::new();
            put_text_value(&mut text, value, value_type, &[])?;
            put_binary_numeric(output, &text)?;
        }
        (ValueType::Date, Value::Int(days)) => output.put_i32((days - EPOCH_OFFSET_DAYS) as i32),
        (ValueType::Timestamp | ValueType::TimestampTz, Value::Int(time)) => {
            output.put_i64(time - EPOCH_OFFSET_MICROSECONDS);
        }
        (ValueType::Uuid | ValueType::Text | ValueType::Bytea, Value::Bytes(bytes)) => output.put_slice(bytes),
        (ValueType::Jsonb, Value::Bytes(text)) => output.extend([JSONB_VERSION].iter().chain(text)),
        _ => return None,
    }
    Some(())
}

/// Appends `mantissa` / 10^`scale` with `scale` fractional digits.
fn put_decimal(output: &mut Vec<u8>, mantissa: i128, scale: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(mantissa.unsigned_abs()).as_bytes();
    output.extend((mantissa < 0).then_some(b'-'));
    output.put_bytes(b'0', (scale + 1).saturating_sub(digits.len()));
    output.put_slice(digits);
    if scale > 0 {
        output.insert(output.len() - scale, b'.');
    }
}

/// Appends the base-10000 form of the output `text` of a `numeric`. Returns `None` unless it is finite.
fn put_binary_numeric(output: &mut Vec<u8>, text: &[u8]) -> Option<()> {
    let (sign, text) = text.strip_prefix(b"-").map_or((0, text), |magnitude| (NUMERIC_NEGATIVE, magnitude));
    let mut parts = text.first()?.is_ascii_digit().then(|| text.split(|&byte| byte == b'.'))?;
    let (integer, fraction) = (parts.next()?, parts.next().unwrap_or_default());
    let parse_group = |group: &[u8]| group.iter().fold(0, |value, byte| 10 * value + u16::from(byte - b'0'));
    let fraction_digits = fraction.chunks(4).map(|group| parse_group(group) * 10_u16.pow(4 - group.len() as u32));
    let digits: Vec<u16> = integer.rchunks(4).rev().map(parse_group).chain(fraction_digits).collect();
    let start = digits.iter().position(|&digit| digit != 0).unwrap_or(0);
    let end = digits.iter().rposition(|&digit| digit != 0).map_or(0, |index| index + 1);
    output.put_u16((end - start) as u16);
    output.put_i16((integer.len().div_ceil(4) as isize - 1 - start as isize) as i16);
    output.put_u16(sign);
    output.put_u16(fraction.len() as u16);
    digits[start..end].iter().for_each(|&digit| output.put_u16(digit));
    Some(())
}

/// Returns `None` if `time` is outside the range of `zone_offsets`.
fn put_zoned_timestamp(output: &mut Vec<u8>, time: i64, zone_offsets: &[(i64, i32)]) -> Option<()> {
    let next_index = zone_offsets.partition_point(|&(start, _)| start * MICROSECONDS_PER_SECOND <= time);
    let &[(_, offset), _] = zone_offsets.get(next_index.checked_sub(1)?..)?.first_chunk()?;
    output.put_slice(format_timestamp(time + i64::from(offset) * MICROSECONDS_PER_SECOND, "").as_bytes());
    let (sign, seconds) = (if offset < 0 { '-' } else { '+' }, offset.abs());
    match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
        (hours, 0, 0) => write!(output, "{sign}{hours:02}"),
        (hours, minutes, 0) => write!(output, "{sign}{hours:02}:{minutes:02}"),
        (hours, minutes, seconds) => write!(output, "{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
    .ok()
}
