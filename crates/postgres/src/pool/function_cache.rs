//! Keeps a session from using a function that another session compiled under other settings.
//!
//! A compiled function keeps the types that `search_path` gave its variables, even when its plans are invalidated.

use std::cell::{Cell, RefCell};
use std::ffi::CStr;

use bytes::Bytes;
use pgrx::pg_sys;

use super::settings::{find_parameter, show_value};
use crate::ffi::{self, call_guarded};
use crate::local::BackendLocal;

const PARAMETER_NAMES: [&CStr; 3] =
    [c"standard_conforming_strings", c"plpgsql.variable_conflict", c"plpgsql.print_strict_params"];

unsafe extern "C-unwind" {
    fn waterline_invalidate_compiled_functions();
}

#[derive(Clone, PartialEq, Eq)]
struct CompilerSettings {
    /// Through `$user`, they also depend on the role.
    search_schemas: Vec<pg_sys::Oid>,
    /// For each of `PARAMETER_NAMES`, its value unless that is the built-in one.
    parameter_values: [Option<Bytes>; 3],
}

/// What the functions were compiled under.
static VALUES: BackendLocal<RefCell<Option<CompilerSettings>>> = BackendLocal::new(RefCell::new(None));
static NEEDS_CHECK: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// A compiled function may be another session's.
static HAS_FOREIGN_FUNCTIONS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The current session has compiled functions under other values than `VALUES`.
static HAS_PRIVATE_FUNCTIONS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn record_settings_change() {
    NEEDS_CHECK.set(true);
}

/// Must run when PostgreSQL looks up a function that is not built in.
#[inline]
pub unsafe fn check_compiler_settings() {
    if NEEDS_CHECK.get() {
        compare_settings();
    }
}

unsafe fn compare_settings() {
    let parameters = PARAMETER_NAMES.map(|name| find_parameter(name).as_mut());
    let mut stack_entries = parameters.iter().flatten().filter_map(|parameter| parameter.stack.as_ref());
    // A function's SET clause is the same for every session.
    if stack_entries.any(|entry| entry.state == pg_sys::GucStackState::GUC_SAVE) {
        return;
    }
    NEEDS_CHECK.set(false);
    let values = ffi::with_temporary_context(|| CompilerSettings {
        search_schemas: ffi::iter_oids((*pg_sys::GetSearchPathMatcher(pg_sys::CurrentMemoryContext)).schemas).collect(),
        parameter_values: parameters.map(|parameter| {
            parameter.filter(|found| found.source != pg_sys::GucSource::PGC_S_DEFAULT).map(|found| show_value(found))
        }),
    });
    if VALUES.replace(Some(values.clone())).is_some_and(|old_values| old_values != values) {
        match HAS_FOREIGN_FUNCTIONS.take() {
            true => invalidate_functions(),
            false => HAS_PRIVATE_FUNCTIONS.set(true),
        }
    }
}

pub(super) unsafe fn switch_client() {
    HAS_FOREIGN_FUNCTIONS.set(true);
    if HAS_PRIVATE_FUNCTIONS.take() {
        invalidate_functions();
    }
}

unsafe fn invalidate_functions() {
    call_guarded!(waterline_invalidate_compiled_functions());
    // A reused executor calls its functions without looking them up.
    pg_sys::ResetPlanCache();
}
