//! Validates a speculative transaction against the row cache and the lock owners.

use waterline_types::key::hash_table_key;
use waterline_types::{ErrorKind, Lsn, Result, error};

use super::Channel;
use crate::request::{LockRequest, Validation};

impl Channel {
    /// Returns the read position at which all reads are live, and the lock owners' applied position.
    ///
    /// No lock is waited for: its holder is about to change the row, and parallel waits could deadlock.
    pub(super) async fn validate_speculation(
        &mut self,
        validation: Validation,
        locks: LockRequest,
    ) -> Result<(Lsn, Lsn)> {
        let Validation { schema_lsn, reads, has_read_after_lock, locks: speculative_locks } = validation;
        let (targets, expected_versions): (Vec<_>, Vec<_>) = speculative_locks.into_iter().unzip();
        let key_hashes: Vec<u32> = targets.iter().map(|target| hash_table_key(target.table, &target.key)).collect();
        let client = self.client.clone();
        let cache = client.0.row_cache.as_ref().ok_or_else(|| error!(Internal, "the client has no row cache"))?;

        let lock_rows = self.try_lock_all(LockRequest { targets, ..locks });
        // A read that follows a lock must reflect the commit of the lock's previous holder.
        let (grant, position) = if has_read_after_lock {
            (lock_rows.await, client.fetch_read_position().await)
        } else {
            tokio::join!(lock_rows, client.fetch_read_position())
        };
        let has_expected_versions = |reply: &waterline_protocol::page::LockReply| {
            let expected = expected_versions.iter().copied().map(Some).chain(std::iter::repeat(None));
            reply.versions.iter().zip(expected).all(|(version, lsn)| version.as_ref().map(|version| version.lsn) == lsn)
        };
        let applied_lsn = match grant {
            Ok(reply) if has_expected_versions(&reply) => reply.applied_lsn,
            Err(error) if error.kind != ErrorKind::LockNotAvailable => return Err(error),
            _ => {
                key_hashes.into_iter().for_each(|hash| cache.record_conflict(hash));
                return Err(error!(SerializationFailure, "a row changed or was locked during speculation"));
            }
        };
        let position = position?;
        self.check_granted_epochs()?;
        self.snapshot_guard.hold(position.lsn);
        let changed_reads =
            reads.iter().filter(|read| !cache.is_unchanged_since(read.table, read.key_hash, read.valid_lsn));
        if changed_reads.inspect(|read| cache.record_conflict(read.key_hash)).count() > 0
            || position.schema_lsn != schema_lsn
        {
            return Err(error!(SerializationFailure, "a row or the schema changed during speculation"));
        }
        Ok((position.lsn, applied_lsn))
    }
}
