//! What the catalog must know of the Iceberg library that sends a request.

use axum::http::HeaderMap;
use waterline_types::ColumnType;

use super::defects::Defect;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientLibrary {
    /// Spark, Trino and Flink. The version is major and minor, or zero if it is unknown.
    Java {
        version: (u32, u32),
    },
    PyIceberg,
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
            return if text.starts_with("PyIceberg") { Self::PyIceberg } else { Self::Other };
        };
        let mut numbers = version.split('.').map_while(|number| number.parse().ok());
        Self::Java { version: numbers.next().zip(numbers.next()).unwrap_or_default() }
    }

    fn is_java_before(self, major: u32, minor: u32) -> bool {
        matches!(self, Self::Java { version } if version < (major, minor))
    }

    pub(super) fn is_affected_by(self, defect: Defect) -> bool {
        match defect {
            Defect::UnrepresentableValue | Defect::OutdatedEncoding | Defect::InexpressibleDefault => true,
            Defect::UnknownPrecision => false,
            Defect::AmbiguousName => !self.distinguishes_case(),
            Defect::UuidBounds => matches!(self, Self::Java { .. }),
            Defect::AbsentDefault => self.is_java_before(1, 12),
            // Trino does not send its own version. Releases before 436 have Iceberg 1.4 or earlier.
            Defect::ReusedName | Defect::NarrowDecimal => self.is_java_before(1, 5),
        }
    }

    pub(super) fn distinguishes_case(self) -> bool {
        self == Self::PyIceberg
    }

    /// Trino requests every name in lowercase, and DuckDB requests the first listed schema that matches in any case.
    pub(super) fn matches_name(self, requested_name: &str, name: &str) -> bool {
        let folds_case = matches!(self, Self::Java { .. } | Self::Other);
        requested_name == name || folds_case && requested_name.to_lowercase() == name.to_lowercase()
    }

    /// To divide an integer by a decimal, ClickHouse multiplies it by 10^(2 * scale), and checks for overflow only up
    /// to a precision of 18. From a scale of 10, a 64-bit dividend needs its 256-bit decimal.
    pub(super) fn adapt_type(self, column_type: ColumnType) -> ColumnType {
        match (self, column_type) {
            (Self::ClickHouse, ColumnType::Decimal { precision: 19.., scale: scale @ 10.. }) => {
                ColumnType::Decimal { precision: 76, scale }
            }
            _ => column_type,
        }
    }

    /// ClickHouse percent-decodes the locations in the catalog's reply, but not those in metadata files.
    pub(super) fn encode_location(self, location: &str) -> String {
        if self == Self::ClickHouse { location.replace('%', "%25") } else { location.to_owned() }
    }

    pub(super) fn accepts_several_credentials(self) -> bool {
        !self.is_java_before(1, 10)
    }
}
