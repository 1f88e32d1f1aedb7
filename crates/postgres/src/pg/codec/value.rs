//! The mapping from a PostgreSQL type to a column type, and of its values in both directions. See `docs/reference/types.md`.

use std::ffi::CStr;

use pgrx::pg_sys::{self, Datum, Oid};
use waterline_types::{ColumnType, Value, error};

use super::numeric::{self, MAX_DECIMAL_BYTES, Numeric};
use super::text_form::{TextForm, get_innermost_type, is_text_exact};
use crate::pg::error::raise_error;
use crate::pg::ffi::{self, ContextSwitch, VARLENA_HEADER_BYTES};

/// PostgreSQL counts from 2000-01-01, and storage from 1970-01-01.
const EPOCH_OFFSET_DAYS: i64 = 10_957;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
const EPOCH_OFFSET_MICROSECONDS: i64 = EPOCH_OFFSET_DAYS * MICROSECONDS_PER_DAY;
const MAX_DECIMAL_PRECISION: i32 = 38;
const UUID_BYTES: usize = 16;
const NAME_BYTES: usize = pg_sys::NAMEDATALEN as usize;

/// The `reg*` types. They are stored as numbers, because the objects that they name can be renamed.
const OID_TYPES: [u32; 12] = [26, 24, 2202, 2203, 2204, 2205, 2206, 3734, 3769, 4089, 4096, 4191];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Representation {
    Boolean,
    Int16,
    Int32,
    Int64,
    Oid,
    Float32,
    Float64,
    Decimal {
        precision: u8,
        scale: u8,
    },
    Money,
    Date,
    Time,
    Timestamp {
        has_time_zone: bool,
    },
    Uuid,
    Text,
    Name,
    Binary,
    TextForm,
    /// As `TextForm`, but values are parsed again before they are stored: all, or those with a NaN.
    VerifiedTextForm {
        is_text_exact: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueCodec {
    representation: Representation,
    /// Also the encoding of every exceptional value.
    text_form: TextForm,
}

/// Where decoded values that are passed by reference live.
pub struct ValueMemory<'a> {
    /// Has room for the row's bytes and `ValueCodec::MAX_EXPANSION_BYTES` a value. Aligned to 8 bytes.
    pub next_byte: *mut u8,
    /// Returns the context for the values that input functions build.
    pub get_context: &'a mut dyn FnMut() -> pg_sys::MemoryContext,
}

impl ValueMemory<'_> {
    #[inline]
    unsafe fn allocate(&mut self, length: usize) -> *mut u8 {
        let start = self.next_byte;
        self.next_byte = start.add(length.next_multiple_of(8));
        start
    }

    #[inline]
    unsafe fn copy_varlena(&mut self, payload: &[u8]) -> Datum {
        let length = VARLENA_HEADER_BYTES + payload.len();
        let start = self.allocate(length);
        start.cast::<u32>().write((length as u32) << 2);
        start.add(VARLENA_HEADER_BYTES).copy_from_nonoverlapping(payload.as_ptr(), payload.len());
        start.into()
    }

    unsafe fn copy_padded(&mut self, bytes: &[u8], length: usize) -> Datum {
        let start = self.allocate(length);
        start.write_bytes(0, length);
        start.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        start.into()
    }
}

fn get_numeric_representation(type_modifier: i32) -> Representation {
    let packed = type_modifier - VARLENA_HEADER_BYTES as i32;
    let (precision, scale) = (packed >> 16, ((packed & 0x7ff) ^ 1024) - 1024);
    if packed >= 0 && precision <= MAX_DECIMAL_PRECISION && (0..=precision).contains(&scale) {
        Representation::Decimal { precision: precision as u8, scale: scale as u8 }
    } else {
        Representation::TextForm
    }
}

impl ValueCodec {
    /// The most that a decoded value exceeds its encoding by.
    pub const MAX_EXPANSION_BYTES: usize = NAME_BYTES;

    pub unsafe fn for_type(type_oid: Oid, mut type_modifier: i32) -> Self {
        let base_type = pg_sys::getBaseTypeAndTypmod(type_oid, &mut type_modifier);
        let representation = match base_type {
            pg_sys::BOOLOID => Representation::Boolean,
            pg_sys::INT2OID => Representation::Int16,
            pg_sys::INT4OID => Representation::Int32,
            pg_sys::INT8OID => Representation::Int64,
            pg_sys::FLOAT4OID => Representation::Float32,
            pg_sys::FLOAT8OID => Representation::Float64,
            pg_sys::NUMERICOID => get_numeric_representation(type_modifier),
            pg_sys::MONEYOID => Representation::Money,
            pg_sys::DATEOID => Representation::Date,
            pg_sys::TIMEOID => Representation::Time,
            pg_sys::TIMESTAMPOID => Representation::Timestamp { has_time_zone: false },
            pg_sys::TIMESTAMPTZOID => Representation::Timestamp { has_time_zone: true },
            pg_sys::UUIDOID => Representation::Uuid,
            pg_sys::TEXTOID | pg_sys::VARCHAROID | pg_sys::BPCHAROID | pg_sys::JSONOID | pg_sys::XMLOID => {
                Representation::Text
            }
            pg_sys::NAMEOID => Representation::Name,
            pg_sys::BYTEAOID => Representation::Binary,
            // A copy of a system catalog has these types, whose input functions reject every value.
            pg_sys::PG_NODE_TREEOID => Representation::Text,
            pg_sys::PG_NDISTINCTOID | pg_sys::PG_DEPENDENCIESOID | pg_sys::PG_MCV_LISTOID => Representation::Binary,
            _ if OID_TYPES.contains(&base_type.to_u32()) => Representation::Oid,
            _ if [pg_sys::FLOAT4OID, pg_sys::FLOAT8OID].contains(&get_innermost_type(base_type)) => {
                Representation::VerifiedTextForm { is_text_exact: true }
            }
            _ if is_text_exact(base_type) => Representation::TextForm,
            _ => Representation::VerifiedTextForm { is_text_exact: false },
        };
        Self { representation, text_form: TextForm::for_type(base_type) }
    }

    pub fn get_column_type(&self) -> ColumnType {
        match self.representation {
            Representation::Boolean => ColumnType::Boolean,
            Representation::Int16 | Representation::Int32 => ColumnType::Int32,
            Representation::Int64 | Representation::Oid => ColumnType::Int64,
            Representation::Float32 => ColumnType::Float32,
            Representation::Float64 => ColumnType::Float64,
            Representation::Decimal { precision, scale } => ColumnType::Decimal { precision, scale },
            Representation::Money => ColumnType::Decimal { precision: 19, scale: 2 },
            Representation::Date => ColumnType::Date,
            Representation::Time => ColumnType::Time,
            Representation::Timestamp { has_time_zone: false } => ColumnType::Timestamp,
            Representation::Timestamp { has_time_zone: true } => ColumnType::TimestampTz,
            Representation::Uuid => ColumnType::Uuid,
            Representation::Text
            | Representation::Name
            | Representation::TextForm
            | Representation::VerifiedTextForm { .. } => ColumnType::Text,
            Representation::Binary => ColumnType::Binary,
        }
    }

    /// Appends the non-null `datum` to `row`.
    #[inline]
    pub unsafe fn encode(&self, datum: Datum, row: &mut Vec<u8>) {
        let bits = datum.value();
        let value = match self.representation {
            Representation::Boolean => Some(Value::Int((bits as u8 != 0).into())),
            Representation::Int16 => Some(Value::Int((bits as i16).into())),
            Representation::Int32 => Some(Value::Int((bits as i32).into())),
            Representation::Int64 | Representation::Float64 | Representation::Money => Some(Value::Int(bits as i64)),
            Representation::Oid | Representation::Float32 => Some(Value::Int((bits as u32).into())),
            Representation::Decimal { precision, scale } => {
                Numeric::parse(ffi::get_varlena_bytes(datum)).to_mantissa(precision, scale).map(Value::WideInt)
            }
            // The extreme values mean -infinity and infinity.
            Representation::Date => {
                let days = Some(bits as i32).filter(|&days| days != i32::MIN);
                days.and_then(|days| days.checked_add(EPOCH_OFFSET_DAYS as i32)).map(|days| Value::Int(days.into()))
            }
            Representation::Timestamp { .. } => {
                let time = Some(bits as i64).filter(|&time| time != i64::MIN);
                time.and_then(|time| time.checked_add(EPOCH_OFFSET_MICROSECONDS)).map(Value::Int)
            }
            Representation::Time => ((bits as i64) < MICROSECONDS_PER_DAY).then_some(Value::Int(bits as i64)),
            Representation::Uuid => Some(Value::Bytes(ffi::get_fixed_bytes(datum, UUID_BYTES))),
            Representation::Text | Representation::Binary => Some(Value::Bytes(ffi::get_varlena_bytes(datum))),
            Representation::Name => Some(Value::Bytes(CStr::from_ptr(datum.cast_mut_ptr()).to_bytes())),
            Representation::TextForm => return self.text_form.with_text(datum, |text| Value::Bytes(text).encode(row)),
            Representation::VerifiedTextForm { is_text_exact } => {
                return self.text_form.encode_verified(datum, is_text_exact, row);
            }
        };
        match value {
            Some(value) => value.encode(row),
            None => self.text_form.with_text(datum, |text| Value::Exceptional(text).encode(row)),
        }
    }

    /// Like `decode`, for a value without a row's memory.
    #[inline]
    pub unsafe fn decode_in_current_context(&self, value: Value<'_>) -> Option<Datum> {
        let byte_count = if let Value::Bytes(bytes) | Value::Exceptional(bytes) = value { bytes.len() } else { 0 };
        let next_byte = pg_sys::palloc(byte_count + 2 * Self::MAX_EXPANSION_BYTES).cast();
        self.decode(value, &mut ValueMemory { next_byte, get_context: &mut || pg_sys::CurrentMemoryContext })
    }

    /// Returns `None` for null.
    #[inline(always)]
    pub unsafe fn decode(&self, value: Value<'_>, memory: &mut ValueMemory<'_>) -> Option<Datum> {
        let mut build_decimal = |mantissa, scale| {
            memory.copy_varlena(numeric::build_decimal(mantissa, scale, &mut [[0; 2]; MAX_DECIMAL_BYTES / 2]))
        };
        Some(match (value, self.representation) {
            (Value::Null, _) => return None,
            (Value::Int(mantissa), Representation::Decimal { scale, .. }) => build_decimal(mantissa.into(), scale),
            (Value::WideInt(mantissa), Representation::Decimal { scale, .. }) => build_decimal(mantissa, scale),
            (Value::Int(days), Representation::Date) => (days - EPOCH_OFFSET_DAYS).into(),
            (Value::Int(time), Representation::Timestamp { .. }) => (time - EPOCH_OFFSET_MICROSECONDS).into(),
            (Value::Int(bits), Representation::Float32) => i64::from(bits as i32).into(),
            (
                Value::Int(bits),
                Representation::Boolean
                | Representation::Int16
                | Representation::Int32
                | Representation::Int64
                | Representation::Oid
                | Representation::Float64
                | Representation::Money
                | Representation::Time,
            ) => bits.into(),
            (Value::Bytes(bytes), Representation::Text | Representation::Binary) => memory.copy_varlena(bytes),
            (Value::Bytes(bytes), Representation::Uuid) if bytes.len() == UUID_BYTES => {
                memory.copy_padded(bytes, UUID_BYTES)
            }
            (Value::Bytes(bytes), Representation::Name) if bytes.len() < NAME_BYTES => {
                memory.copy_padded(bytes, NAME_BYTES)
            }
            (Value::Bytes(text), Representation::TextForm | Representation::VerifiedTextForm { .. })
            | (Value::Exceptional(text), _) => {
                let _switch = ContextSwitch::new((memory.get_context)());
                self.text_form.parse(text)
            }
            _ => self.raise_mismatch(),
        })
    }

    #[cold]
    fn raise_mismatch(&self) -> ! {
        raise_error(error!(Corrupt, "a stored value does not match its column's type {:?}", self.representation))
    }
}
