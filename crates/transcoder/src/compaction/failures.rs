//! The failed jobs that a compactor reports as its problem. A failure lasts until any compactor has replaced an input.

use std::time::{Duration, Instant};

use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::CompactionJob;
use waterline_types::Error;

/// A job that still fails is planned again much sooner, and its compactor reports it.
const FAILURE_LIFETIME: Duration = Duration::from_secs(120);

struct Failure {
    job: CompactionJob,
    message: String,
    time: Instant,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct FailedJobs(Vec<Failure>);

impl FailedJobs {
    /// Those of `jobs` that were published leave with the next manifest.
    pub fn insert_jobs(&mut self, jobs: &[CompactionJob], error: &Error) {
        self.0.retain(|failure| jobs.iter().all(|job| job.inputs != failure.job.inputs));
        let (message, time) = (format!("cannot compact: {error}"), Instant::now());
        self.0.extend(jobs.iter().map(|job| Failure { job: job.clone(), message: message.clone(), time }));
    }

    pub fn remove_obsolete_jobs(&mut self, manifest: &Manifest) {
        self.0.retain(|Failure { job, time, .. }| {
            let has_inputs = manifest.tables.get(&job.table).is_some_and(|files| {
                job.inputs.iter().all(|id| {
                    files.get_data_files().contains_key(id)
                        || files.get_delete_files().contains_key(id)
                        || files.get_history_files().contains_key(id)
                })
            });
            (has_inputs || manifest.number < job.manifest_number) && time.elapsed() < FAILURE_LIFETIME
        });
    }

    pub fn describe_problem(&self) -> Option<String> {
        self.0.last().map(|failure| failure.message.clone())
    }
}
