//! Commits a speculation without asking a page server for its deferred locks. The log leader validates them instead.
//!
//! **Invariant.** Each deferred lock is either granted by its owner, or `take_conditions` has made it a condition of the commit:
//! at the commit's LSN no other transaction has [marked](super::marks) the row in a conflicting mode, and the row is as the
//! speculation saw it. So the transaction acts as if it took its locks, ran and committed at that LSN.
//!
//! Only the commit of a speculation on the row cache has conditions. The leader validates all of its reads at that LSN, and it can
//! run again. Any other read has first taken the deferred locks. These locks become conditions, on an existing row of a user table:
//!
//! | Lock | What must be unchanged |
//! |---|---|
//! | `KeyShare` | The columns that were read |
//! | `Share` to `Update` | The version |
//! | An increment | The columns that were read. The leader applies it to the newest version, within its bounds |
//!
//! So a key is inserted or deleted only under a granted lock or a key reservation, and its owner knows whether it exists.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::Instant;
use waterline_protocol::marks::{Conditions, MAX_MARK_WAIT_MS, SubmitConditional, Verdict};
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_transaction::row_cache::Conflict;
use waterline_types::increment::Increment;
use waterline_types::validation_set::{CachedRead, CachedReads};
use waterline_types::{ColumnMask, Commit, Error, Lsn, Result, WriteBatch, error};

use super::marks::build_row_lock;
use super::{Channel, OpenTransaction};
use crate::request::{DeferredIncrement, DeferredLock, Validation, is_marked_table};
use crate::{Client, WaitPolicy};

/// An increment that has waited this long runs again with an exclusive lock, and only that wait is listed. A waiting commit
/// gets its turn whenever a holder ends, so this is about the time behind one holder.
const MAX_INCREMENT_WAIT: Duration = Duration::from_secs(1);
/// Bounds the reads of a row that keeps changing under granted locks.
const MAX_BASE_READ_COUNT: u32 = 3;

/// The part of a commit that the log leader validates in place of lock owners.
#[derive(Default)]
pub(super) struct LockFreeState {
    pub conditions: Conditions,
    /// The commit's last cached reads stand for locks.
    version_read_count: usize,
    /// Present if the commit waits for conflicting marks.
    wait_deadline: Option<Instant>,
    base_read_count: u32,
}

impl LockFreeState {
    /// Removes from `validation` the locks that become conditions, and adds the reads that those need.
    pub fn take_conditions(&mut self, client: &Client, validation: &mut Validation) -> Result<()> {
        let locks = &mut self.conditions.locks;
        for increment in &validation.increments {
            locks.push(build_row_lock(increment.table, &increment.key, LockMode::Increment));
        }
        // Any other condition would fail after the wait if the holder writes the row, so it is not worth one.
        let timeout = validation.increments.iter().map(|increment| increment.lock_timeout).min();
        self.wait_deadline = timeout.map(|timeout| Instant::now() + timeout.min(MAX_INCREMENT_WAIT));
        if !client.get_row_cache_writer()?.cache.are_commits_lock_free() {
            return Ok(());
        }
        let is_condition = |DeferredLock { target, .. }: &mut DeferredLock| {
            use LockMode::{ForNoKeyUpdate, ForUpdate, KeyShare, NoKeyUpdate, Share, Update};
            matches!(target.mode, KeyShare | Share | ForNoKeyUpdate | NoKeyUpdate | ForUpdate | Update)
                && is_marked_table(target.table)
        };
        for DeferredLock { target, valid_lsn, .. } in validation.locks.extract_if(.., is_condition) {
            // The lock that an announcement repeats has a mark or a condition of its own.
            let Some(valid_lsn) = valid_lsn else { continue };
            let lock = build_row_lock(target.table, &target.key, target.mode);
            locks.push(lock);
            if lock.mode != LockMode::KeyShare {
                let read =
                    CachedRead { table: lock.table, key_hash: lock.key_hash, columns: ColumnMask::ALL, valid_lsn };
                validation.reads.rows.push(read);
                self.version_read_count += 1;
            }
        }
        Ok(())
    }

    /// Keeps later speculations from failing as the commit with `conditions` and `reads` has.
    pub fn record_conflicts(
        &self,
        client: &Client,
        conditions: &Conditions,
        reads: Option<CachedReads>,
        error: &Error,
    ) {
        let (Some(reads), Some(cache)) = (reads, client.0.row_cache.clone()) else { return };
        if Verdict::from_error(error) == Some(Verdict::RowMarked) {
            // The leader does not say which row is marked.
            let locks = conditions.locks.iter().filter(|lock| lock.mode != LockMode::Increment);
            return locks.for_each(|lock| cache.record_conflict(lock.key_hash, Conflict::for_lock(lock.mode)));
        }
        let (client, read_count) = (client.clone(), reads.rows.len() - self.version_read_count);
        tokio::spawn(async move {
            let (reads, version_reads) = reads.rows.split_at(read_count);
            // A row that is locked at once cannot change, so its earlier read needs no conflict of its own.
            client.fetch_read_position().await.is_ok()
                && cache.validate_reads_as(version_reads, Conflict::Lock)
                && cache.validate_reads(reads)
        });
    }

    pub fn get_max_wait_ms(&self) -> u32 {
        let remaining = self.wait_deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        MAX_MARK_WAIT_MS.min(remaining.unwrap_or_default().as_millis() as u32)
    }
}

pub(super) fn build_increment(increment: DeferredIncrement, writes: &WriteBatch) -> Result<Increment> {
    let DeferredIncrement { table, key, valid_lsn, changes, .. } = increment;
    match writes.iter().position(|write| write.table == table && write.key == key) {
        Some(write_index) => Ok(Increment { write_index: write_index as u32, valid_lsn, changes }),
        None => Err(error!(Internal, "an increment of key {key:?} in table {table} has no write")),
    }
}

/// Applies each increment whose base is not known to be the newest at or above `min_lsn` to the version at `lsn`.
async fn read_increment_bases(client: &Client, commit: &mut Commit, min_lsn: Lsn, lsn: Lsn) -> Result<()> {
    let Commit { validation_set: Some(validation_set), writes, .. } = commit else { return Ok(()) };
    let increments = validation_set.increments.iter_mut().filter(|increment| increment.valid_lsn < min_lsn.min(lsn));
    let old_writes = &writes.clone();
    let reads = increments.map(|increment| async move {
        let write = increment.get_write(old_writes)?;
        let keys = [old_writes.as_bytes().slice_ref(write.key)];
        let version = client.read_rows(write.table, &keys, lsn).await?.remove(0);
        let build_error = || error!(SerializationFailure, "an incremented row of table {} was deleted", write.table);
        Ok::<_, Error>((increment, version.ok_or_else(build_error)?))
    });
    for (increment, version) in try_join_all(reads).await? {
        *writes = increment.rebase_write(writes, version.lsn, &version.row)?;
        increment.valid_lsn = lsn;
    }
    Ok(())
}

/// Reads the incremented rows that have changed since so long ago that the log leader may lack their newest version.
pub(super) async fn refresh_old_bases(client: &Client, commit: &mut Commit) -> Result<()> {
    let floor = client.0.session.mark_registry.get_increment_floor();
    let Some(cache) = &client.0.row_cache else { return Ok(()) };
    let position = cache.cache.get_position();
    // A row that is unchanged at the cache's position needs no version at the leader.
    let mut increments = commit.validation_set.iter().flat_map(|validation_set| &validation_set.increments);
    if increments.any(|increment| increment.valid_lsn < floor.min(position)) {
        Box::pin(read_increment_bases(client, commit, floor, position)).await?;
    }
    Ok(())
}

/// Returns whether their owners have confirmed that no transaction locks a row that `commit` increments.
async fn are_increments_unlocked(client: &Client, commit: &Commit) -> Result<bool> {
    let build_probe = |increment: &Increment| {
        let write = increment.get_write(&commit.writes)?;
        let key = commit.writes.as_bytes().slice_ref(write.key);
        Ok(LockTarget { table: write.table, key, mode: LockMode::HolderProbe, returns_row: false })
    };
    let increments = commit.validation_set.iter().flat_map(|validation_set| &validation_set.increments);
    let probes = increments.map(build_probe).collect::<Result<Vec<_>>>()?;
    // A transaction that has made a lock request cannot restart, so the probes get their own.
    let mut channel = Channel::new(client.clone(), client.0.runtime.clone());
    let call = channel.get_or_begin_transaction().1.create_lock_call(client, 1, &probes);
    let timeout = Duration::from_millis(MAX_MARK_WAIT_MS.into());
    Ok(matches!(tokio::time::timeout(timeout, call.request_grant(&probes, WaitPolicy::NoWait)).await, Ok(Ok(_))))
}

impl OpenTransaction {
    /// Returns why the leader has aborted the commit, if its writes are still valid and it has lost nothing with the abort. The
    /// transaction then continues under its slot's next id.
    pub(super) fn try_restart(&mut self, client: &Client, commit: &mut Commit, error: &Error) -> Option<Verdict> {
        let verdict = Verdict::from_error(error).filter(|verdict| match verdict {
            Verdict::RowMarked => self.lock_free.get_max_wait_ms() > 0,
            Verdict::RowMissing => self.lock_free.base_read_count < MAX_BASE_READ_COUNT,
            Verdict::Disabled => false,
        })?;
        if self.last_request_number > 0 || !self.requested_shards.is_empty() || commit.intent_count > 0 {
            return None;
        }
        self.id.sequence = client.0.session.begin_transaction(&mut self.slot).sequence;
        (commit.transaction, self.is_submitted) = (self.id, false);
        Some(verdict)
    }
}

impl Channel {
    /// Must follow `try_restart`.
    pub(super) async fn prepare_resubmission(
        &mut self,
        request: &mut SubmitConditional,
        verdict: Verdict,
    ) -> Result<()> {
        let (client, transaction) = self.get_or_begin_transaction();
        if verdict == Verdict::RowMissing {
            transaction.lock_free.base_read_count += 1;
            let lsn = client.fetch_read_position().await?.lsn;
            read_increment_bases(client, &mut request.commit, lsn, lsn).await?;
        } else if are_increments_unlocked(client, &request.commit).await? {
            // A mark outlasts a rollback to a savepoint, and covers skipped rows and hash collisions. Only a lock is worth a wait.
            transaction.lock_free.wait_deadline = None;
        }
        Ok(())
    }
}
