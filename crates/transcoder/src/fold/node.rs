//! The transcoder process: while it is active, it reads the log and starts a fold whenever one is due.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;
use waterline_columnar::RowLocator;
use waterline_columnar::manifest::rpc::{FoldThrough, TranscoderRequest};
use waterline_protocol::log::{FeedFilter, RecordBatch};
use waterline_protocol::singleton::{Assignment, SingletonClient, send_heartbeats};
use waterline_protocol::transport::{Listener, Responder, Transport};
use waterline_protocol::{LogClient, LogFeed, NodeContext, Role};
use waterline_types::record::{SingletonRole, Watermark};
use waterline_types::{Lsn, Record, Result, error};

use super::publish::{Publisher, TaskGuard};
use super::{Accumulator, FoldOptions, LocationHints};
use crate::TargetStore;

const WORKER_THREAD_COUNT: usize = 4;
const RESTART_INTERVAL: Duration = Duration::from_millis(500);
const PREFETCHED_BATCH_COUNT: usize = 2;
/// Folds are seconds apart, so the feed need not wake the process for every log entry.
const FEED_PAUSE_MS: u32 = 10;
const REQUEST_QUEUE_LENGTH: usize = 256;
/// The memory that does not scale with the budget: code, thread stacks, the feed and the Parquet writers' buffers.
const FIXED_MEMORY_BYTES: u64 = 160 << 20;
/// The rest has this many equal shares: the records being collected, those being folded, the partitions being
/// encoded, the key indexes with the cache of key pages, and slack for the allocator.
const MEMORY_SHARE_COUNT: u64 = 5;
/// The key indexes' share of the disk budget. Staged intents take up to 70%.
const KEY_INDEX_DISK_PERCENT: u64 = 20;
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

type FoldRequest = (Lsn, Responder<Watermark>);
/// The permit counts the KiB of the batch's rows until they are applied.
type PrefetchedBatch = (Result<RecordBatch>, OwnedSemaphorePermit);

/// Runs the transcoder role until the process ends.
pub fn run(context: NodeContext) -> anyhow::Result<()> {
    let directory = &context.node.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
    runtime.block_on(serve_node(context))
}

async fn serve_node(context: NodeContext) -> anyhow::Result<()> {
    let transport = Transport::new(&context.config)?;
    let listener = Listener::bind(&transport, context.node.get_listen_address()).await?;
    let log = LogClient::new(&context.config, &transport);
    let memory_bytes = context.node.memory_budget.as_u64();
    let memory_share_bytes = (memory_bytes - FIXED_MEMORY_BYTES.min(memory_bytes / 8 * 5)) / MEMORY_SHARE_COUNT;
    let publisher = Arc::new(Publisher {
        context: context.clone(),
        target: open_target(&context, memory_share_bytes)?.with_location_hints(LocationHints::new(&transport)),
        metadata: SingletonClient::new(&context.config, &transport, Role::Metadata),
        options: FoldOptions {
            accept_missing_versions_through_lsn: Lsn(context.config.settings.accept_missing_versions_through_lsn),
            ..FoldOptions::for_memory(memory_share_bytes as usize)
        },
        runtime: tokio::runtime::Handle::current(),
    });
    publisher.target.manifests.bind_to_log(log.wait_for_identity(|problem| context.set_problem(problem)).await);
    let (assignment_sender, mut assignment) = watch::channel(Assignment::default());
    tokio::spawn(sweep_key_indexes(publisher.target.clone()));
    tokio::spawn(send_heartbeats(context, log.clone(), SingletonRole::Transcoder, assignment_sender));
    let (request_sender, requests) = mpsc::channel(REQUEST_QUEUE_LENGTH);
    let handler_assignment = assignment.clone();
    tokio::spawn(listener.serve(move |request| {
        let activity = handler_assignment.borrow().epoch.map(drop);
        let activity = activity.ok_or_else(|| error!(WrongNode, "the transcoder is a standby"));
        match (request, activity) {
            (TranscoderRequest::CheckActive(_, responder), activity) => responder.send(activity),
            (TranscoderRequest::FoldThrough(_, responder), Err(error)) => responder.send(Err(error)),
            (TranscoderRequest::FoldThrough(FoldThrough(lsn), responder), Ok(())) => {
                drop(request_sender.try_send((lsn, responder)));
            }
        }
    }));
    let max_fold_bytes = memory_share_bytes as usize;
    let mut transcoder =
        Transcoder { publisher, log, requests, waiting_requests: Vec::new(), folds: JoinSet::new(), max_fold_bytes };
    loop {
        assignment.wait_for(|assignment| assignment.epoch.is_some()).await?;
        if let Err(error) = transcoder.fold_while_active(&mut assignment).await {
            transcoder.publisher.report_error(&error);
            tokio::time::sleep(RESTART_INTERVAL).await;
        }
        // Waiting for the last fold keeps memory within the budget.
        while transcoder.folds.join_next().await.is_some() {}
        if assignment.borrow().epoch.is_none() {
            transcoder.waiting_requests.clear();
            transcoder.publisher.context.status.lock().problem = None;
        }
    }
}

fn open_target(context: &NodeContext, memory_bytes: u64) -> Result<TargetStore> {
    let mut target = TargetStore::open(&context.config.object_store, memory_bytes / 2)?;
    let disk_bytes = context.node.disk_budget.as_u64() / 100 * KEY_INDEX_DISK_PERCENT;
    target.locator = RowLocator::open(memory_bytes / 2, context.node.data_directory.join("key-indexes"), disk_bytes)?;
    Ok(target)
}

/// The index of a replaced file has the keys of purged rows. A standby or an idle node loads no manifest otherwise.
async fn sweep_key_indexes(target: TargetStore) {
    loop {
        tokio::time::sleep(SWEEP_INTERVAL).await;
        if target.locator.get_disk_bytes() > 0 {
            drop(target.manifests.load_latest().await);
        }
        let (locator, manifest) = (target.locator.clone(), target.manifests.get_cached_latest());
        if manifest.number > 0 {
            drop(tokio::task::spawn_blocking(move || locator.sweep_indexes(&manifest)).await);
        }
    }
}

struct Transcoder {
    publisher: Arc<Publisher>,
    log: Arc<LogClient>,
    requests: mpsc::Receiver<FoldRequest>,
    waiting_requests: Vec<FoldRequest>,
    /// Holds the fold that is being written, if there is one.
    folds: JoinSet<Result<Watermark>>,
    max_fold_bytes: usize,
}

impl Transcoder {
    /// Starts from the newest manifest, and returns when the node is no longer active or something fails.
    async fn fold_while_active(&mut self, assignment: &mut watch::Receiver<Assignment>) -> Result<()> {
        let context = self.publisher.context.clone();
        let manifest = self.publisher.target.manifests.load_latest().await?;
        let mut published = manifest.to_watermark();
        let mut accumulator = Accumulator::new(&manifest, context.node.data_directory.clone());
        let (mut batches, _feed_task) = self.start_feed(published.restart_lsn);
        let interval = Duration::from_millis(context.config.settings.fold_interval_ms);
        let (mut due_time, mut is_behind) = (Instant::now(), false);
        let max_staged_bytes = context.config.get_max_staged_bytes();
        // The intents on disk that belong to the fold in progress.
        let mut folding_bytes = 0;
        let job_file_bytes = context.config.get_job_file_bytes();
        let mut unapplied_records = Vec::new().into_iter();
        drop(manifest);
        while assignment.borrow().epoch.is_some() {
            apply_records(&mut accumulator, &mut unapplied_records)?;
            self.answer_requests(published, assignment.borrow().position.watermark_lsn);
            let staged_bytes = accumulator.get_staged_bytes() + folding_bytes;
            // The log leader limits the undecided intents, so only committed ones can take the disk further.
            let is_disk_full =
                staged_bytes >= max_staged_bytes && (folding_bytes > 0 || accumulator.has_staged_commits());
            let is_full = is_disk_full
                || accumulator.has_attachment()
                || accumulator.get_memory_bytes() >= self.max_fold_bytes
                || accumulator.get_overlap_bytes() >= self.publisher.options.partition_bytes / 2;
            let foldable_range = accumulator.get_base_watermark().next()..=accumulator.get_lsn();
            let is_requested = self.waiting_requests.iter().any(|(lsn, _)| foldable_range.contains(lsn));
            // A bulk job waits for the room that a fold frees in the log.
            let is_due = due_time <= Instant::now() || accumulator.get_job_file_bytes() >= job_file_bytes;
            if self.folds.is_empty() && (is_full || is_requested || is_due && accumulator.has_changes()) {
                let is_urgent = is_full || is_requested || is_behind || accumulator.get_job_file_bytes() > 0;
                due_time = Instant::now() + interval;
                let (publisher, input) = (self.publisher.clone(), accumulator.take_fold());
                folding_bytes = input.get_staged_bytes();
                self.folds.spawn_blocking(move || publisher.publish_fold(&input, is_urgent || folding_bytes > 0));
                continue;
            }
            tokio::select! {
                Some((batch, _permit)) = batches.recv(), if !is_full => {
                    let batch = batch?;
                    unapplied_records = batch.records.into_iter();
                    apply_records(&mut accumulator, &mut unapplied_records)?;
                    if self.folds.is_empty() && !accumulator.has_changes() && batch.through_lsn >= batch.committed_lsn {
                        context.status.lock().problem = None;
                    }
                }
                Some(result) = self.folds.join_next() => {
                    (folding_bytes, is_behind) = (0, due_time <= Instant::now());
                    published = result.map_err(|cause| error!(Internal, "the fold panicked: {cause}"))??;
                }
                Some(request) = self.requests.recv() => self.waiting_requests.push(request),
                Ok(()) = assignment.changed() => context.status.lock().disk_used_bytes = staged_bytes,
                () = tokio::time::sleep_until(due_time), if !is_due => {}
            }
        }
        Ok(())
    }

    /// Fetches and decodes the next batches while the current one is applied, unless the unapplied ones have half a share of
    /// the memory.
    fn start_feed(&self, after: Lsn) -> (mpsc::Receiver<PrefetchedBatch>, TaskGuard) {
        let (sender, receiver) = mpsc::channel(PREFETCHED_BATCH_COUNT);
        let mut feed = LogFeed::new(self.log.clone(), after, FeedFilter::All).with_pause_ms(FEED_PAUSE_MS);
        let capacity_kib = (self.max_fold_bytes / 2 / 1024).clamp(1, u32::MAX as usize);
        let task = tokio::spawn(async move {
            let permits = Arc::new(Semaphore::new(capacity_kib));
            loop {
                drop(permits.acquire().await);
                let batch = feed.read_batch().await;
                let size_kib = batch.as_ref().map_or(0, count_write_bytes) / 1024;
                let permit = permits.clone().acquire_many_owned(size_kib.min(capacity_kib) as u32).await;
                if sender.send((batch, permit.expect("the semaphore is never closed"))).await.is_err() {
                    return;
                }
            }
        });
        (receiver, TaskGuard::new(task))
    }

    /// A request is answered once the log has the watermark, so that its sender finds it on every node.
    fn answer_requests(&mut self, published: Watermark, logged_lsn: Lsn) {
        let is_finished =
            |(lsn, responder): &mut FoldRequest| *lsn <= published.lsn.min(logged_lsn) || responder.is_disconnected();
        self.waiting_requests.extract_if(.., is_finished).for_each(|(_, responder)| responder.send(Ok(published)));
    }
}

fn count_write_bytes(batch: &RecordBatch) -> usize {
    let sizes = batch.records.iter().map(|(_, record)| match record {
        Record::Commit(commit) => commit.writes.as_bytes().len(),
        Record::Intent(intent) => intent.writes.as_bytes().len(),
        _ => 0,
    });
    sizes.sum()
}

/// Stops where the fold must end.
fn apply_records(accumulator: &mut Accumulator, records: &mut impl Iterator<Item = (Lsn, Record)>) -> Result<()> {
    while !accumulator.has_attachment()
        && let Some((lsn, record)) = records.next()
    {
        accumulator.apply_record(lsn, &record)?;
    }
    Ok(())
}
