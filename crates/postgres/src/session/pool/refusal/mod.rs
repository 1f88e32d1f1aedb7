//! Detects the errors of messages that PostgreSQL might have run, and fails the statements that the backend reads after them.
//!
//! **Invariant.** From such an error to the batch's completion, only transaction statements run. The completion tells the gateway,
//! which refuses the rest of the pipeline. A dedicated backend refuses that itself, until its input pauses.
//!
//! A client can send more at any later time without having read the error. `check_refusal` then enforces the invariant of
//! [`waterline_ipc::refused_statements`], for pooled and dedicated backends alike.

mod arguments;
mod assignments;
mod c_functions;
mod code;
mod dynamic_sql;
mod node_trees;
mod repetitions;
mod setting_changes;
mod skipped_messages;
mod tokens;

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_void};
use std::time::Instant;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag};
use waterline_ipc::dispatch::{INPUT_PAUSE, PIPELINE_ERROR_MESSAGE, REFUSAL_TIMEOUT};
use waterline_ipc::refused_statements::{
    Arguments, RESUMPTION, RefusedStatements, Source, Statement, TOP_NESTING_LEVEL,
};

pub use self::assignments::record_assignment;
pub use self::skipped_messages::end_recording;
use super::output::find_field;
use super::{block, interrupts};
use crate::ddl;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::transaction::speculation::RAISE_ROUTINE;

static IS_REFUSING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// When a dedicated backend whose input has not paused ends its session.
static DEADLINE: BackendLocal<Cell<Option<Instant>>> = BackendLocal::new(Cell::new(None));

static STATEMENTS: BackendLocal<RefCell<RefusedStatements>> = BackendLocal::new(RefCell::new(RefusedStatements::EMPTY));

pub fn replace_statements(statements: RefusedStatements) -> RefusedStatements {
    STATEMENTS.replace(statements)
}

pub unsafe fn install_hooks() {
    pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
    pg_sys::RegisterSubXactCallback(Some(handle_subtransaction_event), std::ptr::null_mut());
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_transaction_event(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    use pg_sys::XactEvent::{XACT_EVENT_ABORT, XACT_EVENT_COMMIT};
    if matches!(event, XACT_EVENT_COMMIT | XACT_EVENT_ABORT) {
        STATEMENTS.borrow_mut().end_transaction(TOP_NESTING_LEVEL, event == XACT_EVENT_COMMIT);
        STATEMENTS.borrow_mut().set_commit_statements(Vec::new());
        assignments::discard_assignments(TOP_NESTING_LEVEL);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_subtransaction_event(
    event: pg_sys::SubXactEvent::Type,
    _id: pg_sys::SubTransactionId,
    _parent_id: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    use pg_sys::SubXactEvent::{SUBXACT_EVENT_ABORT_SUB, SUBXACT_EVENT_COMMIT_SUB, SUBXACT_EVENT_START_SUB};
    let nesting_level = pg_sys::GetCurrentTransactionNestLevel();
    // ROLLBACK TO restarts the savepoint's subtransaction.
    if event == SUBXACT_EVENT_START_SUB {
        STATEMENTS.borrow_mut().set_commit_statements(Vec::new());
        assignments::discard_assignments(nesting_level);
    } else if event == SUBXACT_EVENT_COMMIT_SUB {
        assignments::commit_assignments(nesting_level);
    }
    if matches!(event, SUBXACT_EVENT_COMMIT_SUB | SUBXACT_EVENT_ABORT_SUB) {
        STATEMENTS.borrow_mut().end_transaction(nesting_level, event == SUBXACT_EVENT_COMMIT_SUB);
    }
}

unsafe fn get_statement_text<'a>() -> Option<&'a [u8]> {
    pg_sys::debug_query_string.as_ref().map(|text| CStr::from_ptr(text).to_bytes())
}

unsafe fn get_plan_text(plan: &pg_sys::CachedPlanSource) -> Source {
    Source::Text(Bytes::copy_from_slice(CStr::from_ptr(plan.query_string).to_bytes()))
}

unsafe fn find_prepared_text(name: &[u8]) -> Option<Source> {
    let statement = pg_sys::FetchPreparedStatement(CString::new(name).ok()?.as_ptr(), false).as_ref()?;
    Some(get_plan_text(&*statement.plansource))
}

/// Returns the portal of the current Bind or Execute message, whose statement is `text`. `ActivePortal` may be a nested one.
unsafe fn find_message_portal<'a>(text: &[u8]) -> Option<&'a pg_sys::PortalData> {
    use pg_sys::PortalStatus::{PORTAL_DONE, PORTAL_NEW, PORTAL_READY};
    let has_text = |portal: &pg_sys::PortalData| {
        portal.sourceText.as_ref().is_some_and(|own| CStr::from_ptr(own).to_bytes() == text)
    };
    // A hidden portal is that of a simple query. One that is new has failed in its Bind.
    let portals =
        block::iter_portals().filter(|portal| portal.visible && (portal.status == PORTAL_NEW || has_text(portal)));
    portals.min_by_key(|portal| matches!(portal.status, PORTAL_READY | PORTAL_DONE))
}

/// Returns the statement of the current message, with the arguments of its portal.
unsafe fn describe_statement() -> Option<Statement> {
    let text = get_statement_text()?;
    Some(build_statement(text, find_message_portal(text)))
}

unsafe fn build_statement(text: &[u8], portal: Option<&pg_sys::PortalData>) -> Statement {
    let arguments = match portal {
        None => Arguments::Unbound,
        Some(portal) if portal.portalParams.is_null() || !pg_sys::IsTransactionState() => Arguments::Unknown,
        Some(portal) => arguments::serialize_arguments(portal.portalParams),
    };
    Statement { source: Source::Text(Bytes::copy_from_slice(text)), arguments }
}

/// Returns the names and statements of the portals that have yet to return a row. A held cursor has already run its query.
unsafe fn list_unstarted_portals() -> Vec<(Bytes, Statement)> {
    use pg_sys::PortalStatus::{PORTAL_ACTIVE, PORTAL_READY};
    let is_unstarted = |portal: &&pg_sys::PortalData| {
        let is_named = *portal.name != 0;
        let is_open = portal.status == PORTAL_READY || portal.status == PORTAL_ACTIVE && is_named;
        // A portal that returns no rows is always at its end, and is no longer ready once it has run.
        let has_run = !portal.atStart || portal.atEnd && portal.strategy != pg_sys::PortalStrategy::PORTAL_MULTI_QUERY;
        portal.visible && is_open && !has_run && portal.holdStore.is_null()
    };
    let describe_portal = |portal: &pg_sys::PortalData| {
        let name = Bytes::copy_from_slice(CStr::from_ptr(portal.name).to_bytes());
        (name, build_statement(CStr::from_ptr(portal.sourceText).to_bytes(), Some(portal)))
    };
    let portals: Vec<_> = block::iter_portals().filter(is_unstarted).collect();
    portals.into_iter().map(describe_portal).collect()
}

/// The gateway records the messages of a buffered batch, but an earlier batch may have bound the portal whose Execute has failed.
unsafe fn record_failed_portals(is_in_block: bool) {
    let is_failed = |portal: &&pg_sys::PortalData| {
        portal.visible && portal.status == pg_sys::PortalStatus::PORTAL_FAILED && !portal.sourceText.is_null()
    };
    for portal in block::iter_portals().filter(is_failed).collect::<Vec<_>>() {
        let statement = build_statement(CStr::from_ptr(portal.sourceText).to_bytes(), Some(portal));
        match CStr::from_ptr(portal.name).to_bytes() {
            [] => STATEMENTS.borrow_mut().insert_failed_unnamed_portal(statement),
            name => STATEMENTS.borrow_mut().insert_portal(Bytes::copy_from_slice(name), statement, is_in_block),
        }
    }
}

/// Records the portals whose queries could still run at the failure. Returns whether a commit would run any of them.
unsafe fn record_cursors() -> bool {
    use pg_sys::PortalStatus::{PORTAL_ACTIVE, PORTAL_FAILED, PORTAL_READY};
    let mut has_holdable_cursor = false;
    for portal in block::iter_portals() {
        // An error during a FETCH has already marked its cursor as failed.
        let is_open = portal.status == PORTAL_READY
            || matches!(portal.status, PORTAL_ACTIVE | PORTAL_FAILED) && *portal.name != 0;
        let can_scroll = portal.cursorOptions & pg_sys::CURSOR_OPT_NO_SCROLL as i32 == 0;
        let has_rows = (!portal.atEnd || can_scroll) && portal.holdStore.is_null();
        if portal.visible && is_open && has_rows && !portal.sourceText.is_null() {
            let (name, text) = (CStr::from_ptr(portal.name), CStr::from_ptr(portal.sourceText));
            STATEMENTS.borrow_mut().insert_cursor(name.to_bytes(), text.to_bytes());
            has_holdable_cursor |= portal.cursorOptions & pg_sys::CURSOR_OPT_HOLD as i32 != 0;
        }
    }
    has_holdable_cursor
}

pub fn is_refusing() -> bool {
    IS_REFUSING.get()
}

/// Returns the previous value.
pub fn set_refusing(is_refusing: bool) -> bool {
    IS_REFUSING.replace(is_refusing)
}

/// Must run for the `body` of each ErrorResponse that is sent to the client, before its transaction aborts.
pub unsafe fn observe_error(body: &[u8]) {
    let is_refusal = match find_field(body, b'C') {
        _ if find_field(body, b'V') != b"ERROR" || find_field(body, b'R') == RAISE_ROUTINE => false,
        b"58000" => true,
        b"57014" if interrupts::is_timeout_shortened() => true,
        [b'4', b'0', ..] | [b'5', b'7' | b'8', ..] => ddl::is_catalog_unconfirmed(),
        _ => false,
    };
    IS_REFUSING.set(IS_REFUSING.get() || is_refusal);
    // A cancel request can fail a SET in PostgreSQL too.
    let is_canceled = find_field(body, b'M').ends_with(b"user request");
    let is_in_refused_block = find_field(body, b'C') == b"25P02" && !STATEMENTS.borrow().is_empty();
    if (IS_REFUSING.get() && !is_canceled || is_in_refused_block) && find_field(body, b'V') == b"ERROR" {
        record_failed_message();
    }
}

#[cold]
unsafe fn record_failed_message() {
    let is_in_block = pg_sys::IsTransactionBlock();
    let resumption = record_cursors().then_some(RESUMPTION);
    if pg_sys::GetCurrentTransactionNestLevel() == TOP_NESTING_LEVEL {
        for statement in assignments::take_statements().chain(resumption) {
            STATEMENTS.borrow_mut().insert_statement(statement, is_in_block);
        }
    } else {
        // Until a ROLLBACK TO, a COMMIT would roll back the transaction's assignments.
        let statements = assignments::list_statements().into_iter().chain(resumption).collect();
        STATEMENTS.borrow_mut().set_commit_statements(statements);
    }
    if super::is_batch_buffered() && pg_sys::IsTransactionState() {
        record_failed_portals(is_in_block);
    }
    // The failed or a skipped message may be an Execute, which has no text.
    for (name, statement) in list_unstarted_portals() {
        STATEMENTS.borrow_mut().insert_portal(name, statement, is_in_block);
    }
    if !super::is_batch_buffered() {
        let statement = describe_statement();
        skipped_messages::begin_recording(statement.as_ref().map(|statement| statement.source.clone()), is_in_block);
        statement.into_iter().for_each(|statement| STATEMENTS.borrow_mut().insert_statement(statement, is_in_block));
    }
}

unsafe fn is_commit_request(utility_statement: *const pg_sys::Node) -> bool {
    use pg_sys::TransactionStmtKind::{TRANS_STMT_COMMIT, TRANS_STMT_PREPARE};
    utility_statement.as_ref().is_some_and(|node| node.type_ == NodeTag::T_TransactionStmt)
        && matches!((*utility_statement.cast::<pg_sys::TransactionStmt>()).kind, TRANS_STMT_COMMIT | TRANS_STMT_PREPARE)
}

/// Must run before a dedicated backend sends ReadyForQuery, so that what the client sends in reaction to that runs.
pub unsafe fn end_refusal_at_pause() {
    if IS_REFUSING.get() {
        // The backend does not know the size of the refused input, so any of it may have filled the TCP window.
        let min_pause = if DEADLINE.get().is_some() { REFUSAL_TIMEOUT / 2 } else { INPUT_PAUSE };
        IS_REFUSING.set(skipped_messages::wait_for_batch_start(min_pause));
        DEADLINE.set(IS_REFUSING.get().then(|| DEADLINE.get().unwrap_or_else(|| Instant::now() + REFUSAL_TIMEOUT)));
    }
}

/// Must run before a statement or a function call has an effect or a result. `utility_statement` is null for any other.
#[inline]
pub unsafe fn check_refusal(utility_statement: *const pg_sys::Node) {
    if pg_sys::ActivePortal.is_null() && !super::is_batch_buffered() {
        arguments::attach_bind_arguments();
    }
    if IS_REFUSING.get()
        && !pg_sys::proc_exit_inprogress
        && utility_statement.as_ref().is_none_or(|node| node.type_ != NodeTag::T_TransactionStmt)
    {
        pg_sys::ExitOnAnyError |= DEADLINE.get().is_some_and(|deadline| Instant::now() >= deadline);
        Report::new("40001", PIPELINE_ERROR_MESSAGE).raise();
    }
    if !STATEMENTS.borrow().is_empty() && !pg_sys::proc_exit_inprogress {
        if is_commit_request(utility_statement) {
            STATEMENTS.borrow_mut().insert_commit_statements();
        }
        if !pg_sys::IsAbortedTransactionBlockState() {
            STATEMENTS.borrow_mut().clear_portals();
        }
        repetitions::check_refused_statements(utility_statement);
    }
}
