//! Writes the catalog changes of other nodes into the local catalog.

use std::sync::atomic::Ordering;

use pgrx::pg_sys::{self, FormData_pg_class, FormData_pg_database, Oid};
use waterline_types::Lsn;

use super::catalog::{self, Catalog, FIRST_USER_OID, OpenRelation, RowChange, get_form};
use super::locks::APPLY_LOCK;
use super::shared::{get_state, request_rebuild};
use super::store::{self, HistoryEntry};
use super::{databases, progress};
use crate::error::Report;
use crate::ffi::with_temporary_context;

/// Applies the entry `version`, which is visible at `lsn`, in the current transaction. Returns false if the entry
/// belongs to another database.
pub unsafe fn apply_entry(version: u64, lsn: Lsn, is_last_at_lsn: bool) -> bool {
    // The holder of this lock is about to commit the entry, so its other locks must not be queued for.
    APPLY_LOCK.acquire();
    let state = get_state();
    if state.get_applied_version() >= version {
        return true;
    }
    let Some(entry) = store::run_separately(|storage| store::read_entry(storage, version, lsn)) else {
        request_rebuild(&format!("history entry {version} is no longer stored"));
        Report::new("57P03", "this compute node is rebuilding its catalog").raise();
    };
    if entry.database != pg_sys::MyDatabaseId.to_u32() {
        return false;
    }
    assert_eq!(state.applied_version.load(Ordering::SeqCst) + 1, version, "history entries apply in order");
    apply_changes(&entry);
    progress::advance_at_commit(version, if is_last_at_lsn { lsn } else { Lsn::ZERO });
    true
}

pub unsafe fn apply_changes(entry: &HistoryEntry) {
    entry.locks.iter().for_each(|lock| lock.acquire());
    pg_sys::AcceptInvalidationMessages();
    for change in entry.changes.iter().filter(|change| change.catalog == catalog::DATABASE) {
        databases::apply_change(change, entry.template_name.as_deref());
    }
    let mut new_sequences = Vec::new();
    for changes in entry.changes.chunk_by(|left, right| left.catalog == right.catalog) {
        with_temporary_context(|| apply_to_catalog(changes, &mut new_sequences));
    }
    pg_sys::CommandCounterIncrement();
    for sequence in new_sequences {
        crate::sequence::create_page(OpenRelation::open(sequence, pg_sys::AccessShareLock).0);
    }
    for &relation in &entry.invalidated_relations {
        if relation == 0 {
            pg_sys::CacheInvalidateRelcacheAll();
        } else if pg_sys::get_rel_relkind(relation.into()) != 0 {
            pg_sys::CacheInvalidateRelcacheByRelid(relation.into());
        }
    }
}

/// Deletes all old rows before it inserts the new ones, so that swapped names violate no unique index.
unsafe fn apply_to_catalog(changes: &[RowChange], new_sequences: &mut Vec<Oid>) {
    let catalog = Catalog::open(changes[0].catalog, pg_sys::RowExclusiveLock);
    let mut new_tuples = Vec::new();
    for change in changes {
        pgrx::check_for_interrupts!();
        let tuple = change.to_tuple();
        let old_tuples = catalog.find_rows(tuple);
        let (old_tuple, new_tuple) = (old_tuples.first().copied(), (!change.is_deleted).then_some(tuple));
        match catalog.oid {
            catalog::CLASS => {
                let (old_class, new_class) = (old_tuple.map(|old| &*get_form(old)), new_tuple.map(|new| get_form(new)));
                apply_to_relation(old_class, new_class, new_sequences);
            }
            catalog::DATABASE if let (Some(old_tuple), Some(new_tuple)) = (old_tuple, new_tuple) => {
                let (old, new) =
                    (get_form::<FormData_pg_database>(old_tuple), get_form::<FormData_pg_database>(new_tuple));
                (new.datfrozenxid, new.datminmxid) = (old.datfrozenxid, old.datminmxid);
            }
            _ => {}
        }
        old_tuples.iter().for_each(|&old| pg_sys::CatalogTupleDelete(catalog.relation.0, &raw mut (*old).t_self));
        new_tuples.extend(new_tuple);
    }
    let indexes = pg_sys::CatalogOpenIndexes(catalog.relation.0);
    new_tuples.into_iter().for_each(|tuple| pg_sys::CatalogTupleInsertWithInfo(catalog.relation.0, tuple, indexes));
    pg_sys::CatalogCloseIndexes(indexes);
}

/// Creates and drops the local files of a relation, which PostgreSQL expects although they hold no rows.
unsafe fn apply_to_relation(
    old: Option<&FormData_pg_class>,
    new: Option<&mut FormData_pg_class>,
    new_sequences: &mut Vec<Oid>,
) {
    let new = match (old, new) {
        (Some(old), Some(new)) if old.oid.to_u32() < FIRST_USER_OID => {
            // Only the privileges of a system relation are replicated, and they follow the fixed-width columns.
            let fixed_bytes = std::mem::offset_of!(FormData_pg_class, relminmxid) + size_of_val(&old.relminmxid);
            std::ptr::from_mut(new).cast::<u8>().copy_from(std::ptr::from_ref(old).cast(), fixed_bytes);
            return;
        }
        (_, new) => new.map(|new| &*new),
    };
    let get_file =
        |class: Option<&FormData_pg_class>| class.map(|class| class.relfilenode).filter(|&n| n != Oid::INVALID);
    if get_file(old) == get_file(new) {
        return;
    }
    let get_locator = |file_number| pg_sys::RelFileLocator {
        spcOid: pg_sys::MyDatabaseTableSpace,
        dbOid: pg_sys::MyDatabaseId,
        relNumber: file_number,
    };
    if let Some(file_number) = get_file(old) {
        let mut relation = pg_sys::RelationData { rd_locator: get_locator(file_number), ..Default::default() };
        relation.rd_backend = pg_sys::INVALID_PROC_NUMBER;
        pg_sys::RelationDropStorage(&mut relation);
    }
    if let (Some(class), Some(file_number)) = (new, get_file(new)) {
        pg_sys::smgrclose(pg_sys::RelationCreateStorage(get_locator(file_number), class.relpersistence, true));
        if class.relkind as u8 == pg_sys::RELKIND_SEQUENCE {
            new_sequences.push(class.oid);
        }
    }
}
