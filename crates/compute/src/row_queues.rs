//! Keeps the repeatable batches that wait for one row in the gateway, so that a hot row needs few backends.
//!
//! A few requests for a row wait at its lock owner. A batch that can be repeated gives up its backend and waits here for
//! a ticket to join them. It holds no lock meanwhile, so it is part of no deadlock. `blocked_backends` bounds all other waits.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use waterline_client::LockMode;
use waterline_types::TableId;

/// Enough to keep a row busy while the next waiter's batch runs up to its lock request.
const MAX_REQUESTS_PER_ROW: usize = 8;
/// A queue that grants no ticket for this long is stalled.
const STALL_DURATION: Duration = Duration::from_millis(100);

pub type RowLock = (TableId, Bytes, std::mem::Discriminant<LockMode>);

#[derive(Default)]
pub struct RowQueues {
    queues: Mutex<HashMap<RowLock, Queue>>,
}

struct Queue {
    requests: Arc<Semaphore>,
    ticket_count: usize,
    /// The number of granted tickets that have been dropped.
    release_count: u64,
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
        let queue = queues.entry(lock.clone()).or_insert_with(|| Queue {
            requests: Arc::new(Semaphore::new(MAX_REQUESTS_PER_ROW)),
            ticket_count: 0,
            release_count: 0,
        });
        queue.ticket_count += 1;
        let state = match queue.requests.clone().try_acquire_owned() {
            Ok(permit) => TicketState::Granted { _permit: permit },
            Err(_) => TicketState::Queued(queue.requests.clone()),
        };
        Ticket { queues: self, lock, state }
    }

    pub async fn wait_for_stall(&self, lock: &RowLock) {
        let get_release_count = || self.queues.lock().get(lock).map(|queue| queue.release_count);
        loop {
            let release_count = get_release_count();
            tokio::time::sleep(STALL_DURATION).await;
            if get_release_count() == release_count {
                return;
            }
        }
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
        queue.release_count += u64::from(!self.is_queued());
        if queue.ticket_count == 0 {
            queues.remove(&self.lock);
        }
    }
}
