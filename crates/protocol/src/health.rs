//! What a client observes of the log nodes and page servers. The log leader's health policy acts on these reports.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use waterline_types::NodeName;

use crate::transport::{Call, Peer, Service};

/// No lower latency makes a node slow, however fast the others are.
pub const MIN_SLOW_LATENCY_MS: u32 = 40;
/// By then the locks would have left a node that is dead, or unreachable for most observers.
pub const BROKEN_LINK_LATENCY_MS: u32 = 5000;
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// They vary, so that the probes of a node that stalls periodically do not all arrive in the same phase.
const PROBE_INTERVALS_MS: [u64; SAMPLE_COUNT] = [70, 150, 110, 190, 130];
const SAMPLE_COUNT: usize = 5;
/// A shorter wait for a reply is only one sample.
const MIN_REPORTED_WAIT: Duration = Duration::from_millis(250);

/// The round-trip time to each node, in milliseconds.
pub type Latencies = Vec<(NodeName, u32)>;

/// Sent to every log node, whose reply is also that of a probe. A follower relays a report of a slow leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HealthReport {
    pub observer: NodeName,
    /// The observer's monotonic clock. A leader that stalls counts too few ticks to time its own fault.
    pub uptime_ms: u64,
    pub log_nodes: Latencies,
    pub page_servers: Latencies,
}

/// Returns the lock owners that `observer` has been unable to reach for several seconds, although most observers do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBrokenLinks {
    pub observer: NodeName,
}

/// Measures the round-trip time to one node.
#[derive(Default)]
pub struct LatencyProbe(Mutex<ProbeState>);

#[derive(Default)]
struct ProbeState {
    probe_count: usize,
    samples: [Duration; SAMPLE_COUNT],
    /// The start of the first probe after the last successful one.
    wait_start: Option<Instant>,
}

impl LatencyProbe {
    /// Returns whether `request` succeeded. Closes the connection after a timeout, which fails its pending calls.
    pub async fn send_probe<S: Service, C: Call<S>>(&self, peer: &Peer<S>, request: &C) -> bool {
        let start = Instant::now();
        self.0.lock().wait_start.get_or_insert(start);
        let reply = tokio::time::timeout(PROBE_TIMEOUT, peer.call(request)).await;
        if reply.is_err() {
            peer.disconnect();
        }
        let (mut state, has_succeeded) = (self.0.lock(), matches!(reply, Ok(Ok(_))));
        state.probe_count += 1;
        if has_succeeded {
            state.samples.rotate_right(1);
            (state.samples[0], state.wait_start) = (start.elapsed(), None);
        }
        has_succeeded
    }

    /// Returns the pause before the next probe.
    pub fn get_interval(&self) -> Duration {
        Duration::from_millis(PROBE_INTERVALS_MS[self.0.lock().probe_count % SAMPLE_COUNT])
    }

    /// Returns the median of the last round trips, or the time for which no probe has succeeded if that is longer.
    pub fn get_latency_ms(&self) -> u32 {
        let ProbeState { mut samples, wait_start, .. } = *self.0.lock();
        samples.sort_unstable();
        let wait = wait_start.map(|start| start.elapsed()).filter(|&wait| wait >= MIN_REPORTED_WAIT);
        samples[SAMPLE_COUNT / 2].max(wait.unwrap_or_default()).as_millis().try_into().unwrap_or(u32::MAX)
    }
}
