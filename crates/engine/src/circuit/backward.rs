//! The transpose of a circuit's run, which moves weights from its constraints to its committed wires.

use blindnotary_crypto::{Secret, prefetch_far};

use super::{Circuit, Gate, LANES, OnLine, Op};

/// A truncated weight for each wire of a word.
pub type Weights = [u64; LANES];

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
fn add(totals: &mut [u64], weights: &[u64]) {
    totals.iter_mut().zip(weights).for_each(|(total, weight)| *total ^= weight);
}

impl Circuit {
    /// Takes the weights of a and b in each lane of every gate's [constraint](Gate::constraint). Passes on weights for
    /// the sources that give the same weighted sum.
    #[inline(always)]
    pub fn pull_back(&self, weights: &[[[u64; 2]; LANES]], mut each: impl FnMut(Source, &Weights)) {
        let mut registers = Secret::new(vec![OnLine([0; LANES]); self.registers]);
        let registers = &mut registers[..];
        // A word of zeros, and then room for two.
        let mut row = Secret::new(vec![OnLine([0; 3 * LANES])]);
        let row = &mut row[0].0;
        let mut gates = self.gates;
        for &(to, op) in self.ops.iter().rev() {
            let mut weight = std::mem::replace(&mut registers[usize::from(to)].0, [0; LANES]);
            let source = match op.map(usize::from) {
                Op::Input(index) => Source::Input(index as usize),
                Op::Constant(value) => Source::Constant(value),
                Op::Xor(a, b) => {
                    add(&mut registers[a].0, &weight);
                    add(&mut registers[b].0, &weight);
                    continue;
                }
                Op::Shuffle(a, shuffle) => {
                    for [source, to] in self.shuffles[usize::from(shuffle)].moves() {
                        add(&mut registers[a].0[source], &weight[to]);
                    }
                    continue;
                }
                Op::Rotations(a, rotations) => {
                    row[LANES..2 * LANES].copy_from_slice(&weight);
                    row[2 * LANES..].copy_from_slice(&weight);
                    let [p, q, r] = rotations.starts();
                    for (lane, total) in registers[a].0.iter_mut().enumerate() {
                        let end = 2 * LANES + lane;
                        *total ^= row[end - p] ^ row[end - q] ^ row[end - r];
                    }
                    continue;
                }
                Op::Gate(gate) => {
                    gates -= 1;
                    // Processors foresee a backward pass over so much memory badly.
                    prefetch_far(&weights[gates.saturating_sub(8)..][..1]);
                    let (Gate::And(a, b) | Gate::Carries(a, b, _) | Gate::Wrapping(a, b)) = gate;
                    // A wrapping sum's output has both operands and the carries. Its top lane has no a or b, but their
                    // weights are multiples of each other's MACs, which are zero.
                    let through = if let Gate::Wrapping(..) = gate { u64::MAX } else { 0 };
                    let [mut on_a, mut on_b] = [[0; LANES]; 2];
                    let mut carried = [0; LANES + 1];
                    for (lane, &[of_a, of_b]) in weights[gates].iter().enumerate() {
                        let on_output = weight[lane] & through;
                        (on_a[lane], on_b[lane]) = (of_a ^ on_output, of_b ^ on_output);
                        carried[lane] = of_a ^ of_b ^ on_output;
                        weight[lane] ^= on_output;
                    }
                    add(&mut registers[a].0, &on_a);
                    add(&mut registers[b].0, &on_b);
                    if let Gate::Carries(_, _, into) = gate {
                        registers[into].0[0] ^= carried[0];
                    }
                    if !matches!(gate, Gate::And(..)) {
                        add(&mut weight, &carried[1..]);
                    }
                    Source::Result(gates)
                }
            };
            each(source, &weight);
        }
    }
}
