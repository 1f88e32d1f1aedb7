//! Makes generated values ascend in the order in which transactions get a row, table or advisory lock.
//!
//! In PostgreSQL that holds for the clock and for a sequence with CACHE 1. Here a speculation may not have its locks yet,
//! and a node's range may be older than a value that the previous holder took on another node.

use std::cell::RefCell;
use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_types::SequenceId;

use crate::builtin::BuiltinFunction;
use crate::ddl::locks::get_cluster_lock_count;
use crate::local::BackendLocal;
use crate::{speculation, transaction};

pub const CLOCK_FUNCTIONS: [(u32, &CStr, BuiltinFunction); 3] = [
    (pg_sys::F_CLOCK_TIMESTAMP, c"clock_timestamp", read_clock::<{ pg_sys::F_CLOCK_TIMESTAMP }>),
    (pg_sys::F_TIMEOFDAY, c"timeofday", read_clock::<{ pg_sys::F_TIMEOFDAY }>),
    (pg_sys::F_UUIDV7_, c"uuidv7", read_clock::<{ pg_sys::F_UUIDV7_ }>),
];

/// The last time that the current transaction required a new range of a sequence.
struct Renewal {
    transaction_id: pg_sys::LocalTransactionId,
    sequence: SequenceId,
    /// Of row locks, and of the other locks.
    lock_counts: (u64, u64),
    command: pg_sys::CommandId,
}

static RENEWALS: BackendLocal<RefCell<Vec<Renewal>>> = BackendLocal::new(RefCell::new(Vec::new()));

#[inline]
fn get_row_lock_count() -> u64 {
    transaction::with_active(|transaction| transaction.get_row_lock_count()).unwrap_or(0)
}

/// Returns whether the next value of `relation` must come from a range that is requested now. That happens once per
/// command at most, so that a bulk upsert does not wait for the log at each row.
#[inline]
pub unsafe fn needs_new_range(relation: pg_sys::Relation) -> bool {
    let lock_counts = (get_row_lock_count(), get_cluster_lock_count());
    if lock_counts == (0, 0) || super::get_definition(relation).1 > 1 {
        return false;
    }
    let (transaction_id, sequence) = ((*pg_sys::MyProc).vxid.lxid, super::get_sequence_id(relation));
    let command = pg_sys::GetCurrentCommandId(false);
    let mut renewals = RENEWALS.borrow_mut();
    renewals.retain(|last| {
        last.transaction_id == transaction_id
            && (last.sequence != sequence || last.lock_counts == lock_counts || last.command == command)
    });
    let is_due = renewals.iter().all(|last| last.sequence != sequence);
    if is_due {
        renewals.push(Renewal { transaction_id, sequence, lock_counts, command });
    }
    is_due
}

/// Also ends the speculation, because another attempt could not reuse the value. After a hand-over that would fail it, and
/// the previous holder has already taken its values.
pub fn take_deferred_locks() {
    if transaction::with_active(|transaction| transaction.is_dependent()) != Some(true) {
        speculation::validate();
    }
}

/// Owns nothing that needs dropping, so an error may jump over it.
unsafe extern "C-unwind" fn read_clock<const OID: u32>(call: FunctionCallInfo) -> Datum {
    call_after_locks(OID, call)
}

#[pg_guard]
unsafe extern "C-unwind" fn call_after_locks(oid: u32, call: FunctionCallInfo) -> Datum {
    if speculation::is_reading_cache() && get_row_lock_count() > 0 {
        speculation::validate();
    }
    super::call_original(oid, call)
}
