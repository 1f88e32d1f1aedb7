//! A consistent set of layers, and reads from it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use waterline_types::{Lsn, Result, RowVersion, ShardId, ShardSet, TableId, error};

use super::cursor::{Cursor, ScanBounds, merge_cursors};
use super::filter::KeyHash;
use super::layer::Layer;
use super::memory_table::MemoryTable;
use super::page::Entry;
use super::{KeyRead, Probe, Version};

#[derive(Clone)]
pub(super) enum Source {
    Memory(Arc<MemoryTable>),
    File(Arc<Layer>),
}

/// A source and the part of it that is visible.
#[derive(Clone)]
pub(super) struct StackedLayer {
    pub source: Source,
    pub shards: ShardSet,
    /// Versions at or below this LSN are evicted, although the source still holds them.
    pub evicted_lsn: Lsn,
    /// The layer is among the next to be evicted, so rows that are read from it are copied to the memory table.
    pub is_aging: bool,
}

impl StackedLayer {
    pub fn new(source: Source) -> Self {
        Self { source, shards: ShardSet::ALL, evicted_lsn: Lsn::ZERO, is_aging: false }
    }

    pub fn get_file(&self) -> Option<&Arc<Layer>> {
        match &self.source {
            Source::Memory(_) => None,
            Source::File(layer) => Some(layer),
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.get_file().is_some_and(|layer| layer.is_damaged.load(Ordering::Relaxed))
    }

    pub fn get_max_lsn(&self) -> Lsn {
        match &self.source {
            Source::Memory(table) => table.contents.read().max_lsn,
            Source::File(layer) => layer.max_lsn,
        }
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.get_file().map_or(0, |layer| layer.file.byte_count)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        match &self.source {
            Source::Memory(table) => table.contents.read().get_memory_bytes() as u64,
            Source::File(layer) => layer.memory_bytes as u64,
        }
    }

    pub fn list_tables(&self) -> Vec<TableId> {
        match &self.source {
            Source::Memory(table) => table.contents.read().list_tables(),
            Source::File(layer) => layer.tables.keys().copied().collect(),
        }
    }

    /// Returns whether both show the same versions of the same source.
    pub fn is_identical(&self, other: &Self) -> bool {
        let is_same_source = match (&self.source, &other.source) {
            (Source::Memory(left), Source::Memory(right)) => Arc::ptr_eq(left, right),
            (Source::File(left), Source::File(right)) => Arc::ptr_eq(left, right),
            _ => false,
        };
        is_same_source && self.shards == other.shards && self.evicted_lsn == other.evicted_lsn
    }

    fn probe_key(&self, read: &KeyRead<'_>, hash: KeyHash) -> Result<Probe> {
        let mut probe = match &self.source {
            Source::Memory(memory_table) => memory_table.probe_key(read, hash),
            Source::File(layer) => layer.probe_key(read, hash)?,
        };
        probe.version.take_if(|version| version.lsn <= self.evicted_lsn);
        Ok(probe)
    }

    fn open_cursor(&self, bounds: &ScanBounds) -> Result<Option<Cursor>> {
        if self.get_max_lsn() <= bounds.base_lsn {
            return Ok(None);
        }
        let mut shards = bounds.shards;
        if !shards.is_subset(&self.shards) {
            shards = shards.iter().filter(|&shard| self.shards.contains(shard)).collect();
        }
        let bounds = Arc::new(ScanBounds { shards, base_lsn: bounds.base_lsn.max(self.evicted_lsn), ..bounds.clone() });
        let pages = match &self.source {
            Source::Memory(memory_table) => memory_table.scan_pages(&bounds)?,
            Source::File(layer) => layer.scan_pages(&bounds),
        };
        pages.map_or(Ok(None), |pages| Cursor::open(pages, bounds))
    }
}

/// Visits the versions of `layers` that `bounds` selects; see [`merge_cursors`].
pub(super) fn scan_layers<'a>(
    layers: impl IntoIterator<Item = &'a StackedLayer>,
    bounds: &ScanBounds,
    visit: impl FnMut(Entry<'_>) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    let cursors = layers.into_iter().filter_map(|layer| layer.open_cursor(bounds).transpose());
    merge_cursors(cursors.collect::<Result<_>>()?, bounds, visit)
}

/// Every row of a table at `lsn`, in the layer's shards. `lsn` is never below the horizon of those shards.
#[derive(Clone)]
pub(super) struct ResidentTable {
    pub layer: StackedLayer,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The row, or `None` if the key does not exist.
    Found(Option<RowVersion>),
    /// The key has not changed between `horizon` and the requested LSN, so the column files have the answer.
    /// `is_newest` says that it has not changed since either, which permits [`View::cache_row`].
    Cold { horizon: Lsn, is_newest: bool },
}

/// It holds every version that was applied before it was taken, and is unaffected by later eviction.
#[derive(Clone)]
pub struct View {
    pub(super) active: Arc<MemoryTable>,
    /// Newest first.
    pub(super) layers: Vec<StackedLayer>,
    pub(super) resident_tables: BTreeMap<TableId, ResidentTable>,
    /// By shard. Every version above the horizon is in the layers. `Lsn::MAX` if the shard is not served.
    pub(super) horizons: Vec<Lsn>,
    /// The highest LSN that was evicted.
    pub(super) evicted_lsn: Lsn,
}

impl View {
    pub(super) fn set_horizon(&mut self, shard: ShardId, lsn: Lsn) {
        self.horizons[shard.to_index()] = lsn.max(self.evicted_lsn);
    }

    pub(super) fn raise_horizons(&mut self, lsn: Lsn) {
        self.evicted_lsn = self.evicted_lsn.max(lsn);
        self.horizons.iter_mut().for_each(|horizon| *horizon = lsn.max(*horizon));
        self.resident_tables.retain(|_, table| table.lsn >= lsn);
    }

    pub fn get_evicted_lsn(&self) -> Lsn {
        self.evicted_lsn
    }

    pub fn get_max_horizon(&self) -> Lsn {
        self.horizons.iter().copied().filter(|&horizon| horizon != Lsn::MAX).max().unwrap_or_default()
    }

    pub fn list_resident_tables(&self) -> Vec<TableId> {
        self.resident_tables.keys().copied().collect()
    }

    pub fn get_served_shards(&self) -> ShardSet {
        ShardId::iter_all().filter(|shard| self.horizons[shard.to_index()] != Lsn::MAX).collect()
    }

    /// Returns the highest horizon among `shards`.
    pub fn get_horizon(&self, shards: &ShardSet) -> Result<Lsn> {
        shards.iter().try_fold(Lsn::ZERO, |horizon, shard| Ok(horizon.max(self.get_shard_horizon(shard)?)))
    }

    #[inline]
    pub fn get_shard_horizon(&self, shard: ShardId) -> Result<Lsn> {
        match self.horizons[shard.to_index()] {
            Lsn::MAX => Err(error!(WrongNode, "this page server does not serve shard {shard}")),
            horizon => Ok(horizon),
        }
    }

    /// Returns the LSN from which the layers hold every row of `table` in `shards`, if they do.
    pub fn get_resident_lsn(&self, table: TableId, shards: &ShardSet) -> Option<Lsn> {
        let resident = self.resident_tables.get(&table)?;
        shards.is_subset(&resident.layer.shards).then_some(resident.lsn)
    }

    /// The position of `read` must have been applied before the view was taken.
    pub fn read_row(&self, read: &KeyRead<'_>) -> Result<Lookup> {
        let KeyRead { table, key, lsn, .. } = *read;
        let shard = ShardId::for_key(key);
        let horizon = self.get_shard_horizon(shard)?;
        if lsn < horizon {
            return Err(error!(BelowHorizon, "LSN {lsn} is below the eviction horizon {horizon}"));
        }
        let hash = KeyHash::new(table, key);
        let Probe { version, mut has_newer_version } = self.active.probe_key(read, hash);
        if let Some(version) = version {
            return Ok(version.into());
        }
        for layer in self.layers.iter().filter(|layer| layer.shards.contains(shard)) {
            let probe = layer.probe_key(read, hash)?;
            has_newer_version |= probe.has_newer_version;
            if let Some(version) = probe.version {
                if layer.is_aging && !has_newer_version && !self.resident_tables.contains_key(&table) {
                    self.cache_version(table, Entry { key, lsn: version.lsn, row: version.row.as_deref() });
                }
                return Ok(version.into());
            }
        }
        if horizon == Lsn::ZERO {
            return Ok(Lookup::Found(None));
        }
        if let Some(resident) = self.resident_tables.get(&table).filter(|table| table.layer.shards.contains(shard)) {
            match resident.layer.probe_key(read, hash)?.version {
                Some(version) => return Ok(version.into()),
                None if lsn >= resident.lsn || !has_newer_version => return Ok(Lookup::Found(None)),
                None => {}
            }
        }
        Ok(Lookup::Cold { horizon, is_newest: !has_newer_version })
    }

    /// Caches the result of a cold read for which this view returned `is_newest`.
    pub fn cache_row(&self, table: TableId, key: &[u8], version: Option<&RowVersion>) {
        let lsn = version.map_or(self.horizons[ShardId::for_key(key).to_index()], |version| version.lsn);
        self.cache_version(table, Entry { key, lsn, row: version.map(|version| &version.row[..]) });
    }

    /// `entry` was the key's newest version when the view was taken. Any later version went to the active memory
    /// table, or that table has been frozen; in both cases nothing is cached.
    fn cache_version(&self, table: TableId, entry: Entry<'_>) {
        let mut contents = self.active.contents.write();
        let has_room = !contents.is_frozen && !self.active.is_full(&contents);
        let hash = KeyHash::new(table, entry.key);
        if has_room && contents.find_key(table, entry.key, hash).is_none() {
            contents.insert_versions(&[(table, hash, entry)]);
        }
    }

    /// Visits the versions that `bounds` selects. A base below the horizon is refused, except that a base of 0 yields
    /// the whole of a resident table.
    pub fn scan_versions(
        &self,
        bounds: &ScanBounds,
        visit: impl FnMut(Entry<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>> {
        let horizon = self.get_horizon(&bounds.shards)?;
        let mut resident_layer = None;
        if bounds.base_lsn < horizon {
            let resident_lsn = self.get_resident_lsn(bounds.table, &bounds.shards);
            if bounds.base_lsn != Lsn::ZERO || resident_lsn.is_none_or(|lsn| bounds.retained_lsn < lsn) {
                return Err(error!(BelowHorizon, "base {} is below the eviction horizon {horizon}", bounds.base_lsn));
            }
            resident_layer = Some(&self.resident_tables[&bounds.table].layer);
        }
        let active = StackedLayer::new(Source::Memory(Arc::clone(&self.active)));
        scan_layers([&active].into_iter().chain(&self.layers).chain(resident_layer), bounds, visit)
    }
}

impl From<Version> for Lookup {
    fn from(Version { lsn, row }: Version) -> Self {
        Self::Found(row.map(|row| RowVersion { lsn, row }))
    }
}
