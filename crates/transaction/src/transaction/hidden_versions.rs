//! The actions of a rule share a position and see each other's writes. If a write replaced a version above that position, or
//! inserted a key that was deleted above it, the snapshot has two rows with one key. PostgreSQL shows both, and a table
//! that is stored by key cannot. So a read of that key fails.

use bytes::Bytes;
use waterline_types::{Direction, KeyRange, Replaced, Result, TableId, error};

use super::{Snapshot, Transaction};
use crate::{SERIALIZATION_MESSAGE, Storage};

const KEYS_PER_READ: usize = 1024;

/// The keys of one table whose committed version at `snapshot` an own write hides, ascending.
pub(super) struct HiddenKeys {
    snapshot: Snapshot,
    keys: Vec<Bytes>,
}

impl<S: Storage> Transaction<S> {
    /// Fails with `SerializationFailure` if `snapshot` has two versions of keys of `table`, and `reads_any` of them, which ascend.
    #[inline]
    pub async fn check_single_versions(
        &mut self,
        table: TableId,
        snapshot: Snapshot,
        reads_any: impl FnOnce(&[Bytes]) -> bool,
    ) -> Result<()> {
        if self.find_newer_replaced_lsn(table, snapshot).await?.is_none() {
            return Ok(());
        }
        if self.hidden_keys.get(&table).is_none_or(|hidden| hidden.snapshot != snapshot) {
            let keys = Box::pin(self.list_hidden_keys(table, snapshot)).await?;
            self.hidden_keys.insert(table, HiddenKeys { snapshot, keys });
        }
        let keys = &self.hidden_keys[&table].keys;
        if !keys.is_empty() && reads_any(keys) {
            return Err(error!(
                SerializationFailure,
                "{SERIALIZATION_MESSAGE}: a rule reads a row that both another transaction and an earlier action have changed"
            ));
        }
        Ok(())
    }

    async fn list_hidden_keys(&mut self, table: TableId, snapshot: Snapshot) -> Result<Vec<Bytes>> {
        let (snapshot_lsn, range) = (snapshot.lsn.max(self.min_snapshot_lsn), KeyRange::ALL);
        let mut candidates = Vec::new();
        {
            let mut cursor = self.writes.open_cursor(table, &range, Direction::Forward)?;
            while let Some(written) = cursor.next_key(snapshot.command)? {
                let may_hide_version = match written.replaced {
                    Replaced::Version(lsn) => lsn > snapshot_lsn,
                    Replaced::Nothing | Replaced::Unknown => true,
                };
                if may_hide_version && written.visible_write.is_some() {
                    candidates.push(Bytes::copy_from_slice(written.key));
                }
            }
        }
        let mut hidden_keys = Vec::new();
        for keys in candidates.chunks(KEYS_PER_READ) {
            let versions = self.get_many(table, keys, Snapshot { command: 0, ..snapshot }).await?;
            hidden_keys.extend(keys.iter().zip(versions).filter_map(|(key, version)| version.map(|_| key.clone())));
        }
        Ok(hidden_keys)
    }
}
