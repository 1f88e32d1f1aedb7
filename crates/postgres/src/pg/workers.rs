//! Describes background workers, and lets a process sleep.

use std::ffi::{CStr, c_char};
use std::time::Duration;

use pgrx::pg_sys;

pub fn describe_process(name: &CStr, function: &CStr) -> pg_sys::BackgroundWorker {
    let copy_name = |target: &mut [c_char], name: &CStr| {
        target.iter_mut().zip(name.to_bytes()).for_each(|(target, &byte)| *target = byte as c_char);
    };
    let mut process = pg_sys::BackgroundWorker {
        bgw_flags: (pg_sys::BGWORKER_SHMEM_ACCESS | pg_sys::BGWORKER_BACKEND_DATABASE_CONNECTION) as i32,
        bgw_start_time: pg_sys::BgWorkerStartTime::BgWorkerStart_RecoveryFinished,
        bgw_restart_time: pg_sys::BGW_NEVER_RESTART,
        ..Default::default()
    };
    copy_name(&mut process.bgw_name, name);
    copy_name(&mut process.bgw_library_name, c"libwaterline");
    copy_name(&mut process.bgw_function_name, function);
    process
}

pub unsafe fn wait_for_latch(timeout: Duration) {
    let events = pg_sys::WL_LATCH_SET | pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
    pg_sys::WaitLatch(pg_sys::MyLatch, events as i32, timeout.as_millis() as i64, pg_sys::PG_WAIT_EXTENSION);
    pg_sys::ResetLatch(pg_sys::MyLatch);
    pgrx::check_for_interrupts!();
}
