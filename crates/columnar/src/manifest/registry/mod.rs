//! The member registry: where a cluster's log nodes run, and whether a restore in place has replaced that log.
//!
//! **Invariant.** A log whose registry has a successor sequences no further commit. [`MemberRegistry::advance_restore`]
//! is the only function that sets the successor, and it uses no clock. It relies on three rules of the log:
//!
//! 1. A leader confirms a process only if it has registered, or has the location of its node's last confirmed process.
//! 2. A leader proposes a membership only after the registry has it.
//! 3. A process that no majority has confirmed neither votes nor campaigns before it has registered.
//!
//! A restore *holds* a location while it owns its address and the lock of its empty directory, so no log node runs
//! there. If a majority of each membership was held at one instant, no majority of confirmed processes remains. Only a
//! unanimous election or an override could then elect a leader. Both need a new process of a held member, whose
//! registration either precedes the successor and cancels its hold, or follows it and is refused.
//!
//! By rule 1, a node that has registered a new location may still count at its former one until the log has confirmed
//! the new process. No hold retires it meanwhile.

mod store;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use waterline_types::{ClusterId, NodeName};

pub use self::store::{create_registry, get_registry_path, load_registry, update_registry};

pub type MemberNames = BTreeSet<NodeName>;

/// The resources that a log node's process owns exclusively.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLocation {
    /// The host name and the machine id.
    pub machine: String,
    pub listen_address: SocketAddr,
    /// A canonical path.
    pub data_directory: OsString,
}

/// What a log node's process knows of its standing in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberState {
    /// Neither its disk nor any peer shows that the log has ever had a leader.
    BeforeFirstElection,
    Unconfirmed,
    /// The committed membership has the process's incarnation.
    Confirmed,
}

/// The memberships in which a leader may commit: the committed one, and the one that it is about to propose.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipPlan {
    pub term: u64,
    /// Orders the plans of one term.
    pub sequence: u64,
    pub memberships: Vec<MemberNames>,
}

/// Proves that a restore held a location when each version in `first_version..=observed_version` was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Hold {
    run_id: ClusterId,
    /// The version that added this hold.
    first_version: u64,
    /// A version that the restore has read. Its own put proves less, since that can take effect after it has exited.
    observed_version: u64,
}

/// Each version is created by a conditional put. The methods modify a copy of version `version`, which the caller then
/// stores as the next one. They are idempotent, because the outcome of a put can be unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRegistry {
    pub version: u64,
    /// `None` for a node of a restored log that has never run. A node without an entry may run anywhere.
    pub locations: BTreeMap<NodeName, Option<NodeLocation>>,
    /// The nodes that the log is not known to have confirmed at their entry in `locations`.
    pub unconfirmed_names: MemberNames,
    /// Has no membership until the first leader has recorded one.
    pub plan: MembershipPlan,
    holds: BTreeMap<NodeName, Hold>,
    /// The cluster that has replaced this one.
    pub successor_id: Option<ClusterId>,
}

impl MemberRegistry {
    /// Returns the registry of a restored log with `members`, before any of its directories exists.
    pub fn for_restore(members: MemberNames) -> Self {
        let locations = members.iter().map(|name| (name.clone(), None)).collect();
        Self { locations, plan: MembershipPlan { memberships: vec![members], ..Default::default() }, ..Self::default() }
    }

    /// Records that a process of `name` runs at `location`, unless the log has been replaced.
    ///
    /// Repeated runs of one restore can prepare several directories for `name`. Only the first that registers takes part
    /// in the first election, so they cannot become two logs with one cluster id.
    pub fn register_node(&mut self, name: &NodeName, location: &NodeLocation, state: MemberState) {
        let entry = self.locations.get(name);
        let has_other_directory = entry
            .and_then(Option::as_ref)
            .is_some_and(|other| other.machine != location.machine || other.data_directory != location.data_directory);
        if self.successor_id.is_some() || (has_other_directory && state == MemberState::BeforeFirstElection) {
            return;
        }
        if state == MemberState::Confirmed {
            self.unconfirmed_names.remove(name);
        } else if entry.is_none_or(|entry| entry.as_ref().is_some_and(|other| other != location)) {
            self.unconfirmed_names.insert(name.clone());
        }
        self.locations.insert(name.clone(), Some(location.clone()));
        self.holds.remove(name);
    }

    /// Replaces an earlier plan with `plan`. That of a deposed leader replaces none of a later term.
    pub fn record_plan(&mut self, plan: &MembershipPlan) {
        let is_newer = (plan.term, plan.sequence) > (self.plan.term, self.plan.sequence);
        // An election alone creates no version.
        let is_redundant = plan.memberships.len() == 1 && plan.memberships == self.plan.memberships;
        if self.successor_id.is_none() && is_newer && !is_redundant {
            self.plan = plan.clone();
        }
    }

    /// Returns whether the nodes that have never run, and those with a confirmed location for which `is_held` is true,
    /// are a majority of every membership.
    pub fn has_retired_majority(&self, is_held: impl Fn(&NodeName) -> bool) -> bool {
        let is_retired = |name: &NodeName| !self.unconfirmed_names.contains(name) && is_held(name);
        let has_majority = |members: &MemberNames| {
            let retired_names =
                members.iter().filter(|name| self.locations.get(*name) == Some(&None) || is_retired(name));
            retired_names.count() > members.len() / 2
        };
        !self.plan.memberships.is_empty() && self.plan.memberships.iter().all(has_majority)
    }

    /// Records the holds of a run of `waterline restore`, and makes its random `run_id` the successor once the holds of
    /// all runs prove the invariant. The run must have held `held_locations` without interruption since its first call.
    pub fn advance_restore(&mut self, run_id: ClusterId, held_locations: &BTreeMap<NodeName, NodeLocation>) {
        if self.successor_id.is_some() {
            return;
        }
        let newest_first_version = self.holds.values().map(|hold| hold.first_version).max().unwrap_or(0);
        for (name, location) in held_locations {
            if self.locations.get(name).and_then(Option::as_ref) != Some(location) {
                continue;
            }
            match self.holds.get_mut(name).filter(|hold| hold.run_id == run_id) {
                Some(hold) if hold.observed_version < newest_first_version => hold.observed_version = self.version,
                Some(_) => {}
                None => {
                    let hold = Hold { run_id, first_version: self.version + 1, observed_version: self.version };
                    self.holds.insert(name.clone(), hold);
                }
            }
        }
        let was_held_at = |name: &NodeName, version: u64| {
            self.holds.get(name).is_some_and(|hold| (hold.first_version..=hold.observed_version).contains(&version))
        };
        if (self.holds.values().map(|hold| hold.first_version).chain([self.version]))
            .any(|version| self.has_retired_majority(|name| was_held_at(name, version)))
        {
            self.successor_id = Some(run_id);
        }
    }
}
