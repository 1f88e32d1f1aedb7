//! Decides which locks on built-in relations bind the other nodes.
//!
//! Maintenance of a built-in table affects only one node's copy of it, so its locks stay on that node.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pgrx::pg_sys;

use super::{HeldLock, list_ddl_locks};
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

/// `lock` is on the built-in relation `oid`. A query of a system view never needs a lock in storage, so it works during an outage.
pub(super) unsafe fn binds_other_nodes(lock: &HeldLock, oid: u32) -> bool {
    // The kind of a dropped relation is 0.
    let is_view_or_dropped = || matches!(pg_sys::get_rel_relkind(oid.into()) as u8, 0 | pg_sys::RELKIND_VIEW);
    lock.mode >= pg_sys::ShareUpdateExclusiveLock
        && (EXPLICIT_LOCKS.borrow().contains(lock) || oid >= FIRST_UNPINNED_OID && is_view_or_dropped())
}
