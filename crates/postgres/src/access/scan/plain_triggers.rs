//! Recognizes *plain* BEFORE UPDATE triggers, which only assign columns of the new row, such as `updated_at`.
//!
//! **Invariant.** A plain trigger neither waits nor changes a setting, and never skips its row. A statement may therefore lock its
//! rows as if the table had no such trigger. `has_other_update_trigger` enforces this with an allowlist of a function's tokens.

use std::cell::RefCell;
use std::ffi::CStr;

use foldhash::HashMap;
use pgrx::pg_sys::{self, Oid};

use crate::access::executor;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{find_cached_row, get_form};

/// The keywords, types and functions that a plain trigger in PL/pgSQL may use.
const PLAIN_WORDS: &str = "and at begin bigint case char clock_timestamp coalesce current_date current_timestamp current_user date \
    date_trunc distinct else elsif end epoch exception extract false from greatest if in int integer interval is least localtimestamp \
    lower md5 new not now null nullif old or raise row session_user statement_timestamp text tg_op then time timestamp timestamptz \
    timezone to_tsvector transaction_timestamp trim true upper when zone";

/// Whether each function is plain.
type Results = HashMap<Oid, bool>;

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

fn is_plain_source(source: &str) -> bool {
    let source = source.to_ascii_lowercase();
    split_tokens(&source).filter(|_| !source.contains('\\')).is_some_and(|tokens| {
        (0..tokens.len()).all(|index| match (&tokens[..index], &tokens[index..]) {
            ([.., "new" | "old", "."], _) | (_, ["return", "new" | "old", ";", ..]) => true,
            (_, rest) => {
                rest[0].starts_with(|first: char| {
                    first.is_ascii_digit() || first.is_ascii_punctuation() && !"\"_".contains(first)
                }) || PLAIN_WORDS.split_whitespace().any(|word| word == rest[0])
            }
        })
    })
}

unsafe fn classify_function(function: Oid) -> bool {
    let cache = pg_sys::SysCacheIdentifier::PROCOID;
    let Some(tuple) = find_cached_row(cache, function) else { return false };
    let source =
        ffi::get_varlena_bytes(pg_sys::SysCacheGetAttrNotNull(cache as i32, tuple, pg_sys::Anum_pg_proc_prosrc as i16));
    let language = get_form::<pg_sys::FormData_pg_proc>(tuple).prolang;
    match CStr::from_ptr(pg_sys::get_language_name(language, false)).to_bytes() {
        b"plpgsql" => str::from_utf8(source).is_ok_and(is_plain_source),
        b"c" | b"internal" => {
            matches!(source, b"moddatetime" | b"tsvector_update_trigger_byid" | b"tsvector_update_trigger_bycolumn")
        }
        _ => false,
    }
}

unsafe fn is_plain_function(function: Oid) -> bool {
    let version = executor::get_catalog_version();
    let (_, mut results) = RESULTS.take().filter(|results| results.0 == version).unwrap_or_default();
    let is_plain =
        *results.entry(function).or_insert_with(|| ffi::with_temporary_context(|| classify_function(function)));
    RESULTS.replace(Some((version, results)));
    is_plain
}

/// Returns whether `table` has a BEFORE UPDATE row trigger that is not plain.
pub unsafe fn has_other_update_trigger(table: pg_sys::Relation) -> bool {
    const TYPE: u32 = pg_sys::TRIGGER_TYPE_ROW | pg_sys::TRIGGER_TYPE_BEFORE | pg_sys::TRIGGER_TYPE_UPDATE;
    ffi::get_triggers(table).iter().filter(|trigger| trigger.tgtype as u32 & TYPE == TYPE).any(|trigger| {
        !is_plain_function(trigger.tgfoid)
            || !trigger.tgqual.is_null()
                && super::may_expression_wait(pg_sys::stringToNode(trigger.tgqual).cast(), std::ptr::null_mut())
    })
}
