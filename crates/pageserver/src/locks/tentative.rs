//! Locks that a transaction has taken for statements that it has not run yet.

use foldhash::HashSet;
use waterline_protocol::page::ConfirmLocks;
use waterline_types::TransactionId;

use super::{LockTable, RowLock, Waiter};
use crate::store::KeyHash;

impl<T> LockTable<T> {
    pub fn confirm_locks(&mut self, request: &ConfirmLocks) {
        let ConfirmLocks { transaction: id, last_request_number, ref unused_locks } = *request;
        let Ok(transaction) = self.open_transaction(id) else { return };
        transaction.reject_late_requests(0..=last_request_number);
        let numbers = transaction.tentative_numbers.extract_if(.., |number| *number <= last_request_number);
        let numbers: HashSet<_> = numbers.collect();
        let unused_locks: HashSet<_> =
            unused_locks.iter().map(|lock| (KeyHash::new(lock.table, &lock.key).0, lock.mode)).collect();
        let is_unused = |row: &mut RowLock| {
            numbers.contains(&row.request_number) && unused_locks.contains(&(row.key_hash, row.mode))
        };
        let rows: Vec<_> =
            if unused_locks.is_empty() { Vec::new() } else { transaction.rows.extract_if(.., is_unused).collect() };
        rows.iter().for_each(|row| self.remove_holder(id, row));
        rows.iter().for_each(|row| self.resume_row_queue(row.key_hash));
        self.escalate_rows(id);
    }

    /// Returns whether each lock of `blocker` that conflicts with `row` is tentative. It must have one.
    pub(super) fn is_blocker_tentative(&self, blocker: TransactionId, row: &RowLock) -> bool {
        let numbers = &self.transactions[&blocker].tentative_numbers;
        !numbers.is_empty()
            && (self.holders[&row.key_hash].iter_transaction(blocker))
                .all(|(lock, _)| numbers.contains(&lock.request_number) || !lock.mode.conflicts_with(row.mode))
    }

    /// Returns whether only tentative locks conflict with the current target of `waiter`.
    pub(super) fn is_conflict_tentative(&self, waiter: &Waiter<T>) -> bool {
        let row = waiter.get_row();
        let mut blockers = self.iter_blockers(&row).filter(|&blocker| blocker != waiter.request.transaction).peekable();
        blockers.peek().is_some() && blockers.all(|blocker| self.is_blocker_tentative(blocker, &row))
    }
}
