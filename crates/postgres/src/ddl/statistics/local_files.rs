//! Overwrites the replaced planner statistics in this node's files. VACUUM leaves the bytes of a deleted row in the free
//! space of its page, and a WAL segment that gets only catalog changes can stay current for months.

use std::ffi::c_int;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid, Relation};

use super::EXTENDED_STATISTIC_DATA;
use super::purge::run_worker;
use crate::ddl::apply::launcher::start_worker_session;
use crate::pg::ffi::call_guarded;
use crate::transaction::catalog::{self, OpenRelation};

unsafe extern "C-unwind" {
    fn RequestCheckpoint(flags: c_int);
}

pub unsafe fn erase_replaced_statistics() {
    pg_sys::StartTransactionCommand();
    let mut databases = catalog::list_databases();
    databases.retain(|database| database.datconnlimit != pg_sys::DATCONNLIMIT_INVALID_DB);
    let oids: Vec<u32> = databases.iter().map(|database| database.oid.into()).collect();
    pg_sys::AbortCurrentTransaction();
    oids.into_iter().for_each(|oid| run_worker(c"waterline_run_statistics_eraser", oid));
    // The checkpoint writes the pages, and deletes the earlier segments because `wal_recycle` is off.
    pg_sys::RequestXLogSwitch(false);
    let flags = pg_sys::CHECKPOINT_IMMEDIATE | pg_sys::CHECKPOINT_FORCE | pg_sys::CHECKPOINT_WAIT;
    call_guarded!(RequestCheckpoint(flags as c_int));
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_run_statistics_eraser(argument: Datum) {
    start_worker_session(argument.value() as u32);
    pg_sys::StartTransactionCommand();
    pg_sys::GetTransactionSnapshot();
    for oid in [catalog::STATISTIC, EXTENDED_STATISTIC_DATA] {
        // The lock excludes VACUUM, since only one process can wait for the cleanup lock of a buffer.
        let open_relation = |oid: Oid| OpenRelation::open(oid, pg_sys::ShareUpdateExclusiveLock);
        let table = open_relation(oid.into());
        erase_dead_rows(table.0);
        erase_dead_rows(open_relation(table.get_class().reltoastrelid).0);
    }
    pg_sys::AbortCurrentTransaction();
}

unsafe fn erase_dead_rows(relation: Relation) {
    for block in 0..pg_sys::RelationGetNumberOfBlocksInFork(relation, pg_sys::ForkNumber::MAIN_FORKNUM) {
        pgrx::check_for_interrupts!();
        let buffer = pg_sys::ReadBuffer(relation, block);
        pg_sys::LockBufferForCleanup(buffer);
        let page = pg_sys::BufferGetPage(buffer);
        let is_initialized = (*page.cast::<pg_sys::PageHeaderData>()).pd_upper != 0;
        if is_initialized {
            pg_sys::heap_page_prune_and_freeze(
                relation,
                buffer,
                pg_sys::GlobalVisTestFor(relation),
                0,
                std::ptr::null_mut(),
                &mut Default::default(),
                pg_sys::PruneReason::PRUNE_ON_ACCESS,
                &mut 0,
                std::ptr::null_mut(),
                std::ptr::null_mut(),
            );
            zero_unused_bytes(page);
            // The data directory is rebuilt at every start, so the change needs no WAL record.
            pg_sys::MarkBufferDirty(buffer);
        }
        pg_sys::UnlockReleaseBuffer(buffer);
    }
}

/// Zeroes the free space of the heap page `page`, and the padding between its rows.
unsafe fn zero_unused_bytes(page: pg_sys::Page) {
    let header = page.cast::<pg_sys::PageHeaderData>().read();
    let header_size = std::mem::offset_of!(pg_sys::PageHeaderData, pd_linp);
    let item_count = (usize::from(header.pd_lower) - header_size) / size_of::<pg_sys::ItemIdData>();
    let mut rows: Vec<_> = std::slice::from_raw_parts(page.add(header_size).cast::<pg_sys::ItemIdData>(), item_count)
        .iter()
        .filter(|item| item.lp_flags() == pg_sys::LP_NORMAL)
        .map(|item| (item.lp_off() as usize, item.lp_len() as usize))
        .collect();
    rows.sort_unstable();
    let bytes = std::slice::from_raw_parts_mut(page.cast::<u8>(), header.pd_special.into());
    let mut gap_start = usize::from(header.pd_lower);
    for (offset, length) in rows {
        bytes[gap_start..offset].fill(0);
        gap_start = offset + length;
    }
    bytes[gap_start..].fill(0);
}
