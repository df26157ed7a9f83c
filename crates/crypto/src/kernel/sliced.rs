//! AES-128 on 128 blocks at once, each under its own key, for processors without AES instructions.
//!
//! A word holds the same bit of all 128 blocks, so ShiftRows is only a choice of words and everything else is
//! a Boolean circuit. That is several times faster than the `aes` crate's slicing of four blocks.

use std::array::from_fn;

use bytemuck::{cast, cast_mut, cast_slice, cast_slice_mut};
use wide::u64x2;
use zeroize::{Zeroize, Zeroizing};

use super::portable::transpose_square;
use crate::{Gf128, Run};

/// The blocks of one pass.
pub(crate) const LANES: usize = 128;

/// A byte of every block, lowest bit first.
type Byte = [u64x2; 8];
type Column = [Byte; 4];
type State = [Column; 4];

const BLANK: State = [[[u64x2::ZERO; 8]; 4]; 4];

fn slice(blocks: &[Gf128]) -> State {
    let mut state = BLANK;
    cast_mut::<_, [Gf128; LANES]>(&mut state)[..blocks.len()].copy_from_slice(blocks);
    transpose_square(cast_mut(&mut state));
    state
}

fn broadcast(byte: u8) -> Byte {
    from_fn(|i| u64x2::splat(u64::from((byte >> i) & 1).wrapping_neg()))
}

#[inline(always)]
fn xor(a: Byte, b: Byte) -> Byte {
    from_fn(|i| a[i] ^ b[i])
}

/// The 115-gate circuit of Boyar and Peralta (2010), with their names for its wires.
#[inline(always)]
#[rustfmt::skip]
fn sbox([x7, x6, x5, x4, x3, x2, x1, x0]: Byte) -> Byte {
    let y14 = x3 ^ x5;
    let y13 = x0 ^ x6;
    let y9 = x0 ^ x3;
    let y8 = x0 ^ x5;
    let t0 = x1 ^ x2;
    let y1 = t0 ^ x7;
    let y12 = y13 ^ y14;
    let y4 = y1 ^ x3;
    let y2 = y1 ^ x0;
    let y5 = y1 ^ x6;
    let t1 = x4 ^ y12;
    let y3 = y5 ^ y8;
    let y15 = t1 ^ x5;
    let y20 = t1 ^ x1;
    let y6 = y15 ^ x7;
    let y10 = y15 ^ t0;
    let y11 = y20 ^ y9;
    let y7 = x7 ^ y11;
    let y17 = y10 ^ y11;
    let y19 = y10 ^ y8;
    let y16 = t0 ^ y11;

    // The norm in GF(16), and its inverse.
    let t2 = y12 & y15;
    let t7 = y13 & y16;
    let t12 = y9 & y11;
    let t14 = (y14 & y17) ^ t12;
    let t16 = (y8 & y10) ^ t12;
    let t21 = (y3 & y6) ^ t2 ^ t14 ^ y20;
    let t22 = (y4 & x7) ^ t2 ^ t16 ^ y19;
    let t23 = (y5 & y1) ^ t7 ^ t14 ^ y13 ^ y16;
    let t24 = (y2 & y7) ^ t7 ^ t16 ^ x0 ^ y16;
    let t25 = t21 ^ t22;
    let t26 = t21 & t23;
    let t27 = t24 ^ t26;
    let t29 = (t25 & t27) ^ t22;
    let t33 = ((t22 ^ t26) & (t23 ^ t24)) ^ t24;
    let t36 = t24 & (t27 ^ t33);
    let t37 = t36 ^ t23 ^ t33;
    let t40 = t25 ^ (t29 & (t27 ^ t36));
    let t41 = t40 ^ t37;
    let t42 = t29 ^ t33;
    let t43 = t29 ^ t40;
    let t44 = t33 ^ t37;
    let t45 = t42 ^ t41;

    // The products that finish the inversion, and the affine map.
    let z2 = t33 & x7;
    let z3 = t43 & y16;
    let z4 = t40 & y1;
    let z5 = t29 & y7;
    let z7 = t45 & y17;
    let z10 = t37 & y3;
    let z12 = t43 & y13;
    let z16 = t45 & y14;
    let t46 = (t42 & y9) ^ z16;
    let t48 = z5 ^ (t40 & y5);
    let t53 = (t44 & y15) ^ z3;
    let t57 = z2 ^ z12 ^ t53;
    let t58 = z4 ^ t46;
    let t59 = z3 ^ (t42 & y11) ^ z7;
    let t62 = z7 ^ (t41 & y10) ^ t58;
    let t63 = (t44 & y12) ^ z10 ^ t58;
    let t64 = z4 ^ t59;
    let t65 = (t29 & y2) ^ t57 ^ t62;
    let t66 = (t37 & y6) ^ t63;
    let s3 = t53 ^ t66;
    [
        !(t48 ^ t46 ^ t57), !(z12 ^ t48 ^ t62), z10 ^ (t33 & y4) ^ t65, z2 ^ z5 ^ t66,
        s3, !(z16 ^ (t41 & y8) ^ t64 ^ t65), !(t64 ^ s3), t59 ^ t63,
    ]
}

#[inline(never)]
fn substitute(bytes: &mut [Byte]) {
    for byte in bytes {
        *byte = sbox(*byte);
    }
}

/// ShiftRows, MixColumns, AddRoundKey and the next round's SubBytes, for the first `columns` columns.
#[inline(never)]
fn round(state: &State, key: &State, next: &mut State, columns: usize) {
    for (c, (next, key)) in next[..columns].iter_mut().zip(key).enumerate() {
        let shifted: [&Byte; 4] = from_fn(|r| &state[(c + r) % 4][r]);
        // Row r becomes 2 * pair(r) + row (r + 1) + pair(r + 2). Going bit by bit fits sixteen registers.
        let pairs = |i: usize| -> [u64x2; 4] { from_fn(|r| shifted[r][i] ^ shifted[(r + 1) % 4][i]) };
        let top = pairs(7);
        let mut below = [u64x2::ZERO; 4];
        for i in 0..8 {
            let here = pairs(i);
            for r in 0..4 {
                let doubled = if (0x1b >> i) & 1 == 1 { below[r] ^ top[r] } else { below[r] };
                next[r][i] = doubled ^ shifted[(r + 1) % 4][i] ^ here[(r + 2) % 4] ^ key[r][i];
            }
            below = here;
        }
    }
    substitute(next[..columns].as_flattened_mut());
}

/// Up to 128 expanded keys, wiped on drop.
#[derive(Clone)]
pub(crate) struct Keys(Vec<State>);

impl Keys {
    pub(crate) fn new(keys: &[Gf128]) -> Self {
        let mut rounds = Vec::with_capacity(11);
        rounds.push(slice(keys));
        for constant in super::ROUND_CONSTANTS {
            let mut key = rounds[rounds.len() - 1];
            let mut carry: Column = from_fn(|r| key[3][(r + 1) % 4]);
            substitute(&mut carry);
            carry[0] = xor(carry[0], broadcast(constant));
            for column in &mut key {
                carry = from_fn(|r| xor(carry[r], column[r]));
                *column = carry;
            }
            rounds.push(key);
        }
        Self(rounds)
    }

    /// The last round key of the first lane.
    pub(crate) fn last(&self) -> Gf128 {
        let bits = self.0[10].as_flattened().as_flattened().iter().rev();
        Gf128(bits.fold(0, |key, word| key << 1 | u128::from(word.to_array()[0] & 1)))
    }

    /// Finishes an encryption from the state after the second SubBytes, and returns the blocks.
    fn finish<'a>(&self, second: &State, [even, odd]: &'a mut [State; 2]) -> &'a [u64x2; LANES] {
        for r in [2, 4, 6, 8] {
            round(if r == 2 { second } else { odd }, &self.0[r], even, 4);
            round(even, &self.0[r + 1], odd, 4);
        }
        for (c, (column, key)) in even.iter_mut().zip(&self.0[10]).enumerate() {
            for r in 0..4 {
                column[r] = xor(odd[(c + r) % 4][r], key[r]);
            }
        }
        let blocks = cast_mut(even);
        transpose_square(blocks);
        blocks
    }

    /// Encrypts block i under key i.
    pub(crate) fn encrypt(&self, blocks: &mut [Gf128]) {
        let mut first = slice(blocks);
        let mut second = BLANK;
        for (byte, &key) in first.as_flattened_mut().iter_mut().zip(self.0[0].as_flattened()) {
            *byte = xor(*byte, key);
        }
        substitute(first.as_flattened_mut());
        round(&first, &self.0[1], &mut second, 4);
        blocks.copy_from_slice(&cast_slice(self.finish(&second, &mut [BLANK; 2]))[..blocks.len()]);
    }

    /// Shows `visit` the encryptions of `start + i` under every key, for each i below `len`.
    fn keystreams(&self, start: u128, len: usize, mut visit: impl FnMut(usize, &[u64x2; LANES])) {
        let mut first = BLANK;
        let mut second = BLANK;
        let mut scratch = [BLANK; 2];
        for i in 0..len {
            let counter = (start + i as u128).to_le_bytes();
            // While only the counter's first byte changes, so does only one column of the second round.
            let (bytes, columns) = if i == 0 || counter[0] == 0 { (16, 4) } else { (1, 1) };
            let changed = &mut first.as_flattened_mut()[..bytes];
            for ((byte, &key), plain) in changed.iter_mut().zip(self.0[0].as_flattened()).zip(counter) {
                *byte = xor(key, broadcast(plain));
            }
            substitute(changed);
            round(&first, &self.0[1], &mut second, columns);
            visit(i, self.finish(&second, &mut scratch));
        }
    }
}

impl Drop for Keys {
    fn drop(&mut self) {
        cast_slice_mut::<_, Gf128>(&mut self.0).zeroize();
    }
}

/// The twin of [`super::portable::running_sums`], for `seeds` keys in groups of 128.
pub(crate) fn running_sums(groups: &[Keys], seeds: usize, first: u128, width: usize, rows: &mut [Run]) {
    let mut sums = Zeroizing::new(vec![Gf128::ZERO; width]);
    for (group, keys) in groups.iter().enumerate() {
        keys.keystreams(first, width, |i, blocks| {
            let mut sum: u64x2 = cast(sums[i]);
            for (x, &block) in (group * LANES..seeds).zip(blocks) {
                sum ^= block;
                let cell = &mut rows[x.trailing_ones() as usize].0[i];
                *cell = cast(sum ^ cast::<_, u64x2>(*cell));
            }
            sums[i] = cast(sum);
        });
    }
}
