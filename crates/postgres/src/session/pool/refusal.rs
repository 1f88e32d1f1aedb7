//! Detects the errors of messages that PostgreSQL might have run, and fails the statements that the backend reads after them.
//!
//! **Invariant.** From such an error to the batch's completion, only transaction statements run. The completion tells the gateway,
//! which refuses the rest of the pipeline. A dedicated backend refuses that itself, until its input pauses.
//!
//! A client can send more at any later time without having read the error. So a statement other than SET ends the session, if
//! another refused one may have changed the role or a setting that the client has not set since. An abort undoes such a replacement.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_void};
use std::time::Instant;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag};
use waterline_ipc::dispatch::{INPUT_PAUSE, PIPELINE_ERROR_MESSAGE, REFUSAL_TIMEOUT};
use waterline_ipc::refused_statements::{RefusedStatements, TOP_NESTING_LEVEL};

use super::output::find_field;
use super::{interrupts, protocol, setting_changes};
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
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_subtransaction_event(
    event: pg_sys::SubXactEvent::Type,
    _id: pg_sys::SubTransactionId,
    _parent_id: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    use pg_sys::SubXactEvent::{SUBXACT_EVENT_ABORT_SUB, SUBXACT_EVENT_COMMIT_SUB};
    if matches!(event, SUBXACT_EVENT_COMMIT_SUB | SUBXACT_EVENT_ABORT_SUB) {
        let nesting_level = pg_sys::GetCurrentTransactionNestLevel();
        STATEMENTS.borrow_mut().end_transaction(nesting_level, event == SUBXACT_EVENT_COMMIT_SUB);
    }
}

unsafe fn get_statement_text<'a>() -> Option<&'a [u8]> {
    pg_sys::debug_query_string.as_ref().map(|text| CStr::from_ptr(text).to_bytes())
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
    if (IS_REFUSING.get() && !is_canceled || is_in_refused_block)
        && !super::is_batch_buffered()
        && let Some(text) = get_statement_text()
    {
        STATEMENTS.borrow_mut().insert_text(Some(text), pg_sys::IsTransactionBlock());
    }
}

/// Must run before a dedicated backend sends ReadyForQuery, so that what the client sends in reaction to that runs.
pub unsafe fn end_refusal_at_pause() {
    if IS_REFUSING.get() {
        // The backend does not know the size of the refused input, so any of it may have filled the TCP window.
        let min_pause = if DEADLINE.get().is_some() { REFUSAL_TIMEOUT / 2 } else { INPUT_PAUSE };
        IS_REFUSING.set(protocol::wait_for_input(min_pause));
        DEADLINE.set(IS_REFUSING.get().then(|| DEADLINE.get().unwrap_or_else(|| Instant::now() + REFUSAL_TIMEOUT)));
    }
}

/// Must run before a statement or a function call has an effect or a result. `utility_statement` is null for any other.
#[inline]
pub unsafe fn check_refusal(utility_statement: *const pg_sys::Node) {
    if IS_REFUSING.get()
        && !pg_sys::proc_exit_inprogress
        && utility_statement.as_ref().is_none_or(|node| node.type_ != NodeTag::T_TransactionStmt)
    {
        pg_sys::ExitOnAnyError |= DEADLINE.get().is_some_and(|deadline| Instant::now() >= deadline);
        Report::new("40001", PIPELINE_ERROR_MESSAGE).raise();
    }
    if !STATEMENTS.borrow().is_empty() && !pg_sys::proc_exit_inprogress {
        check_refused_statements(utility_statement);
    }
}

/// Returns whether `utility_statement` only changes settings, and so may run under any.
unsafe fn accept_setting_change(utility_statement: *const pg_sys::Node, nesting_level: i32) -> bool {
    use pg_sys::VariableSetKind::{VAR_RESET, VAR_SET_DEFAULT, VAR_SET_VALUE};
    match utility_statement.as_ref().map(|node| node.type_) {
        Some(NodeTag::T_VariableSetStmt) => {
            let statement = &*utility_statement.cast::<pg_sys::VariableSetStmt>();
            if !statement.is_local && matches!(statement.kind, VAR_SET_VALUE | VAR_SET_DEFAULT | VAR_RESET) {
                STATEMENTS
                    .borrow_mut()
                    .accept_parameter(&CStr::from_ptr(statement.name).to_string_lossy(), nesting_level);
            }
        }
        Some(NodeTag::T_DiscardStmt) => {
            if (*utility_statement.cast::<pg_sys::DiscardStmt>()).target == pg_sys::DiscardMode::DISCARD_ALL {
                STATEMENTS.borrow_mut().accept_all_parameters(nesting_level);
            }
        }
        _ => return false,
    }
    true
}

#[cold]
unsafe fn check_refused_statements(utility_statement: *const pg_sys::Node) {
    use pg_sys::TransactionStmtKind::{TRANS_STMT_COMMIT, TRANS_STMT_ROLLBACK};
    let text = get_statement_text();
    // The statement is only being prepared. A FunctionCall message has neither a portal nor a text.
    if pg_sys::ActivePortal.is_null() && text.is_some() {
        return;
    }
    if utility_statement.as_ref().is_some_and(|node| node.type_ == NodeTag::T_TransactionStmt) {
        let kind = (*utility_statement.cast::<pg_sys::TransactionStmt>()).kind;
        if matches!(kind, TRANS_STMT_COMMIT | TRANS_STMT_ROLLBACK) {
            STATEMENTS.borrow_mut().end_block(kind == TRANS_STMT_COMMIT);
        }
        return;
    }
    if !STATEMENTS.borrow().has_pending_texts() {
        return;
    }
    let nesting_level = pg_sys::GetCurrentTransactionNestLevel();
    let sequence_number = text.and_then(|text| STATEMENTS.borrow_mut().accept_repetition(text, nesting_level));
    if accept_setting_change(utility_statement, nesting_level) || !STATEMENTS.borrow().has_pending_texts() {
        return;
    }
    // A client repeats its changes of settings in their order. Any other text may belong behind all of them, even if it was refused.
    let end_number = sequence_number.filter(|_| text.is_some_and(setting_changes::is_explicit_change));
    let end_number = end_number.unwrap_or(u64::MAX);
    // They stay if reading the catalog fails.
    let texts = STATEMENTS.borrow().list_texts_before(end_number);
    if texts.is_empty() {
        return;
    }
    if setting_changes::may_change_settings(texts.iter().map(Option::as_deref)) {
        pg_sys::ExitOnAnyError = true;
        let message =
            "terminating connection because a failed statement that may change its role or settings was not repeated";
        let detail = "The statement could have run under the previous role or settings.";
        Report::new("40001", message).with_detail(detail).raise();
    }
    STATEMENTS.borrow_mut().remove_texts_before(end_number);
}
