//! Finds the catalog rows that the current transaction has written.
//!
//! PostgreSQL has no hook on catalog writes, but every written tuple carries the transaction's id. Reading those ids
//! finds all changes, whichever statement or function made them, and omits those that a savepoint undid. Only pages
//! that changed since this backend's last capture are examined.

use std::cell::Cell;

use pgrx::pg_sys;

use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{
    CLASS, CLASS_OID_INDEX, Catalog, OpenRelation, build_oid_key, get_catalog_oids, iter_page_tuples,
    scan_catalog_with_snapshot,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowState {
    Inserted,
    /// The row existed before the transaction. An update is a delete and an insert.
    Deleted,
    /// The transaction inserted the row and deleted it again.
    Transient,
}

pub struct CapturedRow {
    pub tuple: pg_sys::HeapTuple,
    pub state: RowState,
}

pub struct CapturedCatalog {
    pub catalog: Catalog,
    pub rows: Vec<CapturedRow>,
}

/// A local WAL position before the current transaction's first write.
static LAST_CAPTURE_POSITION: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

/// Stored tables and temporary tables write no local WAL, so this is false for a transaction that ran only DML.
#[inline]
pub unsafe fn may_have_changes() -> bool {
    pg_sys::XactLastRecEnd != 0 && pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
}

/// Must be called once, when the transaction commits.
pub unsafe fn capture_rows() -> Vec<CapturedCatalog> {
    let start_position = LAST_CAPTURE_POSITION.replace(pg_sys::GetXLogInsertRecPtr());
    let mut captured = Vec::new();
    for &oid in get_catalog_oids() {
        let relation = OpenRelation::open(oid.into(), pg_sys::AccessShareLock);
        let mut rows = Vec::new();
        for block in 0..pg_sys::RelationGetNumberOfBlocksInFork(relation.0, pg_sys::ForkNumber::MAIN_FORKNUM) {
            let buffer = pg_sys::ReadBuffer(relation.0, block);
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as i32);
            let page_lsn = (*pg_sys::BufferGetPage(buffer).cast::<pg_sys::PageHeaderData>()).pd_lsn;
            if u64::from(page_lsn.xlogid) << 32 | u64::from(page_lsn.xrecoff) >= start_position {
                capture_page(oid, buffer, block, &mut rows);
            }
            pg_sys::UnlockReleaseBuffer(buffer);
        }
        if !rows.is_empty() {
            captured.push(CapturedCatalog { catalog: Catalog::open(oid, pg_sys::AccessShareLock), rows });
        }
    }
    captured
}

unsafe fn capture_page(catalog_oid: u32, buffer: pg_sys::Buffer, block: u32, rows: &mut Vec<CapturedRow>) {
    for (offset, t_data, t_len) in iter_page_tuples(buffer) {
        let mut tuple =
            pg_sys::HeapTupleData { t_len, t_self: Default::default(), t_tableOid: catalog_oid.into(), t_data };
        let is_own_insert = is_current_transaction(pg_sys::HeapTupleHeaderGetXmin(tuple.t_data));
        if !is_own_insert && !is_current_transaction(get_deleting_transaction(tuple.t_data)) {
            continue;
        }
        pgrx::itemptr::item_pointer_set_all(&mut tuple.t_self, block, offset);
        let is_live = pg_sys::HeapTupleSatisfiesVisibility(&mut tuple, &raw mut pg_sys::SnapshotSelfData, buffer);
        let state = match (is_own_insert, is_live) {
            (true, true) => RowState::Inserted,
            (true, false) => RowState::Transient,
            (false, false) => RowState::Deleted,
            (false, true) => continue,
        };
        rows.push(CapturedRow { tuple: pg_sys::heap_copytuple(&mut tuple), state });
    }
}

/// Returns the committed `pg_class` row of `relation`, if the current transaction has updated or deleted it.
pub unsafe fn find_replaced_class_row(relation: pg_sys::Oid) -> Option<pg_sys::HeapTuple> {
    let classes = OpenRelation::open(CLASS.into(), pg_sys::AccessShareLock);
    let (keys, snapshot) = (&mut [build_oid_key(1, relation)], &raw mut pg_sys::SnapshotAnyData);
    scan_catalog_with_snapshot(&classes, CLASS_OID_INDEX.into(), keys, snapshot).into_iter().find(|&tuple| {
        is_current_transaction(get_deleting_transaction((*tuple).t_data))
            && !is_current_transaction(pg_sys::HeapTupleHeaderGetXmin((*tuple).t_data))
    })
}

/// Returns whether the current transaction has written every version of the object `oid`, so that it did not exist before.
pub unsafe fn is_new_object(catalog_oid: u32, oid: u32) -> bool {
    let versions =
        Catalog::open(catalog_oid, pg_sys::AccessShareLock).list_object_versions(oid, &raw mut pg_sys::SnapshotAnyData);
    versions.into_iter().all(|tuple| is_current_transaction(pg_sys::HeapTupleHeaderGetXmin((*tuple).t_data)))
}

unsafe fn is_current_transaction(id: pg_sys::TransactionId) -> bool {
    pg_sys::TransactionIdIsNormal(id) && pg_sys::TransactionIdIsCurrentTransactionId(id)
}

unsafe fn get_deleting_transaction(header: pg_sys::HeapTupleHeader) -> pg_sys::TransactionId {
    let flags = u32::from((*header).t_infomask);
    if flags & (pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY) != 0 {
        pg_sys::InvalidTransactionId
    } else if flags & pg_sys::HEAP_XMAX_IS_MULTI != 0 {
        pg_sys::HeapTupleGetUpdateXid(header)
    } else {
        (*header).t_choice.t_heap.t_xmax
    }
}

/// Returns the relations whose cache entries the transaction invalidates. 0 stands for all.
pub unsafe fn get_invalidated_relations() -> Vec<u32> {
    let (mut messages, mut invalidates_init_file) = (std::ptr::null_mut(), false);
    let message_count = pg_sys::xactGetCommittedInvalidationMessages(&mut messages, &mut invalidates_init_file);
    let mut relations: Vec<u32> = (0..message_count as usize)
        .map(|index| &*messages.add(index))
        .filter(|message| i32::from(message.id) == pg_sys::SHAREDINVALRELCACHE_ID)
        .map(|message| message.rc.relId.into())
        .collect();
    relations.sort_unstable();
    relations.dedup();
    relations
}
