//! Keeps a second node out of a data directory. Validation sees neither symbolic links nor other clusters' files.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Result, bail};

/// The lock ends with the process, like its listening sockets, and no program that it starts inherits it.
pub fn lock_directory(path: &Path) -> Result<Option<File>> {
    let directory = File::open(path).map_err(TryLockError::Error);
    match directory.and_then(|directory| directory.try_lock().map(|()| directory)) {
        Ok(directory) => Ok(Some(directory)),
        Err(TryLockError::WouldBlock) => bail!("data_directory {} is in use by another process", path.display()),
        // Some network file systems have no locks.
        Err(TryLockError::Error(cause)) => {
            tracing::warn!("cannot lock data_directory {}: {cause}", path.display());
            Ok(None)
        }
    }
}
