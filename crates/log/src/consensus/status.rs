//! Queries of the consensus state.

use raft::StateRole;
use waterline_types::{NodeName, Result, error};

use super::membership::Peer;
use super::{CATCH_UP_ENTRY_COUNT, Consensus, ELECTION_TICKS, HEARTBEAT_TICKS, MAX_UNSYNCED_BYTES, TICK_MS};
use crate::entry::Membership;

/// A member as this node sees it.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    pub name: NodeName,
    pub is_reachable: bool,
    pub is_confirmed: bool,
}

impl Consensus {
    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether this node leads and has applied every entry of earlier terms.
    pub fn is_established_leader(&self) -> bool {
        self.is_leader() && self.get_entry_term(self.applied_index) == self.raft.term
    }

    pub fn can_propose(&self) -> bool {
        self.is_established_leader() && self.raft.lead_transferee.is_none() && !self.is_disk_stalled()
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.unsynced_bytes >= MAX_UNSYNCED_BYTES
    }

    /// Returns for how long this follower has lacked an entry that it knows to be committed.
    pub fn get_lag_ms(&self) -> u64 {
        self.awaited_commit.map_or(0, |(_, tick_count)| tick_count * TICK_MS)
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    pub fn get_name(&self) -> &NodeName {
        &self.name
    }

    pub fn get_term(&self) -> u64 {
        self.raft.term
    }

    pub fn get_leader(&self) -> Option<&NodeName> {
        let leader = self.peers.iter().find(|peer| peer.voter_id == self.raft.leader_id);
        if self.is_leader() { Some(&self.name) } else { leader.map(|peer| &peer.name) }
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// The leader stops replicating to a removed node, whose own membership may therefore still list it.
    pub fn is_known_non_member(&self) -> bool {
        !self.membership.contains_key(&self.name) || (self.non_member_ticks > 0 && self.get_leader().is_none())
    }

    /// A follower hears only from the leader, so its view of the other members is partial.
    pub fn list_members(&self) -> Vec<MemberStatus> {
        let describe = |name: &NodeName| match self.peers.iter().find(|peer| peer.name == *name) {
            Some(peer) => MemberStatus {
                name: name.clone(),
                is_reachable: self.is_reachable(peer),
                is_confirmed: peer.reports_confirmed,
            },
            None => MemberStatus { name: name.clone(), is_reachable: true, is_confirmed: self.is_confirmed },
        };
        self.membership.keys().map(describe).collect()
    }

    /// Returns the other log nodes of the configuration that are not members as far as this node knows.
    pub(super) fn list_non_members(&self) -> Vec<NodeName> {
        let names = self.configured_nodes.iter();
        names.filter(|name| **name != self.name && !self.membership.contains_key(*name)).cloned().collect()
    }

    /// Returns the non-members that have not answered this node's campaigns.
    pub fn list_unreachable_non_members(&self) -> Vec<NodeName> {
        let mut names = self.list_non_members();
        names.retain(|name| !self.peers.iter().any(|peer| peer.name == *name && self.is_reachable(peer)));
        names
    }

    /// Returns the leader if it has missed a heartbeat.
    pub fn get_suspected_leader(&self) -> Option<&NodeName> {
        let leader = self.peers.iter().find(|peer| peer.voter_id == self.raft.leader_id)?;
        (leader.ticks_since_message > HEARTBEAT_TICKS as u64 + 1).then_some(&leader.name)
    }

    /// On the leader: returns a node with a full disk, if the log cannot continue without it.
    pub fn find_blocking_full_disk(&self) -> Option<&NodeName> {
        if self.is_disk_full {
            return self.iter_healthy_peers().next().is_none().then_some(&self.name);
        }
        let full_peer = self.peers.iter().find(|peer| peer.is_disk_full && peer.is_counted)?;
        (1 + self.iter_healthy_peers().count() < raft::majority(self.membership.len())).then_some(&full_peer.name)
    }

    /// On the leader: returns the node with the least free space in the majority that has the most, and that space.
    pub fn find_limiting_file_system(&self) -> (&NodeName, u64) {
        let followers = self.peers.iter().filter(|peer| peer.is_counted && self.is_reachable(peer));
        let mut followers: Vec<_> = followers.map(|peer| (&peer.name, peer.free_bytes)).collect();
        followers.sort_by_key(|&(_, free_bytes)| std::cmp::Reverse(free_bytes));
        let required_followers = followers.into_iter().take(raft::majority(self.membership.len()) - 1);
        required_followers
            .fold((&self.name, self.free_bytes), |left, right| std::cmp::min_by_key(left, right, |node| node.1))
    }

    /// On the leader: fails if stopping `name` would stop the log.
    pub fn check_majority_without(&self, name: &NodeName) -> Result<()> {
        let healthy_count = 1 + self.iter_healthy_peers().filter(|peer| peer.name != *name).count();
        if healthy_count < raft::majority(self.membership.len()) {
            return Err(error!(Unavailable, "only {healthy_count} log nodes other than {name} are healthy"));
        }
        Ok(())
    }

    /// On the leader: returns the healthy followers that are not catching up.
    pub fn list_current_followers(&self) -> Vec<NodeName> {
        let is_current = |peer: &&Peer| {
            let progress = self.raft.prs().get(peer.voter_id);
            progress.is_some_and(|progress| progress.matched + CATCH_UP_ENTRY_COUNT >= self.raft.raft_log.committed)
        };
        self.iter_healthy_peers().filter(is_current).map(|peer| peer.name.clone()).collect()
    }

    /// On the leader: the followers that can acknowledge entries and win an election.
    pub(super) fn iter_healthy_peers(&self) -> impl Iterator<Item = &Peer> {
        let confirmed_peers = self.peers.iter().filter(|peer| peer.is_counted && peer.reports_confirmed);
        confirmed_peers.filter(|peer| self.is_reachable(peer) && !peer.is_disk_full)
    }

    pub(super) fn is_reachable(&self, peer: &Peer) -> bool {
        peer.ticks_since_message < ELECTION_TICKS as u64
    }

    pub(super) fn get_last_index(&self) -> u64 {
        self.raft.raft_log.last_index()
    }

    /// Returns 0 for an index outside the log.
    pub(super) fn get_entry_term(&self, index: u64) -> u64 {
        self.raft.raft_log.term(index).unwrap_or(0)
    }
}
