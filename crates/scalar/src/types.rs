//! SQL types and the Arrow types that hold their values.

use std::fmt;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};

pub const MAX_DECIMAL_PRECISION: u32 = 38;

/// The most digits that a `numeric` value has on each side of the decimal point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub integer_digits: u32,
    pub scale: u32,
}

impl Bounds {
    pub const fn new(integer_digits: u32, scale: u32) -> Self {
        Self { integer_digits, scale }
    }

    pub fn get_precision(self) -> u32 {
        (self.integer_digits + self.scale).max(1)
    }

    #[must_use]
    pub fn unite_with(self, other: Self) -> Self {
        Self::new(self.integer_digits.max(other.integer_digits), self.scale.max(other.scale))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    /// A quoted literal or NULL whose context has not given it a type yet.
    Unknown,
    Bool,
    /// Held in 32 bits, as in storage.
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    /// A `numeric` whose values are all finite and have exactly this display scale.
    Decimal(Bounds),
    /// Any `numeric`, held as its text. The bounds only choose the Arrow type of a result column.
    Numeric(Option<Bounds>),
    Money,
    /// `oid` and the `reg*` types.
    Oid,
    Text,
    Varchar,
    /// `character`, with its padding.
    Char,
    Citext,
    Bytea,
    Uuid,
    /// The extreme integers are the infinities, as in both timestamp types.
    Date,
    Time,
    Timestamp,
    TimestampTz,
    /// Arrow's nanosecond field holds microseconds.
    Interval,
    Json,
    /// Held as its canonical text.
    Jsonb,
    /// The enum type with this OID, held as its label.
    Enum(u32),
    /// The type with this OID, held as its text. It has no operators.
    Opaque(u32),
}

/// The `typcategory` that type resolution compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Category {
    Number,
    String,
    DateTime,
    Other(Type),
}

impl Type {
    pub const NUMERIC: Self = Self::Numeric(None);

    pub fn to_arrow_type(self) -> DataType {
        match self {
            Self::Bool => DataType::Boolean,
            Self::Int2 | Self::Int4 => DataType::Int32,
            Self::Int8 | Self::Oid => DataType::Int64,
            Self::Float4 => DataType::Float32,
            Self::Float8 => DataType::Float64,
            Self::Decimal(bounds) => DataType::Decimal128(bounds.get_precision() as u8, bounds.scale as i8),
            Self::Money => DataType::Decimal128(19, 2),
            Self::Bytea => DataType::BinaryView,
            Self::Uuid => DataType::FixedSizeBinary(16),
            Self::Date => DataType::Date32,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Unknown | Self::Numeric(_) | Self::Text | Self::Varchar | Self::Char | Self::Citext => {
                DataType::Utf8View
            }
            Self::Json | Self::Jsonb | Self::Enum(_) | Self::Opaque(_) => DataType::Utf8View,
        }
    }

    /// Returns the type as PostgreSQL sees it, which is one for all representations of `numeric`.
    #[must_use]
    pub fn erase_bounds(self) -> Self {
        if self.is_numeric() { Self::NUMERIC } else { self }
    }

    pub fn get_bounds(self) -> Option<Bounds> {
        match self {
            Self::Int2 => Some(Bounds::new(5, 0)),
            Self::Int4 => Some(Bounds::new(10, 0)),
            Self::Int8 => Some(Bounds::new(19, 0)),
            Self::Money => Some(Bounds::new(17, 2)),
            Self::Decimal(bounds) => Some(bounds),
            Self::Numeric(bounds) => bounds,
            _ => None,
        }
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Self::Float4 | Self::Float8)
    }

    pub fn is_numeric(self) -> bool {
        matches!(self, Self::Decimal(_) | Self::Numeric(_))
    }

    pub fn is_string(self) -> bool {
        matches!(self, Self::Text | Self::Varchar | Self::Char)
    }

    pub fn get_category(self) -> Category {
        match self {
            Self::Date | Self::Time | Self::Timestamp | Self::TimestampTz => Category::DateTime,
            _ if self.is_string() => Category::String,
            _ if self.is_integer() || self.is_float() || self.is_numeric() => Category::Number,
            _ => Category::Other(self),
        }
    }

    pub fn is_preferred(self) -> bool {
        matches!(self, Self::Bool | Self::Float8 | Self::Text | Self::TimestampTz | Self::Interval)
    }

    pub fn has_implicit_cast(self, target: Self) -> bool {
        const NUMBERS: &[Type] = &[Type::Int2, Type::Int4, Type::Int8, Type::NUMERIC, Type::Float4, Type::Float8];
        const INSTANTS: &[Type] = &[Type::Date, Type::Timestamp, Type::TimestampTz];
        let [source, target] = [self, target].map(Self::erase_bounds);
        let is_widening = |chain: &[Type]| chain.iter().skip_while(|&&each| each != source).any(|&each| each == target);
        source == target
            || source == Self::Unknown
            || (source.is_string() && target.is_string())
            || is_widening(NUMBERS)
            || is_widening(INSTANTS)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unknown => "unknown",
            Self::Bool => "boolean",
            Self::Int2 => "smallint",
            Self::Int4 => "integer",
            Self::Int8 => "bigint",
            Self::Float4 => "real",
            Self::Float8 => "double precision",
            Self::Decimal(_) | Self::Numeric(_) => "numeric",
            Self::Money => "money",
            Self::Oid => "oid",
            Self::Text => "text",
            Self::Varchar => "character varying",
            Self::Char => "character",
            Self::Citext => "citext",
            Self::Bytea => "bytea",
            Self::Uuid => "uuid",
            Self::Date => "date",
            Self::Time => "time",
            Self::Timestamp => "timestamp",
            Self::TimestampTz => "timestamptz",
            Self::Interval => "interval",
            Self::Json => "json",
            Self::Jsonb => "jsonb",
            Self::Enum(oid) | Self::Opaque(oid) => return write!(formatter, "the type with OID {oid}"),
        })
    }
}
