//! Writes one fold and gets it into the manifest.
//!
//! Any fold of the same log range has the same effect, so an unknown outcome is resolved by the watermark alone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use waterline_columnar::FileId;
use waterline_columnar::manifest::rpc::{BeginFold, MetadataRequest, PublishFold, RENEWAL_INTERVAL};
use waterline_columnar::manifest::{Manifest, NewFiles};
use waterline_protocol::singleton::SingletonClient;
use waterline_protocol::{NodeContext, Role};
use waterline_types::record::Watermark;
use waterline_types::{Error, ErrorKind, Result, error};

use super::{FoldInput, FoldOptions, FoldPlan};
use crate::TargetStore;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Folding takes about a fortieth of a transaction's CPU time, and has two passes that run side by side.
const CORES_PER_ROUTINE_THREAD: usize = 16;

pub struct Publisher {
    pub context: NodeContext,
    pub target: TargetStore,
    pub metadata: SingletonClient<MetadataRequest>,
    pub options: FoldOptions,
    pub runtime: Handle,
}

/// Aborts a task when it is dropped.
pub(crate) type TaskGuard = tokio_util::task::AbortOnDropHandle<()>;

impl Publisher {
    pub fn report_error(&self, error: &Error) {
        let message = Some(format!("the transcoder cannot fold: {error}"));
        if std::mem::replace(&mut self.context.status.lock().problem, message.clone()) != message {
            tracing::warn!(%error, "cannot fold");
        }
    }

    /// On a compute node's machine, a burst on all cores would stall transactions, so a routine fold uses few threads
    /// (`journal/decisions/tail-latency.md`).
    fn plan_fold<'a>(&self, input: &'a FoldInput, is_urgent: bool) -> Result<FoldPlan<'a>> {
        let NodeContext { config, node, .. } = &self.context;
        if is_urgent || !config.iter_nodes(Role::Compute).any(|other| other.get_host() == node.get_host()) {
            return FoldPlan::new(input, self.options);
        }
        let thread_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_ROUTINE_THREAD);
        let concurrent_partition_count = self.options.concurrent_partition_count.min(thread_count);
        let sort_pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
        let sort_pool = sort_pool.map_err(|cause| error!(Io, "cannot start {thread_count} sort threads: {cause}"))?;
        sort_pool.install(|| FoldPlan::new(input, FoldOptions { concurrent_partition_count, ..self.options }))
    }

    /// Blocks until the manifest's watermark is the fold's. After an error the caller restarts from the manifest.
    /// `is_urgent` says that something waits for the fold, or that the previous one outlasted its interval.
    pub fn publish_fold(self: &Arc<Self>, input: &FoldInput, is_urgent: bool) -> Result<Watermark> {
        waterline_types::fail_points::pause_if_enabled("fold_publication");
        let start_time = Instant::now();
        let begin = BeginFold { min_file_id: FileId::generate() };
        let plan = self.plan_fold(input, is_urgent)?;
        let sort_duration = start_time.elapsed();
        let mut renewal = self.renew_publication_lock(begin);
        let (job_files, row_files, deletes) = std::thread::scope(|scope| {
            let uploads = scope.spawn(|| self.runtime.block_on(input.upload_job_files(&self.target)));
            // An outage is reported while the other pass still retries its reads.
            let rows = scope.spawn(|| {
                plan.write_row_files(&self.target, &self.runtime).inspect_err(|error| self.report_error(error))
            });
            let deletes = self.prepare_deletes(&plan, input, begin);
            let job_files = uploads.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            (job_files, rows.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), deletes)
        });
        let (job_files, row_files, mut deletes) = (job_files?, row_files?, deletes?);
        let write_duration = start_time.elapsed() - sort_duration;
        let watermark = loop {
            let delete_files = match deletes {
                Deletes::AlreadyPublished(watermark) => break watermark,
                Deletes::Written(delete_files) => delete_files,
            };
            drop(renewal);
            let mut edit = input.to_edit(NewFiles { row_files: row_files.clone(), delete_files });
            edit.staging.files.clone_from(&job_files);
            let edit = Arc::new(edit);
            match self.runtime.block_on(self.metadata.call_active(&PublishFold(edit.clone()))) {
                Ok(watermark) => {
                    let written_bytes = edit.files.iter_files().map(|file| file.size_bytes).sum();
                    metrics::counter!("waterline_fold_written_bytes_total").increment(written_bytes);
                    break watermark;
                }
                Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::SerializationFailure) => {
                    tracing::info!(%error, "locating the fold's deletes again");
                    metrics::counter!("waterline_fold_retries_total").increment(1);
                }
                Err(error) => return Err(error),
            }
            renewal = self.renew_publication_lock(begin);
            deletes = self.prepare_deletes(&plan, input, begin)?;
        };
        let (commit_count, duration) = (input.get_commit_count(), start_time.elapsed());
        metrics::histogram!("waterline_fold_seconds").record(duration);
        metrics::counter!("waterline_folded_commits_total").increment(commit_count as u64);
        tracing::info!(watermark = %watermark.lsn, commit_count, ?duration, ?sort_duration, ?write_duration, "folded");
        self.context.status.lock().problem = None;
        self.target.sweep_caches();
        Ok(watermark)
    }

    fn renew_publication_lock(self: &Arc<Self>, begin: BeginFold) -> TaskGuard {
        let publisher = self.clone();
        TaskGuard::new(self.runtime.spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let _ = publisher.metadata.call_active(&begin).await;
            }
        }))
    }

    fn prepare_deletes(&self, plan: &FoldPlan, input: &FoldInput, begin: BeginFold) -> Result<Deletes> {
        let manifest = self.runtime.block_on(self.wait_for_publication_lock(begin))?;
        if manifest.watermark == input.edit.control.lsn {
            Ok(Deletes::AlreadyPublished(manifest.to_watermark()))
        } else if manifest.watermark == input.edit.base_watermark {
            plan.write_delete_files(&self.target, &manifest, &self.runtime).map(Deletes::Written)
        } else {
            Err(error!(SerializationFailure, "another transcoder has moved the watermark to {}", manifest.watermark))
        }
    }

    async fn wait_for_publication_lock(&self, begin: BeginFold) -> Result<Arc<Manifest>> {
        loop {
            match self.metadata.call_active(&begin).await {
                Ok(watermark) => return self.target.manifests.load_at_least(watermark.manifest_number).await,
                Err(error) if error.kind == ErrorKind::Unavailable && self.context.status.lock().is_leader => {
                    self.report_error(&error);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}

enum Deletes {
    Written(Vec<Arc<waterline_columnar::DeleteFile>>),
    AlreadyPublished(Watermark),
}
