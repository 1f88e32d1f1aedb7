//! Takes the values of a sequence with CACHE 1 from the log leader, so that they ascend across the cluster.
//!
//! **Invariant.** A value is requested after its statement began, after all earlier locks of its transaction were granted,
//! and after every commit that the transaction has observed. `take_value` enforces this. The locks include those of
//! inserted keys, with the exception in [`super::keys`].
//!
//! A statement that calls `nextval` repeatedly requests ranges of doubling size. `HeldRange::is_usable` names the only
//! case in which a call needs no request. The unused values go back to the leader, which accepts them unless it has
//! granted later ones.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pgrx::pg_sys::{self, NodeTag};
use waterline_ipc::block_on;
use waterline_transaction::sequence::{SequenceGrant, SequenceRequest, SequenceReturn};
use waterline_types::record::{SequenceDefinition, SequenceState};
use waterline_types::{ErrorKind, Result, SequenceId};

use crate::ddl::locks::get_cluster_lock_count;
use crate::pg::error::raise_error;
use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::store;
use crate::transaction::speculation::{PENDING_RETURNS, queue_returns};
use crate::transaction::waits::queue_waits;
use crate::transaction::{self, lock_releases, speculation};

/// Larger ranges would often end early, and leave gaps beside other writers.
const MAX_RANGE_COUNT: u32 = 4000;
/// Ends a range after a delay that no lock or read reveals, such as `pg_sleep` or a pause in the input of COPY.
const MAX_RANGE_AGE: Duration = Duration::from_millis(25);
/// Once this many statements of a function have requested values, they count as one bulk statement and share ranges.
const MIN_BULK_STATEMENT_COUNT: u64 = 16;

/// What changes when a transaction ends, waits for a row, or takes an advisory lock or a lock of DDL.
#[derive(Clone, Copy, PartialEq, Eq)]
struct LockHistory {
    transaction_id: pg_sys::LocalTransactionId,
    row_wait_count: u64,
    cluster_lock_count: u64,
}

unsafe fn get_lock_history() -> LockHistory {
    LockHistory {
        transaction_id: (*pg_sys::MyProc).vxid.lxid,
        row_wait_count: transaction::with_active(|transaction| transaction.get_lock_wait_count()).unwrap_or(0),
        cluster_lock_count: get_cluster_lock_count(),
    }
}

#[derive(Clone, Copy)]
struct Statement {
    number: u64,
    /// The number of rows in the VALUES list that the statement inserts, if it does.
    values_row_count: Option<u32>,
}

struct HeldRange {
    grant: SequenceGrant,
    increment: i64,
    used_count: u32,
    /// How many statements inside the outermost one have requested values of the sequence.
    statement_count: u64,
    /// A *run* is a series of ranges, each of which was used up while it was usable. This is the size of its first range.
    run_first_count: u32,
    /// The size of all the run's earlier ranges.
    run_earlier_count: u32,
    statement_number: u64,
    lock_history: LockHistory,
    table_lock_release_ns: u64,
    grant_time: Instant,
}

/// The innermost running statement.
static STATEMENT: BackendLocal<Cell<Option<Statement>>> = BackendLocal::new(Cell::new(None));
static STATEMENT_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
/// Empty outside a statement.
static RANGES: BackendLocal<RefCell<BTreeMap<SequenceId, HeldRange>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));
/// A key that is not generated may be unchecked.
static ARE_CHECKS_REQUIRED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

impl HeldRange {
    /// Returns whether the transaction has neither waited for another nor observed one since the grant.
    #[inline]
    unsafe fn is_usable(&self) -> bool {
        let has_observed_nothing = transaction::with_active(|transaction| {
            transaction.get_newest_known_lsn() <= self.grant.lsn && !transaction.has_deferred_locks()
        });
        // Another statement may have waited for a table lock.
        let is_same_bulk_statement = STATEMENT.get().is_some_and(|statement| statement.number == self.statement_number)
            || self.statement_count >= MIN_BULK_STATEMENT_COUNT
                && self.table_lock_release_ns == lock_releases::get_last_release_ns();
        is_same_bulk_statement
            && has_observed_nothing != Some(false)
            && self.lock_history == get_lock_history()
            && self.grant_time.elapsed() < MAX_RANGE_AGE
    }

    fn get_value(&self, index: u32) -> i64 {
        self.grant.range.first.wrapping_add(self.increment.wrapping_mul(index.into()))
    }

    fn build_return(&self, sequence: SequenceId) -> Option<SequenceReturn> {
        let state = self.used_count.checked_sub(1).map_or(self.grant.initial_state, |index| SequenceState {
            last_value: self.get_value(index),
            is_called: true,
        });
        (self.used_count < self.grant.range.count).then_some(SequenceReturn {
            sequence,
            last_grant: self.grant.id,
            state,
        })
    }
}

/// Must enclose each step of a statement, at every nesting level.
pub struct StatementScope {
    outer_statement: Option<Statement>,
}

impl StatementScope {
    /// `plan` is `None` for a utility statement.
    #[inline]
    pub unsafe fn enter(plan: Option<&pg_sys::PlannedStmt>) -> Self {
        STATEMENT_COUNT.set(STATEMENT_COUNT.get() + 1);
        let insert = plan.filter(|plan| plan.commandType == pg_sys::CmdType::CMD_INSERT);
        let values_row_count = insert.and_then(|plan| count_values_rows((*plan.planTree).lefttree));
        Self { outer_statement: STATEMENT.replace(Some(Statement { number: STATEMENT_COUNT.get(), values_row_count })) }
    }
}

impl Drop for StatementScope {
    #[inline]
    fn drop(&mut self) {
        STATEMENT.set(self.outer_statement);
        if self.outer_statement.is_none() {
            return_unused_values();
        }
    }
}

/// Only the estimate for a VALUES list is exact. Any other could request far more values than the statement uses.
unsafe fn count_values_rows(plan: *mut pg_sys::Plan) -> Option<u32> {
    let node = plan.as_ref().filter(|node| node.qual.is_null())?;
    match node.type_ {
        NodeTag::T_ValuesScan => Some(node.plan_rows as u32),
        NodeTag::T_Sort => count_values_rows(node.lefttree),
        NodeTag::T_SubqueryScan => count_values_rows((*plan.cast::<pg_sys::SubqueryScan>()).subplan),
        _ => None,
    }
}

#[inline]
pub(super) unsafe fn take_value(relation: pg_sys::Relation, definition: SequenceDefinition) -> i64 {
    let sequence = super::get_sequence_id(relation);
    if ARE_CHECKS_REQUIRED.take() {
        acquire_pending_locks();
    }
    if let Some(range) = RANGES.borrow_mut().get_mut(&sequence)
        && range.used_count < range.grant.range.count
        && range.is_usable()
    {
        range.used_count += 1;
        let last_value = range.get_value(range.grant.range.count - 1);
        transaction::with_active(|transaction| transaction.record_sequence_value(sequence, last_value));
        return range.get_value(range.used_count - 1);
    }
    match request_range(sequence, definition) {
        Ok(value) => value,
        Err(error) if error.kind == ErrorKind::SequenceExhausted => super::raise_exhausted(relation, &definition),
        Err(error) if error.kind == ErrorKind::SerializationFailure => super::raise_dropped(relation),
        Err(error) => raise_error(error),
    }
}

/// Makes the pending duplicate checks precede the next value.
pub fn require_checks() {
    ARE_CHECKS_REQUIRED.set(true);
}

pub(super) fn has_ranges() -> bool {
    !RANGES.borrow().is_empty()
}

/// Returns whether `value` is in the used part of a range.
pub(super) fn is_recent_value(value: i64) -> bool {
    RANGES.borrow().values().any(|range| {
        let (first, last) = (range.get_value(0), range.get_value(range.used_count - 1));
        (first.min(last)..=first.max(last)).contains(&value)
    })
}

fn acquire_pending_locks() {
    speculation::check_not_discarded();
    if transaction::with_active(|storage| storage.has_deferred_locks() || storage.has_pending_checks()) == Some(true) {
        transaction::with(|storage| block_on(storage.acquire_pending_locks()));
    }
}

/// Returns the first value of the new range.
unsafe fn request_range(sequence: SequenceId, definition: SequenceDefinition) -> Result<i64> {
    let continues_run = RANGES.borrow().get(&sequence).is_some_and(|range| range.is_usable());
    acquire_pending_locks();
    // A failed attempt could not return its earlier values once the cycle has restarted.
    if definition.is_cyclic && speculation::has_sequence_grant(sequence) {
        prepare_side_effect(SideEffect::Unrepeatable);
    }
    let (statement, previous) = (STATEMENT.get(), RANGES.borrow_mut().remove(&sequence));
    queue_returns(previous.as_ref().and_then(|range| range.build_return(sequence)));
    let run_count = previous.as_ref().map_or(0, |range| range.run_earlier_count.saturating_add(range.used_count));
    let run_first_count = previous.as_ref().filter(|_| continues_run).map(|range| range.run_first_count);
    let is_new =
        |statement: &Statement| previous.as_ref().is_none_or(|range| range.statement_number < statement.number);
    let count = match run_first_count {
        Some(first_count) => run_count - first_count,
        // A new run is expected to be as long as the last one.
        None => statement.filter(is_new).and_then(|statement| statement.values_row_count).unwrap_or(run_count),
    };
    let request = SequenceRequest { sequence, definition, count: count.clamp(1, MAX_RANGE_COUNT) };
    let grant = call_leader(Some(request))?.expect("the reply to a request has a grant");
    speculation::record_sequence_grant(sequence, &grant);
    queue_waits::end_replay();
    if let Some(statement) = statement {
        let range = HeldRange {
            grant,
            increment: definition.increment,
            used_count: 1,
            statement_count: previous.as_ref().map_or(0, |range| range.statement_count) + u64::from(is_new(&statement)),
            run_first_count: run_first_count.unwrap_or(grant.range.count),
            run_earlier_count: if continues_run { run_count } else { 0 },
            statement_number: statement.number,
            lock_history: get_lock_history(),
            table_lock_release_ns: lock_releases::get_last_release_ns(),
            grant_time: Instant::now(),
        };
        RANGES.borrow_mut().insert(sequence, range);
    }
    Ok(grant.range.first)
}

fn call_leader(request: Option<SequenceRequest>) -> Result<Option<SequenceGrant>> {
    transaction::with_active(|transaction| {
        PENDING_RETURNS.borrow().iter().for_each(|unused| transaction.record_sequence_return(unused))
    });
    // SAFETY: only a backend's main thread takes and returns values.
    unsafe {
        store::try_run_separately(|storage| block_on(storage.take_sequence_values(PENDING_RETURNS.take(), request)))
    }
}

/// Returns what undoes the last call for `sequence`, if that used a range.
#[inline]
pub(super) fn build_last_value_return(sequence: SequenceId) -> Option<SequenceReturn> {
    let ranges = RANGES.borrow();
    let range = ranges.get(&sequence)?;
    HeldRange { used_count: range.used_count - 1, ..*range }.build_return(sequence)
}

/// Ends all ranges, and queues the return of their unused values.
pub(super) fn end_ranges() {
    queue_returns(RANGES.take().iter().filter_map(|(&sequence, range)| range.build_return(sequence)));
}

/// Ends all ranges and sends the queued returns. Never raises, because a lost return only leaves a gap.
#[inline]
pub(super) fn return_unused_values() {
    if !RANGES.borrow().is_empty() {
        end_ranges();
    }
    if !PENDING_RETURNS.borrow().is_empty() {
        let _ = call_leader(None);
    }
}
