//! `waterline.restricted_role`: a superuser's session reads and writes a table as its owner, as a subscription's worker does.
//!
//! Invariant: while the setting names a role, planning, execution, COPY and TRUNCATE run as that role in a
//! security-restricted operation, and their changes of settings are undone. So an expression of the table can neither
//! return to the session's user nor affect a later statement. Parse analysis and parameter input are not covered.

use std::cell::Cell;
use std::ffi::{CString, c_char, c_int, c_void};

use pgrx::pg_sys::{self, NodeTag, Oid, QueryDesc};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use super::generated_columns::SuspendedGeneration;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

#[derive(Clone, Copy)]
struct NextHooks {
    plan_query: pg_sys::planner_hook_type,
    start_query: pg_sys::ExecutorStart_hook_type,
    run_query: pg_sys::ExecutorRun_hook_type,
    finish_query: pg_sys::ExecutorFinish_hook_type,
    run_utility: pg_sys::ProcessUtility_hook_type,
}

static ROLE_NAME: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));
static IGNORES_FORCED_ROW_SECURITY: GucSetting<bool> = GucSetting::<bool>::new(false);
static NEXT_HOOKS: BackendLocal<Cell<Option<NextHooks>>> = BackendLocal::new(Cell::new(None));

pub unsafe fn define_settings() {
    GucRegistry::define_string_guc_with_hooks(
        c"waterline.restricted_role",
        c"The role as which `waterline load` and `waterline migrate` read and write a table.",
        c"Statements run as it in a security-restricted operation. Empty means the current user.",
        &ROLE_NAME,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL,
        None,
        Some(install_hooks),
        None,
    );
    GucRegistry::define_bool_guc(
        c"waterline.ignore_forced_row_security",
        c"Exempts waterline.restricted_role from FORCE ROW LEVEL SECURITY on its tables.",
        c"`waterline migrate` needs it to write and verify every row.",
        &IGNORES_FORCED_ROW_SECURITY,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL,
    );
}

/// Runs at the first assignment of a role, so these hooks are the outermost ones, and other backends have none.
#[pg_guard]
unsafe extern "C-unwind" fn install_hooks(role_name: *const c_char, _extra: *mut c_void) {
    if role_name.is_null() || *role_name == 0 || NEXT_HOOKS.get().is_some() {
        return;
    }
    NEXT_HOOKS.set(Some(NextHooks {
        plan_query: (&raw mut pg_sys::planner_hook).replace(Some(plan_query)),
        start_query: (&raw mut pg_sys::ExecutorStart_hook).replace(Some(start_query)),
        run_query: (&raw mut pg_sys::ExecutorRun_hook).replace(Some(run_query)),
        finish_query: (&raw mut pg_sys::ExecutorFinish_hook).replace(Some(finish_query)),
        run_utility: (&raw mut pg_sys::ProcessUtility_hook).replace(Some(run_utility)),
    }));
}

fn get_next_hook<T>(get_field: impl FnOnce(NextHooks) -> Option<T>) -> T {
    NEXT_HOOKS.get().and_then(get_field).expect("the extension has installed each of these hooks")
}

/// After an error, the abort of the transaction or subtransaction restores the user and the settings.
unsafe fn run_restricted<T>(run_step: impl FnOnce() -> T) -> T {
    let role_name = ROLE_NAME.get().filter(|name| !name.is_empty() && !pg_sys::InSecurityRestrictedOperation());
    let Some(role_name) = role_name else { return run_step() };
    let (mut user, mut security_context) = (Oid::INVALID, 0);
    pg_sys::GetUserIdAndSecContext(&mut user, &mut security_context);
    let exemption = if IGNORES_FORCED_ROW_SECURITY.get() { pg_sys::SECURITY_NOFORCE_RLS } else { 0 };
    let flags = pg_sys::SECURITY_RESTRICTED_OPERATION | exemption;
    pg_sys::SetUserIdAndSecContext(pg_sys::get_role_oid(role_name.as_ptr(), false), security_context | flags as i32);
    let nesting_level = pg_sys::NewGUCNestLevel();
    let result = run_step();
    pg_sys::AtEOXact_GUC(false, nesting_level);
    pg_sys::SetUserIdAndSecContext(user, security_context);
    result
}

#[pg_guard]
unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    text: *const c_char,
    options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    let hook = get_next_hook(|hooks| hooks.plan_query);
    run_restricted(|| call_guarded!(hook(query, text, options, parameters)))
}

#[pg_guard]
unsafe extern "C-unwind" fn start_query(query: *mut QueryDesc, flags: c_int) {
    let hook = get_next_hook(|hooks| hooks.start_query);
    run_restricted(|| call_guarded!(hook(query, flags)));
}

#[pg_guard]
unsafe extern "C-unwind" fn run_query(query: *mut QueryDesc, direction: pg_sys::ScanDirection::Type, row_count: u64) {
    let hook = get_next_hook(|hooks| hooks.run_query);
    run_restricted(|| call_guarded!(hook(query, direction, row_count)));
}

#[pg_guard]
unsafe extern "C-unwind" fn finish_query(query: *mut QueryDesc) {
    let hook = get_next_hook(|hooks| hooks.finish_query);
    run_restricted(|| call_guarded!(hook(query)));
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn run_utility(
    plan: *mut pg_sys::PlannedStmt,
    text: *const c_char,
    is_read_only: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    destination: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    let hook = get_next_hook(|hooks| hooks.run_utility);
    let run_statement =
        || call_guarded!(hook(plan, text, is_read_only, context, parameters, environment, destination, completion));
    let statement_type = (*(*plan).utilityStmt).type_;
    let can_supply_values = matches!(statement_type, NodeTag::T_CopyStmt | NodeTag::T_ExplainStmt);
    let _suspension = can_supply_values.then(|| SuspendedGeneration::suspend_generation((*plan).utilityStmt));
    match statement_type {
        NodeTag::T_CopyStmt | NodeTag::T_TruncateStmt => run_restricted(run_statement),
        _ => run_statement(),
    }
}
