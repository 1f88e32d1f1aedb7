//! Counts the files of a session's temporary tables and their indexes against the node's disk budget.
//!
//! PostgreSQL has no hook for the growth of a file. So the heap's methods that add rows or index entries first measure the files, if
//! the session has written `CHECK_INTERVAL_BLOCKS` since its last successful check. Methods that free space never fail.

use std::cell::Cell;
use std::ffi::{c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{
    self, BlockNumber, BulkInsertStateData, CommandId, Relation, Snapshot, TableAmRoutine, TupleTableSlot,
};
use waterline_ipc::disk_usage::sum_file_sizes;

use crate::pg::builtin;
use crate::pg::error::OrRaise;
use crate::pg::local::BackendLocal;
use crate::transaction::spill;

const CHECK_INTERVAL_BLOCKS: i64 = 128;

static HEAP_METHODS: BackendLocal<Cell<Option<&TableAmRoutine>>> = BackendLocal::new(Cell::new(None));
/// What the session has added to the node's usage.
static COUNTED_BYTES: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
/// The value of `local_blks_written` at the last successful check.
static CHECKED_BLOCK_COUNT: BackendLocal<Cell<i64>> = BackendLocal::new(Cell::new(0));
/// The current transaction may have created or removed files, or may do so when it ends.
static NEEDS_MEASUREMENT: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static HAS_EXIT_CALLBACK: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

/// Makes each listed method of the heap first pass its relation to `$check`.
macro_rules! wrap_heap_methods {
    ($($check:ident before $method:ident($($name:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$({
        unsafe extern "C-unwind" fn $method(relation: Relation, $($name: $type),*) $(-> $result)? {
            if (*relation).rd_islocaltemp {
                pgrx::pgrx_extern_c_guard(|| $check(relation));
            }
            let method = HEAP_METHODS.get().and_then(|methods| methods.$method).expect("the heap has every method");
            // An error may jump over this frame, which has nothing to drop.
            method(relation, $($name),*)
        }
        builtin::overwrite_constant(&raw const (*pg_sys::GetHeapamTableAmRoutine()).$method, Some($method)).or_raise();
    })*};
}

/// Must run in the postmaster.
#[allow(clippy::too_many_arguments)]
pub unsafe fn install_hooks() {
    HEAP_METHODS.set(Some(Box::leak(Box::new(*pg_sys::GetHeapamTableAmRoutine()))));
    wrap_heap_methods! {
        check_write before tuple_insert(
            slot: *mut TupleTableSlot, command: CommandId, options: c_int, state: *mut BulkInsertStateData
        );
        check_write before tuple_insert_speculative(
            slot: *mut TupleTableSlot, command: CommandId, options: c_int, state: *mut BulkInsertStateData, token: u32
        );
        check_write before multi_insert(
            slots: *mut *mut TupleTableSlot, slot_count: c_int, command: CommandId, options: c_int,
            state: *mut BulkInsertStateData
        );
        check_write before tuple_update(
            old_tid: pg_sys::ItemPointer, slot: *mut TupleTableSlot, command: CommandId, snapshot: Snapshot,
            crosscheck: Snapshot, should_wait: bool, failure: *mut pg_sys::TM_FailureData,
            lock_mode: *mut pg_sys::LockTupleMode::Type, updated_indexes: *mut pg_sys::TU_UpdateIndexes::Type
        ) -> pg_sys::TM_Result::Type;
        check_index_build before index_build_range_scan(
            index: Relation, index_info: *mut pg_sys::IndexInfo, allows_sync: bool, is_any_visible: bool,
            reports_progress: bool, first_block: BlockNumber, block_count: BlockNumber,
            callback: pg_sys::IndexBuildCallback, callback_state: *mut c_void, scan: pg_sys::TableScanDesc
        ) -> f64;
    }
}

unsafe fn check_write(_table: Relation) {
    if pg_sys::pgBufferUsage.local_blks_written >= CHECKED_BLOCK_COUNT.get() + CHECK_INTERVAL_BLOCKS {
        check_disk_budget();
    }
}

/// `local_blks_written` omits the blocks of a build. TRUNCATE builds indexes too, and must succeed.
unsafe fn check_index_build(table: Relation) {
    let block_count = pg_sys::RelationGetNumberOfBlocksInFork(table, pg_sys::ForkNumber::MAIN_FORKNUM);
    if i64::from(block_count) >= CHECK_INTERVAL_BLOCKS {
        check_disk_budget();
    }
}

unsafe fn check_disk_budget() {
    NEEDS_MEASUREMENT.set(true);
    measure_files();
    spill::reserve_disk_space(0).or_raise();
    CHECKED_BLOCK_COUNT.set(pg_sys::pgBufferUsage.local_blks_written);
}

/// Must run before each DDL statement.
pub fn prepare_ddl() {
    NEEDS_MEASUREMENT.set(NEEDS_MEASUREMENT.get() || COUNTED_BYTES.get() > 0);
}

/// Must run before each ReadyForQuery. PostgreSQL removes files only after a transaction's callbacks. Raises no error.
#[inline]
pub unsafe fn update_disk_usage() {
    if NEEDS_MEASUREMENT.get() && !pg_sys::IsTransactionState() {
        NEEDS_MEASUREMENT.set(pg_sys::IsTransactionOrTransactionBlock());
        measure_files();
    }
}

unsafe fn measure_files() {
    if !HAS_EXIT_CALLBACK.replace(true) {
        pg_sys::on_shmem_exit(Some(release_disk_usage), pg_sys::Datum::null());
    }
    let name_prefix = format!("t{}_", { pg_sys::MyProcNumber });
    let byte_count = sum_file_sizes(format!("base/{}", { pg_sys::MyDatabaseId }.to_u32()), &name_prefix);
    spill::get_node_usage().replace_table_bytes(COUNTED_BYTES.replace(byte_count), byte_count);
}

#[pg_guard]
unsafe extern "C-unwind" fn release_disk_usage(_exit_code: c_int, _argument: pg_sys::Datum) {
    spill::get_node_usage().replace_table_bytes(COUNTED_BYTES.take(), 0);
}
