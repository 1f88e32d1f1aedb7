//! The weak locks that keep an object unchanged while an uncommitted definition depends on it.
//!
//! Other nodes take them too. Their DDL then waits before it looks for dependent objects, and finds the new one.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Oid};

use crate::ddl::locks::{self, HeldLock};
use crate::ddl::publish::capture::{CapturedCatalog, RowState};
use crate::pg::ffi::{call_guarded, get_attributes};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, DependencyForm, FIRST_USER_OID, OpenRelation};

/// The catalogs, OIDs and column numbers of the created or altered objects whose dependencies have not been read yet.
static CHANGED_OBJECTS: BackendLocal<RefCell<Vec<(Oid, Oid, i32)>>> = BackendLocal::new(RefCell::new(Vec::new()));
/// DML takes weak locks on relations too, which stay on their node.
static REFERENCED_RELATIONS: BackendLocal<RefCell<BTreeSet<u32>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

unsafe extern "C-unwind" {
    fn GetAttrDefaultOid(table: Oid, column: i16) -> Oid;
}

pub fn record_changed_object(catalog: Oid, object: Oid, column: i32) {
    CHANGED_OBJECTS.borrow_mut().push((catalog, object, column));
}

/// Adds the dependencies of the objects that PostgreSQL has not reported. A conflicting statement of another node then restarts.
pub unsafe fn record_captured_dependencies(captured: &[CapturedCatalog]) {
    let rows = captured.iter().filter(|each| each.catalog.oid == catalog::DEPEND).flat_map(|each| &each.rows);
    rows.filter(|row| row.state == RowState::Inserted).for_each(|row| record_dependency(catalog::get_form(row.tuple)));
}

unsafe fn record_dependency(dependency: &DependencyForm) {
    let relation = match dependency.refclassid {
        pg_sys::RelationRelationId => dependency.refobjid,
        // A typed table depends on its type, but locks the type's relation.
        pg_sys::TypeRelationId => pg_sys::get_typ_typrelid(dependency.refobjid),
        _ => return,
    };
    REFERENCED_RELATIONS.borrow_mut().insert(relation.into());
}

pub fn end_transaction() {
    CHANGED_OBJECTS.borrow_mut().clear();
    REFERENCED_RELATIONS.borrow_mut().clear();
}

pub unsafe fn list_locks() -> Vec<HeldLock> {
    for (catalog_oid, mut object, column) in CHANGED_OBJECTS.take() {
        // PostgreSQL reports a default by its table and column.
        if catalog_oid.to_u32() == catalog::ATTRIBUTE_DEFAULT {
            object = call_guarded!(GetAttrDefaultOid(object, column as i16));
        }
        if catalog_oid == pg_sys::RelationRelationId
            && pg_sys::CheckRelationOidLockedByMe(object, pg_sys::AccessExclusiveLock as i32, false)
            && let Some(relation) = OpenRelation::try_open(object, pg_sys::NoLock)
        {
            lock_stored_types(relation.0);
        }
        catalog::list_dependencies(catalog_oid, object).iter().for_each(|dependency| record_dependency(dependency));
    }
    let mut locks = locks::list_dml_locks();
    locks.retain(|lock| lock.get_relation_oid().is_none_or(|oid| REFERENCED_RELATIONS.borrow().contains(&oid)));
    // Each lock matters where that of the object's DROP does, which includes built-in views.
    locks.retain(|lock| lock.with_mode(pg_sys::AccessExclusiveLock).is_visible_to_peers());
    locks
}

/// Adds `type_oid` and the types inside it, unless they are built in.
pub unsafe fn add_nested_types(type_oid: Oid, types: &mut BTreeSet<u32>) {
    if type_oid.to_u32() < FIRST_USER_OID || !types.insert(type_oid.into()) {
        return;
    }
    let getters =
        [pg_sys::get_element_type, pg_sys::getBaseType, pg_sys::get_range_subtype, pg_sys::get_multirange_range];
    getters.into_iter().for_each(|get_inner_type| add_nested_types(get_inner_type(type_oid), types));
    if pg_sys::get_typtype(type_oid) as u8 == pg_sys::TYPTYPE_COMPOSITE {
        let columns = get_attributes(pg_sys::lookup_rowtype_tupdesc_copy(type_oid, -1));
        columns.iter().for_each(|column| add_nested_types(column.atttypid, types));
    }
}

/// Returns the types of the columns of `relation` and the types inside them, unless they are built in.
pub unsafe fn list_nested_types(relation: pg_sys::Relation) -> BTreeSet<u32> {
    let mut types = BTreeSet::new();
    let column_types: Vec<_> = get_attributes((*relation).rd_att).iter().map(|column| column.atttypid).collect();
    column_types.into_iter().for_each(|oid| add_nested_types(oid, &mut types));
    types
}

/// A stored value has the attributes of a composite type and the label of an enum. DDL on those types looks for the
/// tables that store them, so it must wait for a transaction whose table, column or index it cannot see yet.
pub unsafe fn lock_stored_types(relation: pg_sys::Relation) {
    if !crate::ddl::publish::capture::may_have_changes() {
        return;
    }
    for oid in list_nested_types(relation).into_iter().map(Oid::from) {
        // The caller caches its result beyond a subtransaction.
        let _owner = locks::TopOwnerScope::enter();
        let mode = pg_sys::AccessShareLock as i32;
        match pg_sys::get_typtype(oid) as u8 {
            pg_sys::TYPTYPE_ENUM => pg_sys::LockDatabaseObject(pg_sys::TypeRelationId, oid, 0, mode),
            pg_sys::TYPTYPE_COMPOSITE => {
                let relation = pg_sys::get_typ_typrelid(oid);
                pg_sys::LockRelationOid(relation, mode);
                REFERENCED_RELATIONS.borrow_mut().insert(relation.into());
            }
            _ => {}
        }
    }
}
