//! The rules on which a restore in place relies. [`waterline_columnar::manifest::registry`] has the argument.

use waterline_columnar::manifest::registry::{MemberNames, MemberState, MembershipPlan, NodeLocation};
use waterline_types::{Result, error};

use super::membership::Peer;
use super::{Consensus, Envelope, PeerMessage};
use crate::entry::{Incarnation, Membership, append_encoded};

/// The index of the checkpoint with which a restore prepares a directory. Only a leader creates a higher one.
pub const RESTORED_INDEX: u64 = 1;
/// The bits of an incarnation that are a hash of its process's location.
const LOCATION_MASK: u64 = u64::MAX << 44;

/// Returns an incarnation by which the membership records `location`.
pub fn build_incarnation(location: &NodeLocation, random_bits: u64) -> Incarnation {
    let location_hash = xxhash_rust::xxh3::xxh3_64(&append_encoded(location, Vec::new()));
    (location_hash & LOCATION_MASK) | (random_bits & !LOCATION_MASK).max(1)
}

/// What a process knows of its entry in the bucket's member registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Registration {
    /// The process knows no cluster id, so there is no registry.
    NotRequired,
    /// The process follows a leader, and votes once it is confirmed.
    Pending,
    Complete,
    /// A restore has replaced the log, so the process receives no message.
    Refused,
}

impl Consensus {
    pub fn set_registration(&mut self, registration: Registration) {
        self.registration = registration;
    }

    pub(super) fn can_receive_messages(&self) -> bool {
        self.registration != Registration::Refused
    }

    /// A confirmation by a running majority proves that no restore has held a majority. An override does not.
    pub fn can_vote(&self) -> bool {
        matches!(self.registration, Registration::NotRequired | Registration::Complete)
            || (self.can_receive_messages() && self.is_confirmed && !self.has_accepted_data_loss_risk)
    }

    /// On the leader: whether the membership may get the incarnation of `peer`. A counted one has been able to vote.
    pub(super) fn can_confirm_peer(&self, peer: &Peer) -> bool {
        let confirmed_incarnation = self.membership.get(&peer.name).copied().flatten();
        peer.is_registered
            || peer.is_counted
            || confirmed_incarnation.is_some_and(|confirmed| (confirmed ^ peer.incarnation) & LOCATION_MASK == 0)
    }

    pub(super) fn observe_peer_log(&mut self, envelope: &Envelope) {
        let last_index = match envelope.message {
            PeerMessage::VoteRequest { last, .. } => last.index,
            _ => envelope.commit_index,
        };
        self.has_peer_had_leader |= last_index > RESTORED_INDEX;
    }

    /// The caller must register again whenever the result changes.
    pub fn get_member_state(&self) -> MemberState {
        if self.membership.get(&self.name) == Some(&Some(self.incarnation)) {
            MemberState::Confirmed
        } else if self.has_peer_had_leader || self.get_last_index() > RESTORED_INDEX {
            MemberState::Unconfirmed
        } else {
            MemberState::BeforeFirstElection
        }
    }

    /// On the leader: the plan that the caller must store in the registry, and then pass to [`Self::confirm_plan`].
    pub fn get_unrecorded_plan(&self) -> Option<&MembershipPlan> {
        (self.is_leader() && self.plan.term == self.raft.term && !self.is_plan_recorded).then_some(&self.plan)
    }

    pub fn confirm_plan(&mut self, recorded_plan: &MembershipPlan) {
        self.is_plan_recorded |= *recorded_plan == self.plan;
    }

    /// On the leader: drops the memberships in which nothing can be committed any more.
    pub(super) fn prune_plan(&mut self) {
        if self.can_change_membership()
            && (self.plan.term != self.raft.term || !self.plan.memberships[0].iter().eq(self.membership.keys()))
        {
            self.replace_plan(vec![self.membership.keys().cloned().collect()]);
        }
    }

    /// Fails until the registry has both the committed membership and `next_membership`.
    pub(super) fn require_recorded_membership(&mut self, next_membership: &Membership) -> Result<()> {
        let memberships: [MemberNames; 2] =
            [&self.membership, next_membership].map(|membership| membership.keys().cloned().collect());
        if self.plan.term != self.raft.term || self.plan.memberships != memberships {
            self.replace_plan(memberships.into());
        }
        match self.is_plan_recorded {
            true => Ok(()),
            false => Err(error!(Unavailable, "{} has not recorded the new members in the object store yet", self.name)),
        }
    }

    fn replace_plan(&mut self, memberships: Vec<MemberNames>) {
        self.plan = MembershipPlan { term: self.raft.term, sequence: self.plan.sequence + 1, memberships };
        self.is_plan_recorded = false;
    }
}
