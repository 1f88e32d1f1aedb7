//! Runs a batch on the row cache, and leaves its commit to the gateway.
//!
//! A batch that arrives outside a transaction can be repeated until it has had an effect. Its first transaction may
//! therefore speculate: if its reads turn out to be outdated, or it raises an error, PostgreSQL ends it in the usual
//! way, and the gateway drops the output and sends the batch again. So may a batch of a detached block, whose earlier state
//! the gateway keeps.
//!
//! **Invariant.** The client sees nothing, and nothing happens that cannot be repeated, before the reads are validated.
//! Whatever might break that calls `barrier::prepare_side_effect` first.

mod sequences;
mod side_effects;

use std::cell::Cell;
use std::ffi::{CStr, c_char};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, CmdType, NodeTag};
use waterline_ipc::block_on;
use waterline_ipc::dispatch::{Attempt, FailureAction, Outcome, PendingRequest, SequenceValueList};
use waterline_transaction::request::{CommitRequest, Request};

pub use self::sequences::{
    discard_sequence_values, has_sequence_grant, record_sequence_grant, return_sequence_value, return_unused_values,
    take_sequence_value,
};
pub use self::side_effects::{check_result_relations, is_stateless_function, prepare_call};
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::session::pool::{self, output};
use crate::transaction::catalog::{FIRST_USER_OID, progress};
use crate::transaction::state::BATCH;
use crate::transaction::waits::queue_waits;
use crate::transaction::{self, snapshot};

/// A statement that is expected to change more rows than this would exceed the reads that one validation carries.
const MAX_CHANGED_ROWS: f64 = 16.0;
const SERIALIZATION_FAILURE: &[u8] = b"40001";
const LOCK_NOT_AVAILABLE: &[u8] = b"55P03";
/// The C function that reports the errors of PL/pgSQL's RAISE.
pub const RAISE_ROUTINE: &[u8] = b"exec_stmt_raise";

/// What is known of the batch's outcome. The mode of a speculation is only in the storage transaction.
pub(super) enum AttemptState {
    /// The batch has had no effect, and has not used storage.
    Repeatable(Attempt),
    /// The batch has begun a speculation. It is final once the storage transaction has validated itself.
    Speculative,
    /// What the batch reports if it ends now. After `Discarded` it can no longer use storage, commit or send output. With a pending
    /// commit, PostgreSQL is committing or has committed.
    Decided(Outcome),
}

impl AttemptState {
    /// The batch will not run again.
    pub(super) const FINAL: Self = Self::Decided(Outcome::Final);
}

static NEXT_LOG_HOOK: BackendLocal<Cell<pg_sys::emit_log_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    NEXT_LOG_HOOK.set((&raw mut pg_sys::emit_log_hook).replace(Some(filter_log_entry)));
    side_effects::install_hooks();
}

#[inline]
fn set_outcome(outcome: Outcome) {
    BATCH.attempt.replace(AttemptState::Decided(outcome));
}

#[inline]
pub fn is_speculating() -> bool {
    matches!(*BATCH.attempt.borrow(), AttemptState::Speculative)
        && transaction::with_active(|transaction| transaction.is_speculating()) != Some(false)
}

#[inline]
pub fn is_reading_cache() -> bool {
    transaction::with_active(|transaction| transaction.is_reading_cache()) == Some(true)
}

#[inline]
pub fn is_discarded() -> bool {
    matches!(*BATCH.attempt.borrow(), AttemptState::Decided(Outcome::Discarded { .. }))
}

/// Returns whether the batch must run again, in a block that began before it.
pub fn is_discarded_in_block() -> bool {
    BATCH.began_in_block.get() && is_discarded()
}

/// Returns what follows a failure of the pending commit, if the batch has one.
fn find_commit_failure_action() -> Option<FailureAction> {
    match *BATCH.attempt.borrow() {
        AttemptState::Decided(Outcome::Pending { request: PendingRequest::Commit(_), on_failure, .. }) => {
            Some(on_failure)
        }
        _ => None,
    }
}

pub fn has_deferred_commit() -> bool {
    find_commit_failure_action().is_some()
}

/// Ends the speculation, if any. The batch's output is valid once the gateway has executed `request`.
fn defer_request(request: Option<PendingRequest>, on_failure: FailureAction) {
    debug_assert!(!is_discarded() && !has_deferred_commit(), "a deferred request must be the last of a valid attempt");
    let valid_output_bytes = output::get_valid_byte_count();
    set_outcome(request.map_or(Outcome::Final, |request| Outcome::Pending { request, valid_output_bytes, on_failure }));
}

/// Leaves the `request` that validates the speculation, if any, to the gateway. The batch must end.
pub fn defer_validation(request: Option<Request>) {
    let request = request.map(|request| PendingRequest::Validation {
        request: Box::new(request),
        min_position_time_ns: snapshot::get_min_request_time_ns(),
    });
    defer_request(request, FailureAction::RepeatBatch);
}

pub fn begin_batch(attempt: Attempt, unused_sequence_values: SequenceValueList) {
    debug_assert!(matches!(*BATCH.attempt.borrow(), AttemptState::Decided(Outcome::Final)), "the batch was not reset");
    if attempt != Attempt::Final {
        BATCH.attempt.replace(AttemptState::Repeatable(attempt));
    }
    sequences::set_unused_values(unused_sequence_values);
}

pub fn end_batch() -> (Outcome, SequenceValueList) {
    assert!(!is_speculating(), "a speculation ends with its transaction or its batch, or before BEGIN");
    let outcome = match BATCH.attempt.replace(AttemptState::FINAL) {
        AttemptState::Repeatable(_) | AttemptState::Speculative => Outcome::Final,
        AttemptState::Decided(outcome) => outcome,
    };
    (outcome, sequences::take_values())
}

/// Returns whether `plan` only combines a few rows from index scans of users' tables.
unsafe fn is_small_lookup(plan: *const pg_sys::Plan) -> bool {
    let Some(node) = plan.as_ref() else { return true };
    let is_allowed = match node.type_ {
        NodeTag::T_IndexScan => (*plan.cast::<pg_sys::IndexScan>()).indexid.to_u32() >= FIRST_USER_OID,
        NodeTag::T_Agg | NodeTag::T_Limit | NodeTag::T_NestLoop | NodeTag::T_Result | NodeTag::T_Sort => true,
        tag => tag == NodeTag::T_ValuesScan,
    };
    is_allowed
        && node.plan_rows <= MAX_CHANGED_ROWS
        && is_small_lookup(node.lefttree)
        && is_small_lookup(node.righttree)
}

/// What gains is a small change, or a call of a user's function. A query that only reads waits once anyway, unless its
/// position is on its way.
unsafe fn is_worth_speculating(statement: &pg_sys::PlannedStmt) -> bool {
    match statement.commandType {
        CmdType::CMD_UTILITY => (*statement.utilityStmt).type_ == NodeTag::T_CallStmt,
        CmdType::CMD_SELECT if statement.hasModifyingCTE => (*statement.planTree).plan_rows <= MAX_CHANGED_ROWS,
        CmdType::CMD_SELECT if statement.relationOids.is_null() => !statement.invalItems.is_null(),
        CmdType::CMD_SELECT => {
            let root = &*statement.planTree;
            let is_waiting =
                |mark: *mut pg_sys::PlanRowMark| (*mark).waitPolicy == pg_sys::LockWaitPolicy::LockWaitBlock;
            BATCH.has_early_position.get()
                && statement.subplans.is_null()
                && match root.type_ {
                    NodeTag::T_LockRows => {
                        ffi::iter_pointers(statement.rowMarks).all(is_waiting) && is_small_lookup(root.lefttree)
                    }
                    _ => is_small_lookup(root),
                }
        }
        _ => (*statement.planTree).lefttree.as_ref().is_some_and(|source| source.plan_rows <= MAX_CHANGED_ROWS),
    }
}

/// Must run before each statement. The first one of a batch may begin a speculation.
#[inline]
pub unsafe fn begin_statement(statement: &pg_sys::PlannedStmt) {
    pool::interrupts::check_statement_start(statement.utilityStmt);
    let attempt = if let AttemptState::Repeatable(attempt) = *BATCH.attempt.borrow() { Some(attempt) } else { None };
    match attempt {
        Some(attempt) => begin_speculation(statement, attempt),
        _ if statement.commandType == CmdType::CMD_UTILITY && !is_worth_speculating(statement) => validate(),
        _ => {}
    }
}

unsafe fn begin_speculation(statement: &pg_sys::PlannedStmt, attempt: Attempt) {
    set_outcome(Outcome::Final);
    if !settings::is_speculation_enabled()
        || !is_worth_speculating(statement)
        || snapshot::uses_transaction_snapshot()
        || settings::get_read_lsn().is_some()
        || transaction::has_used_storage()
    {
        return;
    }
    output::begin_speculative_output();
    snapshot::set_prefetched_position(None);
    BATCH.has_speculated.set(true);
    let begin_reading_cache = |transaction: &mut transaction::StorageTransaction| {
        Ok(if BATCH.began_in_block.get() {
            transaction.begin_statement_speculation()
        } else {
            transaction.begin_speculation()
        })
    };
    if attempt == Attempt::Locking {
        transaction::with(|transaction| block_on(transaction.speculate_without_cache()));
        BATCH.attempt.replace(AttemptState::Speculative);
    } else if let Some((_, schema_lsn)) = transaction::with(begin_reading_cache) {
        BATCH.attempt.replace(AttemptState::Speculative);
        progress::wait_for_schema(schema_lsn);
    }
}

/// Makes the speculating batch run again, without speculating.
pub fn discard_attempt() {
    set_outcome(Outcome::Discarded { next_attempt: Attempt::Final });
}

/// Raises an error that `WHEN OTHERS` does not catch if the batch must run again.
#[inline]
pub fn check_not_discarded() {
    if is_discarded() {
        Report::new("P0004", "the speculation has failed").raise();
    }
}

/// Makes sure that the batch will not run again, or raises the error that makes it do so.
#[inline]
pub fn validate() {
    queue_waits::end_replay();
    check_not_discarded();
    if is_speculating() {
        transaction::with(|transaction| block_on(transaction.validate_speculation()));
    }
    mark_final();
}

/// Like `validate`, where no error can be raised. Returns whether it succeeded.
pub fn try_validate() -> bool {
    if is_speculating()
        && transaction::with_active(|transaction| block_on(transaction.validate_speculation()).is_ok()) != Some(true)
    {
        discard_attempt();
    }
    mark_final();
    !is_discarded() && !has_deferred_commit()
}

/// Has no effect if the outcome is decided.
#[inline]
fn mark_final() {
    debug_assert!(!is_speculating(), "only a validation makes a speculation final");
    if !matches!(*BATCH.attempt.borrow(), AttemptState::Decided(_)) {
        set_outcome(Outcome::Final);
    }
}

/// Returns whether the batch will not run again, whatever it does next.
fn is_final() -> bool {
    !(matches!(*BATCH.attempt.borrow(), AttemptState::Repeatable(_)) || may_run_again() || has_deferred_commit())
}

fn may_run_again() -> bool {
    is_speculating() || is_discarded()
}

/// These errors end a wait or the session, and say nothing about the rows that were read, unless RAISE chose `sqlstate`.
fn is_final_error(sqlstate: &[u8], routine: &[u8]) -> bool {
    matches!(sqlstate, LOCK_NOT_AVAILABLE | [b'5', b'7' | b'8', ..]) && routine != RAISE_ROUTINE
}

/// Must run before an error is sent. Returns whether the output since `mark_valid_output` must be dropped.
pub fn handle_error(sqlstate: &[u8], routine: &[u8], is_fatal: bool) -> bool {
    if !is_fatal && is_final_error(sqlstate, routine) && may_run_again() {
        // An outdated read may have chosen the lock, and the statements before the one that failed must show their results.
        if sqlstate == LOCK_NOT_AVAILABLE {
            return !try_validate();
        }
        // Only cached reads need a request for their validation, which would outlast the timeout or cancellation.
        if !is_reading_cache() && try_validate() {
            return false;
        }
    }
    let commit_failure_action = find_commit_failure_action();
    let can_repeat = may_run_again() || commit_failure_action == Some(FailureAction::RepeatBatch);
    set_outcome(match sqlstate {
        _ if !can_repeat || is_fatal || is_final_error(sqlstate, routine) => Outcome::Final,
        // A conflict suggests a hot row, which a waiter that accepts no hand-over would stall for a whole commit.
        SERIALIZATION_FAILURE => Outcome::Discarded { next_attempt: Attempt::Locking },
        _ => Outcome::Discarded { next_attempt: Attempt::Final },
    });
    can_repeat || commit_failure_action.is_some()
}

/// Leaves the request that ends the transaction, if any, to the gateway.
pub fn defer_commit(take_request: impl FnOnce() -> Option<Box<CommitRequest>>) {
    let on_failure = if is_speculating() { FailureAction::RepeatBatch } else { FailureAction::ReportError };
    let request = take_request();
    if on_failure == FailureAction::ReportError {
        output::mark_valid_output();
    }
    defer_request(request.map(PendingRequest::Commit), on_failure);
}

/// Must run before the storage transaction rolls back.
pub fn abort_transaction() {
    // A procedure goes on after its ROLLBACK, with what it has read.
    if is_speculating() {
        discard_attempt();
    } else if !is_discarded() {
        set_outcome(Outcome::Final);
    }
}

/// Keeps an error that the client will not see out of the server's log.
#[pg_guard]
unsafe extern "C-unwind" fn filter_log_entry(entry: *mut pg_sys::ErrorData) {
    let get_text = |text: *const c_char| if text.is_null() { &[][..] } else { CStr::from_ptr(text).to_bytes() };
    if (*entry).elevel == pg_sys::PGERROR as i32
        && may_run_again()
        && !is_final_error(get_text(pg_sys::unpack_sql_state((*entry).sqlerrcode)), get_text((*entry).funcname))
    {
        (*entry).output_to_server = false;
    } else if let Some(hook) = NEXT_LOG_HOOK.get() {
        ffi::call_guarded!(hook(entry));
    }
}
