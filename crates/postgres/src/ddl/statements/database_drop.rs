//! DROP DATABASE on the node that received it.
//!
//! PostgreSQL's `dropdb` removes the files before the commit, which storage may still refuse. Here the rows are deleted and
//! committed first, so a failure leaves the database intact.

use std::ffi::{c_char, c_int};

use pgrx::pg_sys::{self, Oid};
use waterline_ipc::block_on;
use waterline_types::ClusterVersion;

use super::adaptations::find_option;
use crate::ddl::peers::{self, PeerRequest};
use crate::pg::error::Report;
use crate::pg::ffi::call_guarded;
use crate::session::databases::{close_sessions, is_owner, is_template};
use crate::transaction::catalog::{self, OpenRelation, store, to_string};

const TERMINATION_CHECK_VERSION: ClusterVersion = ClusterVersion(5);

unsafe extern "C-unwind" {
    fn DropSetting(database: Oid, role: Oid);
    fn ForgetDatabaseSyncRequests(database: Oid);
    fn RequestCheckpoint(flags: c_int);
}

/// Returns false, having changed nothing, if PostgreSQL will refuse or skip `statement`.
pub unsafe fn try_drop_database(statement: &pg_sys::DropdbStmt, is_top_level: bool) -> bool {
    let database = pg_sys::get_database_oid(statement.dbname, true);
    if [Oid::INVALID, pg_sys::MyDatabaseId].contains(&database)
        || pg_sys::XactReadOnly
        || !is_owner(database)
        || is_template(database)
    {
        return false;
    }
    pg_sys::PreventInTransactionBlock(is_top_level, c"DROP DATABASE".as_ptr());
    // Only a database that was created after `lock_dropped_database` is not locked yet.
    pg_sys::LockSharedObject(pg_sys::DatabaseRelationId, database, 0, pg_sys::AccessExclusiveLock as c_int);
    let is_forced = find_option(statement.options, c"force").is_some();
    if is_forced && !pg_sys::superuser() {
        check_remote_sessions(database);
    }
    close_sessions(database, is_forced);
    if is_forced {
        pg_sys::TerminateOtherDBBackends(database);
    }
    check_has_no_backends(database, statement.dbname);
    delete_rows(database);
    pg_sys::PopActiveSnapshot();
    pg_sys::CommitTransactionCommand();
    // A cancellation would report that the committed statement has failed.
    pg_sys::QueryCancelHoldoffCount += 1;
    pg_sys::StartTransactionCommand();
    remove_files(database);
    pg_sys::QueryCancelPending = 0;
    pg_sys::QueryCancelHoldoffCount -= 1;
    true
}

/// Fails unless the current user may terminate the sessions of `database` on the other nodes, which do that as a superuser.
unsafe fn check_remote_sessions(database: Oid) {
    let control = store::run_separately(|storage| block_on(storage.fetch_control_state()));
    if control.version >= TERMINATION_CHECK_VERSION {
        let (database, role) = (database.into(), pg_sys::GetUserId().into());
        peers::broadcast(&PeerRequest::CheckTerminationPrivilege { database, role });
    }
}

unsafe fn check_has_no_backends(database: Oid, name: *const c_char) {
    if pg_sys::CountOtherDBBackends(database, &mut 0, &mut 0) {
        Report::new("55006", format!("database \"{}\" is being accessed by other users", to_string(name))).raise();
    }
}

unsafe fn delete_rows(database: Oid) {
    let databases = OpenRelation::open(pg_sys::DatabaseRelationId, pg_sys::RowExclusiveLock);
    for row in catalog::scan_catalog(&databases, Oid::INVALID, &mut [catalog::build_oid_key(1, database)]) {
        pg_sys::CatalogTupleDelete(databases.0, &raw mut (*row).t_self);
    }
    pg_sys::dropDatabaseDependencies(database);
    call_guarded!(DropSetting(database, Oid::INVALID));
    pg_sys::DeleteSharedComments(database, pg_sys::DatabaseRelationId);
    pg_sys::DeleteSharedSecurityLabel(database, pg_sys::DatabaseRelationId);
    pg_sys::pgstat_drop_database(database);
}

/// No process may keep a buffer, a pending request or a descriptor of a removed file.
pub unsafe fn remove_files(database: Oid) {
    let path = pg_sys::GetDatabasePath(database, pg_sys::DEFAULTTABLESPACE_OID);
    if !std::path::Path::new(&to_string(path)).exists() {
        return;
    }
    pg_sys::DropDatabaseBuffers(database);
    call_guarded!(ForgetDatabaseSyncRequests(database));
    call_guarded!(RequestCheckpoint(
        (pg_sys::CHECKPOINT_IMMEDIATE | pg_sys::CHECKPOINT_FORCE | pg_sys::CHECKPOINT_WAIT) as c_int
    ));
    let generation = pg_sys::EmitProcSignalBarrier(pg_sys::ProcSignalBarrierType::PROCSIGNAL_BARRIER_SMGRRELEASE);
    pg_sys::WaitForProcSignalBarrier(generation);
    pg_sys::rmtree(path, true);
}
