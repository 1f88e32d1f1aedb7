//! Limits the concurrent requests to each key prefix for which the store answers `SlowDown`.
//!
//! Independent retries give every attempt the same chance, so among thousands of requests some always fail. With a
//! limit they wait in arrival order instead. It settles where one attempt in three is refused, and so sporadic refusals
//! cost no throughput. S3 counts reads and writes separately.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const INITIAL_LIMIT: usize = 128;
const MIN_LIMIT: usize = 4;
/// A prefix whose limit has risen to this is no longer throttled.
const MAX_LIMIT: usize = 512;
const DECREASE_PER_REFUSAL: usize = 2;
const MAX_PREFIX_COUNT: usize = 1024;

#[derive(Debug)]
pub(super) struct Throttle {
    /// Keeps the first waiter first while it discards excess permits.
    queue: tokio::sync::Mutex<()>,
    permits: Arc<Semaphore>,
    limit: Mutex<Limit>,
}

#[derive(Debug)]
struct Limit {
    request_count: usize,
    /// The permits in circulation beyond `request_count`. They are discarded when they are next acquired.
    excess_permit_count: usize,
}

impl Throttle {
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        let _guard = self.queue.lock().await;
        loop {
            let permit = self.permits.clone().acquire_owned().await.expect("the semaphore is never closed");
            let mut limit = self.limit.lock();
            if limit.excess_permit_count == 0 {
                return permit;
            }
            limit.excess_permit_count -= 1;
            permit.forget();
        }
    }
}

/// By prefix, first for writes and then for reads.
#[derive(Debug, Default)]
pub(super) struct Throttles([Mutex<HashMap<String, Arc<Throttle>>>; 2]);

impl Throttles {
    pub fn find_throttle(&self, prefix: &str, is_read: bool) -> Option<Arc<Throttle>> {
        self.0[usize::from(is_read)].lock().get(prefix).cloned()
    }

    pub fn record_refusal(&self, prefix: &str, is_read: bool) {
        let mut throttles = self.0[usize::from(is_read)].lock();
        if throttles.len() >= MAX_PREFIX_COUNT {
            throttles.retain(|_, throttle| Arc::strong_count(&throttle.permits) > 1);
        }
        let throttle = throttles.entry(prefix.to_owned()).or_insert_with(|| {
            let limit = Mutex::new(Limit { request_count: INITIAL_LIMIT, excess_permit_count: 0 });
            Arc::new(Throttle { queue: Default::default(), permits: Arc::new(Semaphore::new(INITIAL_LIMIT)), limit })
        });
        let mut limit = throttle.limit.lock();
        let decrease = DECREASE_PER_REFUSAL.min(limit.request_count - MIN_LIMIT);
        limit.request_count -= decrease;
        limit.excess_permit_count += decrease;
    }

    pub fn record_acceptance(&self, prefix: &str, is_read: bool) {
        let mut throttles = self.0[usize::from(is_read)].lock();
        let Some(throttle) = throttles.get(prefix).cloned() else { return };
        let mut limit = throttle.limit.lock();
        limit.request_count += 1;
        match limit.excess_permit_count.checked_sub(1) {
            Some(count) => limit.excess_permit_count = count,
            None => throttle.permits.add_permits(1),
        }
        if limit.request_count >= MAX_LIMIT {
            throttles.remove(prefix);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn count_permits(throttles: &Throttles) -> usize {
        let throttle = throttles.find_throttle("a", true).unwrap();
        std::iter::from_fn(|| throttle.acquire_permit().now_or_never()).collect::<Vec<_>>().len()
    }

    #[test]
    fn limit_follows_the_refusals_of_its_own_prefix() {
        let throttles = Throttles::default();
        (0..1000).for_each(|_| throttles.record_refusal("a", true));
        assert!(throttles.find_throttle("b", true).is_none() && throttles.find_throttle("a", false).is_none());
        (0..3).for_each(|_| throttles.record_acceptance("a", true));
        assert_eq!(count_permits(&throttles), MIN_LIMIT + 3);
        (0..10).for_each(|_| throttles.record_acceptance("a", true));
        assert_eq!(count_permits(&throttles), MIN_LIMIT + 13);
        (0..MAX_LIMIT).for_each(|_| throttles.record_acceptance("a", true));
        assert!(throttles.find_throttle("a", true).is_none());
    }
}
