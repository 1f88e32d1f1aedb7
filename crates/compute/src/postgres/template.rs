//! A cache of data directories as `initdb` and the bootstrap script leave them.
//!
//! A template holds nothing of a node or a cluster, and is never changed. Its name is a hash of everything that it was
//! built from, and it gets that name only once it is complete. So a copy of it equals a newly built directory.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};

use super::Installation;
use super::account::Account;

/// Names the cache, which saves a compute node a second or two at each start. It is off by default, since nothing
/// deletes the templates of earlier builds. Set it where clusters start often, as the tests do
/// (`journal/decisions/ci-duration.md`).
const DIRECTORY_VARIABLE: &str = "WATERLINE_TEMPLATE_CACHE";

pub struct Template {
    cache_directory: PathBuf,
    path: PathBuf,
}

impl Template {
    /// Returns `None` if there is no cache. The template need not exist.
    pub fn select(installation: &Installation) -> Result<Option<Self>> {
        let Some(cache_directory) = std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else { return Ok(None) };
        ensure!(
            cache_directory.is_absolute() && cache_directory.is_dir(),
            "{DIRECTORY_VARIABLE} is {cache_directory:?}, which is not the absolute path of a directory"
        );
        let mut hasher = Sha256::new();
        // This executable has the scripts and the options of `initdb`.
        for path in
            [Path::new("/proc/self/exe"), &installation.get_program("postgres"), &installation.extension_library]
        {
            let file = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
            hasher.update(format!("{:?}", (file.dev(), file.ino(), file.size(), file.mtime(), file.mtime_nsec())));
        }
        let name: String = hasher.finalize().iter().map(|byte| format!("{byte:02x}")).collect();
        Ok(Some(Self { path: cache_directory.join(name), cache_directory }))
    }

    pub fn exists(&self) -> bool {
        self.path.exists()
    }

    /// Fills the empty `data_directory` with files that `owner` owns.
    pub fn copy_to(&self, data_directory: &Path, owner: &Account) -> Result<()> {
        copy_entries(&self.path, data_directory, &|path| owner.take_ownership(path))
            .with_context(|| format!("cannot copy {}", self.path.display()))
    }

    pub fn store(&self, data_directory: &Path) -> Result<()> {
        let store_copy = || -> Result<()> {
            let staging_directory = tempfile::tempdir_in(&self.cache_directory)?;
            // The name must not survive a power loss without the files.
            let sync_path = |path: &Path| Ok(File::open(path)?.sync_all()?);
            copy_entries(data_directory, staging_directory.path(), &sync_path)?;
            sync_path(staging_directory.path())?;
            // Another node may have stored the same template meanwhile.
            Ok(fs::rename(staging_directory.path(), &self.path)
                .or_else(|error| self.exists().then_some(()).ok_or(error))?)
        };
        store_copy().with_context(|| format!("cannot create {}", self.path.display()))
    }
}

/// Calls `finish_entry` for each new file, and for each new directory after its entries.
fn copy_entries(
    source_directory: &Path,
    destination_directory: &Path,
    finish_entry: &dyn Fn(&Path) -> Result<()>,
) -> Result<()> {
    for entry in fs::read_dir(source_directory)? {
        let entry = entry?;
        let destination = destination_directory.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&destination)?;
            copy_entries(&entry.path(), &destination, finish_entry)?;
        } else {
            fs::copy(entry.path(), &destination)?;
        }
        finish_entry(&destination)?;
    }
    Ok(())
}
