//! Commits whose intents did not fit on the disk. Replay continues without their rows, and their tables are unreadable until
//! the column files have those.
//!
//! **Invariant.** While the view lists a skipped commit, nothing that depends on the rows of its tables at or above its LSN is
//! read, copied or saved. It leaves the list only together with every version at or below that LSN.

use std::collections::BTreeSet;

use waterline_types::{Lsn, Result, TableId, error};

use super::{Store, View};

#[derive(Clone)]
pub(super) struct SkippedCommit {
    lsn: Lsn,
    tables: BTreeSet<TableId>,
}

impl View {
    /// Returns the LSN of the oldest skipped commit.
    pub fn get_skipped_lsn(&self) -> Option<Lsn> {
        self.skipped_commits.first().map(|commit| commit.lsn)
    }

    /// Fails with `Unavailable` if a commit at or below `lsn` that wrote `table` was skipped.
    #[inline]
    pub fn check_table_complete(&self, table: TableId, lsn: Lsn) -> Result<()> {
        match self.skipped_commits.iter().find(|commit| commit.lsn <= lsn && commit.tables.contains(&table)) {
            None => Ok(()),
            Some(SkippedCommit { lsn, .. }) => Err(error!(
                Unavailable,
                "the transaction at LSN {lsn} on table {table} exceeds the page server's free disk budget and is not tiered yet"
            )),
        }
    }

    /// The same for all tables.
    pub fn check_complete(&self, lsn: Lsn) -> Result<()> {
        self.iter_incomplete_tables().try_for_each(|table| self.check_table_complete(table, lsn))
    }

    pub(super) fn iter_incomplete_tables(&self) -> impl Iterator<Item = TableId> {
        self.skipped_commits.iter().flat_map(|commit| commit.tables.iter().copied())
    }
}

impl Store {
    /// Records that the layers lack the writes of the commit at `lsn` to `tables`.
    pub fn skip_commit(&self, lsn: Lsn, tables: BTreeSet<TableId>) {
        self.update_view(|view| view.skipped_commits.push(SkippedCommit { lsn, tables }));
    }

    /// Evicts through the last skipped commit at or below `watermark`, which the store must have applied. The resident tables
    /// that no such commit has written are kept.
    pub fn evict_skipped_commits(&self, watermark: Lsn) {
        let view = self.get_view();
        let Some(&SkippedCommit { lsn, .. }) = view.skipped_commits.iter().rfind(|commit| commit.lsn <= watermark)
        else {
            return;
        };
        self.refresh_resident_tables(&view, watermark, watermark);
        self.update_view(|view| {
            self.evict_versions(view, lsn);
            view.skipped_commits.retain(|commit| commit.lsn > lsn);
        });
        self.sweep_page_cache();
    }
}
