//! The quorum log: the one write path, and the coordinator of the other roles.
//!
//! [`node::LogNode`] is the whole protocol as a state machine. [`run`] connects it to sockets, a disk and a timer.

pub mod consensus;
pub mod control_section;
mod coordinator;
pub mod entry;
pub mod node;
mod server;
pub mod storage;

pub use server::{Feed, MAX_ENTRY_RECORD_COUNT, Subscribers, read_machine_identity, run, seed_directory};
