//! Writes the catalog changes of other nodes into the local catalog.

pub mod build_checks;
mod descriptor_upgrade;
pub mod fixed_catalog;
pub mod launcher;
pub mod lease_checks;
pub mod memberships;
mod repairs;
pub mod sql_types;
pub mod temporary_children;
pub mod temporary_dependents;
pub mod temporary_owners;
pub mod temporary_sessions;
pub mod updates_in_place;
pub mod worker_session;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use pgrx::pg_sys::{self, FormData_pg_class, FormData_pg_database, Oid};
use waterline_types::{Lsn, error};

use crate::ddl::locks::APPLY_LOCK;
use crate::ddl::locks::order::acquire_locks;
use crate::ddl::publish::builtin_objects::keep_local_columns;
use crate::ddl::statements::databases;
use crate::ddl::statements::type_changes::check_temporary_values;
use crate::ddl::statistics;
use crate::pg::ffi::with_temporary_context;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::store::{self, HistoryEntry};
use crate::transaction::catalog::{self, Catalog, FIRST_USER_OID, OpenRelation, RowChange, get_form, progress};

/// Applies the entry `version`, which is visible at `lsn`, in the current transaction. Returns false if the entry
/// belongs to another database.
pub unsafe fn apply_entry(version: u64, lsn: Lsn, is_last_at_lsn: bool) -> bool {
    // The holder of this lock is about to commit the entry, so its other locks must not be queued for.
    APPLY_LOCK.acquire();
    let state = get_state();
    if state.get_applied_version() >= version {
        return true;
    }
    let entry = store::run_separately(|storage| {
        store::read_entry(storage, version, lsn)?
            .ok_or_else(|| error!(Unavailable, "history entry {version} is not stored"))
    });
    if entry.database != pg_sys::MyDatabaseId.to_u32() {
        return false;
    }
    assert_eq!(state.applied_version.load(Ordering::SeqCst) + 1, version, "history entries apply in order");
    apply_changes(&entry);
    progress::advance_at_commit(version, if is_last_at_lsn { lsn } else { Lsn::ZERO });
    true
}

/// Writes the stored rows of `database`, or of the shared catalogs if it is 0, into the catalog of a new node.
pub unsafe fn load_rows(database: u32, changes: Vec<RowChange>) {
    let mut changes = repairs::repair_stored_rows(changes);
    databases::defer_template_drop(&mut changes);
    apply_changes(&HistoryEntry { changes, ..HistoryEntry::default() });
    if database != 0 {
        repairs::delete_orphaned_rows();
    }
}

pub unsafe fn apply_changes(entry: &HistoryEntry) {
    acquire_locks(entry.locks.clone(), &[], false);
    pg_sys::AcceptInvalidationMessages();
    for change in entry.changes.iter().filter(|change| change.catalog == catalog::DATABASE) {
        databases::apply_change(change, entry.template_name.as_deref());
    }
    if get_state().has_catalog.load(Ordering::SeqCst) {
        with_temporary_context(|| {
            temporary_dependents::check_missed_statements(&entry.statements);
            temporary_dependents::drop_dependents(&entry.changes);
            let renames = temporary_children::list_column_renames(&entry.changes);
            if !renames.is_empty() {
                apply_to_catalog(&renames, &mut Vec::new());
            }
        });
    }
    let mut new_sequences = Vec::new();
    for changes in entry.changes.chunk_by(|left, right| left.catalog == right.catalog) {
        with_temporary_context(|| apply_to_catalog(changes, &mut new_sequences));
    }
    for changes in entry.changes.chunk_by(|left, right| left.catalog == right.catalog) {
        with_temporary_context(|| updates_in_place::set_hint_flags(changes));
    }
    entry.updates_in_place.iter().for_each(|update| update.apply_to_catalog());
    pg_sys::CommandCounterIncrement();
    if entry.changes.iter().any(|change| is_login_trigger(change)) {
        set_login_trigger_flag();
    }
    for sequence in new_sequences {
        crate::access::sequence::create_page(OpenRelation::open(sequence, pg_sys::AccessShareLock).0);
    }
    statistics::record_applied_statistics(entry);
    for &relation in &entry.invalidated_relations {
        if relation == 0 {
            pg_sys::CacheInvalidateRelcacheAll();
        } else if pg_sys::get_rel_relkind(relation.into()) != 0 {
            pg_sys::CacheInvalidateRelcacheByRelid(relation.into());
        }
    }
    temporary_sessions::terminate_conflicting_backends();
}

/// Deletes all old rows before it inserts the new ones, so that swapped names violate no unique index.
unsafe fn apply_to_catalog(changes: &[RowChange], new_sequences: &mut Vec<Oid>) {
    let catalog = Catalog::open(changes[0].catalog, pg_sys::RowExclusiveLock);
    let (mut old_tuples, mut new_tuples) = (Vec::new(), Vec::new());
    for change in changes {
        pgrx::check_for_interrupts!();
        let mut tuple = change.to_tuple();
        if catalog.oid == catalog::DATABASE && !change.is_deleted {
            tuple = databases::replace_missing_locales(&catalog, tuple);
        }
        if catalog.oid == catalog::CLASS {
            if !change.is_deleted {
                updates_in_place::clear_transaction_ids(get_form(tuple));
            }
            // GRANT takes no lock on its relation. This one makes it wait, and then read the new row. It also keeps
            // CREATE INDEX from setting a flag in place after the row is read below.
            for row in catalog.find_rows(tuple) {
                pg_sys::LockTuple(catalog.relation.0, &raw mut (*row).t_self, pg_sys::InplaceUpdateTupleLock as i32);
            }
        }
        let local_tuples = catalog.find_rows(tuple);
        match (catalog.oid, local_tuples.first().filter(|_| !change.is_deleted)) {
            (catalog::CLASS, Some(&old_tuple)) if catalog.get_object_oid(tuple) < FIRST_USER_OID => {
                keep_local_columns(get_form(old_tuple), get_form(tuple));
                keep_hint_flags(get_form(old_tuple), get_form(tuple));
            }
            (catalog::CLASS, Some(&old_tuple)) => keep_hint_flags(get_form(old_tuple), get_form(tuple)),
            (catalog::ATTRIBUTE, Some(&old_tuple)) => check_temporary_values(get_form(old_tuple), get_form(tuple)),
            (catalog::DATABASE, Some(&old_tuple)) => {
                let (old, new) = (get_form::<FormData_pg_database>(old_tuple), get_form::<FormData_pg_database>(tuple));
                (new.datfrozenxid, new.datminmxid) = (old.datfrozenxid, old.datminmxid);
            }
            _ => {}
        }
        old_tuples.extend(local_tuples);
        new_tuples.extend((!change.is_deleted).then_some(tuple));
    }
    if catalog.oid == catalog::CLASS {
        new_sequences.extend(update_files(&old_tuples, &new_tuples));
    }
    old_tuples.into_iter().for_each(|tuple| pg_sys::CatalogTupleDelete(catalog.relation.0, &raw mut (*tuple).t_self));
    let indexes = pg_sys::CatalogOpenIndexes(catalog.relation.0);
    new_tuples.into_iter().for_each(|tuple| pg_sys::CatalogTupleInsertWithInfo(catalog.relation.0, tuple, indexes));
    pg_sys::CatalogCloseIndexes(indexes);
}

/// An open local transaction may rely on these flags without having replaced the row: CREATE INDEX sets one in place,
/// and does not exclude GRANT. A temporary child exists only here. A flag that is set needlessly is harmless.
fn keep_hint_flags(old: &FormData_pg_class, new: &mut FormData_pg_class) {
    new.relhasindex |= old.relhasindex;
    new.relhasrules |= old.relhasrules;
    new.relhastriggers |= old.relhastriggers;
    new.relhassubclass |= old.relhassubclass;
}

unsafe fn is_login_trigger(change: &RowChange) -> bool {
    change.catalog == pg_sys::EventTriggerRelationId.to_u32()
        && !change.is_deleted
        && catalog::to_string(get_form::<pg_sys::FormData_pg_event_trigger>(change.to_tuple()).evtevent.data.as_ptr())
            == "login"
}

/// A login that finds no trigger clears `dathasloginevt` on its own node, so the trigger's entry need not contain the flag.
unsafe fn set_login_trigger_flag() {
    // A login clears the flag only if it gets a lock that conflicts with this one.
    pg_sys::LockSharedObject(pg_sys::DatabaseRelationId, pg_sys::MyDatabaseId, 0, pg_sys::AccessShareLock as i32);
    let databases = OpenRelation::open(pg_sys::DatabaseRelationId, pg_sys::RowExclusiveLock);
    for tuple in catalog::scan_catalog(&databases, Oid::INVALID, &mut [catalog::build_oid_key(1, pg_sys::MyDatabaseId)])
    {
        if !std::mem::replace(&mut get_form::<FormData_pg_database>(tuple).dathasloginevt, true) {
            pg_sys::CatalogTupleUpdate(databases.0, &raw mut (*tuple).t_self, tuple);
        }
    }
    pg_sys::CommandCounterIncrement();
}

/// Creates and drops the local files of relations, which PostgreSQL expects although they hold no rows. A file may
/// pass from one relation to another. Returns the sequences that have a new file.
unsafe fn update_files(old_tuples: &[pg_sys::HeapTuple], new_tuples: &[pg_sys::HeapTuple]) -> Vec<Oid> {
    let index_by_file = |tuples: &[pg_sys::HeapTuple]| {
        let classes = tuples.iter().map(|&tuple| &*get_form::<FormData_pg_class>(tuple));
        classes
            .map(|class| (class.relfilenode.to_u32(), class))
            .filter(|&(file, _)| file != 0)
            .collect::<BTreeMap<_, _>>()
    };
    let (old_files, new_files) = (index_by_file(old_tuples), index_by_file(new_tuples));
    let get_locator = |file: u32| pg_sys::RelFileLocator {
        spcOid: pg_sys::MyDatabaseTableSpace,
        dbOid: pg_sys::MyDatabaseId,
        relNumber: file.into(),
    };
    for &file in old_files.keys().filter(|file| !new_files.contains_key(file)) {
        let (rd_locator, rd_backend) = (get_locator(file), pg_sys::INVALID_PROC_NUMBER);
        pg_sys::RelationDropStorage(&mut pg_sys::RelationData { rd_locator, rd_backend, ..Default::default() });
    }
    let mut new_sequences = Vec::new();
    for (&file, class) in new_files.iter().filter(|(file, _)| !old_files.contains_key(file)) {
        // An abort leaves the file, as in recovery. Its deletion would be deferred, and hit the next attempt's file.
        let storage = pg_sys::smgropen(get_locator(file), pg_sys::INVALID_PROC_NUMBER);
        pg_sys::smgrcreate(storage, pg_sys::ForkNumber::MAIN_FORKNUM, true);
        pg_sys::smgrclose(storage);
        new_sequences.extend((class.relkind as u8 == pg_sys::RELKIND_SEQUENCE).then_some(class.oid));
    }
    new_sequences
}
