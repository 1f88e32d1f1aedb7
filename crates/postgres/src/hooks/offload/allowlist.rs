//! The types, collations, operators, casts and functions whose results on a query server are identical to PostgreSQL's.
//!
//! Conversions to text depend on the output styles, and the others on no parameter but `TimeZone` and `timezone_abbreviations`.
//! The rounding of a float aggregate depends on the order of the rows, as it does between PostgreSQL's own plans.
//! `tests/analytics/offload_comparison.py` compares them.

use std::ffi::{CStr, c_char};

use pgrx::pg_sys::{self, Oid};

use super::Result;
use crate::pg::codec::key::{get_collation_order, is_builtin_c_utf8};

const COMPARISONS: &[&str] = &["=", "<>", "<", "<=", ">", ">="];
const OTHER_OPERATORS: &[&str] =
    &["+", "-", "*", "/", "%", "^", "||", "~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*"];
const JSON_OPERATORS: &[&str] = &["=", "<>", "->", "->>", "@>", "<@", "?"];
#[rustfmt::skip]
const FUNCTIONS: &[&str] = &[
    "abs", "ceil", "ceiling", "div", "floor", "mod", "pow", "power", "round", "sign", "sqrt", "trunc",
    "btrim", "char_length", "concat", "concat_ws", "initcap", "left", "length", "lower", "lpad", "ltrim", "md5",
    "position", "regexp_like", "regexp_replace", "regexp_substr", "replace", "reverse", "right", "rpad", "rtrim",
    "split_part", "starts_with", "strpos", "substr", "substring", "translate", "upper",
    "date_bin", "date_part", "date_trunc", "extract", "isfinite", "make_date", "timezone",
    "jsonb_array_length", "jsonb_build_object", "jsonb_typeof",
];
#[rustfmt::skip]
const AGGREGATE_AND_WINDOW_FUNCTIONS: &[&str] = &[
    "bool_and", "bool_or", "count", "every", "max", "min", "percentile_cont", "percentile_disc", "string_agg",
    "cume_dist", "dense_rank", "first_value", "lag", "last_value", "lead", "ntile", "percent_rank", "rank", "row_number",
];
/// Of floats, their rounding depends on the order of the rows.
const SUMMING_AGGREGATES: &[&str] =
    &["avg", "stddev", "stddev_pop", "stddev_samp", "sum", "var_pop", "var_samp", "variance"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TypeClass {
    Exact,
    Float,
    String,
    Instant,
    Enum,
    Json,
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
        pg_sys::JSONOID | pg_sys::JSONBOID => TypeClass::Json,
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
        "=" | "<>" | "~~" | "!~~" | "||" | "->" | "->>" | "?" | "count" => get_collation_order(collation).is_some(),
        "<" | "<=" | ">" | ">=" | "min" | "max" => get_collation_order(collation) == Some(true),
        _ => is_builtin_c_utf8(collation),
    };
    if is_allowed {
        return Ok(());
    }
    refuse(format_args!("\"{operation}\" in the collation \"{}\"", copy_text(pg_sys::get_collation_name(collation))))
}

pub fn is_builtin(oid: Oid) -> bool {
    oid.to_u32() < pg_sys::FirstGenbkiObjectId
}

pub fn is_comparison(name: &str) -> bool {
    COMPARISONS.contains(&name)
}

pub unsafe fn get_operator_name(operator: Oid, collation: Oid) -> Result<String> {
    let name = copy_text(pg_sys::get_opname(operator));
    let (mut left_type, mut right_type) = (Oid::INVALID, Oid::INVALID);
    pg_sys::op_input_types(operator, &mut left_type, &mut right_type);
    let is_allowed = match (left_type, right_type) {
        (pg_sys::JSONOID | pg_sys::JSONBOID, _) => JSON_OPERATORS.contains(&&*name),
        (pg_sys::TEXTOID, _) | (_, pg_sys::TEXTOID) if name == "||" => true,
        (Oid::INVALID, _) => matches!(&*name, "+" | "-"),
        _ => name != "||" && (is_comparison(&name) || OTHER_OPERATORS.contains(&&*name)),
    };
    if !is_builtin(operator) || !is_allowed {
        return refuse(format_args!("the operator {}", copy_text(pg_sys::format_operator(operator))));
    }
    check_collation(collation, &name).map(|()| name)
}

/// Returns the quoted name of a function, an aggregate or a window function.
pub unsafe fn get_function_name(function: Oid, collation: Oid) -> Result<String> {
    let name = copy_text(pg_sys::get_func_name(function));
    let is_allowed = match function.to_u32() {
        pg_sys::F_SUBSTRING_TEXT_TEXT_TEXT | pg_sys::F_STRING_AGG_BYTEA_BYTEA | pg_sys::F_REVERSE_BYTEA => false,
        pg_sys::F_LN_FLOAT8 | pg_sys::F_LOG_FLOAT8 | pg_sys::F_LOG10_FLOAT8 | pg_sys::F_EXP_FLOAT8 => true,
        pg_sys::F_AGE_TIMESTAMP_TIMESTAMP | pg_sys::F_AGE_TIMESTAMPTZ_TIMESTAMPTZ => true,
        pg_sys::F_TO_TIMESTAMP_FLOAT8 => true,
        // The query server refuses the patterns that depend on `lc_time`.
        pg_sys::F_TO_CHAR_TIMESTAMP_TEXT | pg_sys::F_TO_CHAR_TIMESTAMPTZ_TEXT => true,
        _ => {
            [FUNCTIONS, AGGREGATE_AND_WINDOW_FUNCTIONS, SUMMING_AGGREGATES].iter().any(|names| names.contains(&&*name))
        }
    };
    if !is_builtin(function) || !is_allowed {
        return refuse(format_args!("the function {}", copy_text(pg_sys::format_procedure(function))));
    }
    check_collation(collation, &name).map(|()| format!("\"{name}\""))
}

/// Returns whether two runs of `call` over the same rows may have different results.
pub unsafe fn depends_on_input_order(call: &pg_sys::Aggref) -> bool {
    copy_text(pg_sys::get_func_name(call.aggfnoid)) == "string_agg" || is_float_sum(call.aggfnoid, call.aggtype)
}

pub unsafe fn is_float_sum(function: Oid, result_type: Oid) -> bool {
    classify_type(result_type) == Ok(TypeClass::Float)
        && SUMMING_AGGREGATES.contains(&&*copy_text(pg_sys::get_func_name(function)))
}

/// Returns the name of the variadic function that follows a path as `function` does, whose second argument is the array of its steps.
pub fn find_json_path_function(function: Oid) -> Option<&'static str> {
    match function.to_u32() {
        pg_sys::F_JSONB_EXTRACT_PATH => Some("jsonb_extract_path"),
        pg_sys::F_JSONB_EXTRACT_PATH_TEXT => Some("jsonb_extract_path_text"),
        _ => None,
    }
}

/// `function` is `None` for a cast by the output and input functions.
pub unsafe fn check_cast(source: Oid, target: Oid, function: Option<Oid>) -> Result<()> {
    use TypeClass::*;
    match (classify_type(source)?, classify_type(target)?, function.map(is_builtin)) {
        (Exact | Float, Exact | Float, Some(true))
        | (String, String, Some(true))
        | (Instant, Instant, Some(true))
        | (Json, Exact | Float, Some(true))
        | (String, Exact | Float, None)
        | (_, String, None) => Ok(()),
        (Instant, _, Some(true)) if target == pg_sys::TIMEOID => Ok(()),
        (String, _, None) if matches!(target, pg_sys::BOOLOID | pg_sys::UUIDOID) => Ok(()),
        _ if matches!(function.map(Oid::to_u32), Some(pg_sys::F_INT4_BOOL | pg_sys::F_TEXT_BOOL)) => Ok(()),
        _ => refuse(format_args!("the cast from {} to {}", format_type(source, -1), format_type(target, -1))),
    }
}
