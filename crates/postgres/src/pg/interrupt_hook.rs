//! Lets another process make this one call a function in its next `CHECK_FOR_INTERRUPTS`, which also runs during a lock wait.
//!
//! PostgreSQL has no such hook. But its handler for the messages of parallel apply workers, which only logical replication starts,
//! resets a memory context of its own, and a reset calls the context's callbacks. Each callback runs once and cannot register itself
//! again. So it creates a child context, whose deletion at the start of the next reset registers it.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, MemoryContext, MemoryContextCallback, PGPROC};

use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

unsafe extern "C-unwind" {
    fn ProcessParallelApplyMessages();
    static mut ParallelApplyMessagePending: c_int;
}

type Hook = unsafe fn();

/// Borrowed while a hook runs, because it may check for interrupts.
static HOOKS: BackendLocal<RefCell<Vec<Hook>>> = BackendLocal::new(RefCell::new(Vec::new()));
static mut CALLBACK: MemoryContextCallback = MemoryContextCallback { func: None, arg: null_mut(), next: null_mut() };

/// A request calls every installed hook. `hook` may raise an error, and may be called more often than it was requested.
pub unsafe fn install_hook(hook: Hook) {
    HOOKS.borrow_mut().push(hook);
    if HOOKS.borrow().len() > 1 {
        return;
    }
    call_guarded!(ProcessParallelApplyMessages());
    let context = (*pg_sys::TopMemoryContext).firstchild;
    assert_eq!(std::ffi::CStr::from_ptr((*context).name), c"ProcessParallelApplyMessages");
    create_child_context(context);
}

pub unsafe fn request_call(process: *mut PGPROC) {
    let process_number = process.offset_from((*pg_sys::ProcGlobal).allProcs) as c_int;
    pg_sys::SendProcSignal((*process).pid, pg_sys::ProcSignalReason::PROCSIG_PARALLEL_APPLY_MESSAGE, process_number);
}

/// May run in a signal handler. Unlike `request_call`, it does not set the latch.
pub fn request_own_call() {
    // SAFETY: PostgreSQL's own signal handlers set both flags.
    unsafe {
        (&raw mut ParallelApplyMessagePending).write_volatile(1);
        (&raw mut pg_sys::InterruptPending).write_volatile(1);
    }
}

unsafe fn create_child_context(context: MemoryContext) {
    let block_bytes = pg_sys::ALLOCSET_SMALL_INITSIZE as usize;
    let child = pg_sys::AllocSetContextCreateInternal(context, c"Interrupt hook".as_ptr(), 0, block_bytes, block_bytes);
    CALLBACK = MemoryContextCallback { func: Some(register_hook), arg: context.cast(), next: null_mut() };
    pg_sys::MemoryContextRegisterResetCallback(child, &raw mut CALLBACK);
}

#[pg_guard]
unsafe extern "C-unwind" fn register_hook(context: *mut c_void) {
    CALLBACK.func = Some(call_hook);
    pg_sys::MemoryContextRegisterResetCallback(context.cast(), &raw mut CALLBACK);
}

#[pg_guard]
unsafe extern "C-unwind" fn call_hook(context: *mut c_void) {
    create_child_context(context.cast());
    if let Ok(hooks) = HOOKS.try_borrow_mut() {
        // The handler holds off interrupts, but a wait of the hook must be cancelable. An error resets the count.
        pg_sys::InterruptHoldoffCount -= 1;
        hooks.iter().for_each(|hook| hook());
        pg_sys::InterruptHoldoffCount += 1;
    }
}
