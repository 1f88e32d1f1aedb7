//! How far behind the log each page server is.
//!
//! A lag is the age of the oldest committed record that a server had not applied when it sent its heartbeat. Load
//! causes lag too, and would follow the locks to the other replica. So only a server that is stalled loses them.

use waterline_types::Lsn;

use super::{Coordinator, NodeRecord};
use crate::consensus::TICK_MS;

/// A server with this lag takes no locks from a live one.
const SLOW_LAG_TICKS: u64 = 500 / TICK_MS;
/// A server that has records to apply, and applies none for this long, is stalled until it is no longer slow.
const STALL_TICKS: u64 = 2000 / TICK_MS;
/// So is one with this lag. Load does not cause it, since a lagging owner defers lock requests.
const MAX_LAG_TICKS: u64 = 30_000 / TICK_MS;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct ReplayState {
    pub is_slow: bool,
    pub is_stalled: bool,
    /// When a heartbeat last reported a higher position.
    progress_tick: u64,
}

impl Coordinator {
    /// Called once per tick.
    pub fn record_committed_lsn(&mut self, lsn: Lsn) {
        self.committed_lsns.truncate(MAX_LAG_TICKS as usize);
        self.committed_lsns.push_front(lsn);
    }

    /// `previous` is the record of the same process's last heartbeat.
    pub(super) fn assess_replay(&self, applied_lsn: Lsn, previous: Option<&NodeRecord>) -> ReplayState {
        let has_lag =
            |tick_count: u64| self.committed_lsns.get(tick_count as usize).is_some_and(|&lsn| lsn > applied_lsn);
        let unchanged = previous.filter(|record| applied_lsn <= record.heartbeat.applied_lsn);
        let progress_tick = unchanged.map_or(self.tick_count, |record| record.replay.progress_tick);
        let is_slow = has_lag(SLOW_LAG_TICKS);
        let is_stalled = has_lag(STALL_TICKS) && self.tick_count - progress_tick >= STALL_TICKS
            || has_lag(MAX_LAG_TICKS)
            || is_slow && previous.is_some_and(|record| record.replay.is_stalled);
        ReplayState { is_slow, is_stalled, progress_tick }
    }
}
