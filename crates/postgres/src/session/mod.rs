//! Clients connect to the gateway, not to PostgreSQL. This module makes PostgreSQL describe those clients' sessions.

mod activity;
mod client;
pub mod cluster;
mod counters;
pub mod databases;
mod login;
mod login_catalog;
pub mod notifications;
mod pids;
pub mod pool;
mod server_log;
mod signals;

use std::ffi::{CStr, c_char};

use pgrx::{pg_guard, pg_sys};

pub use self::client::{get_client, set_client};
pub use self::login_catalog::POSTGRES_EPOCH_MICROSECONDS;
use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::error::OrRaise;
use crate::transaction::gateway;

unsafe extern "C" {
    pub fn waterline_set_show_hook(name: *const c_char, hook: pg_sys::GucShowHook);
}

static mut MAX_SESSIONS: *mut c_char = std::ptr::null_mut();
static mut HAS_TLS: *mut c_char = std::ptr::null_mut();

pub unsafe fn initialize() {
    define_hidden_setting(c"waterline.max_sessions", &raw mut MAX_SESSIONS);
    waterline_set_show_hook(c"max_connections".as_ptr(), Some(show_max_connections));
    define_hidden_setting(c"waterline.has_tls", &raw mut HAS_TLS);
    waterline_set_show_hook(c"ssl".as_ptr(), Some(show_ssl));
    activity::install_hooks();
    client::install_hooks();
    counters::install_hooks();
    databases::install_hooks();
    login::install_hooks();
    pids::install_hooks();
    server_log::install_hooks();
    signals::install_hooks();
}

pub fn replace_functions(replacements: &[(&CStr, BuiltinFunction)]) {
    for &(name, replacement) in replacements {
        // SAFETY: the function only searches a static table for `name`.
        let oid = unsafe { pg_sys::fmgr_internal_function(name.as_ptr()) };
        replace_function(oid.into(), name, replacement).or_raise();
    }
}

unsafe fn define_hidden_setting(name: &'static CStr, variable: *mut *mut c_char) {
    pg_sys::DefineCustomStringVariable(
        name.as_ptr(),
        c"The gateway's value of a PostgreSQL parameter.".as_ptr(),
        std::ptr::null(),
        variable,
        c"".as_ptr(),
        pg_sys::GucContext::PGC_POSTMASTER,
        pg_sys::GUC_NO_SHOW_ALL as i32,
        None,
        None,
        None,
    );
}

#[pg_guard]
unsafe extern "C-unwind" fn show_ssl() -> *const c_char {
    HAS_TLS
}

#[pg_guard]
unsafe extern "C-unwind" fn show_max_connections() -> *const c_char {
    MAX_SESSIONS
}
