//! Divides a node's memory and disk budgets among the parts of the page server.

use waterline_protocol::{ClusterConfig, NodeConfig, Role};

use crate::locks::LockLimits;
use crate::store::StoreOptions;

const MIB: u64 = 1024 * 1024;
/// The memory that does not scale with the budget: code, thread stacks, connections and the allocator's free pages.
const FIXED_MEMORY_BYTES: u64 = 192 * MIB;
/// Replay pauses while this many frozen memory tables wait for a flush.
const MAX_FROZEN_TABLE_COUNT: u64 = 3;
/// A key hash and a request number, in a hash map that has just grown.
const KEY_HASH_BYTES: u64 = 30;
/// A cold read of a row holds a page of each column until the last one arrives.
const COLD_READ_BYTES: u64 = MIB / 2;
const MIN_COLD_READ_COUNT: u64 = 32;
/// More queued replies would delay the replies to probes on the same connection.
const MAX_REPLY_BYTES: u64 = 64 * MIB;
/// The shares of the disk budget at which eviction starts. The rest is for merges and for untiered data.
const EVICTION_SHARES: std::ops::Range<f64> = 0.64..0.70;

#[derive(Clone, Debug)]
pub struct Budget {
    pub store: StoreOptions,
    pub locks: LockLimits,
    pub max_unflushed_bytes: u64,
    pub column_cache_bytes: u64,
    pub column_disk_bytes: u64,
    /// The limit on concurrent cold reads that return rows.
    pub max_cold_read_count: usize,
    /// The limit on the rows of large replies from the layers, and separately on those from the column files.
    pub max_reply_bytes: u64,
}

impl Budget {
    /// The shares add up to 15/16 of the divisible memory. The rest is for requests and replies.
    pub fn for_node(config: &ClusterConfig, node: &NodeConfig) -> Self {
        let (memory_bytes, disk_bytes) = (node.memory_budget.as_u64(), node.disk_budget.as_u64());
        let memory_bytes = memory_bytes - FIXED_MEMORY_BYTES.min(memory_bytes / 2);
        let memory_table_bytes = (memory_bytes / 16).min(disk_bytes / 16).min(512 * MIB);
        let column_disk_bytes = disk_bytes / 8;
        let layer_bytes = disk_bytes - column_disk_bytes;
        Self {
            store: StoreOptions {
                directory: node.data_directory.join("layers"),
                disk_budget_bytes: layer_bytes,
                eviction_bytes: (layer_bytes as f64 * get_eviction_share(config, node)) as u64,
                max_resident_bytes: layer_bytes / 100 * u64::from(config.settings.resident_disk_percent),
                memory_table_bytes,
                page_cache_bytes: memory_bytes / 4,
                index_budget_bytes: memory_bytes / 8,
            },
            locks: LockLimits {
                escalation_row_count: 8192,
                max_key_hash_count: (memory_bytes / 16 / KEY_HASH_BYTES) as usize,
                max_row_waiter_count: config.settings.max_row_waiters.get(),
            },
            max_unflushed_bytes: MAX_FROZEN_TABLE_COUNT * memory_table_bytes,
            column_cache_bytes: memory_bytes / 8,
            column_disk_bytes,
            max_cold_read_count: (memory_bytes / 8 / COLD_READ_BYTES).max(MIN_COLD_READ_COUNT) as usize,
            max_reply_bytes: (memory_bytes / 16).min(MAX_REPLY_BYTES),
        }
    }
}

/// Replicas fill their disks at the same rate. Different thresholds, spread over the size of a layer, keep them from
/// evicting the same rows at the same time.
fn get_eviction_share(config: &ClusterConfig, node: &NodeConfig) -> f64 {
    let server_count = config.iter_nodes(Role::Pageserver).count().max(1);
    let server_index = config.iter_nodes(Role::Pageserver).position(|server| server.name == node.name).unwrap_or(0);
    // A refresh writes a second copy of the resident tables.
    let max_share = EVICTION_SHARES.end.min(0.95 - f64::from(config.settings.resident_disk_percent) / 100.0);
    max_share - (EVICTION_SHARES.end - EVICTION_SHARES.start) * server_index as f64 / server_count as f64
}
