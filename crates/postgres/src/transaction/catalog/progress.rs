//! Waits for the local catalog to catch up, and records when it has.

use std::cell::Cell;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pgrx::pg_sys;
use waterline_types::Lsn;

use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::shared::{SharedState, get_progress_variable, get_state};
use crate::transaction::waits::local_waits::get_blocking_pids;

const POLL_INTERVAL_MS: i64 = 20;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

/// The history version and position that the current transaction's commit makes part of the local catalog.
static PENDING_ADVANCE: BackendLocal<Cell<Option<(u64, Lsn)>>> = BackendLocal::new(Cell::new(None));

/// The caller must arrange the call of `mark_visible_after_commit`.
pub fn set_pending_advance(version: u64, lsn: Lsn) {
    get_state().committing_version.fetch_max(version, Ordering::SeqCst);
    PENDING_ADVANCE.set(Some((version, lsn)));
}

pub fn is_advancing() -> bool {
    PENDING_ADVANCE.get().is_some()
}

pub fn end_transaction(is_committed: bool) {
    match PENDING_ADVANCE.get() {
        Some((version, lsn)) if is_committed => get_state().advance(version, lsn),
        _ => PENDING_ADVANCE.set(None),
    }
}

/// Runs after the commit has sent its cache invalidations.
pub unsafe fn mark_visible_after_commit() {
    if !pg_sys::IsTransactionState()
        && let Some((version, lsn)) = PENDING_ADVANCE.take()
    {
        get_state().mark_visible(version, lsn);
    }
}

/// Waits until the local catalog includes every change at or below `schema_lsn`.
#[inline]
pub unsafe fn wait_for_schema(schema_lsn: Lsn) {
    let is_current = |state: &SharedState| state.visible_schema_lsn.load(Ordering::Acquire) >= schema_lsn.0;
    if !is_current(get_state()) {
        wait_until(is_current);
    }
}

pub unsafe fn wait_for_version(version: u64) {
    get_state().awaited_version.fetch_max(version, Ordering::SeqCst);
    wait_until(|state| state.get_visible_version() >= version);
    pg_sys::AcceptInvalidationMessages();
}

pub unsafe fn is_blocking_applier() -> bool {
    let applier_pid = get_state().applier_pid.load(Ordering::SeqCst);
    applier_pid != 0 && get_blocking_pids(applier_pid).contains(&{ pg_sys::MyProcPid })
}

/// Fails with 40001 if a missing change conflicts with the current transaction, which then relied on a stale schema.
#[cold]
pub(super) unsafe fn wait_until(is_done: impl Fn(&SharedState) -> bool) {
    let (state, start_time) = (get_state(), Instant::now());
    while !is_done(state) {
        state.wake_launcher();
        if !pg_sys::ConditionVariableTimedSleep(get_progress_variable(), POLL_INTERVAL_MS, pg_sys::PG_WAIT_EXTENSION) {
            continue;
        }
        if is_blocking_applier() && !is_done(state) {
            Report::new("40001", "could not serialize access due to a schema change on another compute node").raise();
        }
        if start_time.elapsed() > CATCH_UP_TIMEOUT {
            Report::new("57P03", format!("the catalog of this compute node did not catch up in {CATCH_UP_TIMEOUT:?}"))
                .with_hint("`waterline status` shows the cause.")
                .raise();
        }
    }
    pg_sys::ConditionVariableCancelSleep();
}

/// Returns the position up to which the local catalog includes every change.
#[inline]
pub fn get_schema_lsn() -> Lsn {
    Lsn(get_state().schema_lsn.load(Ordering::Acquire))
}
