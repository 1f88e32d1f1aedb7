//! The settings that send a transaction's rows to the log as column files. See `waterline_types::job`.

use std::ffi::CString;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting};
use waterline_ipc::block_on;
use waterline_types::{JobId, Result, error};

use super::StorageTransaction;
use crate::pg::error::raise_error;

static THRESHOLD_KIB: GucSetting<i32> = GucSetting::<i32>::new(64 * 1024);
static LOAD_JOB: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
static LOAD_TASK: GucSetting<i32> = GucSetting::<i32>::new(-1);

pub fn define_settings() {
    GucRegistry::define_int_guc(
        c"waterline.bulk_load_threshold",
        c"Size of a transaction's inserted rows from which it commits them as column files.",
        c"Such rows may exceed the disk of the log, and are cold. -1 turns this off.",
        &THRESHOLD_KIB,
        -1,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_KB,
    );
    GucRegistry::define_string_guc(
        c"waterline.load_job",
        c"The job of waterline.load_task.",
        c"",
        &LOAD_JOB,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL,
    );
    GucRegistry::define_int_guc(
        c"waterline.load_task",
        c"The task of `waterline load` that the next transaction runs.",
        c"",
        &LOAD_TASK,
        -1,
        i32::MAX,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL,
    );
}

#[inline]
pub fn get_threshold_bytes() -> Option<usize> {
    usize::try_from(THRESHOLD_KIB.get()).ok().map(|size_kib| size_kib << 10)
}

/// Must precede the first use of `transaction`.
#[inline]
pub(super) fn configure_transaction(transaction: &mut StorageTransaction) -> Result<()> {
    transaction.set_bulk_threshold(get_threshold_bytes());
    u32::try_from(LOAD_TASK.get()).map_or(Ok(()), |task| begin_task(transaction, task))
}

#[cold]
fn begin_task(transaction: &mut StorageTransaction, task: u32) -> Result<()> {
    let text = LOAD_JOB.get().unwrap_or_default();
    let job = text.to_string_lossy().parse().map(JobId);
    let job = job.map_err(|_| error!(InvalidInput, "waterline.load_job is {text:?}; expected the id of a job"))?;
    let control = block_on(transaction.fetch_control_state())?;
    transaction.begin_task(job, task, control.bulk.require_job(job)?.definition.tables.iter().copied());
    Ok(())
}

/// Must precede the commit. It would otherwise publish a part of a load whose task was set too late.
#[inline]
pub fn check_task_began() {
    if LOAD_TASK.get() >= 0
        && super::with_active(|transaction| transaction.has_writes() && !transaction.is_task()) == Some(true)
    {
        raise_error(error!(InvalidInput, "waterline.load_task must be set before the transaction begins"));
    }
}
