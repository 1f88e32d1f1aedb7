//! Assembles the wait-for graph from the lock tables and the reports of compute nodes, and breaks its cycles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use waterline_protocol::log::RelayWaitGraph;
use waterline_protocol::page::{GetWaitGraph, ReportWaits, WaitEdge, WaitGraph};
use waterline_types::{NodeName, Result, SessionId};

use crate::locks::{DeadlockDetector, EdgeCollector};
use crate::node::Node;
use crate::peers::PagePeer;
use crate::server::Server;

/// A deadlock is broken within two intervals, which is PostgreSQL's default `deadlock_timeout`. A report lasts for one,
/// so that an outdated one is never in two collections.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

struct Report {
    arrival_time: Instant,
    edges: Vec<WaitEdge>,
    victims: Vec<WaitEdge>,
}

/// The last report of each compute node.
#[derive(Default)]
pub struct WaitReports(BTreeMap<u32, Report>);

impl WaitReports {
    /// Returns the victims among the edges that it replaces.
    pub fn replace_report(&mut self, ReportWaits { node, edges }: ReportWaits) -> Vec<WaitEdge> {
        let previous = self.0.insert(node, Report { arrival_time: Instant::now(), edges, victims: Vec::new() });
        previous.map_or_else(Vec::new, |report| report.victims)
    }

    fn list_edges(&mut self) -> Vec<WaitEdge> {
        self.0.retain(|_, report| report.arrival_time.elapsed() < CHECK_INTERVAL);
        self.0.values().flat_map(|report| &report.edges).copied().collect()
    }

    fn record_victim(&mut self, victim: WaitEdge) {
        self.0
            .values_mut()
            .filter(|report| report.edges.contains(&victim))
            .for_each(|report| report.victims.push(victim));
    }
}

impl Server {
    /// Holds the lock table for one short step at a time. Runs on the background runtime.
    pub async fn list_wait_edges(self: &Arc<Self>, session: Option<SessionId>) -> Vec<WaitEdge> {
        let mut collector = EdgeCollector::new(session);
        while !self.update_locks(|locks| collector.collect_step(locks)) {
            tokio::task::yield_now().await;
        }
        collector.into_edges()
    }

    pub async fn build_wait_graph(self: &Arc<Self>) -> WaitGraph {
        let epochs = self.update_locks(|locks| locks.list_owned_epochs());
        let mut edges = self.list_wait_edges(None).await;
        edges.extend(self.wait_reports.lock().list_edges());
        WaitGraph { epochs, edges }
    }
}

/// Falls back on the log leader. A server that does not answer the leader either loses its shards, and its waiters with them.
async fn fetch_wait_graph(node: &Node, name: &NodeName, peer: &PagePeer) -> Option<WaitGraph> {
    if let Ok(graph) = peer.call_with_timeout(&GetWaitGraph, CHECK_INTERVAL).await {
        return Some(graph);
    }
    let request = RelayWaitGraph { server: name.clone(), timeout: CHECK_INTERVAL };
    node.log.call_leader_with_timeout(&request, CHECK_INTERVAL).await.ok()?
}

pub async fn detect_deadlocks(node: Arc<Node>, server: Arc<Server>) -> Result<()> {
    let mut detector = DeadlockDetector::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let mut graphs = vec![server.build_wait_graph().await];
        if !graphs[0].edges.is_empty() {
            let peers = node.peers.list_peers();
            let calls = peers.iter().map(|(name, peer)| fetch_wait_graph(&node, name, peer));
            graphs.extend(futures::future::join_all(calls).await.into_iter().flatten());
        }
        detector.add_collection(graphs);
        // The layout is fetched only if there is a cycle to confirm.
        if !detector.find_victims(|_, _| true).is_empty()
            && let Ok(Ok(layout)) = tokio::time::timeout(CHECK_INTERVAL, node.fetch_current_layout()).await
        {
            for victim in detector.find_victims(|shard, epoch| layout.shards[shard.to_index()].epoch == epoch) {
                server.update_locks(|locks| locks.fail_deadlock_victim(&victim));
                server.wait_reports.lock().record_victim(victim);
            }
        }
    }
}
