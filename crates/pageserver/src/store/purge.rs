//! Purging: rewriting layers without their deleted data, periodically and on request. Its steps run concurrently with
//! everything else in the way that merges do.

use std::time::SystemTime;

use waterline_types::schema::MOVED_ROWS;
use waterline_types::{Lsn, Result, ShardId, TableId, error};

use super::layer::Layer;
use super::stacked_layer::StackedLayer;
use super::view::View;
use super::{DiskAccess, Entry, HistoryLimit, KeyHash, KeyRead, Store};

impl Store {
    /// Rewrites the oldest layer that was last purged before `min_purge_time`. Returns false if no layer is due.
    pub fn purge_layer(&self, limit: &HistoryLimit, min_purge_time: SystemTime) -> Result<bool> {
        // Without a limit, a rewrite would remove nothing and only postpone the next one.
        if limit.lsn == Lsn::ZERO {
            return Ok(false);
        }
        let view = self.get_view();
        // A later time was read from a clock that has since stepped back.
        let recent_times = min_purge_time..=SystemTime::now();
        let is_due = |layer: &StackedLayer| {
            layer.get_file().is_some_and(|file| !recent_times.contains(&file.descriptor.purge_time))
                && !layer.is_damaged()
        };
        if let Some(index) = view.layers.iter().rposition(is_due) {
            return self.rewrite_layer(&view, index, limit, Lsn::ZERO).map(|()| true);
        }
        // Deleted rows leave a copy when it is refreshed.
        let has_dropped_data = |table: TableId| table == MOVED_ROWS || !limit.get_dropped_positions(table).is_empty();
        let copy = view.resident_tables.iter().find(|(table, copy)| is_due(&copy.layer) && has_dropped_data(**table));
        let Some((&table, copy)) = copy else { return Ok(false) };
        self.rewrite_resident_copy(table, &copy.layer, limit, Lsn::ZERO).map(|()| true)
    }

    /// Makes the layers due that may hold data that was deleted at or below `request_lsn`, in any table: nothing links
    /// a table to the ids that it and its indexes had before. `request_lsn` must be applied and tiered.
    ///
    /// Later memory tables get no such data: reads below `request_lsn`, which could cache it, are refused from now on.
    pub fn begin_purge(&self, request_lsn: Lsn) {
        if self.get_view().purge_request_lsn < request_lsn {
            self.update_view(|view| {
                view.purge_request_lsn = view.purge_request_lsn.max(request_lsn);
                view.history_lsn = view.history_lsn.max(request_lsn);
                self.freeze_active(view);
            });
        }
    }

    /// Rewrites the next layer for [`Self::begin_purge`], or returns false if none is due, `limit` is below the
    /// request, or the next layer must first be flushed or evicted.
    pub fn continue_purge(&self, limit: &HistoryLimit) -> Result<bool> {
        let view = self.get_view();
        let request_lsn = view.purge_request_lsn;
        if limit.lsn < request_lsn {
            return Ok(false);
        }
        // Strictly oldest first, because a deletion stays for as long as an older layer holds its key.
        if let Some(index) = view.layers.iter().rposition(|layer| view.is_purge_due(layer)) {
            if view.layers[index].get_file().is_none() || view.layers[index].is_damaged() {
                return Ok(false);
            }
            let min_lsn = view.layers[index].get_max_lsn().min(limit.lsn);
            if !self.advance_resident_copies(&view, min_lsn, limit.lsn)? {
                self.rewrite_layer(&view, index, limit, request_lsn)?;
            }
            return Ok(true);
        }
        let Some((&table, copy)) = view.resident_tables.iter().find(|(_, copy)| view.is_purge_due(&copy.layer)) else {
            return Ok(false);
        };
        if copy.lsn >= request_lsn {
            return self.rewrite_resident_copy(table, &copy.layer, limit, request_lsn).map(|()| true);
        }
        self.advance_resident_copies(&view, request_lsn, limit.lsn)
    }

    /// Moves the copies below `min_lsn` up to `lsn`, and returns whether there were any. This is a step of its own, so
    /// that the old copies are deleted before the next one needs space. A lack of space drops no copy.
    fn advance_resident_copies(&self, view: &View, min_lsn: Lsn, lsn: Lsn) -> Result<bool> {
        if view.resident_tables.values().all(|copy| copy.lsn >= min_lsn) {
            return Ok(false);
        }
        if !self.refresh_resident_tables(view, min_lsn, lsn) {
            return Err(error!(DiskFull, "the disk has no space for a new copy of a resident table"));
        }
        self.update_view(|view| view.resident_tables.retain(|_, copy| copy.lsn >= min_lsn));
        Ok(true)
    }

    pub fn get_next_file_id(&self) -> u64 {
        self.disk.get_next_file_id()
    }

    /// Returns whether the disk has a file below `end_file_id` that is not part of the current view.
    pub fn has_unlinked_file(&self, end_file_id: u64) -> bool {
        let (mut ids, view) = (self.disk.list_file_ids(), self.get_view());
        view.iter_all_layers().filter_map(StackedLayer::get_file).for_each(|layer| _ = ids.remove(&layer.file.id));
        ids.first().is_some_and(|&id| id < end_file_id)
    }

    pub fn is_purge_complete(&self, request_lsn: Lsn) -> bool {
        let view = self.get_view();
        view.purge_request_lsn >= request_lsn && !view.iter_all_layers().any(|layer| view.is_purge_due(layer))
    }

    /// Replaces layer `index` of `view` with one that lacks the versions that any layer replaces at or below `limit`,
    /// the deletions that hide nothing, and what is dropped.
    fn rewrite_layer(&self, view: &View, index: usize, limit: &HistoryLimit, request_lsn: Lsn) -> Result<()> {
        let inputs = &view.layers[index..=index];
        let mut purged_lsn = Lsn::ZERO;
        let mut output = self.write_layer(inputs, limit, |table, entry| {
            if limit.is_dropped(table, entry) || entry.lsn > limit.lsn {
                return Ok(entry.lsn <= limit.lsn);
            }
            let (is_replaced, hides_version) = view.compare_with_other_layers(index, table, entry, limit.lsn)?;
            let is_unused_deletion = entry.row.is_none() && !is_replaced && !hides_version;
            purged_lsn = if is_unused_deletion { purged_lsn.max(entry.lsn) } else { purged_lsn };
            Ok(is_replaced || is_unused_deletion)
        })?;
        output.mark_purged(request_lsn);
        self.refresh_resident_tables(view, inputs[0].get_max_lsn().min(limit.lsn), limit.lsn);
        self.update_view(|current| {
            // A layer that was linked below may hold a version that a purged deletion hid.
            if current.backfill_count == view.backfill_count && current.replace_layers(inputs, output, limit.lsn) {
                current.purged_lsn = current.purged_lsn.max(purged_lsn);
                current.locally_purged_lsn = current.locally_purged_lsn.max(purged_lsn);
                current.resident_tables.retain(|_, table| table.lsn >= purged_lsn);
            }
        });
        self.sweep_page_cache();
        Ok(())
    }

    fn rewrite_resident_copy(
        &self,
        table: TableId,
        copy: &StackedLayer,
        limit: &HistoryLimit,
        request_lsn: Lsn,
    ) -> Result<()> {
        let mut output =
            self.write_layer(std::slice::from_ref(copy), limit, |table, entry| Ok(limit.is_dropped(table, entry)))?;
        output.mark_purged(request_lsn);
        self.update_view(|view| {
            if let Some(current) =
                view.resident_tables.get_mut(&table).filter(|current| current.layer.is_identical(copy))
            {
                current.layer = StackedLayer::from_file(output, copy.visibility.shards);
                view.history_lsn = view.history_lsn.max(limit.lsn);
            }
        });
        self.sweep_page_cache();
        Ok(())
    }
}

impl Layer {
    /// Makes the layer due for a purge whenever one of the `inputs` from which it was written would be.
    pub(super) fn inherit_purge_state<'a>(&mut self, inputs: impl IntoIterator<Item = &'a StackedLayer>) {
        let descriptor = &mut self.descriptor;
        descriptor.purge_request_lsn = Lsn::MAX;
        for input in inputs {
            descriptor.purge_request_lsn = descriptor.purge_request_lsn.min(input.get_purge_request_lsn());
            if let Some(file) = input.get_file() {
                descriptor.purge_time = descriptor.purge_time.min(file.descriptor.purge_time);
            }
        }
    }

    fn mark_purged(&mut self, request_lsn: Lsn) {
        self.descriptor.purge_time = SystemTime::now();
        self.descriptor.purge_request_lsn = self.descriptor.purge_request_lsn.max(request_lsn);
    }
}

impl View {
    fn is_purge_due(&self, layer: &StackedLayer) -> bool {
        layer.get_purge_request_lsn() < self.purge_request_lsn
    }

    /// For an `entry` of layer `layer_index`, returns whether a newer layer replaces it at or below `lsn`, and whether
    /// it is a deletion of a key that an older layer holds.
    fn compare_with_other_layers(
        &self,
        layer_index: usize,
        table: TableId,
        entry: Entry<'_>,
        lsn: Lsn,
    ) -> Result<(bool, bool)> {
        let read = KeyRead::new(table, entry.key, lsn, DiskAccess::Blocking);
        let hash = KeyHash::new(table, entry.key);
        for (index, layer) in self.find_layers(table, entry.key, ShardId::for_key(entry.key)) {
            if index < layer_index && layer.probe_key(&read, hash)?.version.is_some_and(|other| other.lsn > entry.lsn) {
                return Ok((true, false));
            }
            if index > layer_index && (entry.row.is_some() || layer.probe_key(&read, hash)?.version.is_some()) {
                return Ok((false, entry.row.is_none()));
            }
        }
        Ok((false, false))
    }
}
