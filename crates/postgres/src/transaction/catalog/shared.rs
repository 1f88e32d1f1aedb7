//! The state of catalog replication that the processes of one node share.

use std::cell::Cell;
use std::ffi::CStr;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicI64, AtomicPtr, AtomicU32, AtomicU64, Ordering};

use pgrx::{pg_guard, pg_sys};
use waterline_types::Lsn;

use crate::access::sequence::RangeCache;
use crate::ddl::locks::missed::MissedLocks;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::freshness::{CatalogLeaseState, TransactionStart};
use crate::transaction::catalog::index_storage::StoredIndexes;
use crate::transaction::catalog::object_ids::ObjectIdLease;

/// All zeros is the initial state. One `TransactionStart` for each backend follows it, and then as many `PeerTransaction`s
/// and write marks.
pub struct SharedState {
    /// The number of history entries that the local catalog includes.
    pub applied_version: AtomicU64,
    /// Precedes `applied_version`: it advances before the local commit.
    pub committing_version: AtomicU64,
    /// Follows `applied_version` once cache invalidations have been sent.
    pub visible_version: AtomicU64,
    /// The highest version that a backend has waited for.
    pub awaited_version: AtomicU64,
    /// The local catalog includes every change at or below this position. It advances before the applying
    /// transaction releases its locks, so a writer that waited for them commits under the new schema.
    pub schema_lsn: AtomicU64,
    /// Follows `schema_lsn` once cache invalidations have been sent.
    pub visible_schema_lsn: AtomicU64,
    /// Set by a worker that has finished `upgrade_descriptors`, and cleared by the launcher.
    pub has_upgraded_descriptors: AtomicBool,
    pub has_catalog: AtomicBool,
    pub freshness: CatalogLeaseState,
    pub missed_locks: MissedLocks,
    /// The process that is applying history, or 0.
    pub applier_pid: AtomicI32,
    /// The process that is committing the next history entry, or 0.
    pub committer_pid: AtomicI32,
    pub peer_role_oid: AtomicU32,
    pub launcher_latch: AtomicPtr<pg_sys::Latch>,
    pub progress: pg_sys::ConditionVariable,
    /// The wait event of a slow storage request.
    pub storage_wait_event: AtomicU32,
    pub object_ids: ObjectIdLease,
    pub sequence_ranges: RangeCache,
    pub stored_indexes: StoredIndexes,
    /// 0 until a process has asked the log.
    pub cluster_id: AtomicU64,
}

/// A local session that holds locks for a transaction of another node, or the snapshot of a slot.
pub struct PeerTransaction {
    /// 0 if the entry is free.
    pub pid: AtomicI32,
    pub node_name_hash: AtomicU32,
    /// The process of that node.
    pub client_pid: AtomicI32,
    /// See `peers::liveness`. 0 until it is known.
    pub token: AtomicU64,
    /// Describes the running request. See `restarts`.
    pub can_yield: AtomicBool,
    /// A `TimestampTz`. See `peers::wait_deadline`.
    pub wait_deadline: AtomicI64,
    pub is_waiting_for_commits: AtomicBool,
}

static STATE: BackendLocal<Cell<*mut SharedState>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));
static mut NEXT_REQUEST_HOOK: pg_sys::shmem_request_hook_type = None;
static mut NEXT_STARTUP_HOOK: pg_sys::shmem_startup_hook_type = None;

pub unsafe fn install_hooks() {
    NEXT_REQUEST_HOOK = pg_sys::shmem_request_hook;
    pg_sys::shmem_request_hook = Some(request_memory);
    NEXT_STARTUP_HOOK = pg_sys::shmem_startup_hook;
    pg_sys::shmem_startup_hook = Some(attach_memory);
}

unsafe fn get_byte_count() -> usize {
    size_of::<SharedState>()
        + pg_sys::MaxBackends as usize
            * (size_of::<TransactionStart>() + size_of::<PeerTransaction>() + size_of::<AtomicU32>())
}

#[pg_guard]
unsafe extern "C-unwind" fn request_memory() {
    if let Some(next_hook) = NEXT_REQUEST_HOOK {
        call_guarded!(next_hook());
    }
    pg_sys::RequestAddinShmemSpace(get_byte_count());
}

#[pg_guard]
unsafe extern "C-unwind" fn attach_memory() {
    if let Some(next_hook) = NEXT_STARTUP_HOOK {
        call_guarded!(next_hook());
    }
    let mut is_found = false;
    let name = c"waterline catalog";
    let state = pg_sys::ShmemInitStruct(name.as_ptr(), get_byte_count(), &mut is_found).cast::<SharedState>();
    state.cast::<u8>().write_bytes(0, get_byte_count());
    pg_sys::ConditionVariableInit(&raw mut (*state).progress);
    STATE.set(state);
}

#[inline]
pub fn get_state() -> &'static SharedState {
    // SAFETY: the postmaster sets the pointer before it starts any process, and the memory is never unmapped.
    unsafe { &*STATE.get() }
}

/// Indexed by process number.
#[inline]
pub fn get_transaction_starts() -> &'static [TransactionStart] {
    // SAFETY: as in `get_state`. `MaxBackends` is fixed before the memory is requested.
    unsafe { std::slice::from_raw_parts(STATE.get().add(1).cast(), pg_sys::MaxBackends as usize) }
}

/// Indexed by process number.
pub fn get_peer_transactions() -> &'static [PeerTransaction] {
    let starts = get_transaction_starts();
    // SAFETY: as in `get_transaction_starts`. Both types have the alignment of `AtomicU64`.
    unsafe { std::slice::from_raw_parts(starts.as_ptr_range().end.cast(), starts.len()) }
}

pub fn get_progress_variable() -> *mut pg_sys::ConditionVariable {
    // SAFETY: as in `get_state`.
    unsafe { &raw mut (*STATE.get()).progress }
}

impl SharedState {
    pub fn get_peer_role_oid(&self) -> u32 {
        self.peer_role_oid.load(Ordering::SeqCst)
    }

    pub fn get_applied_version(&self) -> u64 {
        self.applied_version.load(Ordering::SeqCst)
    }

    /// Records that the committed local catalog includes `version`, and every change at or below `lsn`.
    pub fn advance(&self, version: u64, lsn: Lsn) {
        self.applied_version.fetch_max(version, Ordering::SeqCst);
        self.schema_lsn.fetch_max(lsn.0, Ordering::SeqCst);
        crate::transaction::block_locks::get_table().record_catalog_event();
    }

    pub fn get_visible_version(&self) -> u64 {
        self.visible_version.load(Ordering::SeqCst)
    }

    pub unsafe fn mark_visible(&self, version: u64, lsn: Lsn) {
        self.visible_version.fetch_max(version, Ordering::SeqCst);
        self.visible_schema_lsn.fetch_max(lsn.0, Ordering::SeqCst);
        pg_sys::ConditionVariableBroadcast(get_progress_variable());
    }

    pub unsafe fn wake_launcher(&self) {
        let latch = self.launcher_latch.load(Ordering::SeqCst);
        if !latch.is_null() {
            pg_sys::SetLatch(latch);
        }
    }
}

pub unsafe fn get_setting(name: &CStr) -> String {
    let value = pg_sys::GetConfigOption(name.as_ptr(), true, false);
    if value.is_null() { String::new() } else { CStr::from_ptr(value).to_string_lossy().into_owned() }
}

/// Stops the server, so that the supervisor rebuilds the catalog from storage.
pub unsafe fn request_rebuild(reason: &str) {
    pgrx::log!("rebuilding the catalog of this compute node: {reason}");
    libc::kill(pg_sys::PostmasterPid, libc::SIGQUIT);
}

/// The local id of each backend's last transaction that has written rows, indexed by process number.
#[inline]
pub fn get_write_marks() -> &'static [AtomicU32] {
    let peers = get_peer_transactions();
    // SAFETY: as in `get_transaction_starts`.
    unsafe { std::slice::from_raw_parts(peers.as_ptr_range().end.cast(), peers.len()) }
}
