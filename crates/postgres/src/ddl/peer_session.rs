//! Serves the requests that `peers` sends from other nodes.

use std::cell::{Cell, RefCell};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum};

use super::locks::{APPLY_LOCK, HeldLock};
use super::peers::{PEER_WAIT_EVENT, PeerRequest};
use super::shared::get_state;
use super::{apply, databases, nodes, progress};
use crate::error::{OrRaise, Report};
use crate::ffi::get_varlena_bytes;
use crate::local::BackendLocal;

/// The node that the current transaction serves.
static CLIENT_NODE_NAME: BackendLocal<RefCell<Option<String>>> = BackendLocal::new(RefCell::new(None));
static IS_ENTRY_WRITTEN: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

#[unsafe(no_mangle)]
pub extern "C" fn pg_finfo_waterline_serve_peer() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_serve_peer(call: pg_sys::FunctionCallInfo) -> Datum {
    let payload = get_varlena_bytes((*call).args.as_slice(1)[0].value);
    match postcard::from_bytes(payload).map_err(Into::into).or_raise() {
        PeerRequest::Begin { node_name } => {
            nodes::begin_peer_transaction(&node_name);
            CLIENT_NODE_NAME.replace(Some(node_name));
        }
        PeerRequest::Lock { locks, is_retry } => {
            for lock in locks.into_iter().filter(|lock| !lock.try_acquire()) {
                if is_retry {
                    check_for_deadlock(lock);
                }
                lock.acquire();
            }
        }
        PeerRequest::Prepare { version, entry } => {
            progress::wait_for_version(version - 1);
            APPLY_LOCK.acquire();
            entry.iter().for_each(|entry| apply::apply_changes(entry));
            IS_ENTRY_WRITTEN.set(entry.is_some());
        }
        PeerRequest::Apply { version, lsn } if IS_ENTRY_WRITTEN.get() => progress::advance_at_commit(version, lsn),
        PeerRequest::Apply { version, lsn } => _ = apply::apply_entry(version, lsn, true),
        PeerRequest::CheckDatabaseIsUnused { database } => databases::check_is_unused(database.into()),
        PeerRequest::DiscardSequenceRange { sequence, lsn } => get_state().sequence_ranges.discard_range(sequence, lsn),
    }
    Datum::null()
}

/// Two nodes that each hold a lock locally and request it from the other would wait forever. The one with the greater
/// name gives up.
unsafe fn check_for_deadlock(lock: HeldLock) {
    let mut holder_count = 0;
    let holders = pg_sys::GetLockConflicts(&lock.to_tag(), lock.mode as i32, &mut holder_count);
    let is_victim = CLIENT_NODE_NAME.borrow().as_ref().is_some_and(|name| *name > nodes::get_own_name());
    for holder in std::slice::from_raw_parts(holders, holder_count as usize) {
        let process = (*pg_sys::ProcGlobal).allProcs.add(holder.procNumber as usize);
        let wait_event = (&raw const (*process).wait_event_info).read_volatile();
        if wait_event == super::fence::RELATION_WAIT_EVENT || (wait_event == PEER_WAIT_EVENT && is_victim) {
            Report::new("40P01", "deadlock detected between compute nodes").raise();
        }
    }
}

pub unsafe fn end_transaction() {
    if CLIENT_NODE_NAME.take().is_some() {
        IS_ENTRY_WRITTEN.set(false);
        nodes::end_peer_transaction();
    }
}
