//! Releases row locks that turn out to be unneeded, but not those of the insert checks that shared their requests.

use waterline_types::Result;

use super::Transaction;
use crate::Storage;

/// A point in the transaction's sequence of lock requests.
#[derive(Clone, Copy)]
pub struct LockMark {
    request_number: u32,
    has_pending_checks: bool,
    is_reading_cache: bool,
}

impl<S: Storage> Transaction<S> {
    pub fn create_lock_mark(&self) -> LockMark {
        LockMark {
            request_number: self.request_number,
            has_pending_checks: self.has_pending_checks(),
            is_reading_cache: self.is_reading_cache(),
        }
    }

    /// Releases the row locks that were requested since `mark`. The transaction must not have written since.
    ///
    /// If it was reading the cache, they are kept, because their requests may also have taken earlier, deferred locks.
    pub async fn release_locks_since(&mut self, mark: LockMark) -> Result<()> {
        if mark.is_reading_cache {
            return Ok(());
        }
        if !mark.has_pending_checks {
            return self.release_locks(mark.request_number + 1..=self.request_number).await;
        }
        // The numbers of a `LockRequest` alternate between its checks and its targets.
        for number in (mark.request_number + 2..=self.request_number).step_by(2) {
            self.release_locks(number..=number).await?;
        }
        Ok(())
    }
}
