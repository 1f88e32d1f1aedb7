//! Locks a batch of rows that the caller has already read, without fetching them again.

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Lsn, Result, RowVersion, TableId};

use super::Transaction;
use crate::{CommandId, Storage, WaitPolicy};

/// The newest committed version of each key in the last batch.
pub(super) struct LockedVersions {
    pub request_number: u32,
    mode: LockMode,
    tables: Vec<(TableId, HashMap<Bytes, Lsn>)>,
}

impl<S: Storage> Transaction<S> {
    /// Locks `keys` in no particular order, or fails with `LockNotAvailable` at once. `mode` must exclude writers,
    /// and the keys of a table must be consecutive.
    pub async fn lock_versions(&mut self, mut keys: Vec<(TableId, Bytes)>, mode: LockMode) -> Result<()> {
        self.validate_speculation().await?;
        keys.retain(|(table, key)| self.get_held_lock(*table, key, mode).is_none());
        let targets: Vec<_> =
            keys.into_iter().map(|(table, key)| LockTarget { table, key, mode, returns_row: false }).collect();
        if !targets.is_empty() {
            let versions = self.request_locks(targets.clone(), WaitPolicy::NoWait, false).await?;
            self.cache_locked_versions(targets, versions);
        }
        Ok(())
    }

    /// `targets` are those of the last request. They have one mode, and those of a table are consecutive.
    pub(super) fn cache_locked_versions(&mut self, targets: Vec<LockTarget>, versions: Vec<Option<RowVersion>>) {
        let Some(mode) = targets.first().map(|target| target.mode) else { return };
        assert!(mode >= LockMode::Share, "a row under a {mode:?} lock can change");
        let mut tables: Vec<_> = (targets.chunk_by(|left, right| left.table == right.table))
            .map(|group| (group[0].table, HashMap::with_capacity(group.len())))
            .collect();
        for (target, version) in targets.into_iter().zip(versions) {
            let lsns = tables.iter_mut().find(|(table, _)| *table == target.table);
            if let Some(((_, lsns), version)) = lsns.zip(version) {
                self.record_row_lock(target.table, &target.key, mode);
                lsns.insert(target.key, version.lsn);
            }
        }
        self.locked_versions = Some(LockedVersions { request_number: self.request_number, mode, tables });
    }

    /// Returns the newest version of `key`, if the last batch holds it in `mode` and the transaction has not written it.
    #[inline]
    pub fn get_locked_lsn(&mut self, table: TableId, key: &[u8], mode: LockMode) -> Result<Option<Lsn>> {
        let batch = self.locked_versions.as_ref().filter(|batch| batch.mode.implies_mode(mode));
        let lsns = batch.and_then(|batch| batch.tables.iter().find(|(id, _)| *id == table));
        let Some(&lsn) = lsns.and_then(|(_, lsns)| lsns.get(key)) else { return Ok(None) };
        Ok(self.writes.get(table, key, CommandId::MAX)?.is_none().then_some(lsn))
    }
}
