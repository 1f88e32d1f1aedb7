//! The types, collations, operators, casts and functions whose results on a query server are identical to PostgreSQL's.
//!
//! None depends on a parameter other than `TimeZone` and `timezone_abbreviations`.
//! `tests/analytics/offload_comparison.py` compares them.

use std::ffi::{CStr, c_char};

use pgrx::pg_sys::{self, Oid};

use super::Result;
use crate::pg::codec::key::{get_collation_order, is_builtin_c_utf8};

const COMPARISONS: &[&str] = &["=", "<>", "<", "<=", ">", ">="];
const OTHER_OPERATORS: &[&str] = &["+", "-", "*", "/", "%", "||", "~~", "!~~", "~~*", "!~~*"];
#[rustfmt::skip]
const FUNCTIONS: &[&str] = &[
    "abs", "ceil", "ceiling", "div", "floor", "mod", "round", "sign", "trunc",
    "btrim", "char_length", "left", "length", "lower", "ltrim", "md5", "position", "replace", "right", "rtrim",
    "split_part", "starts_with", "strpos", "substr", "substring", "upper",
    "date_bin", "date_part", "date_trunc", "extract", "isfinite", "make_date", "timezone",
];
#[rustfmt::skip]
const AGGREGATE_AND_WINDOW_FUNCTIONS: &[&str] = &[
    "bool_and", "bool_or", "count", "every", "max", "min", "percentile_cont", "percentile_disc",
    "cume_dist", "dense_rank", "first_value", "lag", "last_value", "lead", "ntile", "percent_rank", "rank", "row_number",
];
/// Of floats, their rounding depends on the order of the rows.
const EXACT_AGGREGATES: &[&str] =
    &["avg", "stddev", "stddev_pop", "stddev_samp", "sum", "var_pop", "var_samp", "variance"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TypeClass {
    Exact,
    Float,
    String,
    Instant,
    Enum,
    Other,
}

pub unsafe fn copy_text(text: *const c_char) -> String {
    CStr::from_ptr(text).to_string_lossy().into_owned()
}

pub fn refuse<T>(construct: impl std::fmt::Display) -> Result<T> {
    Err(format!("{construct} is not on the allowlist"))
}

pub unsafe fn classify_type(type_oid: Oid) -> Result<TypeClass> {
    Ok(match pg_sys::getBaseType(type_oid) {
        pg_sys::INT2OID | pg_sys::INT4OID | pg_sys::INT8OID | pg_sys::NUMERICOID => TypeClass::Exact,
        pg_sys::FLOAT4OID | pg_sys::FLOAT8OID => TypeClass::Float,
        pg_sys::TEXTOID | pg_sys::VARCHAROID | pg_sys::BPCHAROID => TypeClass::String,
        pg_sys::DATEOID | pg_sys::TIMESTAMPOID | pg_sys::TIMESTAMPTZOID => TypeClass::Instant,
        pg_sys::BOOLOID | pg_sys::BYTEAOID | pg_sys::INTERVALOID | pg_sys::TIMEOID | pg_sys::UUIDOID => {
            TypeClass::Other
        }
        base_type if pg_sys::type_is_enum(base_type) => TypeClass::Enum,
        _ => return refuse(format_args!("the type {}", copy_text(pg_sys::format_type_be(type_oid)))),
    })
}

pub unsafe fn format_type(type_oid: Oid, modifier: i32) -> String {
    copy_text(pg_sys::format_type_with_typemod(pg_sys::getBaseType(type_oid), modifier))
}

/// Checks that `operation`, an operator or a function, has in `collation` the result that it has in `C.UTF-8`.
pub unsafe fn check_collation(collation: Oid, operation: &str) -> Result<()> {
    let is_allowed = match operation {
        _ if collation == Oid::INVALID => true,
        "=" | "<>" | "~~" | "!~~" | "||" | "count" => get_collation_order(collation).is_some(),
        "<" | "<=" | ">" | ">=" | "min" | "max" => get_collation_order(collation) == Some(true),
        _ => is_builtin_c_utf8(collation),
    };
    if is_allowed {
        return Ok(());
    }
    refuse(format_args!("\"{operation}\" in the collation \"{}\"", copy_text(pg_sys::get_collation_name(collation))))
}

fn is_builtin(oid: Oid) -> bool {
    oid.to_u32() < pg_sys::FirstGenbkiObjectId
}

pub fn is_comparison(name: &str) -> bool {
    COMPARISONS.contains(&name)
}

pub unsafe fn get_operator_name(operator: Oid, collation: Oid) -> Result<String> {
    let name = copy_text(pg_sys::get_opname(operator));
    if !is_builtin(operator) || !(is_comparison(&name) || OTHER_OPERATORS.contains(&&*name)) {
        return refuse(format_args!("the operator {}", copy_text(pg_sys::format_operator(operator))));
    }
    // The other overloads call output functions, which depend on `DateStyle` and similar parameters.
    if name == "||" && pg_sys::get_opcode(operator).to_u32() != pg_sys::F_TEXTCAT {
        return refuse("|| with an operand other than text");
    }
    check_collation(collation, &name).map(|()| name)
}

/// Returns the quoted name of a function, an aggregate or a window function.
pub unsafe fn get_function_name(function: Oid, collation: Oid) -> Result<String> {
    let name = copy_text(pg_sys::get_func_name(function));
    let is_allowed = match function.to_u32() {
        // These take regular expressions.
        pg_sys::F_SUBSTRING_TEXT_TEXT | pg_sys::F_SUBSTRING_TEXT_TEXT_TEXT => false,
        // The query server refuses the patterns that depend on `lc_time`.
        pg_sys::F_TO_CHAR_TIMESTAMP_TEXT | pg_sys::F_TO_CHAR_TIMESTAMPTZ_TEXT => true,
        _ if EXACT_AGGREGATES.contains(&&*name) => {
            classify_type(pg_sys::get_func_rettype(function))? != TypeClass::Float
        }
        _ => FUNCTIONS.contains(&&*name) || AGGREGATE_AND_WINDOW_FUNCTIONS.contains(&&*name),
    };
    if !is_builtin(function) || !is_allowed {
        return refuse(format_args!("the function {}", copy_text(pg_sys::format_procedure(function))));
    }
    check_collation(collation, &name).map(|()| format!("\"{name}\""))
}

/// `function` is `None` for a cast by the output and input functions.
pub unsafe fn check_cast(source: Oid, target: Oid, function: Option<Oid>) -> Result<()> {
    use TypeClass::*;
    match (classify_type(source)?, classify_type(target)?, function.map(is_builtin)) {
        (Exact | Float, Exact | Float, Some(true))
        | (String, String, Some(true))
        | (Instant, Instant, Some(true))
        | (Exact | Enum, String, None) => Ok(()),
        _ if function == Some(pg_sys::F_INT4_BOOL.into()) => Ok(()),
        _ => refuse(format_args!("the cast from {} to {}", format_type(source, -1), format_type(target, -1))),
    }
}
