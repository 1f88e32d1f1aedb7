//! Decides when a statement runs.
//!
//! Long statements wait in one queue for shares of the memory pool. Short ones have slots and threads of their own, so
//! they wait behind no long one.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use quick_cache::sync::Cache;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::estimates::Cost;

/// In each queue. More long statements at once would only make each of them spill.
pub const SHARE_COUNT: usize = 8;
/// Two statements of this size exclude each other, but leave shares for smaller ones.
const MAX_STATEMENT_SHARE_COUNT: u32 = 5;
const MAX_SHORT_ROW_COUNT: f64 = 500_000.0;
/// The estimates of the running statements add up to this part of the pool, above which operators spill.
const ADMITTED_POOL_DIVISOR: usize = 2;
/// A short statement that has returned no row after this time becomes a long one.
const SHORT_STATEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PAUSED_STATEMENT_COUNT: usize = 2 * SHARE_COUNT;
const MAX_REMEMBERED_STATEMENT_COUNT: usize = 4096;

struct Queue {
    shares: Semaphore,
    running_count: AtomicUsize,
    /// Runs the operators of plans and nothing else, so that they cannot delay I/O or let its timeouts expire.
    runtime: Handle,
}

impl Queue {
    fn new(share_count: usize, runtime: Handle) -> Self {
        Self { shares: Semaphore::new(share_count), running_count: AtomicUsize::new(0), runtime }
    }

    fn count_start<'a>(&'a self, shares: SemaphorePermit<'a>, is_short: bool) -> Permit<'a> {
        self.running_count.fetch_add(1, Relaxed);
        Permit { queue: self, is_short, _shares: shares }
    }
}

pub struct Permit<'a> {
    queue: &'a Queue,
    pub is_short: bool,
    _shares: SemaphorePermit<'a>,
}

impl Permit<'_> {
    pub fn get_runtime(&self) -> Handle {
        self.queue.runtime.clone()
    }

    /// Counts the running statements of the same queue, including this one.
    pub fn count_running_statements(&self) -> usize {
        self.queue.running_count.load(Relaxed)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.queue.running_count.fetch_sub(1, Relaxed);
    }
}

pub struct Admission {
    short_queue: Queue,
    long_queue: Queue,
    /// The short statements whose clients have stopped fetching at some time. They keep their buffers.
    paused_queue: Queue,
    share_bytes: f64,
    /// The hashes of the statements whose last run was short, whatever their estimates.
    short_statements: Cache<u64, ()>,
}

impl Admission {
    pub fn new(pool_bytes: usize, short_runtime: Handle, long_runtime: Handle) -> Self {
        let share_bytes = (pool_bytes / ADMITTED_POOL_DIVISOR / SHARE_COUNT) as f64;
        Self {
            short_queue: Queue::new(SHARE_COUNT, short_runtime.clone()),
            long_queue: Queue::new(SHARE_COUNT, long_runtime),
            paused_queue: Queue::new(MAX_PAUSED_STATEMENT_COUNT, short_runtime),
            share_bytes,
            short_statements: Cache::new(MAX_REMEMBERED_STATEMENT_COUNT),
        }
    }

    pub async fn admit_statement(&self, cost: &Cost) -> Permit<'_> {
        let share_count = ((cost.memory_bytes / self.share_bytes).ceil() as u32).clamp(1, MAX_STATEMENT_SHARE_COUNT);
        let is_short = cost.row_count <= MAX_SHORT_ROW_COUNT && share_count == 1;
        let queue = if is_short { &self.short_queue } else { &self.long_queue };
        queue.count_start(queue.shares.acquire_many(share_count).await.expect("the semaphore stays open"), is_short)
    }

    /// Runs `work`. After [`SHORT_STATEMENT_TIMEOUT`, a short `permit` is replaced by a long one. If none is free, `work`
    /// is dropped, so that the statement holds no memory while it waits, and the result is `None`.
    pub async fn limit_short_statement<'a, T>(
        &'a self,
        permit: &mut Permit<'a>,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = std::pin::pin!(work);
        if permit.is_short {
            if let Ok(result) = tokio::time::timeout(SHORT_STATEMENT_TIMEOUT, &mut work).await {
                return Some(result);
            }
            *permit = self.long_queue.count_start(self.long_queue.shares.try_acquire().ok()?, false);
        }
        Some(work.await)
    }

    /// Runs `send`, which waits for the client. After [`SHORT_STATEMENT_TIMEOUT`], a short `permit` is replaced by one of the
    /// paused statements, as soon as one is free.
    pub async fn wait_for_client<'a, T>(&'a self, permit: &mut Permit<'a>, send: impl Future<Output = T>) -> T {
        let mut send = std::pin::pin!(send);
        if permit.is_short {
            let acquire_share = async {
                tokio::time::sleep(SHORT_STATEMENT_TIMEOUT).await;
                self.paused_queue.shares.acquire().await.expect("the semaphore stays open")
            };
            tokio::select! {
                biased;
                result = &mut send => return result,
                share = acquire_share => *permit = self.paused_queue.count_start(share, false),
            }
        }
        send.await
    }

    pub fn record_run(&self, statement_hash: u64, reads_only_cache: bool, duration: Duration) {
        if reads_only_cache && duration < SHORT_STATEMENT_TIMEOUT / 4 {
            self.short_statements.insert(statement_hash, ());
        } else {
            self.short_statements.remove(&statement_hash);
        }
    }

    pub fn was_short(&self, statement_hash: u64) -> bool {
        self.short_statements.get(&statement_hash).is_some()
    }

    pub fn describe_bottleneck(&self) -> Option<String> {
        let running_count = self.long_queue.running_count.load(Relaxed);
        (self.long_queue.shares.available_permits() == 0).then(|| {
            format!("{running_count} statements are running, so other long ones wait. Cancel some, or add a query node")
        })
    }
}
