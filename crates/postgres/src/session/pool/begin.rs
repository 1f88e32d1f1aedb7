//! Begins PostgreSQL's transaction for a block that has had no backend.

use pgrx::pg_sys;
use waterline_ipc::dispatch::{DeferredBegin, IsolationLevel, TransactionModes};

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
    let TransactionModes { isolation_level, is_read_only, is_deferrable } = begin.modes;
    // As for AND CHAIN. The next transaction starts from the defaults again.
    pg_sys::XactIsoLevel = isolation_level.map_or(pg_sys::XactIsoLevel, |level| level as i32);
    pg_sys::XactReadOnly = is_read_only.unwrap_or(pg_sys::XactReadOnly);
    pg_sys::XactDeferrable = is_deferrable.unwrap_or(pg_sys::XactDeferrable);
    pg_sys::CommitTransactionCommand();
    if begin.is_aborted {
        pg_sys::AbortCurrentTransaction();
    }
}

/// Returns what `begin_block` needs to begin the current block again.
pub unsafe fn describe_block() -> DeferredBegin {
    use IsolationLevel::{ReadCommitted, ReadUncommitted, RepeatableRead, Serializable};
    let levels = [ReadUncommitted, ReadCommitted, RepeatableRead, Serializable];
    DeferredBegin {
        start_time: pg_sys::GetCurrentTransactionStartTimestamp() + POSTGRES_EPOCH_MICROSECONDS,
        is_aborted: false,
        modes: TransactionModes {
            isolation_level: Some(levels[pg_sys::XactIsoLevel as usize]),
            is_read_only: Some(pg_sys::XactReadOnly),
            is_deferrable: Some(pg_sys::XactDeferrable),
        },
    }
}
