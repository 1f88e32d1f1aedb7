//! The identity of a cluster's history. LSNs, epochs and terms are comparable only within one history.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Lsn;

/// A restore in place skips this many LSNs. The lost log cannot have been that far ahead of its watermark, so no LSN
/// that a client has seen is reused, and the new cluster's epochs fence any process of the old one.
pub const SKIPPED_LSN_COUNT: u64 = 1 << 32;

/// Tells apart the histories of formats 1 and 2, which have no id, by their positions. An empty one precedes any other.
pub fn is_separated_by_restore(first_lsn: Lsn, second_lsn: Lsn) -> bool {
    first_lsn.min(second_lsn) > Lsn::ZERO && first_lsn.0.abs_diff(second_lsn.0) >= SKIPPED_LSN_COUNT / 2
}

/// Drawn at random by the first leader of a log, and by each restore. Never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Processes exchange requests only within one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId {
    pub cluster: ClusterId,
    /// 0 until `waterline log accept-data-loss-risk` changes it, after which LSNs may be assigned again.
    pub timeline: u64,
}

impl fmt::Display for HistoryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.timeline {
            0 => write!(formatter, "cluster {}", self.cluster),
            timeline => write!(formatter, "timeline {timeline} of cluster {}", self.cluster),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub id: ClusterId,
    /// The lowest position at which this cluster's state has the id. It is above 1 only after an upgrade from format
    /// 1 or 2, which have no id.
    pub first_lsn: Lsn,
    /// The clusters that this one was restored from, oldest first.
    pub ancestor_ids: Vec<ClusterId>,
    /// The position and the timeline of each [`Record::BeginTimeline`](crate::Record::BeginTimeline), oldest first.
    pub timeline_starts: Vec<(Lsn, u64)>,
}

impl ClusterIdentity {
    /// Returns the identity of a cluster that is restored from `source`.
    pub fn for_restore(id: ClusterId, source: Option<&Self>) -> Self {
        let ancestor_ids = source.iter().flat_map(|source| source.ancestor_ids.iter().chain([&source.id])).copied();
        Self { id, first_lsn: Lsn(1), ancestor_ids: ancestor_ids.collect(), timeline_starts: Vec::new() }
    }

    pub fn get_history(&self) -> HistoryId {
        HistoryId { cluster: self.id, timeline: self.timeline_starts.last().map_or(0, |&(_, timeline)| timeline) }
    }

    /// Returns the first position at which the records of two timelines of one cluster may differ.
    pub fn find_divergence(&self, other: &Self) -> Option<Lsn> {
        let pairs = self.timeline_starts.iter().zip(&other.timeline_starts);
        let common_count = pairs.take_while(|(own_start, other_start)| own_start == other_start).count();
        [self, other].iter().filter_map(|cluster| cluster.timeline_starts.get(common_count)).map(|&(lsn, _)| lsn).min()
    }

    /// Returns whether a log or manifest that has reached `lsn` and has `id` can belong to this cluster.
    pub fn matches_state(&self, id: Option<ClusterId>, lsn: Lsn) -> bool {
        id.map_or(lsn < self.first_lsn && !is_separated_by_restore(lsn, self.first_lsn), |id| id == self.id)
    }
}
