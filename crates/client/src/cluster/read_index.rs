//! Batches requests for a read position, and applies the log's changes to the row cache.
//!
//! A waiter only joins a request that has not been sent, so its position covers every earlier acknowledged commit.
//! The routes are brought up to the position before any waiter sees it, so a deposed lock owner's epoch is known to
//! be stale by the time a statement asks for locks. So is the row cache, whose changes arrive just before the reply.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use waterline_protocol::changed_keys::ChangedKeys;
use waterline_protocol::log::ReadPosition;
use waterline_protocol::{ChangeFeed, LogClient};
use waterline_types::{Lsn, Result, error};

use super::Router;
use crate::row_cache::RowCacheWriter;

/// A request that takes longer than this no longer delays the next one.
const PIPELINING_DELAY: Duration = Duration::from_micros(500);
const MAX_OPEN_REQUESTS: usize = 4;
/// A row cache that is behind a read position for this long may have lost the leader.
const CHANGES_TIMEOUT: Duration = Duration::from_millis(20);
/// Lets a request that was sent at once report its own error, which names each log node's cause.
const ERROR_GRACE_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct ReadIndex {
    log: Arc<LogClient>,
    router: Arc<Router>,
    /// Includes the wait for one of the open requests to end.
    wait_timeout: Duration,
    /// The row cache's position, or `Lsn::MAX` without one.
    cache_lsn: AtomicU64,
    /// Unlike a `watch` channel, this wakes its waiters in a reproducible order.
    has_cache_advanced: Notify,
    waiters: Mutex<Vec<oneshot::Sender<Result<ReadPosition>>>>,
    has_waiters: Notify,
}

impl ReadIndex {
    pub fn new(log: Arc<LogClient>, router: Arc<Router>, has_row_cache: bool, retry_timeout: Duration) -> Self {
        let cache_lsn = AtomicU64::new(if has_row_cache { 0 } else { Lsn::MAX.0 });
        Self {
            log,
            router,
            wait_timeout: retry_timeout + ERROR_GRACE_PERIOD,
            cache_lsn,
            has_cache_advanced: Notify::new(),
            waiters: Mutex::default(),
            has_waiters: Notify::new(),
        }
    }

    pub async fn fetch_position(&self) -> Result<ReadPosition> {
        self.router.delay_injector.inject_delay().await;
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push(sender);
        self.has_waiters.notify_one();
        let reply = timeout(self.wait_timeout, receiver).await;
        let reply =
            reply.map_err(|_| error!(Unavailable, "the log gave no read position within {:.1?}", self.wait_timeout))?;
        let position = reply.map_err(|_| error!(Unavailable, "the client is shutting down"))?;
        self.router.delay_injector.inject_delay().await;
        position
    }

    pub async fn serve_waiters(self: Arc<Self>) {
        let mut open_requests = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = open_requests.next() => continue,
                () = self.has_waiters.notified(), if open_requests.len() < MAX_OPEN_REQUESTS => {}
            }
            if !open_requests.is_empty() {
                let _ = timeout(PIPELINING_DELAY, open_requests.next()).await;
            }
            let batch = std::mem::take(&mut *self.waiters.lock());
            if !batch.is_empty() {
                open_requests.push(self.answer_waiters(batch));
            }
        }
    }

    async fn answer_waiters(&self, batch: Vec<oneshot::Sender<Result<ReadPosition>>>) {
        let result = self.fetch_from_leader().await;
        batch.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
    }

    pub async fn follow_changes(self: Arc<Self>, writer: Arc<RowCacheWriter>) {
        let mut feed = ChangeFeed::new(self.log.clone());
        loop {
            let (position, changes) = feed.read_changes().await;
            self.router.delay_injector.inject_delay().await;
            writer.advance_to(&position, changes.as_ref().map(ChangedKeys::iter));
            self.cache_lsn.store(writer.cache.get_position().0, Ordering::SeqCst);
            self.has_cache_advanced.notify_waiters();
            // A request that needs the routes reports the failure.
            let _ = self.router.advance_to(&position).await;
        }
    }

    async fn wait_for_cache(&self, lsn: Lsn) {
        loop {
            let advance = self.has_cache_advanced.notified();
            if self.cache_lsn.load(Ordering::SeqCst) >= lsn.0 {
                return;
            }
            advance.await;
        }
    }

    async fn fetch_from_leader(&self) -> Result<ReadPosition> {
        let position = self.log.get_read_position().await?;
        while timeout(CHANGES_TIMEOUT, self.wait_for_cache(position.lsn)).await.is_err() {
            // This finds the leader or fails, and its reply brings the deferred changes.
            self.log.get_read_position().await?;
        }
        self.router.advance_to(&position).await.map(|()| position)
    }
}
