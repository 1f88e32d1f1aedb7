//! Decides, without running a statement, whether it may change the role or a setting beyond its transaction.
//!
//! **Invariant.** A statement counts unless its text has no such command, and names nothing from which the catalog leads to one.

use std::collections::BTreeSet;
use std::ffi::CStr;

use pgrx::pg_sys::{self, HeapTuple, Oid};
use waterline_ipc::refused_statements::extract_ascii;

use crate::pg::ffi;
use crate::transaction::catalog::{self, ATTRIBUTE_DEFAULT, CLASS, Catalog, FIRST_USER_OID, get_form};

const SET_FUNCTION: &str = "set_config";
/// An UPDATE of this view calls `SET_FUNCTION`.
const SETTINGS_VIEW: &str = "pg_settings";
const SETTING_COMMANDS: [&str; 3] = ["set", "reset", "discard"];
/// The text of the EXECUTE of SQL or PL/pgSQL is unknown.
const COMMAND_WORDS: [&str; 4] = ["set", "reset", "discard", "execute"];
/// A statement without these runs no trigger, default, constraint or rule of a table that it names.
const WRITE_WORDS: [&str; 7] = ["insert", "update", "delete", "merge", "truncate", "copy", "alter"];
/// A statement without these, other than SELECT INTO, runs no event trigger.
const DDL_WORDS: [&str; 10] =
    ["create", "alter", "drop", "comment", "grant", "revoke", "import", "refresh", "reindex", "security"];
/// In PL/pgSQL a command can follow these.
const LEADING_WORDS: [&str; 7] = ["begin", "then", "else", "loop", "query", "for", "in"];
/// A command may follow any longer run of `--` comments.
const MAX_COMMENT_LINES: usize = 16;
const LOCAL_SCOPES: [&str; 3] = ["local", "transaction", "constraints"];
/// A function in any other language counts as a change. One in C has its symbol as its source.
const KNOWN_LANGUAGES: [&CStr; 4] = [c"internal", c"c", c"sql", c"plpgsql"];
const FUNCTION: u32 = 1255;
const TYPE: u32 = 1247;
const CONSTRAINT: u32 = catalog::constraints::CONSTRAINT.to_u32();
const REWRITE: u32 = 2618;
const TRIGGER: u32 = 2620;
const POLICY: u32 = 3256;
const EVENT_TRIGGER: u32 = 3466;
/// The catalogs with expressions that may be volatile.
const EXPRESSION_CATALOGS: [u32; 7] = [FUNCTION, REWRITE, ATTRIBUTE_DEFAULT, CONSTRAINT, POLICY, TRIGGER, TYPE];

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

/// Yields the text before and after each occurrence of `word` that is no part of a longer word.
fn iter_occurrences<'a>(text: &'a str, word: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let parts = text.match_indices(word).map(|(offset, _)| (&text[..offset], &text[offset + word.len()..]));
    parts.filter(|(before, after)| !before.ends_with(is_word_character) && !after.starts_with(is_word_character))
}

/// Returns whether a command may follow `text`. A block comment may hide a semicolon.
fn may_precede_command(mut text: &str) -> bool {
    for _ in 0..MAX_COMMENT_LINES {
        text = text.trim_end_matches(char::is_whitespace);
        let last_word = &text[text.trim_end_matches(is_word_character).len()..];
        if text.is_empty() || text.ends_with(';') || text.ends_with("*/") || LEADING_WORDS.contains(&last_word) {
            return true;
        }
        let last_line = text.rsplit(['\n', '\r']).next().unwrap_or_default();
        match last_line.split_once("--") {
            None => return false,
            // The first marker may be in a literal.
            Some((_, comment)) if comment.contains("--") => return true,
            Some((code, _)) => text = &text[..text.len() - last_line.len() + code.len()],
        }
    }
    true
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
fn has_setting_change(text: &str, command_words: &[&str]) -> bool {
    let code = remove_literals(text);
    let is_change = |word| {
        iter_occurrences(code.as_deref().unwrap_or(text), word).any(|(before, after)| {
            let is_scope = |scope| after.trim_start().strip_prefix(scope)?.chars().next().filter(|c| c.is_whitespace());
            may_precede_command(before) && !(word == "set" && LOCAL_SCOPES.into_iter().any(|s| is_scope(s).is_some()))
        })
    };
    command_words.iter().copied().any(is_change)
        || text.split(SET_FUNCTION).skip(1).any(|after| !has_local_arguments(after))
        || has_name(text, SETTINGS_VIEW) && has_name(text, "update")
}

/// Returns whether `text` itself has a command that changes a setting.
pub fn is_explicit_change(text: &[u8]) -> bool {
    has_setting_change(&extract_ascii(text).to_ascii_lowercase(), &SETTING_COMMANDS)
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

/// An object whose use may change a setting.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Object {
    catalog: u32,
    oid: u32,
    /// Only a write to the relation, or to the rule's relation, does.
    needs_write: bool,
}

impl Object {
    fn new(catalog: Oid, oid: Oid, needs_write: bool) -> Self {
        Self { catalog: catalog.to_u32(), oid: oid.to_u32(), needs_write }
    }
}

/// Matches a text that has `name`, and one of `required_words` unless that is empty.
struct Pattern {
    name: String,
    required_words: &'static [&'static str],
}

impl Pattern {
    fn matches_text(&self, text: &str) -> bool {
        has_name(text, &self.name)
            && (self.required_words.is_empty() || self.required_words.iter().any(|word| has_name(text, word)))
    }
}

#[derive(Default)]
struct CatalogSummary {
    /// The objects that have a change of a setting themselves.
    objects: Vec<Object>,
    /// The source of each other function.
    sources: Vec<(Oid, String)>,
    /// The referencing and the referenced table of each foreign key whose action writes to the former.
    foreign_keys: Vec<(Oid, Oid)>,
}

unsafe fn read_catalog_summary() -> CatalogSummary {
    let CatalogSummary { mut objects, mut sources, mut foreign_keys } = CatalogSummary::default();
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
                has_change |=
                    !KNOWN_LANGUAGES.contains(&CStr::from_ptr(language)) || has_setting_change(&source, &COMMAND_WORDS);
                sources.extend((!has_change).then_some((oid, source)));
            }
            if catalog.oid == CONSTRAINT {
                let constraint = get_form::<catalog::constraints::ConstraintForm>(row);
                let tables = (constraint.conrelid, constraint.confrelid);
                foreign_keys.extend(constraint.has_writing_action().then_some(tables));
            }
            objects.extend(has_change.then(|| Object::new(catalog.oid.into(), oid, false)));
        }
    }
    CatalogSummary { objects, sources, foreign_keys }
}

/// Returns the relations to which `object`, a rule, trigger, default, constraint or policy, belongs.
unsafe fn list_owners(object: Object) -> Vec<Object> {
    use pg_sys::DependencyType::{DEPENDENCY_INTERNAL, DEPENDENCY_NORMAL};
    let dependencies = catalog::list_dependencies(object.catalog.into(), object.oid.into()).into_iter();
    let owners = dependencies.filter(|each| each.refclassid.to_u32() == CLASS && !each.has_type(DEPENDENCY_NORMAL));
    owners
        .map(|owner| {
            let is_view_query = object.catalog == REWRITE && owner.has_type(DEPENDENCY_INTERNAL);
            let affects_reads = object.catalog == POLICY || is_view_query && !object.needs_write;
            Object::new(owner.refclassid, owner.refobjid, !affects_reads)
        })
        .collect()
}

/// Returns the objects whose use may imply that of `object`, a function or a relation, by the catalog's dependencies.
unsafe fn list_users(object: Object, summary: &CatalogSummary) -> Vec<Object> {
    let (catalog, oid) = (Oid::from(object.catalog), Oid::from(object.oid));
    let is_user = |dependent: &catalog::DependencyForm| match dependent.classid.to_u32() {
        _ if object.catalog == FUNCTION => !dependent.has_type(pg_sys::DependencyType::DEPENDENCY_INTERNAL),
        FUNCTION | REWRITE => true,
        // The others are parts of the relation, such as its row type or an index.
        catalog => catalog == POLICY && !object.needs_write,
    };
    let dependents = catalog::list_dependents(catalog, oid).into_iter().filter(is_user);
    let mut users: Vec<_> = dependents
        .map(|user| Object::new(user.classid, user.objid, object.needs_write && user.classid.to_u32() == REWRITE))
        .collect();
    if object.catalog == CLASS {
        // A table depends on its parents, and an index on its table.
        let parents = catalog::list_dependencies(catalog, oid).into_iter().filter(|each| each.refclassid == catalog);
        let referenced_tables = summary.foreign_keys.iter().filter(|key| key.0 == oid).map(|key| key.1);
        let tables = parents.map(|parent| parent.refobjid).chain(referenced_tables);
        users.extend(tables.map(|table| Object::new(catalog, table, true)));
    }
    users
}

/// Returns the patterns of the statements that may change a setting through the catalog. Returns `None` if any statement may, as
/// through an operator, a cast or a domain.
unsafe fn list_changing_patterns() -> Option<Vec<Pattern>> {
    let mut summary = read_catalog_summary();
    let (mut patterns, mut visited_objects) = (Vec::new(), BTreeSet::new());
    while let Some(object) = summary.objects.pop() {
        if !visited_objects.insert(object) {
            continue;
        }
        let first_new_index = patterns.len();
        let mut add_pattern = |name: &str, required_words| patterns.push(Pattern { name: name.into(), required_words });
        match object.catalog {
            FUNCTION | CLASS => {
                let get_name = if object.catalog == FUNCTION { pg_sys::get_func_name } else { pg_sys::get_rel_name };
                // Another session has dropped the object.
                let Some(name) = get_name(object.oid.into()).as_ref().map(|name| normalize_name(name)) else {
                    continue;
                };
                let required_words: &[&str] = if object.needs_write { &WRITE_WORDS } else { &[] };
                add_pattern(&name, required_words);
                let users = list_users(object, &summary);
                summary.objects.extend(users);
            }
            REWRITE | TRIGGER | ATTRIBUTE_DEFAULT | CONSTRAINT | POLICY => {
                // TRUNCATE CASCADE also follows foreign keys without an action.
                if object.catalog == TRIGGER {
                    add_pattern("truncate", &["cascade"]);
                }
                summary.objects.extend(Some(list_owners(object)).filter(|owners| !owners.is_empty())?);
            }
            EVENT_TRIGGER => {
                add_pattern("", &DDL_WORDS);
                add_pattern("select", &["into"]);
            }
            _ => return None,
        }
        let is_caller = |source: &str| patterns[first_new_index..].iter().any(|pattern| pattern.matches_text(source));
        let callers = summary.sources.iter().filter(|(_, source)| is_caller(source));
        summary.objects.extend(callers.map(|&(oid, _)| Object::new(FUNCTION.into(), oid, false)));
    }
    Some(patterns)
}

/// Returns whether any of `texts` may change a setting. `None` is an unknown text. Must run in a transaction.
pub unsafe fn may_change_settings<'a>(mut texts: impl Iterator<Item = Option<&'a str>>) -> bool {
    let patterns = ffi::with_temporary_context(|| list_changing_patterns());
    texts.any(|text| {
        let Some((text, patterns)) = text.map(str::to_ascii_lowercase).zip(patterns.as_ref()) else { return true };
        has_setting_change(&text, &COMMAND_WORDS) || patterns.iter().any(|pattern| pattern.matches_text(&text))
    })
}
