//! Replaces a dead member by a configured standby, with the two changes that an operator would make.
//!
//! The decision depends only on the membership, so a new leader completes a replacement that an earlier one began.

use waterline_protocol::log::MIN_REDUNDANT_MEMBER_COUNT;
use waterline_types::NodeName;

use super::{Consensus, PeerMessage, TICK_MS};

/// A restart takes less.
const REPLACEMENT_TICKS: u64 = 8000 / TICK_MS;
const ATTEMPT_INTERVAL_TICKS: u64 = 100 / TICK_MS;

impl Consensus {
    /// Makes `log_nodes` the configured nodes. If `has_standby`, each of them that is no member is a standby.
    pub fn set_configured_nodes(&mut self, log_nodes: Vec<NodeName>, has_standby: bool) {
        (self.configured_nodes, self.has_standby) = (log_nodes, has_standby);
    }

    pub fn is_standby(&self) -> bool {
        self.has_standby && self.is_known_non_member() && self.configured_nodes.contains(&self.name)
    }

    /// Returns a standby, if the log has too few members to outlast the loss of one.
    pub fn find_required_standby(&self) -> Option<NodeName> {
        let is_required = self.has_standby && self.membership.len() < MIN_REDUNDANT_MEMBER_COUNT;
        is_required.then(|| self.list_non_members().into_iter().next()).flatten()
    }

    /// Called once per tick.
    pub(super) fn count_unreachable_ticks(&mut self) {
        for index in 0..self.peers.len() {
            let peer = &self.peers[index];
            let is_missing = self.is_leader() && !self.is_reachable(peer) && self.membership.contains_key(&peer.name);
            self.peers[index].unreachable_ticks = if is_missing { peer.unreachable_ticks + 1 } else { 0 };
        }
    }

    /// On the leader, once per tick. A change that cannot be proposed yet is attempted again.
    pub(super) fn replace_dead_member(&mut self) {
        let Some(peer) = self.peers.iter().max_by_key(|peer| peer.unreachable_ticks) else { return };
        let (member, tick_count) = (peer.name.clone(), peer.unreachable_ticks);
        let is_due = tick_count >= REPLACEMENT_TICKS && tick_count.is_multiple_of(ATTEMPT_INTERVAL_TICKS);
        if !self.has_standby || !is_due || !self.can_change_membership() {
            return;
        }
        // An even number of members tolerates no more failures than one fewer.
        if self.membership.len().is_multiple_of(2) {
            if self.propose_removal(&member).is_ok() {
                tracing::warn!(%member, "removing an unreachable member");
                metrics::counter!("waterline_log_member_replacements_total").increment(1);
            }
        } else if let Some(standby) = self.find_reachable_standby()
            && self.propose_addition(&standby).is_ok()
        {
            tracing::warn!(%member, %standby, "adding a standby to replace an unreachable member");
        }
    }

    /// Prefers one that is already copying the log.
    fn find_reachable_standby(&mut self) -> Option<NodeName> {
        let peer_indexes: Vec<_> = self.list_non_members().iter().map(|name| self.register_peer(name)).collect();
        peer_indexes.iter().for_each(|&index| self.send(index, PeerMessage::Ping));
        let peers = peer_indexes.into_iter().map(|index| &self.peers[index]);
        let candidates = peers.filter(|peer| self.is_reachable(peer) && !peer.is_disk_full);
        candidates.min_by_key(|peer| peer.joining_target.map_or(u64::MAX, |(_, age)| age)).map(|peer| peer.name.clone())
    }
}
