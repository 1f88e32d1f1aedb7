//! Executor hooks. They register snapshots, tell scans what their plan needs, and check buffered inserts before anything
//! could show that a duplicate was accepted.

mod cursor_plan;
mod hints;
mod notices;
mod past_position;
pub mod reports;
mod result_rows;
mod reuse;
mod trigger_fields;

use std::cell::Cell;
use std::ffi::{c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use pgrx::pg_guard;
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, QueryDesc};
use waterline_transaction::LockMode;

pub use self::cursor_plan::OFFLOAD_SCAN_NAME;
pub use self::notices::prepare_notice;
pub use self::result_rows::discard_rows_after_duplicate;
pub use self::reuse::{forbid_reuse, get_catalog_version};
use crate::access::{ctid, sequence, table};
use crate::ddl;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::pg::settings::ReadLsnScope;
use crate::session::pool;
use crate::transaction::barrier::{SideEffect, prepare_side_effect, prepare_wait};
use crate::transaction::catalog::local_snapshots;
use crate::transaction::snapshot::{IS_FUNCTION_QUERY, QUERY_DEPTH};
use crate::transaction::waits::table_waits;
use crate::transaction::{self, handle, parallel, snapshot, speculation};

static NEXT_START_HOOK: BackendLocal<Cell<pg_sys::ExecutorStart_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_RUN_HOOK: BackendLocal<Cell<pg_sys::ExecutorRun_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_FINISH_HOOK: BackendLocal<Cell<pg_sys::ExecutorFinish_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_END_HOOK: BackendLocal<Cell<pg_sys::ExecutorEnd_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_UTILITY_HOOK: BackendLocal<Cell<pg_sys::ProcessUtility_hook_type>> = BackendLocal::new(Cell::new(None));

static STATEMENT_KIND: BackendLocal<Cell<StatementKind>> = BackendLocal::new(Cell::new(StatementKind::Utility));

pub unsafe fn install_hooks() {
    NEXT_START_HOOK.set((&raw mut pg_sys::ExecutorStart_hook).replace(Some(start_query)));
    NEXT_RUN_HOOK.set((&raw mut pg_sys::ExecutorRun_hook).replace(Some(run_query)));
    NEXT_FINISH_HOOK.set((&raw mut pg_sys::ExecutorFinish_hook).replace(Some(finish_query)));
    NEXT_END_HOOK.set((&raw mut pg_sys::ExecutorEnd_hook).replace(Some(end_query)));
    NEXT_UTILITY_HOOK.set((&raw mut pg_sys::ProcessUtility_hook).replace(Some(run_utility)));
    reuse::install_hooks();
    reports::initialize();
    notices::install_plugin();
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StatementKind {
    /// Also the kind while no statement runs.
    Utility,
    Query,
    /// A SELECT whose caller fetches a limited number of rows.
    PartialQuery,
    /// MERGE, with no other change in a WITH clause.
    Merge,
    /// INSERT ... ON CONFLICT DO UPDATE, with no other change in a WITH clause. `mode` is from `get_conflict_mode`.
    InsertUpdatingConflicts {
        mode: LockMode,
        is_partitioned: bool,
    },
}

impl StatementKind {
    unsafe fn from_query(query: *mut QueryDesc, max_row_count: u64) -> Self {
        let statement = &*(*query).plannedstmt;
        if max_row_count != 0 && statement.commandType == pg_sys::CmdType::CMD_SELECT {
            return Self::PartialQuery;
        }
        let is_only_change =
            (*statement.planTree).type_ == pg_sys::NodeTag::T_ModifyTable && !statement.hasModifyingCTE;
        let node = is_only_change.then(|| &*(*query).planstate.cast::<pg_sys::ModifyTableState>());
        if is_only_change && statement.commandType == pg_sys::CmdType::CMD_MERGE {
            return Self::Merge;
        }
        let upsert = node.and_then(|node| {
            let is_partitioned = !node.mt_partition_tuple_routing.is_null();
            Some(Self::InsertUpdatingConflicts { mode: get_conflict_mode(node)?, is_partitioned })
        });
        upsert.unwrap_or(Self::Query)
    }
}

/// Returns the mode in which ON CONFLICT DO UPDATE ends up locking every existing row of a table without triggers.
pub unsafe fn get_conflict_mode(statement: &pg_sys::ModifyTableState) -> Option<LockMode> {
    let plan = &*statement.ps.plan.cast::<pg_sys::ModifyTable>();
    (plan.onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_UPDATE).then_some(())?;
    let mode = if assigns_key_column(statement) { LockMode::Update } else { LockMode::NoKeyUpdate };
    // Otherwise the update may be skipped, or follow a wait.
    let updates_at_once = plan.onConflictWhere.is_null()
        && (*(*statement.ps.state).es_plannedstmt).rowMarks.is_null()
        && !crate::access::scan::may_expression_wait(plan.onConflictSet.cast());
    Some(if updates_at_once { mode } else { mode.to_lock_only() })
}

/// Returns the kind of the innermost running statement.
pub fn get_statement_kind() -> StatementKind {
    STATEMENT_KIND.get()
}

/// Returns whether a lock in `mode` is too strong for a row that another transaction has updated. MERGE locks such a row for
/// an update before it chooses the action again.
pub fn rechecks_with_weaker_lock(mode: LockMode) -> bool {
    mode == LockMode::InsertOrDelete && STATEMENT_KIND.get() == StatementKind::Merge
}

/// Returns whether no enclosing query and no other action of a rule can read after the running query.
pub unsafe fn is_only_query() -> bool {
    let statements = pg_sys::ActivePortal.as_ref().map_or(std::ptr::null_mut(), |portal| portal.stmts);
    let mut statements = ffi::iter_pointers::<pg_sys::PlannedStmt>(statements);
    QUERY_DEPTH.get() == 1 && statements.nth(1).is_none()
}

/// Returns whether `statement` assigns a column that a foreign key could refer to.
pub unsafe fn assigns_key_column(statement: &pg_sys::ModifyTableState) -> bool {
    pg_sys::ExecUpdateLockMode(statement.ps.state, statement.resultRelInfo) == pg_sys::LockTupleMode::LockTupleExclusive
}

/// Returns whether a procedural language or a SQL function runs `query`. Outside CALL, only the last query of a SQL function
/// is recognized. The rows of its other queries are discarded, or read under snapshots of their own.
unsafe fn is_function_query(query: &QueryDesc) -> bool {
    // SPI exports no accessor for its connection. No relation has an empty name, so this call has no effect.
    pg_sys::SPI_unregister_relation(c"".as_ptr()) != pg_sys::SPI_ERROR_UNCONNECTED
        || query.dest.as_ref().is_some_and(|receiver| receiver.mydest == pg_sys::CommandDest::DestSQLFunction)
        || pg_sys::ActivePortal.as_ref().is_some_and(|portal| portal.commandTag == pg_sys::CommandTag::CMDTAG_CALL)
}

/// Marks a statement as the innermost one until it is dropped.
struct StatementScope {
    outer_kind: StatementKind,
    outer_depth: u32,
    _locked_row: table::LockedRowScope,
}

impl StatementScope {
    /// `query` is null for a utility statement.
    unsafe fn enter(kind: StatementKind, query: *const QueryDesc) -> Self {
        if let Some(query) = query.as_ref().filter(|_| QUERY_DEPTH.get() == 0) {
            IS_FUNCTION_QUERY.set(is_function_query(query));
        }
        sequence::invalidate_cluster_state();
        let outer_depth = QUERY_DEPTH.replace(QUERY_DEPTH.get() + u32::from(kind != StatementKind::Utility));
        Self { outer_kind: STATEMENT_KIND.replace(kind), outer_depth, _locked_row: table::LockedRowScope::enter() }
    }
}

impl Drop for StatementScope {
    fn drop(&mut self) {
        STATEMENT_KIND.set(self.outer_kind);
        QUERY_DEPTH.set(self.outer_depth);
    }
}

/// Runs a step of a statement, and checks its inserts unless a later check is indistinguishable.
///
/// Inside a function the outer statement checks them, unless an exception handler could catch the error in between.
/// A speculation leaves them to its validation, which precedes its output. `query` is null for a utility statement.
unsafe fn run_statement_step(kind: StatementKind, query: *const QueryDesc, step: impl FnOnce()) {
    let scopes = (
        StatementScope::enter(kind, query),
        ReadLsnScope::follow_setting(),
        sequence::StatementScope::enter(query.as_ref().map(|query| &*query.plannedstmt)),
    );
    let result = catch_unwind(AssertUnwindSafe(step));
    drop(scopes);
    if let Err(panic) = result {
        // A heap would have reported an earlier duplicate instead of this error.
        if is_statement_error(&*panic) {
            prepare_side_effect(SideEffect::Ordered);
        }
        resume_unwind(panic);
    }
    pool::check_changed_settings();
    // Outside a block the commit follows. A function's unclaimed locks stay revocable until its caller ends.
    if kind != StatementKind::PartialQuery
        && QUERY_DEPTH.get() == 0
        && !query.is_null()
        && transaction::with_active(|transaction| transaction.may_have_unclaimed_locks()) == Some(true)
        && pg_sys::IsTransactionBlock()
    {
        transaction::with(|transaction| waterline_ipc::block_on(transaction.release_unclaimed_locks()));
    }
    let defers_checks = || {
        transaction::with_active(|transaction| transaction.can_defer_checks()) == Some(true)
            || query.as_ref().is_some_and(|query| pool::checks::try_defer_checks(query))
    };
    if transaction::is_in_subtransaction() || QUERY_DEPTH.get() == 0 && !defers_checks() {
        prepare_side_effect(SideEffect::Ordered);
    }
}

/// Returns whether `error` was caused by the statement, not by a conflict, a signal or the system, and so left the
/// catalog readable.
pub fn is_statement_error(error: &dyn std::any::Any) -> bool {
    unsafe extern "C" {
        fn geterrcode() -> c_int;
    }
    let Some(CaughtError::PostgresError(_)) = error.downcast_ref() else { return false };
    // SAFETY: the error is still on PostgreSQL's stack. pgrx's copy has XX000 for a user's own SQLSTATE.
    let code = unsafe { geterrcode() };
    let sqlstate = [0, 6, 12, 18, 24].map(|shift| (code >> shift & 0x3f) as u8 + b'0');
    // The checks themselves may have reached `lock_timeout`.
    let may_be_timeout = &sqlstate == b"55P03" && transaction::can_checks_time_out();
    !may_be_timeout && !matches!(&sqlstate[..2], b"08" | b"40" | b"53" | b"57" | b"58" | b"XX")
}

#[pg_guard]
unsafe extern "C-unwind" fn start_query(query: *mut QueryDesc, flags: c_int) {
    let _read_lsn = ReadLsnScope::follow_setting();
    ddl::check_lease(std::ptr::null());
    local_snapshots::align_cached_plan(&mut *query);
    // Compiled expressions call built-in functions by symbol, which would bypass the wrappers of `builtin`.
    (*(*query).plannedstmt).jitFlags = 0;
    speculation::begin_statement(&*(*query).plannedstmt);
    let is_explain_only = flags as u32 & pg_sys::EXEC_FLAG_EXPLAIN_ONLY != 0;
    let is_cursor = pg_sys::ActivePortal
        .as_ref()
        .is_some_and(|portal| portal.status == pg_sys::PortalStatus::PORTAL_DEFINED && *portal.name != 0);
    if is_cursor {
        cursor_plan::remove_offload_if_updatable(&mut *query);
    }
    if !is_explain_only {
        ddl::rebuild_arbiter_indexes(&*(*query).plannedstmt);
    }
    let may_reuse = !is_explain_only && !is_cursor && NEXT_START_HOOK.get().is_none() && NEXT_END_HOOK.get().is_none();
    let scope = StatementScope::enter(StatementKind::Query, query);
    match NEXT_START_HOOK.get() {
        _ if may_reuse => reuse::start_executor(query, flags),
        Some(hook) => ffi::call_guarded!(hook(query, flags)),
        None => pg_sys::standard_ExecutorStart(query, flags),
    }
    drop(scope);
    past_position::start_query(query);
    if is_explain_only {
        return;
    }
    if ctid::reads_identifiers((*query).plannedstmt) {
        handle::expose_identifiers();
    }
    ddl::check_query_locks(&*(*query).plannedstmt);
    // A nested query may share its snapshot with a scan that has begun.
    if QUERY_DEPTH.get() == 0 {
        snapshot::align_query_snapshot(&*query);
    }
    // The portal of EXECUTE is hidden, and ends with its statement.
    snapshot::register_query((*query).snapshot, is_cursor && (*pg_sys::ActivePortal).visible);
    speculation::check_result_relations((*query).estate);
    if !may_reuse {
        hints::annotate_plan(query, flags, is_cursor);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn end_query(query: *mut QueryDesc) {
    past_position::end_query(query);
    match NEXT_END_HOOK.get() {
        Some(hook) => ffi::call_guarded!(hook(query)),
        None => reuse::end_executor(query),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn run_query(query: *mut QueryDesc, direction: pg_sys::ScanDirection::Type, row_count: u64) {
    ddl::check_lease(std::ptr::null());
    // A suspended portal resumes without `start_query`.
    pool::interrupts::check_statement_start(std::ptr::null());
    ddl::locks::advisory::record_query(&*(*query).plannedstmt);
    let _report_scope = reports::QueryScope::enter(&*(*query).plannedstmt);
    let _interceptor = result_rows::RowInterceptor::install((*query).dest);
    run_statement_step(StatementKind::from_query(query, row_count), query, || {
        past_position::run_query(query, || {
            parallel::run_with_position(query, || match NEXT_RUN_HOOK.get() {
                Some(hook) => ffi::call_guarded!(hook(query, direction, row_count)),
                None => pg_sys::standard_ExecutorRun(query, direction, row_count),
            })
        });
    });
}

#[pg_guard]
unsafe extern "C-unwind" fn finish_query(query: *mut QueryDesc) {
    run_statement_step(StatementKind::Query, query, || match NEXT_FINISH_HOOK.get() {
        Some(hook) => ffi::call_guarded!(hook(query)),
        None => pg_sys::standard_ExecutorFinish(query),
    });
}

/// DDL also waits on other nodes, where no snapshot would get a position. So those that may read afterwards get one first: the
/// snapshots of enclosing statements, and that of `statement` if it runs a query or a user's expression.
unsafe fn prepare_utility_waits(statement: *mut pg_sys::Node, context: pg_sys::ProcessUtilityContext::Type) {
    use pg_sys::NodeTag::{T_AlterDomainStmt, T_AlterTableStmt, T_LockStmt, T_RefreshMatViewStmt, T_TruncateStmt};
    use pg_sys::ProcessUtilityContext::{PROCESS_UTILITY_SUBCOMMAND, PROCESS_UTILITY_TOPLEVEL};
    let tag = (*statement).type_;
    let may_read_after_wait = match context {
        PROCESS_UTILITY_TOPLEVEL => matches!(tag, T_AlterDomainStmt | T_AlterTableStmt | T_RefreshMatViewStmt),
        PROCESS_UTILITY_SUBCOMMAND => false,
        _ => {
            matches!(tag, T_LockStmt | T_TruncateStmt)
                || pg_sys::GetCommandLogLevel(statement) == pg_sys::LogStmtLevel::LOGSTMT_DDL
        }
    };
    if may_read_after_wait && table_waits::is_client_backend() {
        prepare_wait();
    }
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn run_utility(
    statement: *mut pg_sys::PlannedStmt,
    text: *const c_char,
    is_read_only_tree: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    destination: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    let run_statement = |plan, is_read_only, context| match NEXT_UTILITY_HOOK.get() {
        Some(hook) => ffi::call_guarded!(hook(
            plan,
            text,
            is_read_only,
            context,
            parameters,
            environment,
            destination,
            completion
        )),
        None => pg_sys::standard_ProcessUtility(
            plan,
            text,
            is_read_only,
            context,
            parameters,
            environment,
            destination,
            completion,
        ),
    };
    let _read_lsn = ReadLsnScope::follow_setting();
    ddl::check_lease((*statement).utilityStmt);
    speculation::begin_statement(&*statement);
    pool::prepare_utility(&*statement, text);
    prepare_side_effect(SideEffect::Ordered);
    match (*(*statement).utilityStmt).type_ {
        pg_sys::NodeTag::T_ConstraintsSetStmt => table::record_constraint_setting(),
        pg_sys::NodeTag::T_CopyStmt if (*(*statement).utilityStmt.cast::<pg_sys::CopyStmt>()).is_from => {
            snapshot::prepare_copy()
        }
        _ => {}
    }
    // In an aborted transaction the failed statement's snapshot is still active.
    if pg_sys::ActiveSnapshotSet() && pg_sys::IsTransactionState() {
        snapshot::register_query(pg_sys::GetActiveSnapshot(), false);
    }
    prepare_utility_waits((*statement).utilityStmt, context);
    let _suspension = past_position::suspend_for_validation((*statement).utilityStmt);
    run_statement_step(StatementKind::Utility, std::ptr::null(), || {
        if !sequence::run_copy(statement, text, environment, completion) {
            sequence::track_added_identities((*statement).utilityStmt, || {
                ddl::record_row_count((*statement).utilityStmt, completion, || {
                    ddl::run_utility(statement, is_read_only_tree, context, run_statement);
                });
            });
        }
    });
}
