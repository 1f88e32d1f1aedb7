//! Sequential scans and bitmap scans.

use std::ffi::c_int;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Relation, ScanDirection, TableScanDesc, TupleTableSlot};
use waterline_ipc::block_on;
use waterline_transaction::request::SharedScanId;

use super::analyze::Sampler;
use crate::access::scan::{IndexUnion, SharedScanState, SlotScan, StateBox};
use crate::pg::error::raise_unsupported;
use crate::pg::ffi;
use crate::transaction::{self, parallel};

#[repr(C)]
pub struct ScanDescriptor {
    pub base: pg_sys::TableScanDescData,
    pub state: StateBox<ScanState>,
}

pub struct ScanState {
    rows: SlotScan,
    /// Takes the place of `rows` in ANALYZE.
    pub sampler: Option<Sampler>,
    /// Takes the place of `rows` in a bitmap scan, from its first row.
    index_union: Option<IndexUnion>,
    /// In the leader of a parallel scan, the first id. Shared memory is gone when the scan ends.
    created_id: Option<SharedScanId>,
}

pub unsafe fn get_slot_scan<'a>(descriptor: TableScanDesc) -> Option<&'a SlotScan> {
    Some(&descriptor.cast::<ScanDescriptor>().as_ref()?.state.get().rows)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn begin_scan(
    table: Relation,
    snapshot: pg_sys::Snapshot,
    key_count: c_int,
    keys: *mut pg_sys::ScanKeyData,
    parallel_scan: pg_sys::ParallelTableScanDesc,
    flags: u32,
) -> TableScanDesc {
    let base = pg_sys::TableScanDescData {
        rs_rd: table,
        rs_snapshot: snapshot,
        rs_nkeys: key_count,
        rs_key: copy_keys(keys, key_count),
        rs_flags: flags,
        rs_parallel: parallel_scan,
        ..Default::default()
    };
    let rows = SlotScan::for_table(table, parallel_scan.cast(), false);
    let created_id =
        parallel_scan.cast::<SharedScanState>().as_ref().filter(|_| !parallel::is_worker()).map(|state| state.id);
    if flags & pg_sys::ScanOptions::SO_TYPE_SEQSCAN != 0 {
        ffi::count_scan(table);
    }
    let descriptor = ffi::allocate_zeroed::<ScanDescriptor>();
    descriptor.write(ScanDescriptor {
        base,
        state: StateBox::new(ScanState { rows, sampler: None, index_union: None, created_id }),
    });
    descriptor.cast()
}

#[pg_guard]
pub unsafe extern "C-unwind" fn end_scan(descriptor: TableScanDesc) {
    let ScanDescriptor { base, state } = descriptor.cast::<ScanDescriptor>().read();
    if let Some(id) = state.get().created_id {
        transaction::with_active(|transaction| transaction.close_shared_scan(id));
    }
    state.free();
    if base.rs_flags & pg_sys::ScanOptions::SO_TEMP_SNAPSHOT != 0 {
        pg_sys::UnregisterSnapshot(base.rs_snapshot);
    }
    pg_sys::pfree(descriptor.cast());
}

#[pg_guard]
pub unsafe extern "C-unwind" fn restart_scan(
    descriptor: TableScanDesc,
    keys: *mut pg_sys::ScanKeyData,
    _sets_parameters: bool,
    _allows_strategy: bool,
    _allows_synchronization: bool,
    _allows_page_mode: bool,
) {
    let ScanDescriptor { base, state } = &*descriptor.cast::<ScanDescriptor>();
    if !keys.is_null() && base.rs_nkeys > 0 {
        base.rs_key.copy_from(keys, base.rs_nkeys as usize);
    }
    state.get().rows = SlotScan::for_table(base.rs_rd, base.rs_parallel.cast(), true);
    state.get().index_union = None;
}

pub unsafe extern "C-unwind" fn get_shared_state_size(_table: Relation) -> usize {
    size_of::<SharedScanState>()
}

#[pg_guard]
pub unsafe extern "C-unwind" fn initialize_shared_state(
    table: Relation,
    state: pg_sys::ParallelTableScanDesc,
) -> usize {
    ((*state).phs_locator, (*state).phs_syncscan) = ((*table).rd_locator, false);
    (*state.cast::<SharedScanState>()).id = transaction::with(|transaction| block_on(transaction.create_shared_scan()));
    size_of::<SharedScanState>()
}

#[pg_guard]
pub unsafe extern "C-unwind" fn restart_shared_scan(table: Relation, state: pg_sys::ParallelTableScanDesc) {
    transaction::with_active(|transaction| transaction.close_shared_scan((*state.cast::<SharedScanState>()).id));
    initialize_shared_state(table, state);
}

#[pg_guard]
pub unsafe extern "C-unwind" fn store_next_row(
    descriptor: TableScanDesc,
    direction: ScanDirection::Type,
    slot: *mut TupleTableSlot,
) -> bool {
    let ScanDescriptor { base, state } = &*descriptor.cast::<ScanDescriptor>();
    while state.get().rows.store_next_row(base.rs_rd, base.rs_snapshot, direction, slot) {
        if (0..base.rs_nkeys as usize).all(|index| matches_key(&mut *base.rs_key.add(index), slot)) {
            return true;
        }
        pgrx::check_for_interrupts!();
    }
    false
}

/// Only other libraries pass scan keys.
unsafe fn copy_keys(keys: *mut pg_sys::ScanKeyData, key_count: c_int) -> *mut pg_sys::ScanKeyData {
    if key_count == 0 {
        return std::ptr::null_mut();
    }
    ffi::copy_slice(std::slice::from_raw_parts(keys, key_count as usize)).as_ptr().cast_mut()
}

/// `HeapKeyTest` for one key.
#[cold]
unsafe fn matches_key(key: &mut pg_sys::ScanKeyData, slot: *mut TupleTableSlot) -> bool {
    if key.sk_attno < 1 {
        raise_unsupported("a scan key on a system column", "Use SPI.");
    }
    let value = ffi::Datums::from_slot(slot).get(key.sk_attno as usize - 1);
    value.filter(|_| key.sk_flags as u32 & pg_sys::SK_ISNULL == 0).is_some_and(|value| {
        pg_sys::FunctionCall2Coll(&mut key.sk_func, key.sk_collation, value, key.sk_argument).value() != 0
    })
}

#[pg_guard]
pub unsafe extern "C-unwind" fn store_next_bitmap_row(
    descriptor: TableScanDesc,
    slot: *mut TupleTableSlot,
    needs_recheck: *mut bool,
    _lossy_page_count: *mut u64,
    _exact_page_count: *mut u64,
) -> bool {
    let ScanDescriptor { base, state } = &mut *descriptor.cast::<ScanDescriptor>();
    *needs_recheck = true;
    let read_bitmap = || IndexUnion::from_bitmap(&raw mut base.st.rs_tbmiterator);
    state.get().index_union.get_or_insert_with(read_bitmap).store_next_row(base, slot)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn refuse_sampling(
    _descriptor: TableScanDesc,
    _state: *mut pg_sys::SampleScanState,
) -> bool {
    raise_unsupported("TABLESAMPLE", "Filter with random() instead.")
}
