//! Inner products with public weights, by additions alone.

use bytemuck::cast;
use wide::u64x2;

use crate::{Gf128, Secret, lift};

/// The bits of a weight that choose a bucket.
const WINDOW: usize = 6;
/// Columns that are summed together. Their number must be a multiple of this.
const FEW: usize = 8;

/// Each column's inner product with `weights`, which **must be public**, since they index memory. Without a
/// carry-less instruction it is the faster way, from a few hundred rows on. Panics if the lengths differ.
pub fn dots_with_public<const N: usize>(rows: &[[Gf128; N]], weights: &[Gf128]) -> [Gf128; N] {
    assert_eq!(rows.len(), weights.len());
    const { assert!(N.is_multiple_of(FEW)) };
    let mut members: Vec<Vec<&[Gf128; N]>> = vec![Vec::new(); 1 << WINDOW];
    let mut buckets = Secret::new(vec![[u64x2::ZERO; N]; 1 << WINDOW]);
    // For each column and each bit, the sum of the elements whose weights have that bit.
    let mut by_bit = Secret::new(vec![[Gf128::ZERO; 128]; N]);
    for first in (0..128).step_by(WINDOW) {
        members.iter_mut().for_each(Vec::clear);
        for (row, weight) in rows.iter().zip(weights) {
            let bytes = bytemuck::bytes_of(weight);
            let pair = [bytes[first / 8], bytes.get(first / 8 + 1).copied().unwrap_or(0)];
            members[usize::from(u16::from_le_bytes(pair) >> (first % 8)) % (1 << WINDOW)].push(row);
        }
        // A few columns of one bucket at a time, so that their sums stay in registers.
        for (bucket, members) in buckets.iter_mut().zip(&members) {
            for (part, bucket) in bucket.as_chunks_mut::<FEW>().0.iter_mut().enumerate() {
                let mut sums = [u64x2::ZERO; FEW];
                for row in members {
                    for (sum, element) in sums.iter_mut().zip(&row.as_chunks::<FEW>().0[part]) {
                        *sum ^= cast::<_, u64x2>(*element);
                    }
                }
                *bucket = sums;
            }
        }
        // The upper half of the buckets has the top bit. Added to the lower half, it leaves one bit fewer.
        for bit in (0..WINDOW.min(128 - first)).rev() {
            let (without, with) = buckets[..2 << bit].split_at_mut(1 << bit);
            for (column, by_bit) in by_bit.iter_mut().enumerate() {
                let mut sum = u64x2::ZERO;
                for (without, with) in without.iter_mut().zip(&*with) {
                    without[column] ^= with[column];
                    sum ^= with[column];
                }
                by_bit[first + bit] = cast(sum);
            }
        }
    }
    std::array::from_fn(|column| lift(&by_bit[column]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Prg, dot};

    #[test]
    fn each_column_gives_its_inner_product() {
        let mut prg = Prg::new(Gf128(1));
        for len in [0, 1, 200] {
            let weights = prg.blocks(len);
            let elements = prg.blocks(16 * len);
            let rows = elements.as_chunks::<16>().0;
            let column = |at: usize| Vec::from_iter(rows.iter().map(|row| row[at]));
            assert_eq!(
                dots_with_public(rows, &weights),
                std::array::from_fn(|at| dot(&column(at), &weights))
            );
        }
    }
}
