//! The table access method.

mod analyze;
pub mod deleted_versions;
mod fetch;
mod foreign_keys;
mod increment_plan;
mod increments;
pub mod key_prefixes;
mod listed_rows;
mod lock;
mod modify;
mod moves;
mod relocation;
pub mod row_count;
mod row_id;
mod scan;
mod storage;
mod wide_values;

use std::cell::Cell;
use std::mem::MaybeUninit;

use pgrx::pg_sys::{self, TableAmRoutine};

pub use self::foreign_keys::{
    DeferredTriggers, can_capture_triggers, capture_triggers, install_hooks, record_constraint_setting,
};
pub use self::increments::KeyedUpdate;
pub use self::lock::{
    LockedRowScope, create_lock_mark, find_stable_row, has_own_write_since, lock_if_absent, lock_key, lock_key_if_free,
    lock_stable_row, record_scan_lock, try_lock_if_absent,
};
pub use self::modify::{may_have_deleted_rows, record_deletion};
pub use self::moves::{Destination, find_committed_move};
pub use self::relocation::Relocation;
pub use self::row_id::{attach_row_ids, detach_row_ids};
pub use self::scan::get_slot_scan;
pub use self::storage::{
    clear_new_storage, copy_table, declare_new_storage, is_built_above, is_new_storage, is_newer_storage, record_build,
    renew_storage,
};
pub use self::wide_values::clear_wide_values;
use crate::access::slot;
use crate::pg::local::BackendLocal;

static ROUTINE: BackendLocal<Cell<MaybeUninit<TableAmRoutine>>> = BackendLocal::new(Cell::new(MaybeUninit::uninit()));

#[inline]
pub fn get_routine() -> *const TableAmRoutine {
    ROUTINE.as_ptr().cast()
}

/// The entry points that are left out belong to TID range scans, TOAST tables and btree pages,
/// none of which a stored table has.
pub fn initialize_routine() {
    ROUTINE.set(MaybeUninit::new(TableAmRoutine {
        type_: pg_sys::NodeTag::T_TableAmRoutine,
        slot_callbacks: Some(get_slot_operations),
        scan_begin: Some(scan::begin_scan),
        scan_end: Some(scan::end_scan),
        scan_rescan: Some(scan::restart_scan),
        scan_getnextslot: Some(scan::store_next_row),
        parallelscan_estimate: Some(scan::get_shared_state_size),
        parallelscan_initialize: Some(scan::initialize_shared_state),
        parallelscan_reinitialize: Some(scan::restart_shared_scan),
        scan_analyze_next_block: Some(analyze::start_next_block),
        scan_analyze_next_tuple: Some(analyze::supply_next_row),
        scan_bitmap_next_tuple: Some(scan::store_next_bitmap_row),
        scan_sample_next_block: Some(scan::refuse_sampling),
        index_fetch_begin: Some(fetch::begin_index_fetch),
        index_fetch_reset: Some(fetch::reset_index_fetch),
        index_fetch_end: Some(fetch::end_index_fetch),
        index_fetch_tuple: Some(fetch::fetch_indexed_row),
        tuple_fetch_row_version: Some(fetch::fetch_version),
        tuple_tid_valid: Some(fetch::is_identifier_valid),
        tuple_get_latest_tid: Some(fetch::find_latest_version),
        tuple_satisfies_snapshot: Some(fetch::is_slot_visible),
        tuple_insert: Some(modify::insert_row),
        tuple_insert_speculative: Some(modify::insert_row_speculatively),
        tuple_complete_speculative: Some(modify::complete_speculation),
        multi_insert: Some(modify::insert_rows),
        tuple_delete: Some(modify::delete_row),
        tuple_update: Some(modify::update_row),
        tuple_lock: Some(lock::lock_row),
        relation_set_new_filelocator: Some(storage::create_storage),
        relation_nontransactional_truncate: Some(storage::truncate_new_table),
        relation_copy_data: Some(storage::refuse_tablespace_change),
        relation_copy_for_cluster: Some(storage::copy_rows),
        relation_vacuum: Some(storage::skip_vacuum),
        index_build_range_scan: Some(storage::refuse_index_type),
        index_validate_scan: Some(crate::access::index::skip_validation),
        relation_size: Some(storage::get_size),
        relation_needs_toast_table: Some(storage::needs_toast_table),
        relation_fetch_toast_slice: Some(wide_values::fetch_value_slice),
        relation_estimate_size: Some(crate::hooks::planner::estimate_table_size),
        ..TableAmRoutine::default()
    }));
}

unsafe extern "C-unwind" fn get_slot_operations(_table: pg_sys::Relation) -> *const pg_sys::TupleTableSlotOps {
    slot::get_operations()
}
