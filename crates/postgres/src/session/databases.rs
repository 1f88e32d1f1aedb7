//! Frees a database for a statement that needs it to be unused.
//!
//! PostgreSQL counts the backends in the database. That misses detached sessions, and includes idle pooled backends.

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, FormData_pg_database, Oid};
use waterline_ipc::sessions::{SessionInfo, SessionRequest};

use super::client::{get_client, iter_backends};
use super::gateway;
use super::signals::{POLL_INTERVAL, TERMINATE_ERROR_TEXT, check_signal_privilege};
use crate::ddl::wait_for_latch;
use crate::pg::error::Report;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::{get_form, to_string};

/// Longer than the idle timeout of another node's session, and shorter than that node's timeout for a response.
const SESSION_EXIT_TIMEOUT: Duration = Duration::from_secs(4);

/// The running DROP DATABASE has the option FORCE.
static IS_DROP_FORCED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static mut NEXT_ACCESS_HOOK: pg_sys::object_access_hook_type = None;

pub unsafe fn install_hooks() {
    NEXT_ACCESS_HOOK = pg_sys::object_access_hook;
    pg_sys::object_access_hook = Some(observe_object_access);
}

/// Must run before each call of `dropdb`.
pub fn prepare_drop(is_forced: bool) {
    IS_DROP_FORCED.set(is_forced);
}

/// Does nothing if PostgreSQL will refuse the statement before it counts backends.
pub unsafe fn prepare_rename(old_name: *const c_char, new_name: *const c_char) {
    let database = pg_sys::get_database_oid(old_name, true);
    if database != Oid::INVALID && database != pg_sys::MyDatabaseId && is_owner(database) && can_create(new_name) {
        lock_unused_database(database, pg_sys::AccessExclusiveLock, "database");
    }
}

/// Returns the locked template, or `None` if PostgreSQL will refuse the statement before it counts backends.
pub unsafe fn prepare_copy(template_name: *const c_char, new_name: *const c_char) -> Option<Oid> {
    let template = pg_sys::get_database_oid(template_name, true);
    let is_permitted =
        template != Oid::INVALID && (is_template(template) || is_owner(template)) && can_create(new_name);
    is_permitted.then_some(template).inspect(|&template| lock_unused_template(template))
}

pub unsafe fn lock_unused_template(template: Oid) {
    lock_unused_database(template, pg_sys::ShareLock, "source database");
}

/// `dropdb` calls this once it has locked the database and checked its owner.
#[pg_guard]
unsafe extern "C-unwind" fn observe_object_access(
    access: pg_sys::ObjectAccessType::Type,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    if let Some(next_hook) = NEXT_ACCESS_HOOK {
        call_guarded!(next_hook(access, catalog, object, column, argument));
    }
    let is_drop = access == pg_sys::ObjectAccessType::OAT_DROP && catalog == pg_sys::DatabaseRelationId;
    // The single-user process that prepares a new data directory has no sessions, although the gateway may still list old ones.
    if is_drop && pg_sys::IsUnderPostmaster && object != pg_sys::MyDatabaseId && !is_template(object) {
        close_sessions(object, IS_DROP_FORCED.get());
        crate::ddl::begin_database_drop(object);
    }
}

/// Frees `database`, which must be locked, for its drop.
pub unsafe fn close_sessions(database: Oid, is_forced: bool) {
    if is_forced {
        for session in check_termination_privilege(database, pg_sys::GetUserId()) {
            gateway::send_request(SessionRequest::Terminate(session.identity.session_number));
        }
    } else {
        check_is_unused(database, "database");
    }
    terminate_idle_backends(database);
}

/// Returns this node's other sessions in `database`, or fails if `role` may not terminate one of them.
pub unsafe fn check_termination_privilege(database: Oid, role: Oid) -> Vec<SessionInfo> {
    let deadline = Instant::now() + SESSION_EXIT_TIMEOUT;
    let is_peer = |session: &SessionInfo| session.role_oid == get_state().peer_role_oid.load(Ordering::SeqCst);
    // Another node's login, as for a CONNECTION LIMIT, may be waiting for the caller's lock. It has run nothing.
    let is_protected = |session: &&SessionInfo| !is_peer(session) || is_in_database(session.backend_pid, database);
    loop {
        let sessions = list_other_sessions(database);
        let protected = Vec::from_iter(sessions.iter().filter(is_protected));
        // Another node's DDL leaves a superuser's session behind, until its idle timeout.
        if pg_sys::superuser_arg(role) || !protected.iter().copied().any(is_peer) || Instant::now() > deadline {
            protected.iter().for_each(|session| check_signal_privilege(role, session.role_oid, &TERMINATE_ERROR_TEXT));
            return sessions;
        }
        wait_for_latch(POLL_INTERVAL);
    }
}

/// A backend enters its database once it has got the lock on it.
unsafe fn is_in_database(pid: i32, database: Oid) -> bool {
    pg_sys::BackendPidGetProc(pid).as_ref().is_some_and(|process| process.databaseId == database)
}

pub unsafe fn is_owner(database: Oid) -> bool {
    pg_sys::object_ownercheck(pg_sys::DatabaseRelationId, database, pg_sys::GetUserId())
}

unsafe fn can_create(name: *const c_char) -> bool {
    pg_sys::have_createdb_privilege() && pg_sys::get_database_oid(name, true) == Oid::INVALID
}

pub unsafe fn is_template(database: Oid) -> bool {
    let zero = pg_sys::Datum::null();
    let tuple =
        pg_sys::SearchSysCacheCopy(pg_sys::SysCacheIdentifier::DATABASEOID as i32, database.into(), zero, zero, zero);
    !tuple.is_null() && get_form::<FormData_pg_database>(tuple).datistemplate
}

/// The lock keeps backends from starting in the database. It is released while sessions remain, since they may need one.
unsafe fn lock_unused_database(database: Oid, lock_mode: u32, description: &str) {
    wait_for_session_exits(database, description, || {
        pg_sys::LockSharedObject(pg_sys::DatabaseRelationId, database, 0, lock_mode as pg_sys::LOCKMODE);
        let session_count = list_other_sessions(database).len();
        if session_count > 0 {
            pg_sys::UnlockSharedObject(pg_sys::DatabaseRelationId, database, 0, lock_mode as pg_sys::LOCKMODE);
        }
        session_count
    });
    terminate_idle_backends(database);
}

fn list_other_sessions(database: Oid) -> Vec<SessionInfo> {
    let mut sessions = gateway::send_request(SessionRequest::ListInDatabase(database.into()));
    sessions.retain(|session| Some(session.identity) != get_client());
    sessions
}

/// Fails if other sessions remain in `database` after a grace period. The error calls it `description`.
pub unsafe fn check_is_unused(database: Oid, description: &str) {
    wait_for_session_exits(database, description, || list_other_sessions(database).len());
}

unsafe fn wait_for_session_exits(database: Oid, description: &str, count_sessions: impl Fn() -> usize) {
    let deadline = Instant::now() + SESSION_EXIT_TIMEOUT;
    loop {
        let detail = match count_sessions() {
            0 => return,
            1 => "There is 1 other session using the database.".to_owned(),
            count => format!("There are {count} other sessions using the database."),
        };
        if Instant::now() > deadline {
            let name = pg_sys::get_database_name(database).as_ref().map(|name| to_string(name)).unwrap_or_default();
            Report::new("55006", format!("{description} \"{name}\" is being accessed by other users"))
                .with_detail(detail)
                .raise();
        }
        wait_for_latch(POLL_INTERVAL);
    }
}

/// Returns once the idle pooled backends of `database` have exited. After a timeout, PostgreSQL reports those left.
pub unsafe fn terminate_idle_backends(database: Oid) {
    let deadline = Instant::now() + SESSION_EXIT_TIMEOUT;
    while Instant::now() < deadline {
        let idle_backends =
            iter_backends().filter(|&(pid, session_number)| session_number.is_none() && is_in_database(pid, database));
        if idle_backends.filter(|&(pid, _)| libc::kill(pid, libc::SIGTERM) == 0).count() == 0 {
            return;
        }
        wait_for_latch(POLL_INTERVAL);
    }
}
