//! Gives a snapshot's catalog tables and its stored rows the same position.
//!
//! Queries read the catalog tables with PostgreSQL's own snapshot, which is taken before the position is requested. DDL that
//! commits in between would show its rows without its catalog rows, so the local snapshot is taken again.

use std::sync::atomic::Ordering;

use pgrx::pg_sys::{self, TransactionId};
use waterline_types::Lsn;

use super::progress;
use crate::ddl::shared::get_state;
use crate::snapshot;

/// Returns a current position, and makes `snapshots` see exactly the history entries at or below it. They must not have
/// been used for a scan.
pub unsafe fn align_snapshots(snapshots: &[pg_sys::Snapshot]) -> Lsn {
    let state = get_state();
    loop {
        // The local commit of an entry ends the reuse of positions, so `lsn` covers this version.
        let version = state.get_visible_version();
        let lsn = snapshot::get_current_lsn();
        let latest = pg_sys::GetLatestSnapshot();
        let committing_version = state.committing_version.load(Ordering::SeqCst);
        if committing_version <= version {
            let copies = snapshots.iter().filter(|&&snapshot| (*snapshot).copied);
            copies.for_each(|&snapshot| copy_visibility(&*latest, snapshot));
            return lsn;
        }
        progress::wait_for_version(committing_version);
        snapshot::discard_position();
    }
}

/// `xmin` stays, because it orders the registered snapshots, and a lower one gives the same results.
unsafe fn copy_visibility(source: &pg_sys::SnapshotData, target: pg_sys::Snapshot) {
    let copy_ids = |ids: *const TransactionId, count: usize| {
        let copy = pg_sys::MemoryContextAlloc(pg_sys::TopTransactionContext, count * size_of::<TransactionId>());
        copy.cast::<TransactionId>().copy_from(ids, count);
        copy.cast()
    };
    let target = &mut *target;
    (target.xmax, target.suboverflowed) = (source.xmax, source.suboverflowed);
    (target.xcnt, target.xip) = (source.xcnt, copy_ids(source.xip, source.xcnt as usize));
    (target.subxcnt, target.subxip) = (source.subxcnt, copy_ids(source.subxip, source.subxcnt as usize));
}
