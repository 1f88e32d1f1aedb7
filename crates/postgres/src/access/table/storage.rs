//! The life cycle of a table's storage.

use std::cell::RefCell;
use std::ffi::{c_char, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, BlockNumber, MultiXactId, Relation, TransactionId};
use waterline_transaction::RowRef;
use waterline_types::{Lsn, TableId};

use super::Relocation;
use crate::access::relation;
use crate::access::scan::RowReader;
use crate::pg::error::raise_unsupported;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::store;
use crate::transaction::{self, snapshot};

/// The tables and indexes whose storage the current transaction has created, in that order.
static NEW_STORAGE: BackendLocal<RefCell<Vec<TableId>>> = BackendLocal::new(RefCell::new(Vec::new()));
/// The new storage that the transaction's snapshot cannot read, each with the position of the rows that it was built from.
static BUILD_LSNS: BackendLocal<RefCell<Vec<(TableId, Lsn)>>> = BackendLocal::new(RefCell::new(Vec::new()));

pub fn declare_new_storage(id: TableId) {
    transaction::with(|transaction| {
        transaction.declare_new_table(id);
        Ok(())
    });
    NEW_STORAGE.borrow_mut().push(id);
}

pub fn is_new_storage(id: TableId) -> bool {
    NEW_STORAGE.borrow().iter().rev().any(|&new_id| new_id == id)
}

/// Returns whether the current transaction created `id`, and `other_id` existed by then.
pub fn is_newer_storage(id: TableId, other_id: TableId) -> bool {
    let find_index = |id| NEW_STORAGE.borrow().iter().position(|&new_id| new_id == id);
    find_index(id) > find_index(other_id)
}

/// Records that `target` is filled from the rows of `source` at `lsn`. Those are own writes, which every snapshot sees,
/// so a snapshot from before the last change of `source` must not read it.
pub unsafe fn record_build(source: TableId, target: TableId, lsn: Lsn) {
    let Some(snapshot_lsn) = snapshot::get_fixed_lsn() else { return };
    let has_changed = match is_new_storage(source) {
        true => is_built_above(source, snapshot_lsn),
        false => {
            store::run_separately(store::fetch_current_control_state).write_lsns.get(&source) > Some(&snapshot_lsn)
        }
    };
    BUILD_LSNS.borrow_mut().extend(has_changed.then_some((target, lsn)));
}

pub fn is_built_above(id: TableId, lsn: Lsn) -> bool {
    BUILD_LSNS.borrow().iter().any(|&(built_id, build_lsn)| built_id == id && build_lsn > lsn)
}

pub fn clear_new_storage() {
    BUILD_LSNS.borrow_mut().clear();
    NEW_STORAGE.borrow_mut().clear();
}

/// Gives a table or an index new, empty storage.
pub unsafe fn renew_storage(relation: Relation) -> TableId {
    pg_sys::RelationSetNewRelfilenumber(relation, (*(*relation).rd_rel).relpersistence);
    relation::get_storage_id(relation)
}

/// Also creates an empty local file, because commands such as DROP TABLE and CREATE DATABASE expect one.
#[pg_guard]
pub unsafe extern "C-unwind" fn create_storage(
    table: Relation,
    locator: *const pg_sys::RelFileLocator,
    persistence: c_char,
    frozen_xid: *mut TransactionId,
    min_multixact: *mut MultiXactId,
) {
    (*frozen_xid, *min_multixact) = (pg_sys::InvalidTransactionId, pg_sys::InvalidTransactionId);
    pg_sys::smgrclose(pg_sys::RelationCreateStorage(*locator, persistence, true));
    declare_new_storage(TableId((*locator).relNumber.to_u32()));
    crate::access::published::truncation::observe_new_storage((*table).rd_id);
}

/// PostgreSQL empties a table in place if the current subtransaction created it, and then builds its indexes again.
#[pg_guard]
pub unsafe extern "C-unwind" fn truncate_new_table(table: Relation) {
    renew_storage(table);
    for index_oid in ffi::iter_oids(pg_sys::RelationGetIndexList(table)) {
        renew_storage(relation::open_relation(index_oid).as_ptr());
    }
}

/// Copies the rows for VACUUM FULL and CLUSTER. A stored table is always in key order, so `_order_index` is ignored.
#[pg_guard]
#[allow(clippy::too_many_arguments)]
pub unsafe extern "C-unwind" fn copy_rows(
    old_table: Relation,
    new_table: Relation,
    _order_index: Relation,
    _uses_sort: bool,
    _oldest_xmin: TransactionId,
    frozen_xid: *mut TransactionId,
    min_multixact: *mut MultiXactId,
    row_count: *mut f64,
    _removed_row_count: *mut f64,
    _dead_row_count: *mut f64,
) {
    (*frozen_xid, *min_multixact) = (pg_sys::InvalidTransactionId, pg_sys::InvalidTransactionId);
    *row_count += copy_table(old_table, new_table) as f64;
}

/// Returns the number of rows.
pub unsafe fn copy_table(old_table: Relation, new_table: Relation) -> u64 {
    let mut row_count = 0;
    let snapshot = snapshot::resolve_for_scan(old_table, std::ptr::null_mut());
    let (old_layout, new_layout) = (relation::get_layout(old_table), relation::get_layout(new_table));
    let command = pg_sys::GetCurrentCommandId(true);
    record_build(old_layout.id, new_layout.id, snapshot.lsn);
    let mut rows = RowReader::for_table(old_layout.id, snapshot);
    let mut relocation = Relocation::new(old_table, old_layout.id, new_layout.id);
    crate::access::slot::with_slot(old_table, |slot| {
        // Decoding fills in the missing values, which the rewritten table no longer defines.
        let convert_row = |row: RowRef<'_>| {
            crate::access::slot::store_row(
                slot,
                &old_layout.codec,
                row,
                crate::transaction::handle::get_placeholder(0),
            );
            let mut new_row = Vec::new();
            old_layout.codec.encode(ffi::Datums::from_slot(slot), &mut new_row);
            new_row
        };
        while let Some((_, row)) = rows.next_row() {
            let new_row = convert_row(row);
            let key = super::modify::insert_unkeyed_row(&new_layout, &new_row, command);
            relocation.record_row(row, (&key, &new_row), command);
            row_count += 1;
        }
        relocation.finish(convert_row);
    });
    row_count
}

/// Compaction removes old versions. The report keeps autovacuum from returning to the table at once.
#[pg_guard]
pub unsafe extern "C-unwind" fn skip_vacuum(
    table: Relation,
    _parameters: *mut pg_sys::VacuumParams,
    _strategy: pg_sys::BufferAccessStrategy,
) {
    let row_count = (*(*table).rd_rel).reltuples.max(0.0) as i64;
    pg_sys::pgstat_report_vacuum((*table).rd_id, false, row_count, 0, pg_sys::GetCurrentTimestamp());
}

/// ANALYZE samples blocks, so the table claims to have one.
pub unsafe extern "C-unwind" fn get_size(_table: Relation, fork: pg_sys::ForkNumber::Type) -> u64 {
    let is_main_fork = matches!(fork, pg_sys::ForkNumber::MAIN_FORKNUM | pg_sys::ForkNumber::InvalidForkNumber);
    if is_main_fork { pg_sys::BLCKSZ.into() } else { 0 }
}

pub unsafe extern "C-unwind" fn needs_toast_table(_table: Relation) -> bool {
    false
}

#[pg_guard]
pub unsafe extern "C-unwind" fn refuse_tablespace_change(_table: Relation, _locator: *const pg_sys::RelFileLocator) {
    raise_unsupported("moving a table to another tablespace", "Tables are not stored on a compute node's disks.")
}

/// Only index types that keep local pages scan the table through this entry point.
#[pg_guard]
#[allow(clippy::too_many_arguments)]
pub unsafe extern "C-unwind" fn refuse_index_type(
    _table: Relation,
    index: Relation,
    _info: *mut pg_sys::IndexInfo,
    _allows_synchronization: bool,
    _includes_any_visible: bool,
    _reports_progress: bool,
    _start_block: BlockNumber,
    _block_count: BlockNumber,
    _callback: pg_sys::IndexBuildCallback,
    _callback_state: *mut c_void,
    _scan: pg_sys::TableScanDesc,
) -> f64 {
    crate::access::index::describe_columns(index);
    unreachable!("a supported index on a stored table is built by `index::build`")
}
