//! Extends another node's DROP OWNED, REASSIGN OWNED and DROP ROLE to the temporary objects here.
//!
//! The statement selects and locks the objects, and its commit changes them, because it may be rolled back to a savepoint. Until
//! then, checks see its effect in a dry run: a subtransaction that makes the pending changes and is rolled back.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::CString;

use pgrx::pg_sys::{self, Oid};
use serde::{Deserialize, Serialize};

use super::memberships::{Membership, with_memberships};
use super::temporary_dependents::{CatalogObject, drop_cascaded_objects};
use super::temporary_sessions::{reject_object_in_database, reject_temporary_object};
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, OpenRelation, build_oid_key, get_form, to_string};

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

/// A temporary object that depends on a role.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Dependent {
    object: CatalogObject,
    role: u32,
    dependency_type: u8,
}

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

/// Returns the dependents that `role` has in the current database.
unsafe fn list_dependents(role: u32) -> BTreeSet<Dependent> {
    let rows = list_dependencies(role).into_iter().filter(|row| row.database == pg_sys::MyDatabaseId);
    rows.map(|row| Dependent {
        object: CatalogObject::from_address(row.object),
        role,
        dependency_type: row.dependency_type,
    })
    .filter(|dependent| dependent.object.find_temporary_owner().is_some())
    .collect()
}

/// A role that the served transaction has created has no name here.
unsafe fn format_role_name(role: u32) -> String {
    pg_sys::GetUserNameFromId(role.into(), true).as_ref().map_or(role.to_string(), |name| to_string(name))
}

/// The other node has found no object of `role`, so any that another database has here is temporary.
pub unsafe fn check_role_is_unused(role: u32) {
    let message = format!("role \"{}\" cannot be dropped because some objects depend on it", format_role_name(role));
    for row in list_dependencies(role) {
        if ![Oid::INVALID, pg_sys::MyDatabaseId].contains(&row.database) {
            reject_object_in_database(row.database, "2BP01", &message);
        }
    }
    for dependent in read_in_dry_run(|| list_dependents(role)) {
        if !dependent.object.is_cascaded() {
            reject_temporary_object(dependent.object, "2BP01", &message);
        }
    }
}

/// DROP OWNED, or REASSIGN OWNED if it has a `new_owner`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnerChange {
    pub roles: Vec<u32>,
    pub new_owner: Option<u32>,
    pub behavior: pg_sys::DropBehavior::Type,
    /// The `current_user` of the statement, or the bootstrap superuser for any superuser.
    pub user: u32,
    /// Those through which `user` inherits, unless it is a superuser. They may be uncommitted.
    pub memberships: Option<BTreeSet<Membership>>,
}

struct PendingChange {
    request_index: usize,
    action: OwnerChange,
    /// Those that `action.roles` had at the time of the statement.
    dependents: Vec<Dependent>,
}

/// The changes of the served transaction that wait for its commit.
static PENDING_CHANGES: BackendLocal<RefCell<Vec<PendingChange>>> = BackendLocal::new(RefCell::new(Vec::new()));

impl OwnerChange {
    unsafe fn list_changed_dependents(&self) -> Vec<Dependent> {
        let dependents = self.roles.iter().flat_map(|&role| list_dependents(role));
        dependents
            .filter(|dependent| self.new_owner.is_none() || dependent.dependency_type == OWNER_DEPENDENCY)
            .collect()
    }

    /// After an error, the rollback restores the user.
    unsafe fn revoke_privileges(&self, dependent: Dependent) {
        let (Dependent { object, role, .. }, mut user, mut context) = (dependent, Oid::INVALID, 0);
        pg_sys::GetUserIdAndSecContext(&mut user, &mut context);
        pg_sys::SetUserIdAndSecContext(self.user.into(), context | pg_sys::SECURITY_LOCAL_USERID_CHANGE as i32);
        let revoke = || pg_sys::RemoveRoleFromObjectACL(role.into(), object.catalog.into(), object.oid.into());
        match &self.memberships {
            Some(memberships) => with_memberships(self.user, memberships, revoke),
            None => revoke(),
        }
        pg_sys::SetUserIdAndSecContext(user, context);
    }
}

/// Selects and locks the objects that `action` changes, and raises the error that PostgreSQL has for changing them.
pub unsafe fn record_change(action: &OwnerChange, request_index: usize) {
    let mut dependents = read_in_dry_run(|| action.list_changed_dependents());
    if dependents.is_empty() {
        return;
    }
    for &Dependent { object, dependency_type, .. } in &dependents {
        match object.find_temporary_owner() {
            Some(owner) if dependency_type == PRIVILEGE_DEPENDENCY => owner.acquire_revocation_lock(request_index),
            Some(owner) => owner.acquire_deletion_lock(request_index),
            None => {}
        }
    }
    // The holder of a lock may have dropped its object, or changed the owner.
    let current_dependents = BTreeSet::from_iter(read_in_dry_run(|| action.list_changed_dependents()));
    dependents.retain(|dependent| current_dependents.contains(dependent));
    let mut dropped_objects: Vec<_> = dependents.iter().map(|dependent| dependent.object).collect();
    PENDING_CHANGES.borrow_mut().push(PendingChange { request_index, action: action.clone(), dependents });
    read_in_dry_run(|| dropped_objects.retain(|object| object.find_temporary_owner().is_none()));
    dropped_objects.into_iter().for_each(|object| object.record_drop(request_index));
}

/// Rejects the objects that `action` would change. This node has missed its statement, so it is unknown which existed then.
pub unsafe fn reject_missed_change(action: &OwnerChange) {
    let command = if action.new_owner.is_some() { "REASSIGN OWNED" } else { "DROP OWNED" };
    for Dependent { object, role, .. } in action.list_changed_dependents() {
        let (name, description) = (format_role_name(role), object.format_description());
        let message = format!("{command} BY \"{name}\" missed {description}, whose compute node did not respond");
        reject_temporary_object(object, "55006", &message);
    }
}

/// Keeps the changes of the first `request_count` requests.
pub fn truncate_changes(request_count: usize) {
    PENDING_CHANGES.borrow_mut().retain(|change| change.request_index < request_count);
}

/// Calls `read_catalog` with `PENDING_CHANGES` applied. After an error, the sender's ROLLBACK TO ends the subtransaction.
unsafe fn read_in_dry_run<T>(read_catalog: impl FnOnce() -> T) -> T {
    if PENDING_CHANGES.borrow().is_empty() {
        return read_catalog();
    }
    let (context, owner) = (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner);
    pg_sys::BeginInternalSubTransaction(std::ptr::null());
    apply_pending_changes();
    let result = read_catalog();
    pg_sys::RollbackAndReleaseCurrentSubTransaction();
    pg_sys::MemoryContextSwitchTo(context);
    pg_sys::CurrentResourceOwner = owner;
    result
}

/// Must run before the entry is applied, which may drop the roles.
pub unsafe fn apply_pending_changes() {
    let changes = PENDING_CHANGES.borrow();
    if changes.is_empty() {
        return;
    }
    let roles = OpenRelation::open(pg_sys::AuthIdRelationId, pg_sys::RowExclusiveLock);
    let new_owners = changes.iter().filter_map(|change| change.action.new_owner);
    let placeholders: Vec<_> = new_owners.filter_map(|role| insert_missing_role(&roles, role)).collect();
    changes.iter().for_each(|change| change.apply_to_temporary_objects());
    placeholders.into_iter().for_each(|row| pg_sys::CatalogTupleDelete(roles.0, &raw mut (*row).t_self));
    pg_sys::CommandCounterIncrement();
}

/// PostgreSQL requires a new owner to exist. Returns the placeholder row for `role`, if the served transaction has created it.
unsafe fn insert_missing_role(roles: &OpenRelation, role: u32) -> Option<pg_sys::HeapTuple> {
    let find_role = |oid: u32| catalog::find_cached_row(pg_sys::SysCacheIdentifier::AUTHOID, oid.into());
    find_role(role).is_none().then(|| {
        let row = find_role(pg_sys::ROLE_PG_MONITOR).expect("a predefined role cannot be dropped");
        let name = CString::new(format!("pg_uncommitted_{role}")).expect("the name has no zero byte");
        let form = get_form::<pg_sys::FormData_pg_authid>(row);
        form.oid = role.into();
        pg_sys::namestrcpy(&mut form.rolname, name.as_ptr());
        pg_sys::CatalogTupleInsert(roles.0, row);
        pg_sys::CommandCounterIncrement();
        row
    })
}

impl PendingChange {
    unsafe fn apply_to_temporary_objects(&self) {
        if self.action.new_owner.is_none() && self.action.behavior == pg_sys::DropBehavior::DROP_RESTRICT {
            // What an earlier statement has dropped must not restrict this one.
            drop_cascaded_objects(self.request_index);
        }
        let dropped_objects = pg_sys::new_object_addresses();
        // An earlier change may have dropped an object.
        for &dependent in self.dependents.iter().filter(|dependent| dependent.object.find_temporary_owner().is_some()) {
            let address @ pg_sys::ObjectAddress { classId: catalog, objectId: oid, .. } = dependent.object.to_address();
            let role = Oid::from(dependent.role);
            match (dependent.dependency_type, self.action.new_owner.map(Oid::from)) {
                (OWNER_DEPENDENCY, Some(owner)) if catalog == pg_sys::RelationRelationId => {
                    pg_sys::ATExecChangeOwner(oid, owner, true, pg_sys::AccessExclusiveLock as i32)
                }
                (OWNER_DEPENDENCY, Some(owner)) if catalog == pg_sys::TypeRelationId => {
                    call_guarded!(AlterTypeOwner_oid(oid, owner, true))
                }
                (OWNER_DEPENDENCY, Some(owner)) => call_guarded!(AlterObjectOwner_internal(catalog, oid, owner)),
                (PRIVILEGE_DEPENDENCY, None) => self.action.revoke_privileges(dependent),
                (POLICY_DEPENDENCY, None) if call_guarded!(RemoveRoleFromObjectPolicy(role, catalog, oid)) => {}
                (OWNER_DEPENDENCY | POLICY_DEPENDENCY, None) => {
                    pg_sys::add_exact_object_address(&address, dropped_objects)
                }
                _ => {}
            }
            pg_sys::CommandCounterIncrement();
        }
        // The objects may depend on each other.
        pg_sys::performMultipleDeletions(
            dropped_objects,
            self.action.behavior,
            pg_sys::PERFORM_DELETION_QUIETLY as i32,
        );
    }
}
