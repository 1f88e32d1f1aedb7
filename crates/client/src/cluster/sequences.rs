//! Batches the requests of all transactions for sequence values that ascend across the cluster.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use metrics::Counter;
use waterline_protocol::LogClient;
use waterline_protocol::sequence::{SequenceGrant, SequenceRequest, SequenceReturn, TakeSequenceValues};
use waterline_types::Result;

use super::Client;
use super::batcher::{Batch, Batcher};

/// A return that is late or lost only leaves a gap, so an outage of the log must not delay its statement.
const RETURN_TIMEOUT: Duration = Duration::from_secs(1);

static BATCH_COUNTER: LazyLock<Counter> =
    LazyLock::new(|| metrics::counter!("waterline_client_sequence_batches_total"));

type SequenceCall = (Vec<SequenceReturn>, Option<SequenceRequest>);
pub(super) type SequenceBatcher = Batcher<SequenceCall, Option<SequenceGrant>>;

pub(super) async fn send_sequence_batches(batcher: Arc<SequenceBatcher>, log: Arc<LogClient>) {
    batcher.send_batches(|batch| answer_batch(&log, batch)).await
}

async fn answer_batch(log: &LogClient, mut batch: Batch<SequenceCall, Option<SequenceGrant>>) {
    BATCH_COUNTER.increment(1);
    let mut message = TakeSequenceValues::default();
    for ((returns, request), sender) in &mut batch {
        request.take_if(|_| sender.is_closed());
        message.returns.append(returns);
        message.requests.extend(*request);
    }
    let mut grants = log.take_sequence_values(&message).await.map(Vec::into_iter);
    for ((_, request), sender) in batch {
        let _ = sender.send(match &mut grants {
            Ok(grants) => request.and_then(|_| grants.next()).transpose(),
            Err(error) => Err(error.clone()),
        });
    }
}

impl Client {
    /// Applies `returns`. The grant for `request`, if there is one, follows every value that any client had before the call.
    pub async fn take_sequence_values(
        &self,
        returns: Vec<SequenceReturn>,
        request: Option<SequenceRequest>,
    ) -> Result<Option<SequenceGrant>> {
        self.0.router.delay_injector.inject_delay().await;
        let reply = self.0.sequence_batcher.submit_request((returns, request));
        match request {
            Some(_) => reply.await,
            None => tokio::time::timeout(RETURN_TIMEOUT, reply).await.unwrap_or(Ok(None)),
        }
    }
}
