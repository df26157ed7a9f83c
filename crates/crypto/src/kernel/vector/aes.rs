//! AES-128 on several registers at once, to cover the latency of a round.

use super::arch::Narrow;
use super::register::Vector;
use crate::ccr::Row;
use crate::kernel::RoundKeys;
use crate::{Gf128, prefetch_after};

/// Registers in flight: two units, each with a latency of four cycles.
pub(super) const DEPTH: usize = 8;

#[inline(always)]
pub(super) unsafe fn xor<V: Vector, const N: usize>(mut a: [V; N], b: [V; N]) -> [V; N] {
    for i in 0..N {
        a[i] = a[i].xor(b[i]);
    }
    a
}

/// The ten rounds, on states that have the first round key. The last round adds `lasts` in place of its key, which
/// spares an addition to the output.
#[inline(always)]
unsafe fn rounds<V: Vector, const N: usize>(keys: &RoundKeys, mut states: [V; N], lasts: [V; N]) -> [V; N] {
    for &key in &keys[1..10] {
        for state in &mut states {
            // Left alone, the compiler puts each register's rounds in a row, and the processor overlaps too few.
            *state = state.aes_round(V::splat(key)).in_turn();
        }
    }
    for (state, last) in states.iter_mut().zip(lasts) {
        *state = state.aes_last_round(last);
    }
    states
}

#[inline(always)]
unsafe fn encrypt<V: Vector, const N: usize>(keys: &RoundKeys, blocks: [V; N]) -> [V; N] {
    rounds(keys, xor(blocks, [V::splat(keys[0]); N]), [V::splat(keys[10]); N])
}

#[inline(always)]
pub(super) unsafe fn hash<V: Vector, const N: usize>(
    keys: &RoundKeys,
    blocks: [V; N],
    tweaks: [V; N],
) -> [V; N] {
    let first = V::splat(keys[0]);
    let between = xor(tweaks, [first.xor(V::splat(keys[10])); N]);
    // This is the inner block plus the tweak and the first key. With `between` again, it is that block plus the last key.
    let second = rounds(keys, xor(blocks, [first; N]), between);
    rounds(keys, second, xor(second, between))
}

#[inline(always)]
unsafe fn counters<V: Vector, const N: usize>(first: u128) -> [V; N] {
    let mut counters = [V::splat(Gf128(first)).add(V::load(&[Gf128(0), Gf128(1), Gf128(2), Gf128(3)])); N];
    for (i, counter) in counters.iter_mut().enumerate() {
        *counter = counter.add(V::splat(Gf128((i * V::LANES) as u128)));
    }
    counters
}

#[inline(always)]
pub(super) fn load<V: Vector, const N: usize>(blocks: &[Gf128]) -> [V; N] {
    let blocks = &blocks[..N * V::LANES];
    let mut registers = [V::zeroed(); N];
    for (i, register) in registers.iter_mut().enumerate() {
        *register = V::load(&blocks[i * V::LANES..]);
    }
    registers
}

#[inline(always)]
fn store<V: Vector, const N: usize>(registers: [V; N], blocks: &mut [Gf128]) {
    let blocks = &mut blocks[..N * V::LANES];
    for (i, register) in registers.iter().enumerate() {
        register.store(&mut blocks[i * V::LANES..]);
    }
}

#[inline(always)]
pub(super) unsafe fn encrypt_n<const N: usize>(keys: &RoundKeys, blocks: &mut [Gf128; N]) {
    store(encrypt::<Narrow, N>(keys, load(blocks)), blocks);
}

/// Covers `0..$len` by calls of `$kernel`, given each one's start: at full depth while that fits, then a
/// register at a time, then a block at a time.
macro_rules! cover {
    ($len:expr, $kernel:ident($($arg:expr),*)) => {
        let mut start = 0;
        while $len - start >= DEPTH * V::LANES {
            $kernel::<V, DEPTH>($($arg,)* start);
            start += DEPTH * V::LANES;
        }
        while $len - start >= V::LANES {
            $kernel::<V, 1>($($arg,)* start);
            start += V::LANES;
        }
        for start in start..$len {
            $kernel::<Narrow, 1>($($arg,)* start);
        }
    };
}

#[inline(always)]
pub(super) unsafe fn keystream<V: Vector>(keys: &RoundKeys, first: u128, out: &mut [Gf128]) {
    #[inline(always)]
    unsafe fn run<V: Vector, const N: usize>(keys: &RoundKeys, first: u128, out: &mut [Gf128], start: usize) {
        store(encrypt::<V, N>(keys, counters(first + start as u128)), &mut out[start..]);
    }
    cover!(out.len(), run(keys, first, out));
}

#[inline(always)]
pub(super) unsafe fn tweaked_hash<V: Vector>(
    keys: &RoundKeys,
    first: u128,
    blocks: &[Gf128],
    offset: Gf128,
    out: &mut [Gf128],
) {
    #[inline(always)]
    unsafe fn run<V: Vector, const N: usize>(
        keys: &RoundKeys,
        first: u128,
        blocks: &[Gf128],
        offset: Gf128,
        out: &mut [Gf128],
        start: usize,
    ) {
        prefetch_after(&blocks[start..][..N * V::LANES]);
        let inputs = xor(load(&blocks[start..]), [V::splat(offset); N]);
        store(hash::<V, N>(keys, inputs, counters(first + start as u128)), &mut out[start..]);
    }
    cover!(out.len(), run(keys, first, blocks, offset, out));
}

#[inline(always)]
pub(super) unsafe fn hash_rows<V: Vector, const N: usize>(
    keys: &RoundKeys,
    rows: &mut [Row],
    mut each: impl FnMut(usize, &mut Row, &Row),
) {
    // No store can reach this copy, so its keys are spread over the lanes only once.
    let keys = *keys;
    for (number, row) in rows.iter_mut().enumerate() {
        let mut hashes = Row::default();
        for at in (0..row.len()).step_by(N * V::LANES) {
            let mut mixed = load::<V, N>(&row[at..]);
            for block in &mut mixed {
                *block = block.highs(*block).xor(V::zeroed().lows(*block));
            }
            store(rounds(&keys, mixed, mixed), &mut hashes[at..]);
        }
        each(number, row, &hashes);
    }
}
