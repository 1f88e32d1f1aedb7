//! Adapts utility statements to shared storage, before and after PostgreSQL runs them.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, AlterTableType, Node, NodeTag, Oid, RangeVar};
use waterline_transaction::WaitPolicy;

use super::sequence_rewrite::{prepare_sequence_rewrite, require_copied_states};
use super::type_changes::{adapt_reshaped_relations, force_rewrite, lock_outdated_indexes, rewrite_renamed_labels};
use super::{
    constraint_order, database_names, databases, index_changes, partitions, queues, remote_dependents, restarts,
};
use crate::ddl::locks::{builtin_relations, dependencies, fence, missed};
use crate::ddl::peers;
use crate::ddl::publish::capture;
use crate::pg::ffi::{call_guarded, iter_oids, iter_pointers};
use crate::session;
use crate::transaction::catalog::{FIRST_USER_OID, OpenRelation, to_string};

/// The name that the bootstrap script gives to PostgreSQL's own heap.
const LOCAL_ACCESS_METHOD: &CStr = c"local_heap";

static mut NEXT_EXPLAIN_HOOK: pg_sys::ExplainOneQuery_hook_type = None;

pub(super) unsafe fn install_hooks() {
    NEXT_EXPLAIN_HOOK = (&raw mut pg_sys::ExplainOneQuery_hook).replace(Some(explain_query));
}

/// Routes the table of a prepared SELECT INTO, which EXPLAIN EXECUTE creates without passing it to the utility hook.
#[pg_guard]
unsafe extern "C-unwind" fn explain_query(
    query: *mut pg_sys::Query,
    cursor_options: c_int,
    into: *mut pg_sys::IntoClause,
    state: *mut pg_sys::ExplainState,
    text: *const c_char,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
) {
    // The original may belong to a cached plan.
    let into = pg_sys::copyObjectImpl(into.cast()).cast::<pg_sys::IntoClause>();
    if let Some(into) = into.as_mut() {
        route_temporary_table(into.rel, &mut into.accessMethod);
    }
    match NEXT_EXPLAIN_HOOK {
        Some(hook) => call_guarded!(hook(query, cursor_options, into, state, text, parameters, environment)),
        None => pg_sys::standard_ExplainOneQuery(query, cursor_options, into, state, text, parameters, environment),
    }
}

/// May modify `statement`.
pub unsafe fn prepare_statement(statement: *mut Node) {
    queues::queue_statement(statement, get_wait_policy(statement));
    database_names::lock_names(statement);
    match (*statement).type_ {
        NodeTag::T_CreateStmt => {
            let create = &mut *statement.cast::<pg_sys::CreateStmt>();
            route_temporary_table(create.relation, &mut create.accessMethod);
        }
        NodeTag::T_CreateTableAsStmt => {
            let into = &mut *(*statement.cast::<pg_sys::CreateTableAsStmt>()).into;
            route_temporary_table(into.rel, &mut into.accessMethod);
        }
        NodeTag::T_ExplainStmt => {
            let query = (*statement.cast::<pg_sys::ExplainStmt>()).query.cast::<pg_sys::Query>();
            if !(*query).utilityStmt.is_null() {
                prepare_statement((*query).utilityStmt);
            }
        }
        NodeTag::T_IndexStmt => {
            let index = &*statement.cast::<pg_sys::IndexStmt>();
            if !index.concurrent {
                lock_if_in_use(index.relation, pg_sys::ShareLock);
            }
        }
        NodeTag::T_AlterTableStmt => prepare_alter_table(&*statement.cast()),
        NodeTag::T_AlterSeqStmt => prepare_alter_sequence(&*statement.cast()),
        NodeTag::T_TruncateStmt => {
            for name in iter_pointers((*statement.cast::<pg_sys::TruncateStmt>()).relations) {
                lock_if_in_use(name, pg_sys::AccessExclusiveLock);
            }
        }
        NodeTag::T_DropStmt => {
            let drop = &*statement.cast::<pg_sys::DropStmt>();
            for names in iter_pointers(drop.objects).filter(|_| drop.removeType == pg_sys::ObjectType::OBJECT_TABLE) {
                lock_if_in_use(pg_sys::makeRangeVarFromNameList(names), pg_sys::AccessExclusiveLock);
            }
        }
        NodeTag::T_DropdbStmt => {
            let drop = &*statement.cast::<pg_sys::DropdbStmt>();
            let is_forced = find_option(drop.options, c"force").is_some();
            session::databases::prepare_drop(is_forced);
            if !is_forced {
                check_database_is_unused(drop.dbname);
            }
            restarts::run_in_subtransaction(|| databases::lock_dropped_database(drop.dbname));
        }
        NodeTag::T_RenameStmt => {
            let rename = &*statement.cast::<pg_sys::RenameStmt>();
            if rename.renameType == pg_sys::ObjectType::OBJECT_DATABASE {
                check_database_is_unused(rename.subname);
                session::databases::prepare_rename(rename.subname, rename.newname);
            }
        }
        NodeTag::T_CreatedbStmt => {
            let create = &*statement.cast::<pg_sys::CreatedbStmt>();
            let template = find_option(create.options, c"template").filter(|&option| !(*option).arg.is_null());
            let template_name = template.map_or(c"template1".as_ptr(), |option| pg_sys::defGetString(option));
            databases::wait_for_other_creations();
            databases::record_template(to_string(template_name));
            if let Some(template) = session::databases::prepare_copy(template_name, create.dbname) {
                databases::check_template_is_unused(template);
            }
        }
        _ => {}
    }
}

/// Runs after the statement, which `prepare_statement` has seen.
pub unsafe fn finish_statement(statement: *mut Node) {
    require_copied_states();
    if (*statement).type_ == NodeTag::T_AlterEnumStmt {
        rewrite_renamed_labels(&*statement.cast());
    } else if (*statement).type_ == NodeTag::T_AlterTableStmt {
        partitions::wait_for_users_of_parent(&*statement.cast());
    } else if (*statement).type_ == NodeTag::T_LockStmt {
        builtin_relations::record_explicit_locks();
    }
    fence::acquire_cluster_locks_with(get_wait_policy(statement));
    missed::check_held_locks(get_wait_policy(statement));
    // DDL on temporary objects involves no other node. If it turns out to be permanent, its commit takes these locks.
    if capture::may_have_changes() && pg_sys::MyXactFlags as u32 & pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE == 0 {
        peers::acquire_locks(&dependencies::list_locks());
    }
    remote_dependents::check_recorded_changes(statement);
    constraint_order::order_new_triggers();
    adapt_reshaped_relations();
    if (*statement).type_ == NodeTag::T_AlterTableStmt {
        index_changes::rebuild_outdated_indexes(&*statement.cast());
        partitions::rewrite_attached_tables(&*statement.cast());
    }
    super::dropped_keys::rewrite_unkeyed_tables();
}

unsafe fn get_wait_policy(statement: *mut Node) -> WaitPolicy {
    let is_nowait = (*statement).type_ == NodeTag::T_LockStmt && (*statement.cast::<pg_sys::LockStmt>()).nowait;
    if is_nowait { WaitPolicy::NoWait } else { fence::get_wait_policy() }
}

pub unsafe fn find_option(options: *mut pg_sys::List, name: &CStr) -> Option<*mut pg_sys::DefElem> {
    iter_pointers::<pg_sys::DefElem>(options).find(|&option| CStr::from_ptr((*option).defname) == name)
}

pub unsafe fn check_database_is_unused(name: *const std::ffi::c_char) {
    let database = pg_sys::get_database_oid(name, true);
    if database != Oid::INVALID && database != pg_sys::MyDatabaseId && session::databases::is_owner(database) {
        peers::broadcast(&peers::PeerRequest::CheckDatabaseIsUnused { database: database.into() });
    }
}

unsafe fn route_temporary_table(name: *mut RangeVar, access_method: &mut *mut std::ffi::c_char) {
    let is_temporary = (*name).relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP
        || pg_sys::isTempNamespace(pg_sys::RangeVarGetCreationNamespace(name));
    if is_temporary && (access_method.is_null() || CStr::from_ptr(*access_method) == c"heap") {
        *access_method = LOCAL_ACCESS_METHOD.as_ptr().cast_mut();
    }
}

/// Returns the relation `name` or `Oid::INVALID`, without locking it.
pub unsafe fn find_relation(name: *const RangeVar) -> Oid {
    pg_sys::RangeVarGetRelidExtended(name, pg_sys::NoLock as i32, pg_sys::RVROption::RVR_MISSING_OK, None, null_mut())
}

/// Returns the permanent user relation `name`, without locking it.
pub unsafe fn find_shared_relation(name: *const RangeVar) -> Option<Oid> {
    let oid = find_relation(name);
    (oid.to_u32() >= FIRST_USER_OID && !pg_sys::isAnyTempNamespace(pg_sys::get_rel_namespace(oid))).then_some(oid)
}

/// DDL on a table that its own session has open will fail, before `finish_statement` takes its lock on the other nodes.
/// PostgreSQL waits for the lock first. The privilege is one that permits any table lock.
unsafe fn lock_if_in_use(name: *const RangeVar, mode: u32) {
    let is_in_use = |&oid: &Oid| {
        pg_sys::CheckRelationOidLockedByMe(oid, pg_sys::AccessShareLock as i32, true)
            && (*OpenRelation::open(oid, pg_sys::NoLock).0).rd_refcnt > 1
    };
    if let Some(oid) = find_shared_relation(name).filter(is_in_use)
        && pg_sys::pg_class_aclcheck(oid, pg_sys::GetUserId(), pg_sys::ACL_TRUNCATE.into())
            == pg_sys::AclResult::ACLCHECK_OK
    {
        pg_sys::LockRelationOid(oid, mode as i32);
        fence::acquire_cluster_locks();
    }
}

unsafe fn prepare_alter_table(statement: &pg_sys::AlterTableStmt) {
    let Some(relation) = find_shared_relation(statement.relation) else { return };
    lock_outdated_indexes(statement, relation);
    let lock_mode = pg_sys::AlterTableGetLockLevel(statement.cmds);
    let oid = pg_sys::AlterTableLookupRelation(std::ptr::from_ref(statement).cast_mut(), lock_mode);
    if oid == Oid::INVALID {
        return;
    }
    fence::acquire_cluster_locks();
    for command in iter_pointers::<pg_sys::AlterTableCmd>(statement.cmds) {
        match (*command).subtype {
            AlterTableType::AT_AlterColumnType => force_rewrite(oid, &*command),
            AlterTableType::AT_SetLogged | AlterTableType::AT_SetUnLogged => {
                for sequence in iter_oids(pg_sys::getOwnedSequences(oid)).chain([oid]) {
                    prepare_sequence_rewrite(sequence);
                }
            }
            _ => {}
        }
    }
}

/// Locks the sequence as PostgreSQL will, because the name may pass to another sequence during the wait.
unsafe fn prepare_alter_sequence(statement: &pg_sys::AlterSeqStmt) {
    let (mode, flags) = (pg_sys::ShareRowExclusiveLock as i32, pg_sys::RVROption::RVR_MISSING_OK);
    pg_sys::RangeVarGetRelidExtended(statement.sequence, mode, flags, Some(check_relation_owner), null_mut());
    if let Some(oid) = find_shared_relation(statement.sequence) {
        prepare_sequence_rewrite(oid);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_relation_owner(name: *const RangeVar, oid: Oid, old_oid: Oid, argument: *mut c_void) {
    pg_sys::RangeVarCallbackOwnsRelation(name, oid, old_oid, argument);
}
