//! The background process that keeps the local catalog current, and its workers.
//!
//! A process can open only one database, so the launcher starts a short-lived worker for each run of history entries
//! of one database. Usually it finds nothing to do: the committing node has already applied its entry here.

use std::ffi::{CStr, c_char};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};
use waterline_ipc::block_on;
use waterline_ipc::sessions::{FIRST_SESSION_NUMBER, SessionRequest};
use waterline_types::process_name::get_node_name;
use waterline_types::{Lsn, Record, Result, error};

pub use super::worker_session::start_worker_session;
use super::{build_checks, descriptor_upgrade, fixed_catalog};
use crate::ddl::peers::{liveness, nodes};
use crate::ddl::statements::databases::{self, TEMPLATE0_OID};
use crate::ddl::{apply, locks};
use crate::transaction::catalog::shared::{get_state, request_rebuild};
use crate::transaction::catalog::store::{self, try_run_separately};
use crate::transaction::catalog::{freshness, object_ids, progress};
use crate::transaction::gateway;

/// The supervisor reads these two files in the data directory.
const READY_FILE: &str = "waterline.ready";
const PROBLEM_FILE: &str = "waterline.problem";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const HEAD_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Sessions that block a committed schema change for longer are terminated.
const MAX_APPLY_DELAY: Duration = Duration::from_secs(3);
const MAX_APPLY_ATTEMPTS: u32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum TaskKind {
    /// Loads all stored rows of the database.
    Load,
    ApplyHistory,
    UpgradeDescriptors,
    /// Completes `databases::defer_template_drop`.
    DropTemplate,
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Task {
    /// For a load, 0 stands for the shared catalogs.
    database: u32,
    kind: TaskKind,
    lsn: Lsn,
    /// The head at `lsn`.
    version: u64,
}

pub fn describe_process(name: &CStr, function: &CStr) -> pg_sys::BackgroundWorker {
    let copy_name = |target: &mut [c_char], name: &CStr| {
        target.iter_mut().zip(name.to_bytes()).for_each(|(target, &byte)| *target = byte as c_char);
    };
    let mut process = pg_sys::BackgroundWorker {
        bgw_flags: (pg_sys::BGWORKER_SHMEM_ACCESS | pg_sys::BGWORKER_BACKEND_DATABASE_CONNECTION) as i32,
        bgw_start_time: pg_sys::BgWorkerStartTime::BgWorkerStart_RecoveryFinished,
        bgw_restart_time: pg_sys::BGW_NEVER_RESTART,
        ..Default::default()
    };
    copy_name(&mut process.bgw_name, name);
    copy_name(&mut process.bgw_library_name, c"libwaterline");
    copy_name(&mut process.bgw_function_name, function);
    process
}

pub unsafe fn register() {
    let mut launcher = describe_process(c"waterline catalog launcher", c"waterline_run_catalog_launcher");
    launcher.bgw_restart_time = 1;
    pg_sys::RegisterBackgroundWorker(&mut launcher);
}

pub unsafe fn wait_for_latch(timeout: Duration) {
    let events = pg_sys::WL_LATCH_SET | pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
    pg_sys::WaitLatch(pg_sys::MyLatch, events as i32, timeout.as_millis() as i64, pg_sys::PG_WAIT_EXTENSION);
    pg_sys::ResetLatch(pg_sys::MyLatch);
    pgrx::check_for_interrupts!();
}

struct Launcher {
    last_builtin_oid: u32,
    last_membership_check: Instant,
    last_head_read: Instant,
    /// An earlier process of this node may serve clients until then, and DDL would not wait for it.
    earlier_lease_expiry: Instant,
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_run_catalog_launcher(_argument: Datum) {
    pg_sys::BackgroundWorkerUnblockSignals();
    pg_sys::BackgroundWorkerInitializeConnectionByOid(Oid::INVALID, Oid::INVALID, 0);
    get_state().launcher_latch.store(pg_sys::MyLatch, Ordering::SeqCst);
    pg_sys::StartTransactionCommand();
    let last_builtin_oid = pg_sys::get_role_oid(crate::ddl::peers::PEER_ROLE.as_ptr(), false).into();
    pg_sys::AbortCurrentTransaction();
    get_state().peer_role_oid.store(last_builtin_oid, Ordering::SeqCst);
    let now = Instant::now();
    let mut launcher =
        Launcher { last_builtin_oid, last_membership_check: now, last_head_read: now, earlier_lease_expiry: now };
    let mut last_result = None;
    loop {
        let result = match fixed_catalog::get_catalog_lsn() {
            Some(lsn) => launcher.load_fixed_catalog(lsn),
            None => launcher.synchronize(),
        };
        if last_result.as_ref() != Some(&result) {
            let written = match &result {
                Ok(()) => std::fs::write(READY_FILE, "").map(|()| _ = std::fs::remove_file(PROBLEM_FILE)),
                Err(error) => {
                    pgrx::log!("the catalog cannot catch up: {error}");
                    std::fs::write(PROBLEM_FILE, format!("the catalog cannot catch up: {error}"))
                }
            };
            last_result = written.is_ok().then(|| result.clone());
        }
        if result.is_err() {
            // Waiting backends set the latch, which must not turn retries into a busy loop.
            std::thread::sleep(POLL_INTERVAL);
        }
        wait_for_latch(POLL_INTERVAL);
    }
}

impl Launcher {
    unsafe fn synchronize(&mut self) -> Result<()> {
        let state = get_state();
        if !state.has_catalog.load(Ordering::SeqCst) {
            self.join_cluster()?;
        }
        let position = try_run_separately(|storage| block_on(storage.fetch_read_position()))?;
        let has_schema_changed = position.schema_lsn > state.freshness.get_synchronized_lsn();
        // The change may be this node's removal, and DDL waits only for the leases of registered nodes.
        let is_check_due = has_schema_changed || self.last_membership_check.elapsed() > MEMBERSHIP_CHECK_INTERVAL;
        let membership_result = if is_check_due { self.check_membership() } else { Ok(()) };
        if has_schema_changed {
            apply_control_state()?;
        }
        // Entries with only statistics do not show in the schema position.
        let may_lack_statistics = state.awaited_version.load(Ordering::SeqCst) > state.get_visible_version()
            || self.last_head_read.elapsed() > HEAD_POLL_INTERVAL;
        if has_schema_changed || may_lack_statistics {
            self.last_head_read = Instant::now();
            let version = try_run_separately(|storage| store::read_head(storage, position.lsn))?.version;
            // Other processes apply entries too, so the applied version is read once for each iteration.
            while let Some(applied_version) = Some(state.get_applied_version()).filter(|&applied| applied < version) {
                self.apply_history(applied_version + 1, version, position.lsn)?;
            }
            while state.get_visible_version() < version {
                wait_for_latch(Duration::from_millis(1));
            }
            state.advance(version, position.schema_lsn);
            if membership_result.is_ok() {
                state.freshness.set_synchronized_lsn(position.schema_lsn);
            }
            state.mark_visible(version, position.schema_lsn);
        }
        membership_result?;
        state.missed_locks.try_clear()
    }

    unsafe fn check_membership(&mut self) -> Result<()> {
        self.last_membership_check = Instant::now();
        if !get_state().freshness.has_lease() {
            // Reports a process that another one has replaced.
            try_run_separately(|storage| block_on(storage.renew_session()))?;
        }
        liveness::terminate_orphaned_sessions()?;
        nodes::register_node()
    }

    /// No node serves clients before this has succeeded on one, so the head stays at `version` until then.
    unsafe fn upgrade_descriptors(&mut self, database: u32, version: u64, lsn: Lsn) {
        loop {
            if let Err(error) = self.run_worker(Task { database, kind: TaskKind::UpgradeDescriptors, lsn, version }) {
                pgrx::log!("cannot upgrade the table descriptors: {error}");
            }
            if get_state().has_upgraded_descriptors.swap(false, Ordering::SeqCst) {
                return;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    unsafe fn join_cluster(&mut self) -> Result<()> {
        try_run_separately(|storage| store::create_tables(storage, self.last_builtin_oid))?;
        if try_run_separately(|storage| fence_earlier_sessions(storage))? {
            self.earlier_lease_expiry = Instant::now() + freshness::LEASE_DURATION;
        }
        object_ids::renew_lease()?;
        nodes::remove_earlier_processes()?;
        nodes::register_node()?;
        let lsn = try_run_separately(|storage| block_on(storage.fetch_read_position()))?.lsn;
        let (version, databases) = self.load_catalog(lsn)?;
        for database in databases.into_iter().filter(|&database| database != 0) {
            self.upgrade_descriptors(database, version, lsn);
        }
        std::thread::sleep(self.earlier_lease_expiry.saturating_duration_since(Instant::now()));
        get_state().has_catalog.store(true, Ordering::SeqCst);
        Ok(())
    }

    unsafe fn load_fixed_catalog(&mut self, lsn: Lsn) -> Result<()> {
        let state = get_state();
        if !state.has_catalog.load(Ordering::SeqCst) {
            let (version, _) = self.load_catalog(lsn)?;
            state.advance(version, lsn);
            // No session may wait for a later change.
            state.mark_visible(version, Lsn::MAX);
            state.freshness.set_synchronized_lsn(Lsn::MAX);
            state.has_catalog.store(true, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Returns the head's version and the databases at `lsn`.
    unsafe fn load_catalog(&mut self, lsn: Lsn) -> Result<(u64, Vec<u32>)> {
        let (head, databases) = try_run_separately(|storage| {
            lease_fixed_position(storage)?;
            Ok((store::read_head(storage, lsn)?, store::list_databases(storage, lsn)?))
        })?;
        if head.last_builtin_oid != self.last_builtin_oid {
            return Err(error!(
                Unsupported,
                "the built-in objects of this PostgreSQL end at OID {}, and those of the cluster at {}; use the build \
                 of PostgreSQL and ICU that the cluster was created with",
                self.last_builtin_oid,
                head.last_builtin_oid
            ));
        }
        build_checks::check_collator_versions()?;
        for &database in &databases {
            get_state().applied_version.store(0, Ordering::SeqCst);
            self.run_worker(Task { database, kind: TaskKind::Load, lsn, version: head.version })?;
            if get_state().get_applied_version() != head.version {
                // A retry at a later position would miss the rows that were deleted in between.
                request_rebuild(&format!("the catalog of database {database} was not loaded"));
                return Err(error!(Unavailable, "the catalog of database {database} was not loaded"));
            }
        }
        // A template that is left is invalid, so nobody can use it.
        if let Some(database) = run_in_transaction(|| databases::find_database_for_template_drop()) {
            self.run_worker(Task { database, kind: TaskKind::DropTemplate, lsn, version: head.version })?;
        }
        // No worker has run if every object was dropped.
        get_state().advance(head.version, Lsn::ZERO);
        get_state().mark_visible(head.version, Lsn::ZERO);
        Ok((head.version, databases))
    }

    /// Applies at least the entry `next_version`. `version` is the head at `lsn`.
    unsafe fn apply_history(&mut self, next_version: u64, version: u64, lsn: Lsn) -> Result<()> {
        for _ in 0..MAX_APPLY_ATTEMPTS {
            // Reading the entry again tells a failure of storage from one of the entry.
            let Some(entry) = try_run_separately(|storage| store::read_entry(storage, next_version, lsn))? else {
                break;
            };
            if get_state().get_applied_version() < next_version {
                self.run_worker(Task { database: entry.database, kind: TaskKind::ApplyHistory, lsn, version })?;
            }
            if get_state().get_applied_version() >= next_version {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let reason = format!("history entry {next_version} is no longer stored or cannot be applied");
        request_rebuild(&reason);
        Err(error!(Unavailable, "{reason}"))
    }

    unsafe fn run_worker(&mut self, task: Task) -> Result<()> {
        let mut worker = describe_process(c"waterline catalog worker", c"waterline_run_catalog_worker");
        worker.bgw_extra.as_mut_ptr().cast::<Task>().write_unaligned(task);
        worker.bgw_notify_pid = pg_sys::MyProcPid;
        let mut handle = std::ptr::null_mut();
        if !pg_sys::RegisterDynamicBackgroundWorker(&mut worker, &mut handle) {
            return Err(error!(Unavailable, "all background worker slots are in use"));
        }
        let (mut pid, mut last_progress) = (0, (get_state().get_applied_version(), Instant::now()));
        while pg_sys::GetBackgroundWorkerPid(handle, &mut pid) != pg_sys::BgwHandleStatus::BGWH_STOPPED {
            get_state().applier_pid.store(pid, Ordering::SeqCst);
            wait_for_latch(POLL_INTERVAL);
            if last_progress.0 != get_state().get_applied_version() {
                last_progress = (get_state().get_applied_version(), Instant::now());
            } else if last_progress.1.elapsed() > MAX_APPLY_DELAY && pid != 0 {
                // The change's own transaction waits for the other nodes, for a bounded time, before it commits locally.
                let committer_pid = get_state().committer_pid.load(Ordering::SeqCst);
                let is_terminable = |&blocking_pid: &i32| blocking_pid > 0 && blocking_pid != committer_pid;
                for blocking_pid in locks::get_blocking_pids(pid).into_iter().filter(is_terminable) {
                    pgrx::log!("terminating process {blocking_pid}, which blocks a committed schema change");
                    match blocking_pid {
                        FIRST_SESSION_NUMBER.. => drop(gateway::send_request(SessionRequest::Terminate(blocking_pid))),
                        _ => drop(libc::kill(blocking_pid, libc::SIGTERM)),
                    }
                }
                last_progress.1 = Instant::now();
            }
        }
        get_state().applier_pid.store(0, Ordering::SeqCst);
        pg_sys::pfree(handle.cast());
        Ok(())
    }
}

fn lease_fixed_position(storage: &mut store::Storage) -> Result<()> {
    fixed_catalog::get_catalog_lsn().map_or(Ok(()), |lsn| block_on(storage.lease_history(lsn)))
}

/// A commit of the node's previous process may still be on its way to the log. Table locks exempt a node by its name, so
/// they would not stop that commit. Returns whether there was such a session.
unsafe fn fence_earlier_sessions(storage: &mut store::Storage) -> Result<bool> {
    let mut sessions = store::fetch_current_control_state(storage)?.sessions;
    let own_name = nodes::get_own_name();
    // A session that format 2 stored has no address in its name.
    sessions.retain(|_, session| [&*own_name, get_node_name(&own_name)].contains(&&*session.client_name));
    sessions.pop_last();
    for &session in sessions.keys() {
        block_on(storage.submit_record(Record::FenceSession(session)))?;
    }
    Ok(!sessions.is_empty())
}

/// Discards the sequence ranges that were reset, and records the stored indexes and the last change that this node missed.
unsafe fn apply_control_state() -> Result<()> {
    let control = try_run_separately(store::fetch_current_control_state)?;
    let state = get_state();
    control.sequence_resets.iter().for_each(|(&id, &lsn)| state.sequence_ranges.discard_range(id, lsn));
    state.stored_indexes.update_ids(&control);
    let own_name = nodes::get_own_name();
    let own_sessions = control.sessions.values().filter(|session| session.client_name == own_name);
    let missed_lsn = own_sessions.map(|session| session.missed_change_lsn).max();
    // A later position is that of a table lock, which does not affect reads.
    state.freshness.record_missed_change(missed_lsn.unwrap_or(Lsn::MAX).min(control.schema_lsn));
    Ok(())
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_run_catalog_worker(_argument: Datum) {
    let task = (*pg_sys::MyBgworkerEntry).bgw_extra.as_ptr().cast::<Task>().read_unaligned();
    let database = if task.database == 0 { TEMPLATE0_OID } else { task.database };
    start_worker_session(database);
    if task.kind == TaskKind::UpgradeDescriptors {
        let is_done =
            run_in_transaction(|| store::run_separately(|storage| descriptor_upgrade::upgrade_descriptors(storage)));
        return get_state().has_upgraded_descriptors.store(is_done, Ordering::SeqCst);
    }
    if task.kind == TaskKind::DropTemplate {
        return run_in_transaction(|| {
            databases::drop_local_database(TEMPLATE0_OID.into());
            progress::advance_at_commit(task.version, Lsn::ZERO);
        });
    }
    if task.kind == TaskKind::Load {
        return run_in_transaction(|| {
            let rows = store::run_separately(|storage| {
                lease_fixed_position(storage)?;
                store::scan_database(storage, task.database, task.lsn)
            });
            apply::load_rows(task.database, rows.into_iter().map(|(_, row)| row.change).collect());
            progress::advance_at_commit(task.version, Lsn::ZERO);
        });
    }
    for version in get_state().get_applied_version() + 1..=task.version {
        if !run_in_transaction(|| apply::apply_entry(version, task.lsn, version == task.version)) {
            return;
        }
    }
}

pub unsafe fn run_in_transaction<T>(operation: impl FnOnce() -> T) -> T {
    pg_sys::SetCurrentStatementStartTimestamp();
    pg_sys::StartTransactionCommand();
    pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
    let result = operation();
    pg_sys::PopActiveSnapshot();
    pg_sys::CommitTransactionCommand();
    result
}
