//! Index scans.
//!
//! The executor asks the index for an identifier and then the table for that row, but only the second call has the
//! slot, which says what is needed of the row. So the first call only passes the scan along, and the second advances it.

use std::ffi::c_int;
use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, IndexScanDesc, Relation, ScanDirection, TupleTableSlot};
use waterline_transaction::{LockMode, Origin, Row, RowRef};

use waterline_types::ColumnMask;

use super::layout::{IndexKind, IndexLayout};
use super::{bounds, conflicts};
use crate::access::relation::{self, TableLayout};
use crate::access::scan::{Probes, SlotScan, StateBox};
use crate::access::{executor, slot, table};
use crate::pg::ffi;
use crate::transaction::waits::epochs;
use crate::transaction::{self, handle};

/// The table's side of an index scan.
#[repr(C)]
pub struct FetchDescriptor {
    pub base: pg_sys::IndexFetchTableData,
    /// Null if the caller has no index scan, and passes real identifiers.
    pub scan: IndexScanDesc,
}

struct IndexScan {
    layout: Rc<TableLayout>,
    index: Rc<IndexLayout>,
    rows: SlotScan,
    /// The only key that can match, until the first fetch.
    unique_key: Option<Bytes>,
    direction: ScanDirection::Type,
    /// The last fetch found no row. The next `advance_scan` reports it.
    has_reached_end: bool,
    /// The scan was answered by a lock request, so `rows` is not used.
    is_answered: bool,
}

type ScanState = StateBox<(Option<IndexScan>, Probes)>;

unsafe fn get_state<'a>(descriptor: IndexScanDesc) -> &'a mut Option<IndexScan> {
    &mut (*(*descriptor).opaque.cast::<ScanState>()).get().0
}

pub unsafe fn get_slot_scan<'a>(descriptor: IndexScanDesc) -> Option<&'a SlotScan> {
    Some(&get_state(descriptor.as_mut()?).as_ref()?.rows)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn begin_scan(index: Relation, key_count: c_int, order_by_count: c_int) -> IndexScanDesc {
    let descriptor = pg_sys::RelationGetIndexScan(index, key_count, order_by_count);
    let state = ffi::allocate_zeroed::<ScanState>();
    state.write(StateBox::new(Default::default()));
    (*descriptor).opaque = state.cast();
    descriptor
}

#[pg_guard]
pub unsafe extern "C-unwind" fn restart_scan(
    descriptor: IndexScanDesc,
    keys: pg_sys::ScanKey,
    key_count: c_int,
    _order_by_keys: pg_sys::ScanKey,
    _order_by_count: c_int,
) {
    if !keys.is_null() && key_count > 0 {
        (*descriptor).keyData.copy_from(keys, key_count as usize);
    }
    *get_state(descriptor) = None;
}

#[pg_guard]
pub unsafe extern "C-unwind" fn end_scan(descriptor: IndexScanDesc) {
    (*descriptor).opaque.cast::<ScanState>().read().free();
    pg_sys::pfree((*descriptor).opaque);
}

pub(super) unsafe fn get_conditions<'a>(descriptor: &pg_sys::IndexScanDescData) -> &'a [pg_sys::ScanKeyData] {
    match descriptor.numberOfKeys {
        0 => &[],
        count => std::slice::from_raw_parts(descriptor.keyData, count as usize),
    }
}

pub(super) unsafe fn count_search(descriptor: &mut pg_sys::IndexScanDescData) {
    ffi::count_scan(descriptor.indexRelation);
    if let Some(instrumentation) = descriptor.instrument.as_mut() {
        instrumentation.nsearches += 1;
    }
}

unsafe fn start_scan(descriptor: &mut pg_sys::IndexScanDescData, table: Relation) -> IndexScan {
    let layout = relation::get_layout(table);
    let index = layout.get_index((*descriptor.indexRelation).rd_id).clone();
    let conditions = get_conditions(descriptor);
    let bounds::Bounds { keys, needs_recheck } = bounds::compute_bounds(descriptor.indexRelation, &index, conditions);
    descriptor.xs_recheck = needs_recheck;
    count_search(descriptor);
    let unique_key =
        (keys.are_points && keys.ranges.len() == 1 && !needs_recheck).then(|| keys.ranges[0].start.clone());
    let mut rows =
        SlotScan::new(layout.clone(), (index.kind != IndexKind::RowKey).then(|| index.clone()), keys, !needs_recheck);
    rows.is_repeated = descriptor.instrument.as_ref().is_some_and(|instrumentation| instrumentation.nsearches > 1);
    rows.probes = Some((&raw mut (*descriptor.opaque.cast::<ScanState>()).get().1, Rc::as_ptr(&index)));
    let direction = ScanDirection::ForwardScanDirection;
    IndexScan { layout, index, rows, unique_key, direction, has_reached_end: false, is_answered: false }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn advance_scan(descriptor: IndexScanDesc, direction: ScanDirection::Type) -> bool {
    // CONCURRENTLY may withdraw an arbiter of a running ON CONFLICT. Inserts skip that index, so it has no conflict.
    if (*(*descriptor).xs_snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_DIRTY
        && get_state(descriptor).is_none()
        && relation::get_layout((*descriptor).heapRelation).find_index((*(*descriptor).indexRelation).rd_id).is_none()
    {
        return false;
    }
    let scan = get_state(descriptor).get_or_insert_with(|| start_scan(&mut *descriptor, (*descriptor).heapRelation));
    scan.direction = direction;
    (*(*descriptor).xs_heapfetch.cast::<FetchDescriptor>()).scan = descriptor;
    (*descriptor).xs_heaptid = handle::get_placeholder(0);
    !std::mem::take(&mut scan.has_reached_end) && !scan.is_answered
}

#[pg_guard]
pub unsafe extern "C-unwind" fn add_bitmap_branch(descriptor: IndexScanDesc, bitmap: *mut pg_sys::TIDBitmap) -> i64 {
    let table = relation::open_relation((*(*(*descriptor).indexRelation).rd_index).indrelid);
    let mut branch = start_scan(&mut *descriptor, table.as_ptr()).rows;
    branch.probes = None;
    crate::access::scan::add_union_branch(bitmap, branch);
    0
}

impl IndexScan {
    /// Answers a scan for one key with a lock request. Returns `None` if the scan has to read at its snapshot.
    unsafe fn lock_unique_row(&mut self, snapshot: pg_sys::Snapshot, slot: *mut TupleTableSlot) -> Option<bool> {
        // Only ON CONFLICT reads with this snapshot.
        let is_conflict_search = (*snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_DIRTY;
        if is_conflict_search {
            crate::ddl::check_arbiter_index(self.index.oid);
        }
        let key = self.unique_key.take()?;
        let has_row = if is_conflict_search {
            let no_transaction = pg_sys::InvalidTransactionId;
            ((*snapshot).xmin, (*snapshot).xmax, (*snapshot).speculativeToken) = (no_transaction, no_transaction, 0);
            conflicts::find_conflict(&self.layout, &self.index, key)
                .map(|(key, row)| store_locked_row(&self.layout, &key, &row, slot))
                .is_some()
        } else {
            let hints = slot::as_row_slot(slot).filter(|_| self.index.kind == IndexKind::RowKey)?.hints;
            lock_row_by_key(&self.layout, &key, &hints, snapshot, slot)?
        };
        self.is_answered = true;
        Some(has_row)
    }
}

/// Takes the lock that the executor would take anyway, and returns whether the row exists. In READ COMMITTED the
/// executor would then move on to the newest version, which is the one that the lock returns.
///
/// Returns `None` if the scan has to read at its snapshot.
pub(super) unsafe fn lock_row_by_key(
    layout: &TableLayout,
    key: &Bytes,
    hints: &slot::ScanHints,
    snapshot: pg_sys::Snapshot,
    slot: *mut TupleTableSlot,
) -> Option<bool> {
    if hints.update.as_mut().is_some_and(|update| update.store_cached_row(layout, key, slot)) {
        return Some(true);
    }
    let mode = hints.lock_mode?;
    // The newest version stands for a snapshot that is taken with the lock, which one in use cannot be.
    if crate::transaction::snapshot::has_position(snapshot)
        || table::has_own_write_since(layout.id, key, (*snapshot).curcid)
    {
        return None;
    }
    let try_lock_existing_key = || {
        let columns = ColumnMask::for_columns(layout.key_columns.iter().copied());
        transaction::with(|transaction| transaction.try_lock_existing_key(layout.id, key, columns))
    };
    let row = match (mode == LockMode::KeyShare && !hints.reads_after_lock).then(try_lock_existing_key).flatten() {
        None => table::lock_stable_row(layout.id, key, mode)?,
        row => row,
    };
    // An absent key is not locked, so it may exist at the position that a snapshot gets later.
    let Some(row) = row else { return executor::is_only_query().then_some(false) };
    if hints.reads_after_lock {
        return None;
    }
    store_locked_row(layout, key, &row, slot);
    if let Origin::Committed(lsn) = row.origin {
        table::record_scan_lock((*slot).tts_tid, mode);
        // PostgreSQL computes the scan's output before it waits, and again only if the row has changed. So the snapshots of
        // that computation precede the wait, until the executor requests the lock itself.
        let epoch = epochs::get_epoch(snapshot);
        if epochs::find_position(epoch).is_some_and(|position| lsn <= position.lsn) {
            epochs::stamp_new_snapshots(epoch);
        }
    }
    Some(true)
}

unsafe fn store_locked_row(layout: &TableLayout, key: &[u8], row: &Row, slot: *mut TupleTableSlot) {
    let row = RowRef { key, origin: row.origin, row: &row.row };
    slot::store_row(slot, &layout.get_slot_codec(slot), row, handle::create_handle(layout.id, row));
}

/// Stores the next row of the index scan in `slot`.
#[inline]
pub unsafe fn fetch_row(descriptor: IndexScanDesc, slot: *mut TupleTableSlot) -> bool {
    let scan = get_state(descriptor).as_mut().expect("a fetch follows `advance_scan`");
    let (table, snapshot) = ((*descriptor).heapRelation, (*descriptor).xs_snapshot);
    let has_row = scan
        .lock_unique_row(snapshot, slot)
        .unwrap_or_else(|| scan.rows.store_next_row(table, snapshot, scan.direction, slot));
    (*slot).tts_tableOid = (*table).rd_id;
    scan.has_reached_end = !has_row;
    has_row
}
