//! Transposition of one 128 by 128 square in each lane: by bytes on the widest registers, and otherwise by
//! Eklundh's method.

use std::arch::x86_64::*;

use super::vector::Vector;
use crate::Gf128;

/// Exchanges the off-diagonal quarters of the squares of side `2 * side` that two rows `side` apart cross.
#[inline(always)]
unsafe fn exchange<V: Vector>(upper: V, lower: V, side: usize) -> (V, V) {
    if side == 64 {
        return (upper.lows(lower), upper.highs(lower));
    }
    let mask = V::splat(Gf128(u128::MAX / ((1 << side) + 1)));
    let difference = upper.shift_right(side).xor(lower).and(mask);
    (upper.xor(difference.shift_left(side)), lower.xor(difference))
}

/// One step on `N` rows held in registers, which lie `SPACING` apart in the square.
#[inline(always)]
unsafe fn step<V: Vector, const N: usize, const SPACING: usize, const GAP: usize>(rows: &mut [V; N]) {
    for pair in 0..N / 2 {
        let i = pair / GAP * 2 * GAP + pair % GAP;
        (rows[i], rows[i + GAP]) = exchange(rows[i], rows[i + GAP], GAP * SPACING);
    }
}

#[inline(always)]
unsafe fn squares<V: Vector>(rows: &[Gf128], block: usize, columns: &mut [Gf128]) {
    let width = rows.len() / 128;
    let columns = &mut columns[128 * block..][..128 * V::LANES];
    let mut halfway = [[V::zeroed(); 16]; 8];
    for group in 0..16 {
        let mut near = [V::zeroed(); 8];
        for (i, row) in near.iter_mut().enumerate() {
            *row = V::load(&rows[(8 * group + i) * width + block..]);
        }
        step::<V, 8, 1, 1>(&mut near);
        step::<V, 8, 1, 2>(&mut near);
        step::<V, 8, 1, 4>(&mut near);
        for (far, row) in halfway.iter_mut().zip(near) {
            far[group] = row;
        }
    }
    for (i, far) in halfway.iter_mut().enumerate() {
        step::<V, 16, 8, 1>(far);
        step::<V, 16, 8, 2>(far);
        step::<V, 16, 8, 4>(far);
        step::<V, 16, 8, 8>(far);
        for (group, row) in far.iter().enumerate() {
            for lane in 0..V::LANES {
                columns[128 * lane + 8 * group + i] = row.lane(lane);
            }
        }
    }
}

/// Interleaves the bytes of registers `GAP` apart. With every gap from the widest down, that swaps the number of
/// a byte's register with the top bits of its place in the lane, and moves the place's other bits up.
#[inline(always)]
unsafe fn riffle<const N: usize, const GAP: usize>(rows: &mut [__m512i; N]) {
    macro_rules! unrolled {
        ($($pair:literal)*) => {$(
            if $pair < N / 2 {
                let i = $pair / GAP * 2 * GAP + $pair % GAP;
                let (a, b) = (rows[i], rows[i + GAP]);
                (rows[i], rows[i + GAP]) = (_mm512_unpacklo_epi8(a, b), _mm512_unpackhi_epi8(a, b));
            }
        )*};
    }
    unrolled!(0 1 2 3 4 5 6 7);
}

/// Gathers squares of 8 by 8 bits into words, transposes each by one instruction, and scatters their bytes.
#[inline(always)]
unsafe fn squares_by_bytes(rows: &[Gf128], block: usize, columns: &mut [Gf128]) {
    let width = rows.len() / 128;
    let columns = &mut columns[128 * block..][..512];
    let identity = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
    // Byte i of a lane of `halfway[h][group]` has rows `8 * group..` of column `16 * h + i`.
    let mut halfway = [[_mm512_setzero_si512(); 16]; 8];
    for (group, mut rows) in rows[..128 * width].chunks_exact(8 * width).enumerate().take(16) {
        let mut near = [_mm512_setzero_si512(); 8];
        // The instruction takes a matrix's rows from the top byte down.
        for row in near.iter_mut().rev() {
            *row = Vector::load(&rows[block..]);
            rows = &rows[width..];
        }
        riffle::<8, 4>(&mut near);
        riffle::<8, 2>(&mut near);
        riffle::<8, 1>(&mut near);
        for (far, words) in halfway.iter_mut().zip(near) {
            far[group] = _mm512_gf2p8affine_epi64_epi8::<0>(identity, words);
        }
    }
    for (h, far) in halfway.iter().enumerate() {
        let mut far = *far;
        riffle::<16, 8>(&mut far);
        riffle::<16, 4>(&mut far);
        riffle::<16, 2>(&mut far);
        riffle::<16, 1>(&mut far);
        for (i, &[a, b, c, d]) in far.as_chunks().0.iter().enumerate() {
            let front = [_mm512_shuffle_i64x2::<0x44>(a, b), _mm512_shuffle_i64x2::<0x44>(c, d)];
            let back = [_mm512_shuffle_i64x2::<0xee>(a, b), _mm512_shuffle_i64x2::<0xee>(c, d)];
            for (pair, [ab, cd]) in [front, back].into_iter().enumerate() {
                let columns = &mut columns[256 * pair + 16 * h + 4 * i..];
                _mm512_shuffle_i64x2::<0x88>(ab, cd).store(columns);
                _mm512_shuffle_i64x2::<0xdd>(ab, cd).store(&mut columns[128..]);
            }
        }
    }
}

#[inline(always)]
pub(super) unsafe fn transpose<V: Vector>(rows: &[Gf128], columns: &mut [Gf128]) {
    let width = rows.len() / 128;
    let whole = width - width % V::LANES;
    for block in (0..whole).step_by(V::LANES) {
        if V::LANES == 4 {
            squares_by_bytes(rows, block, columns);
        } else {
            squares::<V>(rows, block, columns);
        }
    }
    for block in whole..width {
        squares::<__m128i>(rows, block, columns);
    }
}
