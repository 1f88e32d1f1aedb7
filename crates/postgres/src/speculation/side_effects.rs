//! Ends a speculation before a function whose effects a rollback may not undo.
//!
//! PostgreSQL announces a function when it prepares an expression that calls it, which it does in every transaction.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int, c_void};

use foldhash::HashMap;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use crate::local::BackendLocal;
use crate::{ffi, relation};

/// Volatile built-in functions that may run twice.
const REPEATABLE_FUNCTIONS: [&CStr; 7] =
    [c"clock_timestamp", c"gen_random_uuid", c"nextval", c"random", c"random_normal", c"uuidv4", c"uuidv7"];

static NEXT_HOOK: BackendLocal<Cell<pg_sys::object_access_hook_type>> = BackendLocal::new(Cell::new(None));
static IS_REPEATABLE: BackendLocal<RefCell<Option<HashMap<Oid, bool>>>> = BackendLocal::new(RefCell::new(None));

pub unsafe fn install_hooks() {
    NEXT_HOOK.set((&raw mut pg_sys::object_access_hook).replace(Some(observe_access)));
    pg_sys::CacheRegisterSyscacheCallback(
        pg_sys::SysCacheIdentifier::PROCOID as c_int,
        Some(forget_functions),
        Datum::null(),
    );
}

unsafe extern "C-unwind" fn forget_functions(_argument: Datum, _cache: c_int, _hash: u32) {
    IS_REPEATABLE.take();
}

/// A function in SQL or PL/pgSQL has effects only through statements and other functions, which are checked in turn.
unsafe fn is_repeatable(function_oid: Oid) -> bool {
    let tuple = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::PROCOID as c_int, function_oid.into());
    let Some(function) = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_proc>(tuple).as_ref() else {
        return false;
    };
    let is_built_in = function_oid.to_u32() < pg_sys::FirstGenbkiObjectId;
    let is_volatile = function.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE;
    let language = CStr::from_ptr(pg_sys::get_language_name(function.prolang, false));
    let is_repeatable = [c"sql", c"plpgsql"].contains(&language)
        || !is_volatile && [c"internal", c"c"].contains(&language)
        || is_built_in && REPEATABLE_FUNCTIONS.contains(&CStr::from_ptr(function.proname.data.as_ptr()));
    pg_sys::ReleaseSysCache(tuple);
    is_repeatable
}

unsafe fn check_function(function_oid: Oid) {
    let known_answer = IS_REPEATABLE.borrow().as_ref().and_then(|answers| answers.get(&function_oid).copied());
    let answer = known_answer.unwrap_or_else(|| {
        let answer = is_repeatable(function_oid);
        IS_REPEATABLE.borrow_mut().get_or_insert_default().insert(function_oid, answer);
        answer
    });
    if !answer {
        super::validate();
    }
}

/// Checks the tables that a starting query writes. Their triggers are not announced, and a deferred one would run after
/// a speculation has committed.
pub unsafe fn check_result_relations(state: *mut pg_sys::EState) {
    if !super::IS_RUNNING.get() {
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
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE && super::IS_RUNNING.get() {
        check_function(object);
    }
    if let Some(hook) = NEXT_HOOK.get() {
        ffi::call_guarded!(hook(access, class, object, sub_id, argument));
    }
}
