//! Gives a running query's snapshot its position before a wait, if the query may read afterwards.
//!
//! A snapshot otherwise gets its position at its first read, and would then include the commits during the wait.

use std::cell::{Cell, RefCell};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, QueryDesc};

use crate::builtin::{BuiltinFunction, replace_function};
use crate::error::OrRaise;
use crate::local::BackendLocal;
use crate::{ffi, snapshot, transaction};

/// From the outermost.
static RUNNING_QUERIES: BackendLocal<RefCell<Vec<*const QueryDesc>>> = BackendLocal::new(RefCell::new(Vec::new()));
static ORIGINAL_SLEEP: BackendLocal<Cell<Option<BuiltinFunction>>> = BackendLocal::new(Cell::new(None));

#[derive(Clone, Copy)]
pub enum WaitKind {
    RowLock,
    InsertCheck,
    /// An advisory lock or `pg_sleep`, which a stable function may call too.
    FunctionCall,
}

/// Registers a query as running until it is dropped.
pub struct RunningQuery(());

impl RunningQuery {
    pub fn enter(query: *const QueryDesc) -> Self {
        RUNNING_QUERIES.borrow_mut().push(query);
        Self(())
    }
}

impl Drop for RunningQuery {
    fn drop(&mut self) {
        RUNNING_QUERIES.borrow_mut().pop();
    }
}

pub fn install_hooks() {
    ORIGINAL_SLEEP.set(Some(replace_function(pg_sys::F_PG_SLEEP, c"pg_sleep", call_sleep).or_raise()));
}

#[pg_guard]
unsafe extern "C-unwind" fn call_sleep(call: FunctionCallInfo) -> Datum {
    prepare_wait(WaitKind::FunctionCall);
    let original = ORIGINAL_SLEEP.get().expect("the postmaster has replaced pg_sleep");
    ffi::call_guarded!(original(call))
}

/// Must precede each wait that may come before the first read of a running query.
#[inline]
pub unsafe fn prepare_wait(kind: WaitKind) {
    let needs_position = |&(index, query): &(usize, &QueryDesc)| {
        snapshot::lacks_position(query.snapshot) && may_read_after(&*query.plannedstmt, kind, index == 0)
    };
    let query = RUNNING_QUERIES.borrow().iter().rev().map(|&query| &*query).enumerate().find(needs_position);
    if let Some((_, query)) = query
        && can_wait()
    {
        snapshot::assign_positions_through(query.snapshot);
    }
}

/// Returns false after a hand-over, when a wait and the request for a position would both fail the speculation.
pub(super) fn can_wait() -> bool {
    transaction::with_active(|transaction| transaction.is_dependent()) != Some(true)
}

/// A plan lists the functions that are not built in, but not their volatility. So each may read at its snapshot, or wait.
unsafe fn may_read_after(statement: &pg_sys::PlannedStmt, kind: WaitKind, is_innermost: bool) -> bool {
    let function_count = ffi::iter_pointers::<pg_sys::PlanInvalItem>(statement.invalItems)
        .filter(|&item| (*item).cacheId == pg_sys::SysCacheIdentifier::PROCOID as i32)
        .count();
    let source_count = function_count + usize::from(!statement.relationOids.is_null());
    match kind {
        _ if !statement.subplans.is_null() => true,
        WaitKind::FunctionCall => source_count > 0,
        // One function alone either is volatile and takes its own snapshots, or does not write.
        WaitKind::RowLock => source_count > 1,
        // A position would cost each INSERT of a loop a round trip, for the checks of the previous one.
        WaitKind::InsertCheck => source_count > 1 && !(is_innermost && ends_with_only_insertion(statement)),
    }
}

unsafe fn ends_with_only_insertion(statement: &pg_sys::PlannedStmt) -> bool {
    statement.commandType == pg_sys::CmdType::CMD_INSERT && {
        let node = &*statement.planTree.cast::<pg_sys::ModifyTable>();
        let input = &*node.plan.lefttree;
        input.type_ == pg_sys::NodeTag::T_Result
            && input.lefttree.is_null()
            && !pg_sys::contain_mutable_functions(node.returningLists.cast())
    }
}
