//! A notary's heap: one for all its threads, kept while sessions come and returned in a lull.
//!
//! A session allocates and frees megabytes, on whichever thread is free. With a heap for each thread, every
//! one grows to a session's peak. And glibc would return large blocks at once, for the next session to fault
//! them in again. Other C libraries keep their defaults.

use std::time::Duration;
use std::{io, thread};

/// How often the load is looked at.
const PERIOD: Duration = Duration::from_secs(15);
/// A period is a lull if the busiest since the last lull admitted this many times as much.
const LULL: u64 = 8;

/// Call it before any thread starts, or that one keeps a heap of its own.
pub fn share() {
    /// Sessions hold a heap's lock for up to a fiftieth of their time.
    const CORES_PER_HEAP: usize = 32;
    if let Ok(n) = std::env::var("ARENAS") { return system::share(n.parse().unwrap()); }
    system::share(thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(CORES_PER_HEAP)));
}

/// Starts a thread that returns free pages to the system in every lull. That holds up allocations while it
/// lasts, so it isn't done under load. `admitted` counts sessions.
pub fn trim_in_lulls(admitted: impl Fn() -> u64 + Send + 'static) -> io::Result<()> {
    let watch = move || {
        let mut load = Load::default();
        loop {
            thread::sleep(PERIOD);
            if load.is_lull(admitted()) {
                system::trim();
            }
        }
    };
    thread::Builder::new().name("heap".into()).spawn(watch).map(drop)
}

#[derive(Default)]
struct Load {
    admitted: u64,
    busiest: u64,
}

impl Load {
    /// Ends a period, by which `admitted` sessions had come in all.
    fn is_lull(&mut self, admitted: u64) -> bool {
        let recent = admitted - std::mem::replace(&mut self.admitted, admitted);
        let lull = recent * LULL <= self.busiest;
        self.busiest = if lull { recent } else { self.busiest.max(recent) };
        lull
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "no safe library offers these two calls")]
mod system {
    use libc::c_int;

    pub fn share(heaps: usize) {
        let settings = [
            (libc::M_ARENA_MAX, heaps as c_int),
            // The most that glibc accepts. No session has a larger block.
            (libc::M_MMAP_THRESHOLD, 32 << 20),
            (libc::M_TRIM_THRESHOLD, c_int::MAX),
            (libc::M_TOP_PAD, 4 << 20),
        ];
        for (parameter, value) in settings {
            // SAFETY: it takes only integers, refuses those out of range, and no other thread runs yet.
            unsafe { libc::mallopt(parameter, value) };
        }
    }

    pub fn trim() {
        // SAFETY: it takes only an integer, locks each heap, and touches no block that is in use.
        unsafe { libc::malloc_trim(0) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod system {
    pub fn share(_heaps: usize) {}

    pub fn trim() {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_go_back_when_the_load_falls_and_not_while_it_lasts() {
        let periods = [
            (1, false),
            (8, false),
            (800, false),
            (400, false),
            (90, true),
            (80, false),
            (0, true),
            (0, true),
        ];
        let (mut load, mut admitted) = (Load::default(), 0);
        for (sessions, lull) in periods {
            admitted += sessions;
            assert_eq!(load.is_lull(admitted), lull, "after {admitted} sessions");
        }
    }
}

#[global_allocator]
static ALLOCATOR: BySize = BySize;
struct BySize;
#[allow(unsafe_code)]
mod exp {
use std::alloc::*;
use std::sync::atomic::*;
static T: AtomicUsize = AtomicUsize::new(0);
fn large(n: usize) -> bool { let mut t = T.load(Ordering::Relaxed); if t == 0 { t = unsafe { let p = libc::getenv(c"SPLIT".as_ptr()); if p.is_null() {65536} else {libc::atoi(p) as usize} }; T.store(t, Ordering::Relaxed);} n >= t }
use mimalloc::MiMalloc as M;
unsafe impl GlobalAlloc for super::BySize {
 unsafe fn alloc(&self, l: Layout) -> *mut u8 { unsafe { if large(l.size()) { System.alloc(l) } else { M.alloc(l) } } }
 unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 { unsafe { if large(l.size()) { System.alloc_zeroed(l) } else { M.alloc_zeroed(l) } } }
 unsafe fn dealloc(&self, p: *mut u8, l: Layout) { unsafe { if large(l.size()) { System.dealloc(p, l) } else { M.dealloc(p, l) } } }
 unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 { unsafe { match (large(l.size()), large(n)) { (true,true) => System.realloc(p,l,n), (false,false) => M.realloc(p,l,n), _ => { let q = self.alloc(Layout::from_size_align_unchecked(n, l.align())); if !q.is_null() { std::ptr::copy_nonoverlapping(p,q,l.size().min(n)); self.dealloc(p,l);} q } } } }
}
}
