//! Makes the values of SET LOCAL follow a block from backend to backend.
//!
//! Only custom parameters and timeouts move. A change of any other discards the backend's plans, or is reported to the client.

use std::cell::RefCell;
use std::ffi::c_int;

use bytes::Bytes;
use pgrx::pg_sys::{self, GucStackState};
use serde::{Deserialize, Serialize};

use super::MAY_HAVE_CHANGED_SETTINGS;
use super::settings::{is_placeholder, show_value, to_c_string, visit_parameters};
use crate::pg::local::BackendLocal;

/// Of all names and values.
const MAX_BYTES: usize = 8 * 1024;
const TIMEOUT_NAMES: [&[u8]; 3] = [b"idle_in_transaction_session_timeout", b"lock_timeout", b"statement_timeout"];

#[derive(Clone, Serialize, Deserialize)]
pub struct LocalSetting {
    name: Bytes,
    value: Bytes,
    role_oid: u32,
}

type KnownSettings = (pg_sys::LocalTransactionId, Option<Vec<LocalSetting>>);

/// A transaction, with the settings that it was resumed with, or `None` if it has one that cannot move.
static KNOWN_SETTINGS: BackendLocal<RefCell<KnownSettings>> = BackendLocal::new(RefCell::new((0, None)));

/// Returns `None` if the transaction has changed a parameter in any other way.
pub unsafe fn capture_settings() -> Option<Vec<LocalSetting>> {
    let transaction_id = (*pg_sys::MyProc).vxid.lxid;
    let resumed_settings = match &*KNOWN_SETTINGS.borrow() {
        (id, settings) if *id == transaction_id => settings.clone()?,
        _ => Vec::new(),
    };
    if !MAY_HAVE_CHANGED_SETTINGS.get() {
        return Some(resumed_settings);
    }
    let (mut settings, mut can_move) = (Vec::new(), true);
    visit_parameters(|name, parameter| {
        // `begin::describe_block` has the parameters that cannot be reset.
        let change = parameter.stack.as_ref().filter(|_| parameter.flags as u32 & pg_sys::GUC_NO_RESET == 0);
        let Some(change) = change else { return };
        can_move &= (change.state, change.nest_level) == (GucStackState::GUC_LOCAL, 1)
            && parameter.source == pg_sys::GucSource::PGC_S_SESSION
            && (is_placeholder(parameter) || TIMEOUT_NAMES.contains(&name));
        let (name, role_oid) = (Bytes::copy_from_slice(name), parameter.srole.into());
        settings.push(LocalSetting { name, value: show_value(parameter), role_oid });
    });
    can_move &= settings.iter().map(|setting| setting.name.len() + setting.value.len()).sum::<usize>() <= MAX_BYTES;
    if !can_move {
        KNOWN_SETTINGS.replace((transaction_id, None));
    }
    can_move.then_some(settings)
}

/// Must run in a transaction without subtransactions.
pub unsafe fn apply_settings(settings: Vec<LocalSetting>) {
    for LocalSetting { name, value, role_oid } in &settings {
        // As in `set_parameter`, a library of this backend may have defined the parameter, and drops an invalid value.
        pg_sys::set_config_option_ext(
            to_c_string(name).as_ptr(),
            to_c_string(value).as_ptr(),
            pg_sys::GucContext::PGC_USERSET,
            pg_sys::GucSource::PGC_S_SESSION,
            (*role_oid).into(),
            pg_sys::GucAction::GUC_ACTION_LOCAL,
            true,
            pg_sys::DEBUG3 as c_int,
            false,
        );
    }
    KNOWN_SETTINGS.replace(((*pg_sys::MyProc).vxid.lxid, Some(settings)));
}
