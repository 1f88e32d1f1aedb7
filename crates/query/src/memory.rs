//! The memory pool that all statements share.
//!
//! Most of it is granted first come, first served, so a lone statement can use it. Operators that can spill are refused
//! first, because spilling takes more memory: a sort merges its batches before it writes them. The last part is divided
//! evenly, so that an operator whose neighbours hold everything else can still buffer a batch and spill. DataFusion's
//! own pools each lack one of these properties; see `journal/decisions/query-memory.md`.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::resources_err;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};

const SORT_CONSUMER_PREFIX: &str = "ExternalSorter[";

/// Clones share their counts.
#[derive(Clone, Debug, Default)]
pub struct QueryMemoryPool {
    pub capacity_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
    consumer_count: Arc<AtomicUsize>,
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
        let divided_bytes = self.capacity_bytes / 8;
        // Most consumers hold nothing at any moment, so each is allowed four times the even share.
        let share_bytes = 4 * divided_bytes / self.consumer_count.load(Relaxed).max(1);
        let limit = if reservation.size() + additional <= share_bytes {
            self.capacity_bytes
        } else if reservation.consumer().name().starts_with(SORT_CONSUMER_PREFIX) {
            // The merge before a spill holds another copy of the keys, which can be larger than the rows.
            self.capacity_bytes / 4
        } else if reservation.consumer().can_spill() {
            self.capacity_bytes / 2
        } else {
            self.capacity_bytes - divided_bytes
        };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sort_that_was_refused_leaves_memory_for_its_merge_and_its_neighbours() {
        let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemoryPool::new(1000));
        let register = |can_spill| MemoryConsumer::new("operator").with_can_spill(can_spill).register(&pool);
        let reservations = [true, false, true, true, true, true, true, true, true, true].map(register);
        let fill = |reservation: &MemoryReservation| (0..).take_while(|_| reservation.try_grow(1).is_ok()).count();
        assert_eq!(reservations[..3].iter().map(fill).collect::<Vec<_>>(), [500, 375, 50]);
    }
}
