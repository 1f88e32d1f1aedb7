//! Keeps reports from taking the cores and the backends that transactions need. See `journal/decisions/report-isolation.md`.
//!
//! A query becomes a report when it goes to a query server, starts parallel workers, or has used `MIN_REPORT_TICK_COUNT` ticks of
//! CPU time. No estimate is involved. At each further tick it must hold one of the node's [`slots`], and yields to transactions.
//!
//! **Invariant.** A process pauses only in `pace_report`, which runs in `CHECK_FOR_INTERRUPTS` and so under no lightweight lock. It
//! pauses only in a SELECT whose transaction has no write, no row lock, no advisory lock and no other lock that a process waits for.
//! All waits of one query, including those for a query server, last for `waterline.max_report_wait` at most. No state outlives it.

mod slots;

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};
use waterline_ipc::dispatch::BackendEvent;

use self::slots::{Entry, Queue};
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, interrupt_hook, settings};
use crate::transaction::snapshot::IS_FUNCTION_QUERY;
use crate::transaction::waits::{get_wait_event, local_waits, table_waits};
use crate::transaction::{self, parallel};

/// In CPU time of the process.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
const MIN_REPORT_TICK_COUNT: u32 = 5;
const MAX_SHORT_TICK_COUNT: u32 = 100;
const CORES_PER_SLOT: usize = 4;
/// One in this many of `max_backends` may hold a report.
const BACKEND_BUDGET_DIVISOR: usize = 4;
/// For each process that must leave the queue first.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Shorter than `slots::LEASE_DURATION`.
const MAX_SLEEP: Duration = Duration::from_millis(200);
const LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Beside transactions, a report sleeps this many times as long as it has waited for a core. A nice value would not do: it has no
/// effect between autogroups, and an unprivileged process cannot restore it.
const YIELD_FACTOR: u32 = 4;

static MAX_RUNNING_COUNT: GucSetting<i32> = GucSetting::<i32>::new(0);
static MAX_WAIT_SECONDS: GucSetting<i32> = GucSetting::<i32>::new(60);

/// The signal handler uses these two.
static IS_PACED: AtomicBool = AtomicBool::new(false);
static TICK_COUNT: AtomicU32 = AtomicU32::new(0);
/// The holder never pauses, because the lock's waiters on other nodes are not visible here.
pub static HOLDS_ADVISORY_LOCK: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static STATE: BackendLocal<State> = BackendLocal::new(State {
    default_slot_count: Cell::new(1),
    has_timer: Cell::new(false),
    is_in_query: Cell::new(false),
    is_report: Cell::new(false),
    checks_connection: Cell::new(false),
    wait_duration: Cell::new(Duration::ZERO),
    lock_check_time: Cell::new(None),
    last_load: Cell::new(None),
});

struct State {
    default_slot_count: Cell<usize>,
    has_timer: Cell<bool>,
    is_in_query: Cell<bool>,
    is_report: Cell<bool>,
    checks_connection: Cell<bool>,
    wait_duration: Cell<Duration>,
    lock_check_time: Cell<Option<Instant>>,
    /// The run queue delay of this process and the query count of the others, at the last tick.
    last_load: Cell<Option<(Duration, u64)>>,
}

pub unsafe fn initialize() {
    GucRegistry::define_int_guc(
        c"waterline.max_local_reports",
        c"Most processes that run short reports on this node at once, and most that run long ones.",
        c"0 means a quarter of the cores.",
        &MAX_RUNNING_COUNT,
        0,
        i32::MAX,
        GucContext::Sighup,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"waterline.max_report_wait",
        c"Longest time that a report waits for a query server or for this node's cores.",
        c"It then fails, because its snapshot would be stale.",
        &MAX_WAIT_SECONDS,
        0,
        i32::MAX,
        GucContext::Suset,
        GucFlags::UNIT_S,
    );
    STATE.default_slot_count.set(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(CORES_PER_SLOT));
    slots::map_entries();
}

/// Covers one run of the outermost query.
pub struct QueryScope(());

impl QueryScope {
    /// Returns `None` in a nested query and in a background worker.
    #[inline]
    pub unsafe fn enter(statement: &pg_sys::PlannedStmt) -> Option<Self> {
        if !STATE.has_timer.get() && !try_start_timer() {
            return None;
        }
        let scope = (!STATE.is_in_query.replace(true)).then(|| {
            Entry::get_own().count_query();
            let is_read_only = statement.commandType == pg_sys::CmdType::CMD_SELECT
                && statement.rowMarks.is_null()
                && !statement.hasModifyingCTE;
            TICK_COUNT.store(0, Relaxed);
            IS_PACED.store(is_read_only, Relaxed);
            Self(())
        });
        // The workers of a nested query also read the leader's start time and exemption.
        if statement.parallelModeNeeded {
            begin_report();
        }
        scope
    }
}

impl Drop for QueryScope {
    #[inline]
    fn drop(&mut self) {
        IS_PACED.store(false, Relaxed);
        STATE.is_in_query.set(false);
        if STATE.is_report.take() {
            // SAFETY: the scope exists only in a process with a `PGPROC`.
            unsafe { Entry::get_own().clear() };
            set_connection_check(false);
            STATE.wait_duration.take();
            STATE.last_load.take();
        }
    }
}

#[cold]
unsafe fn try_start_timer() -> bool {
    if !table_waits::is_client_backend() && !parallel::is_worker() {
        return false;
    }
    interrupt_hook::install_hook(pace_report);
    let mut action: libc::sigaction = std::mem::zeroed();
    (action.sa_sigaction, action.sa_flags) = (handle_tick as *const () as usize, libc::SA_RESTART);
    let interval = libc::timeval { tv_sec: 0, tv_usec: TICK_INTERVAL.as_micros() as _ };
    let timer = libc::itimerval { it_interval: interval, it_value: interval };
    assert_eq!(libc::sigaction(libc::SIGVTALRM, &action, std::ptr::null_mut()), 0);
    assert_eq!(libc::syscall(libc::SYS_setitimer, libc::ITIMER_VIRTUAL, &raw const timer, 0usize), 0);
    STATE.has_timer.set(true);
    true
}

extern "C" fn handle_tick(_signal: c_int) {
    if IS_PACED.load(Relaxed) && TICK_COUNT.fetch_add(1, Relaxed) >= MIN_REPORT_TICK_COUNT {
        interrupt_hook::request_own_call();
    }
}

/// Makes the gateway terminate the session once its client has closed the connection.
fn set_connection_check(is_enabled: bool) {
    if STATE.checks_connection.replace(is_enabled) != is_enabled {
        let event = BackendEvent::CheckConnection(is_enabled);
        // The next message to the gateway fails too.
        _ = transaction::with_connection(|connection| connection.send_event(event, transaction::is_terminating));
    }
}

/// Returns whether the report may still pause.
unsafe fn begin_report() -> bool {
    let entry = Entry::get_own();
    if !STATE.is_report.replace(true) {
        entry.register_report();
    }
    let may_hold_row_locks =
        transaction::with_active(|transaction| transaction.has_writes() || transaction.get_request_number() > 0);
    if !IS_PACED.load(Relaxed)
        || may_hold_row_locks == Some(true)
        || pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
        || HOLDS_ADVISORY_LOCK.get()
        || Entry::get_leader().is_exempt()
    {
        exempt_report();
        set_connection_check(false);
        return false;
    }
    // The rest of a procedure may write, and PostgreSQL would complete it.
    set_connection_check(settings::is_pooled() && !parallel::is_worker() && !IS_FUNCTION_QUERY.get());
    true
}

unsafe fn exempt_report() {
    IS_PACED.store(false, Relaxed);
    Entry::get_own().set_exempt();
}

unsafe fn check_backend_budget() {
    let budget = settings::get_max_backend_count().div_ceil(BACKEND_BUDGET_DIVISOR);
    if slots::count_earlier_reports() >= budget {
        let message =
            format!("too many reports are open on this compute node: the limit is {budget}, a quarter of max_backends");
        Report::new("40001", message).raise();
    }
}

/// Must precede a request to a query server.
pub unsafe fn begin_remote_report() {
    if STATE.is_in_query.get() {
        begin_report();
        // A wait for a query server counts as one for storage, which would keep the slot.
        Entry::get_own().leave_queue();
        check_backend_budget();
    }
}

pub fn get_remaining_wait() -> Duration {
    Duration::from_secs(MAX_WAIT_SECONDS.get() as u64).saturating_sub(STATE.wait_duration.get())
}

pub fn record_wait(duration: Duration) {
    if STATE.is_report.get() {
        STATE.wait_duration.update(|total| total + duration);
    }
}

pub fn raise_wait_timeout(resource: &str, hint: &str) -> ! {
    let seconds = MAX_WAIT_SECONDS.get();
    Report::new("40001", format!("the report waited for {resource} for max_staleness_seconds ({seconds} s)"))
        .with_hint(hint)
        .raise()
}

/// Leaves the latch alone, because the interrupted code may be about to wait on it. A signal ends the sleep.
pub unsafe fn sleep_as_report(duration: Duration) {
    let own_event = get_wait_event(pg_sys::MyProc);
    let outer_event = own_event.swap(pg_sys::WaitEventExtensionNew(c"WaterlineReportQueue".as_ptr()), Relaxed);
    pg_sys::pg_usleep(duration.min(MAX_SLEEP).as_micros() as _);
    own_event.store(outer_event, Relaxed);
    pgrx::check_for_interrupts!();
}

/// Looks at the locks at most once in `LOCK_CHECK_INTERVAL`.
unsafe fn blocks_other_process() -> bool {
    if STATE.lock_check_time.get().is_some_and(|time| time.elapsed() < LOCK_CHECK_INTERVAL) {
        return false;
    }
    STATE.lock_check_time.set(Some(Instant::now()));
    if !parallel::is_worker() {
        return local_waits::holds_awaited_lock(true);
    }
    // The leader does not look while it waits for its workers.
    let leader_pid = (*slots::get_leader_process()).pid;
    ffi::with_temporary_context(|| local_waits::list_local_waits()).iter().any(|wait| wait.holder_pid == leader_pid)
}

unsafe fn pace_report() {
    let is_due = IS_PACED.load(Relaxed) && TICK_COUNT.load(Relaxed) > MIN_REPORT_TICK_COUNT;
    if !is_due || !(*pg_sys::MyProc).waitLock.is_null() || !begin_report() {
        return;
    }
    let queue = if TICK_COUNT.load(Relaxed) > MAX_SHORT_TICK_COUNT { Queue::Long } else { Queue::Short };
    let slot_count = match MAX_RUNNING_COUNT.get() {
        0 => STATE.default_slot_count.get(),
        count => count as usize,
    };
    loop {
        if blocks_other_process() || Entry::get_leader().is_exempt() {
            return exempt_report();
        }
        let Some(excess_count) = slots::renew_lease(queue).checked_sub(slot_count) else { break };
        check_backend_budget();
        if get_remaining_wait().is_zero() {
            let hint = "EXPLAIN ANALYZE shows why it does not run on a query server.";
            raise_wait_timeout("one of the compute node's waterline.max_local_reports", hint);
        }
        let start_time = Instant::now();
        sleep_as_report(POLL_INTERVAL * (excess_count as u32 + 1));
        record_wait(start_time.elapsed());
    }
    yield_to_transactions();
}

/// Returns the time that this process has waited for a core since its start.
fn read_run_queue_delay() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/self/schedstat").ok()?;
    statistics.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

unsafe fn yield_to_transactions() {
    let Some(delay) = read_run_queue_delay() else { return };
    let query_count = slots::count_other_queries();
    if let Some((last_delay, last_query_count)) = STATE.last_load.replace(Some((delay, query_count)))
        && query_count != last_query_count
    {
        pg_sys::pg_usleep(((delay - last_delay) * YIELD_FACTOR).min(MAX_SLEEP).as_micros() as _);
    }
}
