//! Detects that a node cannot use the object store, even while it sends no other request.

use std::sync::Arc;
use std::time::Duration;

use object_store::{ObjectStore, ObjectStoreExt};
use waterline_protocol::{NodeContext, Role};

use crate::status::{OBJECT_STORE_REACHABLE_METRIC, StatusClient};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// No object has this key, so the expected answer is 404.
const PROBE_KEY: &str = "probe";

pub async fn probe_object_store(context: NodeContext, store: Arc<dyn ObjectStore>) {
    let mut has_failed = false;
    loop {
        let result = tokio::time::timeout(PROBE_TIMEOUT, store.head(&PROBE_KEY.into())).await;
        let is_failure = !matches!(result, Ok(Ok(_) | Err(object_store::Error::NotFound { .. })));
        // One failure may only mean that this process was paused.
        let is_unreachable = std::mem::replace(&mut has_failed, is_failure) && is_failure;
        metrics::gauge!(OBJECT_STORE_REACHABLE_METRIC).set(u8::from(!is_unreachable));
        context.status.lock().lacks_object_store = is_unreachable;
        if matches!(context.node.role, Role::Compute | Role::Query) {
            // In an outage of the store itself, these nodes still serve hot rows.
            let should_avoid = is_unreachable && has_working_peer(&context).await;
            context.status.lock().refuses_clients = should_avoid;
        }
        tokio::time::sleep(if has_failed { RETRY_INTERVAL } else { PROBE_INTERVAL }).await;
    }
}

/// Returns whether another node of the same role is ready and has reached the object store in its last probe.
async fn has_working_peer(context: &NodeContext) -> bool {
    let config = context.reload_config();
    let Ok(client) = StatusClient::new(&config) else { return false };
    let peers: Vec<_> = config.iter_nodes(context.node.role).filter(|node| node.name != context.node.name).collect();
    let mut reports = client.fetch_reports(peers).await.into_iter().flatten();
    reports.any(|report| report.status.is_ready && report.metrics.get(OBJECT_STORE_REACHABLE_METRIC) == Some(&1.0))
}
