//! Serves the requests that `peers` sends from other nodes.

use std::cell::Cell;

use pgrx::pg_sys::{self, Datum};
use waterline_ipc::block_on;

use super::{NO_CLIENT_PID, nodes, wait_deadline};
use crate::ddl::apply;
use crate::ddl::locks::order::acquire_locks;
use crate::ddl::locks::{APPLY_LOCK, TopOwnerScope};
use crate::ddl::peers::PeerRequest;
use crate::pg::error::{OrRaise, Report};
use crate::pg::ffi::get_varlena_bytes;
use crate::pg::local::BackendLocal;
use crate::session::databases;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::{progress, store};

/// Whether the current transaction serves another node.
static IS_SERVING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The other node may have submitted its history entry. Only its ROLLBACK says that it has not.
static IS_PREPARED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static IS_ENTRY_COMMITTED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static IS_ENTRY_WRITTEN: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static IS_WATCHING_TOKEN: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn is_serving() -> bool {
    IS_SERVING.get()
}

pub unsafe fn serve_peer(call: pg_sys::FunctionCallInfo) -> Datum {
    let payload = get_varlena_bytes((*call).args.as_slice(1)[0].value);
    let request = postcard::from_bytes(payload).map_err(Into::into).or_raise();
    nodes::set_can_yield(matches!(request, PeerRequest::Lock { can_yield: true, .. }));
    match request {
        PeerRequest::Lock { .. } | PeerRequest::WaitForLocks { .. } | PeerRequest::CheckTemporaryDependents { .. } => {
            crate::transaction::block_locks::release_unlisted_locks();
            wait_deadline::run_with_deadline(|| serve_request(request))
        }
        _ => serve_request(request),
    }
    Datum::null()
}

unsafe fn serve_request(request: PeerRequest) {
    match request {
        PeerRequest::Begin { pid: NO_CLIENT_PID, token, .. } => {
            nodes::register_token(token);
            IS_WATCHING_TOKEN.set(true);
        }
        PeerRequest::Begin { cluster_id, target_name, node_name, pid, token } => {
            apply::worker_session::restore_server_values();
            nodes::check_own_identity(cluster_id, &target_name).or_raise();
            // A process that another one has replaced must not take the locks in its name.
            if !get_state().freshness.has_lease() {
                store::run_separately(|storage| block_on(storage.renew_session()));
            }
            nodes::begin_peer_transaction(&node_name, pid, token);
            IS_SERVING.set(true);
        }
        PeerRequest::Lock { locks, .. } if locks.is_empty() => {}
        PeerRequest::Lock { locks, named_relations, is_restart, .. } => {
            acquire_locks(locks, &named_relations, is_restart);
            wait_deadline::wait_for_deferred_commits();
        }
        PeerRequest::WaitForLocks { locks } => {
            for lock in locks {
                lock.acquire();
                lock.release();
            }
        }
        PeerRequest::Unlock { mut locks, request_count } => {
            locks.extend(apply::temporary_dependents::take_deletion_locks(request_count));
            let _owner = TopOwnerScope::enter();
            for lock in locks {
                while lock.is_held() {
                    lock.release();
                }
            }
        }
        PeerRequest::Prepare { version, entry, request_count } => {
            progress::wait_for_version(version - 1);
            APPLY_LOCK.acquire();
            apply::temporary_dependents::discard_requests(request_count);
            apply::temporary_owners::apply_pending_changes();
            entry.iter().for_each(|entry| apply::apply_changes(entry));
            IS_ENTRY_WRITTEN.set(entry.is_some());
            IS_PREPARED.set(true);
        }
        PeerRequest::Apply { version, lsn } => {
            IS_ENTRY_COMMITTED.set(true);
            // A new table or index was filled without row locks. Once the gateway has seen the schema position, its lock
            // requests wait until their owner has those rows. The renewal fails in a process that another one has replaced.
            store::run_separately(|storage| block_on(storage.renew_session()));
            if IS_ENTRY_WRITTEN.get() {
                progress::advance_at_commit(version, lsn);
            } else {
                apply::apply_entry(version, lsn, true);
            }
        }
        PeerRequest::CheckDatabaseIsUnused { database } => databases::check_is_unused(database.into(), "database"),
        PeerRequest::CheckTerminationPrivilege { database, role } => {
            databases::check_termination_privilege(database.into(), role.into());
        }
        PeerRequest::CheckLocksAreStored if get_state().missed_locks.has_stored_all_locks() => {}
        PeerRequest::CheckLocksAreStored => Report::new("55000", "this compute node has local table locks").raise(),
        PeerRequest::CheckTemplateIsUnused { template } => databases::lock_unused_template(template.into()),
        PeerRequest::CheckTemporaryDependents { changes, request_index } => {
            apply::temporary_dependents::check_statement(&changes, request_index)
        }
        PeerRequest::DiscardSequenceRange { sequence, lsn } => get_state().sequence_ranges.discard_range(sequence, lsn),
        PeerRequest::ExtendWait { token, timeout } => wait_deadline::extend_wait(token, timeout),
    }
}

/// Runs before the locks are released.
pub unsafe fn end_transaction(is_committed: bool) {
    if IS_SERVING.take() {
        let (is_prepared, is_entry_committed) = (IS_PREPARED.take(), IS_ENTRY_COMMITTED.take());
        if !is_committed && (pg_sys::proc_exit_inprogress || is_entry_committed) {
            // The other node's transaction may go on without these locks, or commit.
            get_state().missed_locks.record_event();
            if is_prepared {
                get_state().freshness.record_undecided_entry();
            }
        }
        IS_ENTRY_WRITTEN.set(false);
        apply::temporary_dependents::clear_requests();
        nodes::end_peer_transaction();
    }
    if IS_WATCHING_TOKEN.take() {
        nodes::end_peer_transaction();
    }
}
