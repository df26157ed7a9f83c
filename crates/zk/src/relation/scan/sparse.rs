//! A round of the state layer. Between two neighbouring rows an automaton visits few of its states, so most
//! gates are zero all along their line, and are skipped.

use blindnotary_crypto::{Gf128, Lanes, Vectorized};

use super::columns::Columns;
use super::sumcheck::Pair;
use crate::relation::circuit::{Circuit, Gate, ROW_LEN};
use crate::relation::scratch::Scratch;

/// The nodes that determine a weight times a row's circuit.
const NODES: usize = ROW_LEN + 3;

/// A value at each node, padded to whole registers.
type Values = [Gf128; NODES.next_multiple_of(4)];

/// Where the values that are 0, and 1, at every node are kept.
const ZERO: usize = 0;
const ONE: usize = 1;

/// Some pairs' share of a round.
pub struct Task<'a> {
    pub columns: &'a Columns,
    pub circuit: &'a Circuit,
    pub pairs: &'a [Pair],
}

// What follows is compiled once for each register width, so it is all inlined.

impl Vectorized for Task<'_> {
    type Output = Vec<Gf128>;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Vec<Gf128> {
        let mut totals = Values::default();
        let mut scratch = Scratch::<Values>::zeroed(2 + self.circuit.gates.len());
        let values = &mut *scratch;
        values[ONE].fill(Gf128::ONE);
        // For each gate, where its values are.
        let mut places = vec![ZERO; self.circuit.gates.len()];
        for pair in self.pairs {
            let mut free = ONE + 1;
            for (index, &gate) in self.circuit.gates.iter().enumerate() {
                let value = match gate {
                    Gate::Input(column) if self.columns.is_zero(column, pair.first_row) => {
                        places[index] = ZERO;
                        continue;
                    }
                    Gate::Input(column) => {
                        let low = self.columns.get(column, pair.first_row);
                        let high = self.columns.get(column, pair.first_row + 1);
                        if low == high && low.0 <= 1 {
                            places[index] = low.0 as usize;
                            continue;
                        }
                        line([low, high])
                    }
                    Gate::Constant(constant) => Values::default().map(|_| Gf128(constant)),
                    // Nearly all of these are skipped, so one branch decides that for both kinds.
                    Gate::Add(left, right) | Gate::Multiply(left, right) => {
                        let neutral = if matches!(gate, Gate::Add(..)) { ZERO } else { ONE };
                        let (left, right) = (places[left], places[right]);
                        let (low, high) = (left.min(right), left.max(right));
                        if low <= neutral {
                            places[index] = high * usize::from(low == neutral);
                            continue;
                        }
                        if neutral == ZERO {
                            add::<L>(&values[low], &values[high])
                        } else {
                            multiply::<L>(&values[low], &values[high])
                        }
                    }
                };
                if value[0].0 <= 1 && value[1..NODES].iter().all(|other| other.0 == value[0].0) {
                    places[index] = value[0].0 as usize;
                } else {
                    values[free] = value;
                    places[index] = free;
                    free += 1;
                }
            }
            let weighed = multiply::<L>(&line(pair.weights), &values[places[places.len() - 1]]);
            totals = add::<L>(&totals, &weighed);
        }
        totals[..NODES].to_vec()
    }
}

/// Node `2^k + i` is node `i` plus x^k, so this takes only shifts.
#[inline(always)]
fn line([low, high]: [Gf128; 2]) -> Values {
    let mut values = Values::default();
    let mut rise = low ^ high;
    values[0] = low;
    for known in (0..NODES.next_power_of_two().ilog2()).map(|bit| 1 << bit) {
        for node in known..NODES.min(2 * known) {
            values[node] = values[node - known] ^ rise;
        }
        rise = rise.mul_x();
    }
    values
}

#[inline(always)]
fn add<L: Lanes>(left: &Values, right: &Values) -> Values {
    let mut sums = Values::default();
    for at in (0..NODES).step_by(L::WIDTH) {
        (L::load(&left[at..]) ^ L::load(&right[at..])).store(&mut sums[at..]);
    }
    sums
}

#[inline(always)]
fn multiply<L: Lanes>(left: &Values, right: &Values) -> Values {
    let mut products = Values::default();
    for at in (0..NODES).step_by(L::WIDTH) {
        L::reduce(L::load(&left[at..]).times(L::load(&right[at..]))).store(&mut products[at..]);
    }
    products
}
