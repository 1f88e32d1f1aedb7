//! Decides when a backend discards its *caches*: plans with their executors, compiled functions and domain constraints.
//!
//! PostgreSQL resolves names, checks some privileges, reads literals and folds immutable functions only when it fills them,
//! and expects each session to start with none. It may fill them again at any time, so discarding is always allowed.
//!
//! **Invariant.** A session uses another's cache entry only if that was made under its own role, settings and catalog
//! position, and from no other input.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::sync::atomic::Ordering;

use pgrx::pg_sys::{Datum, FunctionCallInfo};
use pgrx::{pg_guard, pg_sys};

pub use super::literal_inputs::record_unstable_input;
use super::plan_settings::{self, PlanSettings};
use super::unprepared::Analysis;
use super::{function_cache, literal_inputs, unprepared};
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::session;
use crate::transaction::catalog::shared;

const RELATIVE_TIME_WORDS: [&[u8]; 4] = [b"now", b"today", b"tomorrow", b"yesterday"];

static NEXT_HOOK: BackendLocal<Cell<pg_sys::post_parse_analyze_hook_type>> = BackendLocal::new(Cell::new(None));
/// The settings under which the entries were made, unless they are private.
static PLAN_SETTINGS: BackendLocal<RefCell<PlanSettings>> = BackendLocal::new(RefCell::new(Vec::new()));
/// Counts the changes of `PLAN_SETTINGS`.
static SETTINGS_VERSION: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
/// No entry is older than this catalog position.
static SCHEMA_LSN: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
/// An entry may be another session's.
static HAS_FOREIGN_PLANS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// An entry may be right only for the current session.
static HAS_PRIVATE_PLANS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

/// Lists input functions, each with a wrapper that reports a literal which depends on the current time.
macro_rules! list_time_parsers {
    ($($name:ident $symbol:literal),*) => {[$({
        #[pg_guard]
        unsafe extern "C-unwind" fn $name(call: FunctionCallInfo) -> Datum {
            check_time_literal(call);
            pg_sys::$name(call)
        }
        ($symbol, $name as _)
    }),*]};
}

/// Must run in the postmaster.
pub fn replace_functions() {
    session::replace_functions(&[(c"set_config_by_name", set_config), (c"timetz_in", read_time_with_zone)]);
    // `codec::stable_text` wraps the input functions of timestamps.
    session::replace_functions(&list_time_parsers![date_in c"date_in", time_in c"time_in"]);
}

pub unsafe fn install_hooks() {
    NEXT_HOOK.set((&raw mut pg_sys::post_parse_analyze_hook).replace(Some(observe_analysis)));
    plan_settings::find_list_head();
    function_cache::install_hooks();
    unprepared::install_hooks();
}

unsafe fn discard_caches() {
    HAS_FOREIGN_PLANS.set(false);
    function_cache::invalidate_functions();
    pg_sys::ResetPlanCache();
    // The type cache drops the folded constraints of all domains.
    pg_sys::CallSyscacheCallbacks(pg_sys::SysCacheIdentifier::CONSTROID as c_int, 0);
}

/// Keeps the entries that the session has made, or is making, from every other session.
pub fn mark_private() {
    HAS_PRIVATE_PLANS.set(true);
    unprepared::forbid_caching();
}

/// Must run when the session is about to use entries in another way than other sessions do. It then shares none.
pub unsafe fn isolate_caches() {
    if HAS_FOREIGN_PLANS.get() {
        discard_caches();
    }
    mark_private();
}

/// Returns a position through which the current transaction and every entry reflect the catalog.
pub fn get_schema_lsn() -> waterline_types::Lsn {
    waterline_types::Lsn(SCHEMA_LSN.get())
}

pub fn get_settings_version() -> u64 {
    SETTINGS_VERSION.get()
}

/// Returns whether the settings have changed.
unsafe fn update_plan_settings() -> bool {
    let settings = plan_settings::capture_settings();
    let has_changed = *PLAN_SETTINGS.borrow() != settings;
    if has_changed {
        PLAN_SETTINGS.replace(settings);
        SETTINGS_VERSION.set(SETTINGS_VERSION.get() + 1);
    }
    has_changed
}

/// Must run after anything that may have changed a setting, before a plan is made or used.
pub unsafe fn check_plan_settings() {
    if update_plan_settings() {
        match HAS_FOREIGN_PLANS.get() {
            true => discard_caches(),
            false => mark_private(),
        }
    }
}

/// Must run once the backend has the settings of a session that has not run its last batch here.
pub unsafe fn switch_client(has_applied_settings: bool) {
    HAS_FOREIGN_PLANS.set(true);
    if HAS_PRIVATE_PLANS.take() | (has_applied_settings && update_plan_settings()) {
        discard_caches();
    }
}

/// Must run before each message. PostgreSQL does not invalidate an entry for every change that would alter it, such as a new
/// overload or a new type of a column that a variable copies.
#[inline]
pub unsafe fn check_catalog_position() {
    let schema_lsn = shared::get_state().visible_schema_lsn.load(Ordering::Acquire);
    if schema_lsn == SCHEMA_LSN.get() {
        return;
    }
    // Only a new transaction is sure to process the change's invalidations, so an open one can still make outdated entries.
    if !pg_sys::IsTransactionOrTransactionBlock() {
        SCHEMA_LSN.set(schema_lsn);
        discard_caches();
    } else if HAS_FOREIGN_PLANS.get() {
        discard_caches();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn set_config(call: FunctionCallInfo) -> Datum {
    super::record_settings_change();
    let result = pg_sys::set_config_by_name(call);
    super::check_changed_settings();
    result
}

#[pg_guard]
unsafe extern "C-unwind" fn read_time_with_zone(call: FunctionCallInfo) -> Datum {
    check_time_literal(call);
    record_unstable_input(call);
    pg_sys::timetz_in(call)
}

/// Must run for each call of the input function of a date or time.
#[inline]
pub unsafe fn check_time_literal(call: FunctionCallInfo) {
    let text = CStr::from_ptr((*call).args.as_slice(1)[0].value.cast_mut_ptr());
    let mut words = text.to_bytes().split(|byte| !byte.is_ascii_alphabetic());
    // COPY calls this for each value, and most have no letter.
    let may_have_letter = text.to_bytes().iter().fold(0, |bits, byte| bits | byte) >= b'@';
    if may_have_letter && words.any(|word| RELATIVE_TIME_WORDS.iter().any(|other| word.eq_ignore_ascii_case(other))) {
        mark_private();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_analysis(
    state: *mut pg_sys::ParseState,
    query: *mut pg_sys::Query,
    jumble_state: *mut pg_sys::JumbleState,
) {
    unprepared::resolve_stub(Analysis { state, query, jumble_state }, |Analysis { state, query, jumble_state }| {
        super::check_changed_settings();
        super::prepare_analyzed_query(&*query);
        if literal_inputs::has_unstable_literal(query) {
            mark_private();
        }
        if let Some(hook) = NEXT_HOOK.get() {
            call_guarded!(hook(state, query, jumble_state));
        }
    });
}
