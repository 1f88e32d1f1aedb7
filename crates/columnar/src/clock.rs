//! The clock of file ids, manifests and leases.
//!
//! A manifest's time and `min_new_file_id` never decrease. So after a clock that was ahead has been corrected, every
//! process continues from the time in the newest manifest, at the rate of its monotonic clock.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
/// The latest Unix time that a manifest implies for `START_TIME`.
static MIN_START_UNIX_US: AtomicU64 = AtomicU64::new(0);

fn get_elapsed_us() -> u64 {
    START_TIME.elapsed().as_micros() as u64
}

pub(crate) fn observe_unix_ms(unix_ms: u64) {
    MIN_START_UNIX_US.fetch_max(unix_ms.saturating_mul(1000).saturating_sub(get_elapsed_us()), Ordering::Relaxed);
}

pub(crate) fn get_unix_us() -> u64 {
    let system_us = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    system_us.max(MIN_START_UNIX_US.load(Ordering::Relaxed).saturating_add(get_elapsed_us()))
}

pub fn get_unix_ms() -> u64 {
    get_unix_us() / 1000
}
