//! Bounds the backends that wait for row locks, so that the statement which would unblock them finds a free one.
//!
//! **Invariant.** Waits that cannot be repeated exceed the budget only until `enforce_budget` next runs, and fail only if their lock
//! owners have reported more blocked requests than the budget. A request that is merely slow is therefore never evicted.
//! The reads that wait in an outage of the object store take their part of the budget first.
//!
//! A speculation's wait is short, and counts from its expiry. That is the last moment at which it can give up its backend without an error.

use std::collections::BinaryHeap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use waterline_client::{Client, Participant};

const ENFORCEMENT_INTERVAL: Duration = Duration::from_millis(50);
/// Follows an eviction. One round frees at most a quarter of the backends, and a burst of waiters needs many rounds.
const BURST_ENFORCEMENT_INTERVAL: Duration = Duration::from_millis(5);

pub struct BlockedBackends {
    pub budget: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By arrival number.
    waits: HashMap<u64, Wait>,
    last_arrival_number: u64,
}

struct Wait {
    backend_pid: i32,
    /// Waits with the same hash form a queue.
    row_hash: u64,
    /// The lock owner has reported a conflicting holder.
    is_blocked: bool,
    /// Dropping it evicts the wait.
    _eviction_sender: oneshot::Sender<()>,
}

/// Represents a backend's lock request until it is dropped.
pub struct WaitGuard<'a> {
    backends: &'a BlockedBackends,
    arrival_number: u64,
    eviction_receiver: oneshot::Receiver<()>,
}

impl State {
    /// Returns the arrival numbers of the blocked waits by `row_hash`, in no order.
    fn list_queues(&self) -> HashMap<u64, Vec<u64>> {
        let mut queues = HashMap::<_, Vec<_>>::default();
        for (&arrival_number, wait) in self.waits.iter().filter(|(_, wait)| wait.is_blocked) {
            queues.entry(wait.row_hash).or_default().push(arrival_number);
        }
        queues
    }

    /// Returns whether one more wait for `row_hash` would be the next to be evicted.
    fn would_join_longest_queue(&self, row_hash: u64) -> bool {
        let queues = self.list_queues();
        let new_length = queues.get(&row_hash).map_or(0, Vec::len) + 1;
        queues.values().all(|queue| queue.len() <= new_length)
    }
}

impl BlockedBackends {
    pub fn new(max_backend_count: usize) -> Self {
        Self { budget: (max_backend_count * 3 / 4).max(1), state: Mutex::default() }
    }

    pub fn is_half_of_budget_used(&self) -> bool {
        2 * self.state.lock().waits.len() >= self.budget
    }

    /// Must precede each lock request that may wait, unless it is part of a speculation.
    pub fn register_request(&self, backend_pid: i32, row_hash: u64) -> WaitGuard<'_> {
        self.insert_wait(&mut self.state.lock(), backend_pid, row_hash)
    }

    /// Returns `None` if the speculation whose wait has expired must give up its backend, and run again later.
    pub fn try_admit_expired_wait(&self, backend_pid: i32, row_hash: u64) -> Option<WaitGuard<'_>> {
        let state = &mut *self.state.lock();
        let is_admitted = state.waits.len() < self.budget || !state.would_join_longest_queue(row_hash);
        is_admitted.then(|| self.insert_wait(state, backend_pid, row_hash))
    }

    fn insert_wait(&self, state: &mut State, backend_pid: i32, row_hash: u64) -> WaitGuard<'_> {
        let (_eviction_sender, eviction_receiver) = oneshot::channel();
        state.last_arrival_number += 1;
        let arrival_number = state.last_arrival_number;
        state.waits.insert(arrival_number, Wait { backend_pid, row_hash, is_blocked: false, _eviction_sender });
        WaitGuard { backends: self, arrival_number, eviction_receiver }
    }

    pub async fn enforce_budget(&self, client: &Client) {
        let mut interval = ENFORCEMENT_INTERVAL;
        loop {
            tokio::time::sleep(std::mem::replace(&mut interval, ENFORCEMENT_INTERVAL)).await;
            let cold_read_count = client.get_column_store().get_outage_limit().get_waiting_count();
            let budget = self.budget.saturating_sub(cold_read_count).max(1);
            let last_arrival_number = match &*self.state.lock() {
                state if state.waits.len() < budget => continue,
                state => state.last_arrival_number,
            };
            // The next iteration repeats a request that a lock owner has not answered.
            let Ok(listing) = client.open_transaction().list_lock_waits().await else { continue };
            let waiters: std::collections::BTreeSet<_> = listing.edges.iter().map(|edge| edge.waiter).collect();
            let get_blocked_pid = |&(id, pid)| waiters.contains(&Participant::Transaction(id)).then_some(pid);
            let blocked_pids = listing.transactions.iter().filter_map(get_blocked_pid).collect();
            self.evict_excess_waits(&blocked_pids, last_arrival_number, budget);
            if blocked_pids.len() > budget {
                interval = BURST_ENFORCEMENT_INTERVAL;
            }
        }
    }

    /// Repeatedly evicts the youngest wait of the longest queue. `blocked_pids` describes no wait after `last_arrival_number`.
    fn evict_excess_waits(&self, blocked_pids: &HashSet<i32>, last_arrival_number: u64, budget: usize) {
        let state = &mut *self.state.lock();
        for (&arrival_number, wait) in &mut state.waits {
            wait.is_blocked = arrival_number <= last_arrival_number && blocked_pids.contains(&wait.backend_pid);
        }
        let mut candidates = BinaryHeap::new();
        for mut queue in state.list_queues().into_values() {
            queue.sort_unstable();
            candidates.extend(queue.into_iter().enumerate());
        }
        while candidates.len() > budget
            && let Some((_, arrival_number)) = candidates.pop()
        {
            state.waits.remove(&arrival_number);
            metrics::counter!("waterline_compute_evicted_lock_waits_total").increment(1);
        }
    }
}

impl WaitGuard<'_> {
    pub async fn wait_for_eviction(mut self) {
        let _ = (&mut self.eviction_receiver).await;
    }
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.backends.state.lock().waits.remove(&self.arrival_number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Gives a budget of 6.
    const MAX_BACKEND_COUNT: usize = 8;

    /// The pid of each request is its index in `row_hashes`.
    fn register_requests<'a>(backends: &'a BlockedBackends, row_hashes: &[u64]) -> Vec<WaitGuard<'a>> {
        row_hashes.iter().zip(0..).map(|(&row_hash, pid)| backends.register_request(pid, row_hash)).collect()
    }

    fn list_evicted_pids(guards: Vec<WaitGuard<'_>>) -> Vec<i32> {
        guards
            .into_iter()
            .zip(0..)
            .filter_map(|(guard, pid)| guard.wait_for_eviction().now_or_never().and(Some(pid)))
            .collect()
    }

    #[test]
    fn youngest_waits_of_longest_queues_are_evicted() {
        let backends = BlockedBackends::new(MAX_BACKEND_COUNT);
        let guards = register_requests(&backends, &[1, 1, 1, 1, 2, 2, 2, 3, 4]);
        backends.evict_excess_waits(&(0..9).collect(), u64::MAX, backends.budget);
        assert_eq!(list_evicted_pids(guards), [2, 3, 6]);
    }

    #[test]
    fn only_requests_that_were_reported_as_blocked_count() {
        let backends = BlockedBackends::new(MAX_BACKEND_COUNT);
        let guards = register_requests(&backends, &[1; 9]);
        backends.evict_excess_waits(&(0..6).collect(), u64::MAX, backends.budget);
        backends.evict_excess_waits(&(0..9).collect(), 6, backends.budget);
        assert!(list_evicted_pids(guards).is_empty());
    }

    #[test]
    fn expired_wait_exceeds_the_budget_only_to_replace_one_of_a_longer_queue() {
        let backends = BlockedBackends::new(MAX_BACKEND_COUNT);
        let mut guards = register_requests(&backends, &[1, 1, 1, 2, 2, 3]);
        backends.evict_excess_waits(&(0..6).collect(), u64::MAX, backends.budget);
        assert_eq!(
            [1, 2, 3].map(|row_hash| backends.try_admit_expired_wait(6, row_hash).is_some()),
            [false, false, true]
        );
        guards.pop();
        assert!(backends.try_admit_expired_wait(6, 1).is_some());
    }
}
