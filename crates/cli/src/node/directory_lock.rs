//! Keeps a second node out of a data directory. Validation sees neither symbolic links nor other clusters' files.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

/// A killed node's child shares the lock and the listening sockets if it is between `fork` and `exec`.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

fn wait_for_lock(directory: &File) -> Result<(), TryLockError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}

/// The lock ends with the process, like its listening sockets, and no program that it starts inherits it.
pub fn lock_directory(path: &Path) -> Result<Option<File>> {
    let directory = File::open(path).map_err(TryLockError::Error);
    match directory.and_then(|directory| wait_for_lock(&directory).map(|()| directory)) {
        Ok(directory) => Ok(Some(directory)),
        Err(TryLockError::WouldBlock) => bail!("data_directory {} is in use by another process", path.display()),
        // Some network file systems have no locks.
        Err(TryLockError::Error(cause)) => {
            tracing::warn!("cannot lock data_directory {}: {cause}", path.display());
            Ok(None)
        }
    }
}
