//! Bounds the text that all running function calls of the process have built.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::{Result, bail};

pub const EXCEEDED_MESSAGE: &str = "functions build more text than the query server's memory_budget holds";
const RESERVATION_STEP_BYTES: usize = 1 << 20;
/// A call that has built less than this part of the limit is never refused because of other calls.
const GUARANTEED_DIVISOR: usize = 16;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub fn set_limit(limit_bytes: usize) {
    LIMIT_BYTES.store(limit_bytes, Relaxed);
}

pub fn get_limit() -> usize {
    LIMIT_BYTES.load(Relaxed)
}

#[derive(Default)]
pub(crate) struct TextReservation {
    size_bytes: usize,
}

impl TextReservation {
    #[inline]
    pub fn grow_to(&mut self, size_bytes: usize) -> Result<()> {
        let growth_bytes = size_bytes - self.size_bytes;
        if growth_bytes < RESERVATION_STEP_BYTES {
            return Ok(());
        }
        self.size_bytes = size_bytes;
        let total_bytes = RESERVED_BYTES.fetch_add(growth_bytes, Relaxed) + growth_bytes;
        if total_bytes > get_limit() && size_bytes > get_limit() / GUARANTEED_DIVISOR {
            bail!(LimitExceeded, "{EXCEEDED_MESSAGE}");
        }
        Ok(())
    }
}

impl Drop for TextReservation {
    fn drop(&mut self) {
        RESERVED_BYTES.fetch_sub(self.size_bytes, Relaxed);
    }
}
