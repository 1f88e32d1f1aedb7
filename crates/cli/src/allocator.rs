//! The global allocator: mimalloc, optionally without its shared pages for large blocks.
//!
//! mimalloc keeps blocks of 64 to 512 KiB in pages of 4 MiB, one size class each, and returns a page's memory only when
//! all its blocks are free. Cached column files have all of those sizes, so every class stays at its high-water mark.
//! A larger block has a page of its own, and the part of it that is never written takes no memory.

use std::alloc::{GlobalAlloc, Layout};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

const SHARED_LARGE_BLOCK_BYTES: RangeInclusive<usize> = (64 << 10) + 1..=512 << 10;

static IS_ISOLATING_LARGE_BLOCKS: AtomicBool = AtomicBool::new(false);

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Saves a page server about 50 MiB, and costs page faults. It requires that freed pages are purged at once and that
/// huge pages are disabled, as they are for small budgets. See journal/decisions/steady-state.md.
pub fn isolate_large_blocks() {
    IS_ISOLATING_LARGE_BLOCKS.store(true, Ordering::Relaxed);
}

#[inline]
fn get_padded_size(size: usize) -> usize {
    let is_padded = SHARED_LARGE_BLOCK_BYTES.contains(&size) && IS_ISOLATING_LARGE_BLOCKS.load(Ordering::Relaxed);
    if is_padded { SHARED_LARGE_BLOCK_BYTES.end() + 1 } else { size }
}

struct Allocator;

// SAFETY: every block is mimalloc's and at least as large as requested. mimalloc finds a block's size by its address.
#[allow(unsafe_code, clippy::undocumented_unsafe_blocks)]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc(Layout::from_size_align_unchecked(get_padded_size(layout.size()), layout.align())) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if get_padded_size(layout.size()) == layout.size() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { MiMalloc.realloc(block, layout, get_padded_size(new_size)) }
    }
}
