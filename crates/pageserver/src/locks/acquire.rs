//! Granting, queueing and escalating locks.

use waterline_protocol::page::{Contention, Lock, LockMode, LockWait, ShardEpochs};
use waterline_types::{Error, Result, ShardId, ShardSet, TransactionId, error};

use super::range_lock::RangeLock;
use super::{Completion, Grant, Holder, LockTable, RowLock, Waiter, WaiterId, get_target_lock};

/// What blocks a request.
pub(super) enum Conflict {
    Row { key_hash: u64 },
    Range,
}

fn build_transition_error() -> Error {
    error!(KeyInTransition, "another transaction is inserting or deleting the key")
}

impl<T> LockTable<T> {
    /// Returns the request's completion, or `None` if it waits.
    pub fn acquire_locks(&mut self, mut request: Lock, mut token: T) -> Option<Completion<T>> {
        request.accepts_hand_over &= matches!(&request.targets[..], [target] if target.mode >= LockMode::NoKeyUpdate);
        let shards = request.targets.iter().map(|target| ShardId::for_key(&target.key)).collect::<ShardSet>();
        let waiter_id = match self.admit_request(request.transaction, request.request_number, &shards) {
            Ok(waiter_id) => waiter_id,
            Err(error) => return Some(Completion { token, request, result: Err(error) }),
        };
        if let Some(waiter) = waiter_id.and_then(|id| self.waiters.get_mut(&id)) {
            // A retry takes over its first attempt's position in the queue.
            std::mem::swap(&mut waiter.token, &mut token);
            let error = error!(Unavailable, "request {} was sent again", request.request_number);
            return Some(Completion { token, request, result: Err(error) });
        }
        self.advance_request(Waiter { token, request, target_index: 0, has_waited: false })
    }

    /// Checks that a request may take locks. Returns its id if it is already waiting.
    pub(super) fn admit_request(
        &mut self,
        id: TransactionId,
        number: u32,
        shards: &ShardSet,
    ) -> Result<Option<WaiterId>> {
        shards.iter().try_for_each(|shard| self.get_epoch(shard).map(drop))?;
        let transaction = self.open_transaction(id)?;
        if transaction.released_requests.iter().any(|numbers| numbers.contains(&number)) {
            return Err(error!(Canceled, "request {number} of transaction {id} was released"));
        }
        let waiter_ids = transaction.waiter_ids.clone();
        Ok(waiter_ids.into_iter().find(|waiter_id| self.waiters[waiter_id].request.request_number == number))
    }

    /// Locks the remaining targets of a request that is in no queue, and queues it at the first conflict.
    pub(super) fn advance_request(&mut self, mut waiter: Waiter<T>) -> Option<Completion<T>> {
        let id = waiter.request.transaction;
        let mut conflict = None;
        while conflict.is_none() && waiter.target_index < waiter.request.targets.len() {
            conflict = self.try_lock_row(id, get_target_lock(&waiter.request, waiter.target_index)).err();
            waiter.target_index += usize::from(conflict.is_none());
        }
        let result = match conflict {
            None => self.build_grant(&waiter),
            Some(_) if waiter.request.wait == LockWait::Never => {
                let table = waiter.request.targets[waiter.target_index].table;
                Err(error!(LockNotAvailable, "could not obtain lock on row in table {table}"))
            }
            Some(_) if waiter.request.wait == LockWait::WhileKeyIsStable && self.is_key_in_transition(&waiter) => {
                Err(build_transition_error())
            }
            Some(conflict) => {
                self.last_waiter_id.0 += 1;
                let waiter_id = self.last_waiter_id;
                match conflict {
                    Conflict::Row { key_hash } => self.row_queues.entry(key_hash).or_default().push_back(waiter_id),
                    Conflict::Range => self.range_queue.push(waiter_id),
                }
                self.transactions.entry(id).or_default().waiter_ids.push(waiter_id);
                self.waiters.insert(waiter_id, Waiter { has_waited: true, ..waiter });
                return None;
            }
        };
        self.escalate_rows(id);
        Some(Completion { token: waiter.token, request: waiter.request, result })
    }

    fn is_key_in_transition(&self, Waiter { request, target_index, .. }: &Waiter<T>) -> bool {
        let probe =
            RowLock { mode: LockMode::Probe, accepts_hand_over: false, ..get_target_lock(request, *target_index) };
        let id = request.transaction;
        self.iter_row_conflicts(id, &probe).chain(self.iter_range_conflicts(id, &probe)).next().is_some()
    }

    fn fail_waiters_for_stable_key(&mut self, key_hash: u64) {
        for waiter_id in self.row_queues.get(&key_hash).cloned().unwrap_or_default() {
            if self.waiters[&waiter_id].request.wait == LockWait::WhileKeyIsStable {
                self.fail_waiter(waiter_id, build_transition_error());
            }
        }
    }

    fn build_grant(&mut self, Waiter { request, has_waited, .. }: &Waiter<T>) -> Result<Grant> {
        let epochs = self.list_epochs(request.targets.iter().map(|target| ShardId::for_key(&target.key)))?;
        if !request.accepts_hand_over {
            let contention = if *has_waited { Contention::Current } else { Contention::None };
            return Ok(Grant { epochs, contention, predecessor: None });
        }
        let row = get_target_lock(request, 0);
        let predecessor = self.get_predecessor(request.transaction, &row);
        let contention = self.recent_conflicts.record_grant(row.key_hash, *has_waited || predecessor.is_some());
        Ok(Grant { epochs, contention, predecessor })
    }

    pub(super) fn list_epochs(&self, shards: impl Iterator<Item = ShardId>) -> Result<ShardEpochs> {
        shards.collect::<ShardSet>().iter().map(|shard| Ok((shard, self.get_epoch(shard)?))).collect()
    }

    pub(super) fn try_lock_row(&mut self, id: TransactionId, row: RowLock) -> Result<(), Conflict> {
        let own_holders = self.holders.get(&row.key_hash).into_iter().flatten();
        let mut own_holders = own_holders.filter(|holder| holder.transaction == id && holder.mode >= row.mode);
        match own_holders.clone().any(|holder| holder.request_number <= row.request_number) {
            true => return Ok(()),
            // A range lock can cover rows that others held before it, and these stay theirs.
            false if own_holders.next().is_some() => {}
            false if self.iter_row_conflicts(id, &row).next().is_some() => {
                return Err(Conflict::Row { key_hash: row.key_hash });
            }
            false if self.iter_range_conflicts(id, &row).next().is_some() => return Err(Conflict::Range),
            false if row.mode == LockMode::Probe => return Ok(()),
            false => {}
        }
        if row.mode == LockMode::InsertOrDelete && !self.row_queues.is_empty() {
            self.fail_waiters_for_stable_key(row.key_hash);
        }
        let holder = Holder { transaction: id, request_number: row.request_number, mode: row.mode };
        self.holders.entry(row.key_hash).or_default().push(holder);
        self.transactions.entry(id).or_default().rows.push(row);
        Ok(())
    }

    /// Replaces a transaction's row locks, if they are many, with one range lock for each table and mode.
    ///
    /// A range lock only excludes others. Its owner still requests each row, so it need not be free of other locks.
    fn escalate_rows(&mut self, id: TransactionId) {
        let row_count = self.transactions.get(&id).map_or(0, |transaction| transaction.rows.len());
        // Escalation would remove a link, on which the order of its group depends.
        if row_count < self.limits.escalation_row_count || self.is_in_chain(id) {
            return;
        }
        let transaction = self.transactions.entry(id).or_default();
        transaction.has_range_locks = true;
        let rows = std::mem::take(&mut transaction.rows);
        for row in &rows {
            let locks = self.range_locks.entry(row.table).or_default();
            let index = locks.iter().position(|lock| lock.transaction == id && lock.mode == row.mode);
            let index = index.unwrap_or_else(|| {
                locks.push(RangeLock::for_escalation(id, row));
                locks.len() - 1
            });
            locks[index].add_row(row);
        }
        let hash_count: usize = self.range_locks.values().flatten().map(RangeLock::get_hash_count).sum();
        if hash_count > self.limits.max_key_hash_count {
            let largest = self.range_locks.values_mut().flatten().max_by_key(|lock| lock.get_hash_count());
            largest.into_iter().for_each(|lock| lock.key_hashes = None);
        }
        for row in &rows {
            self.remove_holder(id, row);
            // Whichever lock blocks them, these waiters are tried again when the range locks are released.
            self.range_queue.extend(self.row_queues.get(&row.key_hash).into_iter().flatten());
        }
    }
}
