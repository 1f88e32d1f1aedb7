//! The order of a node's reports, in shared memory.
//!
//! Each process writes only its own entry, and has a slot if few enough older entries of its queue have a lease. A process
//! renews the lease while it runs or waits for a slot. So one that waits for a lock or for its client, or that has exited, holds
//! no slot, and no deadlock passes through one. A parallel worker has an entry of its own, and the age of its leader.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU64};
use std::time::Duration;

use pgrx::pg_sys::{self, PGPROC};
use waterline_ipc::get_monotonic_ns;

use crate::pg::ffi;
use crate::transaction::waits::local_waits::iter_processes;
use crate::transaction::waits::{LOCK_WAIT_EVENT, get_wait_event, is_waiting_for_storage, table_waits};

const LEASE_DURATION: Duration = Duration::from_millis(500);

/// Each has its own slots, so a short report waits behind no long one.
#[derive(Clone, Copy)]
pub enum Queue {
    Short = 1,
    Long,
}

#[repr(C, align(64))]
pub struct Entry {
    query_count: AtomicU64,
    /// The process that runs a report, or 0. It stays after a FATAL error.
    report_pid: AtomicI32,
    start_time_ns: AtomicU64,
    lease_expiry_ns: AtomicU64,
    /// A `Queue`, or 0.
    queue: AtomicU8,
    is_exempt: AtomicBool,
}

/// By process number.
static ENTRIES: OnceLock<&[Entry]> = OnceLock::new();

/// Runs in the postmaster. Only the used pages of the mapping take memory.
pub unsafe fn map_entries() {
    let count = pg_sys::MAX_BACKENDS as usize;
    ENTRIES.get_or_init(|| std::slice::from_raw_parts(ffi::map_shared_zeroed(count), count));
}

pub unsafe fn get_leader_process() -> *mut PGPROC {
    Some((*pg_sys::MyProc).lockGroupLeader).filter(|leader| !leader.is_null()).unwrap_or(pg_sys::MyProc)
}

impl Entry {
    #[inline]
    unsafe fn get(process: *mut PGPROC) -> &'static Self {
        let entries = ENTRIES.get().expect("the postmaster has mapped the entries");
        &entries[process.offset_from((*pg_sys::ProcGlobal).allProcs) as usize]
    }

    #[inline]
    pub unsafe fn get_own() -> &'static Self {
        Self::get(pg_sys::MyProc)
    }

    /// Returns the own entry, except in a parallel worker.
    pub unsafe fn get_leader() -> &'static Self {
        Self::get(get_leader_process())
    }

    #[inline]
    pub fn count_query(&self) {
        self.query_count.store(self.query_count.load(Relaxed) + 1, Relaxed);
    }

    pub unsafe fn register_report(&self) {
        self.clear();
        let leader_time_ns = Self::get_leader().start_time_ns.load(Relaxed);
        self.start_time_ns.store(if leader_time_ns == 0 { get_monotonic_ns() } else { leader_time_ns }, Relaxed);
        self.report_pid.store(pg_sys::MyProcPid, Relaxed);
    }

    pub fn clear(&self) {
        self.report_pid.store(0, Relaxed);
        self.start_time_ns.store(0, Relaxed);
        self.leave_queue();
        self.is_exempt.store(false, Relaxed);
    }

    pub fn is_exempt(&self) -> bool {
        self.is_exempt.load(Relaxed)
    }

    pub fn set_exempt(&self) {
        self.is_exempt.store(true, Relaxed);
        self.leave_queue();
    }

    pub fn leave_queue(&self) {
        self.queue.store(0, Relaxed);
    }
}

unsafe fn iter_earlier_reports() -> impl Iterator<Item = (*mut PGPROC, &'static Entry)> {
    let own_time_ns = Entry::get_own().start_time_ns.load(Relaxed);
    iter_processes().map(|process| (process, Entry::get(process))).filter(move |&(process, entry)| {
        entry.report_pid.load(Relaxed) == (*process).pid && entry.start_time_ns.load(Relaxed) < own_time_ns
    })
}

/// Omits parallel workers.
pub unsafe fn count_earlier_reports() -> usize {
    iter_earlier_reports().filter(|&(process, _)| table_waits::serves_clients(process)).count()
}

/// Returns the number of processes ahead of this one in `queue`.
pub unsafe fn renew_lease(queue: Queue) -> usize {
    let (own_entry, now_ns) = (Entry::get_own(), get_monotonic_ns());
    own_entry.lease_expiry_ns.store(now_ns + LEASE_DURATION.as_nanos() as u64, Relaxed);
    own_entry.queue.store(queue as u8, Relaxed);
    // The gateway and the page servers use cores for a process that waits for its rows.
    let is_reading =
        |process| is_waiting_for_storage(process) && get_wait_event(process).load(Relaxed) != LOCK_WAIT_EVENT;
    let has_lease = |process, entry: &Entry| entry.lease_expiry_ns.load(Relaxed) > now_ns || is_reading(process);
    iter_earlier_reports()
        .filter(|&(process, entry)| entry.queue.load(Relaxed) == queue as u8 && has_lease(process, entry))
        .count()
}

/// Returns a sum that changes whenever another process starts a query.
pub unsafe fn count_other_queries() -> u64 {
    let others = iter_processes().filter(|&process| process != pg_sys::MyProc);
    others.map(|process| Entry::get(process).query_count.load(Relaxed)).sum()
}
