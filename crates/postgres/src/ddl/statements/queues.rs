//! Queues the statements of all nodes that take conflicting locks of DDL on one relation.
//!
//! A statement locks a relation locally before it asks the other nodes, so of two that start together, one would have
//! to start again (`restarts`).

use std::cell::LazyCell;
use std::ffi::c_char;

use pgrx::pg_sys::{self, AlterTableType, Node, NodeTag, ObjectType, Oid, RangeVar};
use waterline_transaction::{LockMode, WaitPolicy};

use super::adaptations::find_shared_relation;
use super::concurrent_index::is_concurrent_build;
use super::partitions::{get_parent, iter_inheritors};
use crate::ddl::locks;
use crate::ddl::locks::fence::{self, LockKind};
use crate::pg::ffi::{call_guarded, iter_pointers};
use crate::transaction::catalog::{self, OpenRelation};

/// Any of these permits a statement that queues. A role without one must get its error at once, and block nobody.
const LOCKING_PRIVILEGES: u32 = pg_sys::ACL_UPDATE
    | pg_sys::ACL_DELETE
    | pg_sys::ACL_TRUNCATE
    | pg_sys::ACL_REFERENCES
    | pg_sys::ACL_TRIGGER
    | pg_sys::ACL_MAINTAIN;

unsafe extern "C-unwind" {
    fn get_relation_policy_oid(table: Oid, name: *const c_char, is_missing_ok: bool) -> Oid;
    fn get_rewrite_oid(table: Oid, name: *const c_char, is_missing_ok: bool) -> Oid;
}

/// Must run before `statement` locks a relation.
pub unsafe fn queue_statement(statement: *mut Node, wait_policy: WaitPolicy) {
    let holds_locks = LazyCell::new(|| locks::holds_shared_relation_lock());
    let names = list_locked_names(statement).into_iter().filter(|name| !name.is_null());
    for (oid, includes_children) in names.filter_map(|name| Some((find_shared_relation(name)?, (*name).inh))) {
        let has_children = includes_children && locks_children(statement) && may_lock_relation(oid);
        let children = has_children.then(|| iter_inheritors(oid).skip(1)).into_iter().flatten();
        for oid in list_locked_relations(statement, oid).into_iter().chain(children) {
            if !locks::is_created_object(oid.into()) && may_lock_relation(oid) {
                for (kind, mode) in list_queue_locks(statement, oid) {
                    fence::lock_relation(oid, kind, mode, wait_policy, *holds_locks);
                }
            }
        }
    }
}

/// Without CONCURRENTLY, CREATE INDEX and REINDEX lock the table in SHARE mode, which does not conflict with itself.
/// Two CREATE INDEX statements still queue, because both may update the table's catalog row.
unsafe fn list_queue_locks(statement: *mut Node, oid: Oid) -> Vec<(LockKind, LockMode)> {
    let share_lock = (LockKind::Relation, LockMode::Share);
    let may_share = !is_concurrent_build(statement) && !is_index(oid);
    match (*statement).type_ {
        NodeTag::T_IndexStmt if may_share => vec![(LockKind::IndexCreation, LockMode::Update), share_lock],
        NodeTag::T_ReindexStmt if may_share => vec![share_lock],
        _ => vec![(LockKind::Relation, LockMode::Update)],
    }
}

unsafe fn is_index(oid: Oid) -> bool {
    matches!(pg_sys::get_rel_relkind(oid) as u8, pg_sys::RELKIND_INDEX | pg_sys::RELKIND_PARTITIONED_INDEX)
}

pub unsafe fn is_column_change(command: *mut pg_sys::AlterTableCmd) -> bool {
    [AlterTableType::AT_AddColumn, AlterTableType::AT_AlterColumnType, AlterTableType::AT_DropColumn]
        .contains(&(*command).subtype)
}

/// Returns whether `statement` takes its lock on every partition or child too.
unsafe fn locks_children(statement: *mut Node) -> bool {
    match (*statement).type_ {
        NodeTag::T_AlterTableStmt => {
            iter_pointers::<pg_sys::AlterTableCmd>((*statement.cast::<pg_sys::AlterTableStmt>()).cmds)
                .all(|command| is_column_change(command))
        }
        NodeTag::T_DropStmt => (*statement.cast::<pg_sys::DropStmt>()).removeType == ObjectType::OBJECT_TABLE,
        tag => matches!(tag, NodeTag::T_LockStmt | NodeTag::T_TruncateStmt),
    }
}

/// Returns the table of the index `oid`, or `oid` if it is no index.
pub unsafe fn get_table(oid: Oid) -> Oid {
    let table = pg_sys::IndexGetRelation(oid, true);
    if table == Oid::INVALID { oid } else { table }
}

pub unsafe fn may_lock_relation(oid: Oid) -> bool {
    // An index has the privileges of its table.
    let oid = get_table(oid);
    let (role, mut is_missing) = (pg_sys::GetUserId(), false);
    pg_sys::pg_class_aclcheck_ext(oid, role, LOCKING_PRIVILEGES.into(), &mut is_missing)
        == pg_sys::AclResult::ACLCHECK_OK
        || !is_missing && pg_sys::object_ownercheck(pg_sys::RelationRelationId, oid, role)
}

/// Returns the relations that `statement` locks for the one that it names as `oid`, in the order of their locks.
unsafe fn list_locked_relations(statement: *mut Node, oid: Oid) -> Vec<Oid> {
    let owner = match (*statement).type_ {
        NodeTag::T_DropStmt | NodeTag::T_ReindexStmt if is_index(oid) => pg_sys::IndexGetRelation(oid, true),
        NodeTag::T_ReindexStmt if !is_concurrent_build(statement) => return [vec![oid], list_indexes(oid)].concat(),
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

/// Does not lock `table`.
pub unsafe fn list_indexes(table: Oid) -> Vec<Oid> {
    let indexes = OpenRelation::open(catalog::INDEX.into(), pg_sys::AccessShareLock);
    let key = catalog::build_oid_key(pg_sys::Anum_pg_index_indrelid as i16, table);
    let rows = catalog::scan_catalog(&indexes, pg_sys::IndexIndrelidIndexId.into(), &mut [key]);
    let mut oids: Vec<_> =
        rows.into_iter().map(|row| catalog::get_form::<pg_sys::FormData_pg_index>(row).indexrelid).collect();
    oids.sort_unstable_by_key(|oid| oid.to_u32());
    oids
}

/// Returns the relations that `statement` names, in the order in which PostgreSQL locks them.
pub unsafe fn list_named_relations(statement: *mut Node) -> Vec<u32> {
    let names = match (*statement).type_ {
        NodeTag::T_LockStmt => iter_pointers((*statement.cast::<pg_sys::LockStmt>()).relations).collect(),
        _ => list_locked_names(statement),
    };
    let oids = names.into_iter().filter_map(|name| find_shared_relation(name.as_ref()?));
    oids.flat_map(|oid| list_locked_relations(statement, oid)).map(Oid::to_u32).collect()
}

/// A name may be null. CREATE TABLE adds its foreign keys with an ALTER TABLE of their own.
pub unsafe fn list_locked_names(statement: *mut Node) -> Vec<*mut RangeVar> {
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
        NodeTag::T_CreateStmt => {
            let create = &*statement.cast::<pg_sys::CreateStmt>();
            iter_pointers(create.inhRelations).filter(|_| !is_skipped_creation(create)).collect()
        }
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

/// PostgreSQL skips the statement before it locks the parents.
unsafe fn is_skipped_creation(statement: &pg_sys::CreateStmt) -> bool {
    let name = statement.relation;
    statement.if_not_exists
        && pg_sys::get_relname_relid((*name).relname, pg_sys::RangeVarGetCreationNamespace(name)) != Oid::INVALID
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
    let objects = iter_pointers::<pg_sys::List>(statement.objects);
    match statement.removeType {
        OBJECT_TABLE | OBJECT_VIEW | OBJECT_MATVIEW | OBJECT_SEQUENCE | OBJECT_INDEX => {
            objects.map(|names| pg_sys::makeRangeVarFromNameList(names)).collect()
        }
        OBJECT_TRIGGER | OBJECT_POLICY | OBJECT_RULE => {
            objects.filter_map(|names| find_owning_table(statement.removeType, names)).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the table of the trigger, policy or rule `names`, if that object exists. Otherwise DROP keeps no lock.
unsafe fn find_owning_table(object_type: ObjectType::Type, names: *mut pg_sys::List) -> Option<*mut RangeVar> {
    let table_name = pg_sys::makeRangeVarFromNameList(pg_sys::list_copy_head(names, (*names).length - 1));
    let (table, name) = (find_shared_relation(table_name)?, (*iter_pointers::<pg_sys::String>(names).last()?).sval);
    let object = match object_type {
        ObjectType::OBJECT_TRIGGER => pg_sys::get_trigger_oid(table, name, true),
        ObjectType::OBJECT_POLICY => call_guarded!(get_relation_policy_oid(table, name, true)),
        _ => call_guarded!(get_rewrite_oid(table, name, true)),
    };
    (object != Oid::INVALID).then_some(table_name)
}
