//! Extends another node's DROP OWNED, REASSIGN OWNED and DROP ROLE to the temporary objects here.
//!
//! The statement only selects and locks the objects, because it may be rolled back to a savepoint. Its commit changes them.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use pgrx::pg_sys::{self, Oid};
use serde::{Deserialize, Serialize};

use super::temporary_dependents::{CatalogObject, drop_cascaded_objects};
use crate::ddl::catalog::{self, OpenRelation, build_oid_key, get_form, to_string};
use crate::error::Report;
use crate::ffi::call_guarded;
use crate::local::BackendLocal;

const SHARED_DEPEND_REFERENCE_INDEX: u32 = 1233;
const OWNER_DEPENDENCY: u8 = b'o';
const PRIVILEGE_DEPENDENCY: u8 = b'a';
const POLICY_DEPENDENCY: u8 = b'r';

unsafe extern "C-unwind" {
    fn AlterObjectOwner_internal(catalog: Oid, object: Oid, new_owner: Oid);
    fn AlterTypeOwner_oid(type_oid: Oid, new_owner: Oid, has_dependency: bool);
    fn RemoveRoleFromObjectPolicy(role: Oid, catalog: Oid, policy: Oid) -> bool;
}

/// A row of `pg_shdepend`.
#[derive(Clone, Copy)]
#[repr(C)]
struct SharedDependencyForm {
    database: Oid,
    object: pg_sys::ObjectAddress,
    referenced_catalog: Oid,
    role: Oid,
    dependency_type: u8,
}

/// A temporary object that depends on a role, and the `dependency_type`.
type Dependent = (CatalogObject, u8);

unsafe fn list_dependencies(role: u32) -> Vec<SharedDependencyForm> {
    let dependencies = OpenRelation::open(catalog::SHARED_DEPEND.into(), pg_sys::AccessShareLock);
    let keys = &mut [build_oid_key(5, pg_sys::AuthIdRelationId), build_oid_key(6, role.into())];
    catalog::scan_catalog(&dependencies, SHARED_DEPEND_REFERENCE_INDEX.into(), keys)
        .into_iter()
        .map(|row| *get_form(row))
        .collect()
}

/// Returns the databases on which DROP OWNED revokes a privilege of `role`.
pub unsafe fn list_granted_databases(role: Oid) -> Vec<Oid> {
    let rows = list_dependencies(role.into()).into_iter();
    rows.filter(|row| row.object.classId == pg_sys::DatabaseRelationId && row.dependency_type == PRIVILEGE_DEPENDENCY)
        .map(|row| row.object.objectId)
        .collect()
}

/// Returns the dependents that `role` has in the current database once `PENDING_CHANGES` are applied.
unsafe fn list_dependents(role: u32) -> BTreeSet<Dependent> {
    let rows = list_dependencies(role).into_iter().filter(|row| row.database == pg_sys::MyDatabaseId);
    let mut dependents: BTreeSet<_> = rows
        .map(|row| (CatalogObject::from_address(row.object), row.dependency_type))
        .filter(|(object, _)| object.find_temporary_owner().is_some())
        .collect();
    for change in PENDING_CHANGES.borrow().iter() {
        if change.role == role {
            dependents = &dependents - &change.dependents;
        }
        if change.action.new_owner == Some(role) {
            // The privileges of an owner have no row.
            dependents.retain(|&(object, _)| {
                !change.dependents.contains(&(CatalogObject { column: 0, ..object }, OWNER_DEPENDENCY))
            });
            dependents.extend(&change.dependents);
        }
    }
    dependents
}

/// The other node has found no object of `role`, so any that another database has here is temporary.
pub unsafe fn check_role_is_unused(role: u32) {
    if list_dependencies(role).iter().any(|row| ![Oid::INVALID, pg_sys::MyDatabaseId].contains(&row.database))
        || list_dependents(role).iter().any(|(object, _)| !object.is_cascaded())
    {
        // A role that the served transaction has created has no name here.
        let name =
            pg_sys::GetUserNameFromId(role.into(), true).as_ref().map_or(role.to_string(), |name| to_string(name));
        Report::new("2BP01", format!("role \"{name}\" cannot be dropped because some objects depend on it")).raise();
    }
}

/// DROP OWNED, or REASSIGN OWNED if it has a `new_owner`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnerChange {
    /// The `current_user` of the statement.
    pub user: u32,
    pub new_owner: Option<u32>,
    pub behavior: pg_sys::DropBehavior::Type,
}

struct PendingChange {
    request_index: usize,
    role: u32,
    action: OwnerChange,
    /// Those that `role` had at the time of the statement.
    dependents: BTreeSet<Dependent>,
}

/// The changes of the served transaction that wait for its commit, or for its entry to create their new owner.
static PENDING_CHANGES: BackendLocal<RefCell<VecDeque<PendingChange>>> =
    BackendLocal::new(RefCell::new(VecDeque::new()));

/// Selects and locks the objects of `role` that `action` changes.
pub unsafe fn record_change(role: u32, action: OwnerChange, request_index: usize) {
    let mut dependents = list_dependents(role);
    dependents.retain(|&(_, dependency_type)| action.new_owner.is_none() || dependency_type == OWNER_DEPENDENCY);
    for &(object, dependency_type) in &dependents {
        match object.find_temporary_owner() {
            Some(owner) if dependency_type == PRIVILEGE_DEPENDENCY => owner.acquire_revocation_lock(request_index),
            Some(owner) => owner.acquire_deletion_lock(request_index),
            None => {}
        }
    }
    // The holder of a lock may have dropped its object, or changed the owner.
    let mut dependents = &dependents & &list_dependents(role);
    // The commit revokes as the object's owner, which requires `action.user` to have that role's privileges.
    dependents.retain(|&(object, dependency_type)| {
        dependency_type != PRIVILEGE_DEPENDENCY
            || pg_sys::object_ownercheck(object.catalog.into(), object.oid.into(), action.user.into())
    });
    for &(object, dependency_type) in &dependents {
        if action.new_owner.is_none() && dependency_type == OWNER_DEPENDENCY {
            object.record_drop(request_index);
        }
    }
    PENDING_CHANGES.borrow_mut().push_back(PendingChange { request_index, role, action, dependents });
}

/// Keeps the changes of the first `request_count` requests.
pub fn truncate_changes(request_count: usize) {
    PENDING_CHANGES.borrow_mut().retain(|change| change.request_index < request_count);
}

/// Must run before the entry is applied, which may drop the roles.
pub unsafe fn begin_changes(request_count: usize) {
    truncate_changes(request_count);
    // An object skips an intermediate owner that is missing, because the transaction may have dropped that role again.
    let (mut changes, mut owned_objects) = (PENDING_CHANGES.take(), BTreeSet::new());
    for change in changes.iter_mut().rev() {
        let is_owner_missing = change.is_owner_missing();
        change.dependents.retain(|&(object, dependency_type)| {
            dependency_type != OWNER_DEPENDENCY || owned_objects.insert(object) || !is_owner_missing
        });
    }
    changes.retain(|change| !change.dependents.is_empty());
    PENDING_CHANGES.replace(changes);
    apply_pending_changes();
}

pub unsafe fn apply_pending_changes() {
    let (mut changes, mut dropped_objects) = (PENDING_CHANGES.take(), pg_sys::new_object_addresses());
    while let Some(change) = changes.pop_front_if(|change| !change.is_owner_missing()) {
        if change.action.new_owner.is_none() && change.action.behavior == pg_sys::DropBehavior::DROP_RESTRICT {
            // What an earlier statement has dropped must not restrict this one.
            drop_cascaded_objects(change.request_index);
        }
        change.apply_to_temporary_objects(dropped_objects);
        // The objects of one statement's roles may depend on each other.
        if changes.front().is_none_or(|next_change| next_change.request_index != change.request_index) {
            let flags = pg_sys::PERFORM_DELETION_QUIETLY as i32;
            pg_sys::performMultipleDeletions(dropped_objects, change.action.behavior, flags);
            dropped_objects = pg_sys::new_object_addresses();
        }
    }
    PENDING_CHANGES.replace(changes);
}

impl PendingChange {
    unsafe fn is_owner_missing(&self) -> bool {
        let cache = pg_sys::SysCacheIdentifier::AUTHOID;
        self.action.new_owner.is_some_and(|oid| catalog::find_cached_row(cache, oid.into()).is_none())
    }

    /// Adds the objects that the caller must drop to `dropped_objects`.
    unsafe fn apply_to_temporary_objects(&self, dropped_objects: *mut pg_sys::ObjectAddresses) {
        let role = Oid::from(self.role);
        // An earlier change or the entry may have dropped an object.
        for &(object, dependency_type) in
            self.dependents.iter().filter(|(object, _)| object.find_temporary_owner().is_some())
        {
            let address @ pg_sys::ObjectAddress { classId: catalog, objectId: oid, .. } = object.to_address();
            match (dependency_type, self.action.new_owner.map(Oid::from)) {
                (OWNER_DEPENDENCY, Some(owner)) if catalog == pg_sys::RelationRelationId => {
                    pg_sys::ATExecChangeOwner(oid, owner, true, pg_sys::AccessExclusiveLock as i32)
                }
                (OWNER_DEPENDENCY, Some(owner)) if catalog == pg_sys::TypeRelationId => {
                    call_guarded!(AlterTypeOwner_oid(oid, owner, true))
                }
                (OWNER_DEPENDENCY, Some(owner)) => call_guarded!(AlterObjectOwner_internal(catalog, oid, owner)),
                (PRIVILEGE_DEPENDENCY, None) => pg_sys::RemoveRoleFromObjectACL(role, catalog, oid),
                (POLICY_DEPENDENCY, None) if call_guarded!(RemoveRoleFromObjectPolicy(role, catalog, oid)) => {}
                (OWNER_DEPENDENCY | POLICY_DEPENDENCY, None) => {
                    pg_sys::add_exact_object_address(&address, dropped_objects)
                }
                _ => {}
            }
            pg_sys::CommandCounterIncrement();
        }
    }
}
