//! Admits transactions before their first lock, so that excess load waits here, where it costs nothing.
//!
//! Beyond the concurrency that saturates storage, more transactions only hold their locks for longer. So the limit
//! falls while most commits take much longer than the fastest recent one, and rises while they do not and others wait.
//! Commits that are slow even at the lowest limit are not slow from load, so their latency becomes the new baseline.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// A transaction counts against the limit for this many intervals at most. One that takes longer is waiting for a lock,
/// a cold read or its client, and must not keep others out.
const COUNTED_INTERVAL_COUNT: usize = 10;
const MIN_LIMIT: usize = 128;
const INITIAL_LIMIT: usize = 512;
/// A commit is slow if it takes this many times the fastest one's latency, plus `LATENCY_ALLOWANCE`.
const LATENCY_FACTOR: u64 = 4;
/// A leader's contended machine adds 30 to 60 ms at rates far below its capacity.
const LATENCY_ALLOWANCE: Duration = Duration::from_millis(75);
/// The fastest latency is that of the last one or two periods of this many intervals.
const BASELINE_INTERVAL_COUNT: usize = 1200;

pub struct Admission {
    state: Mutex<State>,
    slow_latency_us: AtomicU64,
    min_latency_us: AtomicU64,
    started_commit_count: AtomicU32,
    fast_commit_count: AtomicU32,
    slow_commit_count: AtomicU32,
}

struct State {
    limit: usize,
    interval_index: usize,
    /// The running transactions, by the interval of their admission.
    running_counts: [usize; COUNTED_INTERVAL_COUNT],
    running_count: usize,
    /// Each receives the interval of its admission.
    waiters: VecDeque<oneshot::Sender<usize>>,
    open_commit_count: u32,
    previous_min_latency_us: u64,
}

/// A place in the queue, and then among the running transactions.
pub struct Permit<'a> {
    admission: &'a Admission,
    state: Result<usize, oneshot::Receiver<usize>>,
}

impl State {
    fn count_admission(&mut self) {
        self.running_counts[self.interval_index % COUNTED_INTERVAL_COUNT] += 1;
        self.running_count += 1;
    }

    fn admit_waiters(&mut self) {
        while self.running_count < self.limit
            && let Some(waiter) = self.waiters.pop_front()
        {
            if waiter.send(self.interval_index).is_ok() {
                self.count_admission();
            }
        }
    }
}

impl Admission {
    pub fn new() -> Self {
        let state = State {
            limit: INITIAL_LIMIT,
            interval_index: 0,
            running_counts: [0; _],
            running_count: 0,
            waiters: VecDeque::new(),
            open_commit_count: 0,
            previous_min_latency_us: u64::MAX,
        };
        Self {
            state: Mutex::new(state),
            slow_latency_us: u64::MAX.into(),
            min_latency_us: u64::MAX.into(),
            started_commit_count: 0.into(),
            fast_commit_count: 0.into(),
            slow_commit_count: 0.into(),
        }
    }

    pub fn request_permit(&self) -> Permit<'_> {
        let mut state = self.state.lock();
        if state.running_count < state.limit {
            state.count_admission();
            return Permit { admission: self, state: Ok(state.interval_index) };
        }
        let (sender, receiver) = oneshot::channel();
        state.waiters.push_back(sender);
        Permit { admission: self, state: Err(receiver) }
    }

    /// Measures a commit, from now until the result is dropped.
    pub fn time_commit(&self) -> CommitTimer<'_> {
        self.started_commit_count.fetch_add(1, Ordering::Relaxed);
        CommitTimer { admission: self, start_time: Instant::now(), has_succeeded: false }
    }

    /// A commit can fail without a round trip, which says nothing about the fastest possible one.
    fn record_latency(&self, latency: Duration, has_succeeded: bool) {
        let latency_us = latency.as_micros() as u64;
        if has_succeeded && latency_us < self.min_latency_us.load(Ordering::Relaxed) {
            self.min_latency_us.fetch_min(latency_us, Ordering::Relaxed);
        }
        let is_slow = latency_us > self.slow_latency_us.load(Ordering::Relaxed);
        (if is_slow { &self.slow_commit_count } else { &self.fast_commit_count }).fetch_add(1, Ordering::Relaxed);
    }

    /// Must run once in each `ADJUSTMENT_INTERVAL`. Returns the limit and the number of waiters.
    pub fn adjust_limit(&self) -> (usize, usize) {
        let [fast_count, slow_count, started_count] =
            [&self.fast_commit_count, &self.slow_commit_count, &self.started_commit_count]
                .map(|count| count.swap(0, Ordering::Relaxed));
        let state = &mut *self.state.lock();
        let is_stalled = fast_count == 0 && state.open_commit_count > 0;
        state.open_commit_count =
            state.open_commit_count.wrapping_add(started_count).wrapping_sub(fast_count + slow_count);
        if slow_count > fast_count && state.running_count <= MIN_LIMIT && state.limit == MIN_LIMIT {
            state.previous_min_latency_us = u64::MAX;
            self.min_latency_us.store(u64::MAX, Ordering::Relaxed);
        } else if slow_count > fast_count {
            state.limit = (state.limit - state.limit / 8).max(MIN_LIMIT);
        } else if !is_stalled && !state.waiters.is_empty() {
            state.limit += state.limit / 8;
        }

        state.interval_index += 1;
        state.running_count -= std::mem::take(&mut state.running_counts[state.interval_index % COUNTED_INTERVAL_COUNT]);
        if state.interval_index.is_multiple_of(BASELINE_INTERVAL_COUNT) {
            state.previous_min_latency_us = self.min_latency_us.swap(u64::MAX, Ordering::Relaxed);
        }
        let min_latency_us = state.previous_min_latency_us.min(self.min_latency_us.load(Ordering::Relaxed));
        let slow_latency_us =
            min_latency_us.saturating_mul(LATENCY_FACTOR).saturating_add(LATENCY_ALLOWANCE.as_micros() as u64);
        self.slow_latency_us.store(slow_latency_us, Ordering::Relaxed);
        state.admit_waiters();
        (state.limit, state.waiters.len())
    }
}

pub struct CommitTimer<'a> {
    admission: &'a Admission,
    start_time: Instant,
    pub has_succeeded: bool,
}

impl Drop for CommitTimer<'_> {
    fn drop(&mut self) {
        self.admission.record_latency(self.start_time.elapsed(), self.has_succeeded);
    }
}

impl Permit<'_> {
    pub fn is_admitted(&self) -> bool {
        self.state.is_ok()
    }

    /// Cancel safe.
    pub async fn wait_for_admission(&mut self) {
        if let Err(receiver) = &mut self.state {
            self.state = Ok(receiver.await.expect("a waiter leaves the queue only by admission"));
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        let interval_index = match &mut self.state {
            Ok(index) => Some(*index),
            Err(receiver) => {
                receiver.close();
                receiver.try_recv().ok()
            }
        };
        if let Some(index) = interval_index.filter(|index| index + COUNTED_INTERVAL_COUNT > state.interval_index) {
            state.running_counts[index % COUNTED_INTERVAL_COUNT] -= 1;
            state.running_count -= 1;
            state.admit_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limits of a node with 20,000 clients, whose storage commits `capacity` a second. Its lowest latency
    /// has changed from 5 ms to `min_latency_seconds`.
    fn simulate_overload(capacity: f64, min_latency_seconds: f64) -> Vec<usize> {
        let admission = Admission::new();
        admission.record_latency(Duration::ZERO, false);
        admission.record_latency(Duration::from_millis(5), true);
        admission.started_commit_count.store(2, Ordering::Relaxed);
        let run_interval = |_| {
            let permits: Vec<_> = (0..20_000).map(|_| admission.request_permit()).collect();
            let running_count = permits.iter().filter(|permit| permit.is_admitted()).count();
            admission.started_commit_count.fetch_add(1, Ordering::Relaxed);
            admission.record_latency(
                Duration::from_secs_f64((running_count as f64 / capacity).max(min_latency_seconds)),
                true,
            );
            admission.adjust_limit().0
        };
        (0..80).map(run_interval).skip(60).collect()
    }

    #[test]
    fn limit_settles_where_storage_is_saturated_and_commits_are_not_slow() {
        for capacity in [10_000.0, 150_000.0] {
            let latencies = simulate_overload(capacity, 0.005).into_iter().map(|limit| limit as f64 / capacity);
            latencies.for_each(|seconds| assert!((0.08..0.11).contains(&seconds), "{seconds} s at {capacity}"));
        }
    }

    #[test]
    fn limit_recovers_from_latency_that_load_does_not_cause() {
        let (capacity, latency_seconds) = (10_000.0, 0.2);
        for limit in simulate_overload(capacity, latency_seconds) {
            assert!(limit as f64 >= capacity * latency_seconds, "a limit of {limit} leaves storage idle");
        }
    }

    #[test]
    fn long_transactions_stop_counting() {
        let admission = Admission::new();
        let _stalled_commit = admission.time_commit();
        admission.adjust_limit();
        let permits: Vec<_> = (0..2 * INITIAL_LIMIT).map(|_| admission.request_permit()).collect();
        let waiter_counts: Vec<_> = (0..COUNTED_INTERVAL_COUNT).map(|_| admission.adjust_limit().1).collect();
        assert_eq!(waiter_counts[COUNTED_INTERVAL_COUNT - 2..], [INITIAL_LIMIT, 0]);
        drop(permits);
        assert_eq!(admission.state.lock().running_count, 0);
    }
}
