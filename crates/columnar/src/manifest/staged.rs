//! The files of bulk jobs that are uploaded and not visible. See [`waterline_types::job`].
//!
//! The manifest names them, so the collector needs no rule for jobs. They are outside [`Manifest::tables`], so no view,
//! compaction or restore reads them. They leave the manifest with the fold that ends their transaction or job.

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use waterline_types::job::{FileSource, JobChange};
use waterline_types::{JobId, TransactionId};

use super::Manifest;
use crate::DataFile;

/// The rows of a staged file have LSN 0. Readers substitute the file's `min_lsn`, which its attachment sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedFiles {
    by_transaction: OrdMap<TransactionId, Vector<Arc<DataFile>>>,
    /// Each file with its task.
    by_job: OrdMap<JobId, Vector<(u32, Arc<DataFile>)>>,
}

impl StagedFiles {
    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.by_transaction.values().flatten().chain(self.by_job.values().flatten().map(|(_, file)| file))
    }

    /// Iterates over the files of the finished tasks of `job`, each with its task.
    pub fn iter_job_files(&self, job: JobId) -> impl Iterator<Item = &(u32, Arc<DataFile>)> {
        self.by_job.get(&job).into_iter().flatten()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagingEdit {
    /// The files whose last block is in the fold.
    pub files: Vec<(TransactionId, Arc<DataFile>)>,
    /// In log order. An attachment is the last record of its fold.
    pub changes: Vec<(TransactionId, JobChange)>,
}

impl Manifest {
    /// The control state and the watermark must already be those of the fold.
    pub(super) fn apply_staging_edit(&mut self, edit: &StagingEdit) {
        let StagedFiles { by_transaction, by_job } = &mut self.staged_files;
        for (transaction, file) in &edit.files {
            by_transaction.entry(*transaction).or_default().push_back(file.clone());
        }
        let mut attached_files = Vec::new();
        for (transaction, change) in &edit.changes {
            let own_files = by_transaction.remove(transaction).into_iter().flatten();
            match change {
                JobChange::FinishTask { job, task, .. } => {
                    by_job.entry(*job).or_default().extend(own_files.map(|file| (*task, file)));
                }
                JobChange::Attach { source: FileSource::Transaction { .. }, .. } => attached_files.extend(own_files),
                JobChange::Attach { source: FileSource::Job { job, .. }, .. } => {
                    attached_files.extend(by_job.remove(job).into_iter().flatten().map(|(_, file)| file));
                }
                JobChange::Begin(_) | JobChange::Abort(_) | JobChange::AdvanceIndex { .. } => {}
            }
        }
        let open = &self.control.bulk;
        *by_transaction =
            by_transaction.clone().into_iter().filter(|(id, _)| open.transfers.contains_key(id)).collect();
        *by_job = by_job.clone().into_iter().filter(|(id, _)| open.jobs.contains_key(id)).collect();
        for mut file in attached_files {
            let info = &mut Arc::make_mut(&mut file).info;
            (info.min_lsn, info.max_lsn) = (self.watermark, self.watermark);
            self.get_table_mut(file.info.name.table).insert_data_file(file);
        }
    }
}
