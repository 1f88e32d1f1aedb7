//! Named points at which a test pauses a thread of any process, to order events. A release build has none.
//!
//! A test enables the point `NAME` by creating that file in the directory that [`DIRECTORY_VARIABLE`] names. The first
//! thread to reach the point renames the file to `NAME.paused`, and waits until the test deletes it.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

pub const DIRECTORY_VARIABLE: &str = "WATERLINE_FAIL_POINT_DIRECTORY";
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub fn get_directory() -> Option<&'static Path> {
    static DIRECTORY: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os(DIRECTORY_VARIABLE).map(Into::into));
    if cfg!(debug_assertions) { DIRECTORY.as_deref() } else { None }
}

/// Returns true for the first caller after a test has enabled the point `name`, which then injects an error. Deletes the file.
pub fn take_if_enabled(name: &str) -> bool {
    get_directory().is_some_and(|directory| std::fs::remove_file(directory.join(name)).is_ok())
}

/// Blocks the calling thread, also in an asynchronous task, while a test holds it at the point `name`.
#[inline]
pub fn pause_if_enabled(name: &str) {
    let Some(directory) = get_directory() else { return };
    let paused_path = directory.join(format!("{name}.paused"));
    if std::fs::rename(directory.join(name), &paused_path).is_ok() {
        while paused_path.exists() {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
