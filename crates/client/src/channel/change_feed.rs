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
    log: Arc<LogClient>,
    runtime: tokio::runtime::Handle,
}

impl Drop for OwnerGuard {
    fn drop(&mut self) {
        let (log, record) = (self.log.clone(), Record::ChangeSlot(SlotChange::Release(self.owner)));
        self.runtime.spawn(async move {
            while log.submit(record.clone()).await.is_err_and(|error| error.is_retryable()) {
                tokio::time::sleep(RELEASE_RETRY_INTERVAL).await;
            }
        });
    }
}

fn convert_batch(RecordBatch { records, through_lsn, .. }: RecordBatch) -> FeedBatch {
    let last_commit = records.iter().rfind(|(_, record)| matches!(record, Record::Commit(_)));
    let commit_lsn = last_commit.map(|&(lsn, _)| lsn).unwrap_or_default();
    let records = records.into_iter().filter_map(|(lsn, record)| Some((lsn, FeedRecord::from_record(record)?)));
    FeedBatch { records: records.collect(), through_lsn, commit_lsn }
}

impl Channel {
    pub(super) async fn execute_feed_request(&mut self, request: FeedRequest) -> Result<Reply> {
        static CHANNEL_COUNT: AtomicU64 = AtomicU64::new(0);
        let (state, client) = (self.feed_state.get_or_insert_default(), &self.client.0);
        match request {
            FeedRequest::CreateOwner { pid } => {
                let channel_number = CHANNEL_COUNT.fetch_add(1, Ordering::Relaxed);
                let owner = SlotOwner { session: client.session.get_id(), channel_number, pid };
                state.owner = Some(OwnerGuard { owner, log: client.log.clone(), runtime: client.runtime.clone() });
                Ok(Reply::SlotOwner(owner))
            }
            FeedRequest::Start { after } => {
                let (sender, receiver) = mpsc::channel(PREFETCHED_BATCH_COUNT);
                let mut feed = LogFeed::new(client.log.clone(), after, FeedFilter::All).with_pause_ms(FEED_PAUSE_MS);
                let read_log =
                    async move { while sender.send(feed.read_batch().await.map(convert_batch)).await.is_ok() {} };
                state.reader = Some((receiver, AbortOnDropHandle::new(self.cursors.runtime.spawn(read_log))));
                Ok(Reply::Done)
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
