//! The weak locks that keep an object unchanged while an uncommitted definition depends on it.
//!
//! Other nodes take them too. Their DDL then waits before it looks for dependent objects, and finds the new one.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Oid};

use crate::ddl::locks::{self, HeldLock};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::nested_types::list_nested_types;
use crate::transaction::catalog::{self, OpenRelation};

/// The catalogs and OIDs of the created or altered objects whose dependencies have not been read yet.
static CHANGED_OBJECTS: BackendLocal<RefCell<Vec<(Oid, Oid)>>> = BackendLocal::new(RefCell::new(Vec::new()));
/// DML takes weak locks on relations too, which stay on their node.
static REFERENCED_RELATIONS: BackendLocal<RefCell<BTreeSet<u32>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

pub fn record_changed_object(catalog: Oid, object: Oid) {
    CHANGED_OBJECTS.borrow_mut().push((catalog, object));
}

pub fn end_transaction() {
    CHANGED_OBJECTS.borrow_mut().clear();
    REFERENCED_RELATIONS.borrow_mut().clear();
}

pub unsafe fn list_locks() -> Vec<HeldLock> {
    for (catalog_oid, object) in CHANGED_OBJECTS.take() {
        if catalog_oid == pg_sys::RelationRelationId
            && pg_sys::CheckRelationOidLockedByMe(object, pg_sys::AccessExclusiveLock as i32, false)
            && let Some(relation) = OpenRelation::try_open(object, pg_sys::NoLock)
        {
            lock_stored_types(relation.0);
        }
        for dependency in catalog::list_dependencies(catalog_oid, object) {
            if dependency.refclassid == pg_sys::RelationRelationId {
                REFERENCED_RELATIONS.borrow_mut().insert(dependency.refobjid.into());
            }
        }
    }
    let mut locks = locks::list_dml_locks();
    locks.retain(|lock| lock.get_relation_oid().is_none_or(|oid| REFERENCED_RELATIONS.borrow().contains(&oid)));
    locks.retain(|lock| lock.is_visible_to_peers());
    locks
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
