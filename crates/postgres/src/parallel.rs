//! Parallel queries.
//!
//! A worker has a storage transaction of its own, which reads at the leader's position. PostgreSQL copies settings to
//! its workers, so a hidden one carries that position. A query whose transaction has anything that workers cannot see
//! runs its plan without them.

use std::ffi::{CStr, CString};

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};
use waterline_types::Lsn;

use crate::{snapshot, transaction};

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
    // A transaction with an id may have changed the catalog, which workers would see without its storage.
    let lsn = transaction::with(|transaction| Ok(transaction.get_shareable_lsn(lsn)))
        .filter(|_| pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId);
    let Some(lsn) = lsn else {
        // The executor starts workers only in the first run of a query.
        (*query).already_executed = true;
        return run();
    };
    let text = CString::new(lsn.0.to_string()).expect("digits are not zero bytes");
    // After an error, the end of the transaction or subtransaction restores the setting.
    let nesting_level = pg_sys::NewGUCNestLevel();
    pg_sys::set_config_option(
        POSITION_SETTING.as_ptr(),
        text.as_ptr(),
        pg_sys::GucContext::PGC_SUSET,
        pg_sys::GucSource::PGC_S_SESSION,
        pg_sys::GucAction::GUC_ACTION_SAVE,
        true,
        0,
        false,
    );
    run();
    pg_sys::AtEOXact_GUC(true, nesting_level);
}
