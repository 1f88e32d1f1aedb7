//! Begins the transaction block whose BEGIN the gateway has answered.

use pgrx::pg_sys;
use waterline_ipc::dispatch::{DeferredBegin, IsolationLevel};

use crate::pg::{ffi, settings};
use crate::session::POSTGRES_EPOCH_MICROSECONDS;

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
    let format_flag = |flag| if flag { c"on" } else { c"off" };
    let format_level = |level| match level {
        IsolationLevel::ReadUncommitted => c"read uncommitted",
        IsolationLevel::ReadCommitted => c"read committed",
        IsolationLevel::RepeatableRead => c"repeatable read",
        IsolationLevel::Serializable => c"serializable",
    };
    let modes = [
        (c"transaction_isolation", begin.modes.isolation_level.map(format_level)),
        (c"transaction_read_only", begin.modes.is_read_only.map(format_flag)),
        (c"transaction_deferrable", begin.modes.is_deferrable.map(format_flag)),
    ];
    for (name, value) in modes.into_iter().filter_map(|(name, value)| Some((name.as_ptr(), value?.as_ptr()))) {
        pg_sys::SetConfigOption(name, value, pg_sys::GucContext::PGC_USERSET, pg_sys::GucSource::PGC_S_SESSION);
    }
    pg_sys::CommitTransactionCommand();
    if begin.is_aborted {
        pg_sys::AbortCurrentTransaction();
    }
}
