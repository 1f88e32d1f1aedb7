//! Sends large queries to a query server. See `journal/decisions/query-offload.md`.
//!
//! PostgreSQL plans every statement as usual. If that plan reads many rows and the rewritten query is on the allowlist, a
//! custom scan becomes its root. The plan's range table stays, so the executor checks the same privileges and takes the same locks.
//! The SQL also has the subqueries that the planner removed, so each execution checks the privileges on their relations too.
//!
//! **Invariant.** The custom scan returns either the complete result of a query server, at the position and with the tables
//! that the local plan would read, or the rows of the local plan. `request::build_request` decides for each execution whether
//! the former is possible. No error of a query server reaches the client: the local plan then runs, and raises its own.
//! The exception is a large statement that no query server admits in time, which `fallback` refuses.

mod allowlist;
mod correlation;
mod estimate;
mod expression;
mod fallback;
mod float_sums;
mod keys;
mod parameters;
mod projection;
mod query;
mod request;
mod scan;
mod subqueries;
mod time_zone;

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int};

use pgrx::pg_sys::{self, PlannedStmt, Query};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use self::estimate::ReadEstimate;
use self::subqueries::PlanningScope;
pub use self::subqueries::add_subquery_path;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// The error is the reason to run locally, as EXPLAIN shows it.
type Result<T> = std::result::Result<T, String>;

static IS_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static MIN_ROW_COUNT: GucSetting<i32> = GucSetting::<i32>::new(100_000);
/// The last large statement that was planned without a custom scan, with the reason.
static LAST_REFUSAL: BackendLocal<RefCell<Option<(*mut PlannedStmt, String)>>> = BackendLocal::new(RefCell::new(None));
static NEXT_EXPLAIN_HOOK: BackendLocal<Cell<pg_sys::explain_per_plan_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn initialize() {
    GucRegistry::define_bool_guc(
        c"waterline.enable_offload",
        c"Sends large queries to a query server.",
        c"EXPLAIN shows what is sent, or why a large query is not.",
        &IS_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"waterline.offload_min_rows",
        c"Fewest rows that a plan must be estimated to read for its query to go to a query server.",
        c"A small table without statistics counts as empty. With 0, every eligible query is sent.",
        &MIN_ROW_COUNT,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::default(),
    );
    scan::register_methods();
    NEXT_EXPLAIN_HOOK.set((&raw mut pg_sys::explain_per_plan_hook).replace(Some(explain_refusal)));
}

/// The cost accounts for a LIMIT that ends the scans early.
unsafe fn get_min_cost() -> f64 {
    f64::from(MIN_ROW_COUNT.get()) * pg_sys::cpu_tuple_cost
}

fn is_large(estimate: &ReadEstimate) -> bool {
    estimate.local_row_count >= f64::from(MIN_ROW_COUNT.get())
}

unsafe fn check_gain(estimate: &ReadEstimate, query: *mut Query, plan: &pg_sys::Plan) -> Result<()> {
    if MIN_ROW_COUNT.get() > 0 { estimate.check_gain(query, plan) } else { Ok(()) }
}

/// Calls `plan_locally`, which may modify its query, and adds custom scans if the statement or its subqueries are eligible.
#[inline]
pub unsafe fn plan_query(
    query: *mut Query,
    options: c_int,
    plan_locally: impl Fn(*mut Query, c_int) -> *mut PlannedStmt,
) -> *mut PlannedStmt {
    let is_candidate = (*query).commandType == pg_sys::CmdType::CMD_SELECT && !(*query).rtable.is_null();
    let copy = (is_candidate && IS_ENABLED.get()).then(|| pg_sys::copyObjectImpl(query.cast()).cast::<Query>());
    let _scope = PlanningScope::enter(false);
    let mut statement = plan_locally(query, options);
    let mut refusal = None;
    if let Some(query) = copy
        && (*(*statement).planTree).total_cost >= get_min_cost()
        && let estimate = ReadEstimate::from_statement(&*statement)
        && is_large(&estimate)
    {
        let sum_check = float_sums::check_float_sums(query);
        let may_split = sum_check.is_ok() && (*statement).rowMarks.is_null() && !(*statement).hasModifyingCTE;
        let result = sum_check.and_then(|()| check_gain(&estimate, query, &*(*statement).planTree));
        refusal = result.and_then(|()| scan::add_custom_scan(&mut *statement, query, estimate.local_row_count)).err();
        if refusal.is_some() && may_split {
            statement = subqueries::plan_subqueries(query, options, &plan_locally).unwrap_or(statement);
        }
    }
    LAST_REFUSAL.replace(refusal.map(|reason| (statement, reason)));
    statement
}

#[pg_guard]
unsafe extern "C-unwind" fn explain_refusal(
    statement: *mut PlannedStmt,
    target: *mut pg_sys::IntoClause,
    output: *mut pg_sys::ExplainState,
    text: *const c_char,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
) {
    if let Some(hook) = NEXT_EXPLAIN_HOOK.get() {
        ffi::call_guarded!(hook(statement, target, output, text, parameters, environment));
    }
    if let Some((_, reason)) = LAST_REFUSAL.take().filter(|refusal| refusal.0 == statement) {
        scan::explain_property(output, scan::REASON_LABEL, &reason);
    }
}
