//! Assembles the wait-for graph from the lock tables and the reports of compute nodes, and breaks its cycles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use waterline_protocol::page::{GetWaitEdges, Participant, ReportWaits, WaitEdge};
use waterline_types::Result;

use crate::locks::DeadlockDetector;
use crate::node::Node;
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
    pub fn list_wait_edges(self: &Arc<Self>, request: GetWaitEdges) -> Vec<WaitEdge> {
        let mut edges = self.update_locks(|locks| locks.list_wait_edges());
        match request.session {
            Some(session) => {
                edges.retain(|edge| matches!(edge.waiter, Participant::Transaction(id) if id.session == session))
            }
            None => edges.extend(self.wait_reports.lock().list_edges()),
        }
        edges
    }
}

pub async fn detect_deadlocks(node: Arc<Node>, server: Arc<Server>) -> Result<()> {
    let (peers, request) = (node.connect_to_peers(), GetWaitEdges { session: None });
    let mut detector = DeadlockDetector::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let mut edges = server.list_wait_edges(request);
        if !edges.is_empty() {
            // A server that does not answer loses its shards, and its waiters with them.
            let calls = peers.iter().map(|peer| peer.call_with_timeout(&request, CHECK_INTERVAL));
            edges.extend(futures::future::join_all(calls).await.into_iter().flatten().flatten());
        }
        for victim in detector.find_victims(edges) {
            server.update_locks(|locks| locks.fail_deadlock_victim(&victim));
            server.wait_reports.lock().record_victim(victim);
        }
    }
}
