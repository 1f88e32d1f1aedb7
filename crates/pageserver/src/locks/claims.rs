//! Turns the *claims* under a blocking reservation into locks. A claim is an open transaction's insert of a reserved key, which
//! only its client knows of.
//!
//! **Invariant.** `install_claims` takes a lock only from a transaction that does not rely on it yet. That lock was granted on an
//! absent key during the reservation, so its holder requests it again after the reservation has ended.

use waterline_protocol::page::{InstallClaims, LockConflict};
use waterline_types::{TableId, TransactionId};

use super::{LockTable, RowLock};

impl<T> LockTable<T> {
    /// Returns the table in which `holder` has a blocking reservation.
    pub(super) fn find_blocked_table(&self, holder: TransactionId) -> Option<TableId> {
        let reservation = self.transactions.get(&holder)?.reservation.as_ref()?;
        reservation.is_blocking.then_some(reservation.table)
    }

    pub fn recall_reservation(&mut self, holder: TransactionId) {
        if self.find_blocked_table(holder).is_some() {
            self.reservations.recalled_holders.insert(holder);
            self.conflict_ages.entry(LockConflict { holder, key_hash: 0 }).or_default();
        }
    }

    /// `request` may be late or repeated.
    pub fn install_claims(&mut self, request: &InstallClaims) {
        let Some(table) = self.find_blocked_table(request.holder) else { return };
        for locks in &request.transactions {
            for claim in &locks.rows {
                let row = RowLock::new(table, &claim.key, claim.mode, claim.request_number);
                if self.epochs[row.shard.to_index()].is_some_and(|epoch| request.epochs.contains(&(row.shard, epoch))) {
                    self.install_claim(locks.transaction, row);
                }
            }
        }
        let table_locks = self.range_locks.get_mut(&table).into_iter().flatten();
        let mut table_lock_holders = Vec::new();
        for lock in table_locks.filter(|lock| lock.awaited_writers.contains(&request.holder)) {
            lock.awaited_writers.extend(request.transactions.iter().map(|locks| locks.transaction));
            table_lock_holders.push(lock.transaction);
        }
        table_lock_holders.into_iter().for_each(|holder| self.resume_range_queue(holder));
    }

    fn install_claim(&mut self, id: TransactionId, row: RowLock) {
        let Ok(transaction) = self.open_transaction(id) else { return };
        if transaction.released_requests.iter().any(|numbers| numbers.contains(&row.request_number))
            || self.iter_own_locks(id, &row).any(|holder| holder.request_number <= row.request_number)
        {
            return;
        }
        let key_hash = row.key_hash;
        for other in self.iter_blockers(&row).filter(|&other| other != id).collect::<Vec<_>>() {
            let rows = &mut self.transactions.get_mut(&other).expect("a holder's transaction is open").rows;
            let lost_rows: Vec<_> =
                rows.extract_if(.., |held| (held.table, &held.key) == (row.table, &row.key)).collect();
            lost_rows.iter().for_each(|lost_row| self.remove_holder(other, lost_row));
        }
        self.insert_row_lock(id, row);
        self.resume_row_queue(key_hash);
    }
}
