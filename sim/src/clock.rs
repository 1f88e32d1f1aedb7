//! Virtual time for production code, which needs no clock parameter and no test feature of Tokio.
//!
//! The simulator's executable defines `clock_gettime`, so `Instant::now` calls it instead of the C library's.

use std::cell::Cell;
use std::sync::Arc;

use tokio::sync::Notify;

use crate::world::Host;

thread_local! {
    static VIRTUAL_TIME_US: Cell<Option<u64>> = const { Cell::new(None) };
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock_id: libc::clockid_t, output: *mut libc::timespec) -> libc::c_int {
    let Some(time_us) = VIRTUAL_TIME_US.get() else {
        // SAFETY: the system call has the same contract as this function.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock_id, output) } as libc::c_int;
    };
    let time = libc::timespec { tv_sec: (time_us / 1_000_000) as _, tv_nsec: (time_us % 1_000_000 * 1000) as _ };
    // SAFETY: the caller passes a writable `timespec`.
    unsafe { output.write(time) };
    0
}

/// Restores the real clock, also after a panic.
struct ClockGuard;

impl Drop for ClockGuard {
    fn drop(&mut self) {
        VIRTUAL_TIME_US.set(None);
    }
}

/// Runs `action` with this thread's clocks fixed at `time_us`.
pub fn run_at_time<T>(time_us: u64, action: impl FnOnce() -> T) -> T {
    assert!(VIRTUAL_TIME_US.replace(Some(time_us)).is_none(), "run_at_time is not reentrant");
    let _guard = ClockGuard;
    action()
}

impl Host {
    /// Runs `main` on a Tokio runtime of its own, which pauses and crashes with the machine. Once per millisecond of the
    /// machine's clock, the runtime fires its timers and runs until no task is ready.
    pub fn spawn_runtime(&self, main: impl Future<Output = ()> + 'static) {
        let idle_event = Arc::new(Notify::new());
        let park_event = idle_event.clone();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().on_thread_park(move || park_event.notify_waiters());
        let runtime = run_at_time(0, || builder.build()).expect("a runtime without I/O needs no resources");
        let host = self.clone();
        self.spawn_task(async move {
            let mut main = std::pin::pin!(main);
            let mut clock_us = 0;
            loop {
                let run_until_idle = async {
                    tokio::task::yield_now().await;
                    idle_event.notified().await;
                };
                let step = async {
                    tokio::select! {
                        biased;
                        () = &mut main => unreachable!("the process of {} exited", host.name),
                        () = run_until_idle => {}
                    }
                };
                run_at_time(clock_us, || runtime.block_on(step));
                let start_us = host.world.get_now_us();
                host.sleep_ms(1).await;
                clock_us += host.convert_to_local_us(host.world.get_now_us() - start_us);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::run_at_time;

    #[test]
    fn instant_follows_the_virtual_clock() {
        assert_eq!(run_at_time(3_000_001, Instant::now) - run_at_time(1, Instant::now), Duration::from_secs(3));
    }
}
