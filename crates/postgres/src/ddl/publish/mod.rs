//! Adds a transaction's catalog changes to its storage commit.
//!
//! The transaction locks the head of the history and waits until this node has applied all earlier entries. An entry
//! that conflicts with it blocks on its locks or rows, which fails it with 40001. So the local PostgreSQL validates
//! concurrent DDL of different nodes as it validates that of its own sessions.

pub mod builtin_objects;
pub mod capture;
pub mod descriptors;
mod head_lock;
pub mod local_objects;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_types::record::CatalogChange;
use waterline_types::{Lsn, error};

use self::capture::{CapturedCatalog, RowState};
use crate::ddl::apply::updates_in_place::{self, UpdateInPlace};
use crate::ddl::locks::dependencies;
use crate::ddl::locks::{self, APPLY_LOCK, HeldLock};
use crate::ddl::peers::{self, PeerRequest};
use crate::ddl::statements::{concurrent_index, databases, refusals, remote_dependents};
use crate::ddl::{invalidations, statistics};
use crate::pg::ffi::with_temporary_context;
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::store::{self, CATALOG_ROWS, HistoryEntry, StoredRow};
use crate::transaction::catalog::{
    self, Catalog, FIRST_USER_OID, RowChange, freshness, get_form, object_ids, progress,
};

/// The history entry that the current transaction appends, and whether it has only statistics.
static PENDING_VERSION: BackendLocal<Cell<Option<(u64, bool)>>> = BackendLocal::new(Cell::new(None));
/// The nodes that have confirmed the entry that the current transaction has committed.
static CURRENT_NODES: BackendLocal<RefCell<Option<Vec<String>>>> = BackendLocal::new(RefCell::new(None));

struct KeyedChange {
    database: u32,
    change: RowChange,
    /// A new node has the row, so its deletion must be stored.
    is_builtin: bool,
}

type ChangesByKey = BTreeMap<Bytes, KeyedChange>;

/// Must run at the pre-commit event of every transaction, before its storage commit.
#[inline]
pub unsafe fn prepare_commit() {
    concurrent_index::restore_user();
    locks::missed::check_locks_were_kept();
    crate::ddl::statistics::prepare_commit();
    if (capture::may_have_changes() || needs_entry()) && pg_sys::IsUnderPostmaster && !progress::is_advancing() {
        // Reading TOAST values requires an active snapshot.
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        with_temporary_context(|| publish_changes());
        pg_sys::PopActiveSnapshot();
    }
    if PENDING_VERSION.get().is_none() && peers::holds_writer_lock() {
        publish_locks();
    }
    crate::ddl::locks::advisory::require_held_locks();
}

/// Must run once the storage commit has succeeded.
#[inline]
pub fn record_commit(lsn: Lsn) {
    if let Some((version, has_only_statistics)) = PENDING_VERSION.take() {
        let lsn = if has_only_statistics { Lsn::ZERO } else { lsn };
        let request = PeerRequest::Apply { version, lsn };
        // SAFETY: the backend is in its pre-commit callback.
        let current_nodes = unsafe { peers::broadcast_committed_change(&request, !has_only_statistics) };
        progress::advance_at_commit(version, lsn);
        CURRENT_NODES.replace((!has_only_statistics).then_some(current_nodes));
    }
}

/// Runs once the local commit has released its locks, so that it delays only this client.
pub unsafe fn finish_commit() {
    if !pg_sys::IsTransactionState()
        && let Some(current_nodes) = CURRENT_NODES.take()
    {
        freshness::wait_for_lease_expiry(&current_nodes);
    }
}

/// Must run before a transaction aborts whose commit the log may still accept. Each node then treats its locks as missed,
/// so waiters meet them in storage, where they last until the log has the outcome.
#[cold]
pub unsafe fn record_unknown_outcome() {
    if peers::abandon_sessions() {
        get_state().missed_locks.record_event();
    }
    if PENDING_VERSION.get().is_some() {
        get_state().freshness.record_undecided_entry();
    }
}

pub unsafe fn end_transaction() {
    if get_state().committer_pid.load(Ordering::SeqCst) == pg_sys::MyProcPid {
        get_state().committer_pid.store(0, Ordering::SeqCst);
    }
    PENDING_VERSION.set(None);
    crate::ddl::statistics::end_transaction();
}

/// A writer on a node without the locks waits in storage, but with a snapshot from before the wait, so it must fail.
/// On a node that has taken all its locks in storage it fails by itself, so the other transactions there may commit.
#[cold]
unsafe fn publish_locks() {
    peers::refresh_sessions();
    let exempt_clients = [peers::list_nodes_with_stored_locks(), peers::list_locking_nodes()].concat();
    let has_skipped_node = peers::has_node_outside(&exempt_clients);
    add_catalog_change(CatalogChange::InvalidateCatalogs { exempt_clients });
    if has_skipped_node {
        // The node may have no session now. Its next one inherits this change as missed.
        add_catalog_change(CatalogChange::Touch);
    }
}

/// Returns whether the transaction appends a history entry even if that has no rows. Other nodes commit a change of their
/// temporary objects only together with one.
#[inline]
fn needs_entry() -> bool {
    remote_dependents::has_owner_changes() || invalidations::is_publication_requested()
}

fn add_catalog_change(change: CatalogChange) {
    transaction::with(|storage| {
        storage.add_catalog_change(change);
        Ok(())
    });
}

#[cold]
unsafe fn publish_changes() {
    let mut captured = capture::capture_rows();
    object_ids::check_leased(&list_new_oids(&captured));
    descriptors::discard_temporary_storage(&captured);
    local_objects::remove_local_rows(&mut captured);
    if captured.is_empty() && !needs_entry() {
        return;
    }
    captured.iter().for_each(|each| refusals::check_catalog(each.catalog.oid));
    captured.iter().for_each(|each| builtin_objects::check_cluster_version(each));
    clear_transaction_ids(&captured);
    dependencies::record_captured_dependencies(&captured);
    let mut changes = encode_changes(&captured);
    concurrent_index::observe_index_changes(&captured);
    let ddl_locks = locks::list_ddl_locks();
    // A weaker lock that no statement has requested from the other nodes is ANALYZE's, which has a lock in storage. Other
    // nodes apply its rows under a mode that excludes their DDL, but not their ANALYZE, which waits for that lock.
    let (mut cluster_locks, weak_locks): (Vec<_>, Vec<_>) =
        locks::list_cluster_locks().into_iter().partition(|lock| lock.excludes_writers() || peers::is_granted(lock));
    let invalidated_relations = capture::get_invalidated_relations();
    let writer_locks = ddl_locks.iter().filter(|lock| lock.excludes_writers());
    let altered_relations: BTreeSet<_> = writer_locks.filter_map(HeldLock::get_relation_oid).collect();
    let has_only_statistics = cluster_locks.is_empty()
        && !needs_entry()
        && statistics::are_statistics(captured.iter().map(|each| each.catalog.oid));
    // The transfer can take minutes, for which the lock of the head would stop all other DDL.
    if transaction::with_active(|storage| storage.may_send_files()) == Some(true) {
        let expected_changes = descriptors::derive_changes(&captured, altered_relations.clone());
        transaction::with(|storage| block_on(storage.send_files_early(expected_changes)));
    }
    if !cluster_locks.is_empty() {
        // A phase of a concurrent index build or drop has outwaited the local backends, but not their commits.
        transaction::wait_for_deferred_commits();
    }
    cluster_locks.extend(dependencies::list_locks());
    peers::acquire_locks(&cluster_locks);
    // A waiter on such a node needs time to release its locks. See `missed_locks::should_cancel_wait`.
    peers::add_late_nodes(peers::CONFLICT_TIMEOUT);
    peers::begin_sessions();
    cluster_locks.extend(weak_locks.into_iter().map(|lock| lock.with_mode(pg_sys::RowExclusiveLock)));

    let head = transaction::with(|storage| {
        head_lock::lock_head_with_timeout(storage)?.ok_or_else(|| error!(Corrupt, "the catalog has no head"))
    });
    if !has_only_statistics {
        waterline_types::fail_points::pause_if_enabled("ddl_after_head_lock");
    }
    progress::wait_for_version(head.version);
    APPLY_LOCK.acquire();
    refresh_class_rows(&mut changes);
    let row_changes = changes.values().map(|keyed| keyed.change.clone()).collect();
    let updates_in_place = add_updates_in_place(&ddl_locks, &mut changes);
    let storage_changes = descriptors::derive_changes(&captured, altered_relations);
    let template_name = captured.iter().find(|each| each.catalog.oid == catalog::DATABASE).and_then(|databases| {
        let position = store::run_separately(|storage| block_on(storage.fetch_read_position()));
        databases::publish_changes(databases, position.lsn)
    });
    let entry = HistoryEntry {
        database: pg_sys::MyDatabaseId.into(),
        locks: cluster_locks,
        invalidated_relations,
        changes: row_changes,
        template_name,
        statements: remote_dependents::list_statements(),
        updates_in_place,
    };
    transaction::with(|storage| {
        let touch = (!has_only_statistics).then_some(CatalogChange::Touch);
        storage_changes.into_iter().chain(touch).for_each(|change| storage.add_catalog_change(change));
        for (key, KeyedChange { database, change, is_builtin }) in changes {
            if change.is_deleted && !is_builtin {
                store::delete_value(storage, CATALOG_ROWS, key)?;
            } else {
                store::put_value(storage, CATALOG_ROWS, key, &StoredRow { database, change })?;
            }
        }
        store::append_entry(storage, head, &entry)
    });
    let is_reversible = entry.changes.iter().all(|change| change.catalog != catalog::DATABASE);
    peers::broadcast(&PeerRequest::Prepare {
        version: head.version + 1,
        entry: is_reversible.then_some(entry),
        request_count: remote_dependents::get_request_count(),
    });
    // A cancellation skips the nodes that had not answered, where a transaction may conflict with the entry.
    pgrx::check_for_interrupts!();
    if !has_only_statistics {
        add_catalog_change(peers::build_invalidation());
    }
    get_state().committer_pid.store(pg_sys::MyProcPid, Ordering::SeqCst);
    PENDING_VERSION.set(Some((head.version + 1, has_only_statistics)));
}

/// PostgreSQL sets `relfrozenxid` when it swaps the storage of a relation, and no VACUUM would advance it.
unsafe fn clear_transaction_ids(captured: &[CapturedCatalog]) {
    for row in captured.iter().filter(|each| each.catalog.oid == catalog::CLASS).flat_map(|each| &each.rows) {
        let class = get_form::<pg_sys::FormData_pg_class>(row.tuple);
        if row.state == RowState::Inserted && class.relfrozenxid != pg_sys::InvalidTransactionId {
            updates_in_place::overwrite_class(class.oid.into(), updates_in_place::clear_transaction_ids);
        }
    }
}

/// Returns the OIDs and relfilenumbers that the transaction assigned.
unsafe fn list_new_oids(captured: &[CapturedCatalog]) -> Vec<u32> {
    let (mut new_oids, mut old_oids) = (BTreeSet::new(), BTreeSet::new());
    for CapturedCatalog { catalog, rows } in captured.iter().filter(|each| each.catalog.has_oid_column()) {
        for row in rows {
            let oids = if row.state == RowState::Deleted { &mut old_oids } else { &mut new_oids };
            oids.insert(catalog.get_object_oid(row.tuple));
            if catalog.oid == catalog::CLASS {
                oids.insert(get_form::<pg_sys::FormData_pg_class>(row.tuple).relfilenode.into());
            }
        }
    }
    new_oids.difference(&old_oids).copied().collect()
}

unsafe fn encode_change(catalog: &Catalog, tuple: pg_sys::HeapTuple, is_deleted: bool) -> (Bytes, KeyedChange) {
    let change = catalog.encode_change(tuple, is_deleted);
    let is_builtin = catalog.get_object_oid(tuple) < FIRST_USER_OID;
    (catalog.encode_key(tuple), KeyedChange { database: catalog.get_database(), change, is_builtin })
}

unsafe fn encode_changes(captured: &[CapturedCatalog]) -> ChangesByKey {
    let mut changes = BTreeMap::new();
    for state in [RowState::Deleted, RowState::Inserted] {
        for CapturedCatalog { catalog, rows } in captured {
            let rows = rows.iter().filter(|row| row.state == state);
            changes.extend(rows.map(|row| encode_change(catalog, row.tuple, state == RowState::Deleted)));
        }
    }
    changes
}

/// Reads the transaction's `pg_class` rows again, which the entries since their capture may have updated in place.
unsafe fn refresh_class_rows(changes: &mut ChangesByKey) {
    let catalog = Catalog::open(catalog::CLASS, pg_sys::AccessShareLock);
    for KeyedChange { change, .. } in changes.values_mut() {
        if change.catalog == catalog::CLASS
            && !change.is_deleted
            && let Some(&tuple) = catalog.find_rows(change.to_tuple()).first()
        {
            *change = catalog.encode_change(tuple, false);
        }
    }
}

/// Adds the `pg_class` rows of the locked relations that `changes` lacks, and returns them as updates. CREATE INDEX and ANALYZE
/// overwrite those in place, which leaves no transaction id.
unsafe fn add_updates_in_place(ddl_locks: &[HeldLock], changes: &mut ChangesByKey) -> Vec<UpdateInPlace> {
    let (catalog, mut updates) = (Catalog::open(catalog::CLASS, pg_sys::AccessShareLock), Vec::new());
    for oid in ddl_locks.iter().filter_map(HeldLock::get_relation_oid).filter(|&oid| oid >= FIRST_USER_OID) {
        if let Some(tuple) = catalog::find_cached_row(pg_sys::SysCacheIdentifier::RELOID, oid.into())
            && local_objects::is_permanent_user_relation(tuple)
        {
            let (key, change) = encode_change(&catalog, tuple, false);
            changes.entry(key).or_insert_with(|| {
                updates.push(UpdateInPlace::from_class(get_form(tuple)));
                change
            });
        }
    }
    updates
}
