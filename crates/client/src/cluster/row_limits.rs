//! The sizes of a single row that the nodes' budgets allow.

use waterline_protocol::config::LOG_LIMIT_PERCENT;
use waterline_protocol::{ClusterConfig, Role};
use waterline_types::{Result, error};

/// A compactor holds about twelve copies of a wide row, and the other roles fewer.
const MEMORY_BYTES_PER_ROW_BYTE: u64 = 16;
const WHOLE_ROW_ROLES: [Role; 4] = [Role::Compute, Role::Pageserver, Role::Transcoder, Role::Compactor];

pub(crate) struct RowLimits {
    memory_limit_bytes: u64,
    log_limit_bytes: u64,
}

impl RowLimits {
    pub fn new(config: &ClusterConfig) -> Self {
        let nodes = config.nodes.iter().filter(|node| WHOLE_ROW_ROLES.contains(&node.role));
        let memory_bytes = nodes.map(|node| node.memory_budget.as_u64()).min().unwrap_or(u64::MAX);
        let log_bytes = config.iter_nodes(Role::Log).map(|node| node.disk_budget.as_u64()).min().unwrap_or(u64::MAX);
        Self {
            memory_limit_bytes: memory_bytes / MEMORY_BYTES_PER_ROW_BYTE,
            log_limit_bytes: log_bytes / 100 * LOG_LIMIT_PERCENT,
        }
    }

    pub fn check_size(&self, row_bytes: u64) -> Result<()> {
        if row_bytes > self.memory_limit_bytes {
            return Err(error!(
                LimitExceeded,
                "a row of {row_bytes} bytes exceeds the limit of {} bytes, which is 1/{MEMORY_BYTES_PER_ROW_BYTE} of \
                 the smallest memory_budget of the compute nodes, page servers, transcoders and compactors",
                self.memory_limit_bytes
            ));
        }
        if row_bytes > self.log_limit_bytes {
            return Err(error!(
                DiskFull,
                "the disk budget of the log is too small for the writes: a row has {row_bytes} bytes"
            ));
        }
        Ok(())
    }
}
