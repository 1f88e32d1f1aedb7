//! Lists the wait-for edges of a lock table, in short steps so that a long queue never delays replay.
//!
//! Waiters point to a vertex for their row, and that points to the holders. The number of edges is therefore the sum of
//! the waiters and the holders, not their product.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use waterline_protocol::page::{LockWait, Participant, WaitEdge};
use waterline_types::{SessionId, TableId, TransactionId};

use super::{LockTable, RequestId};

const WAITERS_PER_STEP: usize = 128;

struct RowWaits {
    holders: Vec<TransactionId>,
    waiters: Vec<RequestId>,
}

pub struct EdgeCollector {
    session: Option<SessionId>,
    /// The waiters from here on are not collected yet.
    start: Bound<RequestId>,
    rows: BTreeMap<Participant, RowWaits>,
    direct_edges: Vec<WaitEdge>,
}

impl EdgeCollector {
    /// With a `session`, collects only the waits of its transactions.
    pub fn new(session: Option<SessionId>) -> Self {
        let start = Bound::Included(RequestId::first_of_session(session.unwrap_or_default()));
        Self { session, start, rows: BTreeMap::new(), direct_edges: Vec::new() }
    }

    /// Returns whether the collection is complete. The table may change between steps.
    pub fn collect_step<T>(&mut self, table: &LockTable<T>) -> bool {
        let is_selected = |id: TransactionId| self.session.is_none_or(|session| session == id.session);
        let waiters = table.waiters.range((self.start, Bound::Unbounded));
        let mut waiters = waiters.take_while(|(id, _)| is_selected(id.transaction));
        for (&id, waiter) in waiters.by_ref().take(WAITERS_PER_STEP) {
            self.start = Bound::Excluded(id);
            // It waits for the holder's client, not for the end of a transaction.
            if waiter.request.wait == LockWait::Never {
                continue;
            }
            let row = waiter.get_row();
            let vertex =
                Participant::Row { key_hash: row.key_hash, mode: row.mode, accepts_hand_over: row.accepts_hand_over };
            let list_holders = || RowWaits { holders: table.iter_blockers(&row).collect(), waiters: Vec::new() };
            self.rows.entry(vertex).or_insert_with(list_holders).waiters.push(id);
            let build_direct_edge = |holder| build_edge(id, Participant::Transaction(holder));
            self.direct_edges.extend(table.iter_range_conflicts(id.transaction, &row).map(build_direct_edge));
            let is_soft = row.table == TableId::ADVISORY_LOCKS;
            let queue_edges = table.iter_prior_waiters(waiter, row.key_hash).map(build_direct_edge);
            self.direct_edges.extend(queue_edges.map(|edge| WaitEdge { is_soft, ..edge }));
        }
        if waiters.next().is_some() {
            return false;
        }
        for lock in table.range_locks.values().flatten().filter(|lock| is_selected(lock.transaction)) {
            let id = RequestId { transaction: lock.transaction, number: *lock.request_numbers.start() };
            let writers = lock.awaited_writers.iter().copied().map(Participant::Transaction);
            self.direct_edges.extend(writers.map(|writer| build_edge(id, writer)));
        }
        true
    }

    pub fn into_edges(self) -> Vec<WaitEdge> {
        let mut edges = self.direct_edges;
        for (vertex, RowWaits { holders, waiters }) in self.rows {
            let mut holders = BTreeSet::from_iter(holders);
            // A holder that waits to strengthen its lock must not reach itself through the row's vertex. Every waiter
            // reaches the other such holders through the first of them.
            let upgraders: Vec<_> = waiters.iter().filter(|id| holders.remove(&id.transaction)).copied().collect();
            if let Some((&first, others)) = upgraders.split_first() {
                edges.extend(others.iter().map(|other| build_edge(first, Participant::Transaction(other.transaction))));
                let others = waiters.iter().filter(|id| id.transaction != first.transaction);
                edges.extend(others.map(|&id| build_edge(id, Participant::Transaction(first.transaction))));
            }
            edges.extend(waiters.into_iter().map(|id| build_edge(id, vertex)));
            let holders = holders.into_iter().map(Participant::Transaction);
            edges.extend(holders.map(|holder| WaitEdge {
                waiter: vertex,
                request_number: 0,
                holder,
                can_fail: false,
                is_soft: false,
            }));
        }
        edges
    }
}

fn build_edge(id: RequestId, holder: Participant) -> WaitEdge {
    WaitEdge {
        waiter: Participant::Transaction(id.transaction),
        request_number: id.number,
        holder,
        can_fail: true,
        is_soft: false,
    }
}
