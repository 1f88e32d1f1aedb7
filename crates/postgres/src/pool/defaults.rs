//! The defaults that a login takes from ALTER ROLE and ALTER DATABASE.
//!
//! A session keeps those of its own login. A backend that starts after they were altered is therefore given its pool's.

use std::cell::RefCell;
use std::ffi::CString;

use bytes::Bytes;
use pgrx::pg_sys::{self, GucSource};

use super::settings::{find_parameter, show_value, to_c_string, visit_parameters};
use crate::local::BackendLocal;

/// A parameter's name and value, and the source of that value.
type Assignment = (CString, CString, GucSource::Type);

/// What the defaults have replaced, unless that was a parameter's built-in value.
static SERVER_ASSIGNMENTS: BackendLocal<RefCell<Vec<Assignment>>> = BackendLocal::new(RefCell::new(Vec::new()));

unsafe fn list_assignments(sources: std::ops::RangeInclusive<GucSource::Type>) -> Vec<Assignment> {
    let mut assignments = Vec::new();
    visit_parameters(|name, parameter| {
        if sources.contains(&parameter.source) && parameter.context >= pg_sys::GucContext::PGC_SUSET {
            assignments.push((to_c_string(name), to_c_string(&show_value(parameter)), parameter.source));
        }
    });
    assignments
}

/// Must run before PostgreSQL applies the defaults.
pub unsafe fn record_server_assignments() {
    let mut assignments = list_assignments(GucSource::PGC_S_DYNAMIC_DEFAULT..=GucSource::PGC_S_ARGV);
    // PostgreSQL has yet to take this from the database, and every database has this encoding.
    assignments.push((c"client_encoding".into(), c"UTF8".into(), GucSource::PGC_S_DYNAMIC_DEFAULT));
    SERVER_ASSIGNMENTS.replace(assignments);
}

unsafe fn list_defaults() -> Vec<Assignment> {
    list_assignments(GucSource::PGC_S_GLOBAL..=GucSource::PGC_S_DATABASE_USER)
}

pub unsafe fn encode_defaults() -> Bytes {
    postcard::to_stdvec(&list_defaults()).expect("assignments are serializable").into()
}

/// Must run before the backend's first batch. `encoded` comes from `encode_defaults` in another backend.
pub unsafe fn replace_defaults(encoded: &[u8]) {
    let set_default = |(name, value, source): &Assignment| {
        pg_sys::SetConfigOption(name.as_ptr(), value.as_ptr(), pg_sys::GucContext::PGC_SUSET, *source);
    };
    pg_sys::SetCurrentStatementStartTimestamp();
    pg_sys::StartTransactionCommand();
    for (name, ..) in list_defaults() {
        // PostgreSQL ignores a value whose source has a lower priority than the current one. The list of parameters
        // with another source than the built-in value is intrusive.
        let parameter = &mut *find_parameter(&name);
        (*parameter.nondef_link.prev).next = parameter.nondef_link.next;
        (*parameter.nondef_link.next).prev = parameter.nondef_link.prev;
        parameter.source = GucSource::PGC_S_DEFAULT;
        parameter.reset_source = GucSource::PGC_S_DEFAULT;
        pg_sys::SetConfigOption(
            name.as_ptr(),
            std::ptr::null(),
            pg_sys::GucContext::PGC_SUSET,
            GucSource::PGC_S_DEFAULT,
        );
        SERVER_ASSIGNMENTS.borrow().iter().filter(|assignment| assignment.0 == name).for_each(set_default);
    }
    postcard::from_bytes::<Vec<Assignment>>(encoded)
        .expect("a backend encoded the defaults")
        .iter()
        .for_each(set_default);
    pg_sys::CommitTransactionCommand();
    pg_sys::ReportChangedGUCOptions();
}
