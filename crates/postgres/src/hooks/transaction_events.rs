//! Commits the storage transaction at PostgreSQL's commit, and resets each layer's state when a transaction ends.

use std::ffi::c_void;

use pgrx::{pg_guard, pg_sys};
use waterline_ipc::block_on;
use waterline_types::ErrorKind;

use crate::access::{scan, sequence, table};
use crate::ddl;
use crate::pg::error::raise_unsupported;
use crate::pg::fail_points::{self, FailPoint};
use crate::pg::settings;
use crate::session::pool;
use crate::transaction::catalog::progress::get_schema_lsn;
use crate::transaction::{
    self, bulk, lock_releases, raise_storage_error, speculation, spill, suspension, try_with, with, with_active,
};

pub unsafe fn install_hooks() {
    pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
    pg_sys::RegisterSubXactCallback(Some(transaction::handle_subtransaction_event), std::ptr::null_mut());
}

/// A transaction with a strong lock, an advisory lock or a transaction id has local effects that must follow its outcome.
unsafe fn can_defer_commit() -> bool {
    pool::is_commit_deferrable()
        && settings::is_deferred_commit_enabled()
        && !lock_releases::may_block_others()
        // Only the backend can describe a duplicate key.
        && with_active(|transaction| transaction.can_defer_checks() || !transaction.has_pending_checks()) == Some(true)
}

unsafe fn commit() {
    if with_active(|_| ()).is_none() {
        return speculation::validate();
    }
    bulk::check_task_began();
    let schema_lsn = get_schema_lsn();
    if pg_sys::XactIsoLevel == pg_sys::XACT_SERIALIZABLE as i32 {
        // COPY can write without a snapshot, and must still be ordered against other commits' reads.
        with_active(|transaction| transaction.set_serializable(transaction.get_newest_known_lsn()));
    }
    let mut commit_lsn = None;
    if can_defer_commit() {
        speculation::defer_commit(|| {
            with(|transaction| {
                let request = block_on(transaction.take_commit_request(schema_lsn))?;
                Ok(request.inspect(|_| transaction.get_storage_mut().record_deferred_commit()))
            })
        });
    } else {
        speculation::validate();
        fail_points::stop_if_enabled(FailPoint::BeforeStorageCommit);
        commit_lsn = try_with(|transaction| block_on(transaction.commit(schema_lsn))).unwrap_or_else(|error| {
            if error.kind == ErrorKind::OutcomeUnknown {
                ddl::record_unknown_outcome();
            }
            raise_storage_error(error)
        });
        fail_points::stop_if_enabled(FailPoint::AfterStorageCommit);
    }
    transaction::mark_committed();
    commit_lsn.into_iter().for_each(ddl::record_commit);
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_transaction_event(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    use pg_sys::XactEvent::{XACT_EVENT_ABORT, XACT_EVENT_COMMIT, XACT_EVENT_PRE_COMMIT, XACT_EVENT_PRE_PREPARE};
    match event {
        XACT_EVENT_PRE_COMMIT if suspension::is_detaching() => {}
        XACT_EVENT_PRE_COMMIT => {
            // PostgreSQL runs the ON COMMIT actions of temporary tables after this event, but they can fail or be
            // canceled. Clearing the flag leaves its own call nothing to do.
            let temporary_flag = pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32;
            if pg_sys::MyXactFlags & temporary_flag != 0 {
                pg_sys::PreCommit_on_commit_actions();
            }
            if lock_releases::may_block_others() {
                speculation::validate();
            }
            ddl::prepare_commit();
            pg_sys::MyXactFlags &= !temporary_flag;
            commit();
        }
        XACT_EVENT_PRE_PREPARE => raise_unsupported("PREPARE TRANSACTION", "Use COMMIT."),
        XACT_EVENT_COMMIT => end_transaction(),
        pg_sys::XactEvent::XACT_EVENT_PARALLEL_COMMIT | pg_sys::XactEvent::XACT_EVENT_PARALLEL_ABORT => {
            spill::release_disk_space()
        }
        XACT_EVENT_ABORT => {
            speculation::abort_transaction();
            end_transaction();
        }
        _ => {}
    }
}

unsafe fn end_transaction() {
    scan::free_all_states();
    table::clear_new_storage();
    table::clear_wide_values();
    table::deleted_versions::clear_versions();
    sequence::clear_old_values();
    transaction::end_transaction();
}
