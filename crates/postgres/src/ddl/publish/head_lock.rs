//! Bounds a commit's wait for the head of the catalog's history, during which it keeps its table locks.

use std::time::Duration;

use pgrx::pg_sys;
use waterline_transaction::WaitPolicy;
use waterline_types::{ErrorKind, Result, error};

use crate::transaction::catalog::store::{self, Head, Storage};

/// PostgreSQL has no such wait, so a short timeout must not fail a commit behind the ordinary DDL of another session.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Applies `lock_timeout`, and also `statement_timeout`, which PostgreSQL has stopped before the commit.
pub unsafe fn lock_head_with_timeout(storage: &mut Storage) -> Result<Option<Head>> {
    let timeouts_ms = [pg_sys::LockTimeout, pg_sys::StatementTimeout];
    let Some(timeout_ms) = timeouts_ms.into_iter().filter(|&timeout_ms| timeout_ms > 0).min() else {
        return store::lock_head(storage);
    };
    // The timeout would also count the time of a request that meets no holder.
    if let Some(head) = store::try_lock_head(storage)? {
        return Ok(Some(head));
    }
    let timeout = Duration::from_millis(timeout_ms as u64).max(MIN_TIMEOUT);
    store::lock_head_with_policy(storage, WaitPolicy::Timeout(timeout)).map_err(|error| match error.kind {
        ErrorKind::LockNotAvailable if timeout_ms != timeouts_ms[0] => {
            error!(Canceled, "canceling statement due to statement timeout")
        }
        _ => error,
    })
}
