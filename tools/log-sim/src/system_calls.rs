//! Stands in for the C library's calls that write files, sync them and draw random bytes.
//!
//! A function that a program defines takes the place of the library's. So the unchanged store writes through
//! [`disk`], and every generator (the product's, Raft's, Tokio's and each hash map's) starts from the seed.

#![allow(unsafe_code)]

use std::{
    cell::RefCell,
    os::fd::{AsRawFd, BorrowedFd},
    slice,
};

use libc::{c_int, c_long, c_uint, c_void, off64_t, size_t, ssize_t, syscall};
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::disk::{self, Call};

thread_local! {
    static ENTROPY: RefCell<Option<Xoshiro256PlusPlus>> = const { RefCell::new(None) };
}

/// Makes all random bytes that this thread asks for follow from `seed`. It must not have asked for any yet.
pub fn seed_thread(seed: u64) {
    ENTROPY.set(Some(Xoshiro256PlusPlus::seed_from_u64(seed)));
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, len: size_t, flags: c_uint) -> ssize_t {
    ENTROPY.with_borrow_mut(|entropy| match entropy {
        Some(entropy) if len > 0 => {
            // SAFETY: the caller lends `len` writable bytes, which are initialised before the slice is made.
            entropy.fill_bytes(unsafe {
                buffer.write_bytes(0, len);
                slice::from_raw_parts_mut(buffer.cast(), len)
            });
            len as ssize_t
        }
        // SAFETY: the arguments are the caller's own.
        _ => unsafe { syscall(libc::SYS_getrandom, buffer, len, flags) as ssize_t },
    })
}

/// Tells the disk of `call`, and makes the real one unless the disk has failed.
fn pass(fd: c_int, call: Call, real: impl FnOnce() -> c_long) -> c_long {
    // SAFETY: the descriptor is not -1, and the caller keeps it open during its call.
    let file = (fd >= 0).then(|| unsafe { BorrowedFd::borrow_raw(fd) });
    if file.is_none_or(|file| disk::note(file, call).is_ok()) {
        return real();
    }
    // SAFETY: the pointer is to this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::ENOSPC };
    -1
}

/// Defines each function as [`pass`] around the system call of that number.
macro_rules! watch {
    ($($name:ident($fd:ident $(, $argument:ident: $type:ty)*) -> $result:ty = $number:ident, $call:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($fd: c_int $(, $argument: $type)*) -> $result {
            // SAFETY: the arguments are the caller's own.
            pass($fd, $call, || unsafe { syscall(libc::$number, $fd $(, $argument)*) }) as $result
        }
    )*};
}

watch! {
    write(fd, bytes: *const c_void, len: size_t) -> ssize_t = SYS_write, Call::Write { at: None, len };
    pwrite64(fd, bytes: *const c_void, len: size_t, at: off64_t) -> ssize_t = SYS_pwrite64,
        Call::Write { at: Some(at as u64), len };
    ftruncate64(fd, len: off64_t) -> c_int = SYS_ftruncate, Call::SetLen(len as u64);
    fsync(fd) -> c_int = SYS_fsync, Call::Sync;
    fdatasync(fd) -> c_int = SYS_fdatasync, Call::Sync;
}

/// A file's identity and length, or `None` for a descriptor that is not a file's.
pub fn identify(fd: BorrowedFd) -> Option<(u64, u64)> {
    // SAFETY: `stat` is plain integers, and `fstat` writes only to it.
    let (result, stat) = unsafe {
        let mut stat: libc::stat = std::mem::zeroed();
        (libc::fstat(fd.as_raw_fd(), &mut stat), stat)
    };
    (result == 0 && stat.st_mode & libc::S_IFMT == libc::S_IFREG)
        .then_some((stat.st_ino, stat.st_size as u64))
}

/// Where the next `write` to a file of length `len` lands.
pub fn position(fd: BorrowedFd, len: u64) -> u64 {
    // SAFETY: neither call takes a pointer.
    unsafe {
        match libc::fcntl(fd.as_raw_fd(), libc::F_GETFL) & libc::O_APPEND {
            0 => libc::lseek(fd.as_raw_fd(), 0, libc::SEEK_CUR) as u64,
            _ => len,
        }
    }
}
