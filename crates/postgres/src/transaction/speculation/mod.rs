//! Runs a batch on the row cache, and leaves its commit to the gateway.
//!
//! A batch that arrives outside a transaction can be repeated until it has had an effect. Its first transaction may
//! therefore speculate: if its reads turn out to be outdated, or it raises an error, PostgreSQL ends it in the usual
//! way, and the gateway drops the output and sends the batch again. So may a batch of a detached block, whose earlier state
//! the gateway keeps.
//!
//! **Invariant.** The client sees nothing, and nothing happens that cannot be repeated, before the reads are validated.
//! Whatever might break that calls `barrier::prepare_side_effect` first.

mod function_classes;
mod sequences;

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_char};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, CmdType, NodeTag};
use waterline_ipc::block_on;
use waterline_ipc::dispatch::{Attempt, Outcome, SequenceValueList};
use waterline_transaction::request::{CommitRequest, Request};

pub use self::function_classes::{FunctionClass, get_function_class, is_stateless_function};
pub use self::sequences::{
    PENDING_RETURNS, discard_sequence_values, has_sequence_grant, queue_returns, record_sequence_grant,
    return_sequence_value, return_unused_values, take_sequence_value,
};
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::session::pool::output;
use crate::transaction::catalog::{FIRST_USER_OID, progress};
use crate::transaction::waits::queue_waits;
use crate::transaction::{self, interrupts, snapshot};

/// A statement that is expected to change more rows than this would exceed the reads that one validation carries.
const MAX_CHANGED_ROWS: f64 = 16.0;
const SERIALIZATION_FAILURE: &[u8] = b"40001";
const LOCK_NOT_AVAILABLE: &[u8] = b"55P03";
/// The C function that reports the errors of PL/pgSQL's RAISE.
pub const RAISE_ROUTINE: &[u8] = b"exec_stmt_raise";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// The batch will not run again.
    Direct,
    /// The batch has had no effect, and has not used storage.
    Repeatable(Attempt),
    /// As `Direct` once the storage transaction has validated itself.
    Speculative,
    /// The batch must run again. It can no longer use storage, commit or send output.
    Discarded { next_attempt: Attempt },
    /// PostgreSQL is committing or has committed, and `DEFERRED_REQUEST` is for the gateway.
    Deferred { is_speculative: bool },
}

static MODE: BackendLocal<Cell<Mode>> = BackendLocal::new(Cell::new(Mode::Direct));
static IS_IN_BLOCK: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// See `Dispatch::has_early_position`.
static HAS_EARLY_POSITION: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// Of a block that has detached during its speculation.
static VALIDATION_REQUEST: BackendLocal<RefCell<Option<Box<Request>>>> = BackendLocal::new(RefCell::new(None));
static HAS_SPECULATED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static DEFERRED_REQUEST: BackendLocal<RefCell<Option<Box<CommitRequest>>>> = BackendLocal::new(RefCell::new(None));
static NEXT_LOG_HOOK: BackendLocal<Cell<pg_sys::emit_log_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    NEXT_LOG_HOOK.set((&raw mut pg_sys::emit_log_hook).replace(Some(filter_log_entry)));
    function_classes::install_hooks();
}

#[inline]
fn get_mode() -> Mode {
    if MODE.get() == Mode::Speculative
        && transaction::with_active(|transaction| transaction.is_speculating()) == Some(false)
    {
        MODE.set(Mode::Direct);
    }
    MODE.get()
}

#[inline]
pub fn is_speculating() -> bool {
    get_mode() == Mode::Speculative
}

#[inline]
pub fn is_reading_cache() -> bool {
    transaction::with_active(|transaction| transaction.is_reading_cache()) == Some(true)
}

pub fn has_speculated() -> bool {
    HAS_SPECULATED.get()
}

pub fn is_discarded() -> bool {
    matches!(MODE.get(), Mode::Discarded { .. })
}

/// Returns whether the batch must run again, in a block that began before it.
pub fn is_discarded_in_block() -> bool {
    IS_IN_BLOCK.get() && is_discarded()
}

/// Must run before each batch.
pub fn set_in_block(is_in_block: bool, has_early_position: bool) {
    HAS_EARLY_POSITION.set(is_in_block && has_early_position);
    IS_IN_BLOCK.set(is_in_block);
}

/// Leaves the `request` that validates the speculation, if any, to the gateway. The batch must end.
pub fn defer_validation(request: Option<Request>) {
    MODE.set(Mode::Direct);
    VALIDATION_REQUEST.replace(request.map(Box::new));
}

pub fn has_deferred_commit() -> bool {
    matches!(MODE.get(), Mode::Deferred { .. })
}

pub fn begin_batch(attempt: Attempt, unused_sequence_values: SequenceValueList) {
    MODE.set(if attempt == Attempt::Final { Mode::Direct } else { Mode::Repeatable(attempt) });
    HAS_SPECULATED.set(false);
    sequences::set_unused_values(unused_sequence_values);
}

pub fn end_batch() -> (Outcome, SequenceValueList) {
    let outcome = match get_mode() {
        Mode::Direct | Mode::Repeatable(_) => {
            VALIDATION_REQUEST.take().map_or(Outcome::Final, |request| Outcome::Unvalidated {
                request,
                min_position_time_ns: snapshot::get_min_request_time_ns(),
                valid_output_bytes: output::get_valid_byte_count(),
            })
        }
        Mode::Speculative => unreachable!("a speculation ends with its transaction or its batch, or before BEGIN"),
        Mode::Discarded { next_attempt } => Outcome::Discarded { next_attempt },
        Mode::Deferred { is_speculative } => Outcome::Deferred {
            request: DEFERRED_REQUEST.take().expect("a deferred commit has a request"),
            valid_output_bytes: output::get_valid_byte_count(),
            is_speculative,
        },
    };
    MODE.set(Mode::Direct);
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
            HAS_EARLY_POSITION.get()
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
    interrupts::check_statement_start(statement.utilityStmt);
    match MODE.get() {
        Mode::Repeatable(attempt) => begin_speculation(statement, attempt),
        _ if statement.commandType == CmdType::CMD_UTILITY && !is_worth_speculating(statement) => validate(),
        _ => {}
    }
}

unsafe fn begin_speculation(statement: &pg_sys::PlannedStmt, attempt: Attempt) {
    MODE.set(Mode::Direct);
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
    HAS_SPECULATED.set(true);
    let begin_reading_cache = |transaction: &mut transaction::StorageTransaction| {
        Ok(if IS_IN_BLOCK.get() { transaction.begin_statement_speculation() } else { transaction.begin_speculation() })
    };
    if attempt == Attempt::Locking {
        transaction::with(|transaction| block_on(transaction.speculate_without_cache()));
        MODE.set(Mode::Speculative);
    } else if let Some((_, schema_lsn)) = transaction::with(begin_reading_cache) {
        MODE.set(Mode::Speculative);
        progress::wait_for_schema(schema_lsn);
    }
}

/// Makes the speculating batch run again, without speculating.
pub fn discard_attempt() {
    MODE.set(Mode::Discarded { next_attempt: Attempt::Final });
}

/// Raises an error that `WHEN OTHERS` does not catch if the batch must run again.
#[inline]
pub fn check_not_discarded() {
    if let Mode::Discarded { .. } = MODE.get() {
        Report::new("P0004", "the speculation has failed").raise();
    }
}

/// Makes sure that the batch will not run again, or raises the error that makes it do so.
#[inline]
pub fn validate() {
    queue_waits::end_replay();
    match get_mode() {
        Mode::Direct | Mode::Deferred { .. } => {}
        Mode::Repeatable(_) => MODE.set(Mode::Direct),
        Mode::Speculative => {
            transaction::with(|transaction| block_on(transaction.validate_speculation()));
            MODE.set(Mode::Direct);
        }
        Mode::Discarded { .. } => check_not_discarded(),
    }
}

/// Like `validate`, where no error can be raised. Returns whether it succeeded.
pub fn try_validate() -> bool {
    let is_valid = match get_mode() {
        Mode::Direct | Mode::Repeatable(_) => true,
        Mode::Speculative => {
            transaction::with_active(|transaction| block_on(transaction.validate_speculation()).is_ok()) == Some(true)
        }
        Mode::Discarded { .. } | Mode::Deferred { .. } => return false,
    };
    MODE.set(if is_valid { Mode::Direct } else { Mode::Discarded { next_attempt: Attempt::Final } });
    is_valid
}

/// These errors end a wait or the session, and say nothing about the rows that were read, unless RAISE chose `sqlstate`.
fn is_final_error(sqlstate: &[u8], routine: &[u8]) -> bool {
    matches!(sqlstate, LOCK_NOT_AVAILABLE | [b'5', b'7' | b'8', ..]) && routine != RAISE_ROUTINE
}

/// Must run before an error is sent. Returns whether the output since `mark_valid_output` must be dropped.
pub fn handle_error(sqlstate: &[u8], routine: &[u8], is_fatal: bool) -> bool {
    if !is_fatal
        && is_final_error(sqlstate, routine)
        && matches!(get_mode(), Mode::Speculative | Mode::Discarded { .. })
    {
        // An outdated read may have chosen the lock, and the statements before the one that failed must show their results.
        if sqlstate == LOCK_NOT_AVAILABLE {
            return !try_validate();
        }
        // Only cached reads need a request for their validation, which would outlast the timeout or cancellation.
        if !is_reading_cache() && try_validate() {
            return false;
        }
    }
    let mode = get_mode();
    let is_unvalidated = !matches!(mode, Mode::Direct | Mode::Repeatable(_));
    MODE.set(match mode {
        _ if !is_unvalidated || is_fatal || is_final_error(sqlstate, routine) => Mode::Direct,
        Mode::Deferred { is_speculative: false } => Mode::Direct,
        // A conflict suggests a hot row, which a waiter that accepts no hand-over would stall for a whole commit.
        _ if sqlstate == SERIALIZATION_FAILURE => Mode::Discarded { next_attempt: Attempt::Locking },
        _ => Mode::Discarded { next_attempt: Attempt::Final },
    });
    is_unvalidated
}

/// Leaves the request that ends the transaction, if any, to the gateway.
pub fn defer_commit(take_request: impl FnOnce() -> Option<Box<CommitRequest>>) {
    let is_speculative = is_speculating();
    let request = take_request();
    if !is_speculative {
        output::mark_valid_output();
    }
    MODE.set(if request.is_some() { Mode::Deferred { is_speculative } } else { Mode::Direct });
    DEFERRED_REQUEST.replace(request);
}

/// Must run before the storage transaction rolls back.
pub fn abort_transaction() {
    MODE.set(match get_mode() {
        // A procedure goes on after its ROLLBACK, with what it has read.
        Mode::Speculative => Mode::Discarded { next_attempt: Attempt::Final },
        mode @ Mode::Discarded { .. } => mode,
        Mode::Direct | Mode::Repeatable(_) | Mode::Deferred { .. } => Mode::Direct,
    });
}

/// Keeps an error that the client will not see out of the server's log.
#[pg_guard]
unsafe extern "C-unwind" fn filter_log_entry(entry: *mut pg_sys::ErrorData) {
    let get_text = |text: *const c_char| if text.is_null() { &[][..] } else { CStr::from_ptr(text).to_bytes() };
    if (*entry).elevel == pg_sys::PGERROR as i32
        && matches!(get_mode(), Mode::Speculative | Mode::Discarded { .. })
        && !is_final_error(get_text(pg_sys::unpack_sql_state((*entry).sqlerrcode)), get_text((*entry).funcname))
    {
        (*entry).output_to_server = false;
    } else if let Some(hook) = NEXT_LOG_HOOK.get() {
        ffi::call_guarded!(hook(entry));
    }
}
