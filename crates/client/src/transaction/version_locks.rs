//! Locks a batch of rows that the caller has already read, without fetching them again.

use bytes::Bytes;
use foldhash::HashMap;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Lsn, Result, TableId};

use super::Transaction;
use crate::{CommandId, Storage, WaitPolicy};

/// The newest committed version of each row in the last batch.
pub(super) struct LockedVersions {
    table: TableId,
    mode: LockMode,
    lsns: HashMap<Bytes, Lsn>,
}

impl<S: Storage> Transaction<S> {
    /// Locks `keys` in no particular order, or fails with `LockNotAvailable` at once. `mode` must exclude writers.
    pub async fn lock_versions(&mut self, table: TableId, mut keys: Vec<Bytes>, mode: LockMode) -> Result<()> {
        assert!(mode >= LockMode::Share, "a row under a {mode:?} lock can change");
        self.validate_speculation().await?;
        keys.retain(|key| self.get_held_lock(table, key, mode).is_none());
        if keys.is_empty() {
            return Ok(());
        }
        let targets = keys.iter().map(|key| LockTarget { table, key: key.clone(), mode, returns_row: false });
        let versions = self.request_locks(targets.collect(), WaitPolicy::NoWait, false).await?;
        let mut lsns = self.locked_versions.take().map(|batch| batch.lsns).unwrap_or_default();
        lsns.clear();
        lsns.extend(keys.into_iter().zip(versions).filter_map(|(key, version)| Some((key, version?.lsn))));
        self.locked_versions = Some(LockedVersions { table, mode, lsns });
        Ok(())
    }

    /// Returns whether the last `lock_versions` holds `key` in `mode`, and the version at `lsn` is still its newest.
    #[inline]
    pub fn holds_version(&mut self, table: TableId, key: &[u8], lsn: Lsn, mode: LockMode) -> Result<bool> {
        let batch = self.locked_versions.as_ref().filter(|batch| batch.table == table && batch.mode >= mode);
        Ok(batch.is_some_and(|batch| batch.lsns.get(key) == Some(&lsn))
            && self.writes.get(table, key, CommandId::MAX)?.is_none())
    }
}
