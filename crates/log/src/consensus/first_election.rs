//! The first election of a timeline, which follows the operator's override.
//!
//! An overridden node counts as confirmed, but may have an old log and with it an old list of members. A majority of
//! that list need not include the node with the newest log. So until a leader of the timeline has reached it, a node
//! helps to elect no log, not even its own, that is older than that of a running candidate. Nor does it elect an empty log,
//! whose members come from the configuration: a partition may hide the candidates, and its leader would start another cluster.

use waterline_protocol::log::get_timeline;

use super::{Consensus, ELECTION_TICKS, EntryId};

/// Covers several campaigns, each of which renews it.
const CANDIDACY_TICKS: usize = 6 * ELECTION_TICKS;
/// The time in which an overridden node that has just started hears the other candidates.
const OVERRIDE_DELAY_TICKS: usize = 2 * ELECTION_TICKS;

#[derive(Debug, Default)]
pub(super) struct FirstElection {
    /// The term and index of the newest log among the recent candidates, and the ticks for which it still counts.
    best_candidacy: Option<((u64, u64), usize)>,
    remaining_delay_ticks: usize,
}

impl FirstElection {
    pub fn tick(&mut self) {
        self.remaining_delay_ticks = self.remaining_delay_ticks.saturating_sub(1);
        self.best_candidacy = self.best_candidacy.and_then(|(last, ticks)| Some((last, ticks.checked_sub(1)?)));
    }

    pub fn start_delay(&mut self) {
        self.remaining_delay_ticks = OVERRIDE_DELAY_TICKS;
    }

    pub fn record_candidacy(&mut self, last: EntryId) {
        self.best_candidacy = self.best_candidacy.max(Some(((last.term, last.index), CANDIDACY_TICKS)));
    }
}

impl Consensus {
    /// Returns whether this node may help to elect a log that ends with `last`.
    pub(super) fn is_log_electable(&self, last: EntryId) -> bool {
        let FirstElection { best_candidacy, remaining_delay_ticks } = self.first_election;
        get_timeline(self.raft.term) == get_timeline(self.get_last_entry().term)
            || (last.index > 0
                && remaining_delay_ticks == 0
                && best_candidacy.is_none_or(|(best, _)| best <= (last.term, last.index)))
    }

    pub(super) fn get_last_entry(&self) -> EntryId {
        let index = self.get_last_index();
        EntryId { index, term: self.get_entry_term(index) }
    }
}
