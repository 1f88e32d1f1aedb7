//! The canonical text form of a value: its type's output under fixed settings, whatever the session has set.

use std::ffi::{CStr, c_int};

use pgrx::pg_sys::{self, Datum, Oid};

use super::stable_text::IS_STORED_VALUE;
use crate::ffi::with_temporary_context;

unsafe extern "C" {
    static mut bytea_output: c_int;
    static mut xmloption: c_int;
}

const BYTEA_OUTPUT_HEX: c_int = 1;
const XMLOPTION_CONTENT: c_int = 1;

/// The settings that input and output functions read. Their variables are swapped directly, because going through
/// the configuration system costs microseconds a value.
struct Settings {
    date_style: c_int,
    date_order: c_int,
    interval_style: c_int,
    extra_float_digits: c_int,
    bytea_output: c_int,
    xml_option: c_int,
    has_array_nulls: bool,
    time_zone: *mut pg_sys::pg_tz,
    is_stored_value: bool,
}

impl Settings {
    /// Installs these settings and returns the previous ones.
    unsafe fn install(&self) -> Self {
        Self {
            date_style: (&raw mut pg_sys::DateStyle).replace(self.date_style),
            date_order: (&raw mut pg_sys::DateOrder).replace(self.date_order),
            interval_style: (&raw mut pg_sys::IntervalStyle).replace(self.interval_style),
            extra_float_digits: (&raw mut pg_sys::extra_float_digits).replace(self.extra_float_digits),
            bytea_output: (&raw mut bytea_output).replace(self.bytea_output),
            xml_option: (&raw mut xmloption).replace(self.xml_option),
            has_array_nulls: (&raw mut pg_sys::Array_nulls).replace(self.has_array_nulls),
            time_zone: (&raw mut pg_sys::session_timezone).replace(self.time_zone),
            is_stored_value: IS_STORED_VALUE.replace(self.is_stored_value),
        }
    }
}

/// Keeps the canonical settings installed until it is dropped.
struct CanonicalSettings(Settings);

impl CanonicalSettings {
    unsafe fn install() -> Self {
        let settings = Settings {
            date_style: pg_sys::USE_ISO_DATES as c_int,
            date_order: pg_sys::DATEORDER_YMD as c_int,
            interval_style: pg_sys::INTSTYLE_POSTGRES as c_int,
            extra_float_digits: 1,
            bytea_output: BYTEA_OUTPUT_HEX,
            xml_option: XMLOPTION_CONTENT,
            has_array_nulls: true,
            time_zone: pg_sys::pg_tzset(c"GMT".as_ptr()),
            is_stored_value: true,
        };
        Self(settings.install())
    }
}

impl Drop for CanonicalSettings {
    fn drop(&mut self) {
        // SAFETY: these values were installed before.
        unsafe { self.0.install() };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextForm {
    input_function: Oid,
    input_parameter: Oid,
    output_function: Oid,
}

impl TextForm {
    pub unsafe fn for_type(type_oid: Oid) -> Self {
        let mut form =
            Self { input_function: Oid::INVALID, input_parameter: Oid::INVALID, output_function: Oid::INVALID };
        pg_sys::getTypeInputInfo(type_oid, &mut form.input_function, &mut form.input_parameter);
        pg_sys::getTypeOutputInfo(type_oid, &mut form.output_function, &mut false);
        form
    }

    pub unsafe fn with_text<T>(self, datum: Datum, visit: impl FnOnce(&[u8]) -> T) -> T {
        with_temporary_context(|| {
            let _settings = CanonicalSettings::install();
            visit(CStr::from_ptr(pg_sys::OidOutputFunctionCall(self.output_function, datum)).to_bytes())
        })
    }

    /// Allocates the value in the current memory context.
    pub unsafe fn parse(self, text: &[u8]) -> Datum {
        let _settings = CanonicalSettings::install();
        let c_string = pg_sys::pnstrdup(text.as_ptr().cast(), text.len());
        pg_sys::OidInputFunctionCall(self.input_function, c_string, self.input_parameter, -1)
    }
}
