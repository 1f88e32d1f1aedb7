//! Ties the backend's storage transaction to PostgreSQL's transaction and subtransactions.
//!
//! The storage transaction begins at its first use, and so does each savepoint. Its commit is PostgreSQL's commit
//! point: the local commit that follows only records catalog changes that the log already holds.

pub mod barrier;
pub mod block_locks;
pub mod bulk;
pub mod catalog;
mod first_statement;
pub mod gateway;
pub mod handle;
pub mod lock_releases;
pub mod parallel;
pub mod past;
pub mod savepoints;
pub mod snapshot;
pub mod speculation;
pub mod spill;
pub mod state;
pub mod suspension;
pub mod table_counts;
pub mod temporary_tables;
pub mod waits;
pub mod write_marks;

use std::cell::RefCell;
use std::ffi::c_void;

use pgrx::{pg_guard, pg_sys};
use waterline_ipc::{Connection, block_on};
use waterline_transaction::{Savepoint, Transaction};
use waterline_types::{Error, ErrorKind, Lsn, Result};

use crate::access::{index, scan, table};
use crate::ddl;
use crate::pg::error::{OrRaise, Report, raise_error, raise_unsupported};
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::session::pool;
use crate::transaction::catalog::freshness;
use crate::transaction::state::TRANSACTION;
use crate::transaction::waits::{epochs, table_waits};

const TOP_NESTING_LEVEL: i32 = 1;

pub type StorageTransaction = Transaction<Connection>;

struct Session {
    transaction: StorageTransaction,
    is_active: bool,
    /// False if the transaction is active only because it was resumed.
    is_used: bool,
    /// The connection may be closed, so it is replaced after the transaction.
    has_connection_error: bool,
    /// The connection also carries the client's messages, so it is never replaced.
    is_pooled: bool,
    /// The state at the start of each subtransaction that has used storage, with its nesting level.
    savepoints: Vec<(i32, Savepoint)>,
    /// The error of checks that a subtransaction ran for the enclosing statement. They might pass if that one ran them again.
    /// Also the error of `try_check_inserts`.
    enclosing_violation: Option<Error>,
}

static SESSION: BackendLocal<RefCell<Option<Session>>> = BackendLocal::new(RefCell::new(None));

pub unsafe fn install_hooks() {
    bulk::define_settings();
    pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
    pg_sys::RegisterSubXactCallback(Some(handle_subtransaction_event), std::ptr::null_mut());
}

/// DROP DATABASE waits until every process has closed its files, and PostgreSQL's own waits for a lock do that too.
pub fn absorb_signal_barrier() {
    // SAFETY: a signal handler sets the flag, so it is read as volatile. No caller is inside an operation on a file.
    unsafe {
        if (&raw const pg_sys::ProcSignalBarrierPending).read_volatile() != 0 && pg_sys::CritSectionCount == 0 {
            pg_sys::ProcessProcSignalBarrier();
        }
    }
}

/// Every wait outside PostgreSQL polls this function or `is_terminating`.
pub fn is_interrupted() -> bool {
    absorb_signal_barrier();
    // SAFETY: signal handlers set these flags, so they are read as volatile.
    unsafe {
        let is_canceled =
            pg_sys::QueryCancelHoldoffCount == 0 && (&raw const pg_sys::QueryCancelPending).read_volatile() != 0;
        let flags = [&raw const pg_sys::ProcDiePending, &raw const pg_sys::TransactionTimeoutPending];
        (&raw const pg_sys::InterruptHoldoffCount).read_volatile() == 0
            && (is_canceled || flags.into_iter().any(|flag| flag.read_volatile() != 0))
    }
}

pub fn is_terminating() -> bool {
    absorb_signal_barrier();
    // SAFETY: a signal handler sets the flag, so it is read as volatile.
    unsafe { (&raw const pg_sys::ProcDiePending).read_volatile() != 0 || pg_sys::proc_exit_inprogress }
}

/// Opens a connection to the node's gateway.
pub fn connect() -> Result<StorageTransaction> {
    let should_cancel_request = || is_interrupted() || waits::missed_locks::should_cancel_wait();
    let connection = Connection::connect(&settings::get_gateway_socket(), should_cancel_request)?;
    Ok(Transaction::new(connection.with_slow_request_observer(crate::transaction::waits::set_storage_wait)))
}

/// Every operation that may insert, wait or change the mode runs through this function, which keeps the wait epochs current.
#[inline]
fn run_operation<T>(transaction: &mut StorageTransaction, operation: impl FnOnce(&mut StorageTransaction) -> T) -> T {
    let (check_count, had_deferred_work) = (transaction.get_check_count(), transaction.has_deferred_work());
    let result = operation(transaction);
    (check_count..transaction.get_check_count()).for_each(epochs::record_check);
    if let Some(positions) = transaction.take_wait_positions() {
        positions.into_iter().for_each(epochs::record_storage_wait);
    }
    if transaction.has_deferred_work() != had_deferred_work {
        table_waits::set_deferred_work(!had_deferred_work);
    }
    result
}

impl Session {
    fn connect() -> Result<Self> {
        let mut transaction = connect()?;
        transaction.enable_wait_positions();
        Ok(Self {
            transaction,
            is_active: false,
            is_used: false,
            has_connection_error: false,
            is_pooled: false,
            savepoints: Vec::new(),
            enclosing_violation: None,
        })
    }

    fn get_savepoint_level(&self) -> i32 {
        self.savepoints.last().map_or(TOP_NESTING_LEVEL, |&(level, _)| level)
    }

    #[inline]
    fn begin_use(&mut self) -> Result<()> {
        self.is_used = true;
        if !self.is_active {
            self.is_active = true;
            self.transaction.set_catalog_lsn(freshness::get_transaction_catalog_lsn());
            spill::configure_spilling(&mut self.transaction);
            bulk::configure_transaction(&mut self.transaction)?;
        }
        if self.get_savepoint_level() < TRANSACTION.nesting_level.get() {
            let savepoint = self.create_savepoint()?;
            self.savepoints.push((TRANSACTION.nesting_level.get(), savepoint));
        }
        self.enclosing_violation.take().map_or(Ok(()), Err)
    }

    /// This validates the speculation and the inserts of the enclosing statement. Their failure is not for the
    /// subtransaction's exception handler, which might retry forever, so it is raised with a SQLSTATE that
    /// `WHEN OTHERS` does not catch. The enclosing statement then runs again, or reports the error of its checks.
    #[cold]
    fn create_savepoint(&mut self) -> Result<Savepoint> {
        let result = self.enclosing_violation.take().map_or_else(
            || run_operation(&mut self.transaction, |transaction| block_on(transaction.create_savepoint())),
            Err,
        );
        result.inspect_err(|error| {
            let has_speculation_failed =
                error.kind == ErrorKind::SerializationFailure && self.transaction.is_speculating();
            let has_check_failed =
                self.transaction.has_pending_checks() && !has_speculation_failed && error.kind != ErrorKind::Canceled;
            self.enclosing_violation = has_check_failed.then(|| error.clone());
            if has_speculation_failed || has_check_failed {
                Report::new("P0004", format!("a statement before this exception block has failed: {error}")).raise();
            }
        })
    }
}

#[inline]
fn with_session<T>(function: impl FnOnce(&mut Session) -> Result<T>) -> Result<T> {
    match &mut *SESSION.borrow_mut() {
        Some(session) => function(session),
        absent => function(absent.insert(Session::connect()?)),
    }
}

/// Runs `function` on the storage transaction. `function` must not call PostgreSQL.
#[inline]
pub fn try_with<T>(function: impl FnOnce(&mut StorageTransaction) -> Result<T>) -> Result<T> {
    speculation::check_not_discarded();
    with_session(|session| {
        session.begin_use().and_then(|()| run_operation(&mut session.transaction, function)).inspect_err(|error| {
            session.has_connection_error |= matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown);
        })
    })
}

/// Runs `function` on the connection of a pooled backend, without beginning the storage transaction.
pub fn with_connection<T>(function: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
    with_session(|session| {
        session.is_pooled = true;
        function(session.transaction.get_storage_mut())
    })
}

/// Makes later requests reflect the commit at `lsn`.
pub fn observe_lsn(lsn: Lsn) {
    SESSION.borrow_mut().iter_mut().for_each(|session| session.transaction.observe_lsn(lsn));
}

/// Must follow the grant of a PostgreSQL lock that excludes writers. See `waterline_client::gateway::DeferredCommitGuard`.
pub fn wait_for_deferred_commits() {
    with_session(|session| session.transaction.get_storage_mut().wait_for_deferred_commits()).or_raise();
    snapshot::discard_position();
}

/// Like `try_with`, but raises an error as PostgreSQL would report it.
#[inline]
pub fn with<T>(function: impl FnOnce(&mut StorageTransaction) -> Result<T>) -> T {
    try_with(function).unwrap_or_else(|error| raise_storage_error(error))
}

/// Runs `function` if the storage transaction has begun. Starts no savepoint, so `function` must not write or lock.
pub fn with_active<T>(function: impl FnOnce(&mut StorageTransaction) -> T) -> Option<T> {
    SESSION
        .borrow_mut()
        .as_mut()
        .filter(|session| session.is_active)
        .map(|session| run_operation(&mut session.transaction, function))
}

/// Returns whether PostgreSQL's current transaction has used storage.
pub fn has_used_storage() -> bool {
    SESSION.borrow().as_ref().is_some_and(|session| session.is_active && session.is_used)
}

#[cold]
pub fn raise_storage_error(error: Error) -> ! {
    if error.kind == ErrorKind::UniqueViolation
        && let Some(violation) = with_active(Transaction::take_violation).flatten()
    {
        // SAFETY: storage is used only inside a transaction, where the catalog is readable.
        unsafe { index::raise_deferred_violation(violation) };
    }
    raise_error(error)
}

/// Returns the transaction's check count if any of its checks is pending.
#[inline]
pub fn get_pending_check_count() -> Option<u64> {
    with_active(|transaction| transaction.has_pending_checks().then(|| transaction.get_check_count())).flatten()
}

/// Returns whether a pending check was made by an insert under `lock_timeout`.
pub fn can_checks_time_out() -> bool {
    with_active(|transaction| transaction.can_checks_time_out()) == Some(true)
}

/// Verifies the keys that were inserted without waiting, and raises the first duplicate. Other modules use `barrier`.
pub fn check_inserts() {
    if with_active(|transaction| transaction.has_pending_checks()) == Some(true) {
        with(|transaction| block_on(transaction.check_inserts()));
    }
}

/// Like `check_inserts`, where no error can be raised. If it returns false, the next use of the transaction raises the error.
/// It leaves the checks of a speculation to its validation.
pub fn try_check_inserts() -> bool {
    let Ok(mut session) = SESSION.try_borrow_mut() else { return true };
    let Some(Session { transaction, enclosing_violation, is_active: true, .. }) = &mut *session else { return true };
    if enclosing_violation.is_none() && !transaction.can_defer_checks() {
        *enclosing_violation = run_operation(transaction, |transaction| block_on(transaction.check_inserts())).err();
    }
    enclosing_violation.is_none()
}

pub fn is_in_subtransaction() -> bool {
    TRANSACTION.nesting_level.get() > TOP_NESTING_LEVEL
}

/// A transaction with a strong lock, an advisory lock or a transaction id has local effects that must follow its outcome.
unsafe fn can_defer_commit() -> bool {
    pool::is_commit_deferrable()
        && settings::is_deferred_commit_enabled()
        && !lock_releases::may_block_others()
        // Only the backend can describe a duplicate key.
        && with_active(|transaction| transaction.can_defer_checks() || !transaction.has_pending_checks()) == Some(true)
}

unsafe fn commit() {
    if with_active(|_| ()).is_none() {
        return speculation::validate();
    }
    bulk::check_task_began();
    let schema_lsn = ddl::get_schema_lsn();
    if pg_sys::XactIsoLevel == pg_sys::XACT_SERIALIZABLE as i32 {
        // COPY can write without a snapshot, and must still be ordered against other commits' reads.
        with_active(|transaction| transaction.set_serializable(transaction.get_newest_known_lsn()));
    }
    let mut commit_lsn = None;
    if can_defer_commit() {
        speculation::defer_commit(|| {
            with(|transaction| {
                let request = block_on(transaction.take_commit_request(schema_lsn))?;
                Ok(request.inspect(|_| transaction.get_storage_mut().record_deferred_commit()))
            })
        });
    } else {
        speculation::validate();
        commit_lsn = try_with(|transaction| block_on(transaction.commit(schema_lsn))).unwrap_or_else(|error| {
            if error.kind == ErrorKind::OutcomeUnknown {
                ddl::record_unknown_outcome();
            }
            raise_storage_error(error)
        });
    }
    SESSION.borrow_mut().iter_mut().for_each(|session| session.is_active = false);
    commit_lsn.into_iter().for_each(ddl::record_commit);
}

unsafe fn end_transaction() {
    scan::free_all_states();
    handle::clear_handles();
    table::clear_new_storage();
    table::clear_wide_values();
    table::attach_row_ids(None);
    table::deleted_versions::clear_versions();
    snapshot::end_transaction();
    crate::transaction::waits::end_transaction();
    crate::access::sequence::clear_old_values();
    crate::pg::huge_pages::count_transaction();
    TRANSACTION.reset();
    let is_repeated = speculation::is_discarded_in_block();
    if is_repeated {
        suspension::undo_statements();
    }
    roll_back();
    block_locks::end_transaction(is_repeated || suspension::is_detaching());
    spill::release_disk_space();
}

/// Rolls back whatever was not committed. Never raises: closing the connection rolls back too.
fn roll_back() {
    let Ok(mut current) = SESSION.try_borrow_mut() else { return };
    let Some(session) = &mut *current else { return };
    session.savepoints.clear();
    session.enclosing_violation = None;
    let has_failed = std::mem::take(&mut session.is_active) && block_on(session.transaction.rollback()).is_err();
    if (has_failed || session.has_connection_error) && !session.is_pooled {
        *current = None;
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_transaction_event(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    use pg_sys::XactEvent::{XACT_EVENT_ABORT, XACT_EVENT_COMMIT, XACT_EVENT_PRE_COMMIT, XACT_EVENT_PRE_PREPARE};
    match event {
        XACT_EVENT_PRE_COMMIT if suspension::is_detaching() => {}
        XACT_EVENT_PRE_COMMIT => {
            pool::late_interrupts::check_expired_timeouts();
            // PostgreSQL runs the ON COMMIT actions of temporary tables after this event, but they can fail or be
            // canceled. Clearing the flag leaves its own call nothing to do.
            let temporary_flag = pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32;
            if pg_sys::MyXactFlags & temporary_flag != 0 {
                pg_sys::PreCommit_on_commit_actions();
            }
            if lock_releases::may_block_others() {
                speculation::validate();
            }
            ddl::prepare_commit();
            pg_sys::MyXactFlags &= !temporary_flag;
            commit();
        }
        XACT_EVENT_PRE_PREPARE => raise_unsupported("PREPARE TRANSACTION", "Use COMMIT."),
        XACT_EVENT_COMMIT => end_transaction(),
        pg_sys::XactEvent::XACT_EVENT_PARALLEL_COMMIT | pg_sys::XactEvent::XACT_EVENT_PARALLEL_ABORT => {
            spill::release_disk_space()
        }
        XACT_EVENT_ABORT => {
            speculation::abort_transaction();
            end_transaction();
        }
        _ => {}
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_subtransaction_event(
    event: pg_sys::SubXactEvent::Type,
    _id: pg_sys::SubTransactionId,
    _parent_id: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    use pg_sys::SubXactEvent::{SUBXACT_EVENT_ABORT_SUB, SUBXACT_EVENT_COMMIT_SUB, SUBXACT_EVENT_START_SUB};
    let level = pg_sys::GetCurrentTransactionNestLevel();
    match event {
        SUBXACT_EVENT_START_SUB => return TRANSACTION.nesting_level.set(level),
        SUBXACT_EVENT_COMMIT_SUB | SUBXACT_EVENT_ABORT_SUB => TRANSACTION.nesting_level.set(level - 1),
        _ => return,
    }
    savepoints::end_subtransaction(event == SUBXACT_EVENT_ABORT_SUB);
    if event == SUBXACT_EVENT_ABORT_SUB {
        table_waits::accept_outcome();
        epochs::resume_current_epoch();
        first_statement::abort_subtransaction();
    }
    let mut session = SESSION.borrow_mut();
    let Some(session) = &mut *session else { return };
    let Some((_, savepoint)) = session.savepoints.pop_if(|(savepoint_level, _)| *savepoint_level == level) else {
        return;
    };
    if event == SUBXACT_EVENT_ABORT_SUB {
        session.enclosing_violation = None;
        // If releasing the locks fails, they are held until the transaction ends, which is safe.
        let _ = run_operation(&mut session.transaction, |transaction| block_on(transaction.rollback_to(savepoint)));
    } else if session.get_savepoint_level() < level - 1 {
        session.savepoints.push((level - 1, savepoint));
    }
}
