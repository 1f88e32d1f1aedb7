//! Copies between two prefixes of one bucket with `CopyObject`, so that the bytes stay inside the store.

use std::sync::Arc;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use waterline_protocol::config::ObjectStoreConfig;
use waterline_types::Result;

use super::{convert_store_error, find_parent_config, open_object_store, parse_prefix};

pub struct ServerCopier {
    bucket: Arc<dyn ObjectStore>,
    source_prefix: Path,
    target_prefix: Path,
}

impl ServerCopier {
    /// S3's limit for `CopyObject`.
    pub const MAX_OBJECT_BYTES: u64 = 5 << 30;

    /// Returns `None` unless both configurations name one bucket and one access key, which can then read the source.
    pub fn open(source: &ObjectStoreConfig, target: &ObjectStoreConfig) -> Result<Option<Self>> {
        let [source_location, target_location] = [source, target].map(|config| {
            (&config.endpoint, &config.bucket, config.read_write.get_key().map(|key| &key.access_key_id))
        });
        // Most files of a branch are under another prefix.
        if source_location != target_location || find_parent_config(source).is_some() {
            return Ok(None);
        }
        let bucket = open_object_store(&ObjectStoreConfig { prefix: String::new(), ..target.clone() })?;
        Ok(Some(Self { bucket, source_prefix: parse_prefix(source)?, target_prefix: parse_prefix(target)? }))
    }

    /// `path` is relative to both prefixes.
    pub async fn copy_object(&self, path: &Path) -> Result<()> {
        let [source, target] = [&self.source_prefix, &self.target_prefix]
            .map(|prefix| Path::from_iter(prefix.parts().chain(path.parts())));
        let result = self.bucket.copy(&source, &target).await;
        result.map_err(|cause| convert_store_error(format_args!("copying {path}"), &cause))
    }
}
