//! The transpose of a circuit's run, which moves weights from its constraints to its committed wires.

use blindnotary_crypto::{Gf128, Lanes, Secret, prefetch_far};
use bytemuck::{cast_slice, cast_slice_mut};

use super::{Blocks, Circuit, Gate, LANES, OnLine, Op};

/// A truncated weight for each wire of a word, two to a block.
pub type Weights = [Gf128; PAIRS];

const PAIRS: usize = LANES / 2;
const NONE: Weights = [Gf128::ZERO; PAIRS];

/// A word from which every other follows linearly.
#[derive(Clone, Copy)]
pub enum Source {
    /// With its position.
    Input(usize),
    /// With its value.
    Constant(u32),
    /// With its gate's number.
    Result(usize),
}

#[inline(always)]
fn add<L: Lanes>(totals: &mut [Gf128], weights: L) {
    (L::load(totals) ^ weights).store(totals);
}

/// A register of weights from this lane on.
#[inline(always)]
fn window<L: Lanes>(row: &[Weights], lane: usize) -> L {
    let mut pairs = [Gf128::ZERO; 4];
    cast_slice_mut(&mut pairs[..L::WIDTH])
        .copy_from_slice(&cast_slice::<_, u64>(row)[lane..][..2 * L::WIDTH]);
    L::load(&pairs)
}

impl Circuit {
    /// Takes the weights of a and b in each lane of every gate's [constraint](Gate::constraint), as that block's
    /// halves. Passes on weights for the sources that give the same weighted sum.
    #[inline(always)]
    pub fn pull_back<L: Lanes>(&self, weights: &[Blocks], mut each: impl FnMut(Source, &Weights)) {
        let mut registers = Secret::new(vec![OnLine(NONE); self.registers]);
        // The first row is a word of zeros, and then room for two. The second is room for one, and then zeros.
        let mut rows = Secret::new(vec![OnLine([[NONE; 3]; 2])]);
        let (registers, [rotated, carried]) = (&mut registers[..], &mut rows[0].0);
        let mut gates = self.gates;
        for &(to, op) in self.ops.iter().rev() {
            let to = usize::from(to);
            let source = match op.map(usize::from) {
                Op::Input(index) => Some(Source::Input(index as usize)),
                Op::Constant(value) => Some(Source::Constant(value)),
                Op::Xor(a, b) => {
                    for at in (0..PAIRS).step_by(L::WIDTH) {
                        let weight = L::load(&registers[to].0[at..]);
                        add(&mut registers[a].0[at..], weight);
                        add(&mut registers[b].0[at..], weight);
                    }
                    None
                }
                Op::Shuffle(a, shuffle) => {
                    let [weights, totals] = registers.get_disjoint_mut([to, a]).expect("they differ");
                    let [weights, totals] =
                        [weights, totals].map(|word| cast_slice_mut::<_, u64>(&mut word.0));
                    for [source, to] in self.shuffles[usize::from(shuffle)].moves() {
                        totals[source]
                            .iter_mut()
                            .zip(&weights[to])
                            .for_each(|(total, weight)| *total ^= weight);
                    }
                    None
                }
                Op::Rotations(a, rotations) => {
                    for at in (0..PAIRS).step_by(L::WIDTH) {
                        let weight = L::load(&registers[to].0[at..]);
                        weight.store(&mut rotated[1][at..]);
                        weight.store(&mut rotated[2][at..]);
                    }
                    let [p, q, r] = rotations.starts();
                    for at in (0..PAIRS).step_by(L::WIDTH) {
                        let end = 2 * (LANES + at);
                        let sum = window::<L>(rotated, end - p)
                            ^ window(rotated, end - q)
                            ^ window(rotated, end - r);
                        add(&mut registers[a].0[at..], sum);
                    }
                    None
                }
                Op::Gate(gate) => {
                    gates -= 1;
                    // Processors foresee a backward pass over so much memory badly.
                    prefetch_far(&weights[gates.saturating_sub(8)]);
                    let (Gate::And(a, b) | Gate::Carries(a, b, _) | Gate::Wrapping(a, b)) = gate;
                    // A wrapping sum's output has both operands and the carries. Its top lane has no a or b, but their
                    // weights are multiples of each other's MACs, which are zero.
                    let wraps = L::splat(Gf128(if let Gate::Wrapping(..) = gate { u128::MAX } else { 0 }));
                    for at in (0..PAIRS).step_by(L::WIDTH) {
                        let [evens, odds] = L::evens_and_odds(&weights[gates][2 * at..]);
                        let (on_a, on_b) = (evens.lows(odds), evens.highs(odds));
                        let on_output = L::load(&registers[to].0[at..]) & wraps;
                        add(&mut registers[to].0[at..], on_output);
                        add(&mut registers[a].0[at..], on_a ^ on_output);
                        add(&mut registers[b].0[at..], on_b ^ on_output);
                        (on_a ^ on_b ^ on_output).store(&mut carried[0][at..]);
                    }
                    if let Gate::Carries(_, _, into) = gate {
                        registers[into].0[0].0 ^= u128::from(carried[0][0].0 as u64);
                    }
                    if !matches!(gate, Gate::And(..)) {
                        for at in (0..PAIRS).step_by(L::WIDTH) {
                            add(&mut registers[to].0[at..], window::<L>(carried, 2 * at + 1));
                        }
                    }
                    Some(Source::Result(gates))
                }
            };
            if let Some(source) = source {
                each(source, &registers[to].0);
            }
            registers[to].0 = NONE;
        }
    }
}
