//! Fires event triggers in place of PostgreSQL, for statements that the extension restarts, or completes after PostgreSQL has run them.
//!
//! A trigger would otherwise run twice, or read and write rows and index entries whose stored form does not match the catalog yet.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;

use pgrx::pg_sys::{self, Node, NodeTag};

use super::restarts::{RestartMethod, has_committed_phases, select_restart_method};
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

const DDL_COMMAND_START_EVENT: c_int = 0;

/// `suspend_triggers` has turned `event_triggers` off.
static IS_SUSPENDED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

unsafe extern "C-unwind" {
    fn EventCacheLookup(event: c_int) -> *mut pg_sys::List;
}

/// Collects the commands that `ddl_command_end` reports.
struct EventTriggerState;

impl Drop for EventTriggerState {
    fn drop(&mut self) {
        // SAFETY: the value exists only if `EventTriggerBeginCompleteQuery` has returned true.
        unsafe { pg_sys::EventTriggerEndCompleteQuery() };
    }
}

/// Returns whether triggers exist, `statement` may restart or `finish_statement` may rewrite a table or rebuild an index for it,
/// and it can run as a subcommand, for which PostgreSQL fires no trigger.
pub unsafe fn defers_triggers(statement: *mut Node) -> bool {
    use NodeTag::{T_AlterEnumStmt, T_AlterTableStmt, T_CommentStmt, T_DropOwnedStmt, T_DropStmt};
    let tag = (*statement).type_;
    // In these two modes PostgreSQL refuses the statement before `ddl_command_start`.
    !pg_sys::XactReadOnly
        && !pg_sys::IsInParallelMode()
        && (pg_sys::trackDroppedObjectsNeeded() || !call_guarded!(EventCacheLookup(DDL_COMMAND_START_EVENT)).is_null())
        && pg_sys::command_tag_event_trigger_ok(pg_sys::CreateCommandTag(statement))
        && (tag != T_CommentStmt
            || pg_sys::EventTriggerSupportsObjectType((*statement.cast::<pg_sys::CommentStmt>()).objtype))
        && !has_committed_phases(statement)
        && (matches!(tag, T_AlterEnumStmt | T_AlterTableStmt | T_DropOwnedStmt | T_DropStmt)
            || select_restart_method(statement) == RestartMethod::Subtransaction)
}

/// `run_statement` must not fire the triggers of `statement` itself. It must call its argument before each attempt, which discards
/// the commands and dropped objects of the previous one.
pub unsafe fn run_with_triggers(statement: *mut Node, run_statement: impl FnOnce(&dyn Fn())) {
    let state = RefCell::new(None);
    let reset_state = || {
        state.take();
        state.replace(pg_sys::EventTriggerBeginCompleteQuery().then(|| EventTriggerState));
    };
    reset_state();
    pg_sys::EventTriggerDDLCommandStart(statement);
    run_statement(&reset_state);
    pg_sys::EventTriggerSQLDrop(statement);
    pg_sys::EventTriggerDDLCommandEnd(statement);
}

/// Lasts until the transaction ends. That omits only `ddl_command_start` of a REINDEX that commits before its first table.
pub unsafe fn suspend_triggers() {
    IS_SUSPENDED.set((&raw mut pg_sys::event_triggers).replace(false));
}

pub unsafe fn end_transaction() {
    pg_sys::event_triggers |= IS_SUSPENDED.take();
}
