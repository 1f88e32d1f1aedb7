//! The share of a page server's memory for the rows of replies.
//!
//! A read extends its reservation before it copies or decodes a row, and never waits for that. If the budget is
//! exhausted, it discards its rows and its reservation, waits for a larger one, and restarts. So holders cannot deadlock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use waterline_protocol::transport::{MAX_QUEUED_REPLY_BYTES, Responder};
use waterline_types::{Result, error};

/// The bytes for each permit. A reply of up to this size needs none.
const UNIT_BYTES: usize = 64 << 10;
/// A connection that does not read its replies holds their reservations for at most this long.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct ReplyBudget {
    layer_permits: Arc<Semaphore>,
    /// Separate, so that no read of the layers waits for the object store.
    cold_permits: Arc<Semaphore>,
    /// The capacity of each semaphore. A reservation of all of it covers a reply of any size.
    unit_count: usize,
}

impl ReplyBudget {
    pub fn new(capacity_bytes: u64) -> Self {
        let unit_count = (capacity_bytes as usize / UNIT_BYTES).max(1);
        let [layer_permits, cold_permits] = [(); 2].map(|()| Arc::new(Semaphore::new(unit_count)));
        Self { layer_permits, cold_permits, unit_count }
    }

    fn count_units(&self, byte_count: usize) -> usize {
        byte_count.div_ceil(UNIT_BYTES).min(self.unit_count)
    }
}

#[derive(Default)]
struct Reservation {
    permit: Option<OwnedSemaphorePermit>,
    /// The size to wait for after `try_reserve` has failed, and otherwise 0.
    required_unit_count: usize,
}

/// A responder with the memory that is reserved for its reply.
pub struct ReservedReply<R> {
    responder: Responder<R>,
    reservation: Mutex<Reservation>,
    is_cold: bool,
    /// When the reply first waited for the budget of cold reads.
    pub cold_wait_start_time: Option<Instant>,
}

impl<R: Serialize> ReservedReply<R> {
    pub fn new(responder: Responder<R>) -> Self {
        Self { responder, reservation: Mutex::default(), is_cold: false, cold_wait_start_time: None }
    }

    fn get_semaphore(&self, budget: &ReplyBudget) -> Arc<Semaphore> {
        Arc::clone(if self.is_cold { &budget.cold_permits } else { &budget.layer_permits })
    }

    /// Returns whether the connection's queue holds replies whose reservations have reached `DRAIN_TIMEOUT`.
    fn is_stalled(&self, budget: &ReplyBudget) -> bool {
        self.responder.get_queue().get_byte_count() > MAX_QUEUED_REPLY_BYTES + budget.unit_count * UNIT_BYTES
    }

    /// Extends the reservation to `byte_count`, or fails with `Overloaded`. `expected_bytes` estimates the whole reply.
    #[inline]
    pub fn try_reserve(&self, budget: &ReplyBudget, byte_count: usize, expected_bytes: usize) -> Result<()> {
        if byte_count <= UNIT_BYTES { Ok(()) } else { self.extend_reservation(budget, byte_count, expected_bytes) }
    }

    fn extend_reservation(&self, budget: &ReplyBudget, byte_count: usize, expected_bytes: usize) -> Result<()> {
        let mut reservation = self.reservation.lock();
        let held_count = reservation.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let missing_count = budget.count_units(byte_count).saturating_sub(held_count);
        if missing_count == 0 {
            return Ok(());
        }
        if (held_count > 0 || !self.is_stalled(budget))
            && let Ok(mut permit) = self.get_semaphore(budget).try_acquire_many_owned(missing_count as u32)
        {
            reservation.permit.take().into_iter().for_each(|held_permit| permit.merge(held_permit));
            reservation.permit = Some(permit);
            return Ok(());
        }
        // Doubling bounds the number of restarts.
        reservation.required_unit_count =
            budget.count_units(byte_count.max(expected_bytes).max(2 * held_count * UNIT_BYTES));
        Err(error!(Overloaded, "the page server has no memory for a reply of {byte_count} bytes"))
    }

    /// Moves the reservation of `byte_count` to the budget of cold reads. Fails as `try_reserve` does.
    pub fn try_reserve_cold(&mut self, budget: &ReplyBudget, byte_count: usize) -> Result<()> {
        if !std::mem::replace(&mut self.is_cold, true) {
            self.reservation.get_mut().permit = None;
        }
        self.try_reserve(budget, byte_count, byte_count)
    }

    pub fn is_cold(&self) -> bool {
        self.is_cold
    }

    /// Returns whether `try_reserve` has failed since the last `wait_for_memory`.
    pub fn needs_memory(&mut self) -> bool {
        self.reservation.get_mut().required_unit_count > 0
    }

    /// Replaces the reservation by one of the size at which `try_reserve` failed. The caller must hold no rows.
    pub async fn wait_for_memory(&mut self, budget: &ReplyBudget) {
        let unit_count = std::mem::take(self.reservation.get_mut()).required_unit_count;
        metrics::counter!("waterline_pageserver_reply_memory_waits_total").increment(1);
        loop {
            let permit = self.get_semaphore(budget).acquire_many_owned(unit_count as u32).await;
            if !self.is_stalled(budget) {
                self.reservation.get_mut().permit = Some(permit.expect("the semaphore is never closed"));
                return;
            }
            drop(permit);
            while self.is_stalled(budget) {
                sleep(STALL_POLL_INTERVAL).await;
            }
        }
    }

    /// The reservation lasts while the connection's queue exceeds `MAX_QUEUED_REPLY_BYTES`, up to `DRAIN_TIMEOUT`.
    #[inline]
    pub fn send(self, result: Result<R>) {
        let Some(permit) = self.reservation.into_inner().permit.filter(|_| result.is_ok()) else {
            return self.responder.send(result);
        };
        let queue = self.responder.get_queue();
        self.responder.send(result);
        if queue.get_byte_count() > MAX_QUEUED_REPLY_BYTES {
            tokio::spawn(async move {
                let deadline = Instant::now() + DRAIN_TIMEOUT;
                while queue.get_byte_count() > MAX_QUEUED_REPLY_BYTES && Instant::now() < deadline {
                    sleep(DRAIN_POLL_INTERVAL).await;
                }
                drop(permit);
            });
        }
    }
}
