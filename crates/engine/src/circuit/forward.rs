//! Runs a circuit from its inputs to its outputs.

use blindnotary_crypto::{Gf128, Secret, widened};
use blindnotary_mpc::gate::{Chain, MAX_BATCH};

use super::{Blocks, Circuit, Gate, LANES, OnLine, Op, Register, Word};

/// Every register but the one that is being written.
#[derive(Clone, Copy)]
struct Operands<'a, W> {
    before: &'a [OnLine<W>],
    after: &'a [OnLine<W>],
}

impl<'a, W> Operands<'a, W> {
    #[inline(always)]
    fn get(self, register: Register) -> &'a W {
        let (register, skipped) = (usize::from(register), self.before.len());
        let (part, at) = std::hint::select_unpredictable(
            register < skipped,
            (self.before, register),
            (self.after, register.wrapping_sub(skipped + 1)),
        );
        &part[at].0
    }
}

/// Gates that don't depend on each other.
pub struct Batch<'a, W> {
    ops: &'a [(Register, Op<Register>)],
    operands: Operands<'a, W>,
}

impl<'a, W: Copy> Batch<'a, W> {
    #[inline(always)]
    fn gates(&self) -> impl Iterator<Item = Gate<&'a W>> {
        self.ops.iter().map(
            #[inline(always)]
            |(_, op)| match op {
                Op::Gate(gate) => gate.map(|register| self.operands.get(register)),
                _ => unreachable!("a batch has only gates"),
            },
        )
    }
}

impl<'a> Batch<'a, Blocks> {
    /// The gates as chains of ANDs, at the start of `room`. Wrapping sums have one AND fewer, and come last in a batch.
    pub fn chains<'b>(&self, room: &'b mut [Chain<'a>; MAX_BATCH]) -> &'b [Chain<'a>] {
        for (chain, gate) in room.iter_mut().zip(self.gates()) {
            *chain = match gate {
                Gate::And(a, b) => Chain { inputs: [a, b], carry: None, len: LANES },
                Gate::Carries(a, b, into) => Chain { inputs: [a, b], carry: Some(&into[0]), len: LANES },
                Gate::Wrapping(a, b) => Chain { inputs: [a, b], carry: Some(&Gf128::ZERO), len: LANES - 1 },
            };
        }
        &room[..self.ops.len()]
    }
}

/// A run of a circuit, which can stop before any gate.
pub struct Run<'a, W: Word> {
    circuit: &'a Circuit,
    inputs: &'a [W],
    /// The operations that are left.
    ops: &'a [(Register, Op<Register>)],
    registers: Secret<OnLine<W>>,
    row: Secret<OnLine<[W; 3]>>,
}

impl<'a, W: Word> Run<'a, W> {
    /// Panics if the circuit takes another number of words.
    pub fn new(circuit: &'a Circuit, inputs: &'a [W]) -> Self {
        assert_eq!(inputs.len(), circuit.inputs, "the circuit takes another number of words");
        let registers = vec![OnLine(W::zero()); circuit.registers].into();
        Self { circuit, inputs, ops: &circuit.ops, registers, row: vec![OnLine([W::zero(); 3])].into() }
    }

    /// Goes on through the next gates, whose `results` are known. `each` sees every gate with its result.
    #[inline(always)]
    pub fn replay(
        &mut self,
        constant: impl Fn(u32, &mut W),
        results: &[W],
        mut each: impl FnMut(Gate<&W>, &W),
    ) {
        let mut results = results.iter();
        self.advance(
            constant,
            #[inline(always)]
            |_, gate, output| {
                let result = results.next()?;
                each(gate, result);
                gate.output(result, output);
                Some(())
            },
        );
        assert!(results.next().is_none(), "each result has its gate");
    }

    /// Panics unless the run has passed every gate.
    pub fn outputs(self) -> Vec<W> {
        assert!(self.ops.is_empty(), "each gate has its result");
        self.circuit.outputs.iter().map(|&register| self.registers[usize::from(register)].0).collect()
    }

    /// `gate` gets the operations from a gate on, and that gate. It sets the gate's output, or stops the run before it.
    #[inline(always)]
    fn advance(
        &mut self,
        constant: impl Fn(u32, &mut W),
        mut gate: impl FnMut(Batch<'_, W>, Gate<&W>, &mut W) -> Option<()>,
    ) {
        let Self { circuit, inputs, mut ops, .. } = *self;
        let (registers, row) = (&mut self.registers[..], &mut self.row[0].0);
        self.ops = widened(
            #[inline(always)]
            move || {
                while let [(to, op), rest @ ..] = ops {
                    let (before, after) = registers.split_at_mut((*to).into());
                    let (OnLine(next), after) = after.split_first_mut().expect("the register exists");
                    let operands = Operands { before, after };
                    match *op {
                        Op::Input(index) => next.set(&inputs[index as usize]),
                        Op::Constant(value) => constant(value, next),
                        Op::Xor(a, b) => next.set_sum(operands.get(a), operands.get(b)),
                        Op::Shuffle(a, shuffle) => {
                            next.set_shuffled(operands.get(a), &circuit.shuffles[usize::from(shuffle)]);
                        }
                        Op::Rotations(a, rotations) => next.set_rotated(operands.get(a), rotations, row),
                        Op::Gate(on) => {
                            let on = on.map(
                                #[inline(always)]
                                |register| operands.get(register),
                            );
                            if gate(Batch { ops, operands }, on, next).is_none() {
                                break;
                            }
                        }
                    }
                    ops = rest;
                }
                ops
            },
        );
    }
}

impl Circuit {
    /// Runs the circuit on plain bits, and returns its outputs. `gate` gets each gate with its number, and sets its result.
    pub fn run(
        &self,
        inputs: &[u32],
        constant: impl Fn(u32) -> u32,
        mut gate: impl FnMut(usize, Gate<&u32>, &mut u32),
    ) -> Vec<u32> {
        let mut run = Run::new(self, inputs);
        let mut number = 0;
        run.advance(
            |value, word| *word = constant(value),
            #[inline(always)]
            |_, operands, output| {
                let mut result = 0;
                gate(number, operands, &mut result);
                number += 1;
                operands.output(&result, output);
                Some(())
            },
        );
        run.outputs()
    }

    /// Runs the circuit on labels. `batch` sets the results of several gates at a time.
    pub fn run_batches(
        &self,
        inputs: &[Blocks],
        constant: impl Fn(u32, &mut Blocks),
        batch: &mut dyn FnMut(Batch<'_, Blocks>, &mut [Blocks]),
    ) -> Vec<Blocks> {
        let mut storage = Secret::new(vec![OnLine([Blocks::zero(); MAX_BATCH])]);
        let results = &mut storage[0].0;
        let mut batches = self.batches.iter();
        let mut unused = 0..0;
        let mut run = Run::new(self, inputs);
        run.advance(
            constant,
            #[inline(always)]
            |Batch { ops, operands }, gate, output| {
                if unused.is_empty() {
                    unused = 0..*batches.next().expect("every gate is in a batch");
                    batch(Batch { ops: &ops[unused.clone()], operands }, &mut results[unused.clone()]);
                }
                gate.output(&results[unused.start], output);
                unused.start += 1;
                Some(())
            },
        );
        run.outputs()
    }
}
