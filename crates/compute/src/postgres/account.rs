//! The operating-system account that PostgreSQL runs as.
//!
//! PostgreSQL refuses to run as root, so a node that was started as root runs it as `nobody`. If `nobody` cannot reach
//! the binaries or the data directory, as under a home directory of mode 0700, the process keeps one capability that
//! bypasses directory permissions: the read-only one where the system grants it.
#![allow(unsafe_code)]

use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::Context;
use tokio::process::Command;

const NOBODY_ID: u32 = 65534;
const CAP_DAC_OVERRIDE: u32 = 1;
const CAP_DAC_READ_SEARCH: u32 = 2;
const CAPABILITY_ABI_VERSION: u32 = 0x2008_0522;

#[derive(Clone, Copy, Debug)]
pub enum Account {
    /// The user that started the node.
    Current,
    Nobody {
        capability: Option<u32>,
    },
}

impl Account {
    /// Selects the least privileged account that can read `paths`.
    pub fn select(paths: &[&Path]) -> Self {
        // SAFETY: `geteuid` has no preconditions.
        if unsafe { libc::geteuid() } != 0 {
            return Self::Current;
        }
        let Some(private_path) = paths.iter().flat_map(|path| path.ancestors()).find(|path| is_private(path)) else {
            return Self::Nobody { capability: None };
        };
        // SAFETY: this request only reads the process's capability bounding set.
        let has_read_search = unsafe { libc::prctl(libc::PR_CAPBSET_READ, CAP_DAC_READ_SEARCH, 0, 0, 0) } == 1;
        tracing::warn!(
            "{} is closed to other users, so PostgreSQL bypasses file permissions; start the node as an ordinary user \
             to avoid this",
            private_path.display()
        );
        Self::Nobody { capability: Some(if has_read_search { CAP_DAC_READ_SEARCH } else { CAP_DAC_OVERRIDE }) }
    }

    /// Makes the account the only user with access to `path`.
    pub fn take_ownership(self, path: &Path) -> anyhow::Result<()> {
        let mode = if path.is_dir() { 0o700 } else { 0o600 };
        std::fs::set_permissions(path, std::fs::Permissions::from_mode(mode))?;
        if matches!(self, Self::Nobody { .. }) {
            std::os::unix::fs::chown(path, Some(NOBODY_ID), Some(NOBODY_ID))
                .with_context(|| format!("cannot change the owner of {}", path.display()))?;
        }
        Ok(())
    }

    /// Makes `command` run as this account, and receive SIGQUIT when the spawning thread ends.
    pub fn configure_command(self, command: &mut Command) {
        let parent_pid = std::process::id();
        let prepare_child = move || {
            if let Self::Nobody { capability } = self {
                switch_to_nobody(capability)?;
            }
            // A change of user clears the parent-death signal, so it is set last.
            // SAFETY: both calls affect only this process.
            unsafe {
                check_status(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGQUIT, 0, 0, 0))?;
                if libc::getppid() as u32 != parent_pid {
                    return Err(io::ErrorKind::BrokenPipe.into());
                }
            }
            Ok(())
        };
        // SAFETY: the closure makes only system calls, which are safe between `fork` and `exec`.
        unsafe { command.pre_exec(prepare_child) };
    }
}

/// Asks the process `pid`, a child that has not been reaped, for PostgreSQL's immediate shutdown.
pub fn send_quit_signal(pid: u32) {
    // SAFETY: `kill` has no memory-safety preconditions.
    unsafe { libc::kill(pid as libc::pid_t, libc::SIGQUIT) };
}

fn is_private(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| {
        let required_bit = if metadata.is_dir() { 0o001 } else { 0o004 };
        metadata.uid() != NOBODY_ID && metadata.mode() & required_bit == 0
    })
}

fn switch_to_nobody(capability: Option<u32>) -> io::Result<()> {
    // SAFETY: the calls change only this process's credentials, and `capset` reads the two arrays passed to it.
    unsafe {
        if capability.is_some() {
            // Without this bit the kernel drops capabilities in `setuid`, and ignores them in `access`.
            check_status(libc::prctl(libc::PR_SET_SECUREBITS, libc::SECBIT_NO_SETUID_FIXUP, 0, 0, 0))?;
        }
        check_status(libc::setgroups(0, std::ptr::null()))?;
        check_status(libc::setgid(NOBODY_ID))?;
        check_status(libc::setuid(NOBODY_ID))?;
        if let Some(capability) = capability {
            let header = [CAPABILITY_ABI_VERSION, 0];
            // The effective, permitted and inheritable sets: their low words, then their high words.
            let sets = [1u32 << capability, 1 << capability, 1 << capability, 0, 0, 0];
            check_status(libc::syscall(libc::SYS_capset, header.as_ptr(), sets.as_ptr()) as libc::c_int)?;
            check_status(libc::prctl(libc::PR_CAP_AMBIENT, libc::PR_CAP_AMBIENT_RAISE, capability, 0, 0))?;
        }
        check_status(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    }
}

fn check_status(status: libc::c_int) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
