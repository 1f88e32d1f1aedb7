//! One session's channels, and the notifications that wait for it to be between two transactions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::Notify;
use waterline_ipc::notifications::{ClientEncoding, Subscription};

use super::NotificationHub;
use crate::frontend::wire::{ErrorResponse, put_message};

/// Bounds the output that a session holds outside of its queue.
const MAX_CHUNK_BYTES: usize = 64 * 1024;
/// After this long a listener's statement proceeds, and the notifications follow it. It outlasts an election.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Notification {
    sender_pid: i32,
    channel: String,
    payload: String,
    /// Is included in `queued_bytes` until the notification is dropped.
    byte_count: usize,
    queued_bytes: &'static AtomicUsize,
}

impl Notification {
    pub fn new(
        sender_pid: i32,
        channel: String,
        payload: String,
        queue_count: usize,
        queued_bytes: &'static AtomicUsize,
    ) -> Self {
        let byte_count = size_of::<Self>() + channel.len() + payload.len() + queue_count * size_of::<Arc<Self>>();
        queued_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Self { sender_pid, channel, payload, byte_count, queued_bytes }
    }

    /// Appends a NotificationResponse, or fails with a character that `encoding` cannot convert.
    fn put_response(&self, encoding: &ClientEncoding, output: &mut Vec<u8>) -> Result<(), char> {
        let (start, mut result) = (output.len(), Ok(()));
        put_message(output, b'A', |body| {
            body.extend(self.sender_pid.to_be_bytes());
            result =
                [&self.channel, "\0", &self.payload, "\0"].iter().try_for_each(|text| encoding.encode_text(text, body));
        });
        result.inspect_err(|_| output.truncate(start))
    }
}

impl Drop for Notification {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub(super) struct Queue {
    state: Mutex<QueueState>,
    changed: Notify,
}

#[derive(Default)]
struct QueueState {
    subscription: Subscription,
    notifications: VecDeque<Arc<Notification>>,
    /// The number of leading notifications that the removal of their channel does not discard.
    retained_count: usize,
    /// Is final: no notification follows a lost one.
    error: Option<ErrorResponse>,
}

impl Queue {
    pub fn push_notification(&self, notification: Arc<Notification>) {
        let mut state = self.state.lock();
        if state.error.is_none() {
            state.notifications.push_back(notification);
            self.changed.notify_one();
        }
    }

    pub fn set_subscription(&self, subscription: Subscription) {
        let names: HashSet<_> = subscription.channels.iter().map(|(name, _)| name).collect();
        let mut state = self.state.lock();
        let mut retained_indexes = 0..state.retained_count;
        state.notifications.retain(|each| retained_indexes.next().is_some() || names.contains(&each.channel));
        state.subscription = subscription;
    }

    pub fn set_error(&self, error: ErrorResponse) {
        let mut state = self.state.lock();
        if state.error.is_none() {
            metrics::counter!("waterline_compute_disconnected_listeners_total").increment(1);
            (state.error, state.notifications) = (Some(error), VecDeque::new());
            self.changed.notify_one();
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.state.lock().notifications.iter().map(|notification| notification.byte_count).sum()
    }
}

/// Exists from a session's first LISTEN to its end.
pub struct Listener {
    hub: &'static NotificationHub,
    pub(super) session_number: i32,
    pub(super) database_oid: u32,
    pub(super) queue: Arc<Queue>,
}

impl Listener {
    pub fn new(hub: &'static NotificationHub, session_number: i32, database_oid: u32) -> Self {
        Self { hub, session_number, database_oid, queue: Arc::default() }
    }

    pub fn get_subscription(&self) -> Subscription {
        self.queue.state.lock().subscription.clone()
    }

    pub fn set_subscription(&self, subscription: Subscription) {
        self.hub.replace_subscription(self, subscription);
    }

    /// Returns `None` if the session has no channel.
    pub fn get_encoding_id(&self) -> Option<i32> {
        let subscription = &self.queue.state.lock().subscription;
        (!subscription.channels.is_empty()).then_some(subscription.encoding.id)
    }

    /// Waits until the queue has the notifications of every commit that was acknowledged before the call.
    pub async fn wait_for_acknowledged_commits(&self) {
        let catch_up = async {
            if let Ok(position) = self.hub.client.fetch_read_position().await {
                let _ = self.hub.feed_lsn.subscribe().wait_for(|&lsn| lsn >= position.lsn).await;
            }
        };
        if self.get_encoding_id().is_some() && self.check_error().is_ok() {
            let _ = tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up).await;
        }
    }

    /// Makes the queued notifications outlast an UNLISTEN.
    pub fn retain_queued_notifications(&self) {
        let mut state = self.queue.state.lock();
        state.retained_count = state.notifications.len();
    }

    /// Returns once the queue has a notification or an error. Cancel safe.
    pub async fn wait_for_output(&self) {
        while self.queue.state.lock().notifications.is_empty() && self.check_error().is_ok() {
            self.queue.changed.notified().await;
        }
    }

    /// Fails if the session must end.
    pub fn check_error(&self) -> Result<(), ErrorResponse> {
        self.queue.state.lock().error.clone().map_or(Ok(()), Err)
    }

    /// Removes and encodes the notifications that are queued at the call, a chunk at a time.
    pub fn drain_output(&self) -> impl Iterator<Item = Vec<u8>> + Send {
        let mut remaining_count = self.queue.state.lock().notifications.len();
        std::iter::from_fn(move || {
            let mut output = Vec::new();
            if let Err(character) = self.encode_chunk(&mut remaining_count, &mut output) {
                let code = u32::from(character);
                let message = format!(
                    "terminating connection because the character U+{code:04X} of a notification has no single-byte \
                     equivalent in client_encoding"
                );
                self.queue.set_error(ErrorResponse::fatal("22P05", message).with_hint("Set client_encoding to UTF8."));
            }
            Some(output).filter(|output| !output.is_empty())
        })
    }

    fn encode_chunk(&self, remaining_count: &mut usize, output: &mut Vec<u8>) -> Result<(), char> {
        let QueueState { subscription, notifications, retained_count, .. } = &mut *self.queue.state.lock();
        while let Some(notification) =
            notifications.pop_front_if(|_| *remaining_count > 0 && output.len() < MAX_CHUNK_BYTES)
        {
            *remaining_count -= 1;
            *retained_count = retained_count.saturating_sub(1);
            notification.put_response(&subscription.encoding, output)?;
        }
        if notifications.is_empty() {
            notifications.shrink_to_fit();
        }
        Ok(())
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.set_subscription(Subscription::default());
    }
}
