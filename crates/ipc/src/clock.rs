//! The clocks of deadlines that pass between processes.

#[allow(unsafe_code)]
#[inline]
fn read_clock_ns(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Returns `CLOCK_MONOTONIC` in nanoseconds, which all processes of a machine share.
#[inline]
pub fn get_monotonic_ns() -> u64 {
    read_clock_ns(libc::CLOCK_MONOTONIC)
}

/// Returns `CLOCK_BOOTTIME` in milliseconds, which also runs while the machine is suspended.
#[inline]
pub fn get_uptime_ms() -> u64 {
    read_clock_ns(libc::CLOCK_BOOTTIME) / 1_000_000
}
