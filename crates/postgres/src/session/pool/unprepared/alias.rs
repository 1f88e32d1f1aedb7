//! Makes the unnamed statement that PostgreSQL has created for a stub refer to the trees and the plan of a cached statement.
//!
//! PostgreSQL never changes those trees. If it invalidates the alias, it analyzes a copy into the alias's own memory.

use std::cell::{Cell, RefCell};
use std::ffi::c_void;
use std::rc::Rc;

use pgrx::pg_sys::{self, CachedPlanSource};

use super::entry::Entry;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// That of the last alias. PostgreSQL drops the unnamed statement before it creates the next one.
static ENTRY: BackendLocal<RefCell<Option<Rc<Entry>>>> = BackendLocal::new(RefCell::new(None));
/// The alias, while it exists and is bound to the generic plan.
static GENERIC_ALIAS: BackendLocal<Cell<*mut CachedPlanSource>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));

unsafe extern "C-unwind" fn unregister_alias(_argument: *mut c_void) {
    GENERIC_ALIAS.take();
}

pub unsafe fn fill_alias(alias: &mut CachedPlanSource, entry: Rc<Entry>, is_generic: bool) {
    let source = &*entry.source;
    // The stub has the same length.
    alias.query_string.cast_mut().copy_from_nonoverlapping(source.query_string, libc::strlen(alias.query_string));
    (alias.raw_parse_tree, alias.commandTag, alias.resultDesc) =
        (source.raw_parse_tree, source.commandTag, source.resultDesc);
    (alias.param_types, alias.num_params) = (source.param_types, source.num_params);
    (alias.query_list, alias.relationOids, alias.invalItems) =
        (source.query_list, source.relationOids, source.invalItems);
    alias.dependsOnRLS = source.dependsOnRLS;
    alias.is_valid &= source.is_valid;
    if let Some(generic) = entry.get_generic_plan().filter(|_| is_generic) {
        (*generic.plan).refcount += 1;
        alias.gplan = generic.plan;
        alias.cursor_options |= pg_sys::CURSOR_OPT_GENERIC_PLAN as i32;
        let _switch = ffi::ContextSwitch::new(alias.context);
        let callback = ffi::allocate_zeroed::<pg_sys::MemoryContextCallback>();
        (*callback).func = Some(unregister_alias);
        pg_sys::MemoryContextRegisterResetCallback(alias.context, callback);
        GENERIC_ALIAS.set(alias);
    }
    ENTRY.replace(Some(entry));
}

/// Must run at each ReadyForQuery, because the generic plan was chosen for the Bind messages before it.
#[inline]
pub unsafe fn unbind_generic_plan() {
    if let Some(alias) = GENERIC_ALIAS.take().as_mut() {
        alias.cursor_options &= !(pg_sys::CURSOR_OPT_GENERIC_PLAN as i32);
        if !alias.gplan.is_null() {
            pg_sys::ReleaseCachedPlan(std::mem::take(&mut alias.gplan), std::ptr::null_mut());
        }
    }
}
