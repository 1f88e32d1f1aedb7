//! Accepts connections from the gateway, which has authenticated the client, and from no other process.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};

use base64::prelude::{BASE64_STANDARD, Engine};
use pgrx::{pg_guard, pg_sys};
use waterline_ipc::sessions::{BackendRequest, PLACEHOLDER_ROLE, REQUEST_PARAMETER};

use super::login_catalog;
use crate::pg::error::Report;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::get_form;

type AuthenticationHook = Option<unsafe extern "C-unwind" fn(*mut c_void, c_int)>;

unsafe extern "C" {
    static mut ClientAuthentication_hook: AuthenticationHook;
    fn waterline_get_client_socket() -> c_int;
    fn waterline_take_first_option(name: *const c_char) -> *const c_char;
    fn waterline_replace_user_name(name: *const c_char) -> *const c_char;
    fn waterline_record_authentication(client_key: *const u8, server_key: *const u8);
}

static mut NEXT_AUTHENTICATION_HOOK: AuthenticationHook = None;
/// The postmaster's parent. The postmaster exits with it, so the id is not reused.
static GATEWAY_PID: BackendLocal<Cell<libc::pid_t>> = BackendLocal::new(Cell::new(0));
/// The role and the database of the authenticated client, until the backend's first transaction has compared them.
static EXPECTED_OIDS: BackendLocal<Cell<Option<(u32, u32)>>> = BackendLocal::new(Cell::new(None));
/// The backend starts for a new session, and not because a pool grows.
static IS_LOGIN: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The name that the client logged in with, if the startup packet has `PLACEHOLDER_ROLE`.
static FORMER_ROLE_NAME: BackendLocal<Cell<Option<CString>>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    GATEWAY_PID.set(libc::getppid());
    NEXT_AUTHENTICATION_HOOK = ClientAuthentication_hook;
    ClientAuthentication_hook = Some(accept_connection);
}

#[pg_guard]
unsafe extern "C-unwind" fn accept_connection(port: *mut c_void, status: c_int) {
    // File permissions do not keep out a backend that connects through dblink.
    let Some(request) = (get_peer_pid() == Some(GATEWAY_PID.get())).then(|| take_request()).flatten() else {
        Report::new("28000", "this socket accepts connections from the compute node's gateway only")
            .with_hint("Connect to the node's TCP address.")
            .raise();
    };
    if let Some(next_hook) = NEXT_AUTHENTICATION_HOOK {
        call_guarded!(next_hook(port, status));
    }
    match request {
        BackendRequest::ReadLoginCatalog { schema_lsn } => {
            login_catalog::send_catalog(schema_lsn);
            pg_sys::proc_exit(0);
        }
        BackendRequest::Serve { role_oid, role_name, database_oid, scram_keys, is_login, client } => {
            // Only the connection limits of roles and databases read this flag, and they count sessions.
            (*pg_sys::MyProc).isRegularBackend = false;
            super::set_client(client);
            super::client::register_backend();
            let role_name = CString::new(role_name).expect("the name came from a startup packet");
            let packet_role_name = CStr::from_ptr(waterline_replace_user_name(role_name.as_ptr()));
            if role_name.as_c_str() == crate::ddl::peers::PEER_ROLE {
                crate::ddl::apply::worker_session::record_server_values();
            }
            waterline_record_authentication(scram_keys.client_key.as_ptr(), scram_keys.server_key.as_ptr());
            IS_LOGIN.set(is_login);
            if !is_login {
                skip_login_checks(packet_role_name, database_oid);
                if packet_role_name.to_bytes() == PLACEHOLDER_ROLE {
                    substitute_role(packet_role_name, role_oid);
                    FORMER_ROLE_NAME.set(Some(role_name));
                }
            }
            EXPECTED_OIDS.set(Some((role_oid, database_oid)));
            pg_sys::RegisterXactCallback(Some(finish_startup), std::ptr::null_mut());
        }
    }
}

unsafe fn edit_cached_row(
    cache: pg_sys::SysCacheIdentifier::Type,
    key: pg_sys::Datum,
    edit: impl FnOnce(pg_sys::HeapTuple),
) {
    let tuple = pg_sys::SearchSysCache1(cache as c_int, key);
    if !tuple.is_null() {
        edit(tuple);
        pg_sys::ReleaseSysCache(tuple);
    }
}

/// A session outlives the drop or rename of its role. PostgreSQL takes every user id from the cached row of `placeholder_name`,
/// so none of them is the placeholder's. If that row is invalidated first, the start fails, because the placeholder cannot log in.
unsafe fn substitute_role(placeholder_name: &CStr, role_oid: u32) {
    edit_cached_row(pg_sys::SysCacheIdentifier::AUTHNAME, placeholder_name.as_ptr().into(), |tuple| {
        get_form::<pg_sys::FormData_pg_authid>(tuple).oid = role_oid.into();
    });
}

/// Changes the text of `session_authorization` alone. As in a parallel worker, PostgreSQL does not look up `role_name`.
unsafe fn set_session_user_name(role_name: &CStr) {
    let (context, source) = (pg_sys::GucContext::PGC_BACKEND, pg_sys::GucSource::PGC_S_OVERRIDE);
    pg_sys::InitializingParallelWorker = true;
    pg_sys::SetConfigOption(c"session_authorization".as_ptr(), role_name.as_ptr(), context, source);
    pg_sys::InitializingParallelWorker = false;
}

/// A session outlives NOLOGIN, REVOKE CONNECT and ALLOW_CONNECTIONS false, so it must still get backends. PostgreSQL
/// checks those in this process's cached rows, which `finish_startup` discards.
unsafe fn skip_login_checks(role_name: &CStr, database_oid: u32) {
    edit_cached_row(pg_sys::SysCacheIdentifier::AUTHNAME, role_name.as_ptr().into(), |tuple| {
        get_form::<pg_sys::FormData_pg_authid>(tuple).rolcanlogin = true;
    });
    edit_cached_row(pg_sys::SysCacheIdentifier::DATABASEOID, database_oid.into(), |tuple| {
        get_form::<pg_sys::FormData_pg_database>(tuple).datallowconn = true;
        // Without its last column, `datacl`, the row has the default privileges, which let every role connect.
        let flags = &mut (*(*tuple).t_data).t_infomask2;
        *flags = *flags & !(pg_sys::HEAP_NATTS_MASK as u16) | (pg_sys::Anum_pg_database_datacl as u16 - 1);
    });
}

unsafe fn get_peer_pid() -> Option<libc::pid_t> {
    let mut credentials = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut length = size_of::<libc::ucred>() as libc::socklen_t;
    let socket = waterline_get_client_socket();
    let status =
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut credentials).cast(), &mut length);
    (status == 0).then_some(credentials.pid)
}

unsafe fn take_request() -> Option<BackendRequest> {
    let name = CString::new(REQUEST_PARAMETER).ok()?;
    let value = waterline_take_first_option(name.as_ptr()).as_ref()?;
    postcard::from_bytes(&BASE64_STANDARD.decode(CStr::from_ptr(value).to_bytes()).ok()?).ok()
}

/// PostgreSQL looks up the names in the startup packet, which may have passed to other objects since the login.
#[pg_guard]
unsafe extern "C-unwind" fn finish_startup(event: pg_sys::XactEvent::Type, argument: *mut c_void) {
    if event != pg_sys::XactEvent::XACT_EVENT_PRE_COMMIT {
        return;
    }
    pg_sys::UnregisterXactCallback(Some(finish_startup), argument);
    if !IS_LOGIN.get() {
        pg_sys::MyDatabaseHasLoginEventTriggers = false;
        pg_sys::CatalogCacheFlushCatalog(pg_sys::AuthIdRelationId);
        pg_sys::CatalogCacheFlushCatalog(pg_sys::DatabaseRelationId);
    }
    // Login event triggers pin the session. Without them, the backend joins its pool as an idle one.
    if crate::pg::settings::is_pooled() && !pg_sys::MyDatabaseHasLoginEventTriggers {
        super::set_client(None);
    }
    let role_oid = pg_sys::GetAuthenticatedUserId();
    if EXPECTED_OIDS.take() != Some((role_oid.into(), pg_sys::MyDatabaseId.into())) {
        Report::new("28000", "the session's role or database was dropped or renamed").raise();
    }
    if let Some(role_name) = FORMER_ROLE_NAME.take() {
        assert_eq!(pg_sys::GetSessionUserId(), role_oid, "the session user is the authenticated one");
        set_session_user_name(&role_name);
    }
    if !crate::ddl::is_peer_session() {
        crate::transaction::waits::table_waits::register_client_backend();
    }
}
