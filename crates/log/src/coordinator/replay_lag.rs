//! How far behind the log each page server is, and what follows from that.
//!
//! A lag is the age of the oldest committed record that a server had not applied when it sent its heartbeat. A lock
//! owner that is slow delays new writes. One that is stalled loses its locks to a replica that is current.

use waterline_protocol::Role;
use waterline_types::control::Layout;
use waterline_types::{Lsn, NodeName};

use super::{Coordinator, NodeRecord};
use crate::consensus::TICK_MS;

/// Writes are delayed while a lock owner has this lag.
const SLOW_LAG_TICKS: u64 = 500 / TICK_MS;
/// A server with this lag is stalled until it is no longer slow.
const STALLED_LAG_TICKS: u64 = 2000 / TICK_MS;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct ReplayState {
    is_slow: bool,
    pub is_stalled: bool,
    /// Whether the position rose between the last two heartbeats.
    is_advancing: bool,
}

impl Coordinator {
    /// Called once per tick.
    pub fn record_committed_lsn(&mut self, lsn: Lsn) {
        self.committed_lsns.truncate(STALLED_LAG_TICKS as usize);
        self.committed_lsns.push_front(lsn);
    }

    /// `previous` is the record of the same process's last heartbeat.
    pub(super) fn assess_replay(&self, applied_lsn: Lsn, previous: Option<&NodeRecord>) -> ReplayState {
        let has_lag =
            |tick_count: u64| self.committed_lsns.get(tick_count as usize).is_some_and(|&lsn| lsn > applied_lsn);
        let is_slow = has_lag(SLOW_LAG_TICKS);
        ReplayState {
            is_slow,
            is_stalled: has_lag(STALLED_LAG_TICKS)
                || is_slow && previous.is_some_and(|record| record.replay.is_stalled),
            is_advancing: previous.is_some_and(|record| applied_lsn > record.heartbeat.applied_lsn),
        }
    }

    /// Returns a lock owner that fewer writes would let catch up. One that does not advance at all would not.
    pub fn find_slow_owner(&self, layout: &Layout) -> Option<&NodeName> {
        let servers = self.iter_live_nodes(Role::Pageserver);
        let mut processes = servers
            .filter(|record| record.replay.is_slow && record.replay.is_advancing)
            .map(|record| &record.heartbeat.process);
        let owner = processes.find(|&process| layout.shards.iter().any(|shard| shard.owner.as_ref() == Some(process)));
        owner.map(|process| &process.node)
    }
}
