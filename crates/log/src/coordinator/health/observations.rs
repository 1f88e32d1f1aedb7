//! The latest report of each client, and the comparison of a node with its peers.

use std::collections::BTreeMap;

use waterline_protocol::health::{BROKEN_LINK_LATENCY_MS, HealthReport, Latencies, MIN_SLOW_LATENCY_MS};
use waterline_types::NodeName;

use crate::consensus::TICK_MS;

const REPORT_LIFETIME_TICKS: u64 = 600 / TICK_MS;
/// A link is degraded if its latency is this multiple of the same observer's latency to the other nodes of the role.
const SLOW_LATENCY_RATIO: u32 = 8;
const UNREACHABLE_LATENCY_MS: u32 = 1200;
const MIN_OBSERVER_COUNT: usize = 2;
/// Status omits a link that has been degraded for less.
const MIN_DESCRIBED_TICKS: u64 = 2000 / TICK_MS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    #[default]
    Healthy,
    Slow,
    Unreachable,
}

/// From one observer to one node.
struct Link {
    latency_ms: u32,
    condition: Condition,
    last_healthy_tick: u64,
    /// For how long the observer has found the link degraded, by its own clock.
    degraded_ms: u64,
}

struct Observer {
    report_tick: u64,
    uptime_ms: u64,
    links: BTreeMap<NodeName, Link>,
}

#[derive(Default)]
pub(super) struct Observations(BTreeMap<NodeName, Observer>);

impl Observations {
    pub fn record_report(&mut self, report: &HealthReport, tick: u64) {
        let previous = self.0.get(&report.observer);
        // A relayed report can be overtaken. That of a restarted observer is accepted once the last one has expired.
        let Some(elapsed_ms) = previous.map_or(Some(0), |observer| report.uptime_ms.checked_sub(observer.uptime_ms))
        else {
            return;
        };
        let build_link = |(node, latency_ms, condition): (&NodeName, u32, Condition)| {
            let degraded_link =
                previous.and_then(|observer| observer.links.get(node)).filter(|_| condition != Condition::Healthy);
            let last_healthy_tick = degraded_link.map_or(tick, |link| link.last_healthy_tick);
            let degraded_ms = degraded_link
                .filter(|link| link.condition != Condition::Healthy)
                .map_or(0, |link| link.degraded_ms + elapsed_ms);
            (node.clone(), Link { latency_ms, condition, last_healthy_tick, degraded_ms })
        };
        let links = classify_links(&report.log_nodes).chain(classify_links(&report.page_servers));
        let observer =
            Observer { report_tick: tick, uptime_ms: report.uptime_ms, links: links.map(build_link).collect() };
        self.0.insert(report.observer.clone(), observer);
    }

    pub fn expire_reports(&mut self, tick: u64) {
        self.0.retain(|_, observer| tick - observer.report_tick <= REPORT_LIFETIME_TICKS);
    }

    fn iter_links(&self, node: &NodeName) -> impl Iterator<Item = &Link> {
        self.0.values().filter_map(move |observer| observer.links.get(node))
    }

    /// Returns the highest value that the links of half of the observers to `node` reach, and at least [`MIN_OBSERVER_COUNT`].
    fn get_agreed_value<T: Copy + Default + Ord>(&self, node: &NodeName, get_value: impl Fn(&Link) -> T) -> T {
        let mut values: Vec<T> = self.iter_links(node).map(get_value).collect();
        values.sort_unstable();
        values.into_iter().nth_back(self.0.len().div_ceil(2).max(MIN_OBSERVER_COUNT) - 1).unwrap_or_default()
    }

    pub fn get_agreed_condition(&self, node: &NodeName) -> Condition {
        self.get_agreed_value(node, |link| link.condition)
    }

    pub fn get_agreed_degraded_ms(&self, node: &NodeName) -> u64 {
        self.get_agreed_value(node, |link| link.degraded_ms)
    }

    /// Returns the nodes that `observer` cannot reach, and that most observers find healthy.
    pub fn list_broken_links(&self, observer: &NodeName) -> Vec<NodeName> {
        let links = self.0.get(observer).into_iter().flat_map(|observer| &observer.links);
        let nodes = links.filter(|(_, link)| link.latency_ms >= BROKEN_LINK_LATENCY_MS).map(|(node, _)| node);
        nodes.filter(|node| self.is_healthy_for_majority(node)).cloned().collect()
    }

    /// Whether more than half of the observers find `node` healthy.
    pub fn is_healthy_for_majority(&self, node: &NodeName) -> bool {
        let is_healthy =
            |link: &&Link| link.condition == Condition::Healthy && link.latency_ms < UNREACHABLE_LATENCY_MS;
        2 * self.iter_links(node).filter(is_healthy).count() > self.0.len()
    }

    /// Returns each node with degraded links, and a sentence that names their observers.
    pub fn describe_degraded_links(&self, tick: u64) -> Vec<(&NodeName, String)> {
        let mut observers_by_finding: BTreeMap<_, Vec<String>> = BTreeMap::new();
        for (name, observer) in &self.0 {
            for (node, link) in &observer.links {
                if tick - link.last_healthy_tick >= MIN_DESCRIBED_TICKS {
                    let description = match link.condition {
                        Condition::Slow => format!("{name} ({} ms)", link.latency_ms),
                        _ => name.to_string(),
                    };
                    observers_by_finding.entry((node, link.condition)).or_default().push(description);
                }
            }
        }
        let findings = observers_by_finding.into_iter().map(|((node, condition), observers)| {
            let adjective = if condition == Condition::Slow { "slow" } else { "unreachable" };
            (node, format!("{node} is {adjective} from {}. Check its machine and those links.", observers.join(", ")))
        });
        findings.collect()
    }
}

/// Compares each of `latencies` with the lower median of the others.
fn classify_links(latencies: &Latencies) -> impl Iterator<Item = (&NodeName, u32, Condition)> {
    let mut sorted_ms: Vec<u32> = latencies.iter().map(|&(_, latency_ms)| latency_ms).collect();
    sorted_ms.sort_unstable();
    // Only a latency above this index can be degraded, and its removal would not change the index.
    let reference_ms = sorted_ms.get(sorted_ms.len().saturating_sub(2) / 2).copied().unwrap_or(0);
    let slow_latency_ms = reference_ms.saturating_mul(SLOW_LATENCY_RATIO).max(MIN_SLOW_LATENCY_MS);
    latencies.iter().map(move |(node, latency_ms)| {
        let condition = match *latency_ms {
            latency_ms if latency_ms < slow_latency_ms => Condition::Healthy,
            ..UNREACHABLE_LATENCY_MS => Condition::Slow,
            _ => Condition::Unreachable,
        };
        (node, *latency_ms, condition)
    })
}
