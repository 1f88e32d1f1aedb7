//! Keeps the table locks of a transaction block while it has no backend.
//!
//! The block lists them in its session's slot of the [`BlockTable`], and the `proxy` holds each in PostgreSQL's lock table, once
//! for all blocks. So a conflicting request waits, queues and times out as usual. A backend that resumes the block takes its locks
//! again, which shows it to deadlock detection. A block without a backend waits for no lock, and so is in no cycle.
//!
//! **Invariant.** The proxy holds every lock that a slot lists, unless the block is retained by its backend. `try_hand_over`
//! lists a lock and then reads the proxy's generation, and `release_unlisted_locks` begins a generation and then reads the lists.

mod proxy;
mod waits;

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::OnceLock;

use foldhash::HashSet;
use pgrx::pg_sys;
use smallvec::SmallVec;
use waterline_ipc::block_table::{BlockSlot, BlockTable, MAX_LOCK_COUNT, TableLock};
use waterline_types::Result;

use self::proxy::ProxyGuard;
pub use self::proxy::{PROXY_PID, ProxyLock};
pub use self::waits::{OpenBlock, iter_detached_blocks, list_conflicting_blocks, list_holder_sessions};
use crate::pg::error::{OrRaise, Report};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::FIRST_USER_OID;
use crate::transaction::state::TRANSACTION;
use crate::transaction::{lock_releases, write_marks};

/// The modes of DML, which are those of PostgreSQL's fast-path locks.
const WEAK_MODES: RangeInclusive<u32> = pg_sys::AccessShareLock..=pg_sys::RowExclusiveLock;

/// A generation, and locks in this database that the proxy holds throughout it.
type KnownGrants = (u64, HashSet<TableLock>);

static TABLE: OnceLock<BlockTable> = OnceLock::new();
static ATTACHED_SLOT: BackendLocal<Cell<Option<BlockSlot>>> = BackendLocal::new(Cell::new(None));
static KNOWN_GRANTS: BackendLocal<RefCell<Option<KnownGrants>>> = BackendLocal::new(RefCell::new(None));

/// Runs in the postmaster, whose mappings every backend inherits.
pub unsafe fn install_hooks() {
    // The processes of the previous postmaster may have crashed.
    TABLE.get_or_init(|| map_table().or_raise()).iter_slots().for_each(BlockSlot::detach);
    proxy::install_hooks();
}

/// The gateway passes the table as standard input. A server without a gateway, as in single-user mode, gets an empty one.
unsafe fn map_table() -> Result<BlockTable> {
    let Ok(table) = BlockTable::map_file(&std::io::stdin().as_fd().try_clone_to_owned()?.into()) else {
        return BlockTable::map_file(&BlockTable::create_file()?);
    };
    libc::dup2(File::open("/dev/null")?.as_raw_fd(), libc::STDIN_FILENO);
    Ok(table)
}

#[inline]
pub fn get_table() -> &'static BlockTable {
    TABLE.get().expect("the postmaster has mapped the block table")
}

/// Keeps the current transaction on this backend until it ends. Must precede any request for a lock that conflicts with DML,
/// and the batch must be unable to run again.
pub fn retain_block() {
    TRANSACTION.is_block_retained.set(true);
    ATTACHED_SLOT.get().inspect(|slot| slot.mark_retained());
}

pub fn is_block_retained() -> bool {
    TRANSACTION.is_block_retained.get()
}

unsafe fn try_attach(slot: BlockSlot<'static>, session_number: i32) -> bool {
    let is_attached = slot.try_attach(session_number, waits::encode_own_transaction());
    ATTACHED_SLOT.set(is_attached.then_some(slot));
    is_attached
}

#[cold]
fn raise_lost_locks() -> ! {
    Report::new("08006", "the session has ended, and its transaction has lost its table locks").raise()
}

/// Makes the transaction that has just begun continue the block in a slot. `acquire_listed_locks` must follow.
pub unsafe fn attach_block(slot_index: u32, session_number: i32) {
    let slot = get_table().get_slot(slot_index);
    if !try_attach(slot, session_number) {
        raise_lost_locks();
    }
    if let Some(block_number) = slot.find_open_block().filter(|_| slot.is_awaited())
        && !(ProxyLock::Block { slot_index, block_number }).try_acquire()
    {
        raise_lost_locks();
    }
}

/// Gives the current subtransaction a range of the slot's locks.
pub unsafe fn acquire_listed_locks(start_index: usize, end_index: Option<usize>) {
    let locks = ATTACHED_SLOT.get().into_iter().flat_map(ProxyLock::iter_table_locks);
    if !locks.take(end_index.unwrap_or(usize::MAX)).skip(start_index).all(|lock| lock.try_acquire()) {
        raise_lost_locks();
    }
}

/// Must run when a rollback to a savepoint releases all but the first `lock_count` of the slot's locks.
pub fn truncate_locks(lock_count: usize) {
    ATTACHED_SLOT.get().inspect(|slot| slot.truncate_locks(lock_count));
}

/// Returns `None` if the transaction has any other lock, or if a conflicting one has been requested.
unsafe fn list_fast_path_locks() -> Option<SmallVec<[TableLock; 16]>> {
    let (process, mut locks) = (pg_sys::MyProc, SmallVec::new());
    pg_sys::LWLockAcquire(&raw mut (*process).fpInfoLock, pg_sys::LWLockMode::LW_SHARED);
    for group in 0..pg_sys::FastPathLockGroupsPerBackend as usize {
        let mut bits = *(*process).fpLockBits.add(group);
        while bits != 0 {
            let (bit, mode_count) = (bits.trailing_zeros(), *WEAK_MODES.end());
            let index = group * pg_sys::FP_LOCK_SLOTS_PER_GROUP as usize + (bit / mode_count) as usize;
            let relation_oid = (*(*process).fpRelId.add(index)).to_u32();
            locks.push(TableLock { relation_oid, mode: WEAK_MODES.start() + bit % mode_count });
            bits &= bits - 1;
        }
    }
    pg_sys::LWLockRelease(&raw mut (*process).fpInfoLock);
    (!lock_releases::may_block_others()).then_some(locks)
}

/// A system view can keep a snapshot of statistics until the transaction ends. DETACH PARTITION CONCURRENTLY waits for the users
/// of a partitioned table at a point that has no hook.
unsafe fn can_proxy_hold(lock: &TableLock) -> bool {
    use pg_sys::{RELKIND_INDEX, RELKIND_MATVIEW, RELKIND_RELATION, RELKIND_SEQUENCE, RELKIND_VIEW};
    lock.relation_oid >= FIRST_USER_OID
        && matches!(
            pg_sys::get_rel_relkind(lock.relation_oid.into()) as u8,
            RELKIND_RELATION | RELKIND_INDEX | RELKIND_SEQUENCE | RELKIND_VIEW | RELKIND_MATVIEW
        )
}

/// The next generation releases `locks`, unless a slot already lists them.
unsafe fn try_grant_to_proxy(database_oid: u32, locks: &[TableLock]) -> bool {
    let mut known_grants = KNOWN_GRANTS.borrow_mut();
    let ((known_generation, known_locks), generation) =
        (known_grants.get_or_insert_default(), get_table().get_lock_generation());
    if std::mem::replace(known_generation, generation) != generation {
        known_locks.clear();
    }
    locks.iter().all(|&lock| {
        known_locks.contains(&lock)
            || can_proxy_hold(&lock)
                && ProxyGuard::acquire().try_grant(ProxyLock::Table { database_oid, lock })
                && known_locks.insert(lock)
    })
}

/// Makes the transaction's locks outlast it, if `is_allowed` accepts each. Returns false, with no effect, if the block must keep
/// its backend.
pub unsafe fn try_hand_over(slot_index: u32, session_number: i32, is_allowed: impl Fn(&TableLock) -> bool) -> bool {
    let (slot, database_oid) = (get_table().get_slot(slot_index), pg_sys::MyDatabaseId.to_u32());
    let locks = list_fast_path_locks().filter(|locks| locks.len() <= MAX_LOCK_COUNT && locks.iter().all(is_allowed));
    let Some(mut locks) = locks else { return false };
    if ATTACHED_SLOT.get().is_none() && !try_attach(slot, session_number) {
        return false;
    }
    if write_marks::has_mark(waits::get_own_transaction()) {
        slot.mark_writes();
    }
    let listed_count = slot.get_lock_count();
    locks.retain(|lock| slot.iter_locks().all(|listed_lock| listed_lock != *lock));
    if locks.is_empty() || listed_count + locks.len() > MAX_LOCK_COUNT {
        return locks.is_empty();
    }
    slot.append_locks(database_oid, &locks);
    let is_granted = try_grant_to_proxy(database_oid, &locks);
    if !is_granted {
        slot.truncate_locks(listed_count);
    }
    is_granted
}

/// Gives the proxy the transaction's ACCESS SHARE lock on a table, for the rest of the generation. The gateway may then list it.
pub unsafe fn try_grant_read_lock(relation_oid: u32) -> bool {
    let lock = TableLock::for_read(relation_oid);
    list_fast_path_locks().is_some_and(|locks| locks.contains(&lock))
        && try_grant_to_proxy(pg_sys::MyDatabaseId.to_u32(), &[lock])
}

/// Must run before PostgreSQL releases the locks of a transaction.
pub fn end_transaction(does_block_continue: bool) {
    let Some(slot) = ATTACHED_SLOT.take() else { return };
    if !does_block_continue {
        slot.end_block();
    }
    slot.detach();
    // SAFETY: the process has a `PGPROC`, and holds no lightweight lock.
    unsafe {
        if !does_block_continue && lock_releases::may_block_others() {
            release_awaited_locks();
        }
    }
}

/// Releases the proxy's locks that no block needs. Must precede a request that may not wait, and any listing of locks.
pub unsafe fn release_unlisted_locks() {
    let proxy = ProxyGuard::acquire();
    let held_locks = proxy.list_locks();
    if held_locks.is_empty() {
        return;
    }
    proxy.begin_generation();
    let mut listed_locks = HashSet::default();
    for slot in get_table().iter_slots() {
        let Some(block_number) = slot.find_open_block() else { continue };
        listed_locks.extend(slot.is_awaited().then_some(ProxyLock::Block { slot_index: slot.index, block_number }));
        listed_locks.extend(ProxyLock::iter_table_locks(slot).filter(|_| !slot.is_retained()));
    }
    for (lock, has_waiters) in held_locks.into_iter().filter(|(lock, _)| !listed_locks.contains(lock)) {
        if has_waiters {
            lock_releases::record_release();
        }
        proxy.release(lock);
    }
}

/// Runs `release_unlisted_locks` if a lock of the proxy has waiters, and returns whether one has.
pub unsafe fn release_awaited_locks() -> bool {
    let has_waiters = ProxyGuard::acquire().list_locks().iter().any(|&(_, has_waiters)| has_waiters);
    if has_waiters {
        release_unlisted_locks();
    }
    has_waiters
}
