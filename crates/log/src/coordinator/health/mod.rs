//! The health policy: which running nodes must give up their locks or their leadership, from what clients observe.
//!
//! **Invariant.** A node is degraded only while at least two clients, and half of all, have found it much slower than
//! its peers for [`CONFIRMATION_TICKS`] without a break. [`HealthPolicy::assess_node`] is the only source of that verdict.
//! It leads only to a change of lock owner or a transfer of the leadership, which are safe at any time.
//!
//! This is a state machine without I/O or clocks.

mod observations;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use waterline_protocol::health::HealthReport;
use waterline_types::NodeName;

pub(crate) use self::observations::Condition;
use self::observations::Observations;
use crate::consensus::TICK_MS;

const CONFIRMATION_TICKS: u64 = 1000 / TICK_MS;
/// Suffices if the observers' own clocks show the full period. The reports that follow a single stall arrive sooner.
const MIN_CONFIRMATION_TICKS: u64 = 240 / TICK_MS;
/// Every client that reaches a new leader has reported by then.
const FIRST_REPORT_TICKS: u64 = 300 / TICK_MS;
/// The probation of a node doubles with each relapse, up to the maximum.
const MIN_PROBATION_TICKS: u64 = 10_000 / TICK_MS;
const MAX_PROBATION_TICKS: u64 = 640_000 / TICK_MS;

/// What a node's own signals say about its latency.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    Normal,
    /// Load explains a high latency, and would follow the node's duties to its successor.
    Saturated,
    /// The node is starting, stalled or dead, which the rules for heartbeats handle.
    NotServing,
}

#[derive(Default)]
struct NodeHealth {
    /// Since this tick the observers have agreed that the node is not healthy.
    suspicion_start_tick: Option<u64>,
    /// The observers' time before that tick, in which load or a stall explained the latency.
    degraded_ms_at_suspicion: u64,
    verdict: Condition,
    probation_ticks: u64,
    probation_end_tick: u64,
}

#[derive(Default)]
pub(crate) struct HealthPolicy {
    tick_count: u64,
    observations: Observations,
    nodes: BTreeMap<NodeName, NodeHealth>,
}

impl HealthPolicy {
    pub fn record_report(&mut self, report: &HealthReport) {
        self.observations.record_report(report, self.tick_count);
    }

    pub fn tick(&mut self) {
        self.tick_count += 1;
        self.observations.expire_reports(self.tick_count);
    }

    /// Updates the verdict on `node`. Called once per tick for the leader and for each page server.
    pub fn assess_node(&mut self, node: &NodeName, activity: Activity) {
        // If a second node becomes slow after a move, the load that has moved is the likely cause.
        let follows_move = || self.nodes.keys().any(|other| other != node && self.is_on_probation(other));
        let condition = match (self.observations.get_agreed_condition(node), activity) {
            (_, Activity::NotServing) | (Condition::Slow, Activity::Saturated) => Condition::Healthy,
            (condition, _) => condition,
        };
        let is_deferred =
            condition == Condition::Slow && self.get_verdict(node) == Condition::Healthy && follows_move();
        let (tick, health) = (self.tick_count, self.nodes.entry(node.clone()).or_default());
        health.suspicion_start_tick =
            (condition != Condition::Healthy).then(|| health.suspicion_start_tick.unwrap_or(tick));
        let degraded_ms = self.observations.get_agreed_degraded_ms(node);
        if health.suspicion_start_tick == Some(tick) {
            health.degraded_ms_at_suspicion = degraded_ms;
        }
        let is_long_observed = degraded_ms >= health.degraded_ms_at_suspicion + CONFIRMATION_TICKS * TICK_MS;
        let required_ticks = if is_long_observed { MIN_CONFIRMATION_TICKS } else { CONFIRMATION_TICKS };
        let is_confirmed = health.suspicion_start_tick.is_some_and(|start_tick| tick - start_tick >= required_ticks);
        let verdict = if is_confirmed && !is_deferred { condition } else { Condition::Healthy };
        if std::mem::replace(&mut health.verdict, verdict) != verdict {
            tracing::info!(%node, ?verdict, "the health of a node has changed");
        }
        if verdict != Condition::Healthy {
            if tick >= health.probation_end_tick {
                let is_relapse = tick - health.probation_end_tick < MAX_PROBATION_TICKS;
                let probation_ticks = if is_relapse { 2 * health.probation_ticks } else { 0 };
                health.probation_ticks = probation_ticks.clamp(MIN_PROBATION_TICKS, MAX_PROBATION_TICKS);
            }
            health.probation_end_tick = tick + health.probation_ticks;
        }
    }

    pub fn get_verdict(&self, node: &NodeName) -> Condition {
        self.nodes.get(node).map_or(Condition::Healthy, |health| health.verdict)
    }

    /// Returns for how long the observers have agreed that `node` is not healthy.
    pub fn get_suspicion_ticks(&self, node: &NodeName) -> Option<u64> {
        Some(self.tick_count - self.nodes.get(node)?.suspicion_start_tick?)
    }

    /// Whether `node` may take duties from a healthy node. A new leader first waits for the observers' reports.
    pub fn can_regain_duties(&self, node: &NodeName) -> bool {
        self.tick_count >= FIRST_REPORT_TICKS && !self.is_on_probation(node) && self.get_suspicion_ticks(node).is_none()
    }

    /// Whether `node` is degraded, or was recently.
    fn is_on_probation(&self, node: &NodeName) -> bool {
        self.nodes.get(node).is_some_and(|health| self.tick_count < health.probation_end_tick)
    }

    /// Whether clients would be better served if `successor` had the duties of `holder`.
    pub fn should_replace(&self, holder: &NodeName, successor: &NodeName) -> bool {
        let is_justified = match self.get_verdict(holder) {
            Condition::Healthy => false,
            Condition::Slow => !self.is_on_probation(successor),
            Condition::Unreachable => true,
        };
        is_justified && self.observations.is_healthy_for_majority(successor)
    }

    pub fn list_broken_links(&self, observer: &NodeName) -> Vec<NodeName> {
        self.observations.list_broken_links(observer)
    }

    /// Includes the links of single observers, which move nothing.
    pub fn describe_degraded_links(&self) -> Vec<(&NodeName, String)> {
        self.observations.describe_degraded_links(self.tick_count)
    }
}
