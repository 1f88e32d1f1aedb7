//! What runs around utility statements.

pub mod adaptations;
pub mod concurrent_index;
pub mod concurrent_queues;
mod constraint_order;
mod database_drop;
mod database_names;
pub mod databases;
mod dropped_keys;
pub mod event_triggers;
mod index_changes;
pub mod partitions;
mod queues;
mod recursion;
pub mod refusals;
pub mod remote_dependents;
pub mod restarts;
pub mod sequence_rewrite;
pub mod type_changes;

use std::cell::Cell;
use std::ffi::{c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag, Oid};

use self::dropped_keys::UNKEYED_TABLES;
use self::remote_dependents::UNCHECKED_CHANGES;
use crate::ddl::apply::temporary_dependents::{CatalogObject, ObjectChange};
use crate::ddl::locks::{dependencies, fence, missed};
use crate::ddl::publish::{builtin_objects, capture};
use crate::ddl::{locks, past_queries};
use crate::hooks::functions::exported_snapshot;
use crate::pg::error::OrRaise;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::object_ids;

#[derive(Clone, Copy, PartialEq, Eq)]
enum StatementKind {
    /// Runs queries or changes session state. Nested DDL passes through the hook again.
    Other,
    Definition,
    /// VACUUM or ANALYZE.
    Maintenance,
}

/// The kind of the outermost running statement that is not `Other`.
static RUNNING_KIND: BackendLocal<Cell<StatementKind>> = BackendLocal::new(Cell::new(StatementKind::Other));
/// The innermost such statement is REINDEX.
static IS_REINDEX: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// How the innermost such statement drops objects.
static DROP_KIND: BackendLocal<Cell<ObjectChange>> = BackendLocal::new(Cell::new(ObjectChange::DropRestrict));
static mut NEXT_ACCESS_HOOK: pg_sys::object_access_hook_type = None;

pub unsafe fn install_hooks() {
    NEXT_ACCESS_HOOK = pg_sys::object_access_hook;
    pg_sys::object_access_hook = Some(observe_object_access);
    adaptations::install_hooks();
}

#[inline]
pub fn is_running_ddl() -> bool {
    RUNNING_KIND.get() == StatementKind::Definition
}

#[inline]
pub unsafe fn is_maintenance() -> bool {
    RUNNING_KIND.get() == StatementKind::Maintenance || pg_sys::MyBackendType == pg_sys::BackendType::B_AUTOVAC_WORKER
}

pub fn is_running_reindex() -> bool {
    IS_REINDEX.get()
}

fn classify_statement(tag: NodeTag) -> StatementKind {
    use NodeTag::*;
    match tag {
        T_TransactionStmt | T_VariableSetStmt | T_VariableShowStmt | T_PrepareStmt | T_ExecuteStmt
        | T_DeallocateStmt | T_DeclareCursorStmt | T_FetchStmt | T_ClosePortalStmt | T_CopyStmt | T_DoStmt
        | T_CallStmt | T_ConstraintsSetStmt | T_DiscardStmt | T_ListenStmt | T_NotifyStmt | T_UnlistenStmt
        | T_CheckPointStmt | T_LoadStmt => StatementKind::Other,
        T_VacuumStmt => StatementKind::Maintenance,
        _ => StatementKind::Definition,
    }
}

/// Restores `RUNNING_KIND`, `IS_REINDEX` and `DROP_KIND`.
struct RunningStatement(StatementKind, bool, ObjectChange);

impl Drop for RunningStatement {
    fn drop(&mut self) {
        RUNNING_KIND.set(self.0);
        IS_REINDEX.set(self.1);
        DROP_KIND.set(self.2);
    }
}

/// What the enclosing statement has recorded for its `finish_statement`. A statement of its event trigger must neither
/// process nor discard that, because it can be rolled back alone.
struct EnclosingChanges {
    reshaped_count: usize,
    unchecked_changes: Vec<(CatalogObject, ObjectChange)>,
    unkeyed_tables: Vec<(Oid, waterline_types::TableId)>,
}

impl EnclosingChanges {
    fn take_changes() -> Self {
        Self {
            reshaped_count: type_changes::begin_statement(),
            unchecked_changes: UNCHECKED_CHANGES.take(),
            unkeyed_tables: UNKEYED_TABLES.take(),
        }
    }
}

impl Drop for EnclosingChanges {
    fn drop(&mut self) {
        type_changes::end_statement(self.reshaped_count);
        UNCHECKED_CHANGES.replace(std::mem::take(&mut self.unchecked_changes));
        UNKEYED_TABLES.replace(std::mem::take(&mut self.unkeyed_tables));
    }
}

/// Runs `plan` through `run_statement`, which takes a plan, whether it must leave that unchanged, and a context.
pub unsafe fn run_utility(
    plan: *mut pg_sys::PlannedStmt,
    is_read_only_tree: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    run_statement: impl Fn(*mut pg_sys::PlannedStmt, bool, pg_sys::ProcessUtilityContext::Type),
) {
    // The bootstrap script runs in single-user mode, and its objects are not replicated.
    if !pg_sys::IsPostmasterEnvironment {
        return run_statement(plan, is_read_only_tree, context);
    }
    let tag = (*(*plan).utilityStmt).type_;
    if tag == NodeTag::T_VariableSetStmt && exported_snapshot::is_import(&*(*plan).utilityStmt.cast()) {
        let lsn = exported_snapshot::run_import(plan, |local_plan| run_statement(local_plan, false, context));
        // The indexes and the storage that a plan reads depend on the position.
        pg_sys::ResetPlanCache();
        return crate::transaction::snapshot::import_position(lsn);
    }
    if tag == NodeTag::T_CopyStmt {
        past_queries::check_copy(&*(*plan).utilityStmt.cast());
    }
    let kind = classify_statement(tag);
    if kind == StatementKind::Other {
        run_statement(plan, is_read_only_tree, context);
        match tag {
            NodeTag::T_DiscardStmt => discard_session_state(&*(*plan).utilityStmt.cast()),
            NodeTag::T_CopyStmt | NodeTag::T_PrepareStmt => missed::check_held_locks(fence::get_wait_policy()),
            _ => {}
        }
        return;
    }
    refusals::check_statement((*plan).utilityStmt);
    // An index build would start parallel workers before the table access method can refuse it.
    pg_sys::max_parallel_maintenance_workers = 0;
    object_ids::renew_lease().or_raise();
    if tag == NodeTag::T_LockStmt {
        // PostgreSQL's own check accepts the subtransaction of `restarts` as a block.
        let is_top_level = context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_TOPLEVEL;
        pg_sys::RequireTransactionBlock(is_top_level, c"LOCK TABLE".as_ptr());
    }
    // The rollback of a transaction releases the portal's cached plan.
    let plan = pg_sys::copyObjectImpl(plan.cast()).cast::<pg_sys::PlannedStmt>();
    let (statement, subcommand_context) =
        ((*plan).utilityStmt, pg_sys::ProcessUtilityContext::PROCESS_UTILITY_SUBCOMMAND);
    let defers_triggers = context != subcommand_context && event_triggers::defers_triggers(statement);
    let run_statement = |plan, is_read_only_tree, context| {
        run_statement(plan, is_read_only_tree, if defers_triggers { subcommand_context } else { context })
    };
    let run_attempts = |begin_attempt: &dyn Fn()| {
        let run_attempt = || {
            begin_attempt();
            run_attempt(plan, kind, context, run_statement);
        };
        if RUNNING_KIND.get() == StatementKind::Other || restarts::has_fired_trigger() && context != subcommand_context
        {
            restarts::run_with_restarts(statement, run_attempt);
        } else {
            run_attempt();
        }
    };
    if defers_triggers {
        event_triggers::run_with_triggers(statement, run_attempts);
    } else {
        run_attempts(&|| ());
    }
}

unsafe fn run_attempt(
    plan: *mut pg_sys::PlannedStmt,
    kind: StatementKind,
    context: pg_sys::ProcessUtilityContext::Type,
    run_statement: impl Fn(*mut pg_sys::PlannedStmt, bool, pg_sys::ProcessUtilityContext::Type),
) {
    // PostgreSQL modifies the tree that it runs, and `finish_statement` needs the original.
    let plan = pg_sys::copyObjectImpl(plan.cast()).cast::<pg_sys::PlannedStmt>();
    let is_subcommand = context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_SUBCOMMAND;
    let _enclosing_changes = (!is_subcommand).then(EnclosingChanges::take_changes);
    let is_top_level = context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_TOPLEVEL;
    let queue_locks = concurrent_queues::queue_statement((*plan).utilityStmt, is_top_level);
    adaptations::prepare_statement((*plan).utilityStmt);
    constraint_order::order_new_indexes((*plan).utilityStmt);
    recursion::record_changes((*plan).utilityStmt);
    let foreign_key_plan = index_changes::split_foreign_keys(plan);
    let running_statement = RunningStatement(
        RUNNING_KIND.get(),
        IS_REINDEX.replace(pgrx::is_a((*plan).utilityStmt, NodeTag::T_ReindexStmt)),
        DROP_KIND.replace(remote_dependents::classify_drops((*plan).utilityStmt)),
    );
    if running_statement.0 == StatementKind::Other {
        RUNNING_KIND.set(kind);
    }
    let drop_targets = remote_dependents::list_drop_targets((*plan).utilityStmt);
    if pgrx::is_a((*plan).utilityStmt, NodeTag::T_DropdbStmt)
        && database_drop::try_drop_database(&*(*plan).utilityStmt.cast(), is_top_level)
    {
        return;
    }
    if concurrent_index::is_concurrent_build((*plan).utilityStmt) {
        concurrent_index::run_build(plan, is_top_level, |plan| run_statement(plan, true, context));
    } else {
        run_statement(plan, true, context);
    }
    if kind == StatementKind::Definition && !is_subcommand {
        remote_dependents::assign_drop_behaviors(&drop_targets);
        adaptations::finish_statement((*plan).utilityStmt);
    }
    if let Some(plan) = foreign_key_plan {
        pg_sys::CommandCounterIncrement();
        run_statement(plan, true, context);
        adaptations::finish_statement((*plan).utilityStmt);
    }
    if let Some(locks) = queue_locks {
        concurrent_queues::retain_until_transaction_ends(locks);
    }
}

unsafe fn discard_session_state(statement: &pg_sys::DiscardStmt) {
    if matches!(statement.target, pg_sys::DiscardMode::DISCARD_ALL | pg_sys::DiscardMode::DISCARD_SEQUENCES) {
        crate::access::sequence::discard_session_values();
    }
    if statement.target == pg_sys::DiscardMode::DISCARD_ALL {
        crate::ddl::locks::advisory::release_unheld_locks();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_object_access(
    access: pg_sys::ObjectAccessType::Type,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    use pg_sys::ObjectAccessType::{OAT_DROP, OAT_FUNCTION_EXECUTE, OAT_POST_ALTER, OAT_POST_CREATE, OAT_TRUNCATE};
    if matches!(access, OAT_POST_CREATE | OAT_POST_ALTER) {
        dependencies::record_changed_object(catalog, object, column);
    }
    let address = CatalogObject { catalog: catalog.into(), oid: object.into(), column };
    if access == OAT_DROP {
        builtin_objects::check_drop(address);
    }
    if access == OAT_DROP && is_running_ddl() {
        remote_dependents::record_change(address, DROP_KIND.get());
    }
    let is_column_definition = catalog == pg_sys::RelationRelationId && column > 0 && is_running_ddl();
    match access {
        // A FunctionCall message reaches no other hook.
        OAT_FUNCTION_EXECUTE => crate::ddl::check_lease(std::ptr::null()),
        OAT_TRUNCATE => refusals::check_builtin_table(object),
        OAT_POST_CREATE if column == 0 => {
            refusals::check_catalog(catalog.into());
            // PostgreSQL reports OR REPLACE, and the completion of a shell type or operator, as a creation too.
            if capture::is_new_object(catalog.into(), object.into()) {
                locks::record_created_object(object.into());
            }
            if catalog == pg_sys::TriggerRelationId {
                constraint_order::record_new_trigger(object);
            }
            object_ids::renew_lease().or_raise();
        }
        OAT_POST_CREATE | OAT_DROP if is_column_definition => type_changes::record_reshaped_relation(object),
        OAT_DROP if catalog == pg_sys::RelationRelationId && is_running_ddl() => {
            dropped_keys::record_dropped_relation(object)
        }
        OAT_POST_ALTER if is_column_definition && type_changes::has_new_type(object, column as i16) => {
            remote_dependents::record_change(address, ObjectChange::AlterColumnType);
            type_changes::record_reshaped_relation(object);
        }
        _ => {}
    }
    if let Some(next_hook) = NEXT_ACCESS_HOOK {
        call_guarded!(next_hook(access, catalog, object, column, argument));
    }
}
