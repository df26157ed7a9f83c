//! Each thread's most recently freed blocks, which it hands out again while they are still in the processor's cache.

#![allow(unsafe_code, reason = "an allocator can't be written without it")]

use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering};

pub static FROM: AtomicUsize = AtomicUsize::new(usize::MAX);
pub static KEEP: AtomicUsize = AtomicUsize::new(0);
pub static TO: AtomicUsize = AtomicUsize::new(8 << 20);
const CLASSES: usize = 96;

struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASSES] = const { [const { Stack { top: Cell::new(null_mut()), bytes: Cell::new(0) } }; CLASSES] };
}

#[inline]
pub fn class(size: usize) -> (usize, usize) {
    let last = size - 1;
    let shift = (last | 64).ilog2() - 2;
    let steps = last >> shift;
    ((shift as usize - 4) * 4 + steps, (steps + 1) << shift)
}

#[inline]
pub fn serves(layout: std::alloc::Layout) -> bool {
    layout.align() <= 16
        && layout.size() <= TO.load(Ordering::Relaxed)
        && layout.size() >= FROM.load(Ordering::Relaxed)
}

#[inline]
pub fn pop(class: usize, size: usize) -> *mut u8 {
    STACKS.with(|stacks| {
        let stack = &stacks[class];
        let top = stack.top.get();
        if !top.is_null() {
            stack.top.set(unsafe { top.cast::<*mut u8>().read() });
            stack.bytes.set(stack.bytes.get() - size);
        }
        top
    })
}

#[inline]
pub unsafe fn push(block: *mut u8, class: usize, size: usize) -> bool {
    STACKS.with(|stacks| {
        let stack = &stacks[class];
        if stack.bytes.get() + size > KEEP.load(Ordering::Relaxed) {
            return false;
        }
        unsafe { block.cast::<*mut u8>().write(stack.top.replace(block)) };
        stack.bytes.set(stack.bytes.get() + size);
        true
    })
}
