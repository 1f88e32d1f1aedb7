//! A mount namespace in which `nobody` reaches PostgreSQL's files although they lie under a private directory.
//!
//! Each private directory, such as a home of mode 0700, is covered by an empty file system, and only the needed paths are
//! mounted again inside it. PostgreSQL gains access to nothing else.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;

use super::account::{NOBODY_ID, check_status};

/// Returns the namespace, or `None` if every one of the canonical `paths` is reachable without one.
pub fn create_namespace(paths: &[&Path]) -> anyhow::Result<Option<OwnedFd>> {
    let hidden_paths: Vec<_> = paths.iter().filter_map(|&path| Some((find_private_ancestor(path)?, path))).collect();
    let Some((directory, path)) = hidden_paths.first() else { return Ok(None) };
    // A namespace belongs to a thread, so the node's other threads keep their view.
    let result = std::thread::scope(|scope| scope.spawn(|| enter_new_namespace(&hidden_paths)).join());
    result.expect("the thread does not panic").map(Some).with_context(|| {
        format!(
            "PostgreSQL runs as nobody under root, but {} is inside {}, which is closed to other users. Move it, or \
             start the node as an ordinary user. A mount namespace would avoid this, but cannot be created",
            path.display(),
            directory.display()
        )
    })
}

fn find_private_ancestor(path: &Path) -> Option<&Path> {
    let is_private = |metadata: fs::Metadata| metadata.uid() != NOBODY_ID && metadata.mode() & 0o001 == 0;
    path.ancestors().skip(1).filter(|ancestor| ancestor.metadata().is_ok_and(is_private)).last()
}

/// `hidden_paths` holds each path after its outermost private ancestor.
fn enter_new_namespace(hidden_paths: &[(&Path, &Path)]) -> io::Result<OwnedFd> {
    // SAFETY: both calls affect only this thread, because `unshare` also gives it its own umask.
    unsafe {
        check_status(libc::unshare(libc::CLONE_NEWNS))?;
        libc::umask(0o022);
    }
    mount(c"none", Path::new("/"), libc::MS_REC | libc::MS_SLAVE)?;
    let sources: Vec<File> = hidden_paths.iter().map(|(_, path)| File::open(path)).collect::<io::Result<_>>()?;
    for directory in hidden_paths.iter().map(|&(directory, _)| directory).collect::<BTreeSet<_>>() {
        mount(c"tmpfs", directory, libc::MS_NOSUID | libc::MS_NODEV)?;
    }
    for (&(_, path), source) in hidden_paths.iter().zip(sources) {
        if source.metadata()?.is_dir() {
            fs::create_dir_all(path)?;
        } else if !path.exists() {
            fs::create_dir_all(path.with_file_name(""))?;
            File::create_new(path)?;
        }
        let source_path = CString::new(format!("/proc/thread-self/fd/{}", source.as_raw_fd()))?;
        mount(&source_path, path, libc::MS_BIND | libc::MS_REC)?;
    }
    Ok(File::open("/proc/thread-self/ns/mnt")?.into())
}

/// Mounts a tmpfs that only root can write, unless `flags` select a bind mount or a change of propagation.
fn mount(source: &CStr, target: &Path, flags: libc::c_ulong) -> io::Result<()> {
    let (target, options) = (CString::new(target.as_os_str().as_bytes())?, c"mode=0755");
    // SAFETY: every pointer refers to a C string that outlives the call.
    check_status(unsafe {
        libc::mount(source.as_ptr(), target.as_ptr(), c"tmpfs".as_ptr(), flags, options.as_ptr().cast())
    })
}
