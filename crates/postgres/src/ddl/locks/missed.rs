//! Makes a table lock conflict with the locks of a node that does not hold it.
//!
//! Each relation has a key in storage, and the modes of row locks conflict as those of table locks do. The locks of DDL are
//! always taken on that key, after the reachable nodes have granted them. The locks of DML are taken there only on a node that
//! may have missed one, until its launcher finds free the key that all locks against DML share. A node may have missed one
//! - when it starts. It registers first, so a holder that locks the shared key later finds it in the registry;
//! - when it has missed a change. A holder commits one if a registered node lacks its locks;
//! - when a session that held another node's locks has exited.
//!
//! A transaction that held a lock of DML only locally when its node was skipped cannot commit.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::{ErrorKind, Result};

use super::fence::{LockKind, get_wait_policy, raise_lock_refusal, try_lock_keys};
use super::{HeldLock, list_dml_locks};
use crate::ddl::peers::{self, peer_session};
use crate::pg::error::Report;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::freshness;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::store::{self, LOCKS};
use crate::transaction::waits::missed_locks::{WaitScope, is_wait_canceled};
use crate::transaction::{self, lock_releases, parallel, snapshot};

/// All zeros is the initial state, in which locks may have been missed.
pub struct MissedLocks {
    /// Counts the events after which the node may lack a lock.
    event_count: AtomicU64,
    /// Exceeds `event_count` once the transactions that held locks at the last event have ended.
    cleared_count: AtomicU64,
}

/// The locks that the current transaction has requested from storage.
static STORED_LOCKS: BackendLocal<RefCell<BTreeSet<HeldLock>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

fn encode_shared_key() -> Bytes {
    store::encode_key(&[LockKind::Table as i64, -1])
}

/// Returns the keys and modes that stand for a relation lock. No row lock mode conflicts with itself and not with
/// `Increment`, so SHARE UPDATE EXCLUSIVE needs a second key.
fn list_storage_locks(lock: &HeldLock) -> impl Iterator<Item = (LockMode, Bytes)> {
    let (database, oid, ..) = lock.fields;
    let encode_key =
        move |key_index| store::encode_key(&[LockKind::Table as i64, database.into(), oid.into(), key_index]);
    let mode = match lock.mode {
        pg_sys::AccessShareLock => LockMode::Probe,
        pg_sys::RowShareLock => LockMode::KeyShare,
        pg_sys::RowExclusiveLock | pg_sys::ShareUpdateExclusiveLock => LockMode::Increment,
        pg_sys::ShareLock => LockMode::Share,
        pg_sys::ShareRowExclusiveLock => LockMode::NoKeyUpdate,
        pg_sys::ExclusiveLock => LockMode::Update,
        _ => LockMode::InsertOrDelete,
    };
    let second_lock = (lock.mode == pg_sys::ShareUpdateExclusiveLock).then(|| (LockMode::Update, encode_key(1)));
    [(mode, encode_key(0))].into_iter().chain(second_lock)
}

impl MissedLocks {
    pub fn record_event(&self) {
        self.event_count.fetch_add(1, SeqCst);
        transaction::block_locks::get_table().begin_lock_generation();
    }

    #[inline]
    pub fn is_cleared(&self) -> bool {
        self.cleared_count.load(SeqCst) > self.event_count.load(SeqCst)
    }

    /// Returns whether the node has taken every lock of DML in storage since it started.
    pub fn has_stored_all_locks(&self) -> bool {
        self.cleared_count.load(SeqCst) == 0
    }

    /// Makes the locks of DML local again if no transaction holds a lock that conflicts with one. The node must be registered.
    pub unsafe fn try_clear(&self) -> Result<()> {
        if self.is_cleared() {
            return Ok(());
        }
        let event_count = self.event_count.load(SeqCst);
        let result = store::try_run_separately(|storage| {
            block_on(storage.lock(LOCKS, &encode_shared_key(), LockMode::Update, WaitPolicy::NoWait, false))?;
            block_on(storage.rollback())?;
            block_on(storage.fetch_read_position())
        });
        match result {
            // The node must first apply what the last holder committed.
            Ok(position) if position.schema_lsn > get_state().freshness.get_synchronized_lsn() => {}
            Ok(_) => {
                lock_releases::record_release();
                self.cleared_count.store(event_count + 1, SeqCst);
            }
            Err(error) if error.kind == ErrorKind::LockNotAvailable => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

pub(super) fn clear_stored_locks() {
    STORED_LOCKS.borrow_mut().clear();
}

unsafe fn list_new_locks(locks: impl IntoIterator<Item = HeldLock>) -> Vec<HeldLock> {
    let is_new = |lock: &HeldLock| lock.get_relation_oid().is_some() && !STORED_LOCKS.borrow().contains(lock);
    locks.into_iter().filter(|lock| is_new(lock) && lock.is_visible_to_peers()).collect()
}

/// Returns false if `wait_policy` or `should_cancel_wait` has ended a wait.
fn try_store_locks(locks: &[HeldLock], wait_policy: WaitPolicy) -> bool {
    let mut targets: Vec<_> = locks.iter().flat_map(list_storage_locks).collect();
    targets.sort_unstable_by(|left, right| right.cmp(left));
    targets.dedup();
    let is_granted = targets.chunk_by(|left, right| left.0 == right.0).all(|group| {
        let keys: Vec<_> = group.iter().map(|(_, key)| key.clone()).collect();
        try_lock_keys(&keys, group[0].0, wait_policy)
    });
    if is_granted {
        STORED_LOCKS.borrow_mut().extend(locks);
    }
    is_granted
}

unsafe fn store_locks(locks: &[HeldLock], wait_policy: WaitPolicy) {
    if !try_store_locks(locks, wait_policy) && !is_wait_canceled() {
        // The refusal does not say which of several relations it is for.
        let relation = if let [lock] = locks { lock.get_relation_oid() } else { None };
        raise_lock_refusal(relation.unwrap_or(0).into(), wait_policy);
    }
}

/// Must run once the reachable nodes hold `locks`.
pub(super) unsafe fn store_ddl_locks(locks: &[HeldLock], wait_policy: WaitPolicy) {
    let locks = list_new_locks(locks.iter().copied());
    let has_excluded_writers = STORED_LOCKS.borrow().iter().any(HeldLock::excludes_writers);
    let excludes_writers = locks.iter().any(HeldLock::excludes_writers);
    if excludes_writers {
        // This precedes the locks in storage, for which a transaction of such a node would wait while it holds its local lock.
        peers::add_returned_nodes(match wait_policy {
            WaitPolicy::Block => Duration::MAX,
            WaitPolicy::Timeout(timeout) => timeout,
            _ => Duration::ZERO,
        });
    }
    store_locks(&locks, wait_policy);
    if !excludes_writers {
        return;
    }
    let key = encode_shared_key();
    transaction::with(|storage| block_on(storage.lock(LOCKS, &key, LockMode::Share, WaitPolicy::Block, false)));
    // Once a skipped node knows of one lock, it takes all locks in storage until this transaction ends.
    if peers::invalidate_skipped_nodes() && !has_excluded_writers {
        freshness::wait_for_lease_expiry(&peers::list_locking_nodes());
    }
}

#[inline]
fn may_have_missed_locks() -> bool {
    !get_state().missed_locks.is_cleared()
}

/// Waits for a lock that the node has missed, and then fails, because the statement's snapshot and plan are from before
/// the wait.
#[cold]
unsafe fn store_dml_locks(locks: impl IntoIterator<Item = HeldLock>, wait_policy: WaitPolicy) {
    if !pg_sys::IsUnderPostmaster || parallel::is_worker() || peer_session::is_serving() {
        return;
    }
    let locks = list_new_locks(locks);
    if locks.is_empty() {
        return;
    }
    prepare_side_effect(SideEffect::Unrepeatable);
    if !try_store_locks(&locks, WaitPolicy::NoWait) {
        let scope = WaitScope::enter();
        store_locks(&locks, wait_policy);
        drop(scope);
        pgrx::check_for_interrupts!();
        Report::new("40001", "a relation of the statement was locked while this compute node was unreachable").raise();
    }
    // A holder may have committed just before the request. This fails if its schema change needs one of `locks`.
    snapshot::fetch_newest_lsn();
}

/// Must run before `relation` is read or written, since it need not be in a query's range table.
#[inline]
pub unsafe fn check_relation_lock(relation: pg_sys::Relation, mode: u32) {
    if may_have_missed_locks() {
        store_dml_locks([HeldLock::for_relation((*relation).rd_id, mode)], get_wait_policy());
    }
}

/// Must run when a query starts.
#[inline]
pub unsafe fn check_query_locks(statement: &pg_sys::PlannedStmt) {
    if may_have_missed_locks() {
        let entries = ffi::iter_pointers::<pg_sys::RangeTblEntry>(statement.rtable).map(|entry| &*entry);
        let get_lock = |entry: &pg_sys::RangeTblEntry| {
            let mode = (entry.rellockmode as u32).min(pg_sys::RowExclusiveLock);
            (mode != pg_sys::NoLock).then(|| HeldLock::for_relation(entry.relid, mode))
        };
        store_dml_locks(entries.filter_map(get_lock), get_wait_policy());
    }
}

/// Must run after a utility statement that locks relations.
pub unsafe fn check_held_locks(wait_policy: WaitPolicy) {
    if may_have_missed_locks() {
        store_dml_locks(list_dml_locks(), wait_policy);
    }
}

/// Must run before a commit. The log makes this check too, but never sees a transaction that has only read.
#[inline]
pub unsafe fn check_locks_were_kept() {
    if let Some(lsn) = freshness::find_missed_change()
        && pg_sys::IsTransactionBlock()
        && !peer_session::is_serving()
        && list_dml_locks().iter().any(|lock| lock.get_relation_oid().is_some() && lock.is_visible_to_peers())
    {
        let message = format!("this compute node missed the table lock or schema change at LSN {lsn}");
        Report::new("40001", message).raise();
    }
}
