//! CREATE INDEX CONCURRENTLY, as a job that outlasts its statement. See `waterline_types::job`.
//!
//! Invariant: until writers maintain it, the index is empty or has exactly the entries of its table's rows at one
//! position, which the job records. Only `Attach` and `AdvanceIndex` commits change either, and the log leader accepts
//! each once. `tasks` indexes the first position, and `catch_up` moves it forward. The last step excludes writers, in the
//! transaction that marks the index ready for them.

mod catch_up;
mod tasks;
mod workers;
pub mod writer_exclusion;

use std::cell::Cell;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Oid, Relation};
use waterline_ipc::block_on;
use waterline_types::job::{FileSource, IndexSource, JobChange, JobDefinition};
use waterline_types::record::CatalogChange;
use waterline_types::{ClusterVersion, Error, ErrorKind, JobId, Lsn, Result, TableId, error};

use super::layout::{IndexKind, IndexLayout};
use crate::access::relation;
use crate::ddl;
use crate::pg::error::OrRaise;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::store::{self, Storage};
use crate::transaction::{self, bulk, snapshot, spill};

/// The size of an entry with two integers. Larger entries make a build less parallel than it could be.
const ESTIMATED_ENTRY_BYTES: usize = 32;
/// More entries than this are written as files even if the log could hold them, so that they evict few hot rows.
const MAX_ROW_COMMIT_BYTES: usize = 64 << 20;
/// Writers are excluded after a round that is this short, or after this many that were no shorter than an earlier one.
const SHORT_ROUND_DURATION: Duration = Duration::from_millis(20);
const MAX_STALLED_ROUND_COUNT: u32 = 8;
const MAX_ATTEMPT_COUNT: u32 = 8;
/// Before cluster version 5, any concurrent commit of DDL fails an attempt of the cleanup.
const MAX_CLEANUP_ATTEMPT_COUNT: u32 = 256;
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// From this version on, every log leader accepts only the first of a build's completion and cleanup.
const ABORT_CHECK_VERSION: ClusterVersion = ClusterVersion(5);

/// The parameters of `pg_stat_progress_create_index`. A task counts as a block.
const TUPLES_TOTAL: i32 = 11;
const TUPLES_DONE: i32 = 12;
const BLOCKS_TOTAL: i32 = 15;
const BLOCKS_DONE: i32 = 16;

/// The last index whose build this backend has resumed. It may have entries, so no new job may fill it.
static RESUMED_INDEX: BackendLocal<Cell<Oid>> = BackendLocal::new(Cell::new(Oid::INVALID));

struct Build {
    table: Relation,
    index: Relation,
    layout: IndexLayout,
    /// `None` in a cluster of version 3, where a build cannot resume.
    job: Option<JobId>,
    source: IndexSource,
    /// Set while an error must end the job, because resuming it would give the same error or the user has canceled it.
    aborts_on_drop: bool,
}

/// Runs in the transaction that marks `index` ready. Continues its job if it has one.
pub unsafe fn build_concurrently(table: Relation, index: Relation) {
    let mut build = Build::open_job(table, index).unwrap_or_else(|| Build::begin_job(table, index));
    build.aborts_on_drop = true;
    if !build.source.is_indexed {
        workers::run_tasks(&mut build);
        build.run_with_retries(|build, storage| build.attach_files(storage));
    }
    build.run_with_retries(|build, storage| build.run_round(storage));
    // New writers would queue behind a long one, and the rows that change during the wait would lengthen the last round.
    ddl::peers::acquire_locks(&[ddl::locks::HeldLock::for_barrier((*table).rd_id).with_mode(pg_sys::ShareLock)]);
    writer_exclusion::wait_for_local_writers((*table).rd_id);
    build.run_rounds();
    writer_exclusion::exclude_local_writers((*table).rd_id);
    pg_sys::CacheInvalidateRelcache(table);
    ddl::locks::fence::acquire_cluster_locks();
    let last_lsn = snapshot::fetch_newest_lsn();
    while build.source.lsn < last_lsn {
        build.run_with_retries(|build, storage| build.run_round(storage));
    }
    transaction::with(|transaction| {
        transaction.add_catalog_change(CatalogChange::RequireUnwritten(build.source.table, build.source.lsn));
        build.job.inspect(|&job| transaction.add_catalog_change(CatalogChange::Job(JobChange::Abort(job))));
        Ok(())
    });
    build.aborts_on_drop = false;
    waterline_types::fail_points::pause_if_enabled("index_build_completion");
}

/// Continues the job of `index`, and marks the index ready. Raises an error if the job has ended.
pub unsafe fn resume_job(table: Oid, index: Oid) {
    RESUMED_INDEX.set(index);
    pg_sys::index_concurrently_build(table, index);
}

/// The index is complete when it becomes ready, so PostgreSQL's second pass has no row to add. It is the last hook before
/// REINDEX swaps the indexes.
#[pg_guard]
pub unsafe extern "C-unwind" fn skip_validation(
    _table: Relation,
    _index: Relation,
    _info: *mut pg_sys::IndexInfo,
    _snapshot: pg_sys::Snapshot,
    _state: *mut pg_sys::ValidateIndexState,
) {
    if ddl::is_running_reindex() {
        ddl::locks::catalog_readers::wait_for_readers();
    }
}

/// Returns whether `build_concurrently` would continue a job for `index`.
pub unsafe fn has_interrupted_build(index: Relation) -> bool {
    !(*(*index).rd_index).indisready
        && (*(*index).rd_index).indislive
        && store::run_separately(|storage| fetch_job(storage, relation::get_storage_id(index))).is_some()
}

fn fetch_job(storage: &mut Storage, index: TableId) -> Result<Option<(JobId, IndexSource)>> {
    Ok(store::fetch_current_control_state(storage)?.bulk.find_index_job(index).map(|(id, source)| (id, source.clone())))
}

fn is_transient(error: &Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind, Unavailable | OutcomeUnknown | SessionFenced | SerializationFailure | ObjectStore | DiskFull)
}

fn commit_change(storage: &mut Storage, change: JobChange) -> Result<Lsn> {
    storage.add_catalog_change(CatalogChange::Job(change));
    // The log ends the job if its index or its table is dropped.
    store::commit(storage)
}

impl Build {
    unsafe fn open_job(table: Relation, index: Relation) -> Option<Self> {
        let layout = IndexLayout::new(index);
        let (job, source) = store::run_separately(|storage| fetch_job(storage, layout.id))?;
        Some(Self { table, index, layout, job: Some(job), source, aborts_on_drop: false })
    }

    unsafe fn begin_job(table: Relation, index: Relation) -> Self {
        let (layout, table_id) = (IndexLayout::new(index), relation::get_storage_id(table));
        let min_row_count = Self::get_file_threshold().map_or(u64::MAX, |bytes| (bytes / ESTIMATED_ENTRY_BYTES) as u64);
        let (job, source) = store::run_separately(|storage| {
            if RESUMED_INDEX.get() == (*index).rd_id {
                return Err(error!(Canceled, "the build of index {} has ended", layout.id));
            }
            let lsn = block_on(storage.fetch_read_position())?.lsn;
            let mut source =
                IndexSource { table: table_id, lsn, task_start_keys: vec![Bytes::new()], is_indexed: false };
            if block_on(storage.fetch_control_state())?.version.require_version(4, "a job").is_err() {
                return Ok((None, source));
            }
            source.task_start_keys = block_on(storage.split_table(table_id, lsn, min_row_count))?.keys;
            let (tables, job_source) = ([layout.id].into(), Some(source.clone()));
            let definition = JobDefinition { tables, schema_lsn: lsn, input_digest: 0, source: job_source };
            Ok((Some(JobId(commit_change(storage, JobChange::Begin(definition))?.0)), source))
        });
        Self { table, index, layout, job, source, aborts_on_drop: false }
    }

    fn get_file_threshold() -> Option<usize> {
        bulk::get_threshold_bytes().map(|byte_count| byte_count.min(MAX_ROW_COMMIT_BYTES))
    }

    /// Raises the error of `try_with_retries`. After a transient one the job stays open.
    unsafe fn run_with_retries<T>(&mut self, step: impl FnMut(&mut Self, &mut Storage) -> Result<T>) -> T {
        self.try_with_retries(step).inspect_err(|error| self.aborts_on_drop &= !is_transient(error)).or_raise()
    }

    /// Runs `step` in a storage transaction of its own. It may be repeated after it has taken effect, with a current `source`.
    unsafe fn try_with_retries<T>(&mut self, mut step: impl FnMut(&mut Self, &mut Storage) -> Result<T>) -> Result<T> {
        let mut attempt_count = 0;
        loop {
            let result = store::try_run_separately(|storage| {
                if attempt_count > 0 {
                    let job = fetch_job(storage, self.layout.id)?;
                    (_, self.source) =
                        job.ok_or_else(|| error!(Canceled, "the build of index {} has ended", self.layout.id))?;
                }
                spill::configure_spilling(storage);
                step(self, storage)
            });
            spill::release_disk_space();
            attempt_count += 1;
            if !result.as_ref().is_err_and(is_transient) || self.job.is_none() || attempt_count == MAX_ATTEMPT_COUNT {
                return result;
            }
            std::thread::sleep(RETRY_INTERVAL);
            pgrx::check_for_interrupts!();
        }
    }

    /// Commits the writes that make the index that of the rows at `lsn`.
    fn advance_index(&mut self, storage: &mut Storage, lsn: Lsn) -> Result<()> {
        match self.job {
            Some(job) => _ = commit_change(storage, JobChange::AdvanceIndex { job, from: self.source.lsn, to: lsn })?,
            None => _ = block_on(storage.commit(Lsn::MAX))?,
        }
        (self.source.lsn, self.source.is_indexed) = (lsn, true);
        Ok(())
    }

    unsafe fn attach_files(&mut self, storage: &mut Storage) -> Result<()> {
        let Some(job) = self.job.filter(|_| !self.source.is_indexed) else { return Ok(()) };
        if self.layout.kind == IndexKind::Unique
            && let Some((key, row)) = block_on(storage.find_duplicate_entry(job, self.layout.id))?
        {
            return self.raise_duplicate(storage, self.layout.get_row_key(&key, &row), self.source.lsn);
        }
        let source = FileSource::Job { job, task_count: self.source.task_start_keys.len() as u32 };
        let lsn = commit_change(storage, JobChange::Attach { source, tables: vec![self.layout.id] })?;
        self.source.is_indexed = true;
        // Until then every request for the index waits, and so would writers.
        block_on(storage.wait_for_fold(lsn)).map(drop)
    }

    /// Catches up until the rounds are short or stop getting shorter.
    unsafe fn run_rounds(&mut self) {
        let (mut min_duration, mut stalled_count) = (Duration::MAX, 0);
        while min_duration > SHORT_ROUND_DURATION && stalled_count < MAX_STALLED_ROUND_COUNT {
            let start_time = Instant::now();
            let row_count = self.run_with_retries(|build, storage| build.run_round(storage));
            let duration = start_time.elapsed();
            pgrx::debug1!("indexed {row_count} changed rows through LSN {} in {duration:?}", self.source.lsn);
            stalled_count += u32::from(duration >= min_duration);
            min_duration = min_duration.min(duration);
        }
    }

    /// Fails if the job has ended. Another node may have completed it while this one was paused, and the index is then valid.
    fn commit_cleanup(&self, storage: &mut Storage) -> Result<Lsn> {
        // Its entries would keep the values of deleted rows.
        storage.add_catalog_change(CatalogChange::EndIndexMaintenance(self.layout.id));
        if let Some(job) = self.job {
            let control = store::fetch_current_control_state(storage)?;
            control.bulk.require_job(job)?;
            storage.add_catalog_change(CatalogChange::Job(JobChange::Abort(job)));
            // A log leader that supports only version 4 accepts the `Abort` of an ended job. It still rejects the later of
            // the two commits, because the completion writes `HISTORY`, and requires the source table to be unwritten.
            if control.version < ABORT_CHECK_VERSION {
                storage.add_catalog_change(CatalogChange::RequireUnwritten(store::HISTORY, control.lsn));
                storage.mark_table_written(self.source.table);
            }
        }
        waterline_types::fail_points::pause_if_enabled("index_build_cleanup");
        store::commit(storage)
    }
}

impl Drop for Build {
    fn drop(&mut self) {
        if !self.aborts_on_drop {
            return;
        }
        let deadline = Instant::now() + CLEANUP_TIMEOUT;
        for _ in (0..MAX_CLEANUP_ATTEMPT_COUNT).take_while(|_| Instant::now() < deadline) {
            // SAFETY: it raises no error. If it fails, the job stays open as it does after a crash.
            let result = unsafe { store::try_run_separately(|storage| self.commit_cleanup(storage)) };
            if !result.is_err_and(|error| error.kind == ErrorKind::SerializationFailure) {
                return;
            }
        }
    }
}
