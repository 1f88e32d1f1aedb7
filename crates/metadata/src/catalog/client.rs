//! What the catalog must know of the Iceberg library that sends a request.

use axum::http::HeaderMap;

use super::defects::Defect;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientLibrary {
    /// Spark, Trino and Flink. The version is major and minor, or zero if it is unknown.
    Java {
        version: (u32, u32),
    },
    PyIceberg,
    Other,
}

impl ClientLibrary {
    pub(super) fn from_headers(headers: &HeaderMap) -> Self {
        let text = headers.get("x-client-version").and_then(|value| value.to_str().ok()).unwrap_or_default();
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
            Defect::AmbiguousName => !self.distinguishes_case(),
            Defect::UuidBounds => matches!(self, Self::Java { .. }),
            Defect::AbsentDefault => self.is_java_before(1, 12),
            // Trino does not send its own version. Releases before 436 have Iceberg 1.4 or earlier.
            Defect::ReusedName => self.is_java_before(1, 5),
        }
    }

    pub(super) fn distinguishes_case(self) -> bool {
        self == Self::PyIceberg
    }

    pub(super) fn accepts_several_credentials(self) -> bool {
        !self.is_java_before(1, 10)
    }
}
