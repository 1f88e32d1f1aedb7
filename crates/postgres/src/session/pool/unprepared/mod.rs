//! Caches the analysis and the plans of unprepared statements: simple queries, and Parse messages for the unnamed statement.
//!
//! PostgreSQL has no hook before it parses a message, so it gets a *stub* in place of a statement that has recurred: a trivial query
//! of the same length. The hook after the stub's analysis restores the text, and substitutes the cached statement or else analyzes
//! the text. The message keeps its type, so transactions, timeouts, portals and replies are PostgreSQL's own.
//!
//! **Invariant.** A statement has the result, errors and notices that a new analysis and plan would give it. Every stub passes
//! `resolve_stub`. [`store`] decides whether an analysis is current, [`literals`] which values it is independent of, and
//! [`folding`], [`planner_effects`] and [`selectivity`] whether the plan is too.

mod alias;
mod entry;
mod folding;
mod literals;
mod messages;
mod planner_effects;
mod query_id;
mod selectivity;
mod store;
mod trees;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ffi::{CStr, c_char, c_int};
use std::ptr::null_mut;
use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, CommandTag, Query};
use waterline_ipc::dispatch::BatchKind;
use waterline_ipc::lexer;

use self::entry::Entry;
pub use self::messages::STUB_PREFIX;
use self::messages::{Form, Statement};
pub use self::query_id::Analysis;
pub use self::trees::{is_shallow, visit_nodes};
use super::constant_folding::PlannerScope;
use crate::access::relation;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction::snapshot;

/// In `nodes/queryjumble.h`, like the variables.
const COMPUTE_QUERY_ID_ON: c_int = 1;

unsafe extern "C" {
    static mut compute_query_id: c_int;
    static mut query_id_enabled: bool;
}

/// The cached statement that stands for a stub.
#[derive(Clone)]
struct Substitute {
    entry: Rc<Entry>,
    is_generic: bool,
    /// The literals of a simple query. Null for a Parse message.
    parameters: pg_sys::ParamListInfo,
}

/// Those of the batch's stubs that PostgreSQL has not reached.
static STATEMENTS: BackendLocal<RefCell<VecDeque<Statement>>> = BackendLocal::new(RefCell::new(VecDeque::new()));
/// That of the batch's last stub.
static SUBSTITUTE: BackendLocal<RefCell<Option<Substitute>>> = BackendLocal::new(RefCell::new(None));
/// PostgreSQL has yet to plan the stub of `SUBSTITUTE`, or to save it as the unnamed statement.
static IS_SUBSTITUTE_DUE: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The plan of `SUBSTITUTE`, unless PostgreSQL makes one for each Bind message.
static SUBSTITUTE_PLAN: BackendLocal<Cell<*mut pg_sys::PlannedStmt>> = BackendLocal::new(Cell::new(null_mut()));
/// The tag of the batch's simple query, if that was analyzed in place of its stub.
static ANALYZED_TAG: BackendLocal<Cell<Option<CommandTag::Type>>> = BackendLocal::new(Cell::new(None));
/// The last Bind message has evaluated the foldable calls for its execution.
static ARE_CALLS_EVALUATED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static IS_ANALYSIS_REPEATABLE: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The addresses of PostgreSQL's hooks at the first batch.
static INITIAL_HOOKS: BackendLocal<Cell<Option<[usize; 3]>>> = BackendLocal::new(Cell::new(None));
static NEXT_PLANNER_HOOK: BackendLocal<Cell<pg_sys::planner_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_START_HOOK: BackendLocal<Cell<pg_sys::ExecutorStart_hook_type>> = BackendLocal::new(Cell::new(None));

/// Must run after the extension has installed its other planner and executor hooks.
pub unsafe fn install_hooks() {
    NEXT_PLANNER_HOOK.set((&raw mut pg_sys::planner_hook).replace(Some(plan_substitute)));
    NEXT_START_HOOK.set((&raw mut pg_sys::ExecutorStart_hook).replace(Some(start_substitute)));
}

/// Returns false if a setting or a library could observe the absence of a statement.
pub unsafe fn are_statements_unobserved() -> bool {
    are_stubs_unobserved() && compute_query_id != COMPUTE_QUERY_ID_ON && !query_id_enabled
}

/// Returns false if a setting or a library that was loaded later could observe a stub.
unsafe fn are_stubs_unobserved() -> bool {
    let hooks = [
        pg_sys::post_parse_analyze_hook.map_or(0, |hook| hook as usize),
        pg_sys::planner_hook.map_or(0, |hook| hook as usize),
        pg_sys::ExecutorStart_hook.map_or(0, |hook| hook as usize),
    ];
    INITIAL_HOOKS.set(INITIAL_HOOKS.get().or(Some(hooks)));
    INITIAL_HOOKS.get() == Some(hooks)
        && settings::get_configured_read_lsn().is_none()
        && !(pg_sys::Debug_print_parse || pg_sys::Debug_print_rewritten || pg_sys::Debug_print_plan)
}

unsafe fn are_stubs_allowed() -> bool {
    are_stubs_unobserved() && settings::get_statement_cache_bytes() > 0 && !pg_sys::IsAbortedTransactionBlockState()
}

/// Must run before each batch. Returns the input for PostgreSQL.
pub unsafe fn begin_batch(input: Bytes, kind: BatchKind) -> Bytes {
    let is_complete = matches!(kind, BatchKind::Simple | BatchKind::Extended);
    if is_complete && are_stubs_allowed() { messages::insert_stubs(input, &mut STATEMENTS.borrow_mut()) } else { input }
}

/// Must run at each ReadyForQuery.
pub unsafe fn end_messages() {
    alias::unbind_generic_plan();
    set_substitute(None);
    ANALYZED_TAG.set(None);
    STATEMENTS.borrow_mut().clear();
}

unsafe fn set_substitute(substitute: Option<Substitute>) {
    let generic = substitute.as_ref().filter(|each| each.is_generic).and_then(|each| each.entry.get_generic_plan());
    SUBSTITUTE_PLAN.set(generic.map_or(null_mut(), |generic| generic.get_statement()));
    ARE_CALLS_EVALUATED.set(false);
    IS_SUBSTITUTE_DUE.set(substitute.is_some());
    SUBSTITUTE.replace(substitute);
}

/// Returns the result of `build`, and whether that may be cached.
fn check_repeatability<T>(build: impl FnOnce() -> T) -> (T, bool) {
    IS_ANALYSIS_REPEATABLE.set(true);
    (build(), IS_ANALYSIS_REPEATABLE.get())
}

/// Keeps the analysis or plan in progress, if any, out of the cache. It has sent a notice, read the time or run a user's function.
pub fn forbid_caching() {
    IS_ANALYSIS_REPEATABLE.set(false);
}

/// Must run after each parse analysis. Calls `run_other_hooks`, and then replaces its query if that is a stub.
#[inline]
pub unsafe fn resolve_stub(analysis: Analysis, run_other_hooks: impl Fn(Analysis)) {
    let text = (*analysis.state).p_sourcetext;
    let is_client_text = !text.is_null() && text == pg_sys::debug_query_string;
    let is_stub = is_client_text && libc::strncmp(text, STUB_PREFIX.as_ptr().cast(), STUB_PREFIX.len()) == 0;
    let statement = STATEMENTS.borrow_mut().pop_front_if(|next| is_stub && next.text.len() == libc::strlen(text));
    let Some(statement) = statement else {
        if is_client_text {
            query_id::record_identity(analysis);
        }
        return run_other_hooks(analysis);
    };
    text.cast_mut().copy_from_nonoverlapping(statement.text.as_ptr().cast(), statement.text.len());
    pg_sys::pgstat_report_activity(pg_sys::BackendState::STATE_RUNNING, text);
    set_substitute(None);
    run_other_hooks(analysis);
    let substitute = find_substitute(&statement, |entry| {
        if let Some(identity) = &entry.identity {
            identity.report_analysis(analysis, (*entry.source).query_string, run_other_hooks);
        }
    });
    set_substitute(substitute.or_else(|| analyze_text(&statement, CStr::from_ptr(text), analysis.query)));
}

/// Calls `report_analysis` before it plans the entry, since `pg_stat_statements` would otherwise store the text with its literals.
unsafe fn find_substitute(statement: &Statement, report_analysis: impl FnOnce(&Entry)) -> Option<Substitute> {
    let entry = store::lock_and_validate(&statement.key, |entry| statement.matches_entry(entry))?;
    let (parameters, null_numbers) = match &statement.form {
        Form::Simple { literals } => (entry.literals.convert_literals(&statement.text, literals)?, Some(&[][..])),
        Form::Parse { null_numbers, .. } => (null_mut(), null_numbers.as_deref()),
    };
    report_analysis(&entry);
    // Planning fixes the position of a transaction's snapshot, and omits the indexes that are newer than it.
    let may_be_generic = null_numbers.is_some()
        && pg_sys::plan_cache_mode != pg_sys::PlanCacheMode::PLAN_CACHE_MODE_FORCE_CUSTOM_PLAN as c_int
        && (!snapshot::uses_transaction_snapshot() || snapshot::get_fixed_lsn().is_some())
        && relation::get_past_lsn().is_none();
    if may_be_generic && !entry.has_tried_generic_plan() {
        entry.try_generic_plan();
        store::update_size(&statement.key);
    }
    let generic = entry.get_generic_plan().filter(|_| may_be_generic);
    let is_generic = generic.is_some_and(|generic| generic.folding.accepts_nulls(null_numbers.unwrap_or_default()));
    Some(Substitute { entry, is_generic, parameters })
}

/// Analyzes `text`, and caches the result if possible. A simple query overwrites `stub`, and so needs no substitute.
#[cold]
unsafe fn analyze_text(statement: &Statement, text: &CStr, stub: *mut Query) -> Option<Substitute> {
    let environment = store::get_environment();
    let (entry, is_repeatable) = check_repeatability(|| match &statement.form {
        Form::Parse { declared_types, .. } => Some(Rc::new(Entry::from_message(text, declared_types))),
        Form::Simple { literals } => {
            let tree = entry::parse_statement(text);
            ANALYZED_TAG.set(Some(pg_sys::CreateCommandTag((*tree).stmt)));
            *stub = *pg_sys::parse_analyze_fixedparams(tree, text.as_ptr(), std::ptr::null(), 0, null_mut());
            ((*stub).utilityStmt.is_null() && trees::is_shallow(stub.cast()))
                .then(|| Rc::new(Entry::from_query(stub, text, literals)))
        }
    });
    let is_cacheable = |entry: &Rc<Entry>| is_repeatable && entry.is_shallow && entry.get_query().is_some();
    store::record_build(&statement.key, environment, entry.clone().filter(is_cacheable));
    let entry = entry.filter(|_| matches!(statement.form, Form::Parse { .. }))?;
    Some(Substitute { entry, is_generic: false, parameters: null_mut() })
}

fn take_due_substitute() -> Option<Substitute> {
    IS_SUBSTITUTE_DUE.take().then(|| SUBSTITUTE.borrow().clone()).flatten()
}

/// Must run when PostgreSQL has saved `source` for a Parse message.
pub unsafe fn complete_parse(source: &mut pg_sys::CachedPlanSource) {
    if let Some(Substitute { entry, is_generic, .. }) = take_due_substitute() {
        alias::fill_alias(source, entry, is_generic);
    }
}

/// Must run before PostgreSQL sends BindComplete, which the errors of planning precede. Only a SELECT has started by then.
#[inline]
pub unsafe fn complete_bind() {
    if !SUBSTITUTE_PLAN.get().is_null()
        && let Some(portal) = pg_sys::GetPortalByName(c"".as_ptr()).as_ref()
        && let Some(generic) = SUBSTITUTE.borrow().as_ref().and_then(|substitute| substitute.entry.get_generic_plan())
        && portal.cplan == generic.plan
        && portal.queryDesc.is_null()
        && portal.status == pg_sys::PortalStatus::PORTAL_READY
        && portal.atStart
    {
        generic.folding.evaluate_calls(portal.portalParams);
        ARE_CALLS_EVALUATED.set(true);
    }
}

/// Returns the body of a CommandComplete message. If a rule has removed a statement, PostgreSQL reports the tag of its stub.
#[inline]
pub fn correct_command_tag(body: &[u8]) -> &[u8] {
    match ANALYZED_TAG.get().filter(|_| body == b"SELECT 0\0") {
        Some(CommandTag::CMDTAG_INSERT) => b"INSERT 0 0\0",
        Some(CommandTag::CMDTAG_UPDATE) => b"UPDATE 0\0",
        Some(CommandTag::CMDTAG_DELETE) => b"DELETE 0\0",
        _ => body,
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn plan_substitute(
    query: *mut Query,
    text: *const c_char,
    options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    let next_hook = NEXT_PLANNER_HOOK.get().expect("the extension has a planner hook");
    let substitute = take_due_substitute();
    // PostgreSQL passes parameters only for a custom plan.
    let _scope = PlannerScope::enter(substitute.is_some() || !parameters.is_null());
    let Some(substitute) = substitute else {
        return super::literal_inputs::observe_planning(|| call_guarded!(next_hook(query, text, options, parameters)));
    };
    if !substitute.is_generic {
        let query =
            pg_sys::copyObjectImpl(substitute.entry.get_query().expect("a cached statement has one query").cast());
        SUBSTITUTE_PLAN.set(call_guarded!(next_hook(query.cast(), text, options, substitute.parameters)));
    }
    SUBSTITUTE_PLAN.get()
}

#[pg_guard]
unsafe extern "C-unwind" fn start_substitute(query: *mut pg_sys::QueryDesc, flags: c_int) {
    if (*query).plannedstmt == SUBSTITUTE_PLAN.get()
        && let Some(Substitute { entry, is_generic, parameters }) = &*SUBSTITUTE.borrow()
    {
        if !parameters.is_null() {
            (*query).params = *parameters;
        }
        if let Some(generic) = entry.get_generic_plan().filter(|_| *is_generic && !ARE_CALLS_EVALUATED.take()) {
            generic.folding.evaluate_calls((*query).params);
        }
    }
    let next_hook = NEXT_START_HOOK.get().expect("the extension has an executor hook");
    call_guarded!(next_hook(query, flags));
    super::read_plan::observe_query(&*query);
}
