//! Ends a speculation before a function whose effects a rollback may not undo.
//!
//! PostgreSQL announces a function when it prepares an expression that calls it. It does so in every transaction,
//! unless the executor is reused, which is why only executors with stateless functions are.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int, c_void};

use foldhash::HashMap;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use crate::local::BackendLocal;
use crate::{executor, ffi, relation};

/// Volatile built-in functions that may run twice.
const REPEATABLE_FUNCTIONS: [&CStr; 7] =
    [c"clock_timestamp", c"gen_random_uuid", c"nextval", c"random", c"random_normal", c"uuidv4", c"uuidv7"];
/// Built-in functions that assume that a parameter keeps its value for as long as their expression exists.
const STATEFUL_FUNCTIONS: [&CStr; 2] = [c"pg_input_error_info", c"pg_input_is_valid"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum FunctionClass {
    /// Repeatable, and keeps nothing in its expression that a later execution of the query could not use.
    Stateless,
    Repeatable,
    Unrepeatable,
}

static NEXT_HOOK: BackendLocal<Cell<pg_sys::object_access_hook_type>> = BackendLocal::new(Cell::new(None));
static CLASSES: BackendLocal<RefCell<Option<HashMap<Oid, FunctionClass>>>> = BackendLocal::new(RefCell::new(None));

pub unsafe fn install_hooks() {
    NEXT_HOOK.set((&raw mut pg_sys::object_access_hook).replace(Some(observe_access)));
    pg_sys::CacheRegisterSyscacheCallback(
        pg_sys::SysCacheIdentifier::PROCOID as c_int,
        Some(forget_functions),
        Datum::null(),
    );
}

unsafe extern "C-unwind" fn forget_functions(_argument: Datum, _cache: c_int, _hash: u32) {
    CLASSES.take();
}

/// A function in SQL or PL/pgSQL has effects only through statements and other functions, which are checked in turn.
unsafe fn classify_function(function_oid: Oid) -> FunctionClass {
    let tuple = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::PROCOID as c_int, function_oid.into());
    let Some(function) = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_proc>(tuple).as_ref() else {
        return FunctionClass::Unrepeatable;
    };
    let is_built_in = function_oid.to_u32() < pg_sys::FirstGenbkiObjectId;
    let is_volatile = function.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE;
    let name = CStr::from_ptr(function.proname.data.as_ptr());
    let class = match CStr::from_ptr(pg_sys::get_language_name(function.prolang, false)).to_bytes() {
        b"plpgsql" => FunctionClass::Stateless,
        b"sql" => FunctionClass::Repeatable,
        _ if is_built_in && REPEATABLE_FUNCTIONS.contains(&name) => FunctionClass::Stateless,
        b"internal" if !is_volatile && is_built_in && !STATEFUL_FUNCTIONS.contains(&name) => FunctionClass::Stateless,
        b"internal" | b"c" if !is_volatile => FunctionClass::Repeatable,
        _ => FunctionClass::Unrepeatable,
    };
    pg_sys::ReleaseSysCache(tuple);
    class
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

unsafe fn check_function(function_oid: Oid) {
    let class = get_function_class(function_oid);
    if class != FunctionClass::Stateless {
        executor::forbid_reuse();
    }
    if class == FunctionClass::Unrepeatable {
        super::validate();
    }
}

/// Checks the tables that a starting query writes. Their triggers are not announced, and a deferred one would run after
/// a speculation has committed.
pub unsafe fn check_result_relations(state: *mut pg_sys::EState) {
    if !super::is_speculating() {
        return;
    }
    for target in ffi::iter_pointers::<pg_sys::ResultRelInfo>((*state).es_opened_result_relations) {
        let table = (*target).ri_RelationDesc;
        if !relation::is_stored(table) {
            super::validate();
        }
        for trigger in ffi::get_triggers(table) {
            if trigger.tgdeferrable {
                super::validate();
            } else if !trigger.tgisinternal {
                check_function(trigger.tgfoid);
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_access(
    access: pg_sys::ObjectAccessType::Type,
    class: Oid,
    object: Oid,
    sub_id: c_int,
    argument: *mut c_void,
) {
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE {
        check_function(object);
    }
    if let Some(hook) = NEXT_HOOK.get() {
        ffi::call_guarded!(hook(access, class, object, sub_id, argument));
    }
}
