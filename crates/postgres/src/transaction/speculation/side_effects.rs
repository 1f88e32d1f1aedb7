//! Ends a speculation before a function whose effects a rollback may not undo, and pins the session to its backend
//! before one that may keep state there.
//!
//! PostgreSQL reports a function when it prepares an expression that calls it, and reports any that is not built in
//! when it looks up its address, as for a trigger. It does so in every transaction, unless the executor is reused, which
//! is why only executors with stateless functions are.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int, c_void};

use foldhash::HashMap;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use crate::access::{executor, relation};
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::session::pool;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::block_locks;

const PROCEDURE_CACHE: c_int = pg_sys::SysCacheIdentifier::PROCOID as c_int;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FunctionClass {
    /// Repeatable, and keeps nothing in its expression that a later execution of the query could not use.
    Stateless,
    Repeatable,
    /// Repeatable, and declared immutable by a user. PostgreSQL may replace a call by its result, although applications declare
    /// functions so that read a setting, the role or a table.
    Foldable,
    /// Leaves nothing in the backend beyond the transaction.
    Unrepeatable,
    ChangesSettings,
    NeedsBackend,
}

static NEXT_ACCESS_HOOK: BackendLocal<Cell<pg_sys::object_access_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_LOOKUP_HOOK: BackendLocal<Cell<pg_sys::needs_fmgr_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_CALL_HOOK: BackendLocal<Cell<pg_sys::fmgr_hook_type>> = BackendLocal::new(Cell::new(None));
static CLASSES: BackendLocal<RefCell<Option<HashMap<Oid, FunctionClass>>>> = BackendLocal::new(RefCell::new(None));

pub unsafe fn install_hooks() {
    NEXT_ACCESS_HOOK.set((&raw mut pg_sys::object_access_hook).replace(Some(observe_access)));
    NEXT_LOOKUP_HOOK.set((&raw mut pg_sys::needs_fmgr_hook).replace(Some(observe_lookup)));
    NEXT_CALL_HOOK.set((&raw mut pg_sys::fmgr_hook).replace(Some(observe_call)));
    pg_sys::CacheRegisterSyscacheCallback(PROCEDURE_CACHE, Some(clear_classes), Datum::null());
}

unsafe extern "C-unwind" fn clear_classes(_argument: Datum, _cache: c_int, _hash: u32) {
    CLASSES.take();
}

fn classify_built_in_function(name: &[u8], is_volatile: bool) -> FunctionClass {
    match name {
        b"clock_timestamp" | b"gen_random_uuid" | b"nextval" | b"random" | b"random_normal" | b"uuidv4" | b"uuidv7" => {
            FunctionClass::Stateless
        }
        // A notification is discarded with its attempt's writes.
        b"pg_notify" | b"pg_notification_queue_usage" => FunctionClass::Stateless,
        // The first two assume that a parameter keeps its value for as long as their expression exists.
        b"pg_input_error_info"
        | b"pg_input_is_valid"
        | b"currval"
        | b"lastval"
        | b"array_sample"
        | b"array_shuffle"
        | b"current_query"
        | b"timeofday"
        | b"pg_is_in_recovery" => FunctionClass::Repeatable,
        b"setval"
        | b"pg_sleep"
        | b"pg_export_snapshot"
        | b"pg_lock_status"
        | b"pg_blocking_pids"
        | b"pg_cancel_backend"
        | b"pg_terminate_backend"
        | b"pg_advisory_unlock_all"
        | b"pg_advisory_xact_lock"
        | b"pg_advisory_xact_lock_shared"
        | b"pg_try_advisory_xact_lock"
        | b"pg_try_advisory_xact_lock_shared" => FunctionClass::Unrepeatable,
        b"set_config" => FunctionClass::ChangesSettings,
        b"pg_prepared_statement" => FunctionClass::NeedsBackend,
        _ if is_volatile => FunctionClass::NeedsBackend,
        _ => FunctionClass::Stateless,
    }
}

fn classify_library_function(library: &[u8], volatility: u8) -> FunctionClass {
    match library {
        b"libwaterline" | b"$libdir/plpgsql" | b"$libdir/pgcrypto" | b"$libdir/uuid-ossp" => FunctionClass::Repeatable,
        _ if volatility == pg_sys::PROVOLATILE_IMMUTABLE => FunctionClass::Repeatable,
        _ => FunctionClass::NeedsBackend,
    }
}

/// A function in SQL or PL/pgSQL has effects only through statements and other functions, which are checked in turn.
unsafe fn classify_function(function_oid: Oid) -> FunctionClass {
    let tuple = pg_sys::SearchSysCache1(PROCEDURE_CACHE, function_oid.into());
    let Some(function) = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_proc>(tuple).as_ref() else {
        return FunctionClass::Unrepeatable;
    };
    let get_attribute = |number: u32| {
        let mut is_null = false;
        Some(pg_sys::SysCacheGetAttr(PROCEDURE_CACHE, tuple, number as i16, &mut is_null)).filter(|_| !is_null)
    };
    let volatility = function.provolatile as u8;
    let class = match CStr::from_ptr(pg_sys::get_language_name(function.prolang, false)).to_bytes() {
        b"plpgsql" | b"sql" | b"internal"
            if volatility == pg_sys::PROVOLATILE_IMMUTABLE && function_oid.to_u32() >= pg_sys::FirstNormalObjectId =>
        {
            FunctionClass::Foldable
        }
        b"plpgsql" => FunctionClass::Stateless,
        b"sql" => FunctionClass::Repeatable,
        b"internal" if function_oid.to_u32() < pg_sys::FirstGenbkiObjectId => {
            let name = CStr::from_ptr(function.proname.data.as_ptr());
            classify_built_in_function(name.to_bytes(), volatility == pg_sys::PROVOLATILE_VOLATILE)
        }
        b"internal" | b"c" => {
            let library = get_attribute(pg_sys::Anum_pg_proc_probin).map(|datum| ffi::get_varlena_bytes(datum));
            classify_library_function(library.unwrap_or_default(), volatility)
        }
        _ => FunctionClass::NeedsBackend,
    };
    // A SET clause leaves a custom parameter defined, and a seed in effect.
    let classify_assignment = |datum| match ffi::get_varlena_bytes(datum).split(|&byte| byte == b'=').next() {
        Some(b"seed") => FunctionClass::NeedsBackend,
        Some(name) if name.contains(&b'.') => FunctionClass::ChangesSettings,
        _ => class,
    };
    let clause_class = get_attribute(pg_sys::Anum_pg_proc_proconfig).and_then(|array| {
        ffi::with_array_elements(array, |_, assignments| assignments.flatten().map(classify_assignment).max())
    });
    pg_sys::ReleaseSysCache(tuple);
    class.max(clause_class.unwrap_or(class))
}

unsafe fn get_function_class(function_oid: Oid) -> FunctionClass {
    let known_class = CLASSES.borrow().as_ref().and_then(|classes| classes.get(&function_oid).copied());
    known_class.unwrap_or_else(|| {
        let class = classify_function(function_oid);
        CLASSES.borrow_mut().get_or_insert_default().insert(function_oid, class);
        class
    })
}

pub unsafe fn is_stateless_function(function_oid: Oid) -> bool {
    get_function_class(function_oid) == FunctionClass::Stateless
}

unsafe fn check_folding(function_oid: Oid, class: FunctionClass) {
    // A SET clause can put a foldable function into a later class.
    if class >= FunctionClass::Foldable || function_oid.to_u32() < pg_sys::FirstNormalObjectId {
        pool::constant_folding::observe_prepared_call(function_oid);
    }
}

fn prepare_effects(class: FunctionClass) {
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

/// Checks the tables that a starting query writes.
pub unsafe fn check_result_relations(state: *mut pg_sys::EState) {
    if super::is_speculating()
        && ffi::iter_pointers::<pg_sys::ResultRelInfo>((*state).es_opened_result_relations)
            .any(|target| !relation::is_stored((*target).ri_RelationDesc))
    {
        prepare_side_effect(SideEffect::Unrepeatable);
    }
}

/// Must run before the call of a function that is not built in.
pub unsafe fn prepare_call(function_oid: Oid) {
    let class = get_function_class(function_oid);
    // PostgreSQL reports only the look-up of the comparison function of GREATEST and LEAST.
    check_folding(function_oid, class);
    prepare_effects(class);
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
        let class = get_function_class(object);
        if class != FunctionClass::Stateless {
            executor::forbid_reuse();
        }
        check_folding(object, class);
        prepare_effects(class);
        if class >= FunctionClass::Unrepeatable {
            prepare_side_effect(SideEffect::Ordered);
        }
    }
    if let Some(hook) = NEXT_ACCESS_HOOK.get() {
        ffi::call_guarded!(hook(access, catalog, object, sub_id, argument));
    }
}
