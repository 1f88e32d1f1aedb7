//! Keeps the repeatable batches that wait for one row in the gateway, so that a hot row needs few backends.
//!
//! A few requests for a row wait at its lock owner. A batch that can be repeated gives up its backend and waits here for
//! a ticket to join them. It holds no lock meanwhile, so it is part of no deadlock. `blocked_backends` bounds all other waits.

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

#[derive(Default)]
pub struct RowQueues {
    queues: Mutex<HashMap<RowLock, Queue>>,
}

struct Queue {
    requests: Arc<Semaphore>,
    ticket_count: usize,
}

pub struct Ticket<'a> {
    queues: &'a RowQueues,
    pub lock: RowLock,
    state: TicketState,
}

enum TicketState {
    Queued(Arc<Semaphore>),
    Granted { _permit: OwnedSemaphorePermit },
}

impl RowQueues {
    pub fn take_ticket(&self, lock: RowLock) -> Ticket<'_> {
        let mut queues = self.queues.lock();
        let queue = queues
            .entry(lock.clone())
            .or_insert_with(|| Queue { requests: Arc::new(Semaphore::new(MAX_REQUESTS_PER_ROW)), ticket_count: 0 });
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
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queues = self.queues.queues.lock();
        let queue = queues.get_mut(&self.lock).expect("a ticket's queue exists");
        queue.ticket_count -= 1;
        if queue.ticket_count == 0 {
            queues.remove(&self.lock);
        }
    }
}
