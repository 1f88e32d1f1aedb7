//! The rules on which a restore in place relies. [`waterline_columnar::manifest::registry`] has the argument.

use waterline_columnar::manifest::registry::{MemberNames, MembershipPlan};
use waterline_types::{Result, error};

use super::Consensus;
use crate::entry::Membership;

/// What a process knows of its entry in the bucket's member registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Registration {
    /// The registry may have another location for this node, so the process receives no message.
    UnknownLocation,
    /// An earlier process has registered this location. This one follows a leader, and votes once it is confirmed.
    KnownLocation,
    Complete,
    /// A restore has replaced the log, so the process receives no message.
    Refused,
}

impl Consensus {
    pub fn set_registration(&mut self, registration: Registration) {
        self.registration = registration;
    }

    pub(super) fn can_receive_messages(&self) -> bool {
        matches!(self.registration, Registration::KnownLocation | Registration::Complete)
    }

    /// A confirmation by a running majority proves that no restore has held a majority. An override does not.
    pub fn can_vote(&self) -> bool {
        self.registration == Registration::Complete
            || (self.can_receive_messages() && self.is_confirmed && !self.has_accepted_data_loss_risk)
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
