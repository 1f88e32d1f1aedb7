//! Excludes this node's writers for the last step of a concurrent build.

use std::time::Duration;

use pgrx::pg_sys::{self, Oid};

use crate::access::scan::suppress_planner_error;
use crate::pg::settings;

const SHARE_MODE: pg_sys::LOCKMODE = pg_sys::ShareLock as pg_sys::LOCKMODE;
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);

/// Restores `lock_timeout` when it is dropped.
struct LockTimeoutScope(i32);

impl Drop for LockTimeoutScope {
    fn drop(&mut self) {
        // SAFETY: this is the setting's previous value.
        unsafe { pg_sys::LockTimeout = self.0 };
    }
}

/// Waits for the transactions that are writing `table`, and blocks no other.
pub unsafe fn wait_for_local_writers(table: Oid) {
    let tag = pg_sys::LOCKTAG {
        locktag_field1: pg_sys::MyDatabaseId.into(),
        locktag_field2: table.into(),
        locktag_type: pg_sys::LockTagType::LOCKTAG_RELATION as u8,
        locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as u8,
        ..Default::default()
    };
    pg_sys::WaitForLockers(tag, SHARE_MODE, true);
}

/// Locks `table` in SHARE mode. PostgreSQL's build blocks no writer, so a holder's client may wait for one that queues behind
/// the request. The request therefore leaves the queue after a timeout, which doubles to outlast overlapping writers.
pub unsafe fn exclude_local_writers(table: Oid) {
    let mut timeout = FIRST_ATTEMPT_TIMEOUT;
    while settings::get_lock_timeout().is_none_or(|lock_timeout| lock_timeout > timeout) {
        if try_lock_table(table, timeout) {
            return;
        }
        wait_for_local_writers(table);
        timeout *= 2;
    }
    pg_sys::LockRelationOid(table, SHARE_MODE);
}

/// Releases the lock of `exclude_local_writers`.
pub unsafe fn admit_local_writers(table: Oid) {
    pg_sys::UnlockRelationOid(table, SHARE_MODE);
}

unsafe fn try_lock_table(table: Oid, timeout: Duration) -> bool {
    let timeout_ms = timeout.as_millis().try_into().unwrap_or(i32::MAX);
    let lock_table = || {
        let _scope = LockTimeoutScope((&raw mut pg_sys::LockTimeout).replace(timeout_ms));
        pg_sys::LockRelationOid(table, SHARE_MODE);
        // The lock may have been granted after the timeout's signal.
        pgrx::check_for_interrupts!();
        Some(())
    };
    pg_sys::ConditionalLockRelationOid(table, SHARE_MODE) || suppress_planner_error(lock_table).is_some()
}
