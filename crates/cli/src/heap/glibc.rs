//! The allocator: glibc's, which packs blocks tightly, and for small blocks mimalloc, which takes no lock.

#![allow(unsafe_code, reason = "an allocator can't be written or tuned without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use mimalloc::MiMalloc;

/// Blocks of this size and more always come from glibc. They are most of a session's bytes, and few.
const LARGE: usize = 128 * 1024;
/// A multiple of every size of small page.
const PAGE: usize = 64 * 1024;

#[global_allocator]
static ALLOCATOR: Split = Split { crowded: AtomicBool::new(true) };

/// Where glibc's heap ended when the kernel was last asked to give it huge pages. Zero if it is to have none.
static HUGE_UNTIL: AtomicUsize = AtomicUsize::new(0);

/// Gives all threads one glibc heap that keeps its pages. Call it before any thread starts.
///
/// Its pages are huge where the kernel allows, since a session's arithmetic ranges over more memory than the
/// processor has entries for small ones (journal/notary-time.md).
pub fn share() {
    one_heap(&[
        // The most that glibc accepts. No session has a larger block.
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, libc::c_int::MAX),
        // Room that is never touched costs nothing, and the first page of each growth is a small one.
        (libc::M_TOP_PAD, 32 << 20),
    ]);
    let off: libc::c_ulong = 0;
    // When it starts, mimalloc turns huge pages off for the whole process, and not only for its own blocks.
    // SAFETY: it takes only integers, and changes no memory's content.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, off, off, off, off) };
    HUGE_UNTIL.store(heap_end(), Ordering::Relaxed);
}

fn heap_end() -> usize {
    // SAFETY: asked for no bytes, it only reads where the heap ends.
    unsafe { libc::sbrk(0) }.addr()
}

/// Asks for huge pages in whatever the heap has grown by. If the kernel refuses, they stay small.
fn follow_growth() {
    if HUGE_UNTIL.load(Ordering::Relaxed) == 0 {
        return;
    }
    let end = heap_end();
    let start = HUGE_UNTIL.swap(end, Ordering::Relaxed).next_multiple_of(PAGE);
    if start < end {
        // SAFETY: this advice changes no memory's content, and fails for a range that isn't mapped.
        unsafe { libc::madvise(ptr::without_provenance_mut(start), end - start, libc::MADV_HUGEPAGE) };
    }
}

/// Gives all threads one glibc heap, which returns large blocks as they are freed. Call it before any thread starts.
///
/// Left alone, glibc keeps blocks as large as the largest yet freed, which adds 20 MiB to a borrower's peak.
pub fn keep_little() {
    one_heap(&[(libc::M_MMAP_THRESHOLD, 256 << 10)]);
}

fn one_heap(settings: &[(libc::c_int, libc::c_int)]) {
    for &(parameter, value) in [(libc::M_ARENA_MAX, 1)].iter().chain(settings) {
        // SAFETY: it takes only integers, refuses those out of range, and no other thread runs yet.
        unsafe { libc::mallopt(parameter, value) };
    }
    set_crowded(false);
}

/// Whether new small blocks come from mimalloc, as they do in every command but `notary` and `prove`.
pub fn set_crowded(crowded: bool) {
    ALLOCATOR.crowded.store(crowded, Ordering::Relaxed);
}

/// Returns free pages to the system.
pub fn trim() {
    // SAFETY: it takes only an integer, locks the heap, and touches no block that is in use.
    unsafe { libc::malloc_trim(0) };
    follow_growth();
    mimalloc::collect(true);
}

struct Split {
    crowded: AtomicBool,
}

impl Split {
    fn source(&self, size: usize) -> &'static dyn GlobalAlloc {
        if size < LARGE && self.crowded.load(Ordering::Relaxed) { &MiMalloc } else { &Glibc }
    }
}

/// The system's allocator, watched for growth.
struct Glibc;

// SAFETY: every call is passed on to a sound allocator.
unsafe impl GlobalAlloc for Glibc {
    // Inlined, this makes the global `alloc` larger than `alloc_zeroed`, and LLVM 22 then crashes.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        let block = unsafe { System.alloc(layout) };
        if layout.size() >= LARGE {
            follow_growth();
        }
        block
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe { System.dealloc(block, layout) }
    }
}

fn is_mimalloc(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: it looks any address up in mimalloc's map of its own pages, and doesn't read the block.
    layout.size() < LARGE && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each block is made by one of two sound allocators, and only that one resizes or frees it. A block
// of mimalloc's is always smaller than `LARGE`, so `is_mimalloc` finds it whatever `crowded` has become.
unsafe impl GlobalAlloc for Split {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { self.source(layout.size()).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { self.source(layout.size()).alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let owner: &dyn GlobalAlloc = if is_mimalloc(block, layout) { &MiMalloc } else { &System };
        // SAFETY: the caller's promises are passed on to the block's owner.
        unsafe { owner.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on to the block's owner. They include that `size` makes
        // a valid layout. A block that moves is copied whole into a larger, separate one.
        unsafe {
            if !is_mimalloc(block, layout) {
                return System.realloc(block, layout, size);
            } else if size < LARGE {
                return MiMalloc.realloc(block, layout, size);
            }
            let moved = System.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size());
                MiMalloc.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_and_alignment_across_sizes_and_loads() {
        let sizes = [1, 100, 70_000, LARGE - 1, LARGE, 5 * LARGE];
        for (from, to) in sizes.into_iter().flat_map(|from| sizes.map(|to| (from, to))) {
            for (align, crowded) in
                [1, 16, 64, 4096].into_iter().flat_map(|align| [(align, false), (align, true)])
            {
                let heap = Split { crowded: crowded.into() };
                let [old, new] = [from, to].map(|size| Layout::from_size_align(size, align).unwrap());
                // SAFETY: no size is zero, and each block is used within its layout until it is freed.
                unsafe {
                    let block = heap.alloc_zeroed(old);
                    assert_eq!(is_mimalloc(block, old), crowded && from < LARGE);
                    let bytes = std::slice::from_raw_parts_mut(block, from);
                    assert!(bytes.iter().all(|&byte| byte == 0));
                    bytes.fill(7);
                    heap.crowded.store(!crowded, Ordering::Relaxed);
                    let moved = heap.realloc(block, old, to);
                    assert_eq!(is_mimalloc(moved, new), crowded && from.max(to) < LARGE);
                    assert_eq!((block.addr() | moved.addr()) % align, 0);
                    assert!(std::slice::from_raw_parts(moved, from.min(to)).iter().all(|&byte| byte == 7));
                    heap.dealloc(moved, new);
                }
            }
        }
    }
}
