//! Locks that a bulk statement has taken ahead, and that its client gives up on demand unless it has reached the row.
//!
//! A request whose first blocker is provisional queues, even with `LockWait::Never`, and records a [`LockConflict`]. The
//! holder's client polls for those and resolves them.
//!
//! **Invariant.** Only `resolve_conflict` revokes a lock, and only if every request that was granted through it is
//! provisional and is named by the client's resolution.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashSet;
use smallvec::SmallVec;
use waterline_protocol::page::{Lock, LockConflict, LockWait, Resolution};
use waterline_protocol::transport::Responder;
use waterline_types::{SessionId, ShardId, TransactionId};

use super::holders::Holder;
use super::{Conflict, LockTable, RequestId, RowLock, Waiter};

/// After this time without a resolution, all locks of the holder count as confirmed. It bounds the wait of NOWAIT and
/// SKIP LOCKED for a paused or partitioned client.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Which locks of a transaction are provisional.
#[derive(Default)]
pub(super) struct ProvisionalLocks {
    request_numbers: BTreeSet<u32>,
    /// A late retry of a request below this number does not make it provisional again.
    min_number: u32,
    /// The key hash and the request number of each lock of these requests that is no longer provisional.
    confirmed_locks: HashSet<(u64, u32)>,
    /// The commit names the epochs of these shards, even if no lock is left in them, unless the requests with these numbers are released.
    pub revoked_shards: BTreeSet<(ShardId, u32)>,
}

impl ProvisionalLocks {
    pub fn contains_lock(&self, key_hash: u64, request_number: u32) -> bool {
        self.request_numbers.contains(&request_number) && !self.confirmed_locks.contains(&(key_hash, request_number))
    }

    /// Records that the request `new_number` was granted through the lock of the request `held_number`.
    pub fn record_reuse(&mut self, key_hash: u64, held_number: u32, new_number: u32) {
        if self.request_numbers.contains(&held_number) && !self.request_numbers.contains(&new_number) {
            self.confirmed_locks.insert((key_hash, held_number));
        }
    }

    fn confirm_requests_below(&mut self, min_number: u32) {
        self.min_number = self.min_number.max(min_number);
        self.request_numbers = self.request_numbers.split_off(&self.min_number);
    }
}

impl<T> LockTable<T> {
    pub(super) fn record_provisional_request(&mut self, request: &Lock) {
        let LockWait::Provisional { min_number } = request.wait else { return };
        let locks = self.transactions.entry(request.transaction).or_default().provisional_locks.get_or_insert_default();
        locks.request_numbers.insert(request.request_number);
        locks.confirm_requests_below(min_number);
    }

    fn is_provisional(&self, holder: Holder, key_hash: u64) -> bool {
        let locks = self.transactions.get(&holder.transaction).and_then(|state| state.provisional_locks.as_ref());
        locks.is_some_and(|locks| locks.contains_lock(key_hash, holder.request_number))
    }

    fn find_first_blocker(&self, requester: TransactionId, row: &RowLock) -> Option<TransactionId> {
        self.iter_blockers(row).find(|&holder| holder != requester)
    }

    /// Returns whether the first blocker of `waiter` blocks it only with provisional locks, and records that conflict.
    pub(super) fn try_record_conflict(&mut self, waiter: &Waiter<T>) -> bool {
        let conflict = self.find_conflict(waiter);
        conflict.inspect(|&conflict| _ = self.conflict_ages.entry(conflict).or_default()).is_some()
    }

    fn find_conflict(&self, waiter: &Waiter<T>) -> Option<LockConflict> {
        let row = waiter.get_row();
        let holder = self.find_first_blocker(waiter.request.transaction, &row)?;
        let mut locks = self.iter_row_locks(holder, row.key_hash).filter(|lock| lock.mode.conflicts_with(row.mode));
        locks
            .all(|lock| self.is_provisional(lock, row.key_hash))
            .then_some(LockConflict { holder, key_hash: row.key_hash })
    }

    /// Must follow each change of the row's blockers. Ends or renews the waits that a provisional lock caused.
    pub(super) fn recheck_conflicts(&mut self, key_hash: u64) {
        for id in RequestId::list_for_key(&self.resolution_waiters, key_hash) {
            self.resume_waiter(id);
        }
        let Some(queue) = self.row_queues.get(&key_hash) else { return };
        let mut conflicts = SmallVec::<[_; 2]>::new();
        for (_, id) in queue.iter_heads() {
            // The blocker of the head blocks the whole class, apart from its own requests.
            let head = self.get_waiter(id);
            let blocker = self.find_first_blocker(id.transaction, &head.get_row());
            let upgrades = blocker.into_iter().flat_map(|blocker| self.iter_waiting_requests(blocker));
            let waiters = upgrades.map(|id| self.get_waiter(id)).chain([head]);
            let waiters = waiters.filter(|waiter| waiter.conflict == Some(Conflict::Row { key_hash }));
            conflicts.extend(waiters.filter_map(|waiter| self.find_conflict(waiter)));
        }
        conflicts.into_iter().for_each(|conflict| _ = self.conflict_ages.entry(conflict).or_default());
    }

    pub fn has_conflicts(&self) -> bool {
        !self.conflict_ages.is_empty()
    }

    pub fn list_conflicts(&self, session: SessionId) -> Vec<LockConflict> {
        let first = LockConflict { holder: RequestId::first_of_session(session).transaction, key_hash: 0 };
        let conflicts = self.conflict_ages.range(first..).map(|(&conflict, _)| conflict);
        conflicts.take_while(|conflict| conflict.holder.session == session).collect()
    }

    /// `resolution` may be late or repeated.
    pub fn resolve_conflict(&mut self, conflict: LockConflict, resolution: &Resolution) {
        let LockConflict { holder: id, key_hash } = conflict;
        self.conflict_ages.remove(&conflict);
        let holders: SmallVec<[_; 2]> =
            self.iter_row_locks(id, key_hash).filter(|&holder| self.is_provisional(holder, key_hash)).collect();
        for holder in holders {
            let transaction = self.transactions.get_mut(&id).expect("a holder's transaction is open");
            let locks = transaction.provisional_locks.as_mut().expect("the holder is provisional");
            let lock_id = (key_hash, holder.request_number);
            let last_number = transaction.last_request_numbers.get(&lock_id).unwrap_or(&holder.request_number);
            match resolution {
                // A request has overtaken the resolution, so the client is asked again.
                Resolution::Revoked(numbers) if last_number > numbers.end() => {}
                Resolution::Revoked(numbers) if numbers.contains(&holder.request_number) => {
                    let is_revoked = |row: &RowLock| row.key_hash == key_hash && row.get_holder(id) == holder;
                    let index = transaction.rows.iter().rposition(is_revoked).expect("a holder has a row lock");
                    let row = transaction.rows.swap_remove(index);
                    transaction.unescalated_row_count = transaction.unescalated_row_count.min(transaction.rows.len());
                    locks.revoked_shards.insert((row.shard, row.request_number));
                    self.remove_holder(id, &row);
                }
                _ => _ = locks.confirmed_locks.insert(lock_id),
            }
        }
        self.resume_row_queue(key_hash);
    }

    /// Enforces `RESOLUTION_TIMEOUT`. `elapsed` is the time since the last call.
    pub fn expire_conflicts(&mut self, elapsed: Duration) {
        self.conflict_ages.values_mut().for_each(|age| *age += elapsed);
        let expired: Vec<_> = self.conflict_ages.extract_if(.., |_, age| *age > RESOLUTION_TIMEOUT).collect();
        for (LockConflict { holder, key_hash }, _) in expired {
            if let Some(locks) = self.transactions.get_mut(&holder).and_then(|state| state.provisional_locks.as_mut())
                && let Some(&last_number) = locks.request_numbers.last()
            {
                locks.confirm_requests_below(last_number.saturating_add(1));
            }
            self.resume_row_queue(key_hash);
        }
    }
}

/// The unanswered `PollLockConflicts` request of each session.
#[derive(Default)]
pub struct ConflictPolls(BTreeMap<SessionId, Responder<Vec<LockConflict>>>);

impl ConflictPolls {
    pub fn insert_poll(&mut self, session: SessionId, responder: Responder<Vec<LockConflict>>) {
        self.0.retain(|_, responder| !responder.is_disconnected());
        if let Some(previous) = self.0.insert(session, responder) {
            previous.send(Ok(Vec::new()));
        }
    }

    /// Answers the sessions that have conflicts in `locks`.
    pub fn answer_polls<T>(&mut self, locks: &LockTable<T>) {
        for (session, responder) in self.0.extract_if(.., |&session, _| !locks.list_conflicts(session).is_empty()) {
            responder.send(Ok(locks.list_conflicts(session)));
        }
    }
}
