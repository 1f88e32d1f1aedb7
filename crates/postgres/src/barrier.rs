//! The barriers at which a statement completes the work that it has deferred.
//!
//! **Invariant.** No snapshot includes a commit that follows an observable wait of its statement. `prepare_wait` must
//! precede each wait, except those that get their position while they last: for the row locks and insert checks of the
//! storage transaction, and for PostgreSQL's table locks (`waits::table_waits`).

use std::cell::Cell;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use crate::builtin::{BuiltinFunction, replace_function};
use crate::error::OrRaise;
use crate::local::BackendLocal;
use crate::waits::epochs;
use crate::{ffi, snapshot, speculation, transaction};

static ORIGINAL_SLEEP: BackendLocal<Cell<Option<BuiltinFunction>>> = BackendLocal::new(Cell::new(None));

pub fn install_hooks() {
    ORIGINAL_SLEEP.set(Some(replace_function(pg_sys::F_PG_SLEEP, c"pg_sleep", call_sleep).or_raise()));
}

/// Validates the speculation and runs the pending insert checks, or raises the error of either.
#[inline]
pub fn prepare_side_effect() {
    speculation::validate();
    transaction::check_inserts();
}

/// Like `prepare_side_effect`, and raises the wait epoch: the snapshots taken so far read at the current position.
pub unsafe fn prepare_wait() {
    prepare_side_effect();
    if snapshot::defers_positions() {
        epochs::record_wait(snapshot::get_current_lsn());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn call_sleep(call: FunctionCallInfo) -> Datum {
    prepare_wait();
    let original = ORIGINAL_SLEEP.get().expect("the postmaster has replaced pg_sleep");
    ffi::call_guarded!(original(call))
}
