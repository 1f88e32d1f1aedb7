//! Decides which kinds of scopes are cached, and whose changes the log leader is asked for.
//!
//! A kind is admitted after some misses. Its hits then earn credit and its changes spend it, and a kind without credit is
//! paused. So the changes that a node receives are bounded by its hits, however much a table is written. Only the hit rate
//! depends on these decisions.

use waterline_protocol::changed_keys::{TABLE_GROUP_COUNT, get_table_group};
use waterline_protocol::key_scopes::ScopeKind;
use waterline_types::{Lsn, TableId};

/// The time between two calls of [`super::RowCacheWriter::review_subscriptions`], which is called a tick.
pub const REVIEW_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
const MAX_KINDS_PER_GROUP: usize = 32;
/// A kind without a read for this long loses its subscription.
const MAX_IDLE_TICKS: u32 = 600;
/// A pause ends sooner if the writes stop.
const PAUSE_TICKS: u32 = 300;
/// Credit is counted in changes.
const CREDIT_PER_HIT: u64 = 16;
const CREDIT_PER_TICK: u64 = 50;
const INITIAL_CREDIT: u64 = 2_000;
const MAX_CREDIT: u64 = 50_000;

/// Only a tracked kind has valid entries.
pub(super) struct TrackedKind {
    pub kind: ScopeKind,
    /// No entry was read above this position.
    pub last_fill_lsn: Lsn,
    /// Since the last tick.
    pub change_count: u64,
    /// The misses that remain until the kind is admitted.
    remaining_miss_count: u32,
    /// The shared counter's value at the last tick.
    hit_count: u64,
    credit: u64,
    idle_tick_count: u32,
    pause_tick_count: u32,
}

impl TrackedKind {
    pub fn new(kind: ScopeKind, min_miss_count: u32, hit_count: u64) -> Self {
        Self {
            kind,
            last_fill_lsn: Lsn::ZERO,
            change_count: 0,
            remaining_miss_count: min_miss_count,
            hit_count,
            credit: INITIAL_CREDIT,
            idle_tick_count: 0,
            pause_tick_count: 0,
        }
    }

    pub fn record_miss(&mut self) {
        self.remaining_miss_count = self.remaining_miss_count.saturating_sub(1);
        self.idle_tick_count = 0;
    }

    pub fn is_idle(&self) -> bool {
        self.idle_tick_count >= MAX_IDLE_TICKS
    }

    /// Returns whether the kind is filled and subscribed to.
    pub fn is_active(&self) -> bool {
        self.remaining_miss_count == 0 && self.pause_tick_count == 0 && !self.is_idle()
    }

    pub fn advance_tick(&mut self, hit_count: u64) {
        let new_hit_count = hit_count - std::mem::replace(&mut self.hit_count, hit_count);
        let change_count = std::mem::take(&mut self.change_count);
        self.idle_tick_count = if new_hit_count > 0 { 0 } else { self.idle_tick_count.saturating_add(1) };
        if self.pause_tick_count > 0 {
            self.pause_tick_count =
                if change_count == 0 { self.pause_tick_count / 2 } else { self.pause_tick_count - 1 };
        } else if let Some(credit) =
            (self.credit + CREDIT_PER_TICK + new_hit_count * CREDIT_PER_HIT).checked_sub(change_count)
        {
            self.credit = credit.min(MAX_CREDIT);
        } else {
            (self.credit, self.pause_tick_count) = (INITIAL_CREDIT, PAUSE_TICKS);
        }
    }
}

/// Indexed by table group.
pub(super) struct TrackedKinds(pub [Vec<TrackedKind>; TABLE_GROUP_COUNT]);

impl TrackedKinds {
    pub fn new() -> Self {
        Self([const { Vec::new() }; TABLE_GROUP_COUNT])
    }

    pub fn iter_table_kinds(&self, table: TableId) -> impl Iterator<Item = ScopeKind> {
        self.0[get_table_group(table)].iter().map(|tracked| tracked.kind).filter(move |kind| kind.table == table)
    }

    pub fn find_kind(&mut self, kind: ScopeKind) -> Option<&mut TrackedKind> {
        self.0[get_table_group(kind.table)].iter_mut().find(|tracked| tracked.kind == kind)
    }

    /// Returns `None` if too many kinds are tracked.
    pub fn find_or_add_kind(
        &mut self,
        kind: ScopeKind,
        create: impl FnOnce() -> TrackedKind,
    ) -> Option<&mut TrackedKind> {
        if self.find_kind(kind).is_none() && self.0[get_table_group(kind.table)].len() < MAX_KINDS_PER_GROUP {
            self.0[get_table_group(kind.table)].push(create());
        }
        self.find_kind(kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of ticks after which the kind was active.
    fn count_active_ticks(tracked: &mut TrackedKind, tick_count: u32, hit_count: u64, change_count: u64) -> usize {
        let run_tick = |_: &u32| {
            tracked.record_miss();
            tracked.change_count = change_count;
            tracked.advance_tick(tracked.hit_count + hit_count);
            tracked.is_active()
        };
        (0..tick_count).filter(run_tick).count()
    }

    #[test]
    fn subscription_lasts_while_hits_pay_for_changes() {
        let mut tracked = TrackedKind::new(ScopeKind { table: TableId(100), depth: 1, is_block: false }, 3, 0);
        assert_eq!(count_active_ticks(&mut tracked, 2, 0, 0), 0);
        assert_eq!(count_active_ticks(&mut tracked, 1000, 1000, 10_000), 1000);
        assert!(count_active_ticks(&mut tracked, 3000, 10, 30_000) < 15);
        assert!(count_active_ticks(&mut tracked, 100, 0, 0) > 90);
        (0..MAX_IDLE_TICKS).for_each(|_| tracked.advance_tick(tracked.hit_count));
        assert!(!tracked.is_active());
    }
}
