//! Extends another node's DROP OWNED, REASSIGN OWNED and DROP ROLE to the temporary objects here.

use std::cell::RefCell;
use std::collections::VecDeque;

use pgrx::pg_sys::{self, Oid};
use serde::{Deserialize, Serialize};

use super::temporary_dependents::CatalogObject;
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

impl SharedDependencyForm {
    unsafe fn find_temporary_owner(&self) -> Option<CatalogObject> {
        let object = CatalogObject::new(self.object.classId, self.object.objectId);
        (self.database == pg_sys::MyDatabaseId).then(|| object.find_temporary_owner())?
    }
}

unsafe fn list_dependencies(role: u32) -> Vec<SharedDependencyForm> {
    let dependencies = OpenRelation::open(catalog::SHARED_DEPEND.into(), pg_sys::AccessShareLock);
    let keys = &mut [build_oid_key(5, pg_sys::AuthIdRelationId), build_oid_key(6, role.into())];
    catalog::scan_catalog(&dependencies, SHARED_DEPEND_REFERENCE_INDEX.into(), keys)
        .into_iter()
        .map(|row| *get_form(row))
        .collect()
}

pub unsafe fn lock_objects(role: u32) {
    let owners = list_dependencies(role).into_iter().filter_map(|row| row.find_temporary_owner());
    owners.for_each(|owner| pg_sys::AcquireDeletionLock(&owner.to_address(), 0));
}

/// The other node has found no object of `role`, so any that another database has here is temporary.
pub unsafe fn check_role_is_unused(role: u32, is_disowned: bool, is_revoked: bool) {
    let forbids_drop = |row: &SharedDependencyForm| {
        let is_removed = is_revoked || is_disowned && row.dependency_type == OWNER_DEPENDENCY;
        ![Oid::INVALID, pg_sys::MyDatabaseId].contains(&row.database)
            || !is_removed && row.find_temporary_owner().is_some()
    };
    if list_dependencies(role).iter().any(forbids_drop) {
        let name = to_string(pg_sys::GetUserNameFromId(role.into(), false));
        Report::new("2BP01", format!("role \"{name}\" cannot be dropped because some objects depend on it")).raise();
    }
}

/// DROP OWNED, or REASSIGN OWNED if it has a `new_owner`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnerChange {
    pub role: u32,
    pub new_owner: Option<u32>,
    pub behavior: pg_sys::DropBehavior::Type,
}

/// The changes of the served transaction that wait for its entry to create their new owner.
static PENDING_CHANGES: BackendLocal<RefCell<VecDeque<OwnerChange>>> = BackendLocal::new(RefCell::new(VecDeque::new()));

/// Must run before the entry is applied, which may drop the roles.
pub unsafe fn begin_changes(changes: Vec<OwnerChange>) {
    PENDING_CHANGES.replace(changes.into());
    apply_pending_changes();
}

pub unsafe fn apply_pending_changes() {
    let has_owner = |change: &mut OwnerChange| {
        change
            .new_owner
            .is_none_or(|oid| catalog::find_cached_row(pg_sys::SysCacheIdentifier::AUTHOID, oid.into()).is_some())
    };
    let mut changes = PENDING_CHANGES.take();
    while let Some(change) = changes.pop_front_if(has_owner) {
        change.apply_to_temporary_objects();
    }
    PENDING_CHANGES.replace(changes);
}

pub fn clear_changes() {
    PENDING_CHANGES.take();
}

impl OwnerChange {
    unsafe fn apply_to_temporary_objects(&self) {
        lock_objects(self.role);
        let (role, dropped_objects) = (Oid::from(self.role), pg_sys::new_object_addresses());
        for row in list_dependencies(self.role).into_iter().filter(|row| row.find_temporary_owner().is_some()) {
            let pg_sys::ObjectAddress { classId: catalog, objectId: oid, .. } = row.object;
            match (row.dependency_type, self.new_owner.map(Oid::from)) {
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
                    pg_sys::add_exact_object_address(&row.object, dropped_objects)
                }
                _ => {}
            }
            pg_sys::CommandCounterIncrement();
        }
        pg_sys::performMultipleDeletions(dropped_objects, self.behavior, pg_sys::PERFORM_DELETION_QUIETLY as i32);
    }
}
