//! Ends a speculation before a function whose effects a rollback may not undo, and pins the session to its backend
//! before one that may keep state there.
//!
//! PostgreSQL reports a function when it prepares an expression that calls it, and reports any that is not built in
//! when it looks up its address, as for a trigger. It does so in every transaction, unless the executor is reused, which
//! is why only executors with stateless functions are.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use crate::access::executor;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::session::lease_checks;
use crate::session::pool;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::block_locks;
use crate::transaction::speculation::{FunctionClass, get_function_class};

static NEXT_ACCESS_HOOK: BackendLocal<Cell<pg_sys::object_access_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_LOOKUP_HOOK: BackendLocal<Cell<pg_sys::needs_fmgr_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_CALL_HOOK: BackendLocal<Cell<pg_sys::fmgr_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    NEXT_ACCESS_HOOK.set((&raw mut pg_sys::object_access_hook).replace(Some(observe_access)));
    NEXT_LOOKUP_HOOK.set((&raw mut pg_sys::needs_fmgr_hook).replace(Some(observe_lookup)));
    NEXT_CALL_HOOK.set((&raw mut pg_sys::fmgr_hook).replace(Some(observe_call)));
}

fn prepare_effects(function_oid: Oid, class: FunctionClass) {
    // A SET clause can put a foldable function into a later class.
    if class >= FunctionClass::Foldable && function_oid.to_u32() >= pg_sys::FirstNormalObjectId {
        pool::plan_cache::mark_private();
    }
    if class >= FunctionClass::Unrepeatable {
        prepare_side_effect(SideEffect::Unrepeatable);
    }
    match class {
        FunctionClass::ChangesSettings => pool::record_settings_change(),
        FunctionClass::Unrepeatable => block_locks::retain_block(),
        FunctionClass::NeedsBackend => {
            block_locks::retain_block();
            pool::pin_backend();
        }
        _ => {}
    }
}

/// Must run before the call of a function that is not built in.
pub unsafe fn prepare_call(function_oid: Oid) {
    let class = get_function_class(function_oid);
    prepare_effects(function_oid, class);
    if class == FunctionClass::NeedsBackend {
        crate::transaction::snapshot::disable_position_reuse();
    }
    pool::function_cache::check_call_context(function_oid);
    crate::ddl::prepare_trigger_call(function_oid);
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_lookup(function_oid: Oid) -> bool {
    prepare_call(function_oid);
    NEXT_LOOKUP_HOOK.get().is_some_and(|hook| ffi::call_guarded!(hook(function_oid)))
        || get_function_class(function_oid) == FunctionClass::NeedsBackend
            && pg_sys::func_volatile(function_oid) as u8 == pg_sys::PROVOLATILE_VOLATILE
            // A support function, such as a dictionary's, is volatile only by default, and SQL cannot call it.
            && pg_sys::get_func_rettype(function_oid) != pg_sys::INTERNALOID
}

/// Runs around each call of a function for which `observe_lookup` has returned true.
#[pg_guard]
unsafe extern "C-unwind" fn observe_call(
    event: pg_sys::FmgrHookEventType::Type,
    function: *mut pg_sys::FmgrInfo,
    state: *mut Datum,
) {
    /// Borrowed during the checks, because the description of a duplicate can call such a function.
    static REENTRY_GUARD: BackendLocal<RefCell<()>> = BackendLocal::new(RefCell::new(()));
    if event == pg_sys::FmgrHookEventType::FHET_START
        && let Ok(_guard) = REENTRY_GUARD.try_borrow_mut()
    {
        prepare_side_effect(SideEffect::Ordered);
    }
    if let Some(hook) = NEXT_CALL_HOOK.get() {
        ffi::call_guarded!(hook(event, function, state));
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_access(
    access: pg_sys::ObjectAccessType::Type,
    catalog: Oid,
    object: Oid,
    sub_id: c_int,
    argument: *mut c_void,
) {
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE {
        // A FunctionCall message reaches no other hook.
        lease_checks::check_lease(std::ptr::null());
        let class = get_function_class(object);
        if class != FunctionClass::Stateless {
            executor::forbid_reuse();
        }
        prepare_effects(object, class);
        if class >= FunctionClass::Unrepeatable {
            prepare_side_effect(SideEffect::Ordered);
        }
    }
    if let Some(hook) = NEXT_ACCESS_HOOK.get() {
        ffi::call_guarded!(hook(access, catalog, object, sub_id, argument));
    }
}
