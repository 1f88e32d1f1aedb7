//! Batches the requests that turn a lock-only mode into one for a write. They cannot wait, and only duplicate checks see them.

use bytes::Bytes;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Result, TableId};

use super::Transaction;
use crate::request::NUMBERS_PER_LOCK_REQUEST;
use crate::{Storage, WaitPolicy};

pub(super) struct PendingLockUpgrades {
    /// Releasing this request ends the batch.
    pub request_number: u32,
    targets: Vec<LockTarget>,
}

impl<S: Storage> Transaction<S> {
    /// The caller must call `send_lock_upgrades` before it waits for anything or ends its statement.
    pub fn begin_lock_upgrades(&mut self) {
        self.request_number += NUMBERS_PER_LOCK_REQUEST;
        self.lock_upgrades = Some(PendingLockUpgrades { request_number: self.request_number, targets: Vec::new() });
    }

    /// Returns whether a request for `mode` was added to the batch.
    pub(super) fn try_defer_announcement(&mut self, table: TableId, key: &Bytes, mode: LockMode) -> bool {
        let is_locked = self.lock_upgrades.is_some() && self.get_held_lock(table, key, mode.to_lock_only()).is_some();
        let batch = self.lock_upgrades.as_mut().filter(|_| is_locked);
        batch
            .map(|batch| batch.targets.push(LockTarget { table, key: key.clone(), mode, returns_row: false }))
            .is_some()
    }

    /// Sends the batch, and starts another.
    pub(super) async fn flush_announcements(&mut self) -> Result<()> {
        self.send_lock_upgrades().await.map(|()| self.begin_lock_upgrades())
    }

    pub async fn send_lock_upgrades(&mut self) -> Result<()> {
        if let Some(batch) = self.lock_upgrades.take().filter(|batch| !batch.targets.is_empty()) {
            self.request_locks(batch.targets, WaitPolicy::Block, false).await?;
        }
        Ok(())
    }
}
