//! The client's part in the wait-for graph that the page servers keep.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::identity;
use std::time::Duration;

use tokio::time::Instant;
use waterline_protocol::log::ReadPosition;
use waterline_protocol::page::{GetWaitEdges, GetWaitGraph, PageRequest, Participant, ReportWaits, WaitEdge};
use waterline_protocol::transport::Call;
use waterline_types::{Result, ShardId, ShardSet, TransactionId, error};

use super::{Client, Target};
use crate::request::LockWaits;

/// The callers ask again soon, so they do not wait for a failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a slow speculation looks for the holders that block it.
const HOLDER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long a speculation waits behind one holder, from the first poll that shows it.
const MAX_HOLDER_WAIT: Duration = HOLDER_POLL_INTERVAL;
/// How long it waits in a queue that advances. An expired waiter makes that advance more slowly, so the later waiters would reach
/// a short limit too, and the row would never recover. The log leader keeps only a few seconds of changes, and rejects older reads.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(1);

/// The last listing of the client's waits, which its slow speculations share.
pub(super) struct RecentWaits {
    request_time: Instant,
    reply_time: Instant,
    holders_by_waiter: BTreeMap<Participant, Vec<Participant>>,
}

impl RecentWaits {
    fn new(request_time: Instant, edges: Vec<WaitEdge>) -> Self {
        let mut holders_by_waiter = BTreeMap::<_, Vec<_>>::new();
        edges.into_iter().for_each(|edge| holders_by_waiter.entry(edge.waiter).or_default().push(edge.holder));
        Self { request_time, reply_time: Instant::now(), holders_by_waiter }
    }

    /// Returns the holders of the row, or without any, the other blockers. Those include earlier waiters, which stay the
    /// same while the queue advances.
    fn list_holders(&self, waiter: Participant) -> BTreeSet<Participant> {
        let iter_blockers = |waiter| self.holders_by_waiter.get(&waiter).into_iter().flatten().copied();
        let (rows, others): (BTreeSet<_>, _) =
            iter_blockers(waiter).partition(|blocker| matches!(blocker, Participant::Row { .. }));
        let row_holders: BTreeSet<_> = rows.into_iter().flat_map(iter_blockers).collect();
        if row_holders.is_empty() { others } else { row_holders }
    }
}

impl Client {
    async fn collect_edges<C>(
        &self,
        shards: ShardSet,
        request: C,
        get_edges: fn(C::Reply) -> Vec<WaitEdge>,
    ) -> Result<Vec<WaitEdge>>
    where
        C: Call<PageRequest> + Clone,
    {
        let mut edges = Vec::new();
        let accept_reply = |_: &ShardSet, reply| {
            edges.extend(get_edges(reply));
            Ok(())
        };
        let call = self.0.router.call_shards(shards, Target::LockOwner, |_| request.clone(), accept_reply);
        tokio::time::timeout(CALL_TIMEOUT, call)
            .await
            .map_err(|_| error!(Unavailable, "a lock owner did not answer within {CALL_TIMEOUT:?}"))??;
        Ok(edges)
    }

    async fn fetch_own_edges(&self) -> Result<Vec<WaitEdge>> {
        self.collect_edges(ShardSet::ALL, GetWaitEdges { session: self.0.session.get_id() }, identity).await
    }

    pub(crate) async fn fetch_wait_graph(&self) -> Result<Vec<WaitEdge>> {
        self.collect_edges(ShardSet::ALL, GetWaitGraph, |graph| graph.edges).await
    }

    /// Omits the waits of speculations, and those that await their position.
    pub(crate) async fn list_lock_waits(&self) -> Result<LockWaits> {
        let earlier_ids = self.0.session.list_exposed_transactions();
        let mut edges = self.fetch_own_edges().await?;
        // A transaction may have begun another wait meanwhile.
        let mut exposed_ids = self.0.session.list_exposed_transactions();
        exposed_ids.retain(|id, number| earlier_ids.get(id) == Some(number));
        edges.retain(|edge| !matches!(edge.waiter, Participant::Transaction(id) if !exposed_ids.contains_key(&id)));
        Ok(LockWaits { edges, transactions: self.0.session.list_transactions() })
    }

    /// Returns the elapsed time once the wait of `id` exceeds `MAX_HOLDER_WAIT` or `MAX_QUEUE_WAIT`.
    /// It does not return for a request that is
    /// only slow, as in a cold read or an overload.
    pub(crate) async fn detect_long_wait(&self, id: TransactionId) -> Duration {
        let (start_time, mut first_times) = (Instant::now(), BTreeMap::new());
        loop {
            let (holders, elapsed) = (self.poll_holders(id, start_time).await, start_time.elapsed());
            first_times.retain(|holder, _| holders.contains(holder));
            for holder in holders {
                let first_time = *first_times.entry(holder).or_insert(elapsed);
                if elapsed - first_time >= MAX_HOLDER_WAIT || elapsed >= MAX_QUEUE_WAIT {
                    return elapsed;
                }
            }
        }
    }

    /// Returns once an owner has queued the lock request that `id` has just made.
    pub(crate) async fn wait_until_blocked(&self, id: TransactionId) {
        let start_time = Instant::now();
        while self.poll_holders(id, start_time).await.is_empty() {}
    }

    /// Returns whether an owner has queued the lock request that the process `pid` made at `start_time`.
    pub async fn is_process_blocked(&self, pid: i32, start_time: Instant) -> bool {
        let transactions = self.0.session.list_transactions().into_iter();
        let polls =
            transactions.filter(|&(_, other_pid)| other_pid == pid).map(|(id, _)| self.poll_holders(id, start_time));
        futures::future::join_all(polls.collect::<Vec<_>>()).await.iter().any(|holders| !holders.is_empty())
    }

    /// Returns the holders that block `id` after `HOLDER_POLL_INTERVAL`, in a listing that began after `start_time`.
    async fn poll_holders(&self, id: TransactionId, start_time: Instant) -> BTreeSet<Participant> {
        tokio::time::sleep(HOLDER_POLL_INTERVAL).await;
        Box::pin(async {
            let mut recent = self.0.recent_waits.lock().await;
            let waits = match recent.take().filter(|waits| waits.reply_time.elapsed() < HOLDER_POLL_INTERVAL) {
                Some(waits) => waits,
                None => RecentWaits::new(Instant::now(), self.fetch_own_edges().await.unwrap_or_default()),
            };
            let waits = recent.insert(waits);
            if waits.request_time < start_time {
                BTreeSet::new()
            } else {
                waits.list_holders(Participant::Transaction(id))
            }
        })
        .await
    }

    /// Like `fetch_read_position`, but does not wait for a failover.
    pub(crate) async fn fetch_position_promptly(&self) -> Result<ReadPosition> {
        tokio::time::timeout(CALL_TIMEOUT, self.fetch_read_position())
            .await
            .map_err(|_| error!(Unavailable, "the log gave no read position within {CALL_TIMEOUT:?}"))?
    }

    /// One page server is enough, because they exchange their edges.
    pub(crate) async fn report_waits(&self, report: ReportWaits) -> Result<Vec<WaitEdge>> {
        self.collect_edges(ShardSet::from_iter([ShardId(0)]), report, identity).await
    }
}
