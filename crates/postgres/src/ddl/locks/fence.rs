//! Orders DDL against the writers and the DDL of other nodes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use pgrx::pg_sys::{self, FormData_pg_class, Oid};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::record::CatalogChange;
use waterline_types::{ErrorKind, TableId};

use crate::access::executor::{StatementKind, get_statement_kind};
use crate::access::relation::get_storage_id;
use crate::ddl::locks::missed;
use crate::ddl::publish::capture;
use crate::ddl::{locks, peers, statements};
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction::catalog::store::{self, LOCKS};
use crate::transaction::catalog::{OpenRelation, get_form, has_new_storage, to_string};
use crate::transaction::waits::missed_locks;
use crate::transaction::{self, snapshot};

const FIRST_QUEUE_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(20);

/// The first component of a key in `LOCKS`.
pub enum LockKind {
    Relation,
    Statistics,
    Advisory,
    Table,
    Liveness,
    IndexCreation,
    DatabaseName,
    ConcurrentStatement,
    ReferencedByDetach,
    WorkerTerm,
}

/// The tables whose writers the current transaction has excluded.
static FENCED_TABLES: BackendLocal<RefCell<BTreeSet<TableId>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

/// Must run when a transaction or subtransaction releases its locks.
pub fn clear_fenced_tables() {
    FENCED_TABLES.borrow_mut().clear();
    missed::clear_stored_locks();
}

pub fn get_wait_policy() -> WaitPolicy {
    settings::get_lock_timeout().map_or(WaitPolicy::Block, WaitPolicy::Timeout)
}

/// Locks `keys` of `LOCKS`. Returns false if `wait_policy` or `missed_locks::should_cancel_wait` has ended a wait.
pub fn try_lock_keys(keys: &[Bytes], mode: LockMode, wait_policy: WaitPolicy) -> bool {
    let request_locks =
        || match transaction::try_with(|storage| block_on(storage.lock_many(LOCKS, keys, mode, wait_policy, false))) {
            Err(error) if error.kind == ErrorKind::Canceled && missed_locks::is_wait_canceled() => false,
            Err(error) if error.kind != ErrorKind::LockNotAvailable => transaction::raise_storage_error(error),
            result => result.is_ok(),
        };
    request_locks()
        || wait_policy == WaitPolicy::NoWait && {
            // A key's owner may not have applied the commit of the last holder.
            transaction::with(|storage| block_on(storage.fetch_read_position()));
            request_locks()
        }
}

#[cold]
pub unsafe fn raise_lock_refusal(relation: Oid, wait_policy: WaitPolicy) -> ! {
    let message = match pg_sys::get_rel_name(relation).as_ref() {
        _ if wait_policy != WaitPolicy::NoWait => "canceling statement due to lock timeout".to_owned(),
        Some(name) => format!("could not obtain lock on relation \"{}\"", to_string(name)),
        None => "could not obtain lock on a relation".to_owned(),
    };
    Report::new("55P03", message).raise()
}

/// Queues the statements of all nodes that take conflicting locks of DDL on one relation, before any holds it locally.
/// The head of that queue may wait for the current transaction, if `holds_locks` is set. The statement then leaves the
/// queue, and PostgreSQL's own lock queue orders the two.
pub unsafe fn lock_relation(oid: Oid, kind: LockKind, mode: LockMode, wait_policy: WaitPolicy, holds_locks: bool) {
    let keys = [store::encode_key(&[kind as i64, oid.to_u32().into()])];
    let mut remaining = match wait_policy {
        WaitPolicy::Block => Duration::MAX,
        WaitPolicy::Timeout(timeout) => timeout,
        _ => Duration::ZERO,
    };
    // The attempts grow, because the deadlock detector sees only a long wait.
    let mut attempt_timeout = FIRST_QUEUE_ATTEMPT_TIMEOUT;
    loop {
        let is_last_attempt = !holds_locks || remaining <= attempt_timeout;
        let attempt_policy = match wait_policy {
            WaitPolicy::Timeout(_) if is_last_attempt => WaitPolicy::Timeout(remaining),
            _ if is_last_attempt => wait_policy,
            _ => WaitPolicy::Timeout(attempt_timeout),
        };
        if try_lock_keys(&keys, mode, attempt_policy) || holds_locks && may_block_queued_statement(oid) {
            return;
        } else if is_last_attempt {
            raise_lock_refusal(oid, wait_policy);
        }
        remaining -= attempt_timeout;
        attempt_timeout *= 2;
    }
}

/// Returns whether DDL on this node waits for the current transaction, or may do so for `oid` after its current wait.
unsafe fn may_block_queued_statement(oid: Oid) -> bool {
    let holds_lock = pg_sys::CheckRelationOidLockedByMe(oid, pg_sys::AccessShareLock as i32, true);
    locks::list_ddl_waiters().into_iter().any(|(pid, relation)| {
        holds_lock && relation != oid || locks::get_blocking_pids(pid).contains(&{ pg_sys::MyProcPid })
    })
}

/// Must run before `relation` is scanned. If the scan is part of DDL that excludes writers, excludes them on all
/// nodes and returns true; the caller must then read at a new position.
#[inline]
pub unsafe fn fence_writers(relation: pg_sys::Relation) -> bool {
    missed::check_relation_lock(relation, pg_sys::AccessShareLock);
    (statements::is_running_ddl() || statements::is_maintenance()) && fence_scanned_relation(relation)
}

#[cold]
unsafe fn fence_scanned_relation(relation: pg_sys::Relation) -> bool {
    let is_locked = |oid, mode: u32| pg_sys::CheckRelationOidLockedByMe(oid, mode as i32, true);
    let table = get_storage_id(relation);
    let is_past_query = settings::get_read_lsn().is_some() && get_statement_kind() != StatementKind::Utility;
    if has_new_storage(relation) || !(*relation).rd_index.is_null() || is_past_query {
        return false;
    }
    if is_locked((*relation).rd_id, pg_sys::ShareLock) {
        if !FENCED_TABLES.borrow().contains(&table) {
            acquire_cluster_locks();
        }
        return true;
    }
    if statements::is_maintenance() {
        // ANALYZE of a partitioned table scans only its partitions.
        let tables = statements::partitions::iter_ancestors((*relation).rd_id).chain([(*relation).rd_id]);
        for oid in tables.filter(|&oid| is_locked(oid, pg_sys::ShareUpdateExclusiveLock)) {
            crate::ddl::statistics::begin_analysis(OpenRelation::open(oid, pg_sys::NoLock).0);
        }
    }
    false
}

/// Extends the DDL locks that this backend holds to the whole cluster.
pub unsafe fn acquire_cluster_locks() {
    acquire_cluster_locks_with(get_wait_policy());
}

pub unsafe fn acquire_cluster_locks_with(wait_policy: WaitPolicy) {
    let timeout = if wait_policy == WaitPolicy::NoWait { Some(Duration::ZERO) } else { settings::get_lock_timeout() };
    let cluster_locks = locks::list_cluster_locks();
    if !cluster_locks.is_empty() {
        transaction::wait_for_deferred_commits();
    }
    if peers::acquire_locks_within(&cluster_locks, timeout) {
        snapshot::discard_position();
        locks::count_cluster_lock();
    }
    missed::store_ddl_locks(&cluster_locks, wait_policy);
    let writer_locks = cluster_locks.iter().filter(|lock| lock.excludes_writers());
    let tables = writer_locks.filter_map(|lock| find_committed_storage(lock.get_relation_oid()?.into()));
    let new_tables: BTreeSet<_> = tables.filter(|table| !FENCED_TABLES.borrow().contains(table)).collect();
    if new_tables.is_empty() {
        return;
    }
    // The lock stops the writers of a node that has yet to learn that it was skipped, and the precondition catches those
    // that take no row lock. The other nodes have no writers left, and may still lock rows.
    let locking_nodes = peers::list_locking_nodes();
    transaction::with(|storage| {
        block_on(storage.lock_tables(new_tables.iter().copied().collect(), locking_nodes))?;
        let lsn = storage.get_newest_known_lsn();
        new_tables.iter().for_each(|&table| storage.add_catalog_change(CatalogChange::RequireUnwritten(table, lsn)));
        Ok(())
    });
    snapshot::discard_position();
    FENCED_TABLES.borrow_mut().extend(new_tables);
}

/// Returns the storage in which other transactions write the table `oid`, even if this one has replaced or dropped it.
unsafe fn find_committed_storage(oid: Oid) -> Option<TableId> {
    let get_table_id = |class: &FormData_pg_class| {
        let is_table = matches!(class.relkind as u8, pg_sys::RELKIND_RELATION | pg_sys::RELKIND_MATVIEW);
        (is_table && class.relam != pg_sys::HEAP_TABLE_AM_OID).then(|| TableId(class.relfilenode.into()))
    };
    match OpenRelation::try_open(oid, pg_sys::NoLock) {
        Some(relation) if !has_new_storage(relation.0) => get_table_id(relation.get_class()),
        _ => get_table_id(get_form(capture::find_replaced_class_row(oid)?)),
    }
}
