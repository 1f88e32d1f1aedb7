//! The background process. It drains the slot into the spool while it copies, applies, or has stopped with an error.

use std::cell::RefCell;
use std::fs::File;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use waterline_migration::apply::apply_spool;
use waterline_migration::spool::Cursor;
use waterline_migration::{PermanentError, is_permanent};

use super::continuity::{ReceiverLog, SLOT_FILE};
use super::copy::{CopyProgress, copy_tables};
use super::preparation::prepare_databases;
use super::state::{Migration, PLAN_FILE, POLL_INTERVAL, RETRY_INTERVAL};
use crate::process::{Process, spawn_in_new_session};

const WORKER_FILE: &str = "worker.json";
const LOG_FILE: &str = "worker.log";
/// `pg_recvlogical` inherits it, so the spool has one writer.
const WORKER_LOCK: &str = "worker.lock";
const APPLY_LOCK: &str = "apply.lock";
/// While a command holds it, the worker releases `APPLY_LOCK`.
const PAUSE_LOCK: &str = "pause.lock";
const SEGMENT_BYTES: u64 = 16 << 20;
const START_TIMEOUT: Duration = Duration::from_secs(30);
const SCHEMA_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// A receiver that runs this long has connected, even if it has received nothing.
const RECEIVER_CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Preparing,
    Copying,
    Following,
    Failed,
}

#[derive(Serialize, Deserialize)]
pub struct WorkerState {
    pub process: Process,
    pub phase: Phase,
    pub copy_progress: CopyProgress,
    /// The cause of `Phase::Failed`, or of the current retry.
    pub error: Option<String>,
    pub receive_error: Option<String>,
}

/// Returns `None` if no worker runs.
pub fn read_worker_state(migration: &Migration) -> Result<Option<WorkerState>> {
    Ok(migration.directory.read_json::<WorkerState>(WORKER_FILE)?.filter(|state| state.process.is_alive()))
}

pub fn require_running_worker(migration: &Migration) -> Result<WorkerState> {
    match read_worker_state(migration)? {
        Some(WorkerState { phase: Phase::Failed, error, .. }) => bail!(PermanentError(error.unwrap_or_default())),
        Some(state) => Ok(state),
        None => {
            bail!(PermanentError("the worker has exited; `waterline migrate start` resumes the migration".to_owned()))
        }
    }
}

/// Does nothing if a worker runs.
pub async fn start_worker(migration: &Migration) -> Result<()> {
    if read_worker_state(migration)?.is_some() {
        return Ok(());
    }
    let log_path = migration.directory.path.join(LOG_FILE);
    let mut command = std::process::Command::new(std::env::current_exe()?);
    command.args(["migrate", "worker", "--config"]).arg(&migration.config_path);
    command.arg("--state-directory").arg(migration.directory.path.with_file_name(""));
    command
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(File::options().create(true).append(true).open(&log_path)?);
    let mut child = spawn_in_new_session(&mut command)?;
    while read_worker_state(migration)?.is_none() {
        ensure!(child.try_wait()?.is_none(), "the worker has exited; see {}", log_path.display());
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Its snapshots stay exported.
pub async fn stop_worker(migration: &Migration) -> Result<()> {
    while let Some(state) = read_worker_state(migration)? {
        state.process.send_signal(Signal::KILL)?;
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// The child is killed when the calling thread ends.
#[allow(unsafe_code)]
pub fn spawn_dependent_process(command: &mut tokio::process::Command) -> std::io::Result<tokio::process::Child> {
    // SAFETY: the closure makes only a system call, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) }.spawn()
}

/// While it exists, the worker applies nothing.
pub struct ApplyGuard<'a> {
    migration: &'a Migration,
    _locks: [File; 2],
}

impl<'a> ApplyGuard<'a> {
    pub async fn pause_worker(migration: &'a Migration) -> Result<Self> {
        let directory = &migration.directory;
        Ok(Self {
            migration,
            _locks: [directory.acquire_lock(PAUSE_LOCK).await?, directory.acquire_lock(APPLY_LOCK).await?],
        })
    }

    /// Applies the transactions that commit below `end_lsn`. A marker at or above it must have been emitted.
    pub async fn apply_until(&self, end_lsn: u64) -> Result<Cursor> {
        let Migration { target, plan, spool, .. } = self.migration;
        let (plan, should_stop) = (plan.get_apply_plan(), || self.check_receiver().map(|()| false));
        self.migration.retry_operation(async || apply_spool(target, &plan, spool, end_lsn, should_stop).await).await
    }

    /// Counts the changes after `cursor` that commit below the marker at `end_lsn`, without applying them.
    pub async fn count_changes_until(&self, cursor: Cursor, end_lsn: u64) -> Result<u64> {
        loop {
            if let Some(change_count) = self.migration.spool.count_changes_until(cursor, end_lsn)? {
                return Ok(change_count);
            }
            self.check_receiver()?;
            sleep(POLL_INTERVAL).await;
        }
    }

    fn check_receiver(&self) -> Result<()> {
        require_running_worker(self.migration)?.receive_error.map_or(Ok(()), |error| bail!(error))
    }
}

struct Worker<'a> {
    migration: &'a Migration,
    lock: File,
    state: RefCell<WorkerState>,
}

impl Worker<'_> {
    /// A full disk must not stop the worker, which frees space by applying the spool.
    fn update_state(&self, change_state: impl FnOnce(&mut WorkerState)) {
        change_state(&mut self.state.borrow_mut());
        if let Err(error) = self.migration.directory.write_json(WORKER_FILE, &self.state) {
            tracing::warn!("{error:#}");
        }
    }

    /// `pg_recvlogical` confirms to the source only what it has synced.
    async fn run_receiver(&self) -> Result<()> {
        let Migration { source, spool, plan, .. } = self.migration;
        let mut log = ReceiverLog::open_log(self.migration)?;
        spool.start_segment(true)?;
        let mut command = source.create_receiver_command(plan.settings.get_transfer_locale());
        command.stderr(log.file.try_clone()?);
        command.args(["--start", "--no-loop", "--fsync-interval=1", "--status-interval=1", "--slot", &plan.slot_name]);
        command.args(["-oproto_version=1", "-omessages=true", &format!("-opublication_names={}", plan.slot_name)]);
        command.arg("--file").arg(spool.get_output_path()).stdin(self.lock.try_clone()?);
        let child = spawn_dependent_process(&mut command).context("cannot run pg_recvlogical")?;
        let (process, start_time) = (Process::from_pid(child.id().unwrap_or_default())?, Instant::now());
        let mut exit = std::pin::pin!(child.wait_with_output());
        while self.migration.directory.has_file(PLAN_FILE) {
            if let Ok(output) = timeout(RETRY_INTERVAL, &mut exit).await {
                bail!("{} ({})", log.read_errors()?, output?.status);
            }
            log.check_and_rewind(self.migration)?;
            let size_bytes = spool.get_output_path().metadata()?.len();
            if self.state.borrow().receive_error.is_some()
                && (size_bytes > 0 || start_time.elapsed() > RECEIVER_CONNECT_TIMEOUT)
            {
                self.update_state(|state| state.receive_error = None);
            }
            if size_bytes >= SEGMENT_BYTES {
                spool.start_segment(true)?;
                process.send_signal(Signal::HUP)?;
            }
        }
        Ok(())
    }

    /// Returns if the migration's directory is deleted, and fails if the stream has a gap.
    async fn drain_slot(&self) -> Result<()> {
        while self.migration.directory.has_file(PLAN_FILE) {
            let has_slot = self.migration.directory.has_file(SLOT_FILE);
            if has_slot && let Err(error) = self.run_receiver().await {
                ensure!(!error.is::<PermanentError>(), error);
                self.record_error(&error, |state| &mut state.receive_error);
            }
            sleep(if has_slot { RETRY_INTERVAL } else { POLL_INTERVAL }).await;
        }
        Ok(())
    }

    fn record_error(&self, error: &anyhow::Error, get_field: fn(&mut WorkerState) -> &mut Option<String>) {
        let message = format!("{error:#}");
        if get_field(&mut self.state.borrow_mut()).as_ref() != Some(&message) {
            tracing::warn!("{message}");
            self.update_state(|state| *get_field(state) = Some(message));
        }
    }

    async fn apply_changes(&self) -> Result<()> {
        let Migration { target, plan, spool, directory, .. } = self.migration;
        let is_paused = || {
            if self.state.borrow().error.is_some() {
                self.update_state(|state| state.error = None);
            }
            Ok(directory.try_acquire_lock(PAUSE_LOCK)?.is_none())
        };
        loop {
            drop(directory.acquire_lock(PAUSE_LOCK).await?);
            let _apply_lock = directory.acquire_lock(APPLY_LOCK).await?;
            apply_spool(target, &plan.get_apply_plan(), spool, u64::MAX, is_paused).await?;
        }
    }

    /// The spool is applied even while the source is unreachable.
    async fn watch_source_schema(&self) -> Result<()> {
        loop {
            match self.migration.check_source_unchanged().await {
                Err(error) if error.is::<PermanentError>() => return Err(error),
                _ => sleep(SCHEMA_CHECK_INTERVAL).await,
            }
        }
    }

    async fn copy_and_follow(&self) -> Result<()> {
        if self.state.borrow().phase != Phase::Following {
            prepare_databases(self.migration).await?;
            let report_progress = |progress| {
                self.update_state(|state| {
                    (state.phase, state.copy_progress, state.error) = (Phase::Copying, progress, None)
                });
            };
            copy_tables(self.migration, &report_progress).await?;
            self.update_state(|state| (state.phase, state.error) = (Phase::Following, None));
        }
        tokio::try_join!(self.apply_changes(), self.watch_source_schema()).map(drop)
    }

    async fn fill_target(&self) {
        while let Err(error) = self.copy_and_follow().await {
            if is_permanent(&error) {
                // A schema change also causes other errors, such as a missing column during the copy.
                let schema_error =
                    self.migration.check_source_unchanged().await.err().filter(anyhow::Error::is::<PermanentError>);
                self.record_error(&schema_error.unwrap_or(error), |state| &mut state.error);
                self.update_state(|state| state.phase = Phase::Failed);
                break;
            }
            self.record_error(&error, |state| &mut state.error);
            sleep(RETRY_INTERVAL).await;
        }
        std::future::pending().await
    }
}

pub async fn run_worker(migration: &Migration) -> Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).log_internal_errors(false).init();
    let lock = timeout(START_TIMEOUT, migration.directory.acquire_lock(WORKER_LOCK))
        .await
        .context("another worker is running")??;
    let (process, (copy_progress, error, receive_error)) = (Process::from_pid(std::process::id())?, Default::default());
    let state = WorkerState { process, phase: Phase::Preparing, copy_progress, error, receive_error };
    migration.spool.start_segment(false)?;
    let worker = Worker { migration, lock, state: state.into() };
    migration.directory.write_json(WORKER_FILE, &worker.state)?;
    let result = tokio::select! {
        result = worker.drain_slot() => result,
        () = worker.fill_target() => Ok(()),
    };
    if let Err(error) = result {
        worker.record_error(&error, |state| &mut state.error);
        worker.update_state(|state| state.phase = Phase::Failed);
        while migration.directory.has_file(PLAN_FILE) {
            sleep(RETRY_INTERVAL).await;
        }
    }
    Ok(())
}
