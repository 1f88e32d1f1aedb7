//! The *proxy*: an entry of PostgreSQL's process table that has no process, and holds locks for detached blocks.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::offset_of;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, LOCKTAG, LockTagType, PGPROC, PROCLOCK};
use waterline_ipc::block_table::{BlockSlot, TableLock};
use waterline_ipc::sessions::FIRST_SESSION_NUMBER;

use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

/// Neither a process id nor a session number.
pub const PROXY_PID: i32 = FIRST_SESSION_NUMBER - 1;

unsafe extern "C-unwind" {
    fn waterline_create_proxy(pid: c_int) -> *mut PGPROC;
    fn waterline_grant_to_proxy(proxy: *mut PGPROC, tag: &LOCKTAG, mode: u32) -> bool;
    fn waterline_release_from_proxy(proxy: *mut PGPROC, tag: &LOCKTAG, mode: u32);
    fn waterline_acquire_beside_proxy(proxy: *mut PGPROC, tag: &LOCKTAG, mode: u32) -> bool;
}

static PROXY: BackendLocal<Cell<*mut PGPROC>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));
static NEXT_STARTUP_HOOK: BackendLocal<Cell<pg_sys::shmem_startup_hook_type>> = BackendLocal::new(Cell::new(None));

/// Runs in the postmaster.
pub unsafe fn install_hooks() {
    NEXT_STARTUP_HOOK.set((&raw mut pg_sys::shmem_startup_hook).replace(Some(create_proxy)));
}

#[pg_guard]
unsafe extern "C-unwind" fn create_proxy() {
    if let Some(next_hook) = NEXT_STARTUP_HOOK.get() {
        call_guarded!(next_hook());
    }
    // The block table outlasts the locks and the catalog of the previous postmaster.
    super::get_table().begin_lock_generation();
    super::get_table().set_lease_expiry(0);
    PROXY.set(call_guarded!(waterline_create_proxy(PROXY_PID)));
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ProxyLock {
    Table {
        database_oid: u32,
        lock: TableLock,
    },
    /// Stands for the virtual transaction id of a block, whose end a request for SHARE mode awaits.
    Block {
        slot_index: u32,
        block_number: u32,
    },
}

impl ProxyLock {
    pub fn iter_table_locks(slot: BlockSlot<'_>) -> impl Iterator<Item = Self> {
        slot.iter_locks().map(move |lock| Self::Table { database_oid: slot.get_database_oid(), lock })
    }

    /// Returns `None` if the proxy holds no lock of this type. `mode` applies to a table.
    pub fn from_tag(tag: &LOCKTAG, mode: u32) -> Option<Self> {
        let (first_field, second_field) = (tag.locktag_field1, tag.locktag_field2);
        match tag.locktag_type.into() {
            LockTagType::LOCKTAG_RELATION => {
                Some(Self::Table { database_oid: first_field, lock: TableLock { relation_oid: second_field, mode } })
            }
            LockTagType::LOCKTAG_VIRTUALTRANSACTION => {
                Some(Self::Block { slot_index: first_field.checked_sub(PROXY_PID as u32)?, block_number: second_field })
            }
            _ => None,
        }
    }

    pub fn to_tag(self) -> LOCKTAG {
        let (tag_type, locktag_field1, locktag_field2) = match self {
            Self::Table { database_oid, lock } => (LockTagType::LOCKTAG_RELATION, database_oid, lock.relation_oid),
            // The offset keeps it apart from process numbers.
            Self::Block { slot_index, block_number } => {
                (LockTagType::LOCKTAG_VIRTUALTRANSACTION, PROXY_PID as u32 + slot_index, block_number)
            }
        };
        let (locktag_type, locktag_lockmethodid) = (tag_type as u8, pg_sys::DEFAULT_LOCKMETHOD as u8);
        LOCKTAG { locktag_field1, locktag_field2, locktag_type, locktag_lockmethodid, ..LOCKTAG::default() }
    }

    fn get_mode(self) -> u32 {
        if let Self::Table { lock, .. } = self { lock.mode } else { pg_sys::RowExclusiveLock }
    }

    /// Gives the current transaction this lock of the proxy, without a wait.
    pub unsafe fn try_acquire(self) -> bool {
        let (proxy, tag, mode) = (PROXY.get(), self.to_tag(), self.get_mode());
        call_guarded!(waterline_acquire_beside_proxy(proxy, &tag, mode))
    }
}

/// Excludes all other changes of the proxy's locks until it is dropped. No error may be raised meanwhile.
pub struct ProxyGuard(*mut PGPROC);

impl ProxyGuard {
    /// PostgreSQL takes `fpInfoLock` before a partition lock too.
    pub unsafe fn acquire() -> Self {
        pg_sys::LWLockAcquire(&raw mut (*PROXY.get()).fpInfoLock, pg_sys::LWLockMode::LW_EXCLUSIVE);
        Self(PROXY.get())
    }

    /// No process may hold a conflicting lock. Returns false if shared memory is exhausted.
    pub unsafe fn try_grant(&self, lock: ProxyLock) -> bool {
        waterline_grant_to_proxy(self.0, &lock.to_tag(), lock.get_mode())
    }

    pub fn begin_generation(&self) {
        super::get_table().begin_lock_generation();
    }

    /// `lock` must come from `list_locks`, and `begin_generation` must have run.
    pub unsafe fn release(&self, lock: ProxyLock) {
        waterline_release_from_proxy(self.0, &lock.to_tag(), lock.get_mode());
    }

    /// Returns each lock, and whether its object has waiters.
    pub unsafe fn list_locks(&self) -> Vec<(ProxyLock, bool)> {
        let mut locks = Vec::new();
        for list in &(*self.0).myProcLocks {
            let links = std::iter::successors(Some(list.head.next), |&link| Some((*link).next));
            for link in links.take_while(|&link| !std::ptr::eq(link, &list.head)) {
                let holder = link.byte_sub(offset_of!(PROCLOCK, procLink)).cast::<PROCLOCK>();
                let object = (*holder).tag.myLock;
                let has_waiters = (&raw const (*object).waitMask).read_volatile() != 0;
                let modes = super::WEAK_MODES.filter(|mode| (*holder).holdMask & (1 << mode) != 0);
                locks.extend(modes.filter_map(|mode| Some((ProxyLock::from_tag(&(*object).tag, mode)?, has_waiters))));
            }
        }
        locks
    }
}

impl Drop for ProxyGuard {
    fn drop(&mut self) {
        // SAFETY: `acquire` has taken the lock.
        unsafe { pg_sys::LWLockRelease(&raw mut (*self.0).fpInfoLock) };
    }
}
