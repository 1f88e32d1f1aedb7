//! The clock of deadlines that pass between processes.

/// Returns `CLOCK_MONOTONIC` in nanoseconds, which all processes of a machine share.
#[allow(unsafe_code)]
#[inline]
pub fn get_monotonic_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
