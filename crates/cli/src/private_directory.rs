//! Directories that hold rows or password verifiers.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};

/// Creates the directory if necessary, and closes it to other users. One that another user owns, such as a mounted
/// volume, keeps the mode that its owner chose.
pub fn create_private_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    if path.metadata()?.uid() == rustix::process::geteuid().as_raw() {
        fs::set_permissions(path, Permissions::from_mode(0o700))
            .with_context(|| format!("cannot change the mode of {}", path.display()))?;
    }
    Ok(())
}
