//! Makes generated values ascend in the order in which transactions get a row, table or advisory lock.
//!
//! In PostgreSQL that holds for the clock and for a sequence with CACHE 1. Here a speculation may not have its locks yet,
//! and a node's range may be older than a value that the previous holder took on another node.
//!
//! An UPDATE computes its row before it locks it, and again if the row has changed. Either time the value must exceed those
//! of the version that it has read, so such a statement takes a new range without having a lock.
//!
//! An ordinary statement takes its table locks without a new range. Instead, the holder of a table lock that conflicts with them
//! expires the ranges of every node before it lets that node's statements continue.

use std::cell::{Cell, RefCell};
use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, CmdType, Datum, FunctionCallInfo};
use waterline_types::{Lsn, SequenceId};

use crate::builtin::BuiltinFunction;
use crate::ddl::locks::get_cluster_lock_count;
use crate::local::BackendLocal;
use crate::{ffi, speculation, transaction};

pub const CLOCK_FUNCTIONS: [(u32, &CStr, BuiltinFunction); 4] = [
    (pg_sys::F_CLOCK_TIMESTAMP, c"clock_timestamp", read_clock::<{ pg_sys::F_CLOCK_TIMESTAMP }>),
    (pg_sys::F_TIMEOFDAY, c"timeofday", read_clock::<{ pg_sys::F_TIMEOFDAY }>),
    (pg_sys::F_UUIDV7_, c"uuidv7", read_clock::<{ pg_sys::F_UUIDV7_ }>),
    (pg_sys::F_UUIDV7_INTERVAL, c"uuidv7_interval", read_clock::<{ pg_sys::F_UUIDV7_INTERVAL }>),
];

/// The last time that the current transaction required a new range of a sequence.
struct Renewal {
    transaction_id: pg_sys::LocalTransactionId,
    sequence: SequenceId,
    /// Of row locks, and of the other locks.
    lock_counts: (u64, u64),
    /// `None` once the command has ended.
    command: Option<pg_sys::CommandId>,
    read_number: u64,
    lock_wait_count: u64,
    /// The commits up to here took their values before the range was requested.
    known_lsn: Lsn,
}

/// A transaction, with its counts of rows locked by a FOR KEY SHARE clause and of LOCK statements.
static EXPLICIT_LOCK_COUNTS: BackendLocal<Cell<(pg_sys::LocalTransactionId, (u64, u64))>> =
    BackendLocal::new(Cell::new((0, (0, 0))));

static RENEWALS: BackendLocal<RefCell<Vec<Renewal>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Counts the runs of statements that lock the rows that they read, and their rechecks of changed rows.
static READ_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
/// The last of those by the innermost such statement that is running, or 0.
static READ_NUMBER: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

/// Restores `READ_NUMBER` of the enclosing statement when it is dropped.
pub struct LockingReadScope {
    outer_number: u64,
    has_row_marks: bool,
}

impl LockingReadScope {
    #[inline]
    pub unsafe fn enter(statement: &pg_sys::PlannedStmt) -> Self {
        let scope = Self { outer_number: READ_NUMBER.get(), has_row_marks: !statement.rowMarks.is_null() };
        let is_update = |plan: *mut pg_sys::Plan| {
            plan.as_ref().is_some_and(|plan| plan.type_ == pg_sys::NodeTag::T_ModifyTable)
                && matches!((*plan.cast::<pg_sys::ModifyTable>()).operation, CmdType::CMD_UPDATE | CmdType::CMD_MERGE)
        };
        let mut marks = ffi::iter_pointers::<pg_sys::PlanRowMark>(statement.rowMarks);
        if ffi::iter_pointers(statement.subplans).chain([statement.planTree]).any(is_update)
            || marks.any(|mark| (*mark).markType < pg_sys::RowMarkType::ROW_MARK_KEYSHARE)
        {
            record_locking_read();
        }
        scope
    }
}

impl Drop for LockingReadScope {
    fn drop(&mut self) {
        READ_NUMBER.set(self.outer_number);
        // A FETCH locks rows without advancing the command id.
        if self.has_row_marks {
            RENEWALS.borrow_mut().iter_mut().for_each(|last| last.command = None);
        }
    }
}

/// Must be called when the running statement moves on to a newer version of a row.
pub fn record_locking_read() {
    READ_COUNT.set(READ_COUNT.get() + 1);
    READ_NUMBER.set(READ_COUNT.get());
}

/// Returns the counts of row locks and of the other locks.
#[inline]
pub unsafe fn get_lock_counts() -> (u64, u64) {
    let (row_count, table_count) = get_explicit_lock_counts();
    (get_row_lock_count() + row_count, get_cluster_lock_count() + table_count)
}

#[inline]
unsafe fn get_explicit_lock_counts() -> (u64, u64) {
    let (transaction_id, counts) = EXPLICIT_LOCK_COUNTS.get();
    if transaction_id == (*pg_sys::MyProc).vxid.lxid { counts } else { (0, 0) }
}

/// Counts locks whose modes renew no range when a foreign key check or an ordinary statement takes them.
pub unsafe fn record_explicit_locks(row_count: u64, table_count: u64) {
    let counts = get_explicit_lock_counts();
    EXPLICIT_LOCK_COUNTS.set(((*pg_sys::MyProc).vxid.lxid, (counts.0 + row_count, counts.1 + table_count)));
}

/// Must be called when the executor has locked the version that was committed at `lsn`.
#[inline]
pub fn record_locked_version(lsn: Lsn) {
    RENEWALS.borrow_mut().retain(|last| last.known_lsn >= lsn);
}

#[inline]
fn get_row_lock_count() -> u64 {
    transaction::with_active(|transaction| transaction.get_row_lock_count()).unwrap_or(0)
}

/// Returns whether the next value of `relation` must come from a range that is requested now. New row locks cause that
/// once per command, and again after a wait or for a newer version,
/// so that a bulk upsert does not wait for the log at each row.
#[inline]
pub unsafe fn needs_new_range(relation: pg_sys::Relation) -> bool {
    let lock_counts = get_lock_counts();
    if lock_counts == (0, 0) && READ_NUMBER.get() == 0 || super::get_definition(relation).1 > 1 {
        return false;
    }
    let (transaction_id, sequence) = ((*pg_sys::MyProc).vxid.lxid, super::get_sequence_id(relation));
    let command = Some(pg_sys::GetCurrentCommandId(false));
    let (lock_wait_count, known_lsn) =
        transaction::with_active(|transaction| (transaction.get_lock_wait_count(), transaction.get_newest_known_lsn()))
            .unwrap_or_default();
    let mut renewals = RENEWALS.borrow_mut();
    renewals.retain(|last| {
        let is_current = (last.lock_counts.0 == lock_counts.0
            || (last.command, last.lock_wait_count) == (command, lock_wait_count))
            && last.lock_counts.1 == lock_counts.1
            && last.read_number >= READ_NUMBER.get();
        last.transaction_id == transaction_id && (last.sequence != sequence || is_current)
    });
    let is_due = renewals.iter().all(|last| last.sequence != sequence);
    if is_due {
        renewals.push(Renewal {
            transaction_id,
            sequence,
            lock_counts,
            command,
            read_number: READ_COUNT.get(),
            lock_wait_count,
            known_lsn,
        });
    }
    is_due
}

/// Also ends the speculation, because another attempt could not reuse the value. After a hand-over that would fail it, and
/// the previous holder has already taken its values.
pub fn take_deferred_locks() {
    if transaction::with_active(|transaction| transaction.is_dependent()) != Some(true) {
        speculation::validate();
    }
}

/// Owns nothing that needs dropping, so an error may jump over it.
unsafe extern "C-unwind" fn read_clock<const OID: u32>(call: FunctionCallInfo) -> Datum {
    call_after_locks(OID, call)
}

#[pg_guard]
unsafe extern "C-unwind" fn call_after_locks(oid: u32, call: FunctionCallInfo) -> Datum {
    if speculation::is_reading_cache() && get_lock_counts().0 > 0 {
        speculation::validate();
    }
    super::call_original(oid, call)
}
