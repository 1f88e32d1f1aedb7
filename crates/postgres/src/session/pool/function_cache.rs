//! Keeps a session from using a function that another session compiled under another user or SET clause.
//!
//! A caller with SECURITY DEFINER or a SET clause changes what the functions below it resolve, check and fold, although the
//! session's own settings stay the same.

use std::cell::{Cell, RefCell};

use foldhash::HashMap;
use pgrx::{pg_guard, pg_sys};

use super::plan_cache;
use super::plan_settings::{PlanSettings, capture_settings};
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

unsafe extern "C-unwind" {
    fn waterline_invalidate_compiled_functions();
}

#[derive(PartialEq, Eq)]
struct CallContext {
    user: pg_sys::Oid,
    /// Empty outside any SET clause, where `plan_cache` compares the settings.
    settings: PlanSettings,
}

/// The context of each function's last call since the functions were invalidated.
static CALL_CONTEXTS: BackendLocal<RefCell<Option<HashMap<pg_sys::Oid, CallContext>>>> =
    BackendLocal::new(RefCell::new(None));
static NEXT_CALL_HOOK: BackendLocal<Cell<pg_sys::fmgr_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    NEXT_CALL_HOOK.set((&raw mut pg_sys::fmgr_hook).replace(Some(observe_wrapped_call)));
}

/// PostgreSQL reports each call of a function with SECURITY DEFINER or a SET clause, and not its look-up.
#[pg_guard]
unsafe extern "C-unwind" fn observe_wrapped_call(
    event: pg_sys::FmgrHookEventType::Type,
    function: *mut pg_sys::FmgrInfo,
    argument: *mut pg_sys::Datum,
) {
    if event == pg_sys::FmgrHookEventType::FHET_START {
        crate::session::side_effects::prepare_call((*function).fn_oid);
    }
    if let Some(hook) = NEXT_CALL_HOOK.get() {
        call_guarded!(hook(event, function, argument));
    }
}

/// Each transaction level and each SET clause opens one level of parameters, and only opening another shows their number.
unsafe fn is_in_set_clause() -> bool {
    let new_level = pg_sys::NewGUCNestLevel();
    pg_sys::AtEOXact_GUC(true, new_level);
    new_level - 1 > pg_sys::GetCurrentTransactionNestLevel()
}

/// Must run before the call of a function that is not built in.
pub unsafe fn check_call_context(function: pg_sys::Oid) {
    if !super::is_pooled() {
        return;
    }
    let settings = if is_in_set_clause() { capture_settings() } else { Vec::new() };
    let context = CallContext { user: pg_sys::GetUserId(), settings };
    if CALL_CONTEXTS.borrow().as_ref().and_then(|contexts| contexts.get(&function)).is_some_and(|last| *last != context)
    {
        plan_cache::isolate_caches();
    }
    CALL_CONTEXTS.borrow_mut().get_or_insert_default().insert(function, context);
}

/// A compiled function keeps the types of its variables even when its plans are invalidated.
pub(super) unsafe fn invalidate_functions() {
    CALL_CONTEXTS.take();
    call_guarded!(waterline_invalidate_compiled_functions());
}
