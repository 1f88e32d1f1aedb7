//! Turns storage errors into PostgreSQL errors.
//!
//! pgrx converts PostgreSQL's `longjmp` into a panic and back, so raising an error runs Rust destructors.

use std::ffi::{CStr, CString, c_char, c_int};

use pgrx::pg_sys;
use waterline_types::{Error, ErrorKind};

unsafe extern "C-unwind" {
    fn errstart(level: c_int, domain: *const c_char) -> bool;
    fn errcode(code: c_int) -> c_int;
    fn errmsg_internal(format: *const c_char, ...) -> c_int;
    fn errdetail_internal(format: *const c_char, ...) -> c_int;
    fn errhint(format: *const c_char, ...) -> c_int;
    fn err_generic_string(field: c_int, value: *const c_char) -> c_int;
    fn errfinish(file_name: *const c_char, line_number: c_int, function_name: *const c_char);
}

/// An error report with any SQLSTATE and optional fields.
pub struct Report {
    sqlstate: &'static str,
    message: CString,
    detail: Option<CString>,
    hint: Option<CString>,
    fields: Vec<(u8, CString)>,
}

fn to_c_string(text: &str) -> CString {
    CString::new(text.replace('\0', "\\0")).expect("the text has no zero byte")
}

/// Returns PostgreSQL's integer for a SQLSTATE, or for its first two characters, the class.
pub fn encode_sqlstate(sqlstate: &str) -> c_int {
    sqlstate.bytes().rev().fold(0, |code, digit| code << 6 | c_int::from(digit - b'0'))
}

impl Report {
    pub fn new(sqlstate: &'static str, message: impl AsRef<str>) -> Self {
        Self { sqlstate, message: to_c_string(message.as_ref()), detail: None, hint: None, fields: Vec::new() }
    }

    pub fn with_detail(self, detail: impl AsRef<str>) -> Self {
        Self { detail: Some(to_c_string(detail.as_ref())), ..self }
    }

    pub fn with_hint(self, hint: impl AsRef<str>) -> Self {
        Self { hint: Some(to_c_string(hint.as_ref())), ..self }
    }

    /// Adds a field of the protocol's error message, such as `PG_DIAG_TABLE_NAME`.
    pub fn with_field(mut self, field: u8, value: &CStr) -> Self {
        self.fields.push((field, value.to_owned()));
        self
    }

    #[cold]
    pub fn raise(self) -> ! {
        let code = encode_sqlstate(self.sqlstate);
        // SAFETY: this is the expansion of `ereport`. The closure owns nothing that needs dropping.
        unsafe {
            pg_sys::ffi::pg_guard_ffi_boundary(|| {
                errstart(pg_sys::PGERROR as c_int, std::ptr::null());
                errcode(code);
                errmsg_internal(c"%s".as_ptr(), self.message.as_ptr());
                if let Some(detail) = &self.detail {
                    errdetail_internal(c"%s".as_ptr(), detail.as_ptr());
                }
                if let Some(hint) = &self.hint {
                    errhint(c"%s".as_ptr(), hint.as_ptr());
                }
                for (field, value) in &self.fields {
                    err_generic_string(c_int::from(*field), value.as_ptr());
                }
                errfinish(c"waterline".as_ptr(), 0, c"".as_ptr());
            });
        }
        unreachable!("errfinish does not return from an error")
    }
}

#[cold]
pub fn raise_error(error: Error) -> ! {
    if error.kind == ErrorKind::Canceled {
        // PostgreSQL knows whether the cause was a cancel request, a timeout or a shutdown.
        pgrx::check_for_interrupts!();
    }
    let (message, detail) = waterline_transaction::split_error_message(&error);
    Report { detail: detail.map(to_c_string), ..Report::new(error.kind.get_sqlstate(), message) }.raise()
}

/// Raises 0A000 with the message "`feature` is not supported by Waterline".
#[cold]
pub fn raise_unsupported(feature: impl std::fmt::Display, hint: &str) -> ! {
    Report::new("0A000", format!("{feature} is not supported by Waterline")).with_hint(hint).raise()
}

pub trait OrRaise<T> {
    /// Returns the value, or raises the error with its SQLSTATE.
    fn or_raise(self) -> T;
}

impl<T> OrRaise<T> for Result<T, Error> {
    #[inline]
    fn or_raise(self) -> T {
        self.unwrap_or_else(|error| raise_error(error))
    }
}
