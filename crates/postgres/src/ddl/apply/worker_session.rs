//! The sessions of background workers and of other nodes' DDL, which run as superusers in a database that any role may own.

use std::cell::RefCell;
use std::ffi::{CStr, CString};

use pgrx::pg_sys::{self, GucContext, GucSource, Oid};

use crate::ddl::statements::databases::BOOTSTRAP_SUPERUSER;
use crate::pg::local::BackendLocal;

const DISABLED_PARAMETERS: [&CStr; 4] =
    [c"lock_timeout", c"statement_timeout", c"transaction_timeout", c"default_transaction_read_only"];
/// ANALYZE must sample as it does in the database's other sessions.
const INHERITED_PARAMETER: &CStr = c"default_statistics_target";

static SERVER_VALUES: BackendLocal<RefCell<Vec<(*mut pg_sys::config_generic, CString)>>> =
    BackendLocal::new(RefCell::new(Vec::new()));

unsafe fn override_parameter(name: &CStr, value: &CStr) {
    pg_sys::SetConfigOption(name.as_ptr(), value.as_ptr(), GucContext::PGC_SUSET, GucSource::PGC_S_OVERRIDE);
}

/// Two parameters have an empty built-in value, which cannot be assigned.
unsafe fn restore_parameter(name: &CStr, server_value: &CStr) {
    if name == c"session_authorization" {
        pg_sys::StartTransactionCommand();
        override_parameter(name, CStr::from_ptr(pg_sys::GetUserNameFromId(BOOTSTRAP_SUPERUSER.into(), false)));
        pg_sys::CommitTransactionCommand();
    } else {
        override_parameter(name, if name == c"lc_messages" && server_value.is_empty() { c"C" } else { server_value });
    }
}

/// Must run before the process enters its database.
pub unsafe fn record_server_values() {
    // Each transaction assigns the parameters that cannot be reset.
    const SKIPPED_FLAGS: u32 = pg_sys::GUC_CUSTOM_PLACEHOLDER | pg_sys::GUC_NO_RESET;
    let mut parameter_count = 0;
    let parameters = pg_sys::get_guc_variables(&mut parameter_count);
    let server_values = (std::slice::from_raw_parts(parameters, parameter_count as usize).iter())
        .filter(|&&parameter| (*parameter).flags as u32 & SKIPPED_FLAGS == 0)
        .map(|&parameter| {
            (parameter, CStr::from_ptr(pg_sys::GetConfigOption((*parameter).name, false, false)).to_owned())
        });
    SERVER_VALUES.replace(server_values.collect());
}

/// Undoes the settings of ALTER DATABASE and ALTER ROLE, such as `role`, for the rest of the session. Only
/// `INHERITED_PARAMETER` and custom parameters, which the tables' expressions may read, keep those values.
pub unsafe fn restore_server_values() {
    let catalog_sources = GucSource::PGC_S_GLOBAL..=GucSource::PGC_S_DATABASE_USER;
    for (parameter, value) in SERVER_VALUES.take() {
        let name = CStr::from_ptr((*parameter).name);
        if catalog_sources.contains(&(*parameter).source) && name != INHERITED_PARAMETER {
            restore_parameter(name, &value);
        }
    }
}

/// Connects to `database` as the bootstrap superuser, with the server's settings.
pub unsafe fn start_worker_session(database: u32) {
    pg_sys::BackgroundWorkerUnblockSignals();
    record_server_values();
    pg_sys::BackgroundWorkerInitializeConnectionByOid(database.into(), Oid::INVALID, pg_sys::BGWORKER_BYPASS_ALLOWCONN);
    restore_server_values();
    DISABLED_PARAMETERS.into_iter().for_each(|name| override_parameter(name, c"0"));
    override_parameter(c"search_path", c"pg_catalog");
}
