//! The multi-version row store: a memory table on top of a stack of immutable layers.
//!
//! **Invariant.** If a version of a key is visible in a layer, every later version of that key is visible in the same
//! layer or a newer one. Replay appends in log order, only a key's newest version is ever cached, and eviction removes
//! the oldest layer. So the first version at or below L that a read finds is correct even below the horizon, and
//! evicting a version never uncovers an older one.

mod cursor;
mod disk;
mod filter;
mod key_index;
mod layer;
mod layer_index;
mod layer_writer;
mod maintenance;
mod memory_scan;
mod memory_table;
mod page;
mod view;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use waterline_types::{Lsn, Result, SHARD_COUNT, ShardSet, TableId, WriteBatch};

pub use self::cursor::ScanBounds;
use self::disk::Disk;
pub use self::disk::DiskAccess;
pub use self::filter::KeyHash;
pub use self::layer_writer::LayerWriter;
pub use self::maintenance::StoreUsage;
use self::memory_table::MemoryTable;
pub use self::page::Entry;
pub use self::view::{Lookup, View};
use self::view::{ResidentTable, Source, StackedLayer};

#[derive(Clone, Debug)]
pub struct StoreOptions {
    pub directory: PathBuf,
    pub disk_budget_bytes: u64,
    /// The size at which the memory table is frozen and flushed.
    pub memory_table_bytes: u64,
    pub page_cache_bytes: u64,
    /// The limit on the indexes and filters of the layer files in memory.
    pub index_budget_bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct KeyRead<'a> {
    pub table: TableId,
    pub key: &'a [u8],
    pub lsn: Lsn,
    pub disk_access: DiskAccess,
}

/// A version of a key. `row` is `None` for a deletion.
struct Version {
    lsn: Lsn,
    row: Option<Bytes>,
}

/// What one layer holds of a key, relative to a requested LSN.
#[derive(Default)]
pub struct Probe {
    version: Option<Version>,
    has_newer_version: bool,
}

pub struct Store {
    options: StoreOptions,
    disk: Arc<Disk>,
    view: RwLock<Arc<View>>,
}

impl Store {
    /// Creates an empty store that serves no shard.
    pub fn create(options: StoreOptions) -> Result<Self> {
        let disk = Disk::create(&options)?;
        let view = View {
            active: Arc::new(MemoryTable::with_capacity(options.memory_table_bytes as usize)),
            layers: Vec::new(),
            resident_tables: BTreeMap::new(),
            horizons: vec![Lsn::MAX; SHARD_COUNT],
            evicted_lsn: Lsn::ZERO,
        };
        Ok(Self { options, disk, view: RwLock::new(Arc::new(view)) })
    }

    pub fn get_view(&self) -> Arc<View> {
        Arc::clone(&self.view.read())
    }

    /// Adds the writes of `commits` that are in `shards`. Commits are applied by one thread, in LSN order.
    pub fn apply_commits(&self, commits: &[(Lsn, &WriteBatch)], shards: &ShardSet) {
        let mut versions = Vec::with_capacity(4 * commits.len());
        for &(lsn, writes) in commits {
            for write in writes.iter().filter(|write| shards.contains(write.shard)) {
                let entry = Entry { key: write.key, lsn, row: write.row };
                versions.push((write.table, KeyHash::new(write.table, write.key), entry));
            }
        }
        // Holding the view's lock keeps the memory table from being frozen.
        let view = self.view.read();
        let mut contents = view.active.contents.write();
        contents.insert_versions(&versions);
        let is_full = view.active.is_full(&contents);
        drop(contents);
        drop(view);
        if is_full {
            self.freeze_memory_table();
        }
    }

    fn is_memory_table_full(&self) -> bool {
        let active = &self.get_view().active;
        active.is_full(&active.contents.read())
    }

    pub fn prefault_memory_table(&self) {
        self.get_view().active.prefault_arena();
    }

    pub fn freeze_memory_table(&self) {
        self.update_view(|view| self.freeze_active(view));
    }

    pub fn create_layer_writer(&self) -> Result<LayerWriter> {
        LayerWriter::create(&self.disk)
    }

    /// Links the intents of a transaction, which were written with LSN 0, at the LSN of its commit.
    /// Only the versions in `shards` become visible.
    pub fn commit_intents(&self, writer: LayerWriter, commit_lsn: Lsn, shards: ShardSet) -> Result<()> {
        let layer = StackedLayer { shards, ..StackedLayer::new(Source::File(writer.finish_layer(commit_lsn)?.into())) };
        self.update_view(|view| {
            self.freeze_active(view);
            view.layers.insert(0, layer);
        });
        Ok(())
    }

    /// Links every row of `table` in `shards` at `lsn`, unless one of the shards has a horizon above `lsn`.
    /// The store must have applied `lsn`. Returns whether the table is now resident.
    pub fn add_resident_table(&self, table: TableId, writer: LayerWriter, lsn: Lsn, shards: ShardSet) -> Result<bool> {
        let layer = StackedLayer { shards, ..StackedLayer::new(Source::File(writer.finish_layer(Lsn::ZERO)?.into())) };
        Ok(self.update_view(|view| {
            let is_usable = view.get_horizon(&shards).is_ok_and(|horizon| horizon <= lsn);
            if is_usable {
                view.resident_tables.insert(table, ResidentTable { layer, lsn });
            }
            is_usable
        }))
    }

    pub fn remove_resident_table(&self, table: TableId) {
        self.update_view(|view| view.resident_tables.remove(&table));
    }

    /// Starts to serve `shards`, of which the store has every version above `start_lsn` that it has not evicted.
    /// The column files must cover `start_lsn`.
    pub fn serve_shards(&self, shards: &ShardSet, start_lsn: Lsn) {
        self.update_view(|view| shards.iter().for_each(|shard| view.set_horizon(shard, start_lsn)));
    }

    /// Stops serving `shards` and hides their versions, which would be stale if a shard returned.
    pub fn remove_shards(&self, shards: &ShardSet) {
        self.update_view(|view| {
            self.freeze_active(view);
            for shard in shards.iter() {
                view.horizons[shard.to_index()] = Lsn::MAX;
                let resident_layers = view.resident_tables.values_mut().map(|table| &mut table.layer);
                view.layers.iter_mut().chain(resident_layers).for_each(|layer| layer.shards.remove(shard));
            }
        });
    }

    fn update_view<T>(&self, update: impl FnOnce(&mut View) -> T) -> T {
        let mut current = self.view.write();
        let mut view = View::clone(&current);
        let result = update(&mut view);
        let previous = std::mem::replace(&mut *current, Arc::new(view));
        // Dropping a view can delete files and unmap memory, which must not block readers.
        drop(current);
        drop(previous);
        result
    }

    fn freeze_active(&self, view: &mut View) {
        let mut contents = view.active.contents.write();
        contents.is_frozen = true;
        let key_count = contents.get_key_count();
        drop(contents);
        let successor = MemoryTable::with_capacity(self.options.memory_table_bytes as usize);
        let frozen = std::mem::replace(&mut view.active, Arc::new(successor));
        if key_count > 0 {
            view.layers.insert(0, StackedLayer::new(Source::Memory(frozen)));
        }
    }
}
