//! The election rule and the election timer.
//!
//! A confirmed candidate wins with a majority of confirmed voters. Any candidate wins with every node. The library
//! would count any majority, so granted votes are withheld from it until the rule is met.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;
use waterline_protocol::log::OVERRIDE_TERM_STEP;
use waterline_types::{NodeName, Result, error};

use super::{Consensus, ELECTION_TICKS, Envelope, PeerMessage};
use crate::entry::Incarnation;

/// The timeout while no leader is believed to be alive. A pre-vote disturbs nothing, so it can be short.
const LEADERLESS_TICKS: std::ops::Range<usize> = 1..7;
/// A first campaign that takes this much longer is presumed to have split the vote. Later ones get the full timeout.
const SPLIT_VOTE_TICKS: usize = 6;

/// The votes granted in one campaign.
#[derive(Debug, Default)]
pub(super) struct Ballot {
    term: u64,
    is_pre_vote: bool,
    votes: Vec<Vote>,
}

#[derive(Debug)]
struct Vote {
    peer_index: usize,
    incarnation: Incarnation,
    is_confirmed: bool,
}

/// The election rule. Both counts exclude the candidate.
pub fn is_election_won(
    member_count: usize,
    is_candidate_confirmed: bool,
    vote_count: usize,
    confirmed_vote_count: usize,
) -> bool {
    vote_count + 1 == member_count
        || (is_candidate_confirmed && confirmed_vote_count + 1 >= raft::majority(member_count))
}

impl Consensus {
    pub(super) fn tick_election(&mut self) {
        self.raft.election_elapsed += 1;
        let is_leaderless = self.raft.leader_id == raft::INVALID_ID
            && (self.is_leader_presumed_dead || self.raft.state == StateRole::PreCandidate);
        let (leaderless_ticks, election_ticks) = self.election_timeouts;
        let is_candidate = self.raft.state == StateRole::Candidate;
        let timeout_ticks = match is_leaderless {
            true => leaderless_ticks,
            false if is_candidate && !self.has_failed_campaign => SPLIT_VOTE_TICKS + leaderless_ticks,
            false => election_ticks,
        };
        if self.raft.election_elapsed < timeout_ticks {
            return;
        }
        // Also on a node that cannot campaign, such as a removed one: readers must not wait on it for new records.
        self.raft.leader_id = raft::INVALID_ID;
        if self.can_campaign() {
            self.raft.election_elapsed = 0;
            self.has_failed_campaign |= is_candidate;
            self.ballot = Ballot::default();
            self.draw_election_timeouts();
            self.step_raft(Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
    }

    pub(super) fn draw_election_timeouts(&mut self) {
        let election_ticks = self.random.random_range(ELECTION_TICKS..ELECTION_TICKS * 3 / 2);
        self.election_timeouts = (self.random.random_range(LEADERLESS_TICKS), election_ticks);
    }

    /// A candidate must know the committed membership and have its whole log on disk.
    pub(super) fn can_campaign(&self) -> bool {
        self.raft.promotable() && !self.has_committed_entries() && self.pending_writes.is_empty()
    }

    /// Reports that connections to `name` are refused. If it is the leader, the election starts without the timeout.
    pub fn report_dead_peer(&mut self, name: &NodeName) {
        let peer_index = self.register_peer(name);
        self.peers[peer_index].ticks_since_message = u64::MAX;
        self.clear_leader(peer_index);
    }

    pub(super) fn clear_leader(&mut self, peer_index: usize) {
        if self.raft.leader_id == self.peers[peer_index].voter_id {
            self.raft.leader_id = raft::INVALID_ID;
            self.raft.election_elapsed = 0;
            self.is_leader_presumed_dead = true;
        }
    }

    pub(super) fn record_vote(&mut self, peer_index: usize, envelope: &Envelope, is_pre_vote: bool) {
        let (state, term) = match is_pre_vote {
            true => (StateRole::PreCandidate, self.raft.term + 1),
            false => (StateRole::Candidate, self.raft.term),
        };
        if self.raft.state != state || envelope.term != term || !self.membership.contains_key(&envelope.from) {
            return;
        }
        if (self.ballot.term, self.ballot.is_pre_vote) != (term, is_pre_vote) {
            self.ballot = Ballot { term, is_pre_vote, votes: Vec::new() };
        }
        let votes = &mut self.ballot.votes;
        votes.retain(|vote| vote.peer_index != peer_index);
        votes.push(Vote { peer_index, incarnation: envelope.from_incarnation, is_confirmed: envelope.is_confirmed });
        let confirmed_count = votes.iter().filter(|vote| vote.is_confirmed).count();
        if is_election_won(self.membership.len(), self.is_confirmed, votes.len(), confirmed_count) {
            self.conclude_ballot();
        }
    }

    fn conclude_ballot(&mut self) {
        let Ballot { term, is_pre_vote, votes } = std::mem::take(&mut self.ballot);
        if !is_pre_vote {
            // A unanimous election proves that no higher term has a leader, so no voter has a promise to forget.
            let is_unanimous = votes.len() + 1 == self.membership.len();
            self.peers.iter_mut().for_each(|peer| peer.is_counted = false);
            for vote in &votes {
                let peer = &mut self.peers[vote.peer_index];
                peer.is_counted = peer.incarnation == vote.incarnation && (vote.is_confirmed || is_unanimous);
            }
        }
        for vote in votes {
            let grant = PeerMessage::VoteResponse { is_pre_vote, is_granted: true, committed: Default::default() };
            let message = grant.into_raft(self.peers[vote.peer_index].voter_id, term);
            self.step_raft(message.expect("a vote is a Raft message"));
        }
        if self.is_leader() {
            self.count_confirmed_peers();
        }
    }

    /// Asks the most advanced confirmed follower to take over. Proposals pause until it has, or for one timeout.
    pub fn transfer_leadership(&mut self) -> Result<()> {
        let successor = self
            .iter_healthy_peers()
            .max_by_key(|peer| self.raft.prs().get(peer.voter_id).map(|progress| progress.matched))
            .ok_or_else(|| error!(Unavailable, "no confirmed follower can take over from {}", self.name))?;
        if self.is_leader() && self.raft.lead_transferee.is_none() {
            let from = successor.voter_id;
            self.step_raft(Message { msg_type: MessageType::MsgTransferLeader, from, ..Default::default() });
        }
        Ok(())
    }

    /// The operator's override: treats this node's disk as current. Commits that it has lost may be lost for good.
    pub fn accept_data_loss_risk(&mut self) {
        self.is_confirmed = true;
        let term = (self.raft.term + 1).next_multiple_of(OVERRIDE_TERM_STEP);
        self.raft.become_follower(term, raft::INVALID_ID);
        self.is_leader_presumed_dead = true;
        self.collect_raft_output();
    }
}
