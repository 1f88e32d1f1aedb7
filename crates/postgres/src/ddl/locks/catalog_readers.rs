//! Makes REINDEX CONCURRENTLY wait for the dumps of other nodes, as PostgreSQL makes it wait for the snapshots of its own.
//!
//! `pg_dump` lists the indexes under its snapshot, but `pg_get_indexdef` reads the current catalog, where a replaced index has
//! another name or is missing. Other snapshots are not awaited, since DDL that waits for the REINDEX has one.

use pgrx::pg_sys;

use super::{HeldLock, TopOwnerScope};
use crate::ddl::peers::{self, PeerRequest};
use crate::pg::settings;

const READER_LOCK_PURPOSE: u32 = 2;

unsafe fn get_reader_lock() -> HeldLock {
    HeldLock::for_local_purpose(READER_LOCK_PURPOSE, pg_sys::MyDatabaseId.into())
}

/// Must run when the transaction exports or imports a snapshot, or queries the catalog under its transaction snapshot. Never waits.
pub unsafe fn register_reader() {
    let _owner = TopOwnerScope::enter();
    get_reader_lock().with_mode(pg_sys::ShareLock).acquire();
}

/// Waits on this node first, because `pg_stat_progress_create_index` can show only a local reader.
pub unsafe fn wait_for_readers() {
    let lock = get_reader_lock();
    pg_sys::pgstat_progress_update_param(
        pg_sys::PROGRESS_CREATEIDX_PHASE as i32,
        pg_sys::PROGRESS_CREATEIDX_PHASE_WAIT_3.into(),
    );
    pg_sys::WaitForLockers(lock.to_tag(), lock.mode as i32, true);
    let locks = vec![HeldLock { is_barrier: true, ..lock }];
    peers::run_locking_request(&PeerRequest::WaitForLocks { locks }, settings::get_lock_timeout());
}
