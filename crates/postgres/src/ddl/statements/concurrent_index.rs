//! The cluster-wide steps of CREATE INDEX, REINDEX and DROP INDEX with CONCURRENTLY. PostgreSQL runs their phases, each
//! in a transaction of its own, and `index::online` fills a new index.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, FormData_pg_index, Node, NodeTag, Oid};

use super::adaptations::{find_option, find_shared_relation};
use super::databases::BOOTSTRAP_SUPERUSER;
use super::event_triggers;
use super::partitions::{is_partitioned, list_partitions};
use super::queues::get_table;
use crate::ddl::locks::HeldLock;
use crate::ddl::peers;
use crate::ddl::publish::capture::{CapturedCatalog, RowState};
use crate::pg::error::Report;
use crate::pg::ffi::iter_pointers;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, FIRST_USER_OID, OpenRelation, get_form, scan_catalog};

static IS_BUILDING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The user and the security context that `rebuild_index` has replaced.
static ORIGINAL_USER: BackendLocal<Cell<Option<(Oid, i32)>>> = BackendLocal::new(Cell::new(None));

pub fn is_running_build() -> bool {
    IS_BUILDING.get()
}

pub unsafe fn is_concurrent_build(statement: *mut Node) -> bool {
    match (*statement).type_ {
        NodeTag::T_IndexStmt => (*statement.cast::<pg_sys::IndexStmt>()).concurrent,
        NodeTag::T_ReindexStmt => find_option((*statement.cast::<pg_sys::ReindexStmt>()).params, c"concurrently")
            .is_some_and(|option| pg_sys::defGetBoolean(option)),
        _ => false,
    }
}

pub unsafe fn run_build(
    plan: *mut pg_sys::PlannedStmt,
    is_top_level: bool,
    run_statement: impl Fn(*mut pg_sys::PlannedStmt),
) {
    let statement = (*plan).utilityStmt;
    if pgrx::is_a(statement, NodeTag::T_ReindexStmt) && !pg_sys::IsInTransactionBlock(is_top_level) {
        lock_named_relation(&*statement.cast());
    }
    let interrupted_index = find_interrupted_build(statement);
    let Some(indexes) = interrupted_index.map(|_| Vec::new()).or_else(|| split_reindex(statement)) else {
        return run_as_build(|| run_statement(plan));
    };
    event_triggers::run_with_triggers(statement, |_| {
        pg_sys::PreventInTransactionBlock(is_top_level, c"REINDEX CONCURRENTLY".as_ptr());
        check_reindex_options(&*statement.cast());
        check_reindex_privilege(&*statement.cast());
        interrupted_index.into_iter().for_each(|index| run_as_build(|| resume_build(index)));
        for index in indexes {
            run_as_build(|| rebuild_index(&*statement.cast(), index));
        }
    });
}

/// Locks the table or index that `statement` names, if the role may reindex it. Its indexes and privileges may change during
/// the wait, so they must be read afterwards.
unsafe fn lock_named_relation(statement: &pg_sys::ReindexStmt) {
    let find_relation = || statement.relation.as_ref().and_then(|name| find_shared_relation(name));
    while let Some(relation) = find_relation()
        && may_maintain_table(get_table(relation))
    {
        let (oids, mode) = ([get_table(relation), relation], pg_sys::ShareUpdateExclusiveLock as i32);
        oids.iter().for_each(|&oid| pg_sys::LockRelationOid(oid, mode));
        if find_relation() == Some(relation) {
            return;
        }
        oids.iter().for_each(|&oid| pg_sys::UnlockRelationOid(oid, mode));
    }
}

unsafe fn may_maintain_table(table: Oid) -> bool {
    pg_sys::pg_class_aclcheck_ext(table, pg_sys::GetUserId(), pg_sys::ACL_MAINTAIN.into(), &mut false)
        == pg_sys::AclResult::ACLCHECK_OK
}

fn is_row_key(index: &FormData_pg_index) -> bool {
    index.indisprimary && index.indimmediate
}

/// Runs `statement` for the index `oid` alone, unless that has been dropped or has become the primary key.
unsafe fn rebuild_index(statement: &pg_sys::ReindexStmt, oid: Oid) {
    // No deferred trigger or holdable cursor may be left for that transaction's commit.
    start_next_transaction();
    // The statement commits, so it must start in a lasting context, and pops the snapshot that it starts with.
    pg_sys::MemoryContextSwitchTo(pg_sys::PortalContext);
    let mode = pg_sys::ShareUpdateExclusiveLock;
    if ![get_table(oid), oid].into_iter().all(|oid| OpenRelation::try_open(oid, mode).is_some())
        || is_row_key(&*(*OpenRelation::open(oid, mode).0).rd_index)
    {
        return;
    }
    let namespace = pg_sys::get_rel_namespace(oid);
    let relation = pg_sys::makeRangeVar(pg_sys::get_namespace_name(namespace), pg_sys::get_rel_name(oid), -1);
    let kind = pg_sys::ReindexObjectType::REINDEX_OBJECT_INDEX;
    if statement.kind != kind && !pg_sys::get_index_isvalid(oid) {
        let [schema, name] = [(*relation).schemaname, (*relation).relname].map(|name| catalog::to_string(name));
        let code = pgrx::PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE;
        return ErrorReport::new(
            code,
            format!("skipping reindex of invalid index \"{schema}.{name}\""),
            "rebuild_index",
        )
        .set_hint("Use DROP INDEX or REINDEX INDEX.")
        .report(pgrx::PgLogLevel::WARNING);
    }
    let usage =
        pg_sys::object_aclcheck(pg_sys::NamespaceRelationId, namespace, pg_sys::GetUserId(), pg_sys::ACL_USAGE.into());
    if usage != pg_sys::AclResult::ACLCHECK_OK || !may_maintain_table(get_table(oid)) {
        switch_to_superuser();
    }
    pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
    pg_sys::ExecReindex(std::ptr::null_mut(), &pg_sys::ReindexStmt { kind, relation, ..*statement }, true);
}

/// PostgreSQL checks no privilege on the indexes that a statement does not name, but exports no function without those checks.
/// So for a role that would fail them, the transaction that looks up the locked index runs as a superuser. It evaluates the
/// index's expressions as the table's owner.
unsafe fn switch_to_superuser() {
    let (mut user, mut security_context) = (Oid::INVALID, 0);
    pg_sys::GetUserIdAndSecContext(&mut user, &mut security_context);
    ORIGINAL_USER.set(Some((user, security_context)));
    pg_sys::SetUserIdAndSecContext(
        BOOTSTRAP_SUPERUSER.into(),
        security_context | pg_sys::SECURITY_LOCAL_USERID_CHANGE as i32,
    );
}

/// Must run before a transaction's changes are published, and when it aborts.
#[inline]
pub unsafe fn restore_user() {
    if let Some((user, security_context)) = ORIGINAL_USER.take() {
        pg_sys::SetUserIdAndSecContext(user, security_context);
    }
}

/// PostgreSQL never sees the options of a split statement that selects no index.
unsafe fn check_reindex_options(statement: &pg_sys::ReindexStmt) {
    let mut tablespace_name = None;
    for option in iter_pointers::<pg_sys::DefElem>(statement.params) {
        match catalog::to_string((*option).defname).as_str() {
            "concurrently" | "verbose" => _ = pg_sys::defGetBoolean(option),
            "tablespace" => tablespace_name = Some(pg_sys::defGetString(option)),
            name => Report::new("42601", format!("unrecognized REINDEX option \"{name}\"")).raise(),
        }
    }
    if let Some(name) = tablespace_name {
        let (tablespace, role) = (pg_sys::get_tablespace_oid(name, false), pg_sys::GetUserId());
        if tablespace != pg_sys::MyDatabaseTableSpace {
            let result =
                pg_sys::object_aclcheck(pg_sys::TableSpaceRelationId, tablespace, role, pg_sys::ACL_CREATE.into());
            pg_sys::aclcheck_error(result, pg_sys::ObjectType::OBJECT_TABLESPACE, name);
        }
    }
}

/// The check that PostgreSQL makes on the named object, which a split statement no longer names.
unsafe fn check_reindex_privilege(statement: &pg_sys::ReindexStmt) {
    use pg_sys::AclResult::{ACLCHECK_NO_PRIV, ACLCHECK_NOT_OWNER};
    use pg_sys::ObjectType::*;
    use pg_sys::ReindexObjectType::*;
    let role = pg_sys::GetUserId();
    let may_maintain_all = |catalog, object| {
        pg_sys::object_ownercheck(catalog, object, role)
            || pg_sys::has_privs_of_role(role, pg_sys::ROLE_PG_MAINTAIN.into())
    };
    match statement.kind {
        REINDEX_OBJECT_SCHEMA => {
            if !may_maintain_all(pg_sys::NamespaceRelationId, pg_sys::get_namespace_oid(statement.name, false)) {
                pg_sys::aclcheck_error(ACLCHECK_NOT_OWNER, OBJECT_SCHEMA, statement.name);
            }
        }
        REINDEX_OBJECT_DATABASE => {
            if !may_maintain_all(pg_sys::DatabaseRelationId, pg_sys::MyDatabaseId) {
                pg_sys::aclcheck_error(
                    ACLCHECK_NOT_OWNER,
                    OBJECT_DATABASE,
                    pg_sys::get_database_name(pg_sys::MyDatabaseId),
                );
            }
        }
        kind => {
            let relation = pg_sys::RangeVarGetRelidExtended(statement.relation, 0, 0, None, std::ptr::null_mut());
            let object_type = if kind == REINDEX_OBJECT_INDEX { OBJECT_INDEX } else { OBJECT_TABLE };
            if !may_maintain_table(get_table(relation)) {
                pg_sys::aclcheck_error(ACLCHECK_NO_PRIV, object_type, (*statement.relation).relname);
            }
        }
    }
}

fn run_as_build(run_statement: impl FnOnce()) {
    let was_building = IS_BUILDING.replace(true);
    let result = catch_unwind(AssertUnwindSafe(run_statement));
    IS_BUILDING.set(was_building);
    result.unwrap_or_else(|panic| resume_unwind(panic));
}

/// Returns the index that `statement` names, if it is a REINDEX and the job of that index is open.
unsafe fn find_interrupted_build(statement: *mut Node) -> Option<Oid> {
    let statement = pgrx::is_a(statement, NodeTag::T_ReindexStmt).then(|| &*statement.cast::<pg_sys::ReindexStmt>())?;
    let names_index = statement.kind == pg_sys::ReindexObjectType::REINDEX_OBJECT_INDEX;
    let oid = names_index.then(|| find_shared_relation(statement.relation))??;
    let is_index = pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_INDEX;
    let index = (is_index && may_maintain_table(get_table(oid)))
        .then(|| OpenRelation::try_open(oid, pg_sys::AccessShareLock))??;
    crate::access::index::has_interrupted_build(index.0).then_some(oid)
}

/// Runs the remaining phases of CREATE INDEX CONCURRENTLY. A new index could not use the files of the finished tasks.
unsafe fn resume_build(index: Oid) {
    let (table, mode) = (get_table(index), pg_sys::ShareUpdateExclusiveLock as i32);
    let mut lock = pg_sys::LockRelId { relId: table, dbId: pg_sys::MyDatabaseId };
    pg_sys::LockRelationIdForSession(&mut lock, mode);
    pg_sys::pgstat_progress_start_command(pg_sys::ProgressCommandType::PROGRESS_COMMAND_CREATE_INDEX, table);
    for (parameter, value) in [
        (pg_sys::PROGRESS_CREATEIDX_COMMAND, pg_sys::PROGRESS_CREATEIDX_COMMAND_REINDEX_CONCURRENTLY),
        (pg_sys::PROGRESS_CREATEIDX_INDEX_OID.into(), index.into()),
    ] {
        pg_sys::pgstat_progress_update_param(parameter as i32, value.into());
    }
    start_next_transaction();
    pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
    crate::access::index::resume_job(table, index);
    start_next_transaction();
    let min_running_xid = (*pg_sys::GetTransactionSnapshot()).xmin;
    start_next_transaction();
    pg_sys::WaitForOlderSnapshots(min_running_xid, true);
    pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
    pg_sys::index_set_state_flags(index, pg_sys::IndexStateFlagsAction::INDEX_CREATE_SET_VALID);
    pg_sys::PopActiveSnapshot();
    pg_sys::CacheInvalidateRelcacheByRelid(table);
    pg_sys::UnlockRelationIdForSession(&mut lock, mode);
    pg_sys::pgstat_progress_end_command();
}

unsafe fn start_next_transaction() {
    if pg_sys::ActiveSnapshotSet() {
        pg_sys::PopActiveSnapshot();
    }
    pg_sys::CommitTransactionCommand();
    pg_sys::StartTransactionCommand();
}

/// Returns the indexes that a concurrent REINDEX selects, without the primary keys, which are the tables themselves.
/// Returns `None` if PostgreSQL cannot meet such a key. A table that is not locked yet may still get one.
unsafe fn split_reindex(statement: *mut Node) -> Option<Vec<Oid>> {
    use pg_sys::ReindexObjectType::*;
    let statement = pgrx::is_a(statement, NodeTag::T_ReindexStmt).then(|| &*statement.cast::<pg_sys::ReindexStmt>())?;
    let relation = if statement.relation.is_null() { None } else { Some(find_shared_relation(statement.relation)?) };
    let partitions = relation.map(|oid| list_partitions(oid)).unwrap_or_default();
    let names_index = relation.is_some_and(|oid| get_table(oid) != oid);
    let is_selected: Box<dyn Fn(&FormData_pg_index) -> bool> = match statement.kind {
        REINDEX_OBJECT_INDEX if names_index => Box::new(|index| partitions.contains(&index.indexrelid)),
        REINDEX_OBJECT_TABLE if !names_index => Box::new(|index| partitions.contains(&index.indrelid)),
        REINDEX_OBJECT_SCHEMA => {
            let namespace = Some(pg_sys::get_namespace_oid(statement.name, false))
                .filter(|&oid| !pg_sys::IsCatalogNamespace(oid) && !pg_sys::isAnyTempNamespace(oid))?;
            Box::new(move |index| pg_sys::get_rel_namespace(index.indrelid) == namespace)
        }
        REINDEX_OBJECT_DATABASE
            if statement.name.is_null() || pg_sys::get_database_oid(statement.name, true) == pg_sys::MyDatabaseId =>
        {
            Box::new(|_| true)
        }
        _ => return None,
    };
    let is_stored = |index: &FormData_pg_index| {
        index.indrelid.to_u32() >= FIRST_USER_OID
            && pg_sys::get_rel_relkind(index.indexrelid) as u8 == pg_sys::RELKIND_INDEX
            && pg_sys::get_rel_persistence(index.indexrelid) as u8 != pg_sys::RELPERSISTENCE_TEMP
    };
    let rows = scan_catalog(&OpenRelation::open(catalog::INDEX.into(), pg_sys::AccessShareLock), Oid::INVALID, &mut []);
    let indexes = rows.into_iter().map(|row| &*get_form(row)).filter(|index| is_selected(index) && is_stored(index));
    let (keys, indexes): (Vec<&FormData_pg_index>, Vec<_>) = indexes.partition(|index| is_row_key(index));
    (!keys.is_empty() || relation.is_none_or(|oid| is_partitioned(oid)))
        .then(|| indexes.iter().map(|index| index.indexrelid).collect())
}

/// Must run before `captured` is published. Where PostgreSQL has waited for the local transactions that may still use
/// an index, before it stops maintaining it and before it drops it, waits for those of the other nodes.
pub unsafe fn observe_index_changes(captured: &[CapturedCatalog]) {
    let rows = || captured.iter().filter(|each| each.catalog.oid == catalog::INDEX).flat_map(|each| &each.rows);
    let mut barriers = Vec::new();
    for row in rows().filter(|row| row.state != RowState::Transient) {
        let index = get_form::<FormData_pg_index>(row.tuple);
        if !index.indislive {
            barriers.push(HeldLock::for_barrier(index.indrelid));
        }
    }
    peers::acquire_locks(&barriers);
}
