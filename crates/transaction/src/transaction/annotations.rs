//! Bytes that the caller attaches to its own writes. They spill and roll back as writes do, and are never committed.

use bytes::Bytes;
use waterline_types::{Replaced, Result, TableId};

use super::Transaction;
use crate::{CommandId, Origin, Storage};

/// Holds them in the write set. No table has this id.
pub(super) const ANNOTATIONS: TableId = TableId(0);

fn build_key(write: Origin) -> [u8; 8] {
    let Origin::Own { number, .. } = write else { unreachable!("{write:?} is not an own write") };
    number.to_be_bytes()
}

impl<S: Storage> Transaction<S> {
    /// This counts as a write for `get_last_origin`.
    pub fn annotate_write(&mut self, write: Origin, annotation: &[u8]) -> Result<()> {
        self.writes.push(ANNOTATIONS, &build_key(write), Replaced::Nothing, Some(annotation), 0)
    }

    pub fn get_annotation(&mut self, write: Origin) -> Result<Option<Bytes>> {
        Ok(self.writes.get(ANNOTATIONS, &build_key(write), CommandId::MAX)?.and_then(|write| write.row))
    }
}
