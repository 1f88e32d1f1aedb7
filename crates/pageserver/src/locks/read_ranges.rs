//! Shared locks on key ranges, which exclude writers.

use waterline_protocol::page::{LockMode, SERIALIZATION_MESSAGE, ShardEpochs, ValidateReads, get_commit_lock_table};
use waterline_types::{KeyRange, Result, TableId, TransactionId, error};

use super::range_lock::RangeLock;
use super::{LockTable, RowLock};

impl<T> LockTable<T> {
    /// Locks the ranges of `request`, or fails if another transaction is committing a write in one.
    pub fn lock_read_ranges(&mut self, request: &ValidateReads) -> Result<ShardEpochs> {
        let ValidateReads { transaction: id, request_number, ref shards, .. } = *request;
        self.admit_request(id, request_number, shards)?;
        for (table, range) in request.ranges.iter().filter(|(_, range)| !range.is_empty()) {
            let lock_table = get_commit_lock_table(*table);
            let is_single_key = range.end.strip_prefix(&range.start[..]) == Some(&[0]);
            let is_locked = if is_single_key {
                let row = RowLock::new(lock_table, &range.start, LockMode::Share, request_number);
                !shards.contains(row.shard) || self.try_lock_row(id, row).is_ok()
            } else if self.list_writers(request, lock_table, range).is_empty() {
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
        self.admit_request(id, request_number, shards)?;
        let mut is_granted = true;
        for (table, range) in &request.ranges {
            let writers = self.list_writers(request, *table, range);
            is_granted &= writers.is_empty();
            let is_same_request = |lock: &&mut RangeLock| {
                (lock.transaction, *lock.request_numbers.start(), &lock.range, &lock.shards)
                    == (id, request_number, range, shards)
            };
            match self.range_locks.get_mut(table).and_then(|locks| locks.iter_mut().find(is_same_request)) {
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

    /// Returns the other transactions that hold write locks in `range`.
    fn list_writers(&self, request: &ValidateReads, table: TableId, range: &KeyRange) -> Vec<TransactionId> {
        let is_row_conflict = |row: &RowLock| {
            row.table == table
                && row.mode.conflicts_with(LockMode::Share)
                && request.shards.contains(row.shard)
                && range.contains(&row.key)
        };
        let is_range_conflict = |lock: &&RangeLock| {
            lock.mode.conflicts_with(LockMode::Share) && lock.overlaps_range(range, &request.shards)
        };
        let row_writers = self.transactions.iter().filter(|(_, other)| other.rows.iter().any(is_row_conflict));
        let range_writers = self.range_locks.get(&table).into_iter().flatten().filter(is_range_conflict);
        let writers = row_writers.map(|(id, _)| *id).chain(range_writers.map(|lock| lock.transaction));
        writers
            .filter(|&writer| writer != request.transaction && !request.exempt_sessions.contains(&writer.session))
            .collect()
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
            shards: request.shards,
            range: range.clone(),
            key_hashes: None,
            awaited_writers,
            exempt_sessions: request.exempt_sessions.clone(),
            is_deadlock_victim: false,
        });
        self.transactions.entry(request.transaction).or_default().has_range_locks = true;
    }
}
