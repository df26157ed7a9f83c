//! The arithmetic of one gate in each lane. A condition is a mask: a lane of all ones or all zeros.

use blindnotary_crypto::{Gf128, Lanes};

/// A gate's table, as pairs of halves. Of a half that stands for a bit, only the lowest bit counts.
#[derive(Clone, Copy)]
pub(super) struct Table<L> {
    /// Bits 0 to 63 of the rows for A and for B.
    pub(super) words: L,
    /// Bit 64 of each of those.
    pub(super) tops: L,
    /// The row for their sum.
    pub(super) third: L,
    /// The two bits that mask the control bits.
    pub(super) masks: L,
}

/// The lowest bit of each half, as two masks.
#[inline(always)]
fn bits<L: Lanes>(pair: L) -> [L; 2] {
    let odd = pair.odd_halves();
    [odd.lows(odd), odd.highs(odd)]
}

/// Gate n hashes A, B and their sum under the tweaks from 3n on. A garbler then hashes their other labels.
#[inline(always)]
pub(super) fn tweaks<L: Lanes, const N: usize>(first: usize) -> [L; N] {
    let base = L::splat(Gf128((3 * first as u64).into()));
    let base = base.add_halves(L::load(&[Gf128(0), Gf128(3), Gf128(6), Gf128(9)]));
    let mut tweaks = [base; N];
    for (i, tweak) in (0..).zip(&mut tweaks) {
        *tweak = base.add_halves(L::splat(Gf128(i % 3)));
    }
    tweaks
}

/// The two linear functions of the input labels that the control bits choose from.
#[inline(always)]
fn functions<L: Lanes>(a: L, b: L) -> [L; 2] {
    // (A0 ^ B1, A1 ^ B0)
    let crossed = a ^ b.highs(b).lows(b);
    let low = crossed.lows(crossed);
    let high = crossed.highs(crossed);
    [(a ^ high).lows(low), low.highs(high ^ b)]
}

#[inline(always)]
fn controlled<L: Lanes>([first, second]: [L; 2], control: [L; 2]) -> L {
    first & control[0] ^ second & control[1]
}

/// `(B0, 0)` and `(0, A1)`, which count when A has colour 0, and when B has.
#[inline(always)]
fn coloured<L: Lanes>(a: L, b: L) -> [L; 2] {
    let zero = L::splat(Gf128::ZERO);
    [b.lows(zero), zero.highs(a)]
}

/// Takes the inputs' labels for 0. Gives those of colour 0 and their sum, and then the other label of each.
#[inline(always)]
pub(super) fn every_label<L: Lanes>([a, b]: [L; 2], offset: L) -> [L; 6] {
    let a = a ^ offset & bits(a)[0];
    let b = b ^ offset & bits(b)[0];
    [a, b, a ^ b, a ^ offset, b ^ offset, a ^ b ^ offset]
}

/// Takes the inputs' labels for 0, the hashes of [`every_label`] and two random bits. Returns the output's
/// label for 0 and the table.
#[inline(always)]
pub(super) fn garble<L: Lanes>(inputs: [L; 2], hashes: [L; 6], offset: L, control: L) -> (L, Table<L>) {
    let all = L::splat(Gf128(u128::MAX));
    let drawn = bits(control);
    // x and y are the colours of the labels for 1.
    let [not_x, _] = bits(inputs[0]);
    let [not_y, _] = bits(inputs[1]);
    let x = not_x ^ all;
    let y = not_y ^ all;
    let [a, b, ..] = every_label(inputs, offset);
    let [ha, hb, hs, other_ha, other_hb, other_hs] = hashes;

    // What the hashes and rows must add up to, besides the label for 0, when the colours are 00. Then what that
    // differs by when they are 10, whose control bits differ by (y, x + y), and 11, whose differ by (x, y).
    let zero = L::splat(Gf128::ZERO);
    let own = functions(a, b);
    let [on_a, on_b] = coloured(a, b);
    let neither = controlled(own, drawn) ^ on_a ^ on_b ^ offset & not_x & not_y;
    let for_both =
        controlled(own, [x, y]) ^ controlled(functions(offset, offset), [drawn[0] ^ x, drawn[1] ^ y]);
    let both = for_both ^ on_a ^ on_b ^ offset & (not_x ^ y);
    // Only the high half of this is used.
    let for_one =
        controlled(own, [y, x ^ y]) ^ controlled(functions(offset, zero), [drawn[0] ^ y, drawn[1] ^ x ^ y]);
    let one = for_one ^ offset & y;

    let pad_a = ha ^ other_ha;
    let pad_b = hb ^ other_hb;
    let low = ha ^ hs;
    let high = hb ^ hs;
    let table = Table {
        words: both ^ pad_a.lows(pad_b),
        tops: x.lows(y) ^ pad_a.highs(pad_b),
        third: one.highs(x ^ y) ^ hs ^ other_hs,
        masks: control ^ low.highs(high),
    };
    (low.lows(high) ^ neither, table)
}

/// Takes the inputs' labels and the hashes of those and their sum, and returns the output's.
#[inline(always)]
pub(super) fn evaluate<L: Lanes>([a, b]: [L; 2], [ha, hb, hs]: [L; 3], table: Table<L>) -> L {
    let all = L::splat(Gf128(u128::MAX));
    let [i, _] = bits(a);
    let [j, _] = bits(b);
    let sum = hs ^ table.third & (i ^ j);
    let colours = i.lows(j);
    let low = ha ^ sum;
    let high = hb ^ sum;
    let [on_a, on_b] = coloured(a, b);
    let control = bits(low.highs(high) ^ table.tops & colours ^ table.masks);
    low.lows(high)
        ^ table.words & colours
        ^ on_a & (i ^ all)
        ^ on_b & (j ^ all)
        ^ controlled(functions(a, b), control)
}
