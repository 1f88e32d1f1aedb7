//! Errors between storage, DataFusion and gRPC.

use datafusion::error::DataFusionError;
use tonic::{Code, Status};
use waterline_types::{Error, ErrorKind};

pub fn wrap_error(error: impl std::error::Error + Send + Sync + 'static) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

fn find_storage_error(error: &DataFusionError) -> Option<&Error> {
    if let DataFusionError::External(source) = error.find_root() { source.downcast_ref() } else { None }
}

/// Returns whether `error` is due to the state of other nodes, not to the statement or the rows.
pub fn is_transient_error(error: &DataFusionError) -> bool {
    find_storage_error(error).is_some_and(|error| {
        use ErrorKind::*;
        !matches!(
            error.kind,
            BelowHorizon | SnapshotTooOld | InvalidInput | Unsupported | LimitExceeded | Corrupt | Internal
        )
    })
}

/// Returns a description without the values of any row.
pub fn describe_error_kind(error: &DataFusionError) -> String {
    match (find_storage_error(error), error.find_root()) {
        (Some(error), _) => format!("{:?}", error.kind),
        (_, DataFusionError::ResourcesExhausted(message) | DataFusionError::Internal(message)) => message.clone(),
        _ => "an expression has failed".to_owned(),
    }
}

pub fn convert_to_status(error: DataFusionError) -> Status {
    let root = error.find_root();
    if let Some(Error { kind, message }) = find_storage_error(&error) {
        let code = match kind {
            ErrorKind::SnapshotTooOld => Code::OutOfRange,
            ErrorKind::InvalidInput => Code::InvalidArgument,
            ErrorKind::Unsupported => Code::Unimplemented,
            ErrorKind::LimitExceeded | ErrorKind::DiskFull => Code::ResourceExhausted,
            ErrorKind::Corrupt => Code::DataLoss,
            ErrorKind::Internal => Code::Internal,
            _ => Code::Unavailable,
        };
        return Status::new(code, message);
    }
    let sql_error = if let DataFusionError::External(source) = root {
        source.downcast_ref::<waterline_scalar::Error>()
    } else {
        None
    };
    let code = match (sql_error.map(|error| error.kind), root) {
        (Some(waterline_scalar::ErrorKind::LimitExceeded), _) | (_, DataFusionError::ResourcesExhausted(_)) => {
            Code::ResourceExhausted
        }
        (Some(waterline_scalar::ErrorKind::Unsupported), _) => Code::Unimplemented,
        (Some(waterline_scalar::ErrorKind::Invalid), _) => Code::InvalidArgument,
        // The binder has checked the statement, so DataFusion has no reason to reject it.
        (None, _) => Code::Internal,
    };
    // The message travels in an HTTP/2 header, which clients limit to a few kilobytes after percent-encoding.
    let message = sql_error.map_or_else(|| error.strip_backtrace(), ToString::to_string);
    Status::new(code, &message[..message.floor_char_boundary(2000)])
}
