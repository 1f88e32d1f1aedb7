//! Batches requests for a read position.
//!
//! A waiter only joins a request that has not been sent, so its position covers every earlier acknowledged commit.
//! The routes are brought up to the position before any waiter sees it, so a deposed lock owner's epoch is known to
//! be stale by the time a statement asks for locks. So is the row cache, whose invalidations arrive in the same reply.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use waterline_protocol::LogClient;
use waterline_protocol::changed_keys::GetReadPositionWithChanges;
use waterline_protocol::log::ReadPosition;
use waterline_types::{Result, error};

use super::Router;
use crate::row_cache::RowCacheWriter;

#[derive(Default)]
pub(super) struct ReadIndex {
    waiters: Mutex<Vec<oneshot::Sender<Result<ReadPosition>>>>,
    has_waiters: Notify,
}

impl ReadIndex {
    pub async fn fetch_position(&self) -> Result<ReadPosition> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push(sender);
        self.has_waiters.notify_one();
        receiver.await.map_err(|_| error!(Unavailable, "the client is shutting down"))?
    }

    pub async fn serve_waiters(
        self: Arc<Self>,
        log: Arc<LogClient>,
        router: Arc<Router>,
        row_cache: Option<Arc<RowCacheWriter>>,
    ) {
        let mut batch = Vec::new();
        loop {
            self.has_waiters.notified().await;
            std::mem::swap(&mut batch, &mut self.waiters.lock());
            if batch.is_empty() {
                continue;
            }
            let result = match fetch_from_leader(&log, row_cache.as_deref()).await {
                Ok(position) => router.advance_to(&position).await.map(|()| position),
                Err(error) => Err(error),
            };
            for waiter in batch.drain(..) {
                let _ = waiter.send(result.clone());
            }
        }
    }
}

async fn fetch_from_leader(log: &LogClient, row_cache: Option<&RowCacheWriter>) -> Result<ReadPosition> {
    let Some(writer) = row_cache else { return log.get_read_position().await };
    let (position, changes) =
        log.call_leader(&GetReadPositionWithChanges { after: writer.cache.get_position() }).await?;
    match changes {
        Some(changes) => writer.advance_to(&position, changes.iter()),
        None => writer.reset_to(&position),
    }
    Ok(position)
}
