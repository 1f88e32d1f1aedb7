//! Flushing and merging. Each step builds its output from a view and then links it, or discards it if its
//! inputs changed meanwhile, so steps can run concurrently with each other, with eviction, with replay and with reads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use waterline_types::schema::MOVED_ROWS;
use waterline_types::{ControlState, Lsn, Result, RowReader, ShardSet, TableDescriptor, TableId, Value};

use super::layer::Layer;
use super::stacked_layer::{StackedLayer, scan_layers};
use super::view::View;
use super::{Entry, ScanBounds, Store};

/// The number of layers of similar size that one merge combines.
const MERGE_FAN_IN: usize = 6;
/// With more layers than this, the smallest adjacent ones are merged whatever their sizes.
const MAX_LAYER_COUNT: usize = 48;
/// A layer is the unit of eviction, so it is limited to this fraction of the disk budget.
const LAYER_BUDGET_DIVISOR: u64 = 16;

/// A tiered and applied position below which reads may be refused, so that replaced versions can be discarded.
#[derive(Clone, Debug, Default)]
pub struct HistoryLimit {
    pub lsn: Lsn,
    /// The tables that exist at `lsn`, each with the positions of its dropped columns.
    pub tables: BTreeMap<TableId, Vec<usize>>,
    /// The entries of `MOVED_ROWS` at or below it have expired. The log has no deletions for them.
    pub retention_floor: Lsn,
}

impl HistoryLimit {
    pub fn from_control(control: &ControlState) -> Self {
        let list_dropped_positions = |table: &TableDescriptor| {
            (0..table.columns.len()).filter(|&position| table.columns[position].is_dropped).collect()
        };
        let tables = control.tables.iter().map(|(&id, table)| (id, list_dropped_positions(table))).collect();
        Self { lsn: control.lsn, tables, retention_floor: control.retention_floor }
    }

    pub(super) fn get_dropped_positions(&self, table: TableId) -> &[usize] {
        self.tables.get(&table).map_or(&[], Vec::as_slice)
    }

    pub(super) fn is_dropped(&self, table: TableId, entry: Entry<'_>) -> bool {
        let is_expired = table == MOVED_ROWS && entry.lsn <= self.retention_floor;
        entry.lsn <= self.lsn && (is_expired || !self.tables.contains_key(&table))
    }
}

impl Store {
    /// Returns the memory of the frozen memory tables.
    pub fn get_unflushed_bytes(&self) -> u64 {
        let view = self.view.read();
        view.layers.iter().filter(|layer| layer.get_file().is_none()).map(StackedLayer::get_memory_bytes).sum()
    }

    pub fn get_max_layer_bytes(&self) -> u64 {
        self.disk.budget_bytes / LAYER_BUDGET_DIVISOR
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
        let Some(input) = self.get_view().layers.iter().rfind(|layer| layer.get_file().is_none()).cloned() else {
            return Ok(false);
        };
        let inputs = [input];
        let output = self.write_layer(&inputs, &HistoryLimit::default(), |_, _| Ok(false))?;
        self.update_view(|view| view.replace_layers(&inputs, output, Lsn::ZERO));
        Ok(true)
    }

    /// Merges one run of adjacent layer files. Returns false if none needs it.
    pub fn merge_layers(&self, limit: &HistoryLimit) -> Result<bool> {
        let free_bytes = self.disk.budget_bytes.saturating_sub(self.disk.get_used_bytes());
        let max_output_bytes = self.get_max_layer_bytes().min(free_bytes / 2);
        let Some(inputs) = select_merge_inputs(&self.get_view().layers, max_output_bytes).map(<[_]>::to_vec) else {
            return Ok(false);
        };
        let output = self.write_layer(&inputs, limit, |table, entry| Ok(limit.is_dropped(table, entry)))?;
        self.update_view(|view| view.replace_layers(&inputs, output, limit.lsn));
        self.sweep_page_cache();
        Ok(true)
    }

    /// Writes the versions of `inputs` that are not obsolete, without their dropped columns. Of a key's versions at or
    /// below `limit`, only the newest is written.
    pub(super) fn write_layer(
        &self,
        inputs: &[StackedLayer],
        limit: &HistoryLimit,
        mut is_obsolete: impl FnMut(TableId, Entry<'_>) -> Result<bool>,
    ) -> Result<Layer> {
        let mut writer = self.create_layer_writer()?;
        let tables: BTreeSet<TableId> = inputs.iter().flat_map(StackedLayer::list_tables).collect();
        let mut row_buffer = Vec::new();
        for table in tables {
            let dropped_positions = limit.get_dropped_positions(table);
            let _ = scan_layers(inputs, &ScanBounds::for_table(table, ShardSet::ALL, Lsn::MAX, limit.lsn), |entry| {
                if !is_obsolete(table, entry)? {
                    let row =
                        entry.row.map(|row| clear_columns(row, dropped_positions, &mut row_buffer)).transpose()?;
                    writer.push_entry(table, Entry { row, ..entry })?;
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        let mut layer = writer.finish_layer(Lsn::ZERO)?;
        layer.descriptor.max_lsn =
            inputs.iter().map(StackedLayer::get_max_lsn).fold(layer.descriptor.max_lsn, Lsn::max);
        layer.inherit_purge_state(inputs);
        Ok(layer)
    }
}

impl View {
    /// Replaces the adjacent `inputs`, and returns whether they were still linked.
    pub(super) fn replace_layers(&mut self, inputs: &[StackedLayer], output: Layer, history_lsn: Lsn) -> bool {
        let is_input = |run: &[StackedLayer]| run.iter().zip(inputs).all(|(left, right)| left.is_identical(right));
        let Some(start) = self.layers.windows(inputs.len()).position(is_input) else { return false };
        let shards = inputs.iter().flat_map(|input| input.visibility.shards.iter()).collect();
        self.layers.splice(start..start + inputs.len(), [StackedLayer::from_file(output, shards)]);
        self.history_lsn = self.history_lsn.max(history_lsn);
        true
    }
}

/// Returns `row` with NULL at `positions`.
fn clear_columns<'a>(row: &'a [u8], positions: &[usize], buffer: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    if positions.is_empty() {
        return Ok(row);
    }
    buffer.clear();
    for (position, value) in RowReader::new(row).enumerate() {
        if positions.contains(&position) { Value::Null } else { value? }.encode(buffer);
    }
    Ok(buffer)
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
