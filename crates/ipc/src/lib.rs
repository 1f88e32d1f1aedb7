//! The messages between PostgreSQL's backends and their node's gateway, and the shared memory that carries them.
//!
//! Each backend has a blocking [`Connection`]. A Unix socket controls access by its permissions, carries the descriptors
//! of the shared memory, and shows each side when the other has ended.

pub mod block_table;
mod clock;
mod connection;
pub mod control;
pub mod disk_usage;
pub mod dispatch;
pub mod dispatch_queue;
pub mod doorbell;
pub mod frame;
pub mod lexer;
pub mod mailbox;
pub mod notifications;
pub mod read_plan;
pub mod sessions;
pub mod table_counts;

pub use clock::{get_monotonic_ns, get_uptime_ms};
pub use connection::{Connection, block_on};
