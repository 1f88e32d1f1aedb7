//! Bounds the backends that wait for one row, so that a hot row cannot take them all.
//!
//! A few requests for a row wait at its lock owner. A batch that can be repeated gives up its backend and waits here for
//! a place among them. It holds no lock meanwhile, so it is part of no deadlock.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use waterline_client::LockMode;
use waterline_types::TableId;

/// Enough to keep a row busy while the next waiter's batch runs up to its lock request.
const MAX_REQUESTS_PER_ROW: usize = 8;

pub type RowLock = (TableId, Bytes, std::mem::Discriminant<LockMode>);

pub struct RowQueues {
    queues: Mutex<HashMap<RowLock, Queue>>,
    /// The sum of `overflow_count` over `queues`, whose mutex guards it.
    total_overflow_count: AtomicUsize,
    max_backend_count: usize,
}

/// Selects the limit for a request that has to wait with its backend, beyond `MAX_REQUESTS_PER_ROW`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OverflowLimit {
    /// See `compute_overflow_limit`.
    PerRow,
    /// For a batch that has speculated, whose client expects no 40001. `compute_node_overflow_limit` admits it too.
    PerNode,
    /// For a batch that only a wait has made unrepeatable. That wait could keep its backend for as long. The request is
    /// not counted, because it would exhaust the other limits.
    Unlimited,
}

struct Queue {
    requests: Arc<Semaphore>,
    ticket_count: usize,
    overflow_count: usize,
}

pub struct Ticket<'a> {
    queues: &'a RowQueues,
    pub lock: RowLock,
    state: TicketState,
}

enum TicketState {
    Queued(Arc<Semaphore>),
    Granted { _permit: OwnedSemaphorePermit },
    Overflow,
    Exempt,
}

impl RowQueues {
    pub fn new(max_backend_count: usize) -> Self {
        Self { queues: Mutex::default(), total_overflow_count: AtomicUsize::new(0), max_backend_count }
    }

    /// Returns how many more backends may wait for a row, because their transactions cannot be repeated. Each is taken
    /// from the other clients until the pool has started another, so a node with more clients than backends allows fewer.
    fn compute_overflow_limit(&self, client_count: usize) -> usize {
        let backend_count = self.max_backend_count;
        backend_count.saturating_sub(client_count / 2).clamp(backend_count / 16, backend_count / 2)
    }

    /// Returns the limit for `total_overflow_count`, which leaves backends to the statements that unblock the waiters.
    fn compute_node_overflow_limit(&self) -> usize {
        self.max_backend_count.saturating_sub(MAX_REQUESTS_PER_ROW) * 3 / 4
    }

    pub fn take_ticket(&self, lock: RowLock) -> Ticket<'_> {
        let mut queues = self.queues.lock();
        let queue = queues.entry(lock.clone()).or_insert_with(|| Queue {
            requests: Arc::new(Semaphore::new(MAX_REQUESTS_PER_ROW)),
            ticket_count: 0,
            overflow_count: 0,
        });
        queue.ticket_count += 1;
        let state = match queue.requests.clone().try_acquire_owned() {
            Ok(permit) => TicketState::Granted { _permit: permit },
            Err(_) => TicketState::Queued(queue.requests.clone()),
        };
        Ticket { queues: self, lock, state }
    }
}

impl Ticket<'_> {
    pub fn is_queued(&self) -> bool {
        matches!(self.state, TicketState::Queued(_))
    }

    pub async fn wait_for_grant(&mut self) {
        if let TicketState::Queued(requests) = &self.state {
            let permit = requests.clone().acquire_owned().await.expect("the semaphore is never closed");
            self.state = TicketState::Granted { _permit: permit };
        }
    }

    /// Lets a queued request go to the lock owner after all. Returns false if that would exceed `limit`.
    pub fn try_overflow(&mut self, client_count: usize, limit: OverflowLimit) -> bool {
        let mut queues = self.queues.queues.lock();
        let queue = queues.get_mut(&self.lock).expect("a ticket's queue exists");
        let total_count = &self.queues.total_overflow_count;
        if limit == OverflowLimit::Unlimited {
            self.state = TicketState::Exempt;
        } else if queue.overflow_count < self.queues.compute_overflow_limit(client_count)
            || limit == OverflowLimit::PerNode && total_count.load(Relaxed) < self.queues.compute_node_overflow_limit()
        {
            queue.overflow_count += 1;
            total_count.fetch_add(1, Relaxed);
            self.state = TicketState::Overflow;
        }
        !self.is_queued()
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queues = self.queues.queues.lock();
        let queue = queues.get_mut(&self.lock).expect("a ticket's queue exists");
        if matches!(self.state, TicketState::Overflow) {
            queue.overflow_count -= 1;
            self.queues.total_overflow_count.fetch_sub(1, Relaxed);
        }
        queue.ticket_count -= 1;
        if queue.ticket_count == 0 {
            queues.remove(&self.lock);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT_COUNT: usize = 80;

    fn admit_requests(queues: &RowQueues, table: TableId, limit: OverflowLimit) -> Vec<Ticket<'_>> {
        let admit_request = |_| {
            let mut ticket = queues.take_ticket((table, Bytes::new(), std::mem::discriminant(&LockMode::Update)));
            (!ticket.is_queued() || ticket.try_overflow(CLIENT_COUNT, limit)).then_some(ticket)
        };
        (0..CLIENT_COUNT).map_while(admit_request).collect()
    }

    #[test]
    fn exempt_requests_do_not_count_against_limits() {
        let queues = RowQueues::new(40);
        let exempt_tickets = admit_requests(&queues, TableId(1), OverflowLimit::Unlimited);
        assert_eq!(exempt_tickets.len(), CLIENT_COUNT);
        assert_eq!(admit_requests(&queues, TableId(1), OverflowLimit::PerRow).len(), 2);
        assert_eq!(admit_requests(&queues, TableId(1), OverflowLimit::PerNode).len(), 24);
    }

    #[test]
    fn rows_share_the_node_limit() {
        let queues = RowQueues::new(40);
        let tickets = [1, 2].map(|table| admit_requests(&queues, TableId(table), OverflowLimit::PerNode));
        assert_eq!(tickets.map(|tickets| tickets.len() - MAX_REQUESTS_PER_ROW), [24, 2]);
    }
}
