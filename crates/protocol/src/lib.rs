//! Messages, transport and cluster configuration.

pub mod analytics;
pub mod batch;
pub mod changed_keys;
pub mod config;
pub mod log;
pub mod log_client;
pub mod node;
pub mod page;
pub mod singleton;
pub mod transport;

pub use config::{ClusterConfig, NodeConfig, Role};
pub use log_client::{LogClient, LogFeed};
pub use node::NodeContext;
