//! Fires event triggers in place of PostgreSQL, for statements that the extension completes after PostgreSQL has run them.
//!
//! A trigger would otherwise read and write rows and index entries whose stored form does not match the catalog yet.

use pgrx::pg_sys::{self, Node, NodeTag};

use super::restarts::has_committed_phases;

/// Collects the commands that `ddl_command_end` reports.
struct EventTriggerState;

impl Drop for EventTriggerState {
    fn drop(&mut self) {
        // SAFETY: the value exists only if `EventTriggerBeginCompleteQuery` has returned true.
        unsafe { pg_sys::EventTriggerEndCompleteQuery() };
    }
}

/// Returns whether triggers exist, `finish_statement` may rewrite a table or rebuild an index for `statement`, and that can
/// run as a subcommand, for which PostgreSQL fires no trigger.
pub unsafe fn defers_triggers(statement: *mut Node) -> bool {
    let may_change_storage = match (*statement).type_ {
        NodeTag::T_DropStmt => {
            pg_sys::EventTriggerSupportsObjectType((*statement.cast::<pg_sys::DropStmt>()).removeType)
        }
        tag => matches!(tag, NodeTag::T_AlterTableStmt | NodeTag::T_AlterEnumStmt | NodeTag::T_DropOwnedStmt),
    };
    // In these two modes PostgreSQL refuses the statement before `ddl_command_start`.
    may_change_storage
        && !has_committed_phases(statement)
        && !pg_sys::XactReadOnly
        && !pg_sys::IsInParallelMode()
        && pg_sys::trackDroppedObjectsNeeded()
}

/// `run_statement` must not fire the triggers of `statement` itself.
pub unsafe fn run_with_triggers(statement: *mut Node, run_statement: impl FnOnce()) {
    let _state = pg_sys::EventTriggerBeginCompleteQuery().then(|| EventTriggerState);
    pg_sys::EventTriggerDDLCommandStart(statement);
    run_statement();
    pg_sys::EventTriggerSQLDrop(statement);
    pg_sys::EventTriggerDDLCommandEnd(statement);
}
