//! The C library's allocator, or mimalloc for the commands that select it.
//!
//! mimalloc makes a busy server smaller and cheaper. But it returns memory only while it is in
//! use, and not at all from locked pages, so each idle gateway would stay at its peak size. See
//! `journal/allocator.md`.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mimalloc::MiMalloc;

/// mimalloc ignores a request to purge if its delay is "never", so the delay is a week instead.
const PURGE_DELAY_MILLISECONDS: c_long = 7 * 24 * 3600 * 1000;

#[global_allocator]
static ALLOCATOR: SelectableAllocator = SelectableAllocator;
static IS_MIMALLOC_SELECTED: AtomicBool = AtomicBool::new(false);

/// Takes all later allocations from mimalloc. It cannot be undone.
pub fn select_mimalloc() {
    IS_MIMALLOC_SELECTED.store(true, Ordering::Relaxed);
}

/// Keeps freed memory in mimalloc until [`purge_freed_memory`], since faulting pages in again delays
/// commits.
pub fn retain_freed_memory() {
    // SAFETY: the call stores one integer option.
    unsafe {
        libmimalloc_sys::mi_option_set(
            libmimalloc_sys::mi_option_purge_delay,
            PURGE_DELAY_MILLISECONDS,
        );
    }
}

/// Returns mimalloc's free ranges to the kernel.
pub fn purge_freed_memory() {
    // SAFETY: any thread may call it at any time, and it touches only free ranges.
    unsafe { libmimalloc_sys::mi_arenas_purge() };
}

/// Makes the C library return freed memory periodically, instead of after each burst of payloads,
/// whose successors would fault its pages in again.
#[cfg(target_env = "gnu")]
pub async fn trim_heap_periodically() {
    const TRIM_INTERVAL: Duration = Duration::from_secs(2);
    const TRIM_THRESHOLD_BYTES: i32 = 64 << 20;
    const MMAP_THRESHOLD_BYTES: i32 = 4 << 20;
    // SAFETY: each call stores one integer option.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
    }
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        // SAFETY: it takes the allocator's locks, and touches only free memory.
        unsafe { libc::malloc_trim(0) };
    }
}

/// Each arena keeps freed memory, and by default the threads of a large host create hundreds.
#[cfg(target_env = "gnu")]
pub fn limit_arena_count() {
    const MAX_ARENA_COUNT: i32 = 16;
    // SAFETY: the call stores one integer option.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, MAX_ARENA_COUNT) };
}

/// A thread that holds a pointer from mimalloc sees `true`, because the allocation happened before.
fn is_mimalloc_selected() -> bool {
    IS_MIMALLOC_SELECTED.load(Ordering::Relaxed)
}

fn get_current_allocator() -> &'static dyn GlobalAlloc {
    if is_mimalloc_selected() { &MiMalloc } else { &System }
}

fn find_allocator(pointer: *mut u8) -> &'static dyn GlobalAlloc {
    // SAFETY: the function accepts any address, and only looks it up in mimalloc's page map.
    let is_from_mimalloc =
        is_mimalloc_selected() && unsafe { libmimalloc_sys::mi_any_heap_contains(pointer.cast()) };
    if is_from_mimalloc { &MiMalloc } else { &System }
}

struct SelectableAllocator;

// SAFETY: both allocators meet the trait's contract, and a block returns to the one that made it.
unsafe impl GlobalAlloc for SelectableAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are passed on.
        unsafe { get_current_allocator().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are passed on.
        unsafe { get_current_allocator().alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's guarantees are passed on to the block's allocator.
        unsafe { find_allocator(pointer).dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller's guarantees are passed on to the block's allocator.
        unsafe { find_allocator(pointer).realloc(pointer, layout, new_size) }
    }
}
