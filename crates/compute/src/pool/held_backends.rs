//! Detects that idle sessions hold every backend, so that no statement in a queue can run until one of their clients acts.
//!
//! **Invariant.** A wait fails only if no backend of the node has run a batch during `EXHAUSTION_SECONDS` of it. Interactive
//! transactions that merely outnumber the backends keep running batches, so their clients wait in turn.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Longer than a client usually pauses in a transaction, as for a call to another service.
const EXHAUSTION_SECONDS: u32 = 4;
/// Adds one to the upper half of `HeldBackends::state`.
const GENERATION_STEP: u64 = 1 << u32::BITS;

pub struct HeldBackends {
    max_backend_count: usize,
    /// The lower half counts the existing guards. The upper half counts all that were created, and wraps around.
    state: AtomicU64,
}

/// Represents a backend that its session holds between two batches.
pub struct IdleGuard<'a>(&'a HeldBackends);

impl HeldBackends {
    pub fn new(max_backend_count: usize) -> Self {
        Self { max_backend_count, state: AtomicU64::new(0) }
    }

    pub fn register_idle_backend(&self) -> IdleGuard<'_> {
        self.state.fetch_add(GENERATION_STEP + 1, Ordering::Relaxed);
        IdleGuard(self)
    }

    pub fn are_most_held(&self) -> bool {
        2 * (self.state.load(Ordering::Relaxed) % GENERATION_STEP) > self.max_backend_count as u64
    }

    /// Returns once idle sessions have held every backend for `EXHAUSTION_SECONDS`, counted from this call at the earliest.
    pub async fn wait_for_exhaustion(&self) {
        let (mut previous_state, mut exhausted_seconds) = (self.state.load(Ordering::Relaxed), 0);
        while exhausted_seconds < EXHAUSTION_SECONDS {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let state = self.state.load(Ordering::Relaxed);
            let is_exhausted = state == previous_state && state % GENERATION_STEP >= self.max_backend_count as u64;
            (previous_state, exhausted_seconds) = (state, if is_exhausted { exhausted_seconds + 1 } else { 0 });
        }
    }
}

impl Drop for IdleGuard<'_> {
    fn drop(&mut self) {
        self.0.state.fetch_sub(1, Ordering::Relaxed);
    }
}
