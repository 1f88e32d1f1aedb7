//! A consistent set of layers, and reads from it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};

use waterline_types::{Lsn, Result, RowVersion, SHARD_COUNT, ShardId, ShardSet, TableId, error};

use super::cursor::ScanBounds;
use super::deleted_ranges::DeletedRanges;
use super::filter::KeyHash;
use super::layer_map::LayerMap;
use super::memory_table::MemoryTable;
use super::page::Entry;
use super::stacked_layer::{Source, StackedLayer, scan_layers};
use super::{KeyRead, Probe, Version};

/// Every row of a table at `lsn`, in the layer's shards. The layers have every change of the table above `lsn`, even
/// if that is below the horizon. `lsn` is never below the view's `purged_lsn`.
#[derive(Clone)]
pub(super) struct ResidentTable {
    pub layer: StackedLayer,
    pub lsn: Lsn,
    /// The table has the same rows at every position from this one through `lsn`.
    pub last_change_lsn: Lsn,
}

impl ResidentTable {
    pub fn new(layer: StackedLayer, lsn: Lsn) -> Self {
        Self { layer, lsn, last_change_lsn: lsn }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The row, or `None` if the key does not exist.
    Found(Option<RowVersion>),
    /// The key has not changed between `horizon` and the requested LSN, apart from a deletion that is tiered, so the
    /// column files have the answer. `is_newest` says that it has not changed since either, which permits
    /// [`RowCacheWriter::cache_row`].
    Cold { horizon: Lsn, is_newest: bool },
}

/// It holds every version that was applied before it was taken, and is unaffected by later eviction.
#[derive(Clone)]
pub struct View {
    pub(super) active: Arc<MemoryTable>,
    /// Newest first.
    pub(super) layers: Vec<StackedLayer>,
    pub(super) layer_map: Arc<LayerMap>,
    pub(super) resident_tables: BTreeMap<TableId, ResidentTable>,
    pub(super) deleted_ranges: DeletedRanges,
    /// By shard. Every version above the horizon is in the layers, except as `history_lsn` and `purged_lsn` say.
    /// `Lsn::MAX` if the shard is not served.
    pub(super) horizons: Vec<Lsn>,
    /// The last attachment of files to each table that has had one. The layers lack those rows, so it is the table's lowest
    /// horizon, and no resident copy is older.
    pub(super) attachment_lsns: Arc<BTreeMap<TableId, Lsn>>,
    pub(super) last_attachment_lsn: Lsn,
    /// Oldest first.
    pub(super) skipped_commits: Vec<StackedLayer>,
    /// The highest LSN that was evicted.
    pub(super) evicted_lsn: Lsn,
    /// Versions that were replaced at or below this LSN may be missing, so reads below it are refused.
    pub(super) history_lsn: Lsn,
    /// Deletions at or below this LSN may be missing, together with all earlier versions of their keys. It is at most
    /// `history_lsn`.
    pub(super) purged_lsn: Lsn,
    /// The part of `purged_lsn` that is due to this process.
    pub(super) locally_purged_lsn: Lsn,
    /// The last purge request that has begun. Layers that do not satisfy it are still to be rewritten.
    pub(super) purge_request_lsn: Lsn,
    /// The number of times that layers were linked below the others.
    pub(super) backfill_count: u64,
}

/// Caches the results of cold reads. Unlike a view, it keeps no layer file from being deleted.
pub struct RowCacheWriter(Weak<MemoryTable>);

impl RowCacheWriter {
    /// `version` is the result of a cold read for which the view returned `is_newest` and at most `horizon`.
    pub fn cache_row(&self, table: TableId, key: &[u8], horizon: Lsn, version: Option<&RowVersion>) {
        if let Some(memory_table) = self.0.upgrade() {
            let lsn = version.map_or(horizon, |version| version.lsn);
            memory_table.cache_version(table, Entry { key, lsn, row: version.map(|version| &version.row[..]) });
        }
    }
}

impl View {
    pub(super) fn new(active: MemoryTable) -> Self {
        Self {
            active: Arc::new(active),
            layers: Vec::new(),
            layer_map: Arc::default(),
            resident_tables: BTreeMap::new(),
            deleted_ranges: DeletedRanges::default(),
            horizons: vec![Lsn::MAX; SHARD_COUNT],
            attachment_lsns: Arc::default(),
            last_attachment_lsn: Lsn::ZERO,
            skipped_commits: Vec::new(),
            evicted_lsn: Lsn::ZERO,
            history_lsn: Lsn::ZERO,
            purged_lsn: Lsn::ZERO,
            locally_purged_lsn: Lsn::ZERO,
            purge_request_lsn: Lsn::ZERO,
            backfill_count: 0,
        }
    }

    /// The layers have lost no version of `kept_tables`.
    pub(super) fn raise_horizons(&mut self, shards: &ShardSet, lsn: Lsn, kept_tables: &BTreeSet<TableId>) {
        self.evicted_lsn = self.evicted_lsn.max(lsn);
        for shard in shards.iter() {
            self.horizons[shard.to_index()] = lsn.max(self.horizons[shard.to_index()]);
        }
        self.resident_tables.retain(|id, table| table.lsn >= lsn || kept_tables.contains(id));
    }

    /// Inserts layers whose versions did not pass through the memory table.
    pub(super) fn insert_layers(&mut self, index: usize, layers: impl Iterator<Item = StackedLayer>) {
        let has_versions =
            |layer: &StackedLayer| !layer.visibility.shards.is_empty() && !layer.list_tables().is_empty();
        let layers: Vec<_> = layers.filter(has_versions).collect();
        layers.iter().flat_map(StackedLayer::list_tables).for_each(|table| self.deleted_ranges.clear_table(table));
        self.layers.splice(index..index, layers);
    }

    /// Returns the layers and the copies of resident tables.
    pub(super) fn iter_all_layers(&self) -> impl Iterator<Item = &StackedLayer> {
        self.layers.iter().chain(self.resident_tables.values().map(|table| &table.layer))
    }

    /// Returns an applied LSN from which the view answers reads in every served shard.
    pub fn get_evicted_lsn(&self) -> Lsn {
        self.evicted_lsn.max(self.history_lsn).max(self.last_attachment_lsn)
    }

    #[inline]
    pub fn get_attachment_lsn(&self, table: TableId) -> Lsn {
        self.attachment_lsns.get(&table).copied().unwrap_or_default()
    }

    /// Returns the position above which the layers have every version of `table` in `shards`.
    pub fn get_table_horizon(&self, table: TableId, shards: &ShardSet) -> Result<Lsn> {
        Ok(self.get_horizon(shards)?.max(self.get_attachment_lsn(table)))
    }

    pub fn get_max_horizon(&self) -> Lsn {
        self.horizons.iter().copied().filter(|&horizon| horizon != Lsn::MAX).max().unwrap_or_default()
    }

    /// Returns each resident table with the disk bytes of its copy.
    pub fn list_resident_tables(&self) -> BTreeMap<TableId, u64> {
        self.resident_tables.iter().map(|(&id, table)| (id, table.layer.get_disk_bytes())).collect()
    }

    pub fn get_served_shards(&self) -> ShardSet {
        ShardId::iter_all().filter(|shard| self.horizons[shard.to_index()] != Lsn::MAX).collect()
    }

    /// Returns the highest horizon among `shards`.
    pub fn get_horizon(&self, shards: &ShardSet) -> Result<Lsn> {
        shards.iter().try_fold(Lsn::ZERO, |horizon, shard| Ok(horizon.max(self.get_shard_horizon(shard)?)))
    }

    /// Returns the lowest LSN above which the layers show every changed key of `table` in `shards`, deleted ones included.
    pub fn get_min_base_lsn(&self, table: TableId, shards: &ShardSet) -> Result<Lsn> {
        Ok(self.get_table_horizon(table, shards)?.max(self.purged_lsn))
    }

    #[inline]
    pub fn get_shard_horizon(&self, shard: ShardId) -> Result<Lsn> {
        match self.horizons[shard.to_index()] {
            Lsn::MAX => Err(error!(WrongNode, "this page server does not serve shard {shard}")),
            horizon => Ok(horizon),
        }
    }

    pub fn get_resident_shards(&self, table: TableId) -> ShardSet {
        self.resident_tables.get(&table).map_or(ShardSet::EMPTY, |copy| copy.layer.visibility.shards)
    }

    /// Returns the LSN from which the layers hold every row of `table` in `shards`, if it is resident.
    pub fn get_resident_lsn(&self, table: TableId, shards: &ShardSet) -> Option<Lsn> {
        let resident = self.resident_tables.get(&table)?;
        shards.is_subset(&resident.layer.visibility.shards).then_some(resident.lsn)
    }

    /// Returns the position of the resident copy of `table` if that is above `lsn` and has the same rows, and otherwise `lsn`.
    pub fn get_equivalent_lsn(&self, table: TableId, shards: &ShardSet, lsn: Lsn) -> Lsn {
        let copy = self.resident_tables.get(&table).filter(|copy| shards.is_subset(&copy.layer.visibility.shards));
        copy.filter(|copy| copy.last_change_lsn <= lsn).map_or(lsn, |copy| copy.lsn.max(lsn))
    }

    #[inline]
    pub fn check_readable(&self, lsn: Lsn, horizon: Lsn) -> Result<()> {
        match horizon.max(self.history_lsn) {
            min_lsn if lsn < min_lsn => Err(error!(BelowHorizon, "LSN {lsn} is below the eviction horizon {min_lsn}")),
            _ => Ok(()),
        }
    }

    /// Returns the layers that may hold `key`, which is in `shard`, newest first and with their indexes.
    #[inline]
    pub(super) fn find_layers(
        &self,
        table: TableId,
        key: &[u8],
        shard: ShardId,
    ) -> impl Iterator<Item = (usize, &StackedLayer)> {
        let layers = self.layer_map.find_layers(table, key, key).map(|index| (index, &self.layers[index]));
        layers.filter(move |(_, layer)| layer.visibility.shards.contains(shard))
    }

    /// The position of `read` must have been applied before the view was taken.
    pub fn read_row(&self, read: &KeyRead<'_>) -> Result<Lookup> {
        let KeyRead { table, key, lsn, .. } = *read;
        let shard = ShardId::for_key(key);
        let attachment_lsn = self.get_attachment_lsn(table);
        // An attached file may have inserted the key again.
        let is_current = |version: &Version| version.row.is_some() || version.lsn >= attachment_lsn;
        let horizon = self.get_shard_horizon(shard)?.max(attachment_lsn);
        if lsn < horizon
            && let equivalent_lsn = self.get_equivalent_lsn(table, &ShardSet::from_iter([shard]), lsn)
            && equivalent_lsn > lsn
        {
            return self.read_row(&KeyRead { lsn: equivalent_lsn, ..*read });
        }
        self.check_readable(lsn, horizon)?;
        let hash = KeyHash::new(table, key);
        let skipped = self.probe_skipped_commits(read, shard, hash)?;
        let Probe { mut version, mut has_newer_version } = self.active.probe_key(read, hash)?;
        has_newer_version |= skipped.has_newer_version;
        if let Some(skipped_version) = skipped.version {
            for (_, layer) in self.find_layers(table, key, shard) {
                if version.is_none() {
                    version = layer.probe_key(read, hash)?.version;
                }
            }
            let newest = version.filter(|version| version.lsn > skipped_version.lsn).unwrap_or(skipped_version);
            return Ok(if is_current(&newest) { newest.into() } else { Lookup::Cold { horizon, is_newest: false } });
        }
        let needs_layers = version.is_none();
        if let Some(version) = version.filter(is_current) {
            return Ok(version.into());
        }
        for (_, layer) in self.find_layers(table, key, shard).take_while(|_| needs_layers) {
            let probe = layer.probe_key(read, hash)?;
            has_newer_version |= probe.has_newer_version;
            if let Some(version) = probe.version {
                if !is_current(&version) {
                    break;
                }
                if layer.is_aging && !has_newer_version && !self.resident_tables.contains_key(&table) {
                    self.active.cache_version(table, Entry { key, lsn: version.lsn, row: version.row.as_deref() });
                }
                return Ok(version.into());
            }
        }
        if horizon == Lsn::ZERO {
            return Ok(Lookup::Found(None));
        }
        if let Some(resident) = self.resident_tables.get(&table)
            && resident.layer.visibility.shards.contains(shard)
        {
            match resident.layer.probe_key(read, hash)?.version {
                Some(version) => return Ok(version.into()),
                None if lsn >= resident.lsn || !has_newer_version => return Ok(Lookup::Found(None)),
                None => {}
            }
        }
        Ok(Lookup::Cold { horizon, is_newest: !has_newer_version })
    }

    pub fn get_row_cache_writer(&self) -> RowCacheWriter {
        RowCacheWriter(Arc::downgrade(&self.active))
    }

    /// Visits the versions that `bounds` selects, deletions included. A base below [`Self::get_min_base_lsn`] is refused.
    pub fn scan_versions(
        &self,
        bounds: &ScanBounds,
        visit: impl FnMut(Entry<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>> {
        let min_base_lsn = self.get_min_base_lsn(bounds.table, &bounds.shards)?;
        if bounds.base_lsn < min_base_lsn {
            return Err(error!(BelowHorizon, "base {} is below the eviction horizon {min_base_lsn}", bounds.base_lsn));
        }
        self.check_readable(bounds.lsn, min_base_lsn)?;
        self.scan_stack(bounds, false, visit)
    }

    /// Visits what the layers hold within `bounds`, whether or not that is complete.
    pub(super) fn scan_stack(
        &self,
        bounds: &ScanBounds,
        includes_resident_copy: bool,
        visit: impl FnMut(Entry<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>> {
        let active = StackedLayer::new(Source::Memory(Arc::clone(&self.active)), ShardSet::ALL);
        let indexes = self.layer_map.find_layers(bounds.table, &bounds.range.start, &bounds.range.end);
        let resident = self.resident_tables.get(&bounds.table).filter(|_| includes_resident_copy);
        let older_layers = indexes.map(|index| &self.layers[index]).chain(resident.map(|table| &table.layer));
        let skipped_commits = self.get_skipped_commits(bounds.table)?;
        scan_layers([&active].into_iter().chain(older_layers).chain(skipped_commits), bounds, visit)
    }
}

impl From<Version> for Lookup {
    fn from(Version { lsn, row }: Version) -> Self {
        Self::Found(row.map(|row| RowVersion { lsn, row }))
    }
}
