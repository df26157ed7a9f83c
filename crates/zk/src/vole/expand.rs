//! From seeds to rows.
//!
//! Let r(x) be the keystream of leaf x. The holder of a tree computes u, the sum of all r(x), and for each j
//! the row v(j), the sum over the x with bit j set. Its peer has r(x) at position `x ^ puncture`, so the same sums
//! give it `v(j) ^ u * (bit j of puncture)`, in which the missing keystream has no part. Corrections then turn
//! every tree's u into the first one's.

use std::collections::BTreeMap;

use blindnotary_crypto::{Gf128, Keystreams, MAX_RUNS, RUN, RUN_STRIDE, Run, Secret, widened, xor_into};
use bytemuck::{cast_slice, cast_slice_mut};
use zeroize::Zeroizing;

use super::{MASK_BLOCKS, Rows, Shape};

/// One tree's keystreams.
pub(super) struct Streams {
    pub(super) keystreams: Keystreams,
    pub(super) salt: u64,
    /// Sums of whole tiles that were computed early, by their first counters.
    pub(super) ahead: BTreeMap<u128, Secret<Run>>,
}

impl Streams {
    fn counter(&self, stream: u64, block: usize) -> u128 {
        u128::from(self.salt ^ stream) << 64 | block as u128
    }

    /// Room for one tile's sums.
    fn room(&self) -> Secret<Run> {
        Secret::new(vec![Run::default(); self.keystreams.bits() + 1])
    }
}

/// Every tree's keystreams.
pub(super) struct Seeds {
    pub(super) shape: Shape,
    pub(super) streams: Vec<Streams>,
}

/// What the holder of a forest gets from it.
pub struct Expansion {
    /// The random bits, 128 to a block, followed by [`MASK_BLOCKS`] blocks that only the check may use.
    pub bits: Zeroizing<Vec<Gf128>>,
    /// The bits' MACs.
    pub rows: Rows,
    /// The message from which the other party gets its keys.
    pub corrections: Vec<u8>,
}

impl Seeds {
    /// Builds the rows a few tiles at a time. `correct(tree, start, total)` sees the sum of all of a tree's
    /// keystreams in a tile, and replaces it with what to add to the rows where `delta` has a one.
    fn rows(
        &self,
        stream: u64,
        width: usize,
        delta: Gf128,
        mut correct: impl FnMut(usize, usize, &mut [Gf128]),
    ) -> Rows {
        let (pass, stride) = if self.shape.spaced { (MAX_RUNS * RUN, RUN_STRIDE) } else { (RUN, RUN) };
        let mut matrix = vec![Gf128::ZERO; 128 * width];
        let deepest = self.streams[0].keystreams.bits();
        let mut scratch = Secret::new(vec![Run::default(); (deepest + 1) * pass.min(width).div_ceil(RUN)]);
        for (start, tiles) in (0..).step_by(pass).zip(matrix.chunks_mut(128 * pass)) {
            let blocks = tiles.len() / 128;
            let mut offset = 0;
            for (t, tree) in self.streams.iter().enumerate() {
                let depth = tree.keystreams.bits();
                let sums = &mut scratch[..(depth + 1) * blocks.div_ceil(RUN)];
                let first = tree.counter(stream, start / RUN * stride);
                match tree.ahead.get(&first) {
                    Some(early) => sums.copy_from_slice(early),
                    None => tree.keystreams.sums(first, blocks, sums),
                }
                for (i, (tile, sums)) in
                    tiles.chunks_mut(128 * RUN).zip(sums.chunks_mut(depth + 1)).enumerate()
                {
                    let len = tile.len() / 128;
                    correct(t, start + i * RUN, &mut sums[depth].0[..len]);
                    place(sums, delta.0 >> offset, &mut tile[offset * len..][..depth * len]);
                }
                offset += depth;
            }
        }
        Rows::new(matrix)
    }

    /// Each tree's sums for the tile of `stream` at `start`, end to end.
    pub(super) fn sums(&self, stream: u64, start: usize) -> Secret<u8> {
        assert!(!self.shape.spaced);
        let mut bytes = Secret::new(Vec::with_capacity(self.shape.sums_len()));
        for tree in &self.streams {
            let mut sums = tree.room();
            tree.keystreams.sums(tree.counter(stream, start), RUN, &mut sums);
            sums.iter().for_each(|sum| bytes.extend_from_slice(cast_slice(&sum.0)));
        }
        bytes
    }

    pub(super) fn keep_sums(&mut self, stream: u64, start: usize, bytes: &[u8]) {
        assert_eq!(bytes.len(), self.shape.sums_len());
        let mut runs = bytes.chunks(size_of::<Run>());
        for tree in &mut self.streams {
            let mut sums = tree.room();
            for (sum, run) in sums.iter_mut().zip(&mut runs) {
                cast_slice_mut(&mut sum.0).copy_from_slice(run);
            }
            tree.ahead.insert(tree.counter(stream, start), sums);
        }
    }

    pub(super) fn macs(&self, stream: u64, blocks: usize) -> Expansion {
        let width = blocks + MASK_BLOCKS;
        let mut bits = Zeroizing::new(Vec::with_capacity(width));
        let mut corrections = vec![0; self.shape.corrections_len(blocks)];
        let rows = self.rows(stream, width, Gf128::ZERO, |t, start, total| match t.checked_sub(1) {
            None => bits.extend_from_slice(total),
            Some(t) => {
                xor_into(total, &bits[start..][..total.len()]);
                corrections[16 * (t * width + start)..][..size_of_val(total)]
                    .copy_from_slice(cast_slice(total));
            }
        });
        Expansion { bits, rows, corrections }
    }

    pub(super) fn keys(&self, stream: u64, blocks: usize, delta: Gf128, corrections: &[u8]) -> Rows {
        let width = blocks + MASK_BLOCKS;
        self.rows(stream, width, delta, |t, start, total| match t.checked_sub(1) {
            None => total.fill(Gf128::ZERO),
            Some(t) => {
                let correction = &corrections[16 * (t * width + start)..][..size_of_val(total)];
                cast_slice_mut(total).copy_from_slice(correction);
            }
        })
    }
}

/// Copies all but the last of `sums` to `rows`, adding that last to those whose bit of `puncture` is set.
fn place(sums: &[Run], puncture: u128, rows: &mut [Gf128]) {
    let (correction, sums) = sums.split_last().expect("there is a row for the total");
    let len = 2 * rows.len() / sums.len();
    widened(
        #[inline(always)]
        || {
            for (j, (row, sum)) in cast_slice_mut::<_, u64>(rows).chunks_exact_mut(len).zip(sums).enumerate()
            {
                // Opaque, so that the optimiser can't skip the addition when the secret bit is zero.
                let mask = std::hint::black_box(((puncture >> j) as u64 & 1).wrapping_neg());
                let terms = cast_slice::<_, u64>(&sum.0).iter().zip(cast_slice::<_, u64>(&correction.0));
                for (word, (sum, correction)) in row.iter_mut().zip(terms) {
                    *word = sum ^ correction & mask;
                }
            }
        },
    );
}
