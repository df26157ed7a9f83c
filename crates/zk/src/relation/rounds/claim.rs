//! Linear claims about all blocks' states, and how one passes backwards through an AES round.
//!
//! Conjugate `m` of a byte `x` is `x^(2^m)`. Conjugates are linear in the byte's bits, the bits are linear
//! in the conjugates, and conjugate `m` of `x`'s inverse is the product of `x`'s seven others.

use std::array::from_fn;
use std::sync::LazyLock;

use blindnotary_crypto::{Gf128, dot, gf8, scale};

use crate::parallel;
use crate::relation::algebra::{Ring, powers, shared_sum, sum};
use crate::relation::cipher::{State, linear_part};

/// How many variables index the 16 bytes of a state.
pub const PLACE_VARIABLES: usize = 4;

/// A field element for each conjugate (outer index) of each byte of a state (inner index).
pub type Columns = [[Gf128; 16]; 8];

/// A field element for each bit (inner index) of each byte of a state (outer index).
pub type BitWeights = [[Gf128; 8]; 16];

/// `CONJUGATES[m][t]` is conjugate `m` of the byte that has only bit `t`.
pub static CONJUGATES: LazyLock<[[Gf128; 8]; 8]> = LazyLock::new(|| conjugates(from_fn(|bit| 1 << bit)));

/// Bit `t` of a byte is the sum over `m` of `DUAL[m][t]` times its conjugate `m`.
static DUAL: LazyLock<[[Gf128; 8]; 8]> = LazyLock::new(|| {
    let trace = |x: u8| (0..8).fold(0, |trace, m| trace ^ conjugate(x, m));
    let mut dual = [0; 8];
    for candidate in 1..=u8::MAX {
        let traces = (0..8).fold(0u8, |traces, bit| traces | trace(gf8::mul(candidate, 1 << bit)) << bit);
        if traces.is_power_of_two() {
            dual[traces.ilog2() as usize] = candidate;
        }
    }
    conjugates(dual)
});

fn conjugate(x: u8, m: usize) -> u8 {
    (0..m).fold(x, |x, _| gf8::mul(x, x))
}

fn conjugates(bytes: [u8; 8]) -> [[Gf128; 8]; 8] {
    from_fn(|m| bytes.map(|byte| gf8::embed(conjugate(byte, m))))
}

/// The sum over `m` of `weights[m]` times the product of the `conjugates` other than `m`.
#[inline(never)]
pub fn blend<R: Ring>(weights: &[R], conjugates: &[R]) -> R {
    let mut total = weights[0];
    let mut product = conjugates[0];
    for (&weight, &conjugate) in weights.iter().zip(conjugates).skip(1) {
        total = (total * conjugate) ^ (product * weight);
        product = product * conjugate;
    }
    total
}

/// The first `len` values of eq(`point`, ·). The first coordinate goes with an index's lowest bit.
pub fn equality_table(point: &[Gf128], len: usize) -> Vec<Gf128> {
    let Some((&lowest, rest)) = point.split_first() else {
        return vec![Gf128::ONE; len];
    };
    if len > 2 * parallel::GRAIN && parallel::threads() > 1 {
        return scaled_equality_table(Gf128::ONE, point, len);
    }
    let pairs = equality_table(rest, len.div_ceil(2));
    let mut odd = vec![Gf128::ZERO; pairs.len()];
    scale(&pairs, lowest, &mut odd);
    let mut table: Vec<_> = pairs.into_iter().zip(odd).flat_map(|(pair, odd)| [pair ^ odd, odd]).collect();
    table.truncate(len);
    table
}

/// Splits eq(`point`, ·) of `len` values into a table for the lowest variables, and one for the others.
fn factor_tables(point: &[Gf128], len: usize) -> [Vec<Gf128>; 2] {
    let (low, high) = point.split_at((len.max(1).ilog2() as usize).div_ceil(2).min(point.len()));
    [equality_table(low, 1 << low.len()), equality_table(high, len.div_ceil(1 << low.len()))]
}

/// [`equality_table`] times `factor`, for about as many products.
pub fn scaled_equality_table(factor: Gf128, point: &[Gf128], len: usize) -> Vec<Gf128> {
    let [within, beyond] = factor_tables(point, len);
    let mut table = vec![Gf128::ZERO; len];
    let mut rows = Vec::from_iter(table.chunks_mut(within.len()).zip(beyond));
    parallel::chunks_mut(&mut rows, within.len(), |_, rows| {
        rows.iter_mut().for_each(|(row, weight)| scale(&within[..row.len()], *weight * factor, row));
    });
    table
}

/// The multilinear extension of `values` at `point`, without a table as long as they are.
pub fn extension(values: &[Gf128], point: &[Gf128]) -> Gf128 {
    let [within, beyond] = factor_tables(point, values.len());
    let rows = Vec::from_iter(values.chunks(within.len()).zip(beyond));
    shared_sum(&rows, within.len(), |&(row, weight)| dot(row, &within[..row.len()]) * weight)
}

/// A linear form on one state per block: block `b` counts eq(`point`, `b`) times, and within it bit `t` of
/// byte `j` counts `weights[j][t]` times.
#[derive(Clone)]
pub struct Claim {
    pub point: Vec<Gf128>,
    pub weights: BitWeights,
}

impl Claim {
    /// Weighs byte `j`, as a field element, by `base^j`.
    pub fn about_output(point: Vec<Gf128>, base: Gf128) -> Self {
        Self { point, weights: powers(base).map(|power| gf8::BASIS.map(|bit| bit * power)) }
    }

    /// Weighs conjugate `m` of byte `j` by eq(`place`, `j`)·`mixer^m`.
    pub fn about_state(point: Vec<Gf128>, place: &[Gf128], mixer: Gf128) -> Self {
        let mixers = powers::<8>(mixer);
        Self::about_bits(
            point,
            place,
            from_fn(|bit| dot(&CONJUGATES.map(|conjugate| conjugate[bit]), &mixers)),
        )
    }

    /// Weighs bit `t` of byte `j` by eq(`place`, `j`)·`bits[t]`.
    pub fn about_bits(point: Vec<Gf128>, place: &[Gf128], bits: [Gf128; 8]) -> Self {
        let places = equality_table(place, 16);
        Self { point, weights: from_fn(|place| bits.map(|bit| bit * places[place])) }
    }

    /// The weighted sum of one public state's bits.
    pub fn weigh(&self, state: &State) -> Gf128 {
        let bytes = state.iter().zip(&self.weights).filter(|&(&byte, _)| byte != 0);
        sum(bytes.flat_map(|(byte, weights)| (0..8).map(move |bit| weights[bit].mask(byte >> bit & 1 == 1))))
    }

    /// The form's value on public states, one for each block.
    pub fn evaluate<'a>(&self, states: impl Iterator<Item = &'a State>) -> Gf128 {
        let mut tables = vec![[Gf128::ZERO; 256]; 16];
        for (table, weights) in tables.iter_mut().zip(&self.weights) {
            for byte in 1..256usize {
                table[byte] = table[byte & (byte - 1)] ^ weights[byte.trailing_zeros() as usize];
            }
        }
        let weigh =
            |state: &State| sum(tables.iter().zip(state).map(|(table, &byte)| table[usize::from(byte)]));
        let values: Vec<Gf128> = states.map(weigh).collect();
        extension(&values, &self.point)
    }

    /// If this claim is about what leaves a round: its weights, moved onto the inverses that the round's
    /// S-boxes compute.
    pub fn inverse_weights(&self, last_round: bool) -> BitWeights {
        let of_bit = |index: usize| self.weigh(&linear_part(last_round, &(1u128 << index).to_le_bytes()));
        from_fn(|place| from_fn(|bit| of_bit(8 * place + bit)))
    }
}

/// The same linear form, as weights on conjugates.
pub fn on_conjugates(weights: &BitWeights) -> Columns {
    DUAL.map(|dual| weights.map(|weights| dot(&weights, &dual)))
}
