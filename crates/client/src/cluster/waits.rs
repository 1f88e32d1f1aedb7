//! The client's part in the wait-for graph that the page servers keep.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use waterline_protocol::page::{GetWaitEdges, PageRequest, Participant, ReportWaits, WaitEdge};
use waterline_protocol::transport::Call;
use waterline_types::{Result, ShardId, ShardSet, TransactionId, error};

use super::{Client, Target};
use crate::request::LockWaits;

/// The callers ask again soon, so they do not wait for a failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The waiters of a hot row need hand-overs and therefore their speculations, so this exceeds their usual wait.
const SPECULATIVE_WAIT_TIMEOUT: Duration = Duration::from_millis(100);

/// The waiters in the last listing, which the client's slow speculations share.
pub(super) struct RecentWaiters {
    reply_time: Instant,
    waiters: BTreeSet<Participant>,
}

impl Client {
    async fn collect_edges<C>(&self, shards: ShardSet, request: C) -> Result<Vec<WaitEdge>>
    where
        C: Call<PageRequest, Reply = Vec<WaitEdge>> + Clone,
    {
        let mut edges = Vec::new();
        let accept_reply = |_: &ShardSet, reply| {
            edges.extend(reply);
            Ok(())
        };
        let call = self.0.router.call_shards(shards, Target::LockOwner, |_| request.clone(), accept_reply);
        tokio::time::timeout(CALL_TIMEOUT, call)
            .await
            .map_err(|_| error!(Unavailable, "a lock owner did not answer within {CALL_TIMEOUT:?}"))??;
        Ok(edges)
    }

    async fn fetch_own_edges(&self) -> Result<Vec<WaitEdge>> {
        self.collect_edges(ShardSet::ALL, GetWaitEdges { session: self.0.session.get_id() }).await
    }

    /// Omits the waits of speculations.
    pub(crate) async fn list_lock_waits(&self) -> Result<LockWaits> {
        let exposed_ids = self.0.session.list_exposed_transactions();
        let mut edges = self.fetch_own_edges().await?;
        edges.retain(|edge| !matches!(edge.waiter, Participant::Transaction(id) if !exposed_ids.contains(&id)));
        Ok(LockWaits { edges, transactions: self.0.session.list_transactions() })
    }

    /// Returns the elapsed time once it exceeds `SPECULATIVE_WAIT_TIMEOUT` and `id` waits for a lock. It does not return
    /// for a request that is only slow, as in a cold read or an overload.
    pub(crate) async fn detect_long_wait(&self, id: TransactionId) -> Duration {
        let start_time = Instant::now();
        loop {
            tokio::time::sleep(SPECULATIVE_WAIT_TIMEOUT).await;
            if Box::pin(self.is_waiting_for_lock(id)).await {
                return start_time.elapsed();
            }
        }
    }

    async fn is_waiting_for_lock(&self, id: TransactionId) -> bool {
        let mut recent = self.0.recent_waiters.lock().await;
        if recent.as_ref().is_none_or(|recent| recent.reply_time.elapsed() > SPECULATIVE_WAIT_TIMEOUT / 2) {
            let waiters = self.fetch_own_edges().await.iter().flatten().map(|edge| edge.waiter).collect();
            *recent = Some(RecentWaiters { reply_time: Instant::now(), waiters });
        }
        recent.as_ref().is_some_and(|recent| recent.waiters.contains(&Participant::Transaction(id)))
    }

    /// One page server is enough, because they exchange their edges.
    pub(crate) async fn report_waits(&self, report: ReportWaits) -> Result<Vec<WaitEdge>> {
        self.collect_edges(ShardSet::from_iter([ShardId(0)]), report).await
    }
}
