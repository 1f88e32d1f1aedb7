//! Lowers the horizon by linking older layers below the stack: those of an earlier process, or copies from a replica.
//!
//! The stack holds every version above the horizon, so layers that are complete through the horizon or beyond keep the
//! store's invariant when they are linked below it.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use waterline_protocol::page::{LayerSummary, VersionLimits};
use waterline_types::{Lsn, Result, ShardId, ShardSet, error};

use super::stacked_layer::StackedLayer;
use super::view::ResidentTable;
use super::{Entry, KeyHash, KeyRead, ScanBounds, SplitWriter, Store, View};

/// What a layer that was copied from a replica holds.
#[derive(Clone, Copy, Debug)]
pub struct CopiedVersions {
    pub shards: ShardSet,
    /// The layer has the versions in (`base_lsn`, `lsn`]. If `None`, it has only versions that were the newest of their
    /// keys at `lsn`.
    pub base_lsn: Option<Lsn>,
    pub lsn: Lsn,
    /// The replica's limits. This store must have applied them, and the column files must cover them.
    pub limits: VersionLimits,
}

impl Store {
    /// Links the layers of `older`, which has no memory table and is complete through `lsn`, for those of `shards`
    /// whose horizon here is at most `lsn`. Returns those shards.
    pub fn link_older_store(&self, older: &Store, shards: ShardSet, lsn: Lsn) -> ShardSet {
        let older_view = older.get_view();
        self.update_view(|view| {
            let shards = view.select_linkable_shards(shards.intersect(&older_view.get_served_shards()), lsn);
            if shards.is_empty() {
                return shards;
            }
            view.raise_limits(older_view.get_limits());
            let restrict_layer = |layer: &StackedLayer| {
                assert!(layer.get_file().is_some(), "an older store must be flushed before it is linked");
                let mut layer = layer.clone();
                layer.visibility.shards = layer.visibility.shards.intersect(&shards);
                layer
            };
            view.insert_layers(view.layers.len(), older_view.layers.iter().map(restrict_layer));
            view.backfill_count += 1;
            for (&table, resident) in older_view.resident_tables.iter().filter(|(_, old)| old.lsn >= view.purged_lsn) {
                let layer = restrict_layer(&resident.layer);
                view.resident_tables.entry(table).or_insert(ResidentTable::new(layer, resident.lsn));
                view.deleted_ranges.clear_table(table);
            }
            shards.iter().for_each(|shard| view.lower_horizon(shard, older_view.horizons[shard.to_index()]));
            shards
        })
    }

    /// Links the layers of `writer`. Fails if an eviction, a purge or a change of shards has made them unusable.
    pub fn link_copied_layers(&self, writer: SplitWriter, versions: CopiedVersions) -> Result<()> {
        let CopiedVersions { shards, base_lsn, lsn, limits } = versions;
        let layers = writer.finish_layers(Lsn::ZERO)?;
        self.update_view(|view| {
            let horizon = view.get_horizon(&shards)?.max(view.locally_purged_lsn);
            if horizon > lsn {
                return Err(error!(BelowHorizon, "the copied versions end at LSN {lsn}, below the horizon {horizon}"));
            }
            view.raise_limits(limits);
            // Files of other shards that are older stay below it, so that they are evicted first. A memory table never
            // does: a checkpoint omits the layers above it, and replay would not restore the copied versions.
            let is_newer = |other: &StackedLayer| {
                other.get_file().is_none()
                    || !other.visibility.shards.intersect(&shards).is_empty()
                    || other.get_max_lsn() > lsn
            };
            let index = view.layers.iter().rposition(is_newer).map_or(0, |index| index + 1);
            view.insert_layers(index, layers.into_iter().map(|layer| StackedLayer::from_file(layer, shards)));
            view.backfill_count += 1;
            shards.iter().for_each(|shard| view.lower_horizon(shard, base_lsn.unwrap_or(Lsn::MAX)));
            Ok(())
        })
    }

    /// Fails if linking the layers of `writer` would cause an eviction.
    pub fn check_backfill_space(&self, writer: &SplitWriter) -> Result<()> {
        let eviction_bytes = self.options.eviction_bytes;
        if self.get_usage(Lsn::MAX).linked_bytes + writer.get_byte_count() > eviction_bytes {
            return Err(error!(DiskFull, "the layers have reached the eviction threshold of {eviction_bytes} bytes"));
        }
        Ok(())
    }
}

impl View {
    pub fn get_limits(&self) -> VersionLimits {
        VersionLimits { history_lsn: self.history_lsn, purged_lsn: self.purged_lsn }
    }

    fn raise_limits(&mut self, limits: VersionLimits) {
        self.history_lsn = self.history_lsn.max(limits.history_lsn);
        self.purged_lsn = self.purged_lsn.max(limits.purged_lsn);
        self.resident_tables.retain(|_, table| table.lsn >= limits.purged_lsn);
    }

    fn select_linkable_shards(&self, shards: ShardSet, lsn: Lsn) -> ShardSet {
        shards.iter().filter(|&shard| self.can_link_older_versions(shard, lsn)).collect()
    }

    /// Returns whether the layers have every change of `shard` above `lsn`, including the deletions that hide a new
    /// source's versions at or below it.
    pub fn can_link_older_versions(&self, shard: ShardId, lsn: Lsn) -> bool {
        self.horizons[shard.to_index()].max(self.purged_lsn) <= lsn
    }

    fn lower_horizon(&mut self, shard: ShardId, lsn: Lsn) {
        self.horizons[shard.to_index()] = lsn.min(self.horizons[shard.to_index()]);
    }

    /// Describes the layers of those of `shards` whose horizon is at most `lsn`.
    pub fn summarize_layers(&self, shards: ShardSet, lsn: Lsn) -> LayerSummary {
        let shards: ShardSet = shards.iter().filter(|shard| self.horizons[shard.to_index()] <= lsn).collect();
        let mut tables: BTreeSet<_> = self.layers.iter().flat_map(StackedLayer::list_tables).collect();
        tables.extend(self.active.contents.read().list_tables());
        let horizon = shards.iter().map(|shard| self.horizons[shard.to_index()]).max().unwrap_or(lsn);
        LayerSummary {
            shards,
            horizon,
            min_base_lsn: horizon.max(self.purged_lsn),
            tables,
            max_lsns: self.layers.iter().map(StackedLayer::get_max_lsn).collect(),
        }
    }

    /// Visits every version within `bounds` that [`Self::get_limits`] has not removed.
    pub fn export_versions(
        &self,
        bounds: &ScanBounds,
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        match self.get_horizon(&bounds.shards)? {
            horizon if bounds.base_lsn < horizon => {
                Err(error!(BelowHorizon, "base {} is below the eviction horizon {horizon}", bounds.base_lsn))
            }
            _ => self.scan_stack(bounds, false, |entry| Ok(visit(entry))),
        }
    }

    /// Visits the versions within `bounds` that are the newest of their keys. Below the horizon, those are the rows
    /// that reads have cached.
    pub fn export_cached_rows(
        &self,
        bounds: &ScanBounds,
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        self.get_horizon(&bounds.shards)?;
        self.scan_stack(bounds, false, |entry| {
            let read = KeyRead::new(bounds.table, entry.key, entry.lsn, bounds.disk_access);
            let hash = KeyHash::new(read.table, read.key);
            let mut is_replaced = self.active.probe_key(&read, hash)?.has_newer_version;
            for (_, layer) in self.find_layers(read.table, read.key, ShardId::for_key(read.key)) {
                is_replaced = is_replaced || layer.probe_key(&read, hash)?.has_newer_version;
            }
            Ok(if is_replaced { ControlFlow::Continue(()) } else { visit(entry) })
        })
    }
}
