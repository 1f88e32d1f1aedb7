//! Sends the contents of the [`LockRegistry`](super::LockRegistry) to new lock owners.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use waterline_protocol::page::{EndTransactions, PageRequest};
use waterline_protocol::transport::Peer;
use waterline_types::{NodeName, ShardSet, TransactionId};

use super::read_index::ReadIndex;
use super::{Router, Session, Target};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Reports to `owner` whenever it gets a shard. It waits for the report even if the session holds no lock.
pub(super) async fn send_lock_reports(session: Arc<Session>, owner: NodeName, peer: Arc<Peer<PageRequest>>) {
    let registry = &session.lock_registry;
    loop {
        let epoch_changed = registry.epoch_changed.notified();
        let mut retry_interval = MIN_RETRY_INTERVAL;
        while let Some(report) = registry.build_report(session.get_id(), &owner) {
            let reply = peer.call(&report).await.unwrap_or_default();
            registry.apply_reply(&reply);
            if reply.epochs.len() < report.changes.len() {
                tokio::time::sleep(retry_interval).await;
                retry_interval = MAX_RETRY_INTERVAL.min(2 * retry_interval);
            }
        }
        epoch_changed.await;
    }
}

/// A reported transaction may have been decided by a record that the new owner never replayed.
///
/// Each batch is retried separately, so that an unreachable owner does not delay the later batches for the other owners.
pub(super) async fn send_ended_transactions(router: Arc<Router>, read_index: Arc<ReadIndex>) {
    let (registry, mut batches) = (router.get_lock_registry(), FuturesUnordered::new());
    loop {
        tokio::select! {
            biased;
            () = registry.transaction_ended.notified() => {
                batches.push(send_batch(&router, &read_index, registry.take_ended_transactions()));
            }
            Some(()) = batches.next() => {}
        }
    }
}

async fn send_batch(router: &Router, read_index: &ReadIndex, transactions: Vec<TransactionId>) {
    let send_request = async || {
        let min_lsn = read_index.fetch_position().await?.lsn;
        let build_request = |_: &ShardSet| EndTransactions { transactions: transactions.clone(), min_lsn };
        router.call_shards(ShardSet::ALL, Target::LockOwner, build_request, |_, ()| Ok(())).await
    };
    while !transactions.is_empty() && send_request().await.is_err() {
        tokio::time::sleep(MAX_RETRY_INTERVAL).await;
    }
}
