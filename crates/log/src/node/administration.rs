//! Status, operators' requests, and what the process observes about its surroundings.

use waterline_columnar::manifest::registry::MembershipPlan;
use waterline_protocol::log::{ChangeMembership, LogStatus};
use waterline_types::{NodeName, Result, error};

use super::{CoordinatorOptions, LogNode};
use crate::consensus::{Envelope, Registration};

/// A single large entry can stall a follower for less than this.
const REPORTED_LAG_MS: u64 = 3000;

impl<S, R> LogNode<S, R> {
    /// `addresses` is left to the caller.
    pub fn get_status(&self) -> LogStatus {
        let mut members: Vec<_> = self.consensus.get_membership().keys().cloned().collect();
        members.retain(|name| name != self.consensus.get_name() || !self.consensus.is_known_non_member());
        LogStatus {
            term: self.consensus.get_term(),
            leader: self.consensus.get_leader().cloned(),
            is_confirmed: self.consensus.is_confirmed(),
            members,
            addresses: Vec::new(),
            committed_lsn: self.state.lsn,
            truncated_lsn: self.retention.truncated_lsn,
        }
    }

    pub fn get_log_bytes(&self) -> u64 {
        self.retention.get_log_bytes()
    }

    /// Returns what keeps this node, or the log that it leads, from working normally.
    pub fn describe_problem(&self) -> Option<String> {
        let name = self.consensus.get_name();
        if self.consensus.is_standby() {
            return None;
        }
        if self.consensus.is_known_non_member() {
            return Some(format!("{name} is not a member of the log; add it with `waterline log add`, or stop it"));
        }
        if let Some(leadership) = &self.leadership {
            return leadership.sequencer.admission.describe_problem().or_else(|| self.describe_missing_members());
        }
        match self.consensus.get_leader() {
            Some(leader) if self.consensus.is_disk_stalled() && self.consensus.get_lag_ms() >= REPORTED_LAG_MS => Some(
                format!("takes no entries from the leader {leader}, because its disk has not synced the earlier ones"),
            ),
            Some(_) if self.consensus.is_confirmed() => None,
            Some(leader) => Some(format!("catching up with the leader {leader}")),
            None => Some(self.describe_missing_leader()),
        }
    }

    fn describe_missing_members(&self) -> Option<String> {
        let (standby, member_count) = (self.consensus.find_required_standby()?, self.consensus.get_membership().len());
        Some(format!(
            "the log has only {member_count} of its nodes as members, so it stops if one is lost, and no standby can \
             replace that one; run `waterline log add {standby}`"
        ))
    }

    fn describe_missing_leader(&self) -> String {
        let members = self.consensus.list_members();
        let unreachable_names: Vec<&str> =
            members.iter().filter(|member| !member.is_reachable).map(|member| &*member.name).collect();
        let reachable_count = members.len() - unreachable_names.len();
        let confirmed_count = members.iter().filter(|member| member.is_reachable && member.is_confirmed).count();
        let (majority, unreachable_list) = (raft::majority(members.len()), unreachable_names.join(", "));
        let non_member_list = self.consensus.list_unreachable_non_members().join(", ");
        if unreachable_names.is_empty() && confirmed_count < majority && !non_member_list.is_empty() {
            format!(
                "writes wait: this node cannot prove that its list of members is current; start or reconnect \
                 {non_member_list}. Only a node that was never added to the log, or that `waterline log remove` has \
                 removed or a standby has replaced, may be deleted from the configuration instead"
            )
        } else if unreachable_names.is_empty() || confirmed_count >= majority {
            "electing a leader".to_owned()
        } else if reachable_count < majority && self.state.lsn.0 == 0 {
            let name = self.consensus.get_name();
            format!(
                "has an empty log and no contact with {unreachable_list}; start or reconnect them, or, if the node is \
                 new to a running log, run `waterline log add {name}`"
            )
        } else if reachable_count < majority {
            format!("writes wait: a majority of log nodes is unreachable; start or reconnect {unreachable_list}")
        } else {
            format!(
                "writes wait: only {confirmed_count} of the reachable log nodes have caught up since they started, so \
                 they cannot prove that their disks are current; start {unreachable_list} with its data directory, or \
                 with an empty one if that is lost. `waterline log accept-data-loss-risk` continues without it, and loses \
                 acknowledged commits if a running node has an old disk"
            )
        }
    }

    /// Succeeds once the current process of `node` has no duty that another could take.
    pub fn hand_over(&mut self, node: &NodeName) -> Result<()> {
        self.get_leadership()?;
        if node == self.consensus.get_name() {
            self.consensus.transfer_leadership()?;
            return Err(error!(Unavailable, "{node} is handing over its leadership"));
        }
        if self.consensus.get_membership().contains_key(node) {
            return self.consensus.check_majority_without(node);
        }
        let coordinator = &mut self.leadership.as_mut().expect("checked above").coordinator;
        coordinator.hand_over(node, &self.state)
    }

    /// Succeeds once the change is committed, and a restart of all members would find it so.
    pub fn change_membership(&mut self, change: &ChangeMembership) -> Result<()> {
        self.get_leadership()?;
        let membership = self.consensus.get_membership();
        match change {
            ChangeMembership::Add(node) if !membership.contains_key(node) => self.consensus.propose_addition(node)?,
            ChangeMembership::Remove(node) if membership.contains_key(node) => self.consensus.propose_removal(node)?,
            _ if self.consensus.is_member_change_synced() => return Ok(()),
            _ => {}
        }
        Err(error!(Unavailable, "the membership change is not committed yet"))
    }

    pub fn accept_data_loss_risk(&mut self, timeline: u64) -> Result<()> {
        if let Some(leader) = self.consensus.get_leader() {
            return Err(error!(InvalidInput, "no override is needed: {leader} is the leader"));
        }
        tracing::warn!("the operator has accepted the risk that this node's disk lacks acknowledged commits");
        self.consensus.accept_data_loss_risk(timeline);
        Ok(())
    }

    pub fn refuse_candidate(&mut self, envelope: Envelope) -> Result<()> {
        self.consensus.refuse_candidate(envelope)
    }

    /// Reports that connections to `node` are refused, which saves waiting for a timeout.
    pub fn report_dead_node(&mut self, node: &NodeName) {
        if self.consensus.get_membership().contains_key(node) {
            self.consensus.report_dead_peer(node);
        } else if let Some(leadership) = &mut self.leadership {
            leadership.coordinator.report_dead_node(node);
        }
    }

    /// Returns the nodes that have just missed a heartbeat, and whose death would call for a failover.
    pub fn list_suspected_nodes(&self) -> Vec<NodeName> {
        match &self.leadership {
            Some(leadership) => {
                let mut names = leadership.coordinator.list_suspected_page_servers();
                names.extend(leadership.coordinator.iter_suspected_clients().cloned());
                names
            }
            None => self.consensus.get_suspected_leader().cloned().into_iter().collect(),
        }
    }

    /// Reports whether the file system lacks the space for another segment, and how many bytes of entries it can take.
    pub fn set_disk_space(&mut self, is_disk_full: bool, free_bytes: u64) {
        self.consensus.set_disk_space(is_disk_full, free_bytes);
        self.retention.is_disk_full = is_disk_full;
    }

    pub fn set_campaign_permission(&mut self, is_permitted: bool) {
        self.consensus.set_campaign_permission(is_permitted);
    }

    pub fn set_registration(&mut self, registration: Registration) {
        self.consensus.set_registration(registration);
    }

    /// Reports the plan that the member registry has.
    pub fn confirm_plan(&mut self, recorded_plan: &MembershipPlan) {
        self.consensus.confirm_plan(recorded_plan);
    }

    pub fn set_configured_nodes(&mut self, log_nodes: Vec<NodeName>, has_standby: bool) {
        self.consensus.set_configured_nodes(log_nodes, has_standby);
    }

    pub fn set_coordinator_options(&mut self, options: CoordinatorOptions) {
        if let Some(leadership) = &mut self.leadership {
            leadership.coordinator.options = options.clone();
        }
        self.coordinator_options = options;
    }
}
