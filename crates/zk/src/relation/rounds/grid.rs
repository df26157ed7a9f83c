//! The sumcheck's first two messages, computed in the AES field before any challenge enlarges the values.
//!
//! Four neighbouring blocks form a group. Within one, a byte is a bilinear function of the two lowest block
//! variables, and its inverse is a product of seven such: a grid of 8 by 8 coefficients in GF(2^8). The
//! inverse's other conjugates have the conjugate coefficients, so this one grid is enough.

use std::array::from_fn;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, dot, gf8, transpose_rows, vectorized};
use zeroize::Zeroizing;

use super::claim::{BitWeights, equality_table};
use crate::parallel;
use crate::relation::algebra::sum;
use crate::relation::cipher::State;
use crate::relation::scratch::Scratch;

/// How many block variables a group spans.
pub const GROUP_VARIABLES: usize = 2;
pub const GROUP: usize = 1 << GROUP_VARIABLES;

/// The fewest groups that one task handles. Its fixed cost is that of about 40.
const TASK_GROUPS: usize = 128;

/// Groups that are multiplied side by side.
const BATCH: usize = 4;

/// One AES field element for each byte of each group in a batch.
type Bytes = [u64; 2 * BATCH];

const LOW_BITS: u64 = 0x0101_0101_0101_0101;

/// The polynomial that is left once all block variables but the lowest two are summed out with the weights
/// eq(`point`, ·). Entry `[u][v]` goes with the first variable to the power `u` and the second to `v`.
pub fn polynomial(states: &[State], weights: &BitWeights, point: &[Gf128]) -> Zeroizing<[[Gf128; 8]; 8]> {
    let group_weights = equality_table(point, states.len().div_ceil(GROUP));
    let groups = parallel::share(group_weights.len(), 128).max(TASK_GROUPS);
    let tasks = states.chunks(GROUP * groups).zip(group_weights.chunks(groups));
    let tasks = tasks.map(|(states, group_weights)| Task { states, group_weights, weights });
    let parts = Zeroizing::new(parallel::map(tasks.collect(), vectorized));
    Zeroizing::new(from_fn(|u| from_fn(|v| sum(parts.iter().map(|part| part[8 * u + v])))))
}

struct Task<'a> {
    states: &'a [State],
    group_weights: &'a [Gf128],
    weights: &'a BitWeights,
}

// What follows is inlined so that the compiler vectorises it for each register width.

impl Vectorized for Task<'_> {
    type Output = [Gf128; 64];

    #[inline(always)]
    fn run<L: Lanes>(self) -> [Gf128; 64] {
        // Row i of `sums` adds up the grids of the groups whose weight has bit i. Each subset of a batch is
        // summed once, and looked up by bits of the weights, which are public.
        let mut sums = Scratch::<[Gf128; 64]>::zeroed(128);
        let mut subsets = Scratch::<[Gf128; 64]>::zeroed(1 << BATCH);
        for (states, weights) in self.states.chunks(GROUP * BATCH).zip(self.group_weights.chunks(BATCH)) {
            let grids = inverse_grids(states);
            for group in 0..BATCH {
                let (without, with) = subsets.split_at_mut(1 << group);
                for (entry, bytes) in with[0].iter_mut().zip(grids.as_flattened()) {
                    *entry = bytemuck::cast([bytes[2 * group], bytes[2 * group + 1]]);
                }
                let (single, larger) = with.split_at_mut(1);
                for (larger, smaller) in larger.iter_mut().zip(&without[1..]) {
                    *larger = *smaller;
                    add::<L>(larger, &single[0]);
                }
            }
            for (bit, sum) in sums.iter_mut().enumerate() {
                let subset =
                    weights.iter().rev().fold(0, |subset, weight| subset << 1 | usize::from(weight.bit(bit)));
                add::<L>(sum, &subsets[subset]);
            }
        }
        let mut bits = Scratch::<[Gf128; 128]>::zeroed(64);
        transpose_rows(sums.as_flattened(), bits.as_flattened_mut());
        from_fn(|entry| dot(&bits[entry], self.weights.as_flattened()))
    }
}

#[inline(always)]
fn add<L: Lanes>(sum: &mut [Gf128; 64], term: &[Gf128; 64]) {
    for (sum, term) in sum.chunks_exact_mut(L::WIDTH).zip(term.chunks_exact(L::WIDTH)) {
        (L::load(sum) ^ L::load(term)).store(sum);
    }
}

/// The grids of a batch of groups. Missing states count as zero.
#[inline(always)]
fn inverse_grids(states: &[State]) -> [[Bytes; 8]; 8] {
    // Entry 2v + u is the coefficient of the first variable to the power u and the second to v.
    let mut factor = [Bytes::default(); GROUP];
    for (index, state) in states.iter().enumerate() {
        let words: [u64; 2] = bytemuck::cast(*state);
        for (monomial, coefficient) in factor.iter_mut().enumerate() {
            if (index % GROUP) & !monomial == 0 {
                coefficient[index / GROUP * 2] ^= words[0];
                coefficient[index / GROUP * 2 + 1] ^= words[1];
            }
        }
    }

    let mut grid = [[Bytes::default(); 8]; 8];
    grid[0][0] = [LOW_BITS; 2 * BATCH];
    for side in 1..8 {
        let mut multiples = [[Bytes::default(); 8]; GROUP];
        for (coefficient, multiples) in factor.iter_mut().zip(&mut multiples) {
            *coefficient = square(coefficient);
            multiples[0] = *coefficient;
            for bit in 1..8 {
                multiples[bit] = double(&multiples[bit - 1]);
            }
        }
        // Downwards, so that each entry is read before a product is added to it.
        for u in (0..side).rev() {
            for v in (0..side).rev() {
                let masks = bit_masks(&std::mem::take(&mut grid[u][v]));
                for (monomial, multiples) in multiples.iter().enumerate() {
                    add_selected(&mut grid[u + monomial % 2][v + monomial / 2], &masks, multiples);
                }
            }
        }
    }
    grid
}

/// For each bit, a byte of ones wherever `bytes` has it.
#[inline(always)]
fn bit_masks(bytes: &Bytes) -> [Bytes; 8] {
    let mut masks = [Bytes::default(); 8];
    for (bit, mask) in masks.iter_mut().enumerate() {
        for (mask, word) in mask.iter_mut().zip(bytes) {
            let ones = word >> bit & LOW_BITS;
            *mask = (ones << 8).wrapping_sub(ones);
        }
    }
    masks
}

/// Applies the linear map that takes each bit to its entry of `images`, and adds the result to `sum`.
#[inline(always)]
fn add_selected(sum: &mut Bytes, masks: &[Bytes; 8], images: &[Bytes; 8]) {
    for (mask, image) in masks.iter().zip(images) {
        for word in 0..2 * BATCH {
            sum[word] ^= mask[word] & image[word];
        }
    }
}

#[inline(always)]
fn square(bytes: &Bytes) -> Bytes {
    const SQUARES: [Bytes; 8] = {
        let mut squares = [[0; 2 * BATCH]; 8];
        let mut bit = 0;
        while bit < 8 {
            squares[bit] = [gf8::mul(1 << bit, 1 << bit) as u64 * LOW_BITS; 2 * BATCH];
            bit += 1;
        }
        squares
    };
    let mut squares = Bytes::default();
    add_selected(&mut squares, &bit_masks(bytes), &SQUARES);
    squares
}

#[inline(always)]
fn double(bytes: &Bytes) -> Bytes {
    let mut doubled = *bytes;
    for word in &mut doubled {
        let carries = *word >> 7 & LOW_BITS;
        *word = (*word << 1 & !LOW_BITS) ^ ((carries << 8).wrapping_sub(carries) & (0x1b * LOW_BITS));
    }
    doubled
}
