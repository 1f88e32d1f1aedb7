//! Gives a physical Parquet value the meaning that its column's annotation defines, without loss.

use anyhow::{Result, bail, ensure};
use arrow::datatypes::{self, ArrowPrimitiveType, DataType, Field, Float16Type, i256};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::ColumnDescriptor;

use super::cursor::PhysicalValue;

pub const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
pub const NANOSECONDS_PER_DAY: i128 = 86_400 * NANOSECONDS_PER_SECOND;
const NANOSECONDS_PER_MILLISECOND: i128 = 1_000_000;
const UNIX_EPOCH_JULIAN_DAY: i128 = 2_440_588;
/// 1582-10-16, which is a Gregorian date in every time zone.
const FIRST_GREGORIAN_DAY: i128 = -141_426;

/// Dates and timestamps count from 1970.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Boolean(bool),
    Integer(i128),
    Decimal {
        mantissa: i256,
        scale: usize,
    },
    Float(f32),
    Double(f64),
    String(&'a [u8]),
    Binary(&'a [u8]),
    Uuid(&'a [u8]),
    Date {
        nanoseconds: i128,
    },
    Time {
        nanoseconds: i128,
        is_utc: bool,
    },
    Timestamp {
        nanoseconds: i128,
        is_utc: bool,
    },
    /// Of a date or timestamp.
    Infinity {
        is_positive: bool,
    },
    Interval {
        months: i64,
        days: i64,
        nanoseconds: i128,
    },
}

impl Value<'_> {
    pub fn is_before_gregorian_calendar(self) -> bool {
        matches!(self, Self::Date { nanoseconds } | Self::Timestamp { nanoseconds, .. }
            if nanoseconds < FIRST_GREGORIAN_DAY * NANOSECONDS_PER_DAY)
    }
}

/// Returns whether Spark has written `column` in its legacy calendar, which is the Julian one before 1582.
pub fn has_julian_dates(column: &ColumnDescriptor, file: &FileMetaData) -> bool {
    let (legacy_key, legacy_versions) = match column.physical_type() {
        Type::INT96 => ("org.apache.spark.legacyINT96", &["2.", "3.0."][..]),
        _ => ("org.apache.spark.legacyDateTime", &["2."][..]),
    };
    let is_legacy_version = |version: &String| legacy_versions.iter().any(|prefix| version.starts_with(prefix));
    file.key_value_metadata().into_iter().flatten().any(|entry| {
        entry.key == legacy_key
            || entry.key == "org.apache.spark.version" && entry.value.as_ref().is_some_and(is_legacy_version)
    })
}

/// `unit` is in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Annotation {
    None,
    Unsigned,
    Decimal { scale: usize },
    Float16,
    String,
    Uuid,
    Date { unit: i128 },
    Time { unit: i128, is_utc: bool },
    Timestamp { unit: i128, is_utc: bool, has_infinity: bool },
    Duration { unit: i128 },
    Interval { is_signed: bool },
}

fn convert_parquet_unit(unit: &TimeUnit) -> i128 {
    match unit {
        TimeUnit::MILLIS => NANOSECONDS_PER_MILLISECOND,
        TimeUnit::MICROS => 1000,
        TimeUnit::NANOS => 1,
    }
}

fn convert_arrow_unit(unit: &datatypes::TimeUnit) -> i128 {
    match unit {
        datatypes::TimeUnit::Second => NANOSECONDS_PER_SECOND,
        datatypes::TimeUnit::Millisecond => NANOSECONDS_PER_MILLISECOND,
        datatypes::TimeUnit::Microsecond => 1000,
        datatypes::TimeUnit::Nanosecond => 1,
    }
}

impl Annotation {
    /// Arrow's writers store the types that Parquet lacks as plain integers.
    fn from_arrow_type(arrow_type: &DataType) -> Self {
        match arrow_type {
            DataType::Dictionary(_, value_type) => Self::from_arrow_type(value_type),
            DataType::Date64 => Self::Date { unit: NANOSECONDS_PER_MILLISECOND },
            DataType::Duration(unit) => Self::Duration { unit: convert_arrow_unit(unit) },
            DataType::Time32(unit) | DataType::Time64(unit) => {
                Self::Time { unit: convert_arrow_unit(unit), is_utc: false }
            }
            DataType::Timestamp(unit, zone) => {
                Self::Timestamp { unit: convert_arrow_unit(unit), is_utc: zone.is_some(), has_infinity: false }
            }
            _ => Self::None,
        }
    }

    /// `arrow_field` is from the schema that the file embeds, if it has one.
    pub fn from_column(column: &ColumnDescriptor, arrow_field: Option<&Field>, file: &FileMetaData) -> Result<Self> {
        use ConvertedType::*;
        let arrow_annotation = arrow_field.map_or(Self::None, |field| Self::from_arrow_type(field.data_type()));
        // Such an integer is a code, like the number of a month in `pandas.period`.
        let integer_field = arrow_field.filter(|field| field.data_type().is_integer());
        if let Some(name) = integer_field.and_then(Field::extension_type_name).filter(|&name| name != "arrow.bool8") {
            bail!("it has the unknown extension type {name:?}");
        }
        // DuckDB writes infinity as the largest integer. In nanoseconds, other writers mean a time in 2262 by that.
        let is_duckdb = file.created_by().is_some_and(|writer| writer.starts_with("DuckDB"));
        let create_timestamp = |unit, is_utc| Self::Timestamp { unit, is_utc, has_infinity: unit > 1 || is_duckdb };
        Ok(match (column.logical_type_ref(), column.converted_type()) {
            // Spark, Hive and Impala write instants, and embed no schema.
            _ if column.physical_type() == Type::INT96 => {
                create_timestamp(1, !matches!(arrow_annotation, Self::Timestamp { is_utc: false, .. }))
            }
            (Some(LogicalType::Timestamp(time)), _) => {
                create_timestamp(convert_parquet_unit(&time.unit), time.is_adjusted_to_u_t_c)
            }
            (Some(LogicalType::Time(time)), _) => {
                Self::Time { unit: convert_parquet_unit(&time.unit), is_utc: time.is_adjusted_to_u_t_c }
            }
            (Some(LogicalType::Uuid), _) => Self::Uuid,
            (Some(LogicalType::Float16), _) => Self::Float16,
            (_, TIMESTAMP_MILLIS) => create_timestamp(NANOSECONDS_PER_MILLISECOND, true),
            (_, TIMESTAMP_MICROS) => create_timestamp(1000, true),
            (_, TIME_MILLIS) => Self::Time { unit: NANOSECONDS_PER_MILLISECOND, is_utc: true },
            (_, TIME_MICROS) => Self::Time { unit: 1000, is_utc: true },
            (_, DATE) => Self::Date { unit: NANOSECONDS_PER_DAY },
            // The format defines unsigned fields, and Arrow's writer stores signed ones.
            (_, INTERVAL) => Self::Interval { is_signed: arrow_field.is_some() },
            (_, DECIMAL) => Self::Decimal { scale: column.type_scale().try_into()? },
            (_, UINT_8 | UINT_16 | UINT_32 | UINT_64) => Self::Unsigned,
            (_, UTF8 | ENUM | JSON) => Self::String,
            (None, NONE) | (_, INT_8 | INT_16 | INT_32 | INT_64) => arrow_annotation,
            (_, BSON) | (Some(LogicalType::Unknown | LogicalType::Geometry(_) | LogicalType::Geography(_)), _) => {
                Self::None
            }
            (logical_type, _) => bail!("it has the unknown logical type {logical_type:?}"),
        })
    }

    fn decode_integer(self, integer: i64, unsigned_integer: u64) -> Result<Value<'static>> {
        let (number, is_positive) = (i128::from(integer), integer > 0);
        Ok(match self {
            Self::None => Value::Integer(number),
            Self::Unsigned => Value::Integer(unsigned_integer.into()),
            Self::Decimal { scale } => Value::Decimal { mantissa: integer.into(), scale },
            Self::Date { unit: NANOSECONDS_PER_DAY } if number.abs() == i32::MAX.into() => {
                Value::Infinity { is_positive }
            }
            Self::Date { unit } => Value::Date { nanoseconds: number * unit },
            Self::Time { unit, is_utc } => Value::Time { nanoseconds: number * unit, is_utc },
            Self::Timestamp { has_infinity: true, .. } if number.abs() == i64::MAX.into() => {
                Value::Infinity { is_positive }
            }
            Self::Timestamp { unit, is_utc, .. } => Value::Timestamp { nanoseconds: number * unit, is_utc },
            Self::Duration { unit } => Value::Interval { months: 0, days: 0, nanoseconds: number * unit },
            _ => bail!("an integer has the annotation {self:?}"),
        })
    }

    fn decode_bytes(self, bytes: &[u8]) -> Result<Value<'_>> {
        Ok(match (self, bytes) {
            (Self::None, _) => Value::Binary(bytes),
            (Self::String, _) => Value::String(bytes),
            (Self::Uuid, _) if bytes.len() == 16 => Value::Uuid(bytes),
            (Self::Float16, &[low, high]) => {
                Value::Float(<Float16Type as ArrowPrimitiveType>::Native::from_le_bytes([low, high]).to_f32())
            }
            (Self::Decimal { scale }, [first_byte, ..]) => {
                let mut wide_bytes = [if *first_byte < 0x80 { 0 } else { 0xff }; 32];
                ensure!(bytes.len() <= wide_bytes.len(), "a decimal of {} bytes exceeds 256 bits", bytes.len());
                wide_bytes[32 - bytes.len()..].copy_from_slice(bytes);
                Value::Decimal { mantissa: i256::from_be_bytes(wide_bytes), scale }
            }
            (Self::Interval { is_signed }, _) if bytes.len() == 12 => {
                let [months, days, milliseconds] = [0, 1, 2].map(|index| {
                    let field = u32::from_le_bytes(bytes.as_chunks().0[index]);
                    if is_signed { i64::from(field as i32) } else { i64::from(field) }
                });
                Value::Interval { months, days, nanoseconds: i128::from(milliseconds) * NANOSECONDS_PER_MILLISECOND }
            }
            _ => bail!("a value of {} bytes has the annotation {self:?}", bytes.len()),
        })
    }

    pub fn decode_value(self, value: PhysicalValue<'_>) -> Result<Value<'_>> {
        match (self, value) {
            (_, PhysicalValue::Int32(integer)) => self.decode_integer(integer.into(), (integer as u32).into()),
            (_, PhysicalValue::Int64(integer)) => self.decode_integer(integer, integer as u64),
            (_, PhysicalValue::Bytes(bytes)) => self.decode_bytes(bytes),
            (Self::None, PhysicalValue::Boolean(value)) => Ok(Value::Boolean(value)),
            (Self::None, PhysicalValue::Float(value)) => Ok(Value::Float(value)),
            (Self::None, PhysicalValue::Double(value)) => Ok(Value::Double(value)),
            (Self::Timestamp { is_utc, .. }, PhysicalValue::Int96(&[low, high, julian_day])) => {
                let days = i128::from(julian_day as i32) - UNIX_EPOCH_JULIAN_DAY;
                let time = i128::from(i64::from(high as i32) << 32 | i64::from(low));
                Ok(Value::Timestamp { nanoseconds: days * NANOSECONDS_PER_DAY + time, is_utc })
            }
            _ => bail!("its physical type does not fit the annotation {self:?}"),
        }
    }
}
