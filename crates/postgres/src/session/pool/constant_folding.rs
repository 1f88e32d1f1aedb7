//! Keeps a cache entry from other sessions if it may hold the result of a user's function.
//!
//! PostgreSQL replaces a call of an immutable function on constants by its result, in plans, domain constraints and PL/pgSQL's
//! casts. Applications declare functions immutable that read a setting, the role or a table.
//!
//! **Invariant.** Every such call marks the caches as private, unless its result only enters a plan that runs once. The exception is
//! the function of an operator class that a built-in function calls through the type cache, which reaches no hook.

use std::cell::Cell;
use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, MemoryContext};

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

/// Must run when PostgreSQL prepares an expression that calls a user's function which may be immutable.
pub unsafe fn observe_prepared_call() {
    // `evaluate_expr` prepares the call in a new executor state, and only then creates an expression context below it. A query and
    // PL/pgSQL's simple expressions have one already.
    let context = &*pg_sys::CurrentMemoryContext;
    let may_be_folded = context.firstchild.is_null() && CStr::from_ptr(context.name) == c"ExecutorState";
    // The type cache folds a domain's constraints during its scan of `pg_constraint`, which may happen inside any planner.
    let is_for_custom_plan = || {
        context.parent == CUSTOM_PLAN_CONTEXT.get()
            && !pg_sys::CheckRelationOidLockedByMe(CONSTRAINT, pg_sys::AccessShareLock as pg_sys::LOCKMODE, true)
    };
    if may_be_folded && !is_for_custom_plan() {
        super::plan_cache::mark_private();
    }
}
