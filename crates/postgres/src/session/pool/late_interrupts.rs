//! Keeps PostgreSQL from reporting 57014 or 55P03 for a statement that has committed.
//!
//! A cancel request or an expired timeout stays pending through a commit, until the next check for interrupts.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_void};

use pgrx::{pg_guard, pg_sys};
use waterline_types::fail_points;

use super::interrupts::{LOCK_TIMEOUT, STATEMENT_TIMEOUT, get_timeout_indicator};
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

static NEXT_LOG_HOOK: BackendLocal<Cell<pg_sys::emit_log_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    NEXT_LOG_HOOK.set((&raw mut pg_sys::emit_log_hook).replace(Some(hold_late_cancel_requests)));
}

/// Must run before a commit. PostgreSQL would raise the error of an expired timeout when it reads the next message.
#[inline]
pub unsafe fn check_expired_timeouts() {
    if get_timeout_indicator(STATEMENT_TIMEOUT, false) || get_timeout_indicator(LOCK_TIMEOUT, false) {
        pgrx::check_for_interrupts!();
    }
    if fail_points::get_directory().is_some() && pg_sys::IsTransactionBlock() {
        fail_points::pause_if_enabled("block_commit");
    }
}

/// Returns whether `report` logs the duration or the resource usage of a Query or Execute message, all of whose statements are complete.
unsafe fn is_duration_report(report: &pg_sys::ErrorData) -> bool {
    let to_bytes = |text: *const c_char| text.as_ref().map_or(&[][..], |text| CStr::from_ptr(text).to_bytes());
    match to_bytes(report.funcname) {
        b"exec_simple_query" | b"exec_execute_message" => to_bytes(report.message_id).starts_with(b"duration: "),
        b"ShowUsage" => matches!(to_bytes(report.message), b"QUERY STATISTICS" | b"EXECUTE MESSAGE STATISTICS"),
        _ => false,
    }
}

/// Each report ends with a check for interrupts. Without this one, PostgreSQL discards the request when it reads the next message.
#[pg_guard]
unsafe extern "C-unwind" fn hold_late_cancel_requests(report: *mut pg_sys::ErrorData) {
    if is_duration_report(&*report) && !get_timeout_indicator(STATEMENT_TIMEOUT, false) {
        // PostgreSQL resets this context after each message.
        super::register_reset_callback(pg_sys::MessageContext, discard_late_cancel_request);
        pg_sys::QueryCancelHoldoffCount += 1;
        fail_points::pause_if_enabled("duration_report");
    }
    if let Some(hook) = NEXT_LOG_HOOK.get() {
        call_guarded!(hook(report));
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn discard_late_cancel_request(_argument: *mut c_void) {
    // An error resets the count.
    pg_sys::QueryCancelHoldoffCount = pg_sys::QueryCancelHoldoffCount.saturating_sub(1);
    if !get_timeout_indicator(STATEMENT_TIMEOUT, false) {
        (&raw mut pg_sys::QueryCancelPending).write_volatile(0);
    }
}
