//! The compactor process: worker threads that claim jobs from the metadata service, run them and publish them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use waterline_columnar::manifest::rpc::{
    BeginCompactionCommit, CancelCompaction, ClaimCompaction, CompactionBatch, CompactionJob, CompactionKind,
    MetadataRequest, PublishCompaction, RENEWAL_INTERVAL, RenewCompaction,
};
use waterline_columnar::manifest::{CompactionEdit, Manifest};
use waterline_columnar::{FileId, WriterOptions};
use waterline_protocol::singleton::SingletonClient;
use waterline_protocol::transport::Transport;
use waterline_protocol::{LogClient, NodeContext, Role};
use waterline_types::{ClusterVersion, Error, ErrorKind, Result};

use super::failures::FailedJobs;
use super::{DataMerge, Merge, MergeOptions, merge_delete_files};
use crate::TargetStore;

const RUNTIME_THREAD_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const ERROR_BACKOFF: Duration = Duration::from_secs(1);
/// The memory of one job: a row group being written, upload parts, and the pages being read from each input.
const JOB_MEMORY_BYTES: u64 = 512 << 20;
/// Of a job's memory, what does not depend on the size of its row groups: its reads and its upload parts.
const JOB_BUFFER_BYTES: u64 = 144 << 20;
/// Closing a row group holds its pages, their second encoding, and both in the file's buffer.
const ROW_GROUP_COPY_COUNT: u64 = 4;
const MIN_ROW_GROUP_BYTES: u64 = 8 << 20;
/// The memory of the process without jobs, with its caches.
const FIXED_MEMORY_BYTES: u64 = 128 << 20;
/// Some workers take only jobs up to this size, so that small files are merged while large jobs run.
const SHORT_JOB_BYTES: u64 = 64 << 20;
/// Those are two of the first four workers, and one of every further four. More would idle while a backlog makes all jobs large.
const WORKERS_PER_SHORT_WORKER: u64 = 4;
/// A job waits for the object store and the manifest for about half of its time.
const WORKERS_PER_CORE: u64 = 2;
const MIN_WORKER_COUNT: u64 = 2;
const CONCURRENT_JOB_COUNT: usize = 16;
const MAX_PUBLICATION_ATTEMPTS: u32 = 8;

struct Compactor {
    context: NodeContext,
    target: TargetStore,
    metadata: SingletonClient<MetadataRequest>,
    failed_jobs: Mutex<FailedJobs>,
    /// Since when every `ClaimCompaction` has failed, and the last error.
    claim_failure: Mutex<Option<(Instant, Error)>>,
}

/// Runs the compactor role until the process ends.
pub fn run_compactor(context: NodeContext) -> anyhow::Result<()> {
    let directory = &context.node.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(RUNTIME_THREAD_COUNT).enable_all().build()?;
    let _runtime_guard = runtime.enter();
    let memory_bytes = context.node.memory_budget.as_u64();
    let transport = Transport::new(&context.config)?;
    let log = LogClient::new(&context.config, &transport);
    let target = TargetStore::open(&context.config.object_store, memory_bytes / 32)?;
    target.manifests.bind_to_log(runtime.block_on(log.wait_for_identity(|problem| context.set_problem(problem))));
    let compactor = Arc::new(Compactor {
        target,
        metadata: SingletonClient::new(&context.config, &transport, Role::Metadata),
        context,
        failed_jobs: Mutex::default(),
        claim_failure: Mutex::default(),
    });
    runtime.spawn(compactor.clone().follow_failed_jobs());
    compactor.context.status.lock().is_ready = true;
    let core_count = std::thread::available_parallelism()?.get() as u64;
    let mut workers = tokio::task::JoinSet::new();
    for index in 0..(memory_bytes / JOB_MEMORY_BYTES).min(WORKERS_PER_CORE * core_count).max(MIN_WORKER_COUNT) {
        let (compactor, handle) = (compactor.clone(), runtime.handle().clone());
        let is_short = index == 1 || (index + 1).is_multiple_of(WORKERS_PER_SHORT_WORKER);
        let max_input_bytes = if is_short { SHORT_JOB_BYTES } else { u64::MAX };
        workers.spawn_blocking(move || handle.block_on(compactor.run_worker(max_input_bytes)));
    }
    let result = runtime.block_on(workers.join_next());
    runtime.shutdown_background();
    anyhow::bail!("a compaction worker ended: {result:?}")
}

impl Compactor {
    async fn run_worker(self: Arc<Self>, max_input_bytes: u64) {
        loop {
            let job_id = FileId::generate();
            let claim = self.metadata.call_active(&ClaimCompaction { job_id, max_input_bytes }).await;
            self.record_claim_result(claim.as_ref().err());
            let Ok(Some(batch)) = claim else {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            };
            let renewal = AbortOnDropHandle::new(tokio::spawn(self.clone().renew_until_canceled(job_id)));
            let result = tokio::select! {
                biased;
                result = self.run_batch(job_id, &batch) => result,
                Ok(error) = renewal => Err(error),
            };
            self.target.sweep_caches();
            if let Err(error) = result {
                tracing::info!(%error, "abandoned a compaction");
                metrics::counter!("waterline_compactions_abandoned_total").increment(1);
                if !matches!(error.kind, ErrorKind::Canceled | ErrorKind::SerializationFailure | ErrorKind::Unavailable)
                {
                    self.update_failed_jobs(|jobs| jobs.insert_jobs(&batch.jobs, &error));
                    tokio::time::sleep(ERROR_BACKOFF).await;
                }
                let _ = self.metadata.call_active(&CancelCompaction(job_id)).await;
            }
        }
    }

    fn update_failed_jobs(&self, update: impl FnOnce(&mut FailedJobs)) {
        let mut jobs = self.failed_jobs.lock();
        update(&mut jobs);
        self.context.set_problem(self.describe_claim_failure().or_else(|| jobs.describe_problem()));
    }

    fn record_claim_result(&self, error: Option<&Error>) {
        let mut failure = self.claim_failure.lock();
        let start_time = failure.as_ref().map_or_else(Instant::now, |&(start_time, _)| start_time);
        *failure = error.map(|error| (start_time, error.clone()));
        drop(failure);
        self.update_failed_jobs(|_| ());
    }

    /// A failure that is shorter than `retry_timeout_ms` may be a failover of the metadata service.
    fn describe_claim_failure(&self) -> Option<String> {
        let timeout = Duration::from_millis(self.context.config.settings.retry_timeout_ms);
        let (_, error) = self.claim_failure.lock().clone().filter(|(start_time, _)| start_time.elapsed() >= timeout)?;
        Some(format!("cannot claim compaction jobs from the metadata service: {error}"))
    }

    async fn follow_failed_jobs(self: Arc<Self>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let has_failures = self.failed_jobs.lock().describe_problem().is_some();
            if has_failures && let Ok(manifest) = self.target.manifests.load_latest().await {
                self.update_failed_jobs(|jobs| jobs.remove_obsolete_jobs(&manifest));
            }
        }
    }

    async fn renew_until_canceled(self: Arc<Self>, job_id: FileId) -> Error {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            match self.metadata.call_active(&RenewCompaction(job_id)).await {
                Err(error) if error.kind == ErrorKind::Canceled => return error,
                _ => {}
            }
        }
    }

    /// A job that fails does not keep the others from being published. Its error is returned afterwards.
    async fn run_batch(&self, batch_id: FileId, batch: &CompactionBatch) -> Result<()> {
        let start_time = Instant::now();
        let target = if batch.is_packed { self.target.create_staging() } else { self.target.clone() };
        let manifest = target.manifests.load_at_least(batch.jobs[0].manifest_number).await?;
        let mut failures = Vec::new();
        let merges = batch.jobs.iter().map(|job| self.write_outputs(&target, &manifest, job));
        let mut merges = collect_successes(merges, &mut failures).await;
        // Catching up first keeps the publication lock, during which folds wait, short.
        let manifest = target.manifests.load_latest().await?;
        merges =
            collect_successes(merges.into_iter().map(|merge| merge.rebase_onto(&target, &manifest)), &mut failures)
                .await;
        let mut attempt_count = 0;
        while !merges.is_empty() {
            let manifest = self.wait_for_publication_lock(batch_id).await?;
            let preparations = merges.into_iter().map(async |merge| {
                let mut merge = merge.rebase_onto(&target, &manifest).await?;
                Ok((merge.build_edit(&target).await?, merge))
            });
            let mut edits: Vec<CompactionEdit>;
            (edits, merges) = collect_successes(preparations, &mut failures).await.into_iter().unzip();
            if edits.is_empty() {
                break;
            }
            if batch.is_packed {
                target.pack_files(edits.iter_mut().flat_map(|edit| edit.outputs.iter_files_mut()).collect()).await?;
            }
            attempt_count += 1;
            match self.publish_edits(batch_id, edits, start_time).await {
                Err(error)
                    if error.kind == ErrorKind::SerializationFailure && attempt_count < MAX_PUBLICATION_ATTEMPTS => {}
                Err(error) => return Err(error),
                Ok(()) => break,
            }
        }
        failures.into_iter().min_by_key(|error| error.kind == ErrorKind::Canceled).map_or(Ok(()), Err)
    }

    async fn write_outputs(
        &self,
        target: &TargetStore,
        manifest: &Arc<Manifest>,
        job: &CompactionJob,
    ) -> Result<Merge> {
        let merge = match job.kind {
            CompactionKind::MergeDeletes => {
                merge_delete_files(target, manifest, job.table, &job.inputs).await.map(Merge::Deletes)
            }
            CompactionKind::MergeData { level, is_rewrite } => {
                let options = MergeOptions {
                    target_file_bytes: self.context.config.settings.target_file_size.as_u64(),
                    level,
                    is_rewrite,
                    writer: WriterOptions {
                        requires_key_filters: is_rewrite,
                        uses_row_blocks: manifest.control.version >= ClusterVersion::V6,
                        ..self.get_writer_options()
                    },
                    temporary_directory: self.context.node.data_directory.clone(),
                };
                DataMerge::write_outputs(target, manifest, job.table, &job.inputs, &options).await.map(Merge::Data)
            }
        };
        merge.map_err(|error| Error { message: format!("table {}: {}", job.table, error.message), ..error })
    }

    /// A budget below that of the minimum number of jobs is met with smaller row groups.
    fn get_writer_options(&self) -> WriterOptions {
        let divisible_bytes = self.context.node.memory_budget.as_u64().saturating_sub(FIXED_MEMORY_BYTES);
        let job_bytes = (divisible_bytes / MIN_WORKER_COUNT).min(JOB_MEMORY_BYTES);
        let row_group_bytes = (job_bytes.saturating_sub(JOB_BUFFER_BYTES) / ROW_GROUP_COPY_COUNT)
            .clamp(MIN_ROW_GROUP_BYTES, JOB_MEMORY_BYTES / 6);
        let defaults = WriterOptions::default();
        WriterOptions {
            row_group_bytes: defaults.row_group_bytes.min(row_group_bytes as usize),
            page_copy_percent: self.context.config.settings.page_copy_percent,
            ..defaults
        }
    }

    async fn wait_for_publication_lock(&self, job_id: FileId) -> Result<Arc<Manifest>> {
        let watermark = self.metadata.call_active(&BeginCompactionCommit(job_id)).await?;
        self.target.manifests.load_at_least(watermark.manifest_number).await
    }

    async fn publish_edits(&self, job_id: FileId, edits: Vec<CompactionEdit>, start_time: Instant) -> Result<()> {
        let request = PublishCompaction { job_id, edits: edits.into_iter().map(Arc::new).collect() };
        self.metadata.call_active(&request).await?;
        let edits = request.edits;
        let written_bytes = edits.iter().flat_map(|edit| edit.outputs.iter_files()).map(|file| file.size_bytes).sum();
        let input_count: usize = edits.iter().map(|edit| edit.inputs.len()).sum();
        let duration = start_time.elapsed();
        metrics::counter!("waterline_compactions_total").increment(edits.len() as u64);
        metrics::counter!("waterline_compaction_written_bytes_total").increment(written_bytes);
        tracing::info!(table = %edits[0].table, job_count = edits.len(), input_count, written_bytes, ?duration, "compacted");
        Ok(())
    }
}

/// Runs `operations` concurrently, and appends their errors to `failures`.
async fn collect_successes<T>(
    operations: impl Iterator<Item = impl Future<Output = Result<T>>>,
    failures: &mut Vec<Error>,
) -> Vec<T> {
    let results: Vec<_> = stream::iter(operations).buffered(CONCURRENT_JOB_COUNT).collect().await;
    results.into_iter().filter_map(|result| result.map_err(|error| failures.push(error)).ok()).collect()
}
