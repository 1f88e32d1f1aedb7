//! Probes every log node with the client's [`HealthReport`].

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use waterline_types::{NodeName, Result};

use super::LogClient;
use crate::health::{HealthReport, Latencies, LatencyProbe, ListBrokenLinks, PROBE_TIMEOUT};

/// How often the directory is checked for added log nodes.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);

impl LogClient {
    /// Never returns. The probes have their own connections, where no large record delays them.
    pub async fn send_health_reports(
        self: Arc<Self>,
        observer: NodeName,
        list_page_server_latencies: impl Fn() -> Latencies,
    ) {
        let probes: Mutex<Vec<(NodeName, Arc<LatencyProbe>)>> = Mutex::default();
        let start_time = tokio::time::Instant::now();
        let build_report = || HealthReport {
            observer: observer.clone(),
            uptime_ms: start_time.elapsed().as_millis() as u64,
            page_servers: list_page_server_latencies(),
            log_nodes: probes.lock().iter().map(|(name, probe)| (name.clone(), probe.get_latency_ms())).collect(),
        };
        let mut probe_loops = FuturesUnordered::new();
        loop {
            for (index, node) in self.directory.iter_nodes().enumerate().skip(probe_loops.len()) {
                let probe = Arc::<LatencyProbe>::default();
                probes.lock().push((node.name.clone(), probe.clone()));
                probe_loops.push(self.probe_node(index, probe, &build_report));
            }
            _ = tokio::time::timeout(DISCOVERY_INTERVAL, probe_loops.next()).await;
        }
    }

    /// Returns why the compute node `observer` should accept no sessions, if it alone cannot reach a lock owner.
    pub async fn describe_broken_links(&self, observer: NodeName) -> Result<Option<String>> {
        let owners = self.call_leader_with_timeout(&ListBrokenLinks { observer }, PROBE_TIMEOUT).await?.join(", ");
        Ok((!owners.is_empty()).then(|| {
            format!("the compute node accepts no sessions: it cannot reach {owners}, although other nodes do")
        }))
    }

    async fn probe_node(
        &self,
        node_index: usize,
        probe: Arc<LatencyProbe>,
        build_report: &impl Fn() -> HealthReport,
    ) -> Infallible {
        let peer = self.directory.create_peer(node_index);
        loop {
            probe.send_probe(&peer, &build_report()).await;
            tokio::time::sleep(probe.get_interval()).await;
        }
    }
}
