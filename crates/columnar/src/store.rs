//! The entry point for readers: the manifest chain together with the caches of column files.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use tokio::runtime::Handle;
use waterline_protocol::config::ObjectStoreConfig;
use waterline_protocol::log_client::LogIdentity;
use waterline_types::{Lsn, Result, error};

use crate::bucket::{SCAN_LIMITS, open_with_limits};
use crate::manifest::{Manifest, ManifestReader};
use crate::read::disk_cache::DiskCache;
use crate::{FileReader, OutageLimit, View};

const DISK_SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// One serves a whole process. Clones share the manifests and caches.
#[derive(Clone)]
pub struct ColumnStore {
    manifests: Arc<ManifestReader>,
    reader: FileReader,
    outage_limit: Arc<OutageLimit>,
}

impl ColumnStore {
    /// Does no I/O: the store starts at the empty manifest. `cache_bytes` bounds the caches of column files.
    pub fn new(store: Arc<dyn ObjectStore>, cache_bytes: u64) -> Self {
        Self {
            manifests: Arc::new(ManifestReader::new(store.clone())),
            reader: FileReader::new(store, cache_bytes),
            outage_limit: Arc::default(),
        }
    }

    /// For analytical scans. Their fetches run on `fetch_runtime`, and are retried for longer than a transaction's.
    pub fn open_for_scans(config: &ObjectStoreConfig, cache_bytes: u64, fetch_runtime: Handle) -> Result<Self> {
        let store = open_with_limits(config, SCAN_LIMITS)?;
        let manifests = Arc::new(ManifestReader::new(store.clone()));
        Ok(Self {
            manifests,
            reader: FileReader::for_scans(store, cache_bytes, fetch_runtime),
            outage_limit: Arc::default(),
        })
    }

    /// Like [`new`](Self::new), with a second cache of `disk_bytes` in `directory` for what look-ups fetch.
    pub fn with_disk_cache(
        store: Arc<dyn ObjectStore>,
        cache_bytes: u64,
        directory: PathBuf,
        disk_bytes: u64,
    ) -> Result<Self> {
        Self::new(store, cache_bytes).attach_disk_cache(directory, disk_bytes)
    }

    /// Adds a second cache of `disk_bytes` in `directory`. `self` must have no clones.
    pub fn attach_disk_cache(self, directory: PathBuf, disk_bytes: u64) -> Result<Self> {
        let cache = DiskCache::open(directory.clone(), disk_bytes);
        let cache = Arc::new(cache.map_err(|cause| error!(Io, "cannot open {}: {cause}", directory.display()))?);
        let weak_manifests = Arc::downgrade(&self.manifests);
        let swept_cache = cache.clone();
        tokio::spawn(async move {
            while let Some(manifest) = weak_manifests.upgrade().map(|manifests| manifests.get_cached_latest()) {
                let cache = swept_cache.clone();
                if manifest.number > 0 {
                    drop(tokio::task::spawn_blocking(move || cache.sweep_files(&manifest)).await);
                }
                tokio::time::sleep(DISK_SWEEP_INTERVAL).await;
            }
        });
        Ok(Self { reader: self.reader.attach_disk_cache(cache), ..self })
    }

    /// See [`ManifestReader::bind_to_log`].
    pub fn bind_to_log(&self, log: &LogIdentity) {
        self.manifests.bind_to_log(log);
    }

    pub fn get_outage_limit(&self) -> &OutageLimit {
        &self.outage_limit
    }

    pub fn get_disk_cache_bytes(&self) -> u64 {
        self.reader.get_disk_cache().map_or(0, |cache| cache.get_used_bytes())
    }

    /// Removes from the disk cache the replaced files and those of dropped tables. Blocks on the disk.
    pub fn sweep_disk_cache(&self) {
        self.reader.get_disk_cache().inspect(|cache| cache.sweep_files(&self.manifests.get_cached_latest()));
    }

    pub fn get_manifest_reader(&self) -> &ManifestReader {
        &self.manifests
    }

    pub fn get_reader(&self) -> &FileReader {
        &self.reader
    }

    /// Returns the newest manifest in memory, or `None` if none was loaded yet.
    pub fn get_manifest(&self) -> Option<Arc<Manifest>> {
        Some(self.manifests.get_cached_latest()).filter(|manifest| manifest.number > 0)
    }

    /// Returns the watermark of the newest manifest in memory.
    pub fn get_watermark(&self) -> Lsn {
        self.manifests.get_cached_latest().watermark
    }

    /// Loads the newest manifest. It costs a LIST request; [`advance_to_number`](Self::advance_to_number) does not.
    pub async fn refresh(&self) -> Result<Arc<Manifest>> {
        self.manifests.load_latest().await
    }

    /// Starts from a committed manifest of this cluster, without I/O.
    pub fn insert_manifest(&self, manifest: Arc<Manifest>) {
        self.manifests.insert_version(manifest);
    }

    /// Loads at least manifest `number`, which a watermark record names.
    pub async fn advance_to_number(&self, number: u64) -> Result<Arc<Manifest>> {
        // The caller reads the current manifest's files until it has switched to the new one.
        self.reader.sweep_caches(&self.manifests.get_cached_latest());
        self.manifests.load_at_least(number).await
    }

    /// Loads a manifest whose watermark reaches `watermark`, unless one is in memory.
    pub async fn advance_to(&self, watermark: Lsn) -> Result<()> {
        if self.get_watermark() < watermark && self.refresh().await?.watermark < watermark {
            return Err(error!(Unavailable, "the object store has no manifest with watermark {watermark} yet"));
        }
        Ok(())
    }

    /// Refreshes every `interval` in a background task, until the store and its clones are dropped.
    pub fn spawn_follower(&self, interval: Duration) {
        let (weak_manifests, reader) = (Arc::downgrade(&self.manifests), self.reader.clone());
        tokio::spawn(async move {
            let mut was_failing = false;
            while let Some(manifests) = weak_manifests.upgrade() {
                let failure = manifests.load_latest().await.inspect(|manifest| reader.sweep_caches(manifest)).err();
                if let (Some(error), false) = (&failure, was_failing) {
                    tracing::warn!(%error, "cannot follow the manifest");
                }
                was_failing = failure.is_some();
                drop(manifests);
                tokio::time::sleep(interval).await;
            }
        });
    }

    /// Preloads the block indexes of the tables that often need them, until the store and its clones are dropped.
    pub fn spawn_preloader(&self) {
        let (weak_manifests, reader, mut tables) = (Arc::downgrade(&self.manifests), self.reader.clone(), Vec::new());
        tokio::spawn(async move {
            let select_tables = || {
                let manifest = weak_manifests.upgrade()?.get_cached_latest();
                reader.update_demanded_tables(&manifest, &mut tables);
                Some((manifest, tables.clone()))
            };
            reader.run_preloader(select_tables).await;
        });
    }

    /// Returns the state at `lsn`, or at the newest watermark in memory if that is lower. Only a position below that
    /// watermark can need I/O. Fails with `SnapshotTooOld` if the manifest that covers `lsn` was collected.
    pub async fn view_at(&self, lsn: Lsn) -> Result<View> {
        let mut manifest = self.manifests.get_cached_latest();
        if lsn < manifest.min_readable_lsn {
            manifest = self.manifests.load_for_lsn(lsn).await?;
        }
        Ok(View::new(self.reader.clone(), manifest, lsn))
    }

    /// Drops every cached page. Indexes and key filters stay, so that inserts still need no request.
    pub fn drop_caches(&self) {
        self.reader.drop_pages();
    }
}
