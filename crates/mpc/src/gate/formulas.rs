//! The arithmetic of one gate in each lane. A condition is a mask: a lane of all ones or all zeros.

use blindnotary_crypto::{Gf128, Lanes, Tccr};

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

/// Gate n hashes A, B and their sum under the tweaks from 3n on.
#[inline(always)]
fn tweaks<L: Lanes>(first: usize) -> [L; 3] {
    let base = L::splat(Gf128((3 * first as u64).into()));
    let base = base.add_halves(L::load(&[Gf128(0), Gf128(3), Gf128(6), Gf128(9)]));
    [base, base.add_halves(L::splat(Gf128(1))), base.add_halves(L::splat(Gf128(2)))]
}

/// The linear function of the input labels that the control bits choose, without the colours' part.
#[inline(always)]
fn controlled<L: Lanes>(a: L, b: L, control: [L; 2]) -> L {
    // (A0 ^ B1, A1 ^ B0)
    let crossed = a ^ b.highs(b).lows(b);
    let (low, high) = (crossed.lows(crossed), crossed.highs(crossed));
    (a ^ high).lows(low) & control[0] ^ low.highs(high ^ b) & control[1]
}

/// `(B0, 0)` and `(0, A1)`, which count when A has colour 0, and when B has.
#[inline(always)]
fn coloured<L: Lanes>(a: L, b: L) -> [L; 2] {
    let zero = L::splat(Gf128::ZERO);
    [b.lows(zero), zero.highs(a)]
}

/// Takes the inputs' labels for 0 and two random bits, and returns the output's label for 0 and the table.
#[inline(always)]
pub(super) fn garble<L: Lanes>(
    hash: &Tccr,
    first: usize,
    [a, b]: [L; 2],
    offset: L,
    control: L,
) -> (L, Table<L>) {
    let (all, [r0, r1]) = (L::splat(Gf128(u128::MAX)), bits(control));
    // From here on a and b are the labels of colour 0, and x and y the colours of the labels for 1.
    let ([not_x, _], [not_y, _]) = (bits(a), bits(b));
    let (x, y, a, b) = (not_x ^ all, not_y ^ all, a ^ offset & not_x, b ^ offset & not_y);
    let (other_a, other_b, [ta, tb, ts]) = (a ^ offset, b ^ offset, tweaks(first));
    let [ha, hb, hs, other_ha, other_hb, other_hs] =
        L::hash(hash, [a, b, a ^ b, other_a, other_b, other_a ^ b], [ta, tb, ts, ta, tb, ts]);

    // What the hashes and rows must add up to, besides the label for 0, when the colours are 00, 10 and 11.
    let ([on_a, on_b], [_, other_on_b]) = (coloured(a, b), coloured(other_a, b));
    let neither = controlled(a, b, [r0, r1]) ^ on_a ^ on_b ^ offset & not_x & not_y;
    let one = controlled(other_a, b, [r0 ^ y, r1 ^ x ^ y]) ^ other_on_b ^ offset & x & not_y;
    let both = controlled(other_a, other_b, [r0 ^ x, r1 ^ y]) ^ offset & x & y;

    let (pad_a, pad_b, low, high) = (ha ^ other_ha, hb ^ other_hb, ha ^ hs, hb ^ hs);
    let table = Table {
        words: both ^ neither ^ pad_a.lows(pad_b),
        tops: x.lows(y) ^ pad_a.highs(pad_b),
        third: (one ^ neither).highs(x ^ y) ^ hs ^ other_hs,
        masks: control ^ low.highs(high),
    };
    (low.lows(high) ^ neither, table)
}

/// Takes the inputs' labels, and returns the output's.
#[inline(always)]
pub(super) fn evaluate<L: Lanes>(hash: &Tccr, first: usize, [a, b]: [L; 2], table: Table<L>) -> L {
    let (all, [i, _], [j, _]) = (L::splat(Gf128(u128::MAX)), bits(a), bits(b));
    let [ha, hb, hs] = L::hash(hash, [a, b, a ^ b], tweaks(first));
    let (sum, colours) = (hs ^ table.third & (i ^ j), i.lows(j));
    let (low, high, [on_a, on_b]) = (ha ^ sum, hb ^ sum, coloured(a, b));
    let control = bits(low.highs(high) ^ table.tops & colours ^ table.masks);
    low.lows(high) ^ table.words & colours ^ on_a & (i ^ all) ^ on_b & (j ^ all) ^ controlled(a, b, control)
}
