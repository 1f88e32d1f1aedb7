//! Tracks how new the committed versions are that the transaction's writes have replaced.
//!
//! The actions of a rule share a position and see each other's writes, so a snapshot can see a write that replaced a
//! version above its position. The index entries at that position need not match such a row.

use std::collections::BTreeMap;

use waterline_types::{Lsn, TableId};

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

impl<S: Storage> Transaction<S> {
    /// If `snapshot` sees an own write to `table` that replaced a version above its position, returns a position that has
    /// all the replaced versions. Their rows are locked, so any later position has them too.
    pub fn find_newer_replaced_lsn(&self, table: TableId, snapshot: Snapshot) -> Option<Lsn> {
        let lsn = self.replaced_versions.get_newest_lsn(table, snapshot.command);
        (!self.is_reading_cache() && lsn > snapshot.lsn.max(self.min_snapshot_lsn))
            .then(|| lsn.max(self.newest_known_lsn))
    }
}
