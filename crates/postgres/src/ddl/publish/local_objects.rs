//! Separates the catalog rows that stay on this node: those of temporary objects, and the physical details and
//! statistics of system catalogs.
//!
//! A row is local exactly if it is in a temporary schema, or one of its `owners` is local. A reference to a local object makes
//! no row local, and is refused.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, HeapTuple};

use super::builtin_objects;
use super::capture::{CapturedCatalog, RowState};
use crate::ddl::owners::OwnerColumns;
use crate::pg::error::raise_unsupported;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, Catalog, DependencyForm, FIRST_USER_OID, get_form, to_string};

/// The local objects that this backend has created or changed, and not dropped.
static LOCAL_OIDS: BackendLocal<RefCell<BTreeSet<u32>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));
/// The local objects that the committing transaction drops.
static DROPPED_OIDS: BackendLocal<RefCell<BTreeSet<u32>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

pub fn is_local_object(oid: u32) -> bool {
    LOCAL_OIDS.borrow().contains(&oid)
}

pub fn end_transaction(is_committed: bool) {
    if DROPPED_OIDS.borrow().is_empty() {
        return;
    }
    let dropped_oids = DROPPED_OIDS.take();
    if is_committed {
        let mut local_oids = LOCAL_OIDS.borrow_mut();
        dropped_oids.iter().for_each(|oid| _ = local_oids.remove(oid));
    }
}

pub unsafe fn remove_local_rows(captured: &mut Vec<CapturedCatalog>) {
    let mut classifier = Classifier::new(captured);
    for each in captured.iter_mut() {
        let CapturedCatalog { catalog, rows } = each;
        if catalog.has_oid_column() {
            let get_oids =
                |state| rows.iter().filter(move |row| row.state == state).map(|row| catalog.get_oid(row.tuple, 0));
            let mut dropped_oids = DROPPED_OIDS.borrow_mut();
            dropped_oids.extend(get_oids(RowState::Deleted).chain(get_oids(RowState::Transient)));
            get_oids(RowState::Inserted).for_each(|oid| _ = dropped_oids.remove(&oid));
        }
        let columns = OwnerColumns::find(catalog);
        rows.retain(|row| {
            let is_local = classifier.is_local_row(catalog, &columns, row.tuple);
            if is_local && catalog.has_oid_column() {
                LOCAL_OIDS.borrow_mut().insert(catalog.get_oid(row.tuple, 0));
            } else if !is_local && row.state == RowState::Inserted {
                classifier.check_references(catalog, row.tuple);
            }
            !is_local
        });
        builtin_objects::remove_local_changes(each);
    }
    captured.retain(|captured_catalog| !captured_catalog.rows.is_empty());
}

struct Classifier {
    /// A row of each object that the transaction has written, which it may have dropped.
    captured_objects: BTreeMap<u32, HeapTuple>,
    /// Whether each object that has been looked up is local. OIDs are unique across catalogs.
    results: BTreeMap<u32, bool>,
}

impl Classifier {
    unsafe fn new(captured: &[CapturedCatalog]) -> Self {
        let catalogs = captured.iter().filter(|each| each.catalog.has_oid_column());
        let objects =
            catalogs.flat_map(|each| each.rows.iter().map(|row| (each.catalog.get_oid(row.tuple, 0), row.tuple)));
        Self { captured_objects: objects.collect(), results: BTreeMap::new() }
    }

    unsafe fn is_local_object(&mut self, catalog_oid: u32, oid: u32) -> bool {
        if oid < FIRST_USER_OID {
            return false;
        }
        if let Some(&is_local) = self.results.get(&oid) {
            return is_local;
        }
        let catalog = Catalog::open(catalog_oid, pg_sys::AccessShareLock);
        let captured_tuple =
            self.captured_objects.get(&oid).filter(|&&tuple| (*tuple).t_tableOid.to_u32() == catalog_oid);
        let tuple = captured_tuple.copied().or_else(|| catalog.find_object(oid));
        let is_local = tuple.is_some_and(|tuple| self.is_local_row(&catalog, &OwnerColumns::find(&catalog), tuple));
        self.results.insert(oid, is_local);
        is_local
    }

    unsafe fn is_local_row(&mut self, catalog: &Catalog, columns: &OwnerColumns, tuple: HeapTuple) -> bool {
        if catalog.oid == catalog::NAMESPACE {
            let name = to_string(get_form::<pg_sys::FormData_pg_namespace>(tuple).nspname.data.as_ptr());
            return name.starts_with("pg_temp_") || name.starts_with("pg_toast_temp_");
        }
        is_catalog_copy(catalog, tuple)
            || columns.list_owners(catalog, tuple).into_iter().any(|(owner_catalog, owner)| match owner {
                // Only built-in tables and their copies have TOAST tables in `pg_toast`.
                pg_sys::PG_TOAST_NAMESPACE => catalog.has_oid_column() && catalog.get_oid(tuple, 0) >= FIRST_USER_OID,
                _ => self.is_local_object(owner_catalog, owner),
            })
    }

    /// `tuple` is a new row that is not local.
    unsafe fn check_references(&mut self, catalog: &Catalog, tuple: HeapTuple) {
        let has_local_reference = if catalog.oid == catalog::DEPEND {
            let dependency = get_form::<DependencyForm>(tuple);
            self.is_local_object(dependency.refclassid.into(), dependency.refobjid.into())
        } else if catalog.oid == pg_sys::OperatorRelationId.to_u32() {
            // `pg_depend` has no row for these two.
            let operator = get_form::<pg_sys::FormData_pg_operator>(tuple);
            [operator.oprcom, operator.oprnegate].into_iter().any(|oid| self.is_local_object(catalog.oid, oid.into()))
        } else {
            false
        };
        if has_local_reference {
            raise_unsupported(
                "a permanent object that depends on a temporary one",
                "Temporary objects exist on one compute node only. Make both objects temporary or both permanent.",
            );
        }
    }
}

/// Returns whether `tuple` describes the table into which VACUUM FULL or CLUSTER rewrites a system catalog.
unsafe fn is_catalog_copy(catalog: &Catalog, tuple: pg_sys::HeapTuple) -> bool {
    catalog.oid == catalog::CLASS
        && (1..FIRST_USER_OID).contains(&get_form::<pg_sys::FormData_pg_class>(tuple).relrewrite.to_u32())
}

pub unsafe fn is_permanent_user_relation(tuple: pg_sys::HeapTuple) -> bool {
    let class = get_form::<pg_sys::FormData_pg_class>(tuple);
    class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
        && class.relnamespace.to_u32() != pg_sys::PG_TOAST_NAMESPACE
        && class.relrewrite == pg_sys::Oid::INVALID
}
