//! Replaces the input and output functions that `codec::stable_text` has variants of.

use std::ffi::CString;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::codec::money;
use crate::pg::codec::stable_text::{
    IS_STORED_VALUE, format_privileges, parse_domain_value, parse_enum_value, parse_privileges, parse_timestamp,
    parse_timestamp_with_zone,
};
use crate::pg::error::OrRaise;
use crate::session::pool::plan_cache::check_time_literal;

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
        F_DOMAIN_IN domain_in => parse_domain_value,
        F_ENUM_IN enum_in => parse_enum_value,
        F_TIMESTAMP_IN timestamp_in => parse_timestamp | check_time_literal,
        F_TIMESTAMPTZ_IN timestamptz_in => parse_timestamp_with_zone | check_time_literal,
        F_CASH_IN cash_in => money::parse_money,
        F_CASH_OUT cash_out => money::format_money,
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
