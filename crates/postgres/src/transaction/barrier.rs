//! The two barriers at which a statement completes the work that it has deferred.
//!
//! A statement defers the duplicate checks of its inserts, the validation of its speculation and the request for its position.
//!
//! **Invariant.** Nobody can observe that deferral:
//!
//! - No side effect follows an insert that PostgreSQL would have rejected or blocked, and none that cannot be repeated happens
//!   in an attempt that may be discarded. `prepare_side_effect` must precede each.
//! - No snapshot includes a commit that follows an observable wait of its statement. `prepare_wait` must precede each wait,
//!   except those that get their position while they last: for the row locks and insert checks of the storage transaction,
//!   for table locks (`waits::table_waits`), and in the gateway (`waits::queue_waits`).
//!
//! Storage requests need no barrier, because `Transaction::prepare_access` orders them itself.

use std::cell::Cell;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::error::OrRaise;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::waits::epochs;
use crate::transaction::{self, snapshot, speculation};

static ORIGINAL_SLEEP: BackendLocal<Cell<Option<BuiltinFunction>>> = BackendLocal::new(Cell::new(None));

pub fn install_hooks() {
    ORIGINAL_SLEEP.set(Some(replace_function(pg_sys::F_PG_SLEEP, c"pg_sleep", call_sleep).or_raise()));
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SideEffect {
    /// Must follow the checks of earlier inserts, as a trigger's call or an error does. Another attempt may repeat it.
    Ordered,
    /// Rules out another attempt, and may precede those checks. It thereby saves their request.
    Unrepeatable,
    /// Both ordered and unrepeatable. This is always correct.
    Permanent,
}

/// Validates the speculation and runs the pending insert checks, as far as `effect` requires, or raises the error of either.
#[inline]
pub fn prepare_side_effect(effect: SideEffect) {
    if effect != SideEffect::Ordered {
        speculation::validate();
    }
    if effect != SideEffect::Unrepeatable {
        transaction::check_inserts();
    }
}

/// Prepares a permanent side effect, and raises the wait epoch: the snapshots taken so far read at the current position.
pub unsafe fn prepare_wait() {
    prepare_side_effect(SideEffect::Permanent);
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
