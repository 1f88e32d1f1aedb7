//! Delays the retry of a transaction that was refused because too many backends wait for row locks.
//!
//! A refused transaction keeps its backend until the client rolls back, so clients that retry at once would take them all.

use std::hash::BuildHasher;
use std::time::Duration;

use tokio::time::Instant;

use super::batch::Batch;

const FIRST_MEAN_DELAY: Duration = Duration::from_secs(1);
const MAX_MEAN_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct RetryThrottle {
    /// Of the first batch that the last transaction sent to a backend.
    batch_hash: u64,
    retry_time: Option<Instant>,
    backoff: Backoff,
}

#[derive(Default)]
pub struct Backoff {
    /// Doubles with each consecutive refusal.
    mean_delay: Duration,
}

impl Backoff {
    pub fn schedule_retry(&mut self) -> Instant {
        self.mean_delay = (2 * self.mean_delay).clamp(FIRST_MEAN_DELAY, MAX_MEAN_DELAY);
        Instant::now() + self.mean_delay.mul_f64(rand::random_range(0.5..1.5))
    }
}

impl RetryThrottle {
    /// Returns the time at which the transaction that starts with `batch` may run, if it repeats a refused one.
    pub fn begin_transaction(&mut self, batch: &Batch) -> Option<Instant> {
        let hash = foldhash::fast::FixedState::default().hash_one(&batch.input);
        let is_retry = std::mem::replace(&mut self.batch_hash, hash) == hash;
        let retry_time = self.retry_time.take().filter(|_| is_retry);
        if retry_time.is_none() {
            self.backoff = Backoff::default();
        }
        retry_time
    }

    pub fn record_refusal(&mut self) {
        self.retry_time = Some(self.backoff.schedule_retry());
    }
}
