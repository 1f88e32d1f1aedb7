//! Sequential scans and ANALYZE.

use std::ffi::c_int;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Relation, ScanDirection, TableScanDesc, TupleTableSlot};

use crate::error::raise_unsupported;
use crate::ffi;
use crate::scan::{SlotScan, StateBox};

#[repr(C)]
struct ScanDescriptor {
    base: pg_sys::TableScanDescData,
    state: StateBox<SlotScan>,
}

#[pg_guard]
pub unsafe extern "C-unwind" fn begin_scan(
    table: Relation,
    snapshot: pg_sys::Snapshot,
    key_count: c_int,
    _keys: *mut pg_sys::ScanKeyData,
    parallel_scan: pg_sys::ParallelTableScanDesc,
    flags: u32,
) -> TableScanDesc {
    assert!(key_count == 0 && parallel_scan.is_null(), "only catalogs and heaps get scan keys and parallel scans");
    let base = pg_sys::TableScanDescData { rs_rd: table, rs_snapshot: snapshot, rs_flags: flags, ..Default::default() };
    let descriptor = ffi::allocate_zeroed::<ScanDescriptor>();
    descriptor.write(ScanDescriptor { base, state: StateBox::new(SlotScan::for_table(table)) });
    descriptor.cast()
}

#[pg_guard]
pub unsafe extern "C-unwind" fn end_scan(descriptor: TableScanDesc) {
    let ScanDescriptor { base, state } = descriptor.cast::<ScanDescriptor>().read();
    state.free();
    if base.rs_flags & pg_sys::ScanOptions::SO_TEMP_SNAPSHOT != 0 {
        pg_sys::UnregisterSnapshot(base.rs_snapshot);
    }
    pg_sys::pfree(descriptor.cast());
}

#[pg_guard]
pub unsafe extern "C-unwind" fn restart_scan(
    descriptor: TableScanDesc,
    _keys: *mut pg_sys::ScanKeyData,
    _sets_parameters: bool,
    _allows_strategy: bool,
    _allows_synchronization: bool,
    _allows_page_mode: bool,
) {
    *(*descriptor.cast::<ScanDescriptor>()).state.get() = SlotScan::for_table((*descriptor).rs_rd);
}

#[pg_guard]
pub unsafe extern "C-unwind" fn store_next_row(
    descriptor: TableScanDesc,
    direction: ScanDirection::Type,
    slot: *mut TupleTableSlot,
) -> bool {
    let ScanDescriptor { base, state } = &*descriptor.cast::<ScanDescriptor>();
    state.get().store_next_row(base.rs_rd, base.rs_snapshot, direction, slot)
}

/// The table reports one block, which holds all its rows.
#[pg_guard]
pub unsafe extern "C-unwind" fn analyze_next_block(
    _descriptor: TableScanDesc,
    stream: *mut pg_sys::ReadStream,
) -> bool {
    pg_sys::read_stream_next_block(stream, &mut std::ptr::null_mut()) != pg_sys::InvalidBlockNumber
}

#[pg_guard]
pub unsafe extern "C-unwind" fn analyze_next_row(
    descriptor: TableScanDesc,
    _oldest_xmin: pg_sys::TransactionId,
    live_row_count: *mut f64,
    _dead_row_count: *mut f64,
    slot: *mut TupleTableSlot,
) -> bool {
    let ScanDescriptor { base, state } = &*descriptor.cast::<ScanDescriptor>();
    let has_row = state.get().store_next_row(base.rs_rd, base.rs_snapshot, ScanDirection::ForwardScanDirection, slot);
    *live_row_count += f64::from(u8::from(has_row));
    has_row
}

#[pg_guard]
pub unsafe extern "C-unwind" fn refuse_sampling(
    _descriptor: TableScanDesc,
    _state: *mut pg_sys::SampleScanState,
) -> bool {
    raise_unsupported("TABLESAMPLE", "Filter with random() instead.")
}
