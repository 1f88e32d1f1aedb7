//! Batches requests for a read position, and keeps the row cache near the end of the log between them.
//!
//! A waiter only joins a request that has not been sent, so its position covers every earlier acknowledged commit.
//! The routes are brought up to the position before any waiter sees it, so a deposed lock owner's epoch is known to
//! be stale by the time a statement asks for locks. So is the row cache, whose invalidations arrive in the same reply.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};
use waterline_protocol::LogClient;
use waterline_protocol::changed_keys::{ChangedKeys, GetRecentChanges};
use waterline_protocol::log::{HEARTBEAT_INTERVAL, ReadPosition};
use waterline_types::{Result, error};

use super::Router;
use crate::row_cache::RowCacheWriter;

/// A request that takes longer than this no longer delays the next one.
const PIPELINING_DELAY: Duration = Duration::from_micros(500);
const MAX_OPEN_REQUESTS: usize = 4;
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct ReadIndex {
    log: Arc<LogClient>,
    router: Arc<Router>,
    row_cache: Option<Arc<RowCacheWriter>>,
    waiters: Mutex<Vec<oneshot::Sender<Result<ReadPosition>>>>,
    has_waiters: Notify,
    needs_refresh: Notify,
}

impl ReadIndex {
    pub fn new(log: Arc<LogClient>, router: Arc<Router>, row_cache: Option<Arc<RowCacheWriter>>) -> Self {
        let (has_waiters, needs_refresh) = (Notify::new(), Notify::new());
        Self { log, router, row_cache, waiters: Mutex::default(), has_waiters, needs_refresh }
    }

    pub async fn fetch_position(&self) -> Result<ReadPosition> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push(sender);
        self.has_waiters.notify_one();
        receiver.await.map_err(|_| error!(Unavailable, "the client is shutting down"))?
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
        let result = self.fetch_from_leader(true).await;
        batch.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
    }

    /// Speculations take no read position, so they call this to keep the cache from falling behind.
    pub fn request_refresh(&self) {
        self.needs_refresh.notify_one();
    }

    pub async fn refresh_row_cache(self: Arc<Self>) {
        loop {
            // A failure only makes speculations fail their validation.
            let _ = tokio::join!(self.fetch_from_leader(false), sleep(MIN_REFRESH_INTERVAL));
            let _ = timeout(HEARTBEAT_INTERVAL, self.needs_refresh.notified()).await;
        }
    }

    async fn fetch_from_leader(&self, is_read_index: bool) -> Result<ReadPosition> {
        let position = match &self.row_cache {
            None => self.log.get_read_position().await?,
            Some(writer) => {
                let request = GetRecentChanges { after: writer.cache.get_position(), is_read_index };
                let (position, changes) = self.log.call_leader(&request).await?;
                writer.advance_to(&position, changes.as_ref().map(ChangedKeys::iter));
                position
            }
        };
        self.router.advance_to(&position).await.map(|()| position)
    }
}
