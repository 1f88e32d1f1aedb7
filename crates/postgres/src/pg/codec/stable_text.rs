//! Keeps the stored text form of a value readable after the catalog changes.
//!
//! Arrays, composites and ranges call the input and output functions of their elements, and some of those depend on the
//! catalog. They are replaced by functions that, for a stored value, skip domain constraints and use OIDs for names.
//! The input functions of timestamps are replaced too, because they reject one value that their types can hold.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, AclItem, Datum, FunctionCallInfo, Oid};
use waterline_types::error;

use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::error::{OrRaise, raise_error};
use crate::pg::ffi::allocate_zeroed;
use crate::pg::local::BackendLocal;
use crate::session::pool::plan_cache::{check_time_literal, record_unstable_input};

/// From `datatype/timestamp.h`.
const END_TIMESTAMP: i64 = 9_223_371_331_200_000_000;

#[derive(Clone, Copy)]
pub struct RenamedLabel {
    pub enum_type: Oid,
    pub old_label: *const c_char,
    pub new_label: *const c_char,
}

/// Set while a stored value is converted to or from its text form.
pub static IS_STORED_VALUE: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static RENAMED_LABEL: BackendLocal<Cell<Option<RenamedLabel>>> = BackendLocal::new(Cell::new(None));

/// Lists built-in functions, each with the function that takes its place for stored values, and with one that sees the
/// other calls.
macro_rules! list_replacements {
    ($($oid:ident $name:ident => $stored_variant:path $(| $observer:path)?),* $(,)?) => {[$({
        #[pg_guard]
        unsafe extern "C-unwind" fn $name(call: FunctionCallInfo) -> Datum {
            if IS_STORED_VALUE.get() {
                return $stored_variant(call);
            }
            $($observer(call);)?
            pg_sys::$name(call)
        }
        (pg_sys::$oid, stringify!($name), $name as BuiltinFunction)
    }),*]};
}

pub fn install_hooks() {
    let replacements = list_replacements![
        F_DOMAIN_IN domain_in => parse_domain_value | record_unstable_input,
        F_ENUM_IN enum_in => parse_enum_value,
        F_TIMESTAMP_IN timestamp_in => parse_timestamp | check_time_literal,
        F_TIMESTAMPTZ_IN timestamptz_in => parse_timestamp_with_zone | check_time_literal,
        F_CASH_IN cash_in => super::money::parse_money,
        F_CASH_OUT cash_out => super::money::format_money,
        F_ACLITEMIN aclitemin => parse_privileges,
        F_ACLITEMOUT aclitemout => format_privileges,
        F_REGCLASSOUT regclassout => pg_sys::oidout,
        F_REGCOLLATIONOUT regcollationout => pg_sys::oidout,
        F_REGCONFIGOUT regconfigout => pg_sys::oidout,
        F_REGDICTIONARYOUT regdictionaryout => pg_sys::oidout,
        F_REGNAMESPACEOUT regnamespaceout => pg_sys::oidout,
        F_REGOPEROUT regoperout => pg_sys::oidout,
        F_REGOPERATOROUT regoperatorout => pg_sys::oidout,
        F_REGPROCOUT regprocout => pg_sys::oidout,
        F_REGPROCEDUREOUT regprocedureout => pg_sys::oidout,
        F_REGROLEOUT regroleout => pg_sys::oidout,
        F_REGTYPEOUT regtypeout => pg_sys::oidout,
    ];
    for (oid, name, replacement) in replacements {
        replace_function(oid, &CString::new(name).expect("an identifier has no zero byte"), replacement).or_raise();
    }
}

/// Runs `function` while stored values with the old label are read as the new one.
pub fn with_renamed_label(label: RenamedLabel, function: impl FnOnce()) {
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            RENAMED_LABEL.set(None);
        }
    }
    let _reset = Reset;
    RENAMED_LABEL.set(Some(label));
    function();
}

/// Returns the text, which is null for a null value, and the type that the input function was called for.
unsafe fn get_input_arguments(call: FunctionCallInfo) -> (*mut c_char, Oid) {
    let arguments = (*call).args.as_slice(2);
    (arguments[0].value.cast_mut_ptr(), Oid::from(arguments[1].value.value() as u32))
}

/// A stored value may violate a constraint that was added as NOT VALID, or one that depends on the time.
unsafe fn parse_domain_value(call: FunctionCallInfo) -> Datum {
    let (text, domain) = get_input_arguments(call);
    let (mut function, mut parameter) = (Oid::INVALID, Oid::INVALID);
    pg_sys::getTypeInputInfo(pg_sys::getBaseType(domain), &mut function, &mut parameter);
    (*call).isnull = text.is_null();
    pg_sys::OidInputFunctionCall(function, text, parameter, -1)
}

unsafe fn parse_enum_value(call: FunctionCallInfo) -> Datum {
    let (text, enum_type) = get_input_arguments(call);
    if let Some(label) = RENAMED_LABEL.get()
        && label.enum_type == enum_type
        && CStr::from_ptr(text) == CStr::from_ptr(label.old_label)
    {
        (*call).args.as_mut_slice(1)[0].value = label.new_label.into();
    }
    pg_sys::enum_in(call)
}

/// Rounding the largest timestamp to fewer digits gives `END_TIMESTAMP`, whose text is `end_text`.
unsafe fn parse_end_timestamp(call: FunctionCallInfo, end_text: &CStr) -> Option<Datum> {
    (CStr::from_ptr(get_input_arguments(call).0) == end_text).then(|| END_TIMESTAMP.into())
}

unsafe fn parse_timestamp(call: FunctionCallInfo) -> Datum {
    parse_end_timestamp(call, c"294277-01-01 00:00:00").unwrap_or_else(|| pg_sys::timestamp_in(call))
}

unsafe fn parse_timestamp_with_zone(call: FunctionCallInfo) -> Datum {
    parse_end_timestamp(call, c"294277-01-01 00:00:00+00").unwrap_or_else(|| pg_sys::timestamptz_in(call))
}

unsafe fn format_privileges(call: FunctionCallInfo) -> Datum {
    let item = &*(*call).args.as_slice(1)[0].value.cast_mut_ptr::<AclItem>();
    let text = format!("{}={}/{}", item.ai_grantee.to_u32(), item.ai_privs, item.ai_grantor.to_u32());
    pg_sys::pnstrdup(text.as_ptr().cast(), text.len()).into()
}

unsafe fn parse_privileges(call: FunctionCallInfo) -> Datum {
    let text = CStr::from_ptr(get_input_arguments(call).0).to_string_lossy();
    let numbers: Vec<u64> = text.split(['=', '/']).map_while(|field| field.parse().ok()).collect();
    let [grantee, ai_privs, grantor] = numbers[..] else {
        raise_error(error!(Corrupt, "the stored aclitem {text:?} is not three numbers"))
    };
    let item = allocate_zeroed::<AclItem>();
    *item = AclItem { ai_grantee: (grantee as u32).into(), ai_grantor: (grantor as u32).into(), ai_privs };
    item.into()
}
