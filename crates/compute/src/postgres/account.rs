//! The operating-system account that PostgreSQL runs as.
//!
//! PostgreSQL refuses to run as root, so a node that was started as root runs it as `nobody`, without capabilities.
#![allow(unsafe_code)]

use std::fs::{self, Permissions};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Context;
use tokio::process::Command;

use super::{Installation, private_view};

pub const NOBODY_ID: u32 = 65534;

#[derive(Debug)]
pub enum Account {
    /// The user that started the node.
    Current,
    Nobody {
        mount_namespace: Option<OwnedFd>,
    },
}

impl Account {
    pub fn select(node_directory: &Path, installation: &Installation) -> anyhow::Result<Self> {
        // SAFETY: `geteuid` has no preconditions.
        if unsafe { libc::geteuid() } != 0 {
            return Ok(Self::Current);
        }
        fs::set_permissions(node_directory, Permissions::from_mode(0o711))?;
        let paths = [node_directory, &installation.postgres_prefix, &installation.extension_library];
        Ok(Self::Nobody { mount_namespace: private_view::create_namespace(&paths)? })
    }

    /// Makes the account the only user with access to `path`.
    pub fn take_ownership(&self, path: &Path) -> anyhow::Result<()> {
        fs::set_permissions(path, Permissions::from_mode(if path.is_dir() { 0o700 } else { 0o600 }))?;
        if matches!(self, Self::Nobody { .. }) {
            std::os::unix::fs::chown(path, Some(NOBODY_ID), Some(NOBODY_ID))
                .with_context(|| format!("cannot change the owner of {}", path.display()))?;
        }
        Ok(())
    }

    /// Makes `command` run as this account, and receive SIGQUIT when the spawning thread ends.
    pub fn configure_command(&self, command: &mut Command) {
        let parent_pid = std::process::id();
        let (is_nobody, mount_namespace) = match self {
            Self::Current => (false, None),
            Self::Nobody { mount_namespace } => (true, mount_namespace.as_ref().map(AsRawFd::as_raw_fd)),
        };
        // SAFETY: the calls change only the child process.
        let prepare_child = move || unsafe {
            if let Some(descriptor) = mount_namespace {
                check_status(libc::setns(descriptor, libc::CLONE_NEWNS))?;
            }
            if is_nobody {
                check_status(libc::setgroups(0, std::ptr::null()))?;
                check_status(libc::setgid(NOBODY_ID))?;
                check_status(libc::setuid(NOBODY_ID))?;
                check_status(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))?;
            }
            // A backend that wakes does not preempt the gateway, which has many more to wake (`journal/decisions/scheduling.md`).
            // Only speed depends on it, so a refusal is ignored.
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 });
            // A change of user clears the parent-death signal, so it is set last.
            check_status(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGQUIT, 0, 0, 0))?;
            if libc::getppid() as u32 == parent_pid { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
        };
        // SAFETY: the closure makes only system calls, which are safe between `fork` and `exec`.
        unsafe { command.pre_exec(prepare_child) };
    }
}

pub fn check_status(status: libc::c_int) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
