//! Shares `max_backends` among the pools, in the order in which their sessions began to wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A pool with waiters gives up a backend only for a session that has waited this much longer, since it costs a new process.
const MIN_WAIT_DIFFERENCE: Duration = Duration::from_millis(100);

pub struct BackendSlots {
    state: Mutex<State>,
    /// `State::requests` is not empty.
    has_requests: AtomicBool,
    /// Changes only while `state` is locked.
    free_count: AtomicUsize,
}

struct State {
    requests: Vec<Request>,
}

/// The pool that needs another backend, and when its first waiter began to wait. A login has none, and precedes all pools.
pub type Requester = Option<(Instant, u64)>;

struct Request {
    requester: Requester,
    sender: oneshot::Sender<Slot>,
}

/// The right to one backend.
pub struct Slot(Arc<BackendSlots>);

impl BackendSlots {
    pub fn new(max_count: usize) -> Self {
        Self {
            state: Mutex::new(State { requests: Vec::new() }),
            free_count: max_count.into(),
            has_requests: false.into(),
        }
    }

    pub fn acquire_slot(self: &Arc<Self>, requester: Requester) -> Result<Slot, oneshot::Receiver<Slot>> {
        let mut state = self.state.lock();
        if self.has_free_slot() {
            self.free_count.fetch_sub(1, Ordering::Relaxed);
            return Ok(Slot(self.clone()));
        }
        let (sender, receiver) = oneshot::channel();
        state.requests.retain(|request| !request.sender.is_closed());
        state.requests.push(Request { requester, sender });
        self.has_requests.store(true, Ordering::Relaxed);
        Err(receiver)
    }

    pub fn has_free_slot(&self) -> bool {
        self.free_count.load(Ordering::Relaxed) > 0
    }

    pub fn has_requests(&self) -> bool {
        self.has_requests.load(Ordering::Relaxed)
    }

    /// Returns the request that is entitled to a released backend of `pool_id`, whose first waiter came at `wait_start_time`.
    pub fn take_earlier_request(
        &self,
        pool_id: u64,
        wait_start_time: Option<Instant>,
    ) -> Option<oneshot::Sender<Slot>> {
        let is_earlier = |(time, id): (Instant, u64)| {
            id != pool_id && wait_start_time.is_none_or(|own_time| time + MIN_WAIT_DIFFERENCE < own_time)
        };
        let mut state = self.has_requests().then(|| self.state.lock())?;
        self.take_request(&mut state, |requester| requester.is_none_or(is_earlier))
    }

    fn take_request(
        &self,
        state: &mut State,
        is_eligible: impl Fn(Requester) -> bool,
    ) -> Option<oneshot::Sender<Slot>> {
        state.requests.retain(|request| !request.sender.is_closed());
        let requesters = state.requests.iter().map(|request| request.requester).zip(0..);
        let first = requesters.filter(|&(requester, _)| is_eligible(requester)).min();
        let sender = first.map(|(_, index)| state.requests.remove(index).sender);
        self.has_requests.store(!state.requests.is_empty(), Ordering::Relaxed);
        sender
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        let Some(sender) = self.0.take_request(&mut state, |_| true) else {
            self.0.free_count.fetch_add(1, Ordering::Relaxed);
            return;
        };
        // If the request has just ended, the new slot is dropped in turn.
        drop(state);
        drop(sender.send(Self(self.0.clone())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_slot_goes_to_a_login_and_then_to_the_longest_wait() {
        let (slots, now) = (Arc::new(BackendSlots::new(1)), Instant::now());
        let Ok(mut slot) = slots.acquire_slot(None) else { panic!("the first slot is free") };
        let requesters = [Some((now + MIN_WAIT_DIFFERENCE, 1)), Some((now, 2)), None];
        let receivers = requesters.map(|requester| slots.acquire_slot(requester).err().unwrap());
        for mut receiver in receivers.into_iter().rev() {
            drop(slot);
            slot = receiver.try_recv().unwrap();
        }
        assert!(!slots.has_requests());
    }

    #[test]
    fn pool_with_waiters_yields_only_to_a_longer_wait_of_another_pool() {
        let (slots, now) = (Arc::new(BackendSlots::new(0)), Instant::now());
        let _receiver = slots.acquire_slot(Some((now, 1)));
        assert!(slots.take_earlier_request(1, None).is_none());
        assert!(slots.take_earlier_request(2, Some(now + MIN_WAIT_DIFFERENCE)).is_none());
        assert!(slots.take_earlier_request(2, Some(now + 2 * MIN_WAIT_DIFFERENCE)).is_some());
    }
}
