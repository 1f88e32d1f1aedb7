//! The manifest: the watermark, the control state at the watermark, and every column file.
//!
//! It is stored as a chain of numbered [`Delta`]s, each created by a conditional put, with occasional checkpoints
//! that only shorten the replay. A [`Manifest`] is the state after one delta. Versions share structure, so applying
//! a delta costs time in proportion to the delta.

mod commit_times;
mod delta;
pub mod format;
mod later_fields;
mod ownership;
mod reader;
pub mod registry;
pub mod rpc;
mod staged;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use waterline_types::record::{SequenceState, Watermark};
use waterline_types::versions::deserialize_since;
use waterline_types::{ClusterIdentity, ControlState, Epoch, Lsn, SequenceId, TableDescriptor, TableId};

pub use commit_times::{CommitTimes, TimeIndex, TimePosition};
pub use delta::{CatalogEdit, CompactionEdit, Delta, Edit, FoldEdit, NewFiles, ReplacedSequence};
pub use reader::ManifestReader;
pub use staged::{StagedFiles, StagingEdit};

use crate::{FileId, FileInfo, TableFiles};

/// The default value is manifest 0, the empty database, which is not stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Manifest {
    pub number: u64,
    /// Drawn at random by the writer. It tells apart two attempts to create one number.
    pub id: u128,
    /// The epoch of the metadata service that wrote this manifest.
    pub epoch: Epoch,
    /// When it was written, by the writer's clock. Never below its predecessor's.
    pub unix_ms: u64,
    /// W. The data and delete files give the state at W with no LSN filter.
    pub watermark: Lsn,
    /// The lowest position that this manifest can be read at: the previous watermark after a fold, otherwise W.
    pub min_readable_lsn: Lsn,
    /// The control state at W.
    pub control: Arc<ControlState>,
    /// Tables that have files, including those that were dropped above `min_readable_lsn`.
    /// A table's `Arc` is replaced only when its files change.
    pub tables: OrdMap<TableId, Arc<TableFiles>>,
    /// For each catalog change above `min_readable_lsn`, in log order, the descriptor that it replaced.
    pub replaced_descriptors: Vec<CatalogEdit>,
    /// The same for sequences that were dropped or set.
    pub replaced_sequences: Vec<ReplacedSequence>,
    /// No later delta may add a file with a lower id, so such a file is garbage unless a manifest names it.
    pub min_new_file_id: FileId,
    /// The cluster that wrote this manifest.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub cluster: Option<ClusterIdentity>,
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub staged_files: StagedFiles,
    #[serde(skip)]
    pub time_index: TimeIndex,
}

later_fields::append_version_6_fields!(Manifest, time_index);

impl Manifest {
    /// Returns the position above which the log is needed to continue from this manifest.
    pub fn get_restart_lsn(&self) -> Lsn {
        self.control.get_restart_lsn()
    }

    /// Returns the log record for this manifest.
    pub fn to_watermark(&self) -> Watermark {
        Watermark { lsn: self.watermark, restart_lsn: self.get_restart_lsn(), manifest_number: self.number }
    }

    /// Returns whether this manifest's files alone give the state at `lsn`.
    pub fn covers_lsn(&self, lsn: Lsn) -> bool {
        (self.min_readable_lsn..=self.watermark).contains(&lsn)
    }

    /// Returns the descriptor of `table` at `lsn`, which is at least `min_readable_lsn`. Above W it is the one at W.
    pub fn get_descriptor_at(&self, table: TableId, lsn: Lsn) -> Option<&Arc<TableDescriptor>> {
        match self.replaced_descriptors.iter().find(|edit| edit.table == table && edit.lsn > lsn) {
            Some(edit) => edit.descriptor.as_ref(),
            None => self.control.tables.get(&table),
        }
    }

    /// Returns all descriptors at `lsn`, which is at least `min_readable_lsn`.
    pub fn get_descriptors_at(&self, lsn: Lsn) -> BTreeMap<TableId, Arc<TableDescriptor>> {
        let mut descriptors = self.control.tables.clone();
        for edit in self.replaced_descriptors.iter().rev().take_while(|edit| edit.lsn > lsn) {
            edit.apply(&mut descriptors);
        }
        descriptors
    }

    /// Returns, for each sequence at `lsn`, a state that is past every value that had been allocated by then.
    pub fn get_sequences_at(&self, lsn: Lsn) -> BTreeMap<SequenceId, SequenceState> {
        let mut sequences = self.control.sequences.clone();
        for replaced in self.replaced_sequences.iter().rev().take_while(|replaced| replaced.lsn > lsn) {
            match replaced.state {
                Some(state) => sequences.insert(replaced.sequence, state),
                None => sequences.remove(&replaced.sequence),
            };
        }
        sequences
    }

    /// Iterates over the files of every kind and table.
    pub fn iter_files(&self) -> impl Iterator<Item = &FileInfo> {
        self.tables.values().flat_map(|files| iter_table_files(files))
    }

    /// Iterates over the ids of the files, staged ones included, and of their packs with repetitions.
    pub fn iter_object_ids(&self) -> impl Iterator<Item = FileId> {
        let files = self.iter_files().chain(self.staged_files.iter_files().map(|file| &file.info));
        files.flat_map(|file| [file.name.id].into_iter().chain(file.pack.map(|pack| pack.id)))
    }

    pub fn get_file_count(&self) -> usize {
        let count_files = |files: &Arc<TableFiles>| {
            files.get_data_files().len() + files.get_history_files().len() + files.get_delete_files().len()
        };
        self.tables.values().map(count_files).sum()
    }
}

pub(crate) fn iter_table_files(files: &TableFiles) -> impl Iterator<Item = &FileInfo> {
    let row_files = files.get_data_files().values().chain(files.get_history_files().values());
    row_files.map(|file| &file.info).chain(files.get_delete_files().values().map(|file| &file.info))
}
