//! Parallel queries.
//!
//! A worker has a storage transaction of its own, which reads at the leader's position. PostgreSQL copies settings to
//! its workers, so a hidden one carries that position. A query whose transaction has anything that workers cannot see
//! runs its plan without them.

use std::ffi::{CStr, CString};

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};
use waterline_types::Lsn;

use crate::pg::settings;
use crate::transaction::{self, snapshot};

const POSITION_SETTING: &CStr = c"waterline.parallel_lsn";

static POSITION_TEXT: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));

pub fn define_settings() {
    GucRegistry::define_string_guc(
        POSITION_SETTING,
        c"Log position of the running parallel query.",
        c"It is set for the duration of each such query.",
        &POSITION_TEXT,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL | GucFlags::DISALLOW_IN_FILE,
    );
}

#[inline]
pub unsafe fn is_worker() -> bool {
    pg_sys::ParallelWorkerNumber >= 0
}

/// Returns the position of every snapshot while a parallel query runs. Those that PostgreSQL restores from shared
/// memory, in the leader too, have no number.
#[inline]
pub unsafe fn get_position() -> Option<Lsn> {
    // `IsInParallelMode` raises no error, so this spares every other query the cost of a guarded call.
    unsafe extern "C" {
        fn IsInParallelMode() -> bool;
    }
    IsInParallelMode().then(|| POSITION_TEXT.get()?.to_str().ok()?.parse().ok().map(Lsn))?
}

/// Calls `run`, which executes `query`.
#[inline]
pub unsafe fn run_with_position(query: *mut pg_sys::QueryDesc, run: impl FnOnce()) {
    if !(*(*query).plannedstmt).parallelModeNeeded || (*query).already_executed || is_worker() {
        return run();
    }
    let lsn = snapshot::resolve((*query).snapshot).lsn;
    // A transaction with an id may have changed the catalog, which workers would see without its storage. Under
    // `waterline.read_lsn`, a function that resets that setting needs the current position, which workers lack.
    let lsn = transaction::with(|transaction| Ok(transaction.get_shareable_lsn(lsn))).filter(|_| {
        pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId && settings::get_read_lsn().is_none()
    });
    let Some(lsn) = lsn else {
        // The executor starts workers only in the first run of a query.
        (*query).already_executed = true;
        return run();
    };
    settings::run_with_lsn(POSITION_SETTING, Some(lsn), run);
}
