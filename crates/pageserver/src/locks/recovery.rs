//! Recovers the locks of a shard's previous owner from the clients that hold them.
//!
//! A new owner grants nothing until every session has reported its locks or is fenced, or `RECOVERY_TIMEOUT` has passed.
//!
//! **Invariant.** `recover_locks` accepts a report only for the epoch directly before the current one, and only before
//! the first grant of the current one. So no conflicting lock was granted in between. A session whose report is refused
//! keeps the old epoch, under which the log accepts no commit. Safety therefore depends on no timeout.
//!
//! A report may include a lock that the previous owner had released or revoked, and that its transaction does not rely
//! on. So recovered locks can conflict, and they only exclude others: see `check_recovered_holder`.

use std::collections::BTreeMap;
use std::time::Duration;

use waterline_protocol::page::{HeldLocks, RecoverLocks, RecoveredLocks};
use waterline_types::control::Layout;
use waterline_types::record::ShardAssignment;
use waterline_types::{Epoch, Lsn, ProcessId, Result, SessionId, ShardId, ShardSet, TransactionId, error};

use super::{Conflict, LockTable, RowLock};

/// Bounds the wait for a client that reaches the log but not this server. A silent one is fenced sooner.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);

/// The shards that one record has assigned to this process.
struct Recovery {
    previous_epochs: BTreeMap<ShardId, Epoch>,
    /// The shards that each session has yet to report. Locks are granted once this is empty.
    awaited_shards: BTreeMap<SessionId, ShardSet>,
    recovered_shards: BTreeMap<SessionId, ShardSet>,
    age: Duration,
}

#[derive(Default)]
pub(super) struct Recoveries {
    by_epoch: BTreeMap<Epoch, Recovery>,
    /// The shards that some session has yet to report.
    pub blocked_shards: ShardSet,
}

impl Recoveries {
    fn update_blocked_shards(&mut self) {
        self.by_epoch.retain(|_, recovery| !recovery.previous_epochs.is_empty());
        for Recovery { previous_epochs, awaited_shards, .. } in self.by_epoch.values_mut() {
            let owned_shards = previous_epochs.keys().copied().collect();
            awaited_shards.values_mut().for_each(|shards| *shards = shards.intersect(&owned_shards));
            awaited_shards.retain(|_, shards| !shards.is_empty());
        }
        let awaited_shards = self.by_epoch.values().flat_map(|recovery| recovery.awaited_shards.values());
        self.blocked_shards = awaited_shards.flat_map(ShardSet::iter).collect();
    }

    pub fn remove_session(&mut self, session: SessionId) {
        for recovery in self.by_epoch.values_mut() {
            recovery.awaited_shards.remove(&session);
            recovery.recovered_shards.remove(&session);
        }
        self.update_blocked_shards();
    }

    pub fn iter_awaited_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.by_epoch.values().flat_map(|recovery| recovery.awaited_shards.keys().copied())
    }

    pub fn check_complete(&self, shards: &ShardSet) -> Result<()> {
        match self.blocked_shards.intersect(shards).iter().next() {
            Some(shard) => Err(error!(WrongNode, "the new owner of shard {shard} is recovering its locks")),
            None => Ok(()),
        }
    }
}

impl<T> LockTable<T> {
    /// Must precede `set_epochs` for the record at `lsn`. `layout` is the one before `assignments`.
    pub fn begin_recovery(&mut self, process: &ProcessId, layout: &Layout, lsn: Lsn, assignments: &[ShardAssignment]) {
        let mut previous_epochs = BTreeMap::new();
        for ShardAssignment { shard, owner, .. } in assignments {
            let previous = &layout.shards[shard.to_index()];
            if previous.owner != *owner {
                self.recoveries.by_epoch.entry(previous.epoch).and_modify(|old| _ = old.previous_epochs.remove(shard));
                if previous.owner.is_some() && owner.as_ref() == Some(process) {
                    previous_epochs.insert(*shard, previous.epoch);
                }
            }
        }
        let shards: ShardSet = previous_epochs.keys().copied().collect();
        let awaited_shards = self.sessions.keys().map(|&session| (session, shards)).collect();
        let recovery =
            Recovery { previous_epochs, awaited_shards, recovered_shards: BTreeMap::new(), age: Duration::ZERO };
        self.recoveries.by_epoch.insert(Epoch(lsn.0), recovery);
        self.recoveries.update_blocked_shards();
    }

    /// A repeated request gets the same answer and installs nothing.
    pub fn recover_locks(&mut self, request: &RecoverLocks) -> RecoveredLocks {
        let (mut reply, mut accepted_shards) = (RecoveredLocks::default(), ShardSet::EMPTY);
        for change in &request.changes {
            let shard = change.shard;
            if self.epochs[shard.to_index()] != Some(change.epoch) {
                continue;
            }
            reply.epochs.push((shard, change.epoch));
            let Some(recovery) = self.recoveries.by_epoch.get_mut(&change.epoch) else { continue };
            if let Some(shards) = recovery.awaited_shards.get_mut(&request.session).filter(|set| set.contains(shard)) {
                shards.remove(shard);
                if recovery.previous_epochs.get(&shard) == Some(&change.previous_epoch) {
                    recovery.recovered_shards.entry(request.session).or_default().insert(shard);
                    accepted_shards.insert(shard);
                }
            }
            if recovery.recovered_shards.get(&request.session).is_some_and(|shards| shards.contains(shard)) {
                reply.recovered_shards.insert(shard);
            }
        }
        if !accepted_shards.is_empty() {
            request.transactions.iter().for_each(|locks| self.install_locks(locks, &accepted_shards));
        }
        self.recoveries.update_blocked_shards();
        reply
    }

    /// Omits what a release or an outcome that overtook the report has ended.
    fn install_locks(&mut self, locks: &HeldLocks, shards: &ShardSet) {
        let id = locks.transaction;
        let Ok(transaction) = self.open_transaction(id) else { return };
        metrics::counter!("waterline_pageserver_recovered_transactions_total").increment(1);
        transaction.has_recovered_locks = true;
        let mut released_requests = transaction.released_requests.clone();
        released_requests.sort_unstable_by_key(|numbers| *numbers.start());
        let mut later_releases = released_requests.iter().peekable();
        for held in &locks.rows {
            while later_releases.next_if(|numbers| *numbers.end() < held.request_number).is_some() {}
            let row = RowLock::new(held.table, &held.key, held.mode, held.request_number);
            let is_released = later_releases.peek().is_some_and(|numbers| numbers.contains(&held.request_number));
            if shards.contains(row.shard) && !is_released {
                self.insert_row_lock(id, row);
            }
        }
        for request in &locks.ranges {
            if !released_requests.iter().any(|numbers| numbers.contains(&request.request_number)) {
                self.install_read_ranges(request, shards);
            }
        }
        self.escalate_rows(id);
    }

    /// A transaction with recovered locks is not granted `row` through its own lock while another holder conflicts.
    pub(super) fn check_recovered_holder(&self, id: TransactionId, row: &RowLock) -> Result<(), Conflict> {
        if !self.transactions.get(&id).is_some_and(|transaction| transaction.has_recovered_locks) {
            return Ok(());
        }
        if self.has_row_conflict(id, row) {
            return Err(Conflict::Row { key_hash: row.key_hash });
        }
        self.iter_range_conflicts(id, row).next().map_or(Ok(()), |holder| Err(Conflict::Range { holder }))
    }

    pub fn has_escalated_locks(&self) -> bool {
        self.range_locks.values().flatten().any(|lock| lock.is_escalated)
    }

    /// Enforces `RECOVERY_TIMEOUT`. `elapsed` is the time since the last call.
    pub fn expire_recoveries(&mut self, elapsed: Duration) {
        if self.recoveries.blocked_shards.is_empty() {
            return;
        }
        for recovery in self.recoveries.by_epoch.values_mut().filter(|recovery| !recovery.awaited_shards.is_empty()) {
            recovery.age += elapsed;
            if recovery.age > RECOVERY_TIMEOUT {
                let sessions: Vec<_> = std::mem::take(&mut recovery.awaited_shards).into_keys().collect();
                tracing::warn!(?sessions, "sessions did not report their locks within {RECOVERY_TIMEOUT:?}");
            }
        }
        self.recoveries.update_blocked_shards();
    }
}
