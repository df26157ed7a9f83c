//! The allocator: glibc's, which packs blocks tightly, and for small blocks mimalloc, which takes no lock.

#![allow(unsafe_code, reason = "an allocator can't be written or tuned without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering};

use mimalloc::MiMalloc;

use super::Demand;

/// Blocks of this size and more always come from glibc. They are most of a session's bytes, and few.
const LARGE: usize = 128 * 1024;
/// Blocks of this size and more hold arrays that vector instructions pass over.
const ARRAY: usize = 4096;
/// The length of a cache line, and of the widest vector.
const LINE: usize = 64;
/// A multiple of every size of small page.
const PAGE: usize = 64 * 1024;

#[global_allocator]
static ALLOCATOR: Split = Split { mimalloc_below: AtomicUsize::new(LARGE) };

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
    let end = heap_end();
    if [0, end].contains(&HUGE_UNTIL.load(Ordering::Relaxed)) {
        return;
    }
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
    fit(Demand::Light);
}

/// Chooses which new blocks come from mimalloc. In every command but `notary` and `prove`, all but large ones do.
pub fn fit(demand: Demand) {
    let size = match demand {
        Demand::Light => 0,
        Demand::Steady => ARRAY,
        Demand::Crowded => LARGE,
    };
    ALLOCATOR.mimalloc_below.store(size, Ordering::Relaxed);
}

/// Returns free pages to the system.
pub fn trim() {
    // SAFETY: it takes only an integer, locks the heap, and touches no block that is in use.
    unsafe { libc::malloc_trim(0) };
    follow_growth();
    mimalloc::collect(true);
}

struct Split {
    /// At most [`LARGE`].
    mimalloc_below: AtomicUsize,
}

impl Split {
    fn source(&self, size: usize) -> &'static dyn GlobalAlloc {
        if size < self.mimalloc_below.load(Ordering::Relaxed) { &MiMalloc } else { &Glibc }
    }
}

/// The system's allocator, watched for growth, with arrays that start on a cache line.
///
/// glibc aligns to 16 bytes, so that most vectors would straddle two lines. Its `memalign` leaves splinters, and can't
/// reuse a freed block for one of the same size. So an array lies 1 to [`LINE`] bytes into a larger block, and the byte
/// before it says how many.
struct Glibc;

/// The larger block, if this is an array's layout.
fn padded(layout: Layout) -> Option<Layout> {
    let is_array = layout.size() >= ARRAY && layout.align() <= LINE;
    is_array.then(|| Layout::array::<u8>(layout.size() + LINE).ok()).flatten()
}

/// How far into a padded block its array lies.
fn lead(outer: *mut u8) -> usize {
    LINE - outer.addr() % LINE
}

/// The array in a padded block, which must be null or longer than [`LINE`].
unsafe fn mark(outer: *mut u8) -> *mut u8 {
    if outer.is_null() {
        return outer;
    }
    follow_growth();
    // SAFETY: the lead is 1 to `LINE` bytes, so both addresses are within the block.
    unsafe {
        outer.add(lead(outer) - 1).write(lead(outer) as u8);
        outer.add(lead(outer))
    }
}

/// The padded block of an array, which must have come from [`mark`].
unsafe fn outer(array: *mut u8) -> *mut u8 {
    // SAFETY: `mark` wrote the lead there, where the array's owner may not write.
    unsafe { array.sub(array.sub(1).read().into()) }
}

// SAFETY: every block comes from a sound allocator. Its layout alone says whether it is padded, so it goes back at the
// address and with the layout that it had there. An array is aligned to `LINE`, and ends within its padded block.
unsafe impl GlobalAlloc for Glibc {
    // Inlined, this makes the global `alloc` larger than `alloc_zeroed`, and LLVM 22 then crashes.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { padded(layout).map_or_else(|| System.alloc(layout), |padded| mark(System.alloc(padded))) }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            padded(layout)
                .map_or_else(|| System.alloc_zeroed(layout), |padded| mark(System.alloc_zeroed(padded)))
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match padded(layout) {
                Some(padded) => System.dealloc(outer(block), padded),
                None => System.dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on. They include that `size` makes a valid layout. A resized
        // block keeps the array's first bytes at their old lead, and has room for them at any other.
        unsafe {
            match [layout, Layout::from_size_align_unchecked(size, layout.align())].map(padded) {
                [None, None] => System.realloc(block, layout, size),
                [Some(old), Some(new)] => {
                    let old_lead = lead(outer(block));
                    let resized = System.realloc(outer(block), old, new.size());
                    if !resized.is_null() && lead(resized) != old_lead {
                        ptr::copy(resized.add(old_lead), resized.add(lead(resized)), layout.size().min(size));
                    }
                    mark(resized)
                }
                _ => relocate(self, block, layout, size),
            }
        }
    }
}

/// Moves a block that `owner` made to a new one of glibc's. The promises are those of [`GlobalAlloc::realloc`].
unsafe fn relocate(owner: &dyn GlobalAlloc, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
    // SAFETY: `size` makes a valid layout, and the two blocks are separate and both hold what is copied.
    unsafe {
        let moved = Glibc.alloc(Layout::from_size_align_unchecked(size, layout.align()));
        if !moved.is_null() {
            ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
            owner.dealloc(block, layout);
        }
        moved
    }
}

fn is_mimalloc(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: it looks any address up in mimalloc's map of its own pages, and doesn't read the block.
    layout.size() < LARGE && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each block is made by one of two sound allocators, and only that one resizes or frees it. A block
// of mimalloc's is always smaller than `LARGE`, so `is_mimalloc` finds it whatever the demand has become.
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
        let owner: &dyn GlobalAlloc = if is_mimalloc(block, layout) { &MiMalloc } else { &Glibc };
        // SAFETY: the caller's promises are passed on to the block's owner.
        unsafe { owner.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on to the block's owner.
        unsafe {
            if !is_mimalloc(block, layout) {
                Glibc.realloc(block, layout, size)
            } else if size < self.mimalloc_below.load(Ordering::Relaxed) {
                MiMalloc.realloc(block, layout, size)
            } else {
                relocate(&MiMalloc, block, layout, size)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_and_alignment_across_sizes_and_loads() {
        let sizes = [1, 100, ARRAY - 1, ARRAY, ARRAY + 17, 70_000, LARGE - 1, LARGE, 5 * LARGE];
        let bytes = Vec::from_iter((0..5 * LARGE).map(|at| (at % 251) as u8));
        // These stay, so that a block which grows must often move, and its lead changes.
        let mut neighbours = Vec::new();
        for (from, to) in sizes.into_iter().flat_map(|from| sizes.map(|to| (from, to))) {
            let limits = [(0, 0), (0, LARGE), (ARRAY, ARRAY), (LARGE, 0), (LARGE, LARGE)];
            for (align, (before, after)) in
                [1, 16, 64, 4096].into_iter().flat_map(|align| limits.map(|it| (align, it)))
            {
                let heap = Split { mimalloc_below: before.into() };
                let [old, new] = [from, to].map(|size| Layout::from_size_align(size, align).unwrap());
                // SAFETY: no size is zero, and each block is used within its layout until it is freed.
                unsafe {
                    let block = heap.alloc_zeroed(old);
                    assert_eq!(is_mimalloc(block, old), from < before);
                    let held = std::slice::from_raw_parts_mut(block, from);
                    assert!(held.iter().all(|&byte| byte == 0));
                    held.copy_from_slice(&bytes[..from]);
                    neighbours.push((heap.alloc(old), old));
                    heap.mimalloc_below.store(after, Ordering::Relaxed);
                    let moved = heap.realloc(block, old, to);
                    assert_eq!(is_mimalloc(moved, new), from < before && to < after);
                    assert_eq!((block.addr() | moved.addr()) % align, 0);
                    assert!(to < ARRAY || is_mimalloc(moved, new) || moved.addr().is_multiple_of(LINE));
                    assert!(std::slice::from_raw_parts(moved, from.min(to)) == &bytes[..from.min(to)]);
                    moved.write_bytes(1, to);
                    heap.dealloc(moved, new);
                }
            }
        }
        // SAFETY: each is freed once, with its own layout. Any such heap frees the blocks of another.
        neighbours.into_iter().for_each(|(block, layout)| unsafe { ALLOCATOR.dealloc(block, layout) });
    }
}
