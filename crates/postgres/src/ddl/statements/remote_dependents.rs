//! Has the other nodes check their temporary objects against what a statement changes (`apply::temporary_dependents`).

use std::cell::{Cell, RefCell};

use pgrx::pg_sys::{self, DropBehavior, Node, NodeTag, SubTransactionId};

use super::adaptations::find_shared_relation;
use crate::ddl::apply::memberships::list_memberships;
use crate::ddl::apply::temporary_dependents::{CatalogObject, ObjectChange, StatementChanges};
use crate::ddl::apply::temporary_owners::OwnerChange;
use crate::ddl::peers::PeerRequest;
use crate::ddl::{locks, peers};
use crate::pg::ffi::iter_pointers;
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction::catalog::constraints::{CONSTRAINT, find_constraint};

/// The changes of the running statement that no other node has checked yet.
pub(super) static UNCHECKED_CHANGES: BackendLocal<RefCell<Vec<(CatalogObject, ObjectChange)>>> =
    BackendLocal::new(RefCell::new(Vec::new()));
/// The requests that the transaction has sent and not rolled back, each with its subtransaction.
static REQUESTS: BackendLocal<RefCell<Vec<(SubTransactionId, StatementChanges)>>> =
    BackendLocal::new(RefCell::new(Vec::new()));
/// Whether other nodes still hold the locks of a request that was rolled back.
static HAS_ROLLED_BACK_REQUEST: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

/// Returns how `statement` drops objects. For the commands of ALTER TABLE, see `assign_drop_behaviors`.
pub unsafe fn classify_drops(statement: *mut Node) -> ObjectChange {
    classify_drop(match (*statement).type_ {
        NodeTag::T_DropStmt => (*statement.cast::<pg_sys::DropStmt>()).behavior,
        NodeTag::T_DropOwnedStmt => (*statement.cast::<pg_sys::DropOwnedStmt>()).behavior,
        _ => DropBehavior::DROP_RESTRICT,
    })
}

fn classify_drop(behavior: DropBehavior::Type) -> ObjectChange {
    if behavior == DropBehavior::DROP_CASCADE { ObjectChange::DropCascade } else { ObjectChange::DropRestrict }
}

/// Must run before `statement`. Returns the columns and constraints that the commands of an ALTER TABLE drop, in their order.
pub unsafe fn list_drop_targets(statement: *mut Node) -> Vec<(CatalogObject, ObjectChange)> {
    let alter = pgrx::is_a(statement, NodeTag::T_AlterTableStmt).then(|| &*statement.cast::<pg_sys::AlterTableStmt>());
    let Some((alter, table)) = alter.and_then(|alter| Some((alter, find_shared_relation(alter.relation)?))) else {
        return Vec::new();
    };
    let find_target = |command: &pg_sys::AlterTableCmd| match command.subtype {
        pg_sys::AlterTableType::AT_DropColumn => {
            let column = pg_sys::get_attnum(table, command.name).into();
            (column > 0).then(|| CatalogObject { column, ..CatalogObject::new(pg_sys::RelationRelationId, table) })
        }
        pg_sys::AlterTableType::AT_DropConstraint => {
            Some(CatalogObject::new(CONSTRAINT, find_constraint(table, command.name)?.oid))
        }
        _ => None,
    };
    let commands = iter_pointers::<pg_sys::AlterTableCmd>(alter.cmds);
    commands.filter_map(|command| Some((find_target(&*command)?, classify_drop((*command).behavior)))).collect()
}

/// Gives each recorded drop the behavior of its command. A command drops its target after the objects that depend on it.
pub unsafe fn assign_drop_behaviors(mut targets: &[(CatalogObject, ObjectChange)]) {
    let mut command_change = match targets.last() {
        // The columns of typed tables follow the last attribute. If there are any, all commands have CASCADE.
        Some(&(target, change))
            if pg_sys::get_rel_relkind(target.oid.into()) as u8 == pg_sys::RELKIND_COMPOSITE_TYPE =>
        {
            change
        }
        _ => ObjectChange::DropRestrict,
    };
    let mut changes = UNCHECKED_CHANGES.borrow_mut();
    for (object, change) in changes.iter_mut().rev().filter(|(_, change)| matches!(change, ObjectChange::DropRestrict))
    {
        if let Some(index) = targets.iter().position(|(target, _)| target == object) {
            (command_change, targets) = (targets[index].1, &targets[..index]);
        }
        *change = command_change;
    }
}

/// Must run after `statement`.
unsafe fn build_owner_change(statement: *mut Node) -> Option<OwnerChange> {
    let (roles, new_owner, behavior) = match (*statement).type_ {
        NodeTag::T_DropOwnedStmt => {
            let drop = &*statement.cast::<pg_sys::DropOwnedStmt>();
            (drop.roles, None, drop.behavior)
        }
        NodeTag::T_ReassignOwnedStmt => {
            let reassign = &*statement.cast::<pg_sys::ReassignOwnedStmt>();
            let new_owner = pg_sys::get_rolespec_oid(reassign.newrole, false);
            // PostgreSQL has excluded a DROP ROLE only if an object of this node has changed its owner.
            pg_sys::shdepLockAndCheckObject(pg_sys::AuthIdRelationId, new_owner);
            (reassign.roles, Some(new_owner.into()), DropBehavior::DROP_RESTRICT)
        }
        _ => return None,
    };
    let roles = iter_pointers(roles).map(|role| pg_sys::get_rolespec_oid(role, false).into()).collect();
    let (user, memberships) = match pg_sys::superuser() {
        true => (pg_sys::BOOTSTRAP_SUPERUSERID, None),
        false => (pg_sys::GetUserId().into(), Some(list_memberships(pg_sys::GetUserId().into()))),
    };
    Some(OwnerChange { roles, new_owner, behavior, user, memberships })
}

/// Returns whether the transaction has run DROP OWNED or REASSIGN OWNED, which other nodes apply when it commits.
#[inline]
pub fn has_owner_changes() -> bool {
    REQUESTS.borrow().iter().any(|(_, changes)| changes.owner_change.is_some())
}

pub fn get_request_count() -> usize {
    REQUESTS.borrow().len()
}

pub fn list_statements() -> Vec<StatementChanges> {
    REQUESTS.borrow().iter().map(|(_, changes)| changes.clone()).collect()
}

/// Must run while `object` still has its rows in `pg_depend`.
pub unsafe fn record_change(object: CatalogObject, change: ObjectChange) {
    if object.catalog == pg_sys::AuthIdRelationId.to_u32() {
        UNCHECKED_CHANGES.borrow_mut().push((object, ObjectChange::DropRole));
    } else if !pg_sys::IsSharedRelation(object.catalog.into())
        && !locks::is_created_object(object.oid)
        && object.find_temporary_owner().is_none()
    {
        UNCHECKED_CHANGES.borrow_mut().push((object, change));
    }
}

pub fn clear_changes() {
    UNCHECKED_CHANGES.borrow_mut().clear();
    roll_back_changes(0);
    HAS_ROLLED_BACK_REQUEST.set(false);
}

pub fn take_rollback_flag() -> bool {
    HAS_ROLLED_BACK_REQUEST.take()
}

/// The subtransactions inside `subtransaction` have higher ids.
pub fn roll_back_changes(subtransaction: SubTransactionId) {
    if REQUESTS.borrow_mut().extract_if(.., |(id, _)| *id >= subtransaction).count() > 0 {
        HAS_ROLLED_BACK_REQUEST.set(true);
    }
}

/// Must run after `statement`, once all nodes hold its locks, which keep new dependent objects from being created.
pub unsafe fn check_recorded_changes(statement: *mut Node) {
    let changes = StatementChanges { objects: UNCHECKED_CHANGES.take(), owner_change: build_owner_change(statement) };
    if !changes.objects.is_empty() || changes.owner_change.is_some() {
        crate::ddl::release::register_callback();
        let request_index = get_request_count();
        REQUESTS.borrow_mut().push((pg_sys::GetCurrentSubTransactionId(), changes.clone()));
        peers::run_locking_request(
            &PeerRequest::CheckTemporaryDependents { changes, request_index },
            settings::get_lock_timeout(),
        );
    }
}
