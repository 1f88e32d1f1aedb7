//! The parameters whose values a cached plan or a compiled function may keep.

use std::cell::Cell;
use std::ffi::CStr;
use std::mem::offset_of;

use bytes::Bytes;
use pgrx::pg_sys::{self, GucSource, config_generic, dlist_node};

use super::settings::{find_parameter, show_value, visit_parameters};
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// The parameters that the session or a SET clause has assigned, including the role, with their values.
pub type PlanSettings = Vec<(*mut config_generic, Bytes)>;

/// The head of PostgreSQL's private, circular list of the parameters that have another source than the built-in value.
static LIST_HEAD: BackendLocal<Cell<*mut dlist_node>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));

/// Must run before `capture_settings`.
pub unsafe fn find_list_head() {
    let mut links = Vec::new();
    visit_parameters(|_, parameter| links.push(&raw mut parameter.nondef_link));
    let mut link = &raw mut (*find_parameter(c"session_authorization")).nondef_link;
    while links.contains(&link) {
        link = (*link).next;
    }
    LIST_HEAD.set(link);
}

/// Only `current_setting` and the like read a placeholder. They are not immutable, so a plan can keep its value only through a
/// function that `plan_cache::mark_private` reports. A parameter with `GUC_NO_RESET` describes one transaction.
unsafe fn may_affect_plans(parameter: &config_generic) -> bool {
    let name = CStr::from_ptr(parameter.name).to_bytes();
    parameter.flags as u32 & (pg_sys::GUC_CUSTOM_PLACEHOLDER | pg_sys::GUC_NO_RESET) == 0
        && name != b"application_name"
        && !name.ends_with(b"_timeout")
}

pub unsafe fn capture_settings() -> PlanSettings {
    let head = LIST_HEAD.get();
    let links = std::iter::successors(Some((*head).next), |&link| Some((*link).next)).take_while(|&link| link != head);
    let mut settings: PlanSettings = links
        .map(|link| link.byte_sub(offset_of!(config_generic, nondef_link)).cast::<config_generic>())
        .filter(|&parameter| (*parameter).source == GucSource::PGC_S_SESSION && may_affect_plans(&*parameter))
        .map(|parameter| (parameter, ffi::with_temporary_context(|| show_value(parameter))))
        .collect();
    settings.sort_unstable();
    settings
}
