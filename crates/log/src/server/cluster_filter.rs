//! Keeps the consensus messages of other clusters from a node.
//!
//! Terms and indexes of two histories are not comparable: a disk from before a restore would win every election. A
//! node without an id is not covered by the handshake, so each message states its sender's id and position.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use waterline_types::{ClusterId, ClusterIdentity, ControlState, Lsn, NodeName, is_separated_by_restore};

/// A refused node is reported for this long after its last message.
const REPORT_DURATION: Duration = Duration::from_secs(3);

/// The history that a node has applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct AppliedHistory {
    cluster: Option<ClusterIdentity>,
    lsn: Lsn,
}

impl From<&ControlState> for AppliedHistory {
    fn from(state: &ControlState) -> Self {
        Self { cluster: state.cluster.clone(), lsn: state.lsn }
    }
}

impl AppliedHistory {
    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.cluster.as_ref().map(|cluster| cluster.id)
    }

    fn admits_history(&self, other: &Self) -> bool {
        let other_id = other.get_cluster_id();
        match &self.cluster {
            Some(cluster) => cluster.matches_state(other_id, other.lsn),
            None => other_id.is_some() || !is_separated_by_restore(self.lsn, other.lsn),
        }
    }

    /// A candidate without an id may have the disk of another cluster. One that has this cluster's committed entries
    /// learns from the voter's own campaign that they are committed, and then has the id too.
    pub fn can_get_vote(&self, voter_state: &ControlState) -> bool {
        self.cluster.is_some() || voter_state.cluster.is_none()
    }

    fn describe_history(&self) -> String {
        match &self.cluster {
            Some(cluster) => format!("cluster {} at LSN {}", cluster.id, self.lsn),
            None => format!("a cluster of an earlier format at LSN {}", self.lsn),
        }
    }
}

#[derive(Default)]
pub(super) struct ClusterFilter {
    refused_nodes: BTreeMap<NodeName, (Instant, AppliedHistory)>,
}

impl ClusterFilter {
    /// Returns whether a node with `state` may receive a message from `sender`.
    pub fn admit_sender(&mut self, state: &ControlState, sender: &NodeName, history: AppliedHistory) -> bool {
        let own_history = AppliedHistory::from(state);
        if own_history.admits_history(&history) && history.admits_history(&own_history) {
            self.refused_nodes.remove(sender);
            return true;
        }
        if !self.refused_nodes.contains_key(sender) {
            let (own, other) = (own_history.describe_history(), history.describe_history());
            tracing::error!("ignoring {sender}, whose log is that of {other}; this node's is that of {own}");
        }
        self.refused_nodes.insert(sender.clone(), (Instant::now(), history));
        false
    }

    /// For a node that has no leader.
    pub fn describe_problem(&self, state: &ControlState) -> Option<String> {
        let recent_nodes = self.refused_nodes.iter().filter(|(_, (time, _))| time.elapsed() < REPORT_DURATION);
        let others: Vec<_> =
            recent_nodes.map(|(name, (_, history))| format!("{name} that of {}", history.describe_history())).collect();
        (!others.is_empty()).then(|| {
            format!(
                "has the log of {}, but {}. Check the log nodes' addresses. Keep the disks of the cluster that ran \
                 last; a node whose disk is from before a restore, or from another cluster, needs an empty directory",
                AppliedHistory::from(state).describe_history(),
                others.join(", and ")
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::Record;

    use super::*;

    fn build_state(assignment: Option<(u64, u64)>, lsn: u64) -> ControlState {
        let mut state = ControlState::default();
        if let Some((id, first_lsn)) = assignment {
            state.apply(Lsn(first_lsn), &Record::AssignClusterId(ClusterId(id)));
        }
        ControlState { lsn: Lsn(lsn), ..state }
    }

    #[test]
    fn only_nodes_of_one_history_exchange_messages() {
        let (created, upgraded) = (build_state(Some((7, 1)), 50), build_state(Some((8, 40)), 50));
        for (first, second, is_admitted) in [
            (&created, build_state(Some((7, 1)), 900), true),
            (&created, build_state(None, 0), true),
            (&created, build_state(None, 39), false),
            (&created, upgraded.clone(), false),
            (&upgraded, build_state(None, 39), true),
            (&upgraded, build_state(None, 40), false),
            (&build_state(Some((9, 1 << 32)), 1 << 32), build_state(None, 39), false),
            (&build_state(None, 1 << 32), build_state(None, 39), false),
            (&build_state(None, 1 << 32), build_state(None, 0), true),
        ] {
            for (receiver, sender) in [(first, &second), (&second, first)] {
                let mut filter = ClusterFilter::default();
                assert_eq!(filter.admit_sender(receiver, &"log-1".into(), sender.into()), is_admitted);
                assert_eq!(filter.describe_problem(receiver).is_none(), is_admitted);
            }
        }
    }
}
