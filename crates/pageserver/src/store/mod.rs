//! The multi-version row store: a memory table on top of a stack of immutable layers.
//!
//! **Invariant.** If a version of a key is visible in a layer, every later version of that key is visible in the same
//! layer or a newer one. Replay appends in log order, only a key's newest version is ever cached, and eviction removes
//! the oldest layer. So the first version at or below L that a read finds is correct even below the horizon, and
//! evicting a version never uncovers an older one. Merges and purges drop only versions that were replaced at or below
//! the view's `history_lsn`, below which nothing is read.

mod backfill;
mod checkpoint;
mod cursor;
mod deleted_ranges;
mod disk;
mod eviction;
mod filter;
mod key_index;
mod layer;
mod layer_index;
mod layer_map;
mod layer_writer;
mod log_layer;
mod maintenance;
mod memory_scan;
mod memory_table;
mod page;
mod purge;
mod record_applier;
mod resident_extension;
mod row_scan;
mod skipped_commits;
mod split_writer;
mod stacked_layer;
mod view;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use waterline_types::{ControlState, Lsn, Result, ShardSet, TableId, WriteBatch};

pub use self::backfill::CopiedVersions;
use self::checkpoint::CheckpointState;
pub use self::checkpoint::{Lineage, SavedStore};
pub use self::cursor::ScanBounds;
use self::disk::Disk;
pub use self::disk::DiskAccess;
pub use self::eviction::StoreUsage;
pub use self::filter::KeyHash;
use self::layer_map::LayerMap;
pub use self::layer_writer::LayerWriter;
pub use self::log_layer::{IntentFetcher, IntentIndex};
use self::log_layer::{IntentPageCache, create_intent_page_cache};
pub use self::maintenance::HistoryLimit;
use self::memory_table::MemoryTable;
pub use self::page::Entry;
pub use self::record_applier::RecordApplier;
pub use self::resident_extension::TransferredRows;
pub use self::row_scan::RowScanResult;
pub use self::split_writer::SplitWriter;
use self::stacked_layer::{Source, StackedLayer};
use self::view::ResidentTable;
pub use self::view::{Lookup, RowCacheWriter, View};

#[derive(Clone, Debug)]
pub struct StoreOptions {
    pub directory: PathBuf,
    pub disk_budget_bytes: u64,
    /// The size of the linked layer files above which the oldest is evicted.
    pub eviction_bytes: u64,
    /// The disk space for the copies of all resident tables.
    pub max_resident_bytes: u64,
    /// The size at which the memory table is frozen and flushed.
    pub memory_table_bytes: u64,
    pub page_cache_bytes: u64,
    /// The limit on the indexes and filters of the layer files in memory.
    pub index_budget_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct KeyRead<'a> {
    pub table: TableId,
    pub key: &'a [u8],
    pub lsn: Lsn,
    pub disk_access: DiskAccess,
    /// Receives the size of a row before it is copied, or of a page before it is decoded. Its error ends the read.
    pub reserve_memory: &'a dyn Fn(usize) -> Result<()>,
}

impl<'a> KeyRead<'a> {
    /// Returns a read that reserves no memory.
    pub fn new(table: TableId, key: &'a [u8], lsn: Lsn, disk_access: DiskAccess) -> Self {
        Self { table, key, lsn, disk_access, reserve_memory: &|_| Ok(()) }
    }
}

/// A position through which the log was applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayPosition {
    pub lsn: Lsn,
    /// At most `lsn`, and below the intents of every transaction that is undecided at `lsn`.
    pub restart_lsn: Lsn,
}

impl ReplayPosition {
    /// `control` is the state at `lsn`, although a filtered feed may have left its own position lower.
    pub fn from_control(control: &ControlState, lsn: Lsn) -> Self {
        Self { lsn, restart_lsn: if control.open_intents.is_empty() { lsn } else { control.get_restart_lsn() } }
    }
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
    replay_position: Mutex<ReplayPosition>,
    checkpoint: Mutex<CheckpointState>,
    /// The files of undecided transactions.
    intent_bytes: AtomicU64,
    /// For skipped commits. It has an eighth of the size of the layer files' page cache.
    intent_page_cache: Arc<IntentPageCache>,
}

impl Store {
    fn new(options: StoreOptions, disk: Arc<Disk>) -> Self {
        let active = MemoryTable::new(options.memory_table_bytes as usize, ReplayPosition::default(), Lsn::ZERO);
        let view = RwLock::new(Arc::new(View::new(active)));
        Self {
            intent_page_cache: Arc::new(create_intent_page_cache(options.page_cache_bytes / 8)),
            options,
            disk,
            view,
            replay_position: Mutex::default(),
            checkpoint: Mutex::default(),
            intent_bytes: 0.into(),
        }
    }

    /// Records that every commit through `position` has been applied.
    pub fn set_replay_position(&self, position: ReplayPosition) {
        *self.replay_position.lock() = position;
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
        view.deleted_ranges.record_writes(versions.iter().map(|(table, _, entry)| (*table, entry.key)));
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
    pub fn commit_intents(&self, writer: SplitWriter, commit_lsn: Lsn, shards: ShardSet) -> Result<()> {
        let layers = writer.finish_layers(commit_lsn)?;
        self.update_view(|view| {
            self.freeze_active(view);
            view.insert_layers(0, layers.into_iter().map(|layer| StackedLayer::from_file(layer, shards)));
        });
        Ok(())
    }

    /// Links every row of `table` in `shards` at `lsn`, unless changes above `lsn` were evicted or purged.
    /// The store must have applied `lsn`. Returns whether the table is now resident.
    pub fn add_resident_table(&self, table: TableId, writer: LayerWriter, lsn: Lsn, shards: ShardSet) -> Result<bool> {
        let mut layer = writer.finish_layer(Lsn::ZERO)?;
        // The column files at `lsn` were rewritten for every request at or below it.
        layer.descriptor.purge_request_lsn = lsn;
        Ok(self.link_resident_table(table, StackedLayer::from_file(layer, shards), lsn))
    }

    /// Leaves out the shards that have moved to other servers since the copy was begun.
    fn link_resident_table(&self, table: TableId, mut layer: StackedLayer, lsn: Lsn) -> bool {
        self.update_view(|view| {
            layer.visibility.shards = layer.visibility.shards.intersect(&view.get_served_shards());
            let is_usable =
                view.get_min_base_lsn(table, &layer.visibility.shards).is_ok_and(|base_lsn| base_lsn <= lsn);
            if is_usable {
                view.resident_tables.insert(table, ResidentTable::new(layer, lsn));
                view.deleted_ranges.clear_table(table);
            }
            is_usable
        })
    }

    /// Raises the horizon of each table to its last attachment in `control`, through which the store must have applied.
    pub fn record_attachments(&self, control: &ControlState) {
        let attachments = control.bulk.attachments.iter().map(|(&table, lsns)| (table, lsns.start));
        self.update_view(|view| {
            // A cold read from before the attachment must not cache an absent key above later versions.
            self.freeze_active(view);
            view.attachment_lsns = Arc::new(attachments.collect());
            view.last_attachment_lsn = view.attachment_lsns.values().copied().max().unwrap_or_default();
        });
    }

    pub fn remove_resident_table(&self, table: TableId) {
        self.update_view(|view| view.resident_tables.remove(&table));
    }

    /// Starts to serve `shards`, of which the store has every version above `start_lsn` that it has not evicted.
    /// The column files must cover `start_lsn`.
    pub fn serve_shards(&self, shards: &ShardSet, start_lsn: Lsn) {
        self.update_view(|view| {
            shards.iter().for_each(|shard| view.horizons[shard.to_index()] = start_lsn.max(view.evicted_lsn));
        });
    }

    /// Stops serving `shards` and hides their versions, which would be stale if a shard returned.
    pub fn remove_shards(&self, shards: &ShardSet) {
        self.update_view(|view| {
            self.freeze_active(view);
            for shard in shards.iter() {
                view.horizons[shard.to_index()] = Lsn::MAX;
                let resident_layers = view.resident_tables.values_mut().map(|table| &mut table.layer);
                let layers = view.layers.iter_mut().chain(&mut view.skipped_commits).chain(resident_layers);
                layers.for_each(|layer| layer.visibility.shards.remove(shard));
            }
        });
    }

    fn update_view<T>(&self, update: impl FnOnce(&mut View) -> T) -> T {
        let mut current = self.view.write();
        let mut view = View::clone(&current);
        let result = update(&mut view);
        for table in Vec::from_iter(view.iter_incomplete_tables()) {
            view.resident_tables.remove(&table);
        }
        let View { resident_tables, attachment_lsns, .. } = &mut view;
        resident_tables.retain(|table, copy| attachment_lsns.get(table).is_none_or(|&lsn| lsn <= copy.lsn));
        view.layer_map = Arc::new(LayerMap::build(&view.layers));
        self.mark_aging_layers(&mut view);
        let previous = std::mem::replace(&mut *current, Arc::new(view));
        // Dropping a view can unmap memory, which must not block readers.
        drop(current);
        drop(previous);
        result
    }

    fn freeze_active(&self, view: &mut View) {
        let mut contents = view.active.contents.write();
        contents.is_frozen = true;
        let key_count = contents.get_key_count();
        drop(contents);
        let successor = MemoryTable::new(
            self.options.memory_table_bytes as usize,
            *self.replay_position.lock(),
            view.purge_request_lsn,
        );
        let frozen = std::mem::replace(&mut view.active, Arc::new(successor));
        if key_count > 0 {
            view.layers.insert(0, StackedLayer::new(Source::Memory(frozen), ShardSet::ALL));
        }
    }
}
