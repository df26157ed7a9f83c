//! Boolean circuits on 32-bit words, compiled once and run on any representation of a wire: plain
//! bits, labels, MACs or keys.

mod aes;
mod builder;
mod hmac;
mod sha2;
mod shuffle;
mod word;

use blindnotary_crypto::{Gf128, Secret, prefetch_far, widened};
use blindnotary_mpc::gate::{Chain, MAX_BATCH};

pub use self::builder::{Builder, Value};
pub use self::sha2::Hash;
pub use self::shuffle::Shuffle;
pub use self::word::Word;

/// Wires in a word. Lane 0 is the least significant bit.
pub const LANES: usize = 32;

/// Words that start on a line of the cache, so that no register's load or store straddles two.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct OnLine<T>(pub T);

/// An operation that costs one AND in each lane. Its result is committed.
#[derive(Clone, Copy)]
pub enum Gate<W> {
    /// The AND of each lane.
    And(W, W),
    /// The carry out of each lane when two words are added. The third word has the carry into lane
    /// 0 there, and zero in every other lane.
    Carries(W, W, W),
    /// The same for a sum modulo 2³², with no carry in. The top lane is zero and needs no AND. The
    /// carries are what is committed, but the circuit goes on with the sum.
    Wrapping(W, W),
}

impl<W: Copy> Gate<W> {
    #[inline(always)]
    fn map<V>(self, mut f: impl FnMut(W) -> V) -> Gate<V> {
        match self {
            Self::And(a, b) => Gate::And(f(a), f(b)),
            Self::Carries(a, b, carry) => Gate::Carries(f(a), f(b), f(carry)),
            Self::Wrapping(a, b) => Gate::Wrapping(f(a), f(b)),
        }
    }
}

impl<W: Word> Gate<&W> {
    /// Sets words with a·b = c in every lane exactly when `result` is this gate's result.
    #[inline(always)]
    pub fn constraint(self, result: &W, [a, b, c]: &mut [W; 3]) {
        match self {
            Self::And(x, y) => (*a, *b, *c) = (*x, *y, *result),
            Self::Carries(x, y, carry) => W::add_carried([x, y, result], result, Some(carry), [a, b, c]),
            Self::Wrapping(x, y) => {
                W::add_carried([x, y, result], result, None, [a, b, c]);
                a.set_top(None);
                b.set_top(None);
                c.set_top(Some(result));
            }
        }
    }

    /// Sets the gate's output: the AND, the carries, or for a wrapping sum, the sum.
    #[inline(always)]
    fn output(self, result: &W, output: &mut W) {
        if let Self::Wrapping(a, b) = self {
            W::add_carried([a], result, None, [output]);
            output.add(b);
        } else {
            *output = *result;
        }
    }
}

impl Gate<&u32> {
    /// The gate's result on plain bits.
    pub fn value(self) -> u32 {
        match self {
            Self::And(a, b) => a & b,
            Self::Carries(&a, &b, &carry) => {
                let sum = u64::from(a) + u64::from(b) + u64::from(carry);
                ((sum ^ u64::from(a ^ b)) >> 1) as u32
            }
            Self::Wrapping(&a, &b) => (a.wrapping_add(b) ^ a ^ b) >> 1,
        }
    }
}

/// Gates that don't depend on each other.
pub struct Batch<'a, W> {
    ops: &'a [(usize, Op)],
    registers: &'a [&'a mut W],
}

impl<W> Batch<'_, W> {
    #[inline(always)]
    fn gates(&self) -> impl Iterator<Item = Gate<&W>> {
        self.ops.iter().map(
            #[inline(always)]
            |(_, op)| match op {
                Op::Gate(gate) => gate.map(|register| &*self.registers[register]),
                _ => unreachable!("a batch has only gates"),
            },
        )
    }
}

impl Batch<'_, [Gf128; LANES]> {
    /// The gates as chains of ANDs. Wrapping sums have one AND fewer, and come last in a batch.
    pub fn chains(&self) -> Vec<Chain<'_>> {
        let chains = self.gates().map(|gate| match gate {
            Gate::And(a, b) => Chain { inputs: [a, b], carry: None, len: LANES },
            Gate::Carries(a, b, into) => Chain { inputs: [a, b], carry: Some(&into[0]), len: LANES },
            Gate::Wrapping(a, b) => Chain { inputs: [a, b], carry: Some(&Gf128::ZERO), len: LANES - 1 },
        });
        chains.collect()
    }
}

/// An operation on registers.
#[derive(Clone, Copy)]
enum Op {
    Input(usize),
    Constant(u32),
    Xor(usize, usize),
    /// A register and an index into [`Circuit::shuffles`].
    Shuffle(usize, usize),
    Gate(Gate<usize>),
}

impl Op {
    /// The same operation on other registers.
    fn map(self, mut f: impl FnMut(usize) -> usize) -> Self {
        match self {
            Self::Input(_) | Self::Constant(_) => self,
            Self::Xor(a, b) => Self::Xor(f(a), f(b)),
            Self::Shuffle(a, shuffle) => Self::Shuffle(f(a), shuffle),
            Self::Gate(gate) => Self::Gate(gate.map(f)),
        }
    }
}

/// A compiled circuit.
pub struct Circuit {
    /// Each operation with the register that it writes. Registers are reused, so a run stays in cache.
    ops: Vec<(usize, Op)>,
    /// The length of each run of gates in `ops` that forms a [`Batch`].
    batches: Vec<usize>,
    shuffles: Vec<Shuffle>,
    registers: usize,
    outputs: Vec<usize>,
    inputs: usize,
    gates: usize,
    wrapping: usize,
}

impl Circuit {
    /// Runs the circuit on plain bytes.
    pub fn compute(&self, inputs: &[u8]) -> Vec<u8> {
        let inputs = Secret::new(words(inputs));
        bytes(&Secret::new(self.run(&inputs, |value| value, |_, gate, result| *result = gate.value())))
    }

    /// The number of input wires.
    pub fn input_bits(&self) -> usize {
        self.inputs * LANES
    }

    /// The number of output wires.
    pub fn output_bits(&self) -> usize {
        self.outputs.len() * LANES
    }

    /// The number of wires that gates yield.
    pub fn results(&self) -> usize {
        self.gates * LANES
    }

    /// The number of ANDs.
    pub fn ands(&self) -> usize {
        self.results() - self.wrapping
    }

    /// Runs the circuit and returns its outputs. `gate` gets each gate with its number, and sets its result.
    pub fn run<W: Word>(
        &self,
        inputs: &[W],
        constant: impl Fn(u32) -> W,
        mut gate: impl FnMut(usize, Gate<&W>, &mut W),
    ) -> Vec<W> {
        let mut number = 0;
        self.run_batches(
            inputs,
            constant,
            #[inline(always)]
            |batch, results| {
                for (operands, result) in batch.gates().zip(results) {
                    gate(number, operands, result);
                    number += 1;
                }
            },
        )
    }

    /// The same, but `batch` sets the results of several gates at a time.
    pub fn run_batches<W: Word>(
        &self,
        inputs: &[W],
        constant: impl Fn(u32) -> W,
        mut batch: impl FnMut(Batch<'_, W>, &mut [W]),
    ) -> Vec<W> {
        let mut storage = Secret::new(vec![OnLine([W::zero(); MAX_BATCH])]);
        let results = &mut storage[0].0;
        let mut batches = self.batches.iter();
        let mut unused = 0..0;
        self.run_ops(
            inputs,
            constant,
            #[inline(always)]
            |ops, registers, operands, output| {
                if unused.is_empty() {
                    unused = 0..*batches.next().expect("every gate is in a batch");
                    batch(Batch { ops: &ops[unused.clone()], registers }, &mut results[unused.clone()]);
                }
                operands.output(&results[unused.start], output);
                unused.start += 1;
            },
        )
    }

    /// Runs the circuit on gates whose `results` are known. `each` sees every gate with its number and its result.
    pub fn replay<W: Word>(
        &self,
        inputs: &[W],
        constant: impl Fn(u32) -> W,
        results: &[W],
        mut each: impl FnMut(usize, Gate<&W>, &W),
    ) -> Vec<W> {
        let mut number = 0;
        self.run_ops(
            inputs,
            constant,
            #[inline(always)]
            |_, _, operands, output| {
                each(number, operands, &results[number]);
                operands.output(&results[number], output);
                number += 1;
            },
        )
    }

    /// `gate` gets the operations from a gate on, the registers and that gate's operands, and sets its output.
    fn run_ops<W: Word>(
        &self,
        inputs: &[W],
        constant: impl Fn(u32) -> W,
        mut gate: impl FnMut(&[(usize, Op)], &[&mut W], Gate<&W>, &mut W),
    ) -> Vec<W> {
        assert_eq!(inputs.len(), self.inputs, "the circuit takes another number of words");
        let rows = (self.registers + 1).div_ceil(MAX_BATCH);
        let mut storage = Secret::new(vec![OnLine([W::zero(); MAX_BATCH]); rows]);
        let mut registers: Vec<&mut W> = storage.iter_mut().flat_map(|row| &mut row.0).collect();
        let mut next = registers.pop().expect("one word is spare");
        widened(
            #[inline(always)]
            || {
                for (position, &(to, op)) in self.ops.iter().enumerate() {
                    match op {
                        Op::Input(index) => *next = inputs[index],
                        Op::Constant(value) => *next = constant(value),
                        Op::Xor(a, b) => next.set_sum(registers[a], registers[b]),
                        Op::Shuffle(a, shuffle) => next.set_shuffled(registers[a], &self.shuffles[shuffle]),
                        Op::Gate(operands) => {
                            let operands = operands.map(|register| &*registers[register]);
                            gate(&self.ops[position..], &registers, operands, next);
                        }
                    }
                    std::mem::swap(&mut next, &mut registers[to]);
                }
            },
        );
        self.outputs.iter().map(|&register| *registers[register]).collect()
    }

    /// Takes a weight for each a and each b of every gate's [constraint](Gate::constraint). Returns
    /// weights for the inputs and then for the gates' results that give the same weighted sum,
    /// constants aside.
    pub fn pull_back(&self, weights: &[[[u64; LANES]; 2]]) -> Vec<u64> {
        widened(
            #[inline(always)]
            || self.pull_back_inline(weights),
        )
    }

    #[inline(always)]
    fn pull_back_inline(&self, weights: &[[[u64; LANES]; 2]]) -> Vec<u64> {
        #[inline(always)]
        fn add(totals: &mut [u64], weights: &[u64]) {
            totals.iter_mut().zip(weights).for_each(|(total, weight)| *total ^= weight);
        }
        let mut registers = Secret::new(vec![[0; LANES]; self.registers]);
        let mut pulled = vec![[0; LANES]; self.inputs + self.gates];
        let mut gates = self.gates;
        for &(to, op) in self.ops.iter().rev() {
            let weight = std::mem::take(&mut registers[to]);
            match op {
                Op::Input(index) => pulled[index] = weight,
                Op::Constant(_) => {}
                Op::Xor(a, b) => [a, b].iter().for_each(|&from| add(&mut registers[from], &weight)),
                Op::Shuffle(a, shuffle) => {
                    for [source, to] in self.shuffles[shuffle].moves() {
                        add(&mut registers[a][source], &weight[to]);
                    }
                }
                Op::Gate(gate) => {
                    gates -= 1;
                    // Processors foresee a backward pass over so much memory badly.
                    prefetch_far(&weights[gates.saturating_sub(8)..][..1]);
                    prefetch_far(&pulled[self.inputs + gates.saturating_sub(8)]);
                    let [mut on_a, mut on_b] = weights[gates];
                    let result = &mut pulled[self.inputs + gates];
                    let mut carried = on_a;
                    add(&mut carried, &on_b);
                    match gate {
                        Gate::And(..) => *result = weight,
                        Gate::Carries(_, _, carry) => {
                            add(&mut registers[carry], &carried);
                            *result = weight;
                            add(result, &carried[1..]);
                        }
                        Gate::Wrapping(..) => {
                            (on_a[LANES - 1], on_b[LANES - 1], carried[LANES - 1]) = (0, 0, 0);
                            [&mut on_a, &mut on_b, &mut carried]
                                .into_iter()
                                .for_each(|sum| add(sum, &weight));
                            add(result, &carried[1..]);
                        }
                    }
                    let (Gate::And(a, b) | Gate::Carries(a, b, _) | Gate::Wrapping(a, b)) = gate;
                    add(&mut registers[a], &on_a);
                    add(&mut registers[b], &on_b);
                }
            }
        }
        pulled.into_flattened()
    }
}

/// Bytes as words. Wire 8i + j is bit j of byte i, so words are little-endian.
pub fn words(bytes: &[u8]) -> Vec<u32> {
    bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word)).collect()
}

/// The inverse of [`words`].
pub fn bytes(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
