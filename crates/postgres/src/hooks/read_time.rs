//! `waterline.read_time`: selects the position of `waterline.read_lsn` by a time.
//!
//! Invariant: a stored value is empty or ends with its position, as in `2026-03-01 14:30:00+01 (LSN 81234)`. So a value that
//! follows its session to another backend is not resolved again, which could fail or give another position.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use pgrx::pg_sys::{self, GucSource};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};
use waterline_ipc::block_on;
use waterline_types::Lsn;

use crate::pg::settings::{READ_TIME_SETTING, set_time_position};

use crate::transaction::catalog::store::run_separately;

/// 2000-01-01, from which PostgreSQL counts microseconds.
const POSTGRES_EPOCH_UNIX_US: i64 = 946_684_800_000_000;
const POSITION_SEPARATOR: &str = " (LSN ";
/// The inputs of `timestamptz` that depend on the clock.
const RELATIVE_TIME_WORDS: [&str; 4] = ["now", "today", "yesterday", "tomorrow"];

static READ_TIME: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));

pub unsafe fn define_settings() {
    GucRegistry::define_string_guc_with_hooks(
        READ_TIME_SETTING,
        c"Time that queries read at.",
        c"It has the effect of waterline.read_lsn, unless that is set too. Empty means the newest position.",
        &READ_TIME,
        GucContext::Suset,
        GucFlags::default(),
        Some(check_read_time),
        Some(assign_read_time),
        None,
    );
}

unsafe fn parse_position(text: *const c_char) -> Option<Lsn> {
    let text = CStr::from_ptr(text.as_ref()?).to_str().ok()?;
    text.strip_suffix(')')?.rsplit_once(POSITION_SEPARATOR)?.1.parse().ok().map(Lsn)
}

/// Returns the value to store for `text`, which is in any input format of `timestamptz`.
unsafe fn resolve_time(text: *mut c_char) -> CString {
    let time = pg_sys::OidInputFunctionCall(pg_sys::F_TIMESTAMPTZ_IN.into(), text, pg_sys::InvalidOid, -1);
    let time_text = CStr::from_ptr(pg_sys::OidOutputFunctionCall(pg_sys::F_TIMESTAMPTZ_OUT.into(), time));
    let unix_us = (time.value() as i64).saturating_add(POSTGRES_EPOCH_UNIX_US).try_into().unwrap_or(0);
    let lsn = run_separately(|storage| block_on(storage.find_position_at_time(unix_us)));
    CString::new(format!("{}{POSITION_SEPARATOR}{lsn})", time_text.to_string_lossy())).expect("no part has a zero byte")
}

#[pg_guard]
unsafe extern "C-unwind" fn check_read_time(
    text: *mut *mut c_char,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    if (*text).is_null() || **text == 0 || parse_position(*text).is_some() {
        return true;
    }
    // A default that has left the retention would be ignored at login, and the session would read the newest position.
    if !matches!(source, GucSource::PGC_S_CLIENT | GucSource::PGC_S_SESSION) || !pg_sys::IsTransactionState() {
        pg_sys::GUC_check_errdetail_string = pg_sys::pstrdup(c"Only SET or a connection option can set it.".as_ptr());
        return false;
    }
    // Each backend resolves a connection option once, and then serves every session that has the same options.
    let lowercase_text = CStr::from_ptr(*text).to_string_lossy().to_lowercase();
    if source == GucSource::PGC_S_CLIENT && RELATIVE_TIME_WORDS.iter().any(|word| lowercase_text.contains(word)) {
        pg_sys::GUC_check_errdetail_string = pg_sys::pstrdup(c"A connection option needs an absolute time.".as_ptr());
        return false;
    }
    let value = pg_sys::guc_strdup(pg_sys::PGERROR as c_int, resolve_time(*text).as_ptr());
    pg_sys::guc_free(text.replace(value).cast());
    true
}

#[pg_guard]
unsafe extern "C-unwind" fn assign_read_time(text: *const c_char, _extra: *mut c_void) {
    set_time_position(parse_position(text));
}
