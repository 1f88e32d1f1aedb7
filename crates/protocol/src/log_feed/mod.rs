//! Reads the committed log in order, from a follower if one answers, and not from one that is slower than another.

mod follower_monitor;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tokio::time::Instant;
use waterline_types::{Lsn, Record, Result, error};

use self::follower_monitor::FollowerMonitor;
use crate::LogClient;
use crate::batch::{BatchHeader, decode_batch};
use crate::log::{FeedFilter, Fetch, FetchReply, LogRequest, MAX_FETCH_IDLE_TIME, RecordBatch};
use crate::log_client::{MAX_CONNECTION_TIMEOUT, RETRY_INTERVAL};
use crate::transport::{Peer, ReplyStream};

/// No lock is released while a page server waits for an unresponsive node, and trying the next one costs little.
const FETCH_TIMEOUT: Duration = MAX_FETCH_IDLE_TIME.saturating_add(Duration::from_millis(200));
/// The log node waits for the next request after this much, which bounds what a stalled reader buffers.
const MAX_FETCH_BYTES: u32 = 8 * 1024 * 1024;
/// Replies that have already arrived join a batch until it has this many plain bytes.
const FULL_BATCH_BYTES: usize = 256 * 1024;
/// Batches of this plain size that arrive together are decoded in parallel.
const MIN_PARALLEL_BYTES: usize = 16 * 1024;
/// Bounds the threads of one reader.
const MAX_DECODING_THREAD_COUNT: usize = 4;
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

    /// Moves to the follower that `reader_index` selects among those that are not slow. So the readers stay evenly spread, also
    /// after a change of the leader, or if they started before they knew it.
    fn choose_follower(&mut self) {
        let directory = &self.client.directory;
        let monitor = self.monitor.get_or_insert_with(|| FollowerMonitor::spawn_task(directory.clone()));
        let leader_index = directory.get_leader_index();
        let Some(current_index) = self.node_index.filter(|&index| index != leader_index) else { return };
        // The node that has just failed may be the only alternative.
        if Instant::now() < self.follower_retry_time {
            return;
        }
        let is_usable = |&index: &usize| index != leader_index && !monitor.is_slow(index);
        let indexes: SmallVec<[usize; 8]> = (0..directory.iter_nodes().count()).filter(is_usable).collect();
        let next_index = self.reader_index.checked_rem(indexes.len()).map(|position| indexes[position]);
        if next_index.is_some_and(|index| {
            index != current_index && (monitor.is_slow(current_index) || monitor.was_timely(index))
        }) {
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
        self.choose_follower();
        let directory = self.client.directory.clone();
        let mut timeout = FETCH_TIMEOUT;
        loop {
            let mut final_error = None;
            for node_index in self.list_candidates() {
                self.node_index = Some(node_index);
                match tokio::time::timeout(timeout, self.receive_replies(node_index)).await {
                    // Decoding does not count toward the node's timeout.
                    Ok(Ok((batches, committed_lsn))) => {
                        let replies = self.replies.take();
                        match decode_batches(self.request.after, batches).await {
                            Ok((records, through_lsn)) => {
                                (self.request.after, self.replies) = (through_lsn, replies);
                                return Ok(RecordBatch { records, through_lsn, committed_lsn });
                            }
                            Err(error) => final_error = (!error.is_retryable()).then_some(error).or(final_error),
                        }
                    }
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

    /// Also returns the node's committed position. After an error or a cancellation, the next call sends a new request.
    async fn receive_replies(&mut self, node_index: usize) -> Result<(Vec<(BatchHeader, Bytes)>, Lsn)> {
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
        let (mut encoded_batches, mut byte_count) = (Vec::new(), 0);
        loop {
            for encoded_batch in std::mem::take(&mut reply.batches) {
                let header = BatchHeader::decode(&encoded_batch)?.0;
                byte_count += header.body_bytes;
                encoded_batches.push((header, encoded_batch));
            }
            let takes_next_reply = !reply.is_last && byte_count < FULL_BATCH_BYTES;
            let Some(next_reply) = takes_next_reply.then(|| replies.try_receive_reply()).transpose()?.flatten() else {
                break;
            };
            reply = next_reply;
        }
        self.replies = (!reply.is_last).then_some(replies);
        Ok((encoded_batches, reply.committed_lsn))
    }
}

/// Returns the records above `after`, and the position through which `batches` cover the log.
async fn decode_batches(after: Lsn, batches: Vec<(BatchHeader, Bytes)>) -> Result<(Vec<(Lsn, Record)>, Lsn)> {
    let large_count = batches.iter().filter(|(header, _)| header.body_bytes >= MIN_PARALLEL_BYTES).count();
    let mut through_lsn = after;
    let mut pending_batches = Vec::with_capacity(batches.len());
    for (header, batch) in batches {
        if header.after > through_lsn {
            return Err(error!(Corrupt, "a log node skipped the records above LSN {through_lsn}"));
        }
        pending_batches.push((through_lsn, batch));
        through_lsn = through_lsn.max(header.get_through_lsn());
    }
    let group_size = pending_batches.len().div_ceil(large_count.clamp(1, MAX_DECODING_THREAD_COUNT)).max(1);
    let mut groups = pending_batches.chunks(group_size);
    let first_group = groups.next().unwrap_or_default();
    let spawn_decoding = |group: Vec<_>| tokio::task::spawn_blocking(move || decode_group(&group));
    let tasks: Vec<_> = groups.map(<[_]>::to_vec).map(spawn_decoding).collect();
    let mut records = decode_group(first_group)?;
    for task in tasks {
        records.append(&mut task.await.map_err(|cause| error!(Unavailable, "{cause}"))??);
    }
    Ok((records, through_lsn))
}

/// Returns each batch's records above its position.
fn decode_group(batches: &[(Lsn, Bytes)]) -> Result<Vec<(Lsn, Record)>> {
    let mut records = Vec::new();
    for (after, batch) in batches {
        decode_batch(batch, |lsn, record| records.extend((lsn > *after).then_some((lsn, record))))?;
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use waterline_types::{ClusterVersion, ErrorKind};

    use super::*;
    use crate::batch::{BatchEncoder, Compression};

    fn build_record(lsn: u64) -> Record {
        Record::OpenSession { client_name: lsn.to_string().repeat(MIN_PARALLEL_BYTES / 2) }
    }

    fn build_batch(after: u64) -> (BatchHeader, Bytes) {
        let mut encoder = BatchEncoder::new(Lsn(after), ClusterVersion::FIRST);
        (after + 1..=after + 2).for_each(|lsn| _ = encoder.push_record(Lsn(lsn), &build_record(lsn)));
        let batch = encoder.finish_batch(Lsn(after + 2), 0).compress(Compression::Fast);
        (BatchHeader::decode(&batch).unwrap().0, batch)
    }

    #[tokio::test]
    async fn batches_that_are_decoded_in_parallel_keep_their_order() {
        for batch_count in 0..=2 * MAX_DECODING_THREAD_COUNT as u64 + 1 {
            let batches = (0..batch_count).map(|index| build_batch(2 * index)).collect();
            let (records, through_lsn) = decode_batches(Lsn(1), batches).await.unwrap();
            assert_eq!(through_lsn, Lsn((2 * batch_count).max(1)));
            assert!(records.into_iter().eq((2..=through_lsn.0).map(|lsn| (Lsn(lsn), build_record(lsn)))));
        }
    }

    #[tokio::test]
    async fn a_gap_between_batches_is_an_error() {
        let result = decode_batches(Lsn::ZERO, vec![build_batch(0), build_batch(3)]).await;
        assert_eq!(result.err().map(|error| error.kind), Some(ErrorKind::Corrupt));
    }
}
