//! The object store that folds and compactions read and write.

use std::sync::Arc;

use object_store::ObjectStore;
use object_store::memory::InMemory;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::{
    DeleteFile, FileId, FileInfo, FileReader, PositionDelete, RowLocator, View, get_root_uri, open_object_store,
    write_delete_file,
};
use waterline_protocol::config::ObjectStoreConfig;
use waterline_types::{Result, TableId};

use crate::fold::LocationHints;

#[derive(Clone)]
pub struct TargetStore {
    /// Where new files go.
    pub store: Arc<dyn ObjectStore>,
    pub manifests: Arc<ManifestReader>,
    pub files: FileReader,
    /// Unless it is replaced, it has the memory of `files` again, and no disk.
    pub locator: RowLocator,
    root_uri: String,
    /// Without them a fold searches the files for every replaced row that `locator` does not find.
    pub(crate) location_hints: Option<Arc<LocationHints>>,
}

impl TargetStore {
    pub fn new(store: Arc<dyn ObjectStore>, root_uri: String, cache_bytes: u64) -> Self {
        let manifests = Arc::new(ManifestReader::new(store.clone()));
        let files = FileReader::for_jobs(store.clone(), cache_bytes);
        Self { store, manifests, files, locator: RowLocator::new(cache_bytes), root_uri, location_hints: None }
    }

    pub fn open(config: &ObjectStoreConfig, cache_bytes: u64) -> Result<Self> {
        let store = open_object_store(config)?;
        let manifests = Arc::new(ManifestReader::new(store.clone()));
        Ok(Self {
            store,
            manifests,
            files: FileReader::open_for_jobs(config, cache_bytes)?,
            locator: RowLocator::new(cache_bytes),
            root_uri: get_root_uri(config),
            location_hints: None,
        })
    }

    pub(crate) fn with_location_hints(self, hints: LocationHints) -> Self {
        Self { location_hints: Some(Arc::new(hints)), ..self }
    }

    /// Returns a target whose new files stay in memory until [`pack_files`](Self::pack_files).
    pub fn create_staging(&self) -> Self {
        Self { store: Arc::new(InMemory::new()), ..self.clone() }
    }

    /// `self` must be from [`create_staging`](Self::create_staging), and `files` must have been written to it.
    pub async fn pack_files(&self, files: Vec<&mut FileInfo>) -> Result<()> {
        crate::packing::pack_files(&*self.store, self.files.get_object_store(), files).await
    }

    /// Returns the view at the manifest's watermark.
    pub fn open_view(&self, manifest: &Arc<Manifest>) -> View {
        View::new(self.files.clone(), manifest.clone(), manifest.watermark)
    }

    /// Evicts the cache entries of files that have been replaced.
    pub fn sweep_caches(&self) {
        self.files.sweep_caches(&self.manifests.get_cached_latest());
    }

    /// Writes `deletes`, which are sorted, to one file. Returns `None` if there are none.
    pub async fn write_deletes(&self, table: TableId, deletes: &[PositionDelete]) -> Result<Option<Arc<DeleteFile>>> {
        let file = write_delete_file(self.store.clone(), &self.root_uri, table, FileId::generate(), deletes).await?;
        Ok(file.map(Arc::new))
    }
}
