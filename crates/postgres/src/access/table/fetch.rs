//! Reads row versions by their identifiers.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, IndexFetchTableData, ItemPointer, Relation, SnapshotType, TableScanDesc, TupleTableSlot};
use waterline_ipc::block_on;
use waterline_transaction::{Row, RowRef};

use crate::access::index::{self, FetchDescriptor};
use crate::access::{relation, slot};
use crate::pg::ffi;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::handle::{self, Handle};
use crate::transaction::{self, snapshot};

pub unsafe fn store_version(
    table: Relation,
    row: RowRef<'_>,
    identifier: pg_sys::ItemPointerData,
    slot: *mut TupleTableSlot,
) {
    slot::store_row(slot, &relation::get_layout(table).get_slot_codec(slot), row, identifier);
    (*slot).tts_tableOid = (*table).rd_id;
}

/// Returns the version of the row that `snapshot` sees.
unsafe fn read_visible_version(row: &Handle, snapshot: pg_sys::Snapshot) -> Option<Row> {
    // An own write needs no position if the snapshot sees all own writes.
    if (*snapshot).snapshot_type != SnapshotType::SNAPSHOT_MVCC
        && let Some(version) = transaction::with(|transaction| transaction.get_own_write(row.table, &row.key))
    {
        return version;
    }
    let snapshot = snapshot::resolve(snapshot);
    transaction::with(|transaction| block_on(transaction.get(row.table, &row.key, snapshot)))
}

pub unsafe fn is_visible(row: &Handle, snapshot: pg_sys::Snapshot) -> bool {
    (*snapshot).snapshot_type == SnapshotType::SNAPSHOT_ANY
        || read_visible_version(row, snapshot).is_some_and(|version| version.origin == row.origin)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn begin_index_fetch(table: Relation) -> *mut IndexFetchTableData {
    let descriptor = ffi::allocate_zeroed::<FetchDescriptor>();
    (*descriptor).base.rel = table;
    descriptor.cast()
}

pub unsafe extern "C-unwind" fn reset_index_fetch(_descriptor: *mut IndexFetchTableData) {}

#[pg_guard]
pub unsafe extern "C-unwind" fn end_index_fetch(descriptor: *mut IndexFetchTableData) {
    pg_sys::pfree(descriptor.cast());
}

#[pg_guard]
pub unsafe extern "C-unwind" fn fetch_indexed_row(
    descriptor: *mut IndexFetchTableData,
    identifier: ItemPointer,
    snapshot: pg_sys::Snapshot,
    slot: *mut TupleTableSlot,
    _has_more_versions: *mut bool,
    _is_dead: *mut bool,
) -> bool {
    let FetchDescriptor { base, scan } = &*descriptor.cast::<FetchDescriptor>();
    if !scan.is_null() {
        return index::fetch_row(*scan, slot);
    }
    // The check of a deferred unique constraint looks for the live version of a row that it queued.
    let row = handle::get_handle(*identifier);
    let Some(version) = read_visible_version(&row, snapshot) else { return false };
    store_version(base.rel, RowRef { key: &row.key, origin: version.origin, row: &version.row }, *identifier, slot);
    true
}

#[pg_guard]
pub unsafe extern "C-unwind" fn fetch_version(
    table: Relation,
    identifier: ItemPointer,
    snapshot: pg_sys::Snapshot,
    slot: *mut TupleTableSlot,
) -> bool {
    let layout = relation::get_layout(table);
    if layout.has_user_triggers {
        // A trigger must not run for a row that turns out to be a duplicate.
        prepare_side_effect(SideEffect::Ordered);
    }
    let row = handle::get_handle(*identifier);
    let is_found = row.table == layout.id
        && super::listed_rows::find_visibility(*identifier, snapshot).unwrap_or_else(|| is_visible(&row, snapshot));
    if is_found {
        store_version(table, row.as_row(), *identifier, slot);
    }
    is_found
}

/// A scan for several identifiers then removes those that are repeated bit for bit, so each is made canonical.
#[pg_guard]
pub unsafe extern "C-unwind" fn is_identifier_valid(scan: TableScanDesc, identifier: ItemPointer) -> bool {
    if let Some(canonical) = handle::find_canonical_identifier(*identifier) {
        *identifier = canonical;
    }
    let is_valid = handle::get_handle(*identifier).table == relation::get_storage_id((*scan).rs_rd);
    if is_valid {
        super::listed_rows::add_identifier(*identifier);
    }
    is_valid
}

/// WHERE CURRENT OF follows the cursor's row to the version that the statement sees.
#[pg_guard]
pub unsafe extern "C-unwind" fn find_latest_version(scan: TableScanDesc, identifier: ItemPointer) {
    let row = handle::get_handle(*identifier);
    // If the row is gone, `identifier` is left on a version that the statement does not see.
    let Some(key) = super::moves::find_visible_key(&row, snapshot::resolve((*scan).rs_snapshot)) else { return };
    let row = Handle { key, ..row };
    if let Some(version) =
        read_visible_version(&row, (*scan).rs_snapshot).filter(|version| version.origin >= row.origin)
    {
        *identifier =
            handle::create_handle(row.table, RowRef { key: &row.key, origin: version.origin, row: &version.row });
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn is_slot_visible(
    _table: Relation,
    slot: *mut TupleTableSlot,
    snapshot: pg_sys::Snapshot,
) -> bool {
    // Validating a new foreign key asks this of the row that its scan has just returned.
    let is_visible =
        handle::is_placeholder((*slot).tts_tid) || is_visible(&handle::get_handle((*slot).tts_tid), snapshot);
    if !is_visible {
        slot::permit_xmin_read(slot);
    }
    is_visible
}
