//! A local copy of the newest manifest, from which the next process starts while the object store is down.
//!
//! It is not synced. A process that finds it damaged, or unlike the manifest of its saved layers, waits for the store.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::format::{decode_object, encode_object};
use waterline_protocol::NodeConfig;
use waterline_protocol::log_client::LogIdentity;
use waterline_types::Result;

const FILE_NAME: &str = "manifest";

pub struct SavedManifest {
    path: PathBuf,
    /// The manifest that this process has last tried to write.
    number: Mutex<u64>,
}

impl SavedManifest {
    pub fn new(node: &NodeConfig) -> Self {
        Self { path: node.data_directory.join(FILE_NAME), number: Mutex::default() }
    }

    /// Returns the copy if it is of the history of `log`, and that has announced it.
    pub fn load_manifest(&self, log: &LogIdentity) -> Option<Arc<Manifest>> {
        let manifest: Arc<Manifest> = decode_object(&FILE_NAME.into(), &fs::read(&self.path).ok()?).ok()?;
        let is_announced = manifest.watermark <= log.watermark.lsn;
        (manifest.cluster.as_ref() == Some(&log.cluster) && is_announced).then_some(manifest)
    }

    /// Replaces an older copy, or deletes it if that fails, since its key bounds may be purged data. Returns whether
    /// `manifest` was newer.
    pub fn save_manifest(&self, manifest: &Manifest) -> bool {
        let mut number = self.number.lock();
        if manifest.number <= *number {
            return false;
        }
        *number = manifest.number;
        let temporary_path = self.path.with_extension("new");
        let write_file = || -> Result<()> {
            fs::write(&temporary_path, encode_object(manifest, manifest.control.version)?)?;
            Ok(fs::rename(&temporary_path, &self.path)?)
        };
        if let Err(error) = write_file() {
            tracing::debug!(%error, "cannot write {}", self.path.display());
            drop([&temporary_path, &self.path].map(fs::remove_file));
        }
        true
    }
}
