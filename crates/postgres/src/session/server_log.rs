//! Makes the server log name the client, and leaves the lines about connections to the gateway.

use std::ffi::CStr;

use pgrx::{pg_guard, pg_sys};

use crate::pg::ffi::call_guarded;
use crate::transaction::client::get_client;

/// The lines of `log_connections` and `log_disconnections`.
const CONNECTION_PREFIXES: [&str; 5] = [
    "connection received:",
    "connection authenticated:",
    "connection authorized:",
    "connection ready:",
    "disconnection:",
];

unsafe extern "C" {
    fn waterline_format_client_address();
}

static mut NEXT_LOG_HOOK: pg_sys::emit_log_hook_type = None;

pub unsafe fn install_hooks() {
    NEXT_LOG_HOOK = pg_sys::emit_log_hook;
    pg_sys::emit_log_hook = Some(prepare_log_line);
}

#[pg_guard]
unsafe extern "C-unwind" fn prepare_log_line(report: *mut pg_sys::ErrorData) {
    if (*report).elevel == pg_sys::LOG as i32 && (*report).context.is_null() && !(*report).message.is_null() {
        let message = CStr::from_ptr((*report).message).to_bytes();
        if CONNECTION_PREFIXES.iter().any(|prefix| message.starts_with(prefix.as_bytes())) {
            (*report).output_to_server = false;
        }
    }
    if get_client().is_some() {
        waterline_format_client_address();
    }
    if let Some(next_hook) = NEXT_LOG_HOOK {
        call_guarded!(next_hook(report));
    }
}
