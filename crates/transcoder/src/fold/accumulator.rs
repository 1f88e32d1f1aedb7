//! Collects the log records of the next fold.
//!
//! Invariant (F2): intents are only staged. They join a fold with their commit record, at its LSN, and an abort or a
//! session fence discards them, so they never reach a column file otherwise.
//!
//! A fold ends at a commit that attaches files, so a later write finds the row that it replaces in the manifest.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use waterline_columnar::manifest::{CatalogEdit, CommitTimes, FoldEdit, Manifest, NewFiles, ReplacedSequence};
use waterline_types::assembler::{AssembledCommit, CommitAssembler};
use waterline_types::record::{CatalogChange, LeaseHolder};
use waterline_types::{
    Commit, ControlState, Lsn, Record, Result, SequenceId, TableDescriptor, TableId, WriteBatch, error,
};

use super::job_files::{FileAssembler, JobFile};
use super::plan::ENTRY_BYTES;
use super::staging::StagedIntents;

/// Records that need no fold are folded once there are this many, so that the log can be truncated.
const MAX_UNFOLDED_RECORD_COUNT: u64 = 100_000;
/// The memory that a commit takes besides its writes.
const COMMIT_OVERHEAD_BYTES: usize = 96;

/// Everything that one fold is made from.
#[derive(Default)]
pub struct FoldInput {
    /// Has no files yet.
    pub edit: FoldEdit,
    pub(super) commits: Vec<(Lsn, WriteBatch)>,
    /// The intents of committed transactions, with their commit LSNs.
    pub(super) staged_commits: Vec<(Lsn, StagedIntents)>,
    /// The last descriptor of every table that existed at some point of the fold.
    pub(super) descriptors: BTreeMap<TableId, Arc<TableDescriptor>>,
    /// The files whose last block is in the fold.
    pub(super) job_files: Vec<JobFile>,
    has_attachment: bool,
    memory_bytes: usize,
    overlap_bytes: usize,
}

impl FoldInput {
    fn start_after(control: &ControlState) -> Self {
        let commit_times = CommitTimes::new(control.commit_unix_us);
        let edit = FoldEdit { base_watermark: control.lsn, commit_times, ..Default::default() };
        Self { edit, ..Default::default() }
    }

    pub fn get_commit_count(&self) -> usize {
        self.commits.len() + self.staged_commits.len()
    }

    pub fn get_staged_bytes(&self) -> u64 {
        self.staged_commits.iter().map(|(_, intents)| intents.get_size_bytes()).sum()
    }

    pub fn to_edit(&self, files: NewFiles) -> FoldEdit {
        FoldEdit { files, ..self.edit.clone() }
    }
}

pub struct Accumulator {
    control: ControlState,
    input: FoldInput,
    assembler: CommitAssembler<StagedIntents>,
    file_assembler: FileAssembler,
    staging_directory: PathBuf,
    has_changes: bool,
}

impl Accumulator {
    /// Continues from `manifest`. The caller then supplies every record above its restart position.
    pub fn new(manifest: &Manifest, staging_directory: PathBuf) -> Self {
        let control = ControlState::clone(&manifest.control);
        let input = FoldInput::start_after(&control);
        let assembler = CommitAssembler::from_control(&control);
        Self {
            control,
            input,
            assembler,
            file_assembler: FileAssembler::default(),
            staging_directory,
            has_changes: false,
        }
    }

    /// Returns the watermark that the next fold would have.
    pub fn get_lsn(&self) -> Lsn {
        self.control.lsn
    }

    /// Returns the watermark of the last fold that was taken.
    pub fn get_base_watermark(&self) -> Lsn {
        self.input.edit.base_watermark
    }

    /// Returns whether a fold would publish more than the consequences of the last one.
    pub fn has_changes(&self) -> bool {
        self.has_changes || self.get_lsn().0 - self.get_base_watermark().0 > MAX_UNFOLDED_RECORD_COUNT
    }

    /// Returns the memory that the next fold takes once it is sorted.
    pub fn get_memory_bytes(&self) -> usize {
        self.input.memory_bytes
    }

    /// Returns the most memory by which the staged commits can take a partition of the next fold beyond its planned size.
    pub fn get_overlap_bytes(&self) -> usize {
        self.input.overlap_bytes
    }

    pub fn get_staged_bytes(&self) -> u64 {
        self.assembler.iter_pending().map(StagedIntents::get_size_bytes).sum::<u64>() + self.input.get_staged_bytes()
    }

    /// Returns whether a fold would free disk space.
    pub fn has_staged_commits(&self) -> bool {
        !self.input.staged_commits.is_empty()
    }

    pub fn get_job_file_bytes(&self) -> u64 {
        self.input.job_files.iter().map(JobFile::get_size_bytes).sum()
    }

    /// Returns whether the fold must be taken before the next record.
    pub fn has_attachment(&self) -> bool {
        self.input.has_attachment
    }

    pub fn apply_record(&mut self, lsn: Lsn, record: &Record) -> Result<()> {
        if self.has_attachment() {
            return Err(error!(Internal, "LSN {lsn} follows an attachment in the same fold"));
        }
        if lsn > self.control.lsn.next() {
            return Err(error!(Internal, "the log feed skipped from LSN {} to {lsn}", self.control.lsn));
        }
        let assembled = self.assembler.push_record(lsn, record, || StagedIntents::create(&self.staging_directory))?;
        if let Record::FileBlock(block) = record
            && let Some(file) = self.file_assembler.push_block(&self.control, lsn, block)?
        {
            self.input.memory_bytes += file.get_size_bytes() as usize;
            self.input.job_files.push(file);
        }
        // At or below the watermark, only intents and blocks are still needed.
        if lsn <= self.control.lsn {
            return Ok(());
        }
        self.has_changes |= needs_fold(&self.control, record);
        if let Some(AssembledCommit { commit, intents }) = assembled {
            self.add_commit(lsn, commit, intents);
        }
        if let Record::SetSequence { sequence, .. } = record {
            self.save_sequence(lsn, *sequence);
        }
        self.control.apply(lsn, record);
        if let Record::Commit(commit) = record {
            self.add_catalog_edits(lsn, commit);
            self.input
                .edit
                .staging
                .changes
                .extend(commit.get_job_change().map(|each| (commit.transaction, each.clone())));
            self.input.has_attachment = commit.attaches_files();
        } else {
            self.file_assembler.discard_aborted_files(&self.control.bulk);
        }
        Ok(())
    }

    fn save_sequence(&mut self, lsn: Lsn, sequence: SequenceId) {
        let state = self.control.sequences.get(&sequence).copied();
        self.input.edit.replaced_sequences.push(ReplacedSequence { lsn, sequence, state });
    }

    /// Keeps what the commit's catalog changes are about to replace, for reads and restores inside the fold.
    fn save_replaced_catalog(&mut self, lsn: Lsn, commit: &Commit) {
        for change in &commit.catalog_changes {
            match change {
                CatalogChange::DropTable(table) => {
                    self.input.descriptors.extend(self.control.tables.get(table).map(|last| (*table, last.clone())));
                }
                CatalogChange::DropSequence(sequence) | CatalogChange::SetSequence(sequence, _) => {
                    self.save_sequence(lsn, *sequence);
                }
                _ => {}
            }
        }
    }

    /// Records the descriptors that the control state has made of the commit's catalog changes.
    fn add_catalog_edits(&mut self, lsn: Lsn, commit: &Commit) {
        for change in &commit.catalog_changes {
            let (CatalogChange::PutTable(TableDescriptor { id: table, .. })
            | CatalogChange::DropTable(table)
            | CatalogChange::UnlinkPartition(table)
            | CatalogChange::InvalidateIndex(table)
            | CatalogChange::ValidateIndex { index: table, .. }
            | CatalogChange::EndIndexMaintenance(table)) = change
            else {
                continue;
            };
            let descriptor = self.control.tables.get(table).cloned();
            if let CatalogChange::PutTable(put) = change {
                // Needed only if the same commit also drops the table, so only then is it a copy.
                let share_or_copy = || descriptor.clone().unwrap_or_else(|| Arc::new(put.clone()));
                self.input.descriptors.entry(*table).or_insert_with(share_or_copy);
            }
            self.input.edit.catalog_edits.push(CatalogEdit { lsn, table: *table, descriptor });
        }
    }

    fn add_commit(&mut self, lsn: Lsn, commit: &Commit, staged: Option<StagedIntents>) {
        self.save_replaced_catalog(lsn, commit);
        self.input.edit.commit_times.add_commit(lsn, commit.unix_us);
        self.input.overlap_bytes += staged.as_ref().map_or(0, StagedIntents::get_max_overlap_bytes);
        self.input.staged_commits.extend(staged.map(|intents| (lsn, intents)));
        if !commit.writes.is_empty() {
            let entry_bytes = commit.writes.iter().count() * ENTRY_BYTES;
            self.input.memory_bytes += COMMIT_OVERHEAD_BYTES + commit.writes.as_bytes().len() + entry_bytes;
            self.input.commits.push((lsn, commit.writes.clone()));
        }
    }

    /// Returns the records since the last fold, and starts the next one after them.
    pub fn take_fold(&mut self) -> FoldInput {
        let mut input = std::mem::replace(&mut self.input, FoldInput::start_after(&self.control));
        input.edit.control = self.control.clone();
        input.descriptors.append(&mut input.edit.control.tables);
        self.has_changes = false;
        input
    }
}

/// A fold's own watermark record, and the leases and collections that follow it, must not cause another fold. The
/// watermark record of a compaction does: the files that it replaced are collected only once the watermark has moved on.
fn needs_fold(control: &ControlState, record: &Record) -> bool {
    match record {
        Record::Watermark(watermark) => {
            watermark.lsn == control.watermark.lsn || watermark.manifest_number > control.watermark.manifest_number + 1
        }
        Record::SetLease { holder, .. } | Record::ReleaseLease(holder) => matches!(holder, LeaseHolder::Pin(_)),
        Record::ChangeLease(change) => matches!(change.holder, LeaseHolder::Pin(_)),
        Record::RaiseRetentionFloor { .. } => false,
        _ => true,
    }
}
