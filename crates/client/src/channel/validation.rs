//! Takes the locks of a speculative transaction, and validates its cached reads before its commit does.

use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use waterline_types::footprint::CachedReads;
use waterline_types::{Error, ErrorKind, Lsn, Result, error};

use super::Channel;
use super::deferred_locks::DeferredTargets;
use crate::request::{LockRequest, NUMBERS_PER_LOCK_ATTEMPT, Reply, Validation};
use crate::row_cache::RowCacheWriter;
use crate::{Client, WaitPolicy};

/// An outdated read can lead to a lock that the transaction does not need, so a longer wait is validated.
const UNVALIDATED_WAIT: Duration = Duration::from_millis(100);
/// The first validation supplies the waiting statement's snapshot. Most waits are shorter, and need no request for it.
const FIRST_VALIDATION_DELAY: Duration = Duration::from_millis(10);

impl Client {
    pub(super) fn get_row_cache_writer(&self) -> Result<&RowCacheWriter> {
        self.0.row_cache.as_deref().ok_or_else(|| error!(Internal, "the client has no row cache"))
    }

    /// Returns a read position at which all of `reads` hold.
    pub(super) async fn validate_cached_reads(&self, reads: &CachedReads) -> Result<Lsn> {
        let position = self.fetch_read_position().await?;
        if !self.get_row_cache_writer()?.validate_reads(&reads.rows) || position.schema_lsn != reads.schema_lsn {
            return Err(error!(SerializationFailure, "a cached row or the schema has changed"));
        }
        Ok(position.lsn)
    }

    /// Never returns if the reads are valid, and calls `accept_lsn` with each position at which they were.
    async fn detect_outdated_reads(&self, reads: &CachedReads, mut accept_lsn: impl FnMut(Lsn)) -> Error {
        tokio::time::sleep(FIRST_VALIDATION_DELAY).await;
        let mut reads = reads.clone();
        loop {
            match self.validate_cached_reads(&reads).await {
                Ok(lsn) => {
                    reads.rows.iter_mut().for_each(|read| read.valid_lsn = read.valid_lsn.max(lsn));
                    accept_lsn(lsn);
                }
                Err(error) => return error,
            }
            tokio::time::sleep(UNVALIDATED_WAIT).await;
        }
    }
}

/// Reads that were validated during a lock wait. The log leader keeps only a few seconds of changes, and would reject
/// them at their original positions, together with every successor in a chain of hand-overs.
pub(super) struct RenewedReads {
    reads: CachedReads,
    valid_lsn: Lsn,
}

impl RenewedReads {
    /// Raises the positions of the reads that the transaction has not extended since.
    pub fn renew_reads(&self, reads: &mut CachedReads) {
        for (read, _) in reads.rows.iter_mut().zip(&self.reads.rows).filter(|(read, renewed)| **read == **renewed) {
            read.valid_lsn = read.valid_lsn.max(self.valid_lsn);
        }
    }
}

impl Channel {
    /// Waits for the targets of `request` while the transaction goes on speculating, so the epochs need no confirmation.
    pub(super) async fn lock_in_speculation(
        &mut self,
        mut validation: Validation,
        mut request: LockRequest,
    ) -> Result<Reply> {
        let client = self.client.clone();
        for target in &request.targets {
            client.get_row_cache_writer()?.record_point_read(target.table);
        }
        client.0.router.observe_schema_change(validation.reads.schema_lsn);
        let mut deferred = DeferredTargets::take_from(&mut validation, &mut request);
        if deferred.has_increments() {
            // These may wait, and must not do so while the later target is locked.
            let deferred = std::mem::take(&mut deferred);
            Box::pin(self.take_deferred_locks(deferred, &validation.increments, request.request_number)).await?;
            request.request_number += NUMBERS_PER_LOCK_ATTEMPT;
        }
        let call =
            self.get_or_begin_transaction().1.create_lock_call(&client, request.request_number, &deferred.targets);
        let granted_lsn = OnceLock::new();
        let deferred_locks = async {
            let grant = deferred.check_grant(&client, deferred.try_lock_targets(call).await?);
            grant.inspect(|grant| _ = granted_lsn.set(grant.applied_lsn))
        };
        let (mut first_valid_lsn, mut valid_lsn, guard) = (None, Lsn::ZERO, self.snapshot_guard.clone());
        // After a wait that others may have seen, the statement goes on from its start instead of running again.
        let (can_resume, mut must_resume) = (matches!(request.wait_policy, WaitPolicy::WhileKeyIsStable(_)), false);
        let detect_failure = async {
            let accept_lsn = |lsn| {
                valid_lsn = lsn;
                must_resume = can_resume && first_valid_lsn.is_some();
                if granted_lsn.get().is_some_and(|&granted_lsn| granted_lsn <= lsn) {
                    guard.hold(*first_valid_lsn.get_or_insert(lsn));
                }
            };
            let error = client.detect_outdated_reads(&validation.reads, accept_lsn).await;
            if must_resume && error.kind == ErrorKind::SerializationFailure {
                std::future::pending().await
            } else {
                error
            }
        };
        let second_request = (request.requires_row && !deferred.targets.is_empty()).then(|| LockRequest {
            request_number: request.request_number + NUMBERS_PER_LOCK_ATTEMPT,
            ..request.clone()
        });
        // A timeout does not cancel the deferred locks.
        let target_locks = self.acquire_locks(request).map(|result| match result {
            Err(error) if error.kind != ErrorKind::LockNotAvailable => Err(error),
            result => Ok(result),
        });
        let (deferred_reply, result) = tokio::select! {
            biased;
            replies = async { tokio::try_join!(deferred_locks, target_locks) } => replies?,
            error = detect_failure => return Err(error),
        };
        if valid_lsn > Lsn::ZERO {
            self.get_or_begin_transaction().1.renewed_reads =
                Some(Box::new(RenewedReads { reads: validation.reads.clone(), valid_lsn }));
        }
        self.get_or_begin_transaction().1.record_epochs(&deferred_reply.epochs)?;
        let reply = match (result?, second_request) {
            // An absent target was released at once, so the previous holder of a deferred lock may have inserted it since.
            (Reply::Locked { versions, .. }, Some(request)) if versions.iter().all(Option::is_none) => {
                Box::pin(self.acquire_locks(request)).await?
            }
            (reply, _) => reply,
        };
        match (reply, first_valid_lsn) {
            (Reply::KeyInTransition(_), Some(lsn)) => Ok(Reply::KeyInTransition(lsn)),
            (reply @ Reply::Locked { .. }, Some(lsn))
                if must_resume && self.get_or_begin_transaction().1.predecessor.is_none() =>
            {
                validation.reads.rows.iter_mut().for_each(|read| read.valid_lsn = read.valid_lsn.max(valid_lsn));
                match client.validate_cached_reads(&validation.reads).await {
                    Err(error) if error.kind == ErrorKind::SerializationFailure => Ok(Reply::KeyInTransition(lsn)),
                    result => result.map(|_| reply),
                }
            }
            (Reply::KeyInTransition(_), None) => {
                let lsn = client.validate_cached_reads(&validation.reads).await?;
                guard.hold(lsn);
                Ok(Reply::KeyInTransition(lsn))
            }
            (reply, _) => Ok(reply),
        }
    }

    /// **Invariant.** The position of the reply covers the commit of each lock's previous holder, so both the validated
    /// reads and those that follow reflect it.
    pub(super) async fn validate_speculation(
        &mut self,
        mut validation: Validation,
        mut request: LockRequest,
    ) -> Result<Reply> {
        let client = self.client.clone();
        client.0.router.observe_schema_change(validation.reads.schema_lsn);
        let deferred = DeferredTargets::take_from(&mut validation, &mut request);
        let deferred_locks = self.take_deferred_locks(deferred, &[], request.request_number);
        let (applied_lsn, mut lsn) = tokio::try_join!(deferred_locks, client.validate_cached_reads(&validation.reads))?;
        while lsn < applied_lsn {
            lsn = client.validate_cached_reads(&validation.reads).await?;
        }
        self.check_granted_epochs()?;
        self.snapshot_guard.hold(lsn);
        Ok(Reply::Validated(lsn))
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::footprint::CachedRead;
    use waterline_types::{ColumnMask, TableId};

    use super::*;

    #[test]
    fn only_the_reads_that_were_validated_are_renewed() {
        let build_reads = |rows: &[(u32, u32)]| {
            let rows = rows.iter().map(|&(key_hash, bits)| CachedRead {
                table: TableId(100),
                key_hash,
                columns: ColumnMask(bits),
                valid_lsn: Lsn(5),
            });
            CachedReads { schema_lsn: Lsn(1), rows: rows.collect() }
        };
        let renewed = RenewedReads { reads: build_reads(&[(1, 2), (2, 2)]), valid_lsn: Lsn(9) };
        let mut reads = build_reads(&[(1, 2), (2, 6), (3, 2)]);
        renewed.renew_reads(&mut reads);
        assert_eq!(reads.rows.iter().map(|read| read.valid_lsn.0).collect::<Vec<_>>(), [9, 5, 5]);
    }
}
