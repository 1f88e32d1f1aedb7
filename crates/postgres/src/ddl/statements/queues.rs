//! Queues the statements of all nodes that take a self-conflicting lock on one relation.
//!
//! A statement locks a relation locally before it asks the other nodes, so two that start together would deadlock.

use pgrx::pg_sys::{self, AlterTableType, Node, NodeTag, ObjectType, Oid, RangeVar};
use waterline_client::WaitPolicy;

use super::adaptations::find_shared_relation;
use super::partitions::{get_parent, iter_inheritors};
use crate::ddl::locks::{self, fence};
use crate::ffi::iter_pointers;

/// Any of these permits a statement that queues. A role without one must get its error at once, and block nobody.
const LOCKING_PRIVILEGES: u32 = pg_sys::ACL_UPDATE
    | pg_sys::ACL_DELETE
    | pg_sys::ACL_TRUNCATE
    | pg_sys::ACL_REFERENCES
    | pg_sys::ACL_TRIGGER
    | pg_sys::ACL_MAINTAIN;

/// Must run before `statement` locks a relation.
pub unsafe fn queue_statement(statement: *mut Node, wait_policy: WaitPolicy) {
    let names = list_locked_names(statement).into_iter().filter(|name| !name.is_null());
    for (oid, includes_children) in names.filter_map(|name| Some((find_shared_relation(name)?, (*name).inh))) {
        let has_children = includes_children && locks_children(statement) && may_lock_relation(oid);
        let children = has_children.then(|| iter_inheritors(oid).skip(1)).into_iter().flatten();
        for oid in list_locked_relations(statement, oid).into_iter().chain(children) {
            if !locks::is_created_object(oid.into()) && may_lock_relation(oid) {
                fence::lock_relation(oid, wait_policy);
            }
        }
    }
}

/// Returns whether `statement` takes its lock on every partition or child too.
unsafe fn locks_children(statement: *mut Node) -> bool {
    let column_commands =
        [AlterTableType::AT_AddColumn, AlterTableType::AT_AlterColumnType, AlterTableType::AT_DropColumn];
    match (*statement).type_ {
        NodeTag::T_AlterTableStmt => {
            iter_pointers::<pg_sys::AlterTableCmd>((*statement.cast::<pg_sys::AlterTableStmt>()).cmds)
                .all(|command| column_commands.contains(&(*command).subtype))
        }
        NodeTag::T_DropStmt => (*statement.cast::<pg_sys::DropStmt>()).removeType == ObjectType::OBJECT_TABLE,
        tag => matches!(tag, NodeTag::T_LockStmt | NodeTag::T_TruncateStmt),
    }
}

unsafe fn may_lock_relation(oid: Oid) -> bool {
    let (role, mut is_missing) = (pg_sys::GetUserId(), false);
    pg_sys::pg_class_aclcheck_ext(oid, role, LOCKING_PRIVILEGES.into(), &mut is_missing)
        == pg_sys::AclResult::ACLCHECK_OK
        || !is_missing && pg_sys::object_ownercheck(pg_sys::RelationRelationId, oid, role)
}

/// Returns the relations that `statement` locks for the one that it names as `oid`, in the order of their locks.
unsafe fn list_locked_relations(statement: *mut Node, oid: Oid) -> Vec<Oid> {
    let is_index =
        matches!(pg_sys::get_rel_relkind(oid) as u8, pg_sys::RELKIND_INDEX | pg_sys::RELKIND_PARTITIONED_INDEX);
    let owner = match (*statement).type_ {
        NodeTag::T_DropStmt | NodeTag::T_ReindexStmt if is_index => pg_sys::IndexGetRelation(oid, true),
        NodeTag::T_DropStmt
            if (*statement.cast::<pg_sys::DropStmt>()).removeType == ObjectType::OBJECT_TABLE
                && pg_sys::get_rel_relispartition(oid) =>
        {
            get_parent(oid)
        }
        _ => Oid::INVALID,
    };
    [owner, oid].into_iter().filter(|&oid| oid != Oid::INVALID).collect()
}

/// A name may be null. CREATE TABLE adds its foreign keys with an ALTER TABLE of their own.
unsafe fn list_locked_names(statement: *mut Node) -> Vec<*mut RangeVar> {
    match (*statement).type_ {
        NodeTag::T_AlterTableStmt => {
            let alter = &*statement.cast::<pg_sys::AlterTableStmt>();
            [alter.relation]
                .into_iter()
                .chain(iter_pointers(alter.cmds).filter_map(|command| find_other_table(command)))
                .collect()
        }
        NodeTag::T_AlterObjectSchemaStmt => vec![(*statement.cast::<pg_sys::AlterObjectSchemaStmt>()).relation],
        NodeTag::T_AlterPolicyStmt => vec![(*statement.cast::<pg_sys::AlterPolicyStmt>()).table],
        NodeTag::T_AlterSeqStmt => vec![(*statement.cast::<pg_sys::AlterSeqStmt>()).sequence],
        NodeTag::T_ClusterStmt => vec![(*statement.cast::<pg_sys::ClusterStmt>()).relation],
        NodeTag::T_CreatePolicyStmt => vec![(*statement.cast::<pg_sys::CreatePolicyStmt>()).table],
        NodeTag::T_CreateStmt => iter_pointers((*statement.cast::<pg_sys::CreateStmt>()).inhRelations).collect(),
        NodeTag::T_CreateTrigStmt => vec![(*statement.cast::<pg_sys::CreateTrigStmt>()).relation],
        NodeTag::T_DropStmt => list_dropped_names(&*statement.cast()),
        NodeTag::T_IndexStmt => vec![(*statement.cast::<pg_sys::IndexStmt>()).relation],
        NodeTag::T_LockStmt => {
            let lock = &*statement.cast::<pg_sys::LockStmt>();
            let is_self_conflicting =
                lock.mode as u32 >= pg_sys::ShareUpdateExclusiveLock && lock.mode as u32 != pg_sys::ShareLock;
            iter_pointers(lock.relations).filter(|_| is_self_conflicting).collect()
        }
        NodeTag::T_RefreshMatViewStmt => vec![(*statement.cast::<pg_sys::RefreshMatViewStmt>()).relation],
        NodeTag::T_ReindexStmt => vec![(*statement.cast::<pg_sys::ReindexStmt>()).relation],
        NodeTag::T_RenameStmt => vec![(*statement.cast::<pg_sys::RenameStmt>()).relation],
        NodeTag::T_RuleStmt => vec![(*statement.cast::<pg_sys::RuleStmt>()).relation],
        NodeTag::T_TruncateStmt => iter_pointers((*statement.cast::<pg_sys::TruncateStmt>()).relations).collect(),
        NodeTag::T_ViewStmt => {
            let view = &*statement.cast::<pg_sys::ViewStmt>();
            view.replace.then_some(view.view).into_iter().collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the table that `command` references, attaches, detaches or inherits from.
unsafe fn find_other_table(command: *mut pg_sys::AlterTableCmd) -> Option<*mut RangeVar> {
    let definition = (*command).def;
    match (*command).subtype {
        AlterTableType::AT_AddConstraint => Some((*definition.cast::<pg_sys::Constraint>()).pktable),
        AlterTableType::AT_AttachPartition | AlterTableType::AT_DetachPartition => {
            Some((*definition.cast::<pg_sys::PartitionCmd>()).name)
        }
        AlterTableType::AT_AddInherit => Some(definition.cast()),
        _ => None,
    }
}

unsafe fn list_dropped_names(statement: &pg_sys::DropStmt) -> Vec<*mut RangeVar> {
    use ObjectType::*;
    // The name of a table's trigger, policy or rule follows that of the table.
    let suffix_length = match statement.removeType {
        OBJECT_TABLE | OBJECT_VIEW | OBJECT_MATVIEW | OBJECT_SEQUENCE | OBJECT_INDEX => 0,
        OBJECT_TRIGGER | OBJECT_POLICY | OBJECT_RULE => 1,
        _ => return Vec::new(),
    };
    let to_relation_name = |names: *mut pg_sys::List| {
        pg_sys::makeRangeVarFromNameList(pg_sys::list_copy_head(names, (*names).length - suffix_length))
    };
    iter_pointers(statement.objects).map(to_relation_name).collect()
}
