//! ALTER TABLE commands that keep a heap's index valid, but not the stored form of its entries.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, AlterTableType, ConstrType, NodeTag};

use super::adaptations::find_shared_relation;
use crate::access::{index, relation};
use crate::ddl::locks::{self, HeldLock};
use crate::pg::ffi::iter_pointers;
use crate::transaction::catalog::OpenRelation;

unsafe fn find_constraint<'a>(command: *mut pg_sys::AlterTableCmd) -> Option<&'a pg_sys::Constraint> {
    ((*command).subtype == AlterTableType::AT_AddConstraint).then(|| &*(*command).def.cast())
}

/// Returns the constraints with USING INDEX that give their index another `IndexKind`.
unsafe fn list_promotions(statement: &pg_sys::AlterTableStmt) -> Vec<&pg_sys::Constraint> {
    let constraints = iter_pointers(statement.cmds).filter_map(|command| find_constraint(command));
    constraints
        .filter(|each| !each.indexname.is_null() && (each.contype == ConstrType::CONSTR_PRIMARY || each.deferrable))
        .collect()
}

unsafe fn adds_foreign_key(command: *mut pg_sys::AlterTableCmd) -> bool {
    find_constraint(command).is_some_and(|constraint| constraint.contype == ConstrType::CONSTR_FOREIGN)
}

/// Returns whether PostgreSQL runs `command` after it has added the statement's foreign keys, and the order matters.
unsafe fn follows_foreign_keys(command: *mut pg_sys::AlterTableCmd) -> bool {
    use AlterTableType::*;
    [AT_ValidateConstraint, AT_AlterConstraint, AT_ChangeOwner, AT_EnableTrigAll, AT_DisableTrigAll]
        .contains(&(*command).subtype)
}

/// The validation of a foreign key may read a promoted index, which is rebuilt only after the statement. If `plan` has
/// both, moves its foreign keys, and the commands that must follow them, to the returned plan.
pub unsafe fn split_foreign_keys(plan: *mut pg_sys::PlannedStmt) -> Option<*mut pg_sys::PlannedStmt> {
    let get_statement = |plan: *mut pg_sys::PlannedStmt| &mut *(*plan).utilityStmt.cast::<pg_sys::AlterTableStmt>();
    if (*(*plan).utilityStmt).type_ != NodeTag::T_AlterTableStmt || list_promotions(get_statement(plan)).is_empty() {
        return None;
    }
    let (mut moved_commands, mut others) = (null_mut(), null_mut());
    for command in iter_pointers(get_statement(plan).cmds) {
        let list =
            if adds_foreign_key(command) || follows_foreign_keys(command) { &mut moved_commands } else { &mut others };
        *list = pg_sys::lappend(*list, command.cast());
    }
    let needs_index = |command: *mut pg_sys::AlterTableCmd| {
        adds_foreign_key(command) || (*command).subtype == AlterTableType::AT_ValidateConstraint
    };
    iter_pointers(moved_commands).any(needs_index).then(|| {
        let copy = pg_sys::copyObjectImpl(plan.cast()).cast();
        (get_statement(plan).cmds, get_statement(copy).cmds) = (others, moved_commands);
        copy
    })
}

pub unsafe fn reindex_index(index: pg_sys::Oid) {
    let persistence = pg_sys::get_rel_persistence(index);
    pg_sys::reindex_index(std::ptr::null(), index, false, persistence, &pg_sys::ReindexParams::default());
}

/// Must run after `statement`.
pub unsafe fn rebuild_outdated_indexes(statement: &pg_sys::AlterTableStmt) {
    for constraint in list_promotions(statement) {
        let Some(table) = find_shared_relation(statement.relation) else { break };
        pg_sys::CommandCounterIncrement();
        // The index has taken the name of its constraint.
        let name = if constraint.conname.is_null() { constraint.indexname } else { constraint.conname };
        reindex_index(pg_sys::get_relname_relid(name, pg_sys::get_rel_namespace(table)));
    }
    // PostgreSQL drops the indexes of a column whose type changes, and may attach their old storage after the primary
    // key has moved the rows. The command may have reached children and typed tables, which it has locked.
    let mut commands = iter_pointers::<pg_sys::AlterTableCmd>(statement.cmds);
    if commands.any(|command| (*command).subtype == AlterTableType::AT_AlterColumnType) {
        pg_sys::CommandCounterIncrement();
        let locks = locks::list_held_locks(pg_sys::AccessExclusiveLock..=pg_sys::AccessExclusiveLock);
        for oid in locks.iter().filter_map(HeldLock::get_relation_oid) {
            if let Some(table) = OpenRelation::try_open(oid.into(), pg_sys::NoLock)
                && (*table.0).rd_index.is_null()
                && relation::is_stored(table.0)
            {
                index::rebuild_older_indexes(table.0);
            }
        }
    }
}
