//! Errors between storage, DataFusion and gRPC.

use datafusion::error::DataFusionError;
use tonic::{Code, Status};
use waterline_types::{Error, ErrorKind};

pub fn wrap_storage_error(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn convert_to_status(error: DataFusionError) -> Status {
    let root = error.find_root();
    if let DataFusionError::External(source) = root
        && let Some(Error { kind, message }) = source.downcast_ref()
    {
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
    let code = match root {
        DataFusionError::ResourcesExhausted(_) => Code::ResourceExhausted,
        DataFusionError::NotImplemented(_) => Code::Unimplemented,
        DataFusionError::Internal(_) | DataFusionError::IoError(_) | DataFusionError::ExecutionJoin(_) => {
            Code::Internal
        }
        _ => Code::InvalidArgument,
    };
    // The message travels in an HTTP/2 header, which clients limit to a few kilobytes after percent-encoding.
    let message = error.strip_backtrace();
    Status::new(code, &message[..message.floor_char_boundary(2000)])
}
