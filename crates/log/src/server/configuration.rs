//! What a log node takes from the cluster configuration, which it reads again whenever the file changes.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedSender;
use waterline_protocol::{ClusterConfig, NodeConfig, NodeContext, Role};

use super::Event;
use crate::consensus::ConsensusOptions;
use crate::node::{AdmissionOptions, CoordinatorOptions, DiskBudget, LockFreeOptions, NodeOptions, PageServerSite};
use crate::storage::StorageOptions;

const MAX_CACHE_BYTES: u64 = 64 << 20;
/// About a million rows of 100 bytes.
const MAX_ROW_CACHE_BYTES: u64 = 128 << 20;
/// Compression would be half of the driver's work. Below this size it takes less time than a change of thread.
const MAX_INLINE_ENTRY_BYTES: usize = 16 << 10;
/// Compressing this many commits by column takes 1.5 ms. Half as many take 4% more bytes each.
pub const MAX_ENTRY_RECORD_COUNT: usize = 384;
const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

pub(super) fn build_node_options(config: &ClusterConfig, node: &NodeConfig) -> NodeOptions {
    let disk_budget = config.iter_nodes(Role::Log).map(|node| node.disk_budget).fold(node.disk_budget, Ord::min);
    NodeOptions {
        consensus: ConsensusOptions {
            name: node.name.clone(),
            incarnation: rand::random_range(1..=u64::MAX),
            initial_members: config.iter_initial_log_members().map(|node| node.name.clone()).collect(),
            cache_bytes: (node.memory_budget.as_u64() / 8).min(MAX_CACHE_BYTES) as usize,
        },
        disk_budget: DiskBudget(disk_budget.as_u64()),
        admission: AdmissionOptions {
            max_delay_ms: config.settings.retry_timeout_ms / 3 * 2,
            max_lag_seconds: config.settings.max_tiering_lag_seconds.map(|seconds| seconds.get().into()),
        },
        coordinator: build_coordinator_options(config),
        max_inline_entry_bytes: MAX_INLINE_ENTRY_BYTES,
        max_entry_record_count: MAX_ENTRY_RECORD_COUNT,
        lock_free: LockFreeOptions {
            is_enabled: config.settings.lock_free_commits,
            row_cache_bytes: (node.memory_budget.as_u64() / 8).min(MAX_ROW_CACHE_BYTES) as usize,
        },
    }
}

pub(super) fn build_storage_options(config: &ClusterConfig, options: &NodeOptions) -> StorageOptions {
    StorageOptions {
        segment_bytes: options.disk_budget.get_segment_bytes(),
        max_spare_count: options.disk_budget.get_max_spare_count(),
        // Any standby may have become a member. The storage itself knows the entries that a sole member wrote.
        can_drop_damaged_entries: config.iter_nodes(Role::Log).count() > 1,
    }
}

pub(super) fn build_coordinator_options(config: &ClusterConfig) -> CoordinatorOptions {
    let to_site = |node: &NodeConfig| PageServerSite {
        name: node.name.clone(),
        zone: node.zone.clone(),
        address: node.address.clone(),
    };
    let singleton_nodes = config.iter_nodes(Role::Transcoder).chain(config.iter_nodes(Role::Metadata));
    CoordinatorOptions {
        page_servers: config.iter_nodes(Role::Pageserver).map(to_site).collect(),
        singleton_nodes: singleton_nodes.map(|node| node.name.clone()).collect(),
        session_timeout_ms: config.settings.session_timeout_ms,
        max_open_intent_bytes: config.get_max_staged_bytes(),
    }
}

/// Sends the configuration each time its text has changed and then stayed the same for one interval, so that a
/// half-written file does not remove nodes. Returns when the receiver is gone.
pub(super) async fn watch_config_file(context: NodeContext, events: UnboundedSender<Event>) {
    let Some(path) = context.config_path else { return };
    let (mut loaded_text, mut previous_text) = (None, None);
    while !events.is_closed() {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let text = tokio::fs::read(&path).await.ok();
        if text == previous_text && text != loaded_text {
            loaded_text.clone_from(&text);
            match tokio::task::block_in_place(|| ClusterConfig::load(&path)) {
                Ok(config) => drop(events.send(Event::Reconfigure(Arc::new(config)))),
                Err(error) => tracing::warn!("keeping the previous configuration: {error:#}"),
            }
        }
        previous_text = text;
    }
}
