//! Bounds the backends that wait for one row, so that a hot row cannot take them all.
//!
//! A few requests for a row wait at its lock owner. A batch that can be repeated gives up its backend and waits here for
//! a place among them. It holds no lock meanwhile, so it is part of no deadlock.

use std::sync::Arc;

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
    max_backend_count: usize,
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
}

impl RowQueues {
    pub fn new(max_backend_count: usize) -> Self {
        Self { queues: Mutex::default(), max_backend_count }
    }

    /// Returns how many more backends may wait for a row, because their transactions cannot be repeated. Each is taken
    /// from the other clients until the pool has started another, so a node with more clients than backends allows fewer.
    fn compute_overflow_limit(&self, client_count: usize) -> usize {
        let backend_count = self.max_backend_count;
        backend_count.saturating_sub(client_count / 2).clamp(backend_count / 16, backend_count / 2)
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

    /// Lets a queued request go to the lock owner after all. Returns false if too many have, unless `ignores_limit`.
    pub fn try_overflow(&mut self, client_count: usize, ignores_limit: bool) -> bool {
        let mut queues = self.queues.queues.lock();
        let queue = queues.get_mut(&self.lock).expect("a ticket's queue exists");
        if ignores_limit || queue.overflow_count < self.queues.compute_overflow_limit(client_count) {
            queue.overflow_count += 1;
            self.state = TicketState::Overflow;
        }
        !self.is_queued()
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queues = self.queues.queues.lock();
        let queue = queues.get_mut(&self.lock).expect("a ticket's queue exists");
        queue.overflow_count -= usize::from(matches!(self.state, TicketState::Overflow));
        queue.ticket_count -= 1;
        if queue.ticket_count == 0 {
            queues.remove(&self.lock);
        }
    }
}
