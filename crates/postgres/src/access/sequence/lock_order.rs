//! Makes the clock functions ascend in the order in which transactions get a row lock.
//!
//! A speculation may not have its locks yet, so it is validated before it reads the clock.

use std::cell::Cell;
use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use crate::pg::builtin::BuiltinFunction;
use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::waits::queue_waits;
use crate::transaction::{self, speculation};

pub const CLOCK_FUNCTIONS: [(u32, &CStr, BuiltinFunction); 4] = [
    (pg_sys::F_CLOCK_TIMESTAMP, c"clock_timestamp", read_clock::<{ pg_sys::F_CLOCK_TIMESTAMP }>),
    (pg_sys::F_TIMEOFDAY, c"timeofday", read_clock::<{ pg_sys::F_TIMEOFDAY }>),
    (pg_sys::F_UUIDV7_, c"uuidv7", read_clock::<{ pg_sys::F_UUIDV7_ }>),
    (pg_sys::F_UUIDV7_INTERVAL, c"uuidv7_interval", read_clock::<{ pg_sys::F_UUIDV7_INTERVAL }>),
];

/// A transaction, with its count of rows locked by a FOR KEY SHARE clause.
static KEY_SHARE_COUNT: BackendLocal<Cell<(pg_sys::LocalTransactionId, u64)>> = BackendLocal::new(Cell::new((0, 0)));

#[inline]
unsafe fn get_key_share_count() -> u64 {
    let (transaction_id, count) = KEY_SHARE_COUNT.get();
    if transaction_id == (*pg_sys::MyProc).vxid.lxid { count } else { 0 }
}

/// Must be called for each row that a FOR KEY SHARE clause locks.
pub unsafe fn record_key_share_lock() {
    KEY_SHARE_COUNT.set(((*pg_sys::MyProc).vxid.lxid, get_key_share_count() + 1));
}

/// Counts the row locks of the transaction, except those of foreign key checks.
#[inline]
pub unsafe fn get_row_lock_count() -> u64 {
    transaction::with_active(|transaction| transaction.get_row_lock_count()).unwrap_or(0) + get_key_share_count()
}

/// Owns nothing that needs dropping, so an error may jump over it.
unsafe extern "C-unwind" fn read_clock<const OID: u32>(call: FunctionCallInfo) -> Datum {
    call_after_locks(OID, call)
}

#[pg_guard]
unsafe extern "C-unwind" fn call_after_locks(oid: u32, call: FunctionCallInfo) -> Datum {
    if speculation::is_reading_cache() && get_row_lock_count() > 0 {
        prepare_side_effect(SideEffect::Unrepeatable);
    }
    queue_waits::end_replay();
    super::call_original(oid, call)
}
