//! A cached statement: its analysis, the locks that the analysis took, and possibly a generic plan.

use std::cell::OnceCell;
use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, CachedPlan, CachedPlanSource, NodeTag, Oid, Query};

use super::folding::{self, Folding};
use super::lexer::Literal;
use super::literals::LiteralParameters;
use super::query_id::{self, QueryIdentity};
use super::trees::{is_shallow, list_plan_nodes, visit_nodes};
use super::{planner_effects, selectivity};
use crate::access::relation;
use crate::access::scan::suppress_planner_error;
use crate::pg::ffi;

type TableLock = (Oid, pg_sys::LOCKMODE);

pub struct GenericPlan {
    /// Holds a reference.
    pub plan: *mut CachedPlan,
    pub folding: Folding,
    /// Those that the planner took for inlined functions.
    pub locks: Vec<TableLock>,
}

pub struct Entry {
    /// Saved, so that PostgreSQL invalidates it. Its memory context also has what the other fields point to.
    pub source: *mut CachedPlanSource,
    /// Empty for a Parse message.
    pub literals: LiteralParameters,
    /// In the order of the analysis.
    pub locks: Vec<TableLock>,
    /// Otherwise `locks` is empty, and the entry must not be cached.
    pub is_shallow: bool,
    /// `None` unless query ids are computed.
    pub identity: Option<QueryIdentity>,
    generic_plan: OnceCell<Option<GenericPlan>>,
}

/// `text` must not have several statements.
pub unsafe fn parse_statement(text: &CStr) -> *mut pg_sys::RawStmt {
    let mut statements = ffi::iter_pointers(pg_sys::pg_parse_query(text.as_ptr()));
    statements.next().filter(|_| statements.next().is_none()).expect("a stub replaces exactly one statement")
}

unsafe fn append_locks(range_table: *mut pg_sys::List, locks: &mut Vec<TableLock>) {
    for entry in ffi::iter_pointers::<pg_sys::RangeTblEntry>(range_table) {
        let lock = ((*entry).relid, (*entry).rellockmode);
        if lock.0 != Oid::INVALID && !locks.contains(&lock) {
            locks.push(lock);
        }
    }
}

unsafe fn has_children(locks: &[TableLock]) -> bool {
    locks.iter().any(|&(table, _)| (*relation::open_relation(table).rd_rel).relhassubclass)
}

impl GenericPlan {
    pub unsafe fn get_statement(&self) -> *mut pg_sys::PlannedStmt {
        ffi::iter_pointers((*self.plan).stmt_list).next().expect("a cached statement has one plan")
    }
}

impl Entry {
    /// Does what PostgreSQL does for a Parse message.
    pub unsafe fn from_message(text: &CStr, declared_types: &[Oid]) -> Self {
        let tree = parse_statement(text);
        let source = pg_sys::CreateCachedPlan(tree, text.as_ptr(), pg_sys::CreateCommandTag((*tree).stmt));
        let (mut types, mut type_count) =
            (ffi::copy_slice(declared_types).as_ptr().cast_mut(), declared_types.len() as i32);
        let queries =
            pg_sys::pg_analyze_and_rewrite_varparams(tree, text.as_ptr(), &mut types, &mut type_count, null_mut());
        Self::complete(
            source,
            queries,
            std::slice::from_raw_parts(types, type_count as usize),
            LiteralParameters::default(),
        )
    }

    /// `query` is the analysis of the simple query `text`, and stays unchanged.
    pub unsafe fn from_query(query: *mut Query, text: &CStr, literals: &[Literal]) -> Self {
        let source = pg_sys::CreateCachedPlanForQuery(query, text.as_ptr(), pg_sys::CreateCommandTag(query.cast()));
        // Other literals give the text another length, and this stands for all of it.
        ((*(*source).analyzed_parse_tree).stmt_location, (*(*source).analyzed_parse_tree).stmt_len) = (0, 0);
        let switch = ffi::ContextSwitch::new((*source).context);
        let literals = LiteralParameters::extract(&mut *(*source).analyzed_parse_tree, text.to_bytes(), literals);
        drop(switch);
        let queries = pg_sys::pg_rewrite_query(pg_sys::copyObjectImpl((*source).analyzed_parse_tree.cast()).cast());
        Self::complete(source, queries, &literals.list_types(), literals)
    }

    unsafe fn complete(
        source: *mut CachedPlanSource,
        queries: *mut pg_sys::List,
        types: &[Oid],
        literals: LiteralParameters,
    ) -> Self {
        let (mut locks, is_shallow) = (Vec::new(), is_shallow(queries.cast()));
        visit_nodes(if is_shallow { queries.cast() } else { null_mut() }, &mut |node| {
            if (*node).type_ == NodeTag::T_Query {
                append_locks((*node.cast::<Query>()).rtable, &mut locks);
            }
        });
        let (type_count, options) = (types.len() as i32, pg_sys::CURSOR_OPT_PARALLEL_OK as i32);
        pg_sys::CompleteCachedPlan(
            source,
            queries,
            null_mut(),
            types.as_ptr().cast_mut(),
            type_count,
            None,
            null_mut(),
            options,
            true,
        );
        pg_sys::SaveCachedPlan(source);
        Self { source, literals, locks, is_shallow, identity: query_id::take_identity(), generic_plan: OnceCell::new() }
    }

    /// Returns the rewritten query, unless the statement is a utility or a rule has changed it to anything but one of its kind.
    pub unsafe fn get_query(&self) -> Option<*mut Query> {
        let mut queries = ffi::iter_pointers::<Query>((*self.source).query_list);
        queries.next().filter(|&query| queries.next().is_none() && (*query).utilityStmt.is_null() && (*query).canSetTag)
    }

    pub fn has_tried_generic_plan(&self) -> bool {
        self.generic_plan.get().is_some()
    }

    pub fn get_generic_plan(&self) -> Option<&GenericPlan> {
        self.generic_plan.get()?.as_ref()
    }

    /// Builds the generic plan, and keeps it if it is right and good for all values. The caller must hold `locks`.
    pub unsafe fn try_generic_plan(&self) {
        self.generic_plan.get_or_init(|| {
            let query = self.get_query().filter(|_| !has_children(&self.locks))?;
            (!folding::has_immutable_procedure(query) && !planner_effects::has_evaluated_estimate(query))
                .then_some(())?;
            // Planning without the values can fail where planning with them succeeds.
            suppress_planner_error(|| self.build_generic_plan())
        });
    }

    unsafe fn build_generic_plan(&self) -> Option<GenericPlan> {
        let context = ffi::create_context((*self.source).context, c"Waterline generic plan");
        let (plan, is_repeatable) = super::check_repeatability(|| {
            let plan = pg_sys::GetCachedPlan(self.source, null_mut(), null_mut(), null_mut());
            let mut generic = GenericPlan { plan, folding: Folding::default(), locks: Vec::new() };
            let (statement, _switch) = (&*generic.get_statement(), ffi::ContextSwitch::new(context));
            append_locks(statement.rtable, &mut generic.locks);
            generic.locks.retain(|lock| !self.locks.contains(lock));
            let nodes =
                list_plan_nodes(statement).filter(|_| !statement.transientPlan && !has_children(&generic.locks))?;
            nodes.iter().all(|node| selectivity::is_independent_of_values(statement, node)).then_some(())?;
            (!planner_effects::has_removed_call(self.get_query()?, &nodes)).then_some(())?;
            (!planner_effects::has_evaluated_filter(&nodes)).then_some(())?;
            generic.folding = Folding::analyze(&nodes)?;
            Some(generic)
        });
        let plan = plan.filter(|_| is_repeatable);
        match plan {
            Some(_) => pg_sys::MemoryContextSetIdentifier(context, (*self.source).query_string),
            None => pg_sys::MemoryContextDelete(context),
        }
        plan
    }

    pub unsafe fn count_bytes(&self) -> usize {
        let contexts =
            (*self.source).gplan.as_ref().map(|plan| plan.context).into_iter().chain([(*self.source).context]);
        contexts.map(|context| pg_sys::MemoryContextMemAllocated(context, true)).sum()
    }
}

impl Drop for GenericPlan {
    fn drop(&mut self) {
        // SAFETY: no resource owner has this reference.
        unsafe { pg_sys::ReleaseCachedPlan(self.plan, null_mut()) };
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        // SAFETY: whatever points into the source holds the entry.
        unsafe { pg_sys::DropCachedPlan(self.source) };
    }
}
