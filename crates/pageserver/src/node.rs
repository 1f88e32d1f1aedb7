//! The page-server process: start from the manifest, follow the log, and report to its leader.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use waterline_columnar::{ColumnStore, open_object_store};
use waterline_protocol::config::DEFAULT_MAX_BACKENDS;
use waterline_protocol::log::{
    FeedFilter, GetLayout, HEARTBEAT_INTERVAL, NodeHeartbeat, ReadPosition, UNTIERED_LIMIT_PERCENT,
};
use waterline_protocol::log_client::BackupHeartbeat;
use waterline_protocol::page::PageRequest;
use waterline_protocol::priority::raise_thread_priority;
use waterline_protocol::transport::{Listener, Transport};
use waterline_protocol::{LogClient, LogFeed, NodeContext, Role};
use waterline_types::control::Layout;
use waterline_types::{ErrorKind, Lsn, Result, ShardSet, error};

use crate::background;
use crate::budget::Budget;
use crate::cold::ColdReader;
use crate::intent_reader::IntentReader;
use crate::load::monitor_load;
use crate::locks::LockTable;
use crate::peers::Peers;
use crate::replay::{Replayer, get_assigned_shards};
use crate::reply_memory::ReplyBudget;
use crate::saved_manifest::SavedManifest;
use crate::server::{Server, reject_request};
use crate::store::Store;

/// How often a server looks for idle shards among those that it is giving up.
const DRAIN_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(2);
const CORES_PER_BACKGROUND_THREAD: usize = 2;
/// The allocator keeps about 15 MiB for each thread that decodes column pages, which may take a sixteenth of the budget.
const MEMORY_PER_BACKGROUND_THREAD_BYTES: u64 = 256 << 20;
/// A thread that loads a resident table holds up to 128 MiB of pages and rows, which may take an eighth of the budget.
const MEMORY_PER_LOAD_THREAD_BYTES: u64 = 1 << 30;
const MAX_BLOCKING_THREAD_COUNT: usize = 64;

fn build_runtime(thread_name: &str, thread_count: usize, prepare_thread: fn()) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(thread_name).worker_threads(thread_count).max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
    builder.on_thread_start(prepare_thread).enable_all().build()
}

/// Runs the page server until it fails.
///
/// Requests have a runtime of their own, with few threads: they cost microseconds each, which is less than waking another
/// thread. Replay has one thread, so that no load of requests delays it. Resident tables are decoded on all cores, by threads
/// that no cold read waits for. Everything else runs on the background runtime.
pub fn run(mut context: NodeContext) -> anyhow::Result<()> {
    let max_thread_count = (context.node.memory_budget.as_u64() / MEMORY_PER_BACKGROUND_THREAD_BYTES) as usize;
    let core_count = std::thread::available_parallelism()?.get();
    let background_thread_count = (core_count / CORES_PER_BACKGROUND_THREAD).min(max_thread_count).max(2);
    let load_thread_count =
        (context.node.memory_budget.as_u64() / MEMORY_PER_LOAD_THREAD_BYTES).clamp(1, core_count as u64);
    let request_thread_count = context.node.choose_thread_count(context.config.settings.page_server_request_threads);
    loop {
        let background_runtime = build_runtime("background", background_thread_count, || ())?;
        let load_runtime = build_runtime("load", load_thread_count as usize, || ())?;
        let request_runtime = build_runtime("requests", request_thread_count, raise_thread_priority)?;
        let replay_runtime = build_runtime("replay", 1, raise_thread_priority)?;
        match background_runtime.block_on(serve_node(
            context.clone(),
            request_runtime.handle(),
            replay_runtime.handle(),
            load_runtime.handle(),
        )) {
            Err(error) if error.kind == ErrorKind::LogTruncated => {
                tracing::warn!(%error, "restarting from the manifest");
                // The locks are lost, so the epochs that name this incarnation must end.
                context.process.incarnation = rand::random();
                context.status.lock().is_ready = false;
                std::thread::sleep(RETRY_INTERVAL);
            }
            result => return Ok(result?),
        }
    }
}

/// What is wrong, by source. Each is cleared by the task that set it.
#[derive(Default)]
pub struct HealthErrors {
    pub startup: Option<String>,
    pub flush: Option<String>,
    pub manifest: Option<String>,
    /// It does not stop progress, so the log is not told of it.
    pub residency: Option<String>,
}

pub struct Node {
    pub context: NodeContext,
    pub budget: Budget,
    transport: Transport,
    pub peers: Peers,
    pub log: Arc<LogClient>,
    server: OnceLock<Arc<Server>>,
    /// The leader's position at the last heartbeat. It brings the watermark even while replay is paused.
    pub log_position: watch::Sender<ReadPosition>,
    /// The newest manifest that a replayed record has announced.
    pub manifest_number: AtomicU64,
    pub is_saturated: AtomicBool,
    pub problems: Mutex<HealthErrors>,
    /// The shards whose busy tables are loaded, so that they can be owned.
    pub warm_shards: Mutex<ShardSet>,
}

async fn serve_node(
    context: NodeContext,
    request_runtime: &Handle,
    replay_runtime: &Handle,
    load_runtime: &Handle,
) -> Result<()> {
    let transport = Transport::new(&context.config)?;
    let log = {
        let _guard = request_runtime.enter();
        LogClient::new(&context.config, &transport)
    };
    let node = Arc::new(Node {
        budget: Budget::for_node(&context.config, &context.node),
        peers: Peers::new(&context, &transport),
        log,
        context,
        transport,
        server: OnceLock::new(),
        log_position: watch::Sender::default(),
        manifest_number: AtomicU64::new(0),
        problems: Mutex::default(),
        is_saturated: AtomicBool::new(false),
        warm_shards: Mutex::default(),
    });
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn_on(Arc::clone(&node).serve_requests(), request_runtime);
    tasks.spawn_on(Arc::clone(&node).send_heartbeats(), request_runtime);
    let (server, replayer) = tokio::select! {
        started = node.start_server(request_runtime) => started?,
        Some(Ok(Err(error))) = tasks.join_next() => return Err(error),
    };
    background::spawn_tasks(&mut tasks, &node, &server, load_runtime);
    tasks.spawn_on(monitor_load(Arc::clone(&node), Arc::clone(&server), replay_runtime.clone()), request_runtime);
    tasks.spawn_on(node.follow_log(server, replayer), replay_runtime);
    // No task ends unless it fails. Serving without one of them could give wrong answers, so all end with it.
    let result = tasks.join_next().await.expect("tasks were spawned");
    // A task in `block_in_place` would outlast its runtime's timers, and panic at its next `sleep`.
    tasks.shutdown().await;
    result.unwrap_or_else(|cause| Err(error!(Internal, "a page-server task failed: {cause}")))
}

impl Node {
    /// Returns a layout that includes every change committed before the call.
    pub async fn fetch_current_layout(&self) -> Result<Layout> {
        let layout_lsn = self.log.get_read_position().await?.layout_lsn;
        let layout = self.log.call_leader(&GetLayout).await?;
        if layout.lsn < layout_lsn {
            return Err(error!(Unavailable, "a deposed log leader returned layout {}, not {layout_lsn}", layout.lsn));
        }
        Ok(layout)
    }

    async fn serve_requests(self: Arc<Self>) -> Result<()> {
        let listener = Listener::bind(&self.transport, self.context.node.get_listen_address()).await?;
        let handle_request = move |request: PageRequest| match self.server.get() {
            Some(server) => server.handle_request(request),
            None => reject_request(request, error!(Unavailable, "the page server is starting")),
        };
        listener.serve(handle_request).await;
        Ok(())
    }

    async fn start_server(&self, request_runtime: &Handle) -> Result<(Arc<Server>, Replayer)> {
        let (store, saved_store) = Store::open(self.budget.store.clone())?;
        let object_store = open_object_store(&self.context.config.object_store)?;
        let column_store = ColumnStore::with_disk_cache(
            object_store,
            self.budget.column_cache_bytes,
            self.context.node.data_directory.join("column-cache"),
            self.budget.column_disk_bytes,
        )?;
        let config = &self.context.config;
        let backend_count = config.settings.max_backends.map_or(DEFAULT_MAX_BACKENDS, |count| count.get().into());
        column_store
            .get_outage_limit()
            .set_backend_count(backend_count / config.iter_nodes(Role::Pageserver).count().max(1));
        let report_error = |problem| self.problems.lock().startup = problem;
        let identity = self.log.wait_for_identity(report_error).await;
        column_store.bind_to_log(identity);
        let layout = self.wait_for_shards().await;
        let timeline = identity.cluster.get_history().timeline;
        let saved_manifest = SavedManifest::new(&self.context.node);
        // Layers of a later manifest may have lost versions that the files of this one lack too.
        let mut fallback = saved_manifest
            .load_manifest(identity)
            .filter(|manifest| saved_store.as_ref().is_none_or(|saved| saved.lineage.manifest_id == manifest.id));
        let manifest = loop {
            let error = match column_store.refresh().await {
                Ok(manifest) => break manifest,
                Err(error) => error,
            };
            if let Some(manifest) = fallback.take_if(|_| error.kind == ErrorKind::ObjectStore) {
                tracing::warn!(%error, "using the local copy of manifest {}", manifest.number);
                column_store.insert_manifest(manifest);
                // The failed load may have reached a later one.
                break column_store.get_manifest().expect("a manifest was inserted");
            }
            report_error(Some(format!("cannot load the manifest: {error}")));
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        };
        drop(fallback);
        self.problems.lock().startup = None;
        tracing::info!(watermark = %manifest.watermark, "starting from manifest {}", manifest.number);
        let cold = ColdReader::new(column_store, self.budget.max_cold_read_count).await?;
        let locks = LockTable::new(self.budget.locks);
        let server = Arc::new(Server::new(
            store,
            cold,
            locks,
            ReplyBudget::new(self.budget.max_reply_bytes),
            request_runtime.clone(),
            manifest.watermark,
            timeline,
            saved_manifest,
        ));
        *server.saved_store.lock() = saved_store.map(Arc::new);
        let control = waterline_types::ControlState::clone(&manifest.control);
        self.peers.follow_layout(&layout);
        let intent_reader = IntentReader::new(Arc::clone(&self.log));
        let replayer =
            Replayer::new(Arc::clone(&server), intent_reader, self.context.process.clone(), control, &layout);
        Ok((Arc::clone(self.server.get_or_init(|| server)), replayer))
    }

    /// Returns a layout that places a shard on this node. Until then the node is a standby.
    async fn wait_for_shards(&self) -> Layout {
        let mut positions = self.log_position.subscribe();
        loop {
            match self.log.call_leader(&GetLayout).await {
                Ok(layout) if !get_assigned_shards(&layout, &self.context.process).is_empty() => {
                    self.context.status.lock().is_ready = false;
                    return layout;
                }
                Ok(layout) => {
                    self.problems.lock().startup = None;
                    self.context.status.lock().is_ready = layout.shards.iter().all(|shard| shard.owner.is_some());
                    drop(positions.wait_for(|position| position.layout_lsn > layout.lsn).await);
                }
                Err(error) => {
                    self.problems.lock().startup = Some(error.message);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    async fn follow_log(self: Arc<Self>, server: Arc<Server>, mut replayer: Replayer) -> Result<()> {
        let start_lsn = replayer.control.get_restart_lsn();
        let server_index =
            self.context.config.iter_nodes(Role::Pageserver).position(|node| node.name == self.context.node.name);
        let mut feed = LogFeed::new(Arc::clone(&self.log), start_lsn, FeedFilter::All)
            .with_reader_index(server_index.unwrap_or(0));
        let mut catch_up_lsn = Lsn::MAX;
        loop {
            feed.set_filter(FeedFilter::Shards(replayer.assigned_shards));
            let batch = feed.read_batch().await?;
            while server.store.get_unflushed_bytes() >= self.budget.max_unflushed_bytes {
                tokio::time::sleep(STALL_POLL_INTERVAL).await;
            }
            replayer.apply_batch(&batch).await;
            self.peers.follow_layout(&replayer.control.layout);
            self.manifest_number.store(replayer.control.watermark.manifest_number, Ordering::Relaxed);
            let position = *self.log_position.borrow();
            replayer.serve_joined_shards(&position);
            if batch.through_lsn >= catch_up_lsn.min(batch.committed_lsn) {
                server.is_caught_up.store(true, Ordering::Relaxed);
            }
            catch_up_lsn = batch.committed_lsn;
        }
    }

    async fn send_heartbeats(self: Arc<Self>) -> Result<()> {
        let backup_heartbeat = BackupHeartbeat::spawn_thread(&self.log)?;
        loop {
            let heartbeat = self.build_heartbeat();
            backup_heartbeat.record_heartbeat(NodeHeartbeat { is_repetition: true, ..heartbeat.clone() });
            if let Ok(position) = self.log.call_leader_with_timeout(&heartbeat, 2 * HEARTBEAT_INTERVAL).await {
                self.log_position.send_replace(position);
            }
            let is_starting = heartbeat.ready_shards.is_empty();
            let is_draining = self.server.get().is_some_and(|server| server.update_locks(|locks| locks.is_draining()));
            let interval = if is_starting { RETRY_INTERVAL } else { HEARTBEAT_INTERVAL };
            tokio::time::sleep(if is_draining { DRAIN_INTERVAL } else { interval }).await;
        }
    }

    /// Also updates the node's status and gauges.
    fn build_heartbeat(&self) -> NodeHeartbeat {
        let problems = self.problems.lock();
        let problem = [&problems.startup, &problems.flush, &problems.manifest].into_iter().flatten().next().cloned();
        self.context.status.lock().problem = problem.clone().or_else(|| problems.residency.clone());
        let is_flush_failing = problems.flush.is_some();
        drop(problems);
        let mut heartbeat = NodeHeartbeat {
            process: self.context.process.clone(),
            role: Role::Pageserver,
            applied_lsn: Lsn::ZERO,
            ready_shards: ShardSet::EMPTY,
            blocking_sessions: Vec::new(),
            is_repetition: false,
            has_escalated_locks: false,
            is_saturated: self.is_saturated.load(Ordering::Relaxed),
            untiered_bytes: 0,
            disk_budget_bytes: self.budget.store.disk_budget_bytes,
            problem,
        };
        let Some(server) = self.server.get() else { return heartbeat };
        let usage = server.store.get_usage(server.get_evictable_lsn());
        // After a skipped commit, the log moves the locks to a replica that has stored it, if there is one.
        heartbeat.applied_lsn = server.get_complete_lsn();
        if let Some(lsn) = server.store.get_view().get_skipped_lsn() {
            self.context.status.lock().problem.get_or_insert_with(|| {
                format!("the transaction at LSN {lsn} is read from the log until it is tiered. Raise disk_budget")
            });
        }
        (heartbeat.blocking_sessions, heartbeat.has_escalated_locks) =
            server.update_locks(|locks| (locks.list_blocking_sessions(), locks.has_escalated_locks()));
        let (untiered_bytes, limit_bytes) = server.store.get_untiered_space(&usage);
        heartbeat.untiered_bytes = untiered_bytes;
        heartbeat.disk_budget_bytes = limit_bytes * 100 / UNTIERED_LIMIT_PERCENT;
        if is_flush_failing {
            // Memory is then the only space left, so its use is scaled to the disk budget.
            let used_share =
                (usage.unflushed_bytes + usage.active_bytes) as f64 / self.budget.max_unflushed_bytes as f64;
            let scaled_bytes = (used_share * heartbeat.disk_budget_bytes as f64) as u64;
            heartbeat.untiered_bytes = heartbeat.untiered_bytes.max(scaled_bytes);
        }
        if server.is_caught_up.load(Ordering::Relaxed) {
            let served_shards = server.store.get_view().get_served_shards();
            heartbeat.ready_shards =
                self.warm_shards.lock().iter().filter(|&shard| served_shards.contains(shard)).collect();
        }
        server
            .update_locks(|locks| locks.close_idle_shards())
            .iter()
            .for_each(|shard| heartbeat.ready_shards.remove(shard));
        let mut status = self.context.status.lock();
        status.is_ready |= !heartbeat.ready_shards.is_empty();
        status.disk_used_bytes = usage.disk_bytes + server.cold.column_store.get_disk_cache_bytes();
        background::record_gauges(server, &usage);
        heartbeat
    }
}
