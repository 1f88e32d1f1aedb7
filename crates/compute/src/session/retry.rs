//! Delays the retry of a transaction that was refused because too many wait for its row.
//!
//! A refused transaction keeps its backend until the client rolls back, so clients that retry at once would take them all.

use std::hash::BuildHasher;
use std::time::Duration;

use tokio::time::Instant;

use super::batch::Batch;

const MEAN_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RetryThrottle {
    /// Of the first batch that the last transaction sent to a backend.
    batch_hash: u64,
    retry_time: Option<Instant>,
}

impl RetryThrottle {
    /// Returns the time at which the transaction that starts with `batch` may run, if it repeats a refused one.
    pub fn begin_transaction(&mut self, batch: &Batch) -> Option<Instant> {
        let hash = foldhash::fast::FixedState::default().hash_one(&batch.input);
        let is_retry = std::mem::replace(&mut self.batch_hash, hash) == hash;
        self.retry_time.take().filter(|_| is_retry)
    }

    pub fn record_refusal(&mut self) {
        self.retry_time = Some(Instant::now() + MEAN_DELAY.mul_f64(rand::random_range(0.5..1.5)));
    }
}
