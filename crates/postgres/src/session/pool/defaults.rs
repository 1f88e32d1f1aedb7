//! The defaults that a login takes from its startup packet, ALTER ROLE and ALTER DATABASE.
//!
//! A session keeps those of its own login, whatever becomes of the roles and privileges that they name. So a backend that starts
//! later for a pool gets no startup parameters, and is given the result of the pool's login.

use std::cell::RefCell;

use bytes::Bytes;
use pgrx::pg_sys::{self, GucSource};
use serde::{Deserialize, Serialize};
use waterline_ipc::dispatch::SettingValue;

use super::settings::{self, find_parameter, set_parameter, to_c_string, visit_parameters};
use crate::pg::local::BackendLocal;

/// A parameter's name and value, and the source of that value.
type Assignment = (Bytes, SettingValue, GucSource::Type);

#[derive(Serialize, Deserialize)]
struct LoginState {
    assignments: Vec<Assignment>,
    /// See `settings::capture_role`. The OID is invalid unless the login has set a role.
    role: (u32, bool),
    is_session_superuser: bool,
}

/// What the defaults have replaced, unless that was a parameter's built-in value.
static SERVER_ASSIGNMENTS: BackendLocal<RefCell<Vec<Assignment>>> = BackendLocal::new(RefCell::new(Vec::new()));
/// The last value of `set_application_name`.
static APPLICATION_NAME: BackendLocal<RefCell<Option<Bytes>>> = BackendLocal::new(RefCell::new(None));

unsafe extern "C" {
    fn waterline_has_startup_application_name() -> bool;
}

unsafe fn list_assignments(sources: std::ops::RangeInclusive<GucSource::Type>) -> Vec<Assignment> {
    let mut assignments = Vec::new();
    visit_parameters(|name, parameter| {
        // Only a startup packet can change a parameter of a lower context for one backend.
        if sources.contains(&parameter.source)
            && (parameter.context >= pg_sys::GucContext::PGC_SUSET || parameter.source == GucSource::PGC_S_CLIENT)
        {
            assignments.push((Bytes::copy_from_slice(name), settings::capture_value(parameter), parameter.source));
        }
    });
    assignments
}

/// Must run before PostgreSQL applies the defaults.
pub unsafe fn record_server_assignments() {
    let mut assignments = list_assignments(GucSource::PGC_S_DYNAMIC_DEFAULT..=GucSource::PGC_S_ARGV);
    // PostgreSQL has yet to take this from the database, and every database has this encoding.
    let encoding = SettingValue { text: "UTF8".into(), unchecked_role: None };
    assignments.push(("client_encoding".into(), encoding, GucSource::PGC_S_DYNAMIC_DEFAULT));
    SERVER_ASSIGNMENTS.replace(assignments);
}

pub unsafe fn encode_defaults() -> Bytes {
    let mut assignments = list_assignments(GucSource::PGC_S_GLOBAL..=GucSource::PGC_S_CLIENT);
    assignments.retain(|(name, ..)| name != "application_name" || !waterline_has_startup_application_name());
    let state = LoginState {
        assignments,
        role: settings::capture_role(),
        is_session_superuser: pg_sys::GetSessionUserIsSuperuser(),
    };
    postcard::to_stdvec(&state).expect("a login state is serializable").into()
}

/// Must run before the backend's first batch. `encoded` comes from `encode_defaults` in another backend.
pub unsafe fn replace_defaults(encoded: &[u8]) {
    let state: LoginState = postcard::from_bytes(encoded).expect("a backend encoded the defaults");
    let set_default = |(name, value, source): &Assignment| match &name[..] {
        b"role" if state.role.0 != 0 => settings::set_role(value, state.role, *source),
        _ => set_parameter(name, Some(value), *source),
    };
    for (name, ..) in list_assignments(GucSource::PGC_S_GLOBAL..=GucSource::PGC_S_DATABASE_USER) {
        // PostgreSQL ignores a value whose source has a lower priority than the current one. The list of parameters
        // with another source than the built-in value is intrusive.
        let parameter = &mut *find_parameter(&to_c_string(&name));
        (*parameter.nondef_link.prev).next = parameter.nondef_link.next;
        (*parameter.nondef_link.next).prev = parameter.nondef_link.prev;
        parameter.source = GucSource::PGC_S_DEFAULT;
        parameter.reset_source = GucSource::PGC_S_DEFAULT;
        set_parameter(&name, None, GucSource::PGC_S_DEFAULT);
        SERVER_ASSIGNMENTS.borrow().iter().filter(|assignment| assignment.0 == name).for_each(set_default);
        settings::remove_placeholder(&name);
    }
    pg_sys::SetSessionAuthorization(pg_sys::GetSessionUserId(), state.is_session_superuser);
    state.assignments.iter().for_each(set_default);
    settings::with_optional_transaction(true, || pg_sys::process_session_preload_libraries());
    settings::record_login_libraries();
    pg_sys::ReportChangedGUCOptions();
}

/// Makes `name` the default, as if the startup packet had it. Must run outside a transaction. Its output is not for the client.
pub unsafe fn set_application_name(name: Bytes) {
    if APPLICATION_NAME.borrow().as_ref() != Some(&name) {
        // The dispatch's buffer would otherwise outlive its batch.
        APPLICATION_NAME.replace(Some(Bytes::copy_from_slice(&name)));
        let value = SettingValue { text: name, unchecked_role: None };
        set_parameter(b"application_name", Some(&value), GucSource::PGC_S_CLIENT);
        pg_sys::ReportChangedGUCOptions();
    }
}
