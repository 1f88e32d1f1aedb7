//! Takes the locks of a speculative transaction, and validates its cached reads before its commit does.

use std::time::Duration;

use waterline_protocol::page::{LockReply, LockTarget};
use waterline_types::footprint::CachedReads;
use waterline_types::key::hash_table_key;
use waterline_types::{Error, ErrorKind, Lsn, Result, error};

use super::Channel;
use super::locks::build_check_target;
use crate::Client;
use crate::request::{LockRequest, Reply, Validation};
use crate::row_cache::{Conflict, RowCacheWriter};

/// An outdated read can lead to a lock that the transaction does not need, so a longer wait is validated.
const UNVALIDATED_WAIT: Duration = Duration::from_millis(100);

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

    /// Never returns if the reads are valid.
    async fn detect_outdated_reads(&self, reads: &CachedReads) -> Error {
        tokio::time::sleep(UNVALIDATED_WAIT).await;
        match self.validate_cached_reads(reads).await {
            Ok(_) => std::future::pending().await,
            Err(error) => error,
        }
    }
}

impl Channel {
    /// Requests the noted locks and the insert checks of `request`. The future fails unless they find what they expect.
    ///
    /// No lock is waited for: its holder is about to change the row, and parallel waits could deadlock.
    fn request_noted_locks(
        &mut self,
        validation: &mut Validation,
        request: &mut LockRequest,
    ) -> impl Future<Output = Result<LockReply>> + use<> {
        self.client.0.router.observe_schema_change(validation.reads.schema_lsn);
        let (mut targets, expected_lsns): (Vec<LockTarget>, Vec<Lsn>) = validation.locks.drain(..).unzip();
        targets.extend(request.checks.drain(..).map(build_check_target));
        // The commits of the expected versions have then released their locks.
        let min_lsn = expected_lsns.iter().copied().max().unwrap_or_default();
        let attempt = (!targets.is_empty()).then(|| {
            let (client, transaction) = self.get_or_begin_transaction();
            (client.clone(), transaction.create_lock_attempt(client.clone(), request.request_number, targets, min_lsn))
        });
        async move {
            let Some((client, attempt)) = attempt else { return Ok(LockReply::default()) };
            let (targets, result) = attempt.await;
            let has_expected_versions = |reply: &LockReply| {
                let expected = expected_lsns.iter().copied().map(Some).chain(std::iter::repeat(None));
                reply.versions.iter().zip(expected).all(|(version, lsn)| version.as_ref().map(|found| found.lsn) == lsn)
            };
            match result {
                Ok(reply) if has_expected_versions(&reply) => Ok(reply),
                Err(error) if error.kind != ErrorKind::LockNotAvailable => Err(error),
                _ => {
                    let cache = client.get_row_cache_writer()?;
                    for target in &targets[..expected_lsns.len()] {
                        cache.record_conflict(hash_table_key(target.table, &target.key), Conflict::Lock);
                    }
                    Err(error!(SerializationFailure, "a row changed or was locked during speculation"))
                }
            }
        }
    }

    fn record_grant(&mut self, reply: &LockReply) -> Result<()> {
        self.open_transaction.as_mut().map_or(Ok(()), |transaction| transaction.record_epochs(&reply.epochs))
    }

    /// The commit that follows confirms the epochs.
    pub(super) async fn take_noted_locks(
        &mut self,
        validation: &mut Validation,
        mut request: LockRequest,
    ) -> Result<()> {
        let reply = self.request_noted_locks(validation, &mut request).await?;
        self.record_grant(&reply)
    }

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
        let noted_locks = self.request_noted_locks(&mut validation, &mut request);
        let (noted_reply, reply) = tokio::select! {
            biased;
            replies = async { tokio::try_join!(noted_locks, self.acquire_locks(request)) } => replies?,
            error = client.detect_outdated_reads(&validation.reads) => return Err(error),
        };
        self.record_grant(&noted_reply).map(|()| reply)
    }

    /// Returns the read position at which all reads hold, and the lock owners' applied position.
    pub(super) async fn validate_speculation(
        &mut self,
        mut validation: Validation,
        mut request: LockRequest,
    ) -> Result<Reply> {
        let client = self.client.clone();
        let noted_locks = self.request_noted_locks(&mut validation, &mut request);
        let reads = client.validate_cached_reads(&validation.reads);
        // A read that follows a lock must reflect the commit of the lock's previous holder.
        let (reply, lsn) = if validation.has_read_after_lock {
            (noted_locks.await?, reads.await?)
        } else {
            tokio::try_join!(noted_locks, reads)?
        };
        self.record_grant(&reply)?;
        self.check_granted_epochs()?;
        self.snapshot_guard.hold(lsn);
        Ok(Reply::Validated { lsn, applied_lsn: reply.applied_lsn })
    }
}
