//! The object store that folds and compactions read and write.

use std::sync::Arc;

use object_store::ObjectStore;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::{
    DeleteFile, FileId, FileReader, PositionDelete, View, get_root_uri, open_object_store, write_delete_file,
};
use waterline_protocol::config::ObjectStoreConfig;
use waterline_types::{Result, TableId};

pub struct TargetStore {
    pub store: Arc<dyn ObjectStore>,
    pub manifests: ManifestReader,
    /// Its cache holds the key pages of recent files, so locating a recently written row needs no request.
    pub files: FileReader,
    root_uri: String,
}

impl TargetStore {
    pub fn new(store: Arc<dyn ObjectStore>, root_uri: String, cache_bytes: u64) -> Self {
        let (manifests, files) = (ManifestReader::new(store.clone()), FileReader::new(store.clone(), cache_bytes));
        Self { store, manifests, files, root_uri }
    }

    pub fn open(config: &ObjectStoreConfig, cache_bytes: u64) -> Result<Self> {
        Ok(Self::new(open_object_store(config)?, get_root_uri(config), cache_bytes))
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
