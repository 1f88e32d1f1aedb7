//! The idle executors of this backend. An executor leaves the list when its memory is freed, as it is with its plan.

use std::cell::RefCell;
use std::ffi::c_void;

use pgrx::pg_sys::{self, EState, PlannedStmt};

use super::Executor;
use crate::pg::local::BackendLocal;

/// An executor takes about 60 KiB.
const MAX_IDLE_EXECUTORS: usize = 64;

/// The least recently used comes first.
static EXECUTORS: BackendLocal<RefCell<Vec<(*mut PlannedStmt, *mut Executor)>>> =
    BackendLocal::new(RefCell::new(Vec::new()));

unsafe extern "C-unwind" fn unregister_executor(executor: *mut c_void) {
    EXECUTORS.borrow_mut().retain(|&(_, other)| other != executor.cast());
}

pub unsafe fn register_executor(executor: *mut Executor) {
    (*executor).callback.func = Some(unregister_executor);
    (*executor).callback.arg = executor.cast();
    pg_sys::MemoryContextRegisterResetCallback((*(*executor).state).es_query_cxt, &raw mut (*executor).callback);
}

/// Returns the registered executor that owns `state`.
pub unsafe fn find_executor(state: *mut EState) -> Option<*mut Executor> {
    std::iter::successors((*(*state).es_query_cxt).reset_cbs.as_ref(), |callback| callback.next.as_ref())
        .find(|callback| {
            callback.func.is_some_and(|function| function as *const () == unregister_executor as *const ())
        })
        .map(|callback| callback.arg.cast())
}

pub fn take_executor(statement: *mut PlannedStmt) -> Option<*mut Executor> {
    let mut executors = EXECUTORS.borrow_mut();
    let index = executors.iter().rposition(|&(other, _)| other == statement)?;
    Some(executors.remove(index).1)
}

pub unsafe fn add_executor(statement: *mut PlannedStmt, executor: *mut Executor) {
    let mut executors = EXECUTORS.borrow_mut();
    executors.push((statement, executor));
    if executors.len() > MAX_IDLE_EXECUTORS {
        let oldest = executors[0].1;
        drop(executors);
        pg_sys::FreeExecutorState((*oldest).state);
    }
}
