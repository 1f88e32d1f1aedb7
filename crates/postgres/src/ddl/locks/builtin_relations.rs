//! Decides which locks on built-in relations bind the other nodes.
//!
//! Maintenance of a built-in table affects only one node's copy of it, so its locks stay on that node.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pgrx::pg_sys;

use super::{HeldLock, list_ddl_locks, list_lock_instances};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::FIRST_UNPINNED_OID;

/// The locks that the current transaction held after a LOCK TABLE.
static EXPLICIT_LOCKS: BackendLocal<RefCell<BTreeSet<HeldLock>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

/// Must run after LOCK TABLE, before its locks are extended to the cluster.
pub unsafe fn record_explicit_locks() {
    let locks = list_ddl_locks();
    EXPLICIT_LOCKS.borrow_mut().extend(locks);
}

pub(super) fn clear_explicit_locks() {
    EXPLICIT_LOCKS.borrow_mut().clear();
}

/// Returns the system catalogs of this database, shared ones included, on which another process holds ACCESS EXCLUSIVE.
pub unsafe fn list_locked_catalogs() -> Vec<pg_sys::Oid> {
    let locks = list_lock_instances().into_iter().filter(|instance| {
        let tag = instance.locktag;
        u32::from(tag.locktag_type) == pg_sys::LockTagType::LOCKTAG_RELATION
            && [0, pg_sys::MyDatabaseId.to_u32()].contains(&tag.locktag_field1)
            && tag.locktag_field2 < FIRST_UNPINNED_OID
            && instance.holdMask & (1 << pg_sys::AccessExclusiveLock) != 0
            && instance.pid != pg_sys::MyProcPid
    });
    locks.map(|instance| instance.locktag.locktag_field2.into()).collect()
}

/// Returns once each of `catalogs` has been readable. `lock_timeout` and deadlock detection apply.
pub unsafe fn wait_for_catalogs(catalogs: &[pg_sys::Oid]) {
    for &catalog in catalogs {
        pg_sys::LockRelationOid(catalog, pg_sys::AccessShareLock as i32);
        pg_sys::UnlockRelationOid(catalog, pg_sys::AccessShareLock as i32);
    }
}

/// `lock` is on the built-in relation `oid`. A query of a system view never needs a lock in storage, so it works during an outage.
pub(super) unsafe fn binds_other_nodes(lock: &HeldLock, oid: u32) -> bool {
    // The kind of a dropped relation is 0.
    let is_view_or_dropped = || matches!(pg_sys::get_rel_relkind(oid.into()) as u8, 0 | pg_sys::RELKIND_VIEW);
    lock.mode >= pg_sys::ShareUpdateExclusiveLock
        && (EXPLICIT_LOCKS.borrow().contains(lock) || oid >= FIRST_UNPINNED_OID && is_view_or_dropped())
}
