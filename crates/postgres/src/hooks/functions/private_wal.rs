//! Refuses the functions that write to PostgreSQL's WAL or manage its consumers, unless `replication` replaces them.
//!
//! That WAL belongs to one compute node, has no stored rows, and is discarded at each start. Functions that only describe
//! the node's own files and counters, compute with their arguments, or fail on any primary are unchanged.

use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::error::{OrRaise, raise_unsupported};
use crate::transaction::catalog::to_string;

/// The C symbols of the functions that each replacement refuses.
const REFUSED_FUNCTIONS: [(BuiltinFunction, &[&CStr]); 2] = [
    (refuse_backup, &[c"pg_backup_start", c"pg_backup_stop", c"pg_create_restore_point", c"pg_switch_wal"]),
    (
        refuse_replication,
        &[
            c"pg_copy_logical_replication_slot_a",
            c"pg_copy_logical_replication_slot_b",
            c"pg_copy_logical_replication_slot_c",
            c"pg_copy_physical_replication_slot_a",
            c"pg_copy_physical_replication_slot_b",
            c"pg_create_physical_replication_slot",
            c"pg_log_standby_snapshot",
            c"pg_logical_slot_get_changes",
            c"pg_logical_slot_peek_changes",
            c"pg_replication_origin_advance",
            c"pg_replication_origin_create",
            c"pg_replication_origin_drop",
            c"pg_replication_origin_progress",
            c"pg_replication_origin_session_progress",
            c"pg_replication_origin_session_reset",
            c"pg_replication_origin_session_setup",
            c"pg_replication_origin_xact_reset",
            c"pg_replication_origin_xact_setup",
            c"pg_sync_replication_slots",
        ],
    ),
];

pub fn install_hooks() {
    for (replacement, symbols) in REFUSED_FUNCTIONS {
        for symbol in symbols {
            // SAFETY: the function only compares `symbol` with the names in the built-in function table.
            let oid = unsafe { pg_sys::fmgr_internal_function(symbol.as_ptr()) };
            replace_function(oid.into(), symbol, replacement).or_raise();
        }
    }
}

unsafe fn refuse_call(call: FunctionCallInfo, hint: &str) -> ! {
    raise_unsupported(format_args!("the function {}", to_string(pg_sys::get_func_name((*(*call).flinfo).fn_oid))), hint)
}

#[pg_guard]
unsafe extern "C-unwind" fn refuse_backup(call: FunctionCallInfo) -> Datum {
    refuse_call(call, "A compute node's WAL and files hold no stored rows. Use waterline pin create, or pg_dump.")
}

#[pg_guard]
unsafe extern "C-unwind" fn refuse_replication(call: FunctionCallInfo) -> Datum {
    refuse_call(
        call,
        "A compute node's WAL has no consumers. Create a logical slot with pgoutput, whose output is binary.",
    )
}
