//! Decides, without running a statement, whether it may change the role or a setting beyond its transaction.
//!
//! **Invariant.** A statement counts unless its own code is harmless (`code`), and names nothing from which the catalog leads to code
//! that is not.

use std::collections::BTreeSet;
use std::ffi::CStr;

use pgrx::pg_sys::{self, HeapTuple, Oid};

use super::code::{Change, CodeSummary, summarize_code, summarize_function_body};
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
/// The symbols of the functions in C that assign a parameter, of `pg_trgm` and `isn`.
const ASSIGNING_SYMBOLS: [&[u8]; 2] = [b"set_limit", b"accept_weak_input"];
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
    /// The objects that have a change of a setting themselves.
    objects: Vec<Object>,
    /// The source of each other function.
    sources: Vec<(Oid, CodeSummary)>,
    /// The referencing and the referenced table of each foreign key whose action writes to the former.
    foreign_keys: Vec<(Oid, Oid)>,
}

/// `tree` is the text of a `pg_node_tree`. `pg_depend` omits its calls of built-in functions.
fn get_tree_change(tree: &str) -> Change {
    let call = format!(":funcid {} ", pg_sys::F_SET_CONFIG);
    let get_call_change = |call: &str| match split_nodes(call.split_once(":args (").map_or("", |(_, list)| list))[..] {
        [_, _, is_local] if is_local.starts_with("{CONST ") && is_local.contains(":constvalue 1 [ 1 ") => Change::None,
        [name, ..] if name.starts_with("{CONST ") => Change::Named,
        _ => Change::Unnamed,
    };
    tree.match_indices(&call).map(|(index, _)| get_call_change(&tree[index..])).max().unwrap_or_default()
}

/// Returns the nodes of a list in a `pg_node_tree`. `list` follows its opening parenthesis, and may continue beyond its end.
fn split_nodes(list: &str) -> Vec<&str> {
    let (mut nodes, mut depth, mut start_index, mut bytes) = (Vec::new(), 0, 0, list.bytes().enumerate());
    while let Some((index, byte)) = bytes.next() {
        match (byte, depth) {
            (b'\\', _) => _ = bytes.next(),
            (b')', 0) => break,
            (b'{', 0) => (depth, start_index) = (1, index),
            (b'{', _) => depth += 1,
            (b'}', _) => {
                depth -= 1;
                nodes.extend((depth == 0).then(|| &list[start_index..=index]));
            }
            _ => {}
        }
    }
    nodes
}

unsafe fn read_catalog_summary(min_change: Change) -> CatalogSummary {
    let CatalogSummary { mut objects, mut sources, mut foreign_keys } = CatalogSummary::default();
    for catalog in EXPRESSION_CATALOGS.map(|oid| Catalog::open(oid, pg_sys::AccessShareLock)) {
        let columns = catalog.get_columns().iter().enumerate();
        let tree_columns = columns.filter(|(_, column)| column.atttypid == pg_sys::PG_NODE_TREEOID);
        for row in list_user_rows(&catalog) {
            let get_text = |column| Some(ffi::get_varlena_bytes(catalog.get_value(row, column)?));
            let mut trees = tree_columns.clone().filter_map(|(column, _)| get_text(column));
            let mut has_change = trees.any(|tree| get_tree_change(&String::from_utf8_lossy(tree)) >= min_change);
            let oid = catalog.get_object_oid(row).into();
            if Oid::from(catalog.oid) == pg_sys::ProcedureRelationId {
                let language = pg_sys::get_language_name(get_form::<pg_sys::FormData_pg_proc>(row).prolang, false);
                let body = get_text(pg_sys::Anum_pg_proc_prosrc as usize - 1).unwrap_or_default();
                let source = summarize_function_body(body);
                has_change |= min_change == Change::Named && ASSIGNING_SYMBOLS.contains(&body);
                has_change |= !KNOWN_LANGUAGES.contains(&CStr::from_ptr(language)) || source.change >= min_change;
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
unsafe fn list_changing_patterns(min_change: Change) -> Option<Vec<Pattern>> {
    let mut summary = read_catalog_summary(min_change);
    let (mut patterns, mut visited_objects) = (Vec::new(), BTreeSet::new());
    while let Some(object) = summary.objects.pop() {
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
        let is_caller = |source| patterns[first_new_index..].iter().any(|pattern| pattern.matches_code(source));
        let callers = summary.sources.iter().filter(|(_, source)| is_caller(source));
        summary.objects.extend(callers.map(|&(oid, _)| Object::new(FUNCTION.into(), oid, false)));
    }
    Some(patterns)
}

/// Returns whether any of `texts` may make a change of at least `min_change`. Must run in a transaction.
pub unsafe fn may_change_settings<'a>(texts: impl IntoIterator<Item = &'a [u8]>, min_change: Change) -> bool {
    let Some(patterns) = ffi::with_temporary_context(|| list_changing_patterns(min_change)) else { return true };
    let mut summaries = texts.into_iter().map(|text| summarize_code(text));
    summaries.any(|code| code.change >= min_change || patterns.iter().any(|pattern| pattern.matches_code(&code)))
}
