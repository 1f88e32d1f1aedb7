//! The waits for PostgreSQL's own locks.
//!
//! `pg_blocking_pids` lists every earlier waiter for each one, which is too slow for a long queue. Processes are read
//! without locks here, which is enough because an edge counts only if it is seen repeatedly.

use std::collections::BTreeMap;

use pgrx::pg_sys::{self, LOCKMODE, PGPROC};

pub struct LocalWait {
    pub waiter: *mut PGPROC,
    lock: *mut pg_sys::LOCK,
    start_time: u64,
    pub holder_pid: i32,
    /// The other process does not hold the lock, but is ahead in its queue.
    pub is_queued_behind: bool,
}

impl LocalWait {
    /// Ends the wait with 40P01, as PostgreSQL's own check does, unless it has ended.
    pub unsafe fn fail(&self) {
        let get_hash = || pg_sys::LockTagHashCode(&raw const (*self.lock).tag);
        let hash = get_hash();
        let partition_index = pg_sys::LOCK_MANAGER_LWLOCK_OFFSET + hash % pg_sys::NUM_LOCK_PARTITIONS;
        let partition = &raw mut (*pg_sys::MainLWLockArray.add(partition_index as usize)).lock;
        pg_sys::LWLockAcquire(partition, pg_sys::LWLockMode::LW_EXCLUSIVE);
        // The entry may have been reused for a lock of another partition.
        if (*self.waiter).waitLock == self.lock
            && (*self.waiter).waitStart.value == self.start_time
            && get_hash() == hash
        {
            pg_sys::RemoveFromWaitQueue(self.waiter, hash);
            pg_sys::SetLatch(&raw mut (*self.waiter).procLatch);
        }
        pg_sys::LWLockRelease(partition);
    }
}

pub unsafe fn iter_processes() -> impl Iterator<Item = *mut PGPROC> {
    let global = &*pg_sys::ProcGlobal;
    (0..global.allProcCount as usize).map(|index| global.allProcs.add(index)).filter(|&process| (*process).pid != 0)
}

unsafe fn list_holder_pids(lock: *mut pg_sys::LOCK, mode: LOCKMODE) -> Vec<i32> {
    let (tag, mut holder_count) = ((&raw const (*lock).tag).read_volatile(), 0);
    let holders = pg_sys::GetLockConflicts(&tag, mode, &mut holder_count);
    let holders = std::slice::from_raw_parts(holders, holder_count as usize).iter();
    holders.map(|holder| (*(*pg_sys::ProcGlobal).allProcs.add(holder.procNumber as usize)).pid).collect()
}

/// Allocates in the current memory context.
pub unsafe fn list_local_waits() -> Vec<LocalWait> {
    let mut queues = BTreeMap::<_, Vec<_>>::new();
    for process in iter_processes() {
        let (lock, start_time) = ((&raw const (*process).waitLock).read_volatile(), (*process).waitStart.value);
        if !lock.is_null() && start_time != 0 {
            queues.entry(lock).or_default().push((start_time, (*process).waitLockMode, process));
        }
    }
    let mut waits = Vec::new();
    for (lock, mut queue) in queues {
        queue.sort_unstable();
        // By mode, the first waiter and the holders that it conflicts with.
        let mut first_waiters = BTreeMap::new();
        for (start_time, mode, waiter) in queue {
            let create_wait =
                |holder_pid, is_queued_behind| LocalWait { waiter, lock, start_time, holder_pid, is_queued_behind };
            // A process that holds the lock in another mode passes the queue.
            let earlier_waiters = first_waiters
                .iter()
                .filter(|&(&other_mode, _)| (*waiter).heldLocks == 0 && pg_sys::DoLockModesConflict(mode, other_mode));
            waits.extend(earlier_waiters.map(|(_, &(holder_pid, _))| create_wait(holder_pid, true)));
            let (_, holder_pids) =
                first_waiters.entry(mode).or_insert_with(|| ((*waiter).pid, list_holder_pids(lock, mode)));
            let holder_pids = holder_pids.iter().filter(|&&pid| pid != (*waiter).pid);
            waits.extend(holder_pids.map(|&holder_pid| create_wait(holder_pid, false)));
        }
    }
    waits
}
