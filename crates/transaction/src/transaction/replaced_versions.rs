//! Tracks how new the committed versions are that the transaction's writes have replaced.
//!
//! The actions of a rule share a position and see each other's writes, so a snapshot can see a write that replaced a
//! version above its position. The index entries at that position need not match such a row. Likewise an own entry of a
//! unique index hides the committed one that was deleted above the position.

use std::collections::BTreeMap;

use waterline_types::{Lsn, Result, TableId};

use super::{Snapshot, Transaction};
use crate::{CommandId, Storage};

/// The newest version that was replaced by each command or a lower one. Within a table, the values strictly ascend.
#[derive(Default)]
pub(super) struct ReplacedVersions(BTreeMap<(TableId, CommandId), Lsn>);

impl ReplacedVersions {
    pub fn record_version(&mut self, table: TableId, command: CommandId, lsn: Lsn) {
        if lsn > self.get_newest_lsn(table, command.saturating_add(1)) {
            // A statement goes on writing after the higher commands of its triggers.
            let later_commands = (table, command)..=(table, CommandId::MAX);
            self.0.extract_if(later_commands, |_, later_lsn| *later_lsn <= lsn).for_each(drop);
            self.0.insert((table, command), lsn);
        }
    }

    fn get_newest_lsn(&self, table: TableId, end_command: CommandId) -> Lsn {
        self.0.range((table, 0)..(table, end_command)).next_back().map_or(Lsn::ZERO, |(_, &lsn)| lsn)
    }
}

/// A primary key or a unique secondary index into which the transaction inserts.
pub(super) struct UniqueIndex {
    id: TableId,
    table: TableId,
    /// The lowest command that has inserted since `record_index_inserts`.
    unrecorded_command: Option<CommandId>,
}

impl<S: Storage> Transaction<S> {
    /// Must precede each `insert` into the unique index `id` of `table`. The row of an entry is the key of its table row.
    /// For a primary key, `id` is `table`.
    #[inline]
    pub fn declare_index_insert(&mut self, id: TableId, table: TableId, command: CommandId) {
        match self.unique_indexes.binary_search_by_key(&id, |index| index.id) {
            Ok(position) => {
                let lowest_command = self.unique_indexes[position].unrecorded_command.get_or_insert(command);
                *lowest_command = command.min(*lowest_command);
            }
            Err(position) => {
                self.unique_indexes.insert(position, UniqueIndex { id, table, unrecorded_command: Some(command) })
            }
        }
    }

    /// Returns the value of `LockRequest::indexed_tables` for the pending checks.
    pub(super) fn list_indexed_tables(&self) -> Vec<(TableId, TableId)> {
        let indexes = self.unique_indexes.iter().filter(|index| index.id != index.table && self.has_pending_checks());
        indexes.map(|index| (index.id, index.table)).collect()
    }

    /// Takes each new entry to replace a deletion at the newest known position, which covers the checks that have passed.
    /// Under a transaction's snapshot, `detect_reinserted_keys` applies instead.
    pub(super) fn record_index_inserts(&mut self) {
        for index in &mut self.unique_indexes {
            if let Some(command) = index.unrecorded_command.take().filter(|_| self.repeatable_insert_lsn.is_none()) {
                self.replaced_versions.record_version(index.table, command, self.newest_known_lsn);
            }
        }
    }

    /// If `snapshot` sees an own write to `table` that may have replaced a version above its position, returns a position
    /// that has all the replaced versions. Their rows are locked, so any later position has them too.
    pub async fn find_newer_replaced_lsn(&mut self, table: TableId, snapshot: Snapshot) -> Result<Option<Lsn>> {
        if self.is_reading_cache() {
            return Ok(None);
        }
        let is_visible = |command| command < snapshot.command && self.repeatable_insert_lsn.is_none();
        if self
            .unique_indexes
            .iter()
            .any(|index| index.table == table && index.unrecorded_command.is_some_and(is_visible))
        {
            self.check_inserts().await?;
            self.record_index_inserts();
        }
        let lsn = self.replaced_versions.get_newest_lsn(table, snapshot.command);
        Ok((lsn > snapshot.lsn.max(self.min_snapshot_lsn)).then(|| lsn.max(self.newest_known_lsn)))
    }
}
