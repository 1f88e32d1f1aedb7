//! The waits for PostgreSQL's own locks.
//!
//! `pg_blocking_pids` lists every earlier waiter for each one, which is too slow for a long queue. Each lock is read at
//! another time here, which is enough because an edge counts only if it is seen repeatedly.

use std::collections::{BTreeMap, BTreeSet};
use std::ptr::NonNull;
use std::time::Duration;

use pgrx::pg_sys::{self, LOCKMODE, PGPROC};

use crate::transaction::block_locks;

pub struct LocalWait {
    pub waiter: *mut PGPROC,
    pub(super) lock: *mut pg_sys::LOCK,
    pub(super) start_time: u64,
    pub holder_pid: i32,
    /// The other process does not hold the lock, but is ahead in its queue.
    pub is_queued_behind: bool,
}

impl LocalWait {
    /// `start_time` is 0 for a moment after the wait has begun.
    pub unsafe fn is_older_than(&self, age: Duration) -> bool {
        self.start_time != 0 && self.start_time + (age.as_micros() as u64) < pg_sys::GetCurrentTimestamp() as u64
    }

    /// Returns whether the holder has the lock in a mode of DDL.
    pub unsafe fn is_held_by_ddl(&self) -> bool {
        list_holder_pids(self.lock, pg_sys::ShareUpdateExclusiveLock as LOCKMODE).contains(&self.holder_pid)
    }

    /// Ends the wait with 40P01, as PostgreSQL's own check does, unless it has ended.
    pub unsafe fn fail(&self) {
        self.run_while_waiting(|hash| {
            pg_sys::RemoveFromWaitQueue(self.waiter, hash);
            pg_sys::SetLatch(&raw mut (*self.waiter).procLatch);
        });
    }

    pub unsafe fn is_advisory(&self) -> bool {
        (*self.lock).tag.locktag_type == pg_sys::LockTagType::LOCKTAG_ADVISORY as u8
    }

    /// Moves the request to the head of the queue, as PostgreSQL's own check does, and grants it if no holder conflicts.
    pub unsafe fn overtake_queue(&self) {
        self.run_while_waiting(|_| {
            let (head, link) = (&raw mut (*self.lock).waitProcs.dlist.head, &raw mut (*self.waiter).links);
            ((*(*link).prev).next, (*(*link).next).prev) = ((*link).next, (*link).prev);
            ((*link).prev, (*link).next) = (head, (*head).next);
            ((*(*link).next).prev, (*head).next) = (link, link);
            pg_sys::ProcLockWakeup(pg_sys::GetLocksMethodTable(self.lock), self.lock);
        });
    }

    /// Unless the wait has ended, calls `operation` with the hash of the lock. The wait cannot end during that call.
    pub unsafe fn run_while_waiting(&self, operation: impl FnOnce(u32)) {
        with_partition(self.lock, pg_sys::LWLockMode::LW_EXCLUSIVE, |hash| {
            if (*self.waiter).waitLock == self.lock && (*self.waiter).waitStart.value == self.start_time {
                operation(hash);
            }
        });
    }
}

/// Calls `operation` with the hash of `lock` while its partition is locked, unless the entry was reused meanwhile.
unsafe fn with_partition(lock: *mut pg_sys::LOCK, mode: pg_sys::LWLockMode::Type, operation: impl FnOnce(u32)) {
    let get_hash = || pg_sys::LockTagHashCode(&raw const (*lock).tag);
    let hash = get_hash();
    let partition_index = pg_sys::LOCK_MANAGER_LWLOCK_OFFSET + hash % pg_sys::NUM_LOCK_PARTITIONS;
    let partition = &raw mut (*pg_sys::MainLWLockArray.add(partition_index as usize)).lock;
    pg_sys::LWLockAcquire(partition, mode);
    if get_hash() == hash {
        operation(hash);
    }
    pg_sys::LWLockRelease(partition);
}

/// Returns the start time, mode and process of each waiter, in queue order. A holder may have passed earlier waiters.
unsafe fn list_queue(lock: *mut pg_sys::LOCK) -> Vec<(u64, LOCKMODE, *mut PGPROC)> {
    let mut queue = Vec::new();
    with_partition(lock, pg_sys::LWLockMode::LW_SHARED, |_| {
        // The entry of a released lock keeps its count of 0.
        let mut link = (*lock).waitProcs.dlist.head.next;
        for _ in 0..(*lock).waitProcs.count {
            let process = link.byte_sub(std::mem::offset_of!(PGPROC, links)).cast::<PGPROC>();
            queue.push(((*process).waitStart.value, (*process).waitLockMode, process));
            link = (*link).next;
        }
    });
    queue
}

pub unsafe fn iter_processes() -> impl Iterator<Item = *mut PGPROC> {
    let global = &*pg_sys::ProcGlobal;
    (0..global.allProcCount as usize).map(|index| global.allProcs.add(index)).filter(|&process| (*process).pid != 0)
}

/// Returns whether another process waits for a lock, other than an advisory one, that this backend holds in a conflicting mode.
pub unsafe fn blocks_other_process() -> bool {
    holds_awaited_lock(false)
}

pub unsafe fn holds_awaited_lock(includes_advisory_locks: bool) -> bool {
    iter_processes().any(|process| {
        let Some(lock) = NonNull::new((&raw const (*process).waitLock).read_volatile()) else { return false };
        let (tag, awaited_mode) = ((&raw const (*lock.as_ptr()).tag).read_volatile(), (*process).waitLockMode);
        let conflicts =
            |mode| pg_sys::DoLockModesConflict(mode, awaited_mode) && pg_sys::LockHeldByMe(&tag, mode, false);
        (includes_advisory_locks || tag.locktag_lockmethodid == pg_sys::DEFAULT_LOCKMETHOD as u8)
            && (pg_sys::AccessShareLock as LOCKMODE..=pg_sys::AccessExclusiveLock as LOCKMODE).any(conflicts)
    })
}

/// A detached block has its session's number. The result never has the calling process.
unsafe fn list_holder_pids(lock: *mut pg_sys::LOCK, mode: LOCKMODE) -> Vec<i32> {
    let (tag, mut holder_count) = ((&raw const (*lock).tag).read_volatile(), 0);
    let holders = pg_sys::GetLockConflicts(&tag, mode, &mut holder_count);
    let holders = std::slice::from_raw_parts(holders, holder_count as usize).iter();
    let pids = holders.map(|holder| (*(*pg_sys::ProcGlobal).allProcs.add(holder.procNumber as usize)).pid);
    pids.chain(block_locks::list_holder_sessions(&tag, mode)).collect()
}

/// Allocates in the current memory context.
pub unsafe fn list_local_waits() -> Vec<LocalWait> {
    let awaited_locks = iter_processes().map(|process| (&raw const (*process).waitLock).read_volatile());
    let mut waits = Vec::new();
    for lock in awaited_locks.filter(|lock| !lock.is_null()).collect::<BTreeSet<_>>() {
        // By mode, the first waiter and the holders that it conflicts with.
        let mut first_waiters = BTreeMap::new();
        for (start_time, mode, waiter) in list_queue(lock) {
            let create_wait =
                |holder_pid, is_queued_behind| LocalWait { waiter, lock, start_time, holder_pid, is_queued_behind };
            let earlier_waiters =
                first_waiters.iter().filter(|&(&other_mode, _)| pg_sys::DoLockModesConflict(mode, other_mode));
            waits.extend(earlier_waiters.map(|(_, &(holder_pid, _))| create_wait(holder_pid, true)));
            let (_, holder_pids) =
                first_waiters.entry(mode).or_insert_with(|| ((*waiter).pid, list_holder_pids(lock, mode)));
            let holder_pids = holder_pids.iter().filter(|&&pid| pid != (*waiter).pid);
            waits.extend(holder_pids.map(|&holder_pid| create_wait(holder_pid, false)));
        }
    }
    waits
}
