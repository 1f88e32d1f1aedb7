//! Makes ACCESS EXCLUSIVE locks block the readers of a node that does not hold them.
//!
//! The holder also locks a key for each table in storage, and shares one key with all other holders. A node that may have
//! missed a lock has its readers probe those keys, until its launcher finds the shared key free. A node may have missed one
//! - when it starts. It registers first, so a holder that locks the shared key later finds it in the registry;
//! - when it has missed a change. A holder commits one if a registered node lacks its locks;
//! - when a session that held another node's locks has exited.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_client::gateway::block_on;
use waterline_client::{LockMode, WaitPolicy};
use waterline_types::{ErrorKind, Result, TableId};

use super::fence::{LockKind, get_wait_policy};
use crate::ddl::catalog::store::{self, LOCKS};
use crate::ddl::peers;
use crate::ddl::shared::get_state;
use crate::error::Report;
use crate::local::BackendLocal;
use crate::{ffi, parallel, relation, speculation, table, transaction};

/// All zeros is the initial state, in which locks may have been missed.
pub struct MissedLocks {
    /// Counts the events after which the node may lack a lock.
    event_count: AtomicU64,
    /// Exceeds `event_count` once the transactions that held locks at the last event have ended.
    cleared_count: AtomicU64,
}

/// The tables whose readers the current transaction has excluded.
static LOCKED_TABLES: BackendLocal<RefCell<BTreeSet<TableId>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));
/// The start of a client's message, and the tables that have been probed since.
static PROBED_TABLES: BackendLocal<RefCell<(pg_sys::TimestampTz, BTreeSet<TableId>)>> =
    BackendLocal::new(RefCell::new((0, BTreeSet::new())));

fn encode_table_key(table: TableId) -> Bytes {
    store::encode_key(&[LockKind::Readers as i64, table.0.into()])
}

fn encode_shared_key() -> Bytes {
    store::encode_key(&[LockKind::Readers as i64, -1])
}

impl MissedLocks {
    pub fn record_event(&self) {
        self.event_count.fetch_add(1, SeqCst);
    }

    #[inline]
    fn is_cleared(&self) -> bool {
        self.cleared_count.load(SeqCst) > self.event_count.load(SeqCst)
    }

    /// Ends the probing if no transaction holds an ACCESS EXCLUSIVE lock. The node must be registered.
    pub unsafe fn try_clear(&self) -> Result<()> {
        if self.is_cleared() {
            return Ok(());
        }
        let event_count = self.event_count.load(SeqCst);
        let result = store::try_run_separately(|storage| {
            block_on(storage.lock(LOCKS, &encode_shared_key(), LockMode::Update, WaitPolicy::NoWait, false))?;
            block_on(storage.rollback())
        });
        match result {
            Ok(()) => self.cleared_count.store(event_count + 1, SeqCst),
            Err(error) if error.kind == ErrorKind::LockNotAvailable => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

pub(super) fn clear_locked_tables() {
    LOCKED_TABLES.borrow_mut().clear();
}

/// Must run once the reachable nodes hold ACCESS EXCLUSIVE locks on `tables`.
pub(super) unsafe fn exclude_readers(tables: impl Iterator<Item = TableId>) {
    let new_tables: Vec<_> = tables.filter(|table| !LOCKED_TABLES.borrow().contains(table)).collect();
    if new_tables.is_empty() {
        return;
    }
    let keys: Vec<_> = new_tables.iter().copied().map(encode_table_key).collect();
    transaction::with(|storage| {
        block_on(storage.lock(LOCKS, &encode_shared_key(), LockMode::Share, WaitPolicy::Block, false))?;
        // Only this mode conflicts with a probe.
        block_on(storage.lock_many(LOCKS, &keys, LockMode::InsertOrDelete, get_wait_policy(), false))
    });
    peers::invalidate_skipped_nodes();
    LOCKED_TABLES.borrow_mut().extend(new_tables);
}

#[inline]
pub fn may_have_missed_locks() -> bool {
    !get_state().missed_locks.is_cleared()
}

/// Must run before `relation` is read. Waits for a lock that the node has missed, and then fails, because the statement's
/// snapshot and plan are from before the wait.
#[inline]
pub unsafe fn check_missed_locks(relation: pg_sys::Relation) {
    if may_have_missed_locks() && pg_sys::IsUnderPostmaster && !parallel::is_worker() {
        probe_table(relation);
    }
}

/// Must run when a query starts, because it may use a table without scanning it, as the check of a duplicate key does.
#[inline]
pub unsafe fn check_query_locks(statement: &pg_sys::PlannedStmt) {
    if may_have_missed_locks() {
        probe_query_tables(statement);
    }
}

#[cold]
unsafe fn probe_query_tables(statement: &pg_sys::PlannedStmt) {
    let entries = ffi::iter_pointers::<pg_sys::RangeTblEntry>(statement.rtable).map(|entry| &*entry);
    for entry in entries.filter(|entry| entry.rtekind == pg_sys::RTEKind::RTE_RELATION) {
        let table = relation::open_relation(entry.relid);
        if relation::is_stored(table.as_ptr()) {
            check_missed_locks(table.as_ptr());
        }
    }
}

#[cold]
unsafe fn probe_table(relation: pg_sys::Relation) {
    let (table, start_time) = (relation::get_storage_id(relation), pg_sys::GetCurrentStatementStartTimestamp());
    if PROBED_TABLES.borrow().0 != start_time {
        PROBED_TABLES.replace((start_time, BTreeSet::new()));
    }
    if PROBED_TABLES.borrow().1.contains(&table) {
        return;
    }
    speculation::validate();
    let key = encode_table_key(table);
    match transaction::try_with(|storage| {
        block_on(storage.lock(LOCKS, &key, LockMode::Probe, WaitPolicy::NoWait, false))
    }) {
        Ok(_) => _ = PROBED_TABLES.borrow_mut().1.insert(table),
        Err(error) if error.kind == ErrorKind::LockNotAvailable => {
            table::lock_key(LOCKS, &key, LockMode::Probe, false);
            let name = ffi::get_relation_name(relation).to_string_lossy();
            Report::new("40001", format!("relation \"{name}\" was locked while this compute node was unreachable"))
                .raise();
        }
        Err(error) => transaction::raise_storage_error(error),
    }
}
