//! Reads the committed log in order, from a follower if one answers, and not from one that is slower than another.

mod follower_monitor;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use waterline_types::{Lsn, Result, error};

use self::follower_monitor::FollowerMonitor;
use crate::LogClient;
use crate::batch::decode_batch;
use crate::log::{FeedFilter, Fetch, FetchReply, LogRequest, MAX_FETCH_IDLE_TIME, RecordBatch};
use crate::log_client::{MAX_CONNECTION_TIMEOUT, RETRY_INTERVAL};
use crate::transport::{Peer, ReplyStream};

/// No lock is released while a page server waits for an unresponsive node, and trying the next one costs little.
const FETCH_TIMEOUT: Duration = MAX_FETCH_IDLE_TIME.saturating_add(Duration::from_millis(200));
/// The log node waits for the next request after this much, which bounds what a stalled reader buffers.
const MAX_FETCH_BYTES: u32 = 8 * 1024 * 1024;
/// Replies that have already arrived join a batch until it has this many plain bytes.
const FULL_BATCH_BYTES: usize = 256 * 1024;
const FOLLOWER_RETRY_INTERVAL: Duration = Duration::from_secs(3);

pub struct LogFeed {
    client: Arc<LogClient>,
    request: Fetch,
    /// By node index. The feed has its own connections, so that the reader's thread receives the records.
    peers: BTreeMap<usize, Peer<LogRequest>>,
    /// Selects the follower that is tried first.
    reader_index: usize,
    /// `None` until the first request.
    node_index: Option<usize>,
    /// The remaining replies to the last request.
    replies: Option<ReplyStream<FetchReply>>,
    /// Until then the feed stays with the leader, because the followers failed it.
    follower_retry_time: Instant,
    /// `None` until the first request.
    monitor: Option<FollowerMonitor>,
    /// The first follower that the feed left because it was slow. The feed returns to it, which keeps readers spread.
    original_index: Option<usize>,
}

impl LogFeed {
    pub fn new(client: Arc<LogClient>, after: Lsn, filter: FeedFilter) -> Self {
        let reader_index = rand::random::<u8>().into();
        let request = Fetch { after, filter, max_bytes: MAX_FETCH_BYTES, pause_ms: 0 };
        Self {
            client,
            request,
            peers: BTreeMap::new(),
            reader_index,
            node_index: None,
            replies: None,
            follower_retry_time: Instant::now(),
            monitor: None,
            original_index: None,
        }
    }

    /// For a reader that can wait: records are collected for up to `pause_ms` instead of being sent as they commit.
    #[must_use]
    pub fn with_pause_ms(mut self, pause_ms: u32) -> Self {
        self.request.pause_ms = pause_ms;
        self
    }

    /// For a reader of single records: the log node sends one reply for each request.
    #[must_use]
    pub fn without_prefetch(mut self) -> Self {
        self.request.max_bytes = 1;
        self
    }

    /// Readers with consecutive indexes are spread evenly over the followers.
    #[must_use]
    pub fn with_reader_index(mut self, reader_index: usize) -> Self {
        self.reader_index = reader_index;
        self
    }

    /// Returns the responsive nodes in the order in which to try them: the current node, the followers, the leader.
    fn list_candidates(&self) -> Vec<usize> {
        let directory = &self.client.directory;
        let (leader_index, node_count) = (directory.get_leader_index(), directory.iter_nodes().count());
        let mut indexes: Vec<usize> = (0..node_count).filter(|&index| index != leader_index).collect();
        indexes.rotate_left(self.reader_index % (node_count - 1).max(1));
        indexes.push(leader_index);
        indexes.retain(|&index| Some(index) == self.node_index || !directory.get_node(index).is_unresponsive());
        let leaves_leader = self.replies.is_none() && Instant::now() >= self.follower_retry_time;
        let current_index = self.node_index.filter(|&index| index != leader_index || !leaves_leader);
        indexes.sort_by_key(|&index| Some(index) != current_index);
        indexes
    }

    /// Leaves a slow follower for one that is not, or returns to one that has recovered.
    fn avoid_slow_follower(&mut self) {
        let directory = &self.client.directory;
        let monitor = self.monitor.get_or_insert_with(|| FollowerMonitor::spawn_task(directory.clone()));
        let leader_index = directory.get_leader_index();
        let Some(current_index) = self.node_index.filter(|&index| index != leader_index) else { return };
        // The node that has just failed may be the only alternative.
        if Instant::now() < self.follower_retry_time {
            return;
        }
        let is_usable = |&index: &usize| index != leader_index && !monitor.is_slow(index);
        let mut next_index = self.original_index.take_if(|index| is_usable(index));
        if next_index.is_none() && monitor.is_slow(current_index) {
            let indexes: Vec<usize> = (0..directory.iter_nodes().count()).filter(is_usable).collect();
            next_index = self.reader_index.checked_rem(indexes.len()).map(|position| indexes[position]);
            self.original_index.get_or_insert(current_index);
        }
        if next_index.is_some_and(|index| index != current_index) {
            metrics::counter!("waterline_log_reader_moves_total").increment(1);
            (self.node_index, self.replies) = (next_index, None);
        }
    }

    pub fn get_position(&self) -> Lsn {
        self.request.after
    }

    pub fn set_filter(&mut self, filter: FeedFilter) {
        if std::mem::replace(&mut self.request.filter, filter) != filter {
            self.replies = None;
        }
    }

    /// Returns the next batch, which is empty if the log is idle. Fails with `LogTruncated` if no node that answers
    /// has the records, and otherwise retries without limit. Cancel safe.
    pub async fn read_batch(&mut self) -> Result<RecordBatch> {
        self.avoid_slow_follower();
        let directory = self.client.directory.clone();
        let mut timeout = FETCH_TIMEOUT;
        loop {
            let mut final_error = None;
            for node_index in self.list_candidates() {
                self.node_index = Some(node_index);
                match tokio::time::timeout(timeout, self.receive_batch(node_index)).await {
                    Ok(Ok(batch)) => return Ok(batch),
                    Ok(Err(error)) if !error.is_retryable() => final_error = Some(error),
                    Ok(Err(_)) => {}
                    Err(_) => {
                        self.peers.remove(&node_index);
                        // The next batch may be too large for the timeout.
                        timeout = (2 * timeout).min(MAX_CONNECTION_TIMEOUT);
                    }
                }
                self.node_index = None;
                self.follower_retry_time = Instant::now() + FOLLOWER_RETRY_INTERVAL;
                directory.poll_statuses();
            }
            final_error.map_or(Ok(()), Err)?;
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// After an error or a cancellation, the next call sends a new request.
    async fn receive_batch(&mut self, node_index: usize) -> Result<RecordBatch> {
        let peer = self.peers.entry(node_index).or_insert_with(|| self.client.directory.create_peer(node_index));
        let mut replies = match self.replies.take() {
            Some(replies) => replies,
            // Filtering by shard saves bytes at the cost of the log node's CPU, which is a loss on one machine.
            None if matches!(self.request.filter, FeedFilter::Shards(_))
                && !self.client.directory.transport.should_batch_requests(peer.get_address()) =>
            {
                peer.call_stream(&Fetch { filter: FeedFilter::All, ..self.request })?
            }
            None => peer.call_stream(&self.request)?,
        };
        let mut reply = replies.receive_reply().await?;
        let mut batch = RecordBatch { records: Vec::new(), through_lsn: self.request.after, committed_lsn: Lsn::ZERO };
        let mut byte_count = append_reply(&mut batch, &reply)?;
        while !reply.is_last
            && byte_count < FULL_BATCH_BYTES
            && let Some(next_reply) = replies.try_receive_reply()?
        {
            reply = next_reply;
            byte_count += append_reply(&mut batch, &reply)?;
        }
        (self.request.after, self.replies) = (batch.through_lsn, (!reply.is_last).then_some(replies));
        Ok(batch)
    }
}

/// Returns the plain size of the reply's records.
fn append_reply(batch: &mut RecordBatch, reply: &FetchReply) -> Result<usize> {
    batch.committed_lsn = reply.committed_lsn;
    let mut byte_count = 0;
    for encoded_batch in &reply.batches {
        let after = batch.through_lsn;
        let header = decode_batch(encoded_batch, |lsn, record| {
            if lsn > after {
                batch.records.push((lsn, record));
            }
        })?;
        if header.after > after {
            return Err(error!(Corrupt, "a log node skipped the records above LSN {after}"));
        }
        batch.through_lsn = after.max(header.get_through_lsn());
        byte_count += header.body_bytes;
    }
    Ok(byte_count)
}
