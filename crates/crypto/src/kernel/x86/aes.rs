//! AES-128 on several registers at once, to cover the latency of a round.

use std::arch::x86_64::{__m128i, _mm_set1_epi32, _mm_shuffle_epi8, _mm_slli_si128};

use zeroize::Zeroize;

use super::vector::Vector;
use crate::keystreams::{MAX_RUNS, RUN, RUN_STRIDE};
use crate::{Gf128, Run};
use crate::kernel::{ROUND_CONSTANTS, RoundKeys};

/// Registers in flight: two units, each with a latency of four cycles.
const DEPTH: usize = 8;

#[inline(always)]
pub(super) unsafe fn expand_key(key: Gf128) -> RoundKeys {
    let mut keys = [key; 11];
    let mut key = __m128i::splat(key);
    for (next, constant) in keys[1..].iter_mut().zip(ROUND_CONSTANTS.map(i32::from)) {
        // With the rotated last word in every column, ShiftRows does nothing and a last round is SubWord.
        let word = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f0e0d)).aes_last_round(_mm_set1_epi32(constant));
        key = key.xor(_mm_slli_si128::<4>(key));
        key = key.xor(_mm_slli_si128::<8>(key)).xor(word);
        *next = key.lane(0);
    }
    keys
}

#[inline(always)]
unsafe fn xor<V: Vector, const N: usize>(mut a: [V; N], b: [V; N]) -> [V; N] {
    for i in 0..N {
        a[i] = a[i].xor(b[i]);
    }
    a
}

#[inline(always)]
unsafe fn encrypt<V: Vector, const N: usize>(keys: &RoundKeys, blocks: [V; N]) -> [V; N] {
    let mut states = xor(blocks, [V::splat(keys[0]); N]);
    for &key in &keys[1..10] {
        for state in &mut states {
            *state = state.aes_round(V::splat(key));
        }
    }
    for state in &mut states {
        *state = state.aes_last_round(V::splat(keys[10]));
    }
    states
}

#[inline(always)]
pub(super) unsafe fn hash<V: Vector, const N: usize>(keys: &RoundKeys, blocks: [V; N], tweaks: [V; N]) -> [V; N] {
    let inner = encrypt(keys, blocks);
    xor(encrypt(keys, xor(inner, tweaks)), inner)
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
fn load<V: Vector, const N: usize>(blocks: &[Gf128]) -> [V; N] {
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
    store(encrypt::<__m128i, N>(keys, load(blocks)), blocks);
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
            $kernel::<__m128i, 1>($($arg,)* start);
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
pub(super) unsafe fn tweaked_hash<V: Vector>(keys: &RoundKeys, first: u128, blocks: &mut [Gf128]) {
    #[inline(always)]
    unsafe fn run<V: Vector, const N: usize>(keys: &RoundKeys, first: u128, all: &mut [Gf128], start: usize) {
        let blocks = &mut all[start..];
        store(hash::<V, N>(keys, load(blocks), counters(first + start as u128)), blocks);
    }
    cover!(blocks.len(), run(keys, first, blocks));
}

/// The state after two rounds.
#[inline(always)]
unsafe fn begin<V: Vector>(keys: &RoundKeys, blocks: V) -> V {
    blocks.xor(V::splat(keys[0])).aes_round(V::splat(keys[1])).aes_round(V::splat(keys[2]))
}

/// After two rounds, the state is a sum of four functions, each of one diagonal of the input. A counter's place
/// in its run and the number of that run lie on different diagonals. So the first run's states are computed,
/// and another run's differ from them by one constant.
#[inline(always)]
pub(super) unsafe fn running_sums<V: Vector>(keys: &[RoundKeys], first: u128, rows: &mut [Run]) {
    let depth = keys.len().ilog2() as usize;
    let runs = rows.len() / (depth + 1);
    let places: Run = std::array::from_fn(|i| Gf128(first + i as u128));
    let starts: [_; MAX_RUNS] = std::array::from_fn(|run| Gf128(first + (run * RUN_STRIDE) as u128));
    let (mut begun, mut offsets) = ([Gf128::ZERO; RUN], [Gf128::ZERO; MAX_RUNS]);
    for (x, keys) in keys.iter().enumerate() {
        for at in (0..RUN).step_by(V::LANES) {
            begin(keys, V::load(&places[at..])).store(&mut begun[at..]);
        }
        let origin = V::splat(begun[0]);
        for at in (0..MAX_RUNS).step_by(V::LANES).take(runs.div_ceil(V::LANES)) {
            begin(keys, V::load(&starts[at..])).xor(origin).store(&mut offsets[at..]);
        }
        let row = x.trailing_ones() as usize;
        for (rows, &offset) in rows.chunks_exact_mut(depth + 1).zip(&offsets) {
            for at in (0..RUN).step_by(DEPTH * V::LANES) {
                let mut states = xor(load::<V, DEPTH>(&begun[at..]), [V::splat(offset); DEPTH]);
                for &key in &keys[3..10] {
                    for state in &mut states {
                        *state = state.aes_round(V::splat(key));
                    }
                }
                for state in &mut states {
                    *state = state.aes_last_round_aside(V::splat(keys[10]));
                }
                // The last row holds the running sum. It is written second, so the last key leaves it there.
                let sum = xor(states, load(&rows[depth][at..]));
                store(xor(sum, load(&rows[row][at..])), &mut rows[row][at..]);
                store(sum, &mut rows[depth][at..]);
            }
        }
    }
    begun.zeroize();
    offsets.zeroize();
}
