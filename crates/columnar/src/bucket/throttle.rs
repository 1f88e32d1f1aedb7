//! Limits the concurrent requests to each key prefix for which the store answers `SlowDown` or times out.
//!
//! Independent retries give every attempt the same chance, so among thousands of requests some always fail. With a
//! limit they wait in arrival order instead. It settles where one attempt in three is refused, and so sporadic refusals
//! cost no throughput. S3 counts reads and writes separately.

use std::convert::Infallible;
use std::hash::BuildHasher;
use std::sync::Arc;

use http::uri::Authority;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::saturation::PROGRESS_INTERVAL;

const INITIAL_LIMIT: usize = 128;
const MIN_LIMIT: usize = 4;
/// A prefix whose limit has risen to this is no longer throttled.
const MAX_LIMIT: usize = 512;
const DECREASE_PER_REFUSAL: usize = 2;
const MAX_PREFIX_COUNT: usize = 4096;

#[derive(Debug)]
pub(super) struct Throttle {
    /// Keeps the first waiter first while it discards excess permits.
    queue: tokio::sync::Mutex<()>,
    permits: Semaphore,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    request_limit: usize,
    /// The permits in circulation beyond `request_limit`. They are discarded when they are next acquired.
    excess_permit_count: usize,
    acceptance_count: u64,
    last_acceptance_time: Option<Instant>,
}

impl Throttle {
    fn new() -> Self {
        let state =
            State { request_limit: MAX_LIMIT, excess_permit_count: 0, acceptance_count: 0, last_acceptance_time: None };
        Self { queue: Default::default(), permits: Semaphore::new(MAX_LIMIT), state: Mutex::new(state) }
    }

    /// Returns whether a request needs a permit.
    pub fn is_limited(&self) -> bool {
        self.state.lock().request_limit < MAX_LIMIT
    }

    pub async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        let _guard = self.queue.lock().await;
        loop {
            let permit = self.permits.acquire().await.expect("the semaphore is never closed");
            let mut state = self.state.lock();
            if state.excess_permit_count == 0 {
                return permit;
            }
            state.excess_permit_count -= 1;
            permit.forget();
        }
    }

    pub fn record_refusal(&self) {
        let mut state = self.state.lock();
        let old_limit = state.request_limit;
        let base_limit = if old_limit == MAX_LIMIT { INITIAL_LIMIT } else { old_limit };
        state.request_limit = (base_limit - DECREASE_PER_REFUSAL).max(MIN_LIMIT);
        state.excess_permit_count += old_limit - state.request_limit;
    }

    pub fn record_acceptance(&self) {
        let mut state = self.state.lock();
        state.acceptance_count += 1;
        state.last_acceptance_time = Some(Instant::now());
        if state.request_limit < MAX_LIMIT {
            state.request_limit += 1;
            match state.excess_permit_count.checked_sub(1) {
                Some(count) => state.excess_permit_count = count,
                None => self.permits.add_permits(1),
            }
        }
    }

    pub fn count_acceptances(&self) -> u64 {
        self.state.lock().acceptance_count
    }

    pub fn has_recent_acceptance(&self) -> bool {
        self.state.lock().last_acceptance_time.is_some_and(|time| time.elapsed() < PROGRESS_INTERVAL)
    }
}

/// Each host has its own throttles, so that a dead node of the built-in store does not delay requests to the others.
#[derive(Debug)]
pub(super) struct Throttles(Cache<u64, Arc<Throttle>>);

impl Default for Throttles {
    fn default() -> Self {
        Self(Cache::new(MAX_PREFIX_COUNT))
    }
}

impl Throttles {
    pub fn get_throttle(&self, host: Option<&Authority>, prefix: &str, is_read: bool) -> Arc<Throttle> {
        let hash = foldhash::fast::FixedState::default().hash_one((host.map(Authority::as_str), prefix, is_read));
        let Ok(throttle) = self.0.get_or_insert_with(&hash, || Ok::<_, Infallible>(Arc::new(Throttle::new())));
        throttle
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn count_permits(throttle: &Throttle) -> usize {
        std::iter::from_fn(|| throttle.acquire_permit().now_or_never()).collect::<Vec<_>>().len()
    }

    #[test]
    fn limit_follows_the_refusals_of_its_own_prefix() {
        let throttles = Throttles::default();
        (0..1000).for_each(|_| throttles.get_throttle(None, "a", true).record_refusal());
        let other_host = Authority::from_static("other:1");
        for (host, prefix, is_read) in [(None, "b", true), (None, "a", false), (Some(&other_host), "a", true)] {
            assert!(!throttles.get_throttle(host, prefix, is_read).is_limited());
        }
        let throttle = throttles.get_throttle(None, "a", true);
        (0..3).for_each(|_| throttle.record_acceptance());
        assert_eq!(count_permits(&throttle), MIN_LIMIT + 3);
        (0..10).for_each(|_| throttle.record_acceptance());
        assert_eq!(count_permits(&throttle), MIN_LIMIT + 13);
        (0..MAX_LIMIT).for_each(|_| throttle.record_acceptance());
        assert!(!throttle.is_limited());
    }
}
