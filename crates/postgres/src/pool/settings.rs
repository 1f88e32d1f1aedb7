//! Makes a session's parameters and role follow it from backend to backend.

use std::cell::RefCell;
use std::ffi::{CStr, CString};

use bytes::Bytes;
use pgrx::pg_sys::{self, GucSource, config_generic};
use waterline_client::gateway::dispatch::Settings;

use crate::ffi;
use crate::local::BackendLocal;

/// What the gateway knows this backend to have.
static SETTINGS: BackendLocal<RefCell<Settings>> =
    BackendLocal::new(RefCell::new(Settings { values: Vec::new(), placeholders: Vec::new(), role: None }));

/// Visits the parameters in a fixed order of their names.
unsafe fn visit_parameters(mut visit: impl FnMut(&[u8], &mut config_generic)) {
    ffi::with_temporary_context(|| {
        let mut count = 0;
        let parameters = pg_sys::get_guc_variables(&mut count);
        for &parameter in std::slice::from_raw_parts(parameters, count as usize) {
            visit(CStr::from_ptr((*parameter).name).to_bytes(), &mut *parameter);
        }
    });
}

unsafe fn show_value(parameter: &mut config_generic) -> Bytes {
    Bytes::copy_from_slice(CStr::from_ptr(pg_sys::ShowGUCOption(parameter, false)).to_bytes())
}

/// Returns the defaults that the login took from ALTER ROLE and ALTER DATABASE.
pub unsafe fn list_login_defaults() -> Vec<(Bytes, Bytes)> {
    let mut defaults = Vec::new();
    visit_parameters(|name, parameter| {
        if (GucSource::PGC_S_GLOBAL..=GucSource::PGC_S_DATABASE_USER).contains(&parameter.source) {
            defaults.push((Bytes::copy_from_slice(name), show_value(parameter)));
        }
    });
    defaults
}

/// Returns the session's settings if they have changed. Must run outside a transaction.
pub unsafe fn capture_changes() -> Option<Settings> {
    let mut settings = Settings::default();
    visit_parameters(|name, parameter| {
        let has_flag = |flag: u32| parameter.flags as u32 & flag != 0;
        if has_flag(pg_sys::GUC_CUSTOM_PLACEHOLDER) && parameter.reset_source == GucSource::PGC_S_DEFAULT {
            settings.placeholders.push(Bytes::copy_from_slice(name));
        }
        match name {
            _ if parameter.source != GucSource::PGC_S_SESSION => {}
            b"seed" | b"session_authorization" => super::pin_backend(),
            // These describe one transaction.
            _ if has_flag(pg_sys::GUC_NO_RESET) => {}
            _ => settings.values.push((Bytes::copy_from_slice(name), show_value(parameter))),
        }
    });
    let has_role = settings.values.iter().any(|(name, _)| name == "role");
    settings.role = has_role.then(|| (pg_sys::GetCurrentRoleId().into(), pg_sys::current_role_is_superuser));
    (SETTINGS.replace(settings.clone()) != settings).then_some(settings)
}

/// `None` resets the parameter. Privileges were checked when the session set it.
unsafe fn set_parameter(name: &[u8], value: Option<&[u8]>) {
    let to_c_string = |text: &[u8]| CString::new(text).expect("the text came from a C string");
    let (name, value) = (to_c_string(name), value.map(to_c_string));
    let value = value.as_ref().map_or(std::ptr::null(), |value| value.as_ptr());
    pg_sys::SetConfigOption(name.as_ptr(), value, pg_sys::GucContext::PGC_SUSET, GucSource::PGC_S_SESSION);
}

/// Must run outside a transaction. Its output is not for the client.
pub unsafe fn apply_settings(settings: Settings) {
    let old_settings = SETTINGS.replace(settings.clone());
    pg_sys::SetCurrentStatementStartTimestamp();
    pg_sys::StartTransactionCommand();
    let removed_values = old_settings.values.iter().filter(|value| !settings.values.contains(value));
    let added_placeholders = settings.placeholders.iter().filter(|name| !old_settings.placeholders.contains(name));
    removed_values.map(|(name, _)| name).chain(added_placeholders).for_each(|name| set_parameter(name, None));
    for entry @ (name, value) in &settings.values {
        match settings.role.filter(|_| name == "role") {
            // As in a parallel worker, the role stays the same although it was renamed or its membership revoked.
            Some((oid, is_superuser)) => {
                pg_sys::SetCurrentRoleId(oid.into(), is_superuser);
                pg_sys::InitializingParallelWorker = true;
                set_parameter(name, Some(value));
                pg_sys::InitializingParallelWorker = false;
            }
            None if old_settings.values.contains(entry) => {}
            None => set_parameter(name, Some(value)),
        }
    }
    pg_sys::CommitTransactionCommand();
    pg_sys::ReportChangedGUCOptions();
}
