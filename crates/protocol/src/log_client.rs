//! Leader discovery, retries and the record feed: how every role talks to the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::Instant;
use waterline_types::{Error, ErrorKind, Lsn, Record, Result, error};

use crate::log::{
    FeedFilter, Fetch, GetReadPosition, LogRequest, MAX_FETCH_WAIT, ReadPosition, Receipt, RecordBatch, Submit,
};
use crate::transport::{Call, Peer, Transport};
use crate::{ClusterConfig, Role};

const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(700);
/// The delay after every node has refused once.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_FETCH_BYTES: u32 = 4 * 1024 * 1024;

pub struct LogClient {
    peers: Vec<Peer<LogRequest>>,
    leader_index: AtomicUsize,
    retry_timeout: Duration,
}

fn is_retryable(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::WrongNode)
}

impl LogClient {
    /// Must be called inside a Tokio runtime.
    pub fn new(config: &ClusterConfig, transport: &Transport) -> Arc<Self> {
        Arc::new(Self {
            peers: config.iter_nodes(Role::Log).map(|node| Peer::new(transport, &node.address)).collect(),
            leader_index: AtomicUsize::new(0),
            retry_timeout: Duration::from_millis(config.settings.retry_timeout_ms),
        })
    }

    pub async fn submit(&self, record: Record) -> Result<Receipt> {
        self.call_leader(&Submit(record)).await
    }

    pub async fn get_read_position(&self) -> Result<ReadPosition> {
        self.call_leader(&GetReadPosition).await
    }

    /// Resends `request` until a leader answers it, or fails with `Unavailable` after the retry timeout.
    pub async fn call_leader<C: Call<LogRequest>>(&self, request: &C) -> Result<C::Reply> {
        self.call_leader_with_timeout(request, self.retry_timeout).await
    }

    pub async fn call_leader_with_timeout<C: Call<LogRequest>>(
        &self,
        request: &C,
        timeout: Duration,
    ) -> Result<C::Reply> {
        let deadline = Instant::now() + timeout;
        let mut attempt_timeout = FIRST_ATTEMPT_TIMEOUT;
        loop {
            let first_index = self.leader_index.load(Ordering::Relaxed);
            let round_start = Instant::now();
            let mut causes = Vec::new();
            for index in (first_index..self.peers.len()).chain(0..first_index) {
                match self.peers[index].call_with_timeout(request, attempt_timeout.min(timeout)).await {
                    Err(error) if is_retryable(&error) => causes.push(error.message),
                    result => {
                        if index != first_index {
                            self.leader_index.store(index, Ordering::Relaxed);
                        }
                        return result;
                    }
                }
            }
            if Instant::now() >= deadline {
                return Err(error!(Unavailable, "no log leader answered within {timeout:?}: {}", causes.join("; ")));
            }
            // A slow leader gets more time in the next round.
            if round_start.elapsed() >= attempt_timeout {
                attempt_timeout += FIRST_ATTEMPT_TIMEOUT / 2;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Reads the committed log in order, from a follower if one answers.
pub struct LogFeed {
    client: Arc<LogClient>,
    request: Fetch,
    peer_index: usize,
}

impl LogFeed {
    pub fn new(client: Arc<LogClient>, after: Lsn, filter: FeedFilter) -> Self {
        let peer_index = rand::random_range(0..client.peers.len());
        Self { client, request: Fetch { after, filter, max_bytes: MAX_FETCH_BYTES }, peer_index }
    }

    pub fn get_position(&self) -> Lsn {
        self.request.after
    }

    pub fn set_filter(&mut self, filter: FeedFilter) {
        self.request.filter = filter;
    }

    /// Returns the next batch, which is empty if the log is idle. Fails with `LogTruncated` if no node that answers
    /// has the records, and otherwise retries without limit. Cancel safe.
    pub async fn read_batch(&mut self) -> Result<RecordBatch> {
        let peers = &self.client.peers;
        if self.peer_index == self.client.leader_index.load(Ordering::Relaxed) {
            self.peer_index = (self.peer_index + 1) % peers.len();
        }
        let mut attempt_timeout = MAX_FETCH_WAIT + FIRST_ATTEMPT_TIMEOUT;
        loop {
            let mut final_error = None;
            for _ in 0..peers.len() {
                match peers[self.peer_index].call_with_timeout(&self.request, attempt_timeout).await {
                    Ok(batch) => {
                        self.request.after = batch.through_lsn;
                        return Ok(batch);
                    }
                    Err(error) if is_retryable(&error) => {}
                    Err(error) => final_error = Some(error),
                }
                self.peer_index = (self.peer_index + 1) % peers.len();
            }
            final_error.map_or(Ok(()), Err)?;
            attempt_timeout = (attempt_timeout + RETRY_INTERVAL).min(self.client.retry_timeout);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
