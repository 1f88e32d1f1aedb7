//! Combines the concurrent requests of a process into few messages to the log.
//!
//! A caller only joins a batch that has not been sent, so its reply reflects everything that preceded the call.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use waterline_types::{Result, error};

/// A batch that takes longer than this no longer delays the next one.
const PIPELINING_DELAY: Duration = Duration::from_micros(500);
const MAX_OPEN_BATCHES: usize = 4;
/// Lets a request that was sent at once report its own error, which names each log node's cause.
const ERROR_GRACE_PERIOD: Duration = Duration::from_secs(2);

pub(super) type Batch<Request, Reply> = Vec<(Request, oneshot::Sender<Result<Reply>>)>;

pub(super) type ReplyReceiver<Reply> = oneshot::Receiver<Result<Reply>>;

pub(super) struct Batcher<Request, Reply> {
    /// Names the reply in the error of a timeout.
    reply_name: &'static str,
    /// Includes the wait for one of the open batches to end.
    wait_timeout: Duration,
    next_batch: Mutex<Batch<Request, Reply>>,
    has_requests: Notify,
}

impl<Request, Reply> Batcher<Request, Reply> {
    pub fn new(reply_name: &'static str, retry_timeout: Duration) -> Self {
        let wait_timeout = retry_timeout + ERROR_GRACE_PERIOD;
        Self { reply_name, wait_timeout, next_batch: Mutex::default(), has_requests: Notify::new() }
    }

    pub async fn submit_request(&self, request: Request) -> Result<Reply> {
        self.wait_for_reply(self.queue_request(request)).await
    }

    pub fn queue_request(&self, request: Request) -> ReplyReceiver<Reply> {
        let (sender, receiver) = oneshot::channel();
        self.next_batch.lock().push((request, sender));
        self.has_requests.notify_one();
        receiver
    }

    pub async fn wait_for_reply(&self, mut receiver: ReplyReceiver<Reply>) -> Result<Reply> {
        if let Ok(reply) = receiver.try_recv() {
            return reply;
        }
        timeout(self.wait_timeout, receiver)
            .await
            .map_err(|_| error!(Unavailable, "the log gave no {} within {:.1?}", self.reply_name, self.wait_timeout))?
            .map_err(|_| error!(Unavailable, "the client is shutting down"))?
    }

    /// Never returns.
    pub async fn send_batches<F: Future<Output = ()>>(&self, answer_batch: impl Fn(Batch<Request, Reply>) -> F) {
        let mut open_batches = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = open_batches.next() => continue,
                () = self.has_requests.notified(), if open_batches.len() < MAX_OPEN_BATCHES => {}
            }
            if !open_batches.is_empty() {
                let _ = timeout(PIPELINING_DELAY, open_batches.next()).await;
            }
            let batch = std::mem::take(&mut *self.next_batch.lock());
            if !batch.is_empty() {
                open_batches.push(answer_batch(batch));
            }
        }
    }
}
