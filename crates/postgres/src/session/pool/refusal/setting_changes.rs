//! Decides, without running a statement, whether it may change the role or a setting beyond its transaction.
//!
//! **Invariant.** A statement counts unless its own code is harmless (`code`), and names nothing from which the catalog leads to code
//! that is not. FETCH and MOVE are harmless only if the query of every cursor that was open at the failure is.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;

use pgrx::pg_sys::{self, HeapTuple, Oid};
use waterline_ipc::refused_statements::Source;

use super::c_functions::{QueryFunction, get_sql_argument_indexes, may_assign_parameter};
use super::code::{Change, CodeContext, CodeSummary, summarize_code, summarize_cursor, summarize_function_body};
use super::node_trees::summarize_tree;
use super::tokens::decode_text;
use crate::pg::ffi;
use crate::transaction::catalog::{self, ATTRIBUTE_DEFAULT, CLASS, Catalog, FIRST_USER_OID, get_form};

/// A statement without these runs no trigger, default, constraint or rule of a table that it names.
const WRITE_WORDS: [&str; 7] = ["insert", "update", "delete", "merge", "truncate", "copy", "alter"];
/// A statement without these, other than SELECT INTO, runs no event trigger.
const DDL_WORDS: [&str; 10] =
    ["create", "alter", "drop", "comment", "grant", "revoke", "import", "refresh", "reindex", "security"];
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

/// Matches code that has `name`, unless that is empty, and one of `required_words`, unless that is empty.
struct Pattern {
    name: String,
    is_relation: bool,
    required_words: &'static [&'static str],
}

impl Pattern {
    fn matches_code(&self, code: &CodeSummary) -> bool {
        (self.name.is_empty() || code.words.contains(&self.name) || self.is_relation && code.has_dynamic_name)
            && (self.required_words.is_empty() || self.required_words.iter().any(|&word| code.words.contains(word)))
    }
}

#[derive(Default)]
struct CatalogSummary {
    /// The code of the objects. One object may have several entries.
    sources: Vec<(Object, CodeSummary)>,
    query_functions: Vec<QueryFunction>,
    /// The body of each trigger function whose dynamic SQL may depend on `TG_ARGV`. Each of its triggers has its own source.
    trigger_bodies: BTreeMap<u32, Vec<u8>>,
    /// The referencing and the referenced table of each foreign key whose action writes to the former.
    foreign_keys: Vec<(Oid, Oid)>,
}

/// Returns an empty text for NULL.
unsafe fn get_column_text<'a>(catalog: &Catalog, row: HeapTuple, attribute_number: u32) -> &'a [u8] {
    catalog.get_value(row, attribute_number as usize - 1).map_or(&[], |value| ffi::get_varlena_bytes(value))
}

unsafe fn list_query_functions() -> Vec<QueryFunction> {
    let catalog = Catalog::open(FUNCTION, pg_sys::AccessShareLock);
    let describe_function = |row| {
        let sql_argument_indexes =
            get_sql_argument_indexes(get_column_text(&catalog, row, pg_sys::Anum_pg_proc_prosrc))?;
        let function = get_form::<pg_sys::FormData_pg_proc>(row);
        let (name, argument_count) = (decode_text(function.proname.data.as_ptr()), function.pronargs as usize);
        Some(QueryFunction { oid: function.oid, name, argument_count, sql_argument_indexes })
    };
    list_user_rows(&catalog).into_iter().filter_map(describe_function).collect()
}

unsafe fn summarize_function(
    function: &pg_sys::FormData_pg_proc,
    library: &[u8],
    body: &[u8],
    context: CodeContext,
) -> CodeSummary {
    let language = CStr::from_ptr(pg_sys::get_language_name(function.prolang, false));
    if !KNOWN_LANGUAGES.contains(&language) {
        return CodeSummary::from_change(Change::Unnamed);
    }
    if language == c"c" && may_assign_parameter(function, library, body) {
        return CodeSummary::from_change(Change::Named);
    }
    summarize_function_body(body, context)
}

unsafe fn read_catalog_summary() -> CatalogSummary {
    let mut summary = CatalogSummary { query_functions: list_query_functions(), ..CatalogSummary::default() };
    let context = CodeContext { query_functions: &summary.query_functions, trigger_arguments: None };
    for catalog in EXPRESSION_CATALOGS.map(|oid| Catalog::open(oid, pg_sys::AccessShareLock)) {
        let tree_columns = catalog.get_columns().iter().filter(|column| column.atttypid == pg_sys::PG_NODE_TREEOID);
        for row in list_user_rows(&catalog) {
            let get_text = |attribute_number| get_column_text(&catalog, row, attribute_number);
            let trees = tree_columns.clone().map(|column| String::from_utf8_lossy(get_text(column.attnum as u32)));
            let mut sources: Vec<_> = trees.flat_map(|tree| summarize_tree(&tree, context)).collect();
            let object = Object::new(catalog.oid.into(), catalog.get_object_oid(row).into(), false);
            match catalog.oid {
                FUNCTION => {
                    let function = get_form::<pg_sys::FormData_pg_proc>(row);
                    let body = get_text(pg_sys::Anum_pg_proc_prosrc);
                    let source = summarize_function(function, get_text(pg_sys::Anum_pg_proc_probin), body, context);
                    let is_unknown_trigger =
                        function.prorettype == pg_sys::TRIGGEROID && source.change == Change::Unnamed;
                    if is_unknown_trigger && source.words.contains("tg_argv") {
                        summary.trigger_bodies.insert(object.oid, body.into());
                    }
                    sources.push(source);
                }
                TRIGGER => {
                    let trigger = get_form::<pg_sys::FormData_pg_trigger>(row);
                    if let Some(body) = summary.trigger_bodies.get(&trigger.tgfoid.to_u32()) {
                        let arguments = String::from_utf8_lossy(get_text(pg_sys::Anum_pg_trigger_tgargs));
                        let arguments: Vec<_> = arguments.split_terminator('\0').map(str::to_owned).collect();
                        let context = CodeContext { trigger_arguments: Some(&arguments), ..context };
                        sources.push(summarize_function_body(body, context));
                    }
                }
                CONSTRAINT => {
                    let constraint = get_form::<catalog::constraints::ConstraintForm>(row);
                    let tables = (constraint.conrelid, constraint.confrelid);
                    summary.foreign_keys.extend(constraint.has_writing_action().then_some(tables));
                }
                _ => {}
            }
            summary.sources.extend(sources.into_iter().map(|source| (object, source)));
        }
    }
    summary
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

/// Returns the patterns of the statements that may run code for which `has_change` holds, through the catalog. Returns `None` if any
/// statement may, as through an operator, a cast or a domain.
unsafe fn list_changing_patterns(
    summary: &CatalogSummary,
    has_change: impl Fn(&CodeSummary) -> bool,
) -> Option<Vec<Pattern>> {
    let changing_sources = summary.sources.iter().filter(|(_, source)| has_change(source));
    let mut objects: Vec<_> = changing_sources.map(|&(object, _)| object).collect();
    let (mut patterns, mut visited_objects) = (Vec::new(), BTreeSet::new());
    while let Some(object) = objects.pop() {
        if !visited_objects.insert(object) {
            continue;
        }
        let first_new_index = patterns.len();
        let is_relation = object.catalog == CLASS;
        let mut add_pattern =
            |name: &str, required_words| patterns.push(Pattern { name: name.into(), is_relation, required_words });
        match object.catalog {
            FUNCTION | CLASS => {
                let get_name = if object.catalog == FUNCTION { pg_sys::get_func_name } else { pg_sys::get_rel_name };
                // Another session has dropped the object.
                let Some(name) = get_name(object.oid.into()).as_ref().map(|name| decode_text(name)) else {
                    continue;
                };
                if object.catalog == FUNCTION && summary.trigger_bodies.contains_key(&object.oid) {
                    // Only a new trigger has unknown arguments.
                    add_pattern(&name, &["trigger"]);
                } else {
                    add_pattern(&name, if object.needs_write { &WRITE_WORDS } else { &[] });
                    objects.extend(list_users(object, summary));
                }
            }
            REWRITE | TRIGGER | ATTRIBUTE_DEFAULT | CONSTRAINT | POLICY => {
                // TRUNCATE CASCADE also follows foreign keys without an action.
                if object.catalog == TRIGGER {
                    add_pattern("truncate", &["cascade"]);
                }
                objects.extend(Some(list_owners(object)).filter(|owners| !owners.is_empty())?);
            }
            EVENT_TRIGGER => {
                add_pattern("", &DDL_WORDS);
                add_pattern("select", &["into"]);
            }
            _ => return None,
        }
        let is_caller = |source| patterns[first_new_index..].iter().any(|pattern| pattern.matches_code(source));
        let callers = summary.sources.iter().filter(|(_, source)| is_caller(source));
        objects.extend(callers.map(|&(object, _)| object));
    }
    Some(patterns)
}

impl CatalogSummary {
    unsafe fn summarize_statement(&self, text: &[u8]) -> CodeSummary {
        summarize_code(text, CodeContext { query_functions: &self.query_functions, trigger_arguments: None })
    }

    unsafe fn has_changing_cursor(&self, cursor_sources: &[Source]) -> bool {
        let context = CodeContext { query_functions: &self.query_functions, trigger_arguments: None };
        let queries = cursor_sources.iter().flat_map(|source| match source {
            Source::Text(text) => summarize_cursor(text, context),
            _ => vec![CodeSummary::from_change(Change::Unnamed)],
        });
        !cursor_sources.is_empty() && self.may_reach_change(queries, |code| code.change != Change::None)
    }

    /// Returns whether any of `statements` may run code for which `has_change` holds.
    unsafe fn may_reach_change(
        &self,
        statements: impl IntoIterator<Item = impl Borrow<CodeSummary>>,
        has_change: impl Fn(&CodeSummary) -> bool,
    ) -> bool {
        let Some(patterns) = ffi::with_temporary_context(|| list_changing_patterns(self, &has_change)) else {
            return true;
        };
        let is_match = |code: &CodeSummary| has_change(code) || patterns.iter().any(|each| each.matches_code(code));
        statements.into_iter().any(|code| is_match(code.borrow()))
    }
}

/// Returns whether any of `texts` may make a change of at least `min_change`. Must run in a transaction.
pub unsafe fn may_change_settings<'a>(
    texts: impl IntoIterator<Item = &'a [u8]>,
    cursor_sources: &[Source],
    min_change: Change,
) -> bool {
    let summary = ffi::with_temporary_context(|| read_catalog_summary());
    let statements = texts.into_iter().map(|text| summary.summarize_statement(text));
    let has_changing_cursor = summary.has_changing_cursor(cursor_sources);
    summary.may_reach_change(statements, |code| {
        code.change >= min_change || has_changing_cursor && code.has_cursor_command
    })
}
