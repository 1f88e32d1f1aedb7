//! Tracks the open transaction's assignments of parameters for the session, which a refusal would roll back.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys;
use waterline_ipc::refused_statements::{RefusedStatements, Statement};

use super::describe_statement;
use crate::pg::local::BackendLocal;

/// The assignments of a transaction or subtransaction, and of its committed subtransactions.
#[derive(Default)]
struct Assignments {
    statements: RefusedStatements,
    /// The start time of the message that last added to `statements`.
    timestamp: pg_sys::TimestampTz,
}

/// By nesting level. Those of an aborted subtransaction stay until ROLLBACK TO, or until another one starts.
static ASSIGNMENTS: BackendLocal<RefCell<BTreeMap<i32, Assignments>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// Must run before a statement assigns a parameter for the session.
pub unsafe fn record_assignment() {
    let (is_in_block, timestamp) = (pg_sys::IsTransactionBlock(), pg_sys::GetCurrentStatementStartTimestamp());
    let nesting_level = pg_sys::GetCurrentTransactionNestLevel();
    let is_recorded = ASSIGNMENTS.borrow().range(..=nesting_level).any(|(_, each)| each.timestamp == timestamp);
    // The gateway records all of a buffered batch.
    let should_record = !is_recorded && (is_in_block || !super::super::is_batch_buffered());
    if should_record && let Some(statement) = describe_statement() {
        let mut levels = ASSIGNMENTS.borrow_mut();
        let assignments = levels.entry(nesting_level).or_default();
        assignments.timestamp = timestamp;
        assignments.statements.insert_statement(statement, is_in_block);
    }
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
