//! Takes the locks of a bulk statement while the caller works on other rows.
//!
//! A background attempt never waits and reports no error. Unless it finds what it expects, its locks are released and
//! the ordinary requests find the duplicate or the conflict again, in statement order. No other lock is requested
//! while an attempt is open, because waiting for one key while holding later ones could deadlock.

use std::ops::RangeInclusive;

use bytes::Bytes;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Lsn, Result, RowVersion, TableId};

use super::Transaction;
use super::mode::Access;
use crate::lock_slots::SlotNumber;
use crate::request::{LockRequest, Reply, Request};
use crate::{Storage, WaitPolicy};

const CHECKS_PER_ATTEMPT: usize = 8 * 1024;
/// Those of one open attempt, and those for the next.
pub const MAX_PENDING_CHECK_COUNT: usize = 2 * CHECKS_PER_ATTEMPT;

pub(super) struct StartedAttempt {
    request_numbers: RangeInclusive<u32>,
    purpose: Purpose,
}

enum Purpose {
    /// This many of the leading pending checks.
    Checks(usize),
    Versions {
        targets: Vec<LockTarget>,
        expected_lsns: Vec<Lsn>,
        first_slot: Option<SlotNumber>,
    },
}

impl<S: Storage> Transaction<S> {
    /// Starts an attempt if enough checks have accumulated since the last one.
    #[inline]
    pub(super) async fn start_due_checks(&mut self) -> Result<()> {
        if !self.pending_checks.len().is_multiple_of(CHECKS_PER_ATTEMPT) {
            return Ok(());
        }
        self.validate_speculation().await?;
        if !self.end_attempt().await? {
            return self.check_inserts().await;
        }
        if self.has_pending_checks() {
            let request = self.build_lock_request(Vec::new(), WaitPolicy::NoWait);
            self.start_attempt(request, Purpose::Checks(self.pending_checks.len())).await?;
        }
        Ok(())
    }

    /// Starts to lock `keys` provisionally. The leading ones should have the versions `expected_lsns`. `mode` must
    /// exclude writers. Any other lock request before `finish_version_locks` cancels this one.
    pub async fn start_version_locks(
        &mut self,
        keys: Vec<(TableId, Bytes)>,
        expected_lsns: Vec<Lsn>,
        mode: LockMode,
    ) -> Result<()> {
        let targets = keys.into_iter().map(|(table, key)| LockTarget { table, key, mode, returns_row: false });
        let targets: Vec<_> = targets.collect();
        let (request, first_slot) = self.prepare_provisional_request(targets.clone()).await?;
        self.start_attempt(request, Purpose::Versions { targets, expected_lsns, first_slot }).await
    }

    /// Returns whether the last `start_version_locks` has locked the expected versions. If not, it has left no lock.
    pub async fn finish_version_locks(&mut self) -> Result<bool> {
        let attempt = self.take_attempt(|purpose| matches!(purpose, Purpose::Versions { .. }));
        let Some(StartedAttempt { request_numbers, purpose: Purpose::Versions { targets, expected_lsns, first_slot } }) =
            attempt
        else {
            return Ok(false);
        };
        let is_expected =
            |(version, &lsn): (&Option<RowVersion>, &Lsn)| version.as_ref().is_some_and(|found| found.lsn == lsn);
        match self.wait_for_attempt().await? {
            Some(versions) if versions.iter().zip(&expected_lsns).all(is_expected) => {
                self.cache_locked_versions(targets, versions, first_slot);
                Ok(true)
            }
            _ => self.release_locks(request_numbers).await.map(|()| false),
        }
    }

    /// Waits for an attempt at checks, or cancels one at versions. Returns false if checks did not pass.
    pub(super) async fn end_attempt(&mut self) -> Result<bool> {
        let Some(StartedAttempt { request_numbers, purpose }) = self.take_attempt(|_| true) else { return Ok(true) };
        let Purpose::Checks(check_count) = purpose else {
            return self.release_locks(request_numbers).await.map(|()| true);
        };
        let has_passed = self.wait_for_attempt().await?.is_some_and(|versions| versions.iter().all(Option::is_none));
        if has_passed {
            self.pending_checks.drain(..check_count);
        } else {
            self.release_locks(request_numbers).await?;
        }
        Ok(has_passed)
    }

    async fn start_attempt(&mut self, request: LockRequest, purpose: Purpose) -> Result<()> {
        let request_numbers = request.request_number..=self.request_number;
        self.execute_request(Access::Pessimistic, |_| Request::StartLocks(request)).await?;
        self.started_attempt = Some(StartedAttempt { request_numbers, purpose });
        Ok(())
    }

    /// An attempt that a later request has superseded can neither be used nor released by itself.
    fn take_attempt(&mut self, is_match: impl FnOnce(&Purpose) -> bool) -> Option<StartedAttempt> {
        let attempt = self.started_attempt.take_if(|attempt| is_match(&attempt.purpose));
        attempt.filter(|attempt| *attempt.request_numbers.end() == self.request_number)
    }

    async fn wait_for_attempt(&mut self) -> Result<Option<Vec<Option<RowVersion>>>> {
        let reply = self.execute_request(Access::Pessimistic, |_| Request::FinishLocks).await?;
        let Reply::Locked { versions, applied_lsn, .. } = reply else {
            return Ok(None);
        };
        self.observe_lsn(applied_lsn);
        Ok(Some(versions))
    }
}
