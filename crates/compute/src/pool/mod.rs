//! Pools of warm backends. A pool has the backends that are interchangeable for one kind of login.
//!
//! The most recently used backend is taken first, so few of them share the processor's caches.

mod backend;
mod manager;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use waterline_client::gateway::dispatch::{BackendProfile, Settings};

pub use self::backend::Backend;
pub use self::manager::PoolManager;
use crate::frontend::Startup;

/// How many of the most recently used backends are searched for one with the session's settings.
const AFFINITY_SEARCH_COUNT: usize = 8;

/// The error is PostgreSQL's message for a backend that cannot start.
type BackendResult = Result<Box<Backend>, Bytes>;

pub struct Pool {
    pub id: u64,
    startup: Arc<Startup>,
    pub profile: BackendProfile,
    /// The messages that a backend sends after the authentication.
    pub greeting: Bytes,
    state: Mutex<PoolState>,
    has_waiters: Arc<Notify>,
}

#[derive(Default)]
struct PoolState {
    /// The least recently used comes first. The manager sets the time when it first sees a backend here.
    idle_backends: Vec<(Box<Backend>, Option<Instant>)>,
    waiters: VecDeque<Waiter>,
    starting_count: usize,
    /// A released backend could not serve the first waiter.
    needs_new_backend: bool,
    start_failure_time: Option<Instant>,
}

struct Waiter {
    settings: Arc<Settings>,
    sender: oneshot::Sender<BackendResult>,
}

impl Pool {
    /// Returns an idle backend, or else joins the queue. A backend that arrives as the receiver is dropped ends.
    pub fn acquire_backend(&self, settings: &Arc<Settings>) -> Result<Box<Backend>, oneshot::Receiver<BackendResult>> {
        let mut state = self.state.lock();
        loop {
            let backends = || state.idle_backends.iter().map(|(backend, _)| backend).enumerate().rev();
            let found = backends().take(AFFINITY_SEARCH_COUNT).find(|(_, backend)| backend.settings == *settings);
            let Some((index, _)) = found.or_else(|| backends().find(|(_, backend)| backend.can_adopt(settings))) else {
                break;
            };
            let (backend, _) = state.idle_backends.remove(index);
            if !backend.link.is_closed() {
                return Ok(backend);
            }
        }
        let (sender, receiver) = oneshot::channel();
        state.waiters.push_back(Waiter { settings: settings.clone(), sender });
        if state.waiters.len() == 1 {
            self.has_waiters.notify_one();
        }
        Err(receiver)
    }

    pub fn release_backend(&self, mut backend: Box<Backend>) {
        if backend.was_signaled {
            return;
        }
        let mut state = self.state.lock();
        while let Some(index) = state.waiters.iter().position(|waiter| backend.can_adopt(&waiter.settings)) {
            state.needs_new_backend = index > 0;
            // The waiter is about to use it, and the manager must not count it as blocked meanwhile.
            backend.activity.set_executing(true);
            match state.waiters.remove(index).expect("the index was just found").sender.send(Ok(backend)) {
                Ok(()) => return,
                Err(unsent) => backend = unsent.expect("a backend was sent"),
            }
        }
        backend.activity.set_executing(false);
        state.idle_backends.push((backend, None));
    }
}
