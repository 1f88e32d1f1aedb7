//! Makes the transaction ids that SQL sees unique across nodes and restarts, as audit triggers expect.
//!
//! An id is the local one, plus a prefix that identifies this start of this node. Ids of different nodes have no
//! meaningful order, and a snapshot of local ids says nothing about stored rows, so taking one is refused.

use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::error::{OrRaise, raise_unsupported};
use crate::transaction;
use crate::transaction::catalog::object_ids::get_first_lease_number;

const LOCAL_ID_BITS: u32 = 40;

pub fn install_hooks() {
    let replacements: [([u32; 2], &CStr, BuiltinFunction); 4] = [
        ([pg_sys::F_PG_CURRENT_XACT_ID, pg_sys::F_TXID_CURRENT], c"pg_current_xact_id", get_current_id),
        (
            [pg_sys::F_PG_CURRENT_XACT_ID_IF_ASSIGNED, pg_sys::F_TXID_CURRENT_IF_ASSIGNED],
            c"pg_current_xact_id_if_assigned",
            get_id_if_assigned,
        ),
        ([pg_sys::F_PG_XACT_STATUS, pg_sys::F_TXID_STATUS], c"pg_xact_status", get_status),
        ([pg_sys::F_PG_CURRENT_SNAPSHOT, pg_sys::F_TXID_CURRENT_SNAPSHOT], c"pg_current_snapshot", refuse_snapshot),
    ];
    for (oids, name, replacement) in replacements {
        oids.into_iter().for_each(|oid| _ = replace_function(oid, name, replacement).or_raise());
    }
}

fn get_prefix() -> u64 {
    u64::from(get_first_lease_number()) << LOCAL_ID_BITS
}

#[pg_guard]
unsafe extern "C-unwind" fn get_current_id(_call: FunctionCallInfo) -> Datum {
    (get_prefix() + pg_sys::GetTopFullTransactionId().value).into()
}

/// A write to a stored table assigns no local id, but callers use this function to detect writes.
#[pg_guard]
unsafe extern "C-unwind" fn get_id_if_assigned(call: FunctionCallInfo) -> Datum {
    (*call).isnull = pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId
        && transaction::with_active(|transaction| transaction.has_data_changes()) != Some(true);
    if (*call).isnull { Datum::null() } else { get_current_id(call) }
}

#[pg_guard]
unsafe extern "C-unwind" fn get_status(call: FunctionCallInfo) -> Datum {
    let argument = &mut (*call).args.as_mut_slice(1)[0].value;
    let (id, local_id) = (*argument, argument.value() as u64 ^ get_prefix());
    if local_id >> LOCAL_ID_BITS != 0 {
        raise_unsupported(
            "the status of a transaction from another compute node, or from before a restart,",
            "Read a row that the transaction wrote.",
        );
    }
    *argument = local_id.into();
    let status = pg_sys::pg_xact_status(call);
    (*call).args.as_mut_slice(1)[0].value = id;
    status
}

#[pg_guard]
unsafe extern "C-unwind" fn refuse_snapshot(_call: FunctionCallInfo) -> Datum {
    raise_unsupported(
        "a snapshot of transaction ids",
        "waterline.current_lsn() names a snapshot. Consume a queue table with FOR UPDATE SKIP LOCKED.",
    )
}
