//! Gives a snapshot's catalog tables and its stored rows the same position.
//!
//! Queries read the catalog tables with PostgreSQL's own snapshot, which is taken before the position is requested. DDL that
//! commits in between would show its rows without its catalog rows, so the local snapshot is taken again. Likewise the
//! first plan of a transaction with one snapshot must have the partitions of its position.
//!
//! **Invariant.** A local snapshot sees exactly the history entries at or below its position. `align_snapshots` enforces
//! this for a current position, and `align_snapshots_with_wait` for that of a lock wait.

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
use crate::transaction::catalog::{find_cached_row, get_form, store};
use crate::transaction::snapshot;

const SCHEMA_CHANGE_MESSAGE: &str = "could not serialize access due to a concurrent schema change";

static NEXT_PLANNER_HOOK: BackendLocal<Cell<pg_sys::planner_hook_type>> = BackendLocal::new(Cell::new(None));
/// A lower bound of the history version that the transaction's first local snapshot sees.
static FIRST_SNAPSHOT_VERSION: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

/// A log position, and the number of history entries at or below it.
pub struct AlignedPosition {
    pub lsn: Lsn,
    version: u64,
}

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

/// Must run after parse analysis. A Parse message takes the snapshot of a block, and the client may execute it much later.
#[inline]
pub unsafe fn finish_analysis() {
    if snapshot::uses_transaction_snapshot() && pg_sys::IsTransactionBlock() && pg_sys::IsTransactionState() {
        try_fix_transaction_position();
    }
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
        Report::new("40001", SCHEMA_CHANGE_MESSAGE).raise();
    }
    let source = (*pg_sys::FetchPreparedStatement(portal.prepStmtName, true)).plansource;
    let plan = pg_sys::GetCachedPlan(source, query.params, std::ptr::null_mut(), query.queryEnv);
    portal.stmts = (*plan).stmt_list;
    query.plannedstmt = iter_pointers(portal.stmts).next().expect("a SELECT has one plan");
    pg_sys::ReleaseCachedPlan(std::mem::replace(&mut portal.cplan, plan), std::ptr::null_mut());
}

/// Returns a current position, and makes `snapshots` see exactly the history entries at or below it. They must not have
/// been used for a scan.
pub unsafe fn align_snapshots(snapshots: &[pg_sys::Snapshot]) -> AlignedPosition {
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
            return AlignedPosition { lsn, version };
        }
        progress::wait_for_version(committing_version);
        snapshot::discard_position();
    }
}

/// Must run before each client message.
#[inline]
pub unsafe fn begin_message() {
    if !pg_sys::FirstSnapshotSet {
        prepare_next_transaction();
    }
}

#[inline]
pub fn prepare_next_transaction() {
    FIRST_SNAPSHOT_VERSION.set(get_state().get_visible_version());
}

/// Makes the copies of the transaction's snapshot see exactly the history entries at or below `wait_lsn`, the position of
/// a lock wait that followed it. Raises 40001 if neither that snapshot nor the latest one does.
#[cold]
pub unsafe fn align_snapshots_with_wait(snapshots: &[pg_sys::Snapshot], wait_lsn: Lsn) {
    // The node may not have applied the changes at or below `wait_lsn` yet.
    snapshot::fetch_newest_lsn();
    let first_version = FIRST_SNAPSHOT_VERSION.get();
    if get_state().get_visible_version() == first_version {
        return;
    }
    let wait_version = store::run_separately(|storage| store::read_head(storage, wait_lsn)).version;
    if wait_version != first_version && wait_version != align_snapshots(snapshots).version {
        Report::new("40001", SCHEMA_CHANGE_MESSAGE).raise();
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
