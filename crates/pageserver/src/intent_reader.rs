//! Fetches the intents of skipped commits from the log.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use waterline_protocol::log::FeedFilter;
use waterline_protocol::{LogClient, LogFeed};
use waterline_types::{Lsn, Record, Result, ShardSet, WriteBatch, error};

use crate::store::IntentFetcher;

/// Each fetch holds a reply of the log and its decoded records.
const MAX_CONCURRENT_FETCH_COUNT: usize = 4;
const FETCH_TIMEOUT: Duration = Duration::from_secs(8);

pub struct IntentReader {
    log: Arc<LogClient>,
    runtime: Handle,
    fetch_permits: Semaphore,
}

impl IntentReader {
    /// The fetches run on the current runtime.
    pub fn new(log: Arc<LogClient>) -> Arc<Self> {
        Arc::new(Self { log, runtime: Handle::current(), fetch_permits: Semaphore::new(MAX_CONCURRENT_FETCH_COUNT) })
    }

    /// Every error of the fetcher is `Unavailable`: the other replica or the column files may answer the retry.
    pub fn create_fetcher(self: &Arc<Self>, shards: ShardSet) -> IntentFetcher {
        let reader = Arc::clone(self);
        Box::new(move |lsn| {
            let task_reader = Arc::clone(&reader);
            // Unlike `Handle::block_on`, a task ends with an error if the runtime shuts down.
            let task = reader
                .runtime
                .spawn(async move { tokio::time::timeout(FETCH_TIMEOUT, task_reader.fetch_intent(lsn, shards)).await });
            let cause = match futures::executor::block_on(task) {
                Ok(Ok(Ok(writes))) => return Ok(writes),
                Ok(Ok(Err(error))) => error.to_string(),
                Ok(Err(timeout)) => timeout.to_string(),
                Err(cause) => cause.to_string(),
            };
            Err(error!(Unavailable, "cannot fetch the intent at LSN {lsn} from the log: {cause}"))
        })
    }

    async fn fetch_intent(&self, lsn: Lsn, shards: ShardSet) -> Result<WriteBatch> {
        let _permit = self.fetch_permits.acquire().await;
        metrics::counter!("waterline_pageserver_fetched_intents_total").increment(1);
        let mut feed =
            LogFeed::new(Arc::clone(&self.log), Lsn(lsn.0 - 1), FeedFilter::Shards(shards)).without_prefetch();
        loop {
            match feed.read_batch().await?.records.into_iter().next() {
                Some((record_lsn, Record::Intent(intent))) if record_lsn == lsn => return Ok(intent.writes),
                None if feed.get_position() < lsn => {}
                _ => return Err(error!(Corrupt, "the record at LSN {lsn} is not an intent")),
            }
        }
    }
}
