//! Decides, without running a statement, whether it may change the role or a setting beyond its transaction.
//!
//! **Invariant.** A statement counts unless its text has no such command, and names nothing from which the catalog leads to one.

use std::collections::BTreeSet;
use std::ffi::CStr;

use pgrx::pg_sys::{self, HeapTuple, Oid};
use waterline_ipc::refused_statements::extract_ascii;

use crate::pg::ffi;
use crate::transaction::catalog::{self, Catalog, FIRST_USER_OID, get_form};

const SET_FUNCTION: &str = "set_config";
/// An UPDATE of this view calls `SET_FUNCTION`.
const SETTINGS_VIEW: &str = "pg_settings";
/// The text of the EXECUTE of SQL or PL/pgSQL is unknown.
const COMMAND_WORDS: [&str; 4] = ["set", "reset", "discard", "execute"];
/// In PL/pgSQL a command can follow these.
const LEADING_WORDS: [&str; 7] = ["begin", "then", "else", "loop", "query", "for", "in"];
const LOCAL_SCOPES: [&str; 3] = ["local", "transaction", "constraints"];
/// A function in any other language counts as a change. One in C has its symbol as its source.
const KNOWN_LANGUAGES: [&CStr; 4] = [c"internal", c"c", c"sql", c"plpgsql"];
const REWRITE: u32 = 2618;
/// The catalogs with expressions that may be volatile: `pg_proc`, `pg_rewrite`, `pg_attrdef`, `pg_constraint`, `pg_policy`,
/// `pg_trigger` and `pg_type`.
const EXPRESSION_CATALOGS: [u32; 7] = [1255, REWRITE, 2604, 2606, 3256, 2620, 1247];

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

/// Yields the text before and after each occurrence of `word` that is no part of a longer word.
fn iter_occurrences<'a>(text: &'a str, word: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let parts = text.match_indices(word).map(|(offset, _)| (&text[..offset], &text[offset + word.len()..]));
    parts.filter(|(before, after)| !before.ends_with(is_word_character) && !after.starts_with(is_word_character))
}

/// Returns whether a command may follow `text`. Any comment may hide a semicolon.
fn may_precede_command(text: &str) -> bool {
    let text = text.trim_end_matches(char::is_whitespace);
    let last_word = &text[text.trim_end_matches(is_word_character).len()..];
    text.is_empty()
        || text.ends_with(';')
        || text.ends_with("*/")
        || LEADING_WORDS.contains(&last_word)
        || text.rsplit(['\n', '\r']).next().is_some_and(|line| line.contains("--"))
}

/// Returns whether `text` starts with arguments in parentheses, of which the last is `true`.
fn has_local_arguments(text: &str) -> bool {
    let Some(arguments) = text.trim_start().strip_prefix('(') else { return false };
    let (mut depth, mut is_quoted) = (1, false);
    let length = arguments.bytes().position(|byte| {
        is_quoted ^= byte == b'\'';
        depth += i32::from(!is_quoted && byte == b'(') - i32::from(!is_quoted && byte == b')');
        depth == 0
    });
    length.and_then(|length| arguments[..length].rsplit(',').next()).is_some_and(|last| last.trim() == "true")
}

/// Returns `text` with empty literals and quoted names, and without comments. Returns `None` for an escape, a dollar quote or a nested
/// comment, and for DO, whose literal is code.
fn remove_literals(text: &str) -> Option<String> {
    let has_dollar_quote =
        text.split('$').skip(1).any(|after| !after.starts_with(|first: char| first.is_ascii_digit()));
    (!has_dollar_quote && !text.contains('\\')).then_some(())?;
    let (mut code, mut rest) = (String::new(), text);
    while let Some(first) = rest.chars().next() {
        let (replacement, after) = match rest.as_bytes() {
            [b'\'' | b'"', ..] => ("''", rest[1..].split_once(first)?.1),
            [b'-', b'-', ..] => (" ", rest.split_once(['\n', '\r']).unwrap_or_default().1),
            [b'/', b'*', ..] => {
                let (comment, after) = rest[2..].split_once("*/")?;
                (!comment.contains("/*") && !comment.ends_with('/')).then_some((" ", after))?
            }
            _ => rest.split_at(first.len_utf8()),
        };
        code.push_str(replacement);
        rest = after;
    }
    let has_do_command = iter_occurrences(&code, "do").any(|(before, _)| may_precede_command(before));
    (!has_do_command).then_some(code)
}

/// `text` is SQL or PL/pgSQL, in lower case.
fn has_setting_change(text: &str) -> bool {
    let code = remove_literals(text);
    let is_change = |word| {
        iter_occurrences(code.as_deref().unwrap_or(text), word).any(|(before, after)| {
            let is_scope = |scope| after.trim_start().strip_prefix(scope)?.chars().next().filter(|c| c.is_whitespace());
            may_precede_command(before) && !(word == "set" && LOCAL_SCOPES.into_iter().any(|s| is_scope(s).is_some()))
        })
    };
    COMMAND_WORDS.into_iter().any(is_change)
        || text.split(SET_FUNCTION).skip(1).any(|after| !has_local_arguments(after))
        || has_name(text, SETTINGS_VIEW) && has_name(text, "update")
}

fn has_name(text: &str, name: &str) -> bool {
    name.is_empty() || iter_occurrences(text, name).next().is_some()
}

/// Returns the form in which a statement's text in lower case has the object name `name`.
unsafe fn normalize_name(name: *const std::ffi::c_char) -> String {
    // A statement escapes the quotes of a name.
    let name = extract_ascii(CStr::from_ptr(name).to_bytes()).to_ascii_lowercase();
    name.split(['"', '\'']).next().unwrap_or_default().to_owned()
}

unsafe fn list_user_rows(catalog: &Catalog) -> Vec<HeapTuple> {
    let mut key = pg_sys::ScanKeyData::default();
    let strategy = pg_sys::BTGreaterEqualStrategyNumber as u16;
    pg_sys::ScanKeyInit(&mut key, 1, strategy, pg_sys::F_OIDGE.into(), FIRST_USER_OID.into());
    let index = pg_sys::RelationGetPrimaryKeyIndex(catalog.relation.0, false);
    catalog::scan_catalog(&catalog.relation, index, &mut [key])
}

/// The objects whose use may change a setting, by catalog and OID.
type Objects = Vec<(Oid, Oid)>;

/// Returns the objects that have such a change themselves, and the source of each other function.
unsafe fn find_direct_changes() -> (Objects, Vec<(Oid, String)>) {
    let (mut objects, mut sources) = (Vec::new(), Vec::new());
    // `pg_depend` omits built-in functions.
    let call = format!(":funcid {} ", pg_sys::F_SET_CONFIG);
    for catalog in EXPRESSION_CATALOGS.map(|oid| Catalog::open(oid, pg_sys::AccessShareLock)) {
        let columns = catalog.get_columns().iter().enumerate();
        let tree_columns = columns.filter(|(_, column)| column.atttypid == pg_sys::PG_NODE_TREEOID);
        for row in list_user_rows(&catalog) {
            let get_text = |column| Some(extract_ascii(ffi::get_varlena_bytes(catalog.get_value(row, column)?)));
            let mut trees = tree_columns.clone().filter_map(|(column, _)| get_text(column));
            let (oid, mut has_change) = (catalog.get_object_oid(row).into(), trees.any(|tree| tree.contains(&call)));
            if Oid::from(catalog.oid) == pg_sys::ProcedureRelationId {
                let language = pg_sys::get_language_name(get_form::<pg_sys::FormData_pg_proc>(row).prolang, false);
                let source = get_text(pg_sys::Anum_pg_proc_prosrc as usize - 1).unwrap_or_default().to_lowercase();
                has_change |= !KNOWN_LANGUAGES.contains(&CStr::from_ptr(language)) || has_setting_change(&source);
                sources.extend((!has_change).then_some((oid, source)));
            }
            objects.extend(has_change.then_some((catalog.oid.into(), oid)));
        }
    }
    (objects, sources)
}

/// Returns the names of the functions and views that may change a setting. Returns `None` if a statement need not name such an
/// object, as with a trigger, a default or an operator.
unsafe fn list_changing_names() -> Option<Vec<String>> {
    let (mut objects, sources) = find_direct_changes();
    let (mut names, mut visited_objects) = (Vec::new(), BTreeSet::new());
    while let Some((catalog, oid)) = objects.pop() {
        if !visited_objects.insert((catalog.to_u32(), oid.to_u32())) {
            continue;
        }
        let name = match catalog {
            pg_sys::ProcedureRelationId => pg_sys::get_func_name(oid),
            pg_sys::RelationRelationId if pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_VIEW => {
                pg_sys::get_rel_name(oid)
            }
            _ if catalog.to_u32() == REWRITE => {
                let dependencies = catalog::list_dependencies(catalog, oid).into_iter();
                let owners = dependencies.filter(|each| !each.has_type(pg_sys::DependencyType::DEPENDENCY_NORMAL));
                objects.extend(owners.map(|owner| (owner.refclassid, owner.refobjid)));
                continue;
            }
            _ => return None,
        };
        // Another session has dropped the object.
        let Some(name) = name.as_ref().map(|name| normalize_name(name)) else { continue };
        let callers = sources.iter().filter(|(_, source)| has_name(source, &name));
        objects.extend(callers.map(|&(oid, _)| (pg_sys::ProcedureRelationId, oid)));
        // The others are parts of the object, such as a view's row type.
        let dependents = catalog::list_dependents(catalog, oid).into_iter();
        let users = dependents.filter(|each| !each.has_type(pg_sys::DependencyType::DEPENDENCY_INTERNAL));
        objects.extend(users.map(|user| (user.classid, user.objid)));
        names.push(name);
    }
    Some(names)
}

/// Returns whether any of `texts` may change a setting. `None` is an unknown text. Must run in a transaction.
pub unsafe fn may_change_settings<'a>(mut texts: impl Iterator<Item = Option<&'a str>>) -> bool {
    let names = ffi::with_temporary_context(|| list_changing_names());
    texts.any(|text| {
        let Some((text, names)) = text.map(str::to_ascii_lowercase).zip(names.as_ref()) else { return true };
        has_setting_change(&text) || names.iter().any(|name| has_name(&text, name))
    })
}
