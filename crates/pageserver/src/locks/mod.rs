//! The row locks of the shards that this process owns: a state machine with no clock or I/O.
//!
//! **Invariant.** A lock is released only by its transaction's outcome, by its session's fence, by the client, or by
//! the loss of the shard; never by a timeout.
//!
//! As in PostgreSQL, waiters are granted in arrival order, and a request that conflicts with no holder does not queue.
//! Rows are identified by a 64-bit hash. A collision makes two rows share one lock, which is safe.

mod acquire;
mod deadlock;
mod drain;
mod hand_over;
mod range_lock;
mod read_ranges;
mod release;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use foldhash::HashMap;
use smallvec::SmallVec;
use waterline_protocol::page::{Contention, Lock, LockMode, ShardEpochs, WaitEdge};
use waterline_types::{Epoch, Result, SHARD_COUNT, SessionId, ShardId, ShardSet, TableId, TransactionId, error};

pub use self::deadlock::DeadlockDetector;
pub use self::hand_over::Predecessor;
use self::hand_over::{Chain, RecentConflicts};
use self::range_lock::RangeLock;
use crate::store::KeyHash;

#[derive(Clone, Copy, Debug)]
pub struct LockLimits {
    /// A transaction's row locks are escalated to range locks whenever it has this many.
    pub escalation_row_count: usize,
    /// The number of key hashes that all range locks may keep to stay exact.
    pub max_key_hash_count: usize,
}

/// The end of a [`Lock`] request. `token` is the value that the caller passed with it.
#[derive(Debug)]
pub struct Completion<T> {
    pub token: T,
    pub request: Lock,
    pub result: Result<Grant>,
}

#[derive(Debug, Default)]
pub struct Grant {
    pub epochs: ShardEpochs,
    pub contention: Contention,
    /// The source of the row, if the lock was handed over.
    pub predecessor: Option<Predecessor>,
}

/// A lock on one row, held or requested.
struct RowLock {
    key_hash: u64,
    table: TableId,
    shard: ShardId,
    key: SmallVec<[u8; 16]>,
    mode: LockMode,
    request_number: u32,
    accepts_hand_over: bool,
}

impl RowLock {
    fn new(table: TableId, key: &[u8], mode: LockMode, request_number: u32) -> Self {
        let (key_hash, shard) = (KeyHash::new(table, key).0, ShardId::for_key(key));
        Self { key_hash, table, shard, key: SmallVec::from_slice(key), mode, request_number, accepts_hand_over: false }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Holder {
    transaction: TransactionId,
    request_number: u32,
    mode: LockMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct WaiterId(u64);

struct Waiter<T> {
    token: T,
    request: Lock,
    /// The targets before this index are held.
    target_index: usize,
    has_waited: bool,
}

#[derive(Default)]
struct Transaction {
    rows: Vec<RowLock>,
    has_range_locks: bool,
    waiter_ids: SmallVec<[WaiterId; 1]>,
    released_requests: Vec<RangeInclusive<u32>>,
}

#[derive(Default)]
struct Slot {
    /// Requests of transactions with a lower sequence are late.
    min_sequence: u64,
    /// A transaction keeps its locks until its commit is replayed, which can be after its successor has begun.
    open_sequences: SmallVec<[u64; 2]>,
}

pub struct LockTable<T> {
    limits: LockLimits,
    /// By shard. `None` if this process is not the owner.
    epochs: Vec<Option<Epoch>>,
    draining_shards: ShardSet,
    /// The draining shards that grant no more locks.
    closed_shards: ShardSet,
    sessions: HashMap<SessionId, HashMap<u32, Slot>>,
    transactions: HashMap<TransactionId, Transaction>,
    /// By key hash. A transaction that strengthened its lock is listed once for each mode.
    holders: HashMap<u64, SmallVec<[Holder; 1]>>,
    /// By key hash, the holders that have handed the row over.
    chains: HashMap<u64, Chain>,
    recent_conflicts: RecentConflicts,
    range_locks: BTreeMap<TableId, Vec<RangeLock>>,
    waiters: BTreeMap<WaiterId, Waiter<T>>,
    last_waiter_id: WaiterId,
    /// By key hash, the requests that a row lock blocks.
    row_queues: HashMap<u64, VecDeque<WaiterId>>,
    /// The requests that a range lock blocks.
    range_queue: Vec<WaiterId>,
    completions: Vec<Completion<T>>,
}

impl<T> LockTable<T> {
    pub fn new(limits: LockLimits) -> Self {
        Self {
            limits,
            epochs: vec![None; SHARD_COUNT],
            draining_shards: ShardSet::EMPTY,
            closed_shards: ShardSet::EMPTY,
            sessions: HashMap::default(),
            transactions: HashMap::default(),
            holders: HashMap::default(),
            chains: HashMap::default(),
            recent_conflicts: RecentConflicts::new(),
            range_locks: BTreeMap::new(),
            waiters: BTreeMap::new(),
            last_waiter_id: WaiterId(0),
            row_queues: HashMap::default(),
            range_queue: Vec::new(),
            completions: Vec::new(),
        }
    }

    /// Returns the waiting requests that have ended since the last call.
    pub fn take_completions(&mut self) -> Vec<Completion<T>> {
        std::mem::take(&mut self.completions)
    }

    pub fn open_session(&mut self, session: SessionId) {
        self.sessions.entry(session).or_default();
    }

    pub fn get_row_lock_count(&self) -> usize {
        self.holders.len()
    }

    pub fn get_waiter_count(&self) -> usize {
        self.waiters.len()
    }

    pub fn list_wait_edges(&self) -> Vec<WaitEdge> {
        let mut edges = Vec::new();
        for Waiter { request, target_index, .. } in self.waiters.values() {
            let (waiter, request_number) = (request.transaction, request.request_number);
            let row = get_target_lock(request, *target_index);
            let holders = self.iter_row_conflicts(waiter, &row).chain(self.iter_range_conflicts(waiter, &row));
            edges.extend(holders.map(|holder| WaitEdge::between_transactions(waiter, request_number, holder)));
        }
        for lock in self.range_locks.values().flatten() {
            let (waiter, request_number) = (lock.transaction, *lock.request_numbers.start());
            edges.extend(
                lock.awaited_writers
                    .iter()
                    .map(|&holder| WaitEdge::between_transactions(waiter, request_number, holder)),
            );
        }
        edges
    }

    fn get_epoch(&self, shard: ShardId) -> Result<Epoch> {
        let epoch = self.epochs[shard.to_index()].filter(|_| !self.closed_shards.contains(shard));
        epoch.ok_or_else(|| error!(WrongNode, "this page server does not own shard {shard}"))
    }

    /// Returns the state of a transaction that has sent a request, or rejects the request as late.
    fn open_transaction(&mut self, id: TransactionId) -> Result<&mut Transaction> {
        let slots = self.sessions.get_mut(&id.session);
        let slots = slots.ok_or_else(|| error!(SessionFenced, "session {} is fenced", id.session))?;
        let slot = slots.entry(id.slot).or_default();
        if id.sequence < slot.min_sequence {
            return Err(error!(Canceled, "transaction {id} has ended"));
        }
        if !slot.open_sequences.contains(&id.sequence) {
            slot.min_sequence = id.sequence;
            slot.open_sequences.push(id.sequence);
        }
        Ok(self.transactions.entry(id).or_default())
    }

    fn iter_row_conflicts(&self, requester: TransactionId, row: &RowLock) -> impl Iterator<Item = TransactionId> {
        let holders = self.holders.get(&row.key_hash).into_iter().flatten();
        let conflicts = holders.filter(|holder| holder.mode.conflicts_with(row.mode));
        conflicts
            .map(|holder| holder.transaction)
            .filter(move |&holder| holder != requester && !self.is_handed_over(holder, row))
    }

    fn iter_range_conflicts(&self, requester: TransactionId, row: &RowLock) -> impl Iterator<Item = TransactionId> {
        let locks = self.range_locks.get(&row.table).into_iter().flatten();
        let locks = locks.filter(move |lock| lock.transaction != requester && lock.mode.conflicts_with(row.mode));
        locks.filter(move |lock| lock.covers_row(row) && !lock.is_open_to(requester)).map(|lock| lock.transaction)
    }
}

fn get_target_lock(request: &Lock, target_index: usize) -> RowLock {
    let target = &request.targets[target_index];
    let row = RowLock::new(target.table, &target.key, target.mode, request.request_number);
    RowLock { accepts_hand_over: request.accepts_hand_over, ..row }
}
