//! Checks the invariant of [`waterline_protocol::marks`] against the committed log.

use std::collections::BTreeMap;

use waterline_protocol::marks::RowLock;
use waterline_types::{ControlState, Lsn, TransactionId};

#[derive(Default)]
pub struct LockChecker {
    /// The granted locks that clients rely on.
    held_locks: Vec<(TransactionId, RowLock)>,
    /// The locks that submitted transactions have deferred.
    deferred_locks: BTreeMap<TransactionId, Vec<RowLock>>,
    /// Those of the committed ones, in log order.
    committed_locks: Vec<(Lsn, RowLock)>,
}

fn are_conflicting(lock: RowLock, other: RowLock) -> bool {
    lock.key_hash == other.key_hash && lock.mode.conflicts_with(other.mode)
}

impl LockChecker {
    /// Requires that no lock-free commit in `(applied_lsn, end_lsn]` conflicts with `lock`.
    pub fn check_grant(&self, lock: RowLock, applied_lsn: Lsn, end_lsn: Lsn) {
        for &(lsn, other) in self.committed_locks.iter().rev().take_while(|(lsn, _)| *lsn > applied_lsn) {
            assert!(
                lsn > end_lsn || !are_conflicting(lock, other),
                "stale grant: {lock:?} at LSN {applied_lsn} misses the lock-free commit at LSN {lsn}"
            );
        }
    }

    pub fn add_held_lock(&mut self, transaction: TransactionId, lock: RowLock) {
        self.held_locks.push((transaction, lock));
    }

    pub fn remove_held_locks(&mut self, transaction: TransactionId) {
        self.held_locks.retain(|(holder, _)| *holder != transaction);
    }

    /// Returns the other transactions that hold a lock in conflict with `lock`.
    pub fn iter_holders(&self, transaction: TransactionId, lock: RowLock) -> impl Iterator<Item = TransactionId> {
        let locks =
            self.held_locks.iter().filter(move |&&(holder, held)| holder != transaction && are_conflicting(lock, held));
        locks.map(|&(holder, _)| holder)
    }

    pub fn register_deferred_locks(&mut self, transaction: TransactionId, locks: &[RowLock]) {
        self.deferred_locks.insert(transaction, locks.to_vec());
    }

    /// `state` precedes the commit.
    pub fn check_commit(&mut self, transaction: TransactionId, state: &ControlState) {
        let lsn = state.lsn.next();
        for lock in self.deferred_locks.remove(&transaction).unwrap_or_default() {
            let holder = self.iter_holders(transaction, lock).find(|&holder| state.is_undecided(holder));
            assert!(
                holder.is_none(),
                "overtaken lock: the commit at LSN {lsn} has {lock:?}, in conflict with {holder:?}"
            );
            self.committed_locks.push((lsn, lock));
        }
    }
}
