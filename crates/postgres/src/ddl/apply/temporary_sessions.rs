//! Resolves a conflict between another node's DDL and a temporary object here.
//!
//! A peer session fails the DDL. The catalog worker applies committed entries, so it terminates the session of the object instead.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys::{self, Oid};

use super::temporary_dependents::CatalogObject;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::to_string;

/// The pid of each backend that conflicts with the entry being applied, and the first conflict's message.
static CONFLICTING_BACKENDS: BackendLocal<RefCell<BTreeMap<i32, String>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// Returns the pids of the backends of `database` that use the temporary schema `namespace`, or any if that is `None`.
unsafe fn list_backends(database: Oid, namespace: Option<Oid>) -> Vec<i32> {
    (0..pg_sys::MaxBackends)
        .filter_map(|number| pg_sys::ProcNumberGetProc(number).as_ref())
        .filter(|process| process.databaseId == database && process.tempNamespaceId != Oid::INVALID)
        .filter(|process| namespace.is_none_or(|namespace| namespace == process.tempNamespaceId))
        .map(|process| process.pid)
        .filter(|&pid| pid > 0)
        .collect()
}

unsafe fn reject_backends(pids: Vec<i32>, sqlstate: &'static str, message: &str) {
    if pg_sys::MyBackendType != pg_sys::BackendType::B_BG_WORKER {
        Report::new(sqlstate, message).raise();
    }
    for pid in pids {
        CONFLICTING_BACKENDS.borrow_mut().entry(pid).or_insert_with(|| message.to_owned());
    }
}

pub unsafe fn reject_temporary_object(object: CatalogObject, sqlstate: &'static str, message: &str) {
    if let Some((_, namespace)) = object.find_temporary_schema_member() {
        reject_backends(list_backends(pg_sys::MyDatabaseId, Some(namespace)), sqlstate, message);
    }
}

/// Ignores a `table` whose session has ended without dropping it.
pub unsafe fn reject_temporary_table(table: Oid, reason: &str) {
    let pids = list_backends(pg_sys::MyDatabaseId, Some(pg_sys::get_rel_namespace(table)));
    if !pids.is_empty() {
        let name = to_string(pg_sys::get_rel_name(table));
        reject_backends(pids, "55006", &format!("the temporary table \"{name}\" {reason}"));
    }
}

/// The catalog of another `database` is unreadable, so the object may be in any of its temporary schemas.
pub unsafe fn reject_object_in_database(database: Oid, sqlstate: &'static str, message: &str) {
    reject_backends(list_backends(database, None), sqlstate, message);
}

/// Must run before the entry commits, so that no rejected session runs a statement under it, and after the entry has taken all
/// of its locks, because an exiting backend locks its temporary objects to drop them.
pub unsafe fn terminate_conflicting_backends() {
    for (pid, message) in CONFLICTING_BACKENDS.take() {
        if !pg_sys::BackendPidGetProc(pid).is_null() {
            pgrx::log!("terminating process {pid}, which conflicts with a committed schema change: {message}");
            libc::kill(pid, libc::SIGTERM);
        }
    }
}
