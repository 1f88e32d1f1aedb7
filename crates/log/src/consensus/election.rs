//! The election rule and the election timer.
//!
//! A confirmed candidate wins with a majority of confirmed voters. Any candidate wins with every node. The library
//! would count any majority, so granted votes are withheld from it until the rule is met.
//!
//! "Every node" includes the configured log nodes that are not in the candidate's membership. That membership may come
//! from an old disk, and the nodes that were added since then may have the only intact copies of later commits.
//! It excludes a member whose removal the candidate has logged, if [`Consensus::is_removal_pending`] holds.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;
use waterline_protocol::log::OVERRIDE_TERM_STEP;
use waterline_types::{NodeName, Result, error};

use super::{Consensus, ELECTION_TICKS, EntryId, Envelope, MAX_APPEND_BYTES, PeerMessage};
use crate::entry::{Incarnation, Payload};

/// The timeout while no leader is believed to be alive. A pre-vote disturbs nothing, so it can be short.
const LEADERLESS_TICKS: std::ops::Range<usize> = 1..7;
/// A first campaign that takes this much longer is presumed to have split the vote. Later ones get the full timeout.
const SPLIT_VOTE_TICKS: usize = 6;
/// One of two members is no majority.
const MIN_PENDING_REMOVAL_MEMBER_COUNT: usize = 4;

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

/// The election rule. `confirmed_vote_count` excludes the candidate.
pub fn is_election_won(
    member_count: usize,
    is_candidate_confirmed: bool,
    is_unanimous: bool,
    confirmed_vote_count: usize,
) -> bool {
    is_unanimous || (is_candidate_confirmed && confirmed_vote_count + 1 >= raft::majority(member_count))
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
            self.randomize_election_timeouts();
            // The library elects a sole member at once, so its campaign starts only after the pre-vote.
            if self.membership.len() == 1 && !self.is_ballot_won() {
                self.raft.become_pre_candidate();
            } else {
                self.start_campaign();
            }
            self.request_non_member_votes();
        }
    }

    fn start_campaign(&mut self) {
        self.step_raft(Message { msg_type: MessageType::MsgHup, ..Default::default() });
    }

    /// The library asks only the members.
    fn request_non_member_votes(&mut self) {
        let is_pre_vote = match self.raft.state {
            StateRole::PreCandidate => true,
            StateRole::Candidate => false,
            StateRole::Follower | StateRole::Leader => return,
        };
        let [last, committed] = [self.get_last_index(), self.raft.raft_log.committed]
            .map(|index| EntryId { index, term: self.get_entry_term(index) });
        for name in self.list_non_members() {
            let peer_index = self.register_peer(&name);
            let request = PeerMessage::VoteRequest { is_pre_vote, is_transfer: false, last, committed };
            self.send_in_term(peer_index, self.raft.term + u64::from(is_pre_vote), request);
        }
    }

    fn is_ballot_unanimous(&self) -> bool {
        let has_voted =
            |name: &NodeName| self.ballot.votes.iter().any(|vote| self.peers[vote.peer_index].name == *name);
        let is_missing = |name: &&NodeName| **name != self.name && !has_voted(name);
        self.configured_nodes.iter().find(is_missing).is_none()
            && self.membership.keys().filter(is_missing).all(|name| self.is_removal_pending(name))
    }

    /// Returns whether an uncommitted entry removes `name` from an even number of members, at least four. A commit index
    /// reaches the disks only with a later entry, so a restart of all members can make a committed removal look like this.
    ///
    /// The removal need not have committed. Each commit is on half of the members without `name`, and fewer disks are damaged.
    fn is_removal_pending(&self, name: &NodeName) -> bool {
        if !self.membership.len().is_multiple_of(2) || self.membership.len() < MIN_PENDING_REMOVAL_MEMBER_COUNT {
            return false;
        }
        let mut index = self.raft.raft_log.committed + 1;
        // After a read error, the election needs every member.
        while index <= self.get_last_index()
            && let Ok(entries) =
                self.raft.store().read_entries(index, self.get_last_index() + 1, MAX_APPEND_BYTES as usize)
            && let Some(last_entry) = entries.last()
        {
            for entry in &entries {
                if let Ok(Payload::Membership(membership)) = Payload::decode(&entry.payload) {
                    return !membership.contains_key(name);
                }
            }
            index = last_entry.index + 1;
        }
        false
    }

    fn is_ballot_won(&self) -> bool {
        let confirmed_count =
            self.ballot.votes.iter().filter(|vote| vote.is_confirmed && self.is_member_vote(vote)).count();
        is_election_won(self.membership.len(), self.is_confirmed, self.is_ballot_unanimous(), confirmed_count)
            && self.is_log_electable(self.get_last_entry())
    }

    fn is_member_vote(&self, vote: &Vote) -> bool {
        self.membership.contains_key(&self.peers[vote.peer_index].name)
    }

    pub(super) fn randomize_election_timeouts(&mut self) {
        let election_ticks = self.random.random_range(ELECTION_TICKS..ELECTION_TICKS * 3 / 2);
        self.election_timeouts = (self.random.random_range(LEADERLESS_TICKS), election_ticks);
    }

    /// A candidate must know the committed membership and have its whole log on disk.
    pub(super) fn can_campaign(&self) -> bool {
        self.is_campaign_permitted
            && self.can_vote()
            && self.raft.promotable()
            && !self.has_committed_entries()
            && self.pending_writes.is_empty()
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
        if self.raft.state != state || envelope.term != term {
            return;
        }
        if (self.ballot.term, self.ballot.is_pre_vote) != (term, is_pre_vote) {
            self.ballot = Ballot { term, is_pre_vote, votes: Vec::new() };
        }
        let votes = &mut self.ballot.votes;
        votes.retain(|vote| vote.peer_index != peer_index);
        votes.push(Vote { peer_index, incarnation: envelope.from_incarnation, is_confirmed: envelope.is_confirmed });
        if self.is_ballot_won() {
            self.conclude_ballot();
        }
    }

    fn conclude_ballot(&mut self) {
        let is_unanimous = self.is_ballot_unanimous();
        let Ballot { term, is_pre_vote, mut votes } = std::mem::take(&mut self.ballot);
        votes.retain(|vote| self.is_member_vote(vote));
        if self.membership.len() == 1 {
            return self.start_campaign();
        }
        if !is_pre_vote {
            // A unanimous election proves that no higher term has a leader, so no voter has a promise to forget.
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
        self.request_non_member_votes();
    }

    /// Asks the most advanced confirmed follower to take over. Proposals pause until it has, or for one timeout.
    pub fn transfer_leadership(&mut self) -> Result<()> {
        self.transfer_leadership_among(|_| true)
    }

    /// As [`Self::transfer_leadership`], to a follower for which `is_eligible` is true.
    pub fn transfer_leadership_among(&mut self, is_eligible: impl Fn(&NodeName) -> bool) -> Result<()> {
        let successor = self
            .iter_healthy_peers()
            .filter(|peer| is_eligible(&peer.name))
            .max_by_key(|peer| self.raft.prs().get(peer.voter_id).map(|progress| progress.matched))
            .ok_or_else(|| error!(Unavailable, "no confirmed follower can take over from {}", self.name))?;
        if self.is_leader() && self.raft.lead_transferee.is_none() {
            let from = successor.voter_id;
            self.step_raft(Message { msg_type: MessageType::MsgTransferLeader, from, ..Default::default() });
        }
        Ok(())
    }

    /// The operator's override: treats this node's disk as current. Commits that it has lost may be lost for good.
    pub fn accept_data_loss_risk(&mut self, timeline: u64) {
        (self.is_confirmed, self.has_accepted_data_loss_risk) = (true, true);
        let term = (self.raft.term + 1).max(timeline * OVERRIDE_TERM_STEP);
        self.raft.become_follower(term, raft::INVALID_ID);
        self.is_leader_presumed_dead = true;
        self.first_election.start_delay();
        self.collect_raft_output();
    }
}
