//! Settles the refused statements that the current one repeats or replaces, and ends the session if it may depend on any other.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_int};

use bytes::Bytes;
use pgrx::pg_sys::{self, NodeTag};
use waterline_ipc::refused_statements::{Arguments, Source, Statement};

use super::arguments::{get_bound_text, get_refused_text, has_same_values};
use super::code::{Change, CodeContext, list_assigned_parameters, summarize_code};
use super::setting_changes::may_change_settings;
use super::tokens::catch_invalid_text;
use super::{STATEMENTS, find_message_portal, find_prepared_text, get_statement_text};
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;

/// Borrowed during a check, because the input function of an argument may run statements.
static REENTRY_GUARD: BackendLocal<RefCell<()>> = BackendLocal::new(RefCell::new(()));

/// No result or privilege depends on such a parameter.
fn is_harmless_parameter(name: &str) -> bool {
    name == "application_name" || name.ends_with("_timeout") && !name.contains('.')
}

unsafe fn convert_client_text(text: &[u8]) -> Option<Source> {
    let text = CString::new(text).ok()?;
    catch_invalid_text(|| {
        let converted = CStr::from_ptr(pg_sys::pg_client_to_server(text.as_ptr(), text.count_bytes() as c_int));
        Some(Source::Text(Bytes::copy_from_slice(converted.to_bytes())))
    })
}

/// Returns the parameters of `statement` if it only assigns those, and otherwise the statement with its text, if that is known.
unsafe fn resolve_statement(Statement { source, arguments }: Statement) -> Vec<Statement> {
    let source = match source {
        Source::ClientText(text) => convert_client_text(&text),
        Source::Prepared(name) => find_prepared_text(&name),
        source => Some(source),
    };
    if let Some(Source::Text(text)) = &source
        && let Some(names) = list_assigned_parameters(text, |number| get_refused_text(&arguments, number))
    {
        let names = names.into_iter().filter(|name| !is_harmless_parameter(name));
        return names.map(|name| Statement::from_source(Source::Parameter(name))).collect();
    }
    vec![Statement { source: source.unwrap_or(Source::Unknown), arguments }]
}

fn accept_parameter(name: String, nesting_level: i32) {
    STATEMENTS.borrow_mut().accept_statement(&Statement::from_source(Source::Parameter(name)), nesting_level);
}

/// Returns whether `utility_statement` only changes settings or deallocates, and so may run under any.
unsafe fn accept_setting_change(utility_statement: *const pg_sys::Node, nesting_level: i32) -> bool {
    use pg_sys::VariableSetKind::{VAR_RESET, VAR_SET_DEFAULT, VAR_SET_VALUE};
    match utility_statement.as_ref().map(|node| node.type_) {
        Some(NodeTag::T_VariableSetStmt) => {
            let statement = &*utility_statement.cast::<pg_sys::VariableSetStmt>();
            if !statement.is_local && matches!(statement.kind, VAR_SET_VALUE | VAR_SET_DEFAULT | VAR_RESET) {
                accept_parameter(CStr::from_ptr(statement.name).to_string_lossy().to_ascii_lowercase(), nesting_level);
            }
        }
        Some(NodeTag::T_DiscardStmt) => {
            if (*utility_statement.cast::<pg_sys::DiscardStmt>()).target == pg_sys::DiscardMode::DISCARD_ALL {
                STATEMENTS.borrow_mut().accept_all_statements(nesting_level);
            }
        }
        Some(NodeTag::T_DeallocateStmt) => {}
        _ => return false,
    }
    true
}

/// Settles the statements that `text` repeats with the arguments in `list`. Returns the sequence number of the repeated one, if any.
unsafe fn accept_repetition(text: &Bytes, list: pg_sys::ParamListInfo, nesting_level: i32) -> Option<u64> {
    let source = Source::Text(text.clone());
    let mut candidates = STATEMENTS.borrow().list_replaced_statements(&source);
    candidates
        .extend(STATEMENTS.borrow().list_pending_statements().into_iter().filter(|(_, each)| each.source == source));
    // Other arguments count as a repetition, unless they can compute a parameter's name.
    let has_arguments = !list.is_null() && candidates.iter().any(|(_, each)| each.arguments != Arguments::Unbound);
    let cursor_sources = STATEMENTS.borrow().list_cursor_sources();
    if has_arguments && may_change_settings([&text[..]], &cursor_sources, Change::Unnamed) {
        candidates.retain(|(_, each)| has_same_values(&each.arguments, list));
    }
    candidates.iter().for_each(|(_, each)| STATEMENTS.borrow_mut().accept_statement(each, nesting_level));
    candidates.iter().map(|&(sequence_number, _)| sequence_number).max()
}

/// Returns whether a COMMIT or ROLLBACK in a procedure or a DO block has started the current transaction. Any other has the start
/// time of its first message. The subtransaction of an EXCEPTION clause counts as a transaction block.
unsafe fn is_procedure_transaction() -> bool {
    (pg_sys::IsSubTransaction() || !pg_sys::IsTransactionBlock())
        && pg_sys::GetCurrentTransactionStartTimestamp() > pg_sys::GetCurrentStatementStartTimestamp()
}

#[cold]
pub unsafe fn check_refused_statements(utility_statement: *const pg_sys::Node) {
    use pg_sys::TransactionStmtKind::{TRANS_STMT_COMMIT, TRANS_STMT_ROLLBACK};
    let Ok(_guard) = REENTRY_GUARD.try_borrow_mut() else { return };
    STATEMENTS.borrow_mut().clear_names();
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
    if STATEMENTS.borrow().has_unresolved_statements() {
        // The list stays complete if a cancel request interrupts this.
        let mut statements = STATEMENTS.borrow().clone();
        statements.resolve_statements(|statement| resolve_statement(statement));
        STATEMENTS.replace(statements);
    }
    if !STATEMENTS.borrow().has_pending_statements() {
        return;
    }
    let (text, nesting_level) =
        (Bytes::copy_from_slice(text.unwrap_or_default()), pg_sys::GetCurrentTransactionNestLevel());
    let list = find_message_portal(&text).map_or(std::ptr::null_mut(), |portal| portal.portalParams);
    let repeated_number = accept_repetition(&text, list, nesting_level);
    if accept_setting_change(utility_statement, nesting_level) {
        return;
    }
    if !text.is_empty()
        && let Some(names) = list_assigned_parameters(&text, |number| get_bound_text(list, number))
    {
        return names.into_iter().for_each(|name| accept_parameter(name, nesting_level));
    }
    // The CALL or DO has passed this check. After its COMMIT, 40001 would make the client repeat committed work.
    if is_procedure_transaction() {
        return;
    }
    // A client repeats its changes of settings, and the executions of one text, in their order. Any other statement may belong
    // behind all of them, even if it was refused.
    let is_explicit_change =
        repeated_number.is_some() && summarize_code(&text, CodeContext::default()).has_explicit_change;
    let source = Source::Text(text);
    let mut statements = STATEMENTS.borrow().list_pending_statements();
    statements.retain(|(sequence_number, statement)| {
        let is_later = repeated_number.is_some_and(|repeated_number| *sequence_number > repeated_number);
        !(is_later && (is_explicit_change || statement.source == source))
    });
    remove_harmless_statements(&statements.into_iter().map(|(_, statement)| statement).collect::<Vec<_>>());
}

/// Ends the session unless all of `statements` are known to change no setting.
unsafe fn remove_harmless_statements(statements: &[Statement]) {
    if statements.is_empty() {
        return;
    }
    let texts = statements.iter().map(|statement| match &statement.source {
        Source::Text(text) => Some(&text[..]),
        _ => None,
    });
    let cursor_sources = STATEMENTS.borrow().list_cursor_sources();
    if texts
        .collect::<Option<BTreeSet<_>>>()
        .is_none_or(|texts| may_change_settings(texts, &cursor_sources, Change::Named))
    {
        end_session();
    }
    STATEMENTS.borrow_mut().remove_statements(statements);
}

unsafe fn end_session() -> ! {
    pg_sys::ExitOnAnyError = true;
    let message =
        "terminating connection because a failed statement that may change its role or settings was not repeated";
    let detail = "The statement could have run under the previous role or settings.";
    Report::new("40001", message).with_detail(detail).raise()
}
