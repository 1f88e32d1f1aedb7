//! Moves a small transaction from one process to another between two of its statements. Its `Channel` stays the same.
//!
//! The previous state of a suspended transaction outlasts its next statement, so that statement may speculate: after a failure it
//! releases its own locks, and runs again from that state.
//!
//! **Invariant.** A resumed transaction differs from the suspended one only in caches, and in what snapshots from before the
//! suspension would need. `can_suspend` names every field, so a new one must be classified there.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, Result, TableId};

use super::Transaction;
use super::exclusive_locks::ExclusiveLocks;
use super::locks::HeldLock;
use super::mode::Mode;
use crate::Storage;
use crate::request::Request;
use crate::write_set::WriteSetImage;

/// Of the writes and the locked rows. Each statement copies them twice.
const MAX_SUSPENDED_BYTES: usize = 32 * 1024;
/// The size of a lock besides its key and its row.
const LOCK_OVERHEAD_BYTES: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SuspendedTransaction {
    /// Must be raised above the requests of a failed speculation.
    pub request_number: u32,
    /// A `State` in postcard.
    state: Bytes,
}

type HeldLocks = Vec<((TableId, Bytes), HeldLock)>;

#[derive(Serialize, Deserialize)]
struct State {
    writes: WriteSetImage,
    held_locks: HeldLocks,
    exclusive_locks: ExclusiveLocks,
    row_lock_count: u64,
    catalog_lsn: Option<Lsn>,
    newest_known_lsn: Lsn,
}

impl<S: Storage> Transaction<S> {
    /// Like `begin_speculation`, for statements after which the transaction continues. They use no increment and no hand-over,
    /// since only a commit validates those.
    pub fn begin_statement_speculation(&mut self) -> Option<(Lsn, Lsn)> {
        self.is_statement_speculation = true;
        self.begin_speculation()
    }

    /// The caller must have no open scan. Its savepoints stay valid.
    pub fn can_suspend(&self) -> bool {
        let Self {
            // These move.
            writes,
            held_locks,
            exclusive_locks,
            request_number: _,
            row_lock_count: _,
            catalog_lsn: _,
            newest_known_lsn: _,
            // These must be empty, or part of the validation.
            mode,
            pending_checks,
            started_attempt,
            violation,
            lock_upgrades,
            has_provisional_locks,
            provisional_slots: _,
            repeatable_insert_lsn,
            new_tables,
            catalog_changes,
            attachments,
            bulk_options: _,
            serializable_reads,
            // These serve the snapshots and the speculation of the last statement.
            replaced_versions: _,
            unique_indexes: _,
            closed_cursors: _,
            closed_shared_scans: _,
            cache_miss_count: _,
            version_read: _,
            min_snapshot_lsn: _,
            is_statement_speculation: _,
            has_unconfirmed_locks: _,
            // Caches.
            locked_versions: _,
            hidden_keys: _,
            prefetched_range: _,
            first_reply: _,
            // These belong to the process.
            storage: _,
            check_count: _,
            passed_check_count: _,
            failed_check_number: _,
            check_wait_policy: _,
            early_values: _,
            lock_wait_count: _,
            wait_positions: _,
            hand_over_backoffs: _,
            increment_backoffs: _,
        } = self;
        let count_bytes = |((_, key), lock): (&(TableId, Bytes), &HeldLock)| {
            key.len() + lock.version.as_ref().map_or(0, |version| version.row.len())
        };
        let overhead_bytes = (held_locks.len() + exclusive_locks.get_key_count()) * LOCK_OVERHEAD_BYTES;
        (matches!(mode, Mode::Cached(_)) || matches!(mode, Mode::Pessimistic) && pending_checks.is_empty())
            && started_attempt.is_none()
            && violation.is_none()
            && lock_upgrades.is_none()
            && !has_provisional_locks
            && repeatable_insert_lsn.is_none()
            && new_tables.is_empty()
            && catalog_changes.is_empty()
            && attachments.items.is_empty()
            && !self.may_send_files()
            && serializable_reads.is_none()
            && (MAX_SUSPENDED_BYTES.checked_sub(overhead_bytes))
                .and_then(|free_bytes| free_bytes.checked_sub(held_locks.iter().map(count_bytes).sum()))
                .is_some_and(|free_bytes| !writes.exceeds_byte_count(free_bytes))
    }

    /// Requires `can_suspend`, and leaves this value ready for another transaction. If a request is returned, the state and the
    /// results of the speculation are valid only once that has succeeded.
    pub fn suspend(&mut self) -> (SuspendedTransaction, Option<Request>) {
        let needs_validation = matches!(&self.mode, Mode::Cached(validation) if !validation.reads.rows.is_empty()
            || self.has_deferred_locks() || self.has_pending_checks() || self.has_unconfirmed_locks);
        let request = needs_validation.then(|| self.take_validation_request());
        let state = State {
            writes: self.writes.create_image(),
            held_locks: self.held_locks.drain().collect(),
            exclusive_locks: std::mem::take(&mut self.exclusive_locks),
            row_lock_count: self.row_lock_count,
            catalog_lsn: self.catalog_lsn,
            newest_known_lsn: self.newest_known_lsn,
        };
        let state = postcard::to_extend(&state, Vec::with_capacity(1000)).expect("a vector accepts any state").into();
        let suspended = SuspendedTransaction { request_number: self.request_number, state };
        self.abandon();
        (suspended, request)
    }

    /// Leaves the transaction to the holder of its suspended state.
    pub fn abandon(&mut self) {
        self.reset_state();
        self.storage.end_reads();
    }

    /// The previous transaction must have ended.
    pub fn resume(&mut self, suspended: &SuspendedTransaction) -> Result<()> {
        let state: State = postcard::from_bytes(&suspended.state)?;
        self.writes.restore_image(state.writes);
        self.held_locks.extend(state.held_locks);
        self.exclusive_locks = state.exclusive_locks;
        self.request_number = suspended.request_number;
        self.row_lock_count = state.row_lock_count;
        self.catalog_lsn = state.catalog_lsn;
        self.observe_lsn(state.newest_known_lsn);
        Ok(())
    }
}
