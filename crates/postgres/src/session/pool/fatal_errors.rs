//! Decides which errors end the session, independently of its `exit_on_error`.
//!
//! **Invariant.** No statement runs after one that an outage or an unconfirmed catalog has failed, since it may depend on that one's
//! role or settings. After one that `statement_timeout` or a cancel request has failed before its start, no batch runs that had
//! arrived by then. Every error between two batches is fatal too.
//!
//! `ExitOnAnyError` is that parameter's variable in PostgreSQL. A pooled backend gives the parameter a variable of its own, so that
//! it can be read and assigned inside `with_fatal_errors`.

use std::cell::Cell;
use std::ffi::c_void;

use pgrx::pg_sys;
use waterline_ipc::dispatch::CANCELED_PIPELINE_MESSAGE;

use super::output::find_field;
use super::settings::find_parameter;
use super::{interrupts, protocol};
use crate::ddl;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::transaction::speculation::RAISE_ROUTINE;
use crate::transaction::state::BATCH;

static EXIT_ON_ERROR: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static ARE_ERRORS_FATAL: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

/// Must run before the first `with_fatal_errors`.
pub unsafe fn install_hooks() {
    let parameter = &mut *find_parameter(c"exit_on_error").cast::<pg_sys::config_bool>();
    EXIT_ON_ERROR.set(*parameter.variable);
    parameter.variable = EXIT_ON_ERROR.as_ptr();
    parameter.assign_hook = Some(assign_exit_on_error);
}

unsafe extern "C-unwind" fn assign_exit_on_error(is_enabled: bool, _extra: *mut c_void) {
    pg_sys::ExitOnAnyError = is_enabled || ARE_ERRORS_FATAL.get();
}

/// The session's state would be incomplete after an error.
pub unsafe fn with_fatal_errors<T>(function: impl FnOnce() -> T) -> T {
    let were_errors_fatal = ARE_ERRORS_FATAL.replace(true);
    pg_sys::ExitOnAnyError = true;
    pg_sys::InterruptHoldoffCount += 1;
    let result = function();
    pg_sys::InterruptHoldoffCount -= 1;
    ARE_ERRORS_FATAL.set(were_errors_fatal);
    pg_sys::ExitOnAnyError = were_errors_fatal || EXIT_ON_ERROR.get();
    result
}

/// Must run before the `body` of an ErrorResponse is sent, so after every exception handler. Returns only if the session continues.
pub unsafe fn observe_error(body: &[u8]) {
    if find_field(body, b'V') != b"ERROR" || find_field(body, b'R') == RAISE_ROUTINE {
        return;
    }
    match find_field(body, b'C') {
        b"57014" => {
            BATCH.was_canceled_before_start.set(interrupts::is_timeout_shortened() || ddl::is_catalog_unconfirmed())
        }
        sqlstate if is_session_ending_error(sqlstate) => {
            let fields = body.split(|&byte| byte == 0).map(|field| match field {
                [b'S', ..] => b"SFATAL",
                [b'V', ..] => b"VFATAL",
                _ => field,
            });
            protocol::exit_with_error(&fields.collect::<Vec<_>>().join(&0));
        }
        _ => {}
    }
}

unsafe fn is_session_ending_error(sqlstate: &[u8]) -> bool {
    sqlstate == b"58000"
        || matches!(sqlstate, [b'4', b'0', ..] | [b'5', b'7' | b'8', ..]) && ddl::is_catalog_check_incomplete()
}

/// Must run before each ReadyForQuery of a backend that reads its socket. The gateway checks the input that it has not forwarded.
#[inline]
pub unsafe fn check_no_later_batch() {
    if BATCH.was_canceled_before_start.get() && protocol::has_later_batch() {
        with_fatal_errors::<()>(|| Report::new("57014", CANCELED_PIPELINE_MESSAGE).raise());
    }
}
