//! Decides when a statement runs.
//!
//! Long statements wait in one queue for shares of the memory pool. Short ones have slots and threads of their own, so
//! they wait behind no long one.

mod queue;

use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::error::Result;
use futures::FutureExt;
use tokio::runtime::Handle;
use waterline_protocol::offload::NOT_ADMITTED_MESSAGE;
use waterline_types::error;

pub use self::queue::Shares;
use self::queue::{Demand, Queue};
use crate::estimates::Cost;
use crate::status::wrap_error;

/// In each queue. More long statements at once would only make each of them spill.
pub const SHARE_COUNT: usize = 8;
/// Two statements of this size exclude each other, but leave shares for smaller ones.
const MAX_STATEMENT_SHARE_COUNT: usize = 5;
const MAX_SHORT_ROW_COUNT: f64 = 500_000.0;
/// The estimates of the running statements add up to this part of the pool, above which operators spill.
const ADMITTED_POOL_DIVISOR: usize = 2;
/// A short statement that has returned no row after this time becomes a long one.
const SHORT_STATEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PAUSED_STATEMENT_COUNT: usize = 2 * SHARE_COUNT;
/// For small statements and for roles without a running one. See [`queue`].
const EXTRA_SHARE_COUNT: usize = 4;
/// Each has a thread, also while it waits for shares.
const MAX_OPEN_STATEMENT_COUNT: usize = 256;
const EXTRA_OPEN_STATEMENT_COUNT: usize = 64;

/// What the waits of one statement share.
pub struct Requester {
    pub role_id: u64,
    /// The rest of the time that the statement may wait. `None` is no limit.
    pub max_wait: Option<Duration>,
}

impl Requester {
    fn build_demand(&self, share_count: usize, row_count: f64) -> Demand {
        Demand { role_id: self.role_id, share_count, size: row_count.max(MAX_SHORT_ROW_COUNT) }
    }

    async fn wait_for_shares(&mut self, queue: &Arc<Queue>, share_count: usize, row_count: f64) -> Result<Shares> {
        let acquire = queue.acquire_shares(self.build_demand(share_count, row_count));
        let Some(max_wait) = self.max_wait else { return Ok(acquire.await) };
        let start_time = Instant::now();
        let result = tokio::time::timeout(max_wait, acquire).await;
        self.max_wait = Some(max_wait.saturating_sub(start_time.elapsed()));
        result.map_err(|_| wrap_error(error!(LimitExceeded, "{NOT_ADMITTED_MESSAGE} within {max_wait:?}")))
    }
}

pub struct Permit {
    shares: Shares,
    demand: Demand,
    pub is_short: bool,
    /// Runs the operators of plans and nothing else, so that they cannot delay I/O or let its timeouts expire.
    pub runtime: Handle,
}

impl Permit {
    /// Counts the running statements of the same queue, including this one.
    pub fn count_running_statements(&self) -> usize {
        self.shares.count_holders()
    }
}

pub struct Admission {
    open_queue: Arc<Queue>,
    short_queue: Arc<Queue>,
    long_queue: Arc<Queue>,
    /// The short statements whose clients have stopped fetching at some time. They keep their buffers.
    paused_queue: Arc<Queue>,
    short_runtime: Handle,
    long_runtime: Handle,
    share_bytes: f64,
}

impl Admission {
    pub fn new(pool_bytes: usize, short_runtime: Handle, long_runtime: Handle) -> Self {
        Self {
            open_queue: Queue::new(MAX_OPEN_STATEMENT_COUNT, EXTRA_OPEN_STATEMENT_COUNT),
            short_queue: Queue::new(SHARE_COUNT, EXTRA_SHARE_COUNT),
            long_queue: Queue::new(SHARE_COUNT, EXTRA_SHARE_COUNT),
            paused_queue: Queue::new(MAX_PAUSED_STATEMENT_COUNT, 0),
            short_runtime,
            long_runtime,
            share_bytes: (pool_bytes / ADMITTED_POOL_DIVISOR / SHARE_COUNT) as f64,
        }
    }

    /// Must precede the start of a statement's thread.
    pub async fn open_statement(&self, requester: &mut Requester) -> Result<Shares> {
        requester.wait_for_shares(&self.open_queue, 1, 0.0).await
    }

    /// `is_long` overrides a low `cost`.
    pub async fn admit_statement(&self, requester: &mut Requester, cost: &Cost, is_long: bool) -> Result<Permit> {
        let share_count = ((cost.memory_bytes / self.share_bytes).ceil() as usize).clamp(1, MAX_STATEMENT_SHARE_COUNT);
        let is_short = !is_long && cost.row_count <= MAX_SHORT_ROW_COUNT && share_count == 1;
        let (queue, runtime) =
            if is_short { (&self.short_queue, &self.short_runtime) } else { (&self.long_queue, &self.long_runtime) };
        let shares = requester.wait_for_shares(queue, share_count, cost.row_count).await?;
        Ok(Permit { shares, demand: requester.build_demand(1, cost.row_count), is_short, runtime: runtime.clone() })
    }

    /// Runs `work`. After [`SHORT_STATEMENT_TIMEOUT`], a short `permit` is replaced by a long one. If none is free, `work`
    /// is dropped, so that the statement holds no memory while it waits, and the result is `None`.
    pub async fn limit_short_statement<T>(&self, permit: &mut Permit, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        if permit.is_short {
            if let Ok(result) = tokio::time::timeout(SHORT_STATEMENT_TIMEOUT, &mut work).await {
                return Some(result);
            }
            permit.shares = self.long_queue.acquire_shares(permit.demand).now_or_never()?;
            permit.is_short = false;
        }
        Some(work.await)
    }

    /// Runs `send`, which waits for the client. After [`SHORT_STATEMENT_TIMEOUT`], a short `permit` is replaced by one of the
    /// paused statements, as soon as one is free.
    pub async fn wait_for_client<T>(&self, permit: &mut Permit, send: impl Future<Output = T>) -> T {
        let mut send = std::pin::pin!(send);
        if permit.is_short {
            let demand = permit.demand;
            let acquire_shares = async {
                tokio::time::sleep(SHORT_STATEMENT_TIMEOUT).await;
                self.paused_queue.acquire_shares(demand).await
            };
            tokio::select! {
                biased;
                result = &mut send => return result,
                shares = acquire_shares => (permit.shares, permit.is_short) = (shares, false),
            }
        }
        send.await
    }

    pub fn count_waiting_statements(&self) -> usize {
        [&self.open_queue, &self.short_queue, &self.long_queue].map(|queue| queue.count_waiters()).iter().sum()
    }

    pub fn describe_bottleneck(&self) -> Option<String> {
        let running_count = self.long_queue.count_holders();
        self.long_queue.is_full().then(|| {
            format!("{running_count} statements are running, so other long ones wait. Cancel some, or add a query node")
        })
    }
}
