//! Speculation: running a READ COMMITTED transaction on the row cache, and validating it afterwards.
//!
//! While it speculates, a transaction reads the newest cached versions without a read position, and only notes the
//! locks that it needs. Validation takes a read position, checks that every row read is still live there, and takes
//! the locks on exactly the versions read. It travels with the commit, so the whole transaction waits once.
//!
//! **Invariant.** The caller shows nothing that it computed, not even an error, until `validate_speculation` or
//! `commit` has succeeded. If either fails, it rolls back and runs the transaction again without speculation.

use bytes::Bytes;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::key::hash_table_key;
use waterline_types::{Lsn, Result, RowVersion, TableId, error};

use super::Transaction;
use crate::request::{Reply, Request, SpeculativeRead, Validation, execute};
use crate::{Storage, WaitPolicy};

/// A transaction that reads more is validated there and continues with locks.
const MAX_SPECULATIVE_READS: usize = 256;

#[derive(Default)]
pub(super) struct Speculation {
    schema_lsn: Lsn,
    /// Rows that were read and not locked afterwards.
    reads: Vec<NotedRead>,
    locks: Vec<(LockTarget, Lsn)>,
    /// A validation was attempted and did not succeed, or writes were undone. Later validations fail too, so a caller
    /// that swallows the error cannot commit.
    pub has_failed: bool,
}

struct NotedRead {
    table: TableId,
    key: Bytes,
    version_lsn: Lsn,
    valid_lsn: Lsn,
    follows_lock: bool,
}

impl Speculation {
    pub fn take_validation(&mut self) -> Result<Validation> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(error!(SerializationFailure, "the speculation has already failed"));
        }
        let to_request = |read: &NotedRead| SpeculativeRead {
            table: read.table,
            key_hash: hash_table_key(read.table, &read.key),
            valid_lsn: read.valid_lsn,
        };
        Ok(Validation {
            schema_lsn: self.schema_lsn,
            reads: self.reads.iter().map(to_request).collect(),
            has_read_after_lock: self.reads.iter().any(|read| read.follows_lock),
            locks: std::mem::take(&mut self.locks),
        })
    }
}

impl<S: Storage> Transaction<S> {
    /// Starts to speculate at the start of a transaction. Returns a position and a schema position that stand in for
    /// a read position, or `None` if the cache is not ready.
    pub fn begin_speculation(&mut self) -> Option<(Lsn, Lsn)> {
        let cache = self.storage.get_row_cache()?;
        let (lsn, schema_lsn) = (cache.get_position(), cache.get_schema_lsn());
        if lsn == Lsn::ZERO || self.has_writes() || self.request_number > 0 {
            return None;
        }
        self.observe_lsn(lsn);
        self.speculation = Some(Speculation { schema_lsn, ..Speculation::default() });
        Some((self.newest_known_lsn, schema_lsn))
    }

    pub fn is_speculating(&self) -> bool {
        self.speculation.is_some() || self.hand_over.is_allowed()
    }

    /// Ends the speculation, if any. All snapshots then read at or above the validated position.
    pub async fn validate_speculation(&mut self) -> Result<()> {
        self.hand_over.disallow()?;
        self.validate_cached_reads().await
    }

    /// Starts or continues a READ COMMITTED transaction with a read position and locks. It may accept a hand-over, so
    /// its caller has the same duties as in any speculation.
    pub async fn speculate_without_cache(&mut self) -> Result<()> {
        self.validate_cached_reads().await?;
        self.hand_over.allow();
        Ok(())
    }

    pub(super) async fn validate_cached_reads(&mut self) -> Result<()> {
        let Some(speculation) = &mut self.speculation else { return Ok(()) };
        let validation = speculation.take_validation()?;
        let locks = self.build_lock_request(Vec::new(), WaitPolicy::NoWait);
        if validation.locks.is_empty() && locks.checks.is_empty() {
            self.request_number = locks.request_number - 1;
        }
        let request = Request::Validate(validation, locks);
        let (lsn, applied_lsn) =
            execute!(self.storage, request, Reply::Validated { lsn, applied_lsn } => (lsn, applied_lsn));
        self.pending_checks.clear();
        self.observe_lsn(lsn.max(applied_lsn));
        (self.speculation, self.min_snapshot_lsn) = (None, lsn);
        Ok(())
    }

    /// Returns the newest version of `key`, or `None` if the transaction does not speculate, or no longer does.
    pub(super) async fn read_speculatively(&mut self, table: TableId, key: &Bytes) -> Result<Option<RowVersion>> {
        let (Some(speculation), Some(cache)) = (&self.speculation, self.storage.get_row_cache()) else {
            return Ok(None);
        };
        if cache.is_contended(table, key) {
            return self.speculate_without_cache().await.map(|()| None);
        }
        let found = match cache.get_newest_version(table, key) {
            _ if speculation.reads.len() + speculation.locks.len() >= MAX_SPECULATIVE_READS => None,
            None => {
                let lsn = self.newest_known_lsn.max(cache.get_position());
                let request = Request::Read { table, keys: vec![key.clone()], lsn };
                let mut versions = execute!(self.storage, request, Reply::Versions(versions) => versions);
                versions.pop().flatten().map(|version| (version, lsn))
            }
            found => found,
        };
        // Inserts invalidate nothing, so the absence of a key cannot be validated.
        let (Some((version, valid_lsn)), Some(speculation)) = (found, &mut self.speculation) else {
            return self.validate_speculation().await.map(|()| None);
        };
        let follows_lock = !speculation.locks.is_empty();
        speculation.reads.push(NotedRead {
            table,
            key: key.clone(),
            version_lsn: version.lsn,
            valid_lsn,
            follows_lock,
        });
        Ok(Some(version))
    }

    /// Returns the version that the validation will lock, or `None` as `read_speculatively` does.
    pub(super) async fn lock_speculatively(
        &mut self,
        table: TableId,
        key: &Bytes,
        mode: LockMode,
        wait_policy: WaitPolicy,
    ) -> Result<Option<RowVersion>> {
        if wait_policy == WaitPolicy::NoWait {
            self.validate_speculation().await?;
        }
        let version = self.read_speculatively(table, key).await?;
        if let (Some(version), Some(speculation)) = (&version, &mut self.speculation) {
            speculation.reads.retain(|read| (read.version_lsn, read.table, &read.key) != (version.lsn, table, key));
            speculation.locks.push((LockTarget { table, key: key.clone(), mode, returns_row: false }, version.lsn));
        }
        Ok(version)
    }
}
