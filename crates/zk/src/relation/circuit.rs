//! Polynomials over GF(2^128) as straight-line programs, and those that run an [`Automaton`].

use std::collections::BTreeMap;

use blindnotary_crypto::Gf128;
use foldhash::HashMap;
use zeroize::Zeroizing;

use super::Automaton;
use super::algebra::{Algebra, spelled};

/// The bytes that one row of the scan's state layer spans.
pub const ROW_LEN: usize = 8;

/// The index of the gate that computes a value.
type Wire = usize;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Gate {
    Input(usize),
    Constant(u128),
    Add(Wire, Wire),
    Multiply(Wire, Wire),
}

/// A polynomial. Its value is that of the last gate.
pub struct Circuit {
    pub gates: Vec<Gate>,
    /// At least its total degree.
    pub degree: usize,
}

/// How circuits spell a state: never zero, and affine in the state's bits. Zero stands for refusal.
pub fn state_code<V: Algebra>(bits: impl IntoIterator<Item = V, IntoIter: DoubleEndedIterator>) -> V {
    spelled(bits.into_iter()).shifted().not()
}

pub fn code_of(state: Option<usize>) -> Gf128 {
    Gf128(state.map_or(0, |state| 1 | (state as u128) << 1))
}

impl Circuit {
    pub fn evaluate<V: Algebra>(&self, inputs: &[V]) -> V {
        self.evaluate_in(inputs, &mut self.room())
    }

    /// Room for every gate's value.
    pub fn room<V: Algebra>(&self) -> Zeroizing<Vec<V>> {
        Zeroizing::new(vec![V::zero(); self.gates.len()])
    }

    pub fn evaluate_in<V: Algebra>(&self, inputs: &[V], values: &mut [V]) -> V {
        for (index, &gate) in self.gates.iter().enumerate() {
            let (values, rest) = values.split_at_mut(index);
            match gate {
                Gate::Input(input) => rest[0] = inputs[input],
                Gate::Constant(value) => rest[0] = V::constant(Gf128(value)),
                Gate::Add(left, right) => rest[0].set_sum(&values[left], &values[right]),
                Gate::Multiply(left, right) => rest[0].set_product(&values[left], &values[right]),
            }
        }
        values[values.len() - 1]
    }

    /// Its one input.
    pub fn identity() -> Self {
        Self { gates: vec![Gate::Input(0)], degree: 1 }
    }

    /// eq(`point`, inputs).
    pub fn equality(point: &[Gf128]) -> Self {
        let mut builder = Builder::default();
        let one = builder.gate(Gate::Constant(1));
        let output =
            builder.inputs(0..point.len()).into_iter().zip(point).fold(one, |product, (input, &at)| {
                let offset = builder.gate(Gate::Constant((at ^ Gf128::ONE).0));
                let factor = builder.add(input, offset);
                builder.multiply(factor, product)
            });
        builder.finish(output, point.len())
    }

    /// From the `bits` bits of a number, lowest first, to `entry` of that number.
    pub fn table(bits: usize, entry: impl Fn(usize) -> Gf128) -> Self {
        let mut builder = Builder::default();
        let inputs = builder.inputs(0..bits);
        let output = builder.table(&inputs, entry);
        builder.finish(output, bits)
    }

    /// From the bits of a state and then of a byte, to the code of the next state.
    pub fn step(automaton: &Automaton) -> Self {
        let mut builder = Builder::default();
        let inputs = builder.inputs(0..automaton.state_bits() + 8);
        let (state, byte) = inputs.split_at(automaton.state_bits());
        let by_class: Vec<Wire> = (0..automaton.classes())
            .map(|class| builder.table(state, |state| code_of(automaton.next(state, class))))
            .collect();
        let by_byte: Vec<Wire> = (0..=u8::MAX).map(|byte| by_class[automaton.class_of(byte)]).collect();
        let output = builder.select(byte, &by_byte);
        builder.finish(output, inputs.len())
    }

    /// From a flag for each state, and then one for each class in each of [`ROW_LEN`] slots, to the code of
    /// the state after them. A slot without a flag ends a run, and leads from an accepting state or from
    /// state 0 to state 0.
    pub fn row(automaton: &Automaton) -> Self {
        let mut builder = Builder::default();
        let inputs = builder.inputs(0..automaton.states() + ROW_LEN * automaton.classes());
        let one = builder.gate(Gate::Constant(1));
        let edges = edges(automaton);

        // `states[q]` is 1 in state q, and 0 in any other or after a refusal.
        let mut states = inputs[..automaton.states()].to_vec();
        for flags in inputs[states.len()..].chunks(automaton.classes()) {
            let end = builder.sum(flags.iter().copied().chain([one]));
            let symbols = [flags, &[end]].concat();
            let mut arrivals = vec![Vec::new(); states.len()];
            for ((target, label), sources) in &edges {
                // The symbols add up to one, so a long label is shorter as its complement.
                let taken = if 2 * label.len() > symbols.len() {
                    let others = (0..symbols.len()).filter(|symbol| !label.contains(symbol));
                    builder.sum(others.map(|symbol| symbols[symbol]).chain([one]))
                } else {
                    builder.sum(label.iter().map(|&symbol| symbols[symbol]))
                };
                let source = builder.sum(sources.iter().map(|&source| states[source]));
                arrivals[*target].push(builder.multiply(source, taken));
            }
            states = arrivals.into_iter().map(|terms| builder.sum(terms)).collect();
        }
        let output = builder.weigh(states.into_iter().zip((0..).map(|state| code_of(Some(state)))));
        builder.finish(output, 1 + ROW_LEN)
    }
}

/// For each target and label, the states that lead there on just those symbols. The symbols are the classes,
/// and then the end of a run.
fn edges(automaton: &Automaton) -> BTreeMap<(usize, Vec<usize>), Vec<usize>> {
    let mut edges = BTreeMap::<_, Vec<usize>>::new();
    for state in 0..automaton.states() {
        let on_end = (state == 0 || automaton.accepts(state)).then_some(0);
        let targets = (0..automaton.classes()).map(|class| automaton.next(state, class)).chain([on_end]);
        let mut labels = BTreeMap::<usize, Vec<usize>>::new();
        for (symbol, target) in targets.enumerate() {
            if let Some(target) = target {
                labels.entry(target).or_default().push(symbol);
            }
        }
        labels.into_iter().for_each(|edge| edges.entry(edge).or_default().push(state));
    }
    edges
}

/// Adds each distinct gate once, so that equal parts of a table are shared.
#[derive(Default)]
struct Builder {
    gates: Vec<Gate>,
    wires: HashMap<Gate, Wire>,
}

impl Builder {
    fn gate(&mut self, gate: Gate) -> Wire {
        *self.wires.entry(gate).or_insert_with(|| {
            self.gates.push(gate);
            self.gates.len() - 1
        })
    }

    fn inputs(&mut self, indices: std::ops::Range<usize>) -> Vec<Wire> {
        indices.map(|index| self.gate(Gate::Input(index))).collect()
    }

    fn add(&mut self, left: Wire, right: Wire) -> Wire {
        match (self.gates[left], self.gates[right]) {
            (Gate::Constant(left), Gate::Constant(right)) => self.gate(Gate::Constant(left ^ right)),
            (Gate::Constant(0), _) => right,
            (_, Gate::Constant(0)) => left,
            _ => self.gate(Gate::Add(left, right)),
        }
    }

    fn multiply(&mut self, left: Wire, right: Wire) -> Wire {
        match (self.gates[left], self.gates[right]) {
            (Gate::Constant(1), _) | (_, Gate::Constant(0)) => right,
            (_, Gate::Constant(1)) | (Gate::Constant(0), _) => left,
            _ => self.gate(Gate::Multiply(left, right)),
        }
    }

    fn sum(&mut self, terms: impl IntoIterator<Item = Wire>) -> Wire {
        let zero = self.gate(Gate::Constant(0));
        terms.into_iter().fold(zero, |sum, term| self.add(sum, term))
    }

    fn weigh(&mut self, terms: impl Iterator<Item = (Wire, Gf128)>) -> Wire {
        let products: Vec<Wire> = terms
            .map(|(wire, weight)| {
                let weight = self.gate(Gate::Constant(weight.0));
                self.multiply(wire, weight)
            })
            .collect();
        self.sum(products)
    }

    /// The entry whose index has these bits, as a polynomial that is linear in each bit.
    fn select(&mut self, bits: &[Wire], entries: &[Wire]) -> Wire {
        let Some((&top, rest)) = bits.split_last() else { return entries[0] };
        let (low, high) = entries.split_at(entries.len() / 2);
        let if_clear = self.select(rest, low);
        let if_set = self.select(rest, high);
        if if_clear == if_set {
            return if_clear;
        }
        let difference = self.add(if_clear, if_set);
        let change = self.multiply(top, difference);
        self.add(if_clear, change)
    }

    fn table(&mut self, bits: &[Wire], entry: impl Fn(usize) -> Gf128) -> Wire {
        let entries: Vec<Wire> =
            (0..1 << bits.len()).map(|index| self.gate(Gate::Constant(entry(index).0))).collect();
        self.select(bits, &entries)
    }

    fn finish(mut self, output: Wire, degree: usize) -> Circuit {
        self.gates.truncate(output + 1);
        Circuit { gates: self.gates, degree }
    }
}
