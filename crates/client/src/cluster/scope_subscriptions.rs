//! Keeps the subscription to the log's changed scopes in step with the ranges that the row cache holds.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::Instant;
use waterline_protocol::LogClient;
use waterline_protocol::key_scopes::ScopeKind;
use waterline_protocol::log::GetControlState;
use waterline_transaction::row_cache::{REVIEW_INTERVAL, RowCacheWriter};
use waterline_types::ClusterVersion;

const VERSION_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// Sends each new list of kinds. Below cluster version 6 it sends none, so any write to a table invalidates all its ranges.
pub(super) async fn review_subscriptions(
    cache: Arc<RowCacheWriter>,
    log: Arc<LogClient>,
    sender: mpsc::Sender<Vec<ScopeKind>>,
) {
    let hit_counter = metrics::counter!("waterline_client_range_cache_hits_total");
    let subscription_gauge = metrics::gauge!("waterline_client_range_subscriptions");
    // It is `None` once the log is known to accept subscriptions.
    let mut next_version_check = Some(Instant::now());
    let mut sent_kinds = Vec::new();
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let kinds = cache.review_subscriptions();
        hit_counter.absolute(cache.count_range_hits());
        if !kinds.is_empty()
            && next_version_check.is_some_and(|time| time <= Instant::now())
            && let Ok(state) = log.call_leader(&GetControlState).await
        {
            next_version_check = (state.version < ClusterVersion::V6).then(|| Instant::now() + VERSION_POLL_INTERVAL);
            if next_version_check.is_none() {
                cache.cache.enable_scope_validation();
            }
        }
        if next_version_check.is_none() && kinds != sent_kinds && sender.try_send(kinds.clone()).is_ok() {
            subscription_gauge.set(kinds.len() as f64);
            sent_kinds = kinds;
        }
    }
}
