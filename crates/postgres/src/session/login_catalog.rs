//! Reads what the gateway checks a login against. The process has no database, so it reads only shared catalogs.

use std::ffi::CStr;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use pgrx::pg_sys::{self, FormData_pg_authid, FormData_pg_database, HeapTuple, Oid, TupleDesc};
use waterline_ipc::sessions::{Database, LOGIN_CATALOG_TAG, LoginCatalog, LoginSettings, Role};
use waterline_types::Lsn;

use crate::pg::ffi::{call_guarded, get_varlena_bytes};
use crate::transaction::catalog::shared::{get_setting, get_state};
use crate::transaction::catalog::{OpenRelation, get_form};

const USE_RESERVED_CONNECTIONS_ROLE: u32 = 4550;
/// PostgreSQL counts time from 2000-01-01.
pub const POSTGRES_EPOCH_MICROSECONDS: i64 = 946_684_800_000_000;

unsafe extern "C-unwind" {
    fn waterline_send_message(tag: u8, body: *const u8, length: usize);
}

pub unsafe fn send_catalog(min_schema_lsn: Lsn) {
    crate::transaction::catalog::progress::wait_for_schema(min_schema_lsn);
    let schema_lsn = Lsn(get_state().visible_schema_lsn.load(Ordering::SeqCst));
    pg_sys::AcceptInvalidationMessages();
    pg_sys::InvalidateCatalogSnapshot();
    let mut roles = read_rows(pg_sys::AuthIdRelationId, |tuple, descriptor| read_role(tuple, descriptor));
    roles.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    let databases = read_rows(pg_sys::DatabaseRelationId, |tuple, _| read_database(tuple));
    let catalog = LoginCatalog { schema_lsn, roles, databases, settings: read_settings() };
    let body = postcard::to_stdvec(&catalog).expect("a catalog is serializable");
    call_guarded!(waterline_send_message(LOGIN_CATALOG_TAG, body.as_ptr(), body.len()));
}

unsafe fn read_rows<T>(catalog: Oid, read_row: impl Fn(HeapTuple, TupleDesc) -> T) -> Vec<T> {
    let relation = OpenRelation::open(catalog, pg_sys::AccessShareLock);
    let scan =
        pg_sys::systable_beginscan(relation.0, Oid::INVALID, false, std::ptr::null_mut(), 0, std::ptr::null_mut());
    let tuples = std::iter::from_fn(|| Some(pg_sys::systable_getnext(scan)).filter(|tuple| !tuple.is_null()));
    let rows = tuples.map(|tuple| read_row(tuple, (*relation.0).rd_att)).collect();
    pg_sys::systable_endscan(scan);
    rows
}

unsafe fn copy_name(name: &pg_sys::NameData) -> Bytes {
    Bytes::copy_from_slice(CStr::from_ptr(name.data.as_ptr()).to_bytes())
}

unsafe fn read_role(tuple: HeapTuple, descriptor: TupleDesc) -> Role {
    let role = get_form::<FormData_pg_authid>(tuple);
    let get_value = |column: u32| {
        let mut is_null = false;
        let value = pg_sys::heap_getattr(tuple, column as i32, descriptor, &mut is_null);
        (!is_null).then_some(value)
    };
    Role {
        oid: role.oid.into(),
        name: copy_name(&role.rolname),
        password_verifier: get_value(pg_sys::Anum_pg_authid_rolpassword)
            .map(|value| String::from_utf8_lossy(get_varlena_bytes(value)).into_owned()),
        valid_until: get_value(pg_sys::Anum_pg_authid_rolvaliduntil)
            .map(|time| (time.value() as i64).saturating_add(POSTGRES_EPOCH_MICROSECONDS)),
        can_login: role.rolcanlogin,
        can_replicate: role.rolsuper || role.rolreplication,
        is_superuser: role.rolsuper,
        can_use_reserved_connections: pg_sys::ReservedConnections > 0
            && pg_sys::has_privs_of_role(role.oid, USE_RESERVED_CONNECTIONS_ROLE.into()),
        connection_limit: role.rolconnlimit.try_into().ok(),
    }
}

unsafe fn read_database(tuple: HeapTuple) -> Database {
    let database = get_form::<FormData_pg_database>(tuple);
    Database {
        oid: database.oid.into(),
        name: copy_name(&database.datname),
        connection_limit: database.datconnlimit.try_into().ok(),
    }
}

unsafe fn read_settings() -> LoginSettings {
    let get_integer = |name| get_setting(name).parse::<u32>().expect("the parameter is a non-negative integer");
    let log_connections = get_setting(c"log_connections").to_lowercase();
    LoginSettings {
        authentication_timeout_seconds: get_integer(c"authentication_timeout"),
        scram_iterations: get_integer(c"scram_iterations"),
        superuser_reserved_connections: get_integer(c"superuser_reserved_connections") as usize,
        reserved_connections: get_integer(c"reserved_connections") as usize,
        logs_connections: !["", "off", "false", "no", "0"].contains(&log_connections.as_str()),
        logs_disconnections: get_setting(c"log_disconnections") == "on",
        max_query_bytes: get_integer(c"track_activity_query_size") as usize - 1,
        keepalive_idle_seconds: get_integer(c"tcp_keepalives_idle"),
        keepalive_interval_seconds: get_integer(c"tcp_keepalives_interval"),
        keepalive_count: get_integer(c"tcp_keepalives_count"),
        user_timeout_ms: get_integer(c"tcp_user_timeout"),
    }
}
