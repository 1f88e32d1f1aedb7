//! `waterline.expression_role`: a superuser's DDL evaluates an object's expressions as that object's owner.
//!
//! DDL folds constant calls, and checks the domains of literals and partition bounds. While the setting names a role that is
//! no superuser, each function runs as it, in a security-restricted operation, unless it is built in and immutable.
//! The session must reset this and its other settings after the statement.

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char, c_int, c_void};

use pgrx::pg_sys::{self, FmgrHookEventType, Oid};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use crate::pg::builtin::disable_fast_lookup;
use crate::pg::error::OrRaise;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

/// A user and a security context.
type UserState = (Oid, c_int);
type NextHooks = (pg_sys::object_access_hook_type, pg_sys::needs_fmgr_hook_type, pg_sys::fmgr_hook_type);

static ROLE_NAME: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));
static NEXT_HOOKS: BackendLocal<Cell<Option<NextHooks>>> = BackendLocal::new(Cell::new(None));
/// The function that the executor is about to look up. Hooking any other would keep the planner from inlining it.
static PREPARED_FUNCTION: BackendLocal<Cell<Option<Oid>>> = BackendLocal::new(Cell::new(None));
/// For each running hooked call that has switched the user, the previous state.
static CALL_STACK: BackendLocal<RefCell<Vec<Option<UserState>>>> = BackendLocal::new(RefCell::new(Vec::new()));

pub unsafe fn define_settings() {
    GucRegistry::define_string_guc_with_hooks(
        c"waterline.expression_role",
        c"The role as which the DDL of `waterline migrate` calls functions.",
        c"Empty means the current user.",
        &ROLE_NAME,
        GucContext::Suset,
        // Any function may run RESET ALL.
        GucFlags::NO_SHOW_ALL | GucFlags::NO_RESET_ALL,
        None,
        Some(install_hooks),
        None,
    );
}

#[pg_guard]
unsafe extern "C-unwind" fn install_hooks(role_name: *const c_char, _extra: *mut c_void) {
    if !role_name.is_null() && *role_name != 0 && NEXT_HOOKS.get().is_none() {
        NEXT_HOOKS.set(Some((
            (&raw mut pg_sys::object_access_hook).replace(Some(prepare_function)),
            (&raw mut pg_sys::needs_fmgr_hook).replace(Some(needs_call_hook)),
            (&raw mut pg_sys::fmgr_hook).replace(Some(switch_user)),
        )));
    }
}

/// Returns `None` if a function may run as the current user.
unsafe fn get_required_role() -> Option<Oid> {
    let name = ROLE_NAME.get().filter(|name| !name.is_empty() && !pg_sys::InSecurityRestrictedOperation())?;
    Some(pg_sys::get_role_oid(name.as_ptr(), false)).filter(|&role| !pg_sys::superuser_arg(role))
}

#[pg_guard]
unsafe extern "C-unwind" fn prepare_function(
    access: pg_sys::ObjectAccessType::Type,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    if let Some((Some(next_hook), ..)) = NEXT_HOOKS.get() {
        call_guarded!(next_hook(access, catalog, object, column, argument));
    }
    let is_call = access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE;
    let Some(role) = is_call.then(|| get_required_role()).flatten() else { return };
    if object.to_u32() < pg_sys::FirstGenbkiObjectId {
        if pg_sys::func_volatile(object) as u8 == pg_sys::PROVOLATILE_IMMUTABLE {
            return;
        }
        // The executor has checked only the superuser's privilege, and a function such as `pg_read_file` checks no other.
        let result = pg_sys::object_aclcheck(catalog, object, role, pg_sys::ACL_EXECUTE.into());
        pg_sys::aclcheck_error(result, pg_sys::ObjectType::OBJECT_FUNCTION, pg_sys::get_func_name(object));
        disable_fast_lookup(object).or_raise();
    }
    PREPARED_FUNCTION.set(Some(object));
}

#[pg_guard]
unsafe extern "C-unwind" fn needs_call_hook(function: Oid) -> bool {
    PREPARED_FUNCTION.take() == Some(function)
        || NEXT_HOOKS.get().and_then(|hooks| hooks.1).is_some_and(|next_hook| call_guarded!(next_hook(function)))
}

/// PostgreSQL switches to a SECURITY DEFINER function's owner before the first event, and back before the last.
#[pg_guard]
unsafe extern "C-unwind" fn switch_user(
    event: FmgrHookEventType::Type,
    function: *mut pg_sys::FmgrInfo,
    argument: *mut pg_sys::Datum,
) {
    if let Some((.., Some(next_hook))) = NEXT_HOOKS.get() {
        call_guarded!(next_hook(event, function, argument));
    }
    if event == FmgrHookEventType::FHET_START {
        let previous_state = get_required_role().map(|role| {
            let (mut user, mut security_context) = (Oid::INVALID, 0);
            pg_sys::GetUserIdAndSecContext(&mut user, &mut security_context);
            let new_user = if pg_sys::InLocalUserIdChange() { user } else { role };
            pg_sys::SetUserIdAndSecContext(new_user, security_context | pg_sys::SECURITY_RESTRICTED_OPERATION as i32);
            (user, security_context)
        });
        CALL_STACK.borrow_mut().push(previous_state);
    } else if let Some((user, security_context)) = CALL_STACK.borrow_mut().pop().flatten()
        && pg_sys::InSecurityRestrictedOperation()
    {
        pg_sys::SetUserIdAndSecContext(user, security_context);
    }
}
