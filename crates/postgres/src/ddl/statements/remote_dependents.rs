//! Has the other nodes check their temporary objects against what a statement drops (`apply::temporary_dependents`).

use std::cell::RefCell;

use pgrx::pg_sys::{self, DropBehavior, Node, NodeTag};

use crate::ddl::apply::temporary_dependents::{CatalogObject, ObjectChange};
use crate::ddl::peers::PeerRequest;
use crate::ddl::{locks, peers};
use crate::ffi::iter_pointers;
use crate::local::BackendLocal;
use crate::settings;

/// The changes of the running statement that no other node has checked yet.
pub(super) static UNCHECKED_CHANGES: BackendLocal<RefCell<Vec<(CatalogObject, ObjectChange)>>> =
    BackendLocal::new(RefCell::new(Vec::new()));

/// Returns how `statement` drops objects. An ALTER TABLE cascades if any of its commands does.
pub unsafe fn classify_drops(statement: *mut Node) -> ObjectChange {
    let is_cascade = |behavior| behavior == DropBehavior::DROP_CASCADE;
    let has_cascade = match (*statement).type_ {
        NodeTag::T_DropStmt => is_cascade((*statement.cast::<pg_sys::DropStmt>()).behavior),
        NodeTag::T_DropOwnedStmt => is_cascade((*statement.cast::<pg_sys::DropOwnedStmt>()).behavior),
        NodeTag::T_AlterTableStmt => {
            iter_pointers::<pg_sys::AlterTableCmd>((*statement.cast::<pg_sys::AlterTableStmt>()).cmds)
                .any(|command| is_cascade((*command).behavior))
        }
        _ => false,
    };
    if has_cascade { ObjectChange::DropCascade } else { ObjectChange::DropRestrict }
}

/// Must run while `object` still has its rows in `pg_depend`.
pub unsafe fn record_change(object: CatalogObject, change: ObjectChange) {
    if !pg_sys::IsSharedRelation(object.catalog.into())
        && !locks::is_created_object(object.oid)
        && object.find_temporary_owner().is_none()
    {
        UNCHECKED_CHANGES.borrow_mut().push((object, change));
    }
}

pub fn clear_changes() {
    UNCHECKED_CHANGES.borrow_mut().clear();
}

/// Must run once all nodes hold the statement's locks, which keep new dependent objects from being created.
pub unsafe fn check_recorded_changes() {
    let changes = UNCHECKED_CHANGES.take();
    if !changes.is_empty() {
        peers::run_locking_request(&PeerRequest::CheckTemporaryDependents { changes }, settings::get_lock_timeout());
    }
}
