//! Shared locks on key ranges, which exclude writers.

use waterline_protocol::page::{LockMode, SERIALIZATION_MESSAGE, ShardEpochs, ValidateReads, get_commit_lock_table};
use waterline_types::{KeyRange, Lsn, Result, ShardId, ShardSet, TableId, TransactionId, error};

use super::holders::get_min_holder;
use super::range_lock::RangeLock;
use super::{LockTable, RowKey, RowLock};

fn is_exempt(request: &ValidateReads, writer: TransactionId) -> bool {
    writer == request.transaction || request.exempt_sessions.contains(&writer.session)
}

fn is_single_key(range: &KeyRange) -> bool {
    range.end.strip_prefix(&range.start[..]) == Some(&[0])
}

impl<T> LockTable<T> {
    /// Takes the locks in `shards` that a previous owner has granted for `request`.
    pub(super) fn install_read_ranges(&mut self, request: &ValidateReads, shards: &ShardSet) {
        let request = &ValidateReads { shards: request.shards.intersect(shards), ..request.clone() };
        for (table, range) in request.ranges.iter().filter(|(_, range)| !range.is_empty()) {
            let lock_table = get_commit_lock_table(*table);
            if request.snapshot_lsn == Lsn::MAX {
                self.insert_read_range(request, *table, range, Vec::new());
            } else if !is_single_key(range) {
                self.insert_read_range(request, lock_table, range, Vec::new());
            } else if request.shards.contains(ShardId::for_key(&range.start)) {
                let row = RowLock::new(lock_table, &range.start, LockMode::Share, request.request_number);
                self.insert_row_lock(request.transaction, row);
            }
        }
    }

    /// Locks the ranges of `request`, or fails if another transaction is committing a write in one.
    pub fn lock_read_ranges(&mut self, request: &ValidateReads) -> Result<ShardEpochs> {
        let ValidateReads { transaction: id, request_number, ref shards, .. } = *request;
        self.admit_request(id, request_number, shards, request.min_lsn)?;
        for (table, range) in request.ranges.iter().filter(|(_, range)| !range.is_empty()) {
            let lock_table = get_commit_lock_table(*table);
            let is_locked = if is_single_key(range) {
                let row = RowLock::new(lock_table, &range.start, LockMode::Share, request_number);
                !shards.contains(row.shard) || self.try_lock_row(id, row).is_ok()
            } else if !self.has_committing_writer(request, lock_table, range) {
                self.insert_read_range(request, lock_table, range, Vec::new());
                true
            } else {
                false
            };
            if !is_locked {
                return Err(error!(
                    SerializationFailure,
                    "{SERIALIZATION_MESSAGE}: another is committing rows that were read in table {table}"
                ));
            }
        }
        self.list_epochs(shards.iter())
    }

    /// Excludes new writers from the ranges of `request`. Returns `None` until the current ones have ended; the caller
    /// repeats the call.
    pub fn poll_writer_exclusion(&mut self, request: &ValidateReads) -> Result<Option<ShardEpochs>> {
        let ValidateReads { transaction: id, request_number, ref shards, .. } = *request;
        self.admit_request(id, request_number, shards, request.min_lsn)?;
        let mut is_granted = true;
        for (table, range) in &request.ranges {
            let is_same_request = |lock: &RangeLock| {
                (lock.transaction, *lock.request_numbers.start(), &lock.range, &lock.shards)
                    == (id, request_number, range, shards)
            };
            // The range lock admits no new writer, so only the first call examines every transaction.
            let writers = match self.range_locks.get(table).into_iter().flatten().find(|lock| is_same_request(lock)) {
                Some(lock) => self.list_writers(lock.awaited_writers.iter(), request, *table, range),
                None => self.list_writers(self.transactions.keys(), request, *table, range),
            };
            is_granted &= writers.is_empty();
            writers.iter().for_each(|&writer| self.recall_reservation(writer));
            match self.range_locks.get_mut(table).into_iter().flatten().find(|lock| is_same_request(lock)) {
                Some(lock) if lock.is_deadlock_victim => {
                    lock.awaited_writers.clear();
                    return Err(error!(
                        Deadlock,
                        "deadlock detected: transaction {id} waits for writers of table {table}"
                    ));
                }
                Some(lock) => lock.awaited_writers = writers,
                None => self.insert_read_range(request, *table, range, writers),
            }
        }
        is_granted.then(|| self.list_epochs(shards.iter())).transpose()
    }

    fn has_committing_writer(&self, request: &ValidateReads, table: TableId, range: &KeyRange) -> bool {
        let get_bound = |key: &[u8]| (table, RowKey::from_slice(key), get_min_holder(TransactionId::default()));
        let locks = self.commit_locks.range(get_bound(&range.start)..get_bound(&range.end));
        let locks = locks.filter(|(_, key, _)| request.shards.contains(ShardId::for_key(key)));
        let row_writers = locks.map(|(_, _, holder)| holder.transaction);
        row_writers.chain(self.iter_range_writers(request, table, range)).any(|writer| !is_exempt(request, writer))
    }

    fn iter_range_writers(
        &self,
        request: &ValidateReads,
        table: TableId,
        range: &KeyRange,
    ) -> impl Iterator<Item = TransactionId> {
        let locks = self.range_locks.get(&table).into_iter().flatten();
        let locks = locks.filter(|lock| lock.mode.conflicts_with(LockMode::Share));
        locks.filter(|lock| lock.overlaps_range(range, &request.shards)).map(|lock| lock.transaction)
    }

    /// Returns the `candidates` that hold write locks in `range`, or a blocking reservation in `table`, and are not exempt from `request`.
    fn list_writers<'a>(
        &self,
        candidates: impl Iterator<Item = &'a TransactionId>,
        request: &ValidateReads,
        table: TableId,
        range: &KeyRange,
    ) -> Vec<TransactionId> {
        let is_row_conflict = |row: &RowLock| {
            row.table == table
                && row.mode.conflicts_with(LockMode::Share)
                && request.shards.contains(row.shard)
                && range.contains(&row.key)
        };
        let range_writers: Vec<_> = self.iter_range_writers(request, table, range).collect();
        let is_writer = |id: &TransactionId| {
            range_writers.contains(id)
                || self.find_blocked_table(*id) == Some(table)
                || self.transactions.get(id).is_some_and(|transaction| transaction.rows.iter().any(is_row_conflict))
        };
        candidates.copied().filter(|id| !is_exempt(request, *id) && is_writer(id)).collect()
    }

    fn insert_read_range(
        &mut self,
        request: &ValidateReads,
        table: TableId,
        range: &KeyRange,
        awaited_writers: Vec<TransactionId>,
    ) {
        self.range_locks.entry(table).or_default().push(RangeLock {
            transaction: request.transaction,
            request_numbers: request.request_number..=request.request_number,
            mode: LockMode::Share,
            is_escalated: false,
            shards: request.shards,
            range: range.clone(),
            key_hashes: None,
            recent_rows: Default::default(),
            awaited_writers,
            exempt_sessions: request.exempt_sessions.clone(),
            is_deadlock_victim: false,
        });
        self.transactions.entry(request.transaction).or_default().has_range_locks = true;
    }
}
