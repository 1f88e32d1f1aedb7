//! Pools of warm backends. A pool has the backends that are interchangeable for one kind of login.
//!
//! The most recently used backend is taken first, so few of them share the processor's caches.

mod backend;
mod manager;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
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
    limit: Arc<ExecutionLimit>,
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

/// Bounds the backends of all pools that execute at once.
struct ExecutionLimit {
    max_count: usize,
    executing_count: Arc<AtomicUsize>,
    /// The executing backends that do not count, because the manager has seen them in one step for long.
    exempt_count: AtomicUsize,
}

impl ExecutionLimit {
    fn is_reached(&self) -> bool {
        self.executing_count.load(Ordering::Relaxed) >= self.max_count + self.exempt_count.load(Ordering::Relaxed)
    }
}

impl PoolState {
    /// The backend counts as executing from here on, because its session is about to use it.
    fn take_idle_backend(&mut self, settings: &Arc<Settings>) -> Option<Box<Backend>> {
        loop {
            let backends = || self.idle_backends.iter().map(|(backend, _)| backend).enumerate().rev();
            let found = backends().take(AFFINITY_SEARCH_COUNT).find(|(_, backend)| backend.settings == *settings);
            let (index, _) = found.or_else(|| backends().find(|(_, backend)| backend.can_adopt(settings)))?;
            let (backend, _) = self.idle_backends.remove(index);
            if !backend.link.is_closed() {
                backend.activity.set_executing(true);
                return Some(backend);
            }
        }
    }

    fn add_idle_backend(&mut self, backend: Box<Backend>) {
        backend.activity.set_executing(false);
        self.idle_backends.push((backend, None));
    }
}

impl Pool {
    /// Returns an idle backend, or else joins the queue. A backend that arrives as the receiver is dropped ends.
    pub fn acquire_backend(&self, settings: &Arc<Settings>) -> Result<Box<Backend>, oneshot::Receiver<BackendResult>> {
        let mut state = self.state.lock();
        self.serve_waiters(&mut state);
        if !self.limit.is_reached()
            && let Some(backend) = state.take_idle_backend(settings)
        {
            return Ok(backend);
        }
        let (sender, receiver) = oneshot::channel();
        state.waiters.push_back(Waiter { settings: settings.clone(), sender });
        if state.waiters.len() == 1 {
            self.has_waiters.notify_one();
        }
        Err(receiver)
    }

    pub fn release_backend(&self, backend: Box<Backend>) {
        if !backend.was_signaled {
            let mut state = self.state.lock();
            state.add_idle_backend(backend);
            self.serve_waiters(&mut state);
        }
    }

    /// Lets a waiter use the core of a backend that has stopped executing and stays with its session.
    pub fn release_core(&self) {
        self.serve_waiters(&mut self.state.lock());
    }

    fn serve_waiters(&self, state: &mut PoolState) {
        while !self.limit.is_reached() && Self::serve_first_waiter(state) {}
    }

    /// Returns false if no idle backend can serve any waiter.
    fn serve_first_waiter(state: &mut PoolState) -> bool {
        let mut index = 0;
        while !state.idle_backends.is_empty()
            && let Some(settings) = state.waiters.get(index).map(|waiter| waiter.settings.clone())
        {
            let Some(backend) = state.take_idle_backend(&settings) else {
                index += 1;
                continue;
            };
            state.needs_new_backend = index > 0;
            match state.waiters.remove(index).expect("the index was just used").sender.send(Ok(backend)) {
                Ok(()) => return true,
                Err(unsent) => state.add_idle_backend(unsent.expect("a backend was sent")),
            }
        }
        false
    }
}
