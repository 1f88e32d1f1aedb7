//! Bounds the reads that wait for an object store that is known to be down, each of which may hold one of PostgreSQL's backends.
//!
//! **Invariant.** A read fails early only if the limit's number of others are waiting, and the last slow read has recently failed.

use std::pin::{Pin, pin};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use waterline_types::{ErrorKind, Result, error};

/// A read that takes longer is slow. One from the caches is not.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A read that fails sooner has had an answer, such as that its file is missing.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(3);
/// Longer than a read takes to fail, so the waiting ones renew it in an outage.
const OUTAGE_DURATION: Duration = Duration::from_secs(15);
/// The gateway's reads may hold one in this many of `max_backends`, and so may those of all page servers together.
const BACKENDS_PER_READ: usize = 8;

#[derive(Default)]
pub struct OutageLimit {
    /// Without it, every read waits.
    max_waiting_count: OnceLock<usize>,
    waiting_count: AtomicUsize,
    outage_end_time: Mutex<Option<Instant>>,
}

struct WaitGuard<'a>(&'a AtomicUsize);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl OutageLimit {
    /// Enables the limit, for this process's share of `max_backends`. Only the first call has an effect.
    pub fn set_backend_count(&self, backend_count: usize) {
        let _ = self.max_waiting_count.set((backend_count / BACKENDS_PER_READ).max(1));
    }

    /// Returns the number of reads that wait in an outage.
    pub fn get_waiting_count(&self) -> usize {
        self.waiting_count.load(Ordering::Relaxed)
    }

    fn is_in_outage(&self) -> bool {
        self.outage_end_time.lock().is_some_and(|time| Instant::now() < time)
    }

    /// Returns whether the store is known to be down, and a wait since `start_time` is as long as a failed read.
    pub fn has_waited_in_outage(&self, start_time: Instant) -> bool {
        start_time.elapsed() >= MIN_FAILURE_DURATION && self.is_in_outage()
    }

    /// Counts `wait` as a waiting read. Its result is no evidence about the store, so it may wait behind other reads.
    pub async fn limit_wait<T>(&self, mut wait: Pin<&mut impl Future<Output = Result<T>>>) -> Result<T> {
        let Some(&max_count) = self.max_waiting_count.get() else { return wait.await };
        loop {
            if let Ok(result) = tokio::time::timeout(CHECK_INTERVAL, &mut wait).await {
                return result;
            }
            if self.is_in_outage() {
                let earlier_count = self.waiting_count.fetch_add(1, Ordering::Relaxed);
                let _guard = WaitGuard(&self.waiting_count);
                if earlier_count >= max_count {
                    return Err(error!(
                        ObjectStore,
                        "the object store is unavailable, and {max_count} other reads wait for it"
                    ));
                }
                return wait.await;
            }
        }
    }

    /// `read` must wait for nothing but the object store.
    pub async fn run_read<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        if self.max_waiting_count.get().is_none() {
            return read.await;
        }
        let start_time = Instant::now();
        let result = self.limit_wait(pin!(read)).await;
        match &result {
            Ok(_) if start_time.elapsed() >= CHECK_INTERVAL => *self.outage_end_time.lock() = None,
            Err(error) if error.kind == ErrorKind::ObjectStore && start_time.elapsed() >= MIN_FAILURE_DURATION => {
                *self.outage_end_time.lock() = Some(Instant::now() + OUTAGE_DURATION);
            }
            _ => {}
        }
        result
    }
}
