//! Buffers that a scan does not use between its batches, and that another scan may drop to get their memory.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Buffers are not evicted sooner, so that running scans do not evict each other's.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

type Slot<T> = Mutex<Option<T>>;

pub(super) struct IdleBuffers<T>(Arc<Slot<T>>);

impl<T> IdleBuffers<T> {
    /// Returns `None` if the buffers have been evicted.
    pub fn take_buffers(self) -> Option<T> {
        self.0.lock().take()
    }
}

/// In the order of registration.
pub(super) struct IdleBufferQueue<T>(Mutex<VecDeque<(Instant, Weak<Slot<T>>)>>);

impl<T> IdleBufferQueue<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn register_buffers(&self, buffers: T) -> IdleBuffers<T> {
        let slot = Arc::new(Mutex::new(Some(buffers)));
        let mut entries = self.0.lock();
        entries.retain(|(_, slot)| slot.strong_count() > 0);
        entries.push_back((Instant::now(), Arc::downgrade(&slot)));
        IdleBuffers(slot)
    }

    /// Returns false if no entry is older than `MIN_IDLE_DURATION`.
    pub fn evict_oldest(&self) -> bool {
        let entry = self.0.lock().pop_front_if(|(start_time, _)| start_time.elapsed() >= MIN_IDLE_DURATION);
        let Some((_, slot)) = entry else { return false };
        drop(slot.upgrade().and_then(|slot| IdleBuffers(slot).take_buffers()));
        true
    }
}
