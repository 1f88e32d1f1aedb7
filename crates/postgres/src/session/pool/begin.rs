//! Begins PostgreSQL's transaction for a block that has had no backend.

use std::ffi::CStr;

use pgrx::pg_sys;
use waterline_ipc::dispatch::{DeferredBegin, IsolationLevel, TransactionModes};

use super::settings::find_parameter;
use crate::pg::{ffi, settings};
use crate::session::POSTGRES_EPOCH_MICROSECONDS;

const ISOLATION_PARAMETER: &CStr = c"transaction_isolation";
const READ_ONLY_PARAMETER: &CStr = c"transaction_read_only";
const DEFERRABLE_PARAMETER: &CStr = c"transaction_deferrable";
/// In the order of PostgreSQL's values.
const ISOLATION_LEVELS: [(IsolationLevel, &CStr); 4] = [
    (IsolationLevel::ReadUncommitted, c"read uncommitted"),
    (IsolationLevel::ReadCommitted, c"read committed"),
    (IsolationLevel::RepeatableRead, c"repeatable read"),
    (IsolationLevel::Serializable, c"serializable"),
];

/// Returns false if BEGIN would start a timer or might be logged.
pub unsafe fn can_defer_begin() -> bool {
    settings::is_deferred_begin_enabled()
        && pg_sys::TransactionTimeout == 0
        && pg_sys::log_statement != pg_sys::LogStmtLevel::LOGSTMT_ALL as i32
        && pg_sys::log_min_duration_statement != 0
        && !pg_sys::log_duration
        && pg_sys::log_xact_sample_rate == 0.0
}

pub unsafe fn begin_block(begin: DeferredBegin) {
    let _switch = ffi::ContextSwitch::new(pg_sys::CurrentMemoryContext);
    // A transaction takes its start time from the current statement, and only this function can set that.
    let start_time = begin.start_time - POSTGRES_EPOCH_MICROSECONDS;
    pg_sys::SetParallelStartTimestamps(start_time, start_time);
    pg_sys::StartTransactionCommand();
    pg_sys::BeginTransactionBlock();
    let TransactionModes { isolation_level, is_read_only, is_deferrable } = begin.initial_modes;
    // As for AND CHAIN. The next transaction starts from the defaults again.
    pg_sys::XactIsoLevel = isolation_level.map_or(pg_sys::XactIsoLevel, |level| level as i32);
    pg_sys::XactReadOnly = is_read_only.unwrap_or(pg_sys::XactReadOnly);
    pg_sys::XactDeferrable = is_deferrable.unwrap_or(pg_sys::XactDeferrable);
    // As for BEGIN, an abort undoes these.
    let TransactionModes { isolation_level, is_read_only, is_deferrable } = begin.modes;
    if let Some(level) = isolation_level.filter(|&level| level as i32 != pg_sys::XactIsoLevel) {
        set_mode(ISOLATION_PARAMETER, ISOLATION_LEVELS[level as usize].1);
    }
    let flags = [
        (READ_ONLY_PARAMETER, is_read_only.filter(|&value| value != pg_sys::XactReadOnly)),
        (DEFERRABLE_PARAMETER, is_deferrable.filter(|&value| value != pg_sys::XactDeferrable)),
    ];
    for (name, value) in flags {
        value.into_iter().for_each(|value| set_mode(name, if value { c"on" } else { c"off" }));
    }
    pg_sys::CommitTransactionCommand();
    if begin.is_aborted {
        pg_sys::AbortCurrentTransaction();
    }
}

unsafe fn set_mode(name: &CStr, value: &CStr) {
    let (context, source) = (pg_sys::GucContext::PGC_USERSET, pg_sys::GucSource::PGC_S_SESSION);
    let action = pg_sys::GucAction::GUC_ACTION_LOCAL;
    pg_sys::set_config_option(name.as_ptr(), value.as_ptr(), context, source, action, true, 0, false);
}

/// Returns the value that the abort of the transaction restores, if the transaction has assigned the parameter `name`.
unsafe fn find_initial_value(name: &CStr) -> Option<pg_sys::config_var_val> {
    let changes = std::iter::successors((*find_parameter(name)).stack.as_ref(), |change| change.prev.as_ref());
    changes.last().map(|change| change.prior.val)
}

/// Returns what `begin_block` needs to begin the current block again.
pub unsafe fn describe_block() -> DeferredBegin {
    let initial_level = find_initial_value(ISOLATION_PARAMETER).map_or(pg_sys::XactIsoLevel, |value| value.enumval);
    let get_initial_flag = |name, current| Some(find_initial_value(name).map_or(current, |value| value.boolval));
    DeferredBegin {
        start_time: pg_sys::GetCurrentTransactionStartTimestamp() + POSTGRES_EPOCH_MICROSECONDS,
        is_aborted: false,
        initial_modes: TransactionModes {
            isolation_level: Some(ISOLATION_LEVELS[initial_level as usize].0),
            is_read_only: get_initial_flag(READ_ONLY_PARAMETER, pg_sys::XactReadOnly),
            is_deferrable: get_initial_flag(DEFERRABLE_PARAMETER, pg_sys::XactDeferrable),
        },
        modes: TransactionModes {
            isolation_level: Some(ISOLATION_LEVELS[pg_sys::XactIsoLevel as usize].0),
            is_read_only: Some(pg_sys::XactReadOnly),
            is_deferrable: Some(pg_sys::XactDeferrable),
        },
    }
}
