//! Sequential scans.

use std::ffi::c_int;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Relation, ScanDirection, TableScanDesc, TupleTableSlot};

use super::analyze::Sampler;
use crate::error::raise_unsupported;
use crate::ffi;
use crate::scan::{SlotScan, StateBox};

#[repr(C)]
pub struct ScanDescriptor {
    pub base: pg_sys::TableScanDescData,
    pub state: StateBox<ScanState>,
}

pub struct ScanState {
    rows: SlotScan,
    /// Takes the place of `rows` in ANALYZE.
    pub sampler: Option<Sampler>,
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
    descriptor.write(ScanDescriptor {
        base,
        state: StateBox::new(ScanState { rows: SlotScan::for_table(table), sampler: None }),
    });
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
    (*descriptor.cast::<ScanDescriptor>()).state.get().rows = SlotScan::for_table((*descriptor).rs_rd);
}

#[pg_guard]
pub unsafe extern "C-unwind" fn store_next_row(
    descriptor: TableScanDesc,
    direction: ScanDirection::Type,
    slot: *mut TupleTableSlot,
) -> bool {
    let ScanDescriptor { base, state } = &*descriptor.cast::<ScanDescriptor>();
    state.get().rows.store_next_row(base.rs_rd, base.rs_snapshot, direction, slot)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn refuse_sampling(
    _descriptor: TableScanDesc,
    _state: *mut pg_sys::SampleScanState,
) -> bool {
    raise_unsupported("TABLESAMPLE", "Filter with random() instead.")
}
