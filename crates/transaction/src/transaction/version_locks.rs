//! Locks a batch of rows that the caller has already read, without fetching them again.

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Lsn, Result, RowVersion, TableId};

use super::Transaction;
use super::provisional_locks::LockUse;
use crate::lock_slots::SlotNumber;
use crate::{CommandId, Storage};

/// The newest committed version of each key in the last batch.
pub(super) struct LockedVersions {
    pub request_number: u32,
    mode: LockMode,
    tables: Vec<(TableId, HashMap<Bytes, LockedVersion>)>,
}

#[derive(Clone, Copy)]
struct LockedVersion {
    lsn: Lsn,
    slot: Option<SlotNumber>,
}

impl<S: Storage> Transaction<S> {
    /// Locks `keys` provisionally, or fails with `LockNotAvailable` at once. `mode` must exclude writers,
    /// and the keys of a table must be consecutive.
    pub async fn lock_versions(&mut self, mut keys: Vec<(TableId, Bytes)>, mode: LockMode) -> Result<()> {
        self.validate_speculation().await?;
        keys.retain(|(table, key)| self.find_cached_lock(*table, key, mode, LockUse::Peek).is_none());
        let targets: Vec<_> =
            keys.into_iter().map(|(table, key)| LockTarget { table, key, mode, returns_row: false }).collect();
        if !targets.is_empty() {
            let (versions, first_slot) = self.request_provisional_locks(targets.clone()).await?;
            self.cache_locked_versions(targets, versions, first_slot);
        }
        Ok(())
    }

    /// `targets` are those of the last request. They have one mode, and those of a table are consecutive.
    pub(super) fn cache_locked_versions(
        &mut self,
        targets: Vec<LockTarget>,
        versions: Vec<Option<RowVersion>>,
        first_slot: Option<SlotNumber>,
    ) {
        let Some(mode) = targets.first().map(|target| target.mode) else { return };
        assert!(mode >= LockMode::Share, "a row under a {mode:?} lock can change");
        let mut tables: Vec<_> = (targets.chunk_by(|left, right| left.table == right.table))
            .map(|group| (group[0].table, HashMap::with_capacity(group.len())))
            .collect();
        for ((target, version), offset) in targets.into_iter().zip(versions).zip(0..) {
            let lsns = tables.iter_mut().find(|(table, _)| *table == target.table);
            if let Some(((_, lsns), version)) = lsns.zip(version) {
                self.record_row_lock(target.table, &target.key, mode);
                lsns.insert(target.key, LockedVersion { lsn: version.lsn, slot: first_slot.map(|slot| slot + offset) });
            }
        }
        self.locked_versions = Some(LockedVersions { request_number: self.request_number, mode, tables });
    }

    /// Returns the newest version of `key`, if the last batch holds it in `mode` and the transaction has not written it.
    /// That lock is then no longer provisional.
    #[inline]
    pub fn get_locked_lsn(&mut self, table: TableId, key: &[u8], mode: LockMode) -> Result<Option<Lsn>> {
        self.find_locked_lsn(table, key, mode, LockUse::Claim)
    }

    /// Like `get_locked_lsn`, but the lock stays provisional.
    #[inline]
    pub fn peek_locked_lsn(&mut self, table: TableId, key: &[u8], mode: LockMode) -> Result<Option<Lsn>> {
        self.find_locked_lsn(table, key, mode, LockUse::Peek)
    }

    #[inline]
    fn find_locked_lsn(
        &mut self,
        table: TableId,
        key: &[u8],
        mode: LockMode,
        lock_use: LockUse,
    ) -> Result<Option<Lsn>> {
        let batch = self.locked_versions.as_ref().filter(|batch| batch.mode.implies_mode(mode));
        let lsns = batch.and_then(|batch| batch.tables.iter().find(|(id, _)| *id == table));
        let version =
            lsns.and_then(|(_, lsns)| lsns.get(key)).filter(|version| self.check_slot(version.slot, lock_use));
        let Some(&LockedVersion { lsn, .. }) = version else { return Ok(None) };
        Ok(self.writes.get(table, key, CommandId::MAX)?.is_none().then_some(lsn))
    }
}
