//! Gives a statement the cancel request and the part of `statement_timeout` that came before PostgreSQL began it.
//!
//! PostgreSQL discards a SIGINT until it has read a message, and starts the timer only then. By that time the statement may have
//! waited in the gateway, for the catalog lease, or for an earlier attempt.

use std::cell::Cell;
use std::ffi::c_int;

use pgrx::pg_sys::{self, NodeTag};
use waterline_client::gateway::get_monotonic_ns;

use crate::error::Report;
use crate::local::BackendLocal;
use crate::transaction;

/// In PostgreSQL's `TimeoutId`.
const LOCK_TIMEOUT: c_int = 2;
pub const STATEMENT_TIMEOUT: c_int = 3;
pub const IDLE_IN_TRANSACTION_TIMEOUT: c_int = 7;
const TRANSACTION_TIMEOUT: c_int = 8;
const IDLE_SESSION_TIMEOUT: c_int = 9;
const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

unsafe extern "C" {
    // These raise no error, and so need no guard.
    pub fn disable_timeout(id: c_int, keeps_indicator: bool);
    pub fn enable_timeout_at(id: c_int, time: pg_sys::TimestampTz);
    pub fn enable_timeout_after(id: c_int, delay_ms: c_int);
    fn get_timeout_active(id: c_int) -> bool;
    fn get_timeout_finish_time(id: c_int) -> pg_sys::TimestampTz;
    fn get_timeout_indicator(id: c_int, resets_indicator: bool) -> bool;
}

/// When the next statement arrived, if it is the first of its batch or of a stream's new messages.
static ARRIVAL_TIME_NS: BackendLocal<Cell<Option<u64>>> = BackendLocal::new(Cell::new(None));

pub fn record_arrival(time_ns: u64) {
    ARRIVAL_TIME_NS.set(Some(time_ns));
}

/// Returns whether the client has sent a cancel request since the batch began, or since the last call.
pub fn take_cancel_request() -> bool {
    super::or_exit(transaction::with_connection(|connection| Ok(connection.take_cancel_request())))
}

/// Returns the milliseconds that `statement_timeout` leaves to the next statement, if it is set.
unsafe fn get_remaining_ms() -> Option<i64> {
    let arrival_time_ns = ARRIVAL_TIME_NS.get().filter(|_| pg_sys::StatementTimeout > 0)?;
    let elapsed_ms = get_monotonic_ns().saturating_sub(arrival_time_ns) / NANOSECONDS_PER_MILLISECOND;
    Some(i64::from(pg_sys::StatementTimeout) - elapsed_ms as i64)
}

/// Raises the error of a cancel request that PostgreSQL may have discarded.
pub unsafe fn check_cancel_request() {
    if take_cancel_request() {
        (pg_sys::QueryCancelPending, pg_sys::InterruptPending) = (1, 1);
        pg_sys::ProcessInterrupts();
    }
}

/// Returns whether the next statement will fail at its start, if it is a query.
pub unsafe fn is_statement_interrupted() -> bool {
    let has_cancel_request = || transaction::with_connection(|connection| Ok(connection.has_cancel_request()));
    ARRIVAL_TIME_NS.get().is_some()
        && (is_exiting()
            || get_remaining_ms().is_some_and(|remaining_ms| remaining_ms <= 0)
            || super::or_exit(has_cancel_request()))
}

/// Must run before each statement, and before any wait of it for storage. `utility_statement` is null for any other.
#[inline]
pub unsafe fn check_statement_start(utility_statement: *const pg_sys::Node) {
    if ARRIVAL_TIME_NS.get().is_none() {
        return;
    }
    match utility_statement.as_ref().map(|utility| utility.type_) {
        // In PostgreSQL these wait for nothing, and clients send statements behind them that rely on their success.
        Some(NodeTag::T_TransactionStmt | NodeTag::T_DiscardStmt) => {}
        // The statement may change the timeout.
        Some(NodeTag::T_VariableSetStmt) => record_arrival(get_monotonic_ns()),
        _ => {
            let remaining_ms = get_remaining_ms().filter(|_| get_timeout_active(STATEMENT_TIMEOUT));
            ARRIVAL_TIME_NS.set(None);
            check_cancel_request();
            match remaining_ms {
                Some(..=0) => Report::new("57014", "canceling statement due to statement timeout").raise(),
                Some(remaining_ms) if remaining_ms < pg_sys::StatementTimeout.into() => {
                    let time = pg_sys::GetCurrentTimestamp() + remaining_ms * 1000;
                    enable_timeout_at(STATEMENT_TIMEOUT, time.min(get_timeout_finish_time(STATEMENT_TIMEOUT)));
                }
                _ => {}
            }
        }
    }
}

/// Must run after each batch. PostgreSQL would report a timeout that followed the batch's last check for interrupts to the
/// client of the next one.
pub unsafe fn clear_timeouts() {
    get_timeout_indicator(LOCK_TIMEOUT, true);
    get_timeout_indicator(STATEMENT_TIMEOUT, true);
    // The gateway times the session. This timer would end a backend that other sessions use.
    if pg_sys::IdleSessionTimeout > 0 {
        disable_timeout(IDLE_SESSION_TIMEOUT, false);
        pg_sys::IdleSessionTimeoutPending = 0;
    }
    if !pg_sys::IsTransactionOrTransactionBlock() {
        for id in [IDLE_IN_TRANSACTION_TIMEOUT, TRANSACTION_TIMEOUT].into_iter().filter(|&id| get_timeout_active(id)) {
            disable_timeout(id, false);
        }
        (pg_sys::IdleInTransactionSessionTimeoutPending, pg_sys::TransactionTimeoutPending) = (0, 0);
    }
}

/// Returns whether PostgreSQL will end the process at its next check for interrupts.
pub unsafe fn is_exiting() -> bool {
    transaction::is_terminating() || (&raw const pg_sys::ClientConnectionLost).read_volatile() != 0
}
