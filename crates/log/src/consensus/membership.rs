//! Which nodes vote, and whose acknowledgements count.
//!
//! The library counts every voter's acknowledgements. So each member has two ids in its configuration: a voter and a
//! learner. The leader replicates to an unconfirmed member under the learner id, while the voter id stays silent and
//! keeps the size of the quorum unchanged. Confirmation moves the progress to the voter id.

use bytes::Bytes;
use raft::Progress;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState};
use waterline_protocol::log::COPYING_LOG_MESSAGE;
use waterline_types::{NodeName, Result, error};

use super::{Consensus, MAX_INFLIGHT_APPENDS, TICK_MS};
use crate::entry::{Incarnation, Membership, Payload};

const LEARNER_BIT: u64 = 1 << 63;
/// How far a node may lag when the majority starts to depend on it. A number of entries would depend on the load.
const MAX_JOINING_LAG_TICKS: u64 = 2000 / TICK_MS;

/// Returns a non-zero id without the learner bit.
pub(super) fn get_voter_id(name: &str) -> u64 {
    (xxhash_rust::xxh3::xxh3_64(name.as_bytes()) | 1) & !LEARNER_BIT
}

pub(super) fn get_learner_id(voter_id: u64) -> u64 {
    voter_id | LEARNER_BIT
}

pub(super) fn build_conf_state(membership: &Membership) -> ConfState {
    let voter_ids = membership.keys().map(|name| get_voter_id(name));
    ConfState::from((voter_ids.clone(), voter_ids.map(get_learner_id)))
}

/// What this node knows about another log node.
#[derive(Debug)]
pub(super) struct Peer {
    pub name: NodeName,
    pub voter_id: u64,
    /// The incarnation last heard from, or 0.
    pub incarnation: Incarnation,
    pub reports_confirmed: bool,
    pub is_registered: bool,
    pub is_disk_full: bool,
    pub free_bytes: u64,
    pub ticks_since_message: u64,
    /// On the leader: for how long in this term the peer has been an unreachable member.
    pub unreachable_ticks: u64,
    /// On the leader: the commit index that a joining node must reach, and the ticks since it was current.
    pub joining_target: Option<(u64, u64)>,
    /// On the leader: whether the acknowledgements of `incarnation` count.
    pub is_counted: bool,
    pub acknowledged_read_round: u64,
    /// The highest commit index that this node has sent to the peer.
    pub announced_commit_index: u64,
    /// From the peer's last message.
    pub commit_index: u64,
    /// This node's last index when it applied the peer's removal. It has sent the peer no later entry.
    pub removal_index: u64,
    /// The index of the last checkpoint that this node has sent to the peer as a non-member.
    pub reset_index: u64,
}

impl Peer {
    /// Returns the id under which the leader replicates to this peer.
    pub fn get_replication_id(&self) -> u64 {
        if self.is_counted { self.voter_id } else { get_learner_id(self.voter_id) }
    }
}

impl Consensus {
    /// Returns the index of `name` in `peers`, adding it if it is new.
    pub(super) fn register_peer(&mut self, name: &NodeName) -> usize {
        self.peers.iter().position(|peer| peer.name == *name).unwrap_or_else(|| {
            self.peers.push(Peer {
                name: name.clone(),
                voter_id: get_voter_id(name),
                incarnation: 0,
                reports_confirmed: false,
                is_registered: false,
                is_disk_full: false,
                free_bytes: u64::MAX,
                ticks_since_message: u64::MAX,
                unreachable_ticks: 0,
                joining_target: None,
                is_counted: false,
                acknowledged_read_round: 0,
                announced_commit_index: 0,
                commit_index: 0,
                removal_index: 0,
                reset_index: 0,
            });
            self.peers.len() - 1
        })
    }

    /// A new incarnation may have lost any part of its disk, so the leader forgets what the last one acknowledged.
    pub(super) fn replace_incarnation(&mut self, peer_index: usize, incarnation: Incarnation) {
        let peer = &mut self.peers[peer_index];
        (peer.incarnation, peer.is_counted, peer.acknowledged_read_round) = (incarnation, false, 0);
        let voter_id = peer.voter_id;
        if self.is_leader() {
            let next_index = self.get_last_index() + 1;
            for id in [voter_id, get_learner_id(voter_id)] {
                if let Some(progress) = self.raft.mut_prs().get_mut(id) {
                    *progress = Progress::new(next_index, MAX_INFLIGHT_APPENDS);
                }
            }
            self.count_confirmed_peers();
        }
    }

    /// On the leader: starts to count each peer whose incarnation is in the committed membership.
    pub(super) fn count_confirmed_peers(&mut self) {
        let next_index = self.get_last_index() + 1;
        for peer in &mut self.peers {
            if peer.is_counted || self.membership.get(&peer.name) != Some(&Some(peer.incarnation)) {
                continue;
            }
            peer.is_counted = true;
            let tracker = self.raft.mut_prs();
            let learner = tracker.get_mut(get_learner_id(peer.voter_id)).expect("a member has a learner id");
            let progress = std::mem::replace(learner, Progress::new(next_index, MAX_INFLIGHT_APPENDS));
            *tracker.get_mut(peer.voter_id).expect("a member has a voter id") = progress;
        }
        if self.raft.maybe_commit() {
            self.raft.bcast_append();
        }
    }

    /// Takes a committed membership into effect.
    pub(super) fn apply_membership(&mut self, membership: Membership) {
        let previous = std::mem::replace(&mut self.membership, membership.clone());
        for name in membership.keys().filter(|name| !previous.contains_key(*name)) {
            self.change_configuration(ConfChangeType::AddNode, get_voter_id(name));
            self.change_configuration(ConfChangeType::AddLearnerNode, get_learner_id(get_voter_id(name)));
        }
        for name in previous.keys().filter(|name| !membership.contains_key(*name)) {
            self.change_configuration(ConfChangeType::RemoveNode, get_voter_id(name));
            self.change_configuration(ConfChangeType::RemoveNode, get_learner_id(get_voter_id(name)));
            let last_index = self.get_last_index();
            self.peers.iter_mut().filter(|peer| peer.name == *name).for_each(|peer| peer.removal_index = last_index);
        }
        self.register_members();
        // A node can be elected before it learns that its removal is committed.
        if self.is_leader() && !membership.contains_key(&self.name) {
            self.raft.become_follower(self.get_term(), raft::INVALID_ID);
        }
        if self.is_leader() {
            self.peers.iter_mut().for_each(|peer| peer.is_counted &= membership.contains_key(&peer.name));
            self.count_confirmed_peers();
        }
    }

    pub(super) fn register_members(&mut self) {
        for name in self.membership.clone().into_keys() {
            if name != self.name {
                self.register_peer(&name);
            }
        }
        self.is_confirmed |= self.membership.get(&self.name) == Some(&Some(self.incarnation));
    }

    fn change_configuration(&mut self, change_type: ConfChangeType, node_id: u64) {
        let change = ConfChangeSingle { change_type, node_id, ..Default::default() };
        let changes = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
        self.raft.apply_conf_change(&changes).expect("a change of one node is valid");
    }

    /// At most one membership entry is uncommitted, so consecutive configurations have overlapping majorities.
    pub(super) fn can_change_membership(&self) -> bool {
        self.can_propose() && self.applied_index >= self.last_membership_index
    }

    /// On the leader: logs the incarnations that the committed membership lacks.
    pub(super) fn propose_confirmations(&mut self) {
        if !self.can_change_membership() {
            return;
        }
        let mut membership = self.membership.clone();
        let known_peers = self.peers.iter().filter(|peer| peer.incarnation != 0 && self.can_confirm_peer(peer));
        for (name, incarnation) in
            known_peers.map(|peer| (&peer.name, peer.incarnation)).chain([(&self.name, self.incarnation)])
        {
            if let Some(confirmed_incarnation) = membership.get_mut(name) {
                *confirmed_incarnation = Some(incarnation);
            }
        }
        if membership != self.membership {
            self.last_membership_index = self.propose(Payload::encode_membership(&membership));
        }
    }

    /// On the leader: appends an empty entry after a committed change of the members, because a commit index reaches the
    /// disks only with a later entry. After a restart of all members, the election would otherwise need a removed node.
    pub(super) fn persist_member_change(&mut self) {
        if self.written_commit_index < self.member_change_index && self.can_propose() {
            self.propose(Bytes::new());
        }
    }

    /// Returns whether this node's disk records the commit of the last change of the members.
    pub fn is_member_change_synced(&self) -> bool {
        self.synced_commit_index >= self.member_change_index
    }

    /// Proposes to add `name`, which must be running. The change is done when the membership contains it.
    pub fn propose_addition(&mut self, name: &NodeName) -> Result<()> {
        let peer_index = self.register_peer(name);
        if !self.is_reachable(&self.peers[peer_index]) {
            self.send(peer_index, super::PeerMessage::Ping);
            return Err(error!(Unavailable, "log node {name} has not contacted the leader; start it first"));
        }
        let mut membership = self.membership.clone();
        membership.insert(name.clone(), Some(self.peers[peer_index].incarnation));
        self.copy_log_to_non_member(peer_index)?;
        if !self.peers[peer_index].is_registered {
            return Err(error!(Unavailable, "log node {name} has not registered in the object store yet"));
        }
        self.propose_membership(&membership)
    }

    /// Fails until the peer has caught up. If the new majority needs it, it must acknowledge entries at once: the
    /// leader would otherwise step down, and no other could be elected before that node is confirmed.
    fn copy_log_to_non_member(&mut self, peer_index: usize) -> Result<()> {
        let learner_id = get_learner_id(self.peers[peer_index].voter_id);
        if self.raft.prs().get(learner_id).is_none() {
            self.change_configuration(ConfChangeType::AddLearnerNode, learner_id);
            self.collect_raft_output();
        }
        let matched_index = self.raft.prs().get(learner_id).map_or(0, |progress| progress.matched);
        let target = &mut self.peers[peer_index].joining_target;
        target.take_if(|(_, tick_count)| *tick_count > MAX_JOINING_LAG_TICKS);
        let (target_index, _) = *target.get_or_insert((self.raft.raft_log.committed, 0));
        if matched_index == 0 || matched_index < target_index {
            let name = &self.peers[peer_index].name;
            return Err(error!(Unavailable, "log node {name} {COPYING_LOG_MESSAGE}"));
        }
        Ok(())
    }

    /// Proposes to remove `name`. The leader first hands over its leadership if it is that node.
    pub fn propose_removal(&mut self, name: &NodeName) -> Result<()> {
        if *name == self.name {
            self.transfer_leadership()?;
            return Err(error!(WrongNode, "log node {name} is handing over its leadership"));
        }
        let mut membership = self.membership.clone();
        membership.remove(name);
        self.propose_membership(&membership)
    }

    fn propose_membership(&mut self, membership: &Membership) -> Result<()> {
        if !self.can_change_membership() {
            return Err(error!(Unavailable, "another membership change is in progress"));
        }
        let added_count = membership.len().saturating_sub(self.membership.len());
        let healthy_peers = self.iter_healthy_peers().filter(|peer| membership.contains_key(&peer.name));
        let healthy_count = 1 + healthy_peers.count() + added_count;
        if healthy_count < raft::majority(membership.len()) {
            return Err(error!(
                Unavailable,
                "only {healthy_count} of the resulting {} log nodes are confirmed and reachable",
                membership.len()
            ));
        }
        self.require_recorded_membership(membership)?;
        self.last_membership_index = self.propose(Payload::encode_membership(membership));
        Ok(())
    }
}
