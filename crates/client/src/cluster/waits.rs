//! The client's part in the wait-for graph that the page servers keep.

use std::time::Duration;

use waterline_protocol::page::{GetWaitEdges, PageRequest, ReportWaits, WaitEdge};
use waterline_protocol::transport::Call;
use waterline_types::{Result, ShardId, ShardSet, error};

use super::{Client, Target};
use crate::request::LockWaits;

/// The callers ask again soon, so they do not wait for a failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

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

    pub(crate) async fn list_lock_waits(&self) -> Result<LockWaits> {
        let edges = self.collect_edges(ShardSet::ALL, GetWaitEdges { session: self.0.session.get_id() }).await?;
        Ok(LockWaits { edges, transactions: self.0.session.list_transactions() })
    }

    /// One page server is enough, because they exchange their edges.
    pub(crate) async fn report_waits(&self, report: ReportWaits) -> Result<Vec<WaitEdge>> {
        self.collect_edges(ShardSet::from_iter([ShardId(0)]), report).await
    }
}
