//! Flushing, merging and eviction. Each step builds its output from a view and then links it, or discards it if its
//! inputs changed meanwhile, so steps can run concurrently with each other, with replay and with reads.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use waterline_types::{Direction, KeyRange, Lsn, Result, ShardSet, TableId};

use super::view::{Source, StackedLayer, View, scan_layers};
use super::{DiskAccess, ScanBounds, Store};

/// The number of layers of similar size that one merge combines.
const MERGE_FAN_IN: usize = 6;
/// With more layers than this, the smallest adjacent ones are merged whatever their sizes.
const MAX_LAYER_COUNT: usize = 48;
/// A layer is the unit of eviction, so it is limited to this fraction of the disk budget.
const LAYER_BUDGET_DIVISOR: u64 = 16;
/// Eviction starts at this share of the disk budget. The rest is for merges and for versions above the watermark.
const EVICTION_PERCENT: u64 = 70;
/// Layers beyond this share of the disk budget are aging.
const AGING_PERCENT: u64 = 50;

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreUsage {
    pub disk_bytes: u64,
    pub index_bytes: u64,
    pub active_bytes: u64,
    /// The memory of the frozen memory tables.
    pub unflushed_bytes: u64,
    /// The disk bytes of the layers that reach above the watermark.
    pub untiered_bytes: u64,
    pub layer_count: usize,
    pub resident_bytes: u64,
    pub evicted_lsn: Lsn,
}

impl Store {
    pub fn get_usage(&self, watermark: Lsn) -> StoreUsage {
        let view = self.get_view();
        let mut usage = StoreUsage {
            disk_bytes: self.disk.get_used_bytes(),
            active_bytes: view.active.contents.read().get_memory_bytes() as u64,
            layer_count: view.layers.len(),
            evicted_lsn: view.evicted_lsn,
            ..StoreUsage::default()
        };
        for layer in &view.layers {
            let bytes = if layer.get_file().is_some() { &mut usage.index_bytes } else { &mut usage.unflushed_bytes };
            *bytes += layer.get_memory_bytes();
            usage.untiered_bytes += if layer.get_max_lsn() > watermark { layer.get_disk_bytes() } else { 0 };
        }
        for table in view.resident_tables.values() {
            usage.index_bytes += table.layer.get_memory_bytes();
            usage.resident_bytes += table.layer.get_disk_bytes();
        }
        usage
    }

    /// Returns the memory of the frozen memory tables.
    pub fn get_unflushed_bytes(&self) -> u64 {
        let view = self.view.read();
        view.layers.iter().filter(|layer| layer.get_file().is_none()).map(StackedLayer::get_memory_bytes).sum()
    }

    pub fn needs_flush(&self) -> bool {
        self.get_unflushed_bytes() > 0 || self.is_memory_table_full()
    }

    /// Writes the oldest frozen memory table to a file. Returns false if there is none.
    pub fn flush_memory_table(&self) -> Result<bool> {
        // Cached rows fill the memory table even when nothing is replayed.
        if self.get_unflushed_bytes() == 0 && self.is_memory_table_full() {
            self.freeze_memory_table();
        }
        let view = self.get_view();
        let Some(index) = view.layers.iter().rposition(|layer| layer.get_file().is_none()) else { return Ok(false) };
        let (inputs, evicted_lsn) = (view.layers[index..=index].to_vec(), view.evicted_lsn);
        drop(view);
        self.rewrite_layers(&inputs, evicted_lsn)?;
        Ok(true)
    }

    /// Merges one run of adjacent layer files. Returns false if none needs it.
    pub fn merge_layers(&self) -> Result<bool> {
        let view = self.get_view();
        let max_layer_bytes = self.disk.budget_bytes / LAYER_BUDGET_DIVISOR;
        let free_bytes = self.disk.budget_bytes - self.disk.get_used_bytes();
        let Some(inputs) = select_merge_inputs(&view.layers, max_layer_bytes.min(free_bytes / 2)) else {
            return Ok(false);
        };
        let (inputs, evicted_lsn) = (inputs.to_vec(), view.evicted_lsn);
        drop(view);
        self.rewrite_layers(&inputs, evicted_lsn)?;
        Ok(true)
    }

    /// Replaces the adjacent `inputs` with one file.
    fn rewrite_layers(&self, inputs: &[StackedLayer], evicted_lsn: Lsn) -> Result<()> {
        let mut writer = self.create_layer_writer()?;
        let tables: BTreeSet<TableId> = inputs.iter().flat_map(StackedLayer::list_tables).collect();
        for table in tables {
            let bounds = get_table_bounds(table, ShardSet::ALL, Lsn::MAX, evicted_lsn);
            let _ = scan_layers(inputs, &bounds, |entry| writer.push_entry(table, entry).map(ControlFlow::Continue))?;
        }
        let mut layer = writer.finish_layer(Lsn::ZERO)?;
        layer.max_lsn = inputs.iter().map(StackedLayer::get_max_lsn).fold(layer.max_lsn, Lsn::max);
        let output = StackedLayer::new(Source::File(layer.into()));
        self.update_view(|view| {
            let is_input = |run: &[StackedLayer]| run.iter().zip(inputs).all(|(left, right)| left.is_identical(right));
            if let Some(start) = view.layers.windows(inputs.len()).position(is_input) {
                view.layers.splice(start..start + inputs.len(), [output]);
                self.mark_aging_layers(view);
            }
        });
        if inputs.iter().any(|input| input.get_file().is_some()) {
            self.sweep_page_cache();
        }
        Ok(())
    }

    /// Evicts the pages of the layers that were merged or evicted, which would displace those of live layers.
    fn sweep_page_cache(&self) {
        let view = self.get_view();
        let layers = view.layers.iter().chain(view.resident_tables.values().map(|table| &table.layer));
        let live_ids: BTreeSet<u64> = layers.filter_map(StackedLayer::get_file).map(|layer| layer.file.id).collect();
        self.disk.page_cache.retain(|(file_id, _), _| live_ids.contains(file_id));
    }

    fn mark_aging_layers(&self, view: &mut View) {
        let mut disk_bytes = view.resident_tables.values().map(|table| table.layer.get_disk_bytes()).sum::<u64>();
        for layer in view.layers.iter_mut().filter(|layer| layer.get_file().is_some()) {
            layer.is_aging = self.exceeds_disk_share(disk_bytes, AGING_PERCENT);
            disk_bytes += layer.get_disk_bytes();
        }
    }

    fn exceeds_disk_share(&self, disk_bytes: u64, percent: u64) -> bool {
        disk_bytes > self.disk.budget_bytes / 100 * percent
    }

    /// Returns whether a budget is under pressure or a layer is damaged.
    pub fn needs_eviction(&self) -> bool {
        let (usage, view) = (self.get_usage(Lsn::MAX), self.get_view());
        let mut layers = view.layers.iter().chain(view.resident_tables.values().map(|table| &table.layer));
        self.exceeds_disk_share(usage.disk_bytes, EVICTION_PERCENT)
            || usage.index_bytes > self.options.index_budget_bytes
            || layers.any(StackedLayer::is_damaged)
    }

    /// Evicts a damaged resident table, or else the oldest layer if it is entirely at or below `watermark`, which the
    /// store must have applied. Returns whether it evicted anything.
    pub fn evict_oldest_layer(&self, watermark: Lsn) -> bool {
        let view = self.get_view();
        if let Some((&table, _)) = view.resident_tables.iter().find(|(_, table)| table.layer.is_damaged()) {
            self.remove_resident_table(table);
            return true;
        }
        let Some(oldest) = view.layers.last().filter(|layer| layer.get_max_lsn() <= watermark) else { return false };
        let horizon = oldest.get_max_lsn();
        for (&table, _) in view.resident_tables.iter().filter(|(_, table)| table.lsn < horizon) {
            if let Err(error) = self.refresh_resident_table(&view, table, watermark) {
                tracing::warn!(%table, %error, "cannot refresh a resident table, so it is evicted");
            }
        }
        self.update_view(|view| {
            if view.layers.pop_if(|layer| layer.is_identical(oldest)).is_some() {
                view.raise_horizons(horizon);
            }
        });
        self.sweep_page_cache();
        metrics::counter!("waterline_pageserver_evicted_layers_total").increment(1);
        true
    }

    /// Moves the copy of a resident table up to `lsn`, so that it no longer needs the layers below.
    fn refresh_resident_table(&self, view: &View, table: TableId, lsn: Lsn) -> Result<()> {
        let resident = &view.resident_tables[&table];
        if !view.layers.iter().any(|layer| layer.get_max_lsn() > resident.lsn && layer.list_tables().contains(&table)) {
            let unchanged_lsn = view.layers.iter().map(StackedLayer::get_max_lsn).filter(|&max| max <= lsn).max();
            self.update_view(|view| {
                let current = view.resident_tables.get_mut(&table);
                if let Some(current) = current.filter(|current| current.layer.is_identical(&resident.layer)) {
                    current.lsn = current.lsn.max(unchanged_lsn.unwrap_or_default());
                }
            });
            return Ok(());
        }
        let mut writer = self.create_layer_writer()?;
        let shards = resident.layer.shards;
        let _ = view.scan_versions(&get_table_bounds(table, shards, lsn, lsn), |entry| {
            entry.row.map_or(Ok(()), |_| writer.push_entry(table, entry)).map(ControlFlow::Continue)
        })?;
        self.add_resident_table(table, writer, lsn, shards).map(drop)
    }

    /// Drops every version at or below `lsn`, and every cached row and page. The column files must cover `lsn`.
    pub fn evict_through(&self, lsn: Lsn) {
        self.update_view(|view| {
            self.freeze_active(view);
            let lsn = lsn.max(view.evicted_lsn);
            view.layers.retain(|layer| layer.get_max_lsn() > lsn);
            view.layers.iter_mut().for_each(|layer| layer.evicted_lsn = lsn);
            view.resident_tables.clear();
            view.raise_horizons(lsn);
        });
        self.disk.page_cache.clear();
    }
}

fn get_table_bounds(table: TableId, shards: ShardSet, lsn: Lsn, retained_lsn: Lsn) -> ScanBounds {
    let (range, direction) = (KeyRange::ALL, Direction::Forward);
    ScanBounds {
        table,
        range,
        direction,
        shards,
        base_lsn: Lsn::ZERO,
        lsn,
        retained_lsn,
        disk_access: DiskAccess::Blocking,
    }
}

/// Returns the smallest run of intact files in which no file is most of the bytes, which keeps the number of times
/// that a version is rewritten logarithmic.
fn select_merge_inputs(layers: &[StackedLayer], max_output_bytes: u64) -> Option<&[StackedLayer]> {
    let get_total_bytes = |run: &&[StackedLayer]| run.iter().map(StackedLayer::get_disk_bytes).sum::<u64>();
    let is_intact = |layer: &StackedLayer| layer.get_file().is_some() && !layer.is_damaged();
    let list_runs = |length| {
        layers.windows(length).filter(|run| run.iter().all(is_intact) && get_total_bytes(run) <= max_output_bytes)
    };
    let is_balanced =
        |run: &&[StackedLayer]| run.iter().all(|layer| 3 * layer.get_disk_bytes() <= get_total_bytes(run));
    let balanced_run = list_runs(MERGE_FAN_IN).filter(is_balanced).min_by_key(get_total_bytes);
    balanced_run.or_else(|| list_runs(2).filter(|_| layers.len() > MAX_LAYER_COUNT).min_by_key(get_total_bytes))
}
