//! Keeps a node that has missed a catalog change from acting on its old catalog.
//!
//! A background process keeps confirming a position up to which the local catalog and sequence ranges have every change.
//! - Safety needs no clock. A commit carries the position that was confirmed when its transaction began, and the log
//!   rejects it if the node missed a change above that. A read makes the same check once it has its position.
//! - A confirmation is also a lease. DDL that skipped a node returns only after the lease has expired, and a node without
//!   a lease catches up before it runs a statement (`lease_checks`). So those checks rarely fail, and names resolve as on
//!   other nodes.
//! - Each confirmation renews the node's session with the log, so a node with a lease can lock and commit.

use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pgrx::{pg_guard, pg_sys};
use waterline_ipc::{block_on, get_uptime_ms};
use waterline_types::Lsn;

use super::progress::{self, is_blocking_applier};
use crate::ddl::apply::launcher::{describe_process, wait_for_latch};
use crate::ddl::peers::nodes;
use crate::pg::error::Report;
use crate::session::pool::interrupts::is_statement_interrupted;
use crate::transaction::block_locks;
use crate::transaction::catalog::shared::{get_progress_variable, get_state, get_transaction_starts};
use crate::transaction::catalog::store::{self, try_run_separately};
use crate::transaction::state::TRANSACTION;

pub const LEASE_DURATION: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_INTERVAL_MS: i64 = 20;
/// A node that cannot reach storage must still run ROLLBACK.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);

/// All zeros is the initial state.
pub struct CatalogLeaseState {
    /// The launcher has applied every change at or below this schema position.
    synchronized_lsn: AtomicU64,
    confirmed_lsn: AtomicU64,
    /// The newest `Session::missed_change_lsn` of this node that the launcher has seen.
    missed_change_lsn: AtomicU64,
    /// When `confirmed_lsn` last passed `missed_change_lsn`.
    catch_up_timestamp: AtomicI64,
    /// Counts the history entries whose commit the node has stopped following, although it is exempt from their invalidation.
    undecided_entry_count: AtomicU64,
    /// How many of those were decided before `confirmed_lsn` was requested.
    decided_entry_count: AtomicU64,
    /// Until when backends wait for the expired lease. 0 while none has waited.
    renewal_deadline_ms: AtomicU64,
}

/// The confirmed position at the start of a backend's transaction, if it has advanced since.
pub struct TransactionStart {
    local_transaction_id: AtomicU32,
    confirmed_lsn: AtomicU64,
}

pub unsafe fn register_process() {
    let mut process = describe_process(c"waterline catalog lease", c"waterline_renew_catalog_lease");
    process.bgw_restart_time = 1;
    pg_sys::RegisterBackgroundWorker(&mut process);
}

/// Unlike the launcher, this process never waits for a page server while the schema is unchanged.
#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_renew_catalog_lease(_argument: pg_sys::Datum) {
    pg_sys::BackgroundWorkerUnblockSignals();
    let freshness = &get_state().freshness;
    loop {
        let request_time_ms = get_uptime_ms();
        let undecided_entry_count = freshness.undecided_entry_count.load(SeqCst);
        let result = try_run_separately(|storage| {
            if freshness.has_undecided_entry() {
                // The entry's transaction holds this lock until the log has its outcome.
                store::lock_head(storage)?;
                block_on(storage.rollback())?;
            }
            block_on(storage.renew_session())
        });
        // The launcher reports an unreachable log.
        if let Ok(position) = result {
            // A new cluster has no schema position until the launcher has created the system tables.
            wait_for_launcher(|| freshness.get_synchronized_lsn() >= position.schema_lsn.max(Lsn(1)));
            freshness.confirm_position(position.lsn.max(freshness.get_synchronized_lsn()), request_time_ms);
            freshness.decided_entry_count.store(undecided_entry_count, SeqCst);
            if freshness.has_lease() {
                freshness.renewal_deadline_ms.store(0, SeqCst);
            }
            pg_sys::ConditionVariableBroadcast(get_progress_variable());
            if !freshness.has_lease() {
                continue;
            }
        }
        wait_for_latch(RENEWAL_INTERVAL);
    }
}

unsafe fn wait_for_launcher(is_done: impl Fn() -> bool) {
    while !is_done() {
        get_state().wake_launcher();
        // The launcher may be applying a DROP DATABASE, while the caller holds off interrupts.
        crate::transaction::absorb_signal_barrier();
        pg_sys::ConditionVariableTimedSleep(get_progress_variable(), POLL_INTERVAL_MS, pg_sys::PG_WAIT_EXTENSION);
    }
    pg_sys::ConditionVariableCancelSleep();
}

impl CatalogLeaseState {
    pub fn get_synchronized_lsn(&self) -> Lsn {
        Lsn(self.synchronized_lsn.load(SeqCst))
    }

    pub fn set_synchronized_lsn(&self, schema_lsn: Lsn) {
        self.synchronized_lsn.store(schema_lsn.0, SeqCst);
    }

    fn get_confirmed_lsn(&self) -> Lsn {
        Lsn(self.confirmed_lsn.load(SeqCst))
    }

    #[inline]
    pub fn has_lease(&self) -> bool {
        block_locks::get_table().has_catalog_lease() && self.has_confirmed(Lsn::ZERO)
    }

    /// Returns whether backends see every change at or below `lsn`, and no later one is known to be missing.
    #[inline]
    fn has_confirmed(&self, lsn: Lsn) -> bool {
        !self.has_undecided_entry() && self.get_confirmed_lsn() >= lsn.max(Lsn(self.missed_change_lsn.load(SeqCst)))
    }

    #[inline]
    fn has_undecided_entry(&self) -> bool {
        self.decided_entry_count.load(SeqCst) < self.undecided_entry_count.load(SeqCst)
    }

    /// Suspends the lease until the log has the outcome of the history entry that is being committed, and the node has too.
    pub fn record_undecided_entry(&self) {
        self.undecided_entry_count.fetch_add(1, SeqCst);
        block_locks::get_table().begin_lock_generation();
    }

    /// Must be called before the change becomes visible.
    pub fn record_missed_change(&self, lsn: Lsn) {
        if lsn.0 > self.missed_change_lsn.load(SeqCst) {
            get_state().missed_locks.record_event();
            self.missed_change_lsn.store(lsn.0, SeqCst);
            block_locks::get_table().record_catalog_event();
        }
    }

    /// Records that backends see every change at or below `lsn`, a position requested at `request_time_ms`.
    unsafe fn confirm_position(&self, lsn: Lsn, request_time_ms: u64) {
        let previous_lsn = self.confirmed_lsn.load(SeqCst);
        // A transaction that this loop does not see has yet to process its cache invalidations.
        for (index, start) in get_transaction_starts().iter().enumerate() {
            let id = (&raw const (*(*pg_sys::ProcGlobal).allProcs.add(index)).vxid.lxid).read_volatile();
            if start.local_transaction_id.load(SeqCst) != id {
                start.confirmed_lsn.store(previous_lsn, SeqCst);
                start.local_transaction_id.store(id, SeqCst);
            }
        }
        if previous_lsn < self.missed_change_lsn.load(SeqCst) {
            self.catch_up_timestamp.store(pg_sys::GetCurrentTimestamp(), SeqCst);
        }
        self.confirmed_lsn.fetch_max(lsn.0, SeqCst);
        block_locks::get_table().set_lease_expiry(request_time_ms + LEASE_DURATION.as_millis() as u64);
    }
}

/// Returns the position that was confirmed when the current transaction began.
#[inline]
pub fn get_transaction_catalog_lsn() -> Lsn {
    if let Some(lsn) = TRANSACTION.resumed_catalog_lsn.get() {
        return lsn;
    }
    let newest_lsn = get_state().freshness.get_confirmed_lsn();
    // SAFETY: a process that runs a transaction has a `PGPROC`, and only that process changes its ids.
    let (index, id) = unsafe { (pg_sys::MyProcNumber as usize, (*pg_sys::MyProc).vxid.lxid) };
    let start = &get_transaction_starts()[index];
    if start.local_transaction_id.load(SeqCst) == id { Lsn(start.confirmed_lsn.load(SeqCst)) } else { newest_lsn }
}

/// Returns whether the node has its lease, after a bounded wait. Raises no error.
#[inline]
pub unsafe fn wait_for_lease() -> bool {
    get_state().freshness.has_lease() || wait_for_renewal()
}

/// Waits until the local catalog has every change that was acknowledged before the call, or raises an error.
#[cold]
pub unsafe fn wait_for_confirmation() {
    let position = store::run_separately(|storage| block_on(storage.renew_session()));
    progress::wait_until(|state| state.freshness.has_confirmed(position.lsn));
}

/// Must run between the commit of a change and its acknowledgement. `current_nodes` have confirmed the change.
pub unsafe fn wait_for_lease_expiry(current_nodes: &[String]) {
    if !nodes::list_other_nodes().is_ok_and(|nodes| nodes.iter().all(|node| current_nodes.contains(&node.name))) {
        std::thread::sleep(LEASE_DURATION);
    }
}

/// Returns whether the lease was renewed.
#[cold]
unsafe fn wait_for_renewal() -> bool {
    let freshness = &get_state().freshness;
    let new_deadline_ms = get_uptime_ms() + RENEWAL_TIMEOUT.as_millis() as u64;
    let earlier_deadline_ms = freshness.renewal_deadline_ms.compare_exchange(0, new_deadline_ms, SeqCst, SeqCst).err();
    pg_sys::InterruptHoldoffCount += 1;
    let deadline_ms = earlier_deadline_ms.unwrap_or(new_deadline_ms);
    wait_for_launcher(|| {
        freshness.has_lease() || get_uptime_ms() >= deadline_ms || is_blocking_applier() || is_statement_interrupted()
    });
    pg_sys::InterruptHoldoffCount -= 1;
    freshness.has_lease()
}

/// Returns the position of a change that the node has missed, if the current transaction began before the node had it.
#[inline]
pub fn find_missed_change() -> Option<Lsn> {
    let missed_lsn = Lsn(get_state().freshness.missed_change_lsn.load(SeqCst));
    (get_transaction_catalog_lsn() < missed_lsn).then_some(missed_lsn)
}

/// Returns the position of an acknowledged change, if the statement's privileges and plan may come from a catalog without it.
#[inline]
pub unsafe fn find_change_missed_by_statement() -> Option<Lsn> {
    let freshness = &get_state().freshness;
    find_missed_change().filter(|&missed_lsn| {
        freshness.get_confirmed_lsn() < missed_lsn
            || pg_sys::GetCurrentStatementStartTimestamp() <= freshness.catch_up_timestamp.load(SeqCst)
    })
}

/// Must run after a statement has its read position.
#[inline]
pub unsafe fn check_statement_catalog() {
    if let Some(missed_lsn) = find_change_missed_by_statement() {
        Report::new("40001", format!("the statement began before this node had the schema change at LSN {missed_lsn}"))
            .raise();
    }
    if TRANSACTION.has_imported_snapshot.get()
        && let Some(missed_lsn) = find_missed_change()
    {
        let message = format!(
            "the imported snapshot is invalid: this compute node missed the table lock or schema change at LSN {missed_lsn}"
        );
        Report::new("40001", message).raise();
    }
}
