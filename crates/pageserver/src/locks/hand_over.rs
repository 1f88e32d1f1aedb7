//! Passes a contended row to its next waiter when the holder submits its commit, rather than when that is replayed.
//!
//! The submitted holders of a row form a chain. They keep their locks, which block every request except one that accepts
//! a hand-over. That request gets the row of the last link, and the log commits it only after that link's transaction.

use std::collections::VecDeque;

use bytes::Bytes;
use waterline_protocol::page::{Contention, HandOverRow, LockMode};
use waterline_types::{TableId, TransactionId};

use super::{LockTable, RowLock};

/// Bounds the transactions that fail if one link aborts.
const MAX_CHAIN_LENGTH: usize = 64;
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

/// A submitted transaction and the row that it writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Predecessor {
    pub transaction: TransactionId,
    pub row: Bytes,
}

pub(super) struct Chain {
    /// Chains are found by key hash, and a collision must not return another key's row.
    table: TableId,
    key: Bytes,
    links: VecDeque<Predecessor>,
    /// A link has aborted. Each successor would abort in turn, so the chain is left to drain.
    is_broken: bool,
}

impl Chain {
    fn find_link(&self, transaction: TransactionId) -> Option<usize> {
        self.links.iter().position(|link| link.transaction == transaction)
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
        let mut holders = self.holders.get(&lock.key_hash).into_iter().flatten();
        let is_holder = holders.any(|holder| holder.transaction == transaction && holder.mode >= lock.mode);
        // A waiter that needs a committed row would starve behind an endless chain.
        let first_waiter = self.row_queues.get(&lock.key_hash).and_then(VecDeque::front);
        if !is_holder || first_waiter.is_some_and(|id| !self.waiters[id].request.accepts_hand_over) {
            return;
        }
        let chain = self.chains.entry(lock.key_hash);
        let chain = chain.or_insert_with(|| Chain { table, key, links: VecDeque::new(), is_broken: false });
        let has_room = !chain.is_broken && chain.links.len() < MAX_CHAIN_LENGTH;
        if has_room && chain.is_for_row(&lock) && chain.find_link(transaction).is_none() {
            chain.links.push_back(Predecessor { transaction, row });
            self.resume_row_queue(&lock);
        }
    }

    /// Applies an abort record.
    pub fn apply_abort(&mut self, transaction: TransactionId) {
        self.chains.values_mut().for_each(|chain| chain.is_broken |= chain.find_link(transaction).is_some());
        self.apply_outcome(transaction);
    }

    /// Returns whether `holder` has made its lock on `row` available to the requester.
    pub(super) fn is_handed_over(&self, holder: TransactionId, row: &RowLock) -> bool {
        let is_link = |chain: &Chain| !chain.is_broken && chain.is_for_row(row) && chain.find_link(holder).is_some();
        row.accepts_hand_over && self.chains.get(&row.key_hash).is_some_and(is_link)
    }

    /// Returns the transaction whose row the holder of `row` gets instead of the committed one.
    pub(super) fn get_predecessor(&self, row: &RowLock) -> Option<Predecessor> {
        self.chains.get(&row.key_hash).filter(|chain| chain.is_for_row(row))?.links.back().cloned()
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
