//! The simulated processes.

pub mod client;
pub mod log_node;
pub mod page_server;
pub mod tiering;
