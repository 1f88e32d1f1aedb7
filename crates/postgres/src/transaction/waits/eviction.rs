//! Bounds the backends that wait for PostgreSQL's own locks, as the gateway does for row locks, whose waits it can see.
//!
//! **Invariant.** A wait is evicted only if the node can start no more backends, over three quarters of them wait for locks or storage,
//! and its lock has had the same first waiter for `MIN_STALL_DURATION`. That first waiter is never evicted.

use std::collections::{BTreeMap, BinaryHeap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pgrx::pg_sys;

use super::local_waits::{LocalWait, iter_processes};
use super::{is_waiting_for_storage, table_waits};
use crate::pg::error::Report;
use crate::pg::{interrupt_hook, settings};

/// The statements behind a shorter ALTER TABLE wait in turn, however many they are.
const MIN_STALL_DURATION: Duration = Duration::from_secs(3);
/// The reporter must have seen the stall this often, so that a stall of the whole machine evicts nothing.
const MIN_OBSERVATION_COUNT: u32 = 25;

/// By the process and start time of each lock's first wait, when it was first seen at that position, and how often since.
/// The age of that wait does not indicate a stall, because it is also high in a long queue that advances.
#[derive(Default)]
pub struct QueueHeads(BTreeMap<(*mut pg_sys::PGPROC, u64), (Instant, u32)>);

fn get_budget() -> usize {
    (settings::get_max_backend_count() * 3 / 4).max(1)
}

/// Evicts the youngest waiters of the longest queues until the rest fit the budget. `waits` must be in queue order.
pub unsafe fn evict_excess_waits(waits: &[LocalWait], heads: &mut QueueHeads) {
    let (old_heads, now) = (std::mem::take(&mut heads.0), Instant::now());
    let mut candidates = BinaryHeap::new();
    let mut waits: Vec<_> = waits.iter().filter(|wait| table_waits::serves_clients(wait.waiter)).collect();
    waits.dedup_by_key(|wait| wait.waiter);
    let mut first_index = 0;
    for queue in waits.chunk_by(|first, second| first.lock == second.lock) {
        let head = (queue[0].waiter, queue[0].start_time);
        let (stall_start_time, observation_count) = old_heads.get(&head).copied().unwrap_or((now, 0));
        heads.0.insert(head, (stall_start_time, observation_count.saturating_add(1)));
        if now - stall_start_time >= MIN_STALL_DURATION && observation_count >= MIN_OBSERVATION_COUNT {
            candidates.extend((1..queue.len()).map(|queue_index| (queue_index, first_index + queue_index)));
        }
        first_index += queue.len();
    }
    let iter_backends = || iter_processes().filter(|&process| table_waits::serves_clients(process));
    if candidates.is_empty() || iter_backends().count() < settings::get_max_backend_count() {
        return;
    }
    let has_other_wait = |&process: &*mut pg_sys::PGPROC| {
        is_waiting_for_storage(process) && (&raw const (*process).waitLock).read_volatile().is_null()
    };
    let blocked_count = waits.len() + iter_backends().filter(has_other_wait).count();
    for (_, index) in std::iter::from_fn(|| candidates.pop()).take(blocked_count.saturating_sub(get_budget())) {
        let wait = waits[index];
        table_waits::get_evicted_start_time(wait.waiter).store(wait.start_time, Relaxed);
        interrupt_hook::request_call(wait.waiter);
    }
}

/// Raises an error if this backend is in a wait that the reporter has evicted.
pub unsafe fn check_eviction() {
    let process = pg_sys::MyProc;
    let start_time = table_waits::get_evicted_start_time(process).swap(0, Relaxed);
    if start_time != 0 && !(*process).waitLock.is_null() && (*process).waitStart.value == start_time {
        pg_sys::LockErrorCleanup();
        let message = format!(
            "too many transactions of this compute node wait for locks: the limit is {}, three quarters of max_backends",
            get_budget()
        );
        Report::new("40001", message).raise();
    }
}
