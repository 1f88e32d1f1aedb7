//! Speculation: running a READ COMMITTED transaction on the row cache, and validating it afterwards.
//!
//! While it speculates, a transaction reads the newest cached values without a read position. It only notes the lock on
//! a row whose current version is cached, and takes it with its next request, on exactly that version. The log leader
//! checks at the commit that no column read has changed since, so the transaction acts as if it ran at its commit's LSN.
//! One that cannot go on speculating validates its reads at a read position instead.
//!
//! **Invariant.** The caller shows nothing that it computed, not even an error, until `validate_speculation` or
//! `commit` has succeeded. If either fails, it rolls back and runs the transaction again without speculation.

use bytes::Bytes;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::footprint::{CachedRead, CachedReads};
use waterline_types::key::hash_table_key;
use waterline_types::{ColumnMask, Lsn, Result, RowVersion, TableId, error};

use super::{Savepoint, Transaction};
use crate::request::{Reply, Request, Validation, execute};
use crate::row_cache::Conflict;
use crate::{Storage, WaitPolicy};

/// A transaction that reads and locks more rows is validated there and continues with locks.
const MAX_SPECULATIVE_ROWS: usize = 256;

#[derive(Default)]
pub(super) struct Speculation {
    validation: Validation,
    /// A validation was attempted and did not succeed, or writes were undone. Later validations fail too, so a caller
    /// that swallows the error cannot commit.
    pub has_failed: bool,
    /// The speculation covers one statement of a longer transaction, which cannot depend on an uncommitted row.
    is_one_statement: bool,
}

impl Speculation {
    /// Returns all reads and the locks that are still to be taken. The speculation counts as failed from here on.
    pub fn take_validation(&mut self) -> Result<Validation> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(error!(SerializationFailure, "the speculation has already failed"));
        }
        let Validation { reads, locks, has_read_after_lock } = &mut self.validation;
        let has_read_after_lock = std::mem::take(has_read_after_lock);
        Ok(Validation { reads: reads.clone(), locks: std::mem::take(locks), has_read_after_lock })
    }

    fn is_full(&self) -> bool {
        self.validation.reads.rows.len() + self.validation.locks.len() >= MAX_SPECULATIVE_ROWS
    }

    fn note_read(&mut self, read: CachedRead) {
        let Validation { reads, locks, has_read_after_lock } = &mut self.validation;
        *has_read_after_lock |= !locks.is_empty();
        match reads.rows.iter_mut().find(|noted| (noted.table, noted.key_hash) == (read.table, read.key_hash)) {
            Some(noted) => {
                noted.columns |= read.columns;
                noted.valid_lsn = noted.valid_lsn.min(read.valid_lsn);
            }
            None => reads.rows.push(read),
        }
    }
}

impl<S: Storage> Transaction<S> {
    /// Starts to speculate at the start of a transaction. Returns a position and a schema position that stand in for
    /// a read position, or `None` if the cache is not ready.
    pub fn begin_speculation(&mut self) -> Option<(Lsn, Lsn)> {
        if self.has_writes() || self.request_number > 0 {
            return None;
        }
        let schema_lsn = self.begin_reading_cache(false)?;
        self.hand_over.allow();
        Some((self.newest_known_lsn, schema_lsn))
    }

    /// Starts to speculate on the next statement, so that its read position travels with its locks and insert checks.
    /// Returns the schema position and the state before the statement, or `None` if the transaction is not ready.
    ///
    /// The transaction must have no savepoint, and must not read again at an earlier snapshot.
    pub fn begin_statement_speculation(&mut self) -> Option<(Lsn, Savepoint)> {
        if self.has_pending_checks() || !self.catalog_changes.is_empty() {
            return None;
        }
        Some((self.begin_reading_cache(true)?, self.get_savepoint()))
    }

    /// Validates the statement that began at `savepoint`, unless it used no row. Later statements need their own positions.
    pub async fn end_statement_speculation(&mut self, savepoint: Savepoint) -> Result<()> {
        let has_no_rows = self.speculation.as_ref().is_some_and(|speculation| {
            !speculation.has_failed
                && speculation.validation.reads.rows.is_empty()
                && speculation.validation.locks.is_empty()
        });
        if has_no_rows && !self.has_pending_checks() && self.request_number == savepoint.request_number {
            self.speculation = None;
        }
        self.validate_speculation().await.map(|()| self.forget_validated_lsn())
    }

    /// Returns the validated position, which the snapshots of the speculation read at, or zero.
    pub fn get_validated_lsn(&self) -> Lsn {
        self.min_snapshot_lsn
    }

    /// Makes every snapshot read at its own position again.
    pub fn forget_validated_lsn(&mut self) {
        self.min_snapshot_lsn = Lsn::ZERO;
    }

    /// Undoes a statement whose speculation was not validated.
    pub async fn undo_statement_speculation(&mut self, savepoint: Savepoint) -> Result<()> {
        self.speculation = None;
        // Some of these locks were only noted.
        self.held_locks.clear();
        self.rollback_to(savepoint).await
    }

    /// Returns the cache's schema position.
    fn begin_reading_cache(&mut self, is_one_statement: bool) -> Option<Lsn> {
        let cache = self.storage.get_row_cache()?;
        let (lsn, schema_lsn) = (cache.get_position(), cache.get_schema_lsn());
        if lsn == Lsn::ZERO {
            return None;
        }
        self.observe_lsn(lsn);
        let reads = CachedReads { schema_lsn, ..CachedReads::default() };
        let validation = Validation { reads, ..Validation::default() };
        self.speculation = Some(Speculation { validation, has_failed: false, is_one_statement });
        Some(schema_lsn)
    }

    pub fn is_speculating(&self) -> bool {
        self.speculation.is_some() || self.hand_over.is_allowed()
    }

    /// Ends the speculation, if any. All snapshots then read at or above the validated position.
    pub async fn validate_speculation(&mut self) -> Result<()> {
        self.hand_over.check_no_uncommitted_row()?;
        self.validate_cached_reads().await?;
        self.hand_over.end_speculation();
        Ok(())
    }

    /// Starts or continues a READ COMMITTED transaction with a read position and locks. It may accept a hand-over, so
    /// its caller has the same duties as in any speculation.
    pub async fn speculate_without_cache(&mut self) -> Result<()> {
        self.hand_over.check_no_uncommitted_row()?;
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

    /// Returns a version of `key` whose `columns` are the newest, or `None` if the transaction does not speculate, or
    /// no longer does.
    pub(super) async fn read_speculatively(
        &mut self,
        table: TableId,
        key: &Bytes,
        columns: ColumnMask,
    ) -> Result<Option<RowVersion>> {
        let (Some(speculation), Some(cache)) = (&self.speculation, self.storage.get_row_cache()) else {
            return Ok(None);
        };
        if speculation.is_full() || cache.is_contended(table, key, Conflict::Read) {
            if speculation.is_one_statement {
                return self.validate_speculation().await.map(|()| None);
            }
            return self.speculate_without_cache().await.map(|()| None);
        }
        let found = match cache.get_newest_version(table, key, columns) {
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
        speculation.note_read(CachedRead { table, key_hash: hash_table_key(table, key), columns, valid_lsn });
        Ok(Some(version))
    }

    /// Returns the version that is or will be locked, or `None` if the transaction has to validate and then lock.
    pub(super) async fn lock_speculatively(
        &mut self,
        target: &LockTarget,
        wait_policy: WaitPolicy,
        requires_row: bool,
    ) -> Result<Option<Vec<Option<RowVersion>>>> {
        self.hand_over.check_no_uncommitted_row()?;
        let LockTarget { table, ref key, mode, .. } = *target;
        // This mode does not exclude updates, so the version is a read as well.
        let read_version = match mode {
            LockMode::KeyShare => self.read_speculatively(table, key, ColumnMask::ALL).await?,
            _ => None,
        };
        let (Some(speculation), Some(cache)) = (&mut self.speculation, self.storage.get_row_cache()) else {
            return Ok(None);
        };
        if wait_policy == WaitPolicy::NoWait || speculation.is_full() {
            return self.validate_speculation().await.map(|()| None);
        }
        let version = read_version.or_else(|| Some(cache.get_newest_version(table, key, ColumnMask::ALL)?.0));
        if let Some(version) = version.filter(|_| !cache.is_contended(table, key, Conflict::Lock)) {
            speculation.validation.locks.push((LockTarget { returns_row: false, ..target.clone() }, version.lsn));
            return Ok(Some(vec![Some(version)]));
        }
        let validation = speculation.take_validation()?;
        let request = self.build_target_request(vec![target.clone()], wait_policy, requires_row);
        let versions = self.send_lock_request(Request::LockInSpeculation(validation, request)).await?;
        self.speculation.iter_mut().for_each(|speculation| speculation.has_failed = false);
        Ok(Some(versions))
    }
}
