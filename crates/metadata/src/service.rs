//! The active metadata service: it answers workers' requests and commits their edits, one manifest at a time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use waterline_columnar::manifest::registry::{MemberRegistry, create_registry};
use waterline_columnar::manifest::rpc::{EndHistory, MetadataRequest, PublishCompaction, PublishFold, TieringState};
use waterline_columnar::manifest::{Edit, Manifest, ManifestReader};
use waterline_columnar::{FileId, convert_store_error, get_root_uri};
use waterline_protocol::analytics::list_granted_tables;
use waterline_protocol::log::GetControlState;
use waterline_protocol::{LogClient, NodeContext};
use waterline_types::record::CatalogChange;
use waterline_types::record::Watermark;
use waterline_types::{Commit, Epoch, Error, ErrorKind, Lsn, Record, Result, SessionId, TransactionId, error};

use crate::expiry_clock::ExpiryClock;
use crate::maintenance;
use crate::planner::{JobPriority, Policy, iter_unconverted_files};
use crate::scheduler::Scheduler;
use crate::timeline_check::check_folded_records;
use crate::writer::{ManifestWriter, RETRY_INTERVAL, get_unix_ms};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
const STATE_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const BUCKET_POLL_INTERVAL: Duration = Duration::from_secs(1);
const PUBLICATION_QUEUE_LENGTH: usize = 64;
/// The bounds on how far `min_new_file_id` trails this node's clock, which is the clock skew that workers may have.
const CLOCK_SKEW_LIMITS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(600));

/// What a metadata node has whether or not it is active.
pub struct Node {
    pub context: NodeContext,
    pub store: Arc<dyn ObjectStore>,
    pub reader: Arc<ManifestReader>,
    pub log: Arc<LogClient>,
    /// The newest committed manifest that this node knows.
    pub latest: watch::Sender<Option<Arc<Manifest>>>,
    pub expiry_clock: Mutex<ExpiryClock>,
    /// Reported while the node has no other problem.
    pub collection_problem: Mutex<Option<String>>,
}

impl Node {
    /// Commits `catalog_changes` in a session of their own.
    pub async fn commit_catalog_changes(&self, catalog_changes: Vec<CatalogChange>) -> Result<()> {
        let session = SessionId(self.log.submit(Record::OpenSession { client_name: "purge".to_owned() }).await?.lsn.0);
        let transaction = TransactionId { session, slot: 0, sequence: 1 };
        let commit = Commit { transaction, schema_lsn: Lsn::MAX, catalog_changes, ..Commit::default() };
        let result = self.log.submit(Record::Commit(commit)).await;
        self.log.submit(Record::FenceSession(session)).await.and(result).map(drop)
    }

    pub fn report_error(&self, error: &Error) {
        tracing::warn!(%error, "the manifest cannot advance");
        self.context.status.lock().problem = Some(format!("the manifest cannot advance: {error}"));
    }

    pub fn set_collection_problem(&self, problem: Option<String>) {
        let previous = std::mem::replace(&mut *self.collection_problem.lock(), problem.clone());
        let mut status = self.context.status.lock();
        if status.problem.is_none() || status.problem == previous {
            status.problem = problem;
        }
    }

    /// Returns the Unix time in milliseconds at which leases and history are judged. A manifest must have been loaded.
    pub fn read_expiry_clock(&self) -> u64 {
        let mut clock = self.expiry_clock.lock();
        clock.initialize_samples(Instant::now(), self.reader.get_cached_latest().unix_ms);
        clock.record_time(Instant::now(), get_unix_ms())
    }

    pub fn set_latest(&self, manifest: Arc<Manifest>) {
        self.context.set_problem(self.collection_problem.lock().clone());
        // A standby must know of a step too when it takes over.
        self.read_expiry_clock();
        metrics::gauge!("waterline_manifest_number").set(manifest.number as f64);
        metrics::gauge!("waterline_manifest_files").set(manifest.get_file_count() as f64);
        let data_bytes: u64 = manifest.tables.values().map(|files| files.get_data_bytes()).sum();
        metrics::gauge!("waterline_manifest_data_bytes").set(data_bytes as f64);
        self.latest.send_if_modified(|latest| {
            let is_newer = latest.as_ref().is_none_or(|latest| latest.number < manifest.number);
            if is_newer {
                *latest = Some(manifest);
            }
            is_newer
        });
    }
}

struct Publication {
    edit: Edit,
    reply: oneshot::Sender<Result<Watermark>>,
}

/// The state of one epoch. It is rebuilt from the object store by the next.
pub struct ActiveService {
    pub node: Arc<Node>,
    scheduler: Mutex<Scheduler>,
    publications: mpsc::Sender<Publication>,
    /// When `waterline tier --compact` last asked. Files then get their page copies without a delay.
    last_state_request: Mutex<Option<Instant>>,
    /// When `waterline purge --end-history-of-all-tables` last asked.
    last_history_request: Mutex<Option<Instant>>,
    pub finished_history_request: tokio::sync::Mutex<Option<EndHistory>>,
    start_time: Instant,
}

/// Takes over the manifest and serves `requests` until another writer takes over.
pub async fn serve_epoch(node: Arc<Node>, epoch: Epoch, requests: &mut mpsc::Receiver<MetadataRequest>) -> Result<()> {
    let max_watermark = check_log_reaches_manifest(&node).await?;
    // Before this node's clock reaches a manifest.
    node.read_expiry_clock();
    let observed_node = node.clone();
    let observe_error = Box::new(move |error: &Error| observed_node.report_error(error));
    let (store, reader, cluster) = (node.store.clone(), node.reader.clone(), node.reader.get_cluster().cloned());
    let writer =
        ManifestWriter::take_over_for_cluster(store, reader, cluster, epoch, max_watermark, observe_error).await?;
    tracing::info!(%epoch, manifest = writer.get_head().number, "took over the manifest");
    if let Some(cluster) = node.reader.get_cluster() {
        create_registry(&*node.store, cluster.id, &MemberRegistry::default()).await?;
    }
    // The bucket that the log was fenced for may have been a mistake in the configuration.
    node.log.submit(Record::FenceCluster(None)).await?;
    node.set_latest(writer.get_head().clone());
    let (publications, queue) = mpsc::channel(PUBLICATION_QUEUE_LENGTH);
    let service = Arc::new(ActiveService {
        node,
        scheduler: Mutex::default(),
        publications,
        last_state_request: Mutex::default(),
        last_history_request: Mutex::default(),
        finished_history_request: Default::default(),
        start_time: Instant::now(),
    });
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(maintenance::log_watermarks(service.node.clone()));
    tasks.spawn(maintenance::write_checkpoints(service.node.clone()));
    tasks.spawn(maintenance::finish_purges(service.node.clone()));
    tasks.spawn(crate::abandoned_loads::abort_abandoned_loads(service.node.clone()));
    tasks.spawn(crate::abandoned_indexes::drop_abandoned_indexes(service.node.clone()));
    tasks.spawn(maintenance::collect_garbage(service.clone()));
    let handle_requests = async {
        while let Some(request) = requests.recv().await {
            tasks.spawn(service.clone().handle_request(request));
            while tasks.try_join_next().is_some() {}
        }
    };
    tokio::select! {
        result = service.commit_publications(writer, queue) => result,
        () = handle_requests => Ok(()),
        error = watch_bucket(&service.node) => Err(error),
    }
}

/// Returns once the bucket no longer holds this cluster's manifests. An idle writer would not notice.
async fn watch_bucket(node: &Node) -> Error {
    loop {
        tokio::time::sleep(BUCKET_POLL_INTERVAL).await;
        match node.reader.load_latest().await {
            Err(error) if error.kind != ErrorKind::ObjectStore => return error,
            _ => {}
        }
    }
}

/// Covers what the cluster id does not: a log that has lost its end, and manifests of a format without an id.
/// The result is that of [`check_folded_records`].
async fn check_log_reaches_manifest(node: &Node) -> Result<Lsn> {
    let manifest = node.reader.load_latest().await?;
    let control = node.log.call_leader(&GetControlState).await?;
    if manifest.watermark > control.lsn {
        return Err(error!(
            InvalidInput,
            "the bucket's watermark {} is beyond the end of the log at {}; start the log nodes with their current \
             disks. Only if those are lost, continue from the bucket with `waterline restore`",
            manifest.watermark,
            control.lsn
        ));
    }
    // Since this node started, another may have continued the chain in a copy of the bucket.
    node.reader.load_at_least(control.watermark.manifest_number).await?;
    let logged_lsn = control.watermark.lsn;
    if manifest.cluster.is_none()
        && manifest.watermark != logged_lsn
        && (manifest.watermark < logged_lsn
            || node.reader.load_first_for_lsn(logged_lsn).await?.watermark != logged_lsn)
    {
        return Err(error!(
            WrongCluster,
            "no manifest has the log's watermark {logged_lsn}. Check object_store.endpoint, bucket and prefix"
        ));
    }
    check_folded_records(node, &manifest, &control).await
}

/// Fails if the author of `edit` writes to a copy of the bucket, which has the same cluster id. An author has one store,
/// so one object decides. Like a commit, it is retried for as long as the store fails.
async fn check_files_are_stored(node: &Node, edit: &Edit) -> Result<()> {
    let new_files = match edit {
        Edit::Fence => Vec::new(),
        Edit::Fold(fold) => fold.iter_new_files().collect(),
        Edit::Compactions(compactions) => compactions.iter().flat_map(|each| each.outputs.iter_files()).collect(),
    };
    let names = new_files.into_iter().map(|file| file.get_object().0);
    let Some(name) = names.max_by_key(|name| name.id) else { return Ok(()) };
    loop {
        match node.store.head(&name.to_path()).await {
            Ok(_) => return Ok(()),
            Err(object_store::Error::NotFound { .. }) => break,
            Err(cause) => node.report_error(&convert_store_error(format_args!("checking {name}"), &cause)),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    // The files of an outdated edit may have been collected.
    node.reader.get_cached_latest().validate_edit(edit)?;
    Err(error!(
        WrongCluster,
        "the new file {name} is not in the bucket of {}. Check that object_store.endpoint, bucket and prefix are the \
         same on all nodes",
        node.context.node.name
    ))
}

impl ActiveService {
    /// Calls `operation` with the scheduler, the newest manifest and the monotonic time.
    pub fn use_scheduler<T>(&self, operation: impl FnOnce(&mut Scheduler, &Manifest, Duration) -> T) -> T {
        operation(&mut self.scheduler.lock(), &self.node.reader.get_cached_latest(), self.start_time.elapsed())
    }

    async fn handle_request(self: Arc<Self>, request: MetadataRequest) {
        match request {
            MetadataRequest::CheckActive(_, responder) => responder.send(Ok(())),
            MetadataRequest::BeginFold(begin, responder) => responder.send(
                self.wait_for_publication_lock(
                    |scheduler, now| Ok(scheduler.request_fold_lock(begin.min_file_id, now)),
                )
                .await,
            ),
            MetadataRequest::PublishFold(PublishFold(fold), responder) => {
                let result = self.publish_edit(Edit::Fold(fold)).await;
                self.use_scheduler(|scheduler, _, now| scheduler.finish_fold(now));
                responder.send(result);
            }
            MetadataRequest::ClaimCompaction(claim, responder) => {
                self.refresh_plan().await;
                responder
                    .send(Ok(self.use_scheduler(|scheduler, manifest, now| scheduler.claim_job(claim, manifest, now))));
            }
            MetadataRequest::RenewCompaction(renew, responder) => {
                responder.send(self.use_scheduler(|scheduler, _, now| scheduler.renew_job(renew.0, now)));
            }
            MetadataRequest::BeginCompactionCommit(begin, responder) => {
                responder.send(
                    self.wait_for_publication_lock(|scheduler, now| scheduler.request_compaction_lock(begin.0, now))
                        .await,
                );
            }
            MetadataRequest::PublishCompaction(PublishCompaction { job_id, edits }, responder) => {
                let result = self.publish_edit(Edit::Compactions(edits)).await;
                match result {
                    Ok(_) => self.scheduler.lock().finish_job(job_id),
                    Err(_) => self.scheduler.lock().release_compaction_lock(job_id),
                }
                responder.send(result);
            }
            MetadataRequest::CancelCompaction(cancel, responder) => {
                self.scheduler.lock().finish_job(cancel.0);
                responder.send(Ok(()));
            }
            MetadataRequest::EndHistory(request, responder) => {
                *self.last_history_request.lock() = Some(Instant::now());
                responder.send(maintenance::end_history(&self, request).await);
            }
            MetadataRequest::GetTieringState(_, responder) => {
                let was_awaited = self.is_compaction_awaited();
                *self.last_state_request.lock() = Some(Instant::now());
                if !was_awaited {
                    self.scheduler.lock().expire_plan();
                }
                self.refresh_plan().await;
                responder.send(Ok(self.use_scheduler(|scheduler, manifest, _| TieringState {
                    watermark: manifest.to_watermark(),
                    has_pending_compaction: scheduler.has_pending_compaction(manifest),
                })));
            }
        }
    }

    fn is_compaction_awaited(&self) -> bool {
        self.last_state_request.lock().is_some_and(|time| time.elapsed() < STATE_REQUEST_TIMEOUT)
    }

    /// Plans on another thread and without the scheduler's lock, so that folds do not wait.
    async fn refresh_plan(&self) {
        let Some((reserved, manifest)) = self
            .use_scheduler(|scheduler, manifest, now| Some((scheduler.begin_plan(manifest, now)?, manifest.clone())))
        else {
            return;
        };
        let config = &self.node.context.config;
        let mut policy = Policy::new(&config.settings, &get_root_uri(&config.object_store));
        policy.granted_tables = list_granted_tables(config, &manifest.control.tables);
        if self.is_compaction_awaited() {
            policy.page_copy_delay = policy.page_copy_delay.and(Some(Duration::ZERO));
        }
        let plan_jobs = move || {
            let page_copy_bytes: u64 = iter_unconverted_files(&manifest).map(|file| file.info.size_bytes).sum();
            metrics::gauge!("waterline_unconverted_file_bytes").set(page_copy_bytes as f64);
            policy.plan_jobs(&manifest, &reserved, get_unix_ms())
        };
        let jobs = tokio::task::spawn_blocking(plan_jobs).await.unwrap_or_default();
        let purge_count = jobs.iter().filter(|job| job.priority == JobPriority::Purge).count();
        metrics::gauge!("waterline_purge_pending_files").set(purge_count as f64);
        self.scheduler.lock().finish_plan(jobs);
    }

    async fn wait_for_publication_lock(
        &self,
        request_lock: impl Fn(&mut Scheduler, Duration) -> Result<bool>,
    ) -> Result<Watermark> {
        while !self.use_scheduler(|scheduler, _, now| request_lock(scheduler, now))? {
            tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        }
        Ok(self.node.reader.get_cached_latest().to_watermark())
    }

    pub async fn publish_edit(&self, edit: Edit) -> Result<Watermark> {
        check_files_are_stored(&self.node, &edit).await?;
        let (reply, result) = oneshot::channel();
        // If the epoch has ended, the publication is dropped and so is `reply`.
        let _ = self.publications.send(Publication { edit, reply }).await;
        result.await.map_err(|_| error!(Unavailable, "the metadata service stepped down; the outcome is unknown"))?
    }

    /// Returns the `min_new_file_id` for the next manifest.
    pub fn get_min_new_file_id(&self) -> FileId {
        let mut retention = Duration::from_secs(self.node.context.config.settings.retention_seconds);
        if self.last_history_request.lock().is_some_and(|time| time.elapsed() < maintenance::ERASURE_RETENTION) {
            retention = retention.min(maintenance::ERASURE_RETENTION);
        }
        let skew_limit = retention.clamp(CLOCK_SKEW_LIMITS.0, CLOCK_SKEW_LIMITS.1);
        let unix_us = (u128::from(get_unix_ms()) * 1000).saturating_sub(skew_limit.as_micros());
        self.use_scheduler(|scheduler, _, now| scheduler.get_min_unpublished_file_id(now)).min(FileId(unix_us << 64))
    }

    async fn commit_publications(
        &self,
        mut writer: ManifestWriter,
        mut queue: mpsc::Receiver<Publication>,
    ) -> Result<()> {
        let mut publications = Vec::new();
        while queue.recv_many(&mut publications, PUBLICATION_QUEUE_LENGTH).await > 0 {
            let (mut compactions, mut compaction_replies) = (Vec::new(), Vec::new());
            // Folds go first, each in a manifest of its own. The valid compactions then share one.
            publications.sort_by_key(|publication| matches!(publication.edit, Edit::Compactions(_)));
            for Publication { edit, reply } in publications.drain(..) {
                let Edit::Compactions(edits) = &edit else {
                    self.commit_edit(&mut writer, edit, vec![reply]).await?;
                    continue;
                };
                match writer.get_head().validate_edit(&edit) {
                    Ok(()) => {
                        compactions.extend_from_slice(edits);
                        compaction_replies.push(reply);
                    }
                    Err(error) => drop(reply.send(Err(error))),
                }
            }
            if !compactions.is_empty() {
                self.commit_edit(&mut writer, Edit::Compactions(compactions), compaction_replies).await?;
            }
        }
        Ok(())
    }

    /// Fails only if the writer is fenced.
    async fn commit_edit(
        &self,
        writer: &mut ManifestWriter,
        edit: Edit,
        replies: Vec<oneshot::Sender<Result<Watermark>>>,
    ) -> Result<()> {
        let start_time = Instant::now();
        let result = match writer.commit_edit(edit, self.get_min_new_file_id()).await {
            Ok(manifest) => {
                metrics::histogram!("waterline_manifest_commit_seconds").record(start_time.elapsed());
                self.node.set_latest(manifest.clone());
                Ok(manifest.to_watermark())
            }
            Err(error) if error.kind == ErrorKind::WrongNode => return Err(error),
            Err(error) => Err(error),
        };
        replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
        Ok(())
    }
}
