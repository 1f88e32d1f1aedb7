//! Passes a contended row to its next waiter when the holder submits its commit, rather than when that is replayed.
//!
//! The submitted holders of a row form a chain. They keep their locks, which block every request except one that accepts
//! a hand-over. That request gets the row of the last link, and the log commits it only after that link's transaction.
//!
//! Each such step takes a round trip. So other waiters of the same session join the chain with the one that is granted,
//! as a *group*, and their client passes the row among them. A link blocks everyone else until it has submitted its row.

use std::collections::VecDeque;

use bytes::Bytes;
use waterline_protocol::page::{Contention, HandOverRow, LockMode};
use waterline_types::{TableId, TransactionId};

use super::{Completion, LockTable, RowLock, WaiterId, get_target_lock};

/// Bounds the transactions that fail if one link aborts.
const MAX_CHAIN_LENGTH: usize = 64;
/// The members of a group overtake other waiters, so this bounds the unfairness.
const MAX_GROUP_SIZE: usize = 8;
const RECENT_CONFLICT_COUNT: usize = 2048;
/// A row counts as recently contended for this many grants after a conflict.
const GRANTS_PER_CONFLICT: u16 = 16;

/// Predicts which rows will get a waiter during their holder's commit, which would otherwise wait until that is
/// replayed. A wrong prediction costs only time. See journal/hot-row-hand-over.md.
pub(super) struct RecentConflicts {
    /// By key hash: its high bits, and the remaining grants.
    entries: Vec<(u16, u16)>,
}

impl RecentConflicts {
    pub fn new() -> Self {
        Self { entries: vec![(0, 0); RECENT_CONFLICT_COUNT] }
    }

    pub fn record_grant(&mut self, key_hash: u64, has_met_holder: bool) -> Contention {
        let (entry, tag) = (&mut self.entries[key_hash as usize % RECENT_CONFLICT_COUNT], (key_hash >> 48) as u16);
        if has_met_holder {
            *entry = (tag, GRANTS_PER_CONFLICT);
            Contention::Current
        } else if entry.0 == tag && entry.1 > 0 {
            entry.1 -= 1;
            Contention::Recent
        } else {
            Contention::None
        }
    }
}

/// A transaction and the row that it writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Predecessor {
    pub transaction: TransactionId,
    /// `None` for a member of a group that has not submitted its commit yet.
    pub row: Option<Bytes>,
}

#[derive(Default)]
pub(super) struct Chain {
    /// Chains are found by key hash, and a collision must not return another key's row.
    table: TableId,
    key: Bytes,
    links: VecDeque<Predecessor>,
    /// A link has aborted. Each successor would abort in turn, so the chain is left to drain.
    is_broken: bool,
    /// While this is set, links without a row do not block. Only members of their group are tried meanwhile.
    is_forming_group: bool,
}

impl Chain {
    fn find_link(&self, transaction: TransactionId) -> Option<usize> {
        self.links.iter().position(|link| link.transaction == transaction)
    }

    fn has_room(&self) -> bool {
        !self.is_broken && self.links.len() < MAX_CHAIN_LENGTH
    }

    fn is_for_row(&self, row: &RowLock) -> bool {
        self.table == row.table && self.key[..] == row.key[..]
    }
}

impl<T> LockTable<T> {
    /// Does nothing unless the transaction holds the row exclusively. Ignoring a hand-over is always safe.
    pub fn hand_over_row(&mut self, request: HandOverRow) {
        let HandOverRow { transaction, table, key, row } = request;
        let lock = RowLock::new(table, &key, LockMode::NoKeyUpdate, 0);
        // A waiter that needs a committed row would starve behind an endless chain.
        let first_waiter = self.row_queues.get(&lock.key_hash).and_then(VecDeque::front);
        if !self.is_holder(transaction, &lock)
            || first_waiter.is_some_and(|id| !self.waiters[id].request.accepts_hand_over)
        {
            return;
        }
        let chain = self.chains.entry(lock.key_hash);
        let chain = chain.or_insert_with(|| Chain { table, key, ..Chain::default() });
        match chain.find_link(transaction) {
            _ if !chain.is_for_row(&lock) => return,
            Some(index) if chain.links[index].row.is_none() => chain.links[index].row = Some(row),
            None if chain.has_room() => chain.links.push_back(Predecessor { transaction, row: Some(row) }),
            _ => return,
        }
        let completion_count = self.completions.len();
        self.resume_row_queue(&lock);
        let is_successor =
            |completion: &&Completion<T>| completion.result.as_ref().is_ok_and(|grant| grant.predecessor.is_some());
        if let Some(Completion { request, .. }) = self.completions[completion_count..].iter().find(is_successor) {
            self.form_group(request.transaction, &get_target_lock(request, 0));
        }
    }

    fn is_holder(&self, transaction: TransactionId, lock: &RowLock) -> bool {
        let mut holders = self.holders.get(&lock.key_hash).into_iter().flatten();
        holders.any(|holder| holder.transaction == transaction && holder.mode >= lock.mode)
    }

    /// Grants `lock`, which was just handed over to `first`, to the next waiters of the same session.
    fn form_group(&mut self, first: TransactionId, lock: &RowLock) {
        let get_member = |&waiter_id: &WaiterId| {
            let request = &self.waiters[&waiter_id].request;
            let (target, member) = (&request.targets[0], request.transaction);
            let is_same_lock = (target.table, &target.key[..], target.mode) == (lock.table, &lock.key[..], lock.mode);
            (member.session == first.session && request.accepts_hand_over && is_same_lock)
                .then_some((waiter_id, member))
        };
        let queue = self.row_queues.get(&lock.key_hash).into_iter().flatten().take(MAX_CHAIN_LENGTH);
        let members: Vec<_> = queue.filter_map(get_member).take(MAX_GROUP_SIZE - 1).collect();
        if members.is_empty() || !self.append_member(first, lock) {
            return;
        }
        let set_forming = |table: &mut Self, is_forming| {
            table.chains.entry(lock.key_hash).and_modify(|chain| chain.is_forming_group = is_forming);
        };
        set_forming(self, true);
        for (waiter_id, member) in members {
            self.resume_waiter(waiter_id);
            if !self.append_member(member, lock) {
                break;
            }
        }
        set_forming(self, false);
    }

    /// Returns whether `transaction` has become a link that another may follow. If not, it blocks as any holder does.
    fn append_member(&mut self, transaction: TransactionId, lock: &RowLock) -> bool {
        let is_holder = self.is_holder(transaction, lock);
        let can_append = |chain: &&mut Chain| is_holder && chain.has_room() && chain.find_link(transaction).is_none();
        let chain = self.chains.get_mut(&lock.key_hash).filter(can_append);
        chain.map(|chain| chain.links.push_back(Predecessor { transaction, row: None })).is_some()
    }

    pub(super) fn is_in_chain(&self, transaction: TransactionId) -> bool {
        self.chains.values().any(|chain| chain.find_link(transaction).is_some())
    }

    /// Applies an abort record.
    pub fn apply_abort(&mut self, transaction: TransactionId) {
        self.chains.values_mut().for_each(|chain| chain.is_broken |= chain.find_link(transaction).is_some());
        self.apply_outcome(transaction);
    }

    /// Returns whether `holder` has made its lock on `row` available to the requester.
    pub(super) fn is_handed_over(&self, holder: TransactionId, row: &RowLock) -> bool {
        let is_available = |chain: &Chain| {
            let is_ready = |index: usize| chain.is_forming_group || chain.links[index].row.is_some();
            !chain.is_broken && chain.is_for_row(row) && chain.find_link(holder).is_some_and(is_ready)
        };
        row.accepts_hand_over && self.chains.get(&row.key_hash).is_some_and(is_available)
    }

    /// Returns the transaction whose row `holder` gets instead of the committed one.
    pub(super) fn get_predecessor(&self, holder: TransactionId, row: &RowLock) -> Option<Predecessor> {
        let chain = self.chains.get(&row.key_hash).filter(|chain| chain.is_for_row(row))?;
        chain.links.iter().take_while(|link| link.transaction != holder).last().cloned()
    }

    pub(super) fn remove_link(&mut self, transaction: TransactionId, key_hash: u64) {
        if let Some(chain) = self.chains.get_mut(&key_hash) {
            chain.links.retain(|link| link.transaction != transaction);
            if chain.links.is_empty() {
                self.chains.remove(&key_hash);
            }
        }
    }
}
