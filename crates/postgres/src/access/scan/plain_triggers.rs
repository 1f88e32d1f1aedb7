//! Recognizes *plain* BEFORE row triggers, which only assign columns outside the unique keys, such as `updated_at`.
//!
//! **Invariant.** A plain trigger neither waits nor changes a setting, and never skips an update. A statement may therefore lock its
//! rows as if the table had no such trigger. `is_plain_trigger` enforces this with an allowlist of a function's tokens.

use std::cell::RefCell;
use std::ffi::CStr;

use foldhash::HashMap;
use pgrx::pg_sys::{self, Oid};

use crate::access::executor;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{find_cached_row, get_form};

const BEFORE_ROW: u32 = pg_sys::TRIGGER_TYPE_BEFORE | pg_sys::TRIGGER_TYPE_ROW;
/// The keywords, types and functions that a plain trigger in PL/pgSQL may use.
const PLAIN_WORDS: &str = "and at begin bigint case char clock_timestamp coalesce current_date current_timestamp current_user date \
    date_trunc distinct else elsif end epoch exception extract false from greatest if in int integer interval is least localtimestamp \
    lower md5 new not now null nullif old or raise row session_user statement_timestamp text tg_op then time timestamp timestamptz \
    timezone to_tsvector transaction_timestamp trim true upper when zone";

/// Those of `analyze_function`.
type Results = HashMap<Oid, Option<Vec<String>>>;

/// With their catalog version.
static RESULTS: BackendLocal<RefCell<Option<(u64, Results)>>> = BackendLocal::new(RefCell::new(None));

/// Omits white space and line comments. A doubled quote splits a token.
fn split_tokens(mut source: &str) -> Option<Vec<&str>> {
    let is_word_character =
        |character: char| character.is_ascii_alphanumeric() || character == '_' || !character.is_ascii();
    let mut tokens = Vec::new();
    while let Some(first) = source.chars().next() {
        let length = match first {
            '\'' | '"' => source[1..].find(first)? + 2,
            '-' if source.starts_with("--") => source.find(['\n', '\r']).unwrap_or(source.len()),
            _ if is_word_character(first) => source.find(|each| !is_word_character(each)).unwrap_or(source.len()),
            _ if !source.starts_with("/*") && (first.is_ascii_whitespace() || "().,;:=<>!+-*/|".contains(first)) => 1,
            _ => return None,
        };
        let token;
        (token, source) = source.split_at(length);
        tokens.extend((!first.is_ascii_whitespace() && !token.starts_with("--")).then_some(token));
    }
    Some(tokens)
}

/// Returns the names of the columns that a function in PL/pgSQL may assign, or `None` if it may do more than that.
fn list_assigned_columns(source: &str) -> Option<Vec<String>> {
    let source = source.to_ascii_lowercase();
    let (tokens, mut names) = (split_tokens(&source).filter(|_| !source.contains('\\'))?, Vec::new());
    let is_symbol_or_literal =
        |first: char| first.is_ascii_digit() || first.is_ascii_punctuation() && !"\"_".contains(first);
    for index in 0..tokens.len() {
        match tokens.split_at(index) {
            ([.., "new", "."], [name, ":" | "=", ..])
            | ([.., ";" | "begin" | "then" | "else", "old", "."], [name, ":" | "=", ..]) => {
                names.push(name.trim_matches('"').to_owned())
            }
            // The assignment of a whole record can change any column, or skip the row.
            (_, ["new" | "old", ":" | "=", ..]) => return None,
            ([.., "new" | "old", "."], _) | (_, ["return", "new" | "old", ";", ..]) => {}
            (_, [token, ..]) if token.starts_with(is_symbol_or_literal) => {}
            (_, [token, ..]) if PLAIN_WORDS.split_whitespace().any(|word| word == *token) => {}
            _ => return None,
        }
    }
    Some(names)
}

unsafe fn analyze_function(function: Oid) -> Option<Vec<String>> {
    let cache = pg_sys::SysCacheIdentifier::PROCOID;
    let tuple = find_cached_row(cache, function)?;
    let source =
        ffi::get_varlena_bytes(pg_sys::SysCacheGetAttrNotNull(cache as i32, tuple, pg_sys::Anum_pg_proc_prosrc as i16));
    let language = get_form::<pg_sys::FormData_pg_proc>(tuple).prolang;
    match (CStr::from_ptr(pg_sys::get_language_name(language, false)).to_bytes(), source) {
        (b"plpgsql", _) => list_assigned_columns(str::from_utf8(source).ok()?),
        (b"c", b"moddatetime")
        | (b"internal", b"tsvector_update_trigger_byid" | b"tsvector_update_trigger_bycolumn") => Some(Vec::new()),
        _ => None,
    }
}

unsafe fn is_plain_function(function: Oid, table: pg_sys::Relation) -> bool {
    let version = executor::get_catalog_version();
    let (_, mut results) = RESULTS.take().filter(|results| results.0 == version).unwrap_or_default();
    let names = results.entry(function).or_insert_with(|| ffi::with_temporary_context(|| analyze_function(function)));
    let is_plain = names.as_ref().is_some_and(|names| {
        !super::waits::may_change_unique_key(table, |position| {
            let name = CStr::from_ptr(ffi::get_attributes((*table).rd_att)[position].attname.data.as_ptr());
            names.iter().any(|assigned| assigned.as_bytes().eq_ignore_ascii_case(name.to_bytes()))
        })
    });
    RESULTS.replace(Some((version, results)));
    is_plain
}

pub unsafe fn is_plain_trigger(table: pg_sys::Relation, trigger: &pg_sys::Trigger) -> bool {
    trigger.tgtype as u32 & BEFORE_ROW == BEFORE_ROW
        && is_plain_function(trigger.tgfoid, table)
        && (trigger.tgqual.is_null() || !super::may_expression_wait(pg_sys::stringToNode(trigger.tgqual).cast()))
}

/// Returns whether `table` has a BEFORE row trigger that is not plain, for `event`: `TRIGGER_TYPE_INSERT` or `TRIGGER_TYPE_UPDATE`.
pub unsafe fn has_other_trigger(table: pg_sys::Relation, event: u32) -> bool {
    let flags = BEFORE_ROW | event;
    ffi::get_triggers(table)
        .iter()
        .any(|trigger| trigger.tgtype as u32 & flags == flags && !is_plain_trigger(table, trigger))
}
