//! Makes a session's parameters and role follow it from backend to backend.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_int, c_void};

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, GucSource, config_generic};
use waterline_ipc::dispatch::{SettingValue, Settings};

use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// What the gateway knows this backend to have.
static SETTINGS: BackendLocal<RefCell<Settings>> = BackendLocal::new(RefCell::new(Settings {
    values: Vec::new(),
    placeholders: Vec::new(),
    role: None,
    libraries: Vec::new(),
}));
/// The libraries that the login has loaded, which come first in PostgreSQL's list.
static LOGIN_LIBRARY_COUNT: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
static NEXT_SEED_HOOK: BackendLocal<Cell<pg_sys::GucRealAssignHook>> = BackendLocal::new(Cell::new(None));

unsafe extern "C-unwind" {
    fn waterline_remove_placeholder(placeholder: *mut config_generic);
}

pub unsafe fn install_hooks() {
    record_login_libraries();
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

/// Returns a text that assigns exactly the current value.
pub unsafe fn show_value(parameter: *mut config_generic) -> Bytes {
    match (*parameter).vartype {
        // PostgreSQL prints six digits.
        pg_sys::config_type::PGC_REAL => (*(*parameter.cast::<pg_sys::config_real>()).variable).to_string().into(),
        _ => Bytes::copy_from_slice(CStr::from_ptr(pg_sys::ShowGUCOption(parameter, false)).to_bytes()),
    }
}

pub unsafe fn is_placeholder(parameter: *const config_generic) -> bool {
    parameter.as_ref().is_some_and(|parameter| parameter.flags as u32 & pg_sys::GUC_CUSTOM_PLACEHOLDER != 0)
}

pub unsafe fn capture_value(parameter: &mut config_generic) -> SettingValue {
    let is_unchecked = is_placeholder(parameter)
        && matches!(parameter.scontext, pg_sys::GucContext::PGC_USERSET | pg_sys::GucContext::PGC_BACKEND);
    SettingValue { text: show_value(parameter), unchecked_role: is_unchecked.then_some(parameter.srole.into()) }
}

/// Returns the OID of the role of SET ROLE, and whether it was a superuser then.
pub unsafe fn capture_role() -> (u32, bool) {
    (pg_sys::GetCurrentRoleId().into(), pg_sys::current_role_is_superuser)
}

unsafe fn iter_libraries() -> impl Iterator<Item = *mut pg_sys::DynamicFileList> {
    let get_next = |&library: &_| Some(pg_sys::get_next_loaded_module(library)).filter(|next| !next.is_null());
    std::iter::successors(Some(pg_sys::get_first_loaded_module()), get_next)
}

pub unsafe fn record_login_libraries() {
    LOGIN_LIBRARY_COUNT.set(iter_libraries().count());
}

/// Returns whether the backend has a library that the session's settings do not list.
pub unsafe fn has_new_library() -> bool {
    iter_libraries().count() > LOGIN_LIBRARY_COUNT.get() + SETTINGS.borrow().libraries.len()
}

unsafe fn list_libraries() -> Vec<Bytes> {
    let get_path = |library| {
        let (mut path, mut name, mut version) = Default::default();
        pg_sys::get_loaded_module_details(library, &mut path, &mut name, &mut version);
        Bytes::copy_from_slice(CStr::from_ptr(path).to_bytes())
    };
    let mut paths: Vec<_> = iter_libraries().skip(LOGIN_LIBRARY_COUNT.get()).map(get_path).collect();
    paths.sort_unstable();
    paths
}

/// Returns the session's settings if they have changed. Must run outside a transaction.
pub unsafe fn capture_changes() -> Option<Settings> {
    let mut settings = Settings { libraries: list_libraries(), ..Settings::default() };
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
            _ => settings.values.push((Bytes::copy_from_slice(name), capture_value(parameter))),
        }
    });
    let has_role = settings.values.iter().any(|(name, _)| name == "role");
    settings.role = has_role.then(|| capture_role());
    (SETTINGS.replace(settings.clone()) != settings).then_some(settings)
}

pub(super) fn to_c_string(text: &[u8]) -> CString {
    CString::new(text).expect("the text came from a C string")
}

/// Must run outside a transaction. Runs `function` in one if `needs_catalog` is true.
pub unsafe fn with_optional_transaction(needs_catalog: bool, function: impl FnOnce()) {
    if needs_catalog {
        pg_sys::SetCurrentStatementStartTimestamp();
        pg_sys::StartTransactionCommand();
    }
    function();
    if needs_catalog {
        pg_sys::CommitTransactionCommand();
    }
}

/// `None` resets the parameter. Must run outside a transaction.
pub unsafe fn set_parameter(name: &[u8], value: Option<&SettingValue>, source: GucSource::Type) {
    let (c_name, text) = (to_c_string(name), value.map(|value| to_c_string(&value.text)));
    let unchecked_role = value.and_then(|value| value.unchecked_role);
    // This backend may have loaded the library of a custom parameter. Loading it drops a value that is not acceptable.
    let error_level = if name.contains(&b'.') { pg_sys::DEBUG3 } else { pg_sys::PGERROR };
    let is_defined = || Some(find_parameter(&c_name)).is_some_and(|found| !found.is_null() && !is_placeholder(found));
    // Outside a transaction, PostgreSQL does not check that the object which a value names still exists. But it reads the
    // catalog for an encoding's conversion, and for the privileges of `unchecked_role`.
    with_optional_transaction(name == b"client_encoding" || unchecked_role.is_some() && is_defined(), || {
        pg_sys::set_config_option_ext(
            c_name.as_ptr(),
            text.as_ref().map_or(std::ptr::null(), |text| text.as_ptr()),
            if unchecked_role.is_some() { pg_sys::GucContext::PGC_USERSET } else { pg_sys::GucContext::PGC_SUSET },
            source,
            unchecked_role.unwrap_or(pg_sys::BOOTSTRAP_SUPERUSERID).into(),
            pg_sys::GucAction::GUC_ACTION_SET,
            true,
            error_level as c_int,
            false,
        );
    });
}

/// As in a parallel worker, the role stays the same although it was renamed or its membership revoked.
pub unsafe fn set_role(value: &SettingValue, (oid, is_superuser): (u32, bool), source: GucSource::Type) {
    pg_sys::SetCurrentRoleId(oid.into(), is_superuser);
    pg_sys::InitializingParallelWorker = true;
    set_parameter(b"role", Some(value), source);
    pg_sys::InitializingParallelWorker = false;
}

/// Undefines the parameter `name` if it is a placeholder without a value. Must run outside a transaction.
pub unsafe fn remove_placeholder(name: &[u8]) {
    let parameter = find_parameter(&to_c_string(name));
    if is_placeholder(parameter) && (*parameter).source == GucSource::PGC_S_DEFAULT {
        ffi::call_guarded!(waterline_remove_placeholder(parameter));
    }
}

fn iter_missing<'a, T: PartialEq>(items: &'a [T], others: &'a [T]) -> impl Iterator<Item = &'a T> {
    items.iter().filter(|item| !others.contains(item))
}

/// Must run outside a transaction. Its output is not for the client.
pub unsafe fn apply_settings(settings: Settings) {
    const SOURCE: GucSource::Type = GucSource::PGC_S_SESSION;
    let old_settings = SETTINGS.replace(settings.clone());
    iter_missing(&old_settings.values, &settings.values).for_each(|(name, _)| set_parameter(name, None, SOURCE));
    iter_missing(&old_settings.placeholders, &settings.placeholders).for_each(|name| remove_placeholder(name));
    for path in iter_missing(&settings.libraries, &old_settings.libraries) {
        // A library checks the privileges for the placeholders that it replaces.
        with_optional_transaction(true, || pg_sys::load_file(to_c_string(path).as_ptr(), false));
    }
    iter_missing(&settings.placeholders, &old_settings.placeholders).for_each(|name| set_parameter(name, None, SOURCE));
    for entry @ (name, value) in &settings.values {
        match settings.role.filter(|_| name == "role") {
            Some(role) => set_role(value, role, SOURCE),
            None if old_settings.values.contains(entry) => {}
            None => set_parameter(name, Some(value), SOURCE),
        }
    }
    pg_sys::ReportChangedGUCOptions();
}
