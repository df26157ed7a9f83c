//! One interface to registers of one, two and four blocks.

use bytemuck::{cast_slice, cast_slice_mut, pod_read_unaligned};

use crate::Gf128;

/// A register of 128-bit lanes. Every operation works on each lane separately.
///
/// The unsafe methods need the processor features of the register's width, and so does every kernel built on
/// them. Kernels must be inlined into a function that enables those features, and so avoid closures.
pub(super) trait Vector: bytemuck::Pod {
    const LANES: usize = size_of::<Self>() / 16;

    #[inline(always)]
    fn load(blocks: &[Gf128]) -> Self {
        pod_read_unaligned(cast_slice(&blocks[..Self::LANES]))
    }

    #[inline(always)]
    fn store(self, blocks: &mut [Gf128]) {
        cast_slice_mut(&mut blocks[..Self::LANES]).copy_from_slice(bytemuck::bytes_of(&self));
    }

    #[inline(always)]
    fn lane(self, i: usize) -> Gf128 {
        cast_slice(&[self])[i]
    }

    /// The same register. Where it matters, the compiler must compute these in the order of the calls.
    #[inline(always)]
    unsafe fn in_turn(self) -> Self {
        self
    }

    unsafe fn splat(block: Gf128) -> Self;
    /// The first [`Self::LANES`] blocks.
    unsafe fn gather(blocks: [&Gf128; 4]) -> Self;
    unsafe fn xor(self, other: Self) -> Self;
    unsafe fn and(self, other: Self) -> Self;
    /// Adds 64-bit halves.
    unsafe fn add(self, other: Self) -> Self;
    /// Subtracts 64-bit halves.
    unsafe fn sub(self, other: Self) -> Self;
    /// Shifts 64-bit halves.
    unsafe fn shift_left(self, bits: usize) -> Self;
    unsafe fn shift_right(self, bits: usize) -> Self;
    /// The low halves of `self` and `other`, in that order.
    unsafe fn lows(self, other: Self) -> Self;
    unsafe fn highs(self, other: Self) -> Self;
    /// The carry-less product of the halves that bits 0 and 4 of `HALVES` choose.
    unsafe fn clmul<const HALVES: i32>(self, other: Self) -> Self;
    unsafe fn aes_round(self, key: Self) -> Self;
    unsafe fn aes_last_round(self, key: Self) -> Self;
    /// The same, by instructions that leave the AES units free, if there are any.
    unsafe fn aes_last_round_aside(self, key: Self) -> Self;
}
