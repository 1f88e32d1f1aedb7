//! The background process that reports this node's waits to the page servers, which detect deadlocks.
//!
//! They know only which transaction waits for which. The report adds the waits for PostgreSQL's own locks, and links each
//! waiting process to its transactions. A session that holds locks for another node stands for its client there.
//!
//! It also moves the gateway's table counts to PostgreSQL's statistics.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pgrx::{pg_guard, pg_sys};
use waterline_ipc::block_on;
use waterline_transaction::{Participant, WaitEdge};
use waterline_types::Result;

use crate::ddl::peers::PEER_WAIT_EVENT;
use crate::ddl::peers::nodes;
use crate::ddl::{self};
use crate::pg::ffi::with_temporary_context;
use crate::transaction::catalog::shared::{get_peer_transactions, get_state};
use crate::transaction::catalog::store::{Storage, try_run_separately};
use crate::transaction::table_counts;
use crate::transaction::waits::eviction::{QueueHeads, evict_excess_waits};
use crate::transaction::waits::local_waits::{LocalWait, iter_processes, list_local_waits};
use crate::transaction::waits::table_waits::PositionHolder;
use crate::transaction::waits::{LOCK_WAIT_EVENT, get_wait_event, is_waiting_for_storage};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const STATISTICS_INTERVAL: Duration = Duration::from_secs(1);

pub unsafe fn register() {
    let mut process = ddl::describe_process(c"waterline wait reporter", c"waterline_run_wait_reporter");
    (process.bgw_flags, process.bgw_restart_time) = (pg_sys::BGWORKER_SHMEM_ACCESS as i32, 1);
    pg_sys::RegisterBackgroundWorker(&mut process);
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_run_wait_reporter(_argument: pg_sys::Datum) {
    pg_sys::BackgroundWorkerUnblockSignals();
    let storage_wait_event = pg_sys::WaitEventExtensionNew(c"WaterlineStorage".as_ptr());
    get_state().storage_wait_event.store(storage_wait_event, Ordering::Relaxed);
    let (node, mut has_reported_edges) = (nodes::hash_name(&nodes::get_own_name()), false);
    let mut position_holder = PositionHolder::default();
    let (mut queue_heads, mut statistics_time) = (QueueHeads::default(), Instant::now());
    loop {
        ddl::wait_for_latch(REPORT_INTERVAL);
        let waits = with_temporary_context(|| list_local_waits());
        // After a failure the waits stay unlisted, and the next iteration serves them.
        _ = position_holder.serve_waits(&waits);
        evict_excess_waits(&waits, &mut queue_heads);
        let report = with_temporary_context(|| Report::collect_local_edges(node, waits));
        if has_reported_edges || !report.waiting_pids.is_empty() {
            // A page server forgets a report that is not renewed, so a failure only delays detection.
            has_reported_edges = try_run_separately(|storage| report.send(storage)).unwrap_or(false);
        }
        if statistics_time.elapsed() >= STATISTICS_INTERVAL {
            table_counts::fetch_gateway_counts();
            pg_sys::pgstat_report_stat(true);
            statistics_time = Instant::now();
        }
    }
}

unsafe fn is_waiting_for_peer(process: *mut pg_sys::PGPROC) -> bool {
    get_wait_event(process).load(Ordering::Relaxed) == PEER_WAIT_EVENT
}

struct Report {
    node: u32,
    /// By pid, the client of each session that holds locks for another node.
    clients: BTreeMap<i32, Participant>,
    waiting_pids: BTreeSet<i32>,
    local_waits: Vec<(WaitEdge, LocalWait)>,
}

impl Report {
    fn get_participant(&self, pid: i32) -> Participant {
        self.clients.get(&pid).copied().unwrap_or(Participant::Process { node: self.node, pid })
    }

    unsafe fn collect_local_edges(node: u32, waits: Vec<LocalWait>) -> Self {
        let clients = get_peer_transactions().iter().filter_map(|entry| {
            let (node, pid) = (entry.node_name_hash.load(Ordering::SeqCst), entry.client_pid.load(Ordering::SeqCst));
            (node != 0).then(|| (entry.pid.load(Ordering::SeqCst), Participant::Process { node, pid }))
        });
        let waiting_processes =
            iter_processes().filter(|&process| is_waiting_for_storage(process) || is_waiting_for_peer(process));
        let waiting_pids =
            waiting_processes.map(|process| (*process).pid).filter(|&pid| pid != pg_sys::MyProcPid).collect();
        let mut report = Self { node, clients: clients.collect(), waiting_pids, local_waits: Vec::new() };
        let yielded_pids = report.fail_yielding_requests(&waits);
        let blocked_by_holder: BTreeSet<_> =
            waits.iter().filter(|wait| !wait.is_queued_behind).map(|wait| wait.waiter).collect();
        for wait in waits.into_iter().filter(|wait| !yielded_pids.contains(&(*wait.waiter).pid)) {
            let pid = (*wait.waiter).pid;
            report.waiting_pids.insert(pid);
            // Another node's request leaves the queue from time to time.
            if !(wait.is_queued_behind && report.clients.contains_key(&wait.holder_pid)) {
                let edge = WaitEdge {
                    waiter: report.get_participant(pid),
                    request_number: (*wait.waiter).vxid.lxid,
                    holder: report.get_participant(wait.holder_pid),
                    // PostgreSQL resolves a cycle that stays on this node. Any other passes through storage or a client.
                    can_fail: [pid, wait.holder_pid].iter().any(|pid| report.clients.contains_key(pid)),
                    is_soft: wait.is_advisory() && !blocked_by_holder.contains(&wait.waiter),
                };
                report.local_waits.push((edge, wait));
            }
        }
        report
    }

    /// Ends the waits of the requests that can yield, if the holder may be waiting for the locks that their statement has on
    /// other nodes. Returns the waiters' pids. See `ddl::statements::restarts`.
    unsafe fn fail_yielding_requests(&self, waits: &[LocalWait]) -> BTreeSet<i32> {
        let entries = get_peer_transactions().iter().filter(|entry| entry.can_yield.load(Ordering::SeqCst));
        let mut pids: BTreeSet<_> = entries.map(|entry| entry.pid.load(Ordering::SeqCst)).collect();
        pids.retain(|&pid| {
            let mut own_waits = waits.iter().filter(|wait| (*wait.waiter).pid == pid && !wait.is_queued_behind);
            // A shorter wait is usually for a holder that is committing.
            let wait = own_waits.find(|wait| wait.is_older_than(REPORT_INTERVAL) && self.may_be_in_cycle(wait, waits));
            wait.inspect(|wait| wait.fail()).is_some()
        });
        pids
    }

    /// Returns false for a holder that only runs DML, because yielding to those could starve a statement.
    unsafe fn may_be_in_cycle(&self, wait: &LocalWait, waits: &[LocalWait]) -> bool {
        let Some(holder) = iter_processes().find(|&process| (*process).pid == wait.holder_pid) else { return false };
        // A transaction that has changed the catalog waits in storage for the head of the history.
        let may_be_publishing = (*holder).xid != pg_sys::InvalidTransactionId && is_waiting_for_storage(holder);
        self.clients.contains_key(&wait.holder_pid)
            || is_waiting_for_peer(holder)
            || may_be_publishing
            || wait.is_held_by_ddl()
            || waits.iter().any(|other| {
                other.waiter == holder && other.holder_pid == (*wait.waiter).pid && !other.is_queued_behind
            })
    }

    /// Returns whether the report had edges.
    unsafe fn send(self, storage: &mut Storage) -> Result<bool> {
        let waits = block_on(storage.list_lock_waits())?;
        let blocked_transactions: BTreeSet<_> = waits.edges.iter().map(|edge| edge.waiter).collect();
        let get_blocked_pid = |&(id, pid)| blocked_transactions.contains(&Participant::Transaction(id)).then_some(pid);
        let blocked_pids: BTreeSet<_> = waits.transactions.iter().filter_map(get_blocked_pid).collect();
        let storage_wait_event = get_state().storage_wait_event.load(Ordering::Relaxed);
        for process in iter_processes().filter(|&process| blocked_pids.contains(&(*process).pid)) {
            let event = get_wait_event(process);
            _ = event.compare_exchange(storage_wait_event, LOCK_WAIT_EVENT, Ordering::Relaxed, Ordering::Relaxed);
        }
        let mut edges: Vec<_> = self.local_waits.iter().map(|&(edge, _)| edge).collect();
        // A process waits for its blocked transaction, and its other transactions wait for the process.
        for &(id, pid) in waits.transactions.iter().filter(|(_, pid)| self.waiting_pids.contains(pid)) {
            let (transaction, process) = (Participant::Transaction(id), self.get_participant(pid));
            let (waiter, holder) = if blocked_transactions.contains(&transaction) {
                (process, transaction)
            } else {
                (transaction, process)
            };
            edges.push(WaitEdge { waiter, request_number: 0, holder, can_fail: false, is_soft: false });
        }
        let has_edges = !edges.is_empty();
        let victims = block_on(storage.report_waits(self.node, edges))?;
        for (edge, wait) in self.local_waits.iter().filter(|(edge, _)| victims.contains(edge)) {
            if edge.is_soft { wait.overtake_queue() } else { wait.fail() }
        }
        Ok(has_edges)
    }
}
