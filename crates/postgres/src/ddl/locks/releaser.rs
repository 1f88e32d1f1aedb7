//! The background process that releases the table locks of the blocks that the gateway has ended.

use std::ffi::c_int;
use std::time::{Duration, Instant};

use pgrx::{pg_guard, pg_sys};

use crate::pg::workers;
use crate::transaction::block_locks;

/// Bounds the time until a new waiter is noticed.
const IDLE_INTERVAL: Duration = Duration::from_millis(20);
const CONTENDED_INTERVAL: Duration = Duration::from_millis(2);
/// A lock without waiters stays for this long, so that the next block need not have it granted again.
const RETENTION: Duration = Duration::from_secs(5);

unsafe extern "C" {
    fn die(signal: c_int);
    fn pqsignal_be(signal: c_int, handler: unsafe extern "C" fn(c_int));
}

pub unsafe fn register_process() {
    let mut process = workers::describe_process(c"waterline lock releaser", c"waterline_release_block_locks");
    (process.bgw_flags, process.bgw_restart_time) = (pg_sys::BGWORKER_SHMEM_ACCESS as i32, 1);
    pg_sys::RegisterBackgroundWorker(&mut process);
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_release_block_locks(_argument: pg_sys::Datum) {
    // The default handler exits at once, even during a change of the lock table.
    pqsignal_be(libc::SIGTERM, die);
    pg_sys::BackgroundWorkerUnblockSignals();
    loop {
        let start_time = Instant::now();
        while start_time.elapsed() < RETENTION {
            workers::wait_for_latch(if block_locks::release_awaited_locks() {
                CONTENDED_INTERVAL
            } else {
                IDLE_INTERVAL
            });
        }
        block_locks::release_unlisted_locks();
    }
}
