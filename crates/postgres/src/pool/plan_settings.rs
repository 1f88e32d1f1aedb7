//! The parameters whose values a cached plan keeps.

use std::cell::RefCell;

use bytes::Bytes;
use pgrx::pg_sys::{self, GucSource, config_generic, config_group};

use super::settings::{find_parameter, show_value, visit_parameters};
use crate::ffi;
use crate::local::BackendLocal;

/// The parser, or a function that the planner evaluates, reads these.
const CONSTANT_PARAMETERS: &[&[u8]] = &[
    b"DateStyle",
    b"IntervalStyle",
    b"TimeZone",
    b"array_nulls",
    b"bytea_output",
    b"default_text_search_config",
    b"extra_float_digits",
    b"lc_monetary",
    b"standard_conforming_strings",
    b"timezone_abbreviations",
    b"transform_null_equals",
    b"xmloption",
];

/// The parameters that the session has changed, with their values.
pub type PlanSettings = Vec<(*mut config_generic, Bytes)>;

/// A parameter, and its value at the login if that is known.
type LoginValue = (*mut config_generic, Option<Bytes>);

static PARAMETERS: BackendLocal<RefCell<Vec<LoginValue>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Must run while no session has set a parameter.
pub unsafe fn record_login_values() {
    let mut parameters = Vec::new();
    visit_parameters(|name, parameter| {
        let is_for_planner =
            (config_group::QUERY_TUNING_METHOD..=config_group::QUERY_TUNING_OTHER).contains(&parameter.group);
        let is_own = name.starts_with(b"waterline.") && parameter.flags as u32 & pg_sys::GUC_CUSTOM_PLACEHOLDER == 0;
        if is_for_planner || is_own || CONSTANT_PARAMETERS.contains(&name) {
            parameters.push((&raw mut *parameter, Some(show_value(parameter))));
        }
    });
    PARAMETERS.replace(parameters);
}

/// Makes the role one of the plan settings. Returns whether it was not.
pub unsafe fn include_role() -> bool {
    let entry = (find_parameter(c"role"), None);
    let is_new = PARAMETERS.borrow().last() != Some(&entry);
    if is_new {
        PARAMETERS.borrow_mut().push(entry);
    }
    is_new
}

/// A function's SET clause does not count, because it is the same for every session.
unsafe fn is_set_by_session(parameter: &config_generic) -> bool {
    let clause = parameter.stack.as_ref().filter(|entry| entry.state == pg_sys::GucStackState::GUC_SAVE);
    clause.map_or(parameter.source, |entry| entry.source) == GucSource::PGC_S_SESSION
}

pub unsafe fn capture_settings() -> PlanSettings {
    let get_change = |(parameter, login_value): &LoginValue| {
        let value =
            is_set_by_session(&**parameter).then(|| ffi::with_temporary_context(|| show_value(&mut **parameter)))?;
        (Some(&value) != login_value.as_ref()).then_some((*parameter, value))
    };
    PARAMETERS.borrow().iter().filter_map(get_change).collect()
}
