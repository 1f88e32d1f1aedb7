//! Separates the catalog rows that stay on this node: those of temporary objects, and the physical details and
//! statistics of system catalogs.
//!
//! OIDs are unique across catalogs, so a row is local exactly if one of its OID columns names a local object.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::CStr;

use pgrx::pg_sys;

use super::capture::{CapturedCatalog, RowState};
use crate::pg::error::raise_unsupported;
use crate::pg::ffi::get_varlena_bytes;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, Catalog, FIRST_USER_OID, get_form};

const DEPEND_REFERENCED_OID_COLUMN: usize = 4;

/// The local objects that this backend has created and not dropped.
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
    while find_local_objects(captured) {}
    if let Some(dependencies) = captured.iter().find(|each| each.catalog.oid == catalog::DEPEND) {
        let new_rows = dependencies.rows.iter().filter(|row| row.state == RowState::Inserted);
        new_rows.for_each(|row| check_dependency(&dependencies.catalog, row.tuple));
    }
    for CapturedCatalog { catalog, rows } in captured.iter_mut() {
        let get_oids =
            |state| rows.iter().filter(move |row| row.state == state).map(|row| catalog.get_oid(row.tuple, 0));
        if catalog.has_oid_column() {
            let mut dropped_oids = DROPPED_OIDS.borrow_mut();
            dropped_oids.extend(get_oids(RowState::Deleted).chain(get_oids(RowState::Transient)));
            get_oids(RowState::Inserted).for_each(|oid| _ = dropped_oids.remove(&oid));
        }
        let regranted_relations = if catalog.oid == catalog::CLASS { find_regranted(catalog, rows) } else { vec![] };
        let columns = OidColumns::find(catalog);
        rows.retain(|row| {
            let object_oid = catalog.get_object_oid(row.tuple);
            match catalog.oid {
                catalog::CLASS if object_oid < FIRST_USER_OID => regranted_relations.contains(&object_oid),
                catalog::INDEX | catalog::STATISTIC if object_oid < FIRST_USER_OID => false,
                _ => !columns.has_local_object(catalog, row.tuple),
            }
        });
    }
    captured.retain(|captured_catalog| !captured_catalog.rows.is_empty());
}

struct OidColumns {
    objects: Vec<usize>,
    namespace: Option<usize>,
}

impl OidColumns {
    unsafe fn find(catalog: &Catalog) -> Self {
        let columns = catalog.get_columns();
        let objects: Vec<_> = (0..columns.len()).filter(|&column| columns[column].atttypid == pg_sys::OIDOID).collect();
        let is_namespace =
            |&column: &usize| CStr::from_ptr(columns[column].attname.data.as_ptr()).to_bytes().ends_with(b"namespace");
        let namespace = objects.iter().copied().find(is_namespace).or((catalog.oid == catalog::NAMESPACE).then_some(0));
        Self { objects, namespace }
    }

    unsafe fn has_local_object(&self, catalog: &Catalog, tuple: pg_sys::HeapTuple) -> bool {
        // Only system catalogs have TOAST tables in `pg_toast`.
        let is_local_namespace = |oid: u32| oid == pg_sys::PG_TOAST_NAMESPACE || pg_sys::isAnyTempNamespace(oid.into());
        self.objects.iter().any(|&column| is_local_object(catalog.get_oid(tuple, column)))
            || self.namespace.is_some_and(|column| is_local_namespace(catalog.get_oid(tuple, column)))
    }
}

/// Adds the objects that belong to local objects. Returns whether it found any.
unsafe fn find_local_objects(captured: &[CapturedCatalog]) -> bool {
    let mut has_found_object = false;
    for CapturedCatalog { catalog, rows } in captured.iter().filter(|captured| captured.catalog.has_oid_column()) {
        let columns = OidColumns::find(catalog);
        for row in rows {
            let oid = catalog.get_oid(row.tuple, 0);
            if oid >= FIRST_USER_OID
                && !is_local_object(oid)
                && (columns.has_local_object(catalog, row.tuple) || is_catalog_copy(catalog, row.tuple))
            {
                // A table that `CREATE TABLE ... OF` made from a temporary type is permanent itself.
                let is_permanent_table = catalog.oid == catalog::CLASS && is_permanent_user_relation(row.tuple);
                has_found_object |= !is_permanent_table && LOCAL_OIDS.borrow_mut().insert(oid);
            }
        }
    }
    has_found_object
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

unsafe fn check_dependency(catalog: &Catalog, tuple: pg_sys::HeapTuple) {
    if is_local_object(catalog.get_oid(tuple, DEPEND_REFERENCED_OID_COLUMN))
        && !is_local_object(catalog.get_object_oid(tuple))
    {
        raise_unsupported(
            "a permanent object that depends on a temporary one",
            "Temporary objects exist on one compute node only. Make both objects temporary or both permanent.",
        );
    }
}

/// Returns the system relations whose privileges changed.
unsafe fn find_regranted(catalog: &Catalog, rows: &[super::capture::CapturedRow]) -> Vec<u32> {
    let get_privileges = |row: &super::capture::CapturedRow| {
        let privileges = catalog.get_value(row.tuple, pg_sys::Anum_pg_class_relacl as usize - 1);
        (catalog.get_oid(row.tuple, 0), privileges.map(|datum| get_varlena_bytes(datum)))
    };
    let system_rows = || rows.iter().filter(|row| catalog.get_oid(row.tuple, 0) < FIRST_USER_OID);
    let old_privileges: Vec<_> =
        system_rows().filter(|row| row.state == RowState::Deleted).map(get_privileges).collect();
    let new_privileges = system_rows().filter(|row| row.state == RowState::Inserted).map(get_privileges);
    new_privileges.filter(|privileges| !old_privileges.contains(privileges)).map(|(oid, _)| oid).collect()
}
