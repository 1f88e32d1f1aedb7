//! Verifies the keys of a bulk insert while the caller produces the next rows.
//!
//! A background attempt never waits and reports no error. Its keys stay pending unless it passes, so the ordinary
//! check finds the duplicate or the conflict again, in insertion order.

use waterline_types::Result;

use super::Transaction;
use crate::request::{Reply, Request, execute};
use crate::{Storage, WaitPolicy};

const CHECKS_PER_ATTEMPT: usize = 8 * 1024;

/// An attempt on the leading pending checks. Any later lock request includes those, and so supersedes it.
#[derive(Clone, Copy)]
pub(super) struct StartedChecks {
    check_count: usize,
    first_request_number: u32,
    last_request_number: u32,
}

impl<S: Storage> Transaction<S> {
    /// Starts an attempt if enough checks have accumulated since the last one.
    #[inline]
    pub(super) async fn start_due_checks(&mut self) -> Result<()> {
        if !self.pending_checks.len().is_multiple_of(CHECKS_PER_ATTEMPT) {
            return Ok(());
        }
        self.validate_speculation().await?;
        if !self.finish_started_checks().await? {
            return self.check_inserts().await;
        }
        if self.has_pending_checks() {
            let request = self.build_lock_request(Vec::new(), WaitPolicy::NoWait);
            let (check_count, first_request_number) = (request.checks.len(), request.request_number);
            execute!(self.storage, Request::StartChecks(request), Reply::Done => ());
            self.started_checks =
                Some(StartedChecks { check_count, first_request_number, last_request_number: self.request_number });
        }
        Ok(())
    }

    /// Waits for the running attempt, if there is one. Returns false if it did not pass.
    pub(super) async fn finish_started_checks(&mut self) -> Result<bool> {
        let Some(started) = self.started_checks.take() else { return Ok(true) };
        if started.last_request_number != self.request_number {
            return Ok(true);
        }
        let has_passed = execute!(self.storage, Request::FinishChecks, Reply::ChecksPassed(has_passed) => has_passed);
        if has_passed {
            self.pending_checks.drain(..started.check_count);
        } else {
            // Waiting for one key while holding later ones could deadlock where insertion order does not.
            self.release_locks(started.first_request_number..=started.last_request_number).await?;
        }
        Ok(has_passed)
    }
}
