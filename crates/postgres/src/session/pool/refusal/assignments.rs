//! Tracks the open transaction's assignments of parameters for the session, which a refusal would roll back.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys;
use waterline_ipc::refused_statements::{RefusedStatements, Statement};

use super::code::ALL_PARAMETERS;
use super::describe_statement;
use crate::pg::local::BackendLocal;

/// The assignments of a transaction or subtransaction, and of its committed subtransactions.
#[derive(Default)]
struct Assignments {
    statements: RefusedStatements,
    /// The start time of the message that last added to `statements`.
    timestamp: pg_sys::TimestampTz,
    /// The start time of the message that last assigned each parameter, by its name in lower case.
    parameter_timestamps: BTreeMap<String, pg_sys::TimestampTz>,
}

/// By nesting level. Those of an aborted subtransaction stay until ROLLBACK TO, or until another one starts.
static ASSIGNMENTS: BackendLocal<RefCell<BTreeMap<i32, Assignments>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// Must run before a statement assigns the parameter `name` for the session. `name` is `None` for RESET ALL.
pub unsafe fn record_assignment(name: Option<&[u8]>) {
    let (is_in_block, timestamp) = (pg_sys::IsTransactionBlock(), pg_sys::GetCurrentStatementStartTimestamp());
    let nesting_level = pg_sys::GetCurrentTransactionNestLevel();
    let is_recorded = ASSIGNMENTS.borrow().range(..=nesting_level).any(|(_, each)| each.timestamp == timestamp);
    // The gateway records all of a buffered batch.
    let should_record = !is_recorded && (is_in_block || !super::super::is_batch_buffered());
    let statement = should_record.then(|| describe_statement()).flatten();
    let mut levels = ASSIGNMENTS.borrow_mut();
    let assignments = levels.entry(nesting_level).or_default();
    let name = name.map_or(ALL_PARAMETERS.into(), |name| String::from_utf8_lossy(name).to_ascii_lowercase());
    assignments.parameter_timestamps.insert(name, timestamp);
    if let Some(statement) = statement {
        assignments.timestamp = timestamp;
        assignments.statements.insert_statement(statement, is_in_block);
    }
}

/// Returns whether the current message has assigned the parameter `name`, outside any subtransaction that has aborted.
pub unsafe fn is_assigned_by_message(name: &str) -> bool {
    let timestamp = pg_sys::GetCurrentStatementStartTimestamp();
    let levels = ASSIGNMENTS.borrow();
    let mut open_levels = levels.range(..=pg_sys::GetCurrentTransactionNestLevel());
    open_levels.any(|(_, assignments)| assignments.parameter_timestamps.get(name) == Some(&timestamp))
}

/// Must run when a transaction ends or a subtransaction starts at `nesting_level`.
#[inline]
pub fn discard_assignments(nesting_level: i32) {
    ASSIGNMENTS.borrow_mut().retain(|&level, _| level < nesting_level);
}

/// Must run when the subtransaction at `nesting_level` commits.
pub fn commit_assignments(nesting_level: i32) {
    discard_assignments(nesting_level + 1);
    let mut levels = ASSIGNMENTS.borrow_mut();
    let Some(child) = levels.remove(&nesting_level) else { return };
    let parent = levels.entry(nesting_level - 1).or_default();
    for (_, statement) in child.statements.list_pending_statements() {
        parent.statements.insert_statement(statement, true);
        parent.timestamp = child.timestamp;
    }
    parent.parameter_timestamps.extend(child.parameter_timestamps);
}

/// Returns the statements of all assignments in order.
pub fn list_statements() -> Vec<Statement> {
    let levels = ASSIGNMENTS.borrow();
    let entries = levels.values().flat_map(|each| each.statements.list_pending_statements());
    entries.map(|(_, statement)| statement).collect()
}

/// Removes all assignments, and returns their statements in order.
pub fn take_statements() -> impl Iterator<Item = Statement> {
    let statements = list_statements();
    ASSIGNMENTS.take();
    statements.into_iter()
}
