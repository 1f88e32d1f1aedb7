//! The stored text of `money` in an array, composite or range, which is that of the C locale under any `lc_monetary`.

use std::ffi::{CStr, c_char, c_void};

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

unsafe extern "C" {
    static mut locale_monetary: *const c_char;
    fn assign_locale_monetary(name: *const c_char, extra: *mut c_void);
}

/// Keeps the C locale installed until it is dropped.
struct CanonicalLocale {
    session_name: *const c_char,
}

unsafe fn replace_locale(name: *const c_char) -> *const c_char {
    assign_locale_monetary(name, std::ptr::null_mut());
    (&raw mut locale_monetary).replace(name)
}

impl CanonicalLocale {
    unsafe fn install() -> Option<Self> {
        (CStr::from_ptr(locale_monetary) != c"C").then(|| Self { session_name: replace_locale(c"C".as_ptr()) })
    }
}

impl Drop for CanonicalLocale {
    fn drop(&mut self) {
        // SAFETY: this is the parameter's own value.
        unsafe { replace_locale(self.session_name) };
    }
}

pub unsafe fn format_money(call: FunctionCallInfo) -> Datum {
    let _locale = CanonicalLocale::install();
    pg_sys::cash_out(call)
}

/// Formats 1 and 2 stored the text of the writer's locale, so any other form is read in the session's.
pub unsafe fn parse_money(call: FunctionCallInfo) -> Datum {
    let text = CStr::from_ptr((*call).args.as_slice(1)[0].value.cast_mut_ptr()).to_bytes();
    let is_canonical =
        matches!(text.strip_prefix(b"-").unwrap_or(text), [b'$', b'0'..=b'9', .., b'.', b'0'..=b'9', b'0'..=b'9']);
    let _locale = is_canonical.then(|| CanonicalLocale::install());
    pg_sys::cash_in(call)
}
