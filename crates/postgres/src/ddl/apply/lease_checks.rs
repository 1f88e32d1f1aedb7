//! Lets a client's message run only on a current catalog, unless it is a transaction statement or DEALLOCATE.
//!
//! No error can be raised before PostgreSQL has read a message, and it has no hook before parse analysis. So a message that
//! arrives without a lease is checked by the first hook that it reaches, before it has any effect or result. If it fails
//! before that, its error is replaced.

use std::cell::Cell;

use pgrx::{pg_guard, pg_sys};

use crate::pg::error::encode_sqlstate;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::{freshness, local_snapshots};

/// The node had its lease when the message arrived. Always false in a dedicated backend, which reads its socket itself.
static HAD_LEASE: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The start time of the last message that passed the check.
static CHECKED_TIMESTAMP: BackendLocal<Cell<pg_sys::TimestampTz>> = BackendLocal::new(Cell::new(0));
/// The start time of the last message that waited for a confirmation.
static WAITED_TIMESTAMP: BackendLocal<Cell<pg_sys::TimestampTz>> = BackendLocal::new(Cell::new(0));
static NEXT_ANALYSIS_HOOK: BackendLocal<Cell<pg_sys::post_parse_analyze_hook_type>> =
    BackendLocal::new(Cell::new(None));
static NEXT_LOG_HOOK: BackendLocal<Cell<pg_sys::emit_log_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    NEXT_ANALYSIS_HOOK.set((&raw mut pg_sys::post_parse_analyze_hook).replace(Some(check_analyzed_query)));
    NEXT_LOG_HOOK.set((&raw mut pg_sys::emit_log_hook).replace(Some(replace_unchecked_error)));
}

/// Must run before a pooled backend processes a client's message. Raises no error.
#[inline]
pub unsafe fn wait_for_catalog_lease() {
    HAD_LEASE.set(freshness::wait_for_lease());
    local_snapshots::begin_message();
}

/// Returns whether a message has arrived that `wait_for_catalog_lease` has not covered.
#[inline]
fn observe_new_input() -> bool {
    let has_new_input = crate::session::pool::take_new_input_flag();
    HAD_LEASE.set(HAD_LEASE.get() && !has_new_input);
    has_new_input
}

/// Catching up may depend on the session of another node, so that one is exempt.
#[inline]
unsafe fn is_unchecked() -> bool {
    !HAD_LEASE.get()
        && pg_sys::MyBackendType == pg_sys::BackendType::B_BACKEND
        && CHECKED_TIMESTAMP.get() != pg_sys::GetCurrentStatementStartTimestamp()
        && !is_peer_session()
}

#[inline]
pub unsafe fn is_peer_session() -> bool {
    (*pg_sys::MyProc).roleId.to_u32() == get_state().get_peer_role_oid()
}

/// Returns whether the current message found no lease and has yet to pass its check, or began on an outdated catalog.
pub unsafe fn is_catalog_unconfirmed() -> bool {
    // A dedicated backend has not recorded whether the message found a lease.
    is_unchecked() && (crate::session::pool::is_pooled() || !get_state().freshness.has_lease())
        || is_catalog_check_incomplete()
}

/// Like `is_catalog_unconfirmed`, but false before the message's check has begun, and so for the statements that are exempt from it.
pub unsafe fn is_catalog_check_incomplete() -> bool {
    WAITED_TIMESTAMP.get() == pg_sys::GetCurrentStatementStartTimestamp() && is_unchecked()
        || freshness::find_change_missed_by_statement().is_some()
}

/// Must run before a statement or a function call has an effect or a result. `utility_statement` is null for any other.
#[inline]
pub unsafe fn check_lease(utility_statement: *const pg_sys::Node) {
    if observe_new_input() {
        crate::session::pool::begin_unflushed_message();
    }
    let exempt_types = [pg_sys::NodeTag::T_TransactionStmt, pg_sys::NodeTag::T_DeallocateStmt];
    if is_unchecked() && utility_statement.as_ref().is_none_or(|node| !exempt_types.contains(&node.type_)) {
        if !get_state().freshness.has_lease() {
            WAITED_TIMESTAMP.set(pg_sys::GetCurrentStatementStartTimestamp());
            crate::session::pool::interrupts::time_catalog_wait(utility_statement, || {
                freshness::wait_for_confirmation()
            });
            pg_sys::AcceptInvalidationMessages();
        }
        freshness::check_statement_catalog();
        CHECKED_TIMESTAMP.set(pg_sys::GetCurrentStatementStartTimestamp());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_analyzed_query(
    state: *mut pg_sys::ParseState,
    query: *mut pg_sys::Query,
    jumble_state: *mut pg_sys::JumbleState,
) {
    check_lease((*query).utilityStmt);
    local_snapshots::finish_analysis();
    if let Some(hook) = NEXT_ANALYSIS_HOOK.get() {
        call_guarded!(hook(state, query, jumble_state));
    }
}

/// Returns false for the errors of the syntax, the protocol, the transaction's state and the system.
fn may_depend_on_catalog(error_code: i32) -> bool {
    const CLASS_MASK: i32 = (1 << 12) - 1;
    let classes = ["08", "25", "26", "34", "3B", "40", "53", "57", "58", "XX"];
    error_code != encode_sqlstate("42601") && !classes.map(encode_sqlstate).contains(&(error_code & CLASS_MASK))
}

#[pg_guard]
unsafe extern "C-unwind" fn replace_unchecked_error(error: *mut pg_sys::ErrorData) {
    let needs_catalog = (*error).elevel == pg_sys::PGERROR as i32 && may_depend_on_catalog((*error).sqlerrcode);
    if needs_catalog {
        observe_new_input();
    }
    if needs_catalog
        && is_unchecked()
        && (!get_state().freshness.has_lease() || freshness::find_change_missed_by_statement().is_some())
    {
        let message = c"the compute node cannot confirm that its catalog is current";
        (*error).sqlerrcode = encode_sqlstate("58000");
        (*error).detail = std::mem::replace(&mut (*error).message, pg_sys::pstrdup(message.as_ptr()));
        (*error).hint = std::ptr::null_mut();
    }
    if let Some(hook) = NEXT_LOG_HOOK.get() {
        call_guarded!(hook(error));
    }
}
