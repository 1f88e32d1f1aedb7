//! A semaphore whose waiters pass by role and size.
//!
//! The next waiter is one of the role that holds the fewest shares. Among those it is the one with the longest wait for its
//! size, so small ones pass and large ones still advance. While that waiter does not fit, no other takes a regular share.
//!
//! Running work is never preempted, and may last for hours. So a few extra shares serve only the waiters of a role that holds
//! no share, and those that are much smaller than all work on regular shares.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// How many times smaller a waiter must be to take an extra share.
const MIN_SIZE_RATIO: f64 = 4.0;

#[derive(Clone, Copy)]
pub struct Demand {
    /// Identifies a PostgreSQL role or an analytics token.
    pub role_id: u64,
    pub share_count: usize,
    /// Positive. It is only compared with those of the other demands.
    pub size: f64,
}

pub struct Queue {
    regular_share_count: usize,
    extra_share_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By arrival number.
    waiters: BTreeMap<u64, Waiter>,
    holders: HashMap<u64, Holder>,
    last_arrival_number: u64,
}

struct Waiter {
    demand: Demand,
    arrival_time: Instant,
    /// Dropping it wakes the waiter.
    _sender: oneshot::Sender<()>,
}

struct Holder {
    demand: Demand,
    is_extra: bool,
}

/// Dropping it releases the shares.
pub struct Shares {
    queue: Arc<Queue>,
    arrival_number: u64,
}

impl State {
    fn iter_held_demands(&self, is_extra: bool) -> impl Iterator<Item = &Demand> {
        self.holders.values().filter(move |holder| holder.is_extra == is_extra).map(|holder| &holder.demand)
    }

    fn count_held_shares(&self, is_extra: bool) -> usize {
        self.iter_held_demands(is_extra).map(|demand| demand.share_count).sum()
    }

    /// Returns the arrival number of the next waiter, and whether it takes extra shares.
    fn select_waiter(&self, queue: &Queue) -> Option<(u64, bool)> {
        let mut role_share_counts = HashMap::<u64, usize>::new();
        for Holder { demand, .. } in self.holders.values() {
            *role_share_counts.entry(demand.role_id).or_default() += demand.share_count;
        }
        let now = Instant::now();
        let compute_rank = |waiter: &Waiter| {
            let relative_wait = (now - waiter.arrival_time).as_secs_f64() / waiter.demand.size.sqrt();
            (role_share_counts.get(&waiter.demand.role_id), -relative_wait)
        };
        let find_first = |is_eligible: &dyn Fn(&Demand) -> bool| {
            let waiters = self.waiters.iter().filter(|(_, waiter)| is_eligible(&waiter.demand));
            let ranked = waiters.map(|(&number, waiter)| (compute_rank(waiter), number, waiter.demand));
            ranked.min_by(|(left, ..), (right, ..)| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))
        };
        let (_, number, demand) = find_first(&|_| true)?;
        if self.count_held_shares(false) + demand.share_count <= queue.regular_share_count {
            return Some((number, false));
        }
        let free_count = queue.extra_share_count - self.count_held_shares(true);
        let min_size = self.iter_held_demands(false).map(|demand| demand.size).fold(f64::INFINITY, f64::min);
        let can_take_extra = |demand: &Demand| {
            demand.share_count <= free_count
                && (!role_share_counts.contains_key(&demand.role_id) || demand.size * MIN_SIZE_RATIO <= min_size)
        };
        find_first(&can_take_extra).map(|(_, number, _)| (number, true))
    }

    fn admit_waiters(&mut self, queue: &Queue) {
        while let Some((number, is_extra)) = self.select_waiter(queue) {
            let Waiter { demand, .. } = self.waiters.remove(&number).expect("the selected waiter exists");
            self.holders.insert(number, Holder { demand, is_extra });
        }
    }
}

impl Queue {
    pub fn new(regular_share_count: usize, extra_share_count: usize) -> Arc<Self> {
        Arc::new(Self { regular_share_count, extra_share_count, state: Mutex::default() })
    }

    /// Cancel safe. `demand.share_count` must not exceed the regular shares.
    pub async fn acquire_shares(self: &Arc<Self>, demand: Demand) -> Shares {
        let (_sender, receiver) = oneshot::channel();
        let shares = {
            let state = &mut *self.state.lock();
            state.last_arrival_number += 1;
            state.waiters.insert(state.last_arrival_number, Waiter { demand, arrival_time: Instant::now(), _sender });
            state.admit_waiters(self);
            Shares { queue: self.clone(), arrival_number: state.last_arrival_number }
        };
        // An unconstrained receiver is ready at the first poll if the shares are free.
        _ = tokio::task::unconstrained(receiver).await;
        shares
    }

    pub fn count_waiters(&self) -> usize {
        self.state.lock().waiters.len()
    }

    pub fn count_holders(&self) -> usize {
        self.state.lock().holders.len()
    }

    pub fn is_full(&self) -> bool {
        let state = self.state.lock();
        !state.waiters.is_empty() || state.count_held_shares(false) == self.regular_share_count
    }
}

impl Shares {
    /// Includes this one.
    pub fn count_holders(&self) -> usize {
        self.queue.count_holders()
    }
}

impl Drop for Shares {
    fn drop(&mut self) {
        let state = &mut *self.queue.state.lock();
        state.waiters.remove(&self.arrival_number);
        state.holders.remove(&self.arrival_number);
        state.admit_waiters(&self.queue);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::{BoxFuture, MaybeDone, maybe_done};

    use super::*;

    struct Request(MaybeDone<BoxFuture<'static, Shares>>);

    impl Request {
        fn start(queue: &Arc<Queue>, role_id: u64, share_count: usize, size: f64) -> Self {
            let (queue, demand) = (queue.clone(), Demand { role_id, share_count, size });
            let mut request = Self(maybe_done(async move { queue.acquire_shares(demand).await }.boxed()));
            request.is_admitted();
            request
        }

        fn is_admitted(&mut self) -> bool {
            (&mut self.0).now_or_never().is_some()
        }
    }

    fn age_waiters(queue: &Queue, seconds: u64) {
        queue.state.lock().waiters.values_mut().for_each(|waiter| waiter.arrival_time -= Duration::from_secs(seconds));
    }

    #[test]
    fn small_waiter_passes_until_the_large_one_has_waited_much_longer() {
        for (head_start_seconds, is_small_first) in [(5, true), (20, false)] {
            let queue = Queue::new(1, 0);
            let holder = Request::start(&queue, 0, 1, 1.0);
            let mut large = Request::start(&queue, 0, 1, 100.0);
            age_waiters(&queue, head_start_seconds);
            let mut small = Request::start(&queue, 0, 1, 1.0);
            age_waiters(&queue, 1);
            drop(holder);
            assert_eq!((small.is_admitted(), large.is_admitted()), (is_small_first, !is_small_first));
        }
    }

    #[test]
    fn role_with_fewer_shares_goes_first_and_keeps_the_free_shares() {
        let queue = Queue::new(3, 0);
        let mut holders: Vec<_> = (0..3).map(|_| Request::start(&queue, 0, 1, 1.0)).collect();
        let mut same_role = Request::start(&queue, 0, 1, 1.0);
        age_waiters(&queue, 60);
        let mut other_role = Request::start(&queue, 1, 2, 100.0);
        holders.pop();
        assert!(!same_role.is_admitted() && !other_role.is_admitted());
        holders.pop();
        assert!(!same_role.is_admitted() && other_role.is_admitted());
    }

    #[test]
    fn extra_shares_serve_only_small_waiters_and_roles_without_shares() {
        let queue = Queue::new(1, 3);
        let demands = [(0, 100.0), (0, 50.0), (0, 10.0), (1, 100.0), (1, 100.0), (2, 100.0), (3, 1.0)];
        let mut requests = demands.map(|(role_id, size)| Request::start(&queue, role_id, 1, size));
        assert_eq!(requests.each_mut().map(Request::is_admitted), [true, false, true, true, false, true, false]);
        drop(requests);
        assert_eq!((queue.count_holders(), queue.count_waiters()), (0, 0));
    }
}
