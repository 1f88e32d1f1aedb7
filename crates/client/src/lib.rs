//! Transactions, routing, retries and scans: the public Rust API of the storage layer.

pub mod gateway;
pub mod request;
mod row_batch;
mod transaction;
mod write_set;

pub use request::{Storage, WaitPolicy};
pub use row_batch::{CommandId, Origin, Row, RowBatch, RowRef};
pub use transaction::{Savepoint, Scan, ScanOptions, Snapshot, Transaction, Violation};
pub use waterline_protocol::log::ReadPosition;
pub use waterline_protocol::page::LockMode;
