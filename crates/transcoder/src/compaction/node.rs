//! The compactor process: worker threads that claim jobs from the metadata service, run them and publish them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio_util::task::AbortOnDropHandle;
use waterline_columnar::manifest::rpc::{
    BeginCompactionCommit, CancelCompaction, ClaimCompaction, CompactionJob, CompactionKind, MetadataRequest,
    PublishCompaction, RENEWAL_INTERVAL, RenewCompaction,
};
use waterline_columnar::manifest::{CompactionEdit, Manifest};
use waterline_columnar::{FileId, WriterOptions};
use waterline_protocol::singleton::SingletonClient;
use waterline_protocol::transport::Transport;
use waterline_protocol::{NodeContext, Role};
use waterline_types::{Error, ErrorKind, Result};

use super::{DataMerge, MergeOptions, merge_delete_files};
use crate::TargetStore;

const RUNTIME_THREAD_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const ERROR_BACKOFF: Duration = Duration::from_secs(1);
/// The memory of one job: a row group being written, upload parts, and the pages being read from each input.
const JOB_MEMORY_BYTES: u64 = 512 << 20;
/// Every other worker takes only jobs up to this size, so that small files are merged while large jobs run.
const SHORT_JOB_BYTES: u64 = 64 << 20;
const MIN_WORKER_COUNT: u64 = 2;
const MAX_PUBLICATION_ATTEMPTS: u32 = 8;

struct Compactor {
    context: NodeContext,
    target: TargetStore,
    metadata: SingletonClient<MetadataRequest>,
}

/// Runs the compactor role until the process ends.
pub fn run_compactor(context: NodeContext) -> anyhow::Result<()> {
    let directory = &context.node.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(RUNTIME_THREAD_COUNT).enable_all().build()?;
    let _runtime_guard = runtime.enter();
    let memory_bytes = context.node.memory_budget.as_u64();
    let compactor = Arc::new(Compactor {
        target: TargetStore::open(&context.config.object_store, memory_bytes / 32)?,
        metadata: SingletonClient::new(&context.config, &Transport::new(&context.config)?, Role::Metadata),
        context,
    });
    compactor.context.status.lock().is_ready = true;
    let core_count = std::thread::available_parallelism()?.get() as u64;
    let mut workers = tokio::task::JoinSet::new();
    for index in 0..(memory_bytes / JOB_MEMORY_BYTES).min(core_count).max(MIN_WORKER_COUNT) {
        let (compactor, handle) = (compactor.clone(), runtime.handle().clone());
        let max_input_bytes = if index % 2 == 0 { u64::MAX } else { SHORT_JOB_BYTES };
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
            let Ok(Some(job)) = self.metadata.call_active(&ClaimCompaction { job_id, max_input_bytes }).await else {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            };
            let renewal = AbortOnDropHandle::new(tokio::spawn(self.clone().renew_until_canceled(job_id)));
            let result = tokio::select! {
                biased;
                result = self.run_job(job_id, &job) => result,
                Ok(error) = renewal => Err(error),
            };
            self.context.status.lock().problem = None;
            self.target.sweep_caches();
            if let Err(error) = result {
                tracing::info!(%error, table = %job.table, "abandoned a compaction");
                metrics::counter!("waterline_compactions_abandoned_total").increment(1);
                if !matches!(error.kind, ErrorKind::Canceled | ErrorKind::SerializationFailure | ErrorKind::Unavailable)
                {
                    self.context.status.lock().problem = Some(format!("cannot compact table {}: {error}", job.table));
                    tokio::time::sleep(ERROR_BACKOFF).await;
                }
                let _ = self.metadata.call_active(&CancelCompaction(job_id)).await;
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

    async fn run_job(&self, job_id: FileId, job: &CompactionJob) -> Result<()> {
        let start_time = Instant::now();
        let manifest = self.target.manifests.load_at_least(job.manifest_number).await?;
        let edit = match job.kind {
            CompactionKind::MergeDeletes => {
                let edit = merge_delete_files(&self.target, &manifest, job.table, &job.inputs).await?;
                self.publish_edit(job_id, edit).await?
            }
            CompactionKind::MergeData { level, is_rewrite } => {
                let options = MergeOptions {
                    target_file_bytes: self.context.config.settings.target_file_size.as_u64(),
                    level,
                    is_rewrite,
                    writer: WriterOptions { requires_key_filters: is_rewrite, ..self.get_writer_options() },
                    temporary_directory: self.context.node.data_directory.clone(),
                };
                let merge = DataMerge::write_outputs(&self.target, &manifest, job.table, &job.inputs, &options).await?;
                self.publish_data_merge(job_id, merge).await?
            }
        };
        let written_bytes = edit.outputs.iter_files().map(|file| file.size_bytes).sum();
        let (input_count, duration) = (job.inputs.len(), start_time.elapsed());
        metrics::counter!("waterline_compactions_total").increment(1);
        metrics::counter!("waterline_compaction_written_bytes_total").increment(written_bytes);
        tracing::info!(table = %job.table, kind = ?job.kind, input_count, written_bytes, ?duration, "compacted");
        Ok(())
    }

    /// A budget below that of the minimum number of jobs is met with smaller row groups.
    fn get_writer_options(&self) -> WriterOptions {
        let job_bytes = (self.context.node.memory_budget.as_u64() / MIN_WORKER_COUNT).min(JOB_MEMORY_BYTES);
        let defaults = WriterOptions::default();
        WriterOptions {
            row_group_bytes: defaults.row_group_bytes.min(job_bytes as usize / 6),
            page_copy_percent: self.context.config.settings.page_copy_percent,
            ..defaults
        }
    }

    async fn publish_data_merge(&self, job_id: FileId, mut merge: DataMerge) -> Result<Arc<CompactionEdit>> {
        // Catching up first keeps the turn, during which folds wait, short.
        merge.carry_deletes(&self.target, &*self.target.manifests.load_latest().await?).await?;
        let mut attempt_count = 0;
        loop {
            merge.carry_deletes(&self.target, &*self.wait_for_turn(job_id).await?).await?;
            attempt_count += 1;
            match self.publish_edit(job_id, merge.build_edit(&self.target).await?).await {
                Err(error)
                    if error.kind == ErrorKind::SerializationFailure && attempt_count < MAX_PUBLICATION_ATTEMPTS => {}
                result => return result,
            }
        }
    }

    async fn wait_for_turn(&self, job_id: FileId) -> Result<Arc<Manifest>> {
        let watermark = self.metadata.call_active(&BeginCompactionCommit(job_id)).await?;
        self.target.manifests.load_at_least(watermark.manifest_number).await
    }

    async fn publish_edit(&self, job_id: FileId, edit: CompactionEdit) -> Result<Arc<CompactionEdit>> {
        let edit = Arc::new(edit);
        self.metadata.call_active(&PublishCompaction { job_id, edit: edit.clone() }).await?;
        Ok(edit)
    }
}
