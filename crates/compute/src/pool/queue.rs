//! Lets short batches follow one another on a running backend, which then neither sleeps nor loses its caches.
//!
//! A *follower* appends its dispatch to the queue of a backend that another session has. If the backend takes it, that
//! session passes the backend on after its own completion. Anything else that the running batch does closes the queue, as
//! do a signal and a long run, and the remaining followers look for another backend.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use waterline_client::gateway::QueueHandle;
use waterline_ipc::dispatch::{Dispatch, Settings};

use super::Backend;

/// Longer than a runnable backend usually waits for a core.
const MAX_STALL_TIME: Duration = Duration::from_millis(5);

/// Receives the backend once it has taken the dispatch, and `None` if it never will. Fails if the backend was lost.
pub type FollowerReceiver = oneshot::Receiver<Option<Box<Backend>>>;

pub struct BatchQueue {
    pub handle: QueueHandle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    settings: Arc<Settings>,
    /// As `Backend::unnamed_statement`, after the last entry.
    unnamed_statement: Option<Bytes>,
    /// In the order of their entries.
    followers: VecDeque<oneshot::Sender<Option<Box<Backend>>>>,
    /// The followers that have received the backend since the queue was opened.
    served_count: u16,
    /// The last count of taken entries that the manager has seen, and since when.
    progress: Option<(u16, Instant)>,
    buffer: Vec<u8>,
}

/// A backend's reference to its queue.
pub struct OwnedQueue {
    pub shared: Arc<BatchQueue>,
    /// It may be open or have followers.
    is_used: bool,
}

impl BatchQueue {
    pub(super) fn has_settings(&self, settings: &Arc<Settings>) -> bool {
        self.state.lock().settings == *settings
    }

    /// `build_dispatch` gets the backend's unnamed statement before the batch, and must update it.
    pub(super) fn try_follow(
        &self,
        settings: &Arc<Settings>,
        build_dispatch: impl FnOnce(&mut Option<Bytes>) -> Dispatch,
    ) -> Option<FollowerReceiver> {
        let state = &mut *self.state.lock();
        let mut unnamed_statement = state.unnamed_statement.clone();
        state.buffer.clear();
        postcard::to_io(&build_dispatch(&mut unnamed_statement), &mut state.buffer).ok()?;
        if state.settings != *settings || !self.handle.get_queue().try_append(&state.buffer) {
            state.buffer = Vec::new();
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        state.unnamed_statement = unnamed_statement;
        state.followers.push_back(sender);
        Some(receiver)
    }

    /// Returns whether the backend has already gone on to a follower's batch.
    pub fn close(&self) -> bool {
        self.dismiss_followers(&mut self.state.lock())
    }

    fn dismiss_followers(&self, state: &mut State) -> bool {
        let taken_count = usize::from(self.handle.get_queue().close().get_taken_count() - state.served_count);
        state.followers.drain(taken_count.min(state.followers.len())..).for_each(|follower| drop(follower.send(None)));
        taken_count > 0
    }

    /// Closes the queue if its followers wait for one batch for too long. Returns whether it had followers.
    pub(super) fn close_if_stalled(&self, now: Instant) -> bool {
        let state = &mut *self.state.lock();
        let taken_count = self.handle.get_queue().load_state().get_taken_count();
        let has_followers = !state.followers.is_empty();
        match state.progress.filter(|&(count, _)| count == taken_count) {
            Some((_, since)) if now - since > MAX_STALL_TIME => drop(self.dismiss_followers(state)),
            Some(_) => {}
            None => state.progress = Some((taken_count, now)),
        }
        has_followers
    }
}

impl OwnedQueue {
    pub(super) fn new(handle: QueueHandle) -> Self {
        Self { shared: Arc::new(BatchQueue { handle, state: Mutex::default() }), is_used: false }
    }

    /// Must precede the instruction for a batch that leaves `settings` and `unnamed_statement` in the backend.
    pub(super) fn open(&mut self, settings: &Arc<Settings>, unnamed_statement: Option<Bytes>) {
        let state = &mut *self.shared.state.lock();
        assert!(state.followers.is_empty(), "an idle backend has no followers");
        state.settings.clone_from(settings);
        (state.unnamed_statement, state.served_count, state.progress) = (unnamed_statement, 0, None);
        self.shared.handle.get_queue().open();
        self.is_used = true;
    }

    /// Must run after each message of the backend. Returns whether it has gone on to a follower's batch.
    pub fn advance_queue(&mut self) -> bool {
        if self.is_used {
            let state = &mut *self.shared.state.lock();
            let taken_count = self.shared.handle.get_queue().load_state().get_taken_count();
            self.is_used = taken_count > state.served_count || self.shared.dismiss_followers(state);
        }
        self.is_used
    }

    /// After a completion, returns whether the backend has gone on to a follower's batch.
    pub fn is_used(&self) -> bool {
        self.is_used
    }

    /// Returns the follower whose batch the backend has gone on to, if any.
    pub(super) fn take_follower(&mut self) -> Option<oneshot::Sender<Option<Box<Backend>>>> {
        let mut state = self.is_used.then(|| self.shared.state.lock())?;
        state.served_count += 1;
        Some(state.followers.pop_front().expect("the last completion left the queue in use"))
    }
}

impl Drop for OwnedQueue {
    fn drop(&mut self) {
        let state = &mut *self.shared.state.lock();
        self.shared.dismiss_followers(state);
        // These batches may have had effects, so they must not run again.
        state.followers.clear();
    }
}
