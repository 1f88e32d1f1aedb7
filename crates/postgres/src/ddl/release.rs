//! Follows the release of PostgreSQL's own locks. The callback runs for every resource owner, so a backend registers it
//! only when it first needs it.

use std::cell::Cell;
use std::ffi::c_void;

use pgrx::{pg_guard, pg_sys};
use waterline_types::Lsn;

use crate::ddl::locks::advisory;
use crate::ddl::{peers, publish};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::progress;

static IS_REGISTERED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn register_callback() {
    if !IS_REGISTERED.replace(true) {
        // SAFETY: the callback is a static function without an argument.
        unsafe { pg_sys::RegisterResourceReleaseCallback(Some(observe_release), std::ptr::null_mut()) };
    }
}

/// Makes `version` and `lsn` part of the local catalog if the current transaction commits.
pub fn advance_at_commit(version: u64, lsn: Lsn) {
    register_callback();
    progress::set_pending_advance(version, lsn);
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_release(
    phase: pg_sys::ResourceReleasePhase::Type,
    is_commit: bool,
    is_top_level: bool,
    _argument: *mut c_void,
) {
    if phase != pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS {
        return;
    }
    match (is_commit, is_top_level) {
        (true, false) => return,
        (true, true) => {
            progress::mark_visible_after_commit();
            publish::finish_commit();
        }
        (false, false) => peers::release_unheld_locks(),
        (false, true) => {}
    }
    advisory::release_unheld_locks();
}
