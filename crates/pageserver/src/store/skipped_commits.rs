//! Commits whose intents did not fit on the disk. Replay continues without their rows, which reads fetch from the log until
//! the column files have them.
//!
//! **Invariant.** A skipped commit is outside the stack, so a read compares its version of a key with the stack's by LSN. While
//! the view lists it, nothing that depends on the rows of its tables at or above its LSN is copied or saved. It leaves the
//! list only together with every version at or below that LSN.

use std::sync::Arc;

use waterline_types::{Lsn, Result, ShardId, ShardSet, TableId, error};

use super::filter::KeyHash;
use super::log_layer::{IntentFetcher, IntentIndex, LogLayer};
use super::stacked_layer::{Source, StackedLayer};
use super::{KeyRead, Probe, Store, View};

impl View {
    /// Returns the LSN of the oldest skipped commit.
    pub fn get_skipped_lsn(&self) -> Option<Lsn> {
        self.skipped_commits.first().map(StackedLayer::get_max_lsn)
    }

    /// Fails with `Unavailable` if a commit at or below `lsn` that wrote `table` was skipped.
    #[inline]
    pub fn check_table_complete(&self, table: TableId, lsn: Lsn) -> Result<()> {
        let mut commits = self.skipped_commits.iter();
        match commits.find(|commit| commit.get_max_lsn() <= lsn && commit.list_tables().contains(&table)) {
            None => Ok(()),
            Some(commit) => Err(error!(
                Unavailable,
                "the transaction at LSN {} on table {table} exceeds the page server's free disk budget and is not tiered yet",
                commit.get_max_lsn()
            )),
        }
    }

    /// The same for all tables.
    pub fn check_complete(&self, lsn: Lsn) -> Result<()> {
        self.iter_incomplete_tables().try_for_each(|table| self.check_table_complete(table, lsn))
    }

    pub(super) fn iter_incomplete_tables(&self) -> impl Iterator<Item = TableId> {
        self.skipped_commits.iter().flat_map(StackedLayer::list_tables)
    }

    /// Returns the skipped commits for a read of `table`, oldest first.
    ///
    /// Fails if the stack may have lost a version that replaces one of theirs. That commit is tiered, and about to be evicted.
    #[inline]
    pub(super) fn get_skipped_commits(&self, table: TableId) -> Result<&[StackedLayer]> {
        self.check_table_complete(table, self.evicted_lsn.max(self.history_lsn))?;
        Ok(&self.skipped_commits)
    }

    /// Probes the skipped commits for the key of `read`, which is in `shard`.
    #[inline]
    pub(super) fn probe_skipped_commits(&self, read: &KeyRead<'_>, shard: ShardId, hash: KeyHash) -> Result<Probe> {
        let mut has_newer_version = false;
        let commits = self.get_skipped_commits(read.table)?.iter().rev();
        for commit in commits.filter(|commit| commit.visibility.shards.contains(shard)) {
            let probe = commit.probe_key(read, hash)?;
            has_newer_version |= probe.has_newer_version;
            if probe.version.is_some() {
                return Ok(Probe { has_newer_version, ..probe });
            }
        }
        Ok(Probe { version: None, has_newer_version })
    }
}

impl Store {
    /// Records that the layers lack the writes in `shards` of the commit at `commit_lsn`, whose intents are in `index`.
    pub fn skip_commit(&self, commit_lsn: Lsn, shards: ShardSet, index: IntentIndex, fetch_intent: IntentFetcher) {
        let page_cache = Arc::clone(&self.intent_page_cache);
        let layer = LogLayer { commit_lsn, shards, index, fetch_intent, page_cache };
        self.update_view(|view| {
            layer.list_tables().into_iter().for_each(|table| view.deleted_ranges.clear_table(table));
            view.skipped_commits.push(StackedLayer::new(Source::Log(Arc::new(layer)), shards));
        });
    }

    /// Evicts through the last skipped commit at or below `watermark`, which the store must have applied. The resident tables
    /// that no such commit has written are kept.
    pub fn evict_skipped_commits(&self, watermark: Lsn) {
        let view = self.get_view();
        let Some(lsn) = view.skipped_commits.iter().map(StackedLayer::get_max_lsn).rfind(|&lsn| lsn <= watermark)
        else {
            return;
        };
        self.refresh_resident_tables(&view, watermark, watermark);
        self.update_view(|view| {
            self.evict_versions(view, lsn);
            view.skipped_commits.retain(|commit| commit.get_max_lsn() > lsn);
        });
        self.sweep_page_cache();
        self.intent_page_cache.clear();
    }
}
