//! Bytes that the caller attaches to its own writes. They spill and roll back as writes do, and are never committed.

use bytes::Bytes;
use waterline_types::{Replaced, Result, TableId};

use super::Transaction;
use crate::{CommandId, LockMode, Origin, Storage};

/// Holds them in the write set. No table has this id.
pub(super) const ANNOTATIONS: TableId = TableId(0);

fn build_key(write: Origin) -> [u8; 8] {
    let Origin::Own { number, .. } = write else { unreachable!("{write:?} is not an own write") };
    number.to_be_bytes()
}

fn build_lock_key(write: Origin) -> [u8; 9] {
    let mut key = [0; 9];
    key[..8].copy_from_slice(&build_key(write));
    key
}

impl<S: Storage> Transaction<S> {
    /// This counts as a write for `get_last_origin`.
    pub fn annotate_write(&mut self, write: Origin, annotation: &[u8]) -> Result<()> {
        self.writes.push(ANNOTATIONS, &build_key(write), Replaced::Nothing, Some(annotation), 0)
    }

    /// Records that the transaction has a row lock on the version of `write`, beyond that of the write itself.
    pub fn mark_write_locked(&mut self, write: Origin) -> Result<()> {
        if self.is_write_locked(write)? {
            return Ok(());
        }
        self.writes.push(ANNOTATIONS, &build_lock_key(write), Replaced::Nothing, Some(&[]), 0)
    }

    pub fn is_write_locked(&mut self, write: Origin) -> Result<bool> {
        Ok(self.writes.get(ANNOTATIONS, &build_lock_key(write), CommandId::MAX)?.is_some())
    }

    /// Returns whether the transaction is known to have locked the newest version of `key`, which came from `origin`.
    pub fn has_explicit_lock(&mut self, table: TableId, key: &Bytes, origin: Origin) -> Result<bool> {
        match origin {
            Origin::Own { .. } => self.is_write_locked(origin),
            _ => Ok(self.get_held_lock(table, key, LockMode::Share).is_some_and(|lock| !lock.mode.is_for_write())),
        }
    }

    pub fn get_annotation(&mut self, write: Origin) -> Result<Option<Bytes>> {
        Ok(self.writes.get(ANNOTATIONS, &build_key(write), CommandId::MAX)?.and_then(|write| write.row))
    }
}
