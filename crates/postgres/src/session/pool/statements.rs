//! Makes a session's prepared statements follow it from backend to backend.
//!
//! The gateway stores each statement's definition. A statement that a backend lacks is created from that as an
//! invalidated cached plan, so PostgreSQL analyzes it at its first use and refuses a changed result type as usual.
//! Sessions with equal definitions share a plan.
//!
//! **Invariant.** A name that the client can look up is bound as in its session. Other names may be other sessions'.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::ptr::null_mut;

use bytes::Bytes;
use foldhash::HashMap;
use pgrx::pg_sys::{self, CachedPlanSource, CommandTag};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waterline_ipc::dispatch::{BackendEvent, StatementBinding};

use super::settings::to_c_string;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// Bounds the plans without a name, and the names that are left from earlier batches.
const MAX_RETAINED_COUNT: usize = 512;

/// Follows the statement's text and a zero byte, which the gateway reads. It omits this for a statement that ends or begins a block.
#[derive(Default, Serialize, Deserialize)]
pub struct Definition {
    /// Comes first, so that it can be decoded alone.
    is_execute: bool,
    parameter_types: Vec<u32>,
    /// `None` if the statement returns no rows.
    columns: Option<Vec<Column>>,
    has_standard_strings: bool,
}

#[derive(Serialize, Deserialize)]
struct Column {
    name: CString,
    type_oid: u32,
    type_modifier: i32,
    collation_oid: u32,
    type_length: i16,
    is_by_value: bool,
    alignment: c_char,
    storage: c_char,
}

#[derive(Default)]
struct Statements {
    /// The definition of each name in PostgreSQL's table of prepared statements.
    definitions: HashMap<Bytes, Bytes>,
    /// By definition, the plans whose name was bound otherwise since.
    unnamed_plans: HashMap<Bytes, *mut CachedPlanSource>,
    /// By definition, the name that a batch bound to it last. That name may have changed since.
    last_names: HashMap<Bytes, Bytes>,
    /// The names that the batch refers to.
    bindings: SmallVec<[StatementBinding; 1]>,
    /// PostgreSQL's table has exactly the session's statements, and SQL may have changed any of them.
    is_complete: bool,
}

static STATEMENTS: BackendLocal<RefCell<Option<Statements>>> = BackendLocal::new(RefCell::new(None));

impl Definition {
    pub unsafe fn describe_plan(plan: &CachedPlanSource) -> Self {
        let describe_column = |column: &pg_sys::FormData_pg_attribute| Column {
            name: CStr::from_ptr(column.attname.data.as_ptr()).to_owned(),
            type_oid: column.atttypid.into(),
            type_modifier: column.atttypmod,
            collation_oid: column.attcollation.into(),
            type_length: column.attlen,
            is_by_value: column.attbyval,
            alignment: column.attalign,
            storage: column.attstorage,
        };
        Self {
            is_execute: plan.commandTag == CommandTag::CMDTAG_EXECUTE,
            parameter_types: (0..plan.num_params as usize).map(|index| (*plan.param_types.add(index)).into()).collect(),
            columns: (!plan.resultDesc.is_null())
                .then(|| ffi::get_attributes(plan.resultDesc).iter().map(describe_column).collect()),
            has_standard_strings: pg_sys::standard_conforming_strings,
        }
    }

    pub fn append_to(&self, output: Vec<u8>) -> Bytes {
        postcard::to_extend(self, output).expect("a definition is serializable").into()
    }

    fn decode(encoded: &[u8]) -> Self {
        match encoded {
            [] => Self::default(),
            _ => postcard::from_bytes(encoded).expect("a backend encoded the definition"),
        }
    }
}

unsafe fn encode_definition(plan: &CachedPlanSource) -> Bytes {
    Definition::describe_plan(plan).append_to(CStr::from_ptr(plan.query_string).to_bytes_with_nul().to_vec())
}

fn split_definition(definition: &[u8]) -> (&CStr, &[u8]) {
    let text = CStr::from_bytes_until_nul(definition).expect("a definition starts with a C string");
    (text, &definition[text.count_bytes() + 1..])
}

unsafe fn create_result_descriptor(columns: &[Column]) -> pg_sys::TupleDesc {
    let descriptor = pg_sys::CreateTemplateTupleDesc(columns.len() as i32);
    let attributes = ffi::get_attributes(descriptor).as_ptr().cast_mut();
    for (index, column) in columns.iter().enumerate() {
        let (number, name) = (index as i16 + 1, column.name.as_ptr());
        pg_sys::TupleDescInitBuiltinEntry(descriptor, number, name, pg_sys::TEXTOID, column.type_modifier, 0);
        let attribute = &mut *attributes.add(index);
        attribute.atttypid = column.type_oid.into();
        attribute.attcollation = column.collation_oid.into();
        attribute.attlen = column.type_length;
        attribute.attbyval = column.is_by_value;
        attribute.attalign = column.alignment;
        attribute.attstorage = column.storage;
        pg_sys::populate_compact_attribute(descriptor, index as i32);
    }
    descriptor
}

/// Returns a saved plan. Does not read the catalog, since the transaction may be absent or aborted.
pub unsafe fn create_plan(definition: &[u8]) -> *mut CachedPlanSource {
    let (text, encoded) = split_definition(definition);
    let mut definition = Definition::decode(encoded);
    let text = text.as_ptr();
    // The client has had the parser's notices.
    let message_level = (&raw mut pg_sys::client_min_messages).replace(pg_sys::PGERROR as i32);
    let string_syntax = (&raw mut pg_sys::standard_conforming_strings).replace(definition.has_standard_strings);
    // The text was accepted, whatever the session's `backslash_quote` and encoding are now.
    let quote_syntax =
        (&raw mut pg_sys::backslash_quote).replace(pg_sys::BackslashQuoteType::BACKSLASH_QUOTE_ON as i32);
    let tree = ffi::iter_pointers::<pg_sys::RawStmt>(pg_sys::pg_parse_query(text)).next();
    pg_sys::backslash_quote = quote_syntax;
    pg_sys::standard_conforming_strings = string_syntax;
    pg_sys::client_min_messages = message_level;

    let tag = tree.map_or(CommandTag::CMDTAG_UNKNOWN, |tree| pg_sys::CreateCommandTag((*tree).stmt));
    let plan = pg_sys::CreateCachedPlan(tree.unwrap_or_default(), text, tag);
    let (types, type_count) = (definition.parameter_types.as_mut_ptr().cast(), definition.parameter_types.len() as i32);
    let needs_analysis = tree.is_some_and(|tree| pg_sys::stmt_requires_parse_analysis(tree));
    let queries = match tree {
        // PostgreSQL never analyzes these again, and needs no catalog to do it once.
        Some(tree) if !needs_analysis => {
            pg_sys::pg_analyze_and_rewrite_fixedparams(tree, text, types, type_count, null_mut())
        }
        _ => null_mut(),
    };
    let options = pg_sys::CURSOR_OPT_PARALLEL_OK as i32;
    // Without its tree, completing the plan does not read the catalog.
    let saved_tree = std::mem::take(&mut (*plan).raw_parse_tree);
    pg_sys::CompleteCachedPlan(plan, null_mut(), null_mut(), types, type_count, None, null_mut(), options, true);
    (*plan).raw_parse_tree = saved_tree;
    (*plan).is_valid = !needs_analysis;
    let switch = ffi::ContextSwitch::new((*plan).context);
    (*plan).query_list = pg_sys::copyObjectImpl(queries.cast()).cast();
    (*plan).resultDesc = definition.columns.map_or(null_mut(), |columns| create_result_descriptor(&columns));
    drop(switch);
    pg_sys::SaveCachedPlan(plan);
    plan
}

/// Stands in for the real plan where PostgreSQL would discard that plan, or its generic form.
pub unsafe fn create_empty_plan() -> *mut CachedPlanSource {
    let plan = pg_sys::CreateCachedPlan(null_mut(), c"".as_ptr(), CommandTag::CMDTAG_UNKNOWN);
    (*plan).is_complete = true;
    plan
}

impl Statements {
    unsafe fn bind_name(&mut self, name: &Bytes, definition: Option<&Bytes>) {
        if self.definitions.get(name) == definition {
            return;
        }
        let c_name = to_c_string(name);
        if let Some(old_definition) = self.definitions.remove(name) {
            let entry = pg_sys::FetchPreparedStatement(c_name.as_ptr(), true);
            let plan = std::mem::replace(&mut (*entry).plansource, create_empty_plan());
            pg_sys::DropPreparedStatement(c_name.as_ptr(), true);
            if self.unnamed_plans.len() >= MAX_RETAINED_COUNT {
                let evicted = self.unnamed_plans.extract_if(|_, _| true).take(MAX_RETAINED_COUNT / 8);
                evicted.for_each(|(_, plan)| pg_sys::DropCachedPlan(plan));
            }
            self.unnamed_plans.insert(old_definition, plan).inspect(|&duplicate| pg_sys::DropCachedPlan(duplicate));
        }
        if let Some(definition) = definition {
            let plan = self.unnamed_plans.remove(definition);
            let plan = plan.unwrap_or_else(|| create_plan(definition));
            pg_sys::StorePreparedStatement(c_name.as_ptr(), create_empty_plan(), false);
            let entry = pg_sys::FetchPreparedStatement(c_name.as_ptr(), true);
            pg_sys::DropCachedPlan(std::mem::replace(&mut (*entry).plansource, plan));
            self.definitions.insert(name.clone(), definition.clone());
        }
    }

    /// Frees the plan of `binding` from another name that the batch does not use. Drivers generate names that differ between
    /// sessions, each of which would otherwise be parsed and planned again in each backend.
    unsafe fn unbind_other_name(&mut self, binding: &StatementBinding, bindings: &[StatementBinding]) {
        let Some(definition) = &binding.definition else { return };
        if self.last_names.len() >= 2 * MAX_RETAINED_COUNT {
            self.last_names.clear();
        }
        if let Some(name) = self.last_names.insert(definition.clone(), binding.name.clone())
            && self.definitions.get(&name) == Some(definition)
            && bindings.iter().all(|other| other.name != name)
        {
            self.bind_name(&name, None);
        }
    }

    /// Binds every name that the batch does not refer to as in `session_definitions`.
    unsafe fn bind_other_names(&mut self, session_definitions: &HashMap<Bytes, Bytes>) {
        let names: Vec<Bytes> = self.definitions.keys().chain(session_definitions.keys()).cloned().collect();
        for name in names {
            if !self.bindings.iter().any(|binding| binding.name == name) {
                self.bind_name(&name, session_definitions.get(&name));
            }
        }
    }
}

/// Returns whether one of the statements is an EXECUTE, which names another.
pub unsafe fn begin_batch(bindings: SmallVec<[StatementBinding; 1]>, is_new_client: bool) -> bool {
    let mut statements = STATEMENTS.borrow_mut();
    let statements = statements.get_or_insert_default();
    for binding in &bindings {
        if statements.definitions.get(&binding.name) != binding.definition.as_ref() {
            statements.unbind_other_name(binding, &bindings);
            statements.bind_name(&binding.name, binding.definition.as_ref());
        }
    }
    statements.bindings = bindings;
    statements.is_complete = false;
    if is_new_client && statements.definitions.len() > MAX_RETAINED_COUNT {
        statements.bind_other_names(&HashMap::default());
    }
    let mut definitions = statements.bindings.iter().filter_map(|binding| binding.definition.as_ref());
    definitions.any(|definition| postcard::from_bytes(split_definition(definition).1) == Ok(true))
}

/// Must run before SQL or a streamed message looks up a statement.
pub unsafe fn bind_all_names() {
    // Binding an EXECUTE analyzes it, which leads here again.
    if let Ok(mut statements) = STATEMENTS.try_borrow_mut()
        && let Some(statements) = statements.as_mut().filter(|statements| !statements.is_complete)
    {
        let definitions: Vec<(Bytes, Bytes)> = super::request_reply(BackendEvent::ListStatements);
        super::with_fatal_errors(|| statements.bind_other_names(&definitions.into_iter().collect()));
        statements.is_complete = true;
    }
}

/// Returns the names that the batch may have changed, with their definitions. `streamed_names` are among them.
pub unsafe fn take_changes(streamed_names: Vec<Bytes>) -> Vec<(Bytes, Option<Bytes>)> {
    let mut statements = STATEMENTS.borrow_mut();
    let statements = statements.get_or_insert_default();
    let fetch_entry = |name: &Bytes| pg_sys::FetchPreparedStatement(to_c_string(name).as_ptr(), false).as_ref();
    let mut names = streamed_names;
    names.extend(statements.bindings.iter().filter(|binding| binding.may_change).map(|binding| binding.name.clone()));
    if statements.is_complete {
        names.extend(statements.definitions.keys().filter(|name| fetch_entry(name).is_none()).cloned());
    }
    let describe_change = |name: Bytes| {
        let definition = fetch_entry(&name).map(|entry| encode_definition(&*entry.plansource));
        match &definition {
            Some(definition) => statements.definitions.insert(name.clone(), definition.clone()),
            None => statements.definitions.remove(&name),
        };
        (name, definition)
    };
    names.into_iter().map(describe_change).collect()
}
