//! The local object store: one bucket behind the S3 protocol, with atomic and durable conditional puts, and with
//! latency and faults that tests inject. The other roles reach it only as they would reach S3.

mod access;
mod body;
mod faults;
mod multipart;
mod operations;
mod server;
mod storage;

use std::path::PathBuf;

pub use faults::{FaultAction, FaultRule, Faults, Latency};
pub use server::Server;

#[derive(Clone)]
pub struct AccessKey {
    pub id: String,
    pub secret: String,
}

#[derive(Clone)]
pub struct ServerOptions {
    pub data_directory: PathBuf,
    pub bucket: String,
    pub read_write_key: AccessKey,
    pub read_only_key: AccessKey,
    /// Added to every request; see [`Latency::with_default_tail`].
    pub latency_ms: u64,
}
