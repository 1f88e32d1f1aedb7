//! The memory pool that all statements share.
//!
//! Most of it is granted first come, first served, so a lone statement can use it all. The rest is divided evenly, so
//! that an operator whose neighbours hold everything else can still buffer a batch and spill. DataFusion's greedy pool
//! lacks the second property and its fair pool the first; see `journal/query-memory.md`.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::resources_err;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};

#[derive(Debug, Default)]
pub struct QueryMemoryPool {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
    consumer_count: AtomicUsize,
}

impl QueryMemoryPool {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, ..Default::default() }
    }
}

impl fmt::Display for QueryMemoryPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} bytes used", self.reserved(), self.capacity_bytes)
    }
}

impl MemoryPool for QueryMemoryPool {
    fn name(&self) -> &str {
        "query"
    }

    fn register(&self, _: &MemoryConsumer) {
        self.consumer_count.fetch_add(1, Relaxed);
    }

    fn unregister(&self, _: &MemoryConsumer) {
        self.consumer_count.fetch_sub(1, Relaxed);
    }

    fn grow(&self, _: &MemoryReservation, additional: usize) {
        self.used_bytes.fetch_add(additional, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, released: usize) {
        self.used_bytes.fetch_sub(released, Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let divided_bytes = self.capacity_bytes / 4;
        // Most consumers hold nothing at any moment, so each is allowed twice the even share.
        let is_within_share =
            reservation.size() + additional <= 2 * divided_bytes / self.consumer_count.load(Relaxed).max(1);
        let limit = if is_within_share { self.capacity_bytes } else { self.capacity_bytes - divided_bytes };
        let reserve = |used: usize| used.checked_add(additional).filter(|&total| total <= limit);
        if self.used_bytes.fetch_update(Relaxed, Relaxed, reserve).is_err() {
            let operator = reservation.consumer().name();
            return resources_err!(
                "{operator} needs {additional} more bytes with {self}; raise the node's memory_budget"
            );
        }
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.capacity_bytes)
    }
}
