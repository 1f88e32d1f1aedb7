//! The canonical text form of a value: its type's output under fixed settings, whatever the session has set.

use std::ffi::{CStr, c_int};

use pgrx::pg_sys::{self, Datum, Oid};
use waterline_types::{Value, error};

use super::stable_text::IS_STORED_VALUE;
use crate::pg::error::raise_error;
use crate::pg::ffi::{call_guarded, with_temporary_context};

unsafe extern "C" {
    static mut bytea_output: c_int;
    static mut xmloption: c_int;
}

unsafe extern "C-unwind" {
    fn assign_max_stack_depth(kilobytes: c_int, extra: *mut std::ffi::c_void);
    fn datum_image_eq(left: Datum, right: Datum, is_by_value: bool, length: c_int) -> bool;
    fn datumEstimateSpace(datum: Datum, is_null: bool, is_by_value: bool, length: c_int) -> usize;
    fn datumSerialize(datum: Datum, is_null: bool, is_by_value: bool, length: c_int, output: &mut *mut u8);
    fn datumRestore(input: &mut *const u8, is_null: &mut bool) -> Datum;
}

/// Precedes the output of `datumSerialize` in an exceptional value. No text has this byte.
const IMAGE_MARKER: u8 = 0;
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

/// Lifts `max_stack_depth` to the size of the stack until it is dropped. Parsing a nested value can take more of it than
/// building the value did.
struct FullStackScope;

impl FullStackScope {
    unsafe fn enter() -> Self {
        let kilobytes = (pg_sys::get_stack_depth_rlimit() - pg_sys::STACK_DEPTH_SLOP as isize) / 1024;
        assign_max_stack_depth(
            kilobytes.try_into().unwrap_or(c_int::MAX).max(pg_sys::max_stack_depth),
            std::ptr::null_mut(),
        );
        Self
    }
}

impl Drop for FullStackScope {
    fn drop(&mut self) {
        // SAFETY: the call only stores the parameter's own value.
        unsafe { assign_max_stack_depth(pg_sys::max_stack_depth, std::ptr::null_mut()) };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextForm {
    type_oid: Oid,
    input_function: Oid,
    input_parameter: Oid,
    output_function: Oid,
}

impl TextForm {
    pub unsafe fn for_type(type_oid: Oid) -> Self {
        let (mut input_function, mut input_parameter, mut output_function) = Default::default();
        pg_sys::getTypeInputInfo(type_oid, &mut input_function, &mut input_parameter);
        pg_sys::getTypeOutputInfo(type_oid, &mut output_function, &mut false);
        Self { type_oid, input_function, input_parameter, output_function }
    }

    pub unsafe fn with_text<T>(self, datum: Datum, visit: impl FnOnce(&[u8]) -> T) -> T {
        with_temporary_context(|| {
            let _settings = CanonicalSettings::install();
            visit(CStr::from_ptr(pg_sys::OidOutputFunctionCall(self.output_function, datum)).to_bytes())
        })
    }

    /// Appends the text of `datum` to `row` if that parses to the same value. Otherwise appends the text and the datum's
    /// image as an exceptional value. If `is_text_exact`, only a text with a NaN is parsed.
    pub unsafe fn encode_verified(self, datum: Datum, is_text_exact: bool, row: &mut Vec<u8>) {
        self.with_text(datum, |text| {
            // Neither the text nor the equality of a float tells the sign and payload of a NaN.
            let has_nan = text.windows(3).any(|window| window == b"NaN");
            if is_text_exact && !has_nan {
                return Value::Bytes(text).encode(row);
            }
            let flags = pg_sys::TYPECACHE_EQ_OPR_FINFO as c_int;
            let definition = &mut *pg_sys::lookup_type_cache(self.type_oid, flags);
            let (is_by_value, length) = (definition.typbyval, c_int::from(definition.typlen));
            let datum = if length == -1 { pg_sys::pg_detoast_datum(datum.cast_mut_ptr()).into() } else { datum };
            let equality = &mut definition.eq_opr_finfo;
            let is_exact = self.try_parse(text).is_some_and(|parsed| {
                if has_nan || equality.fn_oid == Oid::INVALID {
                    return call_guarded!(datum_image_eq(datum, parsed, is_by_value, length));
                }
                pg_sys::FunctionCall2Coll(equality, pg_sys::DEFAULT_COLLATION_OID, datum, parsed).value() != 0
            });
            if is_exact {
                return Value::Bytes(text).encode(row);
            }
            let mut image =
                vec![IMAGE_MARKER; 1 + call_guarded!(datumEstimateSpace(datum, false, is_by_value, length))];
            call_guarded!(datumSerialize(datum, false, is_by_value, length, &mut image[1..].as_mut_ptr()));
            Value::Exceptional(&[text, &image].concat()).encode(row);
        });
    }

    /// Returns the value of `bytes`, a text and optionally an image, in the current memory context.
    pub unsafe fn parse(self, bytes: &[u8]) -> Datum {
        if let Ok(text) = CStr::from_bytes_until_nul(bytes) {
            return call_guarded!(datumRestore(&mut bytes[text.count_bytes() + 1..].as_ptr(), &mut false));
        }
        let _scopes = (CanonicalSettings::install(), FullStackScope::enter());
        self.try_parse(bytes).unwrap_or_else(|| {
            let text = String::from_utf8_lossy(bytes);
            raise_error(error!(Corrupt, "the stored text {text:?} is not a value of type {}", self.type_oid.to_u32()))
        })
    }

    /// Returns the value of the stored `text` in the current memory context. Returns `None` if the type has been changed, so
    /// that it rejects `text` or takes it for another value.
    pub unsafe fn parse_if_unchanged(self, text: &[u8]) -> Option<Datum> {
        let _scopes = (CanonicalSettings::install(), FullStackScope::enter());
        self.try_parse(text).filter(|&datum| self.format_output(datum) == text)
    }

    /// Returns the output of `datum` under the current settings, in the current memory context.
    pub unsafe fn format_output<'a>(self, datum: Datum) -> &'a [u8] {
        CStr::from_ptr(pg_sys::OidOutputFunctionCall(self.output_function, datum)).to_bytes()
    }

    /// Like `format_output` under the canonical settings, but with the names of objects instead of their OIDs.
    pub unsafe fn format_with_names<'a>(self, datum: Datum) -> &'a [u8] {
        let _settings = CanonicalSettings::install();
        IS_STORED_VALUE.set(false);
        self.format_output(datum)
    }

    /// For a stored text, the canonical settings must be installed. An input function that can fail softly also sends no notices.
    pub unsafe fn try_parse(self, text: &[u8]) -> Option<Datum> {
        let (mut function, mut datum) = (pg_sys::FmgrInfo::default(), Datum::null());
        let mut errors = pg_sys::ErrorSaveContext { type_: pg_sys::NodeTag::T_ErrorSaveContext, ..Default::default() };
        pg_sys::fmgr_info(self.input_function, &mut function);
        let (text, errors) = (pg_sys::pnstrdup(text.as_ptr().cast(), text.len()), (&raw mut errors).cast());
        pg_sys::InputFunctionCallSafe(&mut function, text, self.input_parameter, -1, errors, &mut datum)
            .then_some(datum)
    }
}

/// Returns the innermost type of an array, range or domain.
pub unsafe fn get_innermost_type(type_oid: Oid) -> Oid {
    let base_type = pg_sys::getBaseType(type_oid);
    let inner_types = [pg_sys::get_range_subtype(base_type), pg_sys::get_element_type(base_type)];
    inner_types.into_iter().find(|&inner| inner != Oid::INVALID).map_or(base_type, |inner| get_innermost_type(inner))
}

/// Returns whether every value of `type_oid` parses from its text, apart from the bits of a NaN. Many do not, such
/// as a `circle` with a negative radius, or whose text loses something, such as the grouping in a `tsquery`.
pub unsafe fn is_text_exact(type_oid: Oid) -> bool {
    use pg_sys::*;
    let base_type = get_innermost_type(type_oid);
    match get_typtype(base_type) as u8 {
        TYPTYPE_ENUM => true,
        _ => [
            BOOLOID,
            BPCHAROID,
            BYTEAOID,
            CIDROID,
            DATEOID,
            FLOAT4OID,
            FLOAT8OID,
            INETOID,
            INT2OID,
            INT4OID,
            INT8OID,
            JSONBOID,
            JSONOID,
            NUMERICOID,
            TEXTOID,
            TIMESTAMPOID,
            TIMESTAMPTZOID,
            UUIDOID,
            VARCHAROID,
        ]
        .contains(&base_type),
    }
}
