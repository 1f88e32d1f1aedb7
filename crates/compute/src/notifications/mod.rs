//! Reads the notifications in the log's commits, and queues them for this node's listeners.
//!
//! **Invariant.** A listener gets each notification of its channels above their start positions once, in the order of the log, or
//! else it gets an error that ends its session. One task reads the log without gaps, and runs only while the node has a listener.

mod listener;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use waterline_client::Client;
use waterline_ipc::notifications::Subscription;
use waterline_protocol::LogFeed;
use waterline_protocol::log::FeedFilter;
use waterline_types::record::Attachment;
use waterline_types::{Lsn, Record};

pub use self::listener::Listener;
use self::listener::{Notification, Queue};
use crate::frontend::Frontend;
use crate::frontend::wire::ErrorResponse;

pub struct NotificationHub {
    client: Client,
    frontend: Arc<Frontend>,
    max_queued_bytes: usize,
    /// A notification counts once, until its last listener has taken it.
    queued_bytes: AtomicUsize,
    /// The queues have received the notifications through this position.
    feed_lsn: watch::Sender<Lsn>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By database and channel, and then by session number.
    subscribers: HashMap<(u32, String), HashMap<i32, Subscriber>>,
    feed_task: Option<AbortOnDropHandle<()>>,
}

struct Subscriber {
    start_lsn: Lsn,
    queue: Arc<Queue>,
}

impl State {
    fn iter_queues(&self) -> impl Iterator<Item = &Queue> {
        self.subscribers.values().flat_map(HashMap::values).map(|subscriber| &*subscriber.queue)
    }
}

impl NotificationHub {
    pub fn new(client: Client, frontend: Arc<Frontend>, max_queued_bytes: usize) -> Self {
        let (queued_bytes, feed_lsn, state) = Default::default();
        Self { client, frontend, max_queued_bytes, queued_bytes, feed_lsn, state }
    }

    /// Returns the result of `pg_notification_queue_usage`.
    pub fn get_queue_usage(&self) -> f64 {
        (self.queued_bytes.load(Ordering::Relaxed) as f64 / self.max_queued_bytes as f64).min(1.0)
    }

    /// The feed may have passed the start position of a new channel. That skips only commits that precede the one of its LISTEN.
    fn replace_subscription(&'static self, listener: &Listener, subscription: Subscription) {
        let state = &mut *self.state.lock();
        for (name, _) in listener.get_subscription().channels {
            let key = (listener.database_oid, name);
            let sessions = state.subscribers.get_mut(&key).expect("each channel of a subscription has an entry");
            sessions.remove(&listener.session_number);
            if sessions.is_empty() {
                state.subscribers.remove(&key);
            }
        }
        for (name, start_lsn) in subscription.channels.iter().cloned() {
            let sessions = state.subscribers.entry((listener.database_oid, name)).or_default();
            sessions.insert(listener.session_number, Subscriber { start_lsn, queue: listener.queue.clone() });
            state.feed_task.get_or_insert_with(|| {
                self.feed_lsn.send_replace(start_lsn);
                AbortOnDropHandle::new(tokio::spawn(self.follow_log(start_lsn)))
            });
        }
        listener.queue.set_subscription(subscription);
        if state.subscribers.is_empty() {
            state.feed_task = None;
        }
        metrics::gauge!("waterline_compute_listened_channels").set(state.subscribers.len() as f64);
    }

    async fn follow_log(&'static self, start_lsn: Lsn) {
        let mut feed = LogFeed::new(self.client.get_log().clone(), start_lsn, FeedFilter::Notifications);
        loop {
            let result = feed.read_batch().await;
            let has_ddl =
                |record: &Record| matches!(record, Record::Commit(commit) if !commit.catalog_changes.is_empty());
            // A listener must also see the DDL of the commit, which this node applies later.
            if let Some((lsn, _)) = result.iter().flat_map(|batch| &batch.records).rfind(|(_, record)| has_ddl(record))
            {
                self.frontend.wait_for_catalog(*lsn).await;
            }
            let mut state = self.state.lock();
            // An aborted task runs until its next wait, possibly beside its successor.
            if state.feed_task.as_ref().is_none_or(|task| task.as_ref().id() != tokio::task::id()) {
                return;
            }
            let batch = match result {
                Ok(batch) => batch,
                Err(cause) => return self.fail_all_listeners(&mut state, &cause),
            };
            for (lsn, record) in batch.records {
                let Record::Commit(commit) = record else { continue };
                commit.attachments.into_iter().for_each(|attachment| self.queue_attachment(&state, lsn, attachment));
            }
            self.feed_lsn.send_replace(batch.through_lsn);
        }
    }

    /// The next LISTEN starts another feed.
    fn fail_all_listeners(&self, state: &mut State, cause: &waterline_types::Error) {
        tracing::warn!(%cause, "disconnecting the listeners, because their notifications cannot be read");
        let error = ErrorResponse::fatal("08006", "terminating connection because it may have missed a notification")
            .with_detail(format!("The compute node cannot read the log: {cause}."));
        for queue in state.iter_queues() {
            queue.set_error(error.clone());
            queue.set_subscription(Subscription::default());
        }
        *state = State::default();
    }

    fn queue_attachment(&'static self, state: &State, lsn: Lsn, attachment: Attachment) {
        let Attachment::Notification { database_oid, sender_pid, channel, payload } = attachment else { return };
        let key = (database_oid, channel);
        let Some(sessions) = state.subscribers.get(&key) else { return };
        let notification = Arc::new(Notification::new(sender_pid, key.1, payload, sessions.len(), &self.queued_bytes));
        for subscriber in sessions.values().filter(|subscriber| lsn > subscriber.start_lsn) {
            subscriber.queue.push_notification(notification.clone());
        }
        drop(notification);
        if self.is_over_limit() {
            self.fail_slowest_listeners(state);
        }
    }

    fn is_over_limit(&self) -> bool {
        self.queued_bytes.load(Ordering::Relaxed) > self.max_queued_bytes
    }

    fn fail_slowest_listeners(&self, state: &State) {
        let error =
            ErrorResponse::fatal("54000", "terminating connection because it has too many unread notifications")
                .with_detail("The notifications that wait on the compute node exceed max_notification_queue_mib.")
                .with_hint("A listener must read from its connection, and must not stay in a transaction.");
        let mut queues: Vec<_> = state.iter_queues().collect();
        queues.sort_by_cached_key(|queue| queue.get_byte_count());
        while let Some(queue) = queues.pop().filter(|_| self.is_over_limit()) {
            queue.set_error(error.clone());
        }
    }
}
