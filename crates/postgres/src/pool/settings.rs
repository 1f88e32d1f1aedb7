//! Makes a session's parameters and role follow it from backend to backend.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_int, c_void};

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, GucSource, config_generic};
use waterline_client::gateway::dispatch::{SettingValue, Settings};

use crate::ffi;
use crate::local::BackendLocal;

/// What the gateway knows this backend to have.
static SETTINGS: BackendLocal<RefCell<Settings>> =
    BackendLocal::new(RefCell::new(Settings { values: Vec::new(), placeholders: Vec::new(), role: None }));
static NEXT_SEED_HOOK: BackendLocal<Cell<pg_sys::GucRealAssignHook>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    NEXT_SEED_HOOK.set((*find_parameter(c"seed").cast::<pg_sys::config_real>()).assign_hook.replace(assign_seed));
}

/// The generator keeps its seed even after a rollback. `extra` points to a flag that is set by an assignment in SQL.
#[pg_guard]
unsafe extern "C-unwind" fn assign_seed(seed: f64, extra: *mut c_void) {
    if *extra.cast::<c_int>() != 0 {
        super::pin_backend();
    }
    if let Some(hook) = NEXT_SEED_HOOK.get() {
        ffi::call_guarded!(hook(seed, extra));
    }
}

/// Returns null if the parameter does not exist.
pub unsafe fn find_parameter(name: &CStr) -> *mut config_generic {
    pg_sys::find_option(name.as_ptr(), false, true, pg_sys::PGERROR as c_int)
}

/// Visits the parameters in a fixed order of their names.
pub unsafe fn visit_parameters(mut visit: impl FnMut(&[u8], &mut config_generic)) {
    ffi::with_temporary_context(|| {
        let mut count = 0;
        let parameters = pg_sys::get_guc_variables(&mut count);
        for &parameter in std::slice::from_raw_parts(parameters, count as usize) {
            visit(CStr::from_ptr((*parameter).name).to_bytes(), &mut *parameter);
        }
    });
}

pub unsafe fn show_value(parameter: &mut config_generic) -> Bytes {
    Bytes::copy_from_slice(CStr::from_ptr(pg_sys::ShowGUCOption(parameter, false)).to_bytes())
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
            b"session_authorization" => super::pin_backend(),
            // These describe one transaction.
            _ if has_flag(pg_sys::GUC_NO_RESET) => {}
            _ => {
                let is_unchecked =
                    has_flag(pg_sys::GUC_CUSTOM_PLACEHOLDER) && parameter.scontext == pg_sys::GucContext::PGC_USERSET;
                let value = SettingValue {
                    text: show_value(parameter),
                    unchecked_role: is_unchecked.then_some(parameter.srole.into()),
                };
                settings.values.push((Bytes::copy_from_slice(name), value));
            }
        }
    });
    let has_role = settings.values.iter().any(|(name, _)| name == "role");
    settings.role = has_role.then(|| (pg_sys::GetCurrentRoleId().into(), pg_sys::current_role_is_superuser));
    (SETTINGS.replace(settings.clone()) != settings).then_some(settings)
}

pub(super) fn to_c_string(text: &[u8]) -> CString {
    CString::new(text).expect("the text came from a C string")
}

/// `None` resets the parameter.
unsafe fn set_parameter(name: &[u8], value: Option<&SettingValue>) {
    let text = value.map(|value| to_c_string(&value.text));
    let unchecked_role = value.and_then(|value| value.unchecked_role);
    // This backend may have loaded the library of a custom parameter. Loading it drops a value that is not acceptable.
    let error_level = if name.contains(&b'.') { pg_sys::DEBUG3 } else { pg_sys::PGERROR };
    // Outside a transaction, PostgreSQL does not check that the object which a value names still exists.
    let needs_catalog = name == b"client_encoding";
    if needs_catalog {
        pg_sys::SetCurrentStatementStartTimestamp();
        pg_sys::StartTransactionCommand();
    }
    pg_sys::set_config_option_ext(
        to_c_string(name).as_ptr(),
        text.as_ref().map_or(std::ptr::null(), |text| text.as_ptr()),
        if unchecked_role.is_some() { pg_sys::GucContext::PGC_USERSET } else { pg_sys::GucContext::PGC_SUSET },
        GucSource::PGC_S_SESSION,
        unchecked_role.unwrap_or(pg_sys::BOOTSTRAP_SUPERUSERID).into(),
        pg_sys::GucAction::GUC_ACTION_SET,
        true,
        error_level as c_int,
        false,
    );
    if needs_catalog {
        pg_sys::CommitTransactionCommand();
    }
}

/// Must run outside a transaction. Its output is not for the client.
pub unsafe fn apply_settings(settings: Settings) {
    let old_settings = SETTINGS.replace(settings.clone());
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
    pg_sys::ReportChangedGUCOptions();
}
