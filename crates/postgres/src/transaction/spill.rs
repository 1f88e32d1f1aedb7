//! Keeps the temporary files of all transactions of the node, for their writes and their row handles, and those of the
//! change feed, within its disk budget.

use std::cell::Cell;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard, pg_sys};
use waterline_ipc::disk_usage::{DiskUsage, FileOwner};
use waterline_transaction::change_feed::SpillOptions;
use waterline_types::Result;

use crate::pg::local::BackendLocal;

/// Relative to the data directory, which is a backend's working directory.
pub const DIRECTORY: &str = "base";

static DISK_BUDGET_MIB: GucSetting<i32> = GucSetting::<i32>::new(i32::MAX);
/// In shared memory.
static NODE_USAGE: BackendLocal<Cell<Option<DiskUsage>>> = BackendLocal::new(Cell::new(None));
static OWN_BYTES: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
/// Outlasts transactions, because a sender runs one for each batch. `None` until the exit callback is registered.
static FEED_BYTES: BackendLocal<Cell<Option<usize>>> = BackendLocal::new(Cell::new(None));

/// Runs in the postmaster, after it has mapped the block table.
pub unsafe fn initialize() {
    GucRegistry::define_int_guc(
        c"waterline.disk_budget",
        c"Disk space for temporary tables and the temporary files of all open transactions and scans.",
        c"The node sets it to its disk_budget.",
        &DISK_BUDGET_MIB,
        1,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::UNIT_MB,
    );
    NODE_USAGE.set(Some(super::block_locks::get_table().reset_disk_usage()));
}

pub fn get_node_usage() -> DiskUsage<'static> {
    NODE_USAGE.get().expect("shared memory is attached before the first transaction")
}

/// Must precede each write to a temporary file. The reservation lasts until `release_disk_space`.
pub fn reserve_disk_space(byte_count: usize) -> Result<()> {
    reserve_node_space(byte_count).inspect(|()| OWN_BYTES.set(OWN_BYTES.get() + byte_count))
}

fn reserve_node_space(byte_count: usize) -> Result<()> {
    let budget_bytes = (DISK_BUDGET_MIB.get() as u64) << 20;
    get_node_usage().reserve_bytes(FileOwner::Backend, byte_count as u64, budget_bytes, DIRECTORY.as_ref())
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
    get_node_usage().release_bytes(FileOwner::Backend, byte_count as u64);
}

/// A FATAL error runs no destructors.
#[pg_guard]
unsafe extern "C-unwind" fn release_feed_space_at_exit(_exit_code: i32, _argument: pg_sys::Datum) {
    release_feed_space(FEED_BYTES.get().unwrap_or(0));
}

pub fn release_disk_space() {
    if let byte_count @ 1.. = OWN_BYTES.take() {
        get_node_usage().release_bytes(FileOwner::Backend, byte_count as u64);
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
