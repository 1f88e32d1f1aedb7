//! Passes clients' health reports to the policy, and applies its verdict on the leader itself.

use waterline_protocol::health::HealthReport;
use waterline_types::{NodeName, Result};

use super::{Leadership, LogNode};
use crate::consensus::TICK_MS;
use crate::coordinator::health::{Activity, Condition};

/// A transfer that fails pauses proposals for an election timeout.
const TRANSFER_RETRY_TICKS: u64 = 3000 / TICK_MS;
/// A node yields at most once in this period for being slow, so slowness that follows the leadership stops moving it.
const SLOW_TRANSFER_PERIOD_TICKS: u64 = 600_000 / TICK_MS;
/// How long a suspected leader fences no session. It covers the verdict and the transfer.
const MAX_FENCING_SUSPENSION_TICKS: u64 = 3000 / TICK_MS;

/// Outlasts a term.
#[derive(Default)]
pub(super) struct LeaderHealth {
    is_saturated: bool,
    /// The term and the tick in which this node last began a transfer because of a verdict.
    last_transfer: Option<(u64, u64)>,
}

impl<S, R> LogNode<S, R> {
    pub fn record_health_report(&mut self, report: HealthReport) {
        match &mut self.leadership {
            Some(leadership) => leadership.coordinator.health.record_report(&report),
            None => self.consensus.relay_health_report(report),
        }
    }

    /// Returns the lock owners that only a minority of the observers, among them `observer`, cannot reach.
    pub fn list_broken_links(&mut self, observer: &NodeName) -> Result<Vec<NodeName>> {
        let mut nodes = self.get_leadership()?.coordinator.health.list_broken_links(observer);
        let iter_owners = || self.state.layout.shards.iter().flat_map(|placement| &placement.owner);
        nodes.retain(|node| iter_owners().any(|owner| owner.node == *node));
        Ok(nodes)
    }

    /// Reports whether the node's threads are fully used.
    pub fn set_saturation(&mut self, is_saturated: bool) {
        self.leader_health.is_saturated = is_saturated;
    }

    /// On the leader: returns a sentence for each running node that a client finds slow or cannot reach.
    pub fn describe_degraded_links(&self) -> Vec<String> {
        let Some(Leadership { coordinator, .. }) = &self.leadership else { return Vec::new() };
        let is_running = |node: &NodeName| {
            coordinator.is_serving(node)
                || self.consensus.list_members().iter().any(|member| member.name == *node && member.is_reachable)
        };
        let findings = coordinator.health.describe_degraded_links().into_iter();
        findings.filter(|(node, _)| is_running(node)).map(|(_, sentence)| sentence).collect()
    }

    /// Called once per tick.
    pub(super) fn assess_leader(&mut self) {
        let Some(Leadership { term, coordinator, .. }) = &mut self.leadership else { return };
        let (name, health) = (self.consensus.get_name().clone(), &mut coordinator.health);
        health.assess_node(&name, if self.leader_health.is_saturated { Activity::Saturated } else { Activity::Normal });
        coordinator.is_fencing_suspended =
            health.get_suspicion_ticks(&name).is_some_and(|tick_count| tick_count < MAX_FENCING_SUSPENSION_TICKS);
        let verdict = health.get_verdict(&name);
        let is_too_soon = self.leader_health.last_transfer.is_some_and(|(transfer_term, transfer_tick)| {
            let is_relapse = verdict == Condition::Slow && transfer_term != *term;
            self.tick_count - transfer_tick < if is_relapse { SLOW_TRANSFER_PERIOD_TICKS } else { TRANSFER_RETRY_TICKS }
        });
        if verdict == Condition::Healthy || is_too_soon {
            return;
        }
        let mut successors = self.consensus.list_current_followers();
        successors.retain(|successor| health.should_replace(&name, successor));
        if self.consensus.transfer_leadership_among(|follower| successors.contains(follower)).is_ok() {
            tracing::warn!(?verdict, ?successors, "transferring the leadership because of clients' health reports");
            metrics::counter!("waterline_log_health_transfers_total").increment(1);
            self.leader_health.last_transfer = Some((*term, self.tick_count));
        }
    }
}
