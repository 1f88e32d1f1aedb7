//! Follows the manifest chain in the object store.
//!
//! Garbage collection deletes only deltas below a checkpoint, and never the newest delta. So the highest listed
//! number is the head of the chain, even if a paused writer has recreated a collected number.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use object_store::ObjectStore;
use parking_lot::Mutex;
use waterline_protocol::log_client::LogIdentity;
use waterline_types::{ClusterIdentity, Error, ErrorKind, Lsn, Result, error};

use super::format::{CheckpointName, get_delta_path, list_checkpoints, list_deltas, read_object};
use super::ownership::{build_missing_error, check_ownership};
use super::{Delta, Manifest};

/// The number of newest versions that stay in memory.
const RECENT_VERSION_COUNT: usize = 32;
/// The number of older versions that stay in memory after they were asked for.
const HISTORICAL_VERSION_COUNT: usize = 8;
const CONCURRENT_READ_COUNT: usize = 32;

#[derive(Default)]
struct Versions {
    recent: BTreeMap<u64, Arc<Manifest>>,
    historical: std::collections::VecDeque<Arc<Manifest>>,
}

/// Loads manifests and keeps some in memory. One reader serves a whole process.
///
/// `SnapshotTooOld` means that the manifest was collected. A manifest in memory may outlive its files; only a lease
/// at or below its watermark keeps them.
pub struct ManifestReader {
    store: Arc<dyn ObjectStore>,
    versions: Mutex<Versions>,
    /// Held while the head advances, so that concurrent callers fetch each delta once.
    advance_lock: tokio::sync::Mutex<()>,
    log: OnceLock<LogIdentity>,
}

impl ManifestReader {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, versions: Mutex::default(), advance_lock: tokio::sync::Mutex::new(()), log: OnceLock::new() }
    }

    /// From now on a bucket of another cluster, or one that is behind `log`, gives errors. A node calls this before its
    /// first load.
    pub fn bind_to_log(&self, log: &LogIdentity) {
        self.log.get_or_init(|| log.clone());
    }

    pub fn get_cluster(&self) -> Option<&ClusterIdentity> {
        self.log.get().map(|log| &log.cluster)
    }

    /// Returns the newest manifest in memory, which is manifest 0 before the first load.
    pub fn get_cached_latest(&self) -> Arc<Manifest> {
        self.versions.lock().recent.values().next_back().cloned().unwrap_or_default()
    }

    /// Adds a committed manifest to those in memory.
    pub fn insert_version(&self, manifest: Arc<Manifest>) {
        crate::clock::observe_unix_ms(manifest.unix_ms);
        let recent = &mut self.versions.lock().recent;
        recent.insert(manifest.number, manifest);
        if recent.len() > RECENT_VERSION_COUNT {
            recent.pop_first();
        }
    }

    /// Returns a manifest at least as new as any that was committed before the call.
    pub async fn load_latest(&self) -> Result<Arc<Manifest>> {
        let (store, cached_number) = (&*self.store, self.get_cached_latest().number);
        let find_checkpoint =
            async || Ok::<_, Error>(list_checkpoints(store).await?.pop().map_or(0, |name| name.number));
        let known_number = if cached_number == 0 { find_checkpoint().await? } else { cached_number };
        let numbers = list_deltas(store, known_number.saturating_sub(1)).await?;
        // A delta is collected only below a checkpoint.
        if cached_number > 0 && numbers.first() != Some(&cached_number) && find_checkpoint().await? < cached_number {
            return Err(build_missing_error(cached_number));
        }
        let head_number = numbers.last().copied().unwrap_or(known_number);
        let logged_number = self.log.get().map_or(0, |log| log.watermark.manifest_number);
        if head_number < logged_number {
            // Another cluster's id is the better explanation.
            self.load_head(head_number).await?;
            return Err(build_missing_error(logged_number));
        }
        self.load_at_least(head_number).await
    }

    /// Returns manifest `number`, which must have been committed, or a newer one.
    pub async fn load_at_least(&self, number: u64) -> Result<Arc<Manifest>> {
        let get_cached = || Some(self.get_cached_latest()).filter(|latest| latest.number >= number);
        if let Some(manifest) = get_cached() {
            return Ok(manifest);
        }
        let _guard = self.advance_lock.lock().await;
        if let Some(manifest) = get_cached() {
            return Ok(manifest);
        }
        let manifest = self.load_head(number).await?;
        self.insert_version(manifest.clone());
        Ok(manifest)
    }

    /// Returns manifest `number` or a newer one, if it belongs to the log.
    async fn load_head(&self, number: u64) -> Result<Arc<Manifest>> {
        let manifest = self.replay_to_head(number).await?;
        self.log.get().map_or(Ok(()), |log| check_ownership(&manifest, log)).map(|()| manifest)
    }

    /// Keeps the predecessors of the result in memory, unless another cluster may have written them.
    async fn replay_to_head(&self, number: u64) -> Result<Arc<Manifest>> {
        let visit = |manifest: Arc<Manifest>| {
            let is_own = |log: &LogIdentity| {
                manifest.cluster.as_ref() == Some(&log.cluster) && number >= log.watermark.manifest_number
            };
            if self.log.get().is_none_or(is_own) {
                self.insert_version(manifest);
            }
        };
        let base = self.get_cached_latest();
        if number.saturating_sub(base.number) <= CONCURRENT_READ_COUNT as u64 {
            match self.replay_deltas(base, number, |_| false, visit).await {
                // The deltas after `base` were collected, or no longer link to it.
                Err(error) if is_unreadable(&error) => {}
                result => return result,
            }
        }
        let result = self.load_with_checkpoints(|checkpoints| async move {
            let base = self.choose_base(Arc::default(), &checkpoints).await?;
            self.replay_deltas(base, number, |_| false, visit).await
        });
        match result.await {
            Err(error) if error.kind == ErrorKind::SnapshotTooOld => Err(self.explain_missing_delta(number).await),
            result => result,
        }
    }

    /// The deltas below a checkpoint are collected, so an unreadable checkpoint first shows as a missing delta.
    async fn explain_missing_delta(&self, number: u64) -> Error {
        if let Ok(Some(&name)) = list_checkpoints(&*self.store).await.as_deref().map(<[_]>::last)
            && let Err(error) = self.read_checkpoint(name).await
            && error.kind == ErrorKind::Corrupt
        {
            return error!(Corrupt, "{}, and the deltas that it replaces are not retained", error.message);
        }
        error!(Corrupt, "a delta at or below manifest {number} is missing from the object store")
    }

    /// Returns the first manifest that covers `lsn`, or the latest manifest if `lsn` is at or above its watermark.
    pub async fn load_for_lsn(&self, lsn: Lsn) -> Result<Arc<Manifest>> {
        let mut latest = self.get_cached_latest();
        if latest.watermark < lsn {
            latest = self.load_latest().await?;
        }
        if latest.watermark <= lsn {
            return Ok(latest);
        }
        // A pin keeps only the first manifest that covers its position, not the compactions at the same watermark.
        if let Some(manifest) = self.find_cached(|manifest| manifest.covers_lsn(lsn) && manifest.min_readable_lsn < lsn)
        {
            return Ok(manifest);
        }
        Ok(self.insert_historical(self.load_first_for_lsn(lsn).await?))
    }

    /// Returns the first manifest whose watermark reaches `lsn`, which is at most the cached latest watermark.
    pub async fn load_first_for_lsn(&self, lsn: Lsn) -> Result<Arc<Manifest>> {
        self.load_with_checkpoints(|checkpoints| self.search_checkpoints(checkpoints, lsn)).await
    }

    async fn search_checkpoints(&self, checkpoints: Vec<CheckpointName>, lsn: Lsn) -> Result<Arc<Manifest>> {
        let latest = self.get_cached_latest();
        let lower_count = checkpoints.partition_point(|checkpoint| checkpoint.watermark < lsn);
        // The oldest checkpoint has no predecessor once garbage was collected, but may be the fold that holds `lsn`.
        if lower_count == 0
            && let Some(&name) = checkpoints.first()
            && let Ok(oldest) = self.read_checkpoint(name).await
            && oldest.min_readable_lsn < lsn
        {
            return Ok(oldest);
        }
        let cached_base = self.find_cached(|manifest| manifest.watermark < lsn).unwrap_or_default();
        let base = self.choose_base(cached_base, &checkpoints[..lower_count]).await?;
        let last_number = checkpoints.get(lower_count).map_or(latest.number, |checkpoint| checkpoint.number);
        let replay = async {
            let manifest = self.replay_deltas(base, last_number, |manifest| manifest.watermark >= lsn, drop).await?;
            // A paused writer can recreate a collected number, but no successor links to its delta.
            if manifest.id != latest.id && manifest.number > 0 {
                self.replay_deltas(manifest.clone(), manifest.number + 1, |_| false, drop).await?;
            }
            Ok(manifest)
        };
        let manifest = match replay.await {
            Err(error) if is_unreadable(&error) && lower_count < checkpoints.len() => {
                let checkpoint = self.read_checkpoint(checkpoints[lower_count]).await?;
                if error.kind == ErrorKind::Corrupt && !checkpoint.covers_lsn(lsn) {
                    return Err(error);
                }
                checkpoint
            }
            result => result?,
        };
        if !manifest.covers_lsn(lsn) {
            return Err(error!(SnapshotTooOld, "snapshot too old: the manifest for LSN {lsn} is no longer retained"));
        }
        Ok(manifest)
    }

    /// Returns the newest manifest in memory that satisfies `predicate`.
    fn find_cached(&self, predicate: impl Fn(&Manifest) -> bool) -> Option<Arc<Manifest>> {
        let versions = self.versions.lock();
        let candidates = versions.recent.values().chain(&versions.historical).filter(|manifest| predicate(manifest));
        candidates.max_by_key(|manifest| manifest.number).cloned()
    }

    fn insert_historical(&self, manifest: Arc<Manifest>) -> Arc<Manifest> {
        let historical = &mut self.versions.lock().historical;
        historical.push_front(manifest.clone());
        historical.truncate(HISTORICAL_VERSION_COUNT);
        manifest
    }

    /// Calls `load` with the stored checkpoints. A collection can delete the path that `load` chose even though the
    /// target is retained, so a missing object is final only if the checkpoints have not changed since.
    async fn load_with_checkpoints<F: Future<Output = Result<Arc<Manifest>>>>(
        &self,
        load: impl Fn(Vec<CheckpointName>) -> F,
    ) -> Result<Arc<Manifest>> {
        let mut checkpoints = list_checkpoints(&*self.store).await?;
        loop {
            let error = match load(checkpoints.clone()).await {
                Err(error) if error.kind == ErrorKind::SnapshotTooOld => error,
                result => return result,
            };
            let previous_checkpoints = std::mem::replace(&mut checkpoints, list_checkpoints(&*self.store).await?);
            if checkpoints.iter().all(|name| previous_checkpoints.contains(name)) {
                return Err(error);
            }
        }
    }

    /// Returns the newest of `cached_base` and the readable `checkpoints`.
    async fn choose_base(&self, cached_base: Arc<Manifest>, checkpoints: &[CheckpointName]) -> Result<Arc<Manifest>> {
        for &name in checkpoints.iter().rev().take_while(|name| name.number > cached_base.number) {
            match self.read_checkpoint(name).await {
                Err(error) if is_unreadable(&error) => {
                    tracing::warn!(%error, "skipping a manifest checkpoint");
                }
                result => return result,
            }
        }
        Ok(cached_base)
    }

    pub async fn read_checkpoint(&self, name: CheckpointName) -> Result<Arc<Manifest>> {
        let manifest = read_object(&*self.store, &name.to_path()).await?;
        manifest.ok_or_else(|| error!(SnapshotTooOld, "snapshot too old: checkpoint {} was collected", name.number))
    }

    /// Streams the deltas with the given numbers, in order.
    pub fn read_deltas(
        &self,
        numbers: impl Iterator<Item = u64> + Send + 'static,
    ) -> futures::stream::BoxStream<'static, Result<Delta>> {
        let store = self.store.clone();
        let reads = futures::stream::iter(numbers).map(move |number| {
            let store = store.clone();
            async move {
                let delta = read_object(&*store, &get_delta_path(number)).await?;
                delta.ok_or_else(|| error!(SnapshotTooOld, "snapshot too old: manifest {number} is not retained"))
            }
        });
        reads.buffered(CONCURRENT_READ_COUNT).boxed()
    }

    /// Calls `visit` with each manifest once its successor has linked to it.
    async fn replay_deltas(
        &self,
        mut manifest: Arc<Manifest>,
        last_number: u64,
        is_target: impl Fn(&Manifest) -> bool,
        visit: impl Fn(Arc<Manifest>),
    ) -> Result<Arc<Manifest>> {
        let mut deltas = self.read_deltas(manifest.number + 1..=last_number);
        while !is_target(&manifest)
            && let Some(delta) = deltas.next().await
        {
            let next = Arc::new(manifest.apply_delta(&delta?)?);
            visit(std::mem::replace(&mut manifest, next));
        }
        Ok(manifest)
    }
}

fn is_unreadable(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::SnapshotTooOld | ErrorKind::Corrupt)
}
