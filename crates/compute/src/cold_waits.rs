//! Bounds the backends that wait for a slow object store, so that the statements which read only hot rows find free ones.
//!
//! The gateway does not see a page server's tiers. So a *cold wait* is a request for rows that is slow and waits for no lock.
//!
//! **Invariant.** A cold wait never becomes an error here. A speculation gives up its backend instead, and runs again once the
//! gateway has read its rows. Any other wait keeps its backend, and later batches of the same statements wait for their turn
//! before they take one. In an outage neither applies, and `OutageLimit` fails the excess reads.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;
use waterline_types::{ErrorKind, Result};

/// A request that takes longer is slow.
pub const SLOW_REQUEST_DURATION: Duration = Duration::from_millis(100);
/// A batch that has had its turn counts against the limit until it ends, or until a cold wait of it would have been detected.
const TURN_DURATION: Duration = Duration::from_millis(300);
const TURN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a cold wait and a failure of the store are remembered. It is longer than a read takes to fail.
const MEMORY_DURATION: Duration = Duration::from_secs(15);
/// Batches take turns only for this long after half of the limit was in use.
const CONTENTION_DURATION: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_STATEMENT_COUNT: usize = 4096;
/// Together with the waiters of locks, cold waits leave an eighth of the backends.
const BACKENDS_PER_WAIT: usize = 8;

pub struct ColdWaits {
    limit: usize,
    /// There was a cold wait within `MEMORY_DURATION`. Otherwise no batch pays for more than a timer.
    is_active: AtomicBool,
    /// The cold waits that have a backend.
    backend_count: AtomicUsize,
    /// The batches that wait without one, for their rows or their turn.
    queued_count: AtomicUsize,
    state: Mutex<State>,
    /// The start of each recent turn. The lock is fair, and its holder is the head of the queue.
    turns: tokio::sync::Mutex<Vec<(Instant, Weak<()>)>>,
}

#[derive(Default)]
struct State {
    last_wait_time: Option<Instant>,
    failure_time: Option<Instant>,
    contention_time: Option<Instant>,
    /// By the hash of a batch's statements, the last time at which it kept its backend in a cold wait.
    statements: HashMap<u64, Instant>,
}

/// Is counted until it is dropped.
pub struct CountGuard<'a>(&'a AtomicUsize);

impl<'a> CountGuard<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Lasts for one attempt.
pub type Turn = Arc<()>;

fn is_recent(time: Option<Instant>) -> bool {
    time.is_some_and(|time| time.elapsed() < MEMORY_DURATION)
}

impl ColdWaits {
    pub fn new(max_backend_count: usize) -> Self {
        Self {
            limit: (max_backend_count / BACKENDS_PER_WAIT).max(2),
            is_active: false.into(),
            backend_count: 0.into(),
            queued_count: 0.into(),
            state: Mutex::default(),
            turns: Default::default(),
        }
    }

    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::Relaxed)
    }

    fn is_in_outage(&self) -> bool {
        is_recent(self.state.lock().failure_time)
    }

    fn get_backend_count(&self) -> usize {
        self.backend_count.load(Ordering::Relaxed)
    }

    /// Speculations keep their backends up to half of the limit, which saves their second attempts.
    pub fn should_release_backend(&self) -> bool {
        2 * self.get_backend_count() >= self.limit && !self.is_in_outage()
    }

    /// `statement_hash` is present unless the batch could have given up its backend.
    pub fn register_wait(&self, statement_hash: Option<u64>) -> CountGuard<'_> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.last_wait_time = Some(now);
        if let Some(hash) = statement_hash.filter(|_| state.statements.len() < MAX_STATEMENT_COUNT) {
            state.statements.insert(hash, now);
        }
        self.is_active.store(true, Ordering::Relaxed);
        CountGuard::new(&self.backend_count)
    }

    /// Must see the result of each request that was a cold wait or has failed.
    pub fn record_result<T>(&self, result: &Result<T>) {
        match result {
            Ok(_) => self.state.lock().failure_time = None,
            Err(error) if error.kind == ErrorKind::ObjectStore => self.state.lock().failure_time = Some(Instant::now()),
            Err(_) => {}
        }
    }

    pub fn register_queued_batch(&self) -> CountGuard<'_> {
        CountGuard::new(&self.queued_count)
    }

    pub fn needs_turn(&self, statement_hash: u64) -> bool {
        self.is_contended() && self.state.lock().statements.contains_key(&statement_hash)
    }

    /// Queued batches do not count. Otherwise the turns of a busy statement that was slow once would sustain their own queue.
    fn is_contended(&self) -> bool {
        let state = &mut *self.state.lock();
        if 2 * self.get_backend_count() >= self.limit {
            state.contention_time = Some(Instant::now());
        }
        state.contention_time.is_some_and(|time| time.elapsed() < CONTENTION_DURATION)
    }

    pub async fn wait_for_turn(&self) -> Turn {
        let _guard = self.register_queued_batch();
        let mut turns = self.turns.lock().await;
        loop {
            turns.retain(|(start_time, turn)| turn.strong_count() > 0 && start_time.elapsed() < TURN_DURATION);
            if turns.len() + self.get_backend_count() < self.limit || self.is_in_outage() || !self.is_contended() {
                let turn = Turn::default();
                turns.push((Instant::now(), Arc::downgrade(&turn)));
                return turn;
            }
            tokio::time::sleep(TURN_POLL_INTERVAL).await;
        }
    }

    pub fn describe_bottleneck(&self) -> Option<String> {
        let (backend_count, queued_count) = (self.get_backend_count(), self.queued_count.load(Ordering::Relaxed));
        metrics::gauge!("waterline_compute_cold_wait_backends").set(backend_count as f64);
        metrics::gauge!("waterline_compute_cold_waiters").set(queued_count as f64);
        (backend_count + queued_count >= self.limit).then(|| {
            format!("{} statements wait for slow reads, probably from the object store", backend_count + queued_count)
        })
    }

    pub async fn expire_entries(&self) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            // A statement that is queued has had no chance to wait again.
            if !self.is_contended() {
                let state = &mut *self.state.lock();
                state.statements.retain(|_, &mut time| is_recent(Some(time)));
                self.is_active.store(is_recent(state.last_wait_time), Ordering::Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_end_with_the_cold_waits() {
        const STATEMENT_HASH: u64 = 1;
        let waits = ColdWaits::new(64);
        let guards: Vec<_> = (0..waits.limit).map(|_| waits.register_wait(Some(STATEMENT_HASH))).collect();
        assert!(waits.needs_turn(STATEMENT_HASH));

        let _queued_batches: Vec<_> = (0..100).map(|_| waits.register_queued_batch()).collect();
        drop(guards);
        std::thread::sleep(CONTENTION_DURATION);
        assert!(!waits.needs_turn(STATEMENT_HASH));
    }
}
