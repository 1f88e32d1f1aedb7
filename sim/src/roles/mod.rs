//! The simulated processes.

pub mod client;
pub mod log_node;
pub mod page_server;
mod row_store;
pub mod tiering;
