//! Reads the log for the change feed, and releases the channel's replication slots when it closes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use waterline_protocol::log::{FeedFilter, RecordBatch};
use waterline_protocol::{LogClient, LogFeed};
use waterline_transaction::change_feed::{FeedBatch, FeedRecord};
use waterline_types::replication_slot::{SlotChange, SlotOwner};
use waterline_types::{Record, Result, error};

use super::Channel;
use crate::request::{FeedRequest, Reply};

/// Collects the commits of this period in one batch.
const FEED_PAUSE_MS: u32 = 5;
const PREFETCHED_BATCH_COUNT: usize = 2;
/// The reader must also answer its own client while the log is unavailable.
const READ_TIMEOUT: Duration = Duration::from_millis(100);
const RELEASE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct FeedState {
    owner: Option<OwnerGuard>,
    reader: Option<(mpsc::Receiver<Result<FeedBatch>>, AbortOnDropHandle<()>)>,
}

struct OwnerGuard {
    owner: SlotOwner,
    /// An `Advance` whose outcome is unknown. Its consumer may already have the changes.
    pending_advance: Option<SlotChange>,
    log: Arc<LogClient>,
    runtime: tokio::runtime::Handle,
}

impl Drop for OwnerGuard {
    fn drop(&mut self) {
        let (log, changes) = (self.log.clone(), [self.pending_advance.take(), Some(SlotChange::Release(self.owner))]);
        self.runtime.spawn(async move {
            for record in changes.into_iter().flatten().map(Record::ChangeSlot) {
                while log.submit(record.clone()).await.is_err_and(|error| error.is_retryable()) {
                    tokio::time::sleep(RELEASE_RETRY_INTERVAL).await;
                }
            }
        });
    }
}

fn convert_batch(RecordBatch { records, through_lsn, .. }: RecordBatch) -> FeedBatch {
    let has_data = |record: &Record| matches!(record, Record::Commit(_) | Record::Intent(_) | Record::FileBlock(_));
    let data_lsn = records.iter().rfind(|(_, record)| has_data(record)).map(|&(lsn, _)| lsn).unwrap_or_default();
    let records = records.into_iter().filter_map(|(lsn, record)| Some((lsn, FeedRecord::from_record(record)?)));
    FeedBatch { records: records.collect(), through_lsn, data_lsn }
}

/// An idle log answers with empty batches, so `timeout` expires only if no log node can serve the reader.
async fn read_batch(feed: &mut LogFeed, timeout: Duration) -> Result<FeedBatch> {
    let result = tokio::time::timeout(timeout, feed.read_batch()).await;
    result
        .map_err(|_| error!(Unavailable, "no log node has served the change feed for {timeout:?}"))?
        .map(convert_batch)
}

impl Channel {
    pub(super) async fn execute_feed_request(&mut self, request: FeedRequest) -> Result<Reply> {
        static CHANNEL_COUNT: AtomicU64 = AtomicU64::new(0);
        let (state, client) = (self.feed_state.get_or_insert_default(), &self.client.0);
        match request {
            FeedRequest::CreateOwner { pid } => {
                let channel_number = CHANNEL_COUNT.fetch_add(1, Ordering::Relaxed);
                let owner = SlotOwner { session: client.session.get_id(), channel_number, pid };
                let (log, runtime) = (client.log.clone(), client.runtime.clone());
                state.owner = Some(OwnerGuard { owner, pending_advance: None, log, runtime });
                Ok(Reply::SlotOwner(owner))
            }
            FeedRequest::Start { after } => {
                let (sender, receiver) = mpsc::channel(PREFETCHED_BATCH_COUNT);
                let mut feed = LogFeed::new(client.log.clone(), after, FeedFilter::All).with_pause_ms(FEED_PAUSE_MS);
                let timeout = client.router.retry_timeout;
                let read_log = async move { while sender.send(read_batch(&mut feed, timeout).await).await.is_ok() {} };
                state.reader = Some((receiver, AbortOnDropHandle::new(self.cursors.runtime.spawn(read_log))));
                Ok(Reply::Done)
            }
            FeedRequest::Advance { name, position } => {
                let guard = state.owner.as_mut().ok_or_else(|| error!(Internal, "the channel owns no slot"))?;
                let change = guard.pending_advance.insert(SlotChange::Advance { name, owner: guard.owner, position });
                let result = client.log.submit(Record::ChangeSlot(change.clone())).await;
                guard.pending_advance.take_if(|_| !result.as_ref().is_err_and(|error| error.is_retryable()));
                result.map(|_| Reply::Done)
            }
            FeedRequest::Read => {
                let build_error = || error!(Internal, "the channel's log reader is not running");
                let (batches, _) = state.reader.as_mut().ok_or_else(build_error)?;
                match tokio::time::timeout(READ_TIMEOUT, batches.recv()).await {
                    Ok(batch) => batch.ok_or_else(build_error)?.map(Reply::FeedBatch),
                    Err(_) => Ok(Reply::FeedBatch(FeedBatch::default())),
                }
            }
        }
    }
}
