//! The errors of binding and evaluating SQL.

use std::fmt;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// PostgreSQL fails too.
    Invalid,
    /// PostgreSQL may have an answer. The message is the name of the construct.
    Unsupported,
    LimitExceeded,
}

#[derive(Clone, Debug)]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            ErrorKind::Unsupported => write!(formatter, "not supported by the query server: {}", self.message),
            ErrorKind::LimitExceeded => write!(formatter, "query server limit exceeded: {}", self.message),
            ErrorKind::Invalid => formatter.write_str(&self.message),
        }
    }
}

impl std::error::Error for Error {}

/// Builds an [`Error`] from an [`ErrorKind`] and format arguments.
#[macro_export]
macro_rules! sql_error {
    ($kind:ident, $($argument:tt)+) => {
        $crate::Error { kind: $crate::ErrorKind::$kind, message: format!($($argument)+) }
    };
}

/// Returns a [`sql_error`] from the enclosing function.
#[macro_export]
macro_rules! bail {
    ($($argument:tt)+) => {
        return Err($crate::sql_error!($($argument)+).into())
    };
}
