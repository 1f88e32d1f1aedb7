//! Runs a statement that is a whole READ COMMITTED transaction on the row cache, so that the backend waits only once.
//!
//! The statement runs in a subtransaction, on an executor of its own, with its output held back. Storage then validates
//! its reads, takes its locks and commits in one request. If that fails, or the statement raises any error, everything
//! is undone. After a conflict it runs once more with locks and its output held back. The last resort is the original
//! executor.
//!
//! A statement in a transaction block runs the same way if it would otherwise wait more than once. It ends with the
//! validation instead of a commit, and goes straight to the last resort.
//!
//! Invariant: the client sees nothing, and nothing happens that cannot be undone or repeated, before the reads are
//! validated. Whatever might break that calls `validate` first, and the statement then continues as an ordinary one.

mod output;
mod sequences;
mod side_effects;

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, CmdType, CommandDest, QueryDesc};
use waterline_client::Savepoint;
use waterline_client::gateway::block_on;
use waterline_types::Lsn;

pub use self::sequences::{forget_sequence_values, take_sequence_value};
pub use self::side_effects::{check_result_relations, install_hooks, is_stateless_function};
use crate::local::BackendLocal;
use crate::{ddl, ffi, handle, settings, snapshot, transaction};

/// A statement that is expected to change more rows than this would exceed the reads that one validation carries.
const MAX_CHANGED_ROWS: f64 = 16.0;
const SYNC_MESSAGE: c_int = b'S' as c_int;

static IS_RUNNING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static IS_ONE_STATEMENT: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

unsafe extern "C-unwind" {
    fn pq_buffer_remaining_data() -> isize;
    fn pq_peekbyte() -> c_int;
}

#[inline]
pub fn is_speculating() -> bool {
    IS_RUNNING.get() && transaction::with_active(|transaction| transaction.is_speculating()) == Some(true)
}

/// Returns whether the attempt that is running, validated or not, is only a part of its transaction.
pub fn is_running_statement() -> bool {
    IS_RUNNING.get() && IS_ONE_STATEMENT.get()
}

/// Ends the speculation, if any, or raises the error that makes the statement run again.
#[inline]
pub fn validate() {
    if is_speculating() {
        transaction::with(|transaction| block_on(transaction.validate_speculation()));
    }
}

/// Returns whether the statement of `portal` is all that its transaction does.
unsafe fn is_whole_transaction(portal: &pg_sys::PortalData) -> bool {
    // Only the portal of the simple protocol is hidden from `pg_cursors`.
    let is_commit_next = || !portal.visible || pq_buffer_remaining_data() > 0 && pq_peekbyte() == SYNC_MESSAGE;
    pg_sys::MyXactFlags as u32 & pg_sys::XACT_FLAGS_PIPELINING == 0
        && transaction::with_active(|_| ()).is_none()
        && !pg_sys::IsTransactionBlock()
        && is_commit_next()
}

/// A query that only reads waits once anyway. What gains is a small change, or a call of a user's function.
unsafe fn is_worth_speculating(statement: &pg_sys::PlannedStmt) -> bool {
    match statement.commandType {
        // The original executor would run these again when it finishes. A rule's action sets no command tag.
        _ if statement.hasModifyingCTE || !statement.canSetTag => false,
        CmdType::CMD_SELECT => statement.relationOids.is_null() && !statement.invalItems.is_null(),
        _ => (*statement.planTree).lefttree.as_ref().is_some_and(|source| source.plan_rows <= MAX_CHANGED_ROWS),
    }
}

/// A plain insert waits only for its checks, and a change by key only for its lock. Any other read needs a position
/// first, and each foreign key check takes a lock.
unsafe fn may_wait_repeatedly(query: &QueryDesc) -> bool {
    let statement = &*query.plannedstmt;
    let has_triggers = || {
        ffi::iter_pointers::<pg_sys::ResultRelInfo>((*query.estate).es_opened_result_relations)
            .any(|table| !(*table).ri_TrigDesc.is_null())
    };
    statement.commandType == CmdType::CMD_SELECT
        || statement.commandType == CmdType::CMD_INSERT && ffi::iter_oids(statement.relationOids).nth(1).is_some()
        || statement.commandType != CmdType::CMD_INSERT && {
            let source = &*(*statement.planTree).lefttree;
            source.type_ != pg_sys::NodeTag::T_IndexScan || !source.qual.is_null()
        }
        || has_triggers()
}

/// Returns true if the query has been executed, and false if the caller has to execute it.
pub unsafe fn try_run(query: *mut QueryDesc) -> bool {
    let is_destination_undoable = matches!(
        (*(*query).dest).mydest,
        CommandDest::DestNone | CommandDest::DestRemote | CommandDest::DestRemoteExecute | CommandDest::DestTuplestore
    );
    let Some(portal) = pg_sys::ActivePortal.as_ref() else { return false };
    if !(settings::is_speculation_enabled()
        && is_worth_speculating(&*(*query).plannedstmt)
        && is_destination_undoable
        && !(*query).already_executed
        && !snapshot::uses_transaction_snapshot()
        && settings::get_read_lsn().is_none()
        && !ddl::holds_advisory_locks()
        && !side_effects::has_unrepeatable_function()
        && ffi::iter_pointers(portal.stmts).eq([(*query).plannedstmt]))
    {
        return false;
    }
    if is_whole_transaction(portal) { try_run_transaction(query) } else { try_run_statement(query) }
}

unsafe fn try_run_statement(query: *mut QueryDesc) -> bool {
    if !may_wait_repeatedly(&*query)
        || transaction::is_in_subtransaction()
        || snapshot::has_cursor()
        || pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
    {
        return false;
    }
    let Some((schema_lsn, savepoint)) = transaction::with(|transaction| Ok(transaction.begin_statement_speculation()))
    else {
        return false;
    };
    forget_sequence_values();
    snapshot::accept_known_position();
    let has_run = run_attempt(query, schema_lsn, Some(savepoint)).is_ok();
    snapshot::discard_position();
    has_run
}

unsafe fn try_run_transaction(query: *mut QueryDesc) -> bool {
    let Some((_, schema_lsn)) = transaction::with(|transaction| Ok(transaction.begin_speculation())) else {
        return false;
    };
    snapshot::accept_known_position();
    let Err(error_code) = run_attempt(query, schema_lsn, None) else { return true };
    if error_code != PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE as c_int {
        return false;
    }
    // A conflict suggests a hot row. A waiter that cannot accept a hand-over would stall that row for a whole commit.
    snapshot::fetch_newest_lsn();
    transaction::with(|transaction| block_on(transaction.speculate_without_cache()));
    run_attempt(query, schema_lsn, None).is_ok()
}

/// Returns the error code if the attempt failed and was undone. `savepoint` is `None` for a whole transaction.
unsafe fn run_attempt(query: *mut QueryDesc, schema_lsn: Lsn, savepoint: Option<Savepoint>) -> Result<(), c_int> {
    let (context, owner) = (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner);
    let restore_caller_state = || (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner) = (context, owner);
    pg_sys::BeginInternalSubTransaction(std::ptr::null());
    pg_sys::CurrentMemoryContext = context;
    transaction::set_subtransaction_hidden(true);
    output::hold();
    IS_RUNNING.set(true);
    IS_ONE_STATEMENT.set(savepoint.is_some());
    let result = catch_unwind(AssertUnwindSafe(|| {
        ddl::wait_for_schema(schema_lsn);
        (*(*query).estate).es_processed = execute_copy(query);
        match savepoint {
            Some(savepoint) => {
                transaction::with(|transaction| block_on(transaction.end_statement_speculation(savepoint)))
            }
            None => finish_speculation(query),
        }
    }));
    let was_validated = !is_speculating();
    IS_RUNNING.set(false);
    transaction::set_subtransaction_hidden(false);
    let Err(panic) = result else {
        output::release(true);
        pg_sys::ReleaseCurrentSubTransaction();
        restore_caller_state();
        return Ok(());
    };

    output::release(was_validated);
    pg_sys::CurrentMemoryContext = context;
    let error = matches!(panic.downcast_ref(), Some(CaughtError::PostgresError(_))).then(|| pg_sys::CopyErrorData());
    pg_sys::FlushErrorState();
    pg_sys::RollbackAndReleaseCurrentSubTransaction();
    restore_caller_state();
    let Some(error) = error else { resume_unwind(panic) };
    let is_final = [PgSqlErrorCode::ERRCODE_QUERY_CANCELED, PgSqlErrorCode::ERRCODE_TRANSACTION_RESOLUTION_UNKNOWN]
        .map(|code| code as c_int)
        .contains(&(*error).sqlerrcode);
    if was_validated || is_final {
        pg_sys::ReThrowError(error);
    }
    match savepoint {
        Some(savepoint) => transaction::with(|transaction| block_on(transaction.undo_statement_speculation(savepoint))),
        None => transaction::roll_back(),
    }
    pgrx::debug1!("running the statement again: {}", CStr::from_ptr((*error).message).to_string_lossy());
    snapshot::forget_positions();
    handle::forget_uncommitted_versions((*(*query).snapshot).curcid);
    sequences::rewind_sequence_values();
    if (*(*query).dest).mydest == CommandDest::DestTuplestore {
        pg_sys::tuplestore_clear((*pg_sys::ActivePortal).holdStore);
    }
    Err((*error).sqlerrcode)
}

/// Executes the plan of `original`, whose own executor stays unused, and returns the number of rows processed.
unsafe fn execute_copy(original: *mut QueryDesc) -> u64 {
    let QueryDesc { plannedstmt, sourceText, snapshot, dest, params, queryEnv, .. } = *original;
    let query =
        pg_sys::CreateQueryDesc(plannedstmt, sourceText, snapshot, std::ptr::null_mut(), dest, params, queryEnv, 0);
    pg_sys::ExecutorStart(query, 0);
    pg_sys::ExecutorRun(query, pg_sys::ScanDirection::ForwardScanDirection, 0);
    pg_sys::ExecutorFinish(query);
    let row_count = (*(*query).estate).es_processed;
    pg_sys::ExecutorEnd(query);
    pg_sys::FreeQueryDesc(query);
    row_count
}

/// Commits now if nothing is left that could fail, because only here can a failed validation still be retried.
unsafe fn finish_speculation(query: *mut QueryDesc) {
    let has_unsent_rows = (*(*query).dest).mydest == CommandDest::DestTuplestore;
    if is_speculating()
        && pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId
        && !(has_unsent_rows && output::may_fail_to_format(&*pg_sys::ActivePortal))
    {
        transaction::commit_early();
    } else {
        validate();
    }
}
