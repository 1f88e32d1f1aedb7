//! Keeps a cache entry from other sessions if it may hold the result of a user's function.
//!
//! PostgreSQL replaces a call of an immutable function on constants by its result, in plans, domain constraints and PL/pgSQL's
//! casts. Applications declare functions immutable that read a setting, the role or a table.
//!
//! **Invariant.** Every such call marks the caches as private, unless its result only enters a plan that runs once. So does that of
//! a built-in function on arrays, rows or ranges, since its calls of an operator class's functions reach no hook.

use std::cell::Cell;
use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, MemoryContext, Oid};

use crate::pg::local::BackendLocal;
use crate::transaction::catalog::constraints::CONSTRAINT;

/// The memory context of the innermost running planner, if no cache will keep its plan.
static CUSTOM_PLAN_CONTEXT: BackendLocal<Cell<MemoryContext>> = BackendLocal::new(Cell::new(null_mut()));

/// Describes the running planner until it is dropped.
pub(super) struct PlannerScope {
    outer_context: MemoryContext,
}

impl PlannerScope {
    pub unsafe fn enter(is_custom_plan: bool) -> Self {
        let context = if is_custom_plan { pg_sys::CurrentMemoryContext } else { null_mut() };
        Self { outer_context: CUSTOM_PLAN_CONTEXT.replace(context) }
    }
}

impl Drop for PlannerScope {
    fn drop(&mut self) {
        CUSTOM_PLAN_CONTEXT.set(self.outer_context);
    }
}

unsafe fn may_run_user_code(function_oid: Oid) -> bool {
    const CONTAINER_TYPES: [Oid; 5] = [
        pg_sys::ANYARRAYOID,
        pg_sys::ANYCOMPATIBLEARRAYOID,
        pg_sys::ANYRANGEOID,
        pg_sys::ANYMULTIRANGEOID,
        pg_sys::RECORDOID,
    ];
    if function_oid.to_u32() >= pg_sys::FirstNormalObjectId {
        return true;
    }
    let (mut argument_types, mut argument_count) = (null_mut(), 0);
    pg_sys::get_func_signature(function_oid, &raw mut argument_types, &raw mut argument_count);
    (0..argument_count as usize).any(|index| CONTAINER_TYPES.contains(&*argument_types.add(index)))
}

/// Must run when PostgreSQL prepares an expression that calls a built-in function, or a user's that may be immutable.
pub unsafe fn observe_prepared_call(function_oid: Oid) {
    // `evaluate_expr` prepares the call in a new executor state, and only then creates an expression context below it. A query and
    // PL/pgSQL's simple expressions have one already.
    let context = &*pg_sys::CurrentMemoryContext;
    let may_be_folded = context.firstchild.is_null() && CStr::from_ptr(context.name) == c"ExecutorState";
    // The type cache folds a domain's constraints during its scan of `pg_constraint`, which may happen inside any planner.
    let is_for_custom_plan = || {
        context.parent == CUSTOM_PLAN_CONTEXT.get()
            && !pg_sys::CheckRelationOidLockedByMe(CONSTRAINT, pg_sys::AccessShareLock as pg_sys::LOCKMODE, true)
    };
    if may_be_folded && !is_for_custom_plan() && may_run_user_code(function_oid) {
        super::plan_cache::mark_private();
    }
}
