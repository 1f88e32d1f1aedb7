//! Keeps a session from using a cached plan whose constants depend on the session that parsed it.
//!
//! The parser reads literals under some settings, and reads `'now'` as the time of parsing. The planner evaluates
//! functions that are declared immutable, and applications declare some so that read a setting or the role. PostgreSQL may
//! parse a cached plan again at any time, so invalidating the plans is always allowed.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_char};

use pgrx::{pg_guard, pg_sys};

use super::plan_settings::{self, PlanSettings};
use crate::builtin::replace_function;
use crate::error::OrRaise;
use crate::ffi::call_guarded;
use crate::local::BackendLocal;

const RELATIVE_TIME_WORDS: [&[u8]; 4] = [b"now", b"today", b"tomorrow", b"yesterday"];

static NEXT_HOOK: BackendLocal<Cell<pg_sys::post_parse_analyze_hook_type>> = BackendLocal::new(Cell::new(None));
/// The settings under which the valid plans were made.
static PLAN_SETTINGS: BackendLocal<RefCell<PlanSettings>> = BackendLocal::new(RefCell::new(Vec::new()));
static PLANNING_STAGE: BackendLocal<Cell<PlanningStage>> = BackendLocal::new(Cell::new(PlanningStage::None));
/// A valid plan may be another session's.
static HAS_FOREIGN_PLANS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// A valid plan may be right only for the current session.
static HAS_PRIVATE_PLANS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

#[derive(Clone, Copy, PartialEq, Eq)]
enum PlanningStage {
    None,
    /// The planner is making a plan that may be cached.
    Started,
    /// It has also called a user's immutable function.
    Folding,
}

/// Must run in the postmaster.
pub fn replace_functions() {
    replace_function(pg_sys::F_CURRENT_SETTING_TEXT, c"show_config_by_name", read_setting).or_raise();
    replace_function(pg_sys::F_CURRENT_SETTING_TEXT_BOOL, c"show_config_by_name_missing_ok", read_setting).or_raise();
}

pub unsafe fn install_hooks() {
    NEXT_HOOK.set((&raw mut pg_sys::post_parse_analyze_hook).replace(Some(observe_analysis)));
    plan_settings::record_login_values();
}

/// Must run after anything that may have changed a setting, before a plan is made or used.
pub unsafe fn check_plan_settings() {
    super::function_cache::record_settings_change();
    let settings = plan_settings::capture_settings();
    if *PLAN_SETTINGS.borrow() != settings {
        PLAN_SETTINGS.replace(settings);
        match HAS_FOREIGN_PLANS.take() {
            true => pg_sys::ResetPlanCache(),
            false => HAS_PRIVATE_PLANS.set(true),
        }
    }
}

pub unsafe fn switch_client() {
    HAS_FOREIGN_PLANS.set(true);
    if HAS_PRIVATE_PLANS.take() {
        pg_sys::ResetPlanCache();
    }
}

/// Lasts while the planner runs.
pub struct PlanningScope(PlanningStage);

impl PlanningScope {
    pub unsafe fn enter(text: *const c_char) -> Self {
        super::check_changed_settings();
        let scope = Self(PLANNING_STAGE.get());
        if scope.0 == PlanningStage::None && !is_simple_query_text(text) {
            PLANNING_STAGE.set(PlanningStage::Started);
        }
        scope
    }
}

impl Drop for PlanningScope {
    fn drop(&mut self) {
        PLANNING_STAGE.set(self.0);
    }
}

/// Must run when PostgreSQL prepares a call of `function`.
#[inline]
pub unsafe fn observe_function(function: pg_sys::Oid) {
    if PLANNING_STAGE.get() == PlanningStage::Started
        && function.to_u32() >= pg_sys::FirstNormalObjectId
        && pg_sys::func_volatile(function) as u8 == pg_sys::PROVOLATILE_IMMUTABLE
        && pg_sys::getExtensionOfObject(pg_sys::ProcedureRelationId, function) == pg_sys::Oid::INVALID
    {
        PLANNING_STAGE.set(PlanningStage::Folding);
        // No hook shows whether the function reads `current_user`.
        if plan_settings::include_role() {
            PLAN_SETTINGS.replace(plan_settings::capture_settings());
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn read_setting(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    if PLANNING_STAGE.get() == PlanningStage::Folding {
        HAS_PRIVATE_PLANS.set(true);
    }
    if (*call).nargs == 1 { pg_sys::show_config_by_name(call) } else { pg_sys::show_config_by_name_missing_ok(call) }
}

/// PostgreSQL does not cache the plans of a simple query.
unsafe fn is_simple_query_text(text: *const c_char) -> bool {
    super::is_simple_query() && text == pg_sys::debug_query_string
}

fn has_relative_time_literal(text: &[u8]) -> bool {
    let literals = text.split(|&byte| byte == b'\'').skip(1).step_by(2);
    let mut words = literals.flat_map(|literal| literal.split(|byte| !byte.is_ascii_alphabetic()));
    words.any(|word| RELATIVE_TIME_WORDS.iter().any(|other| word.eq_ignore_ascii_case(other)))
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_analysis(
    state: *mut pg_sys::ParseState,
    query: *mut pg_sys::Query,
    jumble_state: *mut pg_sys::JumbleState,
) {
    let text = (*state).p_sourcetext;
    super::check_changed_settings();
    if !text.is_null() && !is_simple_query_text(text) && !HAS_PRIVATE_PLANS.get() {
        HAS_PRIVATE_PLANS.set(has_relative_time_literal(CStr::from_ptr(text).to_bytes()));
    }
    super::prepare_analyzed_query(&*query);
    if let Some(hook) = NEXT_HOOK.get() {
        call_guarded!(hook(state, query, jumble_state));
    }
}
