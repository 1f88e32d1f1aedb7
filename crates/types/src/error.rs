//! The error type that crosses process boundaries.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Kinds are grouped by what the caller does next. The wire encoding is the variant index: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The node is unreachable or cannot serve yet. Retry, possibly on another node.
    Unavailable,
    /// The node is not the leader, lock owner or replica for the request. Refresh the routing and retry.
    WrongNode,
    /// The page server has evicted the requested position. Read the column files.
    BelowHorizon,
    /// The requested records were truncated from the log. Restart from the manifest.
    LogTruncated,
    /// The transaction did not commit and can be run again.
    SerializationFailure,
    /// The transaction was chosen as the victim of a deadlock.
    Deadlock,
    /// The lock is held by another transaction and the request did not wait.
    LockNotAvailable,
    /// The caller canceled the request.
    Canceled,
    /// The log has fenced the session. None of its undecided transactions can commit.
    SessionFenced,
    /// A commit was submitted and may or may not have taken effect.
    OutcomeUnknown,
    /// A disk budget is exhausted.
    DiskFull,
    /// The position is below the retention floor.
    SnapshotTooOld,
    /// The newest analytics position is older than the staleness limit.
    Stale,
    /// The object store failed or timed out.
    ObjectStore,
    /// A local file operation failed.
    Io,
    /// Stored or received bytes failed validation.
    Corrupt,
    UniqueViolation,
    SequenceExhausted,
    LimitExceeded,
    InvalidInput,
    Unsupported,
    Unauthorized,
    Internal,
    /// Another transaction inserts or deletes the key, and the lock request was not to wait for that.
    KeyInTransition,
    /// A bounded queue is full. The transaction did not commit, and can be run again after a delay.
    Overloaded,
    /// The bucket holds the history of another cluster.
    WrongCluster,
    /// The bucket holds a cluster that was restored from this one, which therefore serves no transactions.
    ClusterFenced,
    /// A commit names a lock epoch that has ended. The transaction is still undecided.
    StaleEpoch,
}

impl ErrorKind {
    /// Returns the SQLSTATE that PostgreSQL clients receive.
    pub fn get_sqlstate(self) -> &'static str {
        match self {
            Self::Unavailable | Self::WrongNode | Self::Stale | Self::WrongCluster | Self::ClusterFenced => "58000",
            Self::SerializationFailure | Self::SessionFenced | Self::StaleEpoch | Self::Overloaded => "40001",
            Self::Deadlock => "40P01",
            Self::LockNotAvailable | Self::KeyInTransition => "55P03",
            Self::Canceled => "57014",
            Self::OutcomeUnknown => "08007",
            Self::DiskFull => "53100",
            Self::SnapshotTooOld | Self::BelowHorizon | Self::LogTruncated => "72000",
            Self::ObjectStore | Self::Io => "58030",
            Self::Corrupt => "XX001",
            Self::UniqueViolation => "23505",
            Self::SequenceExhausted => "2200H",
            Self::LimitExceeded => "54000",
            Self::InvalidInput => "22023",
            Self::Unsupported => "0A000",
            Self::Unauthorized => "28000",
            Self::Internal => "XX000",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }

    /// Returns whether another node, or a later attempt, may serve the request. One node that refuses the cluster's
    /// secret is misconfigured, and must not fail a request that the others can serve.
    pub fn is_retryable(&self) -> bool {
        matches!(self.kind, ErrorKind::Unavailable | ErrorKind::WrongNode | ErrorKind::Unauthorized)
    }
}

/// Builds an [`Error`] from a kind and format arguments: `error!(Corrupt, "page {index} is truncated")`.
#[macro_export]
macro_rules! error {
    ($kind:ident, $($argument:tt)+) => {
        $crate::Error::new($crate::ErrorKind::$kind, format!($($argument)+))
    };
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        let is_full = matches!(error.kind(), std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded);
        Self::new(if is_full { ErrorKind::DiskFull } else { ErrorKind::Io }, error.to_string())
    }
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Self {
        Self::new(ErrorKind::Corrupt, format!("malformed encoding: {error}"))
    }
}
