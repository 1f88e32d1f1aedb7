//! The use of the budgets, and the eviction of layers that keeps them.
//!
//! **Invariant.** Commits above the watermark displace tiered layers only right after a fold, which shows that the object store
//! works, and only down to [`PROTECTED_PERCENT`]. Otherwise they have the free space, and the log leader holds writes to
//! [`Store::get_untiered_space`]. Only a large transaction can exceed that.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use waterline_types::{ErrorKind, Lsn, Result, ShardSet, TableId, error};

use super::layer_writer::LayerWriter;
use super::page::Entry;
use super::stacked_layer::StackedLayer;
use super::view::{ResidentTable, View};
use super::{HistoryLimit, ScanBounds, Store};

/// Layers beyond this share of the disk budget are aging.
const AGING_PERCENT: u64 = 45;
/// The share of the disk budget for the linked layers and the files of undecided transactions together.
const INTENT_EVICTION_PERCENT: u64 = 85;
/// The shares of the disk budget that tiered data keeps in a backlog, and that untiered data can take.
const PROTECTED_PERCENT: u64 = 45;
const UNTIERED_PERCENT: std::ops::RangeInclusive<u64> = 22..=45;
/// The share for both together. The rest is for flushes and merges.
const WRITABLE_PERCENT: u64 = 92;
/// Cached rows can take the linked layers further. From here they are evicted in any case, or flushes would fail.
const FORCED_EVICTION_PERCENT: u64 = 97;

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreUsage {
    /// All layer files, including those that are being written and those that only a reader still uses.
    pub disk_bytes: u64,
    /// The layer files of the current view.
    pub linked_bytes: u64,
    pub index_bytes: u64,
    pub active_bytes: u64,
    pub page_cache_bytes: u64,
    /// The memory of the frozen memory tables.
    pub unflushed_bytes: u64,
    /// The disk bytes of the layers above the watermark. One that spans it counts by its share of LSNs, so that this falls with
    /// each fold, and a merge does not raise it.
    pub untiered_bytes: u64,
    pub layer_count: usize,
    /// These two omit the copies of the catalog.
    pub resident_bytes: u64,
    pub resident_table_count: usize,
    pub evicted_lsn: Lsn,
}

impl Store {
    pub fn get_usage(&self, watermark: Lsn) -> StoreUsage {
        let view = self.get_view();
        let mut usage = StoreUsage {
            disk_bytes: self.disk.get_used_bytes(),
            linked_bytes: view.iter_all_layers().map(StackedLayer::get_disk_bytes).sum(),
            page_cache_bytes: self.disk.page_cache.weight(),
            active_bytes: view.active.contents.read().get_memory_bytes() as u64,
            layer_count: view.layers.len(),
            evicted_lsn: view.evicted_lsn,
            ..StoreUsage::default()
        };
        let mut previous_lsn = view.evicted_lsn;
        for layer in view.layers.iter().rev() {
            let bytes = if layer.get_file().is_some() { &mut usage.index_bytes } else { &mut usage.unflushed_bytes };
            *bytes += layer.get_memory_bytes();
            let max_lsn = layer.get_max_lsn();
            if max_lsn > watermark {
                let share = (max_lsn.0 - watermark.0) as f64 / (max_lsn.0 - previous_lsn.min(watermark).0) as f64;
                usage.untiered_bytes += (layer.get_disk_bytes() as f64 * share) as u64;
            }
            previous_lsn = previous_lsn.max(max_lsn);
        }
        for (id, table) in &view.resident_tables {
            usage.index_bytes += table.layer.get_memory_bytes();
            if !TableId::CATALOG_TABLES.contains(id) {
                usage.resident_bytes += table.layer.get_disk_bytes();
                usage.resident_table_count += 1;
            }
        }
        usage
    }

    pub(super) fn mark_aging_layers(&self, view: &mut View) {
        let mut disk_bytes = view.resident_tables.values().map(|table| table.layer.get_disk_bytes()).sum::<u64>();
        for layer in view.layers.iter_mut().filter(|layer| layer.get_file().is_some()) {
            // Rows that are still to be purged must not be copied to a memory table that counts as purged.
            layer.is_aging = disk_bytes > self.get_budget_share(AGING_PERCENT)
                && layer.get_purge_request_lsn() >= view.purge_request_lsn;
            disk_bytes += layer.get_disk_bytes();
        }
    }

    /// Returns whether the linked layers exceed a budget or one is damaged. Files that are no longer linked do not
    /// count, since evicting more layers would not free them sooner.
    pub fn needs_eviction(&self) -> bool {
        let usage = self.get_usage(Lsn::MAX);
        self.exceeds_limits(usage.linked_bytes, &usage)
    }

    /// Like [`Self::needs_eviction`], for a store that has versions above `watermark`.
    pub fn needs_eviction_below(&self, watermark: Lsn, follows_fold: bool) -> bool {
        let (usage, view) = (self.get_usage(watermark), self.get_view());
        // The layers above the first untiered one may hold only cached rows, which are not worth an eviction in an outage.
        let newer_layers = view.layers.iter().rev().skip_while(|layer| layer.get_max_lsn() <= watermark);
        let older_bytes = usage.linked_bytes.saturating_sub(newer_layers.map(StackedLayer::get_disk_bytes).sum());
        let can_displace =
            follows_fold && usage.linked_bytes - usage.untiered_bytes > self.get_budget_share(PROTECTED_PERCENT);
        let counted_bytes = if can_displace { usage.linked_bytes } else { older_bytes };
        self.exceeds_limits(counted_bytes, &usage)
            || usage.linked_bytes > self.get_budget_share(FORCED_EVICTION_PERCENT)
    }

    fn exceeds_limits(&self, disk_bytes: u64, usage: &StoreUsage) -> bool {
        disk_bytes > self.options.eviction_bytes
            || usage.index_bytes > self.options.index_budget_bytes
            || self.get_view().iter_all_layers().any(StackedLayer::is_damaged)
    }

    fn get_budget_share(&self, percent: u64) -> u64 {
        self.disk.budget_bytes / 100 * percent
    }

    /// Returns the used bytes and the size of the space for untiered data. Tiered data that has entered it counts as used.
    pub fn get_untiered_space(&self, usage: &StoreUsage) -> (u64, u64) {
        let free_bytes = self.get_budget_share(WRITABLE_PERCENT).saturating_sub(usage.linked_bytes);
        let [min_bytes, max_bytes] =
            [UNTIERED_PERCENT.start(), UNTIERED_PERCENT.end()].map(|&percent| self.get_budget_share(percent));
        let limit_bytes = (free_bytes + usage.untiered_bytes).clamp(min_bytes, max_bytes);
        (usage.untiered_bytes.max(limit_bytes.saturating_sub(free_bytes)), limit_bytes)
    }

    pub fn set_intent_bytes(&self, byte_count: u64) {
        self.intent_bytes.store(byte_count, Ordering::Relaxed);
    }

    pub fn has_intents(&self) -> bool {
        self.intent_bytes.load(Ordering::Relaxed) > 0
    }

    /// Returns whether undecided transactions need the space of tiered layers. They count only up to the eviction threshold, so
    /// that one which cannot fit leaves the newest rows.
    pub fn needs_space_for_intents(&self, watermark: Lsn, has_recent_fold: bool) -> bool {
        let max_percent = if has_recent_fold { INTENT_EVICTION_PERCENT } else { WRITABLE_PERCENT };
        let intent_bytes = self.intent_bytes.load(Ordering::Relaxed);
        intent_bytes > 0 && {
            let usage = self.get_usage(watermark);
            let counted_bytes = intent_bytes.min(self.options.eviction_bytes.saturating_sub(usage.untiered_bytes));
            usage.linked_bytes + counted_bytes > self.get_budget_share(max_percent)
        }
    }

    /// Evicts a damaged resident table, or else the oldest layer if it is entirely at or below `watermark`, which the
    /// store must have applied. Returns whether it evicted anything.
    ///
    /// If the disk has no space to refresh a resident table first, it evicts rows of other tables instead.
    pub fn evict_oldest_layer(&self, watermark: Lsn) -> bool {
        waterline_types::fail_points::pause_if_enabled("layer_eviction");
        let view = self.get_view();
        if let Some((&table, _)) = view.resident_tables.iter().find(|(_, table)| table.layer.is_damaged()) {
            self.remove_resident_table(table);
            return true;
        }
        let Some(oldest) = view.layers.last().filter(|layer| layer.get_max_lsn() <= watermark) else { return false };
        let horizon = oldest.get_max_lsn();
        tracing::info!(%horizon, byte_count = oldest.get_disk_bytes(), "evicting a layer");
        if !self.refresh_resident_tables(&view, horizon, watermark) {
            // The incomplete copy has taken all free space.
            self.delete_unused_files();
            if self.evict_nonresident_rows(watermark).is_ok_and(|has_evicted| has_evicted) {
                return true;
            }
        }
        self.update_view(|view| {
            if view.layers.pop_if(|layer| layer.is_identical(oldest)).is_some() {
                view.raise_horizons(&oldest.visibility.shards, horizon, &BTreeSet::new());
                metrics::counter!("waterline_pageserver_evicted_layers_total").increment(1);
                metrics::counter!("waterline_pageserver_evicted_bytes_total").increment(oldest.get_disk_bytes());
            }
        });
        self.sweep_page_cache();
        true
    }

    /// Rewrites the oldest layer at or below `watermark` that has rows of tables that are not resident, without those.
    /// This needs no new copy of a resident table, whose changes stay in the layers. Returns false if there is none.
    pub fn evict_nonresident_rows(&self, watermark: Lsn) -> Result<bool> {
        let view = self.get_view();
        let kept_tables: BTreeSet<TableId> = view.resident_tables.keys().copied().collect();
        // The older layers have no other table, so no older version is uncovered.
        let has_other_table = |layer: &&StackedLayer| layer.list_tables().iter().any(|id| !kept_tables.contains(id));
        let input = view.layers.iter().rfind(has_other_table);
        let Some(input) = input.filter(|layer| layer.get_max_lsn() <= watermark) else { return Ok(false) };
        let inputs = std::slice::from_ref(input);
        let output =
            self.write_layer(inputs, &HistoryLimit::default(), |table, _| Ok(!kept_tables.contains(&table)))?;
        self.update_view(|current| {
            if current.backfill_count == view.backfill_count && current.replace_layers(inputs, output, Lsn::ZERO) {
                current.raise_horizons(&input.visibility.shards, input.get_max_lsn(), &kept_tables);
            }
        });
        self.sweep_page_cache();
        Ok(true)
    }

    /// Returns the disk space for all resident tables.
    pub fn get_max_resident_bytes(&self) -> u64 {
        self.options.max_resident_bytes
    }

    /// Moves the resident tables that are below `min_lsn` up to `lsn`, so that they no longer need the layers below.
    /// Returns false if the disk had no space for one of them.
    pub(super) fn refresh_resident_tables(&self, view: &View, min_lsn: Lsn, lsn: Lsn) -> bool {
        let mut has_space = true;
        for (&table, resident) in view.resident_tables.iter().filter(|(_, table)| table.lsn < min_lsn) {
            // A concurrent merge may have discarded the versions at `lsn`.
            let lsn = lsn.max(view.history_lsn);
            match self.copy_resident_table(view, table, lsn) {
                Ok(copy) => self.update_view(|view| {
                    let current = view.resident_tables.get_mut(&table);
                    if let Some(current) = current.filter(|current| current.layer.is_identical(&resident.layer))
                        && current.lsn < lsn
                    {
                        *current = copy;
                    }
                }),
                Err(error) => {
                    tracing::warn!(%table, %error, "cannot refresh a resident table");
                    has_space &= error.kind != ErrorKind::DiskFull;
                }
            }
        }
        has_space
    }

    fn copy_resident_table(&self, view: &View, table: TableId, lsn: Lsn) -> Result<ResidentTable> {
        let resident = &view.resident_tables[&table];
        let bounds = ScanBounds::for_table(table, resident.layer.visibility.shards, lsn, lsn);
        let changes = ScanBounds { base_lsn: resident.lsn, ..bounds.clone() };
        let mut last_change_lsn = None;
        let _ = view.scan_stack(&changes, false, |entry| {
            last_change_lsn = last_change_lsn.max(Some(entry.lsn));
            Ok(ControlFlow::Continue(()))
        })?;
        let Some(last_change_lsn) = last_change_lsn else { return Ok(ResidentTable { lsn, ..resident.clone() }) };
        let mut writer = self.create_layer_writer()?;
        let _ = view.scan_stack(&bounds, true, |entry| self.push_resident_row(&mut writer, table, entry))?;
        let mut layer = writer.finish_layer(Lsn::ZERO)?;
        // The rows still have their dropped columns.
        layer.inherit_purge_state(view.iter_all_layers().filter(|input| input.list_tables().contains(&table)));
        layer.descriptor.purge_request_lsn = layer.descriptor.purge_request_lsn.min(view.active.purge_request_lsn);
        Ok(ResidentTable { layer: StackedLayer::from_file(layer, bounds.shards), lsn, last_change_lsn })
    }

    /// Skips a deletion. Fails with `LimitExceeded` once the copy exceeds the space for all resident tables.
    pub(super) fn push_resident_row(
        &self,
        writer: &mut LayerWriter,
        table: TableId,
        entry: Entry<'_>,
    ) -> Result<ControlFlow<()>> {
        let max_bytes = self.get_max_resident_bytes();
        if writer.get_byte_count() > max_bytes {
            return Err(error!(LimitExceeded, "its copy exceeds {max_bytes} bytes"));
        }
        entry.row.map_or(Ok(()), |_| writer.push_entry(table, entry)).map(ControlFlow::Continue)
    }

    /// Drops every version at or below `lsn`, and every cached row and page. The column files must cover `lsn`.
    pub fn evict_through(&self, lsn: Lsn) {
        self.update_view(|view| {
            self.evict_versions(view, lsn);
            view.resident_tables.clear();
        });
        self.disk.page_cache.clear();
    }

    /// Drops the versions at or below `lsn` from the layers, and the resident copies that need them.
    pub(super) fn evict_versions(&self, view: &mut View, lsn: Lsn) {
        self.freeze_active(view);
        let lsn = lsn.max(view.evicted_lsn);
        view.layers.retain(|layer| layer.get_max_lsn() > lsn);
        view.layers.iter_mut().for_each(|layer| layer.visibility.evicted_lsn = lsn);
        view.raise_horizons(&ShardSet::ALL, lsn, &BTreeSet::new());
    }

    /// Evicts the pages of the layers that were merged or evicted, which would displace those of live layers.
    pub(super) fn sweep_page_cache(&self) {
        let view = self.get_view();
        let files = view.iter_all_layers().filter_map(StackedLayer::get_file);
        let live_ids: BTreeSet<u64> = files.map(|layer| layer.file.id).collect();
        self.disk.page_cache.retain(|(file_id, _), _| live_ids.contains(file_id));
    }

    /// Deletes the files that no view, writer or checkpoint uses.
    pub fn delete_unused_files(&self) {
        self.disk.delete_unused_files();
    }
}
