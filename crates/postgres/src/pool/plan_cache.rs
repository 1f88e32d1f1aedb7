//! Keeps a session from using a cached plan whose constants depend on the session that parsed it.
//!
//! The parser reads literals under some settings, and reads `'now'` as the time of parsing. PostgreSQL may parse a cached
//! plan again at any time, so invalidating the plans is always allowed.

use std::cell::Cell;
use std::ffi::{CStr, c_int};

use pgrx::{pg_guard, pg_sys};

use crate::ffi::call_guarded;
use crate::local::BackendLocal;

const RELATIVE_TIME_WORDS: [&[u8]; 4] = [b"now", b"today", b"tomorrow", b"yesterday"];

unsafe extern "C" {
    static xmloption: c_int;
    static locale_monetary: usize;
    static Transform_null_equals: bool;
}

static NEXT_HOOK: BackendLocal<Cell<pg_sys::post_parse_analyze_hook_type>> = BackendLocal::new(Cell::new(None));
static PARSER_SETTINGS: BackendLocal<Cell<[usize; 7]>> = BackendLocal::new(Cell::new([0; _]));
/// A valid plan may be another session's.
static HAS_FOREIGN_PLANS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// A valid plan may be right only for the current session.
static HAS_PRIVATE_PLANS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub unsafe fn install_hooks() {
    NEXT_HOOK.set((&raw mut pg_sys::post_parse_analyze_hook).replace(Some(observe_analysis)));
    PARSER_SETTINGS.set(get_parser_settings());
}

unsafe fn get_parser_settings() -> [usize; 7] {
    [
        pg_sys::session_timezone as usize,
        pg_sys::DateOrder as usize,
        pg_sys::IntervalStyle as usize,
        pg_sys::Array_nulls.into(),
        Transform_null_equals.into(),
        xmloption as usize,
        locale_monetary,
    ]
}

/// Must run after anything that may have changed a setting.
#[inline]
pub unsafe fn check_parser_settings() {
    let settings = get_parser_settings();
    if PARSER_SETTINGS.replace(settings) != settings {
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
    let is_uncached = text.is_null() || super::is_simple_query() && text == pg_sys::debug_query_string;
    if !is_uncached && !HAS_PRIVATE_PLANS.get() {
        HAS_PRIVATE_PLANS.set(has_relative_time_literal(CStr::from_ptr(text).to_bytes()));
    }
    super::prepare_analyzed_query(&*query);
    if let Some(hook) = NEXT_HOOK.get() {
        call_guarded!(hook(state, query, jumble_state));
    }
}
