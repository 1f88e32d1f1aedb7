//! Runs the tasks of a build in this backend and in PostgreSQL's parallel workers, which inherit its user and settings
//! and pass their errors to it.

use std::sync::atomic::{AtomicU32, Ordering};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Oid, Relation};
use waterline_ipc::block_on;

use super::{BLOCKS_TOTAL, Build, TUPLES_TOTAL, is_transient};
use crate::pg::error::raise_error;
use crate::pg::ffi::allocate_zeroed;
use crate::transaction::catalog::{OpenRelation, store};

const SHARED_STATE_KEY: u64 = 1;

#[repr(C)]
struct SharedState {
    table: Oid,
    index: Oid,
    next_task: AtomicU32,
}

pub(super) unsafe fn run_tasks(build: &mut Build) {
    let task_count = build.source.task_start_keys.len() as u32;
    let sample =
        store::run_separately(|storage| block_on(storage.split_table(build.source.table, build.source.lsn, u64::MAX)));
    pg_sys::pgstat_progress_update_param(TUPLES_TOTAL, sample.tiered_row_count as i64);
    pg_sys::pgstat_progress_update_param(BLOCKS_TOTAL, task_count.into());
    let worker_count = pg_sys::max_parallel_workers.min(task_count as i32 - 1);
    if worker_count > 0 && is_parallel_safe(build.index) {
        run_with_workers(build, worker_count);
    }
    // A task that met a transient failure, or could not run in parallel mode, is left.
    let control = build.run_with_retries(|_, storage| store::fetch_current_control_state(storage));
    let state = build.job.and_then(|job| control.bulk.jobs.get(&job));
    for task in (0..task_count).filter(|&task| !state.is_some_and(|state| state.is_task_finished(task))) {
        build.run_with_retries(|build, storage| build.run_task(storage, task));
    }
}

unsafe fn is_parallel_safe(index: Relation) -> bool {
    let (root, global) = (allocate_zeroed::<pg_sys::PlannerInfo>(), allocate_zeroed::<pg_sys::PlannerGlobal>());
    ((*root).glob, (*global).maxParallelHazard) = (global, pg_sys::PROPARALLEL_UNSAFE as _);
    let lists = [pg_sys::RelationGetIndexExpressions(index), pg_sys::RelationGetIndexPredicate(index)];
    lists.into_iter().all(|list| pg_sys::is_parallel_safe(root, list.cast()))
}

unsafe fn run_with_workers(build: &mut Build, worker_count: i32) {
    pg_sys::EnterParallelMode();
    let context =
        pg_sys::CreateParallelContext(c"libwaterline".as_ptr(), c"waterline_run_index_worker".as_ptr(), worker_count);
    (*context).estimator.space_for_chunks += size_of::<SharedState>().next_multiple_of(pg_sys::ALIGNOF_BUFFER as usize);
    (*context).estimator.number_of_keys += 1;
    pg_sys::InitializeParallelDSM(context);
    let state = pg_sys::shm_toc_allocate((*context).toc, size_of::<SharedState>()).cast::<SharedState>();
    state.write(SharedState { table: (*build.table).rd_id, index: (*build.index).rd_id, next_task: AtomicU32::new(0) });
    pg_sys::shm_toc_insert((*context).toc, SHARED_STATE_KEY, state.cast());
    pg_sys::LaunchParallelWorkers(context);
    claim_tasks(build, &*state);
    pg_sys::WaitForParallelWorkersToFinish(context);
    pg_sys::DestroyParallelContext(context);
    pg_sys::ExitParallelMode();
}

unsafe fn claim_tasks(build: &mut Build, state: &SharedState) {
    let task_count = build.source.task_start_keys.len() as u32;
    while let Some(task) = Some(state.next_task.fetch_add(1, Ordering::Relaxed)).filter(|&task| task < task_count) {
        match build.try_with_retries(|build, storage| build.run_task(storage, task)) {
            // A worker's error would end the job.
            Err(error) if is_transient(&error) => return,
            Err(error) => raise_error(error),
            Ok(()) => {}
        }
    }
}

#[unsafe(no_mangle)]
#[pg_guard]
pub unsafe extern "C-unwind" fn waterline_run_index_worker(
    _segment: *mut pg_sys::dsm_segment,
    contents: *mut pg_sys::shm_toc,
) {
    let state = &*pg_sys::shm_toc_lookup(contents, SHARED_STATE_KEY, false).cast::<SharedState>();
    let [table, index] = [state.table, state.index].map(|oid| OpenRelation::open(oid, pg_sys::AccessShareLock));
    if let Some(mut build) = Build::open_job(table.0, index.0) {
        claim_tasks(&mut build, state);
    }
}
