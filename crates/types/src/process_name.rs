//! The name of a compute node's process, in its sessions with the log and in the registry of nodes.
//!
//! DDL exempts by this name the processes that hold its locks, so the old and the new process of a moved node must not share it.
//! A restart keeps it, because a node must start while the log is too full to take a change of the registry.

pub fn format_process_name(node_name: &str, address: &str) -> String {
    format!("{node_name}@{address}")
}

/// Returns any other client's name unchanged.
pub fn get_node_name(process_name: &str) -> &str {
    process_name.split_once('@').map_or(process_name, |(node_name, _)| node_name)
}
