//! A library of its own, which takes the place of libc's `clock_gettime`. The time, in milliseconds since 1970, is the
//! length of the file that `TESTBED_CLOCK` names, since a length changes atomically.
//!
//! Allocators read the clock, so nothing here allocates.

use std::ffi::{c_char, c_int, c_void};
use std::sync::LazyLock;

const RTLD_NEXT: isize = -1;
const O_CLOEXEC: c_int = 0o2_000_000;
const SEEK_END: c_int = 2;
const CLOCK_REALTIME: c_int = 0;
const CLOCK_MONOTONIC: c_int = 1;

type GetTime = unsafe extern "C" fn(c_int, *mut [i64; 2]) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *const c_void;
    fn getenv(name: *const c_char) -> *const c_char;
    fn open(path: *const c_char, flags: c_int, ...) -> c_int;
    safe fn lseek(file: c_int, offset: i64, whence: c_int) -> i64;
}

// SAFETY: libc has this function, with this signature.
static REAL: LazyLock<GetTime> =
    LazyLock::new(|| unsafe { std::mem::transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr())) });
// SAFETY: the name ends in a zero, and the kernel checks the path.
static FILE: LazyLock<c_int> =
    LazyLock::new(|| unsafe { open(getenv(c"TESTBED_CLOCK".as_ptr()), O_CLOEXEC) });

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut [i64; 2]) -> c_int {
    if !matches!(clock, CLOCK_REALTIME | CLOCK_MONOTONIC) {
        // SAFETY: the caller meant these arguments for it.
        return unsafe { REAL(clock, time) };
    }
    let ms @ 0.. = lseek(*FILE, 0, SEEK_END) else { return -1 };
    // SAFETY: the caller passes room for a timespec.
    unsafe { time.write([ms / 1000, ms % 1000 * 1_000_000]) };
    0
}
