//! Planned moves of lock ownership.
//!
//! A draining shard is closed at a moment when nothing is locked in it, and grants nothing afterwards. The log then
//! moves it without failing any transaction, and no holder is left that could delay the move.

use waterline_types::{ShardId, ShardSet};

use super::LockTable;

impl<T> LockTable<T> {
    /// Reopens the closed shards that are not in `shards`.
    pub fn set_draining_shards(&mut self, shards: ShardSet) {
        self.draining_shards = shards;
        self.closed_shards = self.closed_shards.iter().filter(|&shard| shards.contains(shard)).collect();
    }

    pub fn is_draining(&self) -> bool {
        !self.draining_shards.is_empty()
    }

    /// Closes the owned, draining shards that have no holder or waiter. Returns all closed shards.
    pub fn close_idle_shards(&mut self) -> ShardSet {
        if self.is_draining() {
            let rows = self.transactions.values().flat_map(|transaction| &transaction.rows).map(|row| row.shard);
            let ranges = self.range_locks.values().flatten().flat_map(|lock| lock.shards.iter());
            let targets = self.waiters.values().flat_map(|waiter| &waiter.request.targets);
            let provisional_locks = self.transactions.values().flat_map(|transaction| &transaction.provisional_locks);
            let revoked_shards =
                provisional_locks.flat_map(|locks| locks.revoked_shards.iter().map(|&(shard, _)| shard));
            let busy_shards: ShardSet = rows
                .chain(ranges)
                .chain(revoked_shards)
                .chain(self.recoveries.blocked_shards.iter())
                .chain(targets.map(|target| ShardId::for_key(&target.key)))
                .collect();
            let is_idle = |shard: &ShardId| self.epochs[shard.to_index()].is_some() && !busy_shards.contains(*shard);
            self.closed_shards = self.draining_shards.iter().filter(is_idle).collect();
        }
        self.closed_shards
    }
}
