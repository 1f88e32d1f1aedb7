//! Gives a snapshot's catalog tables and its stored rows the same position.
//!
//! Queries read the catalog tables with PostgreSQL's own snapshot, which is taken before the position is requested. DDL that
//! commits in between would show its rows without its catalog rows, so the local snapshot is taken again. Likewise the
//! first plan of a transaction with one snapshot must have the partitions of its position.

use std::cell::Cell;
use std::ffi::{c_char, c_int};
use std::sync::atomic::Ordering;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, TransactionId};
use waterline_types::Lsn;

use super::progress;
use crate::pg::error::Report;
use crate::pg::ffi::{call_guarded, iter_pointers};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::{find_cached_row, get_form};
use crate::transaction::snapshot;

static NEXT_PLANNER_HOOK: BackendLocal<Cell<pg_sys::planner_hook_type>> = BackendLocal::new(Cell::new(None));

/// Must run after the extension's planner hook is installed.
pub unsafe fn install_hooks() {
    NEXT_PLANNER_HOOK.set((&raw mut pg_sys::planner_hook).replace(Some(plan_at_position)));
}

/// Returns whether the transaction's snapshot had no position yet. The caches then have the catalog of the new one.
#[inline]
unsafe fn try_fix_transaction_position() -> bool {
    let is_due =
        snapshot::uses_transaction_snapshot() && snapshot::get_fixed_lsn().is_none() && pg_sys::ActiveSnapshotSet();
    if is_due {
        snapshot::register_query(pg_sys::GetActiveSnapshot(), false);
        pg_sys::AcceptInvalidationMessages();
    }
    is_due
}

#[pg_guard]
unsafe extern "C-unwind" fn plan_at_position(
    query: *mut pg_sys::Query,
    text: *const c_char,
    options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    try_fix_transaction_position();
    let next_hook = NEXT_PLANNER_HOOK.get().expect("the extension has a planner hook");
    call_guarded!(next_hook(query, text, options, parameters))
}

/// Must run before `query` starts. Its cached plan may be the transaction's first, and older than the position.
#[inline]
pub unsafe fn align_cached_plan(query: &mut pg_sys::QueryDesc) {
    if try_fix_transaction_position()
        && let Some(portal) = pg_sys::ActivePortal.as_mut()
        && portal.cplan.as_ref().is_some_and(|plan| !plan.is_valid)
        && iter_pointers::<pg_sys::RangeTblEntry>((*query.plannedstmt).rtable)
            .any(|entry| may_have_children((*entry).relid))
    {
        replace_portal_plan(portal, query);
    }
}

unsafe fn may_have_children(relation: pg_sys::Oid) -> bool {
    let row = find_cached_row(pg_sys::SysCacheIdentifier::RELOID, relation);
    row.is_some_and(|tuple| get_form::<pg_sys::FormData_pg_class>(tuple).relhassubclass)
}

/// Any other kind of portal is running its list of plans, which must stay.
#[cold]
unsafe fn replace_portal_plan(portal: &mut pg_sys::PortalData, query: &mut pg_sys::QueryDesc) {
    let is_replaceable = portal.strategy == pg_sys::PortalStrategy::PORTAL_ONE_SELECT
        && portal.status == pg_sys::PortalStatus::PORTAL_DEFINED
        && !portal.prepStmtName.is_null();
    if !is_replaceable {
        Report::new("40001", "could not serialize access due to a concurrent schema change").raise();
    }
    let source = (*pg_sys::FetchPreparedStatement(portal.prepStmtName, true)).plansource;
    let plan = pg_sys::GetCachedPlan(source, query.params, std::ptr::null_mut(), query.queryEnv);
    portal.stmts = (*plan).stmt_list;
    query.plannedstmt = iter_pointers(portal.stmts).next().expect("a SELECT has one plan");
    pg_sys::ReleaseCachedPlan(std::mem::replace(&mut portal.cplan, plan), std::ptr::null_mut());
}

/// Returns a current position, and makes `snapshots` see exactly the history entries at or below it. They must not have
/// been used for a scan.
pub unsafe fn align_snapshots(snapshots: &[pg_sys::Snapshot]) -> Lsn {
    let state = get_state();
    loop {
        // The local commit of an entry ends the reuse of positions, so `lsn` covers this version.
        let version = state.get_visible_version();
        let lsn = snapshot::get_current_lsn();
        let latest = pg_sys::GetLatestSnapshot();
        let committing_version = state.committing_version.load(Ordering::SeqCst);
        if committing_version <= version {
            let copies = snapshots.iter().filter(|&&snapshot| (*snapshot).copied);
            copies.for_each(|&snapshot| copy_visibility(&*latest, snapshot));
            return lsn;
        }
        progress::wait_for_version(committing_version);
        snapshot::discard_position();
    }
}

/// `xmin` stays, because it orders the registered snapshots, and a lower one gives the same results.
unsafe fn copy_visibility(source: &pg_sys::SnapshotData, target: pg_sys::Snapshot) {
    let copy_ids = |ids: *const TransactionId, count: usize| {
        let copy = pg_sys::MemoryContextAlloc(pg_sys::TopTransactionContext, count * size_of::<TransactionId>());
        copy.cast::<TransactionId>().copy_from(ids, count);
        copy.cast()
    };
    let target = &mut *target;
    (target.xmax, target.suboverflowed) = (source.xmax, source.suboverflowed);
    (target.xcnt, target.xip) = (source.xcnt, copy_ids(source.xip, source.xcnt as usize));
    (target.subxcnt, target.subxip) = (source.subxcnt, copy_ids(source.subxip, source.subxcnt as usize));
}
