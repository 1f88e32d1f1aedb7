//! Keeps the temporary files of all transactions of the node, for their writes and their row handles, and those of the
//! change feed, within its disk budget.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard, pg_sys};
use waterline_transaction::change_feed::SpillOptions;
use waterline_types::{Result, error};

use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

/// Relative to the data directory, which is a backend's working directory.
pub const DIRECTORY: &str = "base";

#[derive(Default)]
struct NodeUsage {
    reserved_bytes: AtomicUsize,
    /// The sum of each session's last measurement, so it can include files that were removed since.
    temporary_table_bytes: AtomicUsize,
}

static DISK_BUDGET_MIB: GucSetting<i32> = GucSetting::<i32>::new(i32::MAX);
/// In shared memory.
static NODE_USAGE: BackendLocal<Cell<Option<&NodeUsage>>> = BackendLocal::new(Cell::new(None));
static OWN_BYTES: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
/// Outlasts transactions, because a sender runs one for each batch. `None` until the exit callback is registered.
static FEED_BYTES: BackendLocal<Cell<Option<usize>>> = BackendLocal::new(Cell::new(None));
static NEXT_STARTUP_HOOK: BackendLocal<Cell<pg_sys::shmem_startup_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn initialize() {
    GucRegistry::define_int_guc(
        c"waterline.disk_budget",
        c"Disk space for temporary tables and the temporary files of all open transactions.",
        c"The node sets it to its disk_budget.",
        &DISK_BUDGET_MIB,
        1,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::UNIT_MB,
    );
    NEXT_STARTUP_HOOK.set((&raw mut pg_sys::shmem_startup_hook).replace(Some(attach_memory)));
}

/// The counters fit in the 100 kB that PostgreSQL keeps for allocations that were not requested.
#[pg_guard]
unsafe extern "C-unwind" fn attach_memory() {
    if let Some(next_hook) = NEXT_STARTUP_HOOK.get() {
        call_guarded!(next_hook());
    }
    let usage = pg_sys::ShmemInitStruct(c"waterline spill".as_ptr(), size_of::<NodeUsage>(), &mut false);
    usage.cast::<NodeUsage>().write(NodeUsage::default());
    NODE_USAGE.set(usage.cast::<NodeUsage>().as_ref());
}

fn get_node_usage() -> &'static NodeUsage {
    NODE_USAGE.get().expect("shared memory is attached before the first transaction")
}

/// Must precede each write to a temporary file. The reservation lasts until `release_disk_space`.
pub fn reserve_disk_space(byte_count: usize) -> Result<()> {
    reserve_node_space(byte_count).inspect(|()| OWN_BYTES.set(OWN_BYTES.get() + byte_count))
}

fn reserve_node_space(byte_count: usize) -> Result<()> {
    let budget_mib = DISK_BUDGET_MIB.get() as usize;
    let usage = get_node_usage();
    let try_reserve = |table_bytes: usize| {
        let is_within_budget = |reserved_bytes: &usize| reserved_bytes + table_bytes <= budget_mib << 20;
        let add_bytes = |reserved_bytes| Some(reserved_bytes + byte_count).filter(is_within_budget);
        usage.reserved_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes)
    };
    let result = try_reserve(usage.temporary_table_bytes.load(Ordering::Relaxed));
    result.or_else(|_| try_reserve(crate::transaction::temporary_tables::measure_node_files())).map_err(|_| {
        error!(
            DiskFull,
            "temporary tables and the temporary files of open transactions exceed the compute node's disk_budget of {budget_mib} MiB"
        )
    })?;
    Ok(())
}

pub fn get_feed_options() -> SpillOptions {
    if FEED_BYTES.get().is_none() {
        // SAFETY: the callback ignores its argument.
        unsafe { pg_sys::on_shmem_exit(Some(release_feed_space_at_exit), pg_sys::Datum::null()) };
        FEED_BYTES.set(Some(0));
    }
    SpillOptions {
        directory: DIRECTORY.into(),
        reserve_disk_space: reserve_feed_space,
        release_disk_space: release_feed_space,
    }
}

fn reserve_feed_space(byte_count: usize) -> Result<()> {
    reserve_node_space(byte_count).inspect(|()| FEED_BYTES.set(FEED_BYTES.get().map(|bytes| bytes + byte_count)))
}

fn release_feed_space(byte_count: usize) {
    FEED_BYTES.set(FEED_BYTES.get().map(|bytes| bytes - byte_count));
    get_node_usage().reserved_bytes.fetch_sub(byte_count, Ordering::Relaxed);
}

/// A FATAL error runs no destructors.
#[pg_guard]
unsafe extern "C-unwind" fn release_feed_space_at_exit(_exit_code: i32, _argument: pg_sys::Datum) {
    release_feed_space(FEED_BYTES.get().unwrap_or(0));
}

/// Accounts for files that already exist, and so can take the node past its budget.
pub fn replace_used_bytes(old_byte_count: usize, new_byte_count: usize) {
    get_node_usage().temporary_table_bytes.fetch_add(new_byte_count.wrapping_sub(old_byte_count), Ordering::Relaxed);
}

pub fn release_disk_space() {
    if let byte_count @ 1.. = OWN_BYTES.take() {
        get_node_usage().reserved_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }
}

#[inline]
pub fn configure_spilling(transaction: &mut super::StorageTransaction) {
    transaction.configure_spilling(
        DIRECTORY.into(),
        crate::pg::settings::get_transaction_memory_bytes(),
        reserve_disk_space,
    );
}
