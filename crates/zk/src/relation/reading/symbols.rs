//! What the table scan leaves to be proved about the text's symbols, for the class layer to take over.

use blindnotary_crypto::Gf128;

use super::Plan;
use super::machine::{END, SYMBOL_BITS};
use crate::relation::algebra::{Algebra, Bit, Ring, sum};
use crate::relation::rounds::scaled_equality_table;

/// A symbol's hidden bits: its byte's, and then whether it is picked.
pub const SYMBOL_COLUMNS: usize = SYMBOL_BITS - 1;

/// eq(`point`, `values`), times `factor`.
pub fn equality<V: Algebra>(factor: Gf128, point: &[Gf128], values: impl IntoIterator<Item = V>) -> V {
    let pairs = point.iter().zip(values);
    pairs.fold(V::constant(factor), |product, (&at, value)| product * (value ^ V::constant(at.not())))
}

/// Where a place's two sumchecks ended. The prover claims the extension there of "this stretch has this
/// symbol at the place".
pub struct Place {
    pub symbol_point: Vec<Gf128>,
    pub stretch_point: Vec<Gf128>,
}

/// The claim that the sum over positions of their weight times eq(`point`, hidden bits) is `value`.
pub struct SymbolClaim<V> {
    pub weights: Vec<Gf128>,
    pub point: Vec<Gf128>,
    pub value: V,
}

impl<V: Algebra> SymbolClaim<V> {
    /// What is left once the places' claims, summed with `mixes`, have been moved to one `point` among the
    /// symbols, where they give `value`. The end symbols are public, so their share is taken out.
    pub(super) fn new(
        plan: &Plan,
        places: &[Place],
        mixes: &[Gf128],
        mut point: Vec<Gf128>,
        value: V,
    ) -> Self {
        let end_bits = Bit::spell(END.into(), SYMBOL_BITS).map(|bit| Ring::bit(bit.0));
        let of_end = equality::<Gf128>(Gf128::ONE, &point, end_bits);
        let of_byte = point[SYMBOL_COLUMNS].not();
        let mut weights = vec![Gf128::ZERO; plan.len()];
        let mut ends = Gf128::ZERO;
        for (index, (place, &mix)) in places.iter().zip(mixes).enumerate() {
            let factor = equality(mix, &place.symbol_point, point.iter().copied());
            let column = scaled_equality_table(factor * of_byte, &place.stretch_point, plan.stretches());
            weights[index..]
                .iter_mut()
                .step_by(plan.stretch_len)
                .zip(column)
                .for_each(|(to, from)| *to = from);
            for page in plan.pages.iter().filter(|page| index >= page.bytes.len() % plan.stretch_len) {
                let last = page.stretches.end - 1;
                weights[plan.stretch_len * last + index] = Gf128::ZERO;
                let bits = Bit::spell(last, plan.stretch_bits()).map(|bit| Ring::bit(bit.0));
                ends ^= equality::<Gf128>(factor, &place.stretch_point, bits);
            }
        }
        point.truncate(SYMBOL_COLUMNS);
        Self { weights, point, value: value ^ V::constant(ends * of_end) }
    }
}

/// The extension at `point` of "this position is picked", from the committed picks. A position is picked if
/// an odd number of them name it.
pub fn picked<V: Algebra>(plan: &Plan, bit: &impl Fn(usize) -> V, point: &[Gf128]) -> V {
    let (low, high) = point.split_at(plan.position_bits());
    let within_text = equality(Gf128::ONE, high, std::iter::repeat(Gf128::ZERO));
    sum((0..plan.reading.most_picks).map(|pick| equality(within_text, low, plan.pick(pick).map(bit))))
}
