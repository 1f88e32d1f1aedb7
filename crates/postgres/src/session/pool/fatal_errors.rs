//! Makes errors fatal between batches, independently of the session's `exit_on_error`.
//!
//! `ExitOnAnyError` is that parameter's variable in PostgreSQL. A pooled backend gives the parameter a variable of its own, so that
//! it can be read and assigned inside `with_fatal_errors`.

use std::cell::Cell;
use std::ffi::c_void;

use pgrx::pg_sys;

use super::settings::find_parameter;
use crate::pg::local::BackendLocal;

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
