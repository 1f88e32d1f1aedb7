//! Sequences under `waterline.read_lsn`. The current state is at or past every value that the position's rows use, unless
//! the sequence was set or restarted since. The state of the position then comes from the bucket's manifest.

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_types::SequenceId;
use waterline_types::record::SequenceState;

use super::{has_privilege, page};
use crate::pg::error::Report;
use crate::pg::{ffi, settings};
use crate::transaction::past;

/// Must follow `refresh_page`. Returns `None` if the page serves for the position.
unsafe fn find_replaced_state(sequence: pg_sys::Relation) -> Option<SequenceState> {
    let lsn = settings::get_read_lsn().filter(|_| super::is_shared(sequence))?;
    page::find_replaced_state(SequenceId(past::find_storage_at((*sequence).rd_id, lsn)?.0), lsn)
}

/// A scan reads the page, which all sessions share.
pub(super) unsafe fn check_scan(sequence: pg_sys::Relation) {
    if let Some((lsn, _)) = settings::get_read_lsn().zip(find_replaced_state(sequence)) {
        let name = ffi::get_relation_name(sequence).to_string_lossy();
        Report::new(
            "72000",
            format!("cannot read relation \"{name}\" at LSN {lsn}: the sequence was set or altered later"),
        )
        .with_hint("pg_sequences and pg_get_sequence_data show its state at that position.")
        .raise();
    }
}

/// Returns the result of `call`, to `pg_sequence_last_value` or `pg_get_sequence_data`, unless the built-in function has it.
pub(super) unsafe fn try_inspect_state(
    function_oid: u32,
    call: FunctionCallInfo,
    sequence: pg_sys::Relation,
) -> Option<Datum> {
    let state = find_replaced_state(sequence)?;
    if function_oid == pg_sys::F_PG_SEQUENCE_LAST_VALUE {
        has_privilege(sequence, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE).then_some(())?;
        (*call).isnull = !state.is_called;
        return Some(state.last_value.into());
    }
    has_privilege(sequence, pg_sys::ACL_SELECT).then_some(())?;
    let mut descriptor = std::ptr::null_mut();
    pg_sys::get_call_result_type(call, std::ptr::null_mut(), &mut descriptor);
    let values = [Datum::from(state.last_value), Datum::from(state.is_called)];
    let tuple = pg_sys::heap_form_tuple(pg_sys::BlessTupleDesc(descriptor), values.as_ptr(), [false; 2].as_ptr());
    Some(pg_sys::HeapTupleHeaderGetDatum((*tuple).t_data))
}
