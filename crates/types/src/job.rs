//! Bulk jobs: rows that pass through the log as finished column files, and that one commit makes visible.
//!
//! A transaction sends its files as [`FileBlock`]s. The fold that follows a file's last block uploads it and *stages* it
//! in the manifest, after which the log does not need the blocks. The transaction's commit either attaches the files to
//! their tables, or gives them to a [`Job`], which outlasts its client and is attached by a later commit.
//!
//! Invariant: a staged file becomes visible only through [`JobChange::Attach`], together with all others of its owner, and
//! only if no descriptor has changed since it was encoded. [`ControlState::check_job_changes`] enforces it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::ValidationOutcome;
use crate::record::{CatalogChange, Lease, LeaseHolder};
use crate::validation_set::REVOKED_RESERVATION_MESSAGE;
use crate::{Commit, CommitSummary, ControlState, JobId, Lsn, Result, TableId, TransactionId, error};

/// Every manifest delta has a copy of each job's state.
const MAX_JOB_COUNT: usize = 64;

/// The first block of a file holds its encoded descriptor, and the following ones hold its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileBlock {
    pub transaction: TransactionId,
    /// Consecutive from 0, across the files of the transaction.
    pub index: u32,
    /// The bytes of the file in later blocks.
    pub remaining_bytes: u64,
    /// A filtered feed omits them.
    pub bytes: Bytes,
}

/// A commit has at most one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobChange {
    /// Opens the job whose id is the commit's LSN.
    Begin(JobDefinition),
    /// Gives the transaction's files to `job`. Only the first commit of each `task` is accepted.
    FinishTask { job: JobId, task: u32, block_count: u32 },
    /// Makes the files of `source` visible. They hold only inserts, and the transaction's locks must cover their keys.
    /// `tables` must include the table of each file, and be among those of the commit.
    Attach { source: FileSource, tables: Vec<TableId> },
    /// Ends the job, if it is open, and discards the files that it has not attached. A commit with other catalog changes is
    /// rejected unless the job is open, so an index build commits either its completion or its cleanup.
    Abort(JobId),
    /// The commit's writes bring the index of `job` from its source's rows at `from` to those at `to`. If the two are
    /// equal, they fill the empty index.
    AdvanceIndex { job: JobId, from: Lsn, to: Lsn },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileSource {
    /// The committing transaction, which has read the descriptors at `schema_lsn`.
    Transaction { schema_lsn: Lsn, block_count: u32 },
    /// Exactly the tasks `0..task_count` must be finished. The commit ends the job, unless it builds an index.
    Job { job: JobId, task_count: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobDefinition {
    /// The tables that the job fills, with all their indexes. No two jobs share one.
    pub tables: BTreeSet<TableId>,
    /// The job is aborted if one of `tables` is altered above this position, is dropped, or gets another index.
    pub schema_lsn: Lsn,
    /// Identifies the input and its division into tasks, for a client that resumes the job.
    pub input_digest: u128,
    /// Set if the job builds the index that is its only table. Only the drop of that or of its source aborts it.
    pub source: Option<IndexSource>,
}

/// The rows that an index is built from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSource {
    pub table: TableId,
    /// The job has a lease on it.
    pub lsn: Lsn,
    /// The ascending start keys of the tasks. Their attachment clears it.
    pub task_start_keys: Vec<Bytes>,
    /// Whether the index has exactly the entries of the rows at `lsn`. Otherwise it is empty.
    pub is_indexed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub definition: JobDefinition,
    first_unfinished_task: u32,
    later_finished_tasks: BTreeSet<u32>,
}

impl Job {
    pub fn is_task_finished(&self, task: u32) -> bool {
        task < self.first_unfinished_task || self.later_finished_tasks.contains(&task)
    }

    fn finish_task(&mut self, task: u32) {
        self.later_finished_tasks.insert(task);
        while self.later_finished_tasks.remove(&self.first_unfinished_task) {
            self.first_unfinished_task += 1;
        }
    }
}

/// The blocks of one undecided transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTransfer {
    pub block_count: u32,
    /// These two describe its last file, which is incomplete if any bytes remain.
    pub first_lsn: Lsn,
    pub remaining_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkState {
    pub transfers: BTreeMap<TransactionId, FileTransfer>,
    pub jobs: BTreeMap<JobId, Job>,
    pub last_block_lsn: Lsn,
    /// For each table with attached files, from the last attachment to the table's drop. No page server has replayed
    /// those rows, so the entry of a dropped table stays for as long as it is readable.
    pub attachments: BTreeMap<TableId, Range<Lsn>>,
}

impl BulkState {
    pub fn get_transfer(&self, transaction: TransactionId) -> FileTransfer {
        self.transfers.get(&transaction).copied().unwrap_or_default()
    }

    pub fn iter_incomplete_files(&self) -> impl Iterator<Item = &FileTransfer> {
        self.transfers.values().filter(|transfer| transfer.remaining_bytes > 0)
    }

    pub(crate) fn apply_block(&mut self, lsn: Lsn, block: &FileBlock) {
        self.last_block_lsn = lsn;
        let transfer = self.transfers.entry(block.transaction).or_default();
        if transfer.remaining_bytes == 0 {
            transfer.first_lsn = lsn;
        }
        (transfer.block_count, transfer.remaining_bytes) = (block.index + 1, block.remaining_bytes);
    }

    pub(crate) fn validate_block(&self, block: &FileBlock) -> ValidationOutcome {
        let FileTransfer { block_count, remaining_bytes, .. } = self.get_transfer(block.transaction);
        let is_consistent = match remaining_bytes {
            0 => block.remaining_bytes > 0,
            _ => remaining_bytes.checked_sub(block.bytes.len() as u64) == Some(block.remaining_bytes),
        };
        match block.index {
            index if index < block_count => ValidationOutcome::Reply(Ok(Lsn::ZERO)),
            index if index > block_count => {
                ValidationOutcome::Reply(Err(error!(Unavailable, "block {index} precedes block {block_count}")))
            }
            _ if is_consistent => ValidationOutcome::Append,
            index => ValidationOutcome::Abort(
                block.transaction,
                error!(Internal, "block {index} does not continue a file with {remaining_bytes} remaining bytes"),
            ),
        }
    }

    /// Returns the job that builds `index`.
    pub fn find_index_job(&self, index: TableId) -> Option<(JobId, &IndexSource)> {
        let (&id, job) = self.jobs.iter().find(|(_, job)| job.definition.tables.contains(&index))?;
        Some((id, job.definition.source.as_ref()?))
    }

    fn get_source_mut(&mut self, job: JobId) -> Option<&mut IndexSource> {
        self.jobs.get_mut(&job)?.definition.source.as_mut()
    }

    pub fn require_job(&self, id: JobId) -> Result<&Job> {
        self.jobs.get(&id).ok_or_else(|| {
            error!(InvalidInput, "job {id} is not open: it has committed or was aborted, or its table was altered")
        })
    }
}

fn iter_job_changes(changes: &[CatalogChange]) -> impl Iterator<Item = &JobChange> {
    changes.iter().filter_map(|change| match change {
        CatalogChange::Job(change) => Some(change),
        _ => None,
    })
}

impl Commit {
    pub fn get_job_change(&self) -> Option<&JobChange> {
        iter_job_changes(&self.catalog_changes).next()
    }

    pub fn attaches_files(&self) -> bool {
        matches!(self.get_job_change(), Some(JobChange::Attach { .. }))
    }
}

impl ControlState {
    pub(crate) fn check_job_changes(&self, commit: &CommitSummary<'_>) -> Result<()> {
        let mut job_changes = iter_job_changes(commit.catalog_changes);
        let job_change = job_changes.next();
        if job_changes.next().is_some() {
            return Err(error!(Internal, "the commit has several job changes"));
        }
        let mut attachments = commit.tables.iter().filter_map(|table| self.bulk.attachments.get(table));
        if commit.head.reservation_lsn.is_some_and(|lsn| attachments.any(|lsns| lsns.start > lsn)) {
            return Err(error!(SerializationFailure, "{REVOKED_RESERVATION_MESSAGE}"));
        }
        if let Some(&JobChange::Abort(job)) = job_change
            && commit.catalog_changes.len() > 1
        {
            self.bulk.require_job(job)?;
        }
        let named_count = job_change.map_or(Ok(0), |change| self.check_job_change(change))?;
        match self.bulk.get_transfer(commit.head.transaction) {
            FileTransfer { block_count, remaining_bytes: 0, .. } if block_count == named_count => Ok(()),
            transfer => Err(error!(Internal, "the commit names {named_count} blocks, and the log has {transfer:?}")),
        }
    }

    /// Returns the number of the transaction's blocks that `change` names.
    fn check_job_change(&self, change: &JobChange) -> Result<u32> {
        let alteration = || error!(SerializationFailure, "a loaded table was altered or dropped concurrently");
        match *change {
            JobChange::Begin(ref definition) => {
                let is_conflicting = |(_, job): &(&JobId, &Job)| !job.definition.tables.is_disjoint(&definition.tables);
                if let Some((id, _)) = self.bulk.jobs.iter().find(is_conflicting) {
                    return Err(error!(InvalidInput, "job {id} is already filling one of the tables"));
                }
                if self.bulk.jobs.len() >= MAX_JOB_COUNT {
                    return Err(error!(LimitExceeded, "at most {MAX_JOB_COUNT} jobs can be open"));
                }
                definition.source.iter().try_for_each(|source| self.check_retained(source.lsn))?;
                self.is_definition_current(definition).then_some(0).ok_or_else(alteration)
            }
            JobChange::FinishTask { job, task, block_count } => {
                match self.bulk.require_job(job)?.is_task_finished(task) {
                    true => Err(error!(SerializationFailure, "task {task} of job {job} is already finished")),
                    false => Ok(block_count),
                }
            }
            JobChange::Attach { source: FileSource::Transaction { schema_lsn, block_count }, ref tables } => {
                let mut descriptors = tables.iter().filter_map(|table| self.tables.get(table));
                descriptors.all(|table| table.version <= schema_lsn).then_some(block_count).ok_or_else(alteration)
            }
            JobChange::Attach { source: FileSource::Job { job: id, task_count }, ref tables } => {
                let job = self.bulk.require_job(id)?;
                let is_complete = job.first_unfinished_task == task_count
                    && job.later_finished_tasks.is_empty()
                    && job.definition.tables.iter().eq(tables);
                let mismatch =
                    || error!(InvalidInput, "job {id} does not have {task_count} finished tasks for {tables:?}");
                is_complete.then_some(0).ok_or_else(mismatch)
            }
            JobChange::Abort(_) => Ok(0),
            JobChange::AdvanceIndex { job, from, to } => match &self.bulk.require_job(job)?.definition.source {
                Some(source) if source.lsn == from && source.is_indexed == (from != to) => {
                    self.check_retained(to).map(|()| 0)
                }
                _ => Err(error!(SerializationFailure, "the index of job {job} is not at LSN {from}")),
            },
        }
    }

    fn is_definition_current(&self, JobDefinition { tables, schema_lsn, source, .. }: &JobDefinition) -> bool {
        if let Some(source) = source {
            return tables.iter().chain([&source.table]).all(|id| self.tables.contains_key(id));
        }
        let mut indexes =
            self.tables.values().filter(|each| each.index.is_some_and(|index| tables.contains(&index.table)));
        tables.iter().all(|id| self.tables.get(id).is_some_and(|table| table.version <= *schema_lsn))
            && indexes.all(|index| tables.contains(&index.id))
    }

    /// Follows the other catalog changes of `commit`.
    pub(crate) fn apply_job_changes(&mut self, commit: &Commit) {
        let (lsn, bulk) = (self.lsn, &mut self.bulk);
        match commit.get_job_change() {
            None => {}
            Some(JobChange::Begin(definition)) => {
                let (first_unfinished_task, later_finished_tasks) = Default::default();
                let job = Job { definition: definition.clone(), first_unfinished_task, later_finished_tasks };
                bulk.jobs.insert(JobId(lsn.0), job);
            }
            Some(JobChange::FinishTask { job, task, .. }) => {
                bulk.jobs.entry(*job).and_modify(|job| job.finish_task(*task));
            }
            Some(JobChange::Attach { source, tables }) => {
                bulk.attachments.extend(tables.iter().map(|&table| (table, lsn..Lsn::MAX)));
                if let FileSource::Job { job, .. } = source {
                    match bulk.get_source_mut(*job) {
                        Some(source) => (source.is_indexed, source.task_start_keys) = (true, Vec::new()),
                        None => drop(bulk.jobs.remove(job)),
                    }
                }
            }
            Some(JobChange::Abort(job)) => drop(bulk.jobs.remove(job)),
            Some(JobChange::AdvanceIndex { job, to, .. }) => {
                if let Some(source) = bulk.get_source_mut(*job) {
                    (source.is_indexed, source.lsn) = (true, *to);
                }
            }
        }
        if self.schema_lsn == lsn {
            let dropped_tables = bulk.attachments.iter_mut().filter(|(table, _)| !self.tables.contains_key(table));
            dropped_tables.for_each(|(_, lsns)| lsns.end = lsns.end.min(lsn));
            let mut jobs = std::mem::take(&mut bulk.jobs);
            jobs.retain(|_, job| self.is_definition_current(&job.definition));
            self.bulk.jobs = jobs;
        }
        if self.schema_lsn == lsn || commit.get_job_change().is_some() {
            self.update_job_leases();
        }
    }

    fn update_job_leases(&mut self) {
        self.leases.retain(|holder, _| !matches!(holder, LeaseHolder::Job(_)));
        for (&id, job) in &self.bulk.jobs {
            let lease = job.definition.source.as_ref().map(|source| Lease { lsn: source.lsn, expiry_unix_ms: None });
            self.leases.extend(lease.map(|lease| (LeaseHolder::Job(id), lease)));
        }
    }

    pub(crate) fn remove_unreadable_attachments(&mut self) {
        let min_readable_lsn = self.leases.values().map(|lease| lease.lsn).fold(self.retention_floor, Lsn::min);
        self.bulk.attachments.retain(|_, lsns| lsns.end > min_readable_lsn);
    }
}
