//! The checkpoint file, which lists the layer files so that the next process can use them.
//!
//! Nothing is synced. The checkpoint has a checksum and holds that of each file's footer, which holds those of the index
//! blocks and through them of the pages, so a torn, missing or exchanged part is detected before it is used.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, Result, TableId, error};

use super::disk::{Disk, describe_io_error};
use super::layer::{Layer, LayerDescriptor};
use super::stacked_layer::{Source, StackedLayer, Visibility};
use super::view::{ResidentTable, View};
use super::{ReplayPosition, Store, StoreOptions};

/// One byte with the format version follows it.
const MAGIC: &[u8] = b"WLSTACK";
/// A checkpoint of version 2 can claim a horizon whose layers it omits, so none is used.
const FORMAT_VERSION: u8 = 3;
const FILE_NAME: &str = "checkpoint";
const TEMPORARY_FILE_NAME: &str = "checkpoint.new";

/// Names the history that the versions of a checkpoint belong to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The log's timeline when the process started.
    pub timeline: u64,
    pub manifest_number: u64,
    pub manifest_id: u128,
    /// That manifest's watermark. Versions above it are replayed again, because a restore may have discarded them.
    pub watermark: ReplayPosition,
}

/// The layers of an earlier process. They may be used once `lineage` is known to lead to the present.
pub struct SavedStore {
    /// It is complete through `position`, and holds no later version until one is replayed into it.
    pub store: Store,
    pub position: ReplayPosition,
    pub lineage: Lineage,
    initial_view: Arc<View>,
}

impl SavedStore {
    /// Returns the store to `position`.
    pub fn discard_replayed_versions(&self) {
        self.store.freeze_memory_table();
        self.store.update_view(|view| view.layers.clone_from(&self.initial_view.layers));
    }
}

type SavedLayer = (LayerDescriptor, Visibility);

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    lineage: Lineage,
    position: ReplayPosition,
    horizons: Vec<Lsn>,
    history_lsn: Lsn,
    purged_lsn: Lsn,
    layers: Vec<SavedLayer>,
    resident_tables: BTreeMap<TableId, (SavedLayer, Lsn)>,
}

/// The stored checkpoint.
#[derive(Default)]
pub(super) struct CheckpointState {
    bytes: Vec<u8>,
    /// They are not deleted until the checkpoint is replaced.
    files: Vec<Arc<Layer>>,
}

impl Store {
    /// Returns an empty store that serves no shard, and the layers of the directory's checkpoint if they are intact.
    /// All other files are deleted.
    pub fn open(options: StoreOptions) -> Result<(Self, Option<SavedStore>)> {
        let disk = Disk::open(&options)?;
        let saved = load_checkpoint(&options, &disk).unwrap_or_else(|error| {
            tracing::warn!(%error, "discarding the saved layers");
            None
        });
        let mut used_paths = Vec::new();
        if let Some(saved) = &saved {
            let view = saved.store.get_view();
            used_paths.extend(view.iter_all_layers().filter_map(|layer| Some(layer.get_file()?.file.path.clone())));
            used_paths.push(options.directory.join(FILE_NAME));
        }
        disk.delete_other_files(&used_paths)?;
        Ok((Self::new(options, disk), saved))
    }

    /// Replaces the checkpoint if it has changed. `get_lineage` must name the newest loaded manifest.
    ///
    /// After an error the files of the previous checkpoint are released, since a full disk needs their space.
    pub fn save_checkpoint(&self, get_lineage: impl FnOnce() -> Lineage) -> Result<()> {
        let mut state = self.checkpoint.lock();
        // In this order the view covers `replay_position`, and the manifest covers every tiered position of the view.
        let replay_position = *self.replay_position.lock();
        let view = self.get_view();
        let (checkpoint, files) = build_checkpoint(&view, replay_position, get_lineage());
        // The skipped commit is tiered by now, and is about to be evicted.
        if view.check_complete(checkpoint.position.lsn).is_err() {
            return Ok(());
        }
        let mut bytes = postcard::to_extend(&checkpoint, [MAGIC, &[FORMAT_VERSION]].concat())?;
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        if bytes == state.bytes {
            return Ok(());
        }
        let [path, temporary_path] = [FILE_NAME, TEMPORARY_FILE_NAME].map(|name| self.options.directory.join(name));
        let result = fs::write(&temporary_path, &bytes).and_then(|()| fs::rename(&temporary_path, &path));
        state.files.iter().for_each(|layer| layer.file.is_in_checkpoint.store(false, Ordering::Relaxed));
        *state = if result.is_ok() { CheckpointState { bytes, files } } else { CheckpointState::default() };
        state.files.iter().for_each(|layer| layer.file.is_in_checkpoint.store(true, Ordering::Relaxed));
        result.map_err(|error| describe_io_error(error, "write", &path))?;
        metrics::gauge!("waterline_pageserver_checkpoint_lsn").set(checkpoint.position.lsn.0 as f64);
        Ok(())
    }
}

/// Lists the files below the oldest memory table that has a version.
///
/// **Invariant.** The layers above that table were all replayed after its start position. Layers that lower a horizon
/// are linked below every memory table, so the listed files and a replay from that position support the view's horizons.
fn build_checkpoint(view: &View, replay_position: ReplayPosition, lineage: Lineage) -> (Checkpoint, Vec<Arc<Layer>>) {
    let is_active_empty = view.active.contents.read().get_key_count() == 0;
    let mut flushed_position = if is_active_empty { replay_position } else { view.active.start_position };
    let mut first_file_index = 0;
    for (index, layer) in view.layers.iter().enumerate() {
        if let Source::Memory(table) = &layer.source {
            flushed_position = table.start_position;
            first_file_index = index + 1;
        }
    }
    let mut files = Vec::new();
    let mut save_layer = |layer: &StackedLayer| {
        let file = layer.get_file().expect("no memory table is below first_file_index");
        files.push(Arc::clone(file));
        (file.descriptor, layer.visibility)
    };
    let resident_tables = view.resident_tables.iter();
    let checkpoint = Checkpoint {
        lineage,
        position: ReplayPosition {
            lsn: flushed_position.lsn.min(lineage.watermark.lsn),
            restart_lsn: flushed_position.restart_lsn.min(lineage.watermark.restart_lsn),
        },
        horizons: view.horizons.clone(),
        history_lsn: view.history_lsn,
        purged_lsn: view.purged_lsn,
        layers: view.layers[first_file_index..].iter().map(&mut save_layer).collect(),
        resident_tables: resident_tables.map(|(&id, table)| (id, (save_layer(&table.layer), table.lsn))).collect(),
    };
    (checkpoint, files)
}

fn load_checkpoint(options: &StoreOptions, disk: &Arc<Disk>) -> Result<Option<SavedStore>> {
    let path = options.directory.join(FILE_NAME);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| describe_io_error(error, "read", &path))?,
    };
    let (contents, _) = bytes
        .split_last_chunk()
        .filter(|(contents, checksum)| crc32c::crc32c(contents).to_le_bytes() == **checksum)
        .ok_or_else(|| error!(Corrupt, "checksum mismatch in {}", path.display()))?;
    let Some([FORMAT_VERSION, body @ ..]) = contents.strip_prefix(MAGIC) else {
        return Err(error!(Corrupt, "{} does not have format version {FORMAT_VERSION}", path.display()));
    };
    let checkpoint: Checkpoint = postcard::from_bytes(body)?;
    let Checkpoint { lineage, position, .. } = checkpoint;
    if checkpoint.purged_lsn > position.lsn {
        return Ok(None);
    }
    let open_layer = |(descriptor, visibility): SavedLayer, max_lsn: Lsn| -> Result<StackedLayer> {
        let source = Source::File(Arc::new(Layer::open(disk, descriptor)?));
        let visibility = Visibility { max_lsn: visibility.max_lsn.min(max_lsn), ..visibility };
        Ok(StackedLayer { source, visibility, is_aging: false })
    };
    let layers = checkpoint.layers.into_iter().map(|layer| open_layer(layer, position.lsn)).collect::<Result<_>>()?;
    let mut resident_tables = BTreeMap::new();
    for (table, (layer, lsn)) in checkpoint.resident_tables {
        resident_tables.insert(table, ResidentTable::new(open_layer(layer, Lsn::MAX)?, lsn));
    }
    let store = Store::new(options.clone(), Arc::clone(disk));
    store.update_view(|view| {
        view.layers = layers;
        view.resident_tables = resident_tables;
        view.horizons = checkpoint.horizons;
        view.history_lsn = checkpoint.history_lsn;
        view.purged_lsn = checkpoint.purged_lsn;
    });
    Ok(Some(SavedStore { initial_view: store.get_view(), store, position, lineage }))
}
