//! The state that requests, replay and background work share, and request dispatch.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use waterline_protocol::page::{
    Contention, GetWaitEdges, LockReply, LockWait, PageRequest, ReadValidation, ValidateReads,
};
use waterline_protocol::transport::Responder;
use waterline_types::{Error, ErrorKind, Lsn, Result, error};

use crate::background::purge_layers;
use crate::cold::ColdReader;
use crate::deferred_requests::DeferredRequests;
use crate::locks::{Completion, ConflictPolls, LockTable};
use crate::reads::{PointRead, ReadLimit, check_ranges_unchanged, trace_versions};
use crate::reply_memory::ReplyBudget;
use crate::resident::ResidentLoader;
use crate::saved_manifest::SavedManifest;
use crate::store::{SavedStore, Store};
use crate::usage::UsageTracker;
use crate::waits::WaitReports;

const EVICT_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const RELOAD_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A build that supports this version raises `min_lsn` to the layout that routes the request, at any cluster version.
const ROUTED_LSN_VERSION: u32 = 5;

pub type Locks = LockTable<Responder<LockReply>>;

pub struct Server {
    pub store: Store,
    /// The layers of the previous process, until they are recovered or discarded.
    pub saved_store: Mutex<Option<Arc<SavedStore>>>,
    pub saved_manifest: SavedManifest,
    pub resident_loader: ResidentLoader,
    /// The log's timeline before the first record was replayed.
    pub timeline: u64,
    /// The lowest position that a session has leased.
    pub oldest_snapshot_lsn: Mutex<Option<Lsn>>,
    /// Held while layers are merged or purged.
    pub rewrite_lock: Mutex<()>,
    pub cold: ColdReader,
    pub disk_read_limit: ReadLimit,
    pub cold_read_limit: ReadLimit,
    pub memory_wait_limit: ReadLimit,
    pub reply_budget: ReplyBudget,
    pub usage: UsageTracker,
    pub background_runtime: Handle,
    pub request_runtime: Handle,
    pub wait_reports: Mutex<WaitReports>,
    locks: Mutex<Locks>,
    /// Locked only while `locks` is held.
    conflict_polls: Mutex<ConflictPolls>,
    /// Raised while `locks` is held, after the rows are in the store and before their locks are released.
    applied_lsn: AtomicU64,
    /// Whether replay has reached the end of the log since the process started.
    pub is_caught_up: AtomicBool,
    /// Lock requests wait until this position is applied.
    pub min_lock_lsn: AtomicU64,
    deferred_requests: Mutex<DeferredRequests>,
}

impl Server {
    /// Must be called on the background runtime.
    #[expect(clippy::too_many_arguments)]
    pub fn new(
        store: Store,
        cold: ColdReader,
        locks: Locks,
        reply_budget: ReplyBudget,
        request_runtime: Handle,
        applied_lsn: Lsn,
        timeline: u64,
        saved_manifest: SavedManifest,
    ) -> Self {
        Self {
            store,
            saved_store: Mutex::default(),
            saved_manifest,
            resident_loader: ResidentLoader::default(),
            timeline,
            oldest_snapshot_lsn: Mutex::default(),
            rewrite_lock: Mutex::default(),
            cold,
            disk_read_limit: ReadLimit::default(),
            cold_read_limit: ReadLimit::default(),
            memory_wait_limit: ReadLimit::default(),
            reply_budget,
            background_runtime: Handle::current(),
            request_runtime,
            usage: UsageTracker::new(),
            wait_reports: Mutex::default(),
            locks: Mutex::new(locks),
            conflict_polls: Mutex::default(),
            applied_lsn: applied_lsn.0.into(),
            is_caught_up: false.into(),
            min_lock_lsn: 0.into(),
            deferred_requests: Mutex::default(),
        }
    }

    pub fn get_applied_lsn(&self) -> Lsn {
        Lsn(self.applied_lsn.load(Ordering::SeqCst))
    }

    /// Returns the applied position, or the one before the first skipped commit.
    pub fn get_complete_lsn(&self) -> Lsn {
        self.store.get_view().get_skipped_lsn().map_or(self.get_applied_lsn(), |lsn| Lsn(lsn.0 - 1))
    }

    /// Returns the highest position that is both applied and in the loaded column files.
    pub fn get_evictable_lsn(&self) -> Lsn {
        self.cold.get_watermark().min(self.get_applied_lsn())
    }

    /// Runs `update` on the lock table, then answers the waiting requests that it ended.
    pub fn update_locks<R>(self: &Arc<Self>, update: impl FnOnce(&mut Locks) -> R) -> R {
        let mut locks = self.locks.lock();
        let result = update(&mut locks);
        let (completions, previous_lsn) = (self.finish_lock_update(&mut locks), self.get_applied_lsn());
        drop(locks);
        completions.into_iter().for_each(|completion| self.complete_lock(completion, previous_lsn));
        result
    }

    fn finish_lock_update(&self, locks: &mut Locks) -> Vec<Completion<Responder<LockReply>>> {
        if locks.has_conflicts() {
            self.conflict_polls.lock().answer_polls(locks);
        }
        locks.take_completions()
    }

    /// Publishes that the store holds the log through `lsn`, together with the lock releases up to there.
    pub fn publish_applied_lsn(self: &Arc<Self>, lsn: Lsn, release_locks: impl FnOnce(&mut Locks)) {
        waterline_types::fail_points::pause_if_enabled("applied_lsn_publication");
        let (completions, previous_lsn) = {
            let mut locks = self.locks.lock();
            let previous_lsn = Lsn(self.applied_lsn.fetch_max(lsn.0, Ordering::SeqCst));
            release_locks(&mut locks);
            (self.finish_lock_update(&mut locks), previous_lsn)
        };
        let requests = self.deferred_requests.lock().take_ready_requests(lsn);
        if !completions.is_empty() || !requests.is_empty() {
            // Replay does not read rows for requests.
            let server = Arc::clone(self);
            self.request_runtime.spawn(async move {
                completions.into_iter().for_each(|completion| server.complete_lock(completion, previous_lsn));
                requests.into_iter().for_each(|request| server.execute_request(request));
            });
        }
    }

    pub fn expire_deferred_requests(&self) {
        let applied_lsn = self.get_applied_lsn();
        let expired = self.deferred_requests.lock().take_expired_requests();
        for (lsn, request) in expired {
            reject_request(request, error!(Unavailable, "the page server has applied LSN {applied_lsn}, not {lsn}"));
        }
    }

    /// Does not block: a request that needs replay, a long scan or the object store is answered later.
    pub fn handle_request(self: &Arc<Self>, request: PageRequest) {
        let mut lsn = get_required_lsn(&request);
        if matches!(request, PageRequest::Lock(..)) {
            lsn = lsn.max(Lsn(self.min_lock_lsn.load(Ordering::Relaxed)));
        }
        if lsn > self.get_applied_lsn() {
            let mut deferred_requests = self.deferred_requests.lock();
            if !self.is_caught_up.load(Ordering::Relaxed) || deferred_requests.is_full() {
                return reject_request(request, error!(Unavailable, "the page server is catching up to LSN {lsn}"));
            }
            if lsn > self.get_applied_lsn() {
                return deferred_requests.insert_request(lsn, request);
            }
        }
        self.execute_request(request);
    }

    fn execute_request(self: &Arc<Self>, mut request: PageRequest) {
        exempt_earlier_release(&mut request);
        match request {
            PageRequest::Read(read, responder) => {
                let reads = read.keys.iter().map(|key| PointRead { table: read.table, key, returns_row: true });
                self.read_rows(self.store.get_view(), reads, read.lsn, responder, |versions| versions);
            }
            PageRequest::GetChanges(request, responder) => self.send_changes(request, responder),
            PageRequest::GetLayerSummary(request, responder) => responder.send(self.summarize_layers(&request)),
            PageRequest::CopyVersions(request, responder) => {
                self.spawn_disk_read(move |server| server.export_versions(&request), |page| responder.send(page));
            }
            PageRequest::Lock(request, responder) => {
                static LOCK_REQUESTS: std::sync::LazyLock<metrics::Counter> =
                    std::sync::LazyLock::new(|| metrics::counter!("waterline_pageserver_lock_requests_total"));
                LOCK_REQUESTS.increment(1);
                let acquire = |locks: &mut Locks| (locks.acquire_locks(request, responder), self.get_applied_lsn());
                if let (Some(completion), previous_lsn) = self.update_locks(acquire) {
                    self.complete_lock(completion, previous_lsn);
                }
            }
            PageRequest::ValidateReads(request, responder) if request.snapshot_lsn == Lsn::MAX => {
                tokio::spawn(Arc::clone(self).wait_for_writers(request, responder));
            }
            PageRequest::ValidateReads(request, responder) => self.validate_reads(request, responder),
            PageRequest::ReserveKeys(request, responder) => {
                responder.send(self.update_locks(|locks| locks.reserve_keys(&request)))
            }
            PageRequest::RecallReservation(request, responder) => {
                self.update_locks(|locks| locks.recall_reservation(request.holder));
                responder.send(Ok(()));
            }
            PageRequest::InstallClaims(request, responder) => {
                self.update_locks(|locks| locks.install_claims(&request));
                responder.send(Ok(()));
            }
            PageRequest::Release(request, responder) => {
                self.update_locks(|locks| locks.release_locks(&request));
                responder.send(Ok(()));
            }
            PageRequest::RecoverLocks(request, responder) => {
                responder.send(Ok(self.update_locks(|locks| locks.recover_locks(&request))));
            }
            PageRequest::EndTransactions(request, responder) => {
                self.update_locks(|locks| request.transactions.iter().for_each(|&id| locks.apply_outcome(id)));
                responder.send(Ok(()));
            }
            PageRequest::PollLockConflicts(request, responder) => self.update_locks(|locks| {
                request
                    .resolutions
                    .iter()
                    .for_each(|(conflict, resolution)| locks.resolve_conflict(*conflict, resolution));
                self.conflict_polls.lock().insert_poll(request.session, responder);
            }),
            PageRequest::ReleaseLockEarly(request, responder) => {
                self.update_locks(|locks| locks.hand_over_row(request));
                responder.send(Ok(()));
            }
            PageRequest::Evict(request, responder) => {
                let server = Arc::clone(self);
                self.background_runtime.spawn(async move { responder.send(server.evict_caches(request.lsn).await) });
            }
            PageRequest::PurgeLayers(request, responder) => {
                let server = Arc::clone(self);
                self.background_runtime.spawn(async move { responder.send(purge_layers(&server, &request).await) });
            }
            PageRequest::GetBusyTables(_, responder) => responder.send(Ok(self.list_busy_tables())),
            PageRequest::GetWaitEdges(GetWaitEdges { session }, responder) => {
                let server = Arc::clone(self);
                let list_edges = async move { responder.send(Ok(server.list_wait_edges(Some(session)).await)) };
                self.background_runtime.spawn(list_edges);
            }
            PageRequest::GetWaitGraph(_, responder) => {
                let server = Arc::clone(self);
                self.background_runtime.spawn(async move { responder.send(Ok(server.build_wait_graph().await)) });
            }
            PageRequest::ReportWaits(request, responder) => {
                responder.send(Ok(self.wait_reports.lock().replace_report(request)));
            }
            PageRequest::LocateVersions(request, responder) => {
                let server = Arc::clone(self);
                self.background_runtime.spawn(async move { responder.send(Ok(server.cold.locate_versions(request))) });
            }
            PageRequest::TraceVersions(request, responder) => {
                responder.send(Ok(trace_versions(&self.store.get_view(), &request)));
            }
        }
    }

    /// Answers a lock request. The position is taken after the grant, so it covers the previous holders' commits.
    ///
    /// A hand-over gets `previous_lsn`, the applied position before the grant. That is below the predecessor's commit, so it covers no
    /// lock-free commit that the row lacks.
    fn complete_lock(self: &Arc<Self>, completion: Completion<Responder<LockReply>>, previous_lsn: Lsn) {
        let Completion { token: responder, request, result } = completion;
        let grant = match result {
            Ok(grant) => grant,
            Err(error) => return responder.send(Err(error)),
        };
        if grant.predecessor.is_some() {
            waterline_types::fail_points::pause_if_enabled("hand_over_reply");
        }
        let (applied_lsn, view) = (self.get_applied_lsn(), self.store.get_view());
        // Replay and eviction may have advanced between the two loads.
        let applied_lsn = applied_lsn.max(view.get_evicted_lsn());
        if grant.contention == Contention::Current {
            let source = if grant.predecessor.is_some() { "hand_over" } else { "release" };
            metrics::counter!("waterline_pageserver_contended_grants_total", "source" => source).increment(1);
        }
        if grant.predecessor.is_some() {
            return responder.send(Ok(grant.into_reply(previous_lsn, Vec::new())));
        }
        let reads = request.targets.iter().map(|target| PointRead {
            table: target.table,
            key: &target.key,
            returns_row: target.returns_row,
        });
        let insert_check = (request.wait == LockWait::NeverAndOnlyIfAbsent)
            .then(|| (Arc::clone(self), request.transaction, request.request_number, grant.arrival_number));
        self.read_rows(view, reads, applied_lsn, responder, move |versions| {
            let has_duplicate = versions.iter().flatten().any(Option::is_some);
            if let Some((server, id, number, arrival_number)) = insert_check.filter(|_| has_duplicate) {
                server.update_locks(|locks| locks.release_insert_check(id, number, arrival_number));
            }
            match versions {
                // Eviction has passed `applied_lsn` while the read waited for memory. A retry gets a later position.
                Err(error) if error.kind == ErrorKind::BelowHorizon => Err(error!(Unavailable, "{error}")),
                versions => versions.map(|versions| grant.into_reply(applied_lsn, versions)),
            }
        });
    }

    fn validate_reads(self: &Arc<Self>, request: ValidateReads, responder: Responder<ReadValidation>) {
        let epochs = self.update_locks(|locks| locks.lock_read_ranges(&request));
        let view = self.store.get_view();
        tokio::task::spawn_blocking(move || {
            responder.send(epochs.and_then(|epochs| {
                let mut is_below_horizon = false;
                for ranges in request.ranges.chunk_by(|left, right| left.0 == right.0) {
                    is_below_horizon |= request.snapshot_lsn < view.get_min_base_lsn(ranges[0].0, &request.shards)?;
                }
                if !is_below_horizon {
                    check_ranges_unchanged(&view, &request)?;
                }
                Ok(ReadValidation { epochs, is_below_horizon })
            }));
        });
    }

    /// Table locks are rare and long, so they poll instead of joining the queues of the row locks.
    async fn wait_for_writers(self: Arc<Self>, request: ValidateReads, responder: Responder<ReadValidation>) {
        while !responder.is_disconnected() {
            if let Some(result) = self.update_locks(|locks| locks.poll_writer_exclusion(&request)).transpose() {
                return responder.send(result.map(|epochs| ReadValidation { epochs, is_below_horizon: false }));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn wait_until_evictable(&self, lsn: Lsn) -> Result<()> {
        let wait = async {
            while self.get_evictable_lsn() < lsn {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(EVICT_WAIT_TIMEOUT, wait).await.map_err(|_| {
            error!(
                Unavailable,
                "cannot evict through LSN {lsn}: only LSN {} is tiered and applied",
                self.get_evictable_lsn()
            )
        })
    }

    async fn evict_caches(&self, lsn: Lsn) -> Result<()> {
        self.wait_until_evictable(lsn).await?;
        self.cold.prefetch_greatest_keys(lsn).await;
        tokio::task::block_in_place(|| self.store.evict_through(lsn));
        self.cold.column_store.drop_caches();
        self.usage.clear_usage();
        // Loads the catalog again, which continues after the timeout.
        let _ = tokio::time::timeout(RELOAD_TIMEOUT, self.resident_loader.request_catalog_load()).await;
        Ok(())
    }
}

/// Makes a request whose `min_lsn` need not cover its layout pass the lock table's comparison with the shards' epochs.
/// Must run after that position has been applied.
fn exempt_earlier_release(request: &mut PageRequest) {
    let (min_lsn, connection_version) = match request {
        PageRequest::Lock(request, responder) => (&mut request.min_lsn, responder.get_connection_version()),
        PageRequest::ValidateReads(request, responder) => (&mut request.min_lsn, responder.get_connection_version()),
        _ => return,
    };
    if connection_version < ROUTED_LSN_VERSION {
        *min_lsn = Lsn::MAX;
    }
}

/// Returns the position that must be applied before `request` runs. A session is unknown until its record is applied.
pub fn get_required_lsn(request: &PageRequest) -> Lsn {
    match request {
        PageRequest::Read(read, _) => read.lsn,
        PageRequest::GetChanges(request, _) => request.lsn,
        PageRequest::TraceVersions(request, _) => request.lsn,
        PageRequest::GetLayerSummary(request, _) => request.lsn,
        PageRequest::CopyVersions(request, _) => request.min_applied_lsn,
        PageRequest::Lock(request, _) => request.min_lsn.max(Lsn(request.transaction.session.0)),
        PageRequest::ValidateReads(request, _) if request.snapshot_lsn == Lsn::MAX => {
            Lsn(request.transaction.session.0)
        }
        PageRequest::ValidateReads(request, _) => {
            request.snapshot_lsn.max(request.min_lsn).max(Lsn(request.transaction.session.0))
        }
        PageRequest::ReserveKeys(request, _) => Lsn(request.transaction.session.0),
        PageRequest::Release(request, _) => Lsn(request.transaction.session.0),
        PageRequest::RecoverLocks(request, _) => {
            request.changes.iter().map(|change| Lsn(change.epoch.0)).max().unwrap_or_default()
        }
        PageRequest::EndTransactions(request, _) => request.min_lsn,
        _ => Lsn::ZERO,
    }
}

pub fn reject_request(request: PageRequest, error: Error) {
    match request {
        PageRequest::Read(_, responder) => responder.send(Err(error)),
        PageRequest::GetChanges(_, responder) => responder.send(Err(error)),
        PageRequest::Lock(_, responder) => responder.send(Err(error)),
        PageRequest::ValidateReads(_, responder) => responder.send(Err(error)),
        PageRequest::ReserveKeys(_, responder) => responder.send(Err(error)),
        PageRequest::RecoverLocks(_, responder) => responder.send(Err(error)),
        PageRequest::Release(_, responder)
        | PageRequest::EndTransactions(_, responder)
        | PageRequest::RecallReservation(_, responder)
        | PageRequest::InstallClaims(_, responder)
        | PageRequest::ReleaseLockEarly(_, responder)
        | PageRequest::PurgeLayers(_, responder)
        | PageRequest::Evict(_, responder) => responder.send(Err(error)),
        PageRequest::GetWaitEdges(_, responder) | PageRequest::ReportWaits(_, responder) => responder.send(Err(error)),
        PageRequest::GetWaitGraph(_, responder) => responder.send(Err(error)),
        PageRequest::PollLockConflicts(_, responder) => responder.send(Err(error)),
        PageRequest::TraceVersions(_, responder) => responder.send(Err(error)),
        PageRequest::GetLayerSummary(_, responder) => responder.send(Err(error)),
        PageRequest::CopyVersions(_, responder) => responder.send(Err(error)),
        PageRequest::GetBusyTables(_, responder) => responder.send(Err(error)),
        PageRequest::LocateVersions(_, responder) => responder.send(Err(error)),
    }
}
