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
mod keys;
mod parameters;
mod projection;
mod query;
mod request;
mod scan;
mod time_zone;

use std::cell::{Cell, RefCell};
use std::ffi::c_char;

use pgrx::pg_sys::{self, PlannedStmt, Query};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use self::estimate::ReadEstimate;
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
        c"A table without statistics counts as empty. With 0, every eligible query is sent.",
        &MIN_ROW_COUNT,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::default(),
    );
    scan::register_methods();
    NEXT_EXPLAIN_HOOK.set((&raw mut pg_sys::explain_per_plan_hook).replace(Some(explain_refusal)));
}

/// Calls `plan_locally`, which may modify `query`, and adds the custom scan if the statement is eligible.
#[inline]
pub unsafe fn plan_query(query: *mut Query, plan_locally: impl FnOnce() -> *mut PlannedStmt) -> *mut PlannedStmt {
    let is_candidate = (*query).commandType == pg_sys::CmdType::CMD_SELECT && !(*query).rtable.is_null();
    let copy = (is_candidate && IS_ENABLED.get()).then(|| pg_sys::copyObjectImpl(query.cast()).cast::<Query>());
    let statement = plan_locally();
    let min_row_count = f64::from(MIN_ROW_COUNT.get());
    let mut refusal = None;
    // The cost accounts for a LIMIT that ends the scans early.
    if let Some(query) = copy
        && (*(*statement).planTree).total_cost >= min_row_count * pg_sys::cpu_tuple_cost
        && let estimate = ReadEstimate::from_statement(&*statement)
        && estimate.local_row_count >= min_row_count
    {
        let result = if min_row_count > 0.0 { estimate.check_gain(query, &*(*statement).planTree) } else { Ok(()) };
        refusal = result.and_then(|()| scan::add_custom_scan(&mut *statement, query, estimate.local_row_count)).err();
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
