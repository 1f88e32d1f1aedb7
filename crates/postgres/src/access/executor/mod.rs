//! Tracks the running statements, and adapts PostgreSQL's executor to storage. `hooks::executor` calls these modules.

pub mod cursor_plan;
pub mod hints;
pub mod notices;
pub mod past_position;
pub mod result_rows;
pub mod reuse;

use std::cell::Cell;
use std::ffi::c_int;

use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, QueryDesc};
use waterline_transaction::LockMode;

pub use self::cursor_plan::OFFLOAD_SCAN_NAME;
pub use self::notices::prepare_notice;
pub use self::result_rows::discard_rows_after_duplicate;
pub use self::reuse::{forbid_reuse, get_catalog_version};
use crate::access::{sequence, table};
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::{self};

/// The number of queries that are running inside one another.
static QUERY_DEPTH: BackendLocal<Cell<u32>> = BackendLocal::new(Cell::new(0));
static STATEMENT_KIND: BackendLocal<Cell<StatementKind>> = BackendLocal::new(Cell::new(StatementKind::Utility));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StatementKind {
    /// Also the kind while no statement runs.
    Utility,
    Query,
    /// A SELECT whose caller fetches a limited number of rows.
    PartialQuery,
    /// INSERT ... ON CONFLICT DO UPDATE, with no other change in a WITH clause. `mode` is from `get_conflict_mode`.
    InsertUpdatingConflicts {
        mode: LockMode,
        is_partitioned: bool,
    },
}

impl StatementKind {
    pub unsafe fn from_query(query: *mut QueryDesc, max_row_count: u64) -> Self {
        let statement = &*(*query).plannedstmt;
        if max_row_count != 0 && statement.commandType == pg_sys::CmdType::CMD_SELECT {
            return Self::PartialQuery;
        }
        let is_only_change =
            (*statement.planTree).type_ == pg_sys::NodeTag::T_ModifyTable && !statement.hasModifyingCTE;
        let node = is_only_change.then(|| &*(*query).planstate.cast::<pg_sys::ModifyTableState>());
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
        && !crate::access::scan::may_expression_wait(plan.onConflictSet.cast(), std::ptr::null_mut());
    Some(if updates_at_once { mode } else { mode.to_lock_only() })
}

pub fn get_query_depth() -> u32 {
    QUERY_DEPTH.get()
}

/// Returns the kind of the innermost running statement.
pub fn get_statement_kind() -> StatementKind {
    STATEMENT_KIND.get()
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

/// Marks a statement as the innermost one until it is dropped.
pub struct StatementScope {
    outer_kind: StatementKind,
    outer_depth: u32,
    _locked_row: table::LockedRowScope,
}

impl StatementScope {
    pub unsafe fn enter(kind: StatementKind) -> Self {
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
