//! Moves the heap of a busy backend to huge pages. A backend wakes with a cold TLB and cold page tables, so each small
//! page that it touches costs several cache misses (`journal/decisions/backend-cpu.md`).
//!
//! The allocator's own huge pages cover only the heap that grows after the fork, because copy-on-write splits the rest.

use std::cell::Cell;
use std::ffi::c_void;

use crate::pg::local::BackendLocal;

const HUGE_PAGE_BYTES: usize = 2 * 1024 * 1024;
/// Copying the heap takes about a millisecond, and gives the backend its own copy of the postmaster's part.
const BUSY_TRANSACTION_COUNT: u64 = 50;
/// Covers the caches that a backend builds first.
const COLLAPSED_BYTES: usize = 2 * HUGE_PAGE_BYTES;

static HEAP_START: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
static TRANSACTION_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

/// Makes the postmaster's heap continue at the start of a huge page, by leaking memory that is never touched.
pub unsafe fn align_heap() {
    const PROBE_BYTES: usize = 64 * 1024;
    let heap_top = libc::malloc(PROBE_BYTES) as usize + PROBE_BYTES;
    HEAP_START.set(heap_top.next_multiple_of(HUGE_PAGE_BYTES));
    std::hint::black_box(libc::malloc(HEAP_START.get() - heap_top));
}

pub unsafe fn count_transaction() {
    TRANSACTION_COUNT.set(TRANSACTION_COUNT.get() + 1);
    if TRANSACTION_COUNT.get() == BUSY_TRANSACTION_COUNT {
        // This changes no contents, and a kernel that cannot do it leaves the pages as they are.
        libc::madvise(HEAP_START.get() as *mut c_void, COLLAPSED_BYTES, libc::MADV_COLLAPSE);
    }
}
