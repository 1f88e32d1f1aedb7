//! Releasing locks and passing them to waiters.

use std::ops::RangeInclusive;

use waterline_protocol::page::{LockMode, Participant, Release, WaitEdge};
use waterline_types::{Epoch, Error, SessionId, ShardId, TransactionId, error};

use super::{Completion, Holder, LockTable, RowLock, Waiter, WaiterId, get_target_lock};

impl<T> LockTable<T> {
    /// Applies a transaction's outcome. Earlier transactions of the slot can no longer commit, so they end too.
    pub fn apply_outcome(&mut self, id: TransactionId) {
        self.end_transactions(id, 0);
    }

    pub fn release_locks(&mut self, request: &Release) {
        let id = request.transaction;
        let Some(numbers) = &request.request_numbers else { return self.end_transactions(id, id.sequence) };
        let Ok(transaction) = self.open_transaction(id) else { return };
        // Nested savepoints give nested ranges.
        transaction.released_requests.retain(|inner| !contains_range(numbers, inner));
        transaction.released_requests.push(numbers.clone());
        self.release_requests(id, numbers);
    }

    pub fn fence_session(&mut self, session: SessionId) {
        let slots = self.sessions.remove(&session).unwrap_or_default();
        let mut ids = Vec::new();
        for (slot, state) in slots {
            ids.extend(state.open_sequences.iter().map(|&sequence| TransactionId { session, slot, sequence }));
        }
        ids.sort_unstable();
        let error = error!(SessionFenced, "session {session} is fenced");
        self.fail_waiters(|waiter| waiter.request.transaction.session == session, &error);
        ids.into_iter().for_each(|id| self.remove_transaction(id));
    }

    /// Sets the epoch of each shard that this process owns. Locks of any other epoch are void and are dropped.
    pub fn set_epochs(&mut self, epochs: Vec<Option<Epoch>>) {
        let previous = std::mem::replace(&mut self.epochs, epochs.clone());
        let is_lost =
            |shard: ShardId| previous[shard.to_index()].is_some_and(|epoch| epochs[shard.to_index()] != Some(epoch));
        let has_lost_shard =
            |waiter: &Waiter<T>| waiter.request.targets.iter().any(|target| is_lost(ShardId::for_key(&target.key)));
        self.fail_waiters(has_lost_shard, &error!(WrongNode, "the owner of a shard changed during the lock wait"));
        let mut lost_rows = Vec::new();
        for (&id, transaction) in &mut self.transactions {
            lost_rows.extend(transaction.rows.extract_if(.., |row| is_lost(row.shard)).map(|row| (id, row)));
        }
        lost_rows.iter().for_each(|(id, row)| self.remove_holder(*id, row));
        for lock in self.range_locks.values_mut().flatten() {
            lock.shards = lock.shards.iter().filter(|&shard| !is_lost(shard)).collect();
        }
    }

    /// Fails the request of a deadlock's victim, if it waits here.
    pub fn fail_deadlock_victim(&mut self, edge: &WaitEdge) {
        let (Participant::Transaction(id), Participant::Transaction(holder)) = (edge.waiter, edge.holder) else {
            return;
        };
        let request_number = edge.request_number;
        let error = error!(Deadlock, "deadlock detected: transaction {id} waits for transaction {holder}");
        let is_victim =
            |waiter: &Waiter<T>| waiter.request.transaction == id && waiter.request.request_number == request_number;
        self.fail_waiters(is_victim, &error);
        for lock in self.range_locks.values_mut().flatten().filter(|lock| lock.transaction == id) {
            lock.is_deadlock_victim |= lock.awaited_writers.contains(&holder);
        }
    }

    /// Ends the transactions of the slot of `last` with sequences from `first_sequence` through its own.
    fn end_transactions(&mut self, last: TransactionId, first_sequence: u64) {
        let Some(slots) = self.sessions.get_mut(&last.session) else { return };
        let slot = slots.entry(last.slot).or_default();
        slot.min_sequence = slot.min_sequence.max(last.sequence.saturating_add(1));
        let has_ended = |sequence: &u64| (first_sequence..=last.sequence).contains(sequence);
        let open_sequences = slot.open_sequences.clone();
        slot.open_sequences.retain(|sequence| !has_ended(sequence));
        for sequence in open_sequences.into_iter().filter(has_ended) {
            self.remove_transaction(TransactionId { sequence, ..last });
        }
    }

    fn remove_transaction(&mut self, id: TransactionId) {
        self.release_requests(id, &(0..=u32::MAX));
        self.transactions.remove(&id);
    }

    fn release_requests(&mut self, id: TransactionId, numbers: &RangeInclusive<u32>) {
        let Some(transaction) = self.transactions.get_mut(&id) else { return };
        let (has_range_locks, waiter_ids) = (transaction.has_range_locks, transaction.waiter_ids.clone());
        let mut rows = std::mem::take(&mut transaction.rows);
        if *numbers != (0..=u32::MAX) {
            transaction.rows.extend(rows.extract_if(.., |row| !numbers.contains(&row.request_number)));
        }
        for waiter_id in waiter_ids {
            if numbers.contains(&self.waiters[&waiter_id].request.request_number) {
                self.fail_waiter(waiter_id, error!(Canceled, "the lock request of transaction {id} was released"));
            }
        }
        rows.iter().for_each(|row| self.remove_holder(id, row));
        if has_range_locks {
            self.range_locks.retain(|_, locks| {
                locks.retain(|lock| lock.transaction != id || !contains_range(numbers, &lock.request_numbers));
                !locks.is_empty()
            });
            std::mem::take(&mut self.range_queue).into_iter().for_each(|waiter_id| self.resume_waiter(waiter_id));
        }
        if !self.row_queues.is_empty() {
            rows.iter().for_each(|row| self.resume_row_queue(row));
        }
    }

    pub(super) fn remove_holder(&mut self, transaction: TransactionId, row: &RowLock) {
        self.remove_link(transaction, row.key_hash);
        if let std::collections::hash_map::Entry::Occupied(mut holders) = self.holders.entry(row.key_hash) {
            let released = Holder { transaction, request_number: row.request_number, mode: row.mode };
            holders.get_mut().retain(|holder| *holder != released);
            if holders.get().is_empty() {
                holders.remove();
            }
        }
    }

    /// Resumes, in arrival order, the waiters that `released` blocked and no holder blocks now.
    pub(super) fn resume_row_queue(&mut self, released: &RowLock) {
        let mut index = 0;
        while let Some(&waiter_id) = self.row_queues.get(&released.key_hash).and_then(|queue| queue.get(index)) {
            let Waiter { request, target_index, .. } = &self.waiters[&waiter_id];
            let (id, row) = (request.transaction, get_target_lock(request, *target_index));
            if self.iter_row_conflicts(id, &row).next().is_some() {
                index += 1;
                continue;
            }
            // The new holder blocks all that the old one did, so a long queue need not be walked.
            let blocks_queue = row.mode >= released.mode.max(LockMode::NoKeyUpdate)
                && self.transactions[&id].waiter_ids.len() == 1
                && self.iter_range_conflicts(id, &row).next().is_none();
            self.resume_waiter(waiter_id);
            if blocks_queue {
                break;
            }
        }
    }

    pub(super) fn resume_waiter(&mut self, waiter_id: WaiterId) {
        let completion = self.remove_waiter(waiter_id).and_then(|waiter| self.advance_request(waiter));
        self.completions.extend(completion);
    }

    fn fail_waiters(&mut self, predicate: impl Fn(&Waiter<T>) -> bool, error: &Error) {
        let ids: Vec<WaiterId> =
            self.waiters.iter().filter(|(_, waiter)| predicate(waiter)).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|waiter_id| self.fail_waiter(waiter_id, error.clone()));
    }

    pub(super) fn fail_waiter(&mut self, waiter_id: WaiterId, error: Error) {
        if let Some(Waiter { token, request, .. }) = self.remove_waiter(waiter_id) {
            self.completions.push(Completion { token, request, result: Err(error) });
        }
    }

    /// The id may stay in the range queue, where it is skipped.
    fn remove_waiter(&mut self, waiter_id: WaiterId) -> Option<Waiter<T>> {
        let waiter = self.waiters.remove(&waiter_id)?;
        self.transactions.get_mut(&waiter.request.transaction)?.waiter_ids.retain(|other| *other != waiter_id);
        let key_hash = get_target_lock(&waiter.request, waiter.target_index).key_hash;
        if let Some(queue) = self.row_queues.get_mut(&key_hash) {
            // Ids are assigned in arrival order.
            if let Ok(index) = queue.binary_search(&waiter_id) {
                queue.remove(index);
            }
            if queue.is_empty() {
                self.row_queues.remove(&key_hash);
            }
        }
        Some(waiter)
    }
}

fn contains_range(outer: &RangeInclusive<u32>, inner: &RangeInclusive<u32>) -> bool {
    outer.contains(inner.start()) && outer.contains(inner.end())
}
