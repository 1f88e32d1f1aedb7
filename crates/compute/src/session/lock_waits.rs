//! Decides whether a backend's lock request may wait with that backend. See `row_queues` and `blocked_backends`.

use std::hash::BuildHasher;

use waterline_client::WaitPolicy;
use waterline_client::request::{LockRequest, Reply, Request};
use waterline_types::{Error, Result, error};

use super::exchange::Exchange;
use crate::blocked_backends::WaitGuard;
use crate::row_queues::{RowLock, Ticket};

/// What a speculation whose wait has expired keeps for the request that continues the wait.
pub struct ExpiredWait {
    guard: WaitGuard<'static>,
    ticket: Option<Ticket<'static>>,
}

/// Returns a hash of the first row that `locks` may wait for, if any.
fn hash_awaited_row(locks: &LockRequest) -> Option<u64> {
    let target = locks.targets.first().filter(|_| locks.wait_policy != WaitPolicy::NoWait);
    let first_check = locks.checks.first().map(|(table, key)| (*table, key));
    let row = target.map(|target| (target.table, &target.key)).or(first_check)?;
    Some(foldhash::fast::FixedState::default().hash_one(row))
}

fn get_single_lock(locks: &LockRequest) -> Option<RowLock> {
    let ([target], false) = (&locks.targets[..], locks.wait_policy == WaitPolicy::NoWait) else { return None };
    Some((target.table, target.key.clone(), std::mem::discriminant(&target.mode)))
}

fn is_first_lock(request: &Request) -> bool {
    let locks = match request {
        Request::Lock(locks) => locks,
        Request::LockInSpeculation(validation, locks) if validation.locks.is_empty() => locks,
        _ => return false,
    };
    locks.request_number == 1 && locks.checks.is_empty()
}

/// Returns the reply that makes a backend discard its speculation.
fn build_discard_error() -> Error {
    error!(SerializationFailure, "the batch will wait for the row without a backend")
}

impl Exchange<'_> {
    pub(super) async fn execute_row_request(&mut self, request: Request) -> Result<Reply> {
        let (Request::LockInSpeculation(_, locks) | Request::Lock(locks)) = &request else {
            return self.backend.link.execute_request(self.channel, request).await;
        };
        // A block may hold locks, so deadlock detection must see its wait.
        let is_repeatable = !self.state.is_in_transaction
            && (locks.is_speculative || matches!(request, Request::LockInSpeculation(..)));
        match (hash_awaited_row(locks), get_single_lock(locks)) {
            (None, _) => self.backend.link.execute_request(self.channel, request).await,
            (Some(row_hash), lock) if is_repeatable => self.wait_in_speculation(request, row_hash, lock).await,
            (Some(row_hash), lock) => self.wait_until_evicted(request, row_hash, lock).await,
        }
    }

    fn take_row_ticket(&mut self, lock: RowLock) -> Ticket<'static> {
        let own_ticket = self.execution.row_ticket.take_if(|ticket| ticket.lock == lock);
        own_ticket.unwrap_or_else(|| self.scheduler.row_queues.take_ticket(lock))
    }

    async fn wait_in_speculation(&mut self, request: Request, row_hash: u64, lock: Option<RowLock>) -> Result<Reply> {
        let ticket = lock.map(|lock| self.take_row_ticket(lock));
        if ticket.as_ref().is_some_and(Ticket::is_queued) && self.execution.contended_lock.is_none() {
            self.execution.row_ticket = ticket;
            self.execution.is_first_lock_queued = is_first_lock(&request);
            return Err(build_discard_error());
        }
        let reply = self.backend.link.execute_request(self.channel, request).await?;
        if matches!(reply, Reply::SpeculativeWaitExpired(..)) {
            let Some(guard) = self.scheduler.blocked_backends.try_admit_expired_wait(self.backend.key.pid, row_hash)
            else {
                self.execution.postpone_next_attempt();
                return Err(build_discard_error());
            };
            self.expired_wait = Some(ExpiredWait { guard, ticket });
        }
        Ok(reply)
    }

    async fn wait_until_evicted(&mut self, request: Request, row_hash: u64, lock: Option<RowLock>) -> Result<Reply> {
        let backends = &self.scheduler.blocked_backends;
        // A granted ticket keeps one repeatable batch in the gateway. A queued one has no effect.
        let (guard, _ticket) = match self.expired_wait.take() {
            Some(ExpiredWait { guard, ticket }) => (guard, ticket),
            None => {
                (backends.register_request(self.backend.key.pid, row_hash), lock.map(|lock| self.take_row_ticket(lock)))
            }
        };
        let (pools, is_reserve) = (&self.scheduler.pools, self.backend.reserve.is_some());
        tokio::select! {
            biased;
            reply = self.backend.link.execute_request(self.channel, request) => return reply,
            () = guard.wait_for_eviction() => {}
            // The row's holder may be the session that needs this backend.
            () = pools.wait_for_reserve_contention(), if is_reserve => {
                return Err(error!(
                    Overloaded,
                    "all of max_backends are in use, and this wait for a row lock holds the reserve backend that another transaction needs"
                ));
            }
        }
        self.retry_throttle.record_refusal();
        Err(error!(
            Overloaded,
            "too many transactions of this compute node wait for row locks: the limit is {}, three quarters of max_backends",
            backends.budget
        ))
    }
}
