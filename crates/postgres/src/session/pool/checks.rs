//! Leaves the insert checks of a statement in a transaction block to the gateway, which saves the backend a wake-up.
//!
//! The gateway holds the output until they have passed. If they do not pass promptly, the backend runs them itself, still
//! before its next message, and replaces the statement's output with their error.
//!
//! **Invariant.** Between the statement and the checks, the backend sends no output and runs no other statement.

use std::cell::RefCell;
use std::ffi::c_int;
use std::ops::RangeInclusive;

use bytes::Bytes;
use pgrx::pg_sys::{self, BackendState, QueryDesc, ResultRelInfo};
use waterline_ipc::block_on;
use waterline_ipc::dispatch::{FailureAction, Outcome, PendingRequest};

use super::interrupts::{
    self, IDLE_IN_TRANSACTION_TIMEOUT, STATEMENT_TIMEOUT, disable_timeout, enable_timeout_after, enable_timeout_at,
};
use super::output;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::transaction;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};

/// The output is buffered whole.
const MAX_ROW_COUNT: u64 = 64;
/// A shorter timeout could expire during the gateway's request, where PostgreSQL takes the session for idle.
const MIN_TIMEOUT_MS: c_int = 1000;

#[derive(Default)]
enum State {
    #[default]
    None,
    /// The batch's last statement has left its checks pending.
    Deferred,
    /// The batch is complete.
    Requested { output: Bytes, request_numbers: RangeInclusive<u32> },
}

static STATE: BackendLocal<RefCell<State>> = BackendLocal::new(RefCell::new(State::None));

pub fn are_deferred() -> bool {
    matches!(*STATE.borrow(), State::Deferred)
}

/// Returns whether the checks that are pending after a step of the top-level `query` may stay so.
pub unsafe fn try_defer_checks(query: &QueryDesc) -> bool {
    let has_no_triggers =
        |tables| ffi::iter_pointers::<ResultRelInfo>(tables).all(|table| (*table).ri_TrigDesc.is_null());
    let can_defer = transaction::with_active(|transaction| transaction.can_take_check_request()) == Some(true)
        && settings::are_deferred_checks_enabled()
        // Any other statement has sent its rows by now.
        && query.operation != pg_sys::CmdType::CMD_SELECT
        && (*query.estate).es_processed <= MAX_ROW_COUNT
        && has_no_triggers((*query.estate).es_opened_result_relations)
        && has_no_triggers((*query.estate).es_tuple_routing_result_relations)
        && !(*query.plannedstmt).hasModifyingCTE
        && [pg_sys::StatementTimeout, pg_sys::IdleInTransactionSessionTimeout]
            .iter()
            .all(|timeout_ms| !(1..MIN_TIMEOUT_MS).contains(timeout_ms))
        && super::block::is_likely_to_keep_backend()
        && super::is_last_statement_in_block(query);
    STATE.replace(if can_defer { State::Deferred } else { State::None });
    if can_defer {
        output::mark_valid_output();
    }
    can_defer
}

/// Must run when a batch completes with `output`. Returns its outcome if it leaves checks to the gateway.
pub fn take_pending_outcome(output: &Bytes) -> Option<Outcome> {
    let State::Deferred = STATE.take() else { return None };
    let (request, last_number) = transaction::with_active(|transaction| {
        transaction.get_storage_mut().claim_backend();
        (Box::new(transaction.take_check_request()), transaction.get_request_number())
    })?;
    STATE.replace(State::Requested { output: output.clone(), request_numbers: request.request_number..=last_number });
    Some(Outcome::Pending {
        request: PendingRequest::InsertChecks(request),
        valid_output_bytes: output::get_valid_byte_count(),
        on_failure: FailureAction::ReturnToBackend,
    })
}

/// Must run before each batch. Its arrival shows that the last one's checks have passed.
pub fn accept_checks() {
    if let State::Requested { .. } = STATE.take() {
        transaction::with_active(|transaction| transaction.accept_checks());
    }
}

/// Runs the checks as the end of the last statement, and restores its output unless they raise an error.
pub unsafe fn repeat_checks() {
    let State::Requested { output, request_numbers } = STATE.take() else {
        unreachable!("the gateway returns only the checks that it was given")
    };
    let (valid_output, statement_output) = output.split_at(output::get_valid_byte_count());
    output::restore_bytes(valid_output);
    disable_timeout(IDLE_IN_TRANSACTION_TIMEOUT, false);
    pg_sys::IdleInTransactionSessionTimeoutPending = 0;
    if pg_sys::StatementTimeout > 0 {
        let timeout_us = i64::from(pg_sys::StatementTimeout) * 1000;
        enable_timeout_at(STATEMENT_TIMEOUT, pg_sys::GetCurrentStatementStartTimestamp() + timeout_us);
    }
    pg_sys::pgstat_report_activity(BackendState::STATE_RUNNING, std::ptr::null());
    // The server's log names the statement of an error.
    pg_sys::debug_query_string = (*pg_sys::MyBEEntry).st_activity_raw;
    // The description of a duplicate may call a user's function. The snapshot has no position until that reads a row.
    let needs_snapshot = !pg_sys::ActiveSnapshotSet();
    if needs_snapshot {
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
    }

    transaction::with(|transaction| block_on(transaction.release_locks(request_numbers)));
    interrupts::check_cancel_request();
    prepare_side_effect(SideEffect::Ordered);

    if needs_snapshot {
        pg_sys::PopActiveSnapshot();
    }
    pg_sys::debug_query_string = std::ptr::null();
    pg_sys::pgstat_report_activity(BackendState::STATE_IDLEINTRANSACTION, std::ptr::null());
    disable_timeout(STATEMENT_TIMEOUT, false);
    if pg_sys::IdleInTransactionSessionTimeout > 0 {
        enable_timeout_after(IDLE_IN_TRANSACTION_TIMEOUT, pg_sys::IdleInTransactionSessionTimeout);
    }
    output::restore_bytes(statement_output);
}

/// Must run before an error is sent. Returns whether the output since `mark_valid_output` must be dropped.
pub fn handle_error() -> bool {
    STATE.try_borrow_mut().is_ok_and(|mut state| matches!(std::mem::take(&mut *state), State::Deferred))
}
