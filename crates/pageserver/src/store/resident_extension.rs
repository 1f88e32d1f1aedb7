//! Adds shards to the copy of a resident table.
//!
//! Invariant: rows that were read at different LSNs are linked only after a merge with layers that have every change
//! above the lowest of them. The result is the state at one LSN.

use std::sync::Arc;

use waterline_types::{Lsn, Result, ShardSet, TableId, error};

use super::stacked_layer::{Source, StackedLayer, scan_layers};
use super::{LayerWriter, ScanBounds, Store};

/// The rows of a table in `shards`. Each key range may have been read at another LSN, from `min_lsn` up.
pub struct TransferredRows {
    pub writer: LayerWriter,
    pub shards: ShardSet,
    pub min_lsn: Lsn,
}

impl Store {
    /// Links a copy of `table` in `shards`, which the present copy and `parts` must cover. `lsn` must be applied and
    /// tiered, and no part may have been read above it.
    pub fn extend_resident_table(
        &self,
        table: TableId,
        parts: Vec<TransferredRows>,
        lsn: Lsn,
        shards: ShardSet,
    ) -> Result<()> {
        let view = self.get_view();
        let served_shards = view.get_served_shards();
        let shards = shards.intersect(&served_shards);
        let copy = view.resident_tables.get(&table);
        let lsn = lsn.max(view.history_lsn).max(copy.map_or(Lsn::ZERO, |copy| copy.lsn));
        view.check_table_complete(table, lsn)?;
        let mut inputs = vec![StackedLayer::new(Source::Memory(Arc::clone(&view.active)), ShardSet::ALL)];
        inputs.extend(view.iter_all_layers().filter(|layer| layer.list_tables().contains(&table)).cloned());
        let mut missing_shards = shards.subtract(&view.get_resident_shards(table));
        for TransferredRows { writer, shards, min_lsn } in parts {
            let shards = shards.intersect(&served_shards);
            let base_lsn = view.get_min_base_lsn(table, &shards)?;
            if base_lsn > min_lsn {
                return Err(error!(BelowHorizon, "the rows were read at LSN {min_lsn}, below the horizon {base_lsn}"));
            }
            missing_shards = missing_shards.subtract(&shards);
            inputs.push(StackedLayer::from_file(writer.finish_layer(Lsn::ZERO)?, shards));
        }
        drop(view);
        if !missing_shards.is_empty() {
            return Err(error!(BelowHorizon, "the copy of {} shards was evicted", missing_shards.len()));
        }
        let mut writer = self.create_layer_writer()?;
        let bounds = ScanBounds::for_table(table, shards, lsn, lsn);
        let _ = scan_layers(&inputs, &bounds, |entry| self.push_resident_row(&mut writer, table, entry))?;
        let mut layer = writer.finish_layer(Lsn::ZERO)?;
        layer.inherit_purge_state(&inputs);
        if !self.link_resident_table(table, StackedLayer::from_file(layer, shards), lsn) {
            return Err(error!(BelowHorizon, "changes above LSN {lsn} were evicted during the merge"));
        }
        Ok(())
    }
}
