//! Records whether the node may lack a table lock of another node. `ddl::locks::missed` has the protocol.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::transaction;

/// All zeros is the initial state, in which locks may have been missed.
pub struct MissedLocks {
    /// Counts the events after which the node may lack a lock.
    event_count: AtomicU64,
    /// Exceeds `event_count` once the transactions that held locks at the last event have ended.
    cleared_count: AtomicU64,
}

impl MissedLocks {
    pub fn record_event(&self) {
        self.event_count.fetch_add(1, SeqCst);
        transaction::block_locks::get_table().begin_lock_generation();
    }

    #[inline]
    pub fn is_cleared(&self) -> bool {
        self.cleared_count.load(SeqCst) > self.event_count.load(SeqCst)
    }

    pub fn get_event_count(&self) -> u64 {
        self.event_count.load(SeqCst)
    }

    /// Records that no lock of the first `event_count` events is still held.
    pub fn clear_through(&self, event_count: u64) {
        self.cleared_count.store(event_count + 1, SeqCst);
    }
}
