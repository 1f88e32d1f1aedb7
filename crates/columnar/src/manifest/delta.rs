//! The changes that lead from one manifest to the next, and the rules that they must satisfy.
//!
//! Folds and compactions are prepared against older manifests. [`Manifest::validate_edit`] refuses one that has
//! missed a concurrent change, and its author repeats the affected work against the newest manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waterline_types::record::SequenceState;
use waterline_types::schema::MOVED_ROWS;
use waterline_types::versions::deserialize_since;
use waterline_types::{ClusterIdentity, ControlState, Epoch, Lsn, Result, SequenceId, TableDescriptor, TableId, error};

use super::later_fields::append_version_6_fields;
use super::{CommitTimes, Manifest, StagingEdit};
use crate::{DataFile, DeleteFile, FileId, FileInfo, TableFiles};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub number: u64,
    pub id: u128,
    /// The id of manifest `number - 1`.
    pub parent_id: u128,
    pub epoch: Epoch,
    pub unix_ms: u64,
    pub min_new_file_id: FileId,
    pub edit: Edit,
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub cluster: Option<ClusterIdentity>,
}

/// Stored by variant index: append only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Changes no rows. A new writer commits it to fence its predecessor.
    Fence,
    Fold(Arc<FoldEdit>),
    /// Compactions with disjoint inputs.
    Compactions(Vec<Arc<CompactionEdit>>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFiles {
    /// Data files and history files.
    pub row_files: Vec<Arc<DataFile>>,
    pub delete_files: Vec<Arc<DeleteFile>>,
}

impl NewFiles {
    pub fn iter_files_mut(&mut self) -> impl Iterator<Item = &mut FileInfo> {
        let row_files = self.row_files.iter_mut().map(|file| &mut Arc::make_mut(file).info);
        row_files.chain(self.delete_files.iter_mut().map(|file| &mut Arc::make_mut(file).info))
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &FileInfo> {
        self.row_files.iter().map(|file| &file.info).chain(self.delete_files.iter().map(|file| &file.info))
    }
}

/// The effect of the records in `(base_watermark, control.lsn]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct FoldEdit {
    pub base_watermark: Lsn,
    /// The state at the new watermark. Its `tables` are left empty; `catalog_edits` holds their changes.
    pub control: ControlState,
    pub catalog_edits: Vec<CatalogEdit>,
    pub replaced_sequences: Vec<ReplacedSequence>,
    pub files: NewFiles,
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub staging: StagingEdit,
    #[serde(skip)]
    pub commit_times: CommitTimes,
}

append_version_6_fields!(FoldEdit, commit_times);

impl FoldEdit {
    /// Iterates over the files that the fold has uploaded.
    pub fn iter_new_files(&self) -> impl Iterator<Item = &FileInfo> {
        self.files.iter_files().chain(self.staging.files.iter().map(|(_, file)| &file.info))
    }
}

/// The state that a sequence had when the record at `lsn` dropped it or set it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedSequence {
    pub lsn: Lsn,
    pub sequence: SequenceId,
    pub state: Option<SequenceState>,
}

/// Sets or, with `None`, removes a table's descriptor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEdit {
    pub lsn: Lsn,
    pub table: TableId,
    pub descriptor: Option<Arc<TableDescriptor>>,
}

impl CatalogEdit {
    /// Applies the edit to `descriptors` and returns its inverse.
    pub(super) fn apply(&self, descriptors: &mut BTreeMap<TableId, Arc<TableDescriptor>>) -> CatalogEdit {
        let descriptor = match &self.descriptor {
            Some(descriptor) => descriptors.insert(self.table, descriptor.clone()),
            None => descriptors.remove(&self.table),
        };
        CatalogEdit { descriptor, ..*self }
    }
}

/// Replaces data files, or delete files, of one table without changing its rows at the watermark.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionEdit {
    pub table: TableId,
    pub inputs: Vec<FileId>,
    pub outputs: NewFiles,
}

impl Manifest {
    /// Checks that `edit` can follow this manifest. `SerializationFailure` means that it missed a concurrent change.
    pub fn validate_edit(&self, edit: &Edit) -> Result<()> {
        match edit {
            Edit::Fence => Ok(()),
            Edit::Fold(fold) => self.validate_fold(fold),
            Edit::Compactions(compactions) => {
                let mut inputs = BTreeSet::new();
                if !compactions.iter().flat_map(|compaction| &compaction.inputs).all(|input| inputs.insert(input)) {
                    return Err(error!(SerializationFailure, "two compactions share an input file"));
                }
                compactions.iter().try_for_each(|compaction| self.validate_compaction(compaction))
            }
        }
    }

    fn validate_new_files<'a>(&self, mut files: impl Iterator<Item = &'a FileInfo>) -> Result<()> {
        match files.find(|file| file.name.id < self.min_new_file_id) {
            Some(file) => Err(error!(
                SnapshotTooOld,
                "file {} is too old to publish and may have been collected; check its writer's clock", file.name
            )),
            None => Ok(()),
        }
    }

    fn validate_fold(&self, fold: &FoldEdit) -> Result<()> {
        if fold.base_watermark != self.watermark || fold.control.lsn <= self.watermark {
            let (start, end, watermark) = (fold.base_watermark, fold.control.lsn, self.watermark);
            return Err(error!(SerializationFailure, "fold ({start}, {end}] does not follow watermark {watermark}"));
        }
        // Only a restore deletes from the files that it adds.
        let added_ids: BTreeSet<FileId> = fold.files.row_files.iter().map(|file| file.get_id()).collect();
        // The first fold of a branch inherits delete files, some of whose targets the parent has compacted.
        for file in fold.files.delete_files.iter().filter(|_| self.watermark > Lsn::ZERO) {
            let files = self.tables.get(&file.info.name.table);
            let is_present =
                |id| files.is_some_and(|files| files.get_data_files().contains_key(id)) || added_ids.contains(id);
            if let Some((id, _)) = file.targets.iter().find(|(id, _)| !is_present(id)) {
                return Err(error!(SerializationFailure, "the fold deletes from file {id}, which was compacted"));
            }
        }
        self.validate_new_files(fold.iter_new_files())
    }

    /// A data file's deletes only accumulate, so equal live row counts prove that the outputs carry all of them.
    fn validate_compaction(&self, compaction: &CompactionEdit) -> Result<()> {
        let table = compaction.table;
        let before = self.tables.get(&table).filter(|_| self.control.tables.contains_key(&table));
        let before = before.ok_or_else(|| error!(SerializationFailure, "table {table} was dropped"))?;
        let is_present =
            |id: &FileId| before.get_data_files().contains_key(id) || before.get_delete_files().contains_key(id);
        if let Some(id) = compaction.inputs.iter().find(|id| !is_present(id)) {
            return Err(error!(SerializationFailure, "input file {id} was removed"));
        }
        if let Some(id) = compaction.inputs.iter().find(|&&id| before.has_key_deletes(id)) {
            return Err(error!(SerializationFailure, "input file {id} has key deletes"));
        }
        let mut after = TableFiles::clone(before);
        apply_compaction(&mut after, compaction);
        let (expected_count, actual_count) = (before.get_live_row_count(), after.get_live_row_count());
        let is_expiry = table == MOVED_ROWS && compaction.outputs == NewFiles::default();
        // A key delete counts only once it has been converted to a position delete.
        let converted_files = before.iter_key_delete_files().filter(|file| compaction.inputs.contains(&file.get_id()));
        let min_count = expected_count.saturating_sub(converted_files.map(|file| file.info.row_count).sum());
        if !(min_count..=expected_count).contains(&actual_count) && !is_expiry {
            return Err(error!(
                SerializationFailure,
                "compaction leaves table {table} with {actual_count} live rows instead of {expected_count}"
            ));
        }
        self.validate_new_files(compaction.outputs.iter_files())
    }

    /// Returns the next manifest.
    pub fn apply_delta(&self, delta: &Delta) -> Result<Manifest> {
        if delta.number != self.number + 1 || delta.parent_id != self.id {
            return Err(error!(
                Corrupt,
                "delta {} does not follow this version of manifest {}", delta.number, self.number
            ));
        }
        let mut next = Manifest {
            number: delta.number,
            id: delta.id,
            epoch: delta.epoch,
            unix_ms: delta.unix_ms,
            min_new_file_id: delta.min_new_file_id,
            cluster: delta.cluster.clone(),
            min_readable_lsn: self.watermark,
            replaced_descriptors: Vec::new(),
            replaced_sequences: Vec::new(),
            ..self.clone()
        };
        next.remove_fold_history();
        match &delta.edit {
            Edit::Fence => {}
            Edit::Fold(fold) => next.apply_fold(fold),
            Edit::Compactions(compactions) => {
                for compaction in compactions {
                    apply_compaction(next.get_table_mut(compaction.table), compaction);
                }
            }
        }
        Ok(next)
    }

    /// Returns whether the manifest names files that only reads inside its fold need.
    pub fn has_fold_history(&self) -> bool {
        self.tables
            .iter()
            .any(|(id, files)| !self.control.tables.contains_key(id) || !files.get_history_files().is_empty())
    }

    /// Removes what only reads inside the last fold need: its history files and the tables that it dropped.
    fn remove_fold_history(&mut self) {
        for (table, files) in self.tables.clone() {
            if !self.control.tables.contains_key(&table) {
                self.tables.remove(&table);
            } else if !files.get_history_files().is_empty() {
                self.get_table_mut(table).clear_history_files();
            }
        }
    }

    fn apply_fold(&mut self, fold: &FoldEdit) {
        let mut tables = self.control.tables.clone();
        self.replaced_descriptors = fold.catalog_edits.iter().map(|edit| edit.apply(&mut tables)).collect();
        self.replaced_sequences.clone_from(&fold.replaced_sequences);
        self.control = Arc::new(ControlState { tables, ..fold.control.clone() });
        self.watermark = self.control.lsn;
        self.time_index.add_fold(self.number, fold);
        for file in &fold.files.row_files {
            self.get_table_mut(file.info.name.table).insert_data_file(file.clone());
        }
        for file in &fold.files.delete_files {
            self.get_table_mut(file.info.name.table).insert_delete_file(file.clone());
        }
        self.apply_staging_edit(&fold.staging);
    }

    pub(super) fn get_table_mut(&mut self, table: TableId) -> &mut TableFiles {
        Arc::make_mut(self.tables.entry(table).or_default())
    }
}

/// Also removes the delete files that are left with no target.
fn apply_compaction(files: &mut TableFiles, compaction: &CompactionEdit) {
    let mut affected_delete_files = BTreeMap::new();
    for &id in &compaction.inputs {
        affected_delete_files.extend(files.iter_delete_files_for(id).map(|file| (file.get_id(), file.clone())));
        files.remove_file(id);
    }
    compaction.outputs.row_files.iter().for_each(|file| files.insert_data_file(file.clone()));
    for file in &compaction.outputs.delete_files {
        files.insert_delete_file(file.clone());
        affected_delete_files.insert(file.get_id(), file.clone());
    }
    for (id, file) in affected_delete_files {
        if !file.targets.iter().any(|(target, _)| files.get_data_files().contains_key(target)) {
            files.remove_file(id);
        }
    }
}
