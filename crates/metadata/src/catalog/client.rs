//! What the catalog must know of the Iceberg library that sends a request.

use axum::http::HeaderMap;
use waterline_types::{ColumnType, Value};

use super::defects::Defect;

/// ClickHouse checks a decimal for overflow only up to a precision of 18. The scales of factors add up, and an integer
/// dividend is multiplied by 10^(2 * scale). At this scale 256 bits hold four factors, or a divisor of three.
pub(super) const CLICKHOUSE_SCALE: u8 = 9;

pub(super) fn is_rescaled_for_clickhouse(column_type: ColumnType) -> bool {
    matches!(column_type, ColumnType::Decimal { precision: 19.., scale } if scale > CLICKHOUSE_SCALE)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientLibrary {
    /// Spark, Trino and Flink. The version is major and minor, or zero if it is unknown.
    Java {
        version: (u32, u32),
    },
    /// Also Polars, which loads tables through it.
    PyIceberg {
        /// Whether the process has the reader of added columns that `waterline connect` prints.
        is_patched: bool,
    },
    ClickHouse,
    Other,
}

impl ClientLibrary {
    pub(super) fn from_headers(headers: &HeaderMap) -> Self {
        let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
        if get_header("user-agent").starts_with("ClickHouse") {
            return Self::ClickHouse;
        }
        let text = get_header("x-client-version");
        let Some(version) = text.strip_prefix("Apache Iceberg ") else {
            let is_patched = get_header("x-waterline-patch") == "added-columns";
            return if text.starts_with("PyIceberg") { Self::PyIceberg { is_patched } } else { Self::Other };
        };
        let mut numbers = version.split('.').map_while(|number| number.parse().ok());
        Self::Java { version: numbers.next().zip(numbers.next()).unwrap_or_default() }
    }

    fn is_java_before(self, major: u32, minor: u32) -> bool {
        matches!(self, Self::Java { version } if version < (major, minor))
    }

    pub(super) fn is_affected_by(self, defect: Defect) -> bool {
        match defect {
            Defect::UnrepresentableValue
            | Defect::OutdatedEncoding
            | Defect::InexpressibleDefault
            | Defect::NondeterministicText => true,
            Defect::IncomparableDefault => self == Self::PyIceberg { is_patched: false },
            Defect::TimeOfDay | Defect::ExcessScale | Defect::UnknownScale | Defect::WideScale => {
                self == Self::ClickHouse
            }
            Defect::UnknownPrecision => false,
            Defect::AmbiguousName => !self.distinguishes_case(),
            Defect::UuidBounds => matches!(self, Self::Java { .. }),
            Defect::AbsentDefault => self.is_java_before(1, 12),
            // Trino does not send its own version. Releases before 436 have Iceberg 1.4 or earlier.
            Defect::ReusedName | Defect::NarrowDecimal => self.is_java_before(1, 5),
        }
    }

    pub(super) fn distinguishes_case(self) -> bool {
        matches!(self, Self::PyIceberg { .. })
    }

    /// Trino requests every name in lowercase, and DuckDB requests the first listed schema that matches in any case.
    pub(super) fn matches_name(self, requested_name: &str, name: &str) -> bool {
        let folds_case = matches!(self, Self::Java { .. } | Self::Other);
        requested_name == name || folds_case && requested_name.to_lowercase() == name.to_lowercase()
    }

    pub(super) fn adapt_type(self, column_type: ColumnType) -> ColumnType {
        match (self, column_type) {
            (Self::ClickHouse, _) if is_rescaled_for_clickhouse(column_type) => {
                ColumnType::Decimal { precision: 76, scale: CLICKHOUSE_SCALE }
            }
            // ClickHouse shifts Iceberg's `timestamp` to the session's time zone, but reads Parquet's as UTC.
            (Self::ClickHouse, ColumnType::Timestamp) => ColumnType::TimestampTz,
            _ => column_type,
        }
    }

    /// Converts `value` to the type that `adapt_type` returns. That is exact in a column without an `ExcessScale`.
    pub(super) fn adapt_value(self, column_type: ColumnType, value: Value<'_>) -> Value<'_> {
        let divisor = match (column_type, self.adapt_type(column_type)) {
            (ColumnType::Decimal { scale, .. }, ColumnType::Decimal { scale: adapted_scale, .. }) => {
                10i128.pow((scale - adapted_scale).into())
            }
            _ => return value,
        };
        match value {
            Value::Int(mantissa) => Value::WideInt(i128::from(mantissa) / divisor),
            Value::WideInt(mantissa) => Value::WideInt(mantissa / divisor),
            _ => value,
        }
    }

    /// ClickHouse caches which row groups fail a condition, by table UUID, file and the condition's column names.
    pub(super) fn needs_uuid_per_schema(self) -> bool {
        self == Self::ClickHouse
    }

    /// For ORDER BY with LIMIT, DuckDB 2.0 skips files that tie on the first key, unless one file has no null counts.
    pub(super) fn needs_unknown_null_counts(self) -> bool {
        self == Self::Other
    }

    /// ClickHouse percent-decodes the locations in the catalog's reply, but not those in metadata files.
    pub(super) fn encode_location(self, location: &str) -> String {
        if self == Self::ClickHouse { location.replace('%', "%25") } else { location.to_owned() }
    }

    pub(super) fn accepts_several_credentials(self) -> bool {
        !self.is_java_before(1, 10)
    }
}
