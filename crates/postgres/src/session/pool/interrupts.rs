//! Gives a statement the cancel request and the part of `statement_timeout` that came before PostgreSQL began it.
//!
//! PostgreSQL discards a SIGINT until it has read a message, and starts the timer only then. By that time the statement may have
//! waited in the gateway, for the catalog lease, or for an earlier attempt.

use std::cell::Cell;
use std::ffi::c_int;

use pgrx::pg_sys::{self, NodeTag};
use waterline_ipc::get_monotonic_ns;

use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::state::BATCH;

/// In PostgreSQL's `TimeoutId`.
pub const LOCK_TIMEOUT: c_int = 2;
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
    pub fn get_timeout_indicator(id: c_int, resets_indicator: bool) -> bool;
}

/// How long the next statement has waited, if it is the first of its batch or of a stream's new messages. This excludes the time
/// in which PostgreSQL reads it or runs earlier statements.
static WAIT_DURATION_NS: BackendLocal<Cell<Option<u64>>> = BackendLocal::new(Cell::new(None));
/// The start of a wait that is in progress.
static WAIT_START_NS: BackendLocal<Cell<Option<u64>>> = BackendLocal::new(Cell::new(None));
static IS_TIMEOUT_SHORTENED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn record_arrival(time_ns: u64) {
    WAIT_DURATION_NS.set(Some(get_monotonic_ns().saturating_sub(time_ns)));
}

/// Counts the duration of `wait` against the next statement's timeout.
pub fn measure_wait(wait: impl FnOnce()) {
    WAIT_START_NS.set(Some(get_monotonic_ns()));
    wait();
    WAIT_DURATION_NS.set(get_wait_duration_ns());
    WAIT_START_NS.set(None);
}

fn get_wait_duration_ns() -> Option<u64> {
    let current_wait_ns = WAIT_START_NS.get().map_or(0, |start_ns| get_monotonic_ns().saturating_sub(start_ns));
    Some(WAIT_DURATION_NS.get()? + current_wait_ns)
}

/// Returns whether a statement since the last ReadyForQuery has waited for at least half of its timeout before it began.
pub fn is_timeout_shortened() -> bool {
    IS_TIMEOUT_SHORTENED.get()
}

/// Runs a statement's `wait` for the catalog lease, after PostgreSQL has started its timer. `utility_statement` is null for any other.
pub unsafe fn time_catalog_wait(utility_statement: *const pg_sys::Node, wait: impl FnOnce()) {
    check_statement_start(utility_statement);
    // PostgreSQL's SET does not reach its timeout, and clients rely on that.
    if changes_session_settings(utility_statement) && get_timeout_active(STATEMENT_TIMEOUT) {
        disable_timeout(STATEMENT_TIMEOUT, false);
        wait();
        return enable_timeout_after(STATEMENT_TIMEOUT, pg_sys::StatementTimeout);
    }
    wait();
    if get_timeout_active(STATEMENT_TIMEOUT) {
        let remaining_ms = (get_timeout_finish_time(STATEMENT_TIMEOUT) - pg_sys::GetCurrentTimestamp()) / 1000;
        IS_TIMEOUT_SHORTENED.set(is_timeout_shortened() || 2 * remaining_ms <= pg_sys::StatementTimeout.into());
    } else if get_timeout_indicator(STATEMENT_TIMEOUT, false) {
        IS_TIMEOUT_SHORTENED.set(true);
    }
}

unsafe fn changes_session_settings(utility_statement: *const pg_sys::Node) -> bool {
    match utility_statement.as_ref().map(|utility| utility.type_) {
        Some(NodeTag::T_VariableSetStmt) => !(*utility_statement.cast::<pg_sys::VariableSetStmt>()).is_local,
        tag => tag == Some(NodeTag::T_DiscardStmt),
    }
}

pub fn clear_shortened_timeout() {
    IS_TIMEOUT_SHORTENED.set(false);
}

/// Returns whether the client has sent a cancel request since the batch began, or since the last call.
fn take_cancel_request() -> bool {
    BATCH.is_cancel_retained.set(false);
    super::or_exit(transaction::with_connection(|connection| Ok(connection.take_cancel_request())))
}

fn has_cancel_request() -> bool {
    super::or_exit(transaction::with_connection(|connection| Ok(connection.has_cancel_request())))
}

/// Must run after each wait of a stream for the catalog lease. A request that ended the wait is for the stream's next statement, if
/// the client has sent one, however many Flush messages precede that.
pub fn retain_cancel_request(has_unread_input: impl FnOnce() -> bool) {
    BATCH.is_cancel_retained.set(has_cancel_request() && has_unread_input());
}

/// Discards a request that arrived during an earlier statement of the stream, or while it had none.
pub fn discard_earlier_cancel_request() {
    if !BATCH.is_cancel_retained.get() {
        take_cancel_request();
    }
}

/// Returns the milliseconds that the next statement has waited, if `statement_timeout` is set.
unsafe fn get_wait_duration_ms() -> Option<i64> {
    let duration_ns = get_wait_duration_ns().filter(|_| pg_sys::StatementTimeout > 0)?;
    Some((duration_ns / NANOSECONDS_PER_MILLISECOND) as i64)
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
    WAIT_DURATION_NS.get().is_some()
        && (is_exiting()
            || get_wait_duration_ms().is_some_and(|wait_ms| wait_ms >= pg_sys::StatementTimeout.into())
            || has_cancel_request())
}

/// Must run before each statement, and before any wait of it for storage. `utility_statement` is null for any other.
#[inline]
pub unsafe fn check_statement_start(utility_statement: *const pg_sys::Node) {
    if WAIT_DURATION_NS.get().is_none() {
        return;
    }
    match utility_statement.as_ref().map(|utility| utility.type_) {
        // In PostgreSQL these wait for nothing, and clients send statements behind them that rely on their success.
        Some(NodeTag::T_TransactionStmt | NodeTag::T_DiscardStmt) => {}
        // A client may report its error as that of the previous statement, which has committed.
        Some(NodeTag::T_DeallocateStmt) => {}
        // The statement may change the timeout.
        Some(NodeTag::T_VariableSetStmt) => WAIT_DURATION_NS.set(Some(0)),
        _ => {
            let earlier_ms = i64::from(BATCH.earlier_attempts_ms.take());
            if earlier_ms > 0 && get_timeout_active(TRANSACTION_TIMEOUT) {
                enable_timeout_at(
                    TRANSACTION_TIMEOUT,
                    get_timeout_finish_time(TRANSACTION_TIMEOUT) - earlier_ms * 1000,
                );
            }
            let wait_ms =
                get_wait_duration_ms().filter(|&wait_ms| wait_ms > 0 && get_timeout_active(STATEMENT_TIMEOUT));
            WAIT_DURATION_NS.set(None);
            check_cancel_request();
            let Some(wait_ms) = wait_ms else { return };
            IS_TIMEOUT_SHORTENED.set(2 * wait_ms >= pg_sys::StatementTimeout.into());
            let deadline = get_timeout_finish_time(STATEMENT_TIMEOUT) - wait_ms * 1000;
            if deadline <= pg_sys::GetCurrentTimestamp() {
                Report::new("57014", "canceling statement due to statement timeout").raise();
            }
            enable_timeout_at(STATEMENT_TIMEOUT, deadline);
        }
    }
}

/// Applies `statement_timeout` to a `wait` in the implicit commit of a statement, whose timer PostgreSQL has already stopped.
pub unsafe fn with_statement_timeout<T>(wait: impl FnOnce() -> T) -> T {
    if pg_sys::StatementTimeout == 0 || pg_sys::IsTransactionBlock() || get_timeout_active(STATEMENT_TIMEOUT) {
        return wait();
    }
    // Starting the timer would clear the indicator of an expired one.
    pgrx::check_for_interrupts!();
    enable_timeout_after(STATEMENT_TIMEOUT, pg_sys::StatementTimeout);
    let result = wait();
    disable_timeout(STATEMENT_TIMEOUT, true);
    pgrx::check_for_interrupts!();
    result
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
